//! Sends an output's tokens as SPEAD heaps, over UDP or TCP.

use std::io::{self, BufWriter, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use retune_formats::spead::Packetizer;

use super::datagrams::DatagramWriter;

/// How long a receiver that joins late waits for descriptors.
const DESCRIPTOR_INTERVAL: Duration = Duration::from_secs(1);
/// How far the sender may be ahead of its rate or behind it, and so the length of a burst.
const MAX_BURST: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub struct SpeadOptions {
    pub address: SocketAddr,
    pub transport: Transport,
    pub packet_bytes: usize,
    /// In bytes a second. UDP has nothing else to keep a backlog from flooding the receiver.
    pub max_rate: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    Udp,
    Tcp,
}

pub(super) struct Sender {
    packetizer: Packetizer,
    link: Link,
    descriptors_due: Instant,
}

struct Link {
    socket: Socket,
    options: SpeadOptions,
    /// When all that has been sent would have left at the greatest rate.
    clear_at: Instant,
}

enum Socket {
    Udp(DatagramWriter),
    Tcp(BufWriter<TcpStream>),
}

impl Sender {
    pub fn connect(packetizer: Packetizer, options: SpeadOptions) -> io::Result<Sender> {
        let socket = match options.transport {
            Transport::Tcp => {
                Socket::Tcp(BufWriter::with_capacity(1 << 18, TcpStream::connect(options.address)?))
            }
            Transport::Udp => Socket::Udp(DatagramWriter::new(options.address)?),
        };
        let now = Instant::now();
        Ok(Sender { packetizer, link: Link { socket, options, clear_at: now }, descriptors_due: now })
    }

    pub fn address(&self) -> SocketAddr {
        self.link.options.address
    }

    /// Sends whole tokens, from number `first` on.
    pub fn send(&mut self, first: u64, tokens: &[u8]) -> io::Result<()> {
        for (index, token) in (first..).zip(tokens.chunks(self.packetizer.token_bytes())) {
            let has_descriptors = Instant::now() >= self.descriptors_due;
            if has_descriptors {
                self.descriptors_due = Instant::now() + DESCRIPTOR_INTERVAL;
            }
            self.packetizer.token(index, token, has_descriptors, |packet| self.link.send(packet))?;
        }
        self.link.flush()
    }

    pub fn end(&mut self) -> io::Result<()> {
        self.packetizer.end(|packet| self.link.send(packet)).and_then(|()| self.link.flush())
    }
}

impl Link {
    fn send(&mut self, packet: &[u8]) -> io::Result<()> {
        let now = Instant::now();
        let takes = Duration::from_secs_f64(packet.len() as f64 / self.options.max_rate);
        self.clear_at = self.clear_at.max(now - MAX_BURST) + takes;
        if self.clear_at > now + MAX_BURST {
            // Packets that waited through the sleep would lengthen the next burst.
            self.flush()?;
            std::thread::sleep(self.clear_at.saturating_duration_since(Instant::now()));
        }
        match &mut self.socket {
            Socket::Udp(writer) => writer.write(packet),
            Socket::Tcp(stream) => stream.write_all(packet),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        match &mut self.socket {
            Socket::Udp(writer) => writer.flush(),
            Socket::Tcp(stream) => stream.flush(),
        }
    }
}

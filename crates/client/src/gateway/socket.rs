//! Reads datagrams in batches, each with the time at which the kernel received it.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::{Duration, UNIX_EPOCH};

use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, setsockopt, sockopt,
};
use nix::sys::time::{TimeVal, TimeValLike};
use retune_buffer::Buffer;
use retune_formats::spead::Arrival;
use retune_net::SetupError;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{Domain, Socket, Type};

use crate::{Client, Error, Result};

/// The system gives no more than its `net.core.rmem_max`.
const SOCKET_BYTES: usize = 256 << 20;
/// A message is one datagram, or several that the kernel has coalesced.
const MAX_MESSAGE_BYTES: usize = 1 << 16;
const MAX_MESSAGES: usize = 32;
/// Waking for each packet would cost more than reading it. While packets come, an empty socket is left for this long.
const BUSY_INTERVAL: Duration = Duration::from_micros(200);
/// While none come, time is passed on at this interval.
const IDLE_INTERVAL: Duration = Duration::from_millis(2);

/// A multicast group is joined on the interface with the given address, or on the one that the system routes it to.
/// Without credentials, `client` may listen only on loopback.
pub fn bind(client: &Client, address: SocketAddr, interface: Option<Ipv4Addr>) -> Result<UdpSocket> {
    let local = interface.filter(|_| address.ip().is_multicast()).map_or(address.ip(), IpAddr::V4);
    if !client.access.security.has_credentials() && !local.to_canonical().is_loopback() {
        return Err(SetupError::Exposed(address).into());
    }
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_recv_buffer_size(SOCKET_BYTES)?;
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
        // Generic receive offload only saves time, so a kernel that lacks it will do.
        _ = setsockopt(&socket, sockopt::UdpGroSegment, &true);
        socket.set_reuse_address(address.ip().is_multicast())?;
        socket.bind(&address.into())?;
        match address.ip() {
            IpAddr::V4(group) if group.is_multicast() => {
                socket.join_multicast_v4(&group, &interface.unwrap_or(Ipv4Addr::UNSPECIFIED))?
            }
            IpAddr::V6(group) if group.is_multicast() => socket.join_multicast_v6(&group, 0)?,
            _ => {}
        }
        Ok(socket.into())
    };
    bind().map_err(Error::Listen)
}

pub(super) struct Reader {
    socket: UdpSocket,
    bytes: Buffer,
    /// The last batch, with where each datagram lies in `bytes`.
    batch: Vec<(Arrival, Range<usize>)>,
    is_drained: bool,
    /// Every datagram that arrived before this time has been read.
    read_until: Duration,
}

impl Reader {
    pub fn new(socket: UdpSocket) -> Reader {
        let bytes = Buffer::new(MAX_MESSAGES * MAX_MESSAGE_BYTES);
        Reader { socket, bytes, batch: Vec::new(), is_drained: false, read_until: Duration::ZERO }
    }

    /// Reads the next batch, which may be empty. Returns the time by `clock` before which all has been read.
    pub fn read(&mut self, clock: impl Fn() -> Duration) -> io::Result<Duration> {
        self.pause();
        self.batch.clear();
        let began = clock();
        // The kernel shortens the headers' room for control messages to what it has used, so they are not reused.
        let mut headers =
            MultiHeaders::<SockaddrStorage>::preallocate(MAX_MESSAGES, Some(nix::cmsg_space!(TimeVal, i32)));
        let mut slots =
            Vec::from_iter(self.bytes.chunks_mut(MAX_MESSAGE_BYTES).map(|it| [IoSliceMut::new(it)]));
        let messages =
            match recvmmsg(self.socket.as_raw_fd(), &mut headers, &mut slots, MsgFlags::MSG_DONTWAIT, None) {
                Err(Errno::EAGAIN) => Vec::new(),
                messages => messages?.collect(),
            };
        let (unix_now, now) = (UNIX_EPOCH.elapsed().unwrap_or_default(), clock());
        for (message, start) in messages.iter().zip((0..).step_by(MAX_MESSAGE_BYTES)) {
            let (mut age, mut segment_bytes) = (Duration::ZERO, message.bytes);
            for control in message.cmsgs()? {
                match control {
                    ControlMessageOwned::ScmTimestamp(time) => {
                        age = unix_now.saturating_sub(Duration::from_micros(time.num_microseconds() as u64));
                    }
                    ControlMessageOwned::UdpGroSegments(bytes) => segment_bytes = bytes as usize,
                    _ => {}
                }
            }
            // The kernel stamps with the time of day, which may step. The socket's order bounds the error.
            self.read_until = self.read_until.max(now.saturating_sub(age));
            let sender = message
                .address
                .and_then(ip_address)
                .ok_or_else(|| io::Error::other("a packet has no sender"))?;
            let (arrival, end) = (Arrival { sender, time: self.read_until }, start + message.bytes);
            let segments = (start..end.max(start + 1)).step_by(segment_bytes.max(1));
            self.batch.extend(segments.map(|at| (arrival, at..end.min(at + segment_bytes))));
        }
        self.is_drained = messages.len() < MAX_MESSAGES;
        if self.is_drained {
            self.read_until = self.read_until.max(began);
        }
        Ok(self.read_until)
    }

    pub fn batch(&self) -> impl Iterator<Item = (Arrival, &[u8])> {
        self.batch.iter().map(|(arrival, place)| (*arrival, &self.bytes[place.clone()]))
    }

    /// Whatever goes wrong here, the next read reports it.
    fn pause(&self) {
        if self.batch.is_empty() {
            let timeout = Timespec::try_from(IDLE_INTERVAL).expect("it is short");
            _ = poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&timeout));
        } else if self.is_drained {
            std::thread::sleep(BUSY_INTERVAL);
        }
    }
}

fn ip_address(address: SockaddrStorage) -> Option<SocketAddr> {
    let v4 = address.as_sockaddr_in().map(|&it| SocketAddr::from(it));
    v4.or_else(|| address.as_sockaddr_in6().map(|&it| it.into()))
}

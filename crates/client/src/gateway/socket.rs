//! The thread that reads the socket. It does nothing else, since the system buffers only milliseconds.

use std::io::{self, ErrorKind, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};
use nix::sys::time::{TimeVal, TimeValLike};
use retune_buffer::Buffer;
use retune_formats::spead::Arrival;
use retune_net::SetupError;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::setpriority_process;
use rustix::thread::gettid;
use socket2::{Domain, Socket, Type};

use crate::{Client, Error, Result};

/// The system gives no more than its `net.core.rmem_max`.
const SOCKET_BYTES: usize = 256 << 20;
const LARGEST_PACKET: usize = 1 << 16;
const BATCH_BYTES: usize = 512 << 10;
const MOST_BATCHES: usize = 128;
const BATCH_EVERY: Duration = Duration::from_millis(2);
/// Waking for each packet would cost more than reading it. While packets come, an empty socket is left for this long.
const POLL_INTERVAL: Duration = Duration::from_micros(200);
/// As a nice value. Any other thread of a gateway can wait for a core, and this one loses packets if it does.
const PRIORITY: i32 = -15;
/// Time for which this thread did not run is not held against heaps, which may have lain in the socket all along.
const LONGEST_STEP: Duration = Duration::from_millis(10);

/// The packets of a moment, which may be none.
pub(super) struct Batch {
    pub now: Duration,
    /// Whether it was begun after the gateway was told to stop.
    pub is_after_stop: bool,
    bytes: Buffer,
    packets: Vec<(Arrival, Range<usize>)>,
}

impl Batch {
    pub fn packets(&self) -> impl Iterator<Item = (Arrival, &[u8])> {
        self.packets.iter().map(|(arrival, place)| (*arrival, &self.bytes[place.clone()]))
    }
}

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

/// Goes on until the channel is dropped.
pub(super) fn read(
    socket: UdpSocket,
    is_stopped: impl Fn() -> bool + Send + 'static,
) -> Receiver<io::Result<Batch>> {
    let (sender, batches) = sync_channel(MOST_BATCHES);
    std::thread::spawn(move || {
        if let Err(error) = setpriority_process(Some(gettid()), PRIORITY) {
            tracing::info!(%error, "the thread that reads packets keeps the usual priority");
        }
        let (mut last_step, mut now) = (Instant::now(), Duration::ZERO);
        let mut control = nix::cmsg_space!(TimeVal);
        let mut next = || {
            let (mut bytes, mut packets, mut used) = (Buffer::new(BATCH_BYTES), Vec::new(), 0);
            let (end, is_after_stop) = (now + BATCH_EVERY, is_stopped());
            while now < end && used + LARGEST_PACKET <= BATCH_BYTES {
                match receive(&socket, &mut bytes[used..], &mut control) {
                    Ok((len, arrival)) => {
                        packets.push((arrival, used..used + len));
                        used += len;
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock && used > 0 => sleep(POLL_INTERVAL),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => await_packet(&socket),
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    Err(error) => return Err(error),
                }
                let step = last_step.elapsed();
                (last_step, now) = (last_step + step, now + step.min(LONGEST_STEP));
            }
            Ok(Batch { now, is_after_stop, bytes, packets })
        };
        while sender.send(next()).is_ok() {}
    });
    batches
}

/// The next packet's length, and its arrival as the system saw it.
fn receive(socket: &UdpSocket, bytes: &mut [u8], control: &mut [u8]) -> io::Result<(usize, Arrival)> {
    let mut slices = [IoSliceMut::new(bytes)];
    let message =
        recvmsg::<SockaddrStorage>(socket.as_raw_fd(), &mut slices, Some(control), MsgFlags::empty())?;
    let sender = message.address.and_then(|address| {
        let v4 = address.as_sockaddr_in().map(|&it| SocketAddr::from(it));
        v4.or_else(|| address.as_sockaddr_in6().map(|&it| it.into()))
    });
    let stamp = message.cmsgs()?.find_map(|it| match it {
        ControlMessageOwned::ScmTimestamp(time) => u64::try_from(time.num_microseconds()).ok(),
        _ => None,
    });
    let sender = sender.ok_or_else(|| io::Error::other("a packet has no sender"))?;
    Ok((message.bytes, Arrival { sender, time: Duration::from_micros(stamp.unwrap_or(0)) }))
}

/// For [`BATCH_EVERY`] at most. Whatever goes wrong here, the next read reports it.
fn await_packet(socket: &UdpSocket) {
    let timeout = Timespec::try_from(BATCH_EVERY).expect("it is short");
    _ = poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&timeout));
}

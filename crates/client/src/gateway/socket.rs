//! Reads datagrams in batches, each with the time at which the kernel received it.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6, UdpSocket};
use std::num::NonZeroU32;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::{Duration, UNIX_EPOCH};

use nix::errno::Errno;
use nix::ifaddrs::getifaddrs;
use nix::net::if_::if_nametoindex;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, SockaddrStorage, getsockopt, recvmsg, setsockopt, sockopt,
};
use nix::sys::time::{TimeVal, TimeValLike};
use retune_buffer::Buffer;
use retune_formats::spead::Arrival;
use retune_gateway::Settings;
use retune_net::SetupError;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{Domain, Socket, Type};

use crate::{Client, Error, Result};

/// The system gives no more than its `net.core.rmem_max`.
const SOCKET_BYTES: usize = 256 << 20;
/// The socket must hold the packets of this time, for which the thread that reads it may be held up.
const SOCKET_TIME: Duration = Duration::from_millis(50);
/// A message is one datagram, or several that the kernel has coalesced.
const MAX_MESSAGE_BYTES: usize = 1 << 16;
const CACHE_LINE_BYTES: usize = 64;
/// Waking for each packet would cost more than reading it. While packets come, an empty socket is left for this long.
const BUSY_INTERVAL: Duration = Duration::from_micros(500);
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
        // By default Linux delivers the packets of every group that any socket has joined, on any interface. A socket
        // of IPv6 may hear IPv4 too.
        socket.set_multicast_all_v4(false)?;
        if address.is_ipv6() {
            socket.set_multicast_all_v6(false)?;
        }
        match address {
            SocketAddr::V4(group) if group.ip().is_multicast() => {
                socket.join_multicast_v4(group.ip(), &interface.unwrap_or(Ipv4Addr::UNSPECIFIED))?
            }
            SocketAddr::V6(group) if group.ip().is_multicast() => {
                // For IPv6, that option tells only groups apart, and not interfaces.
                let index = NonZeroU32::new(group.scope_id()).map_or_else(|| routed_interface(group), Ok)?;
                socket.bind_device_by_index_v6(Some(index))?;
                socket.join_multicast_v6(group.ip(), index.get())?
            }
            _ => {}
        }
        socket.bind(&address.into())?;
        Ok(socket.into())
    };
    bind().map_err(Error::Listen)
}

/// Checks that the socket's buffer suits the rate. A process with `CAP_NET_ADMIN` may exceed the system's limit.
pub(super) fn fit_buffer(socket: &UdpSocket, settings: &Settings) -> io::Result<()> {
    // Linux doubles what it is asked for, to allow for its bookkeeping.
    let (bytes, wanted) = (getsockopt(socket, sockopt::RcvBuf)? / 2, settings.bytes_in(SOCKET_TIME));
    let asked = wanted.clamp(SOCKET_BYTES, i32::MAX as usize / 2);
    if bytes < wanted && setsockopt(socket, sockopt::RcvBufForce, &asked).is_err() {
        let milliseconds = SOCKET_TIME.as_secs_f64() * 1e3 * bytes as f64 / wanted as f64;
        setsockopt(socket, sockopt::RcvBuf, &asked)?;
        if getsockopt(socket, sockopt::RcvBuf)? / 2 < wanted {
            tracing::warn!(
                "the socket holds only {milliseconds:.1} ms of packets, so the system will drop some; run \
                 `sysctl -w net.core.rmem_max={asked}`, or give the gateway CAP_NET_ADMIN"
            );
        }
    }
    Ok(())
}

/// The index of the interface to which the system routes a group. Nothing is sent.
fn routed_interface(group: SocketAddrV6) -> io::Result<NonZeroU32> {
    let find = || {
        let probe = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).ok()?;
        probe.connect(group).ok()?;
        let SocketAddr::V6(local) = probe.local_addr().ok()? else { return None };
        NonZeroU32::new(local.scope_id()).or_else(|| {
            let is_local =
                |it: SockaddrStorage| it.as_sockaddr_in6().is_some_and(|it| it.ip() == *local.ip());
            let owner = getifaddrs().ok()?.find(|it| it.address.is_some_and(is_local))?;
            NonZeroU32::new(if_nametoindex(owner.interface_name.as_str()).ok()?)
        })
    };
    find().ok_or_else(|| {
        io::Error::other("no route leads to the group, so name its interface as [GROUP%INDEX]")
    })
}

/// Datagrams that were read together, laid end to end.
pub(super) struct Batch {
    bytes: Buffer,
    datagrams: Vec<(Arrival, Range<usize>)>,
    /// Every datagram that arrived before this time is in this batch or an earlier one.
    pub read_until: Duration,
}

pub(super) struct Reader {
    socket: UdpSocket,
    control: Vec<u8>,
    /// Whether the last batch was empty, and whether it emptied the socket.
    is_idle: bool,
    is_drained: bool,
    read_until: Duration,
}

impl Batch {
    /// It is small enough to stay in the cache until it is decoded.
    pub const BYTES: usize = 512 << 10;

    pub fn new() -> Batch {
        Batch { bytes: Buffer::zeroed(Batch::BYTES), datagrams: Vec::new(), read_until: Duration::ZERO }
    }

    pub fn datagrams(&self) -> impl Iterator<Item = (Arrival, &[u8])> {
        self.datagrams.iter().map(|(arrival, place)| (*arrival, &self.bytes[place.clone()]))
    }
}

impl Reader {
    pub fn new(socket: UdpSocket) -> Reader {
        let control = nix::cmsg_space!(TimeVal, i32);
        Reader { socket, control, is_idle: false, is_drained: false, read_until: Duration::ZERO }
    }

    /// Replaces a batch by the next, which may be empty. Its times are by `clock`.
    pub fn read(&mut self, batch: &mut Batch, clock: impl Fn() -> Duration) -> io::Result<()> {
        self.pause();
        batch.datagrams.clear();
        let (began, mut start) = (clock(), 0);
        self.is_drained = loop {
            let Some(room) = batch.bytes.get_mut(start..start + MAX_MESSAGE_BYTES) else { break false };
            let (mut room, control) = ([IoSliceMut::new(room)], Some(&mut self.control[..]));
            let message = match recvmsg(self.socket.as_raw_fd(), &mut room, control, MsgFlags::MSG_DONTWAIT) {
                Err(Errno::EAGAIN) => break true,
                message => message?,
            };
            let (mut time, mut segment_bytes) = (Duration::MAX, message.bytes);
            for control in message.cmsgs()? {
                match control {
                    ControlMessageOwned::ScmTimestamp(it) => {
                        time = Duration::from_micros(it.num_microseconds() as u64)
                    }
                    ControlMessageOwned::UdpGroSegments(bytes) => segment_bytes = bytes as usize,
                    _ => {}
                }
            }
            let sender = message
                .address
                .and_then(ip_address)
                .ok_or_else(|| io::Error::other("a packet has no sender"))?;
            let (arrival, end) = (Arrival { sender, time }, start + message.bytes);
            let segments = (start..end.max(start + 1)).step_by(segment_bytes.max(1));
            batch.datagrams.extend(segments.map(|at| (arrival, at..end.min(at + segment_bytes))));
            start = (end + 1).next_multiple_of(CACHE_LINE_BYTES);
        };
        let (unix_now, now) = (UNIX_EPOCH.elapsed().unwrap_or_default(), clock());
        for (Arrival { time, .. }, _) in &mut batch.datagrams {
            // The kernel stamps with the time of day, which may step. The socket's order bounds the error.
            self.read_until = self.read_until.max(now.saturating_sub(unix_now.saturating_sub(*time)));
            *time = self.read_until;
        }
        if self.is_drained {
            self.read_until = self.read_until.max(began);
        }
        (self.is_idle, batch.read_until) = (batch.datagrams.is_empty(), self.read_until);
        Ok(())
    }

    /// Whatever goes wrong here, the next read reports it.
    fn pause(&self) {
        if self.is_idle {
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

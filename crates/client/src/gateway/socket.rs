//! Opens the socket at which a gateway listens.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6, UdpSocket};
use std::num::NonZeroU32;
use std::sync::{Arc, Weak};
use std::time::Duration;

use nix::ifaddrs::getifaddrs;
use nix::net::if_::if_nametoindex;
use nix::sys::socket::{SockaddrStorage, getsockopt, setsockopt, sockopt};
use retune_gateway::Settings;
use retune_net::SetupError;
use socket2::{Domain, SockRef, Socket, Type};

use crate::{Client, Error, Result};

/// The system gives no more than its `net.core.rmem_max`.
const SOCKET_BYTES: usize = 256 << 20;
/// The socket must hold the packets of this time, for which the thread that reads it may be held up.
const SOCKET_TIME: Duration = Duration::from_millis(50);
/// How often a port that is taken is tried.
const BIND_INTERVAL: Duration = Duration::from_micros(500);

/// The socket of a gateway, which may still be waiting for its address.
pub struct Port {
    pub(super) socket: Arc<UdpSocket>,
    address: SocketAddr,
}

impl Port {
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

/// A multicast group is joined on the interface with the given address, or on the one that the system routes it to.
/// Without credentials, `client` may listen only on loopback. If the address is in use and it `may_wait`, the socket gets no
/// packets until that is free.
pub fn bind(
    client: &Client,
    address: SocketAddr,
    interface: Option<Ipv4Addr>,
    may_wait: bool,
) -> Result<Port> {
    let local = interface.filter(|_| address.ip().is_multicast()).map_or(address.ip(), IpAddr::V4);
    if !client.access.security.has_credentials() && !local.to_canonical().is_loopback() {
        return Err(SetupError::Exposed(address).into());
    }
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_recv_buffer_size(SOCKET_BYTES)?;
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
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
        let (outcome, socket) = (socket.bind(&address.into()), Arc::new(UdpSocket::from(socket)));
        match outcome {
            Err(error) if may_wait && error.kind() == io::ErrorKind::AddrInUse => {
                tracing::warn!("{address} is in use, so this gateway hears nothing until that is free");
                let ours = Arc::downgrade(&socket);
                std::thread::Builder::new()
                    .name("binder".into())
                    .spawn(move || keep_binding(&ours, address))?;
                Ok(Port { socket, address })
            }
            outcome => Ok(Port { address: outcome.and_then(|()| socket.local_addr())?, socket }),
        }
    };
    bind().map_err(Error::Listen)
}

fn keep_binding(socket: &Weak<UdpSocket>, address: SocketAddr) {
    while socket.upgrade().is_some_and(|it| SockRef::from(&*it).bind(&address.into()).is_err()) {
        std::thread::sleep(BIND_INTERVAL);
    }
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

//! Finds a host's addresses, and connects to one that answers.
//!
//! Callers give up on a dial after a second or two, so that a dead peer costs little. But a look-up takes 5 s if the
//! first name server is silent, and an address that drops packets holds a connection for minutes. So a look-up
//! outlives its caller, its answer is kept, and the addresses are tried side by side.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use itertools::Itertools;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

/// How long a look-up or a connection is awaited before the next best is tried, as RFC 8305 advises for connections.
const HEAD_START: Duration = Duration::from_millis(250);
/// With more, the first in order is forgotten, and costs its next caller a whole look-up.
const MAX_NAMES: usize = 16_384;

/// By `host:port`, for the whole process.
static NAMES: Mutex<BTreeMap<String, watch::Sender<Name>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Name {
    /// The last answer that had any.
    addresses: Vec<SocketAddr>,
    /// Why the last look-up failed.
    error: Option<Arc<io::Error>>,
    /// When the look-up that is under way began.
    asked: Option<Instant>,
}

/// The addresses of `host:port`. If the name servers are slow or fail, they are those that it last had.
///
/// An old address is safe to try, since the handshake shows who has it now.
pub(crate) async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let mut name = look_up(address)?;
    let deadline = {
        let name = name.borrow();
        name.asked.filter(|_| !name.addresses.is_empty()).map(|asked| asked + HEAD_START)
    };
    let answered = async { _ = name.wait_for(|name| name.asked.is_none()).await };
    match deadline {
        Some(deadline) => _ = timeout_at(deadline, answered).await,
        None => answered.await,
    }
    let name = name.borrow();
    match &name.error {
        Some(error) if name.addresses.is_empty() => Err(io::Error::new(error.kind(), error.clone())),
        _ => Ok(name.addresses.clone()),
    }
}

/// Begins a look-up, unless one is under way. It has a thread of its own, for which no runtime waits as it ends.
fn look_up(address: &str) -> io::Result<watch::Receiver<Name>> {
    let mut names = NAMES.lock().unwrap_or_else(PoisonError::into_inner);
    if names.len() > MAX_NAMES {
        names.pop_first();
    }
    let name = names.entry(address.into()).or_default().clone();
    if name.send_if_modified(|name| name.asked.is_none() && name.asked.replace(Instant::now()).is_none()) {
        let (address, answer) = (address.to_owned(), name.clone());
        let ask = move || {
            let found = address.to_socket_addrs();
            answer.send_modify(|name| {
                match found {
                    Ok(addresses) => name.addresses = addresses.collect(),
                    Err(error) => name.error = Some(error.into()),
                }
                name.asked = None;
            });
        };
        std::thread::Builder::new()
            .name("look-up".into())
            .spawn(ask)
            .inspect_err(|_| name.send_modify(|it| it.asked = None))?;
    }
    Ok(name.subscribe())
}

/// A socket to connect to this address, or to listen on it.
///
/// Blocks come in bursts, which BBR paces at a stale guess of the link's rate, so we ask for cubic. That must come
/// before the connection: a socket that has ever used BBR stays paced, and takes a timer interrupt for each packet.
pub(crate) fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A kernel may not allow the choice.
    let _ = rustix::net::sockopt::set_tcp_congestion(&socket, "cubic");
    Ok(socket)
}

/// A connection to `host:port`.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    connect_to_any(&resolve(address).await?).await
}

/// Happy Eyeballs, as in RFC 8305: IPv6 and IPv4 take turns, and each try begins once the one before has failed or
/// had its head start. It gives the last error if none answers.
pub(crate) async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let (preferred, others): (Vec<SocketAddr>, Vec<_>) =
        addresses.iter().partition(|it| it.is_ipv4() == addresses[0].is_ipv4());
    let (mut untried, mut tries) = (preferred.into_iter().interleave(others), JoinSet::new());
    let mut error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        if let Some(address) = untried.next() {
            tries.spawn(async move { socket_for(address)?.connect(address).await });
        }
        match timeout(HEAD_START, tries.join_next()).await {
            Ok(Some(ended)) => match ended? {
                Ok(tcp) => return Ok(tcp),
                Err(latest) => error = latest,
            },
            Ok(None) => return Err(error),
            Err(_) => {}
        }
    }
}

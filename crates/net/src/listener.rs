//! Taking calls. Nobody who has not shaken hands can crowd out somebody who would.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use retune_rights::limits::max_handshakes;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet, yield_now};
use tokio::time::{sleep, timeout};

use crate::connection::Exchange;
use crate::handshake::{self, is_loopback};
use crate::turns::{Lane, Turns};
use crate::{LinkError, Right, Security, SetupError};

const BACKLOG: u32 = 4096;

pub struct Listener(TcpListener);

/// A caller that has yet to shake hands.
struct Stranger {
    peer: SocketAddr,
    handshake: AbortHandle,
    /// Shared by all from its address.
    lane: Arc<Lane>,
}

impl Listener {
    /// Refuses an address beyond loopback unless there are credentials. Port 0 takes any free port.
    pub async fn bind(address: &str, security: &Security) -> Result<Listener, SetupError> {
        if security.right() != Right::Member {
            return Err(SetupError::NotMember(security.right()));
        }
        Listener::bind_client(address, security).await
    }

    /// The same with any right. It is called only by those who [expect](crate::Switchboard::route_to_client) that right.
    pub async fn bind_client(address: &str, security: &Security) -> Result<Listener, SetupError> {
        let failed = |reason| SetupError::Listen { address: address.into(), reason };
        let resolved = tokio::net::lookup_host(address).await.map_err(failed)?.next();
        let resolved = resolved.ok_or_else(|| failed(std::io::ErrorKind::AddrNotAvailable.into()))?;
        if security.tls.is_none() && !is_loopback(resolved) {
            return Err(SetupError::Exposed(resolved));
        }
        let listen = || {
            let socket = crate::names::socket_for(resolved)?;
            socket.set_reuseaddr(true)?;
            // Inherited by every caller's socket, which then ends in time even if its machine vanishes.
            socket.set_keepalive(true)?;
            socket.bind(resolved)?;
            socket.listen(BACKLOG)
        };
        listen().map(Listener).map_err(failed)
    }

    pub fn address(&self) -> SocketAddr {
        self.0.local_addr().expect("a listener is bound")
    }

    pub(crate) async fn run<L, M>(self, exchange: Arc<Exchange<L, M>>, caller: fn(u64) -> L)
    where
        L: Send + Sync + 'static,
        M: DeserializeOwned + Send + 'static,
    {
        let mut handshakes = JoinSet::new();
        let mut oldest_first = VecDeque::<Stranger>::new();
        let mut numbers = 0..;
        let (turns, mut turn_began) = (Arc::new(Turns::new(exchange.limits.turn)), Instant::now());
        loop {
            // Taking calls has turns of its own, or a call would wait behind all the handshakes.
            if exchange.limits.turn.is_some_and(|turn| turn_began.elapsed() > turn) {
                yield_now().await;
                turn_began = Instant::now();
            }
            exchange.strangers.store(handshakes.len().min(max_handshakes(exchange.limits.callers)), Relaxed);
            tokio::select! {
                call = self.0.accept() => {
                    let out_of_sockets = call.is_err();
                    match call {
                        Ok((tcp, peer)) => {
                            let neighbour = oldest_first.iter().rfind(|it| origin(it.peer) == origin(peer));
                            let lane = neighbour.map(|it| it.lane.clone()).unwrap_or_default();
                            let (exchange, turns, its_lane) = (exchange.clone(), turns.clone(), lane.clone());
                            let handshake = handshakes.spawn(async move {
                                let Exchange { arenas, security, versions, .. } = &*exchange;
                                let answer = pin!(handshake::answer(tcp, arenas, security, versions));
                                let answer = timeout(exchange.limits.handshake, turns.run(Some(&its_lane), answer));
                                (peer, answer.await.unwrap_or(Err(LinkError::Slow("shake hands"))))
                            });
                            oldest_first.push_back(Stranger { peer, handshake, lane });
                        }
                        Err(error) => {
                            tracing::warn!(%error, "cannot accept a connection");
                            sleep(Duration::from_millis(20)).await;
                        }
                    }
                    oldest_first.retain(|it| !it.handshake.is_finished());
                    if out_of_sockets || oldest_first.len() > max_handshakes(exchange.limits.callers) {
                        let index = stranger_to_drop(oldest_first.iter().map(|it| it.peer).enumerate());
                        index.and_then(|index| oldest_first.remove(index)).inspect(|it| it.handshake.abort());
                    }
                }
                (peer, answer) = next_finished(&mut handshakes) => match answer {
                    Ok((transport, right)) => {
                        let Some(seat) = exchange.pools(right).seat() else {
                            tracing::warn!(%peer, %right, "dropped a caller: there are too many with its right");
                            continue;
                        };
                        let connection = exchange.connection(caller(numbers.next().unwrap()), right);
                        let exchange = exchange.clone();
                        tokio::spawn(async move {
                            let life = pin!(exchange.serve(connection, transport));
                            if let Err(error) = exchange.pools(right).turns.run(None, life).await {
                                tracing::debug!(%peer, %error, "dropped a caller");
                            }
                            drop(seat);
                        });
                    }
                    Err(LinkError::Refused(reason)) => tracing::info!(%peer, reason, "refused a caller"),
                    Err(error) => tracing::debug!(%peer, %error, "dropped a caller"),
                },
            }
        }
    }
}

/// Which of these callers, listed oldest first, makes way for a new one: the oldest from the address that has most.
/// So a flood displaces only itself, unless it comes from as many addresses as there are places.
pub fn stranger_to_drop<T>(strangers: impl Iterator<Item = (T, SocketAddr)> + Clone) -> Option<T> {
    let mut counts = HashMap::<IpAddr, usize>::new();
    strangers.clone().for_each(|(_, peer)| *counts.entry(origin(peer)).or_default() += 1);
    let most = *counts.values().max()?;
    strangers.into_iter().find(|&(_, peer)| counts[&origin(peer)] == most).map(|(name, _)| name)
}

/// One machine may have a whole /64 of IPv6.
fn origin(peer: SocketAddr) -> IpAddr {
    match peer.ip().to_canonical() {
        IpAddr::V6(ip) => IpAddr::V6(Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64)),
        ip => ip,
    }
}

async fn next_finished<T: 'static>(tasks: &mut JoinSet<T>) -> T {
    while let Some(joined) = tasks.join_next().await {
        if let Ok(result) = joined {
            return result;
        }
    }
    std::future::pending().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_stranger_from_the_most_crowded_address_makes_way() {
        let choose =
            |peers: &[&str]| stranger_to_drop(peers.iter().map(|it| it.parse().unwrap()).enumerate());
        assert_eq!(choose(&["10.0.0.1:1", "10.0.0.2:1", "10.0.0.2:2"]), Some(1));
        assert_eq!(choose(&["10.0.0.1:1", "10.0.0.2:1"]), Some(0));
        assert_eq!(choose(&["[fd00:1::1]:1", "[fd00::1]:1", "[fd00::2]:1"]), Some(1));
        assert_eq!(choose(&[]), None);
    }
}

//! Taking calls. Nobody who has not shaken hands can crowd out somebody who would.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use retune_rights::limits::max_handshakes;
use serde::de::DeserializeOwned;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::connection::Exchange;
use crate::handshake::{self, is_loopback};
use crate::{LinkError, Right, Security, SetupError};

const BACKLOG: u32 = 4096;

pub struct Listener(TcpListener);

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
            let socket = handshake::socket_for(resolved)?;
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
        let mut oldest_first = VecDeque::<AbortHandle>::new();
        let mut numbers = 0..;
        loop {
            tokio::select! {
                call = self.0.accept() => {
                    let out_of_sockets = call.is_err();
                    match call {
                        Ok((tcp, peer)) => {
                            let exchange = exchange.clone();
                            oldest_first.push_back(handshakes.spawn(async move {
                                let answer = handshake::answer(tcp, &exchange.security, exchange.version);
                                let answer = timeout(exchange.limits.handshake, answer).await;
                                (peer, answer.unwrap_or(Err(LinkError::Slow("shake hands"))))
                            }));
                        }
                        Err(error) => {
                            tracing::warn!(%error, "cannot accept a connection");
                            sleep(Duration::from_millis(20)).await;
                        }
                    }
                    while oldest_first.pop_front_if(|oldest| oldest.is_finished()).is_some() {}
                    if out_of_sockets || oldest_first.len() > max_handshakes(exchange.limits.callers) {
                        oldest_first.pop_front().inspect(AbortHandle::abort);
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
                            if let Err(error) = exchange.serve(connection, transport).await {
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

async fn next_finished<T: 'static>(tasks: &mut JoinSet<T>) -> T {
    while let Some(joined) = tasks.join_next().await {
        if let Ok(result) = joined {
            return result;
        }
    }
    std::future::pending().await
}

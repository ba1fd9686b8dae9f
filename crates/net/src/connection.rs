//! The task behind one link.

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::arena::{self, Arena};
use crate::frame::{self, Kind};
use crate::meter::Meter;
use crate::outbox::Outbox;
use crate::pools::Pools;
use crate::reader::{Reader, Received};
use crate::transport::Transport;
use crate::{Limits, LinkError, Right, Security, handshake};

/// How long a closed link may take to deliver what was sent before.
pub const LINGER: Duration = Duration::from_secs(1);

/// What all the connections of one switchboard share.
pub struct Exchange<L, M> {
    pub security: Security,
    pub versions: RangeInclusive<u16>,
    pub limits: Limits,
    /// In the order of [`Right::ALL`].
    pub pools: [Pools; Right::ALL.len()],
    pub arenas: arena::Budget,
    pub total: Arc<Meter>,
    /// How many callers have yet to shake hands.
    pub strangers: AtomicUsize,
    /// Its length is bounded by the pools, which every message and every caller has a place in.
    pub reports: mpsc::UnboundedSender<(Arc<Connection<L>>, Report<M>)>,
}

pub enum Report<M> {
    /// A caller has shaken hands. Its first message follows at once.
    Answered,
    Arriving,
    Received(Received<M>),
    Ended(LinkError),
}

pub struct Connection<L> {
    pub link: L,
    /// The peer's.
    pub right: Right,
    pub outbox: Outbox,
    pub meter: Meter,
    /// Set once a dialler has got one.
    arena: OnceLock<Arc<Arena>>,
}

impl<L> Connection<L> {
    /// Queues a message. `frame` is scratch space.
    pub fn send(
        &self,
        frame: &mut Vec<u8>,
        kind: Kind,
        message: &impl Serialize,
        body: Bytes,
        limits: &Limits,
    ) -> Result<(), LinkError> {
        let Some(offset) = self.arena.get().and_then(|arena| arena.put(&body)) else {
            frame::encode(frame, kind, message, body.len(), limits)?;
            return self.outbox.push(frame, body, limits);
        };
        frame::encode(frame, Kind::Shared, message, body.len(), limits)?;
        frame.extend(offset.to_le_bytes());
        self.outbox.push(frame, Bytes::new(), limits)
    }
}

impl<L: Send + Sync, M: DeserializeOwned + Send> Exchange<L, M> {
    pub fn connection(&self, link: L, right: Right) -> Arc<Connection<L>> {
        let outbox = match right {
            Right::Member => Outbox::default(),
            client => Outbox::for_client(self.pools(client).replies.clone()),
        };
        Arc::new(Connection {
            link,
            right,
            outbox,
            meter: Meter::within(&self.total),
            arena: OnceLock::new(),
        })
    }

    pub fn pools(&self, right: Right) -> &Pools {
        &self.pools[right as usize]
    }

    pub async fn dial(self: Arc<Self>, connection: Arc<Connection<L>>, address: String, is_local: bool) {
        self.supervise(&connection, async {
            // Boxed, so that an open connection does not keep the memory of its handshake.
            let dial = Box::pin(handshake::dial(
                &address,
                connection.right,
                is_local,
                &self.security,
                &self.versions,
            ));
            let transport =
                timeout(self.limits.handshake, dial).await.map_err(|_| LinkError::Slow("answer"))??;
            if let Some(arena) = &transport.arena {
                connection.arena.get_or_init(|| arena.clone());
            }
            let on_progress = || self.report(&connection, Report::Arriving);
            let reader = Reader::new(
                &transport,
                self.pools(connection.right),
                &connection.outbox,
                &connection.meter,
                &on_progress,
            );
            self.converse(&connection, &transport, reader).await
        })
        .await;
    }

    /// The shell never hears of a caller that says nothing, so it is for us to hang up on it.
    pub async fn serve(&self, connection: Arc<Connection<L>>, transport: Transport) -> Result<(), LinkError> {
        let on_progress = || self.report(&connection, Report::Arriving);
        let mut reader = Reader::new(
            &transport,
            self.pools(connection.right),
            &connection.outbox,
            &connection.meter,
            &on_progress,
        );
        let first = tokio::select! {
            first = reader.next() => first,
            _ = sleep(self.limits.patience * 4) => return Err(LinkError::Slow("say anything")),
            _ = self.reports.closed() => return Ok(()),
        };
        if self.explain(&connection, &first) {
            let _ = timeout(LINGER, connection.outbox.write_to(&transport, &connection.meter, &self.limits))
                .await;
        }
        let first = first?;
        self.report(&connection, Report::Answered);
        self.report(&connection, Report::Received(first));
        self.supervise(&connection, self.converse(&connection, &transport, reader)).await;
        Ok(())
    }

    async fn supervise(
        &self,
        connection: &Arc<Connection<L>>,
        life: impl Future<Output = Result<(), LinkError>>,
    ) {
        let lingered = async {
            connection.outbox.until_closed().await;
            sleep(LINGER).await;
        };
        tokio::select! {
            biased;
            result = life => self.report(connection, Report::Ended(result.err().unwrap_or(LinkError::Closed))),
            _ = lingered => {}
        }
    }

    /// It is the reader that ends a conversation, because a peer that has hung up may have left last words.
    async fn converse(
        &self,
        connection: &Arc<Connection<L>>,
        transport: &Transport,
        mut reader: Reader<'_>,
    ) -> Result<(), LinkError> {
        let read = async {
            while !self.reports.is_closed() {
                connection.outbox.until_caught_up().await;
                let received = reader.next().await;
                if self.explain(connection, &received) {
                    sleep(LINGER).await;
                }
                self.report(connection, Report::Received(received?));
            }
            // The switchboard is gone, but the writer may not have finished.
            sleep(LINGER).await;
            Ok(())
        };
        let write = async {
            let result = connection.outbox.write_to(transport, &connection.meter, &self.limits).await;
            if !matches!(result, Err(LinkError::Slow(_))) {
                sleep(LINGER).await;
            }
            result
        };
        tokio::select! {
            biased;
            result = write => result,
            result = read => result,
        }
    }

    /// Tells a client that its message was too large, or it would send it again for ever. Returns whether it did.
    fn explain(&self, connection: &Connection<L>, received: &Result<Received<M>, LinkError>) -> bool {
        let (Err(error @ LinkError::Oversized { .. }), right) = (received, connection.right) else {
            return false;
        };
        let (mut frame, reason) = (Vec::new(), format!("{error} for the right `{right}`"));
        right != Right::Member
            && frame::encode(&mut frame, Kind::Refusal, &reason, 0, &self.limits).is_ok()
            && connection.outbox.push(&frame, Bytes::new(), &self.limits).is_ok()
    }

    fn report(&self, connection: &Arc<Connection<L>>, report: Report<M>) {
        let _ = self.reports.send((connection.clone(), report));
    }
}

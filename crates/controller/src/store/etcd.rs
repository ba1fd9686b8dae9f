//! Records in etcd, and an election that uses no leases.
//!
//! One key, the *head*, names the leader. Every write replaces the head, on condition that it is still the
//! one that the writer last saw, so its revision is the version of the whole store. A leader with nothing
//! to commit writes the head alone, and a rival that sees it stand still takes over by the same swap.
//! Clocks decide only when that is tried, never whether it is safe.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::Code;

use super::etcd_client::{EtcdAccess, EtcdClient};
use super::etcd_messages::{KeyValue, Keys, Operation, Transaction, Unchanged};
use super::etcd_patches::Bases;
use super::{Backend, Ousted, Records, StoreError};

const RENEW_EVERY: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Long enough for a leader to give up on one frozen member and reach another.
const TAKE_OVER_AFTER: Duration = Duration::from_secs(2);
/// Long enough for etcd to elect a leader of its own.
const RESIGN_AFTER: Duration = Duration::from_secs(5);
const COMPACT_EVERY: Duration = Duration::from_secs(5);

pub struct Etcd {
    client: EtcdClient,
    head: String,
    records: String,
    controller: String,
    /// The head's, as we last saw it.
    revision: i64,
    bases: Bases,
    written_at: Instant,
    compacted_at: Instant,
}

impl Etcd {
    pub fn new(access: &EtcdAccess, cluster: &str, controller: String) -> Result<Etcd, StoreError> {
        Ok(Etcd {
            client: EtcdClient::new(access)?,
            head: format!("retune/{cluster}/head"),
            records: format!("retune/{cluster}/records"),
            controller,
            revision: 0,
            bases: Bases::default(),
            written_at: Instant::now(),
            compacted_at: Instant::now(),
        })
    }

    async fn read_head(&mut self) -> Option<KeyValue> {
        let found = self.client.read(Keys::one(&self.head)).await.ok()?;
        Some(found.entries.into_iter().next().unwrap_or_default())
    }

    /// Returns once the head is free, or has stood still while we could see it, or names us: then an
    /// earlier life or term of ours wrote it, and there is nobody to wait for.
    async fn await_vacancy(&mut self) {
        let ours = format!("{} ", self.controller);
        let mut still_since = Instant::now();
        loop {
            match self.read_head().await {
                Some(head) if head.value.is_empty() || head.value.starts_with(ours.as_bytes()) => {
                    return self.revision = head.mod_revision;
                }
                Some(head) if head.mod_revision == self.revision => {
                    if still_since.elapsed() >= TAKE_OVER_AFTER {
                        return;
                    }
                }
                Some(head) => (self.revision, still_since) = (head.mod_revision, Instant::now()),
                None => still_since = Instant::now(),
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Applies `operations` exactly once, or is deposed.
    async fn swap(&mut self, mut operations: Vec<Operation>) -> Result<(), Ousted> {
        let head = Bytes::from(format!("{} {:016x}", self.controller, rand::random::<u64>()));
        operations.push(Operation::put(self.head.clone(), head.clone()));
        let conditions = vec![Unchanged::since(&self.head, self.revision)];
        let transaction = Transaction { conditions, operations };
        let resign_at = Instant::now() + RESIGN_AFTER;
        self.revision = loop {
            match self.client.transact(transaction.clone()).await {
                Ok(outcome) if outcome.succeeded => break outcome.header.revision,
                // What got in first may have been an earlier try of this very write.
                Ok(_) => match self.read_head().await {
                    Some(found) if found.value == head => break found.mod_revision,
                    Some(_) => return Err(Ousted::Deposed),
                    None => {}
                },
                Err(status) if status.code() == Code::InvalidArgument => {
                    tracing::error!(
                        reason = status.message(),
                        "etcd rejected a commit; raise its --max-request-bytes"
                    );
                    return Err(Ousted::Deposed);
                }
                Err(_) => {}
            }
            if Instant::now() >= resign_at {
                return Err(Ousted::Deposed);
            }
        };
        self.written_at = Instant::now();
        Ok(())
    }

    async fn load(&mut self) -> Option<Records> {
        let found = self.client.read(Keys::under(&self.records)).await.ok()?;
        Some(
            found
                .entries
                .into_iter()
                .map(|it| (it.key[self.records.len() + 1..].into(), it.value.into()))
                .collect(),
        )
    }
}

impl Backend for Etcd {
    const HAS_RIVALS: bool = true;

    async fn campaign(&mut self) -> Result<Records, StoreError> {
        loop {
            self.await_vacancy().await;
            if self.swap(Vec::new()).await.is_ok()
                && let Some(stored) = self.load().await
            {
                let (bases, records) = Bases::load(stored)?;
                self.bases = bases;
                return Ok(records);
            }
        }
    }

    async fn commit(&mut self, changes: Records) -> Result<(), Ousted> {
        let operations = self.bases.encode(changes).into_iter().map(|(key, value)| {
            let key = format!("{}/{key}", self.records);
            match value {
                Some(value) => Operation::put(key, value.into()),
                None => Operation::delete(&key),
            }
        });
        self.swap(operations.collect()).await
    }

    async fn renewal_due(&self) {
        sleep_until((self.written_at + RENEW_EVERY).min(self.compacted_at + COMPACT_EVERY)).await;
    }

    async fn renew(&mut self) -> Result<(), Ousted> {
        self.swap(Vec::new()).await?;
        // etcd keeps every old value until told otherwise. If this fails, the next time covers it.
        if self.compacted_at.elapsed() >= COMPACT_EVERY {
            self.compacted_at = Instant::now();
            let _ = self.client.compact(self.revision).await;
        }
        Ok(())
    }
}

//! Records in etcd, and an election that uses no leases.
//!
//! One key, the *head*, names the leader. Every write replaces the head, on condition that it is still the
//! one that the writer last saw, so its revision is the version of the whole store. A leader with nothing
//! to commit writes the head alone, and a rival that sees it stand still takes over by the same swap.
//! Clocks decide only when that is tried, never whether it is safe.
//!
//! A new leader believes a member's records only if they fit their [`Seal`]. Earlier releases write no seal, and
//! what they left is believed if two members agree on it, or if fewer than three are known.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::Code;

use super::etcd_client::{EtcdAccess, EtcdClient};
use super::etcd_messages::{KeyValue, Keys, Operation, Transaction, Unchanged};
use super::etcd_patches::Bases;
use super::etcd_seal::Seal;
use super::{Backend, Ousted, Records, STAND_ASIDE, StoreError};

const RENEW_EVERY: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Long enough for a leader to give up on one frozen member and reach another.
const TAKE_OVER_AFTER: Duration = Duration::from_secs(2);
/// Long enough for etcd to elect a leader of its own.
const RESIGN_AFTER: Duration = Duration::from_secs(5);
const COMPACT_EVERY: Duration = Duration::from_secs(5);
/// Ends the heads of releases that write seals.
const SEALS: &str = " seals";

/// One member's copy of the records.
struct Loaded {
    member: String,
    stored: Records,
    /// `None` if an earlier release made the last commit.
    fits_seal: Option<bool>,
}

pub struct Etcd {
    client: EtcdClient,
    head: String,
    records: String,
    seal_key: String,
    controller: String,
    /// The head's, as we last saw it.
    revision: i64,
    bases: Bases,
    seal: Seal,
    written_at: Instant,
    compacted_at: Instant,
}

impl Etcd {
    pub fn new(access: &EtcdAccess, cluster: &str, controller: String) -> Result<Etcd, StoreError> {
        Ok(Etcd {
            client: EtcdClient::new(access)?,
            head: format!("retune/{cluster}/head"),
            records: format!("retune/{cluster}/records"),
            seal_key: format!("retune/{cluster}/records0seal"),
            controller,
            revision: 0,
            bases: Bases::default(),
            seal: Seal::default(),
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
    ///
    /// It also returns if an earlier release has had the head for as long without a commit. One that refuses
    /// the store exits at once, and is elected again each time that it is restarted.
    async fn await_vacancy(&mut self) {
        let ours = format!("{} ", self.controller);
        let mut still_since = Instant::now();
        let mut old_release_since = Instant::now();
        loop {
            let head = self.read_head().await;
            match &head {
                Some(head) if !head.value.ends_with(SEALS.as_bytes()) => {
                    if old_release_since.elapsed() >= TAKE_OVER_AFTER {
                        if self.load().await.is_some_and(|it| it.fits_seal.is_some()) {
                            return self.revision = head.mod_revision;
                        }
                        old_release_since = Instant::now();
                    }
                }
                _ => old_release_since = Instant::now(),
            }
            match head {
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
        let head = Bytes::from(format!("{} {:016x}{SEALS}", self.controller, rand::random::<u64>()));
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

    /// What the member in use holds.
    async fn load(&mut self) -> Option<Loaded> {
        // One read, for one revision. The seal's key comes just after those of the records.
        let keys = Keys { key: format!("{}/", self.records), end: format!("{}\0", self.seal_key) };
        let (seal, records): (Vec<_>, Vec<_>) =
            self.client.read(keys).await.ok()?.entries.into_iter().partition(|it| it.key == self.seal_key);
        let seal = seal.first().filter(|seal| records.iter().all(|it| it.mod_revision <= seal.mod_revision));
        let name = |key: &str| key.strip_prefix(&format!("{}/", self.records)).unwrap_or(key).to_owned();
        let stored: Records = records.into_iter().map(|it| (name(&it.key), it.value.into())).collect();
        let fits_seal = seal.map(|seal| seal.value == Seal::of(&stored).text());
        Some(Loaded { member: self.client.member(), stored, fits_seal })
    }

    /// Reads members in turn until one is sound, and writes again what the others had wrong.
    async fn load_sound(&mut self) -> Option<Records> {
        let mut copies: Vec<Loaded> = Vec::new();
        let members = self.client.member_count();
        for _ in 0..members {
            let Some(copy) = self.load().await else { continue };
            let has_a_twin = || copies.iter().any(|it| it.member != copy.member && it.stored == copy.stored);
            if copy.fits_seal.unwrap_or_else(|| members < 3 || has_a_twin()) {
                for damaged in copies.iter().filter(|it| it.stored != copy.stored) {
                    self.repair(damaged, &copy.stored).await.ok()?;
                }
                return Some(copy.stored);
            }
            if copy.fits_seal == Some(false) {
                tracing::error!(member = copy.member, "a member of etcd has damaged records");
            }
            copies.push(copy);
            self.client.use_next_member();
        }
        if !copies.is_empty() {
            tracing::error!("cannot lead: no member of etcd that answers has records that can be verified");
            // A rival may reach other members.
            sleep(STAND_ASIDE).await;
        }
        None
    }

    async fn repair(&mut self, damaged: &Loaded, sound: &Records) -> Result<(), Ousted> {
        for (key, value) in sound.iter().filter(|record| !damaged.stored.contains(record)) {
            self.write(
                vec![Operation::put(format!("{}/{key}", self.records), value.clone().into())],
                Seal::of(sound).text(),
            )
            .await?;
            tracing::warn!(member = damaged.member, key, "wrote a damaged record of etcd again");
        }
        Ok(())
    }

    /// Changes records, and with them the seal.
    async fn write(&mut self, mut operations: Vec<Operation>, seal: String) -> Result<(), Ousted> {
        operations.push(Operation::put(self.seal_key.clone(), seal.into()));
        self.swap(operations).await
    }
}

impl Backend for Etcd {
    const HAS_RIVALS: bool = true;

    async fn campaign(&mut self) -> Result<Records, StoreError> {
        loop {
            self.await_vacancy().await;
            if self.swap(Vec::new()).await.is_ok()
                && let Some(stored) = self.load_sound().await
            {
                self.seal = Seal::of(&stored);
                let (bases, records) = Bases::load(stored)?;
                self.bases = bases;
                return Ok(records);
            }
        }
    }

    async fn commit(&mut self, changes: Records) -> Result<(), Ousted> {
        let operations = self.bases.encode(changes).into_iter().map(|(key, value)| {
            self.seal.set(&key, value.as_deref());
            let key = format!("{}/{key}", self.records);
            match value {
                Some(value) => Operation::put(key, value.into()),
                None => Operation::delete(&key),
            }
        });
        let operations = operations.collect();
        self.write(operations, self.seal.text()).await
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

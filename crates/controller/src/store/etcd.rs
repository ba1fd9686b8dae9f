//! Records in etcd, and an election that uses no leases.
//!
//! One key, the *head*, names the leader. Every write replaces the head, on condition that it is still the
//! one that the writer last saw. No value is used twice, so it identifies the version of the whole store. A leader
//! with nothing to commit writes the head alone, and a rival that sees it stand still takes over by the same swap.
//! Clocks decide only when that is tried, never whether it is safe.
//!
//! A new leader believes a member's records only if they fit their [`Seal`]. Earlier releases write no seal, and
//! what they left is believed if two members agree on it, or if fewer than three are known.
//!
//! Each member judges a swap by its own copy of the head. If that is damaged, it misses every commit, and a swap from
//! the damaged value succeeds there alone. So an election counts only once two members show the new head. From then on
//! one member's word is enough, since damage can make it refuse a swap, but not accept one.
//!
//! The leader *scrubs* the members: it reads all their copies every few seconds, and repairs them from its memory.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use retune_protocol::view::View;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::Code;

use super::etcd_client::{EtcdAccess, EtcdClient};
use super::etcd_copies::{Layout, MemberCopy};
use super::etcd_messages::{KeyValue, Keys, Operation, Transaction, Unchanged};
use super::etcd_patches::Bases;
use super::etcd_seal::Seal;
use super::{Backend, Ousted, Records, STAND_ASIDE, StoreError, StoreEvent};

const RENEW_EVERY: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Long enough for a leader to give up on one frozen member and reach another.
const TAKE_OVER_AFTER: Duration = Duration::from_secs(2);
/// Long enough for etcd to elect a leader of its own.
const RESIGN_AFTER: Duration = Duration::from_secs(5);
/// Longer than a member may take to answer.
const SCRUB_EVERY: Duration = Duration::from_secs(5);
/// How often a standby reads the records.
const PREVIEW_EVERY: Duration = Duration::from_secs(2);
/// How long an election that can do with one member's word waits for another's.
const SECOND_OPINION_WAIT: Duration = Duration::from_millis(300);
/// Ends the heads of releases that write seals.
const SEALS: &str = " seals";

pub struct Etcd {
    access: EtcdAccess,
    client: EtcdClient,
    layout: Layout,
    controller: String,
    /// As we last saw it.
    head: KeyValue,
    bases: Bases,
    seal: Seal,
    written_at: Instant,
    scrub: Scrub,
    /// The members of etcd that had a vote after the last commit.
    voters: BTreeSet<u64>,
}

/// One reading of all members, which goes on beside the commits.
struct Scrub {
    copies: JoinSet<Option<MemberCopy>>,
    /// Each head since it began, with the checksum of the records. A sound copy shows one of these pairs.
    versions: Vec<(Bytes, String)>,
    /// The revision of each of those heads, on the member that reported the swap.
    revisions: BTreeSet<i64>,
    next_at: Instant,
}

impl Scrub {
    fn new(copies: JoinSet<Option<MemberCopy>>, lasts: Duration) -> Scrub {
        Scrub { copies, versions: Vec::new(), revisions: BTreeSet::new(), next_at: Instant::now() + lasts }
    }

    fn expect(&mut self, head: &KeyValue, seal: &Seal) {
        self.versions.push((head.value.clone(), seal.text()));
        self.revisions.insert(head.mod_revision);
    }
}

impl Etcd {
    pub fn new(access: &EtcdAccess, cluster: &str, controller: String) -> Result<Etcd, StoreError> {
        Ok(Etcd {
            access: access.clone(),
            client: EtcdClient::new(access)?,
            layout: Layout::of(cluster),
            controller,
            head: KeyValue::default(),
            bases: Bases::default(),
            seal: Seal::default(),
            written_at: Instant::now(),
            scrub: Scrub::new(JoinSet::new(), Duration::ZERO),
            voters: BTreeSet::new(),
        })
    }

    async fn read_head(&mut self) -> Option<KeyValue> {
        let found = self.client.read(Keys::one(&self.layout.head)).await.ok()?;
        Some(found.entries.into_iter().next().unwrap_or_default())
    }

    /// Returns once the head is free, or has stood still while we could see it, or names us: then an
    /// earlier life or term of ours wrote it, and there is nobody to wait for.
    ///
    /// It also returns if an earlier release has had the head for as long without a commit. One that refuses
    /// the store exits at once, and is elected again each time that it is restarted.
    async fn await_vacancy(&mut self, report: impl Fn(StoreEvent)) {
        let ours = format!("{} ", self.controller);
        let mut still_since = Instant::now();
        let mut old_release_since = Instant::now();
        let mut preview = JoinSet::new();
        loop {
            if let Some(Ok(Some(view))) = preview.try_join_next() {
                report(StoreEvent::Preview(Box::new(view)));
            }
            if preview.is_empty() {
                preview.spawn(read_view_later(self.client.clone(), self.layout.clone()));
            }
            let head = self.read_head().await;
            match &head {
                Some(head) if !head.value.ends_with(SEALS.as_bytes()) => {
                    if old_release_since.elapsed() >= TAKE_OVER_AFTER {
                        let found = self.client.read(self.layout.all()).await;
                        if found.is_ok_and(|it| self.layout.parse(it).fits_seal.is_some()) {
                            return self.head = head.clone();
                        }
                        old_release_since = Instant::now();
                    }
                }
                _ => old_release_since = Instant::now(),
            }
            match head {
                Some(head) if head.value.is_empty() || head.value.starts_with(ours.as_bytes()) => {
                    return self.head = head;
                }
                Some(head)
                    if head.mod_revision == self.head.mod_revision && head.value == self.head.value =>
                {
                    if still_since.elapsed() >= TAKE_OVER_AFTER {
                        return;
                    }
                }
                Some(head) => (self.head, still_since) = (head, Instant::now()),
                None => still_since = Instant::now(),
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Applies `operations` exactly once, or is deposed.
    async fn swap(&mut self, mut operations: Vec<Operation>) -> Result<(), Ousted> {
        let head = Bytes::from(format!("{} {:016x}{SEALS}", self.controller, rand::random::<u64>()));
        operations.push(Operation::put(self.layout.head.clone(), head.clone()));
        let conditions = vec![Unchanged::since(&self.layout.head, &self.head)];
        let transaction = Transaction { conditions, operations };
        let resign_at = Instant::now() + RESIGN_AFTER;
        let mod_revision = loop {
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
        self.head = KeyValue { mod_revision, value: head, ..KeyValue::default() };
        self.scrub.expect(&self.head, &self.seal);
        self.written_at = Instant::now();
        Ok(())
    }

    /// The records, if the members bear out the swap that elected us, and one of them is sound.
    async fn load_sound(&mut self) -> Option<Records> {
        let members = self.client.members().await.ok()?;
        let has_few =
            self.access.address_count() < 3 || members.iter().filter(|it| !it.is_learner).count() < 2;
        let mut reads = self.layout.read_copies(&self.access, &members);
        let (mut copies, mut is_disputed) = (Vec::<MemberCopy>::new(), false);
        loop {
            let one_will_do =
                has_few && !is_disputed && matches!(&copies[..], [it] if it.fits_seal != Some(false));
            let patience = if one_will_do { SECOND_OPINION_WAIT } else { SCRUB_EVERY };
            let Ok(Some(read)) = timeout(patience, reads.join_next()).await else {
                if one_will_do {
                    return copies.pop().map(|it| it.stored);
                }
                break;
            };
            match read.expect("reading a member panicked") {
                Some(copy) if copy.head.value != self.head.value => is_disputed = true,
                Some(copy) if copies.iter().all(|it| it.member != copy.member) => copies.push(copy),
                _ => {}
            }
            let has_a_twin =
                |copy: &MemberCopy| copies.iter().filter(|it| it.checksum == copy.checksum).count() > 1;
            let sound = copies.iter().position(|it| it.fits_seal.unwrap_or_else(|| has_a_twin(it)));
            if let Some(sound) = sound.filter(|_| copies.len() > 1) {
                return Some(copies.swap_remove(sound).stored);
            }
        }
        self.client.use_next_member();
        if is_disputed || copies.len() < 2 && !has_few {
            tracing::error!("cannot lead: no two members of etcd confirm the election");
        } else {
            tracing::error!("cannot lead: no member of etcd that answers has records that can be verified");
        }
        // A rival may reach other members.
        sleep(STAND_ASIDE).await;
        None
    }

    /// A swap must have succeeded since `copy` was read. That shows that a strange head in it is not a rival's.
    async fn repair(&mut self, copy: &MemberCopy) -> Result<(), Ousted> {
        let member = format!("{:x}", copy.member);
        match self.scrub.versions.iter().find(|(head, _)| *head == copy.head.value) {
            Some((_, checksum)) if *checksum == copy.checksum && copy.fits_seal != Some(false) => {
                return Ok(());
            }
            Some(_) => tracing::error!(member, "a member of etcd has damaged records; writing them again"),
            None => {
                tracing::error!(member, "a member of etcd has a damaged head; writing what it has missed");
                // Only that member applies this. The seal keeps its old records from being believed.
                let conditions = vec![Unchanged::since(&self.layout.head, &copy.head)];
                let head = Operation::put(self.layout.head.clone(), self.head.value.clone());
                let operations = vec![head, self.put_seal()];
                // If it fails, the next scrub finds the same.
                let _ = self.client.transact(Transaction { conditions, operations }).await;
            }
        }
        // One at a time, since etcd limits the size of a transaction.
        for (name, value) in self.seal.missing_from(&copy.stored) {
            self.write(vec![Operation::put(self.layout.record(&name), value)]).await?;
        }
        for (key, (name, _)) in copy.keys.iter().zip(&copy.stored) {
            if !self.seal.has(name) {
                self.write(vec![Operation::delete(key)]).await?;
            }
        }
        self.write(Vec::new()).await
    }

    /// etcd counts a learner's copy of a write as soon as the learner is promoted. If the other copy is lost before
    /// the learner has heard of its promotion, it never stands for election, and the write is lost. So after a change
    /// of voters we write once more. Whoever stores that has stored both the write and the news.
    async fn outlast_promotion(&mut self) -> Result<(), Ousted> {
        let members = self.client.members().await.unwrap_or_default();
        let voters = BTreeSet::from_iter(members.iter().filter(|it| !it.is_learner).map(|it| it.id));
        if voters.is_empty() || voters != self.voters {
            self.swap(Vec::new()).await?;
            self.voters = voters;
        }
        Ok(())
    }

    fn put_seal(&self) -> Operation {
        Operation::put(self.layout.seal.clone(), self.seal.text().into())
    }

    /// Changes records, and with them the seal.
    async fn write(&mut self, mut operations: Vec<Operation>) -> Result<(), Ousted> {
        operations.push(self.put_seal());
        self.swap(operations).await
    }
}

async fn read_view_later(mut client: EtcdClient, layout: Layout) -> Option<View> {
    sleep(PREVIEW_EVERY).await;
    let copy = layout.parse(client.read_patiently(layout.all()).await.ok()?);
    if copy.fits_seal == Some(false) { None } else { copy.view().filter(|view| view.version().0 > 0) }
}

impl Backend for Etcd {
    const HAS_RIVALS: bool = true;

    async fn campaign(&mut self, report: impl Fn(StoreEvent)) -> Result<Records, StoreError> {
        loop {
            self.scrub = Scrub::new(JoinSet::new(), Duration::ZERO);
            self.await_vacancy(&report).await;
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
        let operations = self.bases.encode(changes).into_iter().map(|(name, value)| {
            let value = value.as_deref().map(Bytes::copy_from_slice);
            self.seal.set(&name, value.clone());
            match value {
                Some(value) => Operation::put(self.layout.record(&name), value),
                None => Operation::delete(self.layout.record(&name)),
            }
        });
        let operations = operations.collect();
        self.write(operations).await?;
        self.outlast_promotion().await
    }

    async fn renewal_due(&self) {
        sleep_until((self.written_at + RENEW_EVERY).min(self.scrub.next_at)).await;
    }

    async fn renew(&mut self) -> Result<(), Ousted> {
        let reads = std::iter::from_fn(|| self.scrub.copies.try_join_next());
        let copies = Vec::from_iter(reads.filter_map(|read| read.expect("reading a member panicked")));
        self.swap(Vec::new()).await?;
        for copy in &copies {
            self.repair(copy).await?;
            // A member that has ever missed a swap counts its revisions differently.
            if !self.scrub.revisions.contains(&copy.head.mod_revision) {
                self.client.compact(copy.head.mod_revision).await;
            }
        }
        if Instant::now() >= self.scrub.next_at {
            // etcd keeps every old value until told otherwise.
            self.client.compact(self.head.mod_revision).await;
            let members = self.client.members().await.unwrap_or_default();
            self.scrub = Scrub::new(self.layout.read_copies(&self.access, &members), SCRUB_EVERY);
            self.scrub.expect(&self.head, &self.seal);
        }
        Ok(())
    }
}

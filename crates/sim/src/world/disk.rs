//! A node's disk. A change is sure to survive a crash only once it has been reported.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use retune_protocol::Time;
use retune_protocol::block::Label;
use retune_protocol::node::{self, Memo, ReadError, WriteError};

use super::{Event, Host, World};
use crate::chance::ms;
use crate::process::Input;
use crate::{Defect, Scenario};

pub enum Change {
    Write(Label, Bytes),
    Free(Label),
    Remember(Memo),
    Probe,
}

/// What is on the platter.
#[derive(Clone, Default)]
pub struct Image {
    pub blocks: BTreeMap<Label, Bytes>,
    /// Blocks with a flipped bit, which the store finds when it reads them.
    pub rotten: BTreeSet<Label>,
    /// Nothing can be read from it ever again.
    pub is_lost: bool,
    pub memo: Option<Memo>,
}

#[derive(Default)]
pub struct Disk {
    pub image: Image,
    /// An earlier image, which a node may come back with.
    pub backup: Image,
    /// The boot of the last process, while the machine's memory proves that the image has all which that synced.
    pub witness: Option<u64>,
    /// What is wrong with it for good.
    pub defects: Vec<Defect>,
    pub full_until: Time,
    pub failing_until: Time,
    /// Every read and write fails.
    pub is_dead: bool,
    pub stuck_until: Time,
    pub reads_stuck_until: Time,
    /// How every read fails, and until when. The bytes are not harmed.
    pub failing_reads: Option<(ReadError, Time)>,
    /// The group that is being synced, and those that wait for the next.
    syncing: Vec<Change>,
    waiting: Vec<Change>,
    /// Freed since the last sync, or written by a sync that failed: a crash may bring any of them back.
    ghosts: Vec<(Label, Bytes)>,
    /// Counts crashes, so that a sync from before one is not completed after it.
    life: u64,
}

impl Image {
    pub fn read(&self, label: &Label) -> Option<&Bytes> {
        self.blocks.get(label).filter(|_| !self.is_lost && !self.rotten.contains(label))
    }

    /// A block takes whole pages and a journal entry. A copy that it replaces is let go only after the sync.
    fn has_room_for(&self, new: Label, scenario: &Scenario) -> bool {
        let (page, journal) =
            (u64::from(scenario.footprint.page_bytes.max(1)), u64::from(scenario.footprint.journal_bytes));
        let size = |label: &Label| (label.len as u64).next_multiple_of(page) + journal;
        self.blocks.keys().chain([&new]).map(size).sum::<u64>() <= scenario.disk_bytes
    }

    pub fn missing_from(&self, other: &Image) -> impl Iterator<Item = Label> {
        self.blocks.keys().copied().filter(|label| other.read(label).is_none())
    }
}

impl Disk {
    pub fn read(&self, now: Time, label: &Label) -> Result<&Bytes, ReadError> {
        match self.failing_reads {
            _ if self.is_dead => Err(ReadError::Io),
            Some((error, until)) if now < until => Err(error),
            // Whoever reads hears of this only once the disk moves again.
            _ if now < self.reads_stuck_until => Err(ReadError::Io),
            _ if self.image.rotten.contains(label) => Err(ReadError::Checksum),
            _ => self.image.blocks.get(label).ok_or(ReadError::Io),
        }
    }

    /// Whether the node has let go of the block, which only waits for the disk.
    pub fn is_freeing(&self, label: Label) -> bool {
        self.syncing
            .iter()
            .chain(&self.waiting)
            .any(|change| matches!(*change, Change::Free(it) if it == label))
    }

    /// The memo waits for the next sync, and starts none.
    pub fn remember(&mut self, memo: Memo) {
        self.waiting.push(Change::Remember(memo));
    }

    fn store(&mut self, label: Label, bytes: Bytes) {
        self.image.rotten.remove(&label);
        self.image.blocks.insert(label, bytes);
    }
}

impl World {
    pub fn change_disk(&mut self, node: usize, change: Change) {
        self.disks[node].waiting.push(change);
        self.start_sync(node);
    }

    pub fn start_sync(&mut self, node: usize) {
        let disk = &mut self.disks[node];
        if disk.syncing.is_empty() && !disk.waiting.is_empty() {
            disk.syncing = std::mem::take(&mut disk.waiting);
            let delay = self.chance.heavy(ms(2), self.weather.worst);
            self.agenda
                .at(self.agenda.now.max(disk.stuck_until) + delay, Event::Synced { node, life: disk.life });
        }
    }

    pub(super) fn synced(&mut self, node: usize, life: u64) {
        if self.disks[node].life != life {
            return;
        }
        for change in std::mem::take(&mut self.disks[node].syncing) {
            match change {
                Change::Write(label, bytes) => {
                    let outcome = self.write(node, label, bytes);
                    self.post(
                        self.network.listeners[&Host::Node(node)],
                        Input::Node(node::Event::Written(label, outcome)),
                    );
                }
                Change::Probe => {
                    let (outcome, stuck) = (self.probe(node), self.disks[node].reads_stuck_until);
                    let (pid, event) =
                        (self.network.listeners[&Host::Node(node)], node::Event::DiskProbed(outcome));
                    self.agenda.at(stuck.max(self.agenda.now), Event::Post(pid, Input::Node(event)));
                }
                Change::Free(label) => self.free(node, label),
                Change::Remember(memo) => self.disks[node].image.memo = Some(memo),
            }
        }
        self.start_sync(node);
    }

    fn probe(&mut self, node: usize) -> Result<(), String> {
        let (disk, now) = (&self.disks[node], self.agenda.now);
        let fails = disk.is_dead
            || now < disk.full_until
            || disk.failing_reads.is_some_and(|(_, until)| now < until)
            || (now < disk.failing_until && self.chance.odds(0.7));
        if fails { Err("the probe failed".into()) } else { Ok(()) }
    }

    fn write(&mut self, node: usize, label: Label, bytes: Bytes) -> Result<(), WriteError> {
        let (disk, bytes) = (&mut self.disks[node], Bytes::copy_from_slice(&bytes));
        if disk.is_dead {
            return Err(WriteError::Disk("the disk is dead".into()));
        }
        if self.agenda.now < disk.full_until {
            return Err(WriteError::Disk("the file system is full".into()));
        }
        if !disk.image.has_room_for(label, &self.scenario) {
            return Err(WriteError::OverAllowance);
        }
        if self.agenda.now < disk.failing_until && self.chance.odds(0.7) {
            disk.ghosts.push((label, bytes));
            return Err(WriteError::Disk("the sync failed".into()));
        }
        disk.ghosts.clear();
        disk.store(label, bytes.clone());
        self.observer.synced(node, label, &bytes);
        self.mischief.hosts.synced(node, label.run, label.key);
        Ok(())
    }

    fn free(&mut self, node: usize, label: Label) {
        self.check_free(node, label);
        let disk = &mut self.disks[node];
        let Some(bytes) = disk.image.blocks.remove(&label) else { return };
        if !disk.image.rotten.remove(&label) {
            disk.ghosts.push((label, bytes.clone()));
        }
        let (bytes, view) = (label.unpack(&bytes, 0..label.len), &self.control.records.view);
        self.observer.freed(node, label, &bytes, &self.disks, view, &mut self.tally);
    }

    /// Any of the unreported writes may have reached the disk, and any of the last frees may not.
    pub fn crash_disk(&mut self, node: usize) {
        let disk = &mut self.disks[node];
        disk.life += 1;
        disk.waiting.clear();
        let unreported = std::mem::take(&mut disk.syncing).into_iter().filter_map(|change| match change {
            Change::Write(label, bytes) => Some((label, Bytes::copy_from_slice(&bytes))),
            _ => None,
        });
        for (label, bytes) in std::mem::take(&mut disk.ghosts).into_iter().chain(unreported) {
            if self.chance.odds(0.5) {
                disk.store(label, bytes.clone());
                self.observer.synced(node, label, &bytes);
                self.mischief.hosts.synced(node, label.run, label.key);
            }
        }
    }
}

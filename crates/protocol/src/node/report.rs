//! A node's heartbeat, and the slow chores that keep time with it.

use std::time::Duration;

use super::{Node, snapshots};
use crate::block::Label;
use crate::machine::ms;
use crate::report::{NodeReport, Usage};
use crate::{Message, Time};

/// The leader gets 1,000 beats a second from 200 nodes to 1,000, and 2,500 from 2,500 nodes on. Rarer beats mean that
/// a death is noticed later.
pub(crate) fn beat_interval(nodes: usize) -> Duration {
    ms((nodes as u64).clamp(200, 1000).max(nodes as u64 * 2 / 5))
}

pub(super) struct Chores {
    /// Found on disk, and not yet looked at.
    pub recovered: Vec<(Label, usize)>,
    /// Those among them that could not be read.
    pub unreadable: Vec<Label>,
    next_join: Time,
}

impl Chores {
    pub fn new(recovered: Vec<(Label, usize)>) -> Chores {
        Chores { recovered, unreadable: Vec::new(), next_join: Time::ZERO }
    }
}

impl Node {
    pub(super) fn beat(&mut self) {
        let (have, interval) = (self.up.view().head(), beat_interval(self.up.view().roster.0.len()));
        if !self.up.is_connected()
            || (self.receipt().is_none() && self.up.is_heeded() && self.up.now >= self.chores.next_join)
        {
            self.chores.next_join = self.up.now + ms(1000);
            self.up.join(self.profile.clone(), self.boot);
        }
        let report = Box::new(if self.receipt().is_some() { self.report() } else { NodeReport::default() });
        self.up.beat(Message::Beat { have, as_of: self.up.leader_time(), report }, interval);
        self.load.ask();
        self.cool();
    }

    fn report(&mut self) -> NodeReport {
        let (repaired, single_copies) = self.repair.report(&self.up, &self.holdings);
        let blocks = self.holdings.held.len() as u64;
        let lost_copies = if self.disk.is_out_of_reach() { blocks } else { 0 };
        let (view, tally) = (self.up.view(), &mut self.work.tally);
        tally.pieces.retain(|&(epoch, _), _| view.plans.log.iter().any(|entry| entry.epoch == epoch));
        let tally = &self.work.tally;
        let in_use = self.work.bytes()
            + self.results.bytes()
            + self.spill.bytes()
            + self.holdings.cached_bytes
            + self.holdings.writing_bytes;
        NodeReport {
            run: view.run_id(),
            version: view.version(),
            prepared: self.kernels.epoch(view.run_id()),
            unbuildable: self.kernels.unbuildable(view.run_id()),
            tables: self.tables.hashes(),
            tables_prepared: self.kernels.tables(),
            snapshots: snapshots::whole(&self.up, &self.holdings),
            repaired,
            blocks,
            newest_frame: self.holdings.newest_frame(),
            state_reached: tally.state_reached,
            single_copies: single_copies + lost_copies,
            unreadable_copies: self.holdings.quarantine().items().count() as u64,
            saved_bytes: self.holdings.saved_bytes(),
            first_frame: view.marks.first_frame,
            stored_bytes: self.holdings.held_bytes,
            memory_bytes: (in_use + self.kernels.resident_bytes) as u64,
            silent: self.up.peers.accused(self.up.now),
            waiting: self.work.puller.waiting(&self.up),
            longest_task: self.work.longest_task(self.up.now),
            fault: tally.fault.clone(),
            disk_trouble: self.disk.trouble(),
            disk: self.disk.condition(),
            usage: Usage {
                clock: self.up.now,
                pieces: tally.pieces.values().cloned().collect(),
                queue: self.work.queue(),
                busy: tally.busy,
                wasted: tally.wasted,
                disk_bytes: self.disk.written_bytes,
                service: self.load.service(self.work.processor.service()),
                meters: self.meters.clone(),
            },
        }
    }
}

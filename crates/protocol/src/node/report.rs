//! A node's heartbeat, and the slow chores that keep time with it.

use super::Node;
use super::compute::snapshots;
use crate::machine::ms;
use crate::model::block::Label;
use crate::settings::heartbeat_interval;
use crate::wire::report::{NodeReport, Usage};
use crate::{Message, Time};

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
    pub(super) fn heartbeat(&mut self) {
        let (have, interval) =
            (self.agent.view().head(), heartbeat_interval(self.agent.view().roster.0.len()));
        if !self.agent.is_connected()
            || (self.receipt().is_none() && self.agent.is_heeded() && self.agent.now >= self.chores.next_join)
        {
            self.chores.next_join = self.agent.now + ms(1000);
            self.agent.join(self.profile.clone(), self.boot);
        }
        let report = Box::new(if self.receipt().is_some() { self.report() } else { NodeReport::default() });
        self.agent.heartbeat(Message::Heartbeat { have, as_of: self.agent.leader_time(), report }, interval);
        self.load.ask();
        self.cool();
    }

    fn report(&mut self) -> NodeReport {
        let (repaired, single_copies) = self.repair.report(&self.agent, &self.block_index);
        let blocks = self.block_index.held.len() as u64;
        let lost_copies = if self.disk.is_out_of_reach() { blocks } else { 0 };
        let (view, tally) = (self.agent.view(), &mut self.work.tally);
        tally.pieces.retain(|&(epoch, _), _| view.plans.log.iter().any(|entry| entry.epoch == epoch));
        let tally = &self.work.tally;
        let in_use = self.work.bytes()
            + self.results.bytes()
            + self.spill.bytes()
            + self.block_index.cached_bytes
            + self.block_index.writing_bytes;
        NodeReport {
            run: view.run_id(),
            version: view.version(),
            prepared: self.kernels.epoch(view.run_id()),
            unbuildable: self.kernels.unbuildable(view.run_id()),
            tables: self.tables.hashes(),
            tables_prepared: self.kernels.tables(),
            snapshots: snapshots::whole(&self.agent, &self.block_index),
            repaired,
            blocks,
            newest_frame: self.block_index.newest_frame(),
            state_reached: tally.state_reached,
            single_copies: single_copies + lost_copies,
            unreadable_copies: self.block_index.quarantine().items().count() as u64,
            saved_bytes: self.block_index.saved_bytes(),
            first_frame: view.marks.first_frame,
            stored_bytes: self.block_index.held_bytes,
            memory_bytes: (in_use + self.kernels.resident_bytes) as u64,
            silent: self.agent.peers.accused(self.agent.now),
            waiting: self.work.puller.waiting(&self.agent),
            longest_task: self.work.longest_task(self.agent.now),
            fault: tally.fault.clone(),
            disk_trouble: self.disk.trouble(),
            disk: self.disk.condition(),
            usage: Usage {
                clock: self.agent.now,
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

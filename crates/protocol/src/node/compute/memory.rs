//! How a node's one allowance of memory is shared among kernels, tasks, results and blocks.

use std::collections::BTreeSet;

use retune_compiler::budget;

use super::Compute;
use super::results::{Limits, Role};
use super::spill::Reason;
use crate::node::Context;
use crate::node::storage::Storage;
use crate::settings::WINDOW_MEMORY_PARTS;

/// Pinned results may keep one of so many parts of the allowance, however much tasks hold. That is half of the
/// reserve. A switch may use the other half, but is refused unless the carry that it hands over fits in there too.
const PINNED_MEMORY_PARTS: usize = 8;
/// However full the memory, one of so many parts of the allowance may be on its way to the disk.
const MIN_SPILLING_PARTS: usize = 32;
/// The same for the carry at a cut or a snapshot. It is pinned until it has been written, so that takes no more memory.
const SPILLING_CARRY_PARTS: usize = 4;
/// Spilled results that are being read back may fill one of so many parts of the room, and so may recalled ones.
const SPILL_READING_PARTS: usize = 16;

impl Compute {
    /// The part of the room that admitted tasks may fill. It shrinks once pinned results take more than half of the room.
    pub(super) fn room_for_tasks(&self, cx: &Context) -> usize {
        (self.room(cx) * 2 / 5)
            .min((self.planned_room(cx) * 9 / 10).saturating_sub(self.results.pinned_bytes()))
    }

    /// The room by which new blocks and tasks are let in. It is less than planned if the process has outgrown its share.
    pub fn room(&self, cx: &Context) -> usize {
        let planned = self.planned_room(cx);
        planned - cx.shortfall_bytes.min(planned / 2)
    }

    /// What the allowance leaves for blocks, tasks and results, after kernels, clients and the process's share.
    /// Results are kept by this, since the plan may need all of it for its state.
    fn planned_room(&self, cx: &Context) -> usize {
        let allowance = cx.profile.memory_bytes as usize;
        let kernels = self.kernels.resident_bytes + self.kernels.passing_bytes;
        (budget(cx.profile.memory_bytes) as usize)
            .saturating_sub(kernels + cx.clients.excess_bytes())
            .max(allowance / 8)
    }

    /// Whether another block may be read for a request. A disk can be quicker than we are to pass its blocks on.
    pub fn can_read(&self, cx: &Context, storage: &Storage) -> bool {
        storage.reading_bytes(cx.profile.footprint) <= self.room(cx) / 8
    }

    /// Blocks stay in memory with whatever tasks, results and unsent answers and copies leave of the budget.
    pub fn keep_to_budget(&mut self, cx: &Context, storage: &mut Storage) {
        self.spill_results(cx, storage);
        let held_bytes = self.shrink_results(cx, storage);
        for frame in self.work.take_spent_frames() {
            storage.uncache_frames(frame..frame + 1);
        }
        // Tasks hold more than was reserved for them if several of one chain have found their carry in the cache.
        let tasks = self.work.bytes().max(held_bytes);
        let unsent = cx.answer_budget.unsent_bytes() + storage.unsent_bytes();
        let results = self.results.bytes() + self.spill.bytes() + self.recall.bytes();
        let spoken_for = tasks + results + storage.blocks().writing_bytes + unsent + cx.shortfall_bytes;
        if spoken_for + storage.blocks().cached_bytes > self.planned_room(cx) {
            let frames: BTreeSet<u64> = self.work.frames_in_hand().collect();
            let counted_twice: usize =
                frames.into_iter().map(|frame| storage.blocks().cached_plain_in(frame)).sum();
            let frame = cx.agent.resolved.run.as_ref().map_or(1, |run| run.graph.frame);
            let cold = self.work.oldest().map_or(0, |start| (start.0 / frame).saturating_sub(1));
            storage.shrink_cache(
                (self.planned_room(cx) + counted_twice.min(self.work.bytes())).saturating_sub(spoken_for),
                cold,
            );
        }
    }

    /// While memory is short, copies what state has made to the disk, so that it can be evicted at no great loss.
    /// While a reader trails, does the same with what is owed.
    fn spill_results(&mut self, cx: &Context, storage: &Storage) {
        let Some(block_bytes) = disk_for_blocks(storage) else { return self.spill.clear() };
        let (now, room, allowance) = (cx.agent.now, self.planned_room(cx), cx.profile.memory_bytes as usize);
        self.spill.give_way(block_bytes);
        self.spill.read_more(now, room / SPILL_READING_PARTS);

        let (pinned, carry) = (self.results.pinned_bytes(), self.results.pinned_carry_bytes());
        let least_pinned = allowance / PINNED_MEMORY_PARTS;
        let is_crowded_out = pinned > least_pinned && self.work.bytes() + pinned > room;
        if is_crowded_out || pinned - carry > allowance / WINDOW_MEMORY_PARTS {
            self.spill.note_shortage(now);
        }
        let Some(run) =
            cx.agent.view().run_id().filter(|_| self.spill.wants_more(now) || self.trailing.is_any())
        else {
            return;
        };
        // A value stays in memory until it is synced, so it needs room that is free, or that tasks never take.
        let free = room.saturating_sub(self.work.bytes().max(self.work.held_bytes()) + pinned);
        let most_bytes =
            free.max(least_pinned.saturating_sub(carry)).clamp(allowance / MIN_SPILLING_PARTS, least_pinned);
        let limit = |role| if role == Role::Carry { allowance / SPILLING_CARRY_PARTS } else { most_bytes };
        while self.spill.wants_more(now)
            && let writing = self.spill.writing_bytes()
            && self.results.spill_one(
                |role| limit(role).saturating_sub(writing),
                |part, job| self.spill.write(run, part, job, Reason::Shortage, block_bytes),
            )
        {}
        while self.trailing.is_any()
            && self.spill.can_write(now)
            && let Some((part, job)) = self.results.oldest_owed()
        {
            let writing = self.spill.writing_bytes();
            if writing + cx.profile.footprint.in_memory(part.bytes.len()) <= most_bytes {
                self.spill.write(run, part, job, Reason::Owed, block_bytes);
            } else if writing > 0 {
                return;
            }
            self.results.release_oldest_owed();
        }
    }

    /// Advances what the punctual readers do not ask for: state that nobody reads, and the output of the subscriptions
    /// that trail, as long as the disk has room to keep that.
    pub(super) fn keep_up_with_readers(&mut self, cx: &mut Context, storage: &Storage) {
        let graph = cx.agent.resolved.run.as_ref().map(|run| run.graph.clone());
        let block_bytes = disk_for_blocks(storage);
        let has_room = |len| block_bytes.is_some_and(|bytes| self.spill.has_room(len, bytes));
        let marks = &cx.agent.view().marks;
        let is_kept = self.trailing.is_any() && has_room(cx.frame_bytes());
        let passed = if is_kept { marks.live.max(marks.passed) } else { marks.passed };
        self.unread.follow(&mut cx.agent, &mut self.work.puller, &self.results, passed);
        self.trailing.prompt(&mut cx.agent, &mut self.work.puller, |name| {
            graph.as_ref().is_some_and(|graph| has_room(graph.bytes(name)))
                && !self.results.has(name)
                && !self.spill.has(name)
        });
    }

    /// Serves the values that have been recalled, and takes up the requests whose copies cannot be had after all.
    pub(super) fn resume_spilled(&mut self, cx: &mut Context, storage: &mut Storage) {
        while let Some((part, job, asker)) = self.recall.take_value() {
            self.serve_spilled(cx, part, job, vec![asker]);
        }
        let most_bytes = self.planned_room(cx) / SPILL_READING_PARTS;
        self.recall.advance(&mut cx.agent, &mut self.work.puller, most_bytes);
        let mut orphans = self.spill.take_orphans(cx.agent.now);
        orphans.extend(self.recall.take_orphans());
        if !orphans.is_empty() {
            self.reconsider(cx, storage, orphans);
        }
    }

    /// Results get three tenths of the room, and tips and pinned results come on top. They give way only to bytes that
    /// tasks really hold: a chain that loses its results to a mere reservation starts again, over and over.
    /// Returns those bytes, since counting them visits every block that a task has.
    fn shrink_results(&mut self, cx: &Context, storage: &Storage) -> usize {
        let (room, writing) = (
            self.planned_room(cx),
            storage.blocks().writing_bytes + self.spill.bytes() + self.recall.bytes(),
        );
        let (min_share, share) = (room / 10, room * 3 / 10);
        let (allowance, kept) = (cx.profile.memory_bytes as usize, share.max(self.results.pinned_bytes()));
        let mut held = self.work.held_bytes() + writing;
        if held + kept > room {
            self.work.shed_early_carry(held + kept - room);
            held = self.work.held_bytes() + writing;
        }
        // A carry that is both a result and in a task's hands takes memory only once.
        let is_tight = held + self.results.bytes() > room;
        let mut shared = if is_tight { self.shared_carry_bytes() } else { 0 };
        loop {
            let busy = held - shared;
            let is_short = self.results.shrink(&Limits {
                unpinned: room.saturating_sub(busy).clamp(min_share, share + self.results.tip_bytes()),
                pinned_outputs: allowance / WINDOW_MEMORY_PARTS,
                // The oldest tasks of several plans are all admitted, and may need even the results' least share.
                total: (room + min_share).saturating_sub(busy),
                least_pinned: allowance / PINNED_MEMORY_PARTS,
                spilling: self.spill.writing_bytes(),
            });
            if is_short {
                self.spill.note_shortage(cx.agent.now);
            }
            // To evict a carry that a task holds frees nothing, so more may have to go.
            match if shared == 0 { 0 } else { self.shared_carry_bytes() } {
                left if left < shared => shared = left,
                _ => return held - writing,
            }
        }
    }

    /// The carry that tasks hold in the very buffers that the results count.
    fn shared_carry_bytes(&self) -> usize {
        let shared = self.work.carry_in_hand().filter(|value| self.results.shares(value));
        shared.map(|value| value.body.len()).sum()
    }

    /// Input that is kept beyond the floor need not be in memory.
    pub fn cool(&mut self, cx: &Context, storage: &mut Storage) {
        if let Some(run) = &cx.agent.resolved.run {
            storage.uncache_frames(0..(run.bounds.floor.0 / run.graph.frame).saturating_sub(2));
        }
    }
}

/// The disk that blocks take, and that is kept for snapshots. `None` if the disk is in no state to hold copies too.
fn disk_for_blocks(storage: &Storage) -> Option<u64> {
    let blocks = storage.blocks();
    let is_sound = storage.disk().trouble().is_none() && blocks.quarantine().is_empty();
    is_sound.then(|| blocks.disk_bytes() + storage.headroom().snapshot_bytes + storage.stranded_bytes())
}

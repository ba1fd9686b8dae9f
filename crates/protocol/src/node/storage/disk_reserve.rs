//! The part of a node's disk that is kept for whatever lets the floor rise.
//!
//! The limit of ingress never falls, so after the loss of nodes the rest may have no room for two copies of the
//! backlog. If restored copies took every page, neither a snapshot nor a lagging source's oldest blocks could be
//! written, and nothing would ever be freed again.
//!
//! The input that the program needs at once is called *near*, and the first frame that is not acknowledged is the
//! *front*. While the front is near, two nodes must come to have room for each of its blocks:
//!
//! - No input takes the room of snapshots.
//! - Room for one block is kept for a block that replaces another. So a holder can always take what a restarted source
//!   writes again.
//! - Input beyond the front can have any number of copies, and none can be freed. So it leaves room for each earlier
//!   frame that will be the front: for all of that frame, and for this node's share of the near input before it.
//! - A node that still has no room holds more than its share of acknowledged input. If all nodes but one do, there are
//!   more than two copies. `excess_replicas` frees those, though only of blocks that two of their candidates have.
//! - Input that is kept only for dumps is in none of these sums. The controller frees it while all nodes but one are full.

use std::ops::Range;

use retune_graph::Position;

use super::block_index::{BlockIndex, keys};
use crate::Footprint;
use crate::model::block::{Key, Label};
use crate::model::frames::{frame_tokens, least_frames};
use crate::model::resolved_view::ResolvedRun;
use crate::model::storage::{StorageNeeds, Unopened};
use crate::model::view::{Profile, SourceEntry, View};

/// Input that is not near leaves this fraction of the disk free, however much of the near input is here.
const FAR_INPUT_DIVISOR: u64 = 20;
/// This fraction covers the store's own needs.
const STORE_DIVISOR: u64 = 2 * FAR_INPUT_DIVISOR;

const SNAPSHOTS: Range<Key> = Key::Snapshot { position: Position(0), revision: 0, chunk: 0 }..Key::Snapshot {
    position: Position(u64::MAX),
    revision: 0,
    chunk: 0,
};

/// What a node has its file system set aside, since that may fill up before the allowance does.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Headroom {
    pub snapshot_bytes: u64,
    /// For the front, and this node's share of the near input.
    pub near_input_bytes: u64,
}

#[derive(Default)]
pub(super) struct DiskReserve {
    footprint: Footprint,
    disk_bytes: u64,
    /// What the drives have beside that.
    stranded_bytes: u64,
    /// The most that snapshots take.
    snapshot_bytes: u64,
    largest_block: u64,
    /// What near input leaves free.
    spare_bytes: u64,
    near_frames: u64,
    /// That with room for the front, and this node's share of each frame before it.
    front_bytes: u64,
    share_bytes: f64,
}

impl DiskReserve {
    /// Call again when the graph, its plans, the tables, the sources or the roster have changed.
    pub fn new(profile: &Profile, view: &View, run: &ResolvedRun) -> DiskReserve {
        let (graph, footprint) = (&run.graph, profile.footprint);
        let near_frames = least_frames(graph, run.longest_span());
        let needs = StorageNeeds::new(graph, view, None, Unopened::OneSource);
        let disk_bytes = needs.disk_of(profile);
        let nodes = view.roster.serving().map(|node| &view.roster[node].profile);
        let spare_bytes = needs.largest_block.saturating_add(disk_bytes / STORE_DIVISOR);
        let share = needs.share(near_frames.saturating_mul(graph.frame), profile, nodes);
        DiskReserve {
            footprint,
            disk_bytes,
            stranded_bytes: profile.disk_bytes - disk_bytes,
            snapshot_bytes: footprint.of_snapshots(graph),
            largest_block: needs.largest_block,
            spare_bytes,
            near_frames,
            front_bytes: spare_bytes.saturating_add(needs.frame_bytes),
            share_bytes: share / near_frames as f64,
        }
    }

    /// Whether to take a block. The file system is thought to have no room for the frames from `window_end` on.
    pub fn admits(
        &self,
        view: &View,
        run: &ResolvedRun,
        block_index: &BlockIndex,
        label: Label,
        window_end: u64,
    ) -> bool {
        let (Key::Input { frame, source }, Some(total)) = (label.key, block_index.bytes_with(label)) else {
            return true;
        };
        let Some(free) = self.free_bytes(block_index, total) else { return false };
        let replaced =
            block_index.latest(label.key).map_or(0, |old| self.footprint.on_disk(old.label.plain_body_len()));
        if replaced >= self.footprint.on_disk(label.plain_body_len()) {
            return true;
        }
        // A fill cannot begin or end before the source's strays are on two nodes, so the front waits for those.
        let (front, near_end) = (front(view, run), self.near_end(view, run));
        let is_filling = |entry: &SourceEntry| {
            (entry.is_absent || entry.fills.open_from().is_some())
                && entry.adoptions.is_stray(frame_tokens(&run.graph, entry.input, frame).start)
        };
        let frame =
            if front < near_end && view.sources.get(source).is_some_and(is_filling) { front } else { frame };
        let (free, is_near) = (free + replaced, frame < near_end);
        free >= self.spare_bytes
            && (is_near || free >= self.disk_bytes / FAR_INPUT_DIVISOR)
            && (is_near || frame < window_end)
            && self.leaves_room_for(front..frame, view.marks.first_frame, block_index, free)
    }

    /// The same for a version of a table that has no position yet, and so holds nothing up.
    pub fn admits_staged(&self, block_index: &BlockIndex, label: Label) -> bool {
        let spare_bytes = self.spare_bytes.max(self.disk_bytes / FAR_INPUT_DIVISOR);
        block_index
            .bytes_with(label)
            .is_none_or(|total| self.free_bytes(block_index, total) >= Some(spare_bytes))
    }

    /// The same for a head, which nothing needs. All of them leave half of the disk, beside the [`Headroom`].
    pub fn admits_head(&self, block_index: &BlockIndex, label: Label) -> bool {
        let spare_bytes = self.headroom().near_input_bytes.saturating_add(self.disk_bytes / 2);
        block_index
            .bytes_with(label)
            .is_none_or(|total| self.free_bytes(block_index, total) >= Some(spare_bytes))
    }

    /// Whether there may be no room even for a block of the front.
    pub fn is_full(&self, block_index: &BlockIndex) -> bool {
        let total = block_index.disk_bytes().saturating_add(self.largest_block);
        self.free_bytes(block_index, total) < Some(self.spare_bytes)
    }

    pub fn stranded_bytes(&self) -> u64 {
        self.stranded_bytes
    }

    pub fn headroom(&self) -> Headroom {
        let frame_bytes = self.front_bytes - self.spare_bytes;
        let share = (self.near_frames as f64 * self.share_bytes) as u64;
        Headroom { snapshot_bytes: self.snapshot_bytes, near_input_bytes: share.saturating_add(frame_bytes) }
    }

    pub fn near_end(&self, view: &View, run: &ResolvedRun) -> u64 {
        let least_limit = run.least_limit(run.bounds.floor).div_ceil(run.graph.frame);
        least_limit.max(view.marks.first_frame.saturating_add(self.near_frames))
    }

    /// What would be left, beside the room for snapshots, with `total` bytes in use.
    fn free_bytes(&self, block_index: &BlockIndex, total: u64) -> Option<u64> {
        let snapshots: u64 = block_index.sizes_under(SNAPSHOTS).map(|(_, bytes)| bytes).sum();
        self.disk_bytes.checked_sub(total.saturating_add(self.snapshot_bytes.saturating_sub(snapshots)))
    }

    /// Whether each of these frames will have room when it is the front. What is held up to it counts towards that.
    fn leaves_room_for(
        &self,
        fronts: Range<u64>,
        first_frame: u64,
        block_index: &BlockIndex,
        free: u64,
    ) -> bool {
        let needed = |frame: u64| {
            let before = frame.saturating_sub(first_frame).min(self.near_frames.saturating_sub(1));
            self.front_bytes.saturating_add((before as f64 * self.share_bytes) as u64)
        };
        if fronts.is_empty() {
            return true;
        }
        let (most, mut room) = (needed(fronts.end), free);
        let mut held = block_index.sizes_under(keys(0..fronts.end)).peekable();
        for frame in fronts {
            while room < most
                && let Some((_, bytes)) = held.next_if(|(key, _)| keys(0..frame + 1).contains(key))
            {
                room += bytes;
            }
            if room >= most || room < needed(frame) {
                return room >= most;
            }
        }
        true
    }
}

/// The first frame that is not known to be acknowledged.
fn front(view: &View, run: &ResolvedRun) -> u64 {
    view.marks.ingested.0 / run.graph.frame
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::block::Item;
    use crate::model::resolved_view::ResolvedView;
    use crate::model::view::RunId;
    use crate::{Incarnation, ViewVersion, fixture};

    fn block(frame: u64, incarnation: Incarnation, len: usize) -> Label {
        Label::new(RunId(1), Key::Input { frame, source: 0 }, incarnation, &vec![0; len])
    }

    /// A node of three, whose source has had the frames before `front` acknowledged. A whole block takes 8 bytes.
    struct Disk {
        resolved: ResolvedView,
        disk_reserve: DiskReserve,
        block_index: BlockIndex,
    }

    impl Disk {
        fn new(disk_bytes: u64, front: u64) -> Disk {
            let (mut view, profile) = (fixture::view(), Profile { disk_bytes, ..Profile::default() });
            view.roster.edit(ViewVersion(1)).0.iter_mut().for_each(|member| member.profile = profile.clone());
            view.sources.edit(ViewVersion(1)).push(SourceEntry::new(0, 0..1));
            view.marks.edit(ViewVersion(1)).ingested = Position(8 * front);
            let resolved = ResolvedView::new(view, fixture::build);
            let disk_reserve = DiskReserve::new(&profile, &resolved.view, resolved.run.as_ref().unwrap());
            Disk { resolved, disk_reserve, block_index: BlockIndex::default() }
        }

        fn admits(&self, label: Label) -> bool {
            self.disk_reserve.admits(
                &self.resolved.view,
                self.resolved.run.as_ref().unwrap(),
                &self.block_index,
                label,
                u64::MAX,
            )
        }

        /// Takes all that it will of these frames.
        fn fill(&mut self, frames: Range<u64>) {
            for label in frames.map(|frame| block(frame, Incarnation(1), 8)) {
                if self.admits(label) {
                    self.block_index.recover(vec![(label, label.len)]);
                }
            }
        }
    }

    #[test]
    fn however_many_later_frames_come_first_the_front_is_taken() {
        for disk_bytes in 16..200 {
            let mut disk = Disk::new(disk_bytes, 0);
            disk.fill(1..100);
            assert!(disk.admits(block(0, Incarnation(1), 8)), "on {disk_bytes} bytes");
        }
    }

    #[test]
    fn blocks_that_wait_for_a_sync_take_as_much_room_as_they_will_after_it() {
        let footprint = Footprint { page_bytes: 4096, journal_bytes: 2048, index_bytes: 0 };
        let (mut block_index, front) = (BlockIndex::new(footprint), block(0, Incarnation(1), 8));
        let later = [1, 2, 3].map(|frame| block(frame, Incarnation(1), 8));
        for label in later {
            assert_eq!(block_index.put(Item { label, replicated: 0 }, vec![0; 8].into(), None), Ok(None));
        }
        for (label, is_synced) in later.into_iter().zip([true, true, false]) {
            assert_eq!(block_index.bytes_with(front), Some(4 * 6144));
            block_index.written(label, is_synced, ViewVersion(1));
        }
        assert_eq!(block_index.bytes_with(front), Some(3 * 6144));
    }

    #[test]
    fn a_full_disk_takes_a_block_that_replaces_another_and_has_room_for_both() {
        for disk_bytes in 16..200 {
            let (mut disk, again) = (Disk::new(disk_bytes, 100), block(0, Incarnation(2), 8));
            disk.fill(0..100);
            assert!(
                disk.block_index.has(block(0, Incarnation(1), 8))
                    && !disk.admits(block(100, Incarnation(1), 8)),
                "on {disk_bytes} bytes"
            );
            assert!(
                disk.admits(again) && disk.block_index.bytes_with(again) <= Some(disk_bytes),
                "on {disk_bytes} bytes"
            );
        }
    }

    /// Whether a node that holds 100 bytes of each of `frames` takes a block of `frame`, which leaves it `free` bytes.
    /// Five frames are near, of which the third is the front. It keeps 100 bytes for that, and its share of a frame is 50.
    fn takes(frames: &[u64], frame: u64, free: u64) -> bool {
        let disk_reserve =
            DiskReserve { near_frames: 5, front_bytes: 100, share_bytes: 50.0, ..DiskReserve::default() };
        let mut block_index = BlockIndex::default();
        block_index.recover(frames.iter().map(|&frame| (block(frame, Incarnation(1), 100), 100)).collect());
        disk_reserve.leaves_room_for(12..frame, 10, &block_index, free)
    }

    #[test]
    fn the_further_a_block_is_beyond_the_front_the_more_room_it_leaves() {
        for (frame, free) in [(13, 200), (14, 250), (15, 300), (1000, 300)] {
            assert!(takes(&[], frame, free) && !takes(&[], frame, free - 1), "{frame}");
        }
        assert!(takes(&[], 12, 0));
    }

    #[test]
    fn later_blocks_do_not_count_towards_the_room_for_the_front() {
        assert!(takes(&[10, 11, 12], 20, 0));
        assert!(!takes(&[13, 14, 15], 20, 199) && takes(&[13, 14, 15], 20, 200));
    }
}

//! The part of a node's disk that is kept for whatever lets the floor rise.
//!
//! The limit of ingress never falls, so after the loss of nodes the rest may have no room for two copies of the
//! backlog. If restored copies took every page, neither a snapshot nor a lagging source's oldest blocks could be
//! written, and nothing would ever be freed again.
//!
//! So no input takes the room of snapshots. And input that is *far* from the floor leaves room for this node's share
//! of the input that is *near*, which is the least that the program needs at once.

use std::ops::Range;

use retune_graph::Position;

use super::holdings::{Holdings, keys};
use crate::block::{Item, Key, Label};
use crate::frames::least_frames;
use crate::outlook::Running;
use crate::storage::{StorageNeeds, Unopened};
use crate::view::{Profile, View};

/// Far input also leaves this fraction of the disk free, however much of the near input is here.
const FAR_INPUT_DIVISOR: u64 = 20;
/// Further copies of near input leave this fraction, which covers the store's own needs.
const NEAR_COPY_DIVISOR: u64 = 2 * FAR_INPUT_DIVISOR;

const SNAPSHOTS: Range<Key> = Key::Snapshot { position: Position(0), revision: 0, chunk: 0 }..Key::Snapshot {
    position: Position(u64::MAX),
    revision: 0,
    chunk: 0,
};

#[derive(Default)]
pub(super) struct Headroom {
    disk_bytes: u64,
    /// The most that snapshots take.
    snapshot_bytes: u64,
    /// How many frames are near, and this node's share of them.
    near_frames: u64,
    near_bytes: u64,
}

impl Headroom {
    /// Call again when the graph, its plans, the sources or the roster have changed.
    pub fn new(profile: &Profile, view: &View, run: &Running) -> Headroom {
        let (graph, disk_bytes) = (&run.graph, profile.disk_bytes);
        let near_frames = least_frames(graph, run.longest_span());
        // Ingress is stuck once all disks but one are full, so the largest does not count.
        let disks = view.roster.serving().map(|node| view.roster[node].profile.disk_bytes as f64);
        let others = disks.clone().sum::<f64>() - disks.fold(0.0, f64::max);
        let positions = near_frames as f64 * graph.frame as f64 * (2.0 * disk_bytes as f64 / others).min(1.0);
        let near_bytes = StorageNeeds::new(graph, view, None, Unopened::OneSource).bytes(positions) as u64;
        Headroom {
            disk_bytes,
            snapshot_bytes: profile.footprint.of_snapshots(graph),
            near_frames,
            near_bytes,
        }
    }

    /// Whether to take a block.
    pub fn admits(&self, view: &View, run: &Running, holdings: &Holdings, item: Item) -> bool {
        let Key::Input { frame, .. } = item.label.key else { return true };
        let least_limit = run.least_limit(run.bounds.floor).div_ceil(run.graph.frame);
        let near = 0..least_limit.max(view.marks.first_frame.saturating_add(self.near_frames));
        let leaves = |bytes| self.leaves(bytes, holdings, item.label, 0..0);
        if !near.contains(&frame) {
            // Input with no gap before it may borrow that room. It is freed, or near, by the time that more is needed.
            let is_in_order = frame <= view.marks.ingested.0 / run.graph.frame;
            return leaves(self.disk_bytes / FAR_INPUT_DIVISOR)
                && (is_in_order || self.leaves(self.near_bytes, holdings, item.label, near));
        }
        // Until a block is settled, nothing can be computed from it.
        leaves(if item.settled < item.label.len { 0 } else { self.disk_bytes / NEAR_COPY_DIVISOR })
    }

    /// The same for a version of a table that has no position yet, and so holds nothing up.
    pub fn admits_staged(&self, holdings: &Holdings, label: Label) -> bool {
        self.leaves(self.disk_bytes / FAR_INPUT_DIVISOR, holdings, label, 0..0)
    }

    /// Whether taking a block leaves room for snapshots and `bytes` more, towards which the input of `frames` counts.
    fn leaves(&self, bytes: u64, holdings: &Holdings, label: Label, frames: Range<u64>) -> bool {
        let Some(total) = holdings.bytes_with(label) else { return true };
        let excess =
            (total.saturating_add(self.snapshot_bytes).saturating_add(bytes)).saturating_sub(self.disk_bytes);
        excess == 0
            || excess
                <= holdings.bytes_under(SNAPSHOTS).min(self.snapshot_bytes)
                    + holdings.bytes_under(keys(frames))
    }
}

//! The part of a node's disk that is kept for whatever lets the floor rise.
//!
//! The limit of ingress never falls, so after the loss of nodes the rest may have no room for two copies of the
//! backlog. If restored copies took every page, neither a snapshot nor a lagging source's oldest block could be
//! written, and nothing would ever be freed again.

use crate::block::{Item, Key};
use crate::outlook::Running;
use crate::view::Profile;

/// Input far above the floor leaves this fraction of the disk free.
const FAR_INPUT_DIVISOR: u64 = 20;
/// Further copies of input near the floor leave this fraction, which covers the store's own needs.
const NEAR_COPY_DIVISOR: u64 = 2 * FAR_INPUT_DIVISOR;

#[derive(Default)]
pub(super) struct Headroom {
    /// The most that the disk may hold once it has taken a block of each kind.
    far_input_bytes: u64,
    near_copy_bytes: u64,
}

impl Headroom {
    pub fn new(profile: &Profile, run: &Running) -> Headroom {
        let disk = profile.disk_bytes;
        let beside_snapshots = disk.saturating_sub(profile.footprint.of_snapshots(&run.graph));
        Headroom {
            far_input_bytes: beside_snapshots.saturating_sub(disk / FAR_INPUT_DIVISOR),
            near_copy_bytes: beside_snapshots.saturating_sub(disk / NEAR_COPY_DIVISOR),
        }
    }

    /// Whether to take a block, after which the disk would hold `total_bytes`.
    pub fn admits(&self, run: &Running, item: Item, total_bytes: u64) -> bool {
        let Key::Input { frame, .. } = item.label.key else { return true };
        let is_near = || frame < run.least_limit(run.bounds.floor).div_ceil(run.graph.frame);
        // Until a block is settled, nothing can be computed from it.
        let is_settled = item.settled == item.label.len;
        total_bytes <= self.far_input_bytes
            || ((!is_settled || total_bytes <= self.near_copy_bytes) && is_near())
    }

    /// The same for a version of a table that has no position yet, and so holds nothing up.
    pub fn admits_staged(&self, total_bytes: u64) -> bool {
        total_bytes <= self.far_input_bytes
    }
}

//! A node whose disk has failed is marked down like a dead one, and stays down until it says that the disk works.
//!
//! Its process lives on and frees nothing that is needed. If it turns out to have the last copy of something, it
//! hands that over, or is asked for it as a last resort.

use std::time::Duration;

use retune_compiler::NodeId;

use super::Membership;
use crate::controller::observed::Observed;
use crate::machine::ms;
use crate::wire::report::DiskCondition;

/// If most disks are in trouble at once, they probably share a cause that will pass, such as a starved machine. To
/// copy all their blocks to the others would make that worse, so a failure must then last this long.
const COMMON_CAUSE_TIMEOUT: Duration = ms(30_000);

/// Whether to take a node out, given how many serving nodes have a sound disk and how many have not.
fn is_better_out(disk: DiskCondition, sound: usize, unsound: usize) -> bool {
    let DiskCondition::Failed { is_readable, lasted } = disk else { return false };
    // A disk that is merely full may still take the snapshot that frees it, and a snapshot needs two nodes.
    let needed = if is_readable { 2 } else { 1 };
    sound >= needed && (sound >= unsound || lasted >= COMMON_CAUSE_TIMEOUT)
}

impl Membership {
    /// What the node last said of its disk, whether it is up or down.
    fn disk(&self, node: NodeId) -> Option<DiskCondition> {
        self.reports.get(&node).map(|report| report.disk)
    }

    /// Whether its disk has failed, and is not yet known to work again.
    pub(super) fn has_failed_disk(&self, node: NodeId) -> bool {
        matches!(self.disk(node), Some(DiskCondition::Failed { .. } | DiskCondition::OnProbation))
    }
}

/// The live nodes that are to be marked down for their disks.
pub fn failed_disks(seen: Observed) -> Vec<NodeId> {
    let roster = &seen.view().roster;
    let mut failed: Vec<NodeId> =
        roster.alive().filter(|&node| seen.membership.has_failed_disk(node)).collect();
    if !failed.is_empty() {
        let is_sound =
            |&node: &NodeId| !seen.is_quiet(node) && seen.membership.disk(node) == Some(DiskCondition::Sound);
        let sound = roster.serving().filter(is_sound).count();
        let unsound = roster.serving().count() - sound;
        failed.retain(|&node| {
            seen.membership.disk(node).is_some_and(|disk| is_better_out(disk, sound, unsound))
        });
    }
    failed
}

//! Log lines that follow each frame from its deal to its result. They are off unless `RETUNE_LOG` has `timeline=trace`.
//!
//! `bench/late-outputs.py` reads them, and says where the slowest outputs of a trial lost their time.

use std::fmt::Debug;
use std::time::Duration;

use retune_compiler::NodeId;

use crate::Job;
use crate::model::block::{Key, Label};
use crate::model::view::Roster;

pub(crate) fn deal(frame: u64, holders: &[NodeId], roster: &Roster) {
    let names = || Vec::from_iter(holders.iter().map(|&node| roster.name(node))).join(",");
    tracing::trace!(target: "timeline", frame, holders = %names(), "dealt");
}

/// What the dealer has measured of a node, and its weight so far. These lines need `weights=trace`.
pub(crate) fn weight(node: &str, reading: impl Debug, weight: impl Debug) {
    tracing::trace!(target: "weights", node, "{reading:.3?} {weight:.3?}");
}

/// By how much the sources beside nodes trail, and the nodes that are spared for that. These lines need `weights=trace` too.
pub(crate) fn sparing(trails: impl Debug, spared: &[NodeId]) {
    tracing::trace!(target: "weights", "{trails:.0?}, so spared {spared:?}");
}

/// A block has taken a step on this node: offered, granted, received, synced or replicated.
pub(crate) fn block(label: Label, step: &str) {
    if let Key::Input { frame, source } = label.key {
        tracing::trace!(target: "timeline", frame, source, "{step}");
    }
}

/// A task has entered a phase, or is done. `frame` is the one whose holders it goes to, if it does.
pub(crate) fn task(job: Job, frame: Option<u64>, step: impl Debug) {
    let (epoch, piece, unit, shard) = (job.epoch, job.task.piece, job.task.unit, job.task.shard);
    tracing::trace!(target: "timeline", frame, epoch = epoch.0, piece, unit, shard, "{step:?}");
}

pub(crate) fn bid(frame: u64, left: Duration) {
    tracing::trace!(target: "timeline", frame, left = left.as_secs_f64(), "bid");
}

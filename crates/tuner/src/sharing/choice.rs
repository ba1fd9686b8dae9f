//! Which shares would be best just now. Whether they are worth a change is not decided here.

use retune_compiler::{Machines, Shares, input_shares};

use super::{BUSY, IDLE};
use crate::Situation;
use crate::model::{Model, Purpose, at_its_best, capacity};

/// A task that takes longer than this, on top of its wait, is too late.
const LONGEST_TASK_SECONDS: f64 = 0.6;

/// With the machines that they were chosen for.
pub(super) fn best_shares(at: &Situation, model: &Model, demand: f64) -> (Shares, Machines) {
    let machines = in_time(at, model);
    (with_trickles(input_shares(at.plan, &levelled(at, &machines, demand))), machines)
}

/// The nodes, by what they can do in time. One that takes too long over a task has it stolen, and worked in vain.
fn in_time(at: &Situation, model: &Model) -> Machines {
    let mut machines = model.machines(&at.machines, Purpose::Shares);
    let pieces = at.plan.plan.pieces.iter().enumerate();
    let seconds = pieces
        .filter_map(|(index, piece)| Some(model.norms.pieces.get(&(at.epoch, index))? * piece.span as f64));
    let least = (seconds.fold(0.0, f64::max) / LONGEST_TASK_SECONDS).min(model.norms.speed.unwrap_or(1.0));
    // The penalty goes by the dependable speed. Going by the latest would square that, and so double its noise.
    let dependable = model.machines(&at.machines, Purpose::Plan);
    for (node, dependable) in machines.nodes.iter_mut().zip(&dependable.nodes) {
        node.speed *= (dependable.speed / least).min(1.0);
    }
    machines
}

/// The nodes, less what the quickest have beyond need. Input that is piled on a quick processor may choke its link,
/// which shows no limit until it is reached. So shares are as even as the processors allow.
fn levelled(at: &Situation, machines: &Machines, demand: f64) -> Machines {
    let most = at_its_best(at.plan, machines).positions_per_second;
    let whole = capacity(machines);
    let mut needed = whole * (demand / (most * BUSY)).clamp(IDLE, 1.0);
    let (mut levelled, mut cores) =
        (machines.clone(), machines.nodes.iter().map(|node| node.cores as f64).sum::<f64>());
    let mut slowest_first: Vec<_> = levelled.nodes.iter_mut().collect();
    slowest_first.sort_by(|a, b| a.speed.total_cmp(&b.speed));
    let mut kept = 0.0;
    for node in slowest_first {
        let (level, own) = (needed / cores, node.cores as f64);
        node.speed = node.speed.min(level);
        (needed, cores, kept) = (needed - node.speed * own, cores - own, kept + node.speed * own);
    }
    // Only the ratios were to change. Slower processors all round would hide a slow link or disk.
    levelled.nodes.iter_mut().for_each(|node| node.speed *= whole / kept);
    levelled
}

/// Every node keeps a trickle of input, or nothing would show that it has recovered.
pub(crate) fn with_trickles(shares: Shares) -> Shares {
    shares.into_iter().map(|(node, share)| (node, share.max(1))).collect()
}

//! The cheap move: the plan stays, and new input goes to the nodes in other shares.
//!
//! The holders of a frame take its work from each other, so a share that is a little wrong costs nothing. One
//! that is far wrong does: receiving uses a slow node's processor too, and two slow holders cannot shed work.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::{Machines, NodeId, Resource, Shares, input_shares, predict};

use crate::model::{Model, Outlook, capacity};
use crate::pace::Pace;
use crate::share_check::ShareCheck;
use crate::words::{self, MOST_NAMED};
use crate::{Action, Decision, Situation, apart};

/// How wrong a share must be to be mended at once, and how wrong to be mended if it stays so.
const FAR: f64 = 1.5;
const NEAR: f64 = 1.2;

const LATER: Duration = Duration::from_secs(10);
/// Below this load no share is urgent, and below the second none matters.
const BUSY: f64 = 0.5;
const IDLE: f64 = 0.05;
/// Added to shares before they are compared, as a part of the mean share, since small ones are coarse.
const GRAIN: f64 = 0.1;
/// A task that takes longer than this, on top of its wait, is too late.
const PROMPT_SECONDS: f64 = 0.6;
/// Everyone is sent all the shares in the view with each change, so each of them puts the next change off by this.
const SPACING: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Sharing {
    changed: Duration,
    /// Since when each node's share has been wrong without a break.
    wrong_since: BTreeMap<NodeId, Duration>,
    check: Option<ShareCheck>,
}

impl Sharing {
    /// Tells how the last shares turned out, once that is known.
    pub fn follow(&mut self, at: &Situation, model: &Model, pace: &Pace) -> Option<Decision> {
        Some(self.check.take_if(|check| check.is_due(at))?.conclude(at, model, pace))
    }

    /// Any new shares, after the outcome of the last if that is still to be told.
    pub fn decide(&mut self, at: &Situation, model: &Model, pace: &Pace) -> Vec<Decision> {
        let Some((shares, moves)) = self.choose(at, model, pace.demand()) else { return Vec::new() };
        let check = ShareCheck::new(at, model, pace, shares.clone());
        let reason =
            format!("{moves}. {} comes in. {}", words::rate(model, pace.demand()), check.offer(at, model));
        let outcome = self.check.replace(check).map(|last| last.conclude(at, model, pace));
        outcome.into_iter().chain([Decision { action: Action::Share(shares), reason }]).collect()
    }

    /// New shares if any are due, and in words whose share moves and why.
    fn choose(&mut self, at: &Situation, model: &Model, demand: f64) -> Option<(Shares, String)> {
        if at.now < self.changed + SPACING * (at.shares.len() * at.placements) as u32 {
            return None;
        }
        let machines = prompt(at, model);
        let shares = with_probes(input_shares(at.plan, &levelled(at, &machines, demand)));
        let (old, new) = (fractions(at.shares), fractions(&shares));
        let grain = GRAIN / new.len() as f64;
        let held = |node| old.get(&node).copied().unwrap_or(0.0);
        let mut errors: Vec<(f64, NodeId)> =
            new.iter().map(|(&node, &due)| (apart(held(node) + grain, due + grain), node)).collect();
        errors.retain(|&(error, _)| error > NEAR);
        errors.sort_by(|a, b| b.0.total_cmp(&a.0));
        let since = |&(_, node): &(f64, NodeId)| (node, *self.wrong_since.get(&node).unwrap_or(&at.now));
        self.wrong_since = errors.iter().map(since).collect();
        errors.first()?;

        let before = predict(at.plan, at.shares, &machines).positions_per_second;
        let is_due = |&(error, node): &(f64, NodeId)| {
            let has_lasted = at.now >= self.wrong_since[&node] + LATER;
            // Then input is held up, and what comes in is no measure of the load.
            let is_choked = matches!(model.blame(node), Some(Resource::Link | Resource::Disk));
            match demand / before {
                _ if is_choked && held(node) > new[&node] => error > FAR || has_lasted,
                ..IDLE => false,
                ..BUSY => error > FAR && has_lasted,
                _ => error > FAR || has_lasted,
            }
        };
        if !errors.iter().any(is_due) {
            return None;
        }
        (self.changed, self.wrong_since) = (at.now, BTreeMap::new());
        let moves = errors.iter().take(MOST_NAMED).map(|&(_, node)| {
            let (from, to) = (100.0 * held(node), 100.0 * new[&node]);
            let cause = match model.blame(node) {
                None if to > from && at.shares.contains(&(node, 1)) => {
                    format!("{} is not slow now", (at.name)(node))
                }
                _ => words::condition(at, model, node),
            };
            format!("{cause}, so its share goes from {from:.1}% to {to:.1}%")
        });
        Some((shares, words::list(moves, errors.len())))
    }
}

/// The nodes, by what they can do in time. One that takes too long over a task has it stolen, and worked in vain.
fn prompt(at: &Situation, model: &Model) -> Machines {
    let mut machines = model.machines(&at.machines, Outlook::Relative);
    let pieces = at.plan.plan.pieces.iter().enumerate();
    let seconds = pieces
        .filter_map(|(index, piece)| Some(model.norms.pieces.get(&(at.epoch, index))? * piece.span as f64));
    let least = (seconds.fold(0.0, f64::max) / PROMPT_SECONDS).min(model.norms.speed.unwrap_or(1.0));
    for node in machines.nodes.iter_mut().filter(|node| node.speed < least) {
        node.speed *= node.speed / least;
    }
    machines
}

/// The nodes, less what the quickest have beyond need. Input that is piled on a quick processor may choke its link,
/// which shows no limit until it is reached. So shares are as even as the processors allow.
fn levelled(at: &Situation, machines: &Machines, demand: f64) -> Machines {
    let most = predict(at.plan, &input_shares(at.plan, machines), machines).positions_per_second;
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
pub(crate) fn with_probes(shares: Shares) -> Shares {
    shares.into_iter().map(|(node, share)| (node, share.max(1))).collect()
}

fn fractions(shares: &[(NodeId, u32)]) -> BTreeMap<NodeId, f64> {
    let total: f64 = shares.iter().map(|&(_, share)| f64::from(share)).sum();
    shares.iter().map(|&(node, share)| (node, f64::from(share) / total.max(1.0))).collect()
}

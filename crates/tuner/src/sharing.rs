//! The cheap move: the plan stays, and new input goes to the nodes in other shares.
//!
//! The holders of a frame take its work from each other, so a share that is a little wrong costs nothing. One
//! that is far wrong does: receiving uses a slow node's processor too, and two slow holders cannot shed work.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::{NodeId, Shares, input_shares, predict};

use crate::model::{Model, Outlook};
use crate::words::{self, MOST_NAMED};
use crate::{Action, Decision, Situation, apart};

/// How wrong a share must be to be mended at once, and how wrong to be mended if it stays so.
const FAR: f64 = 1.5;
const NEAR: f64 = 1.2;
const SOON: Duration = Duration::from_millis(500);
const LATER: Duration = Duration::from_secs(10);
/// Below this load no share is urgent, and below the second none matters.
const BUSY: f64 = 0.5;
const IDLE: f64 = 0.05;
/// Added to shares before they are compared, as a part of the mean share, since small ones are coarse.
const GRAIN: f64 = 0.1;
/// With more shares than this in the view, each change is no longer cheap, so changes are spaced out.
const CHEAP_ENTRIES: f64 = 500.0;

#[derive(Default)]
pub(crate) struct Sharing {
    changed: Duration,
    /// Since when each node's share has been wrong without a break.
    wrong_since: BTreeMap<NodeId, Duration>,
}

impl Sharing {
    pub fn decide(&mut self, at: &Situation, model: &Model, demand: f64) -> Option<Decision> {
        let entries = (at.shares.len() * at.placements) as f64;
        if at.now < self.changed + SOON.mul_f64((entries / CHEAP_ENTRIES).max(1.0)) {
            return None;
        }
        let machines = model.machines(&at.machines, Outlook::Relative);
        let shares = with_probes(input_shares(at.plan, &machines));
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
        let after = predict(at.plan, &shares, &machines).positions_per_second;
        let is_due = |&(error, node): &(f64, NodeId)| {
            let has_lasted = at.now >= self.wrong_since[&node] + LATER;
            match demand / before {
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
            format!("{}, so its share goes from {from:.1}% to {to:.1}%", words::condition(at, model, node))
        });
        let reason = format!(
            "{}. {} comes in, and without taking work from each other the nodes then keep up with {} instead \
             of {}. It costs no switch",
            words::list(moves, errors.len()),
            words::rate(model, demand),
            words::rate(model, after),
            words::rate(model, before),
        );
        Some(Decision { action: Action::Share(shares), reason })
    }
}

/// Every node keeps a trickle of input, or nothing would show that it has recovered.
pub(crate) fn with_probes(shares: Shares) -> Shares {
    shares.into_iter().map(|(node, share)| (node, share.max(1))).collect()
}

fn fractions(shares: &[(NodeId, u32)]) -> BTreeMap<NodeId, f64> {
    let total: f64 = shares.iter().map(|&(_, share)| f64::from(share)).sum();
    shares.iter().map(|&(node, share)| (node, f64::from(share) / total.max(1.0))).collect()
}

//! The cheap move: the plan stays, and new input goes to the nodes in other shares.
//!
//! The holders of a frame take its work from each other, so a share that is a little wrong costs nothing. One
//! that is far wrong does: receiving uses a slow node's processor too, and two slow holders cannot shed work.

mod check;
mod choice;

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::{NodeId, Resource, Shares, predict};

use self::check::SharesCheck;
use self::choice::best_shares;
pub(crate) use self::choice::with_trickles;
use crate::flow::Flow;
use crate::model::Model;
use crate::numbers::apart;
use crate::{Action, Decision, Situation, words};

/// How wrong a share must be to be mended at once, and how wrong to be mended if it stays so.
const FAR: f64 = 1.5;
const NEAR: f64 = 1.2;

const LATER: Duration = Duration::from_secs(10);
/// Where a team is the limit, the best shares swing widely with noise, and gain nothing. Each change has all requests
/// routed again. So shares move at once only for a clear gain, after a rest for a slight one, and else only later.
const CLEAR_GAIN: f64 = 1.2;
const SLIGHT_GAIN: f64 = 1.02;
const REST: Duration = Duration::from_secs(2);
/// Below this load no share is urgent, and below the second none matters.
const BUSY: f64 = 0.5;
const IDLE: f64 = 0.05;
/// Added to shares before they are compared, as a part of the mean share, since small ones are coarse.
const GRAIN: f64 = 0.1;
/// Everyone is sent all the shares in the view with each change, so each of them puts the next change off by this.
const SPACING: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Sharing {
    changed: Duration,
    /// Since when each node's share has been wrong without a break.
    wrong_since: BTreeMap<NodeId, Duration>,
    check: Option<SharesCheck>,
}

impl Sharing {
    /// Tells how the last shares turned out, once that is known.
    pub fn follow(&mut self, at: &Situation, model: &Model, flow: &Flow) -> Option<Decision> {
        Some(self.check.take_if(|check| check.is_due(at))?.conclude(at, model, flow))
    }

    /// Any new shares, after the outcome of the last if that is still to be told.
    pub fn decide(&mut self, at: &Situation, model: &Model, flow: &Flow) -> Vec<Decision> {
        let Some((shares, moves)) = self.due_shares(at, model, flow.demand()) else { return Vec::new() };
        let check = SharesCheck::new(at, model, flow, shares.clone());
        let reason =
            format!("{moves}. {} comes in. {}", words::rate(model, flow.demand()), check.offer(at, model));
        let outcome = self.check.replace(check).map(|last| last.conclude(at, model, flow));
        outcome.into_iter().chain([Decision { action: Action::Share(shares), reason }]).collect()
    }

    /// New shares if any are due, and in words whose share moves and why.
    fn due_shares(&mut self, at: &Situation, model: &Model, demand: f64) -> Option<(Shares, String)> {
        if at.now < self.changed + SPACING * (at.shares.len() * at.placements) as u32 {
            return None;
        }
        let (shares, machines) = best_shares(at, model, demand);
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
        let gain = predict(at.plan, &shares, &machines).positions_per_second / before;
        let pays = gain > CLEAR_GAIN || (gain > SLIGHT_GAIN && at.now >= self.changed + REST);
        let is_due = |&(error, node): &(f64, NodeId)| {
            let has_lasted = at.now >= self.wrong_since[&node] + LATER;
            // Then input is held up, and what comes in is no measure of the load.
            let is_choked = matches!(model.blame(node), Some(Resource::Link | Resource::Disk));
            match demand / before {
                _ if is_choked && held(node) > new[&node] => error > FAR || has_lasted,
                ..IDLE => false,
                ..BUSY => error > FAR && has_lasted,
                _ => (error > FAR && pays) || has_lasted,
            }
        };
        if !errors.iter().any(is_due) {
            return None;
        }
        (self.changed, self.wrong_since) = (at.now, BTreeMap::new());
        let moves = errors.iter().map(|&(_, node)| {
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

fn fractions(shares: &[(NodeId, u32)]) -> BTreeMap<NodeId, f64> {
    let total: f64 = shares.iter().map(|&(_, share)| f64::from(share)).sum();
    shares.iter().map(|&(node, share)| (node, f64::from(share) / total.max(1.0))).collect()
}

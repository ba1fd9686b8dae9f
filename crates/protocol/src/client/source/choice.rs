//! Chooses the nodes to which a block is offered: its holders in order, and then the rest of the ring.

use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::Position;

use super::home_use::HomeUse;
use super::lanes::Lanes;
use crate::agent::Agent;
use crate::backoff::Backoff;
use crate::machine::ms;
use crate::model::block::{Key, Refusal};
use crate::model::view::View;
use crate::{Nodes, Time};

/// With no neighbour to compare it with, a block counts as trailing one after this long. A node that has been silent
/// for as long is replaced from beyond the block's holders.
pub(super) const STUCK_TIMEOUT: Duration = ms(700);
/// A node that has refused a block is probably full, and is passed over for this long.
const REFUSAL_TIMEOUT: Duration = ms(250);

/// What a source has learned of the nodes that are not worth an offer.
#[derive(Default)]
pub(super) struct Chooser {
    backoff: Backoff<Refused>,
    home: HomeUse,
    /// The nodes that are not [gone](is_gone), if they have been listed since the last tick.
    reachable: Option<Vec<NodeId>>,
}

/// The copies that a block lacks.
pub(super) struct Vacancy<'a> {
    pub key: Key,
    pub count: usize,
    /// A new copy must count as a second one beside each of these.
    pub partners: &'a [NodeId],
    /// The nodes that have refused this block. They are asked again only after the others.
    pub refusers: &'a [NodeId],
    /// Whether nodes beyond the block's holders will do.
    pub may_overflow: bool,
}

/// What a node's refusal says about other blocks.
#[derive(Default)]
struct Refused {
    /// If it had no room: for which frame, and with input up to which kept and acknowledged. It may have room for
    /// earlier frames, and for any once those marks have moved.
    no_room: Option<(u64, (u64, Position))>,
}

impl Refused {
    fn covers(&self, view: &View, frame: u64) -> bool {
        self.no_room.is_none_or(|(refused, marks)| refused <= frame && marks == input_marks(view))
    }
}

fn input_marks(view: &View) -> (u64, Position) {
    (view.marks.first_frame, view.marks.ingested)
}

/// Whether no receipt can be expected from a node.
pub(super) fn is_gone(agent: &Agent, node: NodeId) -> bool {
    !agent.view().roster.serves(node)
        || agent.peers.is_lost(node)
        || agent.peers.silent_for(agent.now, node) > STUCK_TIMEOUT
}

impl Chooser {
    pub fn tick(&mut self, now: Time) {
        self.backoff.expire(now);
        self.reachable = None;
    }

    pub fn refused(&mut self, agent: &Agent, node: NodeId, frame: u64, why: Refusal) {
        let no_room = (why == Refusal::NoRoom).then(|| (frame, input_marks(agent.view())));
        if no_room.is_none() || !self.is_backed_off(agent, node, frame) {
            self.backoff.begin(node, agent.now + REFUSAL_TIMEOUT, Refused { no_room });
        }
    }

    fn is_backed_off(&self, agent: &Agent, node: NodeId, frame: u64) -> bool {
        self.backoff.reason(node).is_some_and(|why| why.covers(agent.view(), frame))
    }

    /// Fills as much of a vacancy as it can, from the nodes that `is_allowed`.
    pub fn choose(
        &mut self,
        agent: &Agent,
        lanes: &Lanes,
        vacancy: Vacancy,
        is_allowed: impl Fn(NodeId) -> bool,
    ) -> Nodes {
        let Vacancy { key: Key::Input { frame, source }, count, partners, refusers, may_overflow } = vacancy
        else {
            unreachable!("a source writes only input")
        };
        let (view, mut chosen, mut reachable) = (agent.view(), Nodes::new(), self.reachable.take());
        let holders = self.home.holders(agent, lanes, frame, source);
        for has_refused in [false, true] {
            while chosen.len() < count {
                let is_fit = |&node: &NodeId| {
                    refusers.contains(&node) == has_refused
                        && is_allowed(node)
                        && partners.iter().chain(&chosen).all(|&other| view.may_pair(node, other))
                        && !is_gone(agent, node)
                        && !self.is_backed_off(agent, node, frame)
                };
                // The ring names each node dozens of times, so it is walked only if there is somebody to find.
                let overflow = || {
                    let list = || view.roster.serving().filter(|&node| !is_gone(agent, node)).collect();
                    let exists = may_overflow
                        && !agent.peers.are_out_of_reach(agent.now)
                        && reachable.get_or_insert_with(list).iter().any(is_fit);
                    exists.then(|| view.placements.order(&view.roster, frame).find(is_fit))?
                };
                let Some(node) = holders.iter().copied().find(is_fit).or_else(overflow) else { break };
                chosen.push(node);
            }
        }
        self.reachable = reachable;
        chosen
    }
}

//! What both halves of a node need: who the node is, its view of the cluster, and its links.

use std::collections::{BTreeSet, VecDeque};

use super::Effect;
use super::clients::Clients;
use super::load::LoadMeter;
use super::send_budget::SendBudget;
use crate::agent::Agent;
use crate::model::block::{Holder, Item, Key, Receipt};
use crate::model::frames::position_bytes;
use crate::model::view::{Profile, RunId};
use crate::{Link, ViewVersion};

/// The node lends this to its storage and its compute with each call. It holds no blocks and no tasks.
pub(super) struct Context {
    pub agent: Agent,
    pub profile: Profile,
    /// A random number, by which the roster tells this process from earlier ones of the same name.
    pub boot: u64,
    /// The boot of an earlier process, if the disk is proven to have all that it synced.
    pub predecessor: Option<u64>,
    /// A view that shows how much stands of each of our blocks that is overruled in part. See [`Receipt::needs_view`].
    overruled: ViewVersion,
    pub clients: Clients,
    /// Limits the answers that other members have yet to read.
    pub answer_budget: SendBudget,
    /// Clients that we have hung up on. The rest of their messages in this batch are ignored.
    pub closing: BTreeSet<Link>,
    pub load: LoadMeter,
    /// See [`Node::meter_shortfall`](super::Node::meter_shortfall).
    pub shortfall_bytes: usize,
    /// Whether anything has happened since the last `run_pending`.
    pub has_pending: bool,
    /// Probes and preparations of kernels, for the shell to carry out.
    pub out: VecDeque<Effect>,
}

impl Context {
    pub fn new(mut agent: Agent, profile: Profile) -> Context {
        Context {
            boot: agent.rng.roll(),
            predecessor: None,
            overruled: ViewVersion(0),
            agent,
            clients: Clients::new(profile.memory_bytes),
            answer_budget: SendBudget::new(profile.memory_bytes),
            profile,
            closing: BTreeSet::new(),
            load: LoadMeter::default(),
            shortfall_bytes: 0,
            has_pending: false,
            out: VecDeque::new(),
        }
    }

    /// `None` until the controller has let this process in.
    pub fn receipt(&self) -> Option<Receipt> {
        let (node, roster) = (self.agent.me?, &self.agent.view().roster);
        let member = roster.get(node).filter(|member| member.boot == self.boot)?;
        let (holder, needs_view) = (Holder { node, since: member.since }, roster.changed.max(self.overruled));
        Some(Receipt { holder, roster: roster.changed, needs_view, ending: self.agent.last_ending() })
    }

    /// Call for each block that is synced, and for each that a new adoption may concern, before the next receipt.
    pub fn note_if_overruled(&mut self, item: Item) {
        if (1..item.label.len).contains(&self.agent.resolved.standing_bytes(item)) {
            self.overruled = self.agent.view().sources.changed;
        }
    }

    pub fn is_current(&self, run: RunId) -> bool {
        self.receipt().is_some() && self.agent.view().run_id() == Some(run)
    }

    /// Whether this node is the block's home, so that its source sends it without using the network.
    pub fn is_home_of(&self, key: Key) -> bool {
        let (Key::Input { frame, source }, Some(me)) = (key, self.agent.me) else { return false };
        let resolved = &self.agent.resolved;
        resolved.homes.beside(&resolved.view, frame, source).contains(&me)
            && resolved.home(frame, source) == Some(me)
    }

    pub fn can_answer(&self, link: Link) -> bool {
        self.clients.has_room(self.agent.now, link) && self.answer_budget.has_room(link)
    }

    pub fn frame_bytes(&self) -> usize {
        let graph = self.agent.resolved.run.as_ref().map(|run| &run.graph);
        graph.map_or(1, |graph| (position_bytes(graph) * graph.frame as f64).ceil() as usize)
    }
}

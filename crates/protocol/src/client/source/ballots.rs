//! Gets the votes of the source's [`Jury`] for each block, before that is offered to any holder.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;

use crate::agent::Agent;
use crate::machine::ms;
use crate::model::block::{Key, Label};
use crate::model::view::Jury;
use crate::settings::{MAX_OPEN_BALLOTS, TRANSFER_TIMEOUT};
use crate::{Link, Message, Secret, Time, Vote};

/// A juror that cannot vote yet is probably about to get a newer view.
const RETRY_DELAY: Duration = ms(20);

#[derive(Default)]
pub(super) struct Ballots {
    /// By frame, those that have no quorum yet.
    open: BTreeMap<u64, Ballot>,
    /// The frames of which only a beginning has been put to the vote.
    flushed: BTreeSet<u64>,
}

struct Ballot {
    label: Label,
    /// If the jurors must see it.
    body: Option<Bytes>,
    votes: Vec<Vote>,
    /// When each juror may be asked again.
    next_ask: BTreeMap<NodeId, Time>,
    opened: Option<Time>,
}

impl Ballot {
    fn has_vote(&self, node: NodeId) -> bool {
        self.votes.iter().any(|vote| vote.node == node)
    }
}

impl Ballots {
    /// Replaces that of any shorter block of the frame.
    pub fn add(&mut self, frame: u64, label: Label, body: &Bytes, is_whole: bool) {
        let was_flushed = self.flushed.remove(&frame);
        self.flushed.extend((!is_whole).then_some(frame));
        let body = (was_flushed || !is_whole).then(|| body.clone());
        self.open.insert(
            frame,
            Ballot { label, body, votes: Vec::new(), next_ask: BTreeMap::new(), opened: None },
        );
    }

    pub fn is_open(&self, frame: u64) -> bool {
        self.open.contains_key(&frame)
    }

    /// Since when the oldest has been put to the vote.
    pub fn waiting_since(&self) -> Option<Time> {
        self.open.first_key_value().and_then(|(_, ballot)| ballot.opened)
    }

    pub fn drop_before(&mut self, frame: u64) {
        self.open.extract_if(..frame, |_, _| true).count();
    }

    /// Of the frames before `limit`, returns those that have a quorum, with its votes. About the others it asks whoever
    /// is due. Nothing is queued for a juror that is silent.
    pub fn advance(
        &mut self,
        agent: &mut Agent,
        jury: &Jury,
        secret: Secret,
        limit: u64,
    ) -> Vec<(u64, Vec<Vote>)> {
        let window = |open: &BTreeMap<u64, _>| {
            ..open.first_key_value().map_or(0, |(oldest, _)| limit.min(oldest + MAX_OPEN_BALLOTS))
        };
        let decided =
            self.open.extract_if(window(&self.open), |_, it| jury.is_quorum(|node| it.has_vote(node)));
        let decided = decided.map(|(frame, ballot)| (frame, ballot.votes)).collect();
        for (_, ballot) in self.open.range_mut(window(&self.open)) {
            let opened = *ballot.opened.get_or_insert(agent.now);
            for node in jury.jurors() {
                if ballot.has_vote(node) {
                    continue;
                }
                agent.watch_since(node, opened);
                let is_due = ballot.next_ask.get(&node).is_none_or(|&time| agent.now >= time);
                if is_due && !agent.peers.is_lost(node) && !agent.peers.is_silent(node) {
                    ballot.next_ask.insert(node, agent.now + TRANSFER_TIMEOUT);
                    let message =
                        Message::Ballot { label: ballot.label, secret, is_shown: ballot.body.is_some() };
                    agent.send_with(Link::Node(node), message, ballot.body.clone().unwrap_or_default());
                }
            }
        }
        decided
    }

    pub fn count(&mut self, now: Time, node: NodeId, label: Label, vote: Option<Vote>) {
        let Key::Input { frame, .. } = label.key else { return };
        let Some(ballot) = self.open.get_mut(&frame).filter(|ballot| ballot.label == label) else { return };
        match vote {
            Some(vote) if !ballot.has_vote(vote.node) => ballot.votes.push(vote),
            Some(_) => {}
            None => _ = ballot.next_ask.insert(node, now + RETRY_DELAY),
        }
    }

    pub fn lost(&mut self, node: NodeId) {
        self.open.values_mut().for_each(|ballot| _ = ballot.next_ask.remove(&node));
    }
}

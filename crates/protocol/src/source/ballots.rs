//! Gets the votes of the source's [`Jury`] for each block, before that is offered to any holder.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;

use crate::block::{Key, Label};
use crate::machine::ms;
use crate::settings::{MAX_OPEN_BALLOTS, RETRY_INTERVAL, TRANSFER_TIMEOUT};
use crate::uplink::Uplink;
use crate::view::Jury;
use crate::{Link, Message, Secret, Time, Vote};

/// A juror that cannot vote yet is probably about to get a newer view.
const RETRY_DELAY: Duration = ms(20);

#[derive(Default)]
pub(super) struct Ballots {
    /// By frame, those that have no majority yet.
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

    /// Whether the oldest has waited for longer than a jury takes.
    pub fn is_overdue(&self, now: Time) -> bool {
        let opened = self.open.first_key_value().and_then(|(_, ballot)| ballot.opened);
        opened.is_some_and(|opened| now > opened + RETRY_INTERVAL)
    }

    pub fn drop_before(&mut self, frame: u64) {
        self.open.extract_if(..frame, |_, _| true).count();
    }

    /// Asks whoever is due, about the frames before `limit`. Nothing is queued for a juror that is silent.
    pub fn ask(&mut self, up: &mut Uplink, jury: &Jury, secret: Secret, limit: u64) {
        let Some((&oldest, _)) = self.open.first_key_value() else { return };
        for (_, ballot) in self.open.range_mut(..limit.min(oldest + MAX_OPEN_BALLOTS)) {
            let opened = *ballot.opened.get_or_insert(up.now);
            for &node in &jury.nodes {
                if !jury.has_seat(&up.view().roster, node)
                    || ballot.votes.iter().any(|vote| vote.node == node)
                {
                    continue;
                }
                up.watch_since(node, opened);
                let is_due = ballot.next_ask.get(&node).is_none_or(|&time| up.now >= time);
                if is_due && !up.peers.is_lost(node) && !up.peers.is_silent(node) {
                    ballot.next_ask.insert(node, up.now + TRANSFER_TIMEOUT);
                    let message =
                        Message::Ballot { label: ballot.label, secret, is_shown: ballot.body.is_some() };
                    up.send_with(Link::Node(node), message, ballot.body.clone().unwrap_or_default());
                }
            }
        }
    }

    /// Returns the frame and its votes, once they are a `majority`.
    pub fn count(
        &mut self,
        now: Time,
        node: NodeId,
        label: Label,
        vote: Option<Vote>,
        majority: usize,
    ) -> Option<(u64, Vec<Vote>)> {
        let Key::Input { frame, .. } = label.key else { return None };
        let ballot = self.open.get_mut(&frame).filter(|ballot| ballot.label == label)?;
        match vote {
            Some(vote) if !ballot.votes.contains(&vote) => ballot.votes.push(vote),
            Some(_) => {}
            None => _ = ballot.next_ask.insert(node, now + RETRY_DELAY),
        }
        (ballot.votes.len() >= majority)
            .then(|| self.open.remove(&frame))?
            .map(|ballot| (frame, ballot.votes))
    }

    pub fn lost(&mut self, node: NodeId) {
        self.open.values_mut().for_each(|ballot| _ = ballot.next_ask.remove(&node));
    }
}

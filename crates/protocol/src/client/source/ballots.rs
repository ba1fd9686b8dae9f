//! Gets the votes of the source's [`Jury`] for each block, before that is offered to any holder.
//!
//! Only a quorum is asked at first, and the other jurors once that is late. A fast source asks in rounds, as in Nagle's
//! algorithm, so that the ballots of many frames share a packet, and so do their votes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;
use smallvec::SmallVec;

use crate::agent::Agent;
use crate::estimate::Average;
use crate::machine::ms;
use crate::model::block::{Key, Label};
use crate::model::view::{Jury, MAX_JURORS};
use crate::settings::{MAX_OPEN_BALLOTS, TRANSFER_TIMEOUT};
use crate::{Link, Message, Secret, Time, Vote};

/// A juror that cannot vote yet is probably about to get a newer view.
const RETRY_DELAY: Duration = ms(20);
/// While earlier blocks are under way, new ballots wait until this long after the last round, or until there are so many,
/// or until their blocks have so many bytes.
const ROUND_INTERVAL: Duration = ms(20);
const ROUND_BLOCKS: usize = 32;
const ROUND_BYTES: usize = 8 << 20;
/// A ballot goes to all jurors once it has had no quorum for twice the usual time, within these bounds.
const HEDGE_DELAYS: (Duration, Duration) = (ms(40), ms(300));
/// In ballots.
const MEMORY: f64 = 64.0;

type Jurors = SmallVec<[NodeId; MAX_JURORS]>;

#[derive(Default)]
pub(super) struct Ballots {
    /// By frame, those that have no quorum yet.
    open: BTreeMap<u64, Ballot>,
    /// The frames of which only a beginning has been put to the vote.
    flushed: BTreeSet<u64>,
    last_round: Time,
    /// The jurors whose votes made the last quorum. They are asked first.
    prompt: Jurors,
    /// The seconds until a ballot has its quorum.
    vote_time: Average,
}

struct Ballot {
    label: Label,
    /// If the jurors must see it.
    body: Option<Bytes>,
    votes: Vec<Vote>,
    /// When each juror may be asked again.
    next_ask: SmallVec<[(NodeId, Time); MAX_JURORS]>,
    opened: Option<Time>,
}

impl Ballot {
    fn has_vote(&self, node: NodeId) -> bool {
        self.votes.iter().any(|vote| vote.node == node)
    }

    fn ask_again_at(&mut self, node: NodeId, time: Time) {
        self.next_ask.retain(|&mut (juror, _)| juror != node);
        self.next_ask.push((node, time));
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
            Ballot { label, body, votes: Vec::new(), next_ask: SmallVec::new(), opened: None },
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
    /// is due. Nothing is queued for a juror that is silent. `is_storing` says whether any block is on offer.
    pub fn advance(
        &mut self,
        agent: &mut Agent,
        jury: &Jury,
        secret: Secret,
        limit: u64,
        is_storing: bool,
    ) -> Vec<(u64, Vec<Vote>)> {
        let window = |open: &BTreeMap<u64, _>| {
            ..open.first_key_value().map_or(0, |(oldest, _)| limit.min(oldest + MAX_OPEN_BALLOTS))
        };
        let decided =
            self.open.extract_if(window(&self.open), |_, it| jury.is_quorum(|node| it.has_vote(node)));
        let usual = Duration::from_secs_f64(self.vote_time.get().unwrap_or(0.0));
        let hedge_delay = (2 * usual).clamp(HEDGE_DELAYS.0, HEDGE_DELAYS.1);
        let decided = decided.inspect(|(_, ballot)| {
            let waited = agent.now - ballot.opened.unwrap_or(agent.now);
            self.vote_time.record(waited.min(hedge_delay).as_secs_f64(), 1.0, MEMORY)
        });
        let decided: Vec<_> = decided.map(|(frame, ballot)| (frame, ballot.votes)).collect();
        if let Some((_, votes)) = decided.last() {
            self.prompt = votes.iter().map(|vote| vote.node).collect();
        }
        let (now, window) = (agent.now, window(&self.open));
        let is_busy = is_storing || !decided.is_empty() || self.waiting_since().is_some();
        let new = self.open.range(window).filter(|(_, ballot)| ballot.opened.is_none());
        let (blocks, bytes) = new.fold((0, 0), |(blocks, bytes), (_, it)| (blocks + 1, bytes + it.label.len));
        let is_full = blocks >= ROUND_BLOCKS || bytes >= ROUND_BYTES;
        let is_round = blocks > 0 && (!is_busy || is_full || now >= self.last_round + ROUND_INTERVAL);
        let mut first_asked = Jurors::new();
        if is_round {
            (self.last_round, first_asked) = (now, self.quorum(agent, jury));
        }
        for (_, ballot) in self.open.range_mut(window) {
            let jurors = match ballot.opened {
                None if is_round => first_asked.clone(),
                Some(opened) if now >= opened + hedge_delay => jury.jurors().collect(),
                _ => continue,
            };
            let opened = *ballot.opened.get_or_insert(now);
            for node in jurors {
                if ballot.has_vote(node) {
                    continue;
                }
                agent.watch_since(node, opened);
                let is_due = ballot.next_ask.iter().all(|&(juror, time)| juror != node || now >= time);
                if is_due && is_heard(agent, node) {
                    ballot.ask_again_at(node, now + TRANSFER_TIMEOUT);
                    let message =
                        Message::Ballot { label: ballot.label, secret, is_shown: ballot.body.is_some() };
                    agent.send_with(Link::Node(node), message, ballot.body.clone().unwrap_or_default());
                }
            }
        }
        decided
    }

    /// The fewest jurors that can decide, of those that are likeliest to answer soon.
    fn quorum(&self, agent: &Agent, jury: &Jury) -> Jurors {
        let mut jurors: Jurors = jury.jurors().filter(|&node| is_heard(agent, node)).collect();
        jurors.sort_by_key(|node| self.prompt.iter().position(|it| it == node).unwrap_or(MAX_JURORS));
        let needed = (1..jurors.len()).find(|&count| jury.is_quorum(|node| jurors[..count].contains(&node)));
        jurors.truncate(needed.unwrap_or(MAX_JURORS));
        jurors
    }

    pub fn count(&mut self, now: Time, node: NodeId, label: Label, vote: Option<Vote>) {
        let Key::Input { frame, .. } = label.key else { return };
        let Some(ballot) = self.open.get_mut(&frame).filter(|ballot| ballot.label == label) else { return };
        match vote {
            Some(vote) if !ballot.has_vote(vote.node) => ballot.votes.push(vote),
            Some(_) => {}
            None => ballot.ask_again_at(node, now + RETRY_DELAY),
        }
    }

    pub fn lost(&mut self, node: NodeId) {
        self.open.values_mut().for_each(|ballot| ballot.next_ask.retain(|&mut (juror, _)| juror != node));
    }
}

fn is_heard(agent: &Agent, node: NodeId) -> bool {
    !agent.peers.is_lost(node) && !agent.peers.is_silent(node)
}

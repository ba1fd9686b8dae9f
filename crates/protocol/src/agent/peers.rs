//! Our own opinion of the nodes that we have dialled. A wrong one costs only time.
//!
//! Every timeout here grows with the time that pings usually take. If all peers are slow, to turn from one to another
//! gains nothing, and to hang up and ask everything again is how an overload comes to feed itself.
//!
//! A peer whose answer to a ping waits behind a long message is *silent*, so its work is asked of others too. But while
//! that message gets further, the peer is neither hung up on nor accused.
//!
//! At a client, it may also wait behind what other peers have sent (see [`super::downlink`]). While that still comes
//! in, the peer is not hung up on, and it is silent only once a witness has answered.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use retune_compiler::NodeId;

use super::downlink::Downlink;
use super::isolation::Isolation;
use crate::machine::{Time, ms};
use crate::settings::{MIN_SILENCE_TIMEOUT, TRANSFER_TIMEOUT};

/// How long a node that we wait on may say nothing before it is pinged.
const QUIET: Duration = ms(60);
/// In a long wait, it is one of so many parts of the wait so far.
const QUIET_PARTS: u32 = 4;
const MAX_QUIET: Duration = ms(2000);
/// How long a ping may go unanswered before work is asked of someone else. A core that is throttled in
/// periods of 100 ms must not look dead.
const SILENT: Duration = ms(200);
/// Where links are full, every ping queues behind data. To ask elsewhere then would only fill them further.
const SILENT_IN_A_CROWD: Duration = ms(15_000);
/// Whoever stands in for state must do all since the snapshot again, which is not worth it for a hiccup.
const ABSENT: Duration = ms(1000);
/// After a partition TCP can take minutes to try again; a fresh connection does not.
const HOPELESS: Duration = ms(4000);
const REDIAL: Duration = ms(200);
/// One is enough, but it may have failed together with the peer that is in question.
const WITNESSES: usize = 3;

#[derive(Default)]
pub(crate) struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    /// Those with a ping out or a link lost: the only ones that a tick looks at.
    uneasy: BTreeSet<NodeId>,
    /// How long a ping usually takes, whoever answers it.
    usual: Duration,
    /// When a long message last got further on any link.
    progressed: Option<Time>,
    isolation: Isolation,
    /// While a node opens links to the whole cluster, their first pings time the search for a path, and not any overload.
    pub ignores_first_pings: bool,
    pub downlink: Downlink,
}

#[derive(Default)]
struct Peer {
    heard: Time,
    /// When a long message last got further on its link, in either direction.
    progressed: Option<Time>,
    pinged: Option<Time>,
    /// The newest request that went to any peer before that ping.
    pinged_after: u64,
    /// When something last came from another peer that the answer to that ping may be waiting behind.
    queued: Time,
    /// When to dial again.
    lost: Option<Time>,
    silent_since: Option<Time>,
    is_absent: bool,
}

impl Peer {
    /// The later of `since` and the last progress.
    fn still_since(&self, since: Time) -> Time {
        since.max(self.progressed.unwrap_or_default())
    }
}

pub(crate) enum Chore {
    PingWitnesses,
    HangUp(NodeId),
    FellSilent(NodeId),
}

impl Peers {
    pub fn is_lost(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.lost.is_some())
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.silent_since.is_some())
    }

    /// Lost, or silent for so long that it is worth much work to do without it.
    pub fn is_absent(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_absent || peer.lost.is_some())
    }

    /// Whether any link has been dialled, and has neither answered nor failed.
    pub fn is_any_unheard(&self) -> bool {
        self.uneasy.iter().map(|node| &self.peers[node]).any(|it| it.heard == Time::ZERO && it.lost.is_none())
    }

    /// How long it has been silent with no bytes moving.
    pub fn silent_for(&self, now: Time, node: NodeId) -> Duration {
        let since = self.peers.get(&node).and_then(|peer| Some(peer.still_since(peer.silent_since?)));
        since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn note_progress(&mut self, now: Time, node: NodeId) {
        self.peers.entry(node).or_default().progressed = Some(now);
        self.progressed = Some(now);
    }

    /// A link that all peers may share has carried the answer to this request, or part of some long message.
    ///
    /// An answer to a request that is newer than a ping has overtaken it, so it is no excuse for that peer.
    pub fn note_traffic(&mut self, now: Time, request: Option<u64>) {
        for node in &self.uneasy {
            let peer = self.peers.get_mut(node).expect("an uneasy peer is a peer");
            if request.is_none_or(|id| id <= peer.pinged_after) {
                peer.queued = now;
            }
        }
    }

    /// Whether its link is busy with a long message. To send or fetch a block again would only lengthen the queue.
    pub fn is_transferring(&self, now: Time, node: NodeId) -> bool {
        self.peers.get(&node).and_then(|peer| peer.progressed).is_some_and(|at| now < at + TRANSFER_TIMEOUT)
    }

    pub fn is_any_transferring(&self, now: Time) -> bool {
        self.progressed.is_some_and(|at| now < at + TRANSFER_TIMEOUT)
            && self.known().any(|node| self.is_transferring(now, node))
    }

    pub fn accused(&self, now: Time) -> Vec<NodeId> {
        self.uneasy
            .iter()
            .copied()
            .filter(|&node| self.silent_for(now, node) > MIN_SILENCE_TIMEOUT.max(self.patience() * 3))
            .collect()
    }

    pub fn known(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.peers.keys().copied()
    }

    /// Returns whether its link had been lost.
    pub fn heard(&mut self, now: Time, node: NodeId) -> bool {
        self.isolation.note_heard(now);
        self.uneasy.remove(&node);
        let peer = self.peers.entry(node).or_default();
        let old =
            std::mem::replace(peer, Peer { heard: now, progressed: peer.progressed, ..Peer::default() });
        if let Peer { pinged: Some(pinged), lost: None, heard, .. } = old
            && !(self.ignores_first_pings && heard == Time::ZERO)
        {
            // One long pause must not teach us to be patient with the next.
            self.usual = (self.usual * 15 + (now - pinged).min(self.patience())) / 16;
        }
        old.lost.is_some()
    }

    /// Whether this process seems to be cut off, or has just been. A peer's silence is then no reason to try further ones.
    pub fn are_out_of_reach(&self, now: Time) -> bool {
        self.isolation.is_cut_off(now) || self.isolation.is_returning(now)
    }

    /// Whether even the usual ping is slow. Whatever can wait should then wait.
    pub fn are_overloaded(&self) -> bool {
        self.usual > SILENT
    }

    /// There is no use in looking at timeouts much more often than an answer can come.
    pub fn tick_interval(&self) -> Duration {
        (self.usual / 8).min(SILENT)
    }

    /// How long a ping may go unanswered before its peer counts as silent.
    pub fn patience(&self) -> Duration {
        (self.usual * 6).clamp(SILENT, SILENT_IN_A_CROWD)
    }

    /// Those of `nodes` that are likeliest to answer a ping.
    pub fn witnesses(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let mut nodes: Vec<_> = nodes.filter(|&node| !self.is_silent(node)).collect();
        nodes.sort_by_key(|node| {
            (self.uneasy.contains(node), Reverse(self.peers.get(node).map(|it| it.heard)))
        });
        nodes.truncate(WITNESSES);
        nodes
    }

    pub fn lose(&mut self, now: Time, node: NodeId) {
        self.downlink.lose(node);
        let peer = self.peers.entry(node).or_default();
        *peer = Peer {
            lost: Some(now + REDIAL),
            pinged: None,
            progressed: None,
            silent_since: peer.silent_since.or(Some(now)),
            ..*peer
        };
        self.uneasy.insert(node);
    }

    /// It has restarted, so its past says nothing about it.
    pub fn pardon(&mut self, now: Time, node: NodeId) {
        self.peers.insert(node, Peer { lost: Some(now), silent_since: Some(now), ..Peer::default() });
        self.uneasy.insert(node);
    }

    /// The `since` for [`Peers::watch`] that spaces pings out, after a wait of this length.
    pub fn backed_off(&self, node: NodeId, waited: Duration) -> Time {
        let heard = self.peers.get(&node).map_or(Time::ZERO, |peer| peer.heard);
        heard + (waited / QUIET_PARTS).clamp(QUIET, MAX_QUIET) - QUIET
    }

    /// Says that we are waiting on `node`. Returns whether to ping it.
    pub fn watch(&mut self, now: Time, node: NodeId, since: Time) -> bool {
        let peer = self.peers.entry(node).or_default();
        let ping = peer.pinged.is_none() && peer.lost.is_none() && now >= peer.heard.max(since) + QUIET;
        if ping {
            self.note_ping(now, node);
        }
        ping
    }

    pub fn note_ping(&mut self, now: Time, node: NodeId) {
        let peer = self.peers.entry(node).or_default();
        (peer.pinged, peer.pinged_after) = (Some(now), self.downlink.newest_request());
        self.uneasy.insert(node);
    }

    /// The lost links that it is time to dial again, those that have waited longest first.
    pub fn due_for_redial(&self, now: Time) -> Vec<NodeId> {
        let is_due = |peer: &Peer| peer.pinged.is_none() && peer.lost.is_some_and(|redial| now >= redial);
        let mut due: Vec<_> = self.uneasy.iter().copied().filter(|node| is_due(&self.peers[node])).collect();
        due.sort_by_key(|node| self.peers[node].lost);
        due
    }

    /// We have closed its link, and want nothing of it.
    pub fn forget(&mut self, node: NodeId) {
        self.peers.remove(&node);
        self.uneasy.remove(&node);
    }

    /// `lull` is how long this process itself has just been held up, which is nobody else's fault.
    pub fn tick(&mut self, now: Time, lull: Duration) -> Vec<Chore> {
        let (mut chores, patience) = (Vec::new(), self.patience());
        self.progressed = self.progressed.map(|at| now.min(at + lull));
        for &node in &self.uneasy {
            let peer = self.peers.get_mut(&node).expect("an uneasy peer is a peer");
            peer.progressed = peer.progressed.map(|at| now.min(at + lull));
            peer.pinged = peer.pinged.map(|at| now.min(at + lull));
            peer.queued = now.min(peer.queued + lull);
            if let Some(pinged) = peer.pinged {
                if now >= peer.still_since(pinged).max(peer.queued) + HOPELESS.max(patience * 4) {
                    chores.push(Chore::HangUp(node));
                } else if peer.silent_since.is_none()
                    && self.downlink.may_hold(pinged)
                    && now < pinged.max(peer.queued) + ABSENT
                {
                    // Witnesses are pinged early, so that a dead peer is passed over no later than without them.
                    if now >= pinged + patience / 2 && self.downlink.probe(now, pinged) {
                        chores.push(Chore::PingWitnesses);
                    }
                } else if now >= pinged + patience && peer.silent_since.is_none() {
                    peer.silent_since = Some(now);
                    if peer.progressed.is_none_or(|at| at < pinged) {
                        self.isolation.note_unanswered();
                    }
                    chores.push(Chore::FellSilent(node));
                } else if now >= pinged + ABSENT.max(patience)
                    && !std::mem::replace(&mut peer.is_absent, true)
                {
                    chores.push(Chore::FellSilent(node));
                }
            }
        }
        chores
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(0);

    fn hangs_up(peers: &mut Peers, now: Time) -> bool {
        peers.tick(now, Duration::ZERO).iter().any(|chore| matches!(chore, Chore::HangUp(_)))
    }

    #[test]
    fn peers_are_out_of_reach_only_if_many_are_silent_and_none_answers() {
        for (silent, one_answers, expected) in [(8, false, true), (7, false, false), (20, true, false)] {
            let mut peers = Peers::default();
            (1..=silent).for_each(|node| assert!(peers.watch(ms(100), NodeId(node), Time::ZERO)));
            peers.tick(ms(300), Duration::ZERO);
            if one_answers {
                peers.heard(ms(310), NODE);
            }
            assert_eq!(peers.are_out_of_reach(ms(2000)), expected);
            peers.heard(ms(3000), NodeId(1));
            assert_eq!([7000, 8000].map(|now| peers.are_out_of_reach(ms(now))), [expected, false]);
        }
    }

    #[test]
    fn pings_grow_rare_in_a_long_wait() {
        let mut peers = Peers::default();
        let mut pings_in = |millis: std::ops::Range<u64>| {
            let is_pinged =
                |&now: &Time| peers.watch(now, NODE, peers.backed_off(NODE, now)) && !peers.heard(now, NODE);
            millis.map(ms).filter(is_pinged).count()
        };
        assert_eq!(pings_in(0..250), 4);
        assert!(pings_in(250..10_000) < 15);
        assert_eq!(pings_in(10_000..20_000), 5);
    }

    #[test]
    fn a_peer_is_silent_behind_a_long_message_but_is_given_up_only_once_that_has_stopped() {
        let mut peers = Peers::default();
        assert!(peers.watch(ms(1000), NODE, Time::ZERO));
        for now in (3..=60).map(|half| ms(500 * half)) {
            assert!(!hangs_up(&mut peers, now) && peers.accused(now).is_empty() && peers.is_silent(NODE));
            peers.note_progress(now, NODE);
        }
        assert_eq!(peers.accused(ms(33_500)), [NODE]);
        assert!(hangs_up(&mut peers, ms(34_000)));
    }

    #[test]
    fn a_clients_peer_is_silent_once_a_witness_has_answered_or_nothing_comes_at_all() {
        const WITNESS: NodeId = NodeId(1);
        for (answered_at, traffic_until, silent_at) in
            [(1110, 9000, 1200), (7000, 9000, 7000), (0, 9000, 10_000), (0, 0, 2000)]
        {
            let mut peers = Peers::default();
            peers.downlink.note_request(1);
            peers.downlink.note_ping(ms(900), WITNESS);
            assert!(peers.watch(ms(1000), NODE, Time::ZERO));
            peers.downlink.note_pong(WITNESS);
            let fell_silent = (1000..20_000).step_by(10).find(|&now| {
                if now <= traffic_until {
                    peers.note_traffic(ms(now), Some(1));
                }
                if now == answered_at {
                    peers.downlink.note_pong(WITNESS);
                }
                if let [Chore::PingWitnesses] = peers.tick(ms(now), Duration::ZERO)[..] {
                    assert_eq!((now, peers.witnesses([NODE, WITNESS].into_iter())[0]), (1100, WITNESS));
                    peers.downlink.note_ping(ms(now), WITNESS);
                }
                peers.is_silent(NODE)
            });
            assert_eq!(fell_silent, Some(silent_at));
        }
    }

    #[test]
    fn a_peer_is_not_given_up_while_its_answer_may_wait_behind_those_of_others() {
        for (request, is_ahead) in [(Some(7), true), (None, true), (Some(8), false)] {
            let mut peers = Peers::default();
            peers.downlink.note_request(7);
            assert!(peers.watch(ms(1000), NODE, Time::ZERO));
            peers.downlink.note_request(8);
            let hung_up_at = (2..60).find(|&second| {
                if second <= 30 {
                    peers.note_traffic(ms(1000 * second), request);
                }
                hangs_up(&mut peers, ms(1000 * second))
            });
            assert_eq!(hung_up_at, Some(if is_ahead { 34 } else { 5 }));
        }
    }
}

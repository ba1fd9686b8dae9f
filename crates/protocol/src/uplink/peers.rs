//! Our own opinion of the nodes that we have dialled. A wrong one costs only time.
//!
//! Every timeout here grows with the time that pings usually take. If all peers are slow, to turn from one to another
//! gains nothing, and to hang up and ask everything again is how an overload comes to feed itself.
//!
//! A peer whose answer to a ping waits behind a long message is *silent*, so its work is asked of others too. But while
//! that message gets further, the peer is neither hung up on nor accused.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use retune_compiler::NodeId;

use crate::machine::{Time, ms};
use crate::settings::{MIN_SILENCE_TIMEOUT, TRANSFER_TIMEOUT};

/// How long a node that we wait on may say nothing before it is pinged.
const QUIET: Duration = ms(60);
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

#[derive(Default)]
pub(crate) struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    /// Those with a ping out or a link lost: the only ones that a tick looks at.
    uneasy: BTreeSet<NodeId>,
    /// How long a ping usually takes, whoever answers it.
    usual: Duration,
}

#[derive(Default)]
struct Peer {
    heard: Time,
    /// When a long message last got further on its link, in either direction.
    progressed: Option<Time>,
    pinged: Option<Time>,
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
    Ping(NodeId),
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

    /// How long it has been silent with no bytes moving.
    pub fn silent_for(&self, now: Time, node: NodeId) -> Duration {
        let since = self.peers.get(&node).and_then(|peer| Some(peer.still_since(peer.silent_since?)));
        since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn note_progress(&mut self, now: Time, node: NodeId) {
        self.peers.entry(node).or_default().progressed = Some(now);
    }

    /// Whether its link is busy with a long message. To send or fetch a block again would only lengthen the queue.
    pub fn is_transferring(&self, now: Time, node: NodeId) -> bool {
        self.peers.get(&node).and_then(|peer| peer.progressed).is_some_and(|at| now < at + TRANSFER_TIMEOUT)
    }

    pub fn is_any_transferring(&self, now: Time) -> bool {
        self.known().any(|node| self.is_transferring(now, node))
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
        self.uneasy.remove(&node);
        let peer = self.peers.entry(node).or_default();
        let old =
            std::mem::replace(peer, Peer { heard: now, progressed: peer.progressed, ..Peer::default() });
        if let Peer { pinged: Some(pinged), lost: None, .. } = old {
            // One long pause must not teach us to be patient with the next.
            self.usual = (self.usual * 15 + (now - pinged).min(self.patience())) / 16;
        }
        old.lost.is_some()
    }

    /// Whether even the usual ping is slow. Whatever can wait should then wait.
    pub fn are_overloaded(&self) -> bool {
        self.usual > SILENT
    }

    /// There is no use in looking at timeouts much more often than an answer can come.
    pub fn tick_interval(&self) -> Duration {
        (self.usual / 8).min(SILENT)
    }

    fn patience(&self) -> Duration {
        (self.usual * 6).clamp(SILENT, SILENT_IN_A_CROWD)
    }

    pub fn lose(&mut self, now: Time, node: NodeId) {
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

    /// Says that we are waiting on `node`. Returns whether to ping it.
    pub fn watch(&mut self, now: Time, node: NodeId, since: Time) -> bool {
        let peer = self.peers.entry(node).or_default();
        let ping = peer.pinged.is_none() && peer.lost.is_none() && now >= peer.heard.max(since) + QUIET;
        if ping {
            peer.pinged = Some(now);
            self.uneasy.insert(node);
        }
        ping
    }

    /// `lull` is how long this process itself has just been held up, which is nobody else's fault.
    pub fn tick(&mut self, now: Time, lull: Duration, is_needed: impl Fn(NodeId) -> bool) -> Vec<Chore> {
        let (mut chores, patience) = (Vec::new(), self.patience());
        for &node in &self.uneasy {
            let peer = self.peers.get_mut(&node).expect("an uneasy peer is a peer");
            peer.progressed = peer.progressed.map(|at| now.min(at + lull));
            peer.pinged = peer.pinged.map(|at| now.min(at + lull));
            if let Some(pinged) = peer.pinged {
                if now >= peer.still_since(pinged) + HOPELESS.max(patience * 4) {
                    chores.push(Chore::HangUp(node));
                } else if now >= pinged + patience && peer.silent_since.is_none() {
                    peer.silent_since = Some(now);
                    chores.push(Chore::FellSilent(node));
                } else if now >= pinged + ABSENT.max(patience)
                    && !std::mem::replace(&mut peer.is_absent, true)
                {
                    chores.push(Chore::FellSilent(node));
                }
            } else if peer.lost.is_some_and(|redial| now >= redial) && is_needed(node) {
                peer.pinged = Some(now);
                chores.push(Chore::Ping(node));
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
        peers.tick(now, Duration::ZERO, |_| true).iter().any(|chore| matches!(chore, Chore::HangUp(_)))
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
}

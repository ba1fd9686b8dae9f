//! The failure detector: decides which nodes are down, from their heartbeats and from what they say of each other.
//!
//! A node is taken out for one of two reasons. Either it has sent no heartbeat for a timeout, or it has broken
//! links to many other nodes, in either direction, although it still reaches the controller. Clients have no say:
//! a client's own network is more often at fault than a node, and a client may lie.
//!
//! When many nodes go quiet at once, the likeliest cause is the controller itself, or an overload that marking
//! nodes down would make worse. The detector then doubts itself, and waits longer. How much longer it learns from the
//! nodes that turn out to be alive: a dead node never speaks again, but overloaded ones keep arriving late.
//! But the nodes of one host do fail together. If all of them go quiet while the others are punctual, they get no more time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use retune_compiler::NodeId;

use crate::agent::keep_alive::ROUND_EVERY;
use crate::agent::redial_spread;
use crate::machine::ms;
use crate::settings::{MIN_SILENCE_TIMEOUT, heartbeat_interval};
use crate::{Link, Time};

/// A process that has only lost its connection is back within this time.
const RECONNECT_TIMEOUT: Duration = ms(500);
/// A new leader gives the nodes this long to notice that the old one is gone.
const FIRST_HEARTBEAT_TIMEOUT: Duration = ms(5000);
/// It outlasts two long pauses in a row, which a day of noise brings now and then.
pub const MAX_PAUSE: Duration = ms(6500);
/// The detector doubts itself when a tenth of the live nodes are quiet, and at least this many.
const MIN_QUIET_FOR_SELF_DOUBT: usize = 3;
/// While it does, a node may be silent for this many timeouts.
const TIMEOUTS_IN_SELF_DOUBT: u32 = 3;
/// Or for this many times as long as a hundredth of the nodes have lately been silent without being dead.
const GAPS_IN_SELF_DOUBT: u32 = 3;
/// But for no more timeouts than this. A long partition shows silences that say nothing about the nodes after it.
const MAX_TIMEOUTS_IN_SELF_DOUBT: u32 = 8;
/// "Lately" is so many timeouts.
const GAP_MEMORY: u32 = 10;
/// How long nodes take to find that a link works again, and to report it.
const SETTLING_TIME: Duration = ms(3000);
/// A node may be banned once its links to a third of the others are broken, within these bounds.
const MIN_BROKEN_LINKS: usize = 2;
const MAX_BROKEN_LINKS: usize = 8;
/// A node with broken links stays out for a time that doubles with each relapse.
const MIN_BAN: Duration = ms(8000);
const MAX_BAN: Duration = ms(120_000);

pub(in crate::controller) struct FailureDetector {
    nodes: BTreeMap<NodeId, Presence>,
    self_doubt_until: Time,
    /// What is added to every deadline until then.
    grace: Duration,
    /// Until when it would doubt itself even if the host with the most suspects counted as one node.
    wider_doubt_until: Time,
    /// The nodes of a host that alone accounts for the doubt, and has gone quiet as a whole. They get no grace.
    lost_host: BTreeSet<NodeId>,
    /// After a node has gone down, the others need time to take back what they said because of it.
    next_ban: Time,
    /// Since when some node has had enough broken links to be banned.
    broken_since: Option<Time>,
}

struct Presence {
    link: Option<Link>,
    /// Whether this process has sent a heartbeat to this leader.
    has_beaten: bool,
    last_heartbeat: Time,
    /// When its last report was made, at the earliest. That is long before `last_heartbeat` if the controller is behind.
    reported: Option<Time>,
    /// When a silence of more than a timeout last ended, and the length of the longest lately.
    gap: Option<(Time, Duration)>,
    /// It is overdue after this, unless the detector doubts itself.
    deadline: Time,
    /// Since when it has been up with no gap in its heartbeats. Broken links from before that prove nothing.
    steady_since: Time,
    /// The nodes that it says it cannot reach.
    unreachable: Vec<NodeId>,
    banned_until: Time,
    last_ban: Duration,
}

impl Presence {
    fn new(now: Time) -> Presence {
        Presence {
            link: None,
            has_beaten: false,
            last_heartbeat: now,
            reported: None,
            gap: None,
            deadline: now + FIRST_HEARTBEAT_TIMEOUT,
            steady_since: now,
            unreachable: Vec::new(),
            banned_until: now,
            last_ban: Duration::ZERO,
        }
    }
}

impl FailureDetector {
    /// For a new leader, which has heard from none of `nodes` yet.
    pub fn new(now: Time, nodes: impl IntoIterator<Item = NodeId>) -> FailureDetector {
        let nodes = nodes.into_iter().map(|node| (node, Presence::new(now))).collect();
        FailureDetector {
            nodes,
            self_doubt_until: now,
            grace: Duration::ZERO,
            wider_doubt_until: now,
            lost_host: BTreeSet::new(),
            next_ban: now,
            broken_since: None,
        }
    }

    /// A new process has taken the node's name, so all that was known of the old one is dropped.
    pub fn restarted(&mut self, now: Time, node: NodeId) {
        self.nodes.insert(node, Presence::new(now));
    }

    pub fn connected(&mut self, now: Time, node: NodeId, link: Link) {
        self.nodes.entry(node).or_insert_with(|| Presence::new(now)).link = Some(link);
    }

    pub fn disconnected(&mut self, now: Time, node: NodeId, link: Link) {
        let timeout = RECONNECT_TIMEOUT + redial_spread(self.nodes.len());
        if let Some(presence) = self.nodes.get_mut(&node).filter(|presence| presence.link == Some(link)) {
            presence.link = None;
            presence.deadline = presence.deadline.min(now + timeout);
        }
    }

    /// Call before [`Self::heartbeat`]. `as_of` is when the node made the report that came with it, if it knows.
    pub fn date_report(&mut self, now: Time, node: NodeId, as_of: Option<Time>) {
        let timeout = self.silence_timeout();
        let presence = self.nodes.get_mut(&node).expect("only a connected node beats");
        let gap = now - presence.reported.unwrap_or(presence.last_heartbeat);
        if gap > timeout {
            let earlier = presence.gap.filter(|&(ended, _)| now < ended + timeout * GAP_MEMORY);
            presence.gap = Some(earlier.filter(|&(_, length)| length > gap).unwrap_or((now, gap)));
        }
        presence.reported = as_of.map(|time| time.min(now));
    }

    /// Records a heartbeat of a connected node, which names the peers that the node cannot reach.
    pub fn heartbeat(&mut self, now: Time, node: NodeId, unreachable: Vec<NodeId>) {
        let (timeout, was_quiet) = (self.silence_timeout(), self.is_quiet(now, node));
        let presence = self.nodes.get_mut(&node).expect("only a connected node beats");
        if was_quiet {
            presence.steady_since = now.max(presence.steady_since);
        }
        (presence.has_beaten, presence.last_heartbeat, presence.deadline) = (true, now, now + timeout);
        presence.unreachable = unreachable;
    }

    /// Returns whether a node that is down, and has just sent a heartbeat, may come up again.
    pub fn readmit(&mut self, now: Time, node: NodeId) -> bool {
        let presence = self.nodes.get_mut(&node).filter(|presence| now >= presence.banned_until);
        presence.map(|presence| presence.steady_since = now).is_some()
    }

    /// The controller itself has just stood still for `lull`, which is no node's fault.
    pub fn excuse(&mut self, lull: Duration) {
        self.nodes.values_mut().for_each(|presence| presence.deadline += lull);
    }

    /// Returns those of `alive` that are to be marked down now. It always leaves two, since input needs two.
    pub fn check<H: Ord>(
        &mut self,
        now: Time,
        alive: &[NodeId],
        host_of: impl Fn(NodeId) -> H,
    ) -> Vec<NodeId> {
        self.examine_self(now, alive, host_of);
        // If all look dead, it is more likely that we are cut off, and then our opinion must not stop them.
        let most = if self.hears_a_node(now) { alive.len().saturating_sub(2) } else { 0 };
        let mut failed: Vec<NodeId> =
            alive.iter().copied().filter(|&node| self.is_overdue(now, node)).take(most).collect();
        if failed.is_empty() && most > 0 {
            failed.extend(self.ban_worst_connected(now, alive));
        }
        if !failed.is_empty() {
            self.next_ban = now + SETTLING_TIME;
        }
        failed
    }

    /// Decides whether to doubt itself, and how much longer to wait if so.
    fn examine_self<H: Ord>(&mut self, now: Time, alive: &[NodeId], host_of: impl Fn(NodeId) -> H) {
        let (timeout, quiet_after) = (self.silence_timeout(), self.quiet_timeout());
        let is_late = |it: &Presence| {
            it.reported.is_some_and(|reported| now > reported + quiet_after)
                || it.gap.is_some_and(|(ended, _)| now < ended + timeout)
        };
        let suspects = alive.iter().filter(|&&node| self.is_quiet(now, node) || is_late(&self.nodes[&node]));
        let (suspects, many) = (Vec::from_iter(suspects), MIN_QUIET_FOR_SELF_DOUBT.max(alive.len() / 10));
        // It stays lost while its nodes are marked down one by one, although the last are too few to raise a doubt.
        if now < self.wider_doubt_until || !self.lost_host.iter().all(|&node| self.is_quiet(now, node)) {
            self.lost_host.clear();
        }
        if suspects.len() < many {
            return;
        }
        let mut by_host = BTreeMap::new();
        suspects.iter().for_each(|&&node| *by_host.entry(host_of(node)).or_insert(0) += 1);
        let (worst_host, count) = by_host.into_iter().max_by_key(|it| it.1).expect("there are suspects");
        if suspects.len() - count + 1 >= many {
            self.wider_doubt_until = now + timeout;
        }
        let members = BTreeSet::from_iter(alive.iter().copied().filter(|&node| host_of(node) == worst_host));
        // If it has most of the nodes, then it is more likely we who are cut off.
        let is_lost =
            2 * members.len() <= alive.len() && members.iter().all(|&node| self.is_quiet(now, node));
        if is_lost && now >= self.wider_doubt_until {
            self.lost_host = members;
        }
        // The doubt outlasts its cause, so that the last nodes to recover get a whole timeout.
        self.self_doubt_until = now + timeout;
        let gaps = self.nodes.values().filter_map(|presence| presence.gap);
        let recent = gaps.filter(|&(ended, _)| now < ended + timeout * GAP_MEMORY);
        let mut lengths: Vec<Duration> = recent.map(|(_, length)| length).collect();
        lengths.sort_unstable();
        let usual = lengths.into_iter().nth_back(MIN_QUIET_FOR_SELF_DOUBT.max(self.nodes.len() / 100) - 1);
        let patience = (usual.unwrap_or_default() * GAPS_IN_SELF_DOUBT)
            .clamp(timeout * TIMEOUTS_IN_SELF_DOUBT, timeout * MAX_TIMEOUTS_IN_SELF_DOUBT);
        self.grace = patience - timeout;
    }

    /// How old the node's last report may be. `None` if there is none, or no telling.
    pub fn report_age(&self, now: Time, node: NodeId) -> Option<Duration> {
        Some(now - self.nodes.get(&node)?.reported?)
    }

    /// Whether the node is connected, and its last report is known to be no older than a few heartbeats.
    pub fn is_report_fresh(&self, now: Time, node: NodeId) -> bool {
        !self.is_quiet(now, node) && self.report_age(now, node).is_some_and(|age| age <= self.quiet_timeout())
    }

    pub fn link(&self, node: NodeId) -> Option<Link> {
        self.nodes.get(&node)?.link
    }

    /// Whether the node is not connected, or has missed a few heartbeats.
    pub fn is_quiet(&self, now: Time, node: NodeId) -> bool {
        let timeout = self.quiet_timeout();
        self.nodes.get(&node).is_none_or(|it| it.link.is_none() || now > it.last_heartbeat + timeout)
    }

    /// The first sign that a node hangs, well before it counts as quiet.
    pub fn has_missed_a_heartbeat(&self, now: Time, node: NodeId) -> bool {
        let timeout = heartbeat_interval(self.nodes.len()) * 2;
        self.nodes.get(&node).is_none_or(|it| it.link.is_none() || now > it.last_heartbeat + timeout)
    }

    /// Whether the node is quiet, but that says nothing about it yet: it may not have found this leader, or the
    /// detector doubts itself. Nothing should be decided without such a node. This ends within a few timeouts.
    pub fn is_undecided(&self, now: Time, node: NodeId) -> bool {
        let is_excused = |presence: &Presence| !presence.has_beaten || self.doubts_itself(now);
        self.is_quiet(now, node)
            && self.nodes.get(&node).is_some_and(is_excused)
            && !self.is_overdue(now, node)
    }

    /// Whether the node is overdue, but still connected, and not for so long that a pause can be ruled out.
    pub fn may_be_paused(&self, now: Time, node: NodeId) -> bool {
        let is_recent = |it: &Presence| (it.deadline..it.last_heartbeat + MAX_PAUSE).contains(&now);
        self.nodes.get(&node).is_some_and(|presence| presence.link.is_some() && is_recent(presence))
    }

    fn hears_a_node(&self, now: Time) -> bool {
        self.nodes.keys().any(|&node| !self.is_quiet(now, node))
    }

    /// Whether so many of `alive` have been silent for so long that another controller might do better: fewer than
    /// two are left, or than a quarter. A few may share our machine, and be spared by whatever cuts us off.
    pub fn is_cut_off(&self, now: Time, alive: impl Iterator<Item = NodeId>) -> bool {
        let is_lost = |it: &Presence| now > it.deadline.max(it.last_heartbeat + MIN_SILENCE_TIMEOUT);
        let (all, heard) = alive
            .fold((0, 0), |(all, heard), node| (all + 1, heard + usize::from(!is_lost(&self.nodes[&node]))));
        heard < all && (heard < 2 || heard * 4 < all)
    }

    /// Where heartbeats are rare, much of the minimum would pass before the next was even due.
    fn silence_timeout(&self) -> Duration {
        MIN_SILENCE_TIMEOUT.max(heartbeat_interval(self.nodes.len()) * 5)
    }

    fn quiet_timeout(&self) -> Duration {
        heartbeat_interval(self.nodes.len()) * 4
    }

    pub fn doubts_itself(&self, now: Time) -> bool {
        now < self.self_doubt_until
    }

    /// Self-doubt also covers closed links, because nodes hang up on a controller that is slow to answer.
    pub fn is_overdue(&self, now: Time, node: NodeId) -> bool {
        let has_grace = self.doubts_itself(now) && !self.lost_host.contains(&node);
        now > self.nodes[&node].deadline + if has_grace { self.grace } else { Duration::ZERO }
    }

    /// Bans one node at a time, and never more than half of them, since the rest would be no better off.
    fn ban_worst_connected(&mut self, now: Time, alive: &[NodeId]) -> Option<NodeId> {
        let banned = self.nodes.values().filter(|presence| now < presence.banned_until).count();
        if now < self.next_ban || self.doubts_itself(now) || banned + 2 > alive.len() {
            return None;
        }
        let is_many =
            |links, part| links >= alive.len().div_ceil(part).clamp(MIN_BROKEN_LINKS, MAX_BROKEN_LINKS);
        let worst = self.worst_connected(now, alive).filter(|&(_, links)| is_many(links, 3));
        self.broken_since = worst.and(self.broken_since.or(Some(now)));
        let (node, links) = worst?;
        // Two broken nodes may blame a healthy one before they find that they reach nobody else either. Unless
        // the case is clear, wait until every node has tried every link.
        if !is_many(links, 2) && now < self.broken_since? + ROUND_EVERY + SETTLING_TIME {
            return None;
        }
        let presence = self.nodes.get_mut(&node)?;
        presence.last_ban = (presence.last_ban * 2).clamp(MIN_BAN, MAX_BAN);
        presence.banned_until = now + presence.last_ban;
        Some(node)
    }

    /// The node with the most broken links, and their number: one step of the greedy algorithm for a vertex cover.
    /// A broken link counts against both its ends, so a node that complains of everybody is itself the worst.
    fn worst_connected(&self, now: Time, alive: &[NodeId]) -> Option<(NodeId, usize)> {
        let is_steady = |&node: &NodeId| {
            !self.is_quiet(now, node) && now >= self.nodes[&node].steady_since + SETTLING_TIME
        };
        let steady: BTreeSet<NodeId> = alive.iter().copied().filter(is_steady).collect();
        let mut broken: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
        for &from in &steady {
            for &to in self.nodes[&from].unreachable.iter().filter(|&&to| to != from && steady.contains(&to))
            {
                broken.entry(from).or_default().insert(to);
                broken.entry(to).or_default().insert(from);
            }
        }
        broken.into_iter().map(|(node, peers)| (node, peers.len())).max_by_key(|&(_, links)| links)
    }
}

#[cfg(test)]
mod tests;

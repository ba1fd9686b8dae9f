//! The failure detector: decides which nodes are down, from their heartbeats and from what they say of each other.
//!
//! A node is taken out for one of two reasons. Either it has sent no heartbeat for a timeout, or it has broken
//! links to many other nodes, in either direction, although it still reaches the controller. Clients have no say:
//! a client's own network is more often at fault than a node, and a client may lie.
//!
//! When many nodes go quiet at once, the likeliest cause is the controller itself, or an overload that marking
//! nodes down would make worse. The detector then doubts itself, and waits longer. How much longer it learns from the
//! nodes that turn out to be alive: a dead node never speaks again, but overloaded ones keep arriving late.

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
const MAX_PAUSE: Duration = ms(6500);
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
    pub fn check(&mut self, now: Time, alive: &[NodeId]) -> Vec<NodeId> {
        self.examine_self(now, alive);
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
    fn examine_self(&mut self, now: Time, alive: &[NodeId]) {
        let (timeout, quiet_after) = (self.silence_timeout(), self.quiet_timeout());
        let is_late = |it: &Presence| {
            it.reported.is_some_and(|reported| now > reported + quiet_after)
                || it.gap.is_some_and(|(ended, _)| now < ended + timeout)
        };
        let suspects = alive.iter().filter(|&&node| self.is_quiet(now, node) || is_late(&self.nodes[&node]));
        if suspects.count() < MIN_QUIET_FOR_SELF_DOUBT.max(alive.len() / 10) {
            return;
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
        now > self.nodes[&node].deadline + if self.doubts_itself(now) { self.grace } else { Duration::ZERO }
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
mod tests {
    use super::*;

    const STEP: Duration = ms(100);
    const NONE: [u32; 0] = [];

    /// A detector with a roster that follows its verdicts.
    struct Cluster {
        detector: FailureDetector,
        now: Time,
        size: u32,
        alive: Vec<NodeId>,
        /// Every verdict so far.
        failed: Vec<u32>,
    }

    fn link(node: u32) -> Link {
        Link::Caller(node.into())
    }

    impl Cluster {
        fn with_new_leader(size: u32) -> Cluster {
            let alive: Vec<NodeId> = (0..size).map(NodeId).collect();
            let detector = FailureDetector::new(Time::ZERO, alive.clone());
            Cluster { detector, now: Time::ZERO, size, alive, failed: Vec::new() }
        }

        fn is_cut_off(&self) -> bool {
            self.detector.is_cut_off(self.now, self.alive.iter().copied())
        }

        fn healthy(size: u32) -> Cluster {
            let mut cluster = Cluster::with_new_leader(size);
            cluster.silence(ms(10_000), |_| false);
            cluster
        }

        /// `heartbeat` gives the peers that a node complains of, or `None` if the node is silent.
        fn run(&mut self, duration: Duration, heartbeat: impl Fn(u32) -> Option<Vec<u32>>) {
            let end = self.now + duration;
            while self.now < end {
                self.now += STEP;
                for (index, peers) in (0..self.size).filter_map(|index| Some((index, heartbeat(index)?))) {
                    let node = NodeId(index);
                    self.detector.connected(self.now, node, link(index));
                    self.detector.date_report(self.now, node, Some(self.now));
                    self.detector.heartbeat(self.now, node, peers.into_iter().map(NodeId).collect());
                    if !self.alive.contains(&node) && self.detector.readmit(self.now, node) {
                        self.alive.push(node);
                    }
                }
                let failed = self.detector.check(self.now, &self.alive);
                self.alive.retain(|node| !failed.contains(node));
                self.failed.extend(failed.iter().map(|node| node.0));
            }
        }

        fn silence(&mut self, duration: Duration, is_silent: impl Fn(u32) -> bool) {
            self.run(duration, |node| (!is_silent(node)).then(Vec::new));
        }

        fn cut_links(&mut self, duration: Duration, is_cut: impl Fn(u32, u32) -> bool) {
            let size = self.size;
            self.run(duration, |from| Some((0..size).filter(|&to| to != from && is_cut(from, to)).collect()));
        }

        fn ever_failed(&self) -> Vec<u32> {
            BTreeSet::from_iter(self.failed.iter().copied()).into_iter().collect()
        }
    }

    #[test]
    fn a_silent_node_fails_after_the_timeout_and_returns_with_its_next_heartbeat() {
        let mut cluster = Cluster::healthy(6);
        cluster.silence(MIN_SILENCE_TIMEOUT, |node| node == 4);
        assert_eq!(cluster.failed, NONE);
        cluster.silence(STEP, |node| node == 4);
        assert_eq!(cluster.failed, [4]);
        cluster.silence(STEP, |_| false);
        assert_eq!(cluster.alive.len(), 6);
    }

    #[test]
    fn a_node_that_hangs_up_fails_sooner() {
        let mut cluster = Cluster::healthy(6);
        cluster.detector.disconnected(cluster.now, NodeId(1), link(1));
        cluster.silence(RECONNECT_TIMEOUT + STEP, |node| node == 1);
        assert_eq!(cluster.failed, [1]);
    }

    #[test]
    fn a_pause_of_the_controller_is_held_against_nobody() {
        let mut cluster = Cluster::healthy(3);
        cluster.now += ms(60_000);
        cluster.detector.excuse(ms(60_000));
        cluster.silence(ms(2000), |node| node > 0);
        assert_eq!(cluster.failed, NONE);
    }

    #[test]
    fn hundreds_of_late_nodes_that_hang_up_are_not_marked_down() {
        let mut cluster = Cluster::healthy(1000);
        for _ in 0..3 {
            (0..400).for_each(|node| cluster.detector.disconnected(cluster.now, NodeId(node), link(node)));
            cluster.silence(ms(8000), |node| node < 400);
            assert!(cluster.detector.is_undecided(cluster.now, NodeId(0)));
            // The last few to recover would be too few to raise a doubt of their own.
            cluster.silence(ms(2000), |node| node < 10);
            cluster.silence(STEP, |_| false);
        }
        assert_eq!(cluster.failed, NONE);
    }

    #[test]
    fn self_doubt_only_delays_the_verdict_on_nodes_that_are_gone() {
        let mut cluster = Cluster::healthy(12);
        cluster.silence(MIN_SILENCE_TIMEOUT * TIMEOUTS_IN_SELF_DOUBT, |node| node < 6);
        assert_eq!(cluster.failed, NONE);
        cluster.silence(STEP, |node| node < 6);
        assert_eq!(cluster.failed, [0, 1, 2, 3, 4, 5]);
    }

    #[test]
    fn nodes_that_speak_only_every_twelve_seconds_are_marked_down_once_at_most() {
        let mut cluster = Cluster::healthy(12);
        for _ in 0..10 {
            cluster.silence(ms(12_000), |node| node < 6);
            cluster.silence(STEP, |_| false);
        }
        assert_eq!(cluster.failed, [0, 1, 2, 3, 4, 5]);
        // The lesson is forgotten once it no longer holds.
        cluster.silence(MIN_SILENCE_TIMEOUT * (GAP_MEMORY + 1), |_| false);
        cluster.silence(MIN_SILENCE_TIMEOUT * TIMEOUTS_IN_SELF_DOUBT + STEP, |node| node < 6);
        assert_eq!(cluster.alive.len(), 6);
    }

    #[test]
    fn a_long_partition_does_not_put_off_the_verdict_on_nodes_that_die_after_it() {
        let mut cluster = Cluster::healthy(12);
        cluster.silence(ms(600_000), |node| node < 6);
        cluster.silence(STEP, |_| false);
        cluster.silence(MIN_SILENCE_TIMEOUT * MAX_TIMEOUTS_IN_SELF_DOUBT + STEP, |node| node >= 9);
        assert_eq!(cluster.failed[6..], [9, 10, 11]);
    }

    #[test]
    fn a_report_that_waited_in_a_queue_is_not_fresh_when_it_arrives() {
        let Cluster { mut detector, now, .. } = Cluster::healthy(3);
        assert!(detector.is_report_fresh(now, NodeId(0)));
        detector.date_report(now, NodeId(0), Some(now - ms(3000)));
        detector.heartbeat(now, NodeId(0), Vec::new());
        assert!(!detector.is_quiet(now, NodeId(0)) && !detector.is_report_fresh(now, NodeId(0)));
    }

    #[test]
    fn a_controller_that_hears_nobody_blames_nobody() {
        let mut cluster = Cluster::healthy(6);
        cluster.silence(ms(60_000), |_| true);
        assert!(cluster.failed.is_empty() && cluster.is_cut_off());
    }

    #[test]
    fn a_controller_that_hears_only_a_few_is_cut_off_before_it_blames_the_rest() {
        for (size, heard, is_cut_off) in [(6, 1, true), (12, 2, true), (6, 2, false), (3, 2, false)] {
            let mut cluster = Cluster::healthy(size);
            cluster.silence(ms(3500), |node| node >= heard);
            assert_eq!(cluster.is_cut_off(), is_cut_off, "{heard} of {size}");
            assert!(!is_cut_off || cluster.failed.is_empty());
        }
    }

    #[test]
    fn a_new_leader_is_undecided_about_a_node_only_until_it_is_overdue() {
        let mut cluster = Cluster::with_new_leader(2);
        cluster.silence(FIRST_HEARTBEAT_TIMEOUT, |node| node == 1);
        assert!(cluster.detector.is_undecided(cluster.now, NodeId(1)));
        cluster.silence(STEP, |node| node == 1);
        assert!(!cluster.detector.is_undecided(cluster.now, NodeId(1)));
    }

    #[test]
    fn a_node_that_nobody_can_reach_is_banned_for_longer_each_time() {
        let mut cluster = Cluster::healthy(6);
        cluster.cut_links(MIN_BAN * 3, |_, to| to == 2);
        assert_eq!(cluster.failed, [2, 2]);
    }

    #[test]
    fn nodes_that_can_reach_nobody_are_banned_in_place_of_those_they_blame() {
        let mut cluster = Cluster::healthy(6);
        cluster.cut_links(ROUND_EVERY, |from, to| from < 2 && to == 4);
        cluster.cut_links(ms(300_000), |from, _| from < 2);
        assert_eq!(cluster.ever_failed(), [0, 1]);
    }

    #[test]
    fn one_broken_link_takes_nobody_out_however_often_it_is_named() {
        let mut cluster = Cluster::healthy(3);
        let complaints = [vec![0, 1, 1, 1, 77], vec![0], vec![]];
        cluster.run(ms(30_000), |node| Some(complaints[node as usize].clone()));
        assert_eq!(cluster.failed, NONE);
    }

    #[test]
    fn when_all_complain_of_all_half_stay_up() {
        let mut cluster = Cluster::healthy(12);
        let mut fewest = 12;
        for _ in 0..600 {
            cluster.cut_links(ms(1000), |_, _| true);
            fewest = cluster.alive.len().min(fewest);
        }
        assert_eq!(fewest, 6);
    }

    #[test]
    fn complaints_that_date_from_a_short_absence_are_not_held_against_a_node() {
        let mut cluster = Cluster::healthy(6);
        cluster.silence(ms(2900), |node| node == 3);
        cluster.cut_links(ms(1000), |from, to| from == 3 || to == 3);
        assert_eq!(cluster.failed, NONE);
    }
}

//! Tests of the failure detector.

use super::*;

const STEP: Duration = ms(100);
const NONE: [u32; 0] = [];

/// A detector with a roster that follows its verdicts.
struct Cluster {
    detector: FailureDetector,
    now: Time,
    size: u32,
    nodes_per_host: u32,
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
        Cluster { detector, now: Time::ZERO, size, nodes_per_host: 1, alive, failed: Vec::new() }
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
            let failed = self.detector.check(self.now, &self.alive, |node| node.0 / self.nodes_per_host);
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

fn in_racks(size: u32, nodes_per_host: u32) -> Cluster {
    Cluster { nodes_per_host, ..Cluster::healthy(size) }
}

#[test]
fn a_silent_rack_fails_as_soon_as_one_node_would() {
    let mut cluster = in_racks(200, 40);
    // Their last heartbeats came at different times.
    cluster.silence(STEP, |node| node < 30);
    cluster.silence(MIN_SILENCE_TIMEOUT - STEP, |node| node < 40);
    assert_eq!(cluster.failed, NONE);
    cluster.silence(2 * STEP, |node| node < 40);
    assert_eq!(cluster.failed, Vec::from_iter(0..40));
}

#[test]
fn a_rack_that_hangs_up_fails_as_soon_as_one_node_would() {
    let mut cluster = in_racks(12, 4);
    (0..4).for_each(|node| cluster.detector.disconnected(cluster.now, NodeId(node), link(node)));
    cluster.silence(RECONNECT_TIMEOUT + STEP, |node| node < 4);
    assert_eq!(cluster.failed, [0, 1, 2, 3]);
}

#[test]
fn a_rack_that_went_with_the_last_leader_fails_as_soon_as_one_node_would() {
    let mut cluster = Cluster { nodes_per_host: 40, ..Cluster::with_new_leader(200) };
    cluster.silence(ms(1000), |node| node < 150);
    cluster.silence(FIRST_HEARTBEAT_TIMEOUT - ms(1000) + STEP, |node| node < 40);
    assert_eq!(cluster.failed, Vec::from_iter(0..40));
}

#[test]
fn any_other_silence_than_that_of_one_whole_rack_raises_a_doubt() {
    for (nodes_per_host, silent) in [(40, 39), (40, 60), (40, 80), (120, 120)] {
        let mut cluster = in_racks(200, nodes_per_host);
        cluster.silence(MIN_SILENCE_TIMEOUT * TIMEOUTS_IN_SELF_DOUBT, |node| node < silent);
        assert_eq!(cluster.failed, NONE, "{silent} nodes, in racks of {nodes_per_host}");
    }
}

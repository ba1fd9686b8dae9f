//! A leader and its roster, with no nodes behind it.

use bytes::Bytes;
use retune_graph::Position;

use super::*;
use crate::controller::Effect;
use crate::controller::SideRecords;
use crate::controller::observed::Scene;
use crate::model::view::{Head, View};
use crate::wire::report::DiskCondition;
use crate::{Message, StateMachine};

const N0: NodeId = NodeId(0);
const N1: NodeId = NodeId(1);

/// A leader, whose nodes are each on the link with their own number.
struct Cluster(Controller);

impl Cluster {
    fn new(nodes: u32) -> Cluster {
        let (view, side_records, build) =
            (View::default(), SideRecords::default(), |_: &_| Err(String::new()));
        let mut cluster =
            Cluster(Controller::new(view, side_records, String::new(), 1, build, 1, Time::ZERO));
        (0..nodes).for_each(|node| cluster.start(NodeId(node), 1));
        cluster
    }

    /// Nodes are doubted only during a run.
    fn running(mut self) -> Cluster {
        edit!(self.0, run).clone_from(&crate::fixture::view().run);
        edit!(self.0, marks).limit = Position(100);
        self
    }

    fn commit(&mut self) {
        while let Some(effect) = self.0.poll(Time::ZERO) {
            if let Effect::Commit { .. } = effect {
                self.0.committed(Time::ZERO);
            }
        }
    }

    fn start(&mut self, node: NodeId, boot: u64) {
        let profile = Profile { name: format!("n{}", node.0), ..Profile::default() };
        self.join(node.0.into(), profile, boot);
    }

    fn join(&mut self, link: u64, profile: Profile, boot: u64) {
        let join = Message::Join {
            profile,
            boot,
            predecessor: None,
            have: Head::default(),
            remembered: Head::default(),
        };
        self.0.receive(Time::ZERO, Link::Caller(link), join, Bytes::new());
        self.commit();
    }

    /// The node says that its older blocks are safe under the present roster.
    fn report(&mut self, node: NodeId) {
        let (run, repaired) = (self.0.view().run_id(), self.0.view().roster.changed);
        self.0.heartbeat(node, None, NodeReport { run, repaired, ..NodeReport::default() });
    }

    fn report_all(&mut self) {
        self.commit();
        Vec::from_iter(self.0.view().roster.alive()).into_iter().for_each(|node| self.report(node));
    }

    /// Returns how often all nodes had to report.
    fn finish_drain(&mut self, node: NodeId) -> Option<usize> {
        (1..10).find(|_| {
            self.report_all();
            self.0.drain(&[node].into()).unwrap()
        })
    }

    fn in_doubt(&self) -> Vec<NodeId> {
        self.0.view().roster.in_doubt().collect()
    }
}

#[test]
fn a_drained_node_that_restarts_is_not_doubted_but_any_other_is() {
    let mut cluster = Cluster::new(4).running();
    cluster.0.drain(&[N0].into()).unwrap();
    cluster.finish_drain(N0).unwrap();
    cluster.0.mark_down(N0);
    cluster.0.drain(&[N1].into()).unwrap();
    [N0, N1].into_iter().for_each(|node| cluster.start(node, 2));
    assert_eq!(cluster.in_doubt(), [N1]);
}

#[test]
fn a_drain_whose_command_has_gone_ends_by_itself() {
    let mut cluster = Cluster::new(4).running();
    cluster.0.drain(&[N0].into()).unwrap();
    for _ in 0..5 {
        cluster.report_all();
        cluster.0.check_members(Duration::ZERO);
    }
    assert_eq!(cluster.0.view().roster[N0].state, State::Drained);
}

#[test]
fn a_drain_is_undone_once_it_would_leave_one_node() {
    for (nodes, state) in [(3, State::Up), (4, State::Draining)] {
        let mut cluster = Cluster::new(nodes).running();
        cluster.0.drain(&[N0].into()).unwrap();
        cluster.0.mark_down(N1);
        cluster.0.check_members(Duration::ZERO);
        assert_eq!(cluster.0.view().roster[N0].state, state);
    }
}

#[test]
fn a_node_that_returns_from_a_pause_is_doubted_only_for_an_earlier_restart() {
    let mut cluster = Cluster::new(4).running();
    cluster.start(N1, 2);
    for node in [N0, N1, N0, N1] {
        cluster.0.mark_down(node);
        assert!(cluster.in_doubt().contains(&node));
        cluster.report(node);
    }
    assert_eq!(cluster.in_doubt(), [N1]);
}

#[test]
fn a_node_is_forgotten_only_once_every_other_has_made_its_blocks_safe() {
    let mut cluster = Cluster::new(3).running();
    cluster.0.mark_down(N0);
    cluster.commit();
    cluster.report(NodeId(2));
    let forget = |cluster: &mut Cluster| {
        cluster.0.clear_doubts();
        cluster.0.forget(N0, false)
    };
    // N1 may have died just now.
    assert!(forget(&mut cluster).is_err());
    let run = cluster.0.view().run_id();
    cluster.0.heartbeat(N1, None, NodeReport { run, unreadable_copies: 1, ..NodeReport::default() });
    assert!(forget(&mut cluster).unwrap_err().to_string().contains("n1 has copies that cannot be read"));
    cluster.report(N1);
    assert_eq!(forget(&mut cluster), Ok(()));
}

#[test]
fn two_hosts_that_are_down_leave_doubt_in_two_rounds_if_one_has_handed_over_all_that_it_had() {
    for (reports, has_restarted, rounds) in [(true, false, Some(2)), (false, false, None), (true, true, None)]
    {
        let mut cluster = on_hosts("abcd");
        if has_restarted {
            cluster.join(0, cluster.0.view().roster[N0].profile.clone(), 2);
        }
        [N0, N1].into_iter().for_each(|node| cluster.0.mark_down(node));
        let settled = (1..10).find(|_| {
            cluster.report_all();
            let (run, repaired) = (cluster.0.view().run_id(), cluster.0.view().roster.changed);
            let disk = DiskCondition::Failed { is_readable: true, lasted: Duration::ZERO };
            if reports {
                cluster.0.heartbeat(N0, None, NodeReport { run, repaired, disk, ..NodeReport::default() });
            }
            cluster.0.clear_doubts();
            cluster.in_doubt().is_empty()
        });
        assert_eq!(settled, rounds);
    }
}

#[test]
fn a_node_is_not_forgotten_while_no_other_has_the_snapshot() {
    let mut cluster = Cluster::new(3).running();
    edit!(cluster.0, plans).log = crate::fixture::view().plans.log.clone();
    edit!(cluster.0, marks).snapshot = vec![N0];
    edit!(cluster.0, roster)[N0].state = State::Down;
    cluster.report(N1);
    assert!(cluster.0.forget(N0, false).unwrap_err().to_string().contains("a snapshot"));
    let (run, snapshots) = (cluster.0.view().run_id(), vec![Position(0)]);
    cluster.0.heartbeat(N1, None, NodeReport { run, snapshots, ..NodeReport::default() });
    assert_eq!(cluster.0.forget(N0, false), Ok(()));
}

#[test]
fn a_process_that_has_been_displaced_does_not_take_its_name_back_from_a_live_one() {
    let mut cluster = Cluster::new(3).running();
    let profile = cluster.0.view().roster[N0].profile.clone();
    let have = cluster.0.log.committed.head();
    cluster.join(7, profile.clone(), 2);
    let join = Message::Join { profile, boot: 1, predecessor: None, have, remembered: have };
    cluster.0.receive(Time::ZERO, Link::Caller(8), join.clone(), Bytes::new());
    assert_eq!(cluster.0.view().roster[N0].boot, 2);

    cluster.0.lost(Time::ZERO, Link::Caller(7));
    cluster.0.receive(Time::ZERO, Link::Caller(8), join, Bytes::new());
    assert_eq!(cluster.0.view().roster[N0].boot, 1);
}

#[test]
fn a_full_roster_frees_the_numbers_of_forgotten_nodes_that_are_in_no_doubt() {
    let mut cluster = Cluster::new(4);
    let join = |cluster: &mut Cluster, number: u64| {
        let profile = Profile {
            name: format!("n{number}"),
            dir: crate::view::Folders::new(&"d".repeat(4000), 1),
            ..Profile::default()
        };
        cluster.join(number, profile, 1);
        cluster.0.view().roster.find(&format!("n{number}"))
    };
    let refused = (4..).find(|&number| join(&mut cluster, number).is_none()).unwrap();
    let [forgotten, down, doubted] = [4, 5, 6].map(NodeId);
    [forgotten, down].into_iter().for_each(|node| cluster.0.mark_down(node));
    let mut cluster = cluster.running();
    cluster.0.mark_down(doubted);
    cluster.0.forget(forgotten, false).unwrap();
    edit!(cluster.0, roster)[doubted].standing = Standing::Forgotten;

    assert_eq!([refused, refused + 1].map(|it| join(&mut cluster, it)), [Some(forgotten), None]);
    assert!(cluster.0.view().roster.serves(forgotten) && cluster.in_doubt() == [doubted]);
}

#[test]
fn a_drain_that_begins_with_the_second_round_of_another_has_two_rounds_too() {
    let mut cluster = Cluster::new(4);
    cluster.0.drain(&[N0].into()).unwrap();
    cluster.report_all();
    assert_eq!([N0, N1].map(|node| cluster.0.drain(&[node].into())), [Ok(false), Ok(false)]);
    assert_eq!(cluster.finish_drain(N1), Some(2));
}

fn on_hosts(hosts: &str) -> Cluster {
    let mut cluster = Cluster::new(0).running();
    for (node, host) in (0..).zip(hosts.chars()) {
        cluster.join(node, Profile { name: format!("n{node}"), host: host.into(), ..Profile::default() }, 1);
    }
    cluster
}

#[test]
fn the_rule_of_two_hosts_is_waived_exactly_while_no_other_host_is_in_service() {
    let (mut cluster, other) = (on_hosts("aab"), NodeId(2));
    cluster.report_all();
    cluster.0.lost(Time::ZERO, Link::Caller(2));
    cluster.0.review_hosts();
    assert!(!cluster.0.view().may_pair(N0, N1));

    cluster.0.drain(&[other].into()).unwrap();
    cluster.0.review_hosts();
    assert!(cluster.0.view().may_pair(N0, N1));
    cluster.0.undo_drain(other);
    assert!(!cluster.0.view().may_pair(N0, N1));
}

#[test]
fn a_drain_waits_until_the_snapshot_is_on_two_of_the_hosts_that_stay() {
    for (holders, is_done) in [([0, 1, 2], false), ([0, 1, 3], true)] {
        let mut cluster = on_hosts("abbc");
        edit!(cluster.0, marks).snapshot = vec![N0, N1];
        let mut rounds = (0..5).map(|_| {
            cluster.commit();
            let (run, repaired) = (cluster.0.view().run_id(), cluster.0.view().roster.changed);
            for node in 0..4 {
                let snapshots = Vec::from_iter(holders.contains(&node).then_some(Position(0)));
                let report = NodeReport { run, repaired, snapshots, ..NodeReport::default() };
                cluster.0.heartbeat(NodeId(node), None, report);
            }
            cluster.0.drain(&[N0].into()).unwrap()
        });
        assert_eq!(rounds.any(|is_drained| is_drained), is_done);
    }
}

#[test]
fn a_drain_is_undone_once_the_other_disks_have_long_been_full() {
    use crate::wire::report::DiskCondition::{Failed, Sound, Suspect};
    let failed = Failed { is_readable: true, lasted: Duration::ZERO };
    for (stored_bytes, disk, state) in [
        (0, Sound, State::Draining),
        (0, Suspect, State::Draining),
        (1 << 30, Sound, State::Up),
        (0, failed, State::Up),
    ] {
        let mut cluster = on_hosts("abbc");
        cluster.0.drain(&[N0].into()).unwrap();
        cluster.0.log.draft.run = Scene::new(crate::fixture::view()).log.draft.run;
        edit!(cluster.0, roster).0.iter_mut().for_each(|member| member.profile.disk_bytes = 1 << 30);
        let report =
            NodeReport { run: cluster.0.view().run_id(), stored_bytes, disk, ..NodeReport::default() };
        cluster.0.heartbeat(NodeId(3), None, report);
        for (seconds, expected) in [(0, State::Draining), (7, State::Draining), (8, state)] {
            cluster.0.now = Time::ZERO + Duration::from_secs(seconds);
            cluster.0.undo_drains_without_room();
            assert_eq!(cluster.0.view().roster[N0].state, expected);
        }
    }
}

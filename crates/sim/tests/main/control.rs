//! The controller is not misled by clients, by a few broken nodes, or by what it has yet to hear.

use std::time::Duration;

use retune_compiler::Layout;
use retune_sim::scenario::{Step, When};
use retune_sim::{Fault, Return, Scenario, Tally, Target};

use crate::holds;

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// A light stream of half a minute with two readers, which nothing disturbs but `faults`.
fn steady_stream(seed: u64, nodes: usize, faults: &[(When, Fault)]) -> Scenario {
    let mut scenario = Scenario::without_faults(seed, Some(nodes), true);
    scenario.programs.truncate(1);
    let workload = &mut scenario.programs[0];
    workload.lengthen(300, Duration::from_millis(100));
    workload.readings = vec![workload.readings[0].clone(); 2];
    (workload.tune, workload.switches, workload.table_updates) = (false, Vec::new(), Vec::new());
    Scenario { is_calm: false, faults: faults.to_vec(), ..scenario }
}

fn after_a_second(nodes: usize, faults: &[Fault]) -> Tally {
    let faults: Vec<_> = faults.iter().map(|&fault| (When::After(seconds(1)), fault)).collect();
    holds(0..8, |seed| steady_stream(seed, nodes, &faults))
}

fn marked_down(tally: &Tally) -> Vec<&str> {
    tally.marked_down.iter().map(String::as_str).collect()
}

#[test]
fn clients_that_reach_no_node_get_none_marked_down() {
    for clients in [[Target::Consumer(0), Target::Consumer(1)], [Target::Source(0), Target::Consumer(0)]] {
        let tally = after_a_second(6, &clients.map(|client| Fault::Firewall(client, seconds(20))));
        assert!(tally.faults == 16 && tally.firewalled > 0, "the clients were never cut off");
        assert_eq!(marked_down(&tally), [""; 0]);
    }
}

#[test]
fn nodes_that_reach_no_other_get_only_themselves_marked_down() {
    let tally = after_a_second(6, &[0, 1].map(|node| Fault::Firewall(Target::Node(node), seconds(25))));
    assert_eq!(marked_down(&tally), ["n0", "n1"]);
}

#[test]
fn a_node_that_takes_no_calls_is_marked_down_although_it_beats() {
    let faults = [(When::After(seconds(1)), Fault::Unreachable(Target::Node(2), seconds(25)))];
    for seed in 0..8 {
        assert_eq!(marked_down(&holds(seed..seed + 1, |seed| steady_stream(seed, 6, &faults))), ["n2"]);
    }
}

#[test]
fn a_controller_that_misses_half_the_nodes_for_a_while_marks_none_down() {
    assert_eq!(marked_down(&after_a_second(12, &[Fault::LateBeats(6, seconds(4))])), [""; 0]);
    // One node alone gets no such benefit, and nor do many that stay away.
    assert_eq!(marked_down(&after_a_second(12, &[Fault::LateBeats(11, seconds(4))])), ["n11"]);
    assert_eq!(marked_down(&after_a_second(12, &[Fault::LateBeats(6, seconds(15))])).len(), 6);
}

#[test]
fn a_new_leader_waits_for_the_nodes_to_find_it_before_it_leaves_any_out_of_a_switch() {
    let crash =
        Fault::Crash { target: Target::Leader, has_power: true, disk: Return::Intact, duration: seconds(1) };
    // Either one node finds the new leader early, or all but one do.
    for early in [1, 11] {
        let faults =
            [crash, Fault::LateBeats(early, seconds(2))].map(|it| (When::Switch(Step::Proposed, 0), it));
        let tally = holds(0..8, |seed| {
            let mut scenario = Scenario { controllers: 3, ..steady_stream(seed, 12, &faults) };
            let workload = &mut scenario.programs[0];
            (workload.switches, workload.layouts) = (vec![seconds(5)], vec![Layout::Unfused]);
            scenario
        });
        assert!(tally.elections_in_a_switch >= 4 && tally.switches >= 4, "no leader took over a switch");
        assert_eq!(tally.most_left_out, 0);
    }
}

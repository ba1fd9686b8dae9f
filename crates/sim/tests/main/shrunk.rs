//! Nodes that come back with less memory than the plan was made for.

use std::ops::Range;
use std::time::Duration;

use retune_sim::scenario::{Step, When};
use retune_sim::{Fault, Return, Target};

use crate::control::steady_stream;
use crate::holds;

/// Some of four nodes restart with `bytes` of memory before they are missed. Returns how many tasks they then begin.
fn tasks_after_a_restart(nodes: Range<usize>, bytes: fn(u64) -> u64) -> u64 {
    let tally = holds(0..4, |seed| {
        let mut scenario = steady_stream(seed, 4, &[]);
        for node in nodes.clone() {
            let (target, duration) = (Target::Node(node), Duration::from_millis(50));
            let faults = [
                (4, Fault::Memory(node, bytes(scenario.memory_bytes))),
                (5, Fault::Crash { target, has_power: true, disk: Return::Intact, duration }),
            ];
            scenario.faults.extend(faults.map(|(at, fault)| (When::After(Duration::from_secs(at)), fault)));
        }
        scenario
    });
    tally.tasks_on_shrunk_nodes
}

#[test]
fn a_node_that_no_plan_fits_any_more_runs_no_task() {
    assert_eq!(tasks_after_a_restart(0..1, |_| 16), 0);
}

#[test]
fn nor_do_two_such_nodes() {
    assert_eq!(tasks_after_a_restart(0..2, |_| 16), 0);
}

#[test]
fn a_node_that_still_has_enough_goes_back_to_work() {
    assert!(tasks_after_a_restart(0..1, |bytes| bytes / 2) > 100);
}

#[test]
fn the_stream_goes_on_if_all_nodes_have_less() {
    assert!(tasks_after_a_restart(0..4, |bytes| bytes / 2) > 400);
}

fn crash(node: usize, milliseconds: u64) -> Fault {
    let duration = Duration::from_millis(milliseconds);
    Fault::Crash { target: Target::Node(node), has_power: true, disk: Return::Intact, duration }
}

fn after(milliseconds: u64) -> When {
    When::After(Duration::from_millis(milliseconds))
}

/// Node 0 is to come back with half its memory, or with too little for any plan.
fn holds_with_a_shrinking_node(nodes: usize, faults: impl Fn(u64) -> Vec<(When, Fault)> + Sync) {
    holds(0..12, |seed| {
        let mut scenario = steady_stream(seed, nodes, &faults(seed / 4));
        let bytes = if seed % 4 < 2 { 16 } else { scenario.memory_bytes / 2 };
        scenario.faults.push((after(1), Fault::Memory(0, bytes)));
        scenario.programs[0].switches = vec![Duration::from_secs(10)];
        scenario
    });
}

#[test]
fn a_node_shrinks_during_a_switch() {
    let steps = [Step::Requested, Step::Proposed, Step::Committed];
    holds_with_a_shrinking_node(4, |case| vec![(When::Switch(steps[case as usize], 0), crash(0, 50))]);
}

#[test]
fn a_node_shrinks_while_the_leader_changes() {
    holds_with_a_shrinking_node(3, |case| {
        vec![(after(5000), crash(0, 50)), (after(4950 + 150 * case), Fault::Depose)]
    });
}

#[test]
fn one_of_two_nodes_shrinks_and_the_other_then_goes_away_for_a_while() {
    holds_with_a_shrinking_node(2, |case| {
        vec![(after(5000), crash(0, 50)), (after(5100 + 1500 * case), crash(1, 6000))]
    });
}

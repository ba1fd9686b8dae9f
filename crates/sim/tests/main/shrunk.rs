//! Nodes that come back with less memory than the plan was made for.

use std::ops::Range;
use std::time::Duration;

use retune_sim::scenario::When;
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

//! Chains of state in little memory: what keeps them from starting again, and that none of it costs an answer.

use std::time::Duration;

use retune_graph::{Graph, StreamId, Writer};
use retune_protocol::node::ReadError;
use retune_sim::scenario::When;
use retune_sim::{Fault, Return, Scenario, Target};
use retune_stages::random::Case;

use crate::holds;
use crate::switches::steady;

const FRAMES: u64 = 600;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Behind a backlog, one stage with state feeds another, in the least memory that is accepted. There are three readers.
fn two_chains(seed: u64, faults: &[(u64, Fault)]) -> Scenario {
    let mut scenario = Scenario::without_faults(25_215, Some(4), true);
    scenario.programs.truncate(1);
    let workload = &mut scenario.programs[0];
    workload.lengthen(FRAMES, workload.period);
    (workload.switches, workload.tune) = (Vec::new(), false);
    scenario.limit_memory(9);
    let faults = faults.iter().map(|&(at, fault)| (When::After(ms(at)), fault)).collect();
    Scenario { seed, is_calm: false, faults, ..scenario }
}

#[test]
fn what_does_not_fit_in_memory_is_read_from_the_disk_and_not_made_again() {
    let tally = holds(0..24, |seed| two_chains(seed, &[]));
    assert!(tally.rerun_tasks < 24 * FRAMES / 4, "{} tasks with state ran again", tally.rerun_tasks);
    assert!(tally.spills_read > 0);
}

#[test]
fn state_that_nobody_reads_follows_the_readers_before_any_snapshot_needs_it() {
    let has_unread_state =
        |graph: &Graph| graph.is_sequential() && !follows_state(graph, graph.outputs[0].stream);
    let tally = holds(0..16, |index| {
        // The stream ends before the first place for a snapshot.
        let mut scenario = steady(index, 4, has_unread_state, 3, ms(200));
        (scenario.programs[0].cost, scenario.programs[0].switches) = (ms(10), Vec::new());
        scenario
    });
    assert!(tally.replayed_tasks > 40, "{} tasks with state followed the reader", tally.replayed_tasks);
}

fn follows_state(graph: &Graph, stream: StreamId) -> bool {
    let Writer::Stage(stage) = graph[stream].writer else { return false };
    graph[stage].is_sequential() || graph[stage].reads.iter().any(|read| follows_state(graph, read.stream))
}

#[test]
fn state_that_nobody_reads_needs_no_replay_of_what_feeds_it_behind_a_backlog() {
    let seed = (15_000..).find(|&seed| Case::new(seed).graph.is_sequential()).expect("seeds never run out");
    let tally = holds(0..8, |timing| {
        let mut scenario = Scenario::without_faults(seed, Some(4), true);
        scenario.programs.truncate(1);
        let workload = &mut scenario.programs[0];
        workload.lengthen(FRAMES, workload.period);
        workload.switches.clear();
        scenario.limit_memory(6);
        Scenario { seed: seed + timing, is_calm: false, ..scenario }
    });
    assert!(tally.rerun_tasks < FRAMES, "{} ran again", tally.rerun_tasks);
}

#[test]
fn no_answer_depends_on_what_was_spilled() {
    // Few of the faults meet a read of what was spilled.
    let tally = holds(0..96, |seed| {
        let on_every_node = |round: u64| {
            (0..4).map(move |node| {
                let target = Target::Node(node);
                let fault = match (seed + round) % 6 {
                    0 => Fault::FailingReads {
                        node: Some(node),
                        error: ReadError::Checksum,
                        duration: ms(300),
                    },
                    1 => Fault::StuckReads(node, ms(2500)),
                    2 => Fault::FullDisk(node, ms(500)),
                    3 => Fault::StuckDisk(node, ms(1000)),
                    4 => Fault::FlipBits(node),
                    _ => Fault::Crash { target, has_power: false, disk: Return::Intact, duration: ms(100) },
                };
                (2000 + 3000 * round + 200 * node as u64, fault)
            })
        };
        two_chains(seed, &Vec::from_iter((0..3).flat_map(on_every_node)))
    });
    assert!(tally.failed_reads.spills > 0 && tally.spills_read > tally.failed_reads.spills, "{tally:?}");
}

#[test]
fn spilled_results_give_way_when_input_fills_the_disks() {
    let tally = holds(0..12, |seed| {
        // The floor stays while a reader is away. The others go on, and so does the input.
        let mut scenario = two_chains(seed, &[(1000, Fault::StopReading(0, ms(8000)))]);
        scenario.programs[0].lengthen(FRAMES, ms(15));
        scenario.shrink_disks();
        Scenario { disk_bytes: scenario.disk_bytes * (100 + 2 * seed) / 100, ..scenario }
    });
    assert!(tally.spills > 0 && tally.sources_at_limit > 0, "{tally:?}");
}

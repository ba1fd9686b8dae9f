//! A link on which bytes move is alive, however long one message takes.

use std::time::Duration;

use retune_compiler::Layout;
use retune_graph::Position;
use retune_protocol::frames::position_bytes;
use retune_protocol::view::Dealing;
use retune_sim::scenario::When;
use retune_sim::{Fault, Scenario};
use retune_stages::random::Case;

use crate::holds;
use crate::switches::steady;

#[test]
fn clients_whose_blocks_and_answers_take_many_seconds_get_them_through() {
    const SECONDS_PER_FRAME: f64 = 8.0;
    let tally = holds(0..16, |seed| {
        let mut scenario = Scenario::without_faults(seed, Some(3), true);
        scenario.programs.truncate(1);
        let workload = &mut scenario.programs[0];
        workload.lengthen(4, Duration::from_secs(60));
        (workload.switches, workload.table_updates) = Default::default();
        let graph = Case::new(workload.case).graph;
        let bandwidth = position_bytes(&graph) * graph.frame as f64 / SECONDS_PER_FRAME;
        Scenario { client_bandwidth: Some(bandwidth), is_calm: false, ..scenario }
    });
    assert!(tally.longest_transfer.as_secs_f64() >= SECONDS_PER_FRAME, "no message was slow");
}

const FRAMES: u64 = 40;

/// Three nodes answer at once, into one queue that needs `crossing` for all the output.
fn behind_one_queue(index: u64, crossing: Duration) -> Scenario {
    let mut scenario = steady(index, 3, |graph| !graph.is_sequential(), 1, Duration::from_millis(10));
    let workload = &mut scenario.programs[0];
    workload.lengthen(FRAMES, workload.period);
    workload.readings[0].buffered_bytes = 1 << 30;
    let graph = Case::new(workload.case).graph;
    let tokens = graph.output_before(&graph.front(Position(FRAMES * graph.frame), &graph.open_ends()), 0);
    let bytes = tokens as f64 * graph[graph.outputs[0].stream].shape.bytes() as f64;
    Scenario { shared_bandwidth: Some(bytes / crossing.as_secs_f64()), is_calm: false, ..scenario }
}

#[test]
fn a_reader_gets_its_output_although_answers_wait_behind_those_of_other_nodes() {
    const SEEDS: u32 = 16;
    for crossing in [20, 40].map(Duration::from_secs) {
        let tally = holds(0..SEEDS.into(), |index| behind_one_queue(index, crossing));
        assert!(tally.longest_shared_wait > crossing / 2, "the queue was short");
        let mean = tally.simulated / SEEDS;
        assert!(mean < crossing * 13 / 10, "{mean:?} for output that crosses in {crossing:?}");
    }
}

#[test]
fn a_reader_keeps_up_with_a_stream_that_its_slow_link_can_carry_once() {
    const SEEDS: u32 = 8;
    let (crossing, period) = (Duration::from_secs(60), Duration::from_secs(2));
    let tally = holds(0..SEEDS.into(), |index| {
        let mut scenario = behind_one_queue(index, crossing);
        scenario.programs[0].lengthen(FRAMES, period);
        scenario
    });
    let (mean, stream) = (tally.simulated / SEEDS, period * FRAMES as u32);
    assert!(mean < stream * 12 / 10, "{mean:?} for a stream of {stream:?}");
}

#[test]
fn a_reader_keeps_up_although_the_tasks_of_a_slow_node_are_taken_over() {
    const SEEDS: u32 = 8;
    let (crossing, period) = (Duration::from_secs(72), Duration::from_secs(2));
    let tally = holds(0..SEEDS.into(), |index| {
        let mut scenario = behind_one_queue(index, crossing);
        let workload = &mut scenario.programs[0];
        workload.lengthen(FRAMES, period);
        (workload.cost, workload.dealing) = (Duration::from_millis(100), Dealing::Ring);
        (workload.switches, workload.layouts) = (vec![Duration::ZERO], vec![Layout::Dealt]);
        let slow = Fault::SlowNode(0, 10, period * FRAMES as u32);
        Scenario { faults: vec![(When::After(Duration::ZERO), slow)], ..scenario }
    });
    let (mean, stream) = (tally.simulated / SEEDS, period * FRAMES as u32);
    assert!(mean < stream * 12 / 10, "{mean:?} for a stream of {stream:?}");
}

//! State that moves to other nodes, while the rest of its plan stays as it is.

use std::time::Duration;

use retune_compiler::Layout;
use retune_graph::Graph;
use retune_protocol::Epoch;
use retune_sim::scale::{Cluster, Overload, Setup};
use retune_sim::scenario::When;
use retune_sim::{Fault, Return, Scenario, Target};

use crate::holds;
use crate::switches::{slice_beside_a_slow_node, steady};

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// A frame comes every 40 ms. The first switch leaves the last of five nodes without a shard, and the rest move shards.
fn moving(index: u64, seconds: u64, percent_load: u32, moves: &[[usize; 2]]) -> Scenario {
    let mut scenario = steady(index, 5, Graph::is_sequential, seconds, ms(40));
    let workload = &mut scenario.programs[0];
    (workload.layouts, workload.left_out, workload.moves) = (vec![Layout::Dealt], vec![4], moves.to_vec());
    workload.cost = ms(4 * 40) * percent_load / 100;
    scenario
}

/// Each switch gives one node's shards to the node that has none.
const ROUND: [[usize; 2]; 5] = [[0, 4], [1, 0], [2, 1], [3, 2], [4, 3]];

/// One node slows down twentyfold at 6 s, and a second later its shards are to move.
fn slowed(index: u64) -> Scenario {
    let node = index as usize % 4;
    let mut scenario = moving(index / 4, 24, 15, &[[node, 4]]);
    scenario.programs[0].switches = vec![ms(500), ms(7000)];
    let faults = vec![(When::After(ms(6000)), Fault::SlowNode(node, 20, ms(60_000)))];
    Scenario { faults, is_calm: false, has_short_delays: true, ..scenario }
}

/// One node slows down thirtyfold at 6 s, and is drained. It then restarts, and so is back in service, as slow as it was.
fn drained_when_slow(index: u64) -> Scenario {
    let (mut scenario, node) = (slice_beside_a_slow_node(index), index as usize % 4);
    let workload = &mut scenario.programs[0];
    workload.readings.truncate(1);
    (workload.switches, workload.left_out) = (vec![ms(500)], Vec::new());
    let faults = [(6000, Fault::SlowNode(node, 30, ms(60_000))), (7000, Fault::Drain(node, ms(60_000)))];
    let faults = faults.map(|(at, fault)| (When::After(ms(at)), fault)).into();
    Scenario { faults, is_calm: false, has_short_delays: true, ..scenario }
}

/// `cargo xtask plant` runs this one.
#[test]
fn the_slices_of_a_slow_owner_are_shared_out_before_the_cut() {
    let tally = holds(0..24, |index| {
        let mut scenario = drained_when_slow(index);
        let workload = &mut scenario.programs[0];
        // The stream ends before the drained node is back in service.
        workload.lengthen(160, workload.period);
        scenario
    });
    assert!(tally.mirrored_tasks > 100 && tally.worst_delay < ms(1800), "{tally:?}");
}

#[test]
fn a_slow_node_that_rejoins_does_not_make_output_crawl() {
    let tally = holds(0..24, drained_when_slow);
    assert!(tally.mirrored_tasks > 100, "{tally:?}");
    assert!(tally.worst_delay < ms(2500), "output was {:?} late", tally.worst_delay);
}

#[test]
fn a_slow_owner_need_not_reach_the_cut() {
    let tally = holds(0..32, slowed);
    assert!(tally.switches == 2 * tally.seeds && tally.mirrored_tasks > 100, "{tally:?}");
    // The owner alone would take up to 20 s.
    assert!(tally.worst_delay < ms(2500), "output was {:?} late", tally.worst_delay);
}

#[test]
fn either_end_of_a_mirror_may_crash_or_pause() {
    let tally = holds(0..64, |index| {
        let mut scenario = slowed(index % 16);
        let target = Target::Node([index as usize % 4, 4][index as usize / 16 % 2]);
        let crash = Fault::Crash { target, has_power: true, disk: Return::Intact, duration: ms(2000) };
        let fault = [crash, Fault::Pause(target, ms(2000))][index as usize / 32];
        scenario.faults.push((When::After(ms(7500 + 170 * (index % 23))), fault));
        scenario
    });
    assert!(tally.mirrored_tasks > 100, "{tally:?}");
}

#[test]
fn switches_to_the_same_plan_repeat_next_to_no_work() {
    let scenario = |index| moving(index, 16, 70, &[[0, 0]]);
    let switched = holds(0..12, scenario);
    let once = holds(0..12, |index| {
        let mut scenario = scenario(index);
        scenario.programs[0].switches.truncate(1);
        scenario
    });
    assert!(switched.switches == 7 * once.switches, "{switched:?}");
    assert!(switched.work < once.work * 201 / 200, "{:?} of work, against {:?}", switched.work, once.work);
}

#[test]
fn two_hundred_moves_in_a_row_do_not_stall() {
    let tally = holds(0..4, |index| moving(index, 404, [70, 125][index as usize % 2], &ROUND));
    assert_eq!(tally.switches, 201 * tally.seeds);
}

#[test]
fn state_moves_over_cold_paths_in_a_large_cluster_with_no_gap() {
    let loaded = retune_stages::load(concat!(env!("CARGO_MANIFEST_DIR"), "/programs/baseline.toml"), []);
    let mut cluster = Cluster::start(Setup {
        program: loaded.unwrap_or_else(|error| panic!("{}", error.render())).program,
        layout: "dealt".into(),
        frames_per_second: 48.0,
        nodes: 500,
        cores_per_node: 1,
        shared_cores: None,
        sources: 4,
        has_homes: false,
        consumers: 2,
        link_rate: 6e8,
        seed: 1,
    });
    cluster.run(ms(8000));
    cluster.impose(Overload::ColdPaths(ms(2000)));
    cluster.move_state();
    let moving = cluster.run(ms(25_000));
    assert!(moving.oldest_epoch == Epoch(2) && moving.totals.opened > 1000, "it has not moved: {moving:?}");
    assert!(moving.longest_gap < ms(300) && moving.worst_delay < ms(1000), "{moving:?}");
}

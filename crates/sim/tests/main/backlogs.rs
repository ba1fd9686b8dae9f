//! Working off a backlog, whose frames were dealt long ago. The slowest node then sets the gaps in the output.

use std::time::Duration;

use retune_sim::scale::{Cluster, Overload, Setup};

const SECOND: Duration = Duration::from_secs(1);
const PROMISE: Duration = Duration::from_millis(500);
/// The time between two frames of input.
const SPACING: Duration = Duration::from_millis(200);

/// Five machines of four cores have a backlog, and handle messages at `speed`. A frame takes a link 0.5 s and a node 0.28 s.
/// It takes the first node `slowest` seconds, once the readers are back.
fn behind_a_backlog(antennas: u32, speed: f64, slowest: f64) -> Cluster {
    let defines = [("antennas".into(), antennas.to_string()), ("beams".into(), "2".into())];
    let loaded =
        retune_stages::load(concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/kestrel.toml"), defines);
    let mut cluster = Cluster::start(Setup {
        program: loaded.unwrap_or_else(|error| panic!("{}", error.render())).program,
        layout: "dealt".into(),
        frames_per_second: 1.0 / SPACING.as_secs_f64(),
        nodes: 5,
        cores_per_node: 4,
        shared_cores: None,
        sources: 5,
        has_homes: true,
        consumers: 2,
        link_rate: 250e3 * f64::from(antennas),
        seed: 1,
    });
    let task_seconds = 72e-6 * f64::from(antennas);
    cluster.impose(Overload::Latency(SECOND / 50));
    cluster.impose(Overload::Nodes(speed));
    (0..5).for_each(|node| cluster.slow_down_workers(node, task_seconds / 0.28));
    cluster.run(4 * SECOND);
    cluster.run_unread(70 * SECOND);
    cluster.slow_down_workers(0, task_seconds / slowest);
    cluster.run(2 * SECOND);
    cluster
}

#[test]
fn a_slow_node_does_not_lose_the_task_that_its_cores_are_working_on() {
    let figures = behind_a_backlog(512, 0.13, 0.41).run(15 * SECOND);
    assert!(
        figures.fetched_per_byte > 0.2 && figures.last_delay > 10 * SECOND,
        "nobody took over: {figures:?}"
    );
    assert!(figures.longest_gap < SECOND * 3 / 2, "{figures:?}");
}

/// The longest gap after each of three switches, if a frame takes the first node `slowest` seconds.
fn gaps_of_switches(slowest: f64) -> [Duration; 3] {
    let mut cluster = behind_a_backlog(64, 0.05, slowest);
    let gaps = [32768, 16384, 32768].map(|tile| {
        cluster.switch_tiles(tile);
        let figures = cluster.run(6 * SECOND);
        assert!(figures.plans == 1 && figures.last_delay > 5 * SECOND, "{figures:?}");
        figures.longest_gap
    });
    assert!(cluster.run(SECOND).oldest_epoch.0 > 2, "the plans were not kept");
    // E320 makes one frame twice, and no more.
    assert!(
        gaps.iter().all(|&gap| gap < SPACING + SECOND.mul_f64(2.0 * slowest)),
        "more than E320: {gaps:?}"
    );
    gaps
}

#[test]
fn a_guard_does_not_have_the_slowest_node_make_its_frames_twice() {
    let gaps = gaps_of_switches(0.34);
    // The last plan's tiles have been timed.
    assert!(gaps[2] < PROMISE, "{gaps:?}");
    // About every other run shows the bug. Further ones are run only until one does.
    let further = [0.36, 0.38, 0.35, 0.42, 0.33, 0.45, 0.4, 0.37].into_iter().flat_map(gaps_of_switches);
    let stall = gaps.into_iter().chain(further).find(|&gap| gap >= SPACING + PROMISE);
    retune_sim::open_bug("E320", || assert_eq!(stall, None));
}

#[test]
fn tiles_that_are_ten_times_as_slow_are_undone_with_no_stall() {
    let mut cluster = behind_a_backlog(64, 1.0, 0.28);
    cluster.switch_tiles(32);
    let figures = cluster.run(9 * SECOND);
    let run = cluster.status().run.expect("it is running");
    assert!(figures.plans == 1 && run.plans.iter().all(|plan| plan.epoch.0 == 1), "it was kept: {figures:?}");
    assert!(figures.longest_gap < SPACING + PROMISE, "{figures:?}");
}

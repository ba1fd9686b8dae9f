//! A late frame is gathered from its homes, and answers never take the links from input.

use std::time::Duration;

use retune_compiler::Layout;
use retune_protocol::view::Dealing;
use retune_sim::scale::{Cluster, Overload, Setup};
use retune_sim::scenario::When;
use retune_sim::{Fault, Scenario};

use crate::holds;
use crate::switches::steady;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn busy_nodes_gather_the_frames_of_one_that_has_slowed_down() {
    let tally = holds(0..4, |index| {
        let mut scenario = steady(index, 8, |graph| !graph.is_sequential(), 14, SECOND / 50);
        let workload = &mut scenario.programs[0];
        // The ring goes on giving the slow node an eighth of the frames, and the others always have a queue.
        (workload.cost, workload.dealing) = (SECOND * 18 / 100, Dealing::Ring);
        (workload.switches, workload.layouts) = (vec![Duration::ZERO], vec![Layout::Dealt]);
        let faults = vec![(When::After(3 * SECOND), Fault::SlowNode(0, 30, 10 * SECOND))];
        Scenario {
            faults,
            neighbours: 1,
            has_homes: true,
            is_calm: false,
            has_short_delays: true,
            ..scenario
        }
    });
    // The slow node gets 250 frames in all, and each has two other runners.
    assert!(tally.blocks.at_home > 0 && tally.taken_by_spares > 100, "spares took {}", tally.taken_by_spares);
    // Shared evenly, the backlog would be 3 s.
    assert!(tally.worst_delay < 4 * SECOND, "output waited for {:?}", tally.worst_delay);
}

/// Frames of 16 MiB, on links that cannot carry their corner turn.
fn setup() -> Setup {
    let defines = [("antennas", "128"), ("beams", "4")].map(|(name, value)| (name.into(), value.into()));
    let loaded =
        retune_stages::load(concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/kestrel.toml"), defines);
    Setup {
        program: loaded.unwrap_or_else(|error| panic!("{}", error.render())).program,
        layout: "corner-turn".into(),
        frames_per_second: 6.0,
        nodes: 6,
        cores_per_node: 1,
        shared_cores: None,
        sources: 8,
        has_homes: false,
        consumers: 1,
        link_rate: 50e6,
        seed: 1,
    }
}

#[test]
fn a_plan_that_the_links_cannot_carry_does_not_hold_up_input() {
    let mut cluster = Cluster::start(setup());
    let figures = cluster.run(15 * SECOND);
    assert!(
        figures.last_delay > 3 * SECOND && figures.frames > 20,
        "it kept up, or stood still: {figures:?}"
    );
    assert!(figures.worst_acknowledgement < 2 * SECOND, "{figures:?}");
}

#[test]
fn look_ahead_comes_from_the_sources_so_that_no_slow_connection_carries_all_of_it() {
    let mut cluster = Cluster::start(Setup {
        layout: "dealt".into(),
        nodes: 130,
        sources: 32,
        has_homes: true,
        link_rate: 300e6,
        ..setup()
    });
    cluster.run(2 * SECOND);
    // Look-ahead is 7 parts in 64 of a frame.
    let calm = cluster.run(4 * SECOND);
    assert!(calm.fetched_per_byte < 0.01, "{calm:?}");

    // A block now takes 0.5 s, and a frame's look-ahead would take one connection 1.8 s more.
    cluster.impose(Overload::Connections(1e6));
    let slow = cluster.run(8 * SECOND);
    assert!(slow.fetched_per_byte < 0.05 && slow.worst_delay < 2 * SECOND, "{slow:?}");
    assert!(slow.totals.opened < 32, "the links to the homes were not open: {slow:?}");
}

#[test]
fn tasks_have_the_other_sources_input_while_one_is_late_to_start() {
    let setup = Setup { layout: "dealt".into(), frames_per_second: 60.0, nodes: 66, sources: 8, ..setup() };
    let mut cluster = Cluster::start(Setup { has_homes: true, link_rate: 1e9, ..setup });
    cluster.impose(Overload::SourceOutage(2 * SECOND));
    let waiting = cluster.run(2 * SECOND);
    assert!(waiting.frames == 0, "{waiting:?}");
    // The others' look-ahead is 0.096 of the input, and none of it is left to fetch. The late source's is 0.014.
    let after = cluster.run(2 * SECOND);
    assert!(after.last_delay < SECOND / 2 && after.fetched_per_byte < 0.02, "{after:?}");
}

//! Programs with stages whose firings reach over dozens of frames.

use std::time::Duration;

use retune_graph::Position;
use retune_sim::Scenario;
use retune_stages::random::{Case, LONG_SEEDS, VERY_LONG_SEEDS};

use crate::holds;

#[test]
fn long_firings_keep_every_promise() {
    let seeds = LONG_SEEDS..LONG_SEEDS + 300;
    let count = |role: &str| {
        let has = |&seed: &u64| Case::new(seed).graph.stages.iter().any(|stage| stage.name.ends_with(role));
        seeds.clone().filter(has).count()
    };
    assert!([":partial", ":total", ":held"].map(count).iter().all(|&programs| programs > 30));
    let tally = holds(seeds, |seed| Scenario::draw(seed, None));
    assert!(tally.seeds_with_a_fault_in_a_switch > tally.seeds / 3 && tally.table_updates > 0);
}

/// An output comes every 456 positions, and the reader leaves up to two unconfirmed. The disks do not hold three.
#[test]
fn a_reader_that_confirms_rare_outputs_late_holds_input_only_until_it_does() {
    let tally = holds(0..16, |seed| {
        let mut scenario = Scenario::draw(LONG_SEEDS + 146, None);
        scenario.programs[0].switches.clear();
        scenario.programs[0].readings[0].is_uneven = true;
        Scenario { seed, faults: Vec::new(), disk_bytes: 20_000, ..scenario }
    });
    assert!(tally.overdue_confirmations > 0, "no reader held the input up");
}

#[test]
fn behind_a_backlog_rare_outputs_are_spaced_by_their_work_and_no_more() {
    for seed in [LONG_SEEDS + 644, LONG_SEEDS + 1389] {
        let scenario = Scenario::draw(seed, None);
        let workload = &scenario.programs[0];
        assert!(scenario.is_calm && workload.cost > 10 * workload.period, "there is no backlog");
        assert!(holds(0..1, |_| scenario.clone()).switches > 0);
    }
}

#[test]
fn input_is_freed_within_an_integration_that_the_disks_could_not_hold() {
    let tally = holds(VERY_LONG_SEEDS..VERY_LONG_SEEDS + 12, |seed| {
        let (mut scenario, graph) = (Scenario::without_faults(seed, Some(3), true), Case::new(seed).graph);
        scenario.programs.truncate(1);
        let workload = &mut scenario.programs[0];
        workload.lengthen(1500, Duration::from_millis(40));
        workload.readings.truncate(1);
        let reading = &mut workload.readings[0];
        (reading.output, reading.slice) = (graph.output("long0").unwrap(), Default::default());
        // An integration is 500 frames or more, each of which has two copies, and the three disks hold 900 in all.
        let inputs = graph.inputs.iter().enumerate();
        let bytes = inputs.map(|(index, input)| {
            graph.input_before(index, Position(300 * graph.frame)) * graph[input.stream].shape.bytes() as u64
        });
        Scenario { disk_bytes: bytes.sum(), ..scenario }
    });
    assert!(tally.outputs >= 2 * tally.seeds);
}

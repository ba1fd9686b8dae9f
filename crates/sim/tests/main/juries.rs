//! An honest source that has only the right to feed gets through the loss of its jurors.

use std::time::Duration;

use retune_sim::scenario::When;
use retune_sim::{Fault, Return, Scenario, Tally, Target, open_bug};

use crate::control::steady_stream;
use crate::holds;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn crash(node: usize, disk: Return, milliseconds: u64) -> Fault {
    Fault::Crash { target: Target::Node(node), has_power: true, disk, duration: ms(milliseconds) }
}

/// With fixed tables, and these faults, each so many milliseconds in.
fn script(seed: u64, nodes: usize, faults: &[(u64, Fault)]) -> Scenario {
    let faults: Vec<_> = faults.iter().map(|&(at, fault)| (When::After(ms(at)), fault)).collect();
    let mut scenario = steady_stream(seed, nodes, &faults);
    scenario.programs[0].lead = None;
    scenario
}

/// The sources send whole frames by the clock, so any delay is the cluster's.
fn holds_evenly(nodes: usize, faults: &[(u64, Fault)]) -> Tally {
    holds(0..8, |seed| {
        let mut scenario = script(seed, nodes, faults);
        scenario.programs[0].feeds.iter_mut().for_each(|feed| feed.is_uneven = false);
        scenario
    })
}

#[test]
fn a_source_goes_on_unnoticed_after_all_its_jurors_have_restarted() {
    let faults = [(1000, Fault::PowerCut(ms(500))), (9000, Fault::RollingRestart(ms(300)))];
    let tally = holds(0..24, |seed| {
        let mut scenario = script(seed, 2 + seed as usize % 6, &faults);
        scenario.programs[0].feeds[0].is_uneven = true;
        scenario
    });
    assert!(tally.juries_renewed >= tally.seeds, "no jury was lost");
}

#[test]
fn a_juror_may_die_while_there_is_no_controller_although_another_has_restarted_before() {
    let faults = [
        (1000, crash(0, Return::Empty, 100)),
        (9000, Fault::ControllersDown(ms(20_000))),
        (10_000, crash(1, Return::Intact, 19_000)),
    ];
    let tally = holds_evenly(3, &faults);
    assert!(tally.worst_delay < ms(8000), "an output was {:?} late", tally.worst_delay);
}

#[test]
fn a_jury_that_can_spare_a_juror_is_kept() {
    let tally = holds_evenly(5, &[(1000, crash(0, Return::Never, 0))]);
    assert!(tally.disks_destroyed > 0 && tally.juries_renewed == 0);
}

#[test]
fn a_source_that_is_replaced_while_its_jury_is_lost_gets_no_more_in() {
    // The old source is cut off while it is replaced, and comes back with blocks that have no votes.
    let faults = [
        (1000, Fault::PowerCut(ms(500))),
        (1200, Fault::RestartSource { feed: 0, contradicts: true, zombie: Some(ms(6000)) }),
    ];
    holds(0..12, |seed| script(seed, 4, &faults));
}

/// A new jury takes a survey, which waits as that of a restarted source does.
#[test]
fn a_source_goes_on_after_a_power_cut_from_which_one_node_returns_only_much_later() {
    let faults = [(1000, crash(0, Return::Intact, 25_000)), (1001, Fault::PowerCut(ms(500)))];
    let worst_delay = |trusts_sources| {
        holds(0..4, |seed| Scenario { trusts_sources, ..script(seed, 3, &faults) }).worst_delay
    };
    let [member, feeder] = [true, false].map(worst_delay);
    assert!(member < ms(15_000), "an output was {member:?} late");
    open_bug("C34", || assert!(feeder < ms(15_000), "an output was {feeder:?} late"));
}

//! An honest source that has only the right to feed gets through the loss of its jurors.

use std::time::Duration;

use retune_sim::scenario::When;
use retune_sim::{Fault, Return, Scenario, Target, open_bug};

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
fn even_script(seed: u64, nodes: usize, faults: &[(u64, Fault)]) -> Scenario {
    let mut scenario = script(seed, nodes, faults);
    scenario.programs[0].feeds.iter_mut().for_each(|feed| feed.is_uneven = false);
    scenario
}

/// The worst delay of an output, with `neighbours` nodes on each host.
fn delay_on_hosts(nodes: usize, neighbours: usize, faults: &[(u64, Fault)]) -> Duration {
    holds(0..3, |seed| Scenario { neighbours, ..even_script(seed, nodes, faults) }).worst_delay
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
    let tally = holds(0..8, |seed| even_script(seed, 3, &faults));
    assert!(tally.worst_delay < ms(8000), "an output was {:?} late", tally.worst_delay);
}

#[test]
fn a_jury_that_can_spare_a_juror_is_kept() {
    let faults = [(1000, crash(0, Return::Never, 0))];
    for neighbours in [1, 5] {
        let tally = holds(0..8, |seed| Scenario { neighbours, ..even_script(seed, 5, &faults) });
        assert!(tally.disks_destroyed > 0 && tally.juries_renewed == 0);
    }
}

/// Only a quorum is asked at first. `cargo xtask plant` runs this one.
#[test]
fn a_ballot_goes_to_the_other_jurors_if_one_that_was_asked_dies_in_silence() {
    // One seed with each node in turn, so that those of the first quorum are among them.
    let tally = holds(0..5, |node| {
        let target = Target::Node(node as usize);
        let death = Fault::Crash { target, has_power: false, disk: Return::Never, duration: ms(0) };
        Scenario { neighbours: 1, ..crate::copies::script(0, 5, 40, 50, &[(1025, death)]) }
    });
    assert!(tally.disks_destroyed == 5 && tally.juries_renewed == 0, "{tally:?}");
}

/// Of the four nodes that are left, two share a host.
#[test]
fn a_jury_that_has_come_to_depend_on_one_host_is_renewed_once() {
    let faults = [(1000, crash(0, Return::Never, 0))];
    let on_three_hosts = |seed| Scenario { neighbours: 2, ..even_script(seed, 5, &faults) };
    let sources: usize = (0..8).map(|seed| on_three_hosts(seed).programs[0].feeds.len()).sum();
    let renewed = holds(0..8, on_three_hosts).juries_renewed;
    assert!((1..=sources as u64).contains(&renewed), "{sources} sources renewed {renewed} times");
}

#[test]
fn a_source_goes_on_while_the_leader_is_cut_off_from_most_of_its_jurors() {
    for nodes in [4, 6] {
        let delay = delay_on_hosts(nodes, 1, &[(1000, Fault::LateBeats(2, ms(20_000)))]);
        assert!(delay < ms(8000), "on {nodes} nodes, an output was {delay:?} late");
    }
}

#[test]
fn a_source_goes_on_after_the_loss_of_one_of_two_hosts() {
    for first in [0, 2] {
        let delay =
            delay_on_hosts(4, 2, &[first, first + 1].map(|it| (1000, crash(it, Return::Intact, 20_000))));
        assert!(delay < ms(8000), "an output was {delay:?} late");
    }
}

#[test]
fn a_source_goes_on_after_the_loss_of_a_host_although_a_juror_has_restarted_before() {
    let lost = |node| (9000, crash(node, Return::Intact, 20_000));
    let delay = delay_on_hosts(6, 2, &[(1000, crash(4, Return::Intact, 100)), lost(0), lost(1)]);
    assert!(delay < ms(8000), "an output was {delay:?} late");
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

#[test]
fn a_source_goes_on_while_it_is_cut_off_from_most_of_its_jurors() {
    let faults =
        [0, 1, 2].map(|node| (1000, Fault::CutLink(Target::Source(0), Target::Node(node), ms(20_000))));
    let worst_delay = |trusts_sources| {
        holds(0..4, |seed| Scenario { neighbours: 1, trusts_sources, ..even_script(seed, 5, &faults) })
            .worst_delay
    };
    let [member, feeder] = [true, false].map(worst_delay);
    assert!(member < ms(8000), "an output was {member:?} late");
    open_bug("C104", || assert!(feeder < ms(8000), "an output was {feeder:?} late"));
}

//! `retune sim --seeds N --trace` replays any seed of the first three tests.

use retune_sim::Scenario;

use crate::holds;

fn draw(seed: u64) -> Scenario {
    Scenario::draw(seed, None)
}

/// `cargo xtask plant` runs this one.
#[test]
fn the_first_seeds_keep_every_promise() {
    holds(0..120, draw);
}

#[test]
fn two_thousand_seeds_keep_every_promise() {
    let tally = holds(120..2000, draw);
    // Passing would prove little if nothing had happened.
    assert!(tally.seeds_with_a_fault_in_a_switch > tally.seeds / 2);
    assert!(tally.disks_destroyed > tally.seeds / 5 && tally.table_updates > tally.seeds / 2);
    assert!(!tally.smoothness.stall.is_zero());
    assert!(tally.released_repeats > 0);
}

/// As on a cluster without credentials, they need no juries.
#[test]
fn sources_that_are_members_keep_every_promise() {
    let tally = holds(0..600, |seed| Scenario { trusts_sources: true, ..draw(seed) });
    assert!(tally.disks_destroyed > 0 && tally.juries_renewed == 0);
}

#[test]
fn a_thousand_nodes_keep_every_promise() {
    let tally = holds(2..4, |seed| Scenario::draw(seed, Some(1000)));
    assert!(tally.faults > 0 && tally.switches > 0);
}

#[test]
fn a_circuit_keeps_every_promise_under_faults() {
    // The fewest nodes that have one, so that losing a node also takes it away, and a few more.
    let tally = holds(2..18, |seed| Scenario::draw(seed, Some(if seed < 8 { 65 } else { 72 })));
    assert!(tally.disks_destroyed > 0 && tally.seeds_with_a_fault_in_a_switch > 4);
}

#[test]
fn a_request_that_arrives_late_or_twice_acts_once_and_spares_the_next_run() {
    let has_two_runs = |scenario: &Scenario| scenario.programs.len() > 1 && !scenario.is_calm;
    let scenarios: Vec<Scenario> = (0..).map(draw).filter(has_two_runs).take(16).collect();
    let tally = holds(0..16, |index| scenarios[index as usize].clone());
    assert!(tally.replays > tally.seeds && tally.replays_in_a_later_run > 0, "no request was late enough");
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(holds(24..48, draw), holds(24..48, draw));
}

#[test]
fn the_tuner_acts_by_itself_and_keeps_every_promise() {
    let tally = holds(0..40, |seed| Scenario::drifting(seed, None));
    assert!(tally.deals > 0);
    let untuned = holds(0..40, |seed| {
        let mut scenario = Scenario::drifting(seed, None);
        scenario.programs[0].tune = false;
        scenario
    });
    assert!(tally.switches > untuned.switches, "all {} switches are made without it too", tally.switches);
}

#[test]
fn no_message_that_decodes_makes_a_node_or_a_controller_panic() {
    holds(0..100, |seed| Scenario { is_garbled: true, ..draw(seed) });
}

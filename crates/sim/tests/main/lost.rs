//! Both copies of some input are lost, and the same run goes on without it.

use std::time::Duration;

use retune_sim::scenario::{Step, When};
use retune_sim::{Absence, Fault, Promise, Return, Scenario, Target, open_bug};

use crate::{breaks_only, holds};

const GONE: Absence = Absence::Crashed(Return::Never);
const REPLACED: Absence = Absence::Crashed(Return::Empty);
/// Those that come back with their blocks, after these have been given up.
const RETURNING: [Absence; 3] = [Absence::Crashed(Return::Intact), Absence::Paused, Absence::CutOff];

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn lose(count: usize, absence: Absence) -> Fault {
    Fault::LoseHolders { count, absence, duration: ms(if absence == REPLACED { 700 } else { 9000 }) }
}

/// Six nodes take input for 8 s. Odd seeds have state. In half of the seeds the operator gives the input up.
fn script(seed: u64, faults: &[(u64, Fault)]) -> Scenario {
    let mut scenario = Scenario::without_faults(seed, Some(6), false);
    scenario.programs.truncate(1);
    let workload = &mut scenario.programs[0];
    workload.lengthen(100, ms(80));
    (workload.cost, workload.give_up_after) = (ms(10), (seed / 2).is_multiple_of(2).then(|| ms(1000)));
    // Two readers of one output, so that one can have had what the other lacks.
    workload.readings.insert(0, workload.readings[0].clone());
    let faults = faults.iter().map(|&(at, fault)| (When::After(ms(at)), fault));
    let (has_homes, trusts_sources) = ((seed / 4).is_multiple_of(2), !seed.is_multiple_of(3));
    let roomy = Scenario::without_faults(seed, Some(6), true);
    Scenario {
        faults: faults.collect(),
        neighbours: 1,
        has_homes,
        trusts_sources,
        memory_bytes: roomy.memory_bytes,
        disk_bytes: roomy.disk_bytes,
        ..scenario
    }
}

/// `LOST_SEEDS=1000` runs more.
fn seeds(count: u64) -> std::ops::Range<u64> {
    0..std::env::var("LOST_SEEDS").map_or(count, |count| count.parse().expect("it is a number"))
}

const ONE_READER_TRAILS: (u64, Fault) = (1000, Fault::StopReading(0, Duration::from_secs(5)));

/// `cargo xtask plant` runs this one.
#[test]
fn a_run_outlives_two_or_three_lost_nodes_and_no_name_gets_a_second_value() {
    let tally = holds(seeds(32), |seed| {
        let absence = [GONE, REPLACED][seed as usize / 8 % 2];
        script(seed, &[ONE_READER_TRAILS, (3000, lose(2 + seed as usize / 16 % 2, absence))])
    });
    let losses = tally.losses;
    assert!(losses.missing_in_status > 0 && losses.given_up >= 24);
    assert!(losses.withheld_after_delivery > 0 && losses.through_state > 0);
}

/// `cargo xtask plant` runs this one.
#[test]
fn a_run_outlives_holders_that_come_back_after_their_input_was_given_up() {
    let tally = holds(seeds(24), |seed| {
        // Once they are back, all results are lost, and one reader has everything computed again.
        let away = Fault::Crash {
            target: Target::Consumer(0),
            has_power: true,
            disk: Return::Intact,
            duration: ms(14_000),
        };
        let faults = [
            (1000, away),
            (3000, lose(2, RETURNING[seed as usize / 2 % 3])),
            (13_500, Fault::PowerCut(ms(100))),
        ];
        Scenario { trusts_sources: true, ..script(seed, &faults) }
    });
    assert!(tally.losses.given_up >= 12);
}

/// `cargo xtask plant` runs this one.
#[test]
fn a_run_outlives_a_source_that_dies_with_the_nodes_and_is_followed_by_other_bytes() {
    let tally = holds(seeds(24), |seed| {
        let unheard = (2500, Fault::Unheard(Target::Source(0), ms(1000)));
        let other_bytes = Fault::RestartSource { feed: 0, contradicts: true, zombie: None };
        script(seed, &[ONE_READER_TRAILS, unheard, (3000, lose(2, GONE)), (3000, other_bytes)])
    });
    assert!(tally.losses.unreported_blocks > 0);
}

/// `cargo xtask plant` runs this one.
#[test]
fn a_run_outlives_the_loss_of_its_snapshot() {
    let tally = holds(seeds(16), |seed| {
        let savers = Fault::LoseSavers([GONE, REPLACED, RETURNING[0]][seed as usize % 3], ms(5000));
        let mut scenario = script(2 * seed + 1, &[(5000, Fault::StopReading(0, ms(6000))), (6000, savers)]);
        scenario.programs[0].lengthen(160, ms(60));
        scenario
    });
    assert!(tally.losses.restarts >= 8);
}

/// `cargo xtask plant` runs this one.
#[test]
fn a_run_outlives_the_loss_of_input_that_its_snapshot_has_taken_in() {
    let tally = holds(seeds(16), |seed| {
        let faults =
            [(4000, Fault::StopReading(0, ms(6000))), (6000, Fault::LoseOldestHolders(REPLACED, ms(700)))];
        script(2 * seed + 1, &faults)
    });
    assert!(tally.losses.restarts > 0);
}

#[test]
fn a_run_outlives_a_second_loss_during_repair_and_a_third_during_the_giving_up() {
    let tally = holds(seeds(24), |seed| {
        let third = 4500 + 100 * (seed % 12);
        let faults = [(3000, lose(1, GONE)), (3900, lose(1, REPLACED)), (third, lose(2, REPLACED))];
        let leader = (third + 300, Fault::Depose);
        script(seed, &[&[ONE_READER_TRAILS, leader], &faults[..]].concat())
    });
    assert!(tally.losses.given_up >= 24);
}

#[test]
fn a_run_outlives_two_nodes_that_are_lost_in_each_step_of_a_switch() {
    let tally = holds(seeds(24), |seed| {
        let step = [Step::Requested, Step::Proposed, Step::Committed][seed as usize / 2 % 3];
        let mut scenario = script(seed, &[ONE_READER_TRAILS]);
        scenario.programs[0].switches = vec![ms(2500), ms(4000)];
        scenario.faults.push((When::Switch(step, 0), lose(2, [GONE, REPLACED][seed as usize / 6 % 2])));
        scenario
    });
    assert!(tally.losses.in_switches > 0);
}

#[test]
fn a_power_cut_that_one_node_does_not_survive_costs_no_input() {
    let tally = holds(seeds(8), |seed| {
        let restart = Fault::RestartSource { feed: 0, contradicts: false, zombie: None };
        script(
            seed,
            &[ONE_READER_TRAILS, (3000, lose(1, GONE)), (3000, Fault::PowerCut(ms(300))), (3000, restart)],
        )
    });
    assert!(tally.expulsions > 0 && tally.losses.given_up == 0);
}

#[test]
fn input_that_is_kept_only_for_dumps_stops_no_source() {
    let tally = holds(seeds(12), |seed| {
        // Between two frames, when all output has been confirmed. Even seeds have no state.
        let restart = Fault::RestartSource { feed: 0, contradicts: false, zombie: None };
        let mut scenario = script(2 * seed, &[(7500, lose(2, REPLACED)), (9000, restart)]);
        let workload = &mut scenario.programs[0];
        workload.lengthen(16, ms(1000));
        workload.keep = ms(60_000);
        scenario
    });
    assert!(tally.losses.only_kept_in_status > 0);
}

/// Two nodes are lost among drawn faults.
fn drawn(seed: u64) -> Scenario {
    let mut scenario = Scenario::draw(seed, Some(6 + seed as usize % 3));
    if seed.is_multiple_of(3) {
        scenario = scenario.with_changes();
    }
    scenario.programs.truncate(1);
    scenario.is_calm = false;
    scenario.faults.retain(|it| {
        !matches!(it.1, Fault::RollBack | Fault::ForgetHolders { .. } | Fault::ForgetNextHolders(..))
    });
    let workload = &mut scenario.programs[0];
    workload.give_up_after = (seed / 2).is_multiple_of(2).then(|| ms(2000));
    let at = workload.duration() * (20 + (seed * 37 % 70) as u32) / 100;
    let absences = [GONE, REPLACED, RETURNING[0], RETURNING[1], RETURNING[2], Absence::CutOffWithConsumers];
    scenario.faults.push((When::After(at), lose(2, absences[seed as usize / 4 % 6])));
    scenario
}

/// A successor adopts two frames and ends. They are read, and four disks are lost before the next one begins.
#[test]
fn frames_that_only_an_adoption_tells_of_are_given_up_and_get_no_other_bytes() {
    assert!(holds(100..101, drawn).losses.given_up > 0);
}

#[test]
fn a_successor_does_not_write_over_tokens_that_were_acknowledged_while_no_controller_ran() {
    let sweep = breaks_only(Promise::TwoCopies, 0..8, |seed| {
        let other_bytes = Fault::RestartSource { feed: 0, contradicts: true, zombie: None };
        script(
            seed,
            &[(2000, Fault::ControllersDown(ms(3000))), (3000, lose(2, REPLACED)), (3000, other_bytes)],
        )
    });
    open_bug("A261", || assert!(sweep.failures.is_empty()));
}

#[test]
fn frames_that_are_given_up_do_not_lengthen_the_stream() {
    let sweep = breaks_only(Promise::ExactOutput, 112..128, |seed| {
        let restart = Fault::RestartSource { feed: 0, contradicts: false, zombie: None };
        let (at, unheard) = (500 + 50 * (seed / 8), Fault::Unheard(Target::Source(0), ms(1000)));
        let mut scenario = script(seed, &[(at - 400, unheard), (at, lose(3, GONE)), (at, restart)]);
        scenario.programs[0].lengthen(12, ms(80));
        scenario
    });
    open_bug("A262", || assert!(sweep.failures.is_empty()));
}

#[test]
fn the_reference_follows_an_amended_run_through_a_loss() {
    let sweep = breaks_only(Promise::Conduct, 0..3, |case| drawn([219, 264, 465][case as usize]));
    open_bug("C263", || assert!(sweep.failures.is_empty()));
}

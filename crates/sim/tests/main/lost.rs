//! Both copies of some input are lost, and the same run goes on without it.

use std::time::Duration;

use retune_sim::scenario::{Change, Step, When};
use retune_sim::{Absence, Fault, Return, Scenario, Target};

use crate::holds;

const GONE: Absence = Absence::Crashed(Return::Never);
const REPLACED: Absence = Absence::Crashed(Return::Empty);
/// Those that come back with their blocks, after these have been given up.
const RETURNING: [Absence; 3] = [Absence::Crashed(Return::Intact), Absence::Paused, Absence::CutOff];

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn lose(count: usize, absence: Absence) -> Fault {
    Fault::LoseHolders {
        count,
        absence,
        duration: ms(if matches!(absence, Absence::Crashed(Return::Empty | Return::Stale)) {
            700
        } else {
            9000
        }),
    }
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

/// `LOST_SEEDS=1000..2000` runs others.
fn seeds(count: u64) -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var("LOST_SEEDS") else { return 0..count };
    let (first, end) = seeds.split_once("..").expect("it is a range");
    first.parse().expect("it is a number")..end.parse().expect("it is a number")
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

const OTHER_BYTES: Fault = Fault::RestartSource { feed: 0, contradicts: true, zombie: None };

/// A source and the two holders of its last blocks go, while no controller runs.
fn unheard(seed: u64, absence: Absence, more: &[(u64, Fault)]) -> Scenario {
    let faults = [(2000, Fault::ControllersDown(ms(3000))), (3000, lose(2, absence)), (3000, OTHER_BYTES)];
    script(seed, &[&[ONE_READER_TRAILS], &faults[..], more].concat())
}

/// `cargo xtask plant` runs this one.
#[test]
fn a_successor_does_not_write_over_tokens_that_were_acknowledged_while_no_controller_ran() {
    let losses = holds(seeds(24), |seed| unheard(seed, [REPLACED, GONE][seed as usize / 8 % 2], &[])).losses;
    assert!(losses.unproven_in_status > 0 && losses.withheld_after_delivery > 0);
    assert_eq!(losses.void, 0, "the readers were there to say how far they had got");
}

/// `cargo xtask plant` runs this one.
#[test]
fn the_gaps_are_given_up_and_a_reader_that_nobody_could_ask_is_told_of_the_rest() {
    let losses = holds(seeds(24), |seed| {
        let (target, duration) = (Target::Consumer(1), ms(12_000));
        let away = match seed / 8 % 2 {
            0 => Fault::Crash { target, has_power: true, disk: Return::Intact, duration },
            _ => Fault::Pause(target, duration),
        };
        let mut scenario =
            unheard(seed, REPLACED, &[(3001, away), (3001, Fault::Pause(Target::Consumer(0), duration))]);
        scenario.programs[0].readings.truncate(2);
        scenario
    })
    .losses;
    assert!(losses.unreported_blocks > 0, "no gap among the last blocks was given up");
}

/// `cargo xtask plant` runs this one. All that the leader knows of has been confirmed.
#[test]
fn a_successor_waits_its_time_although_nothing_is_known_to_be_missing() {
    let scenario = |index: u64| {
        let away = |reading| (3001, Fault::Pause(Target::Consumer(reading), ms(12_000)));
        let faults = [
            (900, Fault::ControllersDown(ms(3000))),
            (3000, lose(4, REPLACED)),
            (3000, OTHER_BYTES),
            away(0),
            away(1),
        ];
        // Even seeds have no state.
        let mut scenario = script(2 * index, &faults);
        scenario.programs[0].give_up_after = Some(ms(6000));
        scenario.programs[0].lengthen(8, ms(1000));
        scenario.programs[0].readings.truncate(2);
        scenario
    };
    let mut tallies = Vec::from_iter(seeds(16).map(|index| holds(index..index + 1, scenario)));
    // No node is taken if no block has been stored yet.
    tallies.retain(|it| it.disks_destroyed > 0);
    assert!(tallies.iter().all(|it| it.longest_takeover > ms(6000) && it.losses.unproven_in_status > 0));
    assert!(tallies.iter().any(|it| it.losses.given_up == 0 && it.losses.void > 0));
}

/// `cargo xtask plant` runs this one.
#[test]
fn a_last_frame_that_was_sent_in_part_is_not_filled_up_when_it_is_given_up() {
    let tally = holds(seeds(24), |index| {
        // The source dies in its last frame, of which it may have flushed a part. The stream ends amid that frame.
        let away = Fault::Crash {
            target: Target::Source(0),
            has_power: true,
            disk: Return::Intact,
            duration: ms(9000),
        };
        let mut scenario = script(4 * index, &[ONE_READER_TRAILS, (3450, lose(4, REPLACED)), (3450, away)]);
        let workload = &mut scenario.programs[0];
        workload.lengthen(4, ms(1000));
        for feed in &mut workload.feeds {
            (feed.tokens, feed.is_uneven) = (feed.tokens - feed.tokens / 8, true);
        }
        scenario
    });
    assert!(tally.losses.given_up > 0);
}

/// `cargo xtask plant` runs this one.
#[test]
fn frames_that_are_given_up_do_not_lengthen_the_stream() {
    let tally = holds(seeds(80), |index| {
        let seed = index + 64;
        let restart = Fault::RestartSource { feed: 0, contradicts: false, zombie: None };
        let (at, unheard) = (500 + 50 * (seed / 8 % 20), Fault::Unheard(Target::Source(0), ms(1000)));
        let mut scenario = script(seed, &[(at - 400, unheard), (at, lose(3, GONE)), (at, restart)]);
        scenario.programs[0].lengthen(12, ms(80));
        scenario
    });
    assert!(tally.losses.unreported_blocks > 0);
}

/// `cargo xtask plant` runs this one. Such tokens depend on the lost input, although all that they read is still there.
#[test]
fn tokens_from_state_that_only_lost_nodes_made_are_withheld_or_void() {
    let run = |pause| {
        holds(seeds(12), |index| {
            let away = |reading| (3001, Fault::Pause(Target::Consumer(reading), ms(pause)));
            let source = Fault::Crash {
                target: Target::Source(0),
                has_power: true,
                disk: Return::Intact,
                duration: ms(26_000),
            };
            let cut = Fault::LoseHolders { count: 3, absence: Absence::Paused, duration: ms(24_000) };
            let faults =
                [(2000, Fault::ControllersDown(ms(1500))), (3000, cut), (3000, source), away(0), away(1)];
            // These seeds have state, and give up by themselves. A second source would show how far the first had got.
            let mut drawn = (100 * index..).map(|it| script(4 * it + 1, &faults));
            let mut scenario = drawn.find(|it| it.programs[0].feeds.len() == 1).expect("seeds never run out");
            scenario.programs[0].readings.truncate(2);
            scenario
        })
        .losses
    };
    let (heard, unheard) = (run(1), run(28_000));
    assert!(heard.given_up > 0 && heard.void == 0, "{heard:?}");
    assert!(unheard.void > 0, "{unheard:?}");
}

/// Two disks that come back old look like a power cut, so no successor waits for a person.
#[test]
fn no_reader_keeps_a_replaced_value_unawares_when_two_disks_come_back_old() {
    let losses = holds(seeds(24), |seed| {
        let away = Fault::Pause(Target::Consumer(1), ms(12_000));
        let more = [(1500, Fault::Backup), (3001, away)];
        let mut scenario = unheard(seed, Absence::Crashed(Return::Stale), &more[..1 + seed as usize / 8 % 2]);
        scenario.programs[0].readings.truncate(2);
        scenario
    })
    .losses;
    assert!(losses.resumptions > 0 && losses.unproven_in_status == 0);
}

#[test]
fn no_successor_waits_after_one_lost_disk_or_a_power_cut() {
    let losses = holds(seeds(8), |seed| {
        let fault = [lose(1, REPLACED), Fault::PowerCut(ms(300))][seed as usize / 4 % 2];
        script(seed, &[(2000, Fault::ControllersDown(ms(3000))), (3000, fault), (3000, OTHER_BYTES)])
    })
    .losses;
    assert_eq!((losses.missing_in_status, losses.given_up, losses.void), (0, 0, 0));
    assert!(losses.resumptions > 0);
}

#[test]
fn the_reference_follows_a_run_whose_state_begins_again_after_a_guest_was_removed() {
    let tally = holds(seeds(8), |seed| {
        let faults =
            [(11_000, Fault::StopReading(0, ms(6000))), (12_000, Fault::LoseSavers(REPLACED, ms(700)))];
        let mut scenario = script(2 * seed + 1, &faults);
        scenario.programs[0].lengthen(160, ms(100));
        scenario.programs[0].changes =
            vec![(ms(200), Change::Add), (ms(6000), Change::RemoveGuests { discard_unread: true })];
        scenario
    });
    assert!(tally.losses.restarts > 0 && tally.guest_outputs > 0);
}

/// Two or three nodes are lost among drawn faults. In half of the seeds a source goes with them, whose last
/// acknowledgements the leader may not have heard.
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
    let count = 2 + usize::from(seed.is_multiple_of(5));
    scenario.faults.push((When::After(at), lose(count, absences[seed as usize / 4 % 6])));
    let deafness = [Fault::Unheard(Target::Source(0), ms(1500)), Fault::ControllersDown(ms(1500))];
    if let Some(&deafness) = deafness.get(seed as usize / 24 % 4) {
        scenario
            .faults
            .extend([(When::After(at.saturating_sub(ms(600))), deafness), (When::After(at), OTHER_BYTES)]);
    }
    scenario
}

#[test]
fn a_run_outlives_two_or_three_lost_nodes_among_drawn_faults() {
    assert!(holds(seeds(32), drawn).losses.given_up > 0);
}

#[test]
fn a_pause_gets_its_full_time_although_its_nodes_have_long_been_in_doubt() {
    let losses = holds(seeds(12), |seed| {
        let pause = Fault::LoseOldestHolders(Absence::Paused, ms(6000));
        let behind = (500, Fault::StopReading(0, ms(30_000)));
        let faults = [behind, (3000, lose(1, GONE)), (3000, Fault::PowerCut(ms(300))), (20_000, pause)];
        let mut scenario = script(seed, &faults);
        scenario.programs[0].give_up_after = Some(ms(8000));
        scenario
    })
    .losses;
    assert!(losses.missing_in_status > 0 && losses.given_up == 0, "{losses:?}");
}

#[test]
fn input_that_is_lost_before_its_source_reports_it_is_found_to_be_missing() {
    let tally = holds(seeds(16), |index| {
        // The stream has one frame a second, and no later block shows a gap.
        let unheard = (2900, Fault::Unheard(Target::Source(0), ms(9000)));
        let asleep = (3400, Fault::Pause(Target::Source(0), ms(8000)));
        let faults = [(2500, Fault::StopReading(0, ms(12_000))), unheard, asleep, (3500, lose(2, REPLACED))];
        let mut scenario = script(2 * index, &faults);
        scenario.programs[0].lengthen(8, ms(1000));
        scenario
    });
    assert!(tally.losses.given_up > 0);
}

#[test]
fn a_snapshot_that_is_lost_with_replaced_nodes_at_rest_is_found_to_be_missing() {
    let tally = holds(seeds(16), |seed| {
        // With no input to repair, the doubts end at once.
        let away = (0..4).map(|feed| (6000, Fault::Pause(Target::Source(feed), ms(9000))));
        script(2 * seed + 1, &Vec::from_iter(away.chain([(10_000, Fault::LoseSavers(REPLACED, ms(100)))])))
    });
    assert!(tally.losses.restarts > 0);
}

//! One program replaces another, many times over. Every output is exact on both sides of each change.

use std::time::Duration;

use retune_sim::scenario::{Change, Step, When};
use retune_sim::{Fault, Return, Scenario, Target};

use crate::holds;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A replacement every four seconds, and no other switch.
pub fn night(seed: u64, scans: u64) -> Scenario {
    let mut scenario = Scenario::without_faults(seed, Some(5), true);
    scenario.programs.truncate(1);
    let workload = &mut scenario.programs[0];
    workload.lengthen(40 * scans + 60, ms(100));
    (workload.cost, workload.tune, workload.switches) = (ms(10), false, Vec::new());
    workload.changes = (0..scans).map(|scan| (ms(1000 + 4000 * scan), Change::Replace)).collect();
    Scenario { is_calm: false, controllers: 3, ..scenario }
}

const FAULTS: [Fault; 4] = [
    Fault::Crash { target: Target::Leader, has_power: true, disk: Return::Intact, duration: ms(3000) },
    Fault::Depose,
    Fault::Crash { target: Target::Node(1), has_power: false, disk: Return::Intact, duration: ms(3000) },
    Fault::PowerCut(ms(800)),
];

#[test]
fn no_output_stalls_or_passes_its_end_while_programs_replace_each_other() {
    let tally = holds(0..16, |seed| Scenario { is_calm: true, ..night(seed, 3) });
    assert!(tally.replacements >= 30 && tally.retirements >= 16 && tally.guest_outputs > 1000, "{tally:?}");
    assert_eq!(tally.outputs_beyond_the_end, 0);
}

#[test]
fn the_promises_hold_through_a_fault_at_each_step_of_a_replacement() {
    let tally = holds(0..36, |seed| {
        let step = [Step::Requested, Step::Proposed, Step::Committed][seed as usize % 3];
        let mut scenario = night(seed, 2);
        scenario.programs[0].switches = vec![ms(2500), ms(6500)];
        Scenario { faults: vec![(When::Switch(step, 0), FAULTS[seed as usize % 4])], ..scenario }
    });
    assert!(tally.replacements >= 40 && tally.faults >= 30 && tally.elections_in_a_switch > 0, "{tally:?}");
}

/// One of each fault, once the first guests are being forgotten. Whatever restarts has only the compacted log.
fn late_faults(seed: u64, from: u64) -> Vec<(When, Fault)> {
    (0..4)
        .map(|turn| (When::After(ms(from + 5300 * turn + 371 * seed)), FAULTS[(seed + turn) as usize % 4]))
        .collect()
}

#[test]
fn the_promises_hold_under_faults_while_replaced_programs_are_forgotten() {
    let tally = holds(0..8, |seed| Scenario { faults: late_faults(seed, 58_000), ..night(seed, 20) });
    assert!(tally.forgotten_guests >= 24 && tally.faults >= 24, "{tally:?}");
}

#[test]
fn the_promises_hold_under_faults_while_guests_that_read_each_other_are_forgotten() {
    let tally = holds(0..8, |seed| {
        let mut scenario = Scenario { faults: late_faults(seed, 45_000), ..night(seed, 16) };
        let removal = Change::Remove { discard_unread: seed % 2 == 0 };
        let turns =
            [Change::Add, removal, Change::AddFailing, Change::AddBestEffort, removal, Change::Replace];
        scenario.programs[0].changes =
            (0..36).map(|turn| (ms(1000 + 1800 * turn), turns[turn as usize % 6])).collect();
        scenario
    });
    assert!(tally.forgotten_guests >= 24 && tally.failed_guests > 0 && tally.faults >= 24, "{tally:?}");
}

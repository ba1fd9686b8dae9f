//! No reader passes a committed end, and no fault has input freed that has no output.

use std::time::Duration;

use retune_sim::scenario::{Change, When};
use retune_sim::{Fault, Scenario, Target};

use crate::holds;
use crate::replacements::night;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The sources rest for 15 s, and then send all that is due. Just before that the operator asks for an end, and around
/// then the control store hangs for a while.
fn burst_during(seed: u64, change: Change) -> Scenario {
    let mut scenario = night(seed, 6);
    let workload = &mut scenario.programs[0];
    let asked = ms(17_000 - 25 * (seed % 16));
    // A horizon would hold the readers back.
    (workload.changes, workload.lead, workload.table_updates) = (vec![(asked, change)], None, Vec::new());
    let rests = (0..workload.feeds.len())
        .map(|feed| (When::After(ms(2000)), Fault::Pause(Target::Source(feed), ms(15_000))));
    let outage = (When::After(asked + ms(40 * (seed / 16))), Fault::StoreOutage(ms(1500)));
    scenario.faults = rests.chain([outage]).collect();
    scenario
}

#[test]
fn no_reader_passes_the_end_of_a_removal_that_meets_a_burst() {
    let tally = holds(0..96, |seed| burst_during(seed, Change::Remove { discard_unread: false }));
    assert!(tally.removals >= 16, "{tally:?}");
}

#[test]
fn no_reader_passes_the_end_of_a_replacement_that_meets_a_burst() {
    let tally = holds(0..96, |seed| burst_during(seed, Change::Replace));
    assert!(tally.replacements >= 16, "{tally:?}");
}

#[test]
fn a_later_guest_does_not_free_the_input_of_a_replacement_that_has_failed() {
    let tally = holds(0..48, |seed| {
        let mut scenario = night(seed, 4);
        scenario.programs[0].changes = vec![
            (ms(1000), Change::ReplaceByFailing),
            (ms(9000), Change::Add),
            (ms(17_000), Change::Replace),
        ];
        scenario
    });
    assert!(tally.failed_last_readers >= 8, "{tally:?}");
}

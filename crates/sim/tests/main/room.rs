//! What is accepted runs to its end, also on the smallest disks that are accepted.

use std::time::Duration;

use retune_sim::scenario::When;
use retune_sim::{Fault, Promise, Return, Scenario, Target, open_bug};
use retune_stages::random::LONG_MEMORY_SEEDS;

use crate::{breaks_only, holds};

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// A random program, whose sources are far quicker than its readers, on the smallest disks.
fn on_the_smallest_disks(seed: u64, frames: u64) -> Scenario {
    let mut scenario = Scenario::without_faults(seed, Some(3 + seed as usize / 2 % 6), true);
    scenario.programs.truncate(1);
    let workload = &mut scenario.programs[0];
    workload.lengthen(frames, ms(5));
    // With more sources than inputs, pages would let a first plan with long units crowd a source out.
    if workload.feeds.iter().all(|feed| feed.range.start == 0) {
        scenario.count_pages(0);
    }
    scenario.shrink_disks();
    Scenario {
        is_calm: false,
        faults: vec![(When::After(ms(0)), Fault::StopReading(0, ms(3000)))],
        ..scenario
    }
}

fn with_a_node_lost(seed: u64, frames: u64) -> Scenario {
    let mut scenario = on_the_smallest_disks(seed, frames);
    let loss =
        Fault::Crash { target: Target::Node(0), has_power: true, disk: Return::Never, duration: ms(0) };
    scenario.faults.push((When::After(ms(seed % 5 * 1000)), loss));
    scenario
}

#[test]
fn long_delays_and_firings_fit_the_smallest_disks_that_are_accepted() {
    let tally = holds(LONG_MEMORY_SEEDS..LONG_MEMORY_SEEDS + 48, |seed| on_the_smallest_disks(seed, 400));
    assert!(tally.sources_at_limit > 0);
}

#[test]
fn the_smallest_disks_still_do_when_a_node_is_lost_for_good() {
    for (first, frames) in [(0, 150), (LONG_MEMORY_SEEDS + 100, 400)] {
        let tally = holds(first..first + 36, |seed| with_a_node_lost(seed, frames));
        assert!(tally.disks_destroyed > tally.seeds / 2);
    }
}

/// Few programs fill their disks so tightly. Each meets several timings, since the stall does not come with all.
#[test]
fn the_smallest_disks_still_do_when_sources_restart() {
    let sweep = breaks_only(Promise::Progress, 0..32, |index| {
        let mut scenario = on_the_smallest_disks([10, 21, 22, 34][index as usize % 4], 150);
        for round in 0..30 {
            let restart = Fault::RestartSource { feed: round as usize, contradicts: false, zombie: None };
            scenario.faults.push((When::After(ms(500 + round * (200 + index / 4 * 25))), restart));
        }
        scenario
    });
    open_bug("C37", || assert!(sweep.failures.is_empty(), "input stopped for good"));
}

#[test]
fn input_does_not_crawl_on_the_smallest_disks() {
    let sweep = breaks_only(Promise::Progress, 0..36, |seed| with_a_node_lost(seed, 400));
    // Seed 32 ends close to the simulator's own limit, on either side of it. A minute is well short of that.
    open_bug("C36", || assert!(sweep.failures.is_empty() && sweep.tally.worst_delay < ms(60_000)));
}

/// On the very least, every update is refused.
#[test]
fn updates_of_tables_leave_room_on_disks_that_are_a_little_larger() {
    let tally = holds(0..30, |seed| {
        let scenario = with_a_node_lost(seed, 100);
        Scenario { disk_bytes: scenario.disk_bytes * 108 / 100, ..scenario }
    });
    assert!(tally.table_updates > 0);
}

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
fn on_the_smallest_disks(seed: u64) -> Scenario {
    let mut scenario = Scenario::without_faults(seed, Some(3 + seed as usize / 2 % 6), true);
    scenario.programs.truncate(1);
    let workload = &mut scenario.programs[0];
    workload.lengthen(if seed < LONG_MEMORY_SEEDS { 150 } else { 400 }, ms(5));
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

#[test]
fn long_delays_and_firings_fit_the_smallest_disks_that_are_accepted() {
    assert!(holds(LONG_MEMORY_SEEDS..LONG_MEMORY_SEEDS + 48, on_the_smallest_disks).sources_at_limit > 0);
}

#[test]
fn the_smallest_disks_still_do_when_a_node_is_lost_for_good() {
    for first in [0, LONG_MEMORY_SEEDS + 100] {
        let tally = holds(first..first + 36, |seed| {
            let mut scenario = on_the_smallest_disks(seed);
            let loss = Fault::Crash {
                target: Target::Node(0),
                has_power: true,
                disk: Return::Never,
                duration: ms(0),
            };
            scenario.faults.push((When::After(ms(seed % 5 * 1000)), loss));
            scenario
        });
        assert!(tally.disks_destroyed > tally.seeds / 2);
    }
}

/// Few programs fill their disks so tightly. Each meets several timings, since the stall does not come with all.
#[test]
fn the_smallest_disks_still_do_when_sources_restart() {
    let sweep = breaks_only(Promise::Progress, 0..32, |index| {
        let mut scenario = on_the_smallest_disks([10, 21, 22, 34][index as usize % 4]);
        for round in 0..30 {
            let restart = Fault::RestartSource { feed: round as usize, contradicts: false, zombie: None };
            scenario.faults.push((When::After(ms(500 + round * (200 + index / 4 * 25))), restart));
        }
        scenario
    });
    open_bug("C37", || assert!(sweep.failures.is_empty(), "input stopped for good"));
}

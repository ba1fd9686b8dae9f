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
    if workload.feeds.iter().all(|feed| feed.range.first().start == 0) {
        scenario.count_pages(0);
    }
    scenario.shrink_disks();
    Scenario {
        is_calm: false,
        faults: vec![(When::After(ms(0)), Fault::StopReading(0, ms(3000)))],
        ..scenario
    }
}

fn loss_of(node: usize) -> Fault {
    Fault::Crash { target: Target::Node(node), has_power: true, disk: Return::Never, duration: ms(0) }
}

fn with_a_node_lost(seed: u64, frames: u64) -> Scenario {
    let mut scenario = on_the_smallest_disks(seed, frames);
    scenario.faults.push((When::After(ms(seed % 5 * 1000)), loss_of(0)));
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

/// The limit is set for ten nodes, of which two remain. These faults follow, each so many milliseconds in.
fn with_eight_nodes_lost(seed: u64, faults: &[(u64, Fault)]) -> Scenario {
    let mut scenario = on_the_smallest_disks(0, 50);
    scenario.programs[0].period = ms(50);
    scenario.programs[0].switches.clear();
    let faults = (0..8).map(|node| (0, loss_of(node))).chain(faults.iter().copied());
    let faults = faults.map(|(at, fault)| (When::After(ms(at)), fault)).collect();
    Scenario { seed, nodes: 10, faults, trusts_sources: true, has_short_delays: true, ..scenario }
}

/// `cargo xtask plant` runs this one.
#[test]
fn blocks_that_wait_for_a_sync_leave_room_for_a_source_that_lags() {
    // Both sources pause until the loss is known. Then one sends more than a disk holds, while no disk syncs.
    let faults = [
        (300, Fault::Pause(Target::Source(0), ms(9000))),
        (300, Fault::Pause(Target::Source(1), ms(14_000))),
        (9200, Fault::StuckDisk(8, ms(3000))),
        (9200, Fault::StuckDisk(9, ms(3000))),
    ];
    let tally = holds(0..4, |seed| {
        let mut scenario = with_eight_nodes_lost(seed, &faults);
        scenario.programs[0].lengthen(80, ms(50));
        // The journal entries of so many blocks take more than the whole reserve.
        Scenario { disk_bytes: 3 * scenario.disk_bytes, ..scenario }
    });
    assert!(tally.disks_destroyed == 8 * tally.seeds && tally.blocks.refused_for_room > 0, "{tally:?}");
}

#[test]
fn blocks_that_come_before_lost_nodes_are_marked_down_leave_room_for_a_source_that_lags() {
    let faults = [
        (300, Fault::Pause(Target::Source(1), ms(5000))),
        (300, Fault::StuckDisk(8, ms(3000))),
        (300, Fault::StuckDisk(9, ms(3000))),
    ];
    let new_nodes = [(20_000, Fault::AddNode); 2];
    holds(0..1, |seed| with_eight_nodes_lost(seed, &[&faults[..], &new_nodes].concat()));
    let sweep = breaks_only(Promise::Progress, 0..2, |seed| with_eight_nodes_lost(seed, &faults));
    open_bug("C66", || assert!(sweep.failures.is_empty()));
}

fn with_restarts(mut scenario: Scenario, rounds: u64, every: u64) -> Scenario {
    for round in 0..rounds {
        let restart = Fault::RestartSource { feed: round as usize, contradicts: false, zombie: None };
        scenario.faults.push((When::After(ms(500 + round * every)), restart));
    }
    scenario
}

/// Few programs fill their disks so tightly. Each meets several timings, since the stall does not come with all.
#[test]
fn the_smallest_disks_still_do_when_sources_restart() {
    holds(0..32, |index| {
        let scenario = on_the_smallest_disks([10, 21, 22, 34][index as usize % 4], 150);
        with_restarts(scenario, 30, 200 + index / 4 * 25)
    });
}

/// Its input is kept for dumps, and must give way. `cargo xtask plant` runs this one.
#[test]
fn the_tightest_program_still_does_at_every_interval_between_restarts() {
    let restarting = |every| with_restarts(on_the_smallest_disks(34, 150), 30, every);
    let tally = holds(280..400, restarting);
    assert!(restarting(280).programs[0].keep > Duration::ZERO && tally.blocks.refused_for_room > 0);
}

/// The blocks of a paused node go to spares as well, so there are more than two copies.
#[test]
fn the_smallest_disks_still_do_when_sources_restart_beside_paused_nodes_and_a_lost_one() {
    let tally = holds(0..16, |index| {
        let mut scenario = with_a_node_lost([10, 21, 22, 34][index as usize % 4], 60);
        for round in 0..6 {
            let pause = Fault::Pause(Target::Node((round + index) as usize % scenario.nodes), ms(900));
            scenario.faults.push((When::After(ms(300 + round * 700 + index)), pause));
        }
        with_restarts(scenario, 10, 200 + index / 4 * 25)
    });
    assert!(tally.disks_destroyed > 0 && tally.surplus_freed > 0);
}

#[test]
fn the_smallest_disks_still_do_when_sources_are_declared_absent() {
    let tally = holds(0..12, |index| {
        let mut scenario = on_the_smallest_disks([10, 21, 22, 34][index as usize % 4], 100);
        for round in 0..4 {
            let feed = (round + index / 4) as usize;
            let away = Fault::SourceAway { feed, is_declared: true, contradicts: false, duration: ms(1200) };
            scenario.faults.push((When::After(ms(700 + round * 2000 + index * 7)), away));
        }
        scenario
    });
    assert!(tally.fillers > 0);
}

#[test]
fn input_does_not_crawl_on_the_smallest_disks() {
    let worst_delay = holds(0..36, |seed| with_a_node_lost(seed, 400)).worst_delay;
    assert!(worst_delay < ms(60_000), "input crawled: {worst_delay:?}");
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

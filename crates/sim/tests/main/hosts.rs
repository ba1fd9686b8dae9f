//! An acknowledgement means two hosts, also where one of them is small, slow or full. `cargo xtask plant` runs these.

use std::time::Duration;

use retune_sim::scenario::When;
use retune_sim::{Fault, Promise, Return, Scenario, Target, open_bug};
use retune_stages::random::LONG_MEMORY_SEEDS;

use crate::{breaks_only, holds};

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The last node has a host to itself. In every other seed the sources have only the right to feed.
fn on_unequal_hosts(seed: u64, nodes: usize, faults: &[(u64, Fault)]) -> Scenario {
    let mut scenario = Scenario::without_faults(seed, Some(nodes), true);
    scenario.programs.truncate(1);
    scenario.programs[0].lengthen(100, ms(80));
    let faults = faults.iter().map(|&(at, fault)| (When::After(ms(at)), fault)).collect();
    Scenario { neighbours: nodes - 1, trusts_sources: seed % 4 < 2, is_calm: false, faults, ..scenario }
}

#[test]
fn nothing_rests_on_one_host_while_the_other_is_slow_or_full() {
    holds(0..24, |seed| {
        let troubles = [
            Fault::SlowLinks(Target::Node(3), ms(4000)),
            Fault::StuckDisk(3, ms(4000)),
            Fault::FullDisk(3, ms(4000)),
        ];
        on_unequal_hosts(seed, 4, &[(1000, troubles[seed as usize % 3])])
    });
}

#[test]
fn no_more_is_admitted_than_the_smaller_host_can_hold() {
    let tally = holds(0..12, |seed| {
        let mut scenario = on_unequal_hosts(seed, 6, &[(0, Fault::StopReading(0, ms(10_000)))]);
        scenario.shrink_disks();
        scenario
    });
    assert!(tally.sources_at_limit > 0, "no source ever reached the limit");
}

#[test]
fn the_stream_goes_on_when_losses_leave_the_second_host_too_small() {
    // Hosts have six nodes and three, on small disks. The second loses two. In every other seed one returns.
    let tally = holds(LONG_MEMORY_SEEDS..LONG_MEMORY_SEEDS + 12, |seed| {
        let loss = |node, disk| Fault::Crash {
            target: Target::Node(node),
            has_power: true,
            disk,
            duration: ms(6000),
        };
        let second = if seed % 2 == 0 { Return::Never } else { Return::Intact };
        let mut scenario =
            on_unequal_hosts(seed, 9, &[(500, loss(6, Return::Never)), (2000, loss(7, second))]);
        scenario.neighbours = 6;
        scenario.programs[0].lengthen(300, ms(40));
        scenario.shrink_disks();
        // On the very smallest, a source can be refused before any fault: F302, below.
        scenario.disk_bytes += scenario.disk_bytes / 4;
        scenario
    });
    assert!(tally.commits_with_small_hosts > 0, "no host was ever too small");
}

#[test]
fn the_smallest_disks_that_suit_a_program_and_its_sources_do_so_under_its_first_plan() {
    // This program's first plan has long units.
    let sweep = breaks_only(Promise::Progress, LONG_MEMORY_SEEDS + 1..LONG_MEMORY_SEEDS + 2, |seed| {
        let mut scenario = Scenario { neighbours: 6, ..on_unequal_hosts(seed, 9, &[]) };
        scenario.shrink_disks();
        scenario
    });
    assert!(sweep.failures.iter().all(|(_, it)| it.what.contains("with so many sources")));
    open_bug("F302", || assert!(sweep.failures.is_empty()));
}

#[test]
fn a_source_that_is_replaced_while_it_renews_takes_no_acknowledgement_from_the_floor() {
    // It reaches only n0, which reaches no controller. So it asks for a better jury, and hears only of newer views.
    let tally = holds(0..12, |index| {
        let scenario = crate::copies::script(index, 4, 300, 100, &[]);
        let controllers = (0..scenario.controllers).map(Target::Controller);
        let cuts = controllers.flat_map(|it| [(Target::Source(0), it), (Target::Node(0), it)]);
        let cuts = cuts.chain((1..4).map(|node| (Target::Source(0), Target::Node(node))));
        let cuts = cuts.map(|(a, b)| (1000, Fault::CutLink(a, b, ms(30_000))));
        let successor = Fault::RestartSource { feed: 0, contradicts: true, zombie: Some(ms(1)) };
        // Most successors go back, and are refused for their other bytes.
        let successors = (0..16).map(|round| (14_000 + 700 * round, successor));
        let faults = cuts.chain(successors).map(|(at, fault)| (When::After(ms(at)), fault));
        Scenario { trusts_sources: false, neighbours: 1, faults: faults.collect(), ..scenario }
    });
    assert!(!tally.longest_takeover.is_zero(), "no source was replaced");
}

//! Which copies of input count, and which are freed.

use std::time::Duration;

use retune_compiler::Layout;
use retune_sim::scenario::When;
use retune_sim::{Fault, Return, Scenario, Successor, Target};

use crate::holds;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// One source sends a frame every `period_ms`. Faults come so many milliseconds in.
pub fn script(index: u64, nodes: usize, frames: u64, period_ms: u64, faults: &[(u64, Fault)]) -> Scenario {
    let mut drawn = (index * 500..).map(|seed| Scenario::without_faults(2 * seed, Some(nodes), true));
    let mut scenario = drawn.find(|it| it.programs[0].feeds.len() == 1).expect("seeds never run out");
    scenario.programs.truncate(1);
    let workload = &mut scenario.programs[0];
    workload.lengthen(frames, ms(period_ms));
    workload.readings.truncate(1);
    (workload.switches, workload.table_updates) = Default::default();
    let faults = faults.iter().map(|&(at, fault)| (When::After(ms(at)), fault));
    Scenario { faults: faults.collect(), is_calm: false, ..scenario }
}

/// A first plan that is drawn may leave a node out, and that node then gets no input.
pub fn on_all_nodes(mut scenario: Scenario) -> Scenario {
    scenario.programs[0].layouts = vec![Layout::Dealt];
    scenario
}

fn crash(target: Target, disk: Return, milliseconds: u64) -> Fault {
    Fault::Crash { target, has_power: true, disk, duration: ms(milliseconds) }
}

/// Input is needed until the reader is back.
fn reader_away(milliseconds: u64) -> (u64, Fault) {
    (500, crash(Target::Consumer(0), Return::Intact, milliseconds))
}

/// `cargo xtask plant` runs this one.
#[test]
fn the_first_seeds_do_not_revive_overruled_blocks_when_both_their_holders_return() {
    let cut =
        |node, milliseconds| (1000, Fault::CutLink(Target::Source(0), Target::Node(node), ms(milliseconds)));
    // The source reaches only n0, which dies. Once that is made good it reaches only n1, and both of them die.
    let faults = [
        reader_away(17_000),
        cut(1, 6000),
        cut(2, 10_000),
        cut(3, 10_000),
        (3000, crash(Target::Node(0), Return::Intact, 12_000)),
        (9000, crash(Target::Node(1), Return::Intact, 6000)),
        (9001, Fault::RestartSource { feed: 0, contradicts: true, zombie: None }),
    ];
    // Only a member can store a block while it reaches one node.
    let tally = holds(0..16, |index| Scenario { trusts_sources: true, ..script(index, 4, 40, 100, &faults) });
    assert!(tally.overruled_freed > 2 * tally.seeds, "the nodes did not return with overruled blocks");
}

/// The source flushes, and is a member, since only that can store a block while it reaches one node.
fn flushing(index: u64, faults: &[(u64, Fault)]) -> Scenario {
    let mut scenario = script(index, 3, 30, 400, faults);
    scenario.programs[0].feeds[0].is_uneven = true;
    Scenario { neighbours: 1, trusts_sources: true, has_short_delays: true, ..scenario }
}

/// `cargo xtask plant` runs this one.
#[test]
fn a_node_that_a_scan_missed_does_not_settle_a_block_that_is_overruled_in_part() {
    let tally = holds(0..48, |index| {
        let successor = if index % 2 == 0 { Successor::Source } else { Successor::Filler };
        flushing(index, &[(500, Fault::OverruleInPart(successor))])
    });
    assert!(tally.receipts_to_the_unaware >= tally.seeds / 2, "{tally:?}");
}

/// `cargo xtask plant` runs this one.
#[test]
fn a_replaced_source_does_not_count_a_relayed_block_that_is_overruled_in_part() {
    let faults = [
        (500, Fault::OverruleInPart(Successor::SourceBesideZombie)),
        (1000, Fault::SlowLinks(Target::Source(0), ms(3000))),
    ];
    let tally = holds(0..48, |index| Scenario { has_homes: true, ..flushing(index, &faults) });
    assert!(tally.receipts_to_the_unaware >= tally.seeds / 4, "{tally:?}");
}

/// `cargo xtask plant` runs this one.
#[test]
fn a_block_that_came_with_a_receipt_is_no_second_copy_before_its_sync() {
    // The source loses its credit and n1's grants are late, so the last blocks reach n1 with n0's receipts.
    // The next source finds them there unsynced.
    let faults = [
        (725, Fault::CutLink(Target::Node(1), Target::Source(0), ms(500))),
        (726, Fault::BreakConnections(Target::Source(0))),
        (800, Fault::StuckDisk(1, ms(4000))),
        (2500, Fault::RestartSource { feed: 0, contradicts: false, zombie: None }),
    ];
    let tally = holds(0..6, |index| {
        let scenario = script(index, 2, 20, 50, &faults);
        Scenario { trusts_sources: true, has_short_delays: true, ..scenario }
    });
    assert!(tally.blocks.with_receipt >= 5 * tally.seeds && !tally.longest_takeover.is_zero(), "{tally:?}");
}

/// Each of the first nodes in turn is paused for so long that its copies are restored elsewhere.
fn pauses() -> Vec<(u64, Fault)> {
    let pause = |node| (2500 + 5000 * node as u64, Fault::Pause(Target::Node(node), ms(4800)));
    (0..3).map(pause).chain([reader_away(26_000)]).collect()
}

/// `cargo xtask plant` runs this one.
#[test]
fn the_first_seeds_free_the_copies_that_returning_nodes_make_needless() {
    // The last node returns with nothing, so the copies that stand in for its own are needed.
    let emptied = (17_500, crash(Target::Node(4), Return::Empty, 3000));
    let faults = [pauses(), vec![emptied, (24_000, Fault::TrustStatus(3))]].concat();
    let tally = holds(0..12, |index| script(index, 5, 40, 50, &faults));
    assert!(tally.surplus_freed > 20 * tally.seeds && tally.disks_destroyed > 0, "{tally:?}");
}

/// `cargo xtask plant` runs this one.
#[test]
fn the_first_seeds_free_no_copy_in_favour_of_one_that_has_rotted() {
    // The blocks have three copies when n0 returns, and any of them may rot until one is freed.
    let rot = (0..40).map(|step| (7000 + 30 * step, Fault::FlipBits(step as usize)));
    let faults: Vec<_> = rot.chain([pauses()[0], reader_away(14_000)]).collect();
    let tally = holds(0..12, |index| script(index, 4, 40, 50, &faults));
    assert!(tally.surplus_freed > 0 && tally.failed_reads.input > 0, "{tally:?}");
}

/// `cargo xtask plant` runs this one.
#[test]
fn no_copy_is_freed_in_favour_of_a_rotten_one_that_is_slow_to_read() {
    // n0 returns with third copies that have rotted. No read ends meanwhile, so it is asked to keep them before it knows.
    let rot = std::iter::repeat_n((7000, Fault::FlipBits(0)), 20);
    let faults: Vec<_> =
        rot.chain([pauses()[0], (7000, Fault::StuckReads(0, ms(5000))), reader_away(14_000)]).collect();
    let tally = holds(0..6, |index| on_all_nodes(script(index, 4, 40, 50, &faults)));
    assert!(tally.releases_beside_rot > 5 * tally.seeds, "{tally:?}");
}

#[test]
fn copies_are_freed_safely_behind_a_backlog_under_drawn_faults() {
    let tally = holds(0..120, |index| {
        let mut drawn = (index * 500..).map(|seed| Scenario::draw(seed, Some(4 + index as usize % 3)));
        let mut scenario =
            drawn.find(|it| !it.is_calm && it.programs.len() == 1).expect("seeds never run out");
        // The drawn faults strike while copies are being freed, and then `status` is taken at its word.
        for (when, _) in &mut scenario.faults {
            if let When::After(delay) = when {
                *delay += ms(6500);
            }
        }
        let readers = (0..3).map(|it| (500, crash(Target::Consumer(it), Return::Intact, 20_000)));
        let more = readers.chain([(2000, pauses()[0].1), (16_000, Fault::TrustStatus(1))]);
        scenario.faults.extend(more.map(|(at, fault)| (When::After(ms(at)), fault)));
        scenario
    });
    assert!(tally.surplus_freed > 5 * tally.seeds && tally.disks_destroyed > tally.seeds / 2, "{tally:?}");
}

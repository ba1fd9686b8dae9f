//! A machine dies with its nodes and its clients. Standbys take over from its sources, and no operator helps them.

use std::time::Duration;

use retune_sim::scenario::When;
use retune_sim::{Fault, Outage, Return, Scenario, Tally, Target, open_bug};

use crate::control::steady_stream;
use crate::holds;

const RESTART_SOURCE: Fault = Fault::RestartSource { feed: 0, contradicts: true, zombie: None };

fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

fn lose(of: Target, outage: Outage, lasting: Option<f64>) -> Fault {
    Fault::LoseMachine { of, outage, duration: lasting.map(seconds) }
}

fn crash(node: usize, has_power: bool, lasting: f64) -> Fault {
    Fault::Crash { target: Target::Node(node), has_power, disk: Return::Intact, duration: seconds(lasting) }
}

/// Has `nodes` with `neighbours` on each machine, and faults that come so many seconds in. In every other seed the
/// sources have only the right to feed.
fn script(seed: u64, (nodes, neighbours): (usize, usize), faults: &[(f64, Fault)]) -> Scenario {
    let faults = Vec::from_iter(faults.iter().map(|&(at, fault)| (When::After(seconds(at)), fault)));
    Scenario { neighbours, trusts_sources: seed.is_multiple_of(2), ..steady_stream(seed, nodes, &faults) }
}

/// Runs so many seeds of a script.
fn run(layout: (usize, usize), seeds: u64, faults: &[(f64, Fault)]) -> Tally {
    holds(0..seeds, |seed| script(seed, layout, faults))
}

/// The same, for faults that take a machine away in every seed.
fn survives(layout: (usize, usize), seeds: u64, faults: &[(f64, Fault)]) -> Tally {
    let tally = run(layout, seeds, faults);
    assert!(tally.machines_lost >= seeds && tally.forgets == 0);
    tally
}

#[test]
fn a_standby_takes_over_within_a_second_of_the_death_of_its_machine() {
    every_takeover_is_within_a_second(&[(6, 2), (9, 3), (12, 4)], false);
}

#[test]
fn a_standby_takes_over_within_a_second_although_the_home_has_died_too() {
    every_takeover_is_within_a_second(&[(5, 1), (6, 2)], true);
}

fn every_takeover_is_within_a_second(layouts: &[(usize, usize)], has_homes: bool) {
    for &layout in layouts {
        for outage in [Outage::Crash, Outage::PowerLoss] {
            let faults = [(2.0, lose(Target::Source(0), outage, None))];
            for (seed, has_short_delays) in (0..6).flat_map(|seed| [(seed, true), (seed, false)]) {
                let tally = holds(seed..seed + 1, |seed| Scenario {
                    has_short_delays,
                    has_homes,
                    ..script(seed, layout, &faults)
                });
                assert!(tally.machines_lost == 1 && tally.forgets == 0);
                let took = if has_short_delays { tally.longest_takeover } else { tally.longest_net_takeover };
                assert!(!took.is_zero() && took < seconds(1.0), "{layout:?}, {outage:?}: it took {took:?}");
            }
        }
    }
}

#[test]
fn the_last_of_two_machines_goes_on_alone() {
    for outage in [Outage::Crash, Outage::PowerLoss] {
        let took = survives((4, 2), 8, &[(2.0, lose(Target::Source(0), outage, None))]).longest_takeover;
        assert!(!took.is_zero() && took < seconds(5.0), "{outage:?}: the standby waited {took:?}");
    }
}

#[test]
fn a_second_machine_may_die_once_the_blocks_of_the_first_have_been_copied() {
    let faults = [
        (0.5, Fault::StopReading(0, seconds(14.0))),
        (2.0, lose(Target::Node(0), Outage::Crash, None)),
        (12.0, lose(Target::Node(2), Outage::Crash, None)),
        (12.01, RESTART_SOURCE),
    ];
    survives((6, 2), 8, &faults);
}

#[test]
fn a_source_that_is_cut_off_with_its_machine_has_nothing_acknowledged_there() {
    for layout in [(4, 2), (6, 2), (6, 3)] {
        let cut = lose(Target::Source(0), Outage::CutOff, Some(15.0));
        let took = survives(layout, 8, &[(2.0, cut)]).longest_takeover;

        assert!(took < seconds(14.0), "the standby waited {took:?} for the machine");
    }
}

/// Returns how long a standby waits when the first of two machines goes away, after `trouble` of the other.
fn wait_after(trouble: &[(f64, Fault)]) -> Duration {
    let then = [(6.9, lose(Target::Node(0), Outage::Crash, Some(15.0))), (6.91, RESTART_SOURCE)];
    survives((4, 2), 8, &[trouble, &then].concat()).longest_takeover
}

#[test]
fn a_standby_waits_for_a_machine_that_has_acknowledged_blocks_alone() {
    let took = wait_after(&[(1.0, lose(Target::Node(2), Outage::CutOff, Some(6.0)))]);
    assert!(took > seconds(14.0), "no standby had to wait");
}

#[test]
fn a_machine_acknowledges_nothing_alone_while_the_other_is_full() {
    let took = wait_after(&[2, 3].map(|node| (1.0, Fault::FullDisk(node, seconds(6.0)))));
    assert!(took < seconds(14.0), "a standby waited {took:?} for the machine");
}

/// The observer takes each host away in thought. Odd seeds have state, and so snapshots.
#[test]
fn input_tables_and_snapshots_wait_for_a_second_host_that_is_slow_or_full() {
    let troubles =
        [Fault::StuckDisk, Fault::FullDisk, |node, time| Fault::SlowLinks(Target::Node(node), time)];
    for (nodes, neighbours) in [(4, 2), (4, 3), (6, 2)] {
        for trouble in troubles {
            holds(0..6, |seed| {
                let mut scenario = Scenario::without_faults(seed, Some(nodes), true);
                scenario.programs.truncate(1);
                scenario.programs[0].lengthen(100, seconds(0.1));
                let begins = When::After(seconds((seed / 2) as f64));
                let faults = (neighbours..nodes).map(|node| (begins, trouble(node, seconds(5.0)))).collect();
                Scenario { neighbours, is_calm: false, faults, ..scenario }
            });
        }
    }
}

#[test]
fn a_node_may_move_to_the_machine_that_has_the_other_copies_of_its_blocks() {
    for dies_at in [3.2, 3.6, 8.0] {
        let faults = [
            (0.5, Fault::StopReading(0, seconds(10.0))),
            (3.0, Fault::MoveNode { node: 2, machine: 0 }),
            (dies_at, lose(Target::Node(0), Outage::Crash, (dies_at < 8.0).then_some(8.0))),
            (dies_at + 0.01, RESTART_SOURCE),
        ];
        survives((6, 2), 6, &faults);
    }
}

/// Node 0 is away for 25 s from the first second, and node 1 restarts as it goes. Returns how long a source has to
/// wait that restarts so many seconds in.
fn wait_beside_a_restart(has_power: bool, source_restarts_at: f64) -> Duration {
    let faults =
        [(1.0, crash(0, true, 25.0)), (1.0, crash(1, has_power, 0.2)), (source_restarts_at, RESTART_SOURCE)];
    run((6, 1), 8, &faults).longest_takeover
}

#[test]
fn a_source_goes_on_beside_a_dead_node_although_the_process_of_another_has_restarted() {
    let took = wait_beside_a_restart(true, 1.0);
    assert!(took < seconds(5.0), "a source waited {took:?}");
}

#[test]
fn a_source_goes_on_beside_a_dead_node_once_all_that_came_before_a_reboot_has_been_read() {
    let took = wait_beside_a_restart(false, 10.0);
    assert!(took < seconds(5.0), "a source waited {took:?}");
}

#[test]
fn a_source_goes_on_beside_a_dead_node_although_it_went_down_in_a_reboot() {
    let took = wait_beside_a_restart(false, 1.0);
    open_bug("C34", || assert!(took < seconds(5.0), "a source waited {took:?}"));
}

#[test]
fn a_damaged_block_is_passed_over_if_the_only_dead_node_shares_its_machine() {
    // Only node 1 can store anything, so its new blocks are not acknowledged, and only such blocks can rot.
    let mut faults = Vec::from_iter((2..6).map(|node| (1.0, Fault::FullDisk(node, seconds(0.9)))));
    faults.extend([(1.0, crash(0, true, 60.0)), (1.7, crash(1, true, 0.2))]);
    // So many that none is missed among the older blocks, which wait on the disk for a memo.
    faults.extend([(1.71, Fault::FlipBits(1)); 100]);
    // The new source starts once node 1 is back, or it would do without the whole machine. The old one mends nothing.
    faults.extend([(1.72, Fault::Pause(Target::Source(0), seconds(1.0))), (2.5, RESTART_SOURCE)]);
    // It takes ten seconds of failed reads before a block counts as damaged.
    let took = run((6, 2), 8, &faults).longest_takeover;
    assert!((seconds(10.0)..seconds(40.0)).contains(&took), "the slowest source waited {took:?}");
}

#[test]
fn machines_may_fail_beside_any_other_faults() {
    let drawn = (0..).map(|seed| Scenario::draw(seed, Some([4, 5, 6, 9][seed as usize / 2 % 4])));
    let scenarios =
        Vec::from_iter(drawn.filter(|it| !it.is_calm).take(60).map(Scenario::with_machine_faults));
    let tally = holds(0..60, |index| scenarios[index as usize].clone());
    assert!(tally.machines_lost > tally.seeds / 2);
}

/// The simulator wipes every disk of the machine as soon as the drain returns.
#[test]
fn a_whole_machine_is_drained_behind_a_backlog_even_through_a_change_of_leader() {
    let faults = [(0.5, Fault::StopReading(0, seconds(20.0))), (5.0, Fault::DrainMachine(1, seconds(20.0)))];
    for deposed_at in [None, Some(5.05), Some(5.5)] {
        let faults = Vec::from_iter(faults.into_iter().chain(deposed_at.map(|at| (at, Fault::Depose))));
        // Even seeds have no state. With state, a drain may be refused because it would stall a reader.
        let stateless =
            |seed: u64| Scenario { trusts_sources: seed < 2, ..script(2 * seed, (9, 3), &faults) };
        assert_eq!(holds(0..4, stateless).drains, 12);
        let drained = [1, 3, 5, 7].map(|seed| {
            let Tally { drains, refusals, .. } = holds(seed..seed + 1, |seed| script(seed, (9, 3), &faults));
            let would_stall = matches!(&refusals[..], [why] if why.contains("would stall until the state"));
            assert!(drains == 3 || would_stall, "seed {seed} drained {drains} nodes: {refusals:?}");
            drains
        });
        assert!(drained.contains(&3), "every drain was refused");
    }
}

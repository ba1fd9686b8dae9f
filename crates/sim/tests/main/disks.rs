//! A bad disk is a failed node. These faults never heal, or only after the stream has had to go on without the disk.

use std::collections::BTreeSet;
use std::time::Duration;

use retune_protocol::node::ReadError;
use retune_sim::scenario::When;
use retune_sim::{Defect, Fault, Return, Scenario, Tally, Target};

use crate::holds;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// One program that runs for so many seconds, and these faults, each so many milliseconds in.
fn script(seed: u64, nodes: usize, seconds: u64, faults: &[(u64, Fault)]) -> Scenario {
    let mut scenario = Scenario::without_faults(seed, Some(nodes), true);
    scenario.programs.truncate(1);
    let workload = &mut scenario.programs[0];
    workload.lengthen(10 * seconds, ms(100));
    workload.switches.clear();
    let faults = faults.iter().map(|&(at, fault)| (When::After(ms(at)), fault)).collect();
    Scenario { is_calm: false, faults, ..scenario }
}

fn marked_down(tally: &Tally) -> Vec<&str> {
    tally.marked_down.iter().map(String::as_str).collect()
}

/// The backlog does not fit in memory, so it has to be read back.
fn with_backlog(mut scenario: Scenario) -> Scenario {
    scenario.limit_memory(12);
    scenario
}

#[test]
fn output_and_table_updates_go_on_beside_a_disk_that_is_bad_for_good() {
    for defect in Defect::ALL {
        let tally = holds(0..9, |seed| {
            let mut scenario = script(seed, 3 + seed as usize % 3, 30, &[(2000, Fault::BadDisk(0, defect))]);
            let workload = &mut scenario.programs[0];
            if workload.lead.is_some() {
                workload.table_updates = vec![ms(2500), ms(15_000)];
            }
            scenario
        });
        assert!(tally.bad_disks >= 8 && tally.table_updates > 0, "{defect:?}");
        assert_eq!(marked_down(&tally), ["n0"], "{defect:?}");
        assert!(tally.worst_delay < ms(12_000), "{defect:?}: output was {:?} late", tally.worst_delay);
    }
}

#[test]
fn a_backlog_is_worked_off_beside_a_disk_that_cannot_be_read() {
    for defect in [Defect::Dead, Defect::Hung, Defect::StuckReads, Defect::Garbled] {
        let tally = holds(0..12, |seed| {
            let away = (0..3).map(|reading| (60, Fault::StopReading(reading, ms(20_000))));
            let faults = Vec::from_iter(away.chain([(19_000, Fault::BadDisk(0, defect))]));
            with_backlog(script(seed, 2 + seed as usize % 3, 15, &faults))
        });
        assert!(tally.bad_disks >= 10, "{defect:?}");
        assert!(tally.worst_delay < ms(35_000), "{defect:?}: output was {:?} late", tally.worst_delay);
    }
}

#[test]
fn the_copies_on_a_dead_disk_are_restored_although_nobody_reads_or_writes() {
    for defect in [Defect::Dead, Defect::Hung, Defect::Garbled] {
        let tally = holds(0..8, |seed| {
            let away = (0..3).map(|reading| (60, Fault::StopReading(reading, ms(30_000))));
            let faults = [(8000, Fault::BadDisk(0, defect)), (20_000, Fault::TrustStatus(1))];
            script(seed, 4, 5, &Vec::from_iter(away.chain(faults)))
        });
        assert_eq!((tally.bad_disks, tally.disks_destroyed), (8, 8), "{defect:?}");
    }
}

/// The simulator destroys a disk only if nothing is lost with it. So each must have become dispensable in time.
fn assert_repaired_between(nodes: usize, others: &[(u64, Fault)], losses: &[(u64, usize, Return)]) {
    let away = (0..3).map(|reading| (500, Fault::StopReading(reading, ms(14_000))));
    let crashes = losses.iter().map(|&(at, node, disk)| {
        (at, Fault::Crash { target: Target::Node(node), has_power: true, disk, duration: ms(500) })
    });
    let faults = Vec::from_iter(away.chain(others.iter().copied()).chain(crashes));
    let tally = holds(0..16, |seed| script(seed, nodes, 16, &faults));
    assert_eq!(tally.disks_destroyed, tally.seeds * losses.len() as u64);
}

/// The times of `scenarios/short/old-disks.toml`, which waits for a slow machine.
#[test]
fn another_disk_may_be_lost_five_seconds_after_one_that_came_back_old_or_empty() {
    let losses = [(2000, 0, Return::Stale), (7000, 1, Return::Empty), (12_000, 2, Return::Empty)];
    assert_repaired_between(4, &[(1000, Fault::Backup)], &losses);
}

/// Likewise for `privileged-full-second-node.toml`.
#[test]
fn another_node_may_be_lost_ten_seconds_after_one_that_died_beside_full_disks() {
    let full = [1, 2].map(|node| (3000, Fault::FullDisk(node, ms(11_200))));
    assert_repaired_between(5, &full, &[(4000, 0, Return::Never), (14_000, 3, Return::Empty)]);
}

#[test]
fn the_last_copies_are_read_from_disks_that_are_down_for_being_full() {
    // Two at once, so that some blocks and snapshots are on no other node.
    let tally = holds(0..24, |seed| {
        let away = (0..3).map(|reading| (3000, Fault::StopReading(reading, ms(20_000))));
        let faults = [0, 1].map(|node| (5000, Fault::BadDisk(node, Defect::Full)));
        script(seed, 4, 15, &Vec::from_iter(away.chain(faults)))
    });
    assert_eq!(marked_down(&tally), ["n0", "n1"]);
}

#[test]
fn a_source_restarts_beside_two_disks_that_are_down_for_being_full() {
    let tally = holds(0..12, |seed| {
        let away = (0..3).map(|reading| (3000, Fault::StopReading(reading, ms(20_000))));
        let full = [0, 1].map(|node| (5000, Fault::BadDisk(node, Defect::Full)));
        let restart = (15_000, Fault::RestartSource { feed: 0, contradicts: true, zombie: None });
        script(seed, 4, 20, &Vec::from_iter(away.chain(full).chain([restart])))
    });
    assert_eq!((marked_down(&tally), tally.forgets), (vec!["n0", "n1"], 0));
}

#[test]
fn a_source_adopts_blocks_whose_syncs_never_end() {
    // The blocks are only in the queues of two hung disks, neither of which a survey can spare.
    let tally = holds(0..12, |seed| {
        let stuck = [0, 1].map(|node| (2000, Fault::BadDisk(node, Defect::StuckSyncs)));
        let restart = (2150, Fault::RestartSource { feed: 0, contradicts: false, zombie: None });
        script(seed, 4, 5, &Vec::from_iter(stuck.into_iter().chain([restart])))
    });
    assert_eq!(tally.bad_disks, 24);
}

#[test]
fn a_disk_that_works_again_returns_to_service() {
    let spell = ms(12_000);
    let reads = Fault::FailingReads { node: Some(0), error: ReadError::Io, duration: spell };
    for fault in [Fault::FullDisk(0, spell), Fault::StuckDisk(0, spell), Fault::StuckReads(0, spell), reads] {
        // The stream can only end if the first node is back by the time that another is gone for good.
        let gone =
            Fault::Crash { target: Target::Node(1), has_power: true, disk: Return::Never, duration: spell };
        let tally = holds(0..8, |seed| script(seed, 3, 30, &[(1000, fault), (22_000, gone)]));
        assert_eq!(marked_down(&tally), ["n0", "n1"], "{fault:?}");
    }
}

#[test]
fn slow_disks_and_trouble_that_all_disks_share_take_nobody_out() {
    let slow = Vec::from_iter((0..5).map(|turn| (1000 + 5100 * turn, Fault::StuckDisk(0, ms(5000)))));
    let all = |fault: fn(usize, Duration) -> Fault, count| {
        Vec::from_iter((0..count).map(|it| (1000, fault(it, ms(20_000)))))
    };
    for faults in [slow, all(Fault::StuckDisk, 5), all(Fault::FullDisk, 5), all(Fault::StuckReads, 4)] {
        let tally = holds(0..6, |seed| script(seed, 5, 30, &faults));
        assert_eq!(tally.marked_down, BTreeSet::new(), "{faults:?}");
    }
}

#[test]
fn rot_is_found_and_mended_before_the_other_copy_is_lost() {
    // A disk is emptied only if it has no last copy.
    let tally = holds(0..16, |seed| {
        let away = (0..3).map(|reading| (60, Fault::StopReading(reading, ms(70_000))));
        let empty =
            Fault::Crash { target: Target::Node(1), has_power: true, disk: Return::Empty, duration: ms(100) };
        script(seed, 2, 5, &Vec::from_iter(away.chain([(8000, Fault::FlipBits(0)), (60_000, empty)])))
    });
    assert_eq!(tally.disks_destroyed, 16);
}

fn drawn_beside(seed: u64, defects: &[Defect]) -> Scenario {
    let mut scenario = Scenario::draw(seed, Some(4 + seed as usize % 3));
    let fault = Fault::BadDisk(seed as usize / 7, defects[seed as usize % defects.len()]);
    scenario.faults.push((When::After(ms(seed * 997 % 3000)), fault));
    Scenario { is_calm: false, ..scenario }
}

#[test]
fn drawn_faults_beside_a_disk_that_is_bad_for_good() {
    assert!(holds(0..84, |seed| drawn_beside(seed, &Defect::ALL)).bad_disks > 40);
}

#[test]
fn drawn_faults_beside_a_disk_that_takes_no_writes() {
    let defects = [Defect::Full, Defect::FailingSyncs, Defect::StuckSyncs, Defect::Dead, Defect::Hung];
    assert!(holds(0..80, |seed| drawn_beside(seed, &defects)).bad_disks > 40);
}

#[test]
fn drawn_faults_beside_a_disk_that_takes_writes_and_cannot_be_read() {
    assert!(holds(0..40, |seed| drawn_beside(seed, &[Defect::StuckReads, Defect::Garbled])).bad_disks > 10);
}

#[test]
fn a_node_is_drained_and_emptied_while_another_disk_goes_bad() {
    let tally = holds(0..21, |seed| {
        let away = (0..3).map(|reading| (60, Fault::StopReading(reading, ms(25_000))));
        let bad = (3000, Fault::BadDisk(0, Defect::ALL[seed as usize % 7]));
        let drain = ([2990, 3010, 3500][seed as usize / 7], Fault::Drain(1, ms(20_000)));
        script(seed, 4, 8, &Vec::from_iter(away.chain([bad, drain])))
    });
    assert!(tally.bad_disks > 10 && tally.disks_destroyed > 10, "{tally:?}");
}

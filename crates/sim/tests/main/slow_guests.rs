//! A host never waits for a best-effort guest, however slow that is. One that keeps up is left alone.

use std::time::Duration;

use retune_compiler::Layout;
use retune_sim::scenario::{Change, When};
use retune_sim::{Fault, Promise, Return, Scenario, Sweep, Target, open_bug};

use crate::switches::steady;
use crate::{breaks_only, holds};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Four nodes get a frame every 100 ms for a minute, which is far more than their disks hold. The host takes 70% of
/// one node, and the guests together take `cost` for each frame.
fn joined(index: u64, guests: u64, cost: Duration) -> Scenario {
    let mut scenario = steady(index, 4, |_| true, 60, ms(100));
    let workload = &mut scenario.programs[0];
    (workload.layouts, workload.switches) = (vec![Layout::Dealt], vec![ms(500)]);
    workload.changes = (1..=guests).map(|turn| (ms(4000 * turn), Change::AddBestEffort)).collect();
    workload.hidden_guest_cost = cost;
    scenario.count_pages(60);
    scenario
}

#[test]
fn a_host_never_waits_for_a_slow_best_effort_guest() {
    // The tasks are short, long, or as good as endless.
    let costs = [ms(500), ms(3000), ms(40_000)];
    let tally = holds(0..24, |index| joined(index, 1, costs[index as usize % 3]));
    assert!(tally.evictions >= 4 && tally.guests >= tally.evictions + 4, "{tally:?}");
}

#[test]
fn a_host_never_waits_for_guests_of_slow_guests() {
    let tally = holds(0..16, |index| joined(index, 3, ms(3000)));
    assert!(tally.joint_evictions >= 2, "{tally:?}");
}

#[test]
fn a_best_effort_guest_that_keeps_up_is_not_evicted_even_if_its_reader_stops() {
    let tally = holds(0..16, |index| {
        let faults = vec![(When::After(ms(10_000)), Fault::StopReading(1, ms(40_000)))];
        Scenario { faults, ..joined(index, 1, ms(20)) }
    });
    assert!(tally.guests >= 8 && tally.missed > 0 && tally.evictions == 0, "{tally:?}");
}

#[test]
fn a_slow_guest_is_evicted_in_the_end_however_large_the_disks() {
    let tally = holds(0..12, |index| {
        let mut scenario = Scenario { disk_bytes: 1 << 30, ..joined(index, 1, ms(40_000)) };
        scenario.programs[0].lengthen(400, ms(450));
        scenario
    });
    assert!(tally.evictions >= 2, "{tally:?}");
}

#[test]
fn slow_guests_are_evicted_through_changes_of_leader_and_crashes() {
    let crash = |target| Fault::Crash { target, has_power: true, disk: Return::Intact, duration: ms(3000) };
    let faults = [crash(Target::Leader), Fault::Depose, crash(Target::Node(1)), Fault::PowerCut(ms(800))];
    let tally = holds(0..24, |index| {
        let times = (0..8).map(|turn| When::After(ms(9000 + 4000 * turn + 150 * index)));
        let faults = times.map(|when| (when, faults[index as usize % 4])).collect();
        Scenario { faults, is_calm: false, controllers: 3, ..joined(index, 1, ms(3000)) }
    });
    assert!(tally.evictions >= 4, "{tally:?}");
}

#[test]
fn a_slow_guest_is_not_evicted_while_a_reader_relies_on_it() {
    // Only the dearer guests hold a snapshot up for long enough to be evicted otherwise.
    let Sweep { tally, failures } = breaks_only(Promise::Progress, 0..32, |index| {
        let cost = [ms(300), ms(1500)][index as usize / 16];
        let mut scenario = Scenario { is_calm: false, ..joined(index % 16, 1, cost) };
        scenario.programs[0].changes.push((ms(6000), Change::Add));
        scenario
    });
    assert!(tally.guests >= 16 && tally.worst_delay > ms(10_000), "{tally:?}");
    assert!(failures.iter().all(|&(seed, _)| seed == 24), "a promise was broken");
    open_bug("F590", || assert!(failures.is_empty()));
}

#[test]
fn a_node_survives_the_removal_of_a_guest_whose_long_task_is_running() {
    // Removals are drawn. In some other programs a guest stays, and cannot finish within the run's time.
    let tally = holds(12..20, |index| {
        let mut scenario = Scenario { is_calm: false, ..joined(index, 0, ms(8000)) };
        let additions = [4000, 4200].map(|at| (ms(at), Change::Add));
        // With no output left, input would be kept for a guest, and these disks cannot hold it all.
        let removals = (0..16).map(|turn: u64| (ms(9000 + 200 * turn), Change::RemoveSparingHost));
        scenario.programs[0].lengthen(200, ms(100));
        scenario.programs[0].changes = additions.into_iter().chain(removals).collect();
        scenario
    });
    assert!(tally.removals >= 8, "{tally:?}");
}

#[test]
fn every_program_ends_once_all_its_guests_with_long_tasks_are_removed() {
    let tally = holds(0..96, |index| {
        let mut scenario = Scenario { is_calm: false, ..joined(index, 0, ms(8000)) };
        scenario.programs[0].lengthen(200, ms(100));
        scenario.programs[0].changes = vec![
            (ms(4000), Change::Add),
            (ms(4200), Change::Add),
            (ms(9000), Change::RemoveGuests { discard_unread: true }),
        ];
        scenario
    });
    assert!(tally.guests >= tally.seeds && tally.removals >= tally.guests, "{tally:?}");
}

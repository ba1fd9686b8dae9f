//! A source's successors find its handover note, although no controller was there when it was left.

use std::time::Duration;

use retune_protocol::node::ReadError;
use retune_sim::scenario::When;
use retune_sim::{Fault, Return, Scenario, Target};

use crate::heads::script;
use crate::holds;
use crate::replacements::night;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

#[test]
fn a_handover_note_outlives_its_source_the_controllers_and_a_power_cut() {
    let tally = holds(0..16, |seed| {
        let restart = Fault::RestartSource { feed: 0, contradicts: false, zombie: None };
        let cut = ms(3500 + 20 * seed);
        let faults =
            [(ms(2000), Fault::ControllersDown(ms(3000))), (cut, Fault::PowerCut(ms(800))), (cut, restart)];
        let faults = faults.map(|(at, fault)| (When::After(at), fault)).into();
        Scenario { has_handovers: true, faults, ..night(seed, 0) }
    });
    assert!(tally.handovers_found >= 16, "{tally:?}");
}

#[test]
fn a_scan_waits_for_a_note_that_no_node_can_read_for_a_while() {
    let tally = holds(0..4, |seed| {
        let failing = Fault::FailingReads { node: None, error: ReadError::Io, duration: ms(4000) };
        let restart = Fault::RestartSource { feed: 0, contradicts: false, zombie: None };
        let faults = [failing, Fault::PowerCut(ms(300)), restart].map(|fault| (When::After(ms(2000)), fault));
        Scenario { has_handovers: true, faults: faults.into(), ..night(seed, 0) }
    });
    assert!(tally.handovers_found >= 4, "{tally:?}");
}

#[test]
fn handover_notes_are_found_under_drawn_faults() {
    // The least disks have room for nothing but input.
    let drawn = (0..).map(|seed| Scenario::draw(seed, None)).filter(|it| !it.has_least_disks);
    let scenarios = Vec::from_iter(drawn.take(24));
    let tally = holds(0..24, |index| Scenario { has_handovers: true, ..scenarios[index as usize].clone() });
    assert!(tally.handovers_found > 0, "{tally:?}");
}

#[test]
fn a_note_outlives_the_disks_of_all_the_nodes_that_its_source_sent_it_to() {
    let tally = holds(0..8, |seed| {
        let away =
            Fault::SourceAway { feed: 0, is_declared: false, contradicts: false, duration: ms(30_000) };
        let lose = |node: u64| {
            let target = Target::Node(node as usize);
            (
                3000 + 5000 * node,
                Fault::Crash { target, has_power: true, disk: Return::Empty, duration: ms(300) },
            )
        };
        let faults = [(2000, away)].into_iter().chain((0..5).map(lose));
        let faults = faults.map(|(at, fault)| (When::After(ms(at)), fault)).collect();
        Scenario { has_handovers: true, faults, ..night(seed, 0) }
    });
    assert!(tally.handovers_found >= 8, "{tally:?}");
}

#[test]
fn a_source_that_takes_the_turn_finds_the_note() {
    let moves = [1000, 1500, 2000].map(|at| (at, Fault::MoveSlice { feed: 0, ahead: None }));
    let tally = holds(0..8, |index| Scenario { has_handovers: true, ..script(index, &moves) });
    assert!(tally.turns_taken == 24 && tally.handovers_found >= 24, "{tally:?}");
}

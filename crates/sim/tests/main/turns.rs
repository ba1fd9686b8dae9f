//! A slice moves between running sources with no stall, and a fault at any step of that breaks no promise.
//!
//! Each successor sends other bytes than all before it, so a frame that two of them wrote would show.

use std::time::Duration;

use retune_sim::scenario::When;
use retune_sim::{Fault, Outage, Return, Scenario, Tally, Target};

use crate::heads::script;
use crate::holds;

const MOVE: Fault = Fault::MoveSlice { feed: 0, ahead: None };
/// The old sender then has a second of work left.
const DISTANT_MOVE: Fault = Fault::MoveSlice { feed: 0, ahead: Some(20) };
const OLD: Target = Target::Predecessor(0);
const NEW: Target = Target::Source(0);

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn crash(target: Target) -> Fault {
    Fault::Crash { target, has_power: false, disk: Return::Intact, duration: ms(600) }
}

/// The first source moves six times, and others in between.
fn many_moves() -> Vec<(u64, Fault)> {
    let ahead = |step: u64| step.is_multiple_of(3).then_some(2);
    (0..12)
        .map(|step| (1000 + 200 * step, Fault::MoveSlice { feed: step as usize % 2, ahead: ahead(step) }))
        .collect()
}

#[test]
fn moves_delay_no_output_and_copy_no_block() {
    let [still, moving] = [Vec::new(), many_moves()].map(|moves| holds(0..12, |index| script(index, &moves)));
    assert!(moving.turns_taken == 144 && moving.turns_drained == 144, "{moving:?}");
    assert!(moving.longest_takeover.is_zero() && moving.juries_renewed == 0, "a source scanned the nodes");
    assert!(moving.worst_delay < still.worst_delay + moving.longest_move, "{moving:?}");
    assert!(moving.longest_move < ms(500), "{moving:?}");
    assert_eq!((moving.blocks.repaired, moving.surplus_freed), (0, 0));
}

#[test]
fn a_backlog_stays_at_its_homes_through_moves() {
    let faults = [vec![(200, Fault::StopReading(0, ms(6000)))], many_moves()[..6].into()].concat();
    let Tally { blocks, surplus_freed, turns_drained, .. } = holds(0..8, |index| script(index, &faults));
    assert_eq!((blocks.repaired, surplus_freed, turns_drained), (0, 0, 48));
}

/// `cargo xtask plant` runs this one.
#[test]
fn a_fault_at_any_step_of_a_move_breaks_no_promise() {
    let faults = [
        crash(OLD),
        crash(NEW),
        crash(Target::Leader),
        Fault::Depose,
        Fault::Pause(OLD, ms(1500)),
        Fault::Pause(NEW, ms(1500)),
        Fault::Pause(Target::Leader, ms(1500)),
        Fault::Unheard(OLD, ms(1500)),
        Fault::Firewall(OLD, ms(1500)),
        Fault::UncertainCommits(ms(800)),
        Fault::LoseMachine { of: OLD, outage: Outage::PowerLoss, duration: Some(ms(1500)) },
        Fault::LoseMachine { of: NEW, outage: Outage::CutOff, duration: Some(ms(1500)) },
        Fault::RestartSource { feed: 0, contradicts: true, zombie: Some(ms(1500)) },
    ];
    let tally = holds(0..8 * faults.len() as u64, |index| {
        let (fault, step) = (faults[index as usize % faults.len()], index / faults.len() as u64);
        let (at, planned) =
            if step < 6 { (1000 + 12 * step, MOVE) } else { (700 + 100 * step, DISTANT_MOVE) };
        script(index, &[(1000, planned), (at, fault), (3000, MOVE)])
    });
    assert!(tally.turns_drained > tally.seeds && tally.moves_fenced > 8, "{tally:?}");
}

#[test]
fn both_senders_go_on_if_their_jury_is_lost_during_a_move() {
    let tally = holds(0..12, |index| {
        let faults = [(1000, DISTANT_MOVE), (1200 + 50 * index, Fault::PowerCut(ms(300)))];
        Scenario { trusts_sources: false, ..script(index, &faults) }
    });
    assert!(tally.moves_across_a_renewal >= 10 && tally.moves_fenced == 0, "{tally:?}");
}

#[test]
fn the_gap_of_a_sender_that_never_drains_is_filled() {
    let tally = holds(0..8, |index| {
        let mut drawn = (100 * index..)
            .map(|index| script(index, &[(1000, DISTANT_MOVE), (1300, Fault::Pause(OLD, ms(6000)))]));
        let mut scenario = drawn.find(|it| it.programs[0].feeds.len() > 1).expect("seeds never run out");
        scenario.programs[0].lengthen(160, ms(50));
        scenario.programs[0].fill_after = Some(ms(1000));
        scenario
    });
    assert!(tally.turns_taken == 8 && tally.fillers >= 8, "{tally:?}");
}

#[test]
fn slices_move_under_drawn_faults() {
    let tally = holds(0..48, drawn);
    assert!(tally.turns_drained > 2 * tally.seeds && tally.switches > 0, "{tally:?}");
}

fn drawn(seed: u64) -> Scenario {
    let mut scenario = Scenario::draw(seed, None);
    let step = scenario.programs[0].duration() / 10;
    let planned = |it: u32| Fault::MoveSlice {
        feed: it as usize / 3,
        ahead: it.is_multiple_of(2).then_some(it.into()),
    };
    let beside_faults =
        Vec::from_iter(scenario.faults.iter().zip(0..).map(|(&(when, _), it)| (when, planned(it))));
    scenario.faults.extend((1..10).map(|it| (When::After(step * it), planned(it))).chain(beside_faults));
    let has_handovers = seed.is_multiple_of(3) && !scenario.has_least_disks;
    Scenario { trusts_sources: seed % 4 < 2, has_handovers, has_flags: seed.is_multiple_of(5), ..scenario }
}

//! The holders of a block are forgotten, a new source sends other bytes, and the holders return.

use std::time::Duration;

use retune_sim::scenario::When;
use retune_sim::{Absence, Fault, Return, Scenario, Target};

use crate::holds;

const ABSENCES: [Absence; 3] = [Absence::Paused, Absence::CutOff, Absence::Crashed(Return::Intact)];
const AWAY: Duration = Duration::from_secs(9);
const OTHER_BYTES: Fault = Fault::RestartSource { feed: 0, contradicts: true, zombie: None };

/// Five nodes, and one source that sends a frame every `period_ms`. Faults come so many milliseconds in.
fn script(index: u64, frames: u64, period_ms: u64, faults: &[(u64, Fault)]) -> Scenario {
    // Even seeds have no state, whose snapshot could be lost with the two nodes.
    let mut drawn = (index * 500..).map(|seed| Scenario::without_faults(2 * seed, Some(5), true));
    let mut scenario = drawn.find(|it| it.programs[0].feeds.len() == 1).expect("seeds never run out");
    scenario.programs.truncate(1);
    let workload = &mut scenario.programs[0];
    workload.lengthen(frames, Duration::from_millis(period_ms));
    (workload.switches, workload.table_updates, workload.keep) = Default::default();
    let faults = faults.iter().map(|&(at, fault)| (When::After(Duration::from_millis(at)), fault));
    Scenario { faults: faults.collect(), is_calm: false, is_even: true, ..scenario }
}

fn forget_both(index: u64, accept_loss: bool) -> Fault {
    Fault::ForgetHolders { count: 2, absence: ABSENCES[index as usize % 3], accept_loss, duration: AWAY }
}

/// `cargo xtask plant` runs this one.
#[test]
fn the_first_seeds_keep_one_content_when_both_holders_cannot_be_forgotten() {
    // The controller never hears of the last acknowledgements, so nothing but the holders can tell of them.
    let unheard = Fault::Unheard(Target::Source(0), AWAY);
    let tally = holds(0..24, |index| {
        script(index, 100, 30, &[(700, unheard), (1000, forget_both(index, false)), (1001, OTHER_BYTES)])
    });
    assert!(tally.forgets_refused > 0 && tally.expulsions == 0);
}

/// `cargo xtask plant` runs this one.
#[test]
fn the_first_seeds_do_not_replace_acknowledged_input_even_if_its_loss_is_accepted() {
    // A reader that has stopped keeps the input needed, while any other reader has had its outputs.
    let tally = holds(0..24, |index| {
        let faults =
            [(200, Fault::StopReading(0, AWAY * 2)), (4800, forget_both(index, true)), (4801, OTHER_BYTES)];
        script(index, 12, 1000, &faults)
    });
    assert!(tally.sources_refused > 0, "no source was kept from input that was lost");
}

/// `cargo xtask plant` runs this one.
#[test]
fn the_first_seeds_deliver_nothing_from_nodes_that_a_source_has_gone_on_without() {
    // Both holders have the fifth frame, but its source never hears so. Its successor writes other bytes there.
    let deaf = Fault::OneWay { target: Target::Source(0), is_mute: false, duration: AWAY };
    // One reader asks for that frame's output only when the holders are back.
    let duration = AWAY + Duration::from_millis(800);
    let late = Fault::Crash { target: Target::Consumer(0), has_power: true, disk: Return::Intact, duration };
    let after = |first: &[(u64, Fault)]| {
        holds(0..24, |index| {
            let then = [(5090, late), (5100, forget_both(index, true)), (5101, OTHER_BYTES)];
            script(index, 16, 1000, &[first, &then].concat())
        })
    };
    after(&[(4990, deaf)]);
    // A source that is deaf so early gets no votes. Slow disks let it send the frame, and miss only the receipts.
    let slow_disks = (0..5).map(|node| (4900, Fault::StuckDisk(node, Duration::from_millis(160))));
    let tally = after(&Vec::from_iter(slow_disks.chain([(5055, deaf)])));
    assert!(tally.expulsions > 0, "no source went on without the holders");
}

/// `cargo xtask plant` runs this one. With a jury, the test above no longer shows it if the holders are let back in.
#[test]
fn the_first_seeds_deliver_nothing_from_nodes_that_a_member_has_gone_on_without() {
    // One reader asks for the fifth frame's output only when the holders are back.
    let duration = AWAY + Duration::from_millis(1390);
    let late = Fault::Crash { target: Target::Consumer(0), has_power: true, disk: Return::Intact, duration };
    let tally = holds(0..24, |index| {
        // They go as the second of them syncs that frame, so it has never been acknowledged.
        let faults = [(4500, late), (4900, Fault::ForgetNextHolders(ABSENCES[index as usize % 3], AWAY))];
        Scenario { trusts_sources: true, ..script(index, 30, 1000, &faults) }
    });
    assert!(tally.expulsions >= 12, "too few sources went on without the holders: {tally:?}");
}

/// `cargo xtask plant` runs this one. Unlike the two above, it does not depend on how long a block takes to store.
#[test]
fn the_first_seeds_discard_buffered_output_of_input_that_a_source_has_replaced() {
    // The holders compute the fifth frame's output, and the consumers buffer it. They take it only after the cut
    // has healed, and by then a new source has stored other bytes on the other nodes.
    let forget = (4900, Fault::ForgetNextHolders(Absence::CutOffWithConsumers, AWAY));
    let pauses = (0..3).map(|reading| (4900, Fault::StopReading(reading, AWAY + Duration::from_secs(4))));
    let faults = Vec::from_iter([forget].into_iter().chain(pauses));
    // That frame is the last, since a later task that read it would break `OneContent` before any delivery.
    let scenario = |index| Scenario { trusts_sources: index % 2 == 1, ..script(index, 5, 1000, &faults) };
    holds(0..24, scenario);

    let tallies = (0..24).map(|index| scenario(index).run(false).expect("the seed has just passed"));
    let met = tallies.filter(|it| it.tasks_on_given_up_nodes > 0 && it.expulsions > 0).count();
    assert!(met >= 12, "in only {met} seeds did the holders go on computing and get expelled");
}

#[test]
fn a_forgotten_node_may_return_on_an_old_disk() {
    let absence = Absence::Crashed(Return::Stale);
    let forget = Fault::ForgetHolders { count: 1, absence, accept_loss: false, duration: AWAY };
    let tally = holds(0..8, |index| {
        script(index, 200, 60, &[(900, Fault::Backup), (1000, forget), (1001, OTHER_BYTES)])
    });
    assert!(tally.forgets > 0 && tally.disks_destroyed > 0);
}

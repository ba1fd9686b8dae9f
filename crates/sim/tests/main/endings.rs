//! A plain `stop` or `remove`, and the end of a stream, lose nothing that was acknowledged, whatever the leader has
//! heard of that.

use std::time::Duration;

use retune_sim::scenario::{Change, When};
use retune_sim::{Abuse, Defect, Fault, Return, Scenario, Target};

use crate::holds;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// One program of ten seconds, with fixed tables, so that its sources need no leader.
fn steady(seed: u64, faults: &[(u64, Fault)]) -> Scenario {
    let mut scenario = Scenario::without_faults(seed, Some(5), true);
    scenario.programs.truncate(1);
    let workload = &mut scenario.programs[0];
    workload.lengthen(200, ms(50));
    (workload.lead, workload.table_updates) = (None, Vec::new());
    scenario.faults.extend(faults.iter().map(|&(at, fault)| (When::After(ms(at)), fault)));
    Scenario { is_calm: false, ..scenario }
}

/// From `at` on, the operator asks again and again to stop the first program, until it may submit it a second time.
fn stopped_at(mut scenario: Scenario, at: u64) -> Scenario {
    scenario.programs.resize(2, scenario.programs[0].clone());
    scenario.programs[0].plain_stop = Some(ms(at));
    scenario
}

/// The leader hears none of the first eight sources for six seconds.
fn unheard_sources(from: u64) -> Vec<(u64, Fault)> {
    (0..8).map(|feed| (from, Fault::Unheard(Target::Source(feed), ms(6000)))).collect()
}

fn new_leader(at: u64) -> (u64, Fault) {
    (at, Fault::Crash { target: Target::Leader, has_power: true, disk: Return::Intact, duration: ms(1500) })
}

#[test]
fn a_plain_stop_spares_input_that_the_leader_has_not_heard_of() {
    let tally = holds(0..16, |seed| stopped_at(steady(seed, &unheard_sources(300)), 3000));
    assert!(tally.stops_refused > tally.seeds);
}

#[test]
fn a_plain_stop_spares_input_whose_holders_sleep() {
    let pauses = (0..4).map(|node| (2000, Fault::Pause(Target::Node(node), ms(6000))));
    let faults = Vec::from_iter(unheard_sources(300).into_iter().chain(pauses));
    assert!(holds(0..16, |seed| stopped_at(steady(seed, &faults), 3000)).stops_refused > 0);
}

#[test]
fn nothing_is_acknowledged_behind_the_back_of_a_plain_stop() {
    // The commit takes long, and the first frames fall due between the nodes' answers and their news of the stop.
    let tally = holds(0..48, |seed| {
        let mut scenario = steady(seed, &[(130 + 5 * seed, Fault::UncertainCommits(ms(500)))]);
        scenario.programs[0].lengthen(12, ms(600));
        stopped_at(scenario, 100)
    });
    assert!(tally.stops_refused > 0 && tally.early_stops > 0, "the stop never met the first frames");
}

#[test]
fn a_plain_stop_loses_nothing_under_drawn_faults() {
    let tally = holds(0..48, |seed| stopped_at(Scenario::draw(seed, None), seed * 97 % 3000));
    assert!(tally.stops_refused > 0);
}

#[test]
fn a_plain_removal_lies_beyond_input_that_the_leader_has_not_heard_of() {
    for faults in [unheard_sources(300), vec![new_leader(3900)]] {
        let tally = holds(0..24, |seed| {
            let mut scenario = steady(seed, &faults);
            let removal = Change::Remove { discard_unread: false };
            scenario.programs[0].changes =
                vec![(ms(0), Change::Add), (ms(4000), removal), (ms(4500), removal)];
            scenario
        });
        assert!(tally.removals > 0);
    }
}

#[test]
fn a_plain_removal_lies_beyond_the_tokens_that_need_no_input() {
    // No source can open. The first token of this seed's guest is a loop's initial one.
    let tally = holds(20..21, |seed| {
        let mut scenario = steady(seed, &unheard_sources(0));
        let removal = Change::RemoveGuests { discard_unread: false };
        scenario.programs[0].changes = vec![(ms(0), Change::Add), (ms(4000), removal)];
        scenario
    });
    assert!(tally.removals > 0 && tally.guest_outputs > 0, "{tally:?}");
}

#[test]
fn a_rogue_cannot_end_a_stream_before_its_last_acknowledged_token() {
    let rogue = (1500, Fault::Rogue(Abuse::OwnEarlyEnd));
    let lost_disk =
        Fault::Crash { target: Target::Node(0), has_power: true, disk: Return::Empty, duration: ms(100) };
    for others in [Vec::new(), unheard_sources(300), vec![(1700, lost_disk)]] {
        let faults = [&others[..], &[rogue]].concat();
        assert!(holds(0..12, |seed| steady(seed, &faults)).rogue_messages > 0, "the rogue never struck");
    }
}

fn node_away(node: usize, at: u64, milliseconds: u64) -> (u64, Fault) {
    let (target, duration) = (Target::Node(node), ms(milliseconds));
    (at, Fault::Crash { target, has_power: true, disk: Return::Intact, duration })
}

#[test]
fn a_rogue_cannot_end_a_stream_before_tokens_whose_holders_are_away() {
    let pauses = (0..8).map(|feed| (1400, Fault::Pause(Target::Source(feed), ms(8000))));
    let crashes = (0..4).map(|node| node_away(node, 1500, 8000));
    let others = pauses.chain(crashes).chain([(3500, Fault::Rogue(Abuse::EarlyEnd))]);
    let faults = Vec::from_iter(unheard_sources(300).into_iter().chain(others));
    holds(0..16, |seed| steady(seed, &faults));
}

#[test]
fn a_rogue_that_opens_a_source_can_neither_deny_nor_replace_what_was_acknowledged() {
    for away in [0, 4] {
        let pauses = (0..8).map(|feed| (1400, Fault::Pause(Target::Source(feed), ms(8000))));
        let crashes = (0..away).map(|node| node_away(node, 1500, 8000));
        let others = pauses.chain(crashes).chain([(3500, Fault::Rogue(Abuse::Takeover))]);
        let faults = Vec::from_iter(unheard_sources(300).into_iter().chain(others));
        assert!(holds(0..12, |seed| steady(seed, &faults)).rogue_messages > 0, "the rogue never struck");
    }
}

#[test]
fn a_stream_ends_although_two_nodes_are_lost_just_before() {
    let lost = |node, at| {
        let target = Target::Node(node);
        (at, Fault::Crash { target, has_power: true, disk: Return::Never, duration: ms(0) })
    };
    holds(0..8, |seed| steady(seed, &[lost(0, 9000 + 100 * seed), lost(1, 9100 + 100 * seed)]));
}

#[test]
fn a_stream_goes_on_although_the_leader_that_sealed_the_nodes_is_lost() {
    let tally = holds(0..24, |seed| {
        let mut scenario = steady(seed, &[new_leader(100 + 10 * seed)]);
        scenario.programs[0].lengthen(12, ms(600));
        stopped_at(scenario, 100)
    });
    assert!(tally.stops_refused > 0);
}

#[test]
fn a_plain_stop_spares_input_while_a_node_is_down_for_its_disk() {
    let others = [(300, Fault::BadDisk(0, Defect::Full)), node_away(1, 8500, 3000)];
    let faults = Vec::from_iter(unheard_sources(6000).into_iter().chain(others));
    assert!(holds(0..8, |seed| stopped_at(steady(seed, &faults), 8000 + 200 * seed)).stops_refused > 0);
}

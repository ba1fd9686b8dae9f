//! Zeros stand in for an absent source. The observer holds the record of them against all that was acknowledged or
//! computed from, and every output against the reference.

use std::time::Duration;

use retune_sim::scenario::When;
use retune_sim::{Defect, Fault, Return, Scenario, Tally, Target};

use crate::holds;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Makes the stream outlast its faults, and adds these, each so many milliseconds in.
fn with(mut scenario: Scenario, fill_after: Option<Duration>, faults: &[(u64, Fault)]) -> Scenario {
    scenario.programs.truncate(1);
    scenario.programs[0].lengthen(400, ms(60));
    scenario.programs[0].fill_after = fill_after;
    scenario.faults.extend(faults.iter().map(|&(at, fault)| (When::After(ms(at)), fault)));
    Scenario { is_calm: false, ..scenario }
}

fn under(fill_after: Option<Duration>, faults: &[(u64, Fault)]) -> Tally {
    holds(0..24, |seed| with(Scenario::without_faults(seed, Some(5), false), fill_after, faults))
}

fn away(is_declared: bool, contradicts: bool, milliseconds: u64) -> Fault {
    Fault::SourceAway { feed: 0, is_declared, contradicts, duration: ms(milliseconds) }
}

#[test]
fn nothing_is_filled_unless_somebody_asks() {
    assert_eq!(under(None, &[(1000, away(false, false, 6000))]).fillers, 0);
}

#[test]
fn a_source_that_waits_for_the_cluster_is_not_absent() {
    let faults =
        [(1000, Fault::StuckDisk(0, ms(3000))), (5000, Fault::Firewall(Target::Source(0), ms(3000)))];
    let tally =
        holds(0..24, |seed| with(Scenario::without_faults(seed, Some(5), true), Some(ms(1000)), &faults));
    assert_eq!(tally.fillers, 0);
}

/// With fixed tables, so that sources need no leader, and with nothing but these faults.
fn unheard(faults: &[(u64, Fault)]) -> Tally {
    holds(0..24, |seed| {
        let mut scenario = with(Scenario::without_faults(seed, Some(5), true), Some(ms(1000)), faults);
        (scenario.programs[0].lead, scenario.programs[0].table_updates) = (None, Vec::new());
        // So a source that is held up soon has nothing new to show the nodes.
        scenario.programs[0].feeds.iter_mut().for_each(|feed| feed.buffered_frames = 4);
        scenario
    })
}

fn cut_from_leader(milliseconds: u64) -> Fault {
    Fault::Unheard(Target::Source(0), ms(milliseconds))
}

#[test]
fn a_source_that_only_the_leader_does_not_hear_is_not_absent() {
    assert_eq!(unheard(&[(4000, cut_from_leader(8000))]).fillers, 0);
}

#[test]
fn output_goes_on_with_what_the_nodes_have_of_a_source_that_is_neither_heard_nor_filled() {
    // With live tables, output stops soon after the last input that the leader knows of.
    let fits = |it: &Scenario| it.programs[0].feeds.len() > 1 && it.programs[0].lead.is_some();
    let scenarios = (0..).map(|seed| Scenario::without_faults(seed, Some(5), true)).filter(fits);
    let scenarios = Vec::from_iter(scenarios.take(8));
    let faults = [(4000, cut_from_leader(15_000))];
    let tally = holds(0..8, |index| with(scenarios[index as usize].clone(), Some(ms(1000)), &faults));
    assert!(tally.fillers == 0 && tally.worst_delay < ms(5000));
}

#[test]
fn a_source_that_finds_a_new_leader_late_is_not_absent() {
    let late = (0..20).map(|step| (4000 + 100 * step, cut_from_leader(4000)));
    assert_eq!(unheard(&Vec::from_iter([(4000, Fault::Depose)].into_iter().chain(late))).fillers, 0);
}

#[test]
fn a_source_that_waits_for_the_nodes_is_not_absent_although_the_leader_does_not_hear_it() {
    let stuck_disks = (0..5).map(|node| (5000, Fault::StuckDisk(node, ms(2500))));
    let pauses = (0..4).map(|node| (10_000, Fault::Pause(Target::Node(node), ms(2500))));
    let faults =
        Vec::from_iter([(4000, cut_from_leader(12_000))].into_iter().chain(stuck_disks).chain(pauses));
    assert_eq!(unheard(&faults).fillers, 0);
}

#[test]
fn a_source_that_reaches_only_one_node_and_no_leader_is_not_absent() {
    let cuts = (1..5).map(|node| (5000, Fault::CutLink(Target::Source(0), Target::Node(node), ms(4000))));
    assert_eq!(unheard(&Vec::from_iter(cuts.chain([(4000, cut_from_leader(8000))]))).fillers, 0);
}

#[test]
fn a_source_is_not_absent_while_one_that_is_no_further_waits_for_the_cluster() {
    let faults = [
        (4000, Fault::Firewall(Target::Source(0), ms(6000))),
        (5000, Fault::Pause(Target::Source(1), ms(3000))),
    ];
    assert_eq!(unheard(&faults).fillers, 0);
}

#[test]
fn a_source_that_dies_unheard_is_filled_although_a_node_is_lost() {
    let crash =
        Fault::Crash { target: Target::Node(0), has_power: true, disk: Return::Never, duration: ms(0) };
    let faults = [(4000, cut_from_leader(3000)), (5000, crash), (6000, away(false, false, 6000))];
    assert!(unheard(&faults).zeros > 0);
}

#[test]
fn a_source_is_filled_by_the_operator_and_refused_where_it_comes_late() {
    let tally = under(None, &[(1000, away(true, true, 3000))]);
    assert!(tally.zeros > 0 && tally.late_sources > 0);
}

#[test]
fn a_paused_source_is_filled_after_the_stated_time_and_rejoins() {
    let tally = under(Some(ms(1000)), &[(1000, Fault::Pause(Target::Source(0), ms(5000)))]);
    assert!(tally.zeros > 0 && tally.late_sources > 0);
}

#[test]
fn gaps_are_filled_although_fillers_and_leaders_die() {
    let crash = |target| Fault::Crash { target, has_power: true, disk: Return::Intact, duration: ms(300) };
    let faults = [
        // Blocks that are on only one node, or on none, lie among those that are on two.
        (1000, Fault::Pause(Target::Node(0), ms(2500))),
        (1000, Fault::Pause(Target::Node(1), ms(500))),
        (1000, Fault::Pause(Target::Node(2), ms(500))),
        (1400, away(true, false, 5000)),
        (2400, crash(Target::Filler)),
        (3500, crash(Target::Leader)),
        (5000, crash(Target::Filler)),
        (6200, Fault::Pause(Target::Node(3), ms(2500))),
        (6900, Fault::RestartSource { feed: 0, contradicts: true, zombie: None }),
    ];
    let tally = under(None, &faults);
    assert!(tally.fillers > 2 * tally.seeds && tally.zeros > 0);

    // Paused nodes seldom leave a gap, as they wake to the blocks that were sent. Those behind a cut link never get theirs.
    let cut = |node| (700, Fault::CutLink(Target::Source(0), Target::Node(node), ms(2000)));
    let with_cuts: Vec<_> = (0..4).map(cut).chain(faults[3..].iter().copied()).collect();
    let cut_off = holds(0..24, |seed| with(Scenario::without_faults(seed, Some(7), true), None, &with_cuts));
    // Given time, a source sends those to other nodes. So these cuts come one to two frames before its death.
    let cut_late = holds(0..96, |seed| {
        let cut = |node| (1340 - seed % 60, Fault::CutLink(Target::Source(0), Target::Node(node), ms(8000)));
        let faults = Vec::from_iter((0..4).map(cut).chain(faults[3..].iter().copied()));
        with(Scenario::without_faults(seed, Some(7), true), None, &faults)
    });
    assert!(
        tally.most_fills.max(cut_off.most_fills).max(cut_late.most_fills) > 1,
        "no source ever left a gap"
    );
}

#[test]
fn samples_on_the_one_node_that_a_filler_missed_do_not_pass_for_its_zeros() {
    let crash =
        Fault::Crash { target: Target::Node(0), has_power: true, disk: Return::Intact, duration: ms(2000) };
    let faults = [
        (1000, Fault::CutLink(Target::Source(0), Target::Node(1), ms(1000))),
        (1000, Fault::CutLink(Target::Source(0), Target::Node(2), ms(1000))),
        (1500, crash),
        (1500, away(true, true, 5000)),
    ];
    // With no other source to keep up with, the filler opens its fill and writes nothing over those samples.
    let alone = (0..).map(|seed| Scenario::without_faults(seed, Some(3), true));
    let alone: Vec<_> = alone.filter(|scenario| scenario.programs[0].feeds.len() == 1).take(8).collect();
    let tally = holds(0..8, |index| with(alone[index as usize].clone(), None, &faults));
    assert!(tally.fillers >= 8 && tally.zeros == 0);
}

#[test]
fn the_promises_hold_with_fills_under_drawn_faults() {
    let tally = holds(0..64, |seed| {
        let faults = [(500 + seed * 53 % 2000, away(seed % 3 == 0, seed % 2 == 0, 3000))];
        with(Scenario::draw(seed, None), Some(ms(700)), &faults)
    });
    assert!(tally.zeros > 0);
}

#[test]
fn an_unheard_source_is_filled_only_once_it_dies_although_a_node_is_down_for_its_disk() {
    let faults = [(500, Fault::BadDisk(0, Defect::Hung)), (6000, cut_from_leader(12_000))];
    assert_eq!(unheard(&faults).fillers, 0);
    assert!(unheard(&[faults[0], faults[1], (10_000, away(false, false, 6000))]).zeros > 0);
}

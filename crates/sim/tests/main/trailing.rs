//! One of two readers is away for a while. Nothing is computed twice for it, and no answer depends on what was kept.

use std::ops::Range;
use std::time::Duration;

use retune_compiler::Layout;
use retune_graph::Graph;
use retune_protocol::node::ReadError;
use retune_sim::scenario::When;
use retune_sim::{Fault, Return, Scenario, Tally, Target};
use retune_stages::random::Case;

use crate::holds;
use crate::switches::steady;

const NODES: usize = 4;
const PERIOD: Duration = Duration::from_millis(40);

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn crash(target: Target, at: u64, lasting: u64) -> (When, Fault) {
    let fault = Fault::Crash { target, has_power: true, disk: Return::Intact, duration: seconds(lasting) };
    (When::After(seconds(at)), fault)
}

/// The second reader is away from second 5 on. The memory holds far less output than it misses.
fn away(index: u64, suits: fn(&Graph) -> bool, lasting: u64, percent_load: u32) -> Scenario {
    let mut scenario = steady(index, NODES, suits, lasting + 10, PERIOD);
    let workload = &mut scenario.programs[0];
    workload.readings.push(workload.readings[0].clone());
    (workload.switches, workload.cost) = (Vec::new(), PERIOD * NODES as u32 * percent_load / 100);
    scenario.limit_memory(12);
    let faults = vec![crash(Target::Consumer(1), 5, lasting)];
    Scenario { is_calm: false, has_short_delays: true, faults, ..scenario }
}

fn is_stateless(graph: &Graph) -> bool {
    !graph.is_sequential()
}

fn with_switches(mut scenario: Scenario, switches: &[(u64, Layout)]) -> Scenario {
    let workload = &mut scenario.programs[0];
    (workload.switches, workload.layouts) = switches.iter().map(|&(at, to)| (seconds(at), to)).unzip();
    scenario
}

/// The second reader is away for 15 s, and the plans that have made its output are retired meanwhile.
fn away_through_switches(index: u64) -> Scenario {
    let suits = [is_stateless, Graph::is_sequential][index as usize % 2];
    let switches = [(1, Layout::Dealt), (11, Layout::CornerTurn), (16, Layout::Fetched)];
    with_switches(away(index / 2, suits, 15, 20), &switches)
}

/// Checks that the absence costs less than a tenth more work than the same scenarios take without it.
fn is_computed_once(seeds: Range<u64>, scenario: impl Fn(u64) -> Scenario + Sync) -> Tally {
    let tally = holds(seeds.clone(), &scenario);
    let usual = holds(seeds, |index| Scenario { faults: Vec::new(), ..scenario(index) });
    println!("{:.1?} of work, and {:.1?} with no absence", tally.work, usual.work);
    assert!(tally.spills_read > 0 && tally.work < usual.work * 11 / 10);
    assert_eq!(usual.spills, 0, "with no reader trailing, nothing is written");
    tally
}

#[test]
fn at_nine_tenths_of_full_load_a_reader_catches_up_after_a_minute_and_the_other_is_never_late() {
    let tally = is_computed_once(0..2, |index| away(index, is_stateless, 60, 90));
    assert!(tally.worst_delay > seconds(59) && tally.sources_at_limit == 0);
    assert!(tally.first_readers_delay < seconds(2) && tally.longest_catching_up < seconds(5), "{tally:?}");
}

#[test]
fn state_is_not_replayed_for_the_reader_or_for_the_snapshots_that_follow_it() {
    is_computed_once(0..6, |index| away(index, Graph::is_sequential, 15, 20));
}

/// The first reader's worst delay, if each node in turn crashes after 50 s of the other's absence, or of its presence.
fn delay_after_a_crash(is_away: bool, down_for: u64) -> Duration {
    let tally = holds(0..8, |index| {
        let mut scenario = away(index / NODES as u64, Graph::is_sequential, 60, 10);
        scenario.faults.retain(|_| is_away);
        scenario.faults.push(crash(Target::Node(index as usize), 55, down_for));
        scenario
    });
    tally.first_readers_delay
}

#[test]
fn a_crash_costs_the_punctual_reader_no_replay_of_the_absence() {
    let delays = [0, 30].map(|down_for| [true, false].map(|is_away| delay_after_a_crash(is_away, down_for)));
    println!("DELAYS {delays:?}");
    assert!(delays.iter().all(|&[away, usual]| away < usual + seconds(2)), "{delays:?}");
}

#[test]
fn output_of_retired_plans_is_recalled_from_their_nodes() {
    assert!(is_computed_once(0..6, away_through_switches).switches >= 3 * 6);
}

#[test]
fn an_output_that_only_the_absent_reader_wants_is_made_along_with_the_other() {
    is_computed_once(0..3, |index| {
        let mut scenario = away(index, |graph| graph.outputs.len() > 1, 15, 20);
        scenario.programs[0].readings[1].output = 1;
        with_switches(scenario, &[(1, Layout::Unfused)])
    });
}

#[test]
fn so_is_a_slice_that_only_the_absent_reader_wants() {
    let is_wide =
        |graph: &Graph| graph[graph.outputs[0].stream].shape.axes.first().is_some_and(|it| it.len > 3);
    is_computed_once(0..3, |index| {
        let mut scenario = away(index, is_wide, 15, 20);
        let workload = &mut scenario.programs[0];
        let graph = Case::new(workload.case).graph;
        let axis = &graph[graph.outputs[0].stream].shape.axes[0];
        for (reading, range) in workload.readings.iter_mut().zip([0..1, 1..axis.len]) {
            reading.slice.0.insert(axis.name.clone(), range);
        }
        with_switches(scenario, &[(1, Layout::CornerTurn)])
    });
}

/// `cargo xtask plant` runs this one.
#[test]
fn no_answer_depends_on_what_was_kept_for_a_reader() {
    let tally = holds(0..16, |index| {
        let (mut scenario, node) = (away_through_switches(index), index as usize % NODES);
        let at = |second, fault| (When::After(seconds(second)), fault);
        let unreadable =
            Fault::FailingReads { node: Some(node), error: ReadError::Checksum, duration: seconds(2) };
        scenario.faults.push(match index / 2 {
            0 | 1 => at(19, unreadable),
            2 => at(19, Fault::StuckReads(node, seconds(5))),
            3 => at(9, Fault::FullDisk(node, seconds(1))),
            4 => at(19, Fault::Pause(Target::Node(node), seconds(5))),
            5 => crash(Target::Node(node), 18, 1),
            // A node drops its copies at the first block that it cannot read, so these wait for the reader.
            _ => (When::After(Duration::from_millis(20_020)), unreadable),
        });
        scenario
    });
    assert!(tally.failed_reads.spills > 0 && tally.spills_read > tally.failed_reads.spills, "{tally:?}");
}

#[test]
fn what_is_kept_gives_way_when_input_fills_the_disks() {
    let tally = holds(0..4, |index| {
        let mut scenario = away_through_switches(index);
        scenario.count_pages(100);
        scenario.limit_memory(1000);
        scenario
    });
    assert!(tally.spills > 0 && tally.sources_at_limit > 0 && tally.marked_down.is_empty(), "{tally:?}");
}

//! A name determines its bytes, through chains of guests, uneven ends, expiring tables and readers that trail.
//!
//! The observer checks that in every scenario. These are the ones that put it under strain.

use std::ops::Range;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use retune_graph::{Graph, Position};
use retune_sim::scenario::{Change, Reading, When, Workload};
use retune_sim::{Fault, Scenario, Target};
use retune_stages::random::Case;

use crate::holds;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Twenty seconds of input, with ample room and no faults, for a program that suits the test.
fn plain(rng: &mut ChaCha8Rng, suits: impl Fn(&Graph) -> bool) -> (Scenario, Graph) {
    let cases = std::iter::repeat_with(|| Case::new(rng.random_range(0..1 << 32)));
    let Case { seed, graph, .. } = { cases }.find(|case| suits(&case.graph)).unwrap();
    let mut scenario = Scenario::without_faults(seed, Some(4), true);
    scenario.programs.truncate(1);
    let workload = &mut scenario.programs[0];
    workload.lengthen(200, ms(100));
    (workload.cost, workload.tune, workload.switches) = (ms(10), false, Vec::new());
    (Scenario { is_calm: false, ..scenario }, graph)
}

fn change(workload: &mut Workload, change: Change, count: usize, millis: Range<u64>, rng: &mut ChaCha8Rng) {
    workload.changes.extend((0..count).map(|_| (ms(rng.random_range(millis.clone())), change)));
}

/// All inputs but one end anywhere, and often on or beside the edge of a frame or a snapshot.
fn end_far_apart(workload: &mut Workload, graph: &Graph, rng: &mut ChaCha8Rng) {
    let longest = rng.random_range(0..graph.inputs.len());
    for input in (0..graph.inputs.len()).filter(|&input| input != longest) {
        let grid = *[1, graph.frame, 16 * graph.frame].choose(rng).unwrap();
        let end = Position(rng.random_range(0..=workload.frames * graph.frame / 2) / grid * grid);
        let tokens = (graph.input_before(input, end) + rng.random_range(0..3)).saturating_sub(1);
        workload.feeds.iter_mut().filter(|feed| feed.input == input).for_each(|feed| feed.tokens = tokens);
    }
}

/// Every output gets a reader. Some of them are best-effort, and some trail.
fn read_everything(workload: &mut Workload, graph: &Graph, rng: &mut ChaCha8Rng) {
    for output in 0..graph.outputs.len() {
        workload.readings.push(Reading {
            output,
            slice: Default::default(),
            is_best_effort: rng.random_ratio(1, 4),
            behind: ms(if rng.random_ratio(1, 5) { rng.random_range(500..6000) } else { 0 }),
            ..workload.readings[0].clone()
        });
    }
}

#[test]
fn no_amendment_changes_what_lies_before_it_wherever_the_inputs_end() {
    let tally = holds(0..64, |seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut scenario, graph) = plain(rng, |graph| graph.inputs.len() > 1);
        let workload = &mut scenario.programs[0];
        end_far_apart(workload, &graph, rng);
        read_everything(workload, &graph, rng);
        change(workload, Change::Add, 4, 0..14_000, rng);
        change(workload, Change::Remove { discard_unread: false }, 4, 2000..18_000, rng);
        change(workload, Change::Remove { discard_unread: true }, 4, 2000..18_000, rng);
        scenario.faults.push((When::After(ms(rng.random_range(5000..18_000))), Fault::PowerCut(ms(100))));
        scenario
    });
    assert!(tally.guests >= 150 && tally.removals >= 150 && tally.retirements >= 50, "{tally:?}");
}

#[test]
fn the_floor_leaves_its_snapshot_behind_when_the_last_state_has_gone() {
    let tally = holds(0..24, |seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut scenario, _) = plain(rng, |graph| !graph.is_sequential() && graph.outputs.len() == 1);
        let workload = &mut scenario.programs[0];
        change(workload, Change::Add, 1, 0..500, rng);
        change(workload, Change::Remove { discard_unread: true }, 8, 7000..8000, rng);
        change(workload, Change::Add, 1, 14_000..15_000, rng);
        scenario
    });
    assert!(tally.guests >= 36 && tally.retirements >= 12, "{tally:?}");
}

#[test]
fn a_guest_that_fails_harms_only_itself_even_as_the_last_reader_of_an_input() {
    let tally = holds(0..64, |seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut scenario, graph) = plain(rng, |graph| graph.outputs.len() <= 2);
        let workload = &mut scenario.programs[0];
        read_everything(workload, &graph, rng);
        change(workload, Change::AddFailing, 2, 0..2000, rng);
        change(workload, Change::Remove { discard_unread: false }, 5, 1000..3000, rng);
        change(workload, Change::Remove { discard_unread: true }, 2, 10_000..15_000, rng);
        scenario
    });
    assert!(tally.failed_guests >= 30 && tally.failed_last_readers >= 6, "{tally:?}");
}

/// A run whose tables are set once a second.
fn with_live_tables(seed: u64) -> Scenario {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (mut scenario, _) = plain(rng, |graph| graph.tables.len() == 1 && !graph.is_sequential());
    let workload = &mut scenario.programs[0];
    (workload.lead, workload.table_updates) = (Some(ms(500)), (1..18).map(|turn| ms(1000 * turn)).collect());
    scenario
}

#[test]
fn no_task_runs_without_its_versions_when_the_floor_overtakes_a_best_effort_reader() {
    let tally = holds(0..16, |seed| {
        let mut scenario = with_live_tables(seed);
        let workload = &mut scenario.programs[0];
        workload.readings.truncate(1);
        (workload.readings[0].is_best_effort, workload.cost) = (true, ms(1200));
        // It goes on asking for what the nodes know to be below the floor.
        let cut = Fault::Unheard(Target::Consumer(0), ms(5000));
        scenario.faults = [4000, 12_000].map(|millis| (When::After(ms(millis)), cut)).into();
        scenario
    });
    assert!(tally.missed > 0 && tally.table_updates >= 100, "{tally:?}");
}

#[test]
fn tables_that_are_never_uploaded_do_not_hold_up_later_updates() {
    let delays = |is_calm| {
        let abandoning = |seed| {
            let mut scenario = with_live_tables(seed);
            scenario.programs[0].changes = vec![(ms(500), Change::AbandonTable); 8];
            Scenario { is_calm, ..scenario }
        };
        let tallies: Vec<_> = (0..16).into_par_iter().map(|seed| holds(seed..seed + 1, abandoning)).collect();
        // A few updates state a position that the horizon overtakes.
        assert!(tallies.iter().map(|it| it.table_updates).sum::<u64>() >= 16 * 16, "{tallies:?}");
        // Beside slow commits, every seed has the calm limit and one slow message.
        let net = Vec::from_iter(tallies.iter().map(|it| it.worst_net_delay));
        assert!(net.iter().all(|&delay| delay < ms(1800)), "{net:?}");
        Vec::from_iter(tallies.iter().map(|it| it.worst_delay))
    };
    let (calm, mut rough) = (delays(true), delays(false));
    assert!(calm.iter().all(|&delay| delay < ms(1000)), "{calm:?}");
    rough.sort();
    // Unless it is calm, the simulator itself may hold up a commit for 1.2 s and each message for 0.8 s. Output is
    // late then, with or without these tables, but seldom by two seconds.
    assert!(rough[13] < ms(2000) && rough[15] < ms(5000), "{rough:?}");
}

#[test]
fn the_promises_hold_through_all_of_that_at_once_under_drawn_faults() {
    let tally = holds(0..128, |seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut scenario = Scenario::draw(rng.random_range(0..1 << 32), Some(4));
        // Room and stalls are judged elsewhere.
        (scenario.is_calm, scenario.memory_bytes, scenario.disk_bytes) = (false, 1 << 30, 1 << 30);
        scenario.faults.retain(|(_, fault)| !matches!(fault, Fault::Rogue(_) | Fault::RollBack));
        let mut scenario = scenario.with_changes();
        for workload in &mut scenario.programs {
            let (graph, end) = (Case::new(workload.case).graph, workload.duration().as_millis() as u64);
            end_far_apart(workload, &graph, rng);
            read_everything(workload, &graph, rng);
            for kind in [Change::Add, Change::AddFailing, Change::Remove { discard_unread: true }] {
                change(workload, kind, 2, 0..end, rng);
            }
            if !graph.tables.is_empty() {
                workload.lead = Some(ms(rng.random_range(100..1500)));
                workload.table_updates.extend((0..6).map(|_| ms(rng.random_range(0..end))));
            }
        }
        scenario
    });
    assert!(tally.guests >= 100 && tally.failed_guests >= 10 && tally.table_updates >= 50, "{tally:?}");
}

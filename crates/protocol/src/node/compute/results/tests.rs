//! Which results stay when memory is short.

use retune_compiler::TaskId;
use retune_graph::Region;

use super::*;
use crate::Epoch;

/// Keeps the tip of a chain of its own, and returns its name.
fn keep_tip(results: &mut Results, piece: usize, bytes: usize) -> Name {
    let name = Name { stream: StreamId(piece), tokens: 0..bytes as u64, region: Region(Default::default()) };
    let job = Job { epoch: Epoch(1), task: TaskId { piece, unit: 7, shard: 0 } };
    results.keep(Part { name: name.clone(), bytes: vec![0; bytes].into() }, job, Role::Carry);
    name
}

#[test]
fn a_large_tip_that_cannot_stay_or_has_been_taken_does_not_push_out_a_small_one() {
    for (most_bytes, is_taken) in [(4000, false), (5200, true)] {
        let mut results = Results::default();
        let (small, large) = (keep_tip(&mut results, 0, 500), keep_tip(&mut results, 1, 5000));
        if is_taken {
            results.serve(&large, false);
        }
        results.shrink_unpinned(most_bytes);
        assert!(results.has(&small) && !results.has(&large));
    }
}

const STATE: usize = 0;
const FROM_STATE: usize = 1;
const STATELESS: usize = 2;

fn name(stream: usize, unit: u64) -> Name {
    Name { stream: StreamId(stream), tokens: unit..unit + 1, region: Region(Default::default()) }
}

/// What is left of four units, each of which has made 100 bytes of each stream. The first ends at a cut.
fn left(total: usize, least_pinned: usize) -> Vec<(usize, u64)> {
    left_under(Pins::at_a_cut(Epoch(1), &name(STATE, 0)), total, least_pinned)
}

fn left_under(pins: Pins, total: usize, least_pinned: usize) -> Vec<(usize, u64)> {
    let mut results = Results { pins, ..Results::default() };
    for unit in 0..4 {
        let job = Job { epoch: Epoch(1), task: TaskId { piece: 0, unit, shard: 0 } };
        let roles = [Role::Carry, Role::FromState(Position(unit + 1)), Role::Stateless];
        for (stream, role) in [STATE, FROM_STATE, STATELESS].into_iter().zip(roles) {
            results.keep(Part { name: name(stream, unit), bytes: vec![0; 100].into() }, job, role);
        }
    }
    results.shrink(&Limits { unpinned: total, pinned_outputs: total, total, least_pinned, spilling: 0 });
    assert_eq!(results.bytes(), 100 * results.by_name.len());
    results.by_name.keys().map(|&(stream, end, _)| (stream.0, end - 1)).collect()
}

#[test]
fn what_only_a_replay_could_make_again_goes_last_and_the_outputs_that_are_due_first_stay() {
    assert_eq!(left(400, 0), [(STATE, 0), (STATE, 3), (FROM_STATE, 0), (FROM_STATE, 1)]);
}

#[test]
fn outputs_stay_for_a_reader_that_is_just_behind_the_foremost() {
    let pins =
        Pins::at_a_cut(Epoch(1), &name(STATE, 0)).with_readers(Position(3), Numbered::from_iter([1; 3]));
    let outputs = [(FROM_STATE, 1), (FROM_STATE, 2), (FROM_STATE, 3)];
    assert_eq!(left_under(pins, 500, 0)[2..], outputs);
}

#[test]
fn outputs_stay_with_a_small_carry_when_tasks_fill_the_memory() {
    assert_eq!(left(0, 300), [(STATE, 0), (STATE, 3), (FROM_STATE, 0)]);
}

#[test]
fn an_output_stays_pinned_although_the_carry_has_the_same_name() {
    let mut results = Results { pins: Pins::at_a_cut(Epoch(1), &name(STATE, 9)), ..Results::default() };
    for unit in 0..2 {
        let job = Job { epoch: Epoch(1), task: TaskId { piece: 0, unit, shard: 0 } };
        for role in [Role::FromState(Position(unit + 1)), Role::Carry] {
            results.keep(Part { name: name(FROM_STATE, unit), bytes: vec![0; 100].into() }, job, role);
        }
    }
    results.shrink_unpinned(0);
    assert!(results.has(&name(FROM_STATE, 0)));
}

#[test]
fn the_parts_of_an_older_carry_go_together() {
    let mut results = Results::default();
    for (unit, stream) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let job = Job { epoch: Epoch(1), task: TaskId { piece: 0, unit, shard: 0 } };
        results.keep(Part { name: name(stream, unit), bytes: vec![0; 100].into() }, job, Role::Carry);
    }
    results.shrink_unpinned(300);
    assert_eq!(results.bytes(), 200);
}

#[test]
fn pinned_results_keep_to_the_limits() {
    assert_eq!(left(0, 200), [(STATE, 0), (STATE, 3)]);
    assert_eq!(left(0, 100), [(STATE, 3)]);
    assert_eq!(left(0, 0), []);
}

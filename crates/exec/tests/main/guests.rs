//! A guest's outputs are those of the guest run alone on the streams that it taps, and the host's do not change.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_compiler::{Compiled, Machines, SNAPSHOT_FRAMES, compile, random_plan, sensible_choices};
use retune_graph::{Endpoint, Fault, Graph, Guest, Life, Position, StageId, StreamId, TableVersion, Writer};
use retune_stages::random::{Case, LONG_SEEDS};

use crate::cluster::{Cluster, lengths};
use crate::random::{NODES, Trial, for_seeds_from};

/// All the tokens of any stream of the host, by the reference.
fn whole_stream(trial: &Trial, stream: StreamId) -> Bytes {
    if let Writer::Input(input) = trial.graph[stream].writer {
        return trial.inputs[input].clone();
    }
    let mut written = trial.graph.as_written().clone();
    let stream = written.streams.iter().position(|it| it.name == trial.graph[stream].name).unwrap();
    written.outputs = [Endpoint { name: String::new(), stream: StreamId(stream), life: Life::default() }]
        .into_iter()
        .collect();
    retune_reference::run(&written, &trial.tables, &trial.inputs).unwrap().remove(0).into()
}

/// Adds a random guest to the trial, with what the reference makes of it alone.
fn admit_guest(trial: &mut Trial, seed: u64, from: Position) {
    let (guest, taps) = Case::guest_of(&trial.graph, seed);
    let joining = Guest { id: seed, name: "guest", graph: &guest.graph, taps: &taps, from };
    let graph = trial.graph.with_guest(&joining).unwrap_or_else(|error| panic!("{}", error.render()));
    let inputs = guest.graph.inputs.iter().map(|input| {
        let name = format!("guest.{}", input.name);
        let (_, stream, first) = graph.taps(seed).find(|(tap, ..)| tap.name == name).unwrap();
        let all = whole_stream(trial, stream);
        all.slice((first as usize * graph[stream].shape.bytes()).min(all.len())..)
    });
    let (inputs, tables): (Vec<Bytes>, Vec<Vec<TableVersion>>) = (inputs.collect(), guest.fixed_tables());
    trial.expected.extend(retune_reference::run(&guest.graph, &tables, &inputs).unwrap());
    trial.tables.extend(tables);
    trial.graph = Arc::new(graph);
}

fn some_plan(graph: Graph, rng: &mut ChaCha8Rng) -> Compiled {
    let graph = Arc::new(graph);
    let plan = if rng.random_ratio(1, 4) {
        let machines = Machines::alike(rng.random_range(1..6));
        compile(&graph, &sensible_choices(&graph, &machines).choose(rng).unwrap().1, &machines).unwrap()
    } else {
        random_plan(&graph, &NODES, rng.random())
    };
    Compiled::new(graph, plan).unwrap()
}

/// A firing of a guest's stage that is not the first at its position, with that position.
fn firing_amid_a_position(
    trial: &Trial,
    positions: Range<Position>,
    rng: &mut ChaCha8Rng,
) -> Option<(StageId, u64, Position)> {
    let (graph, ends) = (&trial.graph, lengths(&trial.graph, &trial.inputs));
    (positions.start.0..positions.end.0).take(50).find_map(|at| {
        let [before, after] = [at, at + 1].map(|at| graph.front(Position(at), &ends).firings);
        let has_several = |&it: &usize| graph.stages[it].life.guest.is_some() && after[it] > before[it] + 1;
        let stage = *Vec::from_iter((0..graph.stages.len()).filter(has_several)).choose(rng)?;
        Some((StageId(stage), rng.random_range(before[stage] + 1..after[stage]), Position(at)))
    })
}

/// A plan without the guest, one with it, and one without what was removed. Returns the bytes of the guest's outputs.
/// With `fails`, the removal is for a fault in the midst of a position, and seeds that have no such firing return zero.
fn add_and_remove(seed: u64, fails: bool) -> usize {
    let (mut trial, rng) = (Trial::new(seed), &mut ChaCha8Rng::seed_from_u64(!seed));
    let (host, end) = (trial.graph.clone(), trial.whole().positions.end.0);
    let snapshots = SNAPSHOT_FRAMES * host.frame;
    let from = rng.random_range(0..end.div_ceil(2));
    admit_guest(&mut trial, seed, Position(from));

    let mut removed: Vec<usize> = (1..trial.graph.outputs.len()).filter(|_| rng.random()).collect();
    let mut at = Position(rng.random_range(from..=end));
    let mut amended = trial.graph.with_removal(&removed, at);
    if fails {
        let Some((stage, firing, position)) = firing_amid_a_position(&trial, at..Position(end), rng) else {
            return 0;
        };
        let fault = trial.graph.locate(Fault::new(firing, "it was made to fail"), &trial.graph[stage]);
        (removed, at) = (trial.graph.outputs_after(stage), Position(position.0 + 1));
        amended = trial.graph.with_fault(&removed, position, &fault);
        assert_eq!(amended[stage].life.max_count(), firing);
        let carry = |graph: &Graph| graph.carry(&graph.front(position, &lengths(graph, &trial.inputs)));
        assert!(carry(&trial.graph) == carry(&amended));
    }
    let is_retirable = amended.unread_inputs().next().is_none();
    let front = amended.front(at, &lengths(&amended, &trial.inputs));
    for &output in &removed {
        let token_bytes = amended[amended.outputs[output].stream].shape.bytes();
        trial.expected[output].truncate(amended.output_before(&front, output) as usize * token_bytes);
    }
    // Up to the guest's start the carry is the host's, so a snapshot that was stored before stays valid.
    let carry = |graph: &Graph| graph.carry(&graph.front(Position(from), &graph.open_ends()));
    assert!(from == 0 || carry(&host) == carry(&amended));

    let retired_at = Position((at.0 + 1).next_multiple_of(snapshots));
    let mut log = vec![(Position(0), some_plan(host.with_removal(&removed, at), rng))];
    log.retain(|_| from >= snapshots);
    log.push((Position(from - from % snapshots), some_plan(amended.clone(), rng)));
    log.extend(is_retirable.then(|| (retired_at, some_plan(amended.with_retirement(retired_at), rng))));

    let mut cluster = Cluster::new(&log, &trial.inputs, &trial.tables, seed);
    let (mut outputs, mut read) = (vec![Vec::new(); amended.outputs.len()], 0);
    while read < end {
        let next = read + rng.random_range(1..=12 * host.frame);
        for (index, output) in outputs.iter_mut().enumerate() {
            output.extend(cluster.read(index, Position(read)..Position(next)));
        }
        read = next;
        // A host without state keeps its floor anywhere, until a guest with state is due.
        let grid = if host.is_sequential() || read > from { snapshots } else { 1 };
        if rng.random() && read - read % grid > cluster.floor().0 {
            cluster.raise_floor(Position(read - read % grid));
        }
    }
    assert!(outputs == trial.expected, "{amended}");
    outputs[host.outputs.len()..].iter().map(Vec::len).sum()
}

#[test]
fn guests_join_and_outputs_leave_random_programs_without_changing_a_bit() {
    let with_output = AtomicU64::new(0);
    let check =
        |seed| _ = with_output.fetch_add(u64::from(add_and_remove(seed, false) > 0), Ordering::Relaxed);
    for_seeds_from(0, 500, check);
    for_seeds_from(LONG_SEEDS, 100, check);
    assert!(with_output.into_inner() > 400, "too few guests had anything to do");
}

#[test]
fn a_fault_amid_a_position_ends_outputs_of_random_programs_without_changing_a_bit() {
    let with_output = AtomicU64::new(0);
    let check =
        |seed| _ = with_output.fetch_add(u64::from(add_and_remove(seed, true) > 0), Ordering::Relaxed);
    for_seeds_from(0, 500, check);
    for_seeds_from(LONG_SEEDS, 100, check);
    assert!(with_output.into_inner() > 100, "too few guests had anything to do");
}

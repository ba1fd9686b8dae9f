//! Whole programs on the threads of one process.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use rand::Rng;
use retune_compiler::{Compiled, random_plan};
use retune_exec::{Local, LocalError, Stretch};
use retune_graph::{Name, Part, Position, Program, TableVersion};

use crate::chain::Telescope;
use crate::cluster::input;
use crate::random::{NODES, Trial, for_seeds};

/// Appends to `outputs`, and returns the carry.
pub fn run(
    local: &Local,
    stretch: &Stretch,
    tables: &Vec<Vec<TableVersion>>,
    inputs: &[Bytes],
    outputs: &mut [Vec<u8>],
) -> Vec<Part> {
    let read =
        |name: &Name| Ok::<_, Infallible>(input(&local.plan().graph, inputs, name.stream).extract(name));
    let write = |output: usize, part: Part| {
        outputs[output].extend(part.bytes);
        Ok(())
    };
    local.run(stretch, tables, read, write).unwrap()
}

#[test]
fn any_plan_runs_on_threads() {
    for_seeds(400, |seed| {
        let trial = Trial::new(seed);
        let plan = Compiled::new(trial.graph.clone(), random_plan(&trial.graph, &NODES, seed)).unwrap();
        let mut outputs = vec![Vec::new(); trial.expected.len()];
        run(
            &Local::with_plan(plan, 1 + seed as usize % 3),
            &trial.whole(),
            &trial.tables,
            &trial.inputs,
            &mut outputs,
        );
        assert!(outputs == trial.expected);
    });
}

#[test]
fn a_run_can_be_made_in_stretches() {
    for_seeds(400, |seed| {
        let mut trial = Trial::new(seed);
        let local = Local::new(trial.graph.clone(), 1 + seed as usize % 3);
        let grid = if trial.graph.is_sequential() { trial.graph.frame } else { 1 };
        let mut stretch = trial.whole();
        let (mut start, end) = (0, stretch.positions.end.0);
        let mut outputs = vec![Vec::new(); trial.expected.len()];
        while start < end {
            let next = start + trial.rng.random_range(0..20 * trial.graph.frame).next_multiple_of(grid);
            stretch.positions = Position(start)..Position(next);
            stretch.carry = run(&local, &stretch, &trial.tables, &trial.inputs, &mut outputs);
            start = next;
        }
        assert!(outputs == trial.expected);
    });
}

#[test]
fn input_is_read_only_a_little_ahead_of_output() {
    let search = Telescope::new("search", 300);
    let (graph, newest) = (&search.graph, AtomicU64::new(0));
    let read = |name: &Name| {
        newest.fetch_max(name.tokens.end, Ordering::Relaxed);
        Ok::<_, Infallible>(input(graph, &search.inputs, name.stream))
    };
    let write = |_, part: Part| {
        let written = graph.position_of(part.name.stream, part.name.tokens.start).0;
        assert!(newest.load(Ordering::Relaxed) < written + 10 * graph.frame);
        Ok(())
    };
    Local::new(graph.clone(), 2).run(&search.whole(), &search.tables, read, write).unwrap();
}

#[test]
fn a_failure_of_input_or_output_ends_the_run() {
    let chain = Telescope::new("kestrel", 50);
    let local = Local::new(chain.graph.clone(), 3);
    let read = |name: &Name| Ok(input(&chain.graph, &chain.inputs, name.stream));
    let unwritable = local.run(&chain.whole(), &chain.tables, read, |_, _| Err("full"));
    assert!(matches!(unwritable, Err(LocalError::Caller("full"))));
    let unreadable = local.run(&chain.whole(), &chain.tables, |_| Err("gone"), |_, _| Ok(()));
    assert!(matches!(unreadable, Err(LocalError::Caller("gone"))));
}

#[test]
fn state_cannot_be_skipped() {
    let search = Telescope::new("search", 10);
    let mut stretch = search.whole();
    stretch.positions.start = Position(2 * search.graph.frame);
    let result =
        Local::new(search.graph.clone(), 1).run(&stretch, &search.tables, |_| Err(()), |_, _| Ok(()));
    assert!(matches!(result, Err(LocalError::Start)));
}

#[test]
fn short_integrations_share_each_reading_of_the_weights() {
    let text = include_str!("../../../../programs/kestrel.toml").into();
    let defines = [("integrate".into(), "4".into())].into();
    let graph = Arc::new(retune_stages::build(&Program { text, defines, ..Program::default() }).unwrap());
    let spectra_in_tile = |threads, spectra: u64| {
        let local = Local::for_whole(graph.clone(), threads, &Stretch::whole(&graph, vec![spectra * 1024]));
        local.plan().plan.pieces[0].tile / 1024
    };
    assert_eq!([spectra_in_tile(1, 1000), spectra_in_tile(8, 1000), spectra_in_tile(8, 128)], [64, 64, 16]);
}

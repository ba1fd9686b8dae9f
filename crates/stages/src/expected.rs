//! Works out what a program takes an input's samples to be.

use std::collections::BTreeSet;

use retune_formats::{Expected, Stated};
use retune_graph::{Elem, Graph, Position, StreamId};

use crate::chain::unpacking;

/// What the [main program](Graph::main_at) at a position expects. Another guest's mistake must not keep samples from it.
pub fn expected_of(graph: &Graph, input: usize, position: Position, stated: &Stated) -> Expected {
    let stages = graph.stages_needed_by(graph.main_at(input, position), position);
    // A program that has failed and retired still says what the input that is kept must be.
    let readers = |stream: StreamId| {
        let stages = stages.iter().map(|&stage| &graph[stage]);
        stages.filter(move |stage| stage.all_reads().any(|read| read.stream == stream))
    };
    let id = graph.inputs[input].stream;
    let (mut seen, mut unvisited, mut unpackings) = (BTreeSet::from([id]), vec![id], Vec::new());
    while let Some(stream) = unvisited.pop() {
        for stage in readers(stream) {
            let is_channelized =
                stage.writes.iter().flat_map(|it| readers(it.stream)).any(|it| it.op.is_channelizer());
            unpackings.extend(unpacking(graph, stage, is_channelized));
            let moved = stage.writes.iter().filter(|it| it.lineage.keeps_frequencies).map(|it| it.stream);
            unvisited.extend(moved.filter(|&it| graph[it].shape.elem == Elem::U8 && seen.insert(it)));
        }
    }
    let rate = graph[id].rate;
    Expected {
        token_rate: stated.sample_rate.map(|it| it * rate.count as f64 / rate.per as f64),
        sideband: graph[id].band.map(|it| it.sideband),
        unpackings,
    }
}

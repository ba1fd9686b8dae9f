//! Works out what a program takes an input's samples to be.

use std::collections::BTreeSet;

use retune_formats::{Expected, Stated};
use retune_graph::{Elem, Graph};

use crate::chain::unpacking;

pub fn expected_of(graph: &Graph, input: usize, stated: &Stated) -> Expected {
    let id = graph.inputs[input].stream;
    let (mut seen, mut unvisited, mut unpackings) = (BTreeSet::from([id]), vec![id], Vec::new());
    while let Some(stream) = unvisited.pop() {
        let readers = graph[stream].readers.iter().map(|&reader| &graph[reader]);
        // A guest's mistake must not keep samples from its host.
        for stage in readers.filter(|it| it.life.guest.is_none()) {
            unpackings.extend(unpacking(graph, stage));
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

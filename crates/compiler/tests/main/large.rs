//! Graphs of very many stages, and loops that are worth spreading.

use std::sync::Arc;

use retune_compiler::{Machines, best};
use retune_graph::Program;

/// With work that grew as the square of the stages, this would take hours.
#[test]
fn ten_thousand_stages_can_be_planned() {
    let stages = (1..=10_000).map(|at| format!("s{at} = {{ kind = 'copy', from = 's{}' }}\n", at - 1));
    let text = format!("inputs.s0 = 'f32'\noutputs.last = 's10000'\n[stages]\n{}", String::from_iter(stages));
    let graph = Arc::new(retune_stages::build(&Program { text, ..Program::default() }).unwrap());
    assert_eq!(best(&graph, &Machines::alike(8)).unwrap().1.plan().pieces.len(), 1);
}

#[test]
fn a_heavy_loop_with_slack_becomes_a_pipeline_across_the_nodes() {
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/../../bench/graphs/loop.toml");
    let graph = Arc::new(retune_stages::load(program, []).unwrap().graph);
    let [one, eight] = [1, 8].map(|nodes| best(&graph, &Machines::alike(nodes)).unwrap().1);
    assert_eq!(eight.plan().pieces.len(), 8);
    assert!(eight.prediction.rate > 5.0 * one.prediction.rate);
}

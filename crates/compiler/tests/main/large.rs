//! Graphs of very many stages, loops that are worth spreading, and state that is not.

use std::sync::Arc;

use retune_compiler::{Layout, Machines, best};
use retune_graph::Program;

use crate::toy::propose;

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

#[test]
fn light_state_stays_on_a_few_of_a_thousand_nodes() {
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/search.toml");
    let shards = |beams: i64| {
        let sizes = [("antennas", 64), ("channels", 256), ("beams", beams), ("integrate", 256)];
        let sizes = sizes.map(|(name, size)| (name.to_string(), size.to_string()));
        let graph = Arc::new(retune_stages::load(program, sizes).unwrap().graph);
        let proposal = propose(&graph, Layout::Dealt, &Machines::alike(1000));
        assert!(proposal.compiled.is_sequential(1));
        proposal.compiled.shard_count(1, 0)
    };
    let [light, heavy] = [32, 1024].map(shards);
    assert!(light <= 2 && heavy > 4, "{light} and {heavy} shards");
}

//! Recorded timings of real nodes, replayed to the tuner and to the naive rule.

use std::sync::Arc;

use retune_compiler::Layout;
use retune_graph::Graph;
use retune_stages::chain::KernelCosts;
use retune_tuner::Tuner;

use crate::naive::Naive;
use crate::plant::{Condition, HEAVY_SEARCH, Plant, Rule, SOUND, program_with};

/// A line for each quarter of a second, as `bench/tuner/trace.py` writes them.
fn read(name: &str) -> Vec<Vec<Condition>> {
    let text = std::fs::read_to_string(format!("{}/traces/{name}.txt", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let condition = |word: &str| {
        let percent: Vec<f64> = word.split(':').map(|number| number.parse().unwrap()).collect();
        Condition { granted: percent[0] / 100.0, efficiency: percent[1] / 100.0, ..SOUND }
    };
    let lines = text.lines().filter(|line| !line.starts_with('#'));
    lines.map(|line| line.split(' ').map(condition).collect()).collect()
}

/// The reasons for the switches that a rule makes.
fn replay(trace: &str, graph: &Arc<Graph>, load: f64, rule: &mut dyn Rule) -> Vec<(f64, String)> {
    let steps = read(trace);
    let mut plant = Plant::new(graph, steps[0].len(), Layout::Dealt, load);
    steps.iter().for_each(|step| plant.run(rule, 0.25, |node, _| step[node]));
    plant.switches
}

#[test]
fn recorded_noise_makes_the_naive_rule_thrash_and_not_the_tuner() {
    for (_, costs) in KernelCosts::all() {
        for graph in ["kestrel", "search", HEAVY_SEARCH].map(|name| program_with(name, costs)) {
            for trace in ["pauses", "crowded"] {
                assert_eq!(replay(trace, &graph, 0.7, &mut Tuner::new(&graph)), []);
            }
        }
    }
    let (_, avx2) = KernelCosts::all().into_iter().find(|(name, _)| *name == "avx2").unwrap();
    assert!(replay("crowded", &program_with(HEAVY_SEARCH, avx2), 0.7, &mut Naive::new(2, 1.03)).len() > 10);
}

#[test]
fn recorded_drift_is_left_to_the_dealer() {
    for (_, costs) in KernelCosts::all() {
        for graph in ["kestrel", "search"].map(|name| program_with(name, costs)) {
            assert!(replay("drift", &graph, 0.65, &mut Tuner::new(&graph)).len() <= 2);
        }
    }
}

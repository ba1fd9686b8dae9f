//! Recorded timings of real nodes, replayed to the tuner and to the naive rule. `--nocapture` shows the table.

use retune_compiler::Layout;
use retune_stages::chain::KernelCosts;
use retune_tuner::Tuner;

use crate::naive::Naive;
use crate::plant::{Condition, Plant, Rule, SOUND, program_with};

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

/// The numbers of switches and of new shares, for the tuner and then for the naive rule at its usual setting.
fn replay(trace: &str, name: &str, (kernels, costs): (&str, KernelCosts), load: f64) -> [(usize, usize); 2] {
    let (steps, graph) = (read(trace), program_with(name, costs));
    let run = |label: &str, rule: &mut dyn Rule| {
        let mut plant = Plant::new(&graph, steps[0].len(), Layout::Dealt, load);
        for step in &steps {
            plant.run(rule, 0.25, |node, _| step[node]);
        }
        let (switches, sharings) = (plant.switches.len(), plant.sharings.len());
        println!(
            "{kernels:8} {trace:8} {:3.0} s {name:8} {label:18} {switches:3} switches {sharings:3} new shares",
            plant.now
        );
        (switches, sharings)
    };
    let counts = [run("tuner", &mut Tuner::new(&graph)), run("naive, 2 s, 10%", &mut Naive::new(2, 1.1))];
    run("naive, 10 s, 25%", &mut Naive::new(10, 1.25));
    counts
}

#[test]
fn recorded_noise_makes_the_naive_rule_thrash_and_not_the_tuner() {
    for kernels in KernelCosts::all() {
        for trace in ["pauses", "crowded"] {
            // The standard chain's plan names no node, so there only shares can thrash.
            let [tuner, naive] = replay(trace, "kestrel", kernels, 0.7);
            assert!(tuner.0 == 0 && 3 * tuner.1 < naive.1);
            let [tuner, naive] = replay(trace, "search", kernels, 0.7);
            assert!(tuner.0 == 0 && naive.0 > 10 && 2 * tuner.1 < naive.0 + naive.1);
        }
    }
}

#[test]
fn recorded_drift_is_followed_with_shares() {
    for kernels in KernelCosts::all() {
        for name in ["kestrel", "search"] {
            let [(switches, sharings), _] = replay("drift", name, kernels, 0.65);
            assert!(switches <= 2 && sharings >= 10);
        }
    }
}

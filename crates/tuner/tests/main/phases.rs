//! Conditions under which the best plan changes every minute, as in `scenarios/tuner/phases.toml`.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_compiler::{Compiled, Layout, Proposal, best};
use retune_graph::Graph;
use retune_tuner::Tuner;

use crate::cases::{NODES, noisy, start};
use crate::plant::{Condition, Plant, SOUND, truth};
use crate::search;

const PHASE_SECONDS: f64 = 60.0;

/// A third of the links become scarce, then another third of the processors, and then the third that was spared.
fn condition(phase: usize, node: usize) -> Condition {
    match (phase, node / 4) {
        (0, 0) => Condition { link: 100e6, ..SOUND },
        (1, 1) | (2, 2) => Condition { granted: 0.15, ..SOUND },
        _ => SOUND,
    }
}

/// Each with its rate in each phase.
fn frozen_plans(graph: &Arc<Graph>) -> Vec<(Compiled, [f64; 3])> {
    let conditions = |phase| Vec::from_iter((0..NODES).map(|node| condition(phase, node)));
    let phases = [0, 1, 2].map(|phase| truth(graph, &conditions(phase)));
    let rates = |plan: &Compiled| search::rates(plan, &phases).try_into().unwrap();
    let plans = search::frozen_plans(graph, &phases).into_iter();
    plans.map(|plan| (rates(&plan), plan)).map(|(rates, plan)| (plan, rates)).collect()
}

fn run_phase(plant: &mut Plant, tuner: &mut Tuner, condition: impl Fn(usize) -> Condition) -> f64 {
    let delivered = plant.delivered;
    plant.run(tuner, PHASE_SECONDS, noisy(|node, _| condition(node)));
    (plant.delivered - delivered) / PHASE_SECONDS
}

fn freeze(name: &str, plan: &Compiled) -> (Plant, Tuner) {
    let (mut plant, tuner) = start(name, Layout::Dealt, 2.0);
    let machines = truth(&plan.graph, &[SOUND; NODES]);
    (plant.present, plant.paused) = (Proposal::of(plan.clone(), &machines).unwrap(), true);
    (plant, tuner)
}

/// Runs the best few plans by `score` under the same noise as the tuner has, and returns the best score that results.
fn best_frozen(name: &str, plans: &mut [(Compiled, [f64; 3])], score: impl Fn([f64; 3]) -> f64) -> f64 {
    plans.sort_by(|a, b| score(b.1).total_cmp(&score(a.1)));
    let mut seen = BTreeSet::new();
    let leaders = plans.iter().filter(|(plan, _)| seen.insert(plan.summary())).take(5);
    let scores = leaders.map(|(plan, _)| {
        let (mut plant, mut tuner) = freeze(name, plan);
        score([0, 1, 2].map(|phase| run_phase(&mut plant, &mut tuner, |node| condition(phase, node))))
    });
    scores.fold(0.0, f64::max)
}

/// `--nocapture` shows the figures.
#[test]
fn the_tuner_beats_every_frozen_plan_and_comes_near_the_best_of_each_phase() {
    for name in ["heavy-search", "monitor"] {
        let (mut plant, mut tuner) = start(name, Layout::Dealt, 2.0);
        let mut plans = frozen_plans(&plant.present.compiled.graph);
        plant.run(&mut tuner, 20.0, noisy(|_, _| SOUND));
        let live = [0, 1, 2].map(|phase| {
            let switches = plant.switches.len();
            let rate = run_phase(&mut plant, &mut tuner, |node| condition(phase, node));
            let part = rate / best_frozen(name, &mut plans, |rates| rates[phase]);
            println!("{name}: {:.0}% of the best plan for phase {phase}", 100.0 * part);
            assert!(part > 0.85 && plant.switches.len() <= switches + 2, "{:#?}", plant.switches);
            rate
        });
        // Input at a steady rate is sustained only if every phase can carry it.
        let overall: [fn([f64; 3]) -> f64; 2] = [|it| it[0].min(it[1]).min(it[2]), |it| it.iter().sum()];
        let [worst, mean] = overall.map(|over| over(live) / best_frozen(name, &mut plans, over));
        println!(
            "{name}: {worst:.2} times the best of {} frozen plans, or {mean:.2} over all phases",
            plans.len()
        );
        assert!(worst > 1.3 && mean > 1.0);
    }
}

/// Nobody chose these phases: in each, a random part of the nodes has slow processors or scarce links.
#[test]
fn the_tuner_comes_near_the_best_plan_in_random_phases() {
    let programs =
        ["heavy-search", "monitor", "search", "kestrel", "receiver", "kurtosis", "echo", "tracking"];
    for (seed, name) in (0..).zip(programs.repeat(2)) {
        let (mut plant, mut tuner) = start(name, Layout::Dealt, 2.0);
        let (graph, mut rng) = (plant.present.compiled.graph.clone(), ChaCha8Rng::seed_from_u64(seed));
        let fair_link = plant.limit / NODES as f64;
        plant.run(&mut tuner, 20.0, noisy(|_, _| SOUND));
        for phase in 0..4 {
            let trouble = match rng.random() {
                true => Condition { granted: rng.random_range(0.1..0.6), ..SOUND },
                false => Condition { link: fair_link * rng.random_range(0.5..3.0), ..SOUND },
            };
            let part = rng.random_range(0.1..1.2);
            let conditions = [(); NODES].map(|()| if rng.random::<f64>() < part { trouble } else { SOUND });
            let switches = plant.switches.len();
            let live = run_phase(&mut plant, &mut tuner, |node| conditions[node]);
            let (_, best) = best(&graph, &truth(&graph, &conditions)).unwrap();
            let (mut frozen, mut paused) = freeze(name, &best.compiled);
            let part = live / run_phase(&mut frozen, &mut paused, |node| conditions[node]);
            let switches = &plant.switches[switches..];
            assert!(
                part > 0.85 && switches.len() <= 2,
                "{name}, seed {seed}, phase {phase}: {part} {switches:#?}"
            );
        }
    }
}

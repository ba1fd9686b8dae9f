//! Conditions under which the best plan changes every minute, as in `scenarios/tuner/phases.toml`.

use std::collections::BTreeSet;
use std::sync::Arc;

use retune_compiler::{Compiled, Layout, Proposal, predict, sensible_choices};
use retune_graph::Graph;
use retune_tuner::Tuner;

use crate::cases::{NODES, noisy, start};
use crate::plant::{Condition, Plant, SOUND, truth};

const PHASE_SECONDS: f64 = 60.0;

/// A third of the links become scarce, then another third of the processors, and then the third that was spared.
fn condition(phase: usize, node: usize) -> Condition {
    match (phase, node / 4) {
        (0, 0) => Condition { link: 100e6, ..SOUND },
        (1, 1) | (2, 2) => Condition { granted: 0.15, ..SOUND },
        _ => SOUND,
    }
}

/// Every sensible structure, placed for each phase and for every weighting of the thirds, with its rate in each phase.
fn frozen_plans(graph: &Arc<Graph>) -> Vec<(Compiled, [f64; 3])> {
    let machines = |of: &dyn Fn(usize) -> Condition| truth(graph, &Vec::from_iter((0..NODES).map(of)));
    let phases = [0, 1, 2].map(|phase| machines(&|node| condition(phase, node)));
    let weights = (0..27).map(|code| [code % 3, code / 3 % 3, code / 9].map(|digit| [0.01, 0.5, 1.0][digit]));
    let weighted = weights.map(|weights| machines(&|node| Condition { granted: weights[node / 4], ..SOUND }));
    let plans = phases.iter().cloned().chain(weighted).flat_map(|machines| {
        let choices = sensible_choices(graph, &machines).into_iter();
        choices.filter_map(move |(_, choices)| Some(Proposal::new(graph, &choices, &machines).ok()?.compiled))
    });
    let rates = |plan: &Compiled| phases.each_ref().map(|machines| predict(plan, machines).rate);
    plans.map(|plan| (rates(&plan), plan)).map(|(rates, plan)| (plan, rates)).collect()
}

fn run_phase(plant: &mut Plant, tuner: &mut Tuner, phase: usize) -> f64 {
    let delivered = plant.delivered;
    plant.run(tuner, PHASE_SECONDS, noisy(|node, _| condition(phase, node)));
    (plant.delivered - delivered) / PHASE_SECONDS
}

/// Runs the best few plans by `score` under the same noise as the tuner has, and returns the best score that results.
fn best_frozen(name: &str, plans: &mut [(Compiled, [f64; 3])], score: impl Fn([f64; 3]) -> f64) -> f64 {
    plans.sort_by(|a, b| score(b.1).total_cmp(&score(a.1)));
    let mut seen = BTreeSet::new();
    let leaders = plans.iter().filter(|(plan, _)| seen.insert(plan.summary())).take(5);
    let scores = leaders.map(|(plan, _)| {
        let (mut plant, mut tuner) = start(name, Layout::Dealt, 2.0);
        let plan = Compiled::new(plan.graph.clone(), plan.plan.clone()).unwrap();
        let machines = truth(&plan.graph, &[SOUND; NODES]);
        (plant.present, plant.paused) = (Proposal::of(plan, &machines).unwrap(), true);
        score([0, 1, 2].map(|phase| run_phase(&mut plant, &mut tuner, phase)))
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
            let rate = run_phase(&mut plant, &mut tuner, phase);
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

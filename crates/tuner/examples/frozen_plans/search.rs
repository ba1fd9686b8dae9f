//! The search for a frozen plan: one that is chosen in advance, by somebody who knows every phase that will come.

use std::sync::Arc;

use retune_compiler::{Compiled, Machine, Machines, Proposal, predict, sensible_choices};
use retune_graph::Graph;

/// The part of a piece that a node may get, against the node that gets most.
const WEIGHTS: [f64; 6] = [1.0, 0.7, 0.5, 0.35, 0.26, 1e-3];

/// Every sensible structure, placed for each phase and with every weighting of the groups of nodes that fare alike.
pub fn frozen_plans(graph: &Arc<Graph>, phases: &[Machines]) -> Vec<Compiled> {
    let mut plans: Vec<Compiled> = Vec::new();
    for machines in phases.iter().cloned().chain(weightings(phases)) {
        for (_, choices) in sensible_choices(graph, &Machines { nodes: usual(&machines), ..machines.clone() })
        {
            if let Ok(Proposal { compiled, .. }) = Proposal::new(graph, &choices, &machines)
                && plans.iter().all(|old| old.plan != compiled.plan)
            {
                plans.push(compiled);
            }
        }
    }
    plans
}

/// The bytes a second that the model gives a plan in each phase.
pub fn rates(plan: &Compiled, phases: &[Machines]) -> Vec<f64> {
    phases.iter().map(|machines| predict(plan, machines).rate).collect()
}

fn usual(machines: &Machines) -> Vec<Machine> {
    machines.nodes.iter().map(|node| Machine::usual(node.id)).collect()
}

/// Placement shares work out by each node's scarcest resource, so the weights are given to it as very slow links.
/// As speeds, the lesser weights would get no state at all.
fn weightings(phases: &[Machines]) -> impl Iterator<Item = Machines> {
    let fate = |node: usize| {
        Vec::from_iter(phases.iter().map(|it| (it.nodes[node].speed, it.nodes[node].link_rate)))
    };
    let mut fates = Vec::new();
    let groups = Vec::from_iter((0..phases[0].nodes.len()).map(|node| {
        fates.iter().position(|it| *it == fate(node)).unwrap_or_else(|| {
            fates.push(fate(node));
            fates.len() - 1
        })
    }));
    (0..WEIGHTS.len().pow(fates.len() as u32)).filter_map(move |code| {
        let weight = |&group: &usize| WEIGHTS[code / WEIGHTS.len().pow(group as u32) % WEIGHTS.len()];
        let weights = Vec::from_iter(groups.iter().map(weight));
        let nodes = usual(&phases[0]).into_iter().zip(&weights);
        let nodes = nodes.map(|(node, weight)| Machine { link_rate: 1e6 * weight, ..node }).collect();
        weights.contains(&1.0).then(|| Machines { nodes, ..phases[0].clone() })
    })
}

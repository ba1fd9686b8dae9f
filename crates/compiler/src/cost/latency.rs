//! How long one output takes to get through a plan.

use std::collections::BTreeMap;

use super::Ledger;
use super::unit::fraction;
use crate::waits::ratio;
use crate::{Compiled, Machine, Machines};

/// A node shares one task among no more cores than this.
const MAX_WIDTH: usize = 8;

/// The seconds of work that an output waits for. All pieces count, and not only the longest chain, because pieces share
/// nodes.
pub fn serial_seconds(plan: &Compiled, machines: &Machines) -> f64 {
    let (graph, pieces, ledger) = (&*plan.graph, &plan.plan.pieces, Ledger::new(plan, machines));
    let mut seconds = 0.0;
    // Shorter units do not hasten an output that needs several of them.
    let rarest =
        graph.outputs.iter().map(|output| ratio(graph[output.stream].rate).recip()).fold(1.0, f64::max);
    let nodes: BTreeMap<_, _> = machines.nodes.iter().map(|node| (node.id, node)).collect();
    for (index, (piece, cost)) in pieces.iter().zip(&ledger.pieces).enumerate() {
        let unit = piece.span as f64 / if cost.busy > 0.0 { cost.busy } else { 1.0 };
        let positions = unit.max(rarest.min(graph.frame as f64));
        let width = if plan.is_sequential(index) { 1 } else { MAX_WIDTH };
        let speed = |node: &Machine| node.core_speed() * node.cores.clamp(1, width) as f64;
        let usual = median(machines, speed);
        let written = graph[piece.stages[0]].writes[0].stream;
        let teams = piece.crew.teams().iter().filter(|team| team.share > 0).map(|team| {
            let mut by_node = BTreeMap::new();
            for shard in &team.shards {
                let speed = shard.nodes.iter().find_map(|id| nodes.get(id)).map_or(usual, |node| speed(node));
                *by_node.entry(shard.nodes.first()).or_default() +=
                    fraction(graph, written, &shard.slice) / speed;
            }
            by_node.into_values().fold(0.0, f64::max)
        });
        seconds += positions * cost.seconds * teams.reduce(f64::max).unwrap_or(usual.recip());
    }
    seconds
}

fn median(machines: &Machines, of: impl Fn(&Machine) -> f64) -> f64 {
    let mut all: Vec<f64> = machines.nodes.iter().map(of).collect();
    all.sort_by(f64::total_cmp);
    all.get(all.len() / 2).copied().unwrap_or(1.0)
}

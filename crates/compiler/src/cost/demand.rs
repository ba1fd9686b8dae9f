//! What a plan asks of the links, and how long one output takes to get through it.

use std::collections::BTreeMap;

use super::Ledger;
use super::unit::fraction;
use crate::waits::ratio;
use crate::{Compiled, Machine, Machines, NodeId};

/// A node shares one task among no more cores than this.
const MAX_WIDTH: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct Demand {
    pub links: BTreeMap<NodeId, LinkBytes>,
    /// The seconds of work, and the bytes on one link after another, that an output waits for. All pieces count, and
    /// not only the longest chain, because pieces share nodes.
    pub serial_seconds: f64,
    pub serial_bytes: f64,
}

/// The bytes that one position puts on a node's link, in the busier direction.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkBytes {
    pub all: f64,
    /// Those that other nodes answer it with.
    pub from_nodes: f64,
}

pub fn demand(plan: &Compiled, machines: &Machines) -> Demand {
    let (graph, pieces, ledger) = (&*plan.graph, &plan.plan.pieces, Ledger::new(plan, machines));
    let loads = machines.nodes.iter().zip(&ledger.nodes).zip(ledger.dealt(machines));
    let links = loads.map(|((node, &in_teams), part)| {
        let load = in_teams + ledger.holding * part;
        let from_nodes = (load.received - ledger.ingested * part).max(0.0);
        (node.id, LinkBytes { all: load.received.max(load.sent), from_nodes })
    });
    let mut demand = Demand { links: links.collect(), ..Demand::default() };

    // Shorter units do not hasten an output that needs several of them.
    let rarest =
        graph.outputs.iter().map(|output| ratio(graph[output.stream].rate).recip()).fold(1.0, f64::max);
    let shards = |piece: usize| pieces[piece].crew.teams().first().map_or(1, |team| team.shards.len());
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
        demand.serial_seconds += positions * cost.seconds * teams.reduce(f64::max).unwrap_or(usual.recip());
        // One holder sends a whole frame, however many shards share it.
        let reads = piece.stages.iter().flat_map(|&stage| &graph[stage].reads);
        let senders = reads.map(|read| plan.piece_of(read.stream).map_or(1, shards)).min().unwrap_or(1);
        demand.serial_bytes +=
            positions * (cost.load.received + cost.held_by_chance) / senders.min(shards(index)) as f64;
    }
    demand
}

fn median(machines: &Machines, of: impl Fn(&Machine) -> f64) -> f64 {
    let mut all: Vec<f64> = machines.nodes.iter().map(of).collect();
    all.sort_by(f64::total_cmp);
    all.get(all.len() / 2).copied().unwrap_or(1.0)
}

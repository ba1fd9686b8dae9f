//! Charges every shard's arithmetic and every byte that moves to the nodes that bear them.

use std::collections::{BTreeMap, HashMap};

use retune_graph::{Slice, StreamId};

use super::Load;
use super::peak::{Peaks, bursts, carry_bytes};
use super::unit::{Need, Sampler, Unit, bytes_per_position, fraction};
use crate::check::is_output;
use crate::segment::{resident_bytes, segments};
use crate::waits::ratio;
use crate::{Compiled, Crew, Machines, NodeId, Shard};

/// A plan's costs, before it is known who holds the input. Nodes are in the order of [`Machines::nodes`].
pub(crate) struct Ledger {
    /// What each node bears as a member of teams.
    pub nodes: Vec<Load>,
    /// The part of that which is for pieces that it shares with other nodes.
    pub shared: Vec<Load>,
    /// What the holders bear between them: ingest, their pieces, and serving input to teams.
    pub holding: Load,
    pub memory: Vec<u64>,
    pub pieces: Vec<PieceCost>,
    /// A node that is alone on some shard's list, but is not among the machines.
    pub missing: Option<NodeId>,
    /// The bytes that consumers receive.
    pub delivered: f64,
}

#[derive(Clone, Default)]
pub(crate) struct PieceCost {
    /// What its whole crew bears.
    pub load: Load,
    /// The part of that which is in kernels.
    pub seconds: f64,
    /// The part of its units that have anything to do.
    pub busy: f64,
    /// The node whose shard takes the most real time, and that time.
    pub slowest: Option<(usize, f64)>,
}

/// What a shard costs wherever it runs. It depends on the size of its slice only.
#[derive(Clone, Copy)]
struct ShardCost {
    seconds: f64,
    memory: u64,
}

/// A shard with the node that runs it, and the fraction of the units that its team gets.
struct Post<'a> {
    shard: &'a Shard,
    node: usize,
    time: f64,
}

struct Clerk<'a> {
    plan: &'a Compiled,
    machines: &'a Machines,
    units: Vec<Unit>,
    peaks: Vec<Peaks>,
    costs: HashMap<(usize, Vec<usize>), ShardCost>,
    /// For each piece, the fraction of it that each node runs.
    fractions: Vec<Vec<f64>>,
    /// For each piece, and last for the input: what answering others costs those who have it.
    served: Vec<Load>,
    delivered: f64,
}

impl Ledger {
    pub fn new(plan: &Compiled, machines: &Machines) -> Ledger {
        let (count, pieces) = (machines.nodes.len(), plan.plan.pieces.len());
        let places: BTreeMap<NodeId, usize> =
            machines.nodes.iter().enumerate().map(|(place, node)| (node.id, place)).collect();
        let mut missing = None;
        let posts: Vec<_> =
            plan.plan.pieces.iter().map(|piece| posts(&piece.crew, &places, &mut missing)).collect();
        let mut clerk = Clerk::new(plan, machines, &posts);
        let mut ledger = Ledger {
            nodes: vec![Load::default(); count],
            shared: vec![Load::default(); count],
            holding: clerk.ingest(),
            memory: vec![plan.program_bytes() as u64; count],
            pieces: vec![PieceCost::default(); pieces],
            missing,
            delivered: 0.0,
        };

        for (index, posts) in posts.iter().enumerate() {
            let piece = &mut ledger.pieces[index];
            piece.busy = clerk.units[index].busy;
            if plan.plan.pieces[index].crew == Crew::Holders {
                (piece.load, piece.seconds) = clerk.charge(index, &Slice::default(), None, 1.0);
                ledger.holding += piece.load;
                let memory = clerk.cost(index, &Slice::default()).memory;
                ledger.memory.iter_mut().for_each(|sum| *sum = sum.saturating_add(memory));
            }
            let mut built = vec![Vec::new(); count];
            for &Post { shard, node, time } in posts {
                let (load, seconds) = clerk.charge(index, &shard.slice, Some(node), time);
                ledger.nodes[node] += load;
                ledger.shared[node] += load * f64::from(posts.len() > 1);
                piece.load += load;
                piece.seconds += seconds;
                let real_time = load.processor / machines.nodes[node].core_speed();
                piece.slowest =
                    piece.slowest.filter(|&(_, time)| time >= real_time).or(Some((node, real_time)));
                // A later choice must be ready too, so it keeps the tables.
                for &node in shard.nodes.iter().filter_map(|id| places.get(id)) {
                    if !built[node].contains(&&shard.slice) {
                        built[node].push(&shard.slice);
                        ledger.memory[node] =
                            ledger.memory[node].saturating_add(clerk.cost(index, &shard.slice).memory);
                    }
                }
            }
        }

        ledger.holding += clerk.served[pieces];
        for (index, piece) in ledger.pieces.iter_mut().enumerate() {
            let served = clerk.served[index];
            piece.load += served;
            if plan.plan.pieces[index].crew == Crew::Holders {
                ledger.holding += served;
            } else {
                for (node, &part) in clerk.fractions[index].iter().enumerate() {
                    ledger.nodes[node] += served * part;
                    ledger.shared[node] += served * part * f64::from(posts[index].len() > 1);
                }
            }
        }
        Ledger { delivered: clerk.delivered, ..ledger }
    }
}

/// Each shard falls to the first of its nodes that is there.
fn posts<'a>(
    crew: &'a Crew,
    places: &BTreeMap<NodeId, usize>,
    missing: &mut Option<NodeId>,
) -> Vec<Post<'a>> {
    let total: f64 = crew.teams().iter().map(|team| f64::from(team.share)).sum();
    let mut posts = Vec::new();
    for team in crew.teams().iter().filter(|team| team.share > 0) {
        for shard in &team.shards {
            match shard.nodes.iter().find_map(|id| places.get(id)) {
                Some(&node) => posts.push(Post { shard, node, time: f64::from(team.share) / total }),
                None => *missing = shard.nodes.first().copied(),
            }
        }
    }
    posts
}

impl<'a> Clerk<'a> {
    fn new(plan: &'a Compiled, machines: &'a Machines, posts: &[Vec<Post>]) -> Clerk<'a> {
        let count = machines.nodes.len();
        let fractions = plan.plan.pieces.iter().zip(posts).map(|(piece, posts)| {
            let even = if piece.crew == Crew::Holders { 1.0 / count as f64 } else { 0.0 };
            let mut fractions = vec![even; count];
            let written = plan.graph[piece.stages[0]].writes.first();
            for post in posts {
                fractions[post.node] +=
                    post.time * written.map_or(1.0, |w| fraction(&plan.graph, w.stream, &post.shard.slice));
            }
            fractions
        });
        let mut sampler = Sampler::new(plan);
        let bursts = bursts(plan, machines.floor);
        let pieces = plan.plan.pieces.iter().enumerate();
        Clerk {
            plan,
            machines,
            units: (0..posts.len()).map(|index| Unit::sample(&mut sampler, index)).collect(),
            peaks: pieces
                .map(|(index, piece)| Peaks::sample(&mut sampler, index, piece.span, &bursts))
                .collect(),
            costs: HashMap::new(),
            fractions: fractions.collect(),
            served: vec![Load::default(); posts.len() + 1],
            delivered: 0.0,
        }
    }

    fn ingest(&self) -> Load {
        let (graph, prices) = (&*self.plan.graph, &self.machines.prices);
        let bytes: f64 = graph.inputs.iter().map(|input| bytes_per_position(graph, input.stream)).sum();
        let blocks = (graph.inputs.len() * self.machines.sources) as f64 / graph.frame as f64;
        let seconds = bytes * prices.ingest + blocks * (prices.block + prices.message);
        Load::new(seconds, bytes, 0.0, bytes) * self.machines.copies()
    }

    fn cost(&mut self, index: usize, slice: &Slice) -> ShardCost {
        let (plan, unit, peaks) = (self.plan, &self.units[index], &self.peaks[index]);
        let (graph, piece) = (&*plan.graph, &plan.plan.pieces[index]);
        let axes =
            graph[piece.stages[0]].writes.iter().take(1).flat_map(|write| &graph[write.stream].shape.axes);
        let size =
            axes.map(|axis| slice.0.get(&axis.name).map_or(axis.len, ExactSizeIterator::len)).collect();
        *self.costs.entry((index, size)).or_insert_with(|| {
            let bytes = |stream: StreamId, tokens: f64| {
                tokens * graph[stream].shape.bytes() as f64 * fraction(graph, stream, slice)
            };
            let needed = unit.needs.iter().map(|need| bytes(need.stream, need.tokens / unit.busy));
            let made = plan
                .exports(index)
                .iter()
                .map(|&stream| bytes(stream, (ratio(graph[stream].rate) * piece.span as f64).ceil()));
            let largest_unit = needed.chain(made).sum::<f64>().max(peaks.bytes(graph, slice));
            let carry: f64 = piece.stages.iter().map(|&stage| carry_bytes(graph, piece, stage, slice)).sum();
            let segments = segments(graph, &piece.stages, slice, &[]);
            let memory = resident_bytes(graph, piece, slice, &segments) as f64 + largest_unit + carry;
            ShardCost {
                seconds: unit.seconds(plan, index, slice, &segments, self.machines),
                memory: memory as u64,
            }
        })
    }

    /// What running a shard for `time` of the units costs its node, and the part of that in kernels.
    /// What it costs those whom it asks is noted in `served`.
    fn charge(&mut self, index: usize, slice: &Slice, node: Option<usize>, time: f64) -> (Load, f64) {
        let (graph, prices) = (&*self.plan.graph, &self.machines.prices);
        let per_position = time / self.plan.plan.pieces[index].span as f64;
        let seconds = self.cost(index, slice).seconds * per_position;
        let unit = &self.units[index];
        let mut load = Load::new(seconds + unit.busy * prices.task * per_position, 0.0, 0.0, 0.0);

        for need in &unit.needs {
            let writer = self.plan.piece_of(need.stream);
            let count = self.machines.nodes.len() as f64;
            let by_chance = match (writer, node) {
                (None, _) => self.machines.copies() / count,
                (Some(writer), Some(node)) => self.fractions[writer][node],
                (Some(_), None) => 1.0 / count,
            };
            let away = (1.0 - by_chance).max(0.0) * per_position;
            let part = fraction(graph, need.stream, slice);
            let token_bytes = graph[need.stream].shape.bytes() as f64 * part;
            let bytes = (need.tokens - need.tokens_at_home) * token_bytes * away;
            let messages = (need.origins - need.origins_at_home) * self.fan_in(need, slice) * away;
            let cutting =
                if part < 1.0 { need.tokens * token_bytes * per_position * prices.copy } else { 0.0 };
            let talk = messages * prices.message;
            load += Load::new(bytes * prices.receive + talk, bytes, 0.0, 0.0);
            self.served[writer.unwrap_or(self.units.len())] +=
                Load::new(bytes * prices.send + talk + cutting, 0.0, bytes, 0.0);
        }

        for &stream in self.plan.exports(index).iter().filter(|&&stream| is_output(graph, stream)) {
            let consumers = self.machines.readers.get(&stream).copied().unwrap_or(1.0);
            let bytes = bytes_per_position(graph, stream) * fraction(graph, stream, slice) * time * consumers;
            load += Load::new(
                bytes * prices.send + unit.busy * consumers * prices.message * per_position,
                0.0,
                bytes,
                0.0,
            );
            self.delivered += bytes;
        }
        (load, seconds)
    }

    /// How many blocks of one frame, or shards of one unit, a slice takes something from.
    fn fan_in(&self, need: &Need, slice: &Slice) -> f64 {
        let axes = &self.plan.graph[need.stream].shape.axes;
        let team =
            self.plan.piece_of(need.stream).map(|piece| self.plan.plan.pieces[piece].crew.teams().first());
        let (parts, along) = match team {
            None => (self.machines.sources, axes.first()),
            Some(None) => (1, None),
            Some(Some(team)) => {
                (team.shards.len(), axes.iter().find(|axis| team.shards[0].slice.0.contains_key(&axis.name)))
            }
        };
        let ours = along.and_then(|axis| Some(slice.0.get(&axis.name)?.len() as f64 / axis.len as f64));
        (parts as f64 * ours.unwrap_or(1.0) + 1.0).min(parts as f64)
    }
}

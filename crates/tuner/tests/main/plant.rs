//! A cluster as a fluid: it runs at the rate that the cost model gives for its true condition, and reports the
//! counters that real nodes would. Nobody takes work from anybody, so a wrong share costs more than it really does.

use std::sync::Arc;
use std::time::{Duration, Instant};

use retune_compiler::{Crew, Layout, Machine, Machines, NodeId, Piece, Proposal, Style, predict};
use retune_graph::{Graph, StageId};
use retune_stages::chain::KernelCosts;
use retune_tuner::{Action, Decision, PieceUsage, PutUsage, Situation, Tuner, Usage};

const STEP: f64 = 0.25;
/// Seconds from a decision to its commit.
const PREPARATION: f64 = 1.0;
/// How much dearer every stage is than it claims, for the tuner to find out.
const DEARER: f64 = 1.3;

pub trait Rule {
    fn observe(&mut self, now: Duration, usage: &Usage, puts: &PutUsage);
    fn decide(&mut self, at: &Situation) -> Vec<Decision>;
}

impl Rule for Tuner {
    fn observe(&mut self, now: Duration, usage: &Usage, puts: &PutUsage) {
        self.observe_puts(puts);
        Tuner::observe(self, now, puts.node, usage);
    }

    fn decide(&mut self, at: &Situation) -> Vec<Decision> {
        if self.is_due(at.now) { Tuner::decide(self, at) } else { Vec::new() }
    }
}

/// One node at one time.
#[derive(Clone, Copy)]
pub struct Condition {
    /// The part of a core that it gets, and how much it does with that.
    pub granted: f64,
    pub efficiency: f64,
    pub link: f64,
    pub disk: f64,
}

pub const SOUND: Condition = Condition { granted: 1.0, efficiency: 1.0, link: 2e9, disk: 2e9 };

pub struct Plant {
    pub present: Proposal,
    /// Bytes a second.
    pub demand: f64,
    pub paused: bool,
    pub now: f64,
    /// Every decision but those to stay, with its time.
    pub switches: Vec<(f64, String)>,
    pub sharings: Vec<(f64, String)>,
    pub notes: Vec<(f64, String)>,
    pub last_stay: String,
    /// What the plan and the shares could carry at the last step, in bytes a second.
    pub limit: f64,
    pub longest_decision: Duration,
    /// It runs so much slower than its costs say whenever it is not dealt.
    pub hidden_loss: f64,
    epoch: u64,
    preparing: Option<(f64, Proposal)>,
    usages: Vec<Usage>,
    ingested: f64,
    delivered: f64,
}

/// With the costs of the fastest kernels, whichever this processor has. The cases choose their links and disks
/// to be scarce beside those.
pub fn program(name: &str) -> Arc<Graph> {
    program_with(name, KernelCosts::all()[0].1)
}

pub fn program_with(name: &str, costs: KernelCosts) -> Arc<Graph> {
    let path = format!("{}/../../programs/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Arc::new(costs.pin(retune_stages::load(&path, []).unwrap().graph))
}

impl Plant {
    /// The demand is `load` times what the first plan can carry on sound nodes.
    pub fn new(graph: &Arc<Graph>, nodes: usize, layout: Layout, load: f64) -> Plant {
        let machines = truth(graph, &vec![SOUND; nodes]);
        let present =
            Proposal::new(graph, &Style::from(layout).choices(graph, &machines), &machines).unwrap();
        Plant {
            demand: load * present.prediction.rate,
            limit: present.prediction.rate,
            present,
            paused: false,
            now: 0.0,
            switches: Vec::new(),
            sharings: Vec::new(),
            notes: Vec::new(),
            last_stay: String::new(),
            longest_decision: Duration::ZERO,
            hidden_loss: 1.0,
            epoch: 1,
            preparing: None,
            usages: vec![Usage::default(); nodes],
            ingested: 0.0,
            delivered: 0.0,
        }
    }

    /// A node's share of the input, where the mean is 1.
    pub fn share(&self, node: usize) -> f64 {
        let shares = &self.present.shares;
        let total: f64 = shares.iter().map(|&(_, share)| f64::from(share)).sum();
        f64::from(shares[node].1) / total * shares.len() as f64
    }

    /// `weather` gives the condition of a node at a time.
    pub fn run(
        &mut self,
        rule: &mut dyn Rule,
        seconds: f64,
        mut weather: impl FnMut(usize, f64) -> Condition,
    ) {
        for _ in 0..(seconds / STEP) as usize {
            self.now += STEP;
            let conditions: Vec<_> = (0..self.usages.len()).map(|node| weather(node, self.now)).collect();
            self.flow(rule, &conditions);
            match self.preparing.take_if(|(ready, _)| self.now >= *ready) {
                Some((_, next)) => {
                    (self.present, self.epoch) = (next, self.epoch + 1);
                    self.usages.iter_mut().for_each(|usage| usage.pieces.clear());
                }
                None if self.preparing.is_none() => self.consult(rule),
                None => {}
            }
        }
    }

    fn flow(&mut self, rule: &mut dyn Rule, conditions: &[Condition]) {
        let (plan, count) = (&self.present.compiled, conditions.len());
        let machines = truth(&plan.graph, conditions);
        let predicted = predict(plan, &self.present.shares, &machines);
        let position_bytes = predicted.rate / predicted.positions_per_second;
        let is_dealt = plan.plan.pieces[0].crew == Crew::Holders && plan.plan.pieces[0].stages.len() > 2;
        self.limit = predicted.rate / if is_dealt { 1.0 } else { self.hidden_loss };
        // Sources are held up once the store is a few seconds ahead.
        self.ingested += (self.demand * STEP).min(self.delivered + 5.0 * self.limit - self.ingested).max(0.0);
        let bytes = (self.limit * STEP).min(self.ingested - self.delivered);
        self.delivered += bytes;

        let seconds = Duration::from_secs_f64;
        let held: Vec<f64> = (0..count).map(|node| self.share(node) / count as f64).collect();
        let parts: Vec<_> = plan.plan.pieces.iter().map(|piece| parts(&plan.graph, piece, &held)).collect();
        for (node, (usage, it)) in self.usages.iter_mut().zip(conditions).enumerate() {
            usage.pieces.resize_with(parts.len(), PieceUsage::default);
            for (index, piece) in usage.pieces.iter_mut().enumerate() {
                let positions = bytes / position_bytes * parts[index][node];
                let processor = seconds(positions * predicted.piece_seconds[index] / it.efficiency);
                let work = positions * predicted.piece_busy[index];
                let elapsed = processor.div_f64(it.granted);
                (piece.epoch, piece.piece, piece.work) = (self.epoch, index, piece.work + work);
                (piece.processor, piece.elapsed) = (piece.processor + processor, piece.elapsed + elapsed);
                let workers = &mut usage.meters.workers;
                (workers.processor, workers.granted) =
                    (workers.processor + processor, workers.granted + processor);
                workers.elapsed += elapsed;
            }
            let (load, time) = (&predicted.nodes[node], bytes / predicted.rate);
            usage.clock = seconds(self.now);
            // The model leaves out the trickle that a node on trial is sent.
            let writing = (load.disk * time).max(1e6 / it.disk);
            usage.disk_bytes += (writing * it.disk) as u64;
            usage.meters.disk_busy += seconds(writing);
            usage.meters.received_bytes += (load.link * time * it.link) as u64;
            usage.meters.processor += seconds(load.processor * time * it.granted);
            let frame_seconds = position_bytes * plan.graph.frame as f64 / it.link.min(it.disk);
            let wait = frame_seconds / 2.0 / (1.0 - load.link.max(load.disk) * time / STEP).max(0.3);
            let puts = PutUsage { node: NodeId(node as u32), blocks: 1, elapsed: seconds(wait), diverted: 0 };
            rule.observe(usage.clock, usage, &puts);
        }
    }

    fn consult(&mut self, rule: &mut dyn Rule) {
        let predicted = &self.present.prediction;
        let position = |bytes: f64| (bytes / predicted.rate * predicted.positions_per_second) as u64;
        let situation = Situation {
            now: Duration::from_secs_f64(self.now),
            machines: Machines::alike(self.usages.len()),
            name: &|node| format!("node{}", node.0),
            epoch: self.epoch,
            plan: &self.present.compiled,
            shares: &self.present.shares,
            placements: 1,
            overlapping: false,
            ingested: position(self.ingested),
            delivered: position(self.delivered),
            wanted: true,
            paused: self.paused,
        };
        let start = Instant::now();
        let decisions = rule.decide(&situation);
        self.longest_decision = self.longest_decision.max(start.elapsed());
        for Decision { action, reason } in decisions {
            match action {
                Action::Stay => self.last_stay = reason,
                Action::SwitchSeen => self.notes.push((self.now, reason)),
                Action::SharesSeen => self.sharings.last_mut().unwrap().1 += &format!(". {reason}"),
                Action::Share(shares) => {
                    self.present.shares = shares;
                    self.sharings.push((self.now, reason));
                }
                Action::Switch(proposal) => {
                    self.preparing = Some((self.now + PREPARATION, *proposal));
                    self.switches.push((self.now, reason));
                }
            }
        }
    }
}

pub fn truth(graph: &Graph, conditions: &[Condition]) -> Machines {
    let nodes = conditions.iter().zip(0..).map(|(it, id)| Machine {
        speed: it.granted * it.efficiency,
        link_rate: it.link,
        disk_rate: it.disk,
        ..Machine::usual(NodeId(id))
    });
    let corrections = (0..graph.stages.len()).map(|stage| (StageId(stage), DEARER)).collect();
    Machines { corrections, ..Machines::new(nodes.collect()) }
}

/// The part of a piece that each node does.
fn parts(graph: &Graph, piece: &Piece, held: &[f64]) -> Vec<f64> {
    let Crew::Teams(teams) = &piece.crew else { return held.to_vec() };
    let shape = &graph[graph[piece.stages[0]].writes[0].stream].shape;
    let (total, mut parts) =
        (teams.iter().map(|team| f64::from(team.share)).sum::<f64>(), vec![0.0; held.len()]);
    for (team, shard) in teams.iter().flat_map(|team| team.shards.iter().map(move |shard| (team, shard))) {
        let slice = shape.region(&shard.slice).elements() as f64 / shape.elements() as f64;
        parts[shard.nodes[0].0 as usize] += f64::from(team.share) / total * slice;
    }
    parts
}

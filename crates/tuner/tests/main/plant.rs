//! A cluster as a fluid: it runs at the rate that the cost model gives for its true condition, and reports the
//! figures that real nodes would. Its dealer is perfect.

use std::sync::Arc;
use std::time::{Duration, Instant};

use retune_compiler::{
    Crew, Epoch, Layout, Machine, Machines, NodeId, Piece, Proposal, Style, predict, seconds_by_stage,
};
use retune_graph::{Graph, Slice, StageId};
use retune_stages::chain::KernelCosts;
use retune_tuner::{Action, Decision, Meters, PieceUsage, Service, Situation, StageTime, Tuner, Usage};

const STEP: f64 = 0.25;
/// Seconds from a decision to its commit.
const PREPARATION: f64 = 1.0;
/// How much dearer every stage is than it claims, for the tuner to find out.
const DEARER: f64 = 1.3;
/// The part of a link's rate that bursts of input leave in use.
const USABLE_LINK: f64 = 0.85;
/// A node that limits a plan uses at least this part of its processor. The rest is waiting.
const FLAT_OUT: f64 = 0.85;
/// As in a node's own estimate of a task's cost.
const TASKS_REMEMBERED: f64 = 8.0;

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
    pub notes: Vec<(f64, String)>,
    pub last_stay: String,
    /// What the plan could carry at the last step, in bytes a second.
    pub limit: f64,
    pub longest_decision: Duration,
    /// It runs so much slower than its costs say whenever it is not dealt.
    pub hidden_loss: f64,
    /// The factor for a plan's rate that no cost explains.
    pub luck: fn(&Proposal) -> f64,
    /// Whether work waits for blocks that its sources are late to bring, and so not for cores.
    pub waits_for_sources: bool,
    /// Whether a node's part of a core is a quota, within which it runs the faster the less it has to do.
    pub is_under_quota: bool,
    /// The node whose link a test has found full.
    pub full_link: Option<usize>,
    /// How much dearer still the last stage is than it claims.
    pub last_stage_dearer: f64,
    /// What the controller would say against a plan.
    pub obstacle: fn(&Proposal) -> Option<String>,
    /// Whether a plan would be withdrawn.
    pub is_withdrawn: fn(&Proposal) -> bool,
    pub epoch: Epoch,
    preparing: Option<(f64, Proposal)>,
    usages: Vec<Usage>,
    ingested: f64,
    /// Bytes.
    pub delivered: f64,
}

/// With the costs of the fastest kernels, whichever this processor has. The cases choose their links and disks
/// to be scarce beside those.
pub fn program(name: &str) -> Arc<Graph> {
    program_with(name, KernelCosts::all()[0].1)
}

/// `words` are a shipped program's name, and any parameters, as in `search beams=8`.
pub fn program_with(words: &str, costs: KernelCosts) -> Arc<Graph> {
    let name = words.split(' ').next().unwrap();
    let defines = words.split(' ').filter_map(|word| word.split_once('='));
    let defines = defines.map(|(name, value)| (name.to_string(), value.to_string()));
    let path = format!("{}/../../programs/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Arc::new(costs.pin(retune_stages::load(&path, defines).unwrap().graph))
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
            notes: Vec::new(),
            last_stay: String::new(),
            longest_decision: Duration::ZERO,
            hidden_loss: 1.0,
            luck: |_| 1.0,
            waits_for_sources: false,
            is_under_quota: false,
            full_link: None,
            last_stage_dearer: 1.0,
            obstacle: |_| None,
            is_withdrawn: |_| false,
            epoch: Epoch(1),
            preparing: None,
            usages: vec![Usage::default(); nodes],
            ingested: 0.0,
            delivered: 0.0,
        }
    }

    /// `weather` gives the condition of a node at a time.
    pub fn run(&mut self, tuner: &mut Tuner, seconds: f64, mut weather: impl FnMut(usize, f64) -> Condition) {
        for _ in 0..(seconds / STEP) as usize {
            self.now += STEP;
            let conditions: Vec<_> = (0..self.usages.len()).map(|node| weather(node, self.now)).collect();
            self.flow(tuner, &conditions);
            match self.preparing.take_if(|(ready, _)| self.now >= *ready) {
                Some((_, next)) if (self.is_withdrawn)(&next) => {
                    tuner.note_withdrawal(Duration::from_secs_f64(self.now))
                }
                Some((_, next)) => {
                    (self.present, self.epoch) = (next, self.epoch.next());
                    self.usages.iter_mut().for_each(|usage| usage.pieces.clear());
                }
                None if self.preparing.is_none() && tuner.is_due(Duration::from_secs_f64(self.now)) => {
                    self.consult(tuner)
                }
                None => {}
            }
        }
    }

    fn flow(&mut self, tuner: &mut Tuner, conditions: &[Condition]) {
        let plan = &self.present.compiled;
        let mut machines = truth(&plan.graph, conditions);
        machines.corrections.last_entry().into_iter().for_each(|it| *it.into_mut() *= self.last_stage_dearer);
        let predicted = predict(plan, &machines);
        let position_bytes = predicted.rate / predicted.positions_per_second;
        let is_dealt = plan.plan.pieces[0].crew == Crew::Holders && plan.plan.pieces[0].stages.len() > 2;
        self.limit =
            (self.luck)(&self.present) * predicted.rate / if is_dealt { 1.0 } else { self.hidden_loss };
        // Sources are held up once the store is a few seconds ahead.
        self.ingested += (self.demand * STEP).min(self.delivered + 5.0 * self.limit - self.ingested).max(0.0);
        let bytes = (self.limit * STEP).min(self.ingested - self.delivered);
        self.delivered += bytes;

        let seconds = Duration::from_secs_f64;
        let held: Vec<f64> = predicted.nodes.iter().map(|node| node.input).collect();
        let parts: Vec<_> = plan.plan.pieces.iter().map(|piece| parts(&plan.graph, piece, &held)).collect();
        let shares = Vec::from_iter(plan.plan.pieces.iter().map(|piece| {
            let all = seconds_by_stage(&plan.graph, &piece.stages, &Slice::default(), &machines);
            let total = all.values().sum::<f64>().max(f64::MIN_POSITIVE);
            Vec::from_iter(all.into_iter().map(|(stage, seconds)| (stage, seconds / total)))
        }));
        for (node, (usage, it)) in self.usages.iter_mut().zip(conditions).enumerate() {
            usage.pieces.resize_with(parts.len(), PieceUsage::default);
            for (index, piece) in usage.pieces.iter_mut().enumerate() {
                let positions = bytes / position_bytes * parts[index][node];
                let processor = seconds(positions * predicted.piece_seconds[index] / it.efficiency);
                let (work, busy) = (positions * predicted.piece_busy[index], predicted.piece_busy[index]);
                (piece.epoch, piece.piece, piece.work) = (self.epoch, index, piece.work + work);
                if work > 0.0 {
                    piece.tasks += 1;
                    let cost = predicted.piece_seconds[index] / busy / it.efficiency;
                    piece.cost += (cost - piece.cost) / if piece.cost > 0.0 { TASKS_REMEMBERED } else { 1.0 };
                }
                usage.meters.workers.processor += processor;
                for &(stage, share) in shares[index].iter().filter(|it| it.0.0 < Meters::MAX_STAGES) {
                    let stages = &mut usage.meters.stages;
                    stages.extend((stages.len()..=stage.0).map(StageId).map(|stage| StageTime {
                        stage,
                        kernel: stage,
                        processor: Duration::ZERO,
                    }));
                    stages[stage.0].processor += processor.mul_f64(share);
                }
            }
            let (load, time) = (&predicted.nodes[node], bytes / predicted.rate);
            usage.clock = seconds(self.now);
            usage.queue =
                u64::from(self.ingested > self.delivered && !self.waits_for_sources && load.processor > 0.9);
            // The dealer tries even the slowest node now and then.
            usage.disk_bytes += 1 + (load.disk * time * it.disk) as u64;
            usage.meters.processor += seconds(load.processor * time * it.granted);
            let (link_rate, disk_rate) = (Some(it.link), Some(it.disk));
            let busy = (load.processor * time / STEP / FLAT_OUT).min(1.0);
            let speed = if self.is_under_quota { (it.granted / busy).min(1.0) } else { it.granted };
            usage.meters.workers.elapsed += seconds(STEP * busy * it.granted / speed);
            let was_link_full = self.full_link == Some(node);
            usage.service = Service { speed: Some(speed), link_rate, disk_rate, was_link_full, stopped: 0.0 };
            tuner.observe(usage.clock, NodeId(node as u32), usage);
        }
    }

    fn consult(&mut self, tuner: &mut Tuner) {
        let predicted = &self.present.prediction;
        let position = |bytes: f64| (bytes / predicted.rate * predicted.positions_per_second) as u64;
        // Output comes a token at a time, and a consumer waits only for one whose input has all come.
        let graph = &self.present.compiled.graph;
        let steps =
            graph.outputs.iter().map(|output| graph[output.stream].rate).map(|rate| rate.per / rate.count);
        let step = steps.max().unwrap().max(1);
        let (ingested, delivered) = (position(self.ingested), position(self.delivered) / step * step);
        let situation = Situation {
            now: Duration::from_secs_f64(self.now),
            machines: Machines::alike(self.usages.len()),
            name: &|node| format!("node{}", node.0),
            obstacle: &self.obstacle,
            epoch: self.epoch,
            plan: &self.present.compiled,
            cut: 0,
            is_on_probation: false,
            ingested,
            delivered,
            wanted: ingested >= delivered + step,
            paused: self.paused,
        };
        let start = Instant::now();
        let decision = tuner.decide(&situation);
        self.longest_decision = self.longest_decision.max(start.elapsed());
        if let Some(Decision { action, reason }) = decision {
            match action {
                // The plant has no stand-ins, and the plan stays.
                Action::Bypass(_) => {}
                Action::Stay => self.last_stay = reason,
                Action::SwitchSeen => self.notes.push((self.now, reason)),
                Action::Switch(proposal) | Action::Abandon(proposal, _) => {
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
        link_rate: USABLE_LINK * it.link,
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

//! The cluster as the compiler should see it: the rates that nodes report, and what work really costs on them.

mod contrast;
mod costs;
mod efficiency;
mod level;
mod node;
mod profile;
mod stamina;

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::{Machine, Machines, NodeId, predict, rate_text, seconds_by_stage};
use retune_graph::Graph;

pub(crate) use self::costs::Costs;
use self::costs::Overhead;
use self::level::Level;
pub(crate) use self::level::{LARGE_CHANGE, MEMORY, NOISE};
pub use self::node::{Cause, Slowness};
use self::node::{NodeModel, Norms, Rates, Timing};
use self::profile::Profile;
use crate::numbers::{apart, median};
use crate::{KernelLoad, Situation, Usage};

/// Input comes in bursts, so a link cannot be kept full. This part of its rate is what clusters were seen to use.
const USABLE_LINK: f64 = 0.85;

/// While output slips, a large fall is believed after so many reports. A pause spoils fewer.
const URGENT_SAMPLES: usize = 3;

/// How far each decision moves the part of the nodes at which tasks wait for a core.
const QUEUE_SMOOTHING: f64 = 0.2;

#[derive(Clone)]
pub(crate) struct Model {
    nodes: BTreeMap<NodeId, NodeModel>,
    norms: Norms,
    costs: Costs,
    profile: Profile,
    /// The part of the nodes at which tasks have lately waited for a core.
    queueing: f64,
    /// Bytes of input in one position.
    position_bytes: f64,
    transit: f64,
    /// What has been spent outside tasks since delivery stood at `delivered`.
    overhead: Overhead,
    delivered: u64,
}

impl Model {
    pub fn new(graph: &Graph) -> Model {
        let inputs = graph.inputs.iter().map(|input| &graph[input.stream]);
        let position_bytes: f64 = inputs
            .map(|input| input.shape.bytes() as f64 * input.rate.count as f64 / input.rate.per as f64)
            .sum();
        let (nodes, norms, costs, profile, queueing, overhead) = Default::default();
        Model { nodes, norms, costs, profile, queueing, position_bytes, transit: 0.0, overhead, delivered: 0 }
    }

    pub fn observe(&mut self, now: Duration, id: NodeId, usage: &Usage) {
        let is_same_process = |old: &Usage| old.clock <= usage.clock && old.busy <= usage.busy;
        let Some(node) = self.nodes.get_mut(&id).filter(|node| is_same_process(node.latest())) else {
            self.nodes.insert(id, NodeModel::new(usage));
            return;
        };
        self.overhead.seconds +=
            usage.meters.overhead().as_secs_f64() - node.latest().meters.overhead().as_secs_f64();
        self.overhead.stored_bytes += usage.disk_bytes.saturating_sub(node.latest().disk_bytes) as f64;
        self.profile.record(now, &node.latest().meters, &usage.meters);
        node.observe(now, usage, &self.norms);
    }

    /// Whether a node's last reports may call for a decision at once.
    pub fn is_alarming(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.has_fallen(URGENT_SAMPLES))
    }

    /// Call while output slips, when there is no time to see whether a large fall lasts.
    ///
    /// Nodes that change together report it a moment apart, and one plan should answer them all. So once one fall is
    /// believed, other changes need one report less.
    pub fn hurry(&mut self) {
        if self.nodes.values().any(|node| node.has_fallen(URGENT_SAMPLES)) {
            self.nodes.values_mut().for_each(|node| node.believe(URGENT_SAMPLES - 1));
        }
    }

    /// Prices are learnt only while `is_settled`, since building kernels is no cost of traffic.
    pub fn learn(&mut self, at: &Situation, is_settled: bool, is_behind: bool) {
        let known = self.costs.apply(at.machines.clone());
        self.set_handicaps(at, &known);
        let stamina = self.best_stamina(at);
        let nodes = || at.machines.nodes.iter().filter_map(|node| self.nodes.get(&node.id));
        let queueing =
            nodes().filter(|node| node.latest().queue > 0).count() as f64 / known.nodes.len() as f64;
        self.queueing += QUEUE_SMOOTHING * (queueing - self.queueing);
        let mut timings: BTreeMap<_, Vec<Timing>> = BTreeMap::new();
        for (piece, timing) in nodes().flat_map(NodeModel::timings) {
            timings.entry(piece).or_default().push(timing);
        }
        let timings =
            timings.into_iter().filter_map(|(piece, all)| Some((piece, Timing::usual(&all)?))).collect();
        let rates = medians(&Vec::from_iter(nodes().map(|node| node.rates(Level::present))));
        let frame_bytes = self.position_bytes * at.plan.graph.frame as f64;
        self.nodes.values_mut().for_each(|node| node.compare(rates, frame_bytes, is_behind));

        let predicted = predict(at.plan, &known);
        let speed = rates.speed.unwrap_or(1.0);
        let cores = median(at.machines.nodes.iter().map(|node| node.cores as f64)).unwrap_or(1.0);
        // A node stores two frames for each that it computes.
        let input = rates.speed.unwrap_or(0.0) * cores / predicted.seconds_per_byte;
        let (ample_link, ample_disk) = (predicted.wire_ratio * input, 2.0 * input);
        self.norms = Norms { rates, timings, ample_link, ample_disk, stamina };
        self.nodes.values_mut().for_each(|node| node.judge(at.now, &self.norms));
        let units = at.plan.plan.pieces.iter().zip(&predicted.piece_seconds).map(|(piece, seconds)| {
            let shards = piece.crew.teams().first().map_or(1, |team| team.shards.len());
            seconds * piece.span as f64 / shards as f64
        });
        self.transit = units.sum::<f64>() / speed;
        self.costs.learn_stages(at.plan, (&predicted, &known), &self.profile, |piece| {
            Some(self.norms.timings.get(&(at.epoch, piece))?.cost)
        });
        // From one delivery to the next, however long an integration takes.
        if at.delivered > self.delivered {
            let positions = at.delivered - std::mem::replace(&mut self.delivered, at.delivered);
            let overhead =
                Overhead { delivered_positions: positions as f64, ..std::mem::take(&mut self.overhead) };
            if is_settled {
                self.costs.learn_prices(&predicted, self.position_bytes, &overhead);
            }
        }
    }

    /// The best speed that any node has kept up during this overload, or zero if that is over.
    fn best_stamina(&mut self, at: &Situation) -> f64 {
        for machine in &at.machines.nodes {
            self.nodes.entry(machine.id).and_modify(|node| node.cores = machine.cores);
        }
        let records = self.nodes.values().filter_map(|node| node.stamina.record());
        match records.reduce(|a, b| (a.0.max(b.0), a.1.max(b.1))) {
            Some((last, best)) if at.now < last + stamina::REST => best,
            _ => {
                self.nodes.values_mut().for_each(|node| node.stamina.forget());
                0.0
            }
        }
    }

    /// So that a node with an awkward slice of a sequential piece is not taken for a slow one.
    fn set_handicaps(&mut self, at: &Situation, known: &Machines) {
        let graph = &*at.plan.graph;
        for (index, piece) in at.plan.plan.pieces.iter().enumerate().filter(|it| at.plan.is_sequential(it.0))
        {
            let (shape, mut by_size) =
                (&graph[graph[piece.stages[0]].writes[0].stream].shape, BTreeMap::new());
            let shards = piece.crew.teams().iter().flat_map(|team| &team.shards).map(|shard| {
                let size = shape.region(&shard.slice).elements();
                let seconds = || seconds_by_stage(graph, &piece.stages, &shard.slice, known).values().sum();
                (
                    shard.nodes[0],
                    size as f64 / shape.elements() as f64,
                    *by_size.entry(size).or_insert_with(seconds),
                )
            });
            let shards: Vec<(NodeId, f64, f64)> = shards.collect();
            let total: f64 = shards.iter().map(|&(.., seconds)| seconds).sum();
            for (node, part, seconds) in shards {
                let handicap = seconds / total / part;
                if let Some(node) = self.nodes.get_mut(&node).filter(|_| handicap.is_normal()) {
                    node.set_handicap((at.epoch, index), handicap);
                }
            }
        }
    }

    pub fn loads(&self) -> Vec<KernelLoad> {
        self.profile.loads()
    }

    /// Whether tasks wait for a core at most nodes, most of the time.
    pub fn are_cores_full(&self) -> bool {
        self.queueing > 0.5
    }

    /// `known` with the rates that its nodes have now.
    pub fn present(&self, known: &Machines) -> Machines {
        self.machines(known, Level::present)
    }

    /// `known` with the rates that its nodes can be depended on for.
    pub fn dependable(&self, known: &Machines) -> Machines {
        self.machines(known, Level::dependable)
    }

    /// `known` with the rates that its nodes are about to be depended on for. Plans are made for these.
    pub fn upcoming(&self, known: &Machines) -> Machines {
        self.for_planning(known, Level::upcoming)
    }

    /// The same if every recovery is believed.
    pub fn hopeful(&self, known: &Machines) -> Machines {
        self.for_planning(known, |level| Some(level.upcoming()?.max(level.present()?)))
    }

    /// In bytes a second, once any link has been timed.
    pub fn usual_link(&self) -> Option<f64> {
        self.norms.rates.link
    }

    /// A node that is named as slow is counted on for less than it shows. Its rates are the least certain, and if it
    /// cannot keep up with a shard it holds back all the others.
    fn for_planning(&self, known: &Machines, level: fn(&Level) -> Option<f64>) -> Machines {
        let mut machines = self.machines(known, level);
        for node in &mut machines.nodes {
            match self.slowness(node.id).map(|slowness| slowness.cause) {
                Some(Cause::Processor(_) | Cause::Stopped(_)) => node.speed /= NOISE,
                Some(Cause::Link { .. }) => node.link_rate /= NOISE,
                Some(Cause::Disk { .. }) | None => {}
            }
        }
        machines
    }

    fn machines(&self, known: &Machines, level: fn(&Level) -> Option<f64>) -> Machines {
        let model = |node: &Machine| self.nodes.get(&node.id);
        let usual = medians(&Vec::from_iter(known.nodes.iter().filter_map(model).map(|it| it.rates(level))));
        // A node that is near the median counts as equal to it, so that noise can never show a gain.
        let even = |own: Option<f64>, usual: Option<f64>, noise: f64| {
            own.filter(|&own| usual.is_some_and(|usual| apart(own, usual) >= noise)).or(usual)
        };
        let rates =
            known.nodes.iter().map(|node| model(node).map(|it| it.distinct_rates(level)).unwrap_or_default());
        let nodes = known.nodes.iter().zip(rates).map(|(node, own)| Machine {
            speed: even(own.speed, usual.speed, NOISE).unwrap_or(node.speed),
            // A transfer is timed with the noise of both its ends.
            link_rate: even(own.link, usual.link, LARGE_CHANGE)
                .map_or(node.link_rate, |rate| USABLE_LINK * rate),
            disk_rate: even(own.disk, usual.disk, LARGE_CHANGE).unwrap_or(node.disk_rate),
            ..node.clone()
        });
        self.costs.apply(Machines { nodes: nodes.collect(), ..known.clone() })
    }

    pub fn forget_stages(&mut self, graph: &retune_graph::Graph) {
        self.costs.forget_stages(graph);
    }

    pub fn costs(&self) -> &Costs {
        &self.costs
    }

    /// The seconds that a unit takes to pass through every piece of the plan, with no waiting.
    pub fn transit(&self) -> f64 {
        self.transit
    }

    pub fn has_timed_any(&self) -> bool {
        !self.norms.timings.is_empty()
    }

    /// Whether every piece of the newest plan has been timed.
    pub fn has_timed(&self, at: &Situation) -> bool {
        (0..at.plan.plan.pieces.len()).all(|piece| self.norms.timings.contains_key(&(at.epoch, piece)))
    }

    /// Against the median node's. Short tasks lose time on their way to a core, on sound nodes too.
    pub fn speed(&self, node: NodeId) -> Option<f64> {
        Some(self.nodes.get(&node)?.rates(Level::present).speed? / self.norms.rates.speed?)
    }

    pub fn slowness(&self, node: NodeId) -> Option<Slowness> {
        self.nodes.get(&node)?.slowness()
    }

    /// The bytes of input in so many positions.
    pub fn bytes(&self, positions: f64) -> f64 {
        positions * self.position_bytes
    }

    /// As bytes of input.
    pub fn rate_text(&self, positions_per_second: f64) -> String {
        rate_text(self.bytes(positions_per_second))
    }
}

fn medians(all: &[Rates]) -> Rates {
    let of = |rate: fn(&Rates) -> Option<f64>| median(all.iter().filter_map(rate));
    Rates { speed: of(|it| it.speed), link: of(|it| it.link), disk: of(|it| it.disk) }
}

/// Whether they are the same nodes, and their rates differ only by noise.
pub(crate) fn are_alike(a: &Machines, b: &Machines) -> bool {
    a.nodes.len() == b.nodes.len()
        && a.nodes.iter().zip(&b.nodes).all(|(a, b)| {
            let pairs = [(a.speed, b.speed), (a.link_rate, b.link_rate), (a.disk_rate, b.disk_rate)];
            a.id == b.id && pairs.into_iter().all(|(a, b)| apart(a, b) < NOISE)
        })
}

//! All that has been measured: of each node, of what they have in common, and of what work costs.

mod costs;
mod machines;

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::{NodeId, Resource, predict};
use retune_graph::Graph;

pub(crate) use self::costs::Costs;
use self::costs::Overhead;
pub(crate) use self::machines::{Purpose, SAME_RATE, SAME_SPEED, at_its_best, capacity};
use crate::numbers::{median, quantile, since};
use crate::watch::{AMPLE, GOOD, Level, Norms, Watch};
use crate::{PutUsage, Situation, Usage};

pub(crate) struct Model {
    pub nodes: BTreeMap<NodeId, Watch>,
    pub costs: Costs,
    /// Bytes of input in one position.
    pub position_bytes: f64,
    pub norms: Norms,
    /// What limits the link or the disk of most nodes, in bytes a second.
    pub common: [(Resource, Level); 2],
    /// Seconds for a unit to pass through every piece of the plan, with no waiting.
    pub transit: f64,
    /// Whether the nodes would barely keep up at what they can be depended on for. Only then is it worth
    /// following every swing of a restless one.
    pub is_tight: bool,
    overhead: Overhead,
    delivered: u64,
}

impl Model {
    pub fn new(graph: &Graph) -> Model {
        let inputs = graph.inputs.iter().map(|input| &graph[input.stream]);
        let position_bytes: f64 = inputs
            .map(|input| input.shape.bytes() as f64 * input.rate.count as f64 / input.rate.per as f64)
            .sum();
        Model {
            nodes: BTreeMap::new(),
            costs: Costs::default(),
            position_bytes,
            norms: Norms::new(position_bytes * graph.frame as f64),
            transit: 0.0,
            common: [Resource::Link, Resource::Disk].map(|resource| (resource, Level::new(AMPLE))),
            is_tight: false,
            overhead: Overhead::default(),
            delivered: 0,
        }
    }

    pub fn observe(&mut self, now: Duration, node: NodeId, usage: &Usage) {
        let is_same_process = |old: &Usage| old.clock <= usage.clock && old.busy <= usage.busy;
        let Some(watch) = self.nodes.get_mut(&node).filter(|watch| is_same_process(&watch.latest)) else {
            self.nodes.insert(node, Watch::new(usage));
            return;
        };
        let (new, old) = (&usage.meters, &watch.latest.meters);
        self.overhead.seconds +=
            since(new.processor, old.processor) - since(new.workers.processor, old.workers.processor);
        self.overhead.stored_bytes += usage.disk_bytes.saturating_sub(watch.latest.disk_bytes) as f64;
        watch.observe(now, usage, &self.norms);
    }

    pub fn observe_puts(&mut self, puts: &PutUsage) {
        if let Some(watch) = self.nodes.get_mut(&puts.node) {
            watch.next_window.observe_puts(puts);
        }
    }

    /// Prices and common limits are learnt only while `is_settled`: no kernels are being built.
    pub fn learn(&mut self, at: &Situation, is_settled: bool) {
        let watches = Vec::from_iter(at.machines.nodes.iter().filter_map(|node| self.nodes.get(&node.id)));
        self.norms.learn(&watches);
        if is_settled {
            learn_common(&mut self.common, at.now, &watches);
        }
        let delivered = at.delivered.saturating_sub(std::mem::replace(&mut self.delivered, at.delivered));
        let overhead =
            Overhead { delivered_positions: delivered as f64, ..std::mem::take(&mut self.overhead) };
        let predicted = predict(at.plan, at.shares, &self.costs.apply(at.machines.clone()));
        let speed = self.norms.speed.unwrap_or(1.0);
        let cores = median(at.machines.nodes.iter().map(|node| node.cores as f64)).unwrap_or(1.0);
        self.norms.traffic.intake = 2.0 * speed * cores / predicted.seconds_per_byte;
        let units = at.plan.plan.pieces.iter().zip(&predicted.piece_seconds).map(|(piece, seconds)| {
            seconds * piece.span as f64
                / piece.crew.teams().first().map_or(1, |team| team.shards.len()) as f64
        });
        self.transit = units.sum::<f64>() / speed;
        if is_settled && delivered > 0 {
            self.costs.learn_prices(&predicted, self.position_bytes, &overhead);
        }
        self.costs
            .learn_stages(at.plan, &predicted, |piece| self.norms.pieces.get(&(at.epoch, piece)).copied());
        if delivered > 0 {
            self.nodes.values_mut().for_each(|watch| watch.presume_mended(at.now, &self.norms));
        }
    }

    /// Whether every piece of the newest plan has been timed.
    pub fn knows(&self, at: &Situation) -> bool {
        (0..at.plan.plan.pieces.len()).all(|piece| self.norms.pieces.contains_key(&(at.epoch, piece)))
    }

    pub fn blame(&self, node: NodeId) -> Option<Resource> {
        self.nodes.get(&node)?.blame(&self.norms)
    }
}

fn learn_common(common: &mut [(Resource, Level)], now: Duration, watches: &[&Watch]) {
    let traffic = || watches.iter().map(|watch| &watch.traffic);
    let carried = median(traffic().map(|it| it.carried)).unwrap_or(0.0);
    for (resource, level) in common {
        let rates = traffic().map(|it| it.bound.filter(|it| it.0 == *resource).map_or(AMPLE, |it| it.1));
        // Of nearly all: a few good nodes are reason enough to treat the others as the odd ones.
        quantile(rates, GOOD).into_iter().for_each(|rate| level.record(now, rate.max(1.0)));
        if *resource == Resource::Link && carried > SAME_SPEED * level.dependable() {
            *level = Level::new(AMPLE);
        }
    }
}

//! All that has been measured, as the [`Machines`] that the compiler plans for.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::{Machine, Machines, NodeId, Resource, predict};
use retune_graph::Graph;

use crate::costs::{Costs, Overhead};
use crate::level::Level;
use crate::traffic::{AMPLE, GOOD, Yardstick};
use crate::watch::{Norms, Watch, since};
use crate::{PutUsage, Situation, Usage, apart, median, quantile};

/// A plan treats nodes this close to the median as equal, so that noise can never show a gain.
pub(crate) const SAME_SPEED: f64 = 1.2;
/// Links and disks are timed more roughly than processors.
pub(crate) const SAME_RATE: f64 = 1.5;
/// One slow link or disk is not worth planning to its limit, where it would always be late.
const USABLE: f64 = 0.8;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Outlook {
    /// For the next few seconds.
    Expected,
    /// The same, as if good links and disks kept up with the processors. What limits them all may be one disk
    /// or one switch that they share, and is no reason to give a slow processor as much as a fast one.
    Relative,
    /// For the life of a plan.
    Dependable,
}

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
            norms: Norms {
                pieces: BTreeMap::new(),
                speed: None,
                traffic: Yardstick::new(position_bytes * graph.frame as f64, 0.0, [].into_iter()),
            },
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

    pub fn receipts(&mut self, puts: &PutUsage) {
        if let Some(watch) = self.nodes.get_mut(&puts.node) {
            watch.windows.receipts(puts);
        }
    }

    /// Brings the costs up to date. Prices are learnt only while `is_steady`: no kernels are being built.
    pub fn learn(&mut self, at: &Situation, is_steady: bool) {
        let watches = || at.machines.nodes.iter().filter_map(|node| self.nodes.get(&node.id));
        let mut costs: BTreeMap<_, Vec<f64>> = BTreeMap::new();
        for (piece, cost) in watches().flat_map(Watch::costs) {
            // Negated, so that of two nodes the faster is the norm.
            costs.entry(piece).or_default().push(-cost);
        }
        let traffic = || watches().map(|watch| &watch.traffic);
        self.norms.traffic =
            Yardstick::new(self.norms.traffic.frame_bytes, self.norms.traffic.intake, traffic());
        let carried = median(traffic().map(|it| it.carried)).unwrap_or(0.0);
        for (resource, level) in self.common.iter_mut().filter(|_| is_steady) {
            let rates = traffic().map(|it| it.bound.filter(|it| it.0 == *resource).map_or(AMPLE, |it| it.1));
            // Of nearly all: a few good nodes are reason enough to treat the others as the odd ones.
            quantile(rates, GOOD).into_iter().for_each(|rate| level.record(at.now, rate.max(1.0)));
            if *resource == Resource::Link && carried > SAME_SPEED * level.dependable() {
                *level = Level::new(AMPLE);
            }
        }
        self.norms.speed = median(watches().filter(|it| it.speed.is_known()).map(|it| it.speed.expected()));
        self.norms.pieces =
            costs.into_iter().filter_map(|(piece, all)| Some((piece, -median(all)?))).collect();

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
        if is_steady && delivered > 0 {
            self.costs.learn_prices(&predicted, self.position_bytes, &overhead);
        }
        self.costs
            .learn_stages(at.plan, &predicted, |piece| self.norms.pieces.get(&(at.epoch, piece)).copied());
        if delivered > 0 {
            self.nodes.values_mut().for_each(|watch| watch.probe(at.now, &self.norms));
        }
    }

    /// Whether every piece of the newest plan has been timed.
    pub fn knows(&self, at: &Situation) -> bool {
        (0..at.plan.plan.pieces.len()).all(|piece| self.norms.pieces.contains_key(&(at.epoch, piece)))
    }

    pub fn blame(&self, node: NodeId) -> Option<Resource> {
        self.nodes.get(&node)?.blame(&self.norms)
    }

    /// The speed that shares go by.
    pub fn followed(&self, speed: &Level) -> f64 {
        if speed.is_restless() && !self.is_tight { speed.expected() } else { speed.latest() }
    }

    /// For telling and not for deciding: nothing is held in reserve, and a node on trial counts for what it can do.
    pub fn as_timed(&self, known: &Machines, speed: impl Fn(&Level) -> f64) -> Machines {
        let mut machines = self.machines(known, Outlook::Expected);
        let [(_, links), (_, disks)] = &self.common;
        for node in &mut machines.nodes {
            let Some(watch) = self.nodes.get(&node.id) else { continue };
            node.link_rate = links.dependable().min(watch.traffic.link.dependable());
            node.disk_rate = disks.dependable().min(watch.traffic.disk.dependable());
            if watch.speed.is_known() {
                node.speed = speed(&watch.speed);
            }
        }
        even_out(&mut machines.nodes, SAME_SPEED, |node| &mut node.speed);
        machines
    }

    pub fn machines(&self, known: &Machines, outlook: Outlook) -> Machines {
        let (Yardstick { good, intake, .. }, [(_, links), (_, disks)]) = (self.norms.traffic, &self.common);
        let timed = self.nodes.values().filter(|watch| watch.speed.is_known());
        let usual = median(timed.map(|watch| watch.speed.expected())).unwrap_or(1.0);
        let nodes = known.nodes.iter().map(|node| {
            let (speed, link, disk) = self.nodes.get(&node.id).map_or((usual, AMPLE, AMPLE), |watch| {
                let speed = match outlook {
                    _ if !watch.speed.is_known() => usual,
                    Outlook::Expected => watch.speed.expected(),
                    Outlook::Relative => self.followed(&watch.speed),
                    Outlook::Dependable => watch.speed.dependable(),
                };
                // Relieving a link or a disk hides its limit, so their present level would swing for ever.
                (speed, watch.traffic.link.dependable(), watch.traffic.disk.dependable())
            });
            let usable = |own: f64, good: f64, common: &Level| match outlook {
                Outlook::Relative if own > USABLE * good => own.max(intake),
                Outlook::Relative => {
                    // It rises without a step to what a good one gets, or an error in timing would halve a share.
                    let part = USABLE.max(own / good / USABLE.powi(2));
                    own * part * (intake / good).max(1.0)
                }
                _ => common.dependable().min(own * USABLE),
            };
            let (link_rate, disk_rate) = (usable(link, good.link, links), usable(disk, good.disk, disks));
            let is_too_slow = self.nodes.get(&node.id).is_some_and(|watch| watch.traffic.is_too_slow);
            let disk_rate = if is_too_slow { 0.0 } else { disk_rate };
            Machine { speed, link_rate, disk_rate, ..node.clone() }
        });
        let mut nodes: Vec<Machine> = nodes.collect();
        if outlook != Outlook::Relative {
            even_out(&mut nodes, SAME_RATE, |node| &mut node.link_rate);
            even_out(&mut nodes, SAME_RATE, |node| &mut node.disk_rate);
        }
        even_out(&mut nodes, SAME_SPEED, |node| &mut node.speed);
        self.costs.apply(Machines { nodes, ..known.clone() })
    }
}

fn even_out(nodes: &mut [Machine], within: f64, field: fn(&mut Machine) -> &mut f64) {
    let Some(middle) = median(nodes.iter_mut().map(|node| *field(node))) else { return };
    nodes
        .iter_mut()
        .map(field)
        .filter(|value| apart(**value, middle) < within)
        .for_each(|value| *value = middle);
}

/// The processors of all nodes together, in cores of speed 1.
pub(crate) fn capacity(machines: &Machines) -> f64 {
    machines.nodes.iter().map(|node| node.speed * node.cores as f64).sum()
}

//! The model as the [`Machines`] that the compiler plans for.

use retune_compiler::{Compiled, Machine, Machines, Prediction, input_shares, predict};

use super::Model;
use crate::numbers::{apart, median};
use crate::watch::{AMPLE, Level, TrafficNorms, usual_speed};

/// A plan treats nodes this close to the median as equal, so that noise can never show a gain.
pub(crate) const SAME_SPEED: f64 = 1.2;
/// Links and disks are timed more roughly than processors.
pub(crate) const SAME_RATE: f64 = 1.5;
/// One slow link or disk is not worth planning to its limit, where it would always be late.
const USABLE: f64 = 0.8;

/// What the machines are wanted for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Purpose {
    /// To say what a plan can carry in the next few seconds.
    Estimate,
    /// To choose shares: as if good links and disks kept up with the processors. What limits them all may be one
    /// disk or one switch that they share, and is no reason to give a slow processor as much as a fast one.
    Shares,
    /// To choose a plan: what they can be depended on for, as long as it runs.
    Plan,
}

impl Model {
    /// The speed that shares go by.
    pub fn followed(&self, speed: &Level) -> f64 {
        if speed.is_restless() && !self.is_tight { speed.expected() } else { speed.latest() }
    }

    /// For telling and not for deciding: nothing is held in reserve, and a node on trial counts for what it can do.
    pub fn as_timed(&self, known: &Machines, speed: impl Fn(&Level) -> f64) -> Machines {
        let mut machines = self.machines(known, Purpose::Estimate);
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

    pub fn machines(&self, known: &Machines, purpose: Purpose) -> Machines {
        let (TrafficNorms { good, intake, .. }, [(_, links), (_, disks)]) =
            (self.norms.traffic, &self.common);
        let usual = usual_speed(self.nodes.values()).unwrap_or(1.0);
        let nodes = known.nodes.iter().map(|node| {
            let (speed, link, disk) = self.nodes.get(&node.id).map_or((usual, AMPLE, AMPLE), |watch| {
                let speed = match purpose {
                    _ if !watch.speed.is_known() => usual,
                    Purpose::Estimate => watch.speed.expected(),
                    Purpose::Shares => self.followed(&watch.speed),
                    Purpose::Plan => watch.speed.dependable(),
                };
                // Relieving a link or a disk hides its limit, so their present level would swing for ever.
                (speed, watch.traffic.link.dependable(), watch.traffic.disk.dependable())
            });
            let usable = |own: f64, good: f64, common: &Level| match purpose {
                Purpose::Shares if own > USABLE * good => own.max(intake),
                Purpose::Shares => {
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
        if purpose != Purpose::Shares {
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

/// With the shares that suit it, since a gain that new shares would bring needs no switch.
pub(crate) fn at_its_best(plan: &Compiled, machines: &Machines) -> Prediction {
    predict(plan, &input_shares(plan, machines), machines)
}

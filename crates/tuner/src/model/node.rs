//! What one node has reported of its processor, link and disk, and whether that makes it slow.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use retune_compiler::rate_text;

use super::level::{Level, NOISE};
use crate::numbers::since;
use crate::{Service, Usage};

/// A processor below this part of the usual speed is named as slow.
const SLOW_PROCESSOR: f64 = 0.7;
/// So is a link or a disk below this part of the usual rate. They are timed more roughly than processors.
const SLOW_TRAFFIC: f64 = 0.5;
/// Stops count once they take this part of a node's time. Less than that is ordinary pauses, which holders ride out.
const MOSTLY_STOPPED: f64 = 0.5;
/// A transfer can be held up by its sender or by a busy processor, but nothing makes it faster than the link or the
/// disk. So their rates go by this quantile of the samples, and not by the median.
const TRAFFIC_QUANTILE: f64 = 0.75;
/// A node's first tasks of a piece find cold caches, so it is compared with others only after this many.
const MIN_TASKS: u64 = 8;

/// An epoch, and a piece of its plan.
pub(super) type PieceId = (u64, usize);

/// The speed of each core, and the bytes a second of the link and the disk.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rates {
    pub speed: Option<f64>,
    pub link: Option<f64>,
    pub disk: Option<f64>,
}

/// What a node is compared with: the median node. Nothing here says what a machine ought to do.
#[derive(Clone, Default)]
pub(super) struct Norms {
    pub rates: Rates,
    /// Processor seconds for one position.
    pub costs: BTreeMap<PieceId, f64>,
    /// A link or a disk with more bytes a second than this holds no processor back.
    pub ample: f64,
}

/// That a node is slower than the others, since when, and why.
#[derive(Clone, Copy, Debug)]
pub struct Slowness {
    pub since: Duration,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    /// The process stands still for this part of the time.
    Stopped(f64),
    /// It runs at this part of the usual speed.
    Processor(f64),
    /// In bytes a second.
    Link {
        rate: f64,
        usual: f64,
    },
    Disk {
        rate: f64,
        usual: f64,
    },
}

impl Cause {
    /// The one word for it in `retune status`.
    pub fn resource(self) -> &'static str {
        match self {
            Cause::Stopped(_) | Cause::Processor(_) => "processor",
            Cause::Link { .. } => "link",
            Cause::Disk { .. } => "disk",
        }
    }

    /// A clause for `retune why`.
    pub fn text(self, node: impl fmt::Display) -> String {
        let (verb, rate, usual) = match self {
            Cause::Stopped(part) => return format!("{node} is stopped for {:.0}% of the time", 100.0 * part),
            Cause::Processor(speed) => {
                return format!("the processor of {node} runs at {speed:.2} of the usual speed");
            }
            Cause::Link { rate, usual } => ("carries", rate_text(rate), rate_text(usual)),
            Cause::Disk { rate, usual } => ("writes", rate_text(rate), rate_text(usual)),
        };
        format!("the {} of {node} {verb} only {rate}, where {usual} is usual", self.resource())
    }
}

/// The record of one node.
#[derive(Clone)]
pub(super) struct NodeModel {
    latest: Usage,
    speed: Level,
    link: Level,
    disk: Level,
    /// How much it gets done in a second of processor time, where the median node has 1.
    efficiency: f64,
    slowness: Option<Slowness>,
}

impl NodeModel {
    pub fn new(usage: &Usage) -> NodeModel {
        let [speed, link, disk] = [0.5, TRAFFIC_QUANTILE, TRAFFIC_QUANTILE].map(Level::new);
        NodeModel { latest: usage.clone(), speed, link, disk, efficiency: 1.0, slowness: None }
    }

    pub fn latest(&self) -> &Usage {
        &self.latest
    }

    pub fn slowness(&self) -> Option<Slowness> {
        self.slowness
    }

    pub fn rates(&self, of: fn(&Level) -> Option<f64>) -> Rates {
        Rates { speed: of(&self.speed), link: of(&self.link), disk: of(&self.disk) }
    }

    /// The processor seconds that one position of each piece takes here.
    pub fn costs(&self) -> impl Iterator<Item = (PieceId, f64)> {
        let timed = self.latest.pieces.iter().filter(|piece| piece.cost > 0.0);
        timed.map(|piece| ((piece.epoch, piece.piece), piece.cost))
    }

    pub fn observe(&mut self, now: Duration, usage: &Usage, norms: &Norms) {
        let compared = usage.pieces.iter().filter(|piece| piece.tasks >= MIN_TASKS).filter_map(|piece| {
            Some((piece.work * norms.costs.get(&(piece.epoch, piece.piece))?, piece.work * piece.cost))
        });
        let (usual, own) = compared.fold((0.0, 0.0), |sums, it| (sums.0 + it.0, sums.1 + it.1));
        if own > 0.0 {
            self.efficiency = usual / own;
        }
        let Service { speed, stopped, link_rate, disk_rate } = usage.service;
        let running = (stopped > MOSTLY_STOPPED).then_some(1.0 - stopped);
        if let Some(granted) = speed.into_iter().chain(running).reduce(f64::min) {
            self.speed.record(now, granted * self.efficiency);
        }
        // Receiving and writing take processor time, so on a slow processor they say nothing of the link or the disk.
        if self.relative_speed(norms) >= SLOW_PROCESSOR {
            // An idle node repeats its last rates, and one bad transfer must not count many times over.
            // Before any input has come, the disk has been timed only on tables.
            let has_stored = usage.disk_bytes > self.latest.disk_bytes && link_rate.is_some();
            // The node times only its input, which shares the link with the answers of other nodes.
            let received = usage.meters.received_bytes.saturating_sub(self.latest.meters.received_bytes);
            let carried = received as f64 / since(usage.clock, self.latest.clock);
            let link_rate = link_rate.filter(|rate| has_stored || carried * NOISE > *rate);
            let samples = [link_rate.map(|rate| rate.max(carried)), disk_rate.filter(|_| has_stored)];
            for (level, sample) in [&mut self.link, &mut self.disk].into_iter().zip(samples) {
                match sample {
                    Some(rate) => level.record(now, rate),
                    None => level.repeat(now),
                }
            }
        }
        self.latest.clone_from(usage);
        let since = self.slowness.map_or(now, |old| old.since);
        self.slowness = self.cause(norms).map(|cause| Slowness { since, cause });
    }

    fn relative_speed(&self, norms: &Norms) -> f64 {
        self.speed.present().zip(norms.rates.speed).map_or(1.0, |(own, usual)| own / usual)
    }

    fn cause(&self, norms: &Norms) -> Option<Cause> {
        if self.latest.service.stopped > MOSTLY_STOPPED {
            return Some(Cause::Stopped(self.latest.service.stopped));
        }
        let (own, usual) = (self.rates(Level::present), norms.rates);
        let speed = self.relative_speed(norms);
        if speed < SLOW_PROCESSOR {
            return Some(Cause::Processor(speed));
        }
        let is_slow = |&(rate, usual): &(f64, f64)| rate < (SLOW_TRAFFIC * usual).min(norms.ample);
        match (own.link.zip(usual.link).filter(is_slow), own.disk.zip(usual.disk).filter(is_slow)) {
            (Some((rate, usual)), disk) if disk.is_none_or(|(disk, _)| rate < disk) => {
                Some(Cause::Link { rate, usual })
            }
            (_, Some((rate, usual))) => Some(Cause::Disk { rate, usual }),
            _ => None,
        }
    }
}

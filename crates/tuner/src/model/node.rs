//! What one node has reported of its processor, link and disk, and whether that makes it slow.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use retune_compiler::{Epoch, rate_text};

use super::contrast::Contrast;
use super::efficiency::Efficiency;
use super::level::{Level, MEMORY};
use super::stamina::Stamina;
use crate::numbers::{apart, median, since};
use crate::{PieceUsage, Service, Usage};

/// A processor below this part of the usual speed is named as slow.
const SLOW_PROCESSOR: f64 = 0.7;
/// So is a link or a disk below this part of the usual rate. They are timed more roughly than processors.
const SLOW_TRAFFIC: f64 = 0.5;
/// Stops count once they take this part of a node's time. Less than that is ordinary pauses, which holders ride out.
const MOSTLY_STOPPED: f64 = 0.5;
/// A processor with this part of the usual speed still answers an echo in good time, so its link can be tested.
const TESTABLE_PROCESSOR: f64 = 0.25;
/// A transfer can be held up by its sender or by a busy processor, but nothing makes it faster than the link or the
/// disk. So their rates go by this quantile of the samples, and not by the median.
const TRAFFIC_QUANTILE: f64 = 0.75;
/// A node's first tasks of a piece find cold caches, so it is compared with others only after this many.
const MIN_TASKS: u64 = 8;
/// Nor is it compared on tasks that are smaller than this part of the usual ones.
const MIN_TASK_SIZE: f64 = 0.4;
/// Nor on a slice that is dearer or cheaper than the others by this factor, for its size.
const MAX_HANDICAP: f64 = 1.1;

/// An epoch, and a piece of its plan.
pub(super) type PieceId = (Epoch, usize);

/// The speed of each core, and the bytes a second of the link and the disk.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rates {
    pub speed: Option<f64>,
    pub link: Option<f64>,
    pub disk: Option<f64>,
}

/// How a node does one piece.
#[derive(Clone, Copy)]
pub(super) struct Timing {
    /// Processor seconds for one position.
    pub cost: f64,
    /// The work in one task.
    pub size: f64,
}

impl Timing {
    /// The median of each figure. Of two nodes, the faster sets the cost.
    pub fn usual(all: &[Timing]) -> Option<Timing> {
        Some(Timing {
            cost: -median(all.iter().map(|it| -it.cost))?,
            size: median(all.iter().map(|it| it.size))?,
        })
    }
}

/// What a node is compared with: the median node. Nothing here says what a machine ought to do.
#[derive(Clone, Default)]
pub(super) struct Norms {
    pub rates: Rates,
    pub timings: BTreeMap<PieceId, Timing>,
    /// A link or a disk with more bytes a second than this holds no processor back.
    pub ample_link: f64,
    pub ample_disk: f64,
    /// The best speed that any node has kept up during this overload.
    pub stamina: f64,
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
    pub fn is_processor(self) -> bool {
        matches!(self, Cause::Stopped(_) | Cause::Processor(_))
    }

    /// Whether late echoes would be the link's fault. On crowded cores, a node with a slow link often has a slow processor too.
    pub fn allows_link_test(self) -> bool {
        match self {
            Cause::Stopped(_) => false,
            Cause::Processor(speed) => speed >= TESTABLE_PROCESSOR,
            Cause::Link { .. } | Cause::Disk { .. } => true,
        }
    }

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
    /// Of the link and of the disk.
    contrasts: [Contrast; 2],
    efficiency: Efficiency,
    pub stamina: Stamina,
    pub cores: usize,
    /// How much dearer its slice of a piece is than the others, for its size. Part of a vector takes as long as a whole one.
    handicaps: BTreeMap<PieceId, f64>,
    /// Until then, the node's own rates for its link and its disk date from when its processor was throttled.
    throttled_until: Duration,
    slowness: Option<Slowness>,
}

impl NodeModel {
    pub fn new(usage: &Usage) -> NodeModel {
        let [speed, link, disk] = [0.5, TRAFFIC_QUANTILE, TRAFFIC_QUANTILE].map(Level::new);
        NodeModel {
            latest: usage.clone(),
            speed,
            link,
            disk,
            contrasts: Default::default(),
            efficiency: Efficiency::default(),
            stamina: Stamina::default(),
            cores: 1,
            handicaps: BTreeMap::new(),
            throttled_until: Duration::ZERO,
            slowness: None,
        }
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

    /// Without the link or the disk, unless it has been shown to differ from the usual one.
    pub fn distinct_rates(&self, of: fn(&Level) -> Option<f64>) -> Rates {
        let (all, [link, disk]) = (self.rates(of), self.contrasts.map(Contrast::is_proven));
        Rates { link: all.link.filter(|_| link), disk: all.disk.filter(|_| disk), ..all }
    }

    pub fn compare(&mut self, usual: Rates, frame_bytes: f64, is_behind: bool) {
        let own = self.rates(|level| Some(level.present()?.min(level.dependable()?)));
        for (contrast, rates) in
            self.contrasts.iter_mut().zip([own.link.zip(usual.link), own.disk.zip(usual.disk)])
        {
            rates.into_iter().for_each(|(own, usual)| contrast.update(own, usual, frame_bytes, is_behind));
        }
    }

    pub fn timings(&self) -> impl Iterator<Item = (PieceId, Timing)> {
        let timed = self.latest.pieces.iter().filter(|piece| piece.cost > 0.0);
        timed.map(|piece| ((piece.epoch, piece.piece), self.timing(piece)))
    }

    pub fn set_handicap(&mut self, piece: PieceId, handicap: f64) {
        self.handicaps.retain(|&(epoch, _), _| {
            epoch == piece.0 || self.latest.pieces.iter().any(|it| it.epoch == epoch)
        });
        self.handicaps.insert(piece, handicap);
    }

    fn timing(&self, piece: &PieceUsage) -> Timing {
        let handicap = self.handicaps.get(&(piece.epoch, piece.piece)).unwrap_or(&1.0);
        Timing { cost: piece.cost / handicap, size: piece.work / piece.tasks.max(1) as f64 }
    }

    pub fn observe(&mut self, now: Duration, usage: &Usage, norms: &Norms) {
        let seconds = since(usage.clock, self.latest.clock);
        // A throttled processor loses its caches, and receives and writes slowly. That says nothing of the hardware.
        let granted = usage.service.speed.zip(norms.rates.speed).map_or(1.0, |(own, usual)| own / usual);
        if granted < SLOW_PROCESSOR {
            self.throttled_until = now + MEMORY;
        } else {
            let (usual, own) = self.new_work(usage, norms);
            self.efficiency.record(seconds, usual, own);
        }
        let Service { speed, stopped, link_rate, disk_rate, was_link_full } = usage.service;
        let running = (stopped > MOSTLY_STOPPED).then_some(1.0 - stopped);
        if let Some(granted) = speed.into_iter().chain(running).reduce(f64::min) {
            let worked = since(usage.meters.workers.elapsed, self.latest.meters.workers.elapsed);
            let (busy, speed) = (worked / seconds / self.cores as f64, granted * self.efficiency.get());
            let speed = self.stamina.discount(now, busy, speed, self.speed.present(), norms.stamina);
            self.speed.record(now, speed);
        }
        // Before any input has come, the disk has been timed only on tables.
        let is_sound = now >= self.throttled_until && self.relative_speed(norms) >= SLOW_PROCESSOR;
        // A node drops its timings once a test shows that its link has recovered, and new ones may be long in coming.
        if link_rate.is_none() && self.latest.service.link_rate.is_some() {
            self.link = Level::new(TRAFFIC_QUANTILE);
        }
        if let Some(link_rate) = link_rate.filter(|_| is_sound || self.is_link_full(usage, norms)) {
            // The node times only its input, which shares the link with the answers of other nodes.
            let received = usage.meters.received_bytes.saturating_sub(self.latest.meters.received_bytes);
            self.link.record(now, link_rate.max(received as f64 / seconds));
            if was_link_full {
                self.link.believe(1);
            }
            disk_rate.into_iter().filter(|_| is_sound).for_each(|rate| self.disk.record(now, rate));
        }
        self.latest.clone_from(usage);
        self.judge(now, norms);
    }

    /// Whether the last `samples` of its speed all show a large fall.
    pub fn has_fallen(&self, samples: usize) -> bool {
        self.speed.has_fallen(samples)
    }

    /// See [`Level::believe`].
    pub fn believe(&mut self, samples: usize) {
        self.speed.believe(samples);
    }

    pub fn judge(&mut self, now: Duration, norms: &Norms) {
        let since = self.slowness.map_or(now, |old| old.since);
        self.slowness = self.cause(norms).map(|cause| Slowness { since, cause });
    }

    /// The processor seconds of the tasks since the last report: what the median node would have taken, and what this
    /// one took. Much smaller tasks than the median node's are left out, since they are dearer on any processor. So are
    /// slices that fill their vectors better or worse than the others, since it is only a guess what that costs.
    fn new_work(&self, usage: &Usage, norms: &Norms) -> (f64, f64) {
        let timed = usage.pieces.iter().filter(|piece| piece.tasks >= MIN_TASKS).filter_map(|piece| {
            let (own, usual) = (self.timing(piece), norms.timings.get(&(piece.epoch, piece.piece))?);
            let old = self.latest.pieces.iter().find(|it| (it.epoch, it.piece) == (piece.epoch, piece.piece));
            let work = (piece.work - old?.work).max(0.0);
            let handicap = self.handicaps.get(&(piece.epoch, piece.piece));
            (own.size >= MIN_TASK_SIZE * usual.size
                && handicap.is_none_or(|&it| apart(it, 1.0) < MAX_HANDICAP))
            .then_some((work * usual.cost, work * own.cost))
        });
        timed.fold((0.0, 0.0), |sums, it| (sums.0 + it.0, sums.1 + it.1))
    }

    /// Whether a test has found the link full, and the processor cannot explain that.
    fn is_link_full(&self, usage: &Usage, norms: &Norms) -> bool {
        usage.service.was_link_full && self.relative_speed(norms) >= TESTABLE_PROCESSOR
    }

    fn relative_speed(&self, norms: &Norms) -> f64 {
        self.speed.present().zip(norms.rates.speed).map_or(1.0, |(own, usual)| own / usual)
    }

    fn cause(&self, norms: &Norms) -> Option<Cause> {
        if self.latest.service.stopped > MOSTLY_STOPPED {
            return Some(Cause::Stopped(self.latest.service.stopped));
        }
        let speed = self.relative_speed(norms);
        // The higher of the two levels, so that a fall must have lasted.
        let own = self.distinct_rates(|level| Some(level.present()?.max(level.dependable()?)));
        let slow = |own: Option<f64>, usual: Option<f64>, ample: f64| {
            own.zip(usual).filter(|&(rate, usual)| rate < (SLOW_TRAFFIC * usual).min(ample))
        };
        let link = slow(own.link, norms.rates.link, norms.ample_link);
        if speed < SLOW_PROCESSOR && !(link.is_some() && self.is_link_full(&self.latest, norms)) {
            return Some(Cause::Processor(speed));
        }
        match (link, slow(own.disk, norms.rates.disk, norms.ample_disk)) {
            (Some((rate, usual)), disk) if disk.is_none_or(|(disk, _)| rate < disk) => {
                Some(Cause::Link { rate, usual })
            }
            (_, Some((rate, usual))) => Some(Cause::Disk { rate, usual }),
            _ => None,
        }
    }
}

//! Follows one node's link and disk, and tells them from each other and from a lack of processor time.
//!
//! Both look slow when they are merely idle, or share something with all the others. So each counts as ample
//! until sources wait for it *and* its rate stands out from that of a good node, or a link is plainly full.
//! From then on it gets less input and is no longer late, so it stays scarce for as long as it stands out.

use std::time::Duration;

use retune_compiler::Resource;

use crate::level::Level;
use crate::watch::since;
use crate::{PutUsage, Usage, quantile};

/// Bytes a second that no plan will ask of a link or a disk.
pub(crate) const AMPLE: f64 = 1e11;
/// A good node is the median one, unless the one that is better than this part of them is so many times as fast.
pub(crate) const GOOD: f64 = 0.8;
const MOST_GONE_BAD: f64 = 2.0;

const WINDOW: Duration = Duration::from_secs(1);
/// By now sources have begun to send third copies.
const LATE_SECONDS: f64 = 0.25;
/// A node that takes longer than this to store a frame, where others do not, should hold none.
const PROMPT_SECONDS: f64 = 0.5;
/// A resource that accounts for this part of the time is what the others wait for.
const DISK_BOUND: f64 = 0.5;
const PROCESSOR_BOUND: f64 = 0.5;
const LINK_BOUND: f64 = 0.7;
const SEND_BOUND: f64 = 0.8;
/// A node that uses less than this part of its processor is waiting for its input.
const IDLE: f64 = 0.6;
/// A rate stands out from a good node's by the first factor, and then until it is within the second.
const UNUSUAL: f64 = 2.5;
const STILL_UNUSUAL: f64 = 1.7;
/// Whatever others do, it is enough to be this many times what the processors can take in.
const PLENTY: f64 = 2.0;

/// Rates are bytes a second.
pub(crate) struct Traffic {
    pub link: Level,
    pub disk: Level,
    /// However seldom a frame went there it would be late, and so would the next, which goes there too.
    pub is_too_slow: bool,
    /// What each did when it was last tried. It may be able to do more.
    shown: Rates,
    /// What sources then waited for and its rate, whatever other nodes do.
    pub bound: Option<(Resource, f64)>,
    /// Of the last window: the rate in the busier direction, and the part of it for which sends could not go on.
    pub carried: f64,
    blocked: f64,
    from: Usage,
    /// Since then: receipts, their seconds in all, and blocks that sources took elsewhere.
    puts: (u64, f64, u64),
    /// Since then, of bytes that wait to be written.
    longest_queue: u64,
    /// When the disk was last idle or finished a write, by the node's clock, and how much it had written.
    moved: (Duration, u64),
}

#[derive(Clone, Copy)]
pub(crate) struct Rates {
    pub link: f64,
    pub disk: f64,
}

/// What a node's traffic is measured against.
#[derive(Clone, Copy)]
pub(crate) struct Yardstick {
    pub good: Rates,
    blocked: f64,
    pub frame_bytes: f64,
    /// What a usual node can store, and do its part of the work on.
    pub intake: f64,
}

impl Yardstick {
    pub fn new<'a>(
        frame_bytes: f64,
        intake: f64,
        all: impl Iterator<Item = &'a Traffic> + Clone,
    ) -> Yardstick {
        let of = |part, value: fn(&Traffic) -> f64| quantile(all.clone().map(value), part).unwrap_or(0.0);
        let good = |value: fn(&Traffic) -> f64| match (of(0.5, value), of(GOOD, value)) {
            (middle, upper) if upper > MOST_GONE_BAD * middle => upper,
            (middle, _) => middle,
        };
        let good = Rates { link: good(|it| it.shown.link), disk: good(|it| it.shown.disk) };
        Yardstick { good, blocked: of(0.5, |it| it.blocked), frame_bytes, intake }
    }
}

/// Its rate, if it is not ample.
pub(crate) fn scarce(level: &Level) -> Option<f64> {
    Some(level.dependable()).filter(|&rate| rate < AMPLE / 2.0)
}

impl Traffic {
    pub fn new(usage: &Usage) -> Traffic {
        Traffic {
            link: Level::new(AMPLE),
            disk: Level::new(AMPLE),
            shown: Rates { link: 0.0, disk: 0.0 },
            bound: None,
            carried: 0.0,
            blocked: 0.0,
            from: usage.clone(),
            puts: Default::default(),
            longest_queue: 0,
            is_too_slow: false,
            moved: (usage.clock, usage.disk_bytes),
        }
    }

    pub fn receipts(&mut self, puts: &PutUsage) {
        let (count, seconds, diverted) = self.puts;
        self.puts = (count + puts.blocks, seconds + puts.elapsed.as_secs_f64(), diverted + puts.diverted);
    }

    /// `granted` is the part of a core that the node gets, and `slowness` how many times slower than usual its
    /// processor is, which excuses as much waiting.
    pub fn observe(&mut self, now: Duration, new: &Usage, usual: &Yardstick, granted: f64, slowness: f64) {
        if new.disk_queue == 0 || new.disk_bytes != self.moved.1 {
            self.moved = (new.clock, new.disk_bytes);
        }
        self.longest_queue = self.longest_queue.max(new.disk_queue);
        if new.clock < self.from.clock + WINDOW {
            return;
        }
        let old = std::mem::replace(&mut self.from, new.clone());
        let longest_queue = std::mem::replace(&mut self.longest_queue, new.disk_queue);
        let seconds = since(new.clock, old.clock);
        let rate = |bytes: fn(&Usage) -> u64| bytes(new).saturating_sub(bytes(&old)) as f64 / seconds;
        let part = |time: fn(&Usage) -> Duration| since(time(new), time(&old)) / seconds;
        let active = part(|it| it.meters.processor) / granted;
        let serving = active - part(|it| it.meters.workers.processor) / granted;
        let is_starved = serving > PROCESSOR_BOUND;
        self.carried = rate(|it| it.meters.received_bytes).max(rate(|it| it.meters.sent_bytes));
        self.blocked = part(|it| it.meters.send_blocked);

        let (written, stuck) = (rate(|it| it.disk_bytes), since(new.clock, self.moved.0));
        if written > 0.0 {
            self.shown.disk = (written / part(|it| it.meters.disk_busy)).min(AMPLE);
        } else if stuck > LATE_SECONDS {
            self.shown.disk = self.shown.disk.min(new.disk_queue as f64 / stuck);
        }
        let wait = match std::mem::take(&mut self.puts) {
            // A slow receiver would block everybody alike.
            _ if self.blocked > SEND_BOUND + UNUSUAL * usual.blocked && !is_starved => {
                return self.record(now, Rates { link: self.carried, disk: AMPLE });
            }
            (0, _, 0) if stuck <= LATE_SECONDS => return,
            (0, ..) => seconds.max(stuck),
            (count, total, _) => total / count as f64,
        };
        // A frame arrives all at once, so even a link that is idle in between shows its rate.
        let apparent = usual.frame_bytes / (2.0 * wait);
        self.shown.link = apparent.max(self.carried).min(AMPLE);
        let is_late = wait > LATE_SECONDS * slowness;
        let sample = |level: &Level, rate: f64, good: f64| match scarce(level) {
            _ if rate > PLENTY * usual.intake => AMPLE,
            Some(known) if rate * STILL_UNUSUAL * slowness < good => {
                if is_late {
                    rate
                } else {
                    rate.max(known)
                }
            }
            None if rate * UNUSUAL * slowness < good && is_late => rate,
            _ => AMPLE,
        };
        let mut samples = Rates { link: AMPLE, disk: AMPLE };
        let asked = apparent.max(written).max(longest_queue as f64 / wait);
        if self.shown.disk > 0.0 && self.shown.disk * DISK_BOUND < asked {
            self.bound = (is_late && self.shown.disk < PLENTY * usual.intake)
                .then_some((Resource::Disk, self.shown.disk));
            samples.disk = sample(&self.disk, self.shown.disk, usual.good.disk);
        } else {
            let is_full = is_late && active < IDLE && self.carried > LINK_BOUND * apparent;
            self.bound = is_full.then_some((Resource::Link, self.shown.link));
            samples.link = match is_full {
                true => self.shown.link,
                false if is_starved => AMPLE,
                false => sample(&self.link, self.shown.link, usual.good.link),
            };
        }
        self.record(now, samples);
        let (unusual, longest) = match self.is_too_slow {
            true => (STILL_UNUSUAL, PROMPT_SECONDS / STILL_UNUSUAL),
            false => (UNUSUAL, PROMPT_SECONDS),
        };
        let is_too_slow =
            |own: &Level, good: f64| own.dependable() < (good / unusual).min(usual.frame_bytes / longest);
        self.is_too_slow =
            is_too_slow(&self.link, usual.good.link) || is_too_slow(&self.disk, usual.good.disk);
    }

    fn record(&mut self, now: Duration, samples: Rates) {
        self.link.record(now, samples.link.max(1.0));
        self.disk.record(now, samples.disk.max(1.0));
    }
}

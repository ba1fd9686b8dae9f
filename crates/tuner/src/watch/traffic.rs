//! Follows one node's link and disk, and tells them from each other and from a lack of processor time.
//!
//! Both look slow when they are merely idle, or share something with all the others. So each counts as ample
//! until sources wait for it *and* it stands out from a good node's. From then on it gets less input and is no
//! longer late, so it stays scarce for as long as its rate stands out.

use std::time::Duration;

use retune_compiler::Resource;

use super::level::Level;
use super::norms::TrafficNorms;
use super::window::Window;

/// Bytes a second that no plan will ask of a link or a disk.
pub(crate) const AMPLE: f64 = 1e11;

/// The first windows with input show new connections and untouched memory.
const COLD_WINDOWS: usize = 3;
/// Receipts that a pause held up are reported in its own window and the next.
const PAUSED_WINDOWS: usize = 2;
/// By now sources have begun to send third copies.
const LATE_SECONDS: f64 = 0.25;
/// A wait that is less than this many times a good node's may be for the sources' own links.
const LATER: f64 = 1.7;
/// A node that takes longer than this to store a frame, where others do not, should hold none.
const LONGEST_STORE_SECONDS: f64 = 0.5;
/// A resource that accounts for this part of the time is what the others wait for.
const DISK_BOUND: f64 = 0.5;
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
    /// What sources last waited for and its rate, whatever other nodes do.
    pub bound: Option<(Resource, f64)>,
    /// These three are as in the last [`Window`].
    pub carried: f64,
    pub(super) blocked: f64,
    pub(super) wait: f64,
    /// What each did when it was last tried. It may be able to do more.
    pub(super) shown: Rates,
    /// How many more windows are not to be believed.
    ignored: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct Rates {
    pub link: f64,
    pub disk: f64,
}

/// Its rate, if it is not ample.
pub(crate) fn scarce(level: &Level) -> Option<f64> {
    Some(level.dependable()).filter(|&rate| rate < AMPLE / 2.0)
}

impl Traffic {
    pub fn new() -> Traffic {
        Traffic {
            link: Level::new(AMPLE),
            disk: Level::new(AMPLE),
            is_too_slow: false,
            bound: None,
            carried: 0.0,
            blocked: 0.0,
            wait: 0.0,
            shown: Rates { link: 0.0, disk: 0.0 },
            ignored: COLD_WINDOWS,
        }
    }

    /// `slowness` is how many times slower than usual the node's processor is, which excuses as much waiting.
    pub fn observe(&mut self, now: Duration, window: &Window, norms: &TrafficNorms, slowness: f64) {
        (self.carried, self.blocked) = (window.carried, window.blocked);
        let is_stuck = window.stuck > LATE_SECONDS;
        if window.written > 0.0 {
            self.shown.disk = (window.written / window.disk_busy).min(AMPLE);
        } else if is_stuck {
            self.shown.disk = self.shown.disk.min(window.longest_queue / window.stuck);
        }
        // A slow receiver would block everybody alike.
        let is_blocked = window.blocked > SEND_BOUND + UNUSUAL * norms.blocked && !window.is_starved;
        let samples = match window.wait {
            _ if is_blocked => Rates { link: window.carried, disk: AMPLE },
            Some(wait) => self.weigh(wait, window, norms, slowness),
            None if is_stuck || window.is_passed_over => {
                self.weigh(window.seconds.max(window.stuck), window, norms, slowness)
            }
            None => return,
        };
        if window.has_paused {
            self.ignored = self.ignored.max(PAUSED_WINDOWS);
        }
        if self.ignored > 0 {
            self.ignored -= 1;
            return;
        }
        self.link.record(now, samples.link.max(1.0));
        self.disk.record(now, samples.disk.max(1.0));
        let (unusual, longest) = match self.is_too_slow {
            true => (STILL_UNUSUAL, LONGEST_STORE_SECONDS / STILL_UNUSUAL),
            false => (UNUSUAL, LONGEST_STORE_SECONDS),
        };
        let is_too_slow =
            |own: &Level, good: f64| own.dependable() < (good / unusual).min(norms.frame_bytes / longest);
        self.is_too_slow =
            is_too_slow(&self.link, norms.good.link) || is_too_slow(&self.disk, norms.good.disk);
    }

    /// Lays a wait for receipts at the door of the disk, the link or neither. Returns a sample of each.
    fn weigh(&mut self, wait: f64, window: &Window, norms: &TrafficNorms, slowness: f64) -> Rates {
        // A frame arrives all at once, so even a link that is idle in between shows its rate.
        let apparent = norms.frame_bytes / (2.0 * wait);
        (self.wait, self.shown.link) = (wait, apparent.max(window.carried).min(AMPLE));
        let Rates { link, disk } = self.shown;
        let sample = |level: &Level, rate: f64, good: f64, is_late: bool| match scarce(level) {
            _ if rate > PLENTY * norms.intake => AMPLE,
            Some(_) if rate * STILL_UNUSUAL * slowness < good && is_late => rate,
            Some(known) if rate * STILL_UNUSUAL * slowness < good => rate.max(known),
            None if rate * UNUSUAL * slowness < good && is_late => rate,
            _ => AMPLE,
        };
        let is_late = wait > LATE_SECONDS * slowness;
        let asked = apparent.max(window.written).max(window.longest_queue / wait);
        if disk > 0.0 && disk * DISK_BOUND < asked {
            self.bound = (is_late && disk < PLENTY * norms.intake).then_some((Resource::Disk, disk));
            return Rates { link: AMPLE, disk: sample(&self.disk, disk, norms.good.disk, is_late) };
        }
        let is_full = is_late && window.active < IDLE && window.carried > LINK_BOUND * apparent;
        let is_later = is_late && wait > LATER * norms.wait;
        self.bound = is_full.then_some((Resource::Link, link));
        let link = match is_full && is_later {
            true => link,
            false if window.is_starved => AMPLE,
            false => sample(&self.link, link, norms.good.link, is_later),
        };
        Rates { link, disk: AMPLE }
    }
}

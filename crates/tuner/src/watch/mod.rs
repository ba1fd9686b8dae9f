//! Turns one node's counters into samples of its processor, its link and its disk.

mod level;
mod norms;
mod swings;
mod traffic;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::Resource;

pub(crate) use self::level::Level;
use self::norms::PieceId;
pub(crate) use self::norms::{GOOD, Norms, TrafficNorms, usual_speed};
use self::traffic::Traffic;
pub(crate) use self::traffic::{AMPLE, scarce};
use self::window::NextWindow;
use crate::Usage;
use crate::numbers::since;

/// A processor or a link below this part of the usual speed is worth naming.
const SLOW: f64 = 0.7;

/// A sample of speed takes this much work, or else a second and a little work.
const ENOUGH_WORK: Duration = Duration::from_millis(100);
const LITTLE_WORK: Duration = Duration::from_millis(2);
const LONGEST_SAMPLE: Duration = Duration::from_secs(1);
/// Each sample leaves this much of what was known of a piece's cost.
const COST_MEMORY: f64 = 0.9;
/// And counts for no more than this many times that.
const DEAREST: f64 = 2.5;
/// A processor that has not been timed for this long is assumed to have mended, so that it is tried again.
const STALE: Duration = Duration::from_secs(8);

pub(crate) struct Watch {
    /// Of each core, where a median node with the core to itself has 1.
    pub speed: Level,
    pub traffic: Traffic,
    pub next_window: NextWindow,
    pub latest: Usage,
    /// Recent work, and the processor seconds that it took.
    pieces: BTreeMap<PieceId, (f64, f64)>,
    efficiency: f64,
    /// The part of a core that it last got while it wanted one.
    granted: f64,
    speed_from: Usage,
}

impl Watch {
    pub fn new(usage: &Usage) -> Watch {
        Watch {
            speed: Level::unknown(),
            traffic: Traffic::new(),
            next_window: NextWindow::new(usage),
            latest: usage.clone(),
            pieces: BTreeMap::new(),
            efficiency: 1.0,
            granted: 1.0,
            speed_from: usage.clone(),
        }
    }

    pub fn observe(&mut self, now: Duration, usage: &Usage, norms: &Norms) {
        let worked = usage.meters.workers.elapsed.saturating_sub(self.speed_from.meters.workers.elapsed);
        if worked >= ENOUGH_WORK
            || (worked >= LITTLE_WORK && usage.clock >= self.speed_from.clock + LONGEST_SAMPLE)
        {
            self.time_work(now, usage, norms);
        }
        if let Some(window) = self.next_window.observe(usage, self.granted) {
            let slowness = norms.speed.map_or(1.0, |usual| (usual / self.speed.present()).max(1.0));
            self.traffic.observe(now, &window, &norms.traffic, slowness);
        }
        self.latest.clone_from(usage);
    }

    /// The processor seconds that one position of each piece has lately taken here.
    pub fn costs(&self) -> impl Iterator<Item = (PieceId, f64)> {
        let measured = self.pieces.iter().filter(|(_, (work, seconds))| *work > 0.0 && *seconds > 0.0);
        measured.map(|(&piece, (work, seconds))| (piece, seconds / work))
    }

    /// Which of its resources is short, if any.
    pub fn blame(&self, norms: &Norms) -> Option<Resource> {
        // A link that is full, but no worse than the others, is not to blame.
        let link = scarce(&self.traffic.link).filter(|&rate| rate < SLOW * norms.traffic.good.link);
        let disk = scarce(&self.traffic.disk);
        if link.or(disk).is_some() {
            return Some(if disk.unwrap_or(AMPLE) <= link.unwrap_or(AMPLE) {
                Resource::Disk
            } else {
                Resource::Link
            });
        }
        (self.speed.is_known() && self.speed.expected() < SLOW * norms.speed?).then_some(Resource::Processor)
    }

    /// Call only while input flows, when to go unmeasured is to be left out.
    pub fn presume_mended(&mut self, now: Duration, norms: &Norms) {
        if self.speed.last_sample().is_some_and(|last| now > last + STALE) {
            self.speed.record(now, self.speed.present().max(norms.speed.unwrap_or(1.0)));
        }
    }

    /// Speed is how much of a core the node gets while it wants one, times how much it gets done with that.
    /// The first can change at a stroke. The second wanders from task to task, so it is averaged.
    fn time_work(&mut self, now: Duration, usage: &Usage, norms: &Norms) {
        let old = std::mem::replace(&mut self.speed_from, usage.clone());
        let (mut usual, mut taken) = (0.0, 0.0);
        self.pieces.retain(|&id, _| usage.pieces.iter().any(|piece| (piece.epoch, piece.piece) == id));
        for piece in &usage.pieces {
            let id = (piece.epoch, piece.piece);
            let before =
                old.pieces.iter().find(|old| (old.epoch, old.piece) == id).cloned().unwrap_or_default();
            let (work, seconds) = (piece.work - before.work, since(piece.processor, before.processor));
            if work > 0.0 {
                let sums = self.pieces.entry(id).or_default();
                // A host that stops a virtual machine charges the pause to whatever task was running.
                let seconds =
                    if sums.1 > 0.0 { seconds.min(DEAREST * work * sums.1 / sums.0) } else { seconds };
                *sums = (sums.0 * COST_MEMORY + work, sums.1 * COST_MEMORY + seconds);
            }
            if let Some(((work, seconds), cost)) = self.pieces.get(&id).zip(norms.pieces.get(&id)) {
                (usual, taken) = (usual + work * cost, taken + seconds);
            }
        }
        if taken > 0.0 {
            self.efficiency = usual / taken;
        }
        let (new, old) = (usage.meters.workers, old.meters.workers);
        self.granted = (since(new.granted, old.granted) / since(new.elapsed, old.elapsed)).clamp(0.01, 1.0);
        self.speed.record(now, (self.efficiency * self.granted).clamp(0.01, 100.0));
    }
}

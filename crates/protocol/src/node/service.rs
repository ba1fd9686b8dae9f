//! The one estimate of how quick a node is: its link, its disk and its processor, measured while they are busy.
//!
//! The holders of a frame go by it when they decide who computes it, and so do the tuner and `status`. The dealer uses
//! only the processor's.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use retune_compiler::Piece;
use retune_graph::{Graph, StageId};

use super::bandwidth::Bandwidth;
use crate::Time;
use crate::estimate::Average;
use crate::machine::ms;
use crate::wire::report::{Meters, Service};

/// A node can slow down at a stroke, so its speed is taken over only this much busy time.
const SPEED_MEMORY: Duration = ms(40);
/// No sample counts for longer than this. A pause is then one bad sample, and not a lasting slowdown.
const MAX_SAMPLE: Duration = ms(60);
/// Below this speed an idle node keeps measuring itself, or nobody would see it recover.
const SLOW: f64 = 0.8;
const MIN_SPEED: f64 = 0.02;
/// In tasks, and in frames.
const COST_MEMORY: f64 = 8.0;
/// Stops are averaged over this long. None counts for longer than `MAX_STOP`, so it takes several to make a node slow.
const STOP_MEMORY: Duration = ms(5000);
const MAX_STOP: Duration = ms(1500);

/// Tasks that take about the same time for each position, under whichever plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Kind {
    first_stage: StageId,
    stages: usize,
    tile: u64,
}

impl Kind {
    pub fn of(graph: &Graph, piece: &Piece) -> Kind {
        // Tiles are told apart for the sake of twins, which programs with state do not have.
        let tile = if graph.is_sequential() { 0 } else { piece.tile };
        Kind { first_stage: piece.stages[0], stages: piece.stages.len(), tile }
    }

    /// The kinds that differ from it only in their tiles.
    pub fn with_any_tile(self) -> RangeInclusive<Kind> {
        Kind { tile: 0, ..self }..=Kind { tile: u64::MAX, ..self }
    }
}

/// Times a link or a disk: the seconds for which it was busy, over the bytes that it moved.
#[derive(Default)]
pub(super) struct Throughput {
    seconds_per_byte: Average,
    /// Since when it has been busy without finishing anything.
    busy_since: Option<Time>,
    last_finished: Time,
    bandwidth: Bandwidth,
}

impl Throughput {
    /// As if it had lately moved so many bytes a second.
    pub fn of_rate(rate: f64, frame_bytes: usize) -> Throughput {
        let (mut seconds_per_byte, bytes) = (Average::default(), frame_bytes.max(1) as f64);
        seconds_per_byte.record(rate.recip(), bytes, bytes);
        Throughput { seconds_per_byte, bandwidth: Bandwidth::of_rate(rate, bytes), ..Throughput::default() }
    }

    /// Call whenever it may have become busy or idle.
    pub fn set_busy(&mut self, now: Time, is_busy: bool) {
        self.busy_since = self.busy_since.or(Some(now)).filter(|_| is_busy);
        if !is_busy {
            self.bandwidth.idle();
        }
    }

    /// A transfer that had been given up on is about to finish after all.
    pub fn was_busy_since(&mut self, start: Time) {
        let since = start.max(self.last_finished);
        self.busy_since = Some(self.busy_since.map_or(since, |known| known.min(since)));
    }

    /// The estimate goes by about the last `memory` bytes.
    pub fn moved(&mut self, now: Time, bytes: usize, memory: usize) {
        self.moved_among(now, bytes, memory, memory);
    }

    /// The same, for a transfer beside which only `other_bytes` are still moving.
    pub fn moved_among(&mut self, now: Time, bytes: usize, other_bytes: usize, memory: usize) {
        self.last_finished = now;
        let Some(since) = self.busy_since.replace(now) else { return };
        // A sender's pause must not count in full. But a small block may have shared its wait with large ones.
        // The last few of many narrow blocks have not: they wait for their senders, and leave the link nearly empty.
        let moving = bytes.saturating_add(other_bytes).min(memory);
        let least = MAX_SAMPLE.mul_f64((8.0 * moving as f64 / memory.max(1) as f64).min(1.0));
        let shared = (8 * bytes).max((2 * moving).min(memory / 2));
        let longest = self.time_for(shared).map_or(Duration::MAX, |time| time.max(least));
        let (seconds, bytes) = ((now - since).min(longest).as_secs_f64(), bytes.max(1) as f64);
        self.seconds_per_byte.record(seconds / bytes, bytes, memory as f64);
        self.bandwidth.moved(seconds, bytes, memory as f64);
    }

    /// The bytes a second that it can carry. The moving average says instead how long the next frame will take.
    pub fn rate(&self) -> Option<f64> {
        self.bandwidth.get()
    }

    pub fn time_for(&self, bytes: usize) -> Option<Duration> {
        Duration::try_from_secs_f64(self.seconds_per_byte.get()? * bytes as f64).ok()
    }
}

/// Times the processor. Costs are in seconds of one core, and the speed turns them into seconds by the clock.
pub(super) struct Processor {
    cores: f64,
    /// The part of its cores that the node gets while it wants them.
    speed: Average,
    /// The part of the time in which the process stands still, and its last tick.
    stopped: Average,
    ticked: Option<Time>,
    /// For each position of a whole piece.
    costs: BTreeMap<Kind, Average>,
    /// For each byte that is stored: all the time that is not spent on tasks.
    overhead: Average,
    /// What the tasks that are running now have had so far.
    progress: f64,
    meters: Meters,
    /// The time outside tasks, and the bytes stored, when the overhead was last measured.
    overhead_from: (Duration, u64),
}

impl Processor {
    pub fn new(cores: usize) -> Processor {
        let (speed, stopped, ticked, costs, overhead, progress, meters, overhead_from) = Default::default();
        let cores = cores.max(1) as f64;
        Processor { cores, speed, stopped, ticked, costs, overhead, progress, meters, overhead_from }
    }

    /// A tick that was `due` has come. If it is very late, the process has stood still since the last one. Nothing else
    /// shows that on a node with little to do, whose few tasks fit between its stops.
    pub fn tick(&mut self, now: Time, due: Time) {
        let memory = STOP_MEMORY.as_secs_f64();
        let Some(last) = self.ticked.replace(now) else {
            // Starting up makes some ticks late, and those must not be all that there is to go by.
            return self.stopped.record(0.0, memory, memory);
        };
        let weight = now.saturating_sub(last).min(MAX_STOP).as_secs_f64();
        self.stopped.record(f64::from(now > due + MAX_SAMPLE), weight, memory);
    }

    /// Its part of what the node tells the tuner.
    pub fn service(&self) -> Service {
        let speed = self.speed.get().map(|_| self.speed());
        Service { speed, stopped: self.stopped.get().unwrap_or(0.0), ..Service::default() }
    }

    pub fn meter(&mut self, meters: &Meters, stored_bytes: u64, frame_bytes: usize) {
        let (old, new) = (std::mem::replace(&mut self.meters, meters.clone()).workers, meters.workers);
        self.progress += new.processor.saturating_sub(old.processor).as_secs_f64();
        let elapsed = new.elapsed.saturating_sub(old.elapsed);
        if !elapsed.is_zero() {
            let speed = new.granted.saturating_sub(old.granted).div_duration_f64(elapsed).min(1.0);
            let weight = elapsed.div_f64(self.cores).min(MAX_SAMPLE).as_secs_f64();
            self.speed.record(speed, weight, SPEED_MEMORY.as_secs_f64());
        }
        let outside = meters.overhead();
        let (then, stored_then) = std::mem::replace(&mut self.overhead_from, (outside, stored_bytes));
        // Only while input arrives. What a node does at other times is no cost of a frame.
        if stored_bytes > stored_then {
            let (seconds, bytes) =
                (outside.saturating_sub(then).as_secs_f64(), (stored_bytes - stored_then) as f64);
            self.overhead.record(seconds / bytes, bytes, COST_MEMORY * frame_bytes as f64);
        }
    }

    /// A task has stopped. `work` is its positions times its part of the piece, if it got to its end.
    pub fn finished(&mut self, processor: Duration, work: Option<(Kind, f64)>, is_idle: bool) {
        self.progress = if is_idle { 0.0 } else { (self.progress - processor.as_secs_f64()).max(0.0) };
        if let Some((kind, work)) = work.filter(|&(_, work)| work > 0.0) {
            self.costs.entry(kind).or_default().record(processor.as_secs_f64() / work, 1.0, COST_MEMORY);
        }
    }

    /// Stages' numbers mean something else in another run.
    pub fn forget_stages(&mut self, graph: &Graph) {
        self.costs.retain(|kind, _| graph.stages.get(kind.first_stage.0).is_some());
    }

    pub fn forget_costs(&mut self) {
        self.costs.clear();
    }

    pub fn is_slow(&self) -> bool {
        self.speed() < SLOW
    }

    fn speed(&self) -> f64 {
        self.speed.get().unwrap_or(1.0).max(MIN_SPEED)
    }

    /// `None` until a task with these stages has finished here. Until one has with this tile, another tile stands in.
    pub fn cost(&self, kind: Kind, work: f64) -> Option<f64> {
        let alike =
            || self.costs.range(kind.with_any_tile()).filter_map(|(_, cost)| cost.get()).reduce(f64::min);
        Some(self.costs.get(&kind).and_then(Average::get).or_else(alike)? * work)
    }

    pub fn has_timed(&self, kind: Kind) -> bool {
        self.costs.contains_key(&kind)
    }

    pub fn overhead(&self, bytes: usize) -> f64 {
        self.overhead.get().unwrap_or(0.0) * bytes as f64
    }

    /// The seconds of a core that the tasks which are running have had.
    pub fn progress(&self) -> f64 {
        self.progress
    }

    /// What is left of running tasks that cost `cost` in all. One that has overrun is not about to end for that.
    pub fn left_of(&self, cost: f64) -> f64 {
        (cost - self.progress).abs().max(cost / 8.0)
    }

    /// How long all cores together take for `cost`.
    pub fn time_for(&self, cost: f64) -> Duration {
        Duration::try_from_secs_f64(cost / (self.cores * self.speed())).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Books so many milliseconds of wanting a core, of which the node got `granted`.
    fn book(processor: &mut Processor, elapsed: u64, granted: u64) {
        let mut meters = processor.meters.clone();
        meters.workers.elapsed += ms(elapsed);
        meters.workers.granted += ms(granted);
        processor.meter(&meters, 0, 1);
    }

    #[test]
    fn a_slowdown_shows_within_a_quarter_of_a_second_and_a_long_pause_is_forgotten_as_soon() {
        let mut processor = Processor::new(1);
        (0..20).for_each(|_| book(&mut processor, 50, 50));
        book(&mut processor, 3000, 20);
        (0..5).for_each(|_| book(&mut processor, 50, 50));
        assert!(processor.speed() > 0.9);
        (0..5).for_each(|_| book(&mut processor, 50, 15));
        assert!(processor.speed() < 0.4 && processor.is_slow());
    }

    #[test]
    fn a_process_that_is_mostly_stopped_knows_it_and_one_that_paused_once_does_not() {
        let run = |processor: &mut Processor, stop: u64, ticks: u64| {
            let from = processor.ticked.unwrap_or_default();
            processor.tick(from + ms(stop), from + ms(10));
            (1..=ticks).map(|tick| from + ms(stop + 10 * tick)).for_each(|now| processor.tick(now, now));
            processor.service().stopped
        };
        let mut processor = Processor::new(1);
        run(&mut processor, 0, 3000);
        assert!(run(&mut processor, 3000, 0) < 0.3);
        let stopped = (0..30).map(|_| run(&mut processor, 950, 5)).last().unwrap();
        assert!((0.9..0.97).contains(&stopped), "{stopped}");
    }

    #[test]
    fn blocks_that_share_a_link_show_its_whole_rate() {
        let mut link = Throughput::default();
        for start in (0..10).map(|frame| ms(100 * frame)) {
            link.set_busy(start, true);
            link.moved(start + ms(20), 1000, 4000);
            link.moved(start + ms(40), 3000, 4000);
            link.set_busy(start + ms(40), false);
        }
        assert_eq!(link.rate(), Some(100_000.0));
    }

    #[test]
    fn late_senders_of_narrow_blocks_do_not_make_a_link_seem_slow() {
        const BLOCKS: usize = 170;
        // Each block takes `each` milliseconds, except that the last ten of a frame come `late` apart.
        let frame_time = |each, late| {
            let (mut link, mut now) = (Throughput::default(), Time::ZERO);
            link.set_busy(now, true);
            for (each, late) in [(1, 1), (each, late), (each, late), (each, late)] {
                for left in (0..BLOCKS).rev() {
                    now += ms(if left < 10 { late } else { each });
                    link.moved_among(now, 1000, 1000 * left.saturating_sub(10).min(42), 1000 * BLOCKS);
                }
            }
            link.time_for(1000 * BLOCKS).unwrap()
        };
        assert!(frame_time(1, 100) < ms(350), "{:?}", frame_time(1, 100));
        assert!(frame_time(5, 5) > ms(750), "a slow link must still show");
    }

    #[test]
    fn a_link_is_timed_only_while_it_is_busy() {
        let mut link = Throughput::default();
        for second in 0..10 {
            link.set_busy(ms(1000 * second), true);
            link.moved(ms(1000 * second + 20), 1000, 4000);
            link.set_busy(ms(1000 * second + 20), false);
        }
        let [short, long] = [500, 2000].map(|bytes| link.time_for(bytes).unwrap());
        assert!(short.abs_diff(ms(10)) < ms(1) && long.abs_diff(ms(40)) < ms(1));
    }
}

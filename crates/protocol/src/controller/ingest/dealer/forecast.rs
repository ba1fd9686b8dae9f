//! When one node would finish another frame: its last report, plus all that it has been dealt since.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::Time;
use crate::machine::ms;
use crate::model::deals::DealCursor;
use crate::wire::report::{Load, Station};

/// Even frames that seem to cost nothing are spread over the nodes.
const MIN_SERVICE: f64 = 20e-6;
/// The share of a node that `status` shows is taken over about this long.
const SHARE_MEMORY: Duration = ms(3000);

/// Only the oldest of them matters, until the node answers.
const MAX_UNANSWERED: usize = 64;

/// Seconds for each of the link, the disk and the processor.
pub(super) type Seconds = [f64; 3];

pub(super) struct Forecast {
    load: Option<Load>,
    heard: Time,
    /// The rounds that it has been told of and has not answered: where the log ended, and when.
    unanswered: VecDeque<(DealCursor, Time)>,
    /// The time that a frame takes. Where the node has measured nothing yet, it is taken to be like the others.
    service: Seconds,
    /// The part that it is sent of a frame which it does not compute.
    homeless: f64,
    /// The deals that its report does not cover.
    pending: VecDeque<Pending>,
    last_dealt: Time,
    recent_frames: (f64, Time),
}

struct Pending {
    frames: Range<u64>,
    due: Time,
    computes: bool,
}

fn stations(load: &Load) -> [Station; 3] {
    [load.link, load.disk, load.processor]
}

impl Forecast {
    pub fn new(now: Time) -> Forecast {
        Forecast {
            load: None,
            heard: now,
            unanswered: VecDeque::new(),
            service: [MIN_SERVICE; 3],
            homeless: 1.0,
            pending: VecDeque::new(),
            last_dealt: now,
            recent_frames: (0.0, now),
        }
    }

    /// The mean of what the nodes have measured.
    pub fn usual_service<'a>(all: impl Iterator<Item = &'a Forecast> + Clone) -> Seconds {
        std::array::from_fn(|index| {
            let known = all.clone().filter_map(|it| stations(it.load.as_ref()?)[index].per_frame);
            let (sum, count) =
                known.fold((0.0, 0), |(sum, count), time| (sum + time.as_secs_f64(), count + 1));
            sum / f64::from(count.max(1))
        })
    }

    pub fn load(&self) -> Option<&Load> {
        self.load.as_ref()
    }

    pub fn heard(&self) -> Time {
        self.heard
    }

    pub fn recent_frames(&self) -> f64 {
        self.recent_frames.0
    }

    /// The seconds that a frame can expect to lose on a link as busy as this one has lately been.
    ///
    /// [`Forecast::finish`] has frames pass one after another. In fact the last blocks and the look-ahead of one share
    /// the link with the next, and the fuller it is, the more packets are lost.
    pub fn contention(&self) -> f64 {
        let [link, ..] = self.service;
        link * (link * self.recent_frames() / SHARE_MEMORY.as_secs_f64()).min(1.0)
    }

    pub fn idle(&self, now: Time) -> Duration {
        now - self.last_dealt
    }

    pub fn hear(&mut self, now: Time, load: Load) {
        self.unanswered.retain(|&(told, _)| told > load.dealt);
        (self.load, self.heard) = (Some(load), now);
    }

    pub fn tell(&mut self, now: Time, dealt: DealCursor) {
        if self.unanswered.len() < MAX_UNANSWERED {
            self.unanswered.push_back((dealt, now));
        }
        self.load.iter_mut().for_each(|load| _ = load.awaited.take_if(|frame| *frame < dealt.end));
    }

    /// Whether it waits to learn who holds some frame before `end`.
    pub fn awaits(&self, end: u64) -> bool {
        self.load.as_ref().and_then(|load| load.awaited).is_some_and(|frame| frame < end)
    }

    /// A node answers each round that it is told of, and reports unasked at least every `interval`.
    pub fn owes_report_since(&self, interval: Duration) -> Time {
        self.unanswered.front().map_or(Time::MAX, |&(_, told)| told).min(self.heard + interval)
    }

    /// Call before each round. Frames before `ingested` are stored, if not here then on a spare.
    pub fn update(&mut self, now: Time, ingested: u64, usual: Seconds, homeless: f64) {
        self.homeless = homeless;
        let measured = self.load.as_ref().map(stations).unwrap_or_default().map(|station| station.per_frame);
        self.service = std::array::from_fn(|index| {
            measured[index].map_or(usual[index], |time| time.as_secs_f64()).max(MIN_SERVICE)
        });
        let covered = self.load.as_ref().map_or(0, |load| load.next_frame).max(ingested);
        self.pending.retain_mut(|pending| {
            pending.frames.start = pending.frames.start.max(covered);
            !pending.frames.is_empty()
        });
        let (frames, then) = self.recent_frames;
        self.recent_frames = (frames / (1.0 + (now - then).div_duration_f64(SHARE_MEMORY)), now);
    }

    pub fn add(&mut self, now: Time, frames: Range<u64>, due: Time, computes: bool) {
        if computes {
            self.last_dealt = now;
            self.recent_frames.0 += (frames.end - frames.start) as f64;
        }
        self.pending.push_back(Pending { frames, due, computes });
    }

    /// When so many more frames would be stored, with as many after them as look-ahead, and when they would be
    /// computed. `unasked` frames lie on its disk, and will be computed first.
    pub fn finish(&self, due: Time, frames: u64, unasked: u64) -> (f64, f64) {
        let queued = self.load.as_ref().map(stations).unwrap_or_default().map(|it| it.queued.as_secs_f64());
        let heard = self.heard.as_secs_f64();
        // The processor's queue has tasks whose input is still on the link.
        let mut free = [heard + queued[0], heard + queued[1], heard + queued[0] + queued[2]];
        for Pending { frames, due, computes } in &self.pending {
            self.serve(&mut free, *due, frames.end - frames.start, *computes);
        }
        self.serve(&mut free, due, frames, false);
        self.serve(&mut free, due, frames, true);
        // The frames that have just been dealt are often not asked for yet either, and are counted already.
        let pending = self.pending.iter().filter(|it| it.computes).map(|it| it.frames.end - it.frames.start);
        let backlog = unasked.saturating_sub(pending.sum()) as f64 * self.service[2];
        (free[0].max(free[1]), free[2] + backlog)
    }

    /// The link and the disk work on a frame side by side, block by block. The processor needs all of it.
    fn serve(&self, free: &mut Seconds, due: Time, frames: u64, computes: bool) {
        let frames = frames as f64 * if computes { 1.0 } else { self.homeless };
        let [link, disk, processor] = self.service.map(|seconds| seconds * frames);
        free[0] = free[0].max(due.as_secs_f64()) + link;
        free[1] = free[1].max(due.as_secs_f64()) + disk;
        if computes {
            free[2] = free[2].max(free[0]).max(free[1]) + processor;
        }
    }
}

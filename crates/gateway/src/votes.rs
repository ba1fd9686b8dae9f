//! Each lane's vote for the array clock, and the rhythm of its heaps.

use std::time::Duration;

use retune_array_clock::Vote;

use crate::Settings;
use crate::stamp::{Sighting, Stamp};

/// Zeros wait for the end of a heap, and votes last for one, as long as it takes no longer than this, or than two heaps in a
/// row have. Without a limit, one stray packet could stop the output.
pub(crate) const LONGEST_HEAP: Duration = Duration::from_secs(4);
/// A lane's recent packets are kept as the best of each of so many periods, which together cover a window.
const PERIODS: usize = 4;

pub(crate) struct Votes {
    settings: Settings,
    lanes: Vec<Option<Lane>>,
    /// In samples. See [`LONGEST_HEAP`].
    longest_heap: u64,
}

struct Lane {
    /// Its last packet, whether that voted or not.
    last: Stamp,
    /// The end of its furthest packet that was not ahead of the clock. Only a packet that goes further votes, so
    /// neither a copy nor a straggler sets the clock back.
    reached: u64,
    last_voter: Stamp,
    /// How far back its vote looks.
    window: Duration,
    /// The newest is first, and began at `period_start`.
    best_of_periods: [Sighting; PERIODS],
    period_start: Duration,
}

impl Votes {
    pub fn new(settings: Settings) -> Votes {
        let longest_heap = (settings.rate() * LONGEST_HEAP.as_secs_f64()) as u64;
        Votes { lanes: (0..settings.lanes()).map(|_| None).collect(), longest_heap, settings }
    }

    pub fn hear(&mut self, lane: usize, stamp: Stamp) {
        let (Stamp { seen, .. }, settings) = (stamp, &self.settings);
        let length = stamp.heap_end - stamp.heap_start;
        let lane = self.lanes[lane].get_or_insert_with(|| Lane {
            last: stamp,
            reached: 0,
            last_voter: stamp,
            window: window(settings, length.min(self.longest_heap)),
            best_of_periods: [seen; PERIODS],
            period_start: seen.arrival,
        });
        lane.last = stamp;
        if seen.end <= lane.reached {
            return;
        }
        let last = std::mem::replace(&mut lane.last_voter, stamp);
        if last.heap_end == stamp.heap_start
            && last.heap_end - last.heap_start == length
            && !last.is_ahead
            && !stamp.is_ahead
        {
            self.longest_heap = self.longest_heap.max(length);
        }
        if !stamp.is_ahead {
            lane.reached = seen.end;
        }
        if seen.arrival >= lane.period_start + lane.window / (PERIODS as u32 - 1) {
            lane.best_of_periods.rotate_right(1);
            (lane.best_of_periods[0], lane.period_start) = (seen, seen.arrival);
            lane.window = window(settings, length.min(self.longest_heap));
        } else if seen.lead(settings.rate()) >= lane.best_of_periods[0].lead(settings.rate()) {
            lane.best_of_periods[0] = seen;
        }
    }

    /// Notes that packets up to `end` have been believed after all.
    pub fn accept(&mut self, lane: usize, end: u64) {
        self.lanes[lane].iter_mut().for_each(|it| it.reached = it.reached.max(end));
    }

    pub fn last(&self, lane: usize) -> Option<Stamp> {
        self.lanes[lane].as_ref().map(|it| it.last)
    }

    /// An antenna has one vote, which is its greatest recent lead, however many lanes it is divided among.
    pub fn cast(&self, now: Duration) -> impl Iterator<Item = Vote> {
        let (settings, count) = (&self.settings, self.settings.tiling.lanes_per_antenna());
        self.lanes.chunks(count).enumerate().filter_map(move |(group, lanes)| {
            let lanes = lanes.iter().flatten();
            let latest = lanes.clone().max_by_key(|it| it.last_voter.seen.arrival)?;
            let heard_at = lanes.clone().map(|it| it.last.seen.arrival).max()?;
            let best = lanes
                .flat_map(|it| it.best_of_periods)
                .filter(|it| now <= it.arrival + latest.window)
                .chain([latest.last_voter.seen])
                .max_by(|a, b| a.lead(settings.rate()).total_cmp(&b.lead(settings.rate())))?;
            Some(Vote {
                antennas: settings.antennas_of(group * count),
                position: best.end,
                age: now.saturating_sub(best.arrival),
                lifetime: latest.window + settings.tolerance() / 2,
                silence: now.saturating_sub(heard_at),
            })
        })
    }

    /// The position before which every lane's heaps have ended when the clock shows `position`. A lane's next heaps are
    /// taken to be as long as its last.
    pub fn last_heap_end(&self, position: u64) -> u64 {
        let heaps = self.lanes.iter().flatten().map(|it| (it.last_voter.heap_start, it.last_voter.heap_end));
        let begun = heaps.map(|(start, end)| {
            (position.cast_signed().wrapping_sub_unsigned(end)).rem_euclid((end - start).max(1).cast_signed())
        });
        position.saturating_sub((begun.max().unwrap_or(0) as u64).min(self.longest_heap))
    }

    /// How far back the vote of a lane with such heaps looks.
    pub fn window(&self, heap_samples: u64) -> Duration {
        window(&self.settings, heap_samples.min(self.longest_heap))
    }
}

/// How far back a vote looks. That must reach the end of the last burst while the start of the next one arrives.
fn window(settings: &Settings, heap_samples: u64) -> Duration {
    let seconds = settings.sample_rate.map_or(0.0, |rate| heap_samples as f64 / rate);
    let heap = Duration::try_from_secs_f64(seconds).unwrap_or(LONGEST_HEAP);
    (heap + heap / 2).max(settings.tolerance() / 2)
}

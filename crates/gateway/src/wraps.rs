//! Works out in which wrap a timestamp lies, or refuses it.
//!
//! Live digitisers are where the time puts them. A playback goes on where the stream stands, whatever the time.
//! Usually both name the same wrap. If they do not, the timestamp must match one of them closely.
//! All counts here are in the timestamp's units. journal/wraps-of-timestamps.md has the rules that lost.

use std::time::Duration;

use crate::{Misfit, Piece, Settings, Timestamp};

/// Fewer bits than this are taken for a short way to write a small number.
const MIN_WRAPPING_BITS: u8 = 32;
/// A timestamp matches a place within so many seconds. That covers a `start` in whole seconds, and a note's drift.
const MATCH_SECONDS: f64 = 2.0;
/// The time of day may be so many seconds off, since clocks need not agree.
const MAX_CLOCK_ERROR_SECONDS: f64 = 120.0;

/// What is known of the senders' pace. Each time is that of position zero, in seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Anchor {
    #[default]
    Unknown,
    /// The operator says that they go on where the stream stands.
    Playback,
    /// The operator says that they are live, and gives the time to within half a wrap.
    Stated(f64),
    /// The time holds if they are live.
    IfLive(f64),
    /// The same, but it is so long ago that it is more likely a recording's.
    LongAgo(f64),
}

/// The positions with which a timestamp is compared.
#[derive(Clone, Copy)]
pub(crate) struct Bearings {
    /// The end of the samples that the array has sent.
    pub stream: u64,
    /// The array clock, if it is set and has a true rate.
    pub clock: Option<u64>,
    /// The position from which the longest gap counts.
    pub expected: u64,
}

/// An unbroken series of one lane's timestamps. It is judged once, at its start: in time it would pass every place.
#[derive(Clone, Copy)]
struct Series {
    /// That of its timestamps, which a descriptor can change.
    period: i128,
    first: (Duration, i128),
    last: (Duration, i128),
    /// Where the stream stood when it was refused. It is judged again once other senders have moved that.
    refused_at: Option<u64>,
}

/// The counts that have a timestamp's low bits.
#[derive(Clone, Copy)]
struct Candidates {
    value: i128,
    period: i128,
}

pub(crate) struct Wraps {
    settings: Settings,
    anchor: Anchor,
    lanes: Vec<Option<Series>>,
}

impl Candidates {
    fn new(value: u64, bits: u8) -> Candidates {
        Candidates { value: value.into(), period: 1 << bits }
    }

    fn first_from(self, count: i128) -> i128 {
        count + ((self.value - count) & (self.period - 1))
    }

    /// As in serial number arithmetic (RFC 1982).
    fn nearest(self, count: i128) -> i128 {
        self.first_from(count - self.period / 2 + 1)
    }
}

impl Wraps {
    pub fn new(settings: Settings) -> Wraps {
        Wraps { anchor: Anchor::Unknown, lanes: vec![None; settings.lanes()], settings }
    }

    pub fn set_anchor(&mut self, anchor: Anchor) {
        self.anchor = anchor;
    }

    /// The whole count of a piece's timestamp.
    pub fn resolve(&mut self, piece: &Piece, bearings: Bearings) -> Result<u64, Misfit> {
        let Timestamp { value, bits, .. } = piece.timestamp;
        let mut count = i128::from(value);
        if (MIN_WRAPPING_BITS..64).contains(&bits) {
            let (candidates, unknown) =
                (Candidates::new(value, bits), Misfit::UnknownWrap { timestamp: value, bits });
            count = self.follow(piece, candidates, bearings).ok_or(unknown)?;
            if count < 0 {
                count = candidates.first_from(0);
                if count <= self.furthest(bearings) {
                    return Err(Misfit::BeforeZero { timestamp: value });
                }
            }
        }
        self.check_width(piece, count, bearings)?;
        Ok(count.min(u64::MAX.into()) as u64)
    }

    /// Whether the time of day bears out a count, so that it is no mistake however long the outage was.
    pub fn is_on_time(&self, now: Duration, count: u64) -> bool {
        let (seconds, margin) = match self.anchor {
            Anchor::IfLive(seconds) => (seconds, self.margin(i128::MAX)),
            Anchor::Stated(seconds) => (seconds, self.count(self.settings.longest_gap) - self.count(0)),
            _ => return false,
        };
        self.count_at(now, seconds).is_some_and(|it| (it - i128::from(count)).abs() <= margin)
    }

    /// Adds the piece to its lane's series, or begins a new one.
    fn follow(&mut self, piece: &Piece, candidates: Candidates, bearings: Bearings) -> Option<i128> {
        let (arrival, period) = (piece.arrival, candidates.period);
        let (resumed, timed) =
            (candidates.nearest(self.count(bearings.stream)), self.timed(arrival, bearings));
        match (self.anchor, timed) {
            (Anchor::Playback, _) => return Some(resumed),
            (Anchor::Stated(_), Some(timed)) => return Some(candidates.nearest(timed)),
            _ => {}
        }
        let lane = self.settings.tiling.lane_at(piece.corner).ok();
        let series = lane
            .and_then(|it| self.lanes[it])
            .filter(|it| it.period == period)
            .map(|it| (it, self.extrapolate(it, arrival)));
        let is_near = |count| (candidates.nearest(count) - count).abs() <= self.margin(period / 16);
        let unbroken = series.filter(|&(it, reached)| match it.refused_at {
            Some(stream) => stream == bearings.stream && (is_near(it.last.1) || is_near(reached)),
            None => is_near(it.last.1) && reached - it.last.1 < period / 4,
        });
        let count = match unbroken {
            Some((it, _)) if it.refused_at.is_some() => None,
            _ if bearings.clock.and(timed).is_some_and(|it| candidates.nearest(it) == resumed) => {
                Some(resumed)
            }
            Some((it, _)) => Some(candidates.nearest(it.last.1)),
            None => {
                let reached = series.filter(|it| it.0.refused_at.is_none()).map(|it| it.1);
                self.judge(piece, candidates, bearings, timed.or(reached))
            }
        };
        if let Some(lane) = lane {
            let (last, refused_at) =
                ((arrival, count.unwrap_or(resumed)), count.is_none().then_some(bearings.stream));
            let first = unbroken.filter(|it| it.0.refused_at.is_none()).map_or(last, |it| it.0.first);
            self.lanes[lane] = Some(Series { period, first, last, refused_at });
        }
        count
    }

    /// Judges the start of a series. `timed` is the count that live senders have reached.
    fn judge(
        &self,
        piece: &Piece,
        candidates: Candidates,
        bearings: Bearings,
        timed: Option<i128>,
    ) -> Option<i128> {
        let (settings, period, stream) = (&self.settings, candidates.period, self.count(bearings.stream));
        let resumed = candidates.nearest(stream);
        let is_near_stream = (resumed - stream).abs() <= self.margin(period / 16);
        let live = |timed| {
            Some(candidates.nearest(timed)).filter(|it| (it - timed).abs() <= self.margin(period / 4))
        };
        if let Some(timed) = timed {
            let heap = (piece.heap_bytes as u64 / settings.cell_bytes()).saturating_mul(settings.step);
            return match live(timed) {
                _ if candidates.nearest(timed) == resumed => Some(resumed),
                // The very heap that the stream lacks next is what a playback would send too.
                Some(count) => ((resumed - stream).abs() >= heap.into()).then_some(count),
                // Live senders that are timed by a poor clock may be near the stream by chance.
                None => {
                    let seconds = |counts: i128| counts.abs() as f64 / self.rate().unwrap_or(f64::INFINITY);
                    let is_prompt = seconds(resumed - stream)
                        <= seconds(heap.into()) + settings.tolerance().as_secs_f64();
                    let is_untimely = seconds(candidates.nearest(timed) - timed) > MAX_CLOCK_ERROR_SECONDS;
                    (is_near_stream && (is_prompt || is_untimely || self.is_taking(piece.arrival)))
                        .then_some(resumed)
                }
            };
        }
        if is_near_stream {
            return Some(resumed);
        }
        if let Anchor::LongAgo(seconds) = self.anchor
            && let Some(count) = self.count_at(piece.arrival, seconds).and_then(live)
        {
            return Some(count);
        }
        // With no time to go by, the longest gap must leave only one choice. A counter has no past before an origin of 0.
        let earliest = stream - i128::from(settings.longest_gap.saturating_mul(settings.step));
        let first = candidates.first_from(if settings.origin == 0 { earliest.max(0) } else { earliest });
        let furthest = self.furthest(bearings);
        if first > furthest { Some(resumed) } else { (first + period > furthest).then_some(first) }
    }

    /// Whether any lane's packets are being taken, so that the stream's end is where the senders are.
    fn is_taking(&self, now: Duration) -> bool {
        let is_fresh = |it: &Series| now.saturating_sub(it.last.0).as_secs_f64() <= MATCH_SECONDS;
        self.lanes.iter().flatten().any(|it| it.refused_at.is_none() && is_fresh(it))
    }

    /// Fails if the count depends on a width that is not known.
    fn check_width(&self, piece: &Piece, count: i128, bearings: Bearings) -> Result<(), Misfit> {
        let Timestamp { value, bits, may_be_narrower } = piece.timestamp;
        let differs = |narrow: Candidates| match self.timed(piece.arrival, bearings) {
            Some(timed) => {
                let is_near_stream =
                    (count - self.count(bearings.stream)).abs() <= self.margin(narrow.period / 16);
                let other = narrow.nearest(timed);
                other >= 0
                    && other != count
                    && (!is_near_stream || (other - timed).abs() <= self.margin(narrow.period / 4))
            }
            None => {
                let (expected, period) = (self.count(bearings.expected), narrow.period);
                let ahead = (self.furthest(bearings) - expected).clamp(period / 2, period - period / 16);
                let from =
                    if self.anchor == Anchor::Playback { self.count(bearings.stream) } else { expected };
                narrow.first_from((from + ahead + 1 - period).max(0)) != count
            }
        };
        let mut widths =
            (MIN_WRAPPING_BITS..bits).step_by(8).filter(|&bits| may_be_narrower && value >> bits == 0);
        match widths.find(|&bits| differs(Candidates::new(value, bits))) {
            Some(bits) => Err(Misfit::MayHaveWrapped { timestamp: value, bits }),
            None => Ok(()),
        }
    }

    /// The count that live senders have reached, by the array clock or else by the time of day.
    fn timed(&self, now: Duration, bearings: Bearings) -> Option<i128> {
        match (self.anchor, bearings.clock) {
            (Anchor::Playback, _) | (Anchor::Unknown | Anchor::LongAgo(_), None) => None,
            (_, Some(position)) => Some(self.count(position)),
            (Anchor::Stated(seconds), None) => self.count_at(now, seconds),
            // A time of day that lies before stored samples is wrong.
            (Anchor::IfLive(seconds), None) => self.count_at(now, seconds).filter(|&it| {
                bearings.stream == 0 || self.count(bearings.stream) - it <= self.margin(i128::MAX)
            }),
        }
    }

    /// The count that a series would have reached by now. If the program states no rate, its own pace stands for that.
    fn extrapolate(&self, Series { first, last, .. }: Series, now: Duration) -> i128 {
        let length = || last.0.saturating_sub(first.0).max(self.settings.tolerance()).as_secs_f64();
        let rate = self.rate().unwrap_or_else(|| (last.1 - first.1) as f64 / length());
        last.1 + i128::from((rate * now.saturating_sub(last.0).as_secs_f64()) as u64)
    }

    /// How far a timestamp may be from a place that it matches.
    fn margin(&self, most: i128) -> i128 {
        self.rate().map_or(most / 4, |rate| most.min(((rate * MATCH_SECONDS) as u64).into()))
    }

    fn furthest(&self, bearings: Bearings) -> i128 {
        self.count(bearings.expected.saturating_add(self.settings.longest_gap))
    }

    fn count(&self, position: u64) -> i128 {
        i128::from(self.settings.origin) + i128::from(position.saturating_mul(self.settings.step))
    }

    fn count_at(&self, now: Duration, anchor: f64) -> Option<i128> {
        Some(self.count(0) + i128::from(((now.as_secs_f64() - anchor) * self.rate()?) as i64))
    }

    fn rate(&self) -> Option<f64> {
        Some(self.settings.sample_rate? * self.settings.step as f64)
    }
}

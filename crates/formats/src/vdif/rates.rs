//! Notices the threads whose frames contradict the program's `sample_rate`, although their headers state no rate.
//!
//! Frames are numbered through each second, so under another rate all but the first lie at wrong times. Only the way in
//! which a second ends shows that. A thread is refused from then on, until some seconds in a row have ended rightly.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::spead::{Fault, Verdict};

/// So many frames beyond their second, or seconds in a row that end alike, are no accident.
const ENOUGH: u8 = 3;
/// In seconds of so many frames or more, the lack of the last one alone is no sign of another rate.
const MANY_FRAMES: u64 = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Rates {
    /// The Unix time from which arrivals count.
    pub epoch: Duration,
    /// Both are by feed. One that has never been refused has no verdict.
    seconds: Vec<Second>,
    verdicts: BTreeMap<u16, Verdict>,
    /// Whether a thread has been refused since this was last cleared.
    pub has_refused: bool,
}

/// What has come of a thread's newest second.
#[derive(Clone, Copy, Debug, Default)]
struct Second {
    number: u64,
    /// The end of its furthest frame, in frames, and when that came.
    end: u64,
    heard_at: Duration,
    frames_beyond: u8,
    /// How many frames the second before it is known to have had, and how many in a row had that many.
    before: (u64, u8),
}

/// One frame's place in time.
#[derive(Clone, Copy)]
pub(super) struct Frame {
    pub second: u64,
    pub number: u64,
    /// How many of its length a second has, at the program's rate.
    pub in_a_second: u64,
}

impl Rates {
    pub fn hear(&mut self, feed: u16, time: Duration, frame: Frame) {
        let (Frame { second, number, in_a_second }, index) = (frame, usize::from(feed));
        self.seconds.resize(self.seconds.len().max(index + 1), Second::default());
        let current = &mut self.seconds[index];
        if second + 1 == current.number {
            return;
        }
        let is_new = second != current.number;
        if is_new {
            let before = if second == current.number + 1 { current.ending(time, frame) } else { (0, 0) };
            *current = Second { number: second, before, ..Second::default() };
        }
        if number >= current.end {
            (current.end, current.heard_at) = (number + 1, time);
        }
        current.frames_beyond = current.frames_beyond.saturating_add(u8::from(number >= in_a_second));
        let found = match current.before {
            _ if current.frames_beyond == ENOUGH => Some("more".into()),
            (frames, ENOUGH..) if is_new => (frames != in_a_second).then(|| frames.to_string()),
            _ => return,
        };
        if found.is_some() != self.fault(feed).is_some() {
            let fault = found.map(|found: String| {
                Fault::other(format!(
                    "its seconds have {found} frames, and the sample_rate gives {in_a_second}"
                ))
            });
            self.has_refused |= fault.is_some();
            self.verdicts
                .insert(feed, Verdict::of_feed(feed, fault, self.verdicts.get(&feed), self.epoch + time));
        }
    }

    /// An invalid frame shows that its second lasts so long. Its header may be wrong, so it never counts against a thread.
    pub fn hear_invalid(&mut self, feed: u16, time: Duration, frame: Frame) {
        if let Some(current) = self.seconds.get_mut(usize::from(feed))
            && current.number == frame.second
            && (current.end..frame.in_a_second).contains(&frame.number)
        {
            (current.end, current.heard_at) = (frame.number + 1, time);
        }
    }

    pub fn fault(&self, feed: u16) -> Option<&Fault> {
        self.verdicts.get(&feed)?.fault()
    }

    /// If there are too many to pass on, the refusals come first.
    pub fn verdicts(&self) -> Vec<Verdict> {
        let mut verdicts = Vec::from_iter(self.verdicts.values().cloned());
        verdicts.sort_by_key(|it| it.fault().is_none());
        verdicts.truncate(Verdict::MAX_COUNT);
        verdicts
    }

    /// Takes another gateway's verdict, if it is newer.
    pub fn learn(&mut self, verdict: &Verdict) {
        let feed = verdict.sender().port();
        if self.verdicts.get(&feed).is_none_or(|it| verdict > it) {
            self.verdicts.insert(feed, verdict.clone());
        }
    }
}

impl Second {
    /// Its [`Second::before`] for the next second, of which a `frame` has come at this `time`.
    fn ending(&self, time: Duration, Frame { number, in_a_second, .. }: Frame) -> (u64, u8) {
        // If the missing frames were only lost, they would have taken their time.
        let missing = (in_a_second + number).saturating_sub(self.end) as f64 / in_a_second as f64;
        // A fast playback leaves no such time, even for a frame that its recorder has dropped.
        let excused = u64::from(in_a_second >= MANY_FRAMES);
        let is_short = self.end + excused < in_a_second
            && 2.0 * time.saturating_sub(self.heard_at).as_secs_f64() < missing;
        match self.before {
            _ if self.end != in_a_second && !is_short => (0, 0),
            (frames, count) if frames == self.end => (frames, count.saturating_add(1)),
            _ => (self.end, 1),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// The program's rate gives 32 frames a second. Returns the first second in which the thread's standing changes.
    fn first_change(
        rates: &mut Rates,
        seconds: Range<u64>,
        frames: u64,
        comes: impl Fn(u64) -> bool,
    ) -> Option<u64> {
        let was_refused = rates.fault(0).is_some();
        seconds.into_iter().find(|&second| {
            for number in (0..frames).filter(|&it| comes(it)) {
                let time = Duration::from_secs_f64(second as f64 + number as f64 / frames as f64);
                rates.hear(0, time, Frame { second, number, in_a_second: 32 });
            }
            rates.fault(0).is_some() != was_refused
        })
    }

    #[test]
    fn a_faster_thread_is_refused_within_its_first_second_and_a_slower_one_after_its_third() {
        assert_eq!(first_change(&mut Rates::default(), 10..20, 64, |_| true), Some(10));
        assert_eq!(first_change(&mut Rates::default(), 10..20, 16, |_| true), Some(13));
    }

    #[test]
    fn neither_stray_frames_nor_the_loss_of_the_end_of_each_second_refuse_a_thread() {
        assert_eq!(first_change(&mut Rates::default(), 10..20, 34, |_| true), None);
        assert_eq!(first_change(&mut Rates::default(), 10..20, 32, |it| it < 16), None);
    }

    #[test]
    fn a_fast_playback_may_lack_the_last_frame_of_each_second_or_end_in_invalid_ones() {
        let is_refused = |valid, frames| {
            let mut rates = Rates::default();
            for (index, second, number) in (0..10 * frames).map(|it| (it, 10 + it / frames, it % frames)) {
                let hear = if number < valid { Rates::hear } else { Rates::hear_invalid };
                hear(&mut rates, 0, Duration::from_millis(index), Frame { second, number, in_a_second: 32 });
            }
            rates.fault(0).is_some()
        };
        assert!(!is_refused(31, 31) && !is_refused(20, 32));
        assert!(is_refused(30, 30) && is_refused(15, 16));
    }

    #[test]
    fn a_refusal_binds_another_gateway_and_ends_once_three_seconds_have_fitted() {
        let (mut first, mut second) = (Rates::default(), Rates::default());
        first_change(&mut first, 10..11, 64, |_| true);
        first.verdicts().iter().for_each(|it| second.learn(it));
        assert_eq!(first_change(&mut second, 11..20, 64, |_| true), None);
        assert_eq!(first_change(&mut second, 20..30, 32, |_| true), Some(23));
        second.verdicts().iter().for_each(|it| first.learn(it));
        assert!(first.fault(0).is_none());
    }
}

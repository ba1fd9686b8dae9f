//! Promise 3: the stall, slip and least rate of output during switches, in scenarios without faults.

use std::ops::Range;
use std::time::Duration;

use retune_protocol::{Epoch, Time};

use crate::chance::ms;

pub const MAX_STALL: Duration = ms(500);
/// A switch is judged for this long after the old plan has gone.
const SETTLING: Duration = ms(2000);
/// With a longer delay than this before a switch, output has a backlog ahead, and only its stall counts.
const BACKLOG: Duration = ms(2000);

/// The worst figures of some switches.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Smoothness {
    /// The longest gap between outputs, less their natural spacing.
    pub stall: Duration,
    /// The worst delay, less the median delay under the slower-answering plan.
    pub slip: Duration,
    /// The least output in a second, or in four outputs' spacing if that is longer, as a share of the due rate.
    pub least_rate: Option<f64>,
}

impl Smoothness {
    pub fn worst(self, other: Smoothness) -> Smoothness {
        Smoothness {
            stall: self.stall.max(other.stall),
            slip: self.slip.max(other.slip),
            least_rate: self.least_rate.into_iter().chain(other.least_rate).reduce(f64::min),
        }
    }
}

/// One delivery to a consumer that reads without delay.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub at: Time,
    /// When the last sample that it needs fell due.
    pub due: Time,
    /// For a rare output, how long nodes have worked on it since the one before. Otherwise zero.
    pub work: Duration,
    pub epoch: Epoch,
}

impl Arrival {
    fn delay(&self) -> Duration {
        self.at.saturating_sub(self.due)
    }

    pub fn stall_since(&self, last: &Arrival) -> Duration {
        (self.at - last.at).saturating_sub((self.due - last.due).max(self.work))
    }
}

/// The times during which switches are judged.
#[derive(Default)]
pub struct Switches {
    /// From a proposal until only one plan is left. The last ends at the end of time while it is under way.
    times: Vec<Range<Time>>,
}

impl Switches {
    pub fn observe(&mut self, now: Time, is_under_way: bool) {
        match (self.is_under_way(), is_under_way) {
            (false, true) => self.times.push(now..Time::MAX),
            (true, false) => self.times.last_mut().expect("one is under way").end = now,
            _ => {}
        }
    }

    pub fn is_under_way(&self) -> bool {
        self.times.last().is_some_and(|times| times.end == Time::MAX)
    }

    /// Whether a gap from `since` until now touches a switch.
    pub fn touch(&self, since: Time) -> bool {
        self.times.last().is_some_and(|times| since < times.end.saturating_add(SETTLING))
    }

    pub fn judge(&self, arrivals: &[Arrival]) -> Smoothness {
        let judged = self.times.iter().map(|times| times.start..times.end.saturating_add(SETTLING));
        judged.map(|times| judge(arrivals, times)).fold(Smoothness::default(), Smoothness::worst)
    }
}

fn judge(arrivals: &[Arrival], times: Range<Time>) -> Smoothness {
    let first = arrivals.partition_point(|arrival| arrival.at < times.start).saturating_sub(1);
    let end = arrivals.partition_point(|arrival| arrival.at < times.end);
    let within = &arrivals[first..arrivals.len().min(end + 1)];
    let stall = within.windows(2).map(|pair| pair[1].stall_since(&pair[0])).max().unwrap_or_default();
    if within.first().is_none_or(|before| before.delay() > BACKLOG) {
        return Smoothness { stall, ..Smoothness::default() };
    }
    let mut epochs: Vec<Epoch> = within.iter().map(|arrival| arrival.epoch).collect();
    epochs.dedup();
    let usual = epochs.into_iter().map(|epoch| median_delay(arrivals, epoch)).max().unwrap_or_default();
    let worst = within.iter().map(Arrival::delay).max().unwrap_or_default();
    Smoothness { stall, slip: worst.saturating_sub(usual), least_rate: least_rate(within) }
}

fn median_delay(arrivals: &[Arrival], epoch: Epoch) -> Duration {
    let mut delays: Vec<_> = arrivals.iter().filter(|it| it.epoch == epoch).map(Arrival::delay).collect();
    let middle = delays.len() / 2;
    *delays.select_nth_unstable(middle).1
}

/// The worst stretch begins just after an arrival.
fn least_rate(arrivals: &[Arrival]) -> Option<f64> {
    let (first, last) = (arrivals.first()?, arrivals.last()?);
    let length = ms(1000).max(4 * (last.due - first.due).checked_div(arrivals.len() as u32 - 1)?);
    let reached = |time: Time| arrivals[arrivals.partition_point(|arrival| arrival.at <= time) - 1].due;
    let starts = arrivals.iter().map(|arrival| arrival.at).filter(|&start| start + length <= last.at);
    starts.map(|start| (reached(start + length) - reached(start)).div_duration_f64(length)).reduce(f64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outputs_that_are_doled_out_hide_the_stall_but_not_the_slip_or_the_rate() {
        let at =
            |index: u64| if (50..70).contains(&index) { (250 * index - 7500).min(7000) } else { 100 * index };
        let arrival = |index| Arrival {
            at: ms(at(index) + 50),
            due: ms(100 * index),
            work: ms(0),
            epoch: Epoch(1 + index / 50),
        };
        let mut switches = Switches::default();
        switches.observe(ms(4500), true);
        switches.observe(ms(7000), false);
        let figures = switches.judge(&Vec::from_iter((0..100).map(arrival)));
        assert_eq!((figures.stall, figures.slip), (ms(150), ms(1200)));
        assert!(figures.least_rate.is_some_and(|rate| (0.39..0.41).contains(&rate)));
    }
}

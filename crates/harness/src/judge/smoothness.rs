//! The three figures by which a switch is judged: stall, slip and least rate.

use std::ops::Range;

use serde::Serialize;

use super::history::Arrival;
use super::series::{highest, quantile};
use super::{DEADLINE, History};
use crate::job::Tap;
use crate::record::Event;

/// A plan's usual delay and rate are taken from at most so many seconds of stream on either side of a stretch.
const NEARBY: f64 = 10.0;
/// The least rate is measured over a second, or over the spacing of so many outputs if that is longer.
const MIN_OUTPUTS: f64 = 4.0;

/// How evenly output came in some stretch of time, for the worst off of the punctual consumers.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Smoothness {
    /// The longest gap between outputs, less their natural spacing.
    pub stall: f64,
    /// The worst delay, less the median delay under the slower-answering plan. `None` behind a backlog.
    pub slip: Option<f64>,
    /// The least output in any second, as a share of the due rate, or behind a backlog of the slower plan's rate.
    /// `None` if the stretch is too short to tell.
    pub least_rate: Option<f64>,
}

impl History<'_> {
    /// `cut` is that of the switch that is being judged. Without one, the plan that was serving is the yardstick.
    pub(super) fn smoothness(&self, during: &Range<f64>, cut: Option<u64>) -> Smoothness {
        let is_behind = self.backlog(during.start) > DEADLINE * self.trial.rate.0;
        let (mut slips, mut rates) = (Vec::new(), Vec::new());
        for (consumer, tap) in self.punctual() {
            let arrivals = &self.arrivals()[consumer];
            let first = arrivals.partition_point(|arrival| arrival.at < during.start);
            let within = &arrivals[first..arrivals.partition_point(|it| it.at <= during.end).max(first)];
            let Some(start) = arrivals.get(first) else { continue };
            let nearby = start.due - NEARBY..within.last().unwrap_or(start).due + NEARBY;
            let plans = self.plans_around(cut.unwrap_or(start.position), cut.is_some());
            let under = |plan: &Range<u64>| -> Vec<Arrival> {
                let from = arrivals.partition_point(|it| it.position < plan.start || it.due < nearby.start);
                let until = arrivals.partition_point(|it| it.position < plan.end && it.due < nearby.end);
                arrivals[from..until.max(from)].to_vec()
            };
            let served: Vec<_> = plans.iter().map(under).collect();
            let usual = highest(served.iter().map(|it| quantile(it.iter().map(Arrival::delay), 0.5)));
            // What a third plan made counts against the switch that brought it in.
            let own = within.iter().filter(|it| plans.iter().any(|plan| plan.contains(&it.position)));
            slips.push(highest(own.map(Arrival::delay)) - usual);
            let slower = served.iter().filter_map(|it| mean_pace(it)).reduce(f64::min).filter(|_| is_behind);
            rates.extend(self.least_rate(consumer, tap, during, slower));
        }
        Smoothness {
            stall: self.stall(during),
            slip: (!is_behind).then(|| highest(slips)),
            least_rate: rates.into_iter().reduce(f64::min),
        }
    }

    /// The positions of the plan that serves `position`, and with `and_before`, of the plan before it.
    fn plans_around(&self, position: u64, and_before: bool) -> Vec<Range<u64>> {
        let cuts = self.events().filter_map(|(_, event)| match *event {
            Event::Epoch { cut, .. } => Some(cut),
            _ => None,
        });
        let mut cuts: Vec<u64> = cuts.chain([0, u64::MAX]).collect();
        cuts.sort_unstable();
        cuts.dedup();
        let end = cuts.partition_point(|&cut| cut <= position);
        let start = end.saturating_sub(if and_before { 2 } else { 1 });
        cuts[start..=end].windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    /// As a share of `pace`, in positions a second, or else of what fell due.
    fn least_rate(&self, consumer: usize, tap: &Tap, during: &Range<f64>, pace: Option<f64>) -> Option<f64> {
        let (timetable, received) = (&self.trial.timetable, &self.received[consumer]);
        let per_position = self.trial.job.tokens_per_position(tap);
        // Before the first output and after the last, none is due.
        let (first, last) = (received.0.first()?.0, self.arrivals()[consumer].last()?.at);
        let during = during.start.max(first)..during.end.min(last);
        // The worst second begins just after an output.
        let starts = received.0.iter().map(|&(at, _)| at).filter(|at| during.contains(at));
        let shares = starts.chain([during.start]).filter_map(|start| {
            let due = timetable.position(start) - timetable.position(start - 1e-3);
            let tokens_per_second = pace.unwrap_or(due * 1e3) * per_position;
            let length = (MIN_OUTPUTS / tokens_per_second).max(1.0);
            let share = received.rise(&(start..start + length)) / (tokens_per_second * length);
            (start + length <= during.end).then_some(share)
        });
        shares.reduce(f64::min)
    }

    /// For each of `lengths`, a stretch of the measured part that touches none of `busy`, if there is room for one.
    /// They overlap each other only once all such time has been used.
    pub(super) fn calm_stretches(&self, lengths: &[f64], busy: &[Range<f64>]) -> Vec<Option<Range<f64>>> {
        let seen = self.seen();
        let first_from = |from: f64, length: f64| {
            let starts = busy.iter().map(|times| times.end).filter(|&end| end > from).chain([from]);
            let is_free = |&start: &f64| {
                start + length <= seen.end
                    && busy.iter().all(|it| it.end <= start || it.start >= start + length)
            };
            starts.filter(is_free).reduce(f64::min).map(|start| start..start + length)
        };
        let mut next = seen.start;
        let stretches = lengths.iter().map(|&length| {
            let stretch = first_from(next, length).or_else(|| first_from(seen.start, length))?;
            next = stretch.end;
            Some(stretch)
        });
        stretches.collect()
    }
}

/// In positions a second.
fn mean_pace(arrivals: &[Arrival]) -> Option<f64> {
    let (first, last) = (arrivals.first()?, arrivals.last()?);
    (last.at > first.at).then(|| (last.position - first.position) as f64 / (last.at - first.at))
}

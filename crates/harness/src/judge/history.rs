//! The record, arranged by client and by time.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Range;

use super::DEADLINE;
use super::series::{Series, highest};
use crate::job::Tap;
use crate::record::{Entry, Event};
use crate::scenario::BOUNDLESS;
use crate::trial::Trial;
use crate::who::Who;

/// Where a frame has more outputs than this, only so many of them are timed, evenly spaced.
const TIMED_PER_FRAME: f64 = 16.0;

pub struct History<'a> {
    pub(super) trial: &'a Trial,
    pub(super) entries: &'a [Entry],
    /// Tokens so far, for each source and for each consumer.
    pub(super) acknowledged: Vec<Series>,
    pub(super) received: Vec<Series>,
    /// For each consumer, in order. Empty for those that trail on purpose.
    arrivals: OnceCell<Vec<Vec<Arrival>>>,
    pub(super) cpu: BTreeMap<Who, Series>,
    /// When clients stopped watching.
    pub(super) end: f64,
    pub(super) abandoned: Option<&'a str>,
}

/// One output. If it never came, it is taken to arrive when the record ends.
#[derive(Clone, Copy, Debug)]
pub(super) struct Arrival {
    /// Of the last sample that it needs.
    pub position: u64,
    pub due: f64,
    pub at: f64,
}

impl Arrival {
    pub fn delay(&self) -> f64 {
        self.at - self.due
    }
}

impl<'a> History<'a> {
    pub fn new(trial: &'a Trial, entries: &'a [Entry]) -> History<'a> {
        let mut history = History {
            trial,
            entries,
            acknowledged: vec![Series::default(); trial.job.sources.len()],
            received: vec![Series::default(); trial.job.consumers.len()],
            arrivals: OnceCell::new(),
            cpu: BTreeMap::new(),
            end: 0.0,
            abandoned: None,
        };
        let mut acknowledgements = vec![];
        for &Entry { at, ref event } in entries {
            match *event {
                Event::Acknowledged { source, upto } => acknowledgements.push((at, source, upto)),
                Event::Received { consumer, ref tokens } => {
                    history.received[consumer].raise(at, tokens.end as f64)
                }
                Event::Usage { who, cpu, .. } => history.cpu.entry(who).or_default().raise(at, cpu),
                Event::Abandoned { ref why } => history.abandoned = Some(why),
                Event::Expected(_) | Event::Plain(_) => continue,
                _ => {}
            }
            history.end = history.end.max(at);
        }
        // Those of a slice that has moved are in several files.
        acknowledgements.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (at, source, upto) in acknowledgements {
            history.acknowledged[source].raise(at, upto as f64);
        }
        history
    }

    pub(super) fn arrivals(&self) -> &[Vec<Arrival>] {
        self.arrivals
            .get_or_init(|| (0..self.received.len()).map(|consumer| self.arrivals_at(consumer)).collect())
    }

    /// As much of the measured part as the record covers.
    pub(super) fn seen(&self) -> Range<f64> {
        let window = self.trial.scenario.load.window();
        window.start..self.end.clamp(window.start + 1e-3, window.end.max(window.start + 1e-3))
    }

    pub fn delivered_rate(&self) -> f64 {
        let seen = self.seen();
        self.delivered_bytes(&seen) / (seen.end - seen.start)
    }

    fn arrivals_at(&self, consumer: usize) -> Vec<Arrival> {
        let (job, tap) = (&self.trial.job, &self.trial.job.consumers[consumer]);
        let step = (job.tokens_per_position(tap) * job.graph().frame as f64 / TIMED_PER_FRAME).max(1.0);
        // In a probe everything is due at once, without end.
        let end = match self.trial.rate == BOUNDLESS {
            _ if !tap.is_punctual() => 0,
            true => self.received[consumer].at(self.end) as u64,
            false => job.tokens_before(tap, self.trial.end()),
        };
        let tokens = (0..end).step_by(step as usize);
        let arrivals = tokens.map(|token| {
            let position = job.position_of(tap, token);
            let at = self.received[consumer].passed(token as f64).unwrap_or(self.end);
            Arrival { position, due: self.trial.timetable.due(position + 1), at }
        });
        arrivals.take_while(|arrival| arrival.due <= self.end).collect()
    }

    /// The consumers whose timing counts, with their numbers.
    pub(super) fn punctual(&self) -> impl Iterator<Item = (usize, &'a Tap)> + use<'a> {
        self.trial.job.consumers.iter().enumerate().filter(|(_, tap)| tap.is_punctual())
    }

    /// Bytes of input that had been acknowledged, and whose output had not come.
    pub(super) fn backlog(&self, time: f64) -> f64 {
        self.acknowledged_bytes(&(f64::MIN..time)) - self.delivered_bytes(&(f64::MIN..time))
    }

    pub(super) fn events(&self) -> impl Iterator<Item = (f64, &'a Event)> + use<'a> {
        self.entries.iter().map(|entry| (entry.at, &entry.event))
    }

    /// The delays of all outputs that fell due at these times.
    pub(super) fn delays(&self, due: &Range<f64>) -> Vec<f64> {
        let within = self.arrivals().iter().flat_map(|arrivals| {
            let first_after = |time| arrivals.partition_point(|arrival| arrival.due < time);
            &arrivals[first_after(due.start)..first_after(due.end)]
        });
        within.map(Arrival::delay).collect()
    }

    /// The longest stall that touches these times.
    pub(super) fn stall(&self, during: &Range<f64>) -> f64 {
        self.stall_where(|gap| gap.start < during.end && gap.end > during.start)
    }

    /// The longest of the chosen gaps between outputs, less their natural spacing.
    pub(super) fn stall_where(&self, chosen: impl Fn(Range<f64>) -> bool) -> f64 {
        let pairs = self.arrivals().iter().flat_map(|arrivals| arrivals.windows(2));
        highest(
            pairs.filter(|pair| chosen(pair[0].at..pair[1].at)).map(|pair| pair[1].delay() - pair[0].delay()),
        )
    }

    /// Bytes that fell due at these times, and were not acknowledged by the deadline.
    pub(super) fn refused(&self, due: &Range<f64>) -> f64 {
        let Trial { job, timetable, .. } = self.trial;
        let refused = job.sources.iter().zip(&self.acknowledged).map(|(tap, acknowledged)| {
            let due_by = |time| job.tokens_before(tap, timetable.position(time) as u64) as f64;
            let counted = due_by(due.start)..due_by(due.end);
            let steps = acknowledged.0.iter().copied().chain([(self.end, f64::MAX)]);
            let late = steps.scan(0.0, |before: &mut f64, (at, upto)| {
                let from = std::mem::replace(before, upto).max(counted.start);
                Some((upto.min(due_by(at - DEADLINE)).min(counted.end) - from).max(0.0))
            });
            late.sum::<f64>() * tap.shape.bytes() as f64
        });
        refused.sum()
    }

    /// How long the oldest sample of each acknowledgement had waited, for those that fell due at these times.
    pub(super) fn waits(&self, due: &Range<f64>) -> Vec<f64> {
        let Trial { job, timetable, .. } = self.trial;
        let steps = job.sources.iter().zip(&self.acknowledged).flat_map(|(tap, acknowledged)| {
            let steps = acknowledged.0.windows(2).filter(|pair| pair[1].1 > pair[0].1);
            steps.map(move |pair| (timetable.due(job.position_of(tap, pair[0].1 as u64) + 1), pair[1].0))
        });
        steps.filter(|(time, _)| due.contains(time)).map(|(due, at)| at - due).collect()
    }

    pub(super) fn acknowledged_bytes(&self, during: &Range<f64>) -> f64 {
        let sources = self.trial.job.sources.iter().zip(&self.acknowledged);
        sources.map(|(tap, acknowledged)| acknowledged.rise(during) * tap.shape.bytes() as f64).sum()
    }

    /// Bytes of input whose output reached the last of the punctual consumers at these times.
    pub(super) fn delivered_bytes(&self, during: &Range<f64>) -> f64 {
        let job = &self.trial.job;
        let reached = |time| {
            let sources = job.sources.iter().zip(&self.acknowledged);
            let acknowledged = sources
                .map(|(tap, tokens)| tokens.at(time) / job.tokens_per_position(tap))
                .fold(f64::MAX, f64::min);
            let consumers = self.punctual().map(|(consumer, tap)| {
                let spacing = 1.0 / job.tokens_per_position(tap);
                // Outputs that are many frames apart would make the rate depend on where the measured part ends.
                // So the input since the last one counts too, until the next is overdue.
                let unanswered = (spacing - job.graph().frame as f64).max(0.0);
                let answered = self.received[consumer].at(time) * spacing;
                acknowledged.clamp(answered, answered + unanswered)
            });
            consumers.fold(f64::MAX, f64::min)
        };
        (reached(during.end) - reached(during.start)) * job.bytes_per_position()
    }

    /// When each punctual consumer had an output from `position` or later.
    pub(super) fn passed(&self, position: u64) -> impl Iterator<Item = f64> {
        let job = &self.trial.job;
        self.punctual().map(move |(consumer, tap)| {
            self.received[consumer].passed(job.tokens_before(tap, position) as f64).unwrap_or(self.end)
        })
    }
}

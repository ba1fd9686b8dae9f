//! What each switch, update and fault cost.

use std::ops::Range;

use serde::Serialize;

use super::series::{highest, quantile};
use super::{DEADLINE, History, Smoothness};
use crate::record::Event;
use crate::scenario::{Kind, SwitchStep};
use crate::who::Who;

use retune_compiler::Epoch;

/// Seconds for which a failure may still be felt once it is over, or once its victim is dead for good.
const AFTERMATH: f64 = 10.0;
/// Seconds for which the old plan is taken to be retiring, once output has passed the cut.
const RETIRING: f64 = 0.25;
/// Seconds for which a switch is still judged once the old plan has gone.
const SETTLING: f64 = 2.0;
/// How long before its commit a switch is taken to begin, if nobody asked for it.
const UNSEEN_PREPARATION: f64 = 1.0;
/// Seconds within which `status` has noticed a fault.
const NOTICING: f64 = 3.0;
/// Single copies that are counted after so many seconds of none, and for no longer than [`BRIEF`], have a cause of
/// their own. A node that is taken out for its disk, or that returns, is one.
const CALM: f64 = 2.0;
const BRIEF: f64 = 4.0;

#[derive(Clone, Debug, Serialize)]
pub struct SwitchMeasure {
    pub epoch: Epoch,
    pub cut: u64,
    pub requested: bool,
    /// From the request until every consumer has passed the cut.
    pub during: Range<f64>,
    /// From the commit until every consumer has an output of the new plan.
    pub takeover: f64,
    /// From the request until 2 s after the old plan has gone, or until something else disturbed the cluster.
    pub judged: Range<f64>,
    #[serde(flatten)]
    pub smoothness: Smoothness,
    /// The same figures for a stretch of equal length with no switch or disturbance, if the trial has one.
    pub without_switch: Option<Smoothness>,
    /// The worst delay in it, over the median of the second before.
    pub delay_rise: f64,
    /// Bytes of input that were acknowledged, and whose output had not come, when it began.
    pub backlog: f64,
    /// Whether a fault, a pause or a slowdown may have had a hand in its stall.
    pub disturbed: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultMeasure {
    pub kind: Kind,
    pub on: Vec<Who>,
    pub began: f64,
    pub ended: Option<f64>,
    pub inside_switch: bool,
    /// These and all below run until the next fault begins.
    pub stall: f64,
    /// From its beginning until delay was last over 2 s.
    pub recovery: f64,
    /// The most blocks that `status` counted with only one copy.
    pub single_copies: u64,
    /// From its beginning until that count was back at zero for good, if it rose and came back.
    pub restored: Option<f64>,
    /// The first line of `status` that named a position, and one of the victims as what it waits for.
    pub explanation: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct UpdateMeasure {
    pub from: u64,
    /// From the request until its position fell due.
    pub wait: f64,
    /// From the request until every consumer has passed it.
    pub stall: f64,
}

impl History<'_> {
    /// Those that took effect before the stream's end.
    pub(super) fn updates(&self) -> Vec<UpdateMeasure> {
        let updates = self.events().filter_map(|(at, event)| match *event {
            Event::Updated { asked, from, .. } if from < self.trial.end() => Some(UpdateMeasure {
                from,
                wait: self.trial.timetable.due(from) - asked,
                stall: self.stall(&(asked..self.passed(from).fold(at, f64::max))),
            }),
            _ => None,
        });
        updates.collect()
    }

    pub(super) fn switches(&self) -> Vec<SwitchMeasure> {
        let (disturbances, mut asked) = (self.disturbances(), None);
        let switches = self.events().filter_map(|(at, event)| match *event {
            Event::Switch { step: SwitchStep::Prepare, .. } => {
                asked = Some(at);
                None
            }
            Event::Epoch { epoch, cut } => Some((asked.take(), at, epoch, cut)),
            _ => None,
        });
        let measure = |(asked, committed, epoch, cut): (Option<f64>, f64, Epoch, u64)| {
            let during =
                asked.unwrap_or(committed - UNSEEN_PREPARATION)..self.passed(cut).fold(committed, f64::max);
            // Retiring the old plan, and the first units of the new, may still stall what comes next.
            let felt = during.start..during.end + super::SWITCH_STALL;
            let before = quantile(self.delays(&(felt.start - 1.0..felt.start)), 0.5);
            let later = disturbances.iter().map(|times| times.start).filter(|&start| start >= felt.end);
            let end =
                later.fold(self.overlap_end(epoch, committed).unwrap_or(during.end) + SETTLING, f64::min);
            let judged = felt.start..end.max(felt.end);
            SwitchMeasure {
                epoch,
                cut,
                requested: asked.is_some(),
                takeover: during.end - committed,
                smoothness: self.smoothness(&judged, Some(cut)),
                without_switch: None,
                judged,
                delay_rise: (highest(self.delays(&felt)) - before).max(0.0),
                backlog: self.backlog(during.start),
                disturbed: disturbances.iter().any(|times| times.start < felt.end && times.end > felt.start),
                during,
            }
        };
        let mut switches: Vec<_> = switches.map(measure).collect();
        let lengths: Vec<f64> = switches.iter().map(|it| it.judged.end - it.judged.start).collect();
        let busy: Vec<_> = switches.iter().map(|it| it.judged.clone()).chain(disturbances).collect();
        for (switch, stretch) in switches.iter_mut().zip(self.calm_stretches(&lengths, &busy)) {
            switch.without_switch = stretch.map(|stretch| self.smoothness(&stretch, None));
        }
        switches
    }

    /// When the plan before this one went, or else this one itself, as it does if it is undone.
    fn overlap_end(&self, epoch: Epoch, committed: f64) -> Option<f64> {
        let retired = || {
            self.events().filter_map(move |(at, event)| match *event {
                Event::Retired { epoch: old } if old <= epoch && at >= committed => Some((old, at)),
                _ => None,
            })
        };
        let before = retired().filter(|&(old, _)| old < epoch).max_by_key(|&(old, _)| old);
        before.into_iter().chain(retired().find(|&(old, _)| old == epoch)).map(|(_, at)| at).reduce(f64::min)
    }

    /// Every time at which something done from outside could stall output.
    fn disturbances(&self) -> Vec<Range<f64>> {
        let faults = self.faults(&[]).into_iter().filter(|fault| fault.kind.is_failure()).map(|fault| {
            let dead = matches!(fault.kind, Kind::Kill { .. } | Kind::PowerLoss {}).then_some(fault.began);
            fault.began..fault.ended.or(dead).unwrap_or(self.end) + AFTERMATH
        });
        let others = self.events().filter_map(|(at, event)| match *event {
            Event::Paused { seconds, .. } => Some(at..at + seconds + DEADLINE),
            Event::Slowed { who, speed, .. } if speed < 1.0 => {
                let next = |(later, event): &(f64, &Event)| {
                    *later > at && matches!(event, Event::Slowed { who: same, .. } if *same == who)
                };
                Some(at..self.events().find(next).map_or(self.end, |(until, _)| until) + DEADLINE)
            }
            _ => None,
        });
        faults.chain(others).collect()
    }

    pub(super) fn faults(&self, switches: &[SwitchMeasure]) -> Vec<FaultMeasure> {
        let began = self.events().filter_map(|(at, event)| match event {
            Event::FaultBegan { fault, kind, on } => Some((at, *fault, kind, on)),
            _ => None,
        });
        let began: Vec<_> = began.collect();
        let measure = |&(at, fault, kind, on): &(f64, usize, &Kind, &Vec<Who>)| {
            let next = began.iter().map(|other| other.0).find(|&other| other > at + 0.1).unwrap_or(f64::MAX);
            let end = Event::FaultEnded { fault, on: on.clone() };
            let late = self
                .arrivals()
                .iter()
                .flatten()
                .filter(|it| it.delay() > DEADLINE && it.due + DEADLINE < next);
            let shown = self.events().filter_map(|(time, event)| match event {
                Event::Status { single_copies, waiting_for } if (at..next).contains(&time) => {
                    Some((time, *single_copies, waiting_for))
                }
                _ => None,
            });
            let shown: Vec<_> = shown.collect();
            let (single_copies, restored) =
                restoring(at, &Vec::from_iter(shown.iter().map(|it| (it.0, it.1))));
            let explains = |line: &&String| {
                let mut words = line.split(|letter: char| !letter.is_alphanumeric());
                line.contains("position") && words.any(|word| on.iter().any(|who| who.to_string() == word))
            };
            FaultMeasure {
                single_copies,
                restored,
                explanation: shown.iter().flat_map(|it| it.2).find(explains).cloned(),
                kind: kind.clone(),
                on: on.clone(),
                began: at,
                ended: self.events().find(|(_, event)| **event == end).map(|(ended, _)| ended),
                inside_switch: switches.iter().any(|switch| {
                    // A consumer that lags does not make the switch any longer.
                    let taken_over = self.passed(switch.cut).fold(switch.during.end, f64::min);
                    (switch.during.start..taken_over + RETIRING).contains(&at)
                }),
                // A gap that opens just before the next fault is that one's doing.
                stall: self.stall_where(|gap| {
                    gap.end > at && gap.start.midpoint(gap.end) < next || gap.contains(&at)
                }),
                recovery: highest(late.map(|arrival| arrival.at - at)),
            }
        };
        began.iter().map(measure).collect()
    }
}

/// The most single copies that a fault left, and how long it was until there were none. `counts` are by time.
fn restoring(began: f64, mut counts: &[(f64, u64)]) -> (u64, Option<f64>) {
    let (mut most, mut restored, mut calm_since) = (0, None, began + NOTICING);
    while let Some(first) = counts.iter().position(|it| it.1 > 0) {
        let length = counts[first..].iter().take_while(|it| it.1 > 0).count();
        let (spell, rest) = counts[first..].split_at(length);
        let (start, end) = (spell[0].0, rest.first().unwrap_or(&spell[length - 1]).0);
        if start < calm_since + CALM || end > start + BRIEF {
            most = spell.iter().map(|it| it.1).fold(most, u64::max);
            (restored, calm_since) = (rest.first().map(|_| end - began), end);
        }
        counts = rest;
    }
    (most, restored)
}

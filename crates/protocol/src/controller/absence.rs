//! Decides which sources are absent, and keeps the record of the zeros that take their place.
//!
//! The controller writes no zeros. A *filler* does, which is an ordinary incarnation of the source. So the survey
//! that keeps a restarted source from contradicting anything also keeps zeros off acknowledged samples.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::Controller;
use super::log::edit;
use super::requests::{DONE, Outcome};
use crate::Time;
use crate::block::SourceId;
use crate::frames::{frame_of, frame_tokens};
use crate::limits::MAX_FILLS;
use crate::machine::ms;
use crate::outlook::Running;
use crate::view::{OPEN_END, RunId};

/// Sources may take this long to find a new leader, which is not held against them.
const RECONNECT_GRACE: Duration = ms(3000);
/// No source counts as absent sooner, since a busy one reports only a few times in this time.
const MIN_ABSENCE: Duration = ms(500);

/// For how long each source has held up the others without trying to catch up.
#[derive(Default)]
pub(super) struct Absences {
    excused_until: BTreeMap<SourceId, Time>,
    /// When this leader first looked at this run.
    began: Option<Time>,
}

impl Absences {
    /// The source is at work, or nobody is waiting for it.
    pub fn excuse(&mut self, now: Time, source: SourceId) {
        self.excused_until.insert(source, now);
    }

    fn duration(&mut self, now: Time, source: SourceId) -> Duration {
        let unknown_until = *self.began.get_or_insert(now) + RECONNECT_GRACE;
        now.saturating_sub(*self.excused_until.get(&source).unwrap_or(&unknown_until))
    }

    /// The controller itself did not run for this long, so it could not hear anybody.
    pub fn discount(&mut self, pause: Duration) {
        self.excused_until.values_mut().chain(&mut self.began).for_each(|time| *time += pause);
    }
}

impl Controller {
    /// How many frames a source has had acknowledged, counting one that it has begun.
    fn frames_reached(&self, run: &Running, source: SourceId) -> u64 {
        let input = self.view().sources[source].input;
        let tokens = self.acknowledged(run, source).min(run.bounds.ends[input]);
        let begun = tokens.checked_sub(1).map_or(0, |last| frame_of(&run.graph, input, last) + 1);
        begun.max(frame_of(&run.graph, input, tokens))
    }

    fn is_finished(&self, run: &Running, source: SourceId) -> bool {
        self.acknowledged(run, source) >= run.bounds.ends[self.view().sources[source].input]
    }

    fn present_sources(&self) -> impl Iterator<Item = SourceId> + Clone {
        self.view().sources.iter().enumerate().filter(|(_, entry)| !entry.is_absent).map(|(source, _)| source)
    }

    /// How far to fill: as far as the slowest source that is present, so that no more is given up than output needs.
    pub(super) fn live_frame(&self, run: &Running) -> u64 {
        if self.view().sources.iter().all(|entry| !entry.is_absent) {
            return 0;
        }
        let reached = |source| self.frames_reached(run, source);
        let unfinished = self.present_sources().filter(|&source| !self.is_finished(run, source));
        unfinished.map(reached).min().or_else(|| self.present_sources().map(reached).max()).unwrap_or(0)
    }

    /// Marks the sources that have trailed the others, with nothing on its way, for as long as the program allows.
    pub(super) fn notice_absences(&mut self) {
        let (Some(run), Some(settings)) = (&self.log.draft.run, self.view().run.as_ref()) else { return };
        if settings.fill_after.iter().all(Option::is_none) {
            return;
        }
        let reached = |source| self.frames_reached(run, source);
        let furthest = self.present_sources().map(reached).max().unwrap_or(0);
        let timeouts = self.present_sources().filter_map(|source| {
            let timeout = (*settings.fill_after.get(self.view().sources[source].input)?)?;
            let is_awaited = reached(source) < furthest && !self.is_finished(run, source);
            Some((source, is_awaited.then_some(timeout.max(MIN_ABSENCE))))
        });
        for (source, timeout) in timeouts.collect::<Vec<_>>() {
            let away = self.flow.absences.duration(self.now, source);
            match timeout {
                None => self.flow.absences.excuse(self.now, source),
                Some(timeout) if away < timeout => {}
                Some(_) => self.mark_absent(source, &format!("it was away for {:.1} s", away.as_secs_f64())),
            }
        }
    }

    fn mark_absent(&mut self, source: SourceId, why: &str) {
        let (entry, Some(run)) = (&self.view().sources[source], &self.log.draft.run) else { return };
        if !entry.is_absent && entry.end.is_none() {
            let (input, range) = (&run.graph.inputs[entry.input].name, &entry.range);
            self.decide(None, format!("zeros stand in for the source of `{input}` {range:?}, because {why}"));
            edit!(self, sources)[source].is_absent = true;
        }
    }

    /// `range` is made up of whole sources, or else becomes a new one.
    pub(super) fn declare_absent(&mut self, input: usize, range: Range<usize>) -> Outcome {
        let within = self.view().sources.iter().enumerate().filter(|(_, entry)| {
            entry.input == input && range.start <= entry.range.start && entry.range.end <= range.end
        });
        let covered: usize = within.clone().map(|(_, entry)| entry.range.len()).sum();
        let mut sources: Vec<SourceId> = within.map(|(source, _)| source).collect();
        if sources.is_empty() || covered < range.len() {
            self.find_source(input, &range)?;
            sources = vec![self.add_source(input, range)?];
        }
        sources.into_iter().for_each(|source| self.mark_absent(source, "the operator said so"));
        DONE
    }

    pub(super) fn fill(
        &mut self,
        run: RunId,
        source: SourceId,
        incarnation: u32,
        gaps: &[Range<u64>],
    ) -> Outcome {
        let (entry, running) = (self.source(run, source, incarnation)?, self.current(Some(run))?);
        let (mut fills, graph) = (entry.fills.clone(), running.graph.clone());
        let is_unacknowledged =
            gaps.first().is_some_and(|gap| gap.start >= self.acknowledged(running, source));
        let is_open_ended = gaps.last().is_some_and(|gap| gap.end == OPEN_END);
        if !(entry.is_absent && is_unacknowledged && is_open_ended && fills.extend(gaps, incarnation)) {
            return Err(
                "only the tokens of an absent source that were never acknowledged can be filled".into()
            );
        }
        let is_full = |controller: &Controller| {
            controller.view().sources.iter().map(|entry| entry.fills.count()).sum::<usize>() + gaps.len()
                > MAX_FILLS
        };
        if is_full(self) {
            let first_frame = self.view().marks.first_frame;
            for entry in edit!(self, sources) {
                entry.fills.forget_before(frame_tokens(&graph, entry.input, first_frame).start);
            }
        }
        if is_full(self) {
            return Err(format!("the input that is still held has {MAX_FILLS} fills already"));
        }
        edit!(self, sources)[source].fills.extend(gaps, incarnation);
        DONE
    }

    pub(super) fn rejoin(&mut self, run: RunId, source: SourceId, incarnation: u32, at: u64) -> Outcome {
        self.vouched(run, source, incarnation, at)?;
        if at < self.acknowledged(self.current(Some(run))?, source) {
            return Err("a source cannot rejoin among zeros that were acknowledged".into());
        }
        edit!(self, sources)[source].fills.close(at, incarnation);
        DONE
    }
}

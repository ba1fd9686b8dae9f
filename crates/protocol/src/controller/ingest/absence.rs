//! Decides which sources are absent, and keeps the record of the zeros that take their place.
//!
//! The controller writes no zeros. A *filler* does, which is an ordinary incarnation of the source. So the recovery scan
//! that keeps a restarted source from contradicting anything also keeps zeros off acknowledged samples.
//!
//! A source's silence makes it only a suspect, since it may have lost nothing but its link to this leader. It is
//! absent once an [inventory poll](crate::wire::inventory_poll) shows that it has stored no more, and is not waiting for the nodes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::Time;
use crate::controller::Controller;
use crate::controller::log::edit;
use crate::controller::progress::flow::Flow;
use crate::controller::requests::{DONE, Outcome};
use crate::limits::MAX_FILLS;
use crate::machine::ms;
use crate::model::block::SourceId;
use crate::model::frames::{frame_tokens, input_position};
use crate::model::resolved_view::ResolvedRun;
use crate::model::view::{OPEN_END, RunId};
use crate::settings::heartbeat_interval;
use crate::wire::report::SourceReport;

/// Sources may take this long to find a new leader, which is not held against them.
const RECONNECT_GRACE: Duration = ms(3000);
/// No source counts as absent sooner, since a busy one reports only a few times in this time.
const MIN_ABSENCE: Duration = ms(500);

/// The nodes are asked about a source that has been away for this long.
const SUSPICION: Duration = ms(250);
/// If they take so many heartbeats to answer, they may have been holding up the sources too.
const LATE_INVENTORY_POLL_HEARTBEATS: u32 = 4;

/// For how long each source has held up the others without trying to catch up.
#[derive(Default)]
pub(in crate::controller) struct Absences {
    excused_until: BTreeMap<SourceId, Time>,
    /// When each was last known to be waiting for the cluster.
    waited: BTreeMap<SourceId, Time>,
    /// For those that said so in their latest reports: when, and with how many tokens acknowledged.
    busy: BTreeMap<SourceId, (Time, u64)>,
    /// How many tokens of each the nodes have shown, be it only on one of them.
    stored: BTreeMap<SourceId, u64>,
    /// No time before this is held against any source.
    grace_ends: Time,
    /// Since when an inventory poll has been awaited, and when the next may be asked for.
    asked: Option<Time>,
    next_inventory_poll: Time,
}

/// A source that trails another, and would be filled for it.
struct Suspect {
    source: SourceId,
    away_since: Time,
    timeout: Duration,
}

impl Absences {
    pub fn of_new_leader(now: Time) -> Absences {
        Absences { grace_ends: now + RECONNECT_GRACE, ..Absences::default() }
    }

    /// The source is at work, or nobody is waiting for it.
    pub fn excuse(&mut self, now: Time, source: SourceId) {
        self.excused_until.insert(source, now);
    }

    pub fn hear(&mut self, now: Time, report: &SourceReport) {
        if report.is_busy {
            self.busy.insert(report.source, (now, report.acknowledged));
            self.note_waiting(now, report.source);
        } else {
            self.busy.remove(&report.source);
        }
    }

    fn note_waiting(&mut self, now: Time, source: SourceId) {
        self.waited.insert(source, now);
    }

    /// The controller itself did not run for this long, so it could not hear anybody.
    pub fn discount(&mut self, pause: Duration) {
        let times = self.excused_until.values_mut().chain(self.waited.values_mut());
        times.chain([&mut self.grace_ends]).for_each(|time| *time += pause);
    }
}

impl Controller {
    /// The position of a source's first token that has not been acknowledged, and the one after its last that has.
    /// They differ where an input has fewer tokens than positions.
    fn owed_and_shown(&self, run: &ResolvedRun, source: SourceId) -> (u64, u64) {
        let input = self.view().sources[source].input;
        let tokens = self.acknowledged(run, source).min(run.bounds.ends[input]);
        let position = |token| input_position(&run.graph, input, token).0;
        (position(tokens), tokens.checked_sub(1).map_or(0, |last| position(last).saturating_add(1)))
    }

    /// How many frames a source has had acknowledged, counting one that it has begun, and any that have no token of it.
    fn frames_reached(&self, run: &ResolvedRun, source: SourceId) -> u64 {
        let (owed, shown) = self.owed_and_shown(run, source);
        shown.div_ceil(run.graph.frame).max(owed / run.graph.frame)
    }

    /// Whether a source that has finished opening is waiting with its next token. One that has gone says nothing more.
    fn holds_next_token(&self, run: &ResolvedRun, source: SourceId) -> bool {
        let is_current = |&(heard, tokens): &(Time, u64)| {
            self.now < heard + MIN_ABSENCE && tokens == self.acknowledged(run, source)
        };
        self.view().sources[source].is_decided()
            && self.flow.absences.busy.get(&source).is_some_and(is_current)
    }

    /// How far the tokens of the sources that are present show the stream to have got.
    fn furthest_shown(&self, run: &ResolvedRun) -> u64 {
        let shown = |source| {
            let (owed, shown) = self.owed_and_shown(run, source);
            // The next token of a sparse input may find room only once the others have been filled nearly up to it.
            let is_out_of_reach =
                owed >= self.view().marks.limit.0 && owed.saturating_sub(shown) >= run.graph.frame;
            if is_out_of_reach && self.holds_next_token(run, source) { owed } else { shown }
        };
        self.present_sources().map(shown).max().unwrap_or(0)
    }

    fn is_finished(&self, run: &ResolvedRun, source: SourceId) -> bool {
        self.acknowledged(run, source) >= run.bounds.ends[self.view().sources[source].input]
    }

    fn present_sources(&self) -> impl Iterator<Item = SourceId> + Clone {
        self.view().sources.iter().enumerate().filter(|(_, entry)| !entry.is_absent).map(|(source, _)| source)
    }

    /// How far to fill: as far as the slowest source that is present, so that no more is given up than output needs.
    pub(in crate::controller) fn live_frame(&self, run: &ResolvedRun) -> u64 {
        if self.view().sources.iter().all(|entry| !entry.is_absent) {
            return 0;
        }
        let reached = |source| self.frames_reached(run, source);
        let unfinished = self.present_sources().filter(|&source| !self.is_finished(run, source));
        match unfinished.map(reached).min() {
            Some(slowest) => slowest.min(self.furthest_shown(run).div_ceil(run.graph.frame)),
            None => self.present_sources().map(reached).max().unwrap_or(0),
        }
    }

    /// Marks the sources that have trailed the others, with nothing on its way, for as long as the program allows.
    pub(in crate::controller) fn notice_absences(&mut self) {
        if self.view().run.as_ref().is_none_or(|run| run.fill_after.iter().all(Option::is_none)) {
            return;
        }
        let interval = heartbeat_interval(self.view().roster.0.len());
        let asked = self.learn_from_inventory_poll(interval);
        let (now, suspects) = (self.now, self.suspects());
        for &Suspect { source, away_since, timeout } in &suspects {
            if asked.is_some_and(|asked| asked >= away_since + timeout) {
                self.mark_absent(
                    source,
                    &format!("it was away for {:.1} s", (now - away_since).as_secs_f64()),
                );
            }
        }
        let absences = &mut self.flow.absences;
        let is_due =
            now >= absences.next_inventory_poll && suspects.iter().any(|it| now >= it.away_since + SUSPICION);
        absences.asked = is_due.then(|| absences.asked.unwrap_or(now));
        if let Some(asked) = absences.asked {
            self.want_inventory_poll(asked);
        }
    }

    /// Takes in the awaited inventory poll, once it is conclusive. Returns when it was asked for.
    fn learn_from_inventory_poll(&mut self, interval: Duration) -> Option<Time> {
        let (now, asked, run) = (self.now, self.flow.absences.asked?, self.log.draft.run.as_ref()?);
        let inventory_poll =
            self.inventory_poll(asked).filter(|inventory_poll| inventory_poll.is_conclusive())?;
        let findings = Vec::from_iter(self.present_sources().map(|source| {
            let known = self.acknowledged(run, source);
            let extents = [
                known,
                inventory_poll.replicated_extent(source, known),
                inventory_poll.extent(source, known),
            ];
            (source, extents, inventory_poll.is_waiting(source))
        }));
        let Flow { absences, acknowledged, .. } = &mut self.flow;
        for (source, [known, replicated, stored], is_waiting) in findings {
            // The source may never say so itself, and output must not wait for that.
            acknowledged.insert(source, replicated);
            let most = absences.stored.entry(source).or_default();
            let has_advanced = stored > known.max(*most);
            *most = stored.max(*most);
            if has_advanced || now > asked + LATE_INVENTORY_POLL_HEARTBEATS * interval {
                absences.excuse(now, source);
            }
            if is_waiting {
                absences.note_waiting(now, source);
            }
        }
        (absences.asked, absences.next_inventory_poll) = (None, now + interval);
        Some(asked)
    }

    /// Excuses all other sources.
    fn suspects(&mut self) -> Vec<Suspect> {
        let (view, Some(run)) = (&self.log.draft.view, &self.log.draft.run) else { return Vec::new() };
        let furthest = self.furthest_shown(run);
        let unfinished = self.present_sources().filter(|&source| !self.is_finished(run, source));
        let mut sources = Vec::from_iter(unfinished.map(|source| {
            let (frames, (owed, _)) = (self.frames_reached(run, source), self.owed_and_shown(run, source));
            (frames, source, owed < furthest && frames < furthest.div_ceil(run.graph.frame))
        }));
        sources.sort_unstable();

        let (absences, mut suspects) = (&mut self.flow.absences, Vec::new());
        // A source holds up nobody while one that is no further waits for the cluster. It may even be waiting for that
        // one, as a gateway's flags wait for their samples.
        let mut held_up_until = absences.grace_ends;
        for level in sources.chunk_by(|a, b| a.0 == b.0) {
            let waits = level.iter().filter_map(|(_, source, _)| absences.waited.get(source).copied());
            held_up_until = waits.fold(held_up_until, Time::max);
            for &(_, source, is_trailing) in level {
                let fill_after =
                    view.run.as_ref().and_then(|run| *run.fill_after.get(view.sources[source].input)?);
                let Some(timeout) = fill_after.filter(|_| is_trailing) else {
                    absences.excuse(self.now, source);
                    continue;
                };
                let away_since =
                    absences.excused_until.get(&source).map_or(held_up_until, |&it| it.max(held_up_until));
                suspects.push(Suspect { source, away_since, timeout: timeout.max(MIN_ABSENCE) });
            }
        }
        suspects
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
    pub(in crate::controller) fn declare_absent(&mut self, input: usize, range: Range<usize>) -> Outcome {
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

    pub(in crate::controller) fn fill(
        &mut self,
        run: RunId,
        source: SourceId,
        incarnation: u32,
        gaps: &[Range<u64>],
    ) -> Outcome {
        let (entry, running) = (self.source(run, source, incarnation)?, self.current(Some(run))?);
        let (mut fills, graph) = (entry.fills.clone(), running.graph.clone());
        let stored = self.acknowledged(running, source).max(entry.adoptions.inherited());
        let is_unacknowledged = entry.is_decided() && gaps.first().is_some_and(|gap| gap.start >= stored);
        let is_open_ended = gaps.last().is_some_and(|gap| gap.end == OPEN_END);
        if !(entry.is_absent && is_unacknowledged && is_open_ended && fills.extend(gaps)) {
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
        edit!(self, sources)[source].fills.extend(gaps);
        DONE
    }

    pub(in crate::controller) fn rejoin(
        &mut self,
        run: RunId,
        source: SourceId,
        incarnation: u32,
        at: u64,
    ) -> Outcome {
        self.vouched(run, source, incarnation, at)?;
        if at < self.acknowledged(self.current(Some(run))?, source) {
            return Err("a source cannot rejoin among zeros that were acknowledged".into());
        }
        edit!(self, sources)[source].fills.close(at);
        DONE
    }
}

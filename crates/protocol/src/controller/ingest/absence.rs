//! Decides which sources are absent, and keeps the record of the zeros that take their place.
//!
//! The controller writes no zeros. A *filler* does, which is an ordinary incarnation of the source. So the recovery scan
//! that keeps a restarted source from contradicting anything also keeps zeros off acknowledged samples.
//!
//! A source's silence makes it only a suspect, since it may have lost nothing but its link to this leader. It is
//! absent once an [inventory poll](crate::wire::inventory_poll) shows that it has stored no more, and is not waiting for the nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Ingest;
use crate::Time;
use crate::controller::observed::Observed;
use crate::machine::ms;
use crate::model::block::SourceId;
use crate::model::frames::positions_around;
use crate::model::resolved_view::ResolvedRun;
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
pub struct Absences {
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

impl Ingest {
    /// Takes in the awaited inventory poll, once it is conclusive. Returns when it was asked for, and how many tokens
    /// of each source it shows to be on two nodes.
    pub fn learn_from_inventory_poll(&mut self, seen: Observed) -> Option<(Time, Vec<(SourceId, u64)>)> {
        let (now, asked, run) = (seen.now, self.absences.asked?, seen.log.draft.run.as_ref()?);
        let inventory_poll =
            self.inventory_poll(seen, asked).filter(|inventory_poll| inventory_poll.is_conclusive())?;
        let findings = Vec::from_iter(present_sources(seen).map(|source| {
            let known = seen.acknowledged(run, source);
            let extents = [
                known,
                inventory_poll.replicated_extent(source, known),
                inventory_poll.extent(source, known),
            ];
            (source, extents, inventory_poll.is_waiting(source))
        }));
        let interval = heartbeat_interval(seen.view().roster.0.len());
        let (absences, mut acknowledged) = (&mut self.absences, Vec::new());
        for (source, [known, replicated, stored], is_waiting) in findings {
            acknowledged.push((source, replicated));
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
        Some((asked, acknowledged))
    }

    /// Returns the sources that are to be marked absent, each with how long it has been away, and asks for an inventory
    /// poll about any suspects. `polled` is when the poll that has just concluded was asked for, if one has.
    pub fn find_absent(&mut self, seen: Observed, polled: Option<Time>) -> Vec<(SourceId, Duration)> {
        let (now, suspects) = (seen.now, self.suspects(seen));
        let absences = &mut self.absences;
        let is_due =
            now >= absences.next_inventory_poll && suspects.iter().any(|it| now >= it.away_since + SUSPICION);
        absences.asked = is_due.then(|| absences.asked.unwrap_or(now));
        if let Some(asked) = absences.asked {
            self.want_inventory_poll(seen, asked);
        }
        let absent = suspects.iter().filter(|it| polled.is_some_and(|at| at >= it.away_since + it.timeout));
        absent.map(|it| (it.source, now - it.away_since)).collect()
    }

    /// Excuses all other sources.
    fn suspects(&mut self, seen: Observed) -> Vec<Suspect> {
        let (view, Some(run)) = (&seen.log.draft.view, &seen.log.draft.run) else { return Vec::new() };
        let furthest = self.furthest_shown(seen, run);
        // No later frame will show that a source trails one that has ended.
        let finished = present_sources(seen).filter(|&source| is_finished(seen, run, source));
        let ended = finished.map(|source| owed_and_shown(seen, run, source).1).max().unwrap_or(0);
        let unfinished = present_sources(seen).filter(|&source| !is_finished(seen, run, source));
        let mut sources = Vec::from_iter(unfinished.map(|source| {
            let (frames, (owed, _)) = (frames_reached(seen, run, source), owed_and_shown(seen, run, source));
            (frames, source, owed < ended || (owed < furthest && frames < furthest.div_ceil(run.graph.frame)))
        }));
        sources.sort_unstable();

        let (absences, mut suspects) = (&mut self.absences, Vec::new());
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
                    absences.excuse(seen.now, source);
                    continue;
                };
                let away_since =
                    absences.excused_until.get(&source).map_or(held_up_until, |&it| it.max(held_up_until));
                suspects.push(Suspect { source, away_since, timeout: timeout.max(MIN_ABSENCE) });
            }
        }
        suspects
    }

    /// How far to fill: as far as the slowest source that is present, so that no more is given up than output needs.
    pub fn live_frame(&self, seen: Observed, run: &ResolvedRun) -> u64 {
        if seen.view().sources.iter().all(|entry| !entry.is_absent) {
            return 0;
        }
        let reached = |source| frames_reached(seen, run, source);
        let unfinished = present_sources(seen).filter(|&source| !is_finished(seen, run, source));
        match unfinished.map(reached).min() {
            Some(slowest) => slowest.min(self.furthest_shown(seen, run).div_ceil(run.graph.frame)),
            None => present_sources(seen).map(reached).fold(frames_left_by_absent(seen, run), u64::max),
        }
    }

    /// How far the tokens of the sources that are present show the stream to have got.
    fn furthest_shown(&self, seen: Observed, run: &ResolvedRun) -> u64 {
        let shown = |source| {
            let (owed, shown) = owed_and_shown(seen, run, source);
            // The next token of a sparse input may find room only once the others have been filled nearly up to it.
            let is_out_of_reach =
                owed >= seen.view().marks.limit.0 && owed.saturating_sub(shown) >= run.graph.frame;
            if is_out_of_reach && self.holds_next_token(seen, run, source) { owed } else { shown }
        };
        present_sources(seen).map(shown).max().unwrap_or(0)
    }

    /// Whether a source that has finished opening is waiting with its next token. One that has gone says nothing more.
    fn holds_next_token(&self, seen: Observed, run: &ResolvedRun, source: SourceId) -> bool {
        let is_current = |&(heard, tokens): &(Time, u64)| {
            seen.now < heard + MIN_ABSENCE && tokens == seen.acknowledged(run, source)
        };
        seen.view().sources[source].is_decided() && self.absences.busy.get(&source).is_some_and(is_current)
    }
}

/// The position of a source's first token that has not been acknowledged, and the one after its last that has.
/// They differ where an input has fewer tokens than positions.
fn owed_and_shown(seen: Observed, run: &ResolvedRun, source: SourceId) -> (u64, u64) {
    let input = seen.view().sources[source].input;
    positions_around(&run.graph, input, seen.acknowledged(run, source).min(run.bounds.ends[input]))
}

/// How many frames a source has had acknowledged, counting one that it has begun, and any that have no token of it.
fn frames_reached(seen: Observed, run: &ResolvedRun, source: SourceId) -> u64 {
    let (owed, shown) = owed_and_shown(seen, run, source);
    shown.div_ceil(run.graph.frame).max(owed / run.graph.frame)
}

/// How many frames the longest of the absent sources had begun before its zeros, or 0 if none of them is shorter.
fn frames_left_by_absent(seen: Observed, run: &ResolvedRun) -> u64 {
    let absent = seen.view().sources.iter().enumerate().filter(|(_, entry)| entry.is_absent);
    let ends = absent.map(|(source, entry)| {
        let own = seen.acknowledged(run, source).min(entry.fills.open_from().unwrap_or(u64::MAX));
        positions_around(&run.graph, entry.input, own.min(run.bounds.ends[entry.input]))
    });
    let (owed, shown) = ends.fold((u64::MAX, 0), |all, one| (all.0.min(one.0), all.1.max(one.1)));
    if owed < shown { shown.div_ceil(run.graph.frame) } else { 0 }
}

fn is_finished(seen: Observed, run: &ResolvedRun, source: SourceId) -> bool {
    seen.acknowledged(run, source) >= run.bounds.ends[seen.view().sources[source].input]
}

fn present_sources(seen: Observed) -> impl Iterator<Item = SourceId> + Clone {
    seen.view().sources.iter().enumerate().filter(|(_, entry)| !entry.is_absent).map(|(source, _)| source)
}

//! Finds the input that has lost both its copies, and decides what giving it up takes.
//!
//! Once more nodes are in doubt than can be spared, or a copy cannot be read, the view lists them as *suspects*. The
//! nodes are then [surveyed](crate::wire::survey) again and again. What two surveys in a row have not found is *missing*,
//! and `status` says so. It may still come back with a node, until it is [given up](crate::model::view::Losses).
//! [`ends`] is about the tokens of which no leader has heard. `steps/membership.rs` writes those decisions into the view.

pub mod ends;
mod survey;

use std::collections::BTreeMap;

use retune_compiler::NodeId;
use retune_graph::Position;

use self::ends::{SentTokens, has_gone, known_tokens, withheld};
use self::survey::{Findings, Survey, has_snapshot};
use crate::controller::ingest::sources::UNREPORTED_FRAMES;
use crate::controller::observed::Observed;
use crate::machine::ms;
use crate::model::block::SourceId;
use crate::model::frames::{first_frame_needed, frame_tokens};
use crate::model::view::{Blocks, Loss, Member, Standing, Waiver};
use crate::settings::RETRY_INTERVAL;
use crate::wire::status::{LossStatus, Missing, SourceEnd};
use crate::wire::survey::{Answer, Question};
use crate::{Link, Time};

/// Surveys take at most one of so many parts of the time, however deep the backlog.
const SURVEY_TIME_PARTS: u32 = 5;
/// The names of the suspects may take this much of the view. Any further ones go unnamed.
const MAX_SUSPECTS_BYTES: usize = 1024;
/// A new leader gives nothing up for this long while a reader has yet to say how far it has got.
const RECONNECT_GRACE: Time = ms(3000);

/// What this leader has found out about lost input.
#[derive(Default)]
pub struct LossWatch {
    /// Since when each node has been quiet, in doubt or unable to read a copy.
    troubled: BTreeMap<NodeId, Time>,
    /// The latest of those times for any node that has become a suspect.
    since: Time,
    survey: Option<Survey>,
    next_survey: Time,
    /// Those of the last survey, and those on which the last two agree.
    latest: Option<Findings>,
    confirmed: Findings,
    grace_ends: Time,
    /// The frame after the last that a connected reader had output of, when input was last given up.
    read_until: u64,
    pub sent: SentTokens,
}

fn has_unreadable_copies(seen: Observed, node: NodeId) -> bool {
    seen.report(node).is_some_and(|report| report.unreadable_copies > 0)
}

/// Whether a source that restarts has to wait for this node.
pub fn is_waited_for(member: &Member) -> bool {
    member.is_awaited() && member.standing < Standing::WrittenOff
}

impl LossWatch {
    /// Returns the suspects that the view is to list. Call with every tick, before doubts are cleared.
    pub fn suspects(&mut self, seen: Observed) -> Vec<String> {
        let (view, roster) = (seen.view(), &seen.view().roster);
        let is_suspect = |node: NodeId| roster[node].doubt.is_some() || has_unreadable_copies(seen, node);
        let is_troubled = |&node: &NodeId| is_suspect(node) || seen.is_quiet(node);
        let troubled = roster.iter().map(|(node, _)| node).filter(is_troubled);
        self.troubled = troubled.map(|node| (node, *self.troubled.get(&node).unwrap_or(&seen.now))).collect();

        let suspects = self.troubled.iter().filter(|&(&node, _)| is_suspect(node));
        let may_have_lost = !view.can_spare(roster.in_doubt())
            || suspects.clone().any(|(&node, _)| has_unreadable_copies(seen, node));
        // A gap may be a block that was stored out of order. It shows as missing only once those before it are stored.
        let is_settled = self.confirmed.roster == roster.changed
            && self.confirmed.gaps.is_empty()
            && view.ends.unproven.values().all(|end| end.waiver == Waiver::Needless)
            && self.latest.as_ref().is_some_and(|it| it.is_clear() && it.began >= self.since);
        let mut names = if is_settled && !may_have_lost { Vec::new() } else { view.losses.suspects.clone() };
        for (&node, &since) in suspects.filter(|_| may_have_lost) {
            self.since = self.since.max(since);
            let name = &roster[node].profile.name;
            let bytes: usize = names.iter().chain([name]).map(|name| name.len() + 2).sum();
            if !names.contains(name) && bytes <= MAX_SUSPECTS_BYTES {
                names.push(name.clone());
            }
        }
        names
    }

    /// A new leader gives missing input its full time.
    pub fn of_new_leader(now: Time) -> LossWatch {
        LossWatch { since: now, grace_ends: now + RECONNECT_GRACE, ..LossWatch::default() }
    }

    /// Carries the surveys on. Returns the question, and the links of the nodes to send it to now.
    pub fn survey(&mut self, seen: Observed) -> Option<(&Question, Vec<Link>)> {
        let (now, roster) = (seen.now, seen.view().roster.changed);
        let Some(run) = seen.log.draft.run.as_ref().filter(|_| !seen.view().losses.suspects.is_empty())
        else {
            (self.survey, self.latest, self.confirmed) = Default::default();
            return None;
        };
        self.survey.take_if(|survey| survey.roster != roster);
        self.latest.take_if(|latest| latest.roster != roster);
        if let Some(findings) = self.survey.as_mut().and_then(|survey| survey.advance(seen, run)) {
            self.next_survey = now;
            if let Some(earlier) = &self.latest {
                self.confirmed = earlier.confirmed_by(&findings);
                self.next_survey += RETRY_INTERVAL.max((now - findings.began) * (SURVEY_TIME_PARTS - 1));
            }
            (self.survey, self.latest) = (None, Some(findings));
        }
        // The draft may still be edited under the version of its roster.
        let is_due =
            (now >= self.next_survey || self.latest.is_none()) && roster <= seen.log.committed.version();
        if self.survey.is_none() && is_due {
            self.survey = Some(Survey::new(seen, run));
        }
        Some(self.survey.as_mut()?.due_question(seen))
    }

    pub fn hear(&mut self, node: NodeId, answer: Answer) {
        self.survey.iter_mut().for_each(|survey| survey.hear(node, answer.clone()));
    }

    /// Whether two surveys agree that began at `since` or later, under the present roster, and with all that readers have told.
    pub fn is_informed_since(&self, seen: Observed, since: Time) -> bool {
        let are_readers_heard = || seen.view().subscriptions.iter().all(|it| seen.consumer_of(it).is_some());
        let is_surveyed = |(source, &known)| !has_gone(seen, source) || known_tokens(seen, source) <= known;
        self.confirmed.roster == seen.view().roster.changed
            && self.confirmed.began >= since
            && (seen.now >= self.grace_ends || are_readers_heard())
            && self.confirmed.known.iter().enumerate().all(is_surveyed)
    }

    /// The missing blocks from `first_frame` on.
    fn missing_from(&self, seen: Observed, first_frame: u64) -> impl Iterator<Item = (SourceId, u64)> {
        let is_news = move |&(source, frame): &(SourceId, u64)| {
            frame >= first_frame && !seen.view().losses.is_given_up(source, frame)
        };
        self.confirmed.missing.blocks().filter(is_news)
    }

    fn lacks_snapshot(&self, seen: Observed) -> bool {
        self.confirmed.lacks_snapshot && !has_snapshot(seen)
    }

    /// Whether some output needs what is missing. Input that is kept only for dumps never has to be given up.
    fn holds_up_output(&self, seen: Observed) -> bool {
        let needed = first_frame_needed(&seen.running().graph, seen.view().marks.floor);
        self.missing_from(seen, needed).next().is_some()
            || self.lacks_snapshot(seen)
            || withheld(seen).next().is_some()
    }

    /// Whether the run has waited for lost input for as long as it was told to.
    pub fn is_time_up(&self, seen: Observed) -> bool {
        let view = seen.view();
        let holds_up_a_source = || {
            view.sources.iter().any(|source| source.adoptions.latest().is_some() && !source.is_decided())
                && view.roster.0.iter().any(is_waited_for)
                && !view.can_spare(view.roster.in_doubt())
        };
        view.losses.give_up_after.is_some_and(|wait| seen.now >= self.since + wait)
            && (self.holds_up_output(seen) || holds_up_a_source())
            && self.is_informed_since(seen, self.since)
    }

    /// What is to be given up now, if anything.
    pub fn loss(&self, seen: Observed) -> Option<Loss> {
        let (view, graph) = (seen.view(), &seen.running().graph);
        let (floor, needed) = (view.marks.floor, first_frame_needed(graph, view.marks.floor));
        // After a power cut that one machine does not survive, all are in doubt, but the others still have everything.
        let down = view.roster.in_doubt().filter(|&node| !view.roster.is_alive(node));
        let has_lost_a_pair =
            !self.confirmed.missing.is_empty() || !view.can_spare(down) || withheld(seen).next().is_some();
        let unknown = (0..self.confirmed.reach.len()).flat_map(|source| {
            let frames = self.possibly_acknowledged(seen, source, has_lost_a_pair);
            frames.into_iter().map(move |frame| (source, frame))
        });
        let unknown =
            unknown.filter(|&(source, frame)| frame >= needed && !view.losses.is_given_up(source, frame));
        let blocks = Blocks::from_iter(self.missing_from(seen, needed).chain(unknown));
        // The snapshot has taken in the real samples of such a frame, and no input could give bits that come of both.
        let is_behind_snapshot = !blocks.is_empty() && blocks.span().start * graph.frame < floor.0;
        let restarts = self.lacks_snapshot(seen) || (is_behind_snapshot && graph.is_sequential());
        (restarts || !blocks.is_empty()).then(|| Loss {
            version: seen.log.next(),
            nodes: view.losses.suspects.clone(),
            blocks,
            floor,
            restart: restarts.then_some(floor),
            exposed_until: None,
            is_summary: false,
        })
    }

    /// The frames that a source which has gone is known to have sent, and that no node has. They may have been acknowledged
    /// and read. Unless a pair is lost, they are only those that the last recovery scan found.
    fn possibly_acknowledged(&self, seen: Observed, source: SourceId, has_lost_a_pair: bool) -> Vec<u64> {
        let (run, entry) = (seen.running(), &seen.view().sources[source]);
        if !has_gone(seen, source) {
            return Vec::new();
        }
        let tokens = |frame: u64| frame_tokens(&run.graph, entry.input, frame);
        let was_found = |frame| entry.adoptions.found_until(tokens(frame).start) > tokens(frame).start;
        let gaps = self.confirmed.gaps.blocks().filter(|&(other, _)| other == source).map(|(_, frame)| frame);
        let scanned =
            (self.confirmed.reach[source]..).take_while(|&it| tokens(it).start < entry.adoptions.reach());
        let frames =
            gaps.filter(|&it| has_lost_a_pair || was_found(it)).chain(scanned.filter(|&it| was_found(it)));
        frames
            .filter(|&it| !tokens(it).is_empty() && tokens(it).start < run.bounds.ends[entry.input])
            .collect()
    }

    /// For `status`.
    pub fn missing(&self, seen: Observed) -> Option<Missing> {
        let view = seen.view();
        let blocks = Blocks::from_iter(self.missing_from(seen, view.marks.first_frame));
        let (lacks_snapshot, holds_up_output) = (self.lacks_snapshot(seen), self.holds_up_output(seen));
        let left = view.losses.give_up_after.map(|wait| (self.since + wait).saturating_sub(seen.now));
        let unproven = withheld(seen).map(|it| SourceEnd::of(&seen.log.draft, it, known_tokens(seen, it)));
        let unproven = Vec::from_iter(unproven);
        (lacks_snapshot || !blocks.is_empty() || !unproven.is_empty()).then(|| Missing {
            nodes: view.losses.suspects.clone(),
            input: LossStatus::input_of(&seen.log.draft, &blocks),
            snapshot: lacks_snapshot.then_some(view.marks.floor.0),
            unproven,
            holds_up_output,
            give_up_in_seconds: left.filter(|_| holds_up_output).map(|left| left.as_secs_f64()),
        })
    }

    /// Call as input is given up. Nodes that are lost may have fed a reader from blocks that no other node has seen.
    pub fn note_readers(&mut self, seen: Observed) {
        let (run, readers) =
            (seen.running(), seen.connected_consumers().filter(|(it, _)| it.delivered > it.start));
        let frames = readers
            .map(|(it, stream)| run.graph.position_of(stream, it.delivered - 1).0 / run.graph.frame + 1);
        let credible = seen.newest_frame(run) + UNREPORTED_FRAMES;
        self.read_until = frames.filter(|&frames| frames <= credible).fold(self.read_until, u64::max);
    }

    /// How far tasks can have got with the real samples of the losses that are still open, once every live node has said.
    pub fn exposed_until(&self, seen: Observed) -> Option<Position> {
        let view = seen.view();
        let open = view.losses.given_up.iter().filter(|loss| loss.exposed_until.is_none());
        let version = open.clone().next_back()?.version.max(view.roster.changed);
        let frame = seen.running().graph.frame;
        let mut frames =
            open.map(|loss| loss.blocks.span().end.max(loss.floor.0 / frame + 1)).max()?.max(self.read_until);
        for node in view.roster.alive() {
            frames = frames.max(seen.report(node).filter(|report| report.version >= version)?.exposed_until);
        }
        Some(Position(frames.saturating_mul(frame)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::observed::Scene;
    use crate::fixture::{FRAME, view_with_sources};
    use crate::model::view::Adopted;
    use crate::{Incarnation, ViewVersion};

    #[test]
    fn frames_that_only_an_adoption_tells_of_are_given_up() {
        let mut view = view_with_sources(1, 100);
        let found = Adopted {
            from: 0,
            extent: 2 * FRAME,
            strays: Vec::from_iter(std::iter::once(4 * FRAME..5 * FRAME)),
        };
        view.sources.edit(ViewVersion(1))[0].adoptions.push(Incarnation(2), found);
        let nothing = Findings { reach: vec![0], ..Findings::default() };
        let loss = LossWatch { confirmed: nothing, ..LossWatch::default() }.loss(Scene::new(view).seen());
        assert!(loss.unwrap().blocks.stretches().eq([(0, 0..2), (0, 4..5)]));
    }
}

//! Finds what the run needs and cannot read, and decides what giving it up takes.
//!
//! The [`census`] says what is *missing*, and since when, and `status` names that. It may still come back with a node,
//! until it is [given up](crate::model::view::Losses). Giving up concerns input, and never a node: one that returns
//! serves again. [`ends`] is about the tokens of which no leader has heard. `steps/losses.rs` writes those decisions
//! into the view.

mod census;
pub mod ends;
mod survey;

use retune_compiler::NodeId;
use retune_graph::Position;

use self::census::Census;
use self::ends::{SentTokens, has_gone, known_tokens, withheld};
use self::survey::{Thing, absent_nodes, has_snapshot};
use crate::controller::ingest::sources::UNREPORTED_FRAMES;
use crate::controller::observed::Observed;
use crate::machine::ms;
use crate::model::block::SourceId;
use crate::model::frames::{first_frame_needed, frame_tokens};
use crate::model::view::{Blocks, Loss, TableEntry};
use crate::wire::status::{LossStatus, Missing, MissingTable, SourceEnd};
use crate::wire::survey::{Answer, Question};
use crate::{Link, Time};

/// The names of the suspects may take this much of the view. Any further ones go unnamed.
const MAX_SUSPECTS_BYTES: usize = 1024;
/// A new leader gives nothing up for this long while a reader has yet to say how far it has got.
const RECONNECT_GRACE: Time = ms(3000);

/// What this leader has found out about lost input.
#[derive(Default)]
pub struct LossWatch {
    census: Census,
    /// The last suspects that the view has listed. A loss may come to light only after they were cleared.
    last_suspects: Vec<String>,
    /// Since when the time of something has been up.
    overdue_since: Option<Time>,
    grace_ends: Time,
    /// The frame after the last that a connected reader had output of, when input was last given up.
    read_until: u64,
    pub sent: SentTokens,
}

/// What one `give-up` takes.
#[derive(Default)]
pub struct Sacrifice {
    pub loss: Option<Loss>,
    /// The nodes for which sources are to wait no longer.
    pub nodes: Vec<NodeId>,
    /// The sources whose successors may go on from an unproven end.
    pub ends: Vec<SourceId>,
}

impl Sacrifice {
    pub fn is_empty(&self) -> bool {
        self.loss.is_none() && self.nodes.is_empty() && self.ends.is_empty()
    }
}

fn has_unreadable_copies(seen: Observed, node: NodeId) -> bool {
    seen.report(node).is_some_and(|report| report.unreadable_copies > 0)
}

/// Whether more nodes are in doubt than can be spared, or a copy cannot be read.
fn may_have_lost(seen: Observed) -> bool {
    let roster = &seen.view().roster;
    !seen.view().can_spare(roster.in_doubt()) || roster.alive().any(|node| has_unreadable_copies(seen, node))
}

impl LossWatch {
    /// A new leader gives what is missing its full time.
    pub fn of_new_leader(now: Time) -> LossWatch {
        LossWatch { grace_ends: now + RECONNECT_GRACE, ..LossWatch::default() }
    }

    /// Returns the suspects that the view is to list. Call with every tick, before doubts are cleared.
    pub fn suspects(&mut self, seen: Observed) -> Vec<String> {
        let (view, found, may_have_lost) = (seen.view(), &self.census.confirmed, may_have_lost(seen));
        let mut names = view.losses.suspects.clone();
        if !found.is_clear() && names.is_empty() {
            names.clone_from(&self.last_suspects);
        }
        if found.is_clear() && !may_have_lost {
            // A gap may be a block that was stored out of order. It shows as missing only once those before it are stored.
            let is_settled =
                self.census.is_current(seen) && found.gaps.is_empty() && found.unknown.is_empty();
            return if is_settled { Vec::new() } else { names };
        }
        let is_suspect = |node| view.roster[node].doubt.is_some() || has_unreadable_copies(seen, node);
        for (_, member) in view.roster.iter().filter(|&(node, _)| is_suspect(node)) {
            let name = &member.profile.name;
            let bytes: usize = names.iter().chain([name]).map(|name| name.len() + 2).sum();
            if !names.contains(name) && bytes <= MAX_SUSPECTS_BYTES {
                names.push(name.clone());
            }
        }
        self.last_suspects.clone_from(&names);
        names
    }

    /// Carries the census on. Returns the question, and the links of the nodes to send it to now.
    pub fn survey(&mut self, seen: Observed) -> Option<(&Question, Vec<Link>)> {
        self.census.advance(seen)
    }

    pub fn hear(&mut self, node: NodeId, answer: Answer) {
        self.census.hear(node, answer);
    }

    /// Whether the census has been taken anew from `since` on, and with all that readers have told.
    pub fn is_informed_since(&mut self, seen: Observed, since: Time) -> bool {
        let are_readers_heard = || seen.view().subscriptions.iter().all(|it| seen.consumer_of(it).is_some());
        let is_surveyed = |(source, &known)| !has_gone(seen, source) || known_tokens(seen, source) <= known;
        self.census.is_fresh(seen, since)
            && (seen.now >= self.grace_ends || are_readers_heard())
            && self.census.confirmed.known.iter().enumerate().all(is_surveyed)
    }

    /// Whether the nodes that answer have all that any output needs.
    pub fn has_all(&self, seen: Observed) -> bool {
        seen.log.draft.run.is_some()
            && self.census.is_current(seen)
            && self.census.confirmed.unknown.is_empty()
            && self.needed(seen).next().is_none()
            && self.missing_tables(seen).next().is_none()
    }

    /// The missing blocks from `first_frame` on.
    fn missing_from(&self, seen: Observed, first_frame: u64) -> impl Iterator<Item = (SourceId, u64)> {
        let is_news = move |&(source, frame): &(SourceId, u64)| {
            frame >= first_frame && !seen.view().losses.is_given_up(source, frame)
        };
        self.census.confirmed.missing.blocks().filter(is_news)
    }

    fn lacks_snapshot(&self, seen: Observed) -> bool {
        self.census.confirmed.others.contains(&Thing::Snapshot)
            && has_snapshot(seen, seen.running()) != Some(true)
    }

    fn missing_tables<'a>(&self, seen: Observed<'a>) -> impl Iterator<Item = &'a TableEntry> {
        let is_missing =
            |entry: &&TableEntry| self.census.confirmed.others.contains(&Thing::Table(entry.hash));
        seen.view().tables.iter().filter(|entry| entry.is_kept()).filter(is_missing)
    }

    /// What is missing, is needed by some output, and can be given up. Input that is kept only for dumps never has to be.
    fn needed(&self, seen: Observed) -> impl Iterator<Item = Thing> {
        let (view, is_any) = (seen.view(), !self.census.confirmed.missing.is_empty());
        let first = if is_any { first_frame_needed(&seen.running().graph, view.marks.floor) } else { 0 };
        let blocks = self.missing_from(seen, first).map(|(source, frame)| Thing::Block(source, frame));
        blocks.chain(self.lacks_snapshot(seen).then_some(Thing::Snapshot))
    }

    /// What is to be given up because the run has waited for it as long as it was told to. That takes a fresh census.
    pub fn overdue(&mut self, seen: Observed) -> Option<Sacrifice> {
        let (view, missed_by) = (seen.view(), seen.now.checked_sub(seen.view().losses.give_up_after?)?);
        let is_scanning = view.sources.iter().any(|it| it.adoptions.latest().is_some() && !it.is_decided());
        let is_source_held = (is_scanning && may_have_lost(seen)) || withheld(seen).next().is_some();
        let due = |watch: &LossWatch, missed_by| {
            let sacrifice = watch.sacrifice(seen, missed_by);
            let is_output_held = watch.needed(seen).any(|thing| watch.was_missed_by(thing, missed_by));
            (is_output_held || (is_source_held && !sacrifice.is_empty())).then_some(sacrifice)
        };
        if !(is_source_held || self.needed(seen).next().is_some()) || due(self, missed_by).is_none() {
            self.overdue_since = None;
            return None;
        }
        let since = *self.overdue_since.get_or_insert(seen.now);
        self.is_informed_since(seen, since).then_some(())?;
        self.overdue_since = None;
        due(self, missed_by)
    }

    fn was_missed_by(&self, thing: Thing, time: Time) -> bool {
        self.census.missed_since(thing).is_some_and(|since| since <= time)
    }

    /// What there is to give up, of the things that were first missed by that time.
    pub fn sacrifice(&self, seen: Observed, missed_by: Time) -> Sacrifice {
        let (view, graph, found) = (seen.view(), &seen.running().graph, &self.census.confirmed);
        let is_due = |thing| self.was_missed_by(thing, missed_by);
        let (floor, needed) = (view.marks.floor, first_frame_needed(graph, view.marks.floor));
        // After a power cut that one machine does not survive, all are in doubt, but the others still have everything.
        let down = view.roster.in_doubt().filter(|&node| !view.roster.is_alive(node));
        let has_lost_a_pair =
            !found.missing.is_empty() || !view.can_spare(down) || withheld(seen).next().is_some();
        let unknown = (0..found.reach.len()).flat_map(|source| {
            let frames = self.possibly_acknowledged(seen, source, has_lost_a_pair);
            frames.into_iter().map(move |frame| (source, frame))
        });
        let mut unknown = Vec::from_iter(
            unknown.filter(|&(source, frame)| frame >= needed && !view.losses.is_given_up(source, frame)),
        );
        let may_matter = may_have_lost(seen) || !found.is_clear();
        let mut nodes = Vec::from_iter(absent_nodes(seen).filter(|_| may_matter));
        let mut ends = Vec::from_iter(view.ends.awaiting_waiver());
        // A successor may write whatever is not given up when its wait ends, so these go together.
        let is_young = |&(source, frame): &(SourceId, u64)| {
            self.census.missed_since(Thing::Block(source, frame)).is_some_and(|since| since > missed_by)
        };
        let mut waits = nodes.iter().copied().map(Thing::Node).chain(ends.iter().copied().map(Thing::End));
        if !waits.all(is_due) || unknown.iter().any(is_young) {
            (nodes, ends, unknown) = Default::default();
        }
        let missing =
            self.missing_from(seen, needed).filter(|&(source, frame)| is_due(Thing::Block(source, frame)));
        let blocks = Blocks::from_iter(missing.chain(unknown));
        // The snapshot has taken in the real samples of such a frame, and no input could give bits that come of both.
        let is_behind_snapshot = !blocks.is_empty() && blocks.span().start * graph.frame < floor.0;
        let restarts = (self.lacks_snapshot(seen) && is_due(Thing::Snapshot))
            || (is_behind_snapshot && graph.is_sequential());
        let loss = (restarts || !blocks.is_empty()).then(|| Loss {
            version: seen.log.next(),
            nodes: view.losses.suspects.clone(),
            blocks,
            floor,
            restart: restarts.then_some(floor),
            exposed_until: None,
            is_summary: false,
        });
        Sacrifice { loss, nodes, ends }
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
        let gaps =
            self.census.confirmed.gaps.blocks().filter(|&(other, _)| other == source).map(|(_, frame)| frame);
        let scanned = (self.census.confirmed.reach[source]..)
            .take_while(|&it| tokens(it).start < entry.adoptions.reach());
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
        let ends = withheld(seen).map(Thing::End);
        let waits =
            Vec::from_iter(self.needed(seen).chain(ends).map(|thing| self.census.missed_since(thing)));
        let first = waits.iter().map(|since| since.unwrap_or(seen.now)).min();
        let left =
            first.zip(view.losses.give_up_after).map(|(since, wait)| (since + wait).saturating_sub(seen.now));
        let unproven = withheld(seen).map(|it| SourceEnd::of(&seen.log.draft, it, known_tokens(seen, it)));
        let tables =
            Vec::from_iter(self.missing_tables(seen).map(|it| MissingTable::of(&seen.log.draft, it)));
        let holds_up_output = !waits.is_empty() || !tables.is_empty();
        (holds_up_output || !blocks.is_empty()).then(|| Missing {
            nodes: view.losses.suspects.clone(),
            input: LossStatus::input_of(&seen.log.draft, &blocks),
            snapshot: self.lacks_snapshot(seen).then_some(view.marks.floor.0),
            tables,
            unproven: unproven.collect(),
            holds_up_output,
            can_be_given_up: !waits.is_empty(),
            give_up_in_seconds: left.map(|left| left.as_secs_f64()),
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
        let mut watch = LossWatch::default();
        watch.census.confirmed.reach = vec![0];
        let loss = watch.sacrifice(Scene::new(view).seen(), Time::ZERO).loss;
        assert!(loss.unwrap().blocks.stretches().eq([(0, 0..2), (0, 4..5)]));
    }
}

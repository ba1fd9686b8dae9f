//! The leader's part in one [survey](crate::wire::survey).

use std::collections::{BTreeMap, BTreeSet};

use retune_compiler::NodeId;

use super::ends::known_tokens;
use crate::controller::observed::Observed;
use crate::model::block::{Hash, SourceId};
use crate::model::frames::{frame_of, frame_tokens};
use crate::model::resolved_view::ResolvedRun;
use crate::model::view::Blocks;
use crate::settings::RETRY_INTERVAL;
use crate::wire::report::NodeReport;
use crate::wire::survey::{Answer, PAGE_BITS, Question};
use crate::{Link, Time, ViewVersion};

/// Something that a run can lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Thing {
    Block(SourceId, u64),
    /// The one at the floor.
    Snapshot,
    Table(Hash),
    /// The word of a node that is down, on what it holds.
    Node(NodeId),
    /// The proof of where a source stopped.
    End(SourceId),
}

pub(super) struct Survey {
    question: Question,
    /// The version of the roster. A node may lose blocks with any change of it, so answers count only while it stands.
    pub roster: ViewVersion,
    pub pages: u32,
    /// The frame after the last page.
    end: u64,
    /// The nodes that have yet to answer for this page, and when each is to be asked.
    unheard: BTreeMap<NodeId, Time>,
    held: Vec<u8>,
    /// What no node has shown: blocks that were acknowledged, and later ones.
    missing: Vec<(SourceId, u64)>,
    gaps: Vec<(SourceId, u64)>,
    /// For each source, the frame after the last that is acknowledged or has been shown.
    reach: Vec<u64>,
}

/// What one survey, or two in a row, have not found on any node.
#[derive(Clone, Default)]
pub(super) struct Findings {
    pub roster: ViewVersion,
    pub began: Time,
    /// Blocks that are known to have been acknowledged.
    pub missing: Blocks,
    /// Later blocks that others follow. If their source has gone, it may never have told of their acknowledgement.
    pub gaps: Blocks,
    pub reach: Vec<u64>,
    /// For each source, the tokens that were looked for.
    pub known: Vec<u64>,
    /// All that is no block, and those of which some node has yet to say.
    pub others: BTreeSet<Thing>,
    pub unknown: Vec<Thing>,
}

impl Findings {
    /// A block that moves from one node to another can escape one survey.
    pub fn confirmed_by(&self, later: &Findings) -> Findings {
        let is_in_both = |&(source, frame): &(SourceId, u64)| {
            self.missing.contains(source, frame) || self.gaps.contains(source, frame)
        };
        Findings {
            began: self.began,
            missing: later.missing.blocks().filter(is_in_both).collect(),
            gaps: later.gaps.blocks().filter(is_in_both).collect(),
            others: &self.others & &later.others,
            ..later.clone()
        }
    }

    pub fn missed(&self) -> impl Iterator<Item = Thing> {
        let blocks = self.missing.blocks().chain(self.gaps.blocks());
        blocks.map(|(source, frame)| Thing::Block(source, frame)).chain(self.others.iter().copied())
    }

    pub fn is_clear(&self) -> bool {
        self.missing.is_empty() && self.others.iter().all(|thing| matches!(thing, Thing::Node(_)))
    }

    /// Whether it has missed something that only another survey can confirm.
    pub fn has_news_for(&self, confirmed: &Findings) -> bool {
        self.missing != confirmed.missing || self.others != confirmed.others
    }
}

impl Survey {
    pub fn new(seen: Observed, run: &ResolvedRun) -> Survey {
        let view = seen.view();
        let known = Vec::from_iter((0..view.sources.len()).map(|source| known_tokens(seen, source)));
        let reach = Vec::from_iter(view.sources.iter().zip(&known).map(|(entry, known)| {
            known.checked_sub(1).map_or(0, |last| frame_of(&run.graph, entry.input, last) + 1)
        }));
        let (version, first) = (view.routing().max(seen.log.term_began), view.marks.first_frame);
        let mut survey = Survey {
            question: Question { began: seen.now, run: run.id, version, frames: first..first, known },
            roster: view.roster.changed,
            pages: 0,
            end: reach.iter().copied().fold(seen.newest_frame(run) + 1, u64::max),
            unheard: BTreeMap::new(),
            held: Vec::new(),
            missing: Vec::new(),
            gaps: Vec::new(),
            reach,
        };
        survey.begin_page(seen);
        survey
    }

    fn begin_page(&mut self, seen: Observed) {
        let first = self.question.frames.end;
        self.pages += 1;
        let frames = (PAGE_BITS / self.question.known.len().max(1) as u64).max(1);
        self.question.frames = first..self.end.min(first + frames);
        self.held = self.question.empty_answer().held;
        let asked = seen.view().roster.readable().filter(|&node| is_asked(seen, node));
        self.unheard = asked.map(|node| (node, seen.now)).collect();
    }

    /// The question, and the links of the nodes to send it to now.
    pub fn due_question(&mut self, seen: Observed) -> (&Question, Vec<Link>) {
        let is_committed = self.question.version <= seen.log.committed.version();
        let due = self.unheard.iter_mut().filter(|(_, ask_at)| is_committed && seen.now >= **ask_at);
        let links = due.filter_map(|(&node, ask_at)| {
            seen.membership.detector().link(node).inspect(|_| *ask_at = seen.now + RETRY_INTERVAL)
        });
        (&self.question, links.collect())
    }

    pub fn hear(&mut self, node: NodeId, answer: Answer) {
        let is_current =
            (answer.began, answer.first_frame) == (self.question.began, self.question.frames.start);
        if is_current && self.unheard.remove(&node).is_some() {
            self.held.iter_mut().zip(answer.held).for_each(|(ours, theirs)| *ours |= theirs);
        }
    }

    /// Goes on to the next page once all have answered. Returns the findings after the last.
    pub fn advance(&mut self, seen: Observed, run: &ResolvedRun) -> Option<Findings> {
        let view = seen.view();
        self.unheard.retain(|&node, _| is_asked(seen, node));
        if !self.unheard.is_empty() {
            return None;
        }
        // A node may have freed the frames that our own floor has passed since.
        let frames = self.question.frames.start.max(view.marks.first_frame)..self.question.frames.end;
        for (source, (entry, &known)) in view.sources.iter().zip(&self.question.known).enumerate() {
            for frame in frames.clone() {
                let (byte, bit) = self.question.place(source, frame);
                if self.held[byte] & bit != 0 {
                    self.reach[source] = self.reach[source].max(frame + 1);
                } else if let tokens = frame_tokens(&run.graph, entry.input, frame)
                    && !tokens.is_empty()
                    && !view.losses.is_given_up(source, frame)
                {
                    if tokens.start < known { &mut self.missing } else { &mut self.gaps }
                        .push((source, frame));
                }
            }
        }
        if self.question.frames.end < self.end {
            self.begin_page(seen);
            return None;
        }
        let gaps = self.gaps.iter().copied().filter(|&(source, frame)| frame < self.reach[source]);
        let others = other_things(seen, run);
        let those = |is_found| others.iter().filter(move |it| it.1 == is_found).map(|it| it.0);
        Some(Findings {
            roster: self.roster,
            began: self.question.began,
            missing: self.missing.iter().copied().collect(),
            gaps: gaps.collect(),
            reach: self.reach.clone(),
            known: self.question.known.clone(),
            others: those(Some(false)).collect(),
            unknown: those(None).collect(),
        })
    }
}

/// One that is down for its disk still runs, and may have the last copy.
fn is_asked(seen: Observed, node: NodeId) -> bool {
    seen.view().roster.is_alive(node) || !(seen.is_quiet(node) || seen.membership.has_other_graph(node))
}

/// The nodes that a source which restarts would wait for in vain.
pub(super) fn absent_nodes(seen: Observed<'_>) -> impl Iterator<Item = NodeId> {
    let can_read = move |node| seen.membership.reports().get(&node).is_some_and(|it| it.disk.is_readable());
    let waited_for = seen.view().roster.in_doubt().filter(move |&node| seen.view().is_waited_for(node));
    waited_for.filter(move |&node| !(is_asked(seen, node) && can_read(node)))
}

/// What the run needs apart from blocks, each with whether it is there. That is `None` while some node has yet to say.
fn other_things(seen: Observed, run: &ResolvedRun) -> Vec<(Thing, Option<bool>)> {
    let view = seen.view();
    // Before the first plan, the tables are still on their way to the nodes.
    let tables = view.tables.iter().filter(|entry| entry.is_kept() && !view.plans.log.is_empty());
    let tables =
        tables.map(|it| (Thing::Table(it.hash), is_shown(seen, |has| has.tables.contains(&it.hash))));
    let ends = view.ends.awaiting_waiver().map(Thing::End);
    let unheard = absent_nodes(seen).map(Thing::Node).chain(ends).map(|thing| (thing, Some(false)));
    tables.chain(unheard).chain([(Thing::Snapshot, has_snapshot(seen, run))]).collect()
}

/// Whether the state at the floor is zeros, or some node has a snapshot there or later.
pub(super) fn has_snapshot(seen: Observed, run: &ResolvedRun) -> Option<bool> {
    let floor = seen.view().marks.floor;
    if run.snapshot.is_empty() || seen.view().losses.restarts_at(floor) {
        return Some(true);
    }
    // A node lists only the snapshots that its own marks name, and those trail ours.
    is_shown(seen, |report| report.snapshots.iter().any(|&at| at >= floor))
}

/// Whether a node that can read its disk `has` something. `None` if none has, and some have yet to report under this roster.
fn is_shown(seen: Observed, has: impl Fn(&NodeReport) -> bool) -> Option<bool> {
    let (view, mut have_all_said) = (seen.view(), true);
    for node in view.roster.readable().filter(|&node| is_asked(seen, node)) {
        let report = seen.membership.reports().get(&node).filter(|it| it.run == view.run_id());
        if report.is_some_and(|it| it.disk.is_readable() && has(it)) {
            return Some(true);
        }
        have_all_said &= report.is_some_and(|it| it.version >= view.roster.changed);
    }
    have_all_said.then_some(false)
}

//! The leader's part in one [survey](crate::wire::survey).

use std::collections::BTreeMap;

use retune_compiler::NodeId;

use super::ends::known_tokens;
use crate::controller::observed::Observed;
use crate::model::block::SourceId;
use crate::model::frames::{frame_of, frame_tokens};
use crate::model::resolved_view::ResolvedRun;
use crate::model::view::Blocks;
use crate::settings::RETRY_INTERVAL;
use crate::wire::survey::{Answer, PAGE_BITS, Question};
use crate::{Link, Time, ViewVersion};

pub(super) struct Survey {
    question: Question,
    /// The version of the roster. A node may lose blocks with any change of it, so answers count only while it stands.
    pub roster: ViewVersion,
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
    /// Both are false while some node has yet to say.
    pub lacks_snapshot: bool,
    pub has_snapshot: bool,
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
            lacks_snapshot: self.lacks_snapshot && later.lacks_snapshot,
            ..later.clone()
        }
    }

    pub fn is_clear(&self) -> bool {
        self.missing.is_empty() && self.has_snapshot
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
        let (first, roster) = (self.question.frames.end, &seen.view().roster);
        let frames = (PAGE_BITS / self.question.known.len().max(1) as u64).max(1);
        self.question.frames = first..self.end.min(first + frames);
        self.held = self.question.empty_answer().held;
        // One that is down for its disk still runs, and may have the last copy.
        let asked = roster.readable().filter(|&node| roster.is_alive(node) || !seen.is_quiet(node));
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
        self.unheard.retain(|&node, _| view.roster.is_alive(node) || !seen.is_quiet(node));
        if !self.unheard.is_empty() {
            return None;
        }
        // A node may have freed the frames that our own floor has passed since.
        let frames = self.question.frames.start.max(view.marks.first_frame)..self.question.frames.end;
        for (source, (entry, &known)) in view.sources.iter().zip(&self.question.known).enumerate() {
            for frame in frames.clone() {
                let ((byte, bit), tokens) =
                    (self.question.place(source, frame), frame_tokens(&run.graph, entry.input, frame));
                if self.held[byte] & bit != 0 {
                    self.reach[source] = self.reach[source].max(frame + 1);
                } else if !tokens.is_empty() && !view.losses.is_given_up(source, frame) {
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
        Some(Findings {
            roster: self.roster,
            began: self.question.began,
            missing: self.missing.iter().copied().collect(),
            gaps: gaps.collect(),
            reach: self.reach.clone(),
            known: self.question.known.clone(),
            lacks_snapshot: lacks_snapshot(seen, run),
            has_snapshot: run.snapshot.is_empty() || has_snapshot(seen),
        })
    }
}

/// Whether the state at the floor is zeros, or a live node says that it has a snapshot there or later.
pub(super) fn has_snapshot(seen: Observed) -> bool {
    let (view, floor) = (seen.view(), seen.view().marks.floor);
    let has_it =
        |node| seen.report(node).is_some_and(|report| report.snapshots.iter().any(|&at| at >= floor));
    view.losses.restarts_at(floor) || view.roster.alive().any(has_it)
}

/// Whether every live node has reported under the present roster, and none has the snapshot at the floor.
fn lacks_snapshot(seen: Observed, run: &ResolvedRun) -> bool {
    let (view, floor) = (seen.view(), seen.view().marks.floor);
    let lacks = |node| match seen.membership.reports().get(&node).filter(|it| it.run == Some(run.id)) {
        _ if !view.roster.is_alive(node) && seen.is_quiet(node) => true,
        // A node lists only the snapshots that its own marks name, and those trail ours.
        Some(report) => {
            report.version >= view.roster.changed && report.snapshots.iter().all(|&at| at < floor)
        }
        None => false,
    };
    !run.snapshot.is_empty() && !view.losses.restarts_at(floor) && view.roster.readable().all(lacks)
}

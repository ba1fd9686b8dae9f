//! What a node does for a subscription that *trails*, because its reader is away or slow.
//!
//! If each frame were computed again when that reader came for it, the reader could never catch up above half load.
//! So a result is *owed* until every subscription has had its slice of it, and while any subscription trails, owed
//! results are copied to the disk (see [`super::spill`]). So is the carry wherever a snapshot may lie, since the floor
//! can follow the reader only from one snapshot to the next.
//!
//! Work happens only on request, and the other readers may want other slices or outputs. So each node also asks itself
//! for its share of the trailing subscription's output, while the values that it is made from are still in memory.

use std::collections::VecDeque;
use std::ops::Range;

use retune_graph::{Name, Position, overlap};

use super::results::Role;
use super::work::Tag;
use crate::agent::Agent;
use crate::agent::pull::Puller;
use crate::model::resolved_view::{ResolvedRun, ResolvedView};
use crate::model::route::{Origin, Router};
use crate::model::view::Subscription;
use crate::{Epoch, Urgency};

/// Output is made for a trailing subscription no further than so many windows behind the live position. Beyond that,
/// what it is made from has left the memory, and nothing would be saved.
const MAX_LAG_WINDOWS: u64 = 2;
/// Of more regions than this, the one that was first answered is forgotten.
const MAX_ANSWERED_REGIONS: usize = 64;

#[derive(Default)]
pub(super) struct Trailing {
    is_any: bool,
    /// What the trailing subscriptions have yet to confirm, unless a punctual one reads all the same elements.
    unshared: Vec<Name>,
    /// How far that has been asked for.
    prompted: Position,
    /// The stretches whose requests still stand, the oldest first.
    pending: VecDeque<(Epoch, Range<Position>)>,
    /// The newest output that subscribers have had from this node, for each stream and region. One that only confirms
    /// late seems to trail, and to make its output again could cost a replay of state.
    answered: VecDeque<Name>,
}

impl Trailing {
    /// Whether a subscription that holds input back is over half a window behind another.
    pub fn is_any(&self) -> bool {
        self.is_any
    }

    pub fn note_answer(&mut self, name: &Name) {
        match self.answered.iter_mut().find(|it| it.stream == name.stream && it.region == name.region) {
            Some(newest) if newest.tokens.end < name.tokens.end => newest.tokens = name.tokens.clone(),
            Some(_) => {}
            None => {
                self.answered.truncate(MAX_ANSWERED_REGIONS - 1);
                self.answered.push_front(name.clone());
            }
        }
    }

    fn has_answered(&self, name: &Name) -> bool {
        let mut around =
            self.answered.iter().filter(|it| it.stream == name.stream && it.region.contains(&name.region));
        around.any(|newest| newest.tokens.end >= name.tokens.end)
    }

    /// Call with each new view.
    pub fn follow(&mut self, resolved: &ResolvedView) {
        let (view, Some(run)) = (&resolved.view, &resolved.run) else { return };
        let position =
            |it: &Subscription, token| run.graph.position_of(run.graph.outputs[it.output].stream, token);
        let confirmed =
            view.subscriptions.iter().filter_map(|it| Some(position(it, it.confirmed.checked_sub(1)?)));
        let punctual_from = confirmed.max().unwrap_or_default().0.saturating_sub(view.marks.window / 2);
        let trails = |it: &&Subscription| position(it, it.confirmed).0 < punctual_from;
        let trailing = view.holding_subscriptions().filter(trails);
        self.unshared = trailing.filter_map(|it| unconfirmed(run, it)).collect();
        self.is_any = !self.unshared.is_empty();
        if self.is_any {
            let punctual = view.subscriptions.iter().filter(|it| !trails(it));
            for read in punctual.filter_map(|it| unconfirmed(run, it)) {
                self.unshared.retain(|it| it.stream != read.stream || !read.region.contains(&it.region));
            }
        }
    }

    /// Sets this node's tasks to work for the trailing subscriptions, up to the live position. It passes over the
    /// values that are not `is_wanted`, and discards the answers. Call with each new view.
    pub fn prompt(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>, is_wanted: impl Fn(&Name) -> bool) {
        let view = agent.view().clone();
        let (marks, log) = (&view.marks, &view.plans.log);
        self.pending.retain(|(epoch, positions)| {
            let tag = Tag::Trailing(positions.start);
            if positions.start < marks.floor || log.iter().all(|entry| entry.epoch != *epoch) {
                puller.cancel(agent, tag);
            }
            puller.is_waiting(tag)
        });
        let oldest = Position(marks.live.0.saturating_sub(MAX_LAG_WINDOWS * marks.window)).max(marks.floor);
        if self.unshared.is_empty() || self.pending.front().is_some_and(|(_, it)| it.end < oldest) {
            return;
        }
        for (index, entry) in log.iter().enumerate() {
            let end = log.get(index + 1).map_or(marks.live, |next| next.cut.min(marks.live));
            let positions = self.prompted.max(oldest).max(agent.resolved.base(entry.epoch))..end;
            if positions.is_empty() {
                continue;
            }
            let origin = Origin::Need { epoch: entry.epoch, urgency: Urgency::Replay };
            let share = self.own_share(agent, origin, &positions);
            for name in share.iter().filter(|name| is_wanted(name) && !self.has_answered(name)) {
                puller.prompt(agent, Tag::Trailing(positions.start), origin, name);
            }
            self.prompted = end;
            self.pending.push_back((entry.epoch, positions));
        }
    }

    /// The parts of the unshared output at `positions` for which this node is the first to be asked.
    fn own_share(&self, agent: &Agent, origin: Origin, positions: &Range<Position>) -> Vec<Name> {
        let Some(run) = &agent.resolved.run else { return Vec::new() };
        let router = Router { resolved: &agent.resolved, run, me: agent.me };
        let [from, to] = [positions.start, positions.end].map(|at| run.graph.front(at, &run.bounds.ends));
        let names = self.unshared.iter().filter_map(|name| {
            let tokens = run.graph.written(&from, name.stream)..run.graph.written(&to, name.stream);
            Some(Name { tokens: overlap(&tokens, &name.tokens)?, ..name.clone() })
        });
        let routes = names.flat_map(|name| router.route(origin, &name));
        let ours = routes.filter(|route| agent.me.is_some_and(|me| route.nodes.first() == Some(&me)));
        ours.map(|route| route.name).collect()
    }
}

/// All that the subscription has yet to confirm, if there is anything.
fn unconfirmed(run: &ResolvedRun, subscription: &Subscription) -> Option<Name> {
    let stream = run.graph.outputs[subscription.output].stream;
    let tokens = Some(subscription.confirmed..run.length(stream)).filter(|tokens| !tokens.is_empty())?;
    Some(Name { stream, tokens, region: run.graph[stream].shape.region(&subscription.slice) })
}

/// How many elements are owed of a value that a task has made. The task ended at `end`.
pub(super) fn owed_elements(resolved: &ResolvedView, name: &Name, role: Role, end: Position) -> usize {
    let Some(run) = &resolved.run else { return 0 };
    if role == Role::Carry {
        return if run.is_place_for_snapshot(end) { name.elements() } else { 0 };
    }
    let is_reader = |it: &&Subscription| run.graph.outputs[it.output].stream == name.stream;
    let readers = resolved.view.holding_subscriptions().filter(is_reader);
    readers.filter_map(|it| Some(unconfirmed(run, it)?.overlap(name)?.elements())).sum()
}

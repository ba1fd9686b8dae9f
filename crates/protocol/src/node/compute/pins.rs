//! Which results are *pinned*: those that only a replay could make again, and that output or the next snapshot is about
//! to need. They are evicted last, and count against the node's memory like all others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use retune_graph::{Name, Numbered, Position, StreamId};

use super::work::Chain;
use crate::model::resolved_view::ResolvedView;
use crate::{Epoch, Job};

/// Why a result is pinned. If even these do not fit, the least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pin {
    /// It came from state in a unit that ends there. The foremost reader of state has passed it, but one that is just
    /// behind has not, or a later output looks back at it.
    Passed(Position),
    /// It came from state in a unit that ends there, and the foremost reader of state has yet to pass it. Whoever was
    /// known to want it has had it, but a task may lose what it has gathered, and a second reader may be just behind.
    Served(Position),
    /// The same, but it still waits to be fetched.
    Unserved(Reverse<Position>),
    /// The carry at a cut that is in force, or at the next snapshot.
    Handover,
    /// The carry of the foremost unit of a chain, in a plan that is in force.
    Tip,
}

#[derive(Default)]
pub(super) struct Pins {
    /// How far the foremost reader of state has got.
    delivered: Position,
    /// For each stream, the first token that the readers just behind it may yet need.
    first_needed: Numbered<u64>,
    /// The plans in force.
    epochs: Vec<Epoch>,
    /// The foremost unit that has given out carry, for each chain.
    foremost: BTreeMap<Chain, u64>,
    /// Where carry is handed over, and the stream and the last token of each part of it.
    handovers: Vec<Position>,
    carry: BTreeSet<(StreamId, u64)>,
}

/// The keys of values that are needed no more, in an index by stream and end. All those of forgotten streams are among them.
pub(super) fn unneeded(
    first_needed: &Numbered<u64>,
) -> impl Iterator<Item = RangeInclusive<(StreamId, u64, u64)>> {
    let kept = first_needed.iter().enumerate().map(|(stream, &first)| (stream, stream, first));
    let forgotten = first_needed.gaps().iter().map(|gap| (gap.start, gap.end - 1, u64::MAX));
    kept.chain(forgotten).map(|(from, to, end)| (StreamId(from), 0, 0)..=(StreamId(to), end, u64::MAX))
}

impl Pins {
    /// Call with each new view. `are_names_new` if the graph or its ends may have changed.
    /// Returns whether other carry is pinned from now on.
    pub fn follow(&mut self, resolved: &ResolvedView, are_names_new: bool) -> bool {
        let Some(run) = &resolved.run else { return false };
        let (graph, marks, plans) = (&run.graph, &resolved.view.marks, resolved.view.plans.running());
        self.delivered = marks.delivered_from_state;
        if !graph.is_sequential() {
            return false;
        }
        // A task without state may be run again for a reader that is anywhere in its unit.
        let spans = plans.clone().flat_map(|entry| &entry.plan.pieces).map(|piece| piece.span);
        let from = marks.trailing_from_state.0.saturating_sub(spans.max().unwrap_or(0));
        self.first_needed = graph.first_needed(&graph.front(Position(from), &run.bounds.ends));
        let cuts = plans.clone().skip(1).map(|entry| entry.cut).filter(|&cut| cut > marks.floor);
        let handovers: Vec<_> = cuts.chain([marks.next_snapshot]).collect();
        if handovers == self.handovers && !are_names_new {
            return false;
        }
        let names = handovers.iter().flat_map(|&at| graph.carry(&graph.front(at, &run.bounds.ends)));
        self.carry = names.map(|name| (name.stream, name.tokens.end)).collect();
        self.handovers = handovers;
        self.epochs = plans.map(|entry| entry.epoch).collect();
        self.foremost.retain(|chain, _| self.epochs.contains(&chain.epoch));
        true
    }

    pub fn delivered(&self) -> Position {
        self.delivered
    }

    pub fn first_needed(&self) -> &Numbered<u64> {
        &self.first_needed
    }

    /// `job` has given out its carry.
    pub fn note_carry(&mut self, job: Job) {
        if self.epochs.contains(&job.epoch) {
            let unit = self.foremost.entry(Chain::of(job)).or_default();
            *unit = job.task.unit.max(*unit);
        }
    }

    pub fn foremost_unit(&self, chain: Chain) -> Option<u64> {
        self.foremost.get(&chain).copied()
    }

    /// Whether this carry lies at a cut or at the next snapshot.
    pub fn is_handed_over(&self, name: &Name) -> bool {
        self.carry.contains(&(name.stream, name.tokens.end))
    }

    pub fn of_carry(&self, name: &Name, job: Job) -> Option<Pin> {
        if self.foremost.get(&Chain::of(job)) == Some(&job.task.unit) {
            return Some(Pin::Tip);
        }
        self.is_handed_over(name).then_some(Pin::Handover)
    }

    /// For what a task with state has made, in a unit that ends at `end`.
    pub fn of_output(&self, name: &Name, end: Position, is_served: bool) -> Option<Pin> {
        if end > self.delivered {
            return Some(if is_served { Pin::Served(end) } else { Pin::Unserved(Reverse(end)) });
        }
        let is_needed = self.first_needed.get(name.stream.0).is_some_and(|&first| name.tokens.end > first);
        is_needed.then_some(Pin::Passed(end))
    }
}

#[cfg(test)]
impl Pins {
    /// With one plan in force, and a cut at which this carry is handed over.
    pub fn at_a_cut(epoch: Epoch, carry: &Name) -> Pins {
        Pins { epochs: vec![epoch], carry: [(carry.stream, carry.tokens.end)].into(), ..Pins::default() }
    }

    /// The foremost reader is at `delivered`, and one behind it needs these tokens on.
    pub fn with_readers(self, delivered: Position, first_needed: Numbered<u64>) -> Pins {
        Pins { delivered, first_needed, ..self }
    }
}

//! Input that is kept because a fault has left it without the outputs that it was taken for.

use std::collections::BTreeSet;

use retune_graph::{Endpoint, Graph, Position};

use crate::ViewVersion;
use crate::model::view::{Amendment, AmendmentEntry, View};

/// The floor may not pass `from`, until another program starts there or the operator gives up the `output`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeptInput {
    pub from: Position,
    pub output: usize,
}

impl KeptInput {
    /// The earliest, if there is any.
    pub fn of(view: &View, graph: &Graph) -> Option<KeptInput> {
        KeptInput::all(view, graph).min()
    }

    pub fn all(view: &View, graph: &Graph) -> impl Iterator<Item = KeptInput> {
        let faults = view.amendments.log().iter().filter_map(|entry| match &entry.amendment {
            Amendment::Remove { outputs, at, fault: Some(_) } => Some((outputs, *at, entry.version)),
            _ => None,
        });
        faults.flat_map(move |(outputs, at, version)| {
            outputs.iter().filter_map(move |&output| {
                let from = first_orphaned(view, graph, output, at, version)?;
                (from >= view.marks.floor && !is_given_up(view, output, from))
                    .then_some(KeptInput { from, output })
            })
        })
    }

    /// Says what is kept, and what the operator can do about it.
    pub fn describe(self, graph: &Graph) -> String {
        let (from, output) = (self.from.0, &graph.outputs[self.output].name);
        // The guest's name would give up its sound outputs too.
        let has_ended = |name: &&str| {
            graph
                .outputs_called(name)
                .iter()
                .all(|&it| graph.outputs[it].life.removal.is_some_and(|it| it.whole_until <= self.from))
        };
        let name = output.split('.').next().filter(has_ended).unwrap_or(output);
        format!(
            "`{output}` has failed, and the input from position {from} is kept for a guest; add one with `--at {from}`, \
             or discard that input with `retune remove {name} --discard-unread`"
        )
    }
}

/// Whether the operator has ended an output by `from`.
fn is_given_up(view: &View, output: usize, from: Position) -> bool {
    view.amendments.log().iter().any(|entry| {
        matches!(&entry.amendment, Amendment::Remove { outputs, at, fault: None }
            if outputs.contains(&output) && *at <= from)
    })
}

/// The first position at which the program of an output that failed `at` would have been the oldest on one of its
/// inputs, unless another takes over there. A guest that merely ran beside it is no heir.
fn first_orphaned(
    view: &View,
    graph: &Graph,
    output: usize,
    at: Position,
    failed: ViewVersion,
) -> Option<Position> {
    let joined = |output: &Endpoint| {
        let is_its = |entry: &&AmendmentEntry| matches!(&entry.amendment, Amendment::Add(it) if Some(it.id) == output.life.guest);
        view.amendments.log().iter().find(is_its).map(|entry| entry.version)
    };
    let end = |output: &Endpoint| output.life.removal.map_or(Position(u64::MAX), |it| it.whole_until);
    // An output that peeks has read input for which it has no token.
    let next_turn = |output: &Endpoint| {
        let turn =
            output.life.removal.map(|it| output.life.origin.after(it.count, graph[output.stream].rate));
        turn.map_or(end(output), |turn| turn.floor().min(end(output)))
    };
    let is_held = |output: &Endpoint| {
        view.holding_subscriptions().any(|it| graph.outputs[it.output].stream == output.stream)
    };
    let inputs = |output: &Endpoint| BTreeSet::from_iter(graph.inputs_behind(output.stream));
    let ours = &graph.outputs[output];
    let orphaned = inputs(ours).into_iter().filter_map(|input| {
        let others =
            graph.outputs.iter().filter(|it| it.life.guest != ours.life.guest && inputs(it).contains(&input));
        let others = Vec::from_iter(others);
        let older = others.iter().copied().filter(|it| joined(it) < joined(ours) && it.life.from <= at);
        let (from, read_until) =
            (older.clone().map(next_turn).fold(at, Position::max), older.map(end).fold(at, Position::max));
        let is_heir = |it: &Endpoint| {
            it.life.from <= read_until
                && from.max(it.life.from) < end(it)
                && (it.life.from >= at || joined(it) > Some(failed) || (at < from && is_held(it)))
        };
        (from < Position(u64::MAX) && !others.into_iter().any(is_heir)).then_some(from)
    });
    orphaned.min()
}

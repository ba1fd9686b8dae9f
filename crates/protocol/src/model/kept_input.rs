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
        failed_outputs(view).filter_map(move |(output, at, version)| {
            let from = first_orphaned(view, graph, output, at, version)?;
            (!is_given_up(view, output, from)).then_some(KeptInput { from, output })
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

/// Each output that a fault has ended, with where it did, and in which version of the view.
pub(crate) fn failed_outputs(view: &View) -> impl Iterator<Item = (usize, Position, ViewVersion)> {
    let faults = view.amendments.log().iter().filter_map(|entry| match &entry.amendment {
        Amendment::Remove { outputs, at, fault: Some(_) } => Some((outputs, *at, entry.version)),
        _ => None,
    });
    faults.flat_map(|(outputs, at, version)| outputs.iter().map(move |&output| (output, at, version)))
}

fn end(output: &Endpoint) -> Position {
    output.life.removal.map_or(Position(u64::MAX), |it| it.whole_until)
}

/// Where the input begins for which an output has no token. One that peeks has read beyond that.
fn next_turn(graph: &Graph, output: &Endpoint) -> Position {
    let turn = output.life.removal.map(|it| output.life.origin.after(it.count, graph[output.stream].rate));
    turn.map_or(end(output), |turn| turn.floor().min(end(output)))
}

/// Whether the operator has ended an output by `from`.
fn is_given_up(view: &View, output: usize, from: Position) -> bool {
    view.amendments.log().iter().any(|entry| {
        matches!(&entry.amendment, Amendment::Remove { outputs, at, fault: None }
            if outputs.contains(&output) && *at <= from)
    })
}

/// The first position at which the program of an output that failed `at` would have been the oldest on one of its
/// inputs, unless another takes over there. A guest that merely ran beside it is no heir, nor one that starts later.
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
    let next_turn = |output: &Endpoint| next_turn(graph, output);
    let subscriptions = |output: &Endpoint| {
        let stream = output.stream;
        view.subscriptions.iter().filter(move |it| graph.outputs[it.output].stream == stream)
    };
    let is_held = |output: &Endpoint| subscriptions(output).any(|it| !it.is_best_effort);
    let is_replacement = |output: &Endpoint| graph.is_replacement(output.life.guest);
    // A replacement is a main program, whoever reads it, and however soon it fails.
    let is_best_effort =
        |it: &Endpoint| !is_replacement(it) && subscriptions(it).next().is_some() && !is_held(it);
    let inputs = |output: &Endpoint| BTreeSet::from_iter(graph.inputs_behind(output.stream));
    let (ours, floor) = (&graph.outputs[output], view.marks.floor);
    // The floor may have entered the failed firing's input before that was whole.
    let unused = next_turn(ours).max(floor).min(at);
    // The sound outputs of a program that ours has mended were no use of the input then, and are none now.
    let mended =
        failed_outputs(view).filter(|&(_, at, version)| Some(version) < joined(ours) && ours.life.from <= at);
    let mended = BTreeSet::from_iter(mended.map(|(output, ..)| graph.outputs[output].life.guest));
    // A mend is as old as the program that it mends, so a guest that ran beside that one is no older than ours.
    let faults = Vec::from_iter(failed_outputs(view));
    let original = faults.iter().rfold(ours, |mend, &(output, at, version)| {
        if Some(version) < joined(mend) && mend.life.from <= at { &graph.outputs[output] } else { mend }
    });
    let orphaned = inputs(ours).into_iter().filter_map(|input| {
        let others =
            graph.outputs.iter().filter(|it| it.life.guest != ours.life.guest && inputs(it).contains(&input));
        let others = Vec::from_iter(others);
        let main = graph.main_at(input, Position(at.0.saturating_sub(1)));
        let is_main = |it: &Endpoint| it.life.guest == main.guest;
        if is_best_effort(ours) && !is_main(ours) {
            return None;
        }
        let mains = graph.mains_from(input, Position(0));
        let is_side_guest = !is_replacement(ours) && mains.iter().all(|it| it.guest != ours.life.guest);
        // One that is merely left over, and younger than ours, would not have taken over but for the fault.
        let comes_first = |it: &Endpoint| {
            is_replacement(it)
                || joined(it) < joined(original)
                || mains.iter().any(|main| (main.guest, main.from) == (it.life.guest, it.life.from))
        };
        let left_by = |counts: &dyn Fn(&Endpoint) -> bool| {
            let first = others.iter().copied().filter(|it| {
                joined(it) < joined(original)
                    && counts(it)
                    && it.life.from <= at
                    && !mended.contains(&it.life.guest)
            });
            let from = first.clone().map(next_turn).fold(unused, Position::max);
            let covered = first.clone().map(next_turn).fold(next_turn(ours), Position::max);
            let read_until = first.map(end).fold(at, Position::max);
            let follows = |it: &Endpoint| {
                is_replacement(it) && ours.life.from < it.life.from && it.life.from <= covered
            };
            let mends = |it: &Endpoint| joined(it) > Some(failed) && it.life.from <= from;
            // Ours was only a guest beside the older program, which went on and handed over to another.
            let succeeds = |it: &Endpoint| at < from && is_side_guest && is_held(it) && comes_first(it);
            let is_heir = |it: &&Endpoint| {
                it.life.from <= read_until
                    && from.max(it.life.from).max(at) < end(it)
                    && !is_best_effort(it)
                    && (follows(it) || mends(it) || succeeds(it))
            };
            ((floor..Position(u64::MAX)).contains(&from) && !others.iter().any(is_heir)).then_some(from)
        };
        // An output that nothing holds is no use of the input. But it may have been held when the floor passed the fault.
        left_by(&|it| is_main(it) || is_held(it)).or_else(|| left_by(&|_| true))
    });
    orphaned.min()
}

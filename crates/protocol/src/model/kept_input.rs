//! Input that is kept because a fault has left it without the outputs that it was taken for.
//!
//! That is so wherever an output of a main program or of a mend fails before the end of its scan, and has no mend.

use std::ops::Range;

use retune_graph::{Endpoint, Graph, Position, TermKind};

use crate::ViewVersion;
use crate::model::view::{Amendment, View};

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
        failed_outputs(view).filter_map(move |(output, at, _)| {
            // The floor may have entered the failed firing's input before that was whole.
            let floor = view.marks.floor;
            let from = unserved_from(graph, output)?.max(floor.min(at.max(once_kept_from(graph, output))));
            (floor <= from && !is_given_up(view, output, from)).then_some(KeptInput { from, output })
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
            "`{output}` has failed, and the input from position {from} is kept for a guest; add one with \
             `--mends {name} --at {from}`, or discard that input with `retune remove {name} --discard-unread`"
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

pub(crate) fn end(output: &Endpoint) -> Position {
    output.life.removal.map_or(Position(u64::MAX), |it| it.whole_until)
}

/// Where the input begins for which an output has no token. One that peeks has read beyond that.
pub(crate) fn next_turn(graph: &Graph, output: &Endpoint) -> Position {
    let turn = output.life.removal.map(|it| output.life.origin.after(it.count, graph[output.stream].rate));
    turn.map_or(end(output), |turn| turn.floor().min(end(output)))
}

/// Where the last token of an output belongs. A long firing ends far beyond that.
pub(crate) fn last_turn(graph: &Graph, output: &Endpoint) -> Position {
    let turn = |count: u64| output.life.origin.after(count.saturating_sub(1), graph[output.stream].rate);
    output.life.removal.map_or(Position(u64::MAX), |it| turn(it.count).floor().min(it.at))
}

/// Whether the operator has ended an output by `from`.
pub(crate) fn is_given_up(view: &View, output: usize, from: Position) -> bool {
    view.amendments.log().iter().any(|entry| {
        matches!(&entry.amendment, Amendment::Remove { outputs, at, fault: None }
            if outputs.contains(&output) && *at <= from)
    })
}

/// The first position for which a failed output's program answers, and which has neither a token of it nor a mend.
pub(crate) fn unserved_from(graph: &Graph, output: usize) -> Option<Position> {
    let (ours, succession) = (&graph.outputs[output], &graph.succession);
    if succession.mends.iter().any(|mend| mend.outputs.contains(&output)) {
        return None;
    }
    if let Some(&(_, from)) = succession.earlier_faults.iter().find(|it| it.0 == output) {
        return from;
    }
    let duties = graph.inputs_behind(ours.stream).flat_map(|input| duties(graph, input, ours.life.guest));
    duties.filter_map(|duty| Some(duty.start.max(next_turn(graph, ours))).filter(|it| *it < duty.end)).min()
}

/// The stretches of an input for which a program answers.
fn duties(graph: &Graph, input: usize, guest: Option<u64>) -> Vec<Range<Position>> {
    let (succession, mains) = (&graph.succession, graph.mains(input));
    let mends = succession.mends.iter().filter(|mend| Some(mend.guest) == guest);
    let mut duties = Vec::from_iter(mends.map(|mend| mend.from..succession.end_of_scan(input, mend.from)));
    if guest.is_none() {
        let first = succession.terms(input).iter().find(|it| it.kind == TermKind::Scan);
        duties.push(Position(0)..first.map_or(Position(u64::MAX), |it| it.from));
    }
    let terms = mains.iter().skip(1).filter(|main| main.guest == guest);
    duties.extend(terms.map(|main| main.from..succession.end_of_scan(input, main.from)));
    duties
}

/// How far release 572a65b0 let the floor pass a fault of this output: to the end of the longest step that the program
/// before had begun. In a run that it stored, the input that is left stays kept.
fn once_kept_from(graph: &Graph, output: usize) -> Position {
    let ours = &graph.outputs[output];
    let mut latest = Position(0);
    for input in graph.inputs_behind(ours.stream) {
        for pair in graph.mains(input).windows(2).filter(|pair| pair[1].guest == ours.life.guest) {
            let end_of_step = |it @ Endpoint { stream, life, .. }: &Endpoint| {
                let tokens = life.origin.count_before(pair[1].from.into(), graph[*stream].rate);
                life.origin.after(tokens.min(life.max_count()), graph[*stream].rate).floor().min(end(it))
            };
            let outputs = graph.outputs_of_input(input).into_iter().map(|it| &graph.outputs[it]);
            let before = outputs.filter(|it| it.life.guest == pair[0].guest);
            latest = before.map(end_of_step).fold(latest, Position::max);
        }
    }
    latest
}

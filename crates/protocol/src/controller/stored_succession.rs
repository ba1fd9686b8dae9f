//! Writes the succession of a run that a release up to c374c22e stored. Those worked out the main programs and the kept
//! input from where outputs begin and end. Their rule is applied once more here, so it must not change.

use std::collections::BTreeSet;

use retune_graph::{
    Endpoint, Failure, Graph, Inference, MainProgram, MainTerm, Mend, Position, StreamId, Succession,
    TermKind,
};

use crate::ViewVersion;
use crate::model::kept_input::{end, failed_outputs, is_given_up, next_turn, unserved_from};
use crate::model::view::{Amendment, AmendmentEntry, View};

/// It gives the same main program at each position, and keeps the same input.
pub(super) fn inferred_succession(view: &View, graph: &Graph) -> Succession {
    let inference = inference(view, graph);
    let mut terms = Vec::from_iter((0..graph.inputs.len()).map(|it| terms(graph, &inference.mains(it))));
    let mut graph = graph.clone();
    graph.succession.set_terms(&terms);
    let faults = Vec::from_iter(failed_outputs(view).map(|(output, at, version)| {
        let from = first_orphaned(view, &graph, output, at, version);
        (output, at, version, from.filter(|&from| !is_given_up(view, output, from)))
    }));
    let kept_from = |output| faults.iter().filter(|it| it.0 == output).filter_map(|it| it.3).min();

    // A guest that merely ran beside a failed program had its place only until the mend came.
    for term in terms.iter_mut().flatten().filter(|term| !graph.is_replacement(term.guest)) {
        let has_ended_here =
            |output: usize| graph.outputs[output].life.removal.is_some_and(|it| it.at == term.from);
        if faults.iter().any(|&(output, .., from)| from.is_some() && has_ended_here(output)) {
            term.kind = TermKind::StandIn;
        }
    }
    graph.succession.set_terms(&terms);
    for &(output, at, version, _) in faults.iter().filter(|it| kept_from(it.0).is_none()) {
        let Some(from) = unserved_from(&graph, output).filter(|&it| !is_given_up(view, output, it)) else {
            continue;
        };
        let is_held =
            |guest| view.holding_subscriptions().any(|it| graph.outputs[it.output].life.guest == Some(guest));
        let mut later = view.amendments.log().iter().filter(|entry| entry.version > version);
        let mend = later.find_map(|entry| match &entry.amendment {
            Amendment::Add(guest) if guest.from <= from.max(at) && is_held(guest.id) => Some(guest.id),
            _ => None,
        });
        graph.succession.mends.extend(mend.map(|guest| Mend { guest, outputs: vec![output], from }));
    }
    for output in BTreeSet::from_iter(faults.iter().map(|it| it.0)) {
        if unserved_from(&graph, output) != kept_from(output) {
            graph.succession.earlier_faults.push((output, kept_from(output)));
        }
    }
    graph.succession
}

fn inference<'a>(view: &'a View, graph: &'a Graph) -> Inference<'a> {
    let mut inference = Inference { graph, past_takeovers: &[], failures: Vec::new() };
    let mut later = graph.guests.iter().peekable();
    for entry in view.amendments.log() {
        match &entry.amendment {
            Amendment::Add(_) => _ = later.next(),
            Amendment::Remove { outputs, fault: Some(_), .. } => {
                let next_stream = StreamId(later.peek().map_or(graph.streams.len(), |it| it.first.stream));
                let failures =
                    outputs.iter().map(|&it| Failure { stream: graph.outputs[it].stream, next_stream });
                inference.failures.extend(failures);
            }
            Amendment::PastTakeovers(takeovers) => inference.past_takeovers = takeovers,
            _ => {}
        }
    }
    inference
}

/// Forgotten guests may have run from the end of one main program to the next, if they had joined between the two.
fn terms(graph: &Graph, mains: &[MainProgram]) -> Vec<MainTerm> {
    let first_stage = |main: MainProgram| {
        graph.guests.iter().find(|it| Some(it.id) == main.guest).map_or(0, |it| it.first.stage)
    };
    let pairs = mains.windows(2).flat_map(|pair| {
        let (last, next) = (pair[0], pair[1]);
        let between = first_stage(last)..first_stage(next);
        let has_gap = graph.stages.gaps().iter().any(|gap| between.contains(&gap.start));
        let forgotten =
            last.end.filter(|&end| has_gap && end < next.from).map(|end| (None, end.max(last.from)));
        forgotten.into_iter().chain([(next.guest, next.from)])
    });
    pairs.map(|(guest, from)| MainTerm { guest, from, kind: TermKind::Scan }).collect()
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

//! Which stages are *best-effort*: those of guests on which no reader relies that input is held for.
//!
//! The host never waits for such a stage. Nodes give it only idle processor time, and the controller evicts it if its
//! state keeps input from being freed. This follows from the subscriptions, so it can change while a guest runs.

use std::collections::BTreeSet;

use retune_graph::{Graph, Position, StageId};

use crate::model::view::View;

/// A guest is relied on as a whole if any of its outputs has a subscription that holds input, and so is whatever it reads.
/// The same goes for one that has a term as the [main program](Graph::main_at), whoever reads it, unless it outlives that term.
pub(crate) fn best_effort_stages(graph: &Graph, view: &View) -> BTreeSet<StageId> {
    let guests = view.holding_subscriptions().map(|it| graph.outputs[it.output].life.guest);
    let mains = (0..graph.inputs.len()).flat_map(|input| {
        let present = graph.main_at(input, view.marks.floor).from;
        let mains = graph.mains_from(input, Position(0)).into_iter();
        mains.filter(move |main| main.from >= present || main.end.is_some())
    });
    let mut relied_on: BTreeSet<Option<u64>> = guests.chain([None]).collect();
    relied_on.extend(mains.map(|main| main.guest));
    let outputs = graph.outputs.iter().filter(|output| relied_on.contains(&output.life.guest));
    graph.guest_stages_not_needed_for(outputs.map(|output| output.stream)).collect()
}

//! Which stages are *best-effort*: those of guests on which no reader relies that input is held for.
//!
//! The host never waits for such a stage. Nodes give it only idle processor time, and the controller evicts it if its
//! state keeps input from being freed. This follows from the subscriptions, so it can change while a guest runs.

use std::collections::BTreeSet;

use retune_graph::{Graph, StageId};

use crate::model::view::View;

/// A guest is relied on as a whole if any of its outputs has a subscription that holds input, and so is whatever it reads.
pub(crate) fn best_effort_stages(graph: &Graph, view: &View) -> BTreeSet<StageId> {
    let guests = view.holding_subscriptions().map(|it| graph.outputs[it.output].life.guest);
    let relied_on: BTreeSet<Option<u64>> = guests.chain([None]).collect();
    let outputs = graph.outputs.iter().filter(|output| relied_on.contains(&output.life.guest));
    graph.guest_stages_not_needed_for(outputs.map(|output| output.stream)).collect()
}

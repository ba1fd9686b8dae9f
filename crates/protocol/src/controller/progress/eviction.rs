//! Decides when a best-effort guest with state is evicted.
//!
//! The floor rises only to a snapshot of all state, and state cannot skip input as a best-effort reader does. So the
//! snapshot waits for such a guest for as long as that costs the host nothing. Then the guest's outputs end just before
//! the snapshot, which no longer needs its state.

use std::collections::BTreeSet;
use std::time::Duration;

use retune_graph::{Position, StageId};

use super::watermarks::is_half_full;
use crate::controller::observed::Observed;
use crate::machine::ms;
use crate::model::best_effort::best_effort_stages;
use crate::model::view::{Amendment, View};

/// A guest is behind once a snapshot has waited this long for its state alone.
const MIN_WAIT: Duration = ms(1000);
/// The same once the disks are full, so that the host is standing still. It is half of the gap that a switch may make.
const MIN_WAIT_WHEN_FULL: Duration = ms(250);
/// However large the disks, a snapshot waits no longer. After a failure, the host's state is replayed from the last one.
const MAX_WAIT: Duration = ms(60_000);

/// The stages that all savers of the next snapshot are waiting for.
pub struct LateState {
    pub position: Position,
    pub stages: BTreeSet<StageId>,
    waited: Duration,
}

/// `None` unless every saver is waiting. If only one is, the trouble lies with that node or its link.
pub fn late_state(seen: Observed) -> Option<LateState> {
    let (view, run) = (seen.view(), seen.log.draft.run.as_ref()?);
    let &(position, ref savers) = view.marks.saving.as_ref().filter(|it| it.0 > view.marks.floor)?;
    let mut late = LateState { position, stages: BTreeSet::new(), waited: Duration::MAX };
    for &saver in savers {
        let report =
            seen.report(saver).filter(|it| it.version >= view.amendments.changed && !seen.is_quiet(saver))?;
        let awaited = report
            .awaited_state
            .as_ref()
            .filter(|it| it.position == position && report.run == Some(run.id))?;
        late.stages.extend(awaited.stages.iter().filter(|stage| stage.0 < run.graph.stages.len()));
        late.waited = late.waited.min(awaited.waited);
    }
    Some(late).filter(|late| !late.stages.is_empty())
}

/// The eviction that is due, if any. `needs_room` says that the host cannot go on until the floor has risen.
pub fn due_eviction(seen: Observed, needs_room: bool) -> Option<Amendment> {
    let (late, marks) = (late_state(seen)?, &seen.view().marks);
    let is_full = marks.ingested.0.saturating_add(seen.running().graph.frame) > marks.limit.0;
    if late.waited < if is_full { MIN_WAIT_WHEN_FULL } else { MIN_WAIT } {
        return None;
    }
    let run = Some(seen.running()).filter(|run| !run.has_ended() && seen.view().marks.fault.is_none())?;
    let is_overdue = late.waited >= MAX_WAIT && seen.flow().ingress.rate() > 0.0;
    if !(needs_room || is_overdue || is_half_full(seen, run))
        || !late.stages.is_subset(&best_effort_stages(&run.graph, seen.view()))
    {
        return None;
    }
    let outputs = BTreeSet::from_iter(late.stages.iter().flat_map(|&stage| run.graph.outputs_after(stage)));
    let outputs =
        Vec::from_iter(outputs.into_iter().filter(|&it| !run.graph.outputs[it].life.is_over(late.position)));
    (!outputs.is_empty()).then(|| Amendment::Evict { outputs, at: Position(late.position.0 - 1) })
}

/// Whether a guest has been evicted for the snapshot that is being stored, so that the floor is about to rise.
pub fn is_evicting(view: &View) -> bool {
    let saving = view.marks.saving.as_ref().map(|it| it.0).filter(|&position| position > view.marks.floor);
    let last = view.amendments.log().last().map(|entry| &entry.amendment);
    matches!(last, Some(Amendment::Evict { at, .. }) if Some(Position(at.0 + 1)) == saving)
}

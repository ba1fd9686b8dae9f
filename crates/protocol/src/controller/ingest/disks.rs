//! Turns down whatever would let the disks fill up while the floor cannot rise, at any position of the stream.

use retune_graph::{Graph, Position};

use crate::controller::observed::Observed;
use crate::model::frames::least_frames;
use crate::model::storage::{NoRoom, StorageNeeds, Unopened};
use crate::model::view::{Member, Standing, View};
use crate::wire::request::RequestError;

/// Fails with advice unless `graph` can run in units of `span`, with the tables and the sources of `view`.
pub fn check_disks(view: &View, graph: &Graph, span: u64) -> Result<(), NoRoom> {
    check(view, graph, span, None)
}

fn check(view: &View, graph: &Graph, span: u64, newcomer: Option<(usize, usize)>) -> Result<(), NoRoom> {
    let needs = StorageNeeds::new(graph, view, newcomer, Unopened::OneSource);
    let positions = least_frames(graph, span).saturating_mul(graph.frame);
    let serving = view.roster.serving().map(|node| &view.roster[node].profile);
    let members = view.roster.0.iter().filter(|it| it.standing == Standing::Member);
    let members = members.map(|Member { profile, .. }| profile);
    // Once a run has lost a node, it is not refused for want of room to lose another.
    let has_lost = !view.plans.log.is_empty() && serving.clone().count() < members.clone().count();
    if has_lost && serving.clone().count() < 2 {
        return needs.check(positions, members, 1);
    }
    needs.check(positions, serving, usize::from(!has_lost))
}

/// Turns down a new source whose blocks are too small.
pub fn check_new_source(seen: Observed, input: usize, width: usize) -> Result<(), RequestError> {
    let run = seen.current(None)?;
    let check = |newcomer| check(seen.view(), &run.graph, run.longest_span(), newcomer);
    match (check(None), check(Some((input, width)))) {
        (Ok(()), Err(why)) => {
            Err(why.refusal(format!("with so many sources {why}, or use fewer and wider sources")))
        }
        _ => Ok(()),
    }
}

/// Turns down a guest that would start within a backlog which has left no room for its snapshots.
/// From any later start, that input is freed before they grow.
pub fn check_backlog(seen: Observed, amended: &Graph, from: Position) -> Result<(), RequestError> {
    let (roster, run) = (&seen.view().roster, seen.running());
    let is_crowded = |&node: &_| {
        let profile = &roster[node].profile;
        let [old, new] = [&*run.graph, amended].map(|graph| profile.footprint.of_snapshots(graph));
        let stored = seen.report(node).map_or(0, |report| report.stored_bytes);
        new > old && stored.saturating_add(new) > profile.disk_bytes
    };
    let stored = (seen.newest_frame(run) + 1) * run.graph.frame;
    let (crowded, all) = (roster.serving().filter(is_crowded).count(), roster.serving().count());
    if from.0 < seen.newest_frame(run) * run.graph.frame && crowded > 0 && all - crowded < 3 {
        return Err(format!(
            "the backlog leaves no room on the disks for this guest's snapshots; \
                 start it at {stored} or later, or wait until the backlog has been read"
        )
        .into());
    }
    Ok(())
}

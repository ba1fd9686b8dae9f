//! Says how much input the disks have room for, and turns down whatever would let them fill up while the floor cannot
//! rise, at any position of the stream.

use std::collections::BTreeSet;

use retune_compiler::{NodeId, bytes_text};
use retune_graph::{Graph, Position};

use crate::controller::observed::Observed;
use crate::model::frames::{first_frame_needed, input_position, least_frames};
use crate::model::resolved_view::ResolvedRun;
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
        return needs.check(positions, members, true);
    }
    needs.check(positions, serving, !has_lost)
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
    // No snapshot has both the guest's state and that of a stage which ends by its start, such as one that it mends.
    let amended = &amended.with_retirement(Position(from.0.saturating_add(1)));
    let needs = StorageNeeds::new(amended, seen.view(), None, Unopened::OneSource);
    let is_crowded = |&node: &_| {
        let profile = &roster[node].profile;
        let [old, new] = [&*run.graph, amended].map(|graph| profile.footprint.of_snapshots(graph));
        let stored = seen.report(node).map_or(0, |report| report.stored_bytes);
        new > old && stored.saturating_add(new) > needs.disk_of(profile)
    };
    let stored = (seen.newest_frame(run) + 1) * run.graph.frame;
    let roomy = roster.serving().filter(|node| !is_crowded(node));
    let has_room = !roster.serving().any(|node| is_crowded(&node))
        || (roomy.clone().count() >= 3 && roster.is_safe_on(roomy));
    if from.0 < seen.newest_frame(run) * run.graph.frame && !has_room {
        return Err(format!(
            "the backlog leaves no room on the disks for this guest's snapshots; \
                 start it at {stored} or later, or wait until the backlog has been read"
        )
        .into());
    }
    Ok(())
}

/// Says why not, unless the serving nodes but those that are `leaving` can hold the backlog and carry the program.
pub fn check_room_without(seen: Observed, leaving: &BTreeSet<NodeId>) -> Result<(), String> {
    let (view, Some(run)) = (seen.view(), &seen.log.draft.run) else { return Ok(()) };
    let (graph, needs) = (&run.graph, StorageNeeds::new(&run.graph, view, None, Unopened::OneSource));
    let left =
        view.roster.serving().filter(|node| !leaving.contains(node)).map(|node| &view.roster[node].profile);
    let positions = least_frames(graph, run.longest_span()).saturating_mul(graph.frame);
    needs.check(positions, left.clone(), false).map_err(|why| why.to_string())?;

    // Input that is kept only for dumps gives way. It is taken to pack as well as the rest.
    let saved = savings(seen, run, &needs);
    let [all, needed] = [saved.from_frame, first_frame_needed(graph, view.marks.floor)]
        .map(|from| acknowledged_bytes(seen, run, &needs, from));
    let (backlog, room) = (needed * (1.0 - saved.bytes / 2.0 / all.max(1.0)), needs.bytes_that_fit(left));
    if backlog > room {
        let [backlog, room] = [backlog, room].map(|bytes| bytes_text(bytes as u64));
        return Err(format!(
            "the disks have room for two copies of {room}, and the backlog takes {backlog}; add nodes, or wait until more has been read"
        ));
    }
    Ok(())
}

/// The hosts beside the largest, if they lack room for their copy of the backlog or of what the program needs at once,
/// while the largest could do without them.
pub fn hosts_too_small(seen: Observed<'_>) -> BTreeSet<&str> {
    let roster = &seen.view().roster;
    let host = |node: NodeId| roster[node].profile.host.as_str();
    let disk_of = |name: &&str| -> u128 {
        let nodes = roster.serving().filter(|&node| host(node) == *name);
        nodes.map(|node| u128::from(roster[node].profile.disk_bytes)).sum()
    };
    let largest = roster.serving().map(host).max_by_key(disk_of);
    let others = BTreeSet::from_iter(roster.serving().filter(|&node| Some(host(node)) != largest));
    let are_in_the_way = roster.serving().count() >= others.len() + 2
        && check_room_without(seen, &BTreeSet::new()).is_err()
        && check_room_without(seen, &others).is_ok();
    others.into_iter().filter(|_| are_in_the_way).map(host).collect()
}

/// Whether too few of the serving nodes have room left for a block to be stored safely.
pub fn are_disks_filled(seen: Observed, run: &ResolvedRun) -> bool {
    are_disks_filled_or(seen, run, |_| false)
}

/// The same, if the disks that are `unusable` count as filled.
pub fn are_disks_filled_or(seen: Observed, run: &ResolvedRun, unusable: impl Fn(NodeId) -> bool) -> bool {
    let (view, roster) = (seen.view(), &seen.view().roster);
    let needs = StorageNeeds::new(&run.graph, view, None, Unopened::OneSource);
    let is_filled = |node| {
        unusable(node)
            || seen.report(node).is_some_and(|it| needs.is_filled(&roster[node].profile, it.stored_bytes))
    };
    roster.serving().any(is_filled) && !roster.is_safe_on(roster.serving().filter(|&node| !is_filled(node)))
}

/// How far input can go before the floor rises. The limit never falls, so a cluster that has shrunk fills up before it.
pub fn reachable_limit(seen: Observed, run: &ResolvedRun) -> Position {
    let (view, marks) = (seen.view(), &seen.view().marks);
    let needs = StorageNeeds::new(&run.graph, view, None, Unopened::OneSource);
    let room = needs.bytes_that_fit(view.roster.serving().map(|node| &view.roster[node].profile));
    let positions = needs.positions_in(room + savings(seen, run, &needs).bytes / 2.0);
    let end = (marks.first_frame * run.graph.frame).saturating_add(positions);
    marks.limit.min(marks.ingested.max(Position(end.max(run.least_limit(marks.floor)))))
}

/// The nodes that get new input, each with its share.
fn input_shares(seen: Observed<'_>) -> &[(NodeId, u32)] {
    seen.view().placements.0.last().map_or(&[], |placement| &placement.shares)
}

/// How many positions the nodes can hold.
pub fn capacity(seen: Observed, needs: &StorageNeeds, saved_bytes: f64) -> u64 {
    let roster = &seen.view().roster;
    let nodes =
        input_shares(seen).iter().filter_map(|&(node, share)| Some((&roster.get(node)?.profile, share)));
    needs.window(nodes, roster.serving().map(|node| &roster[node].profile), saved_bytes).min(1 << 50)
}

/// The disk that packing has saved on two copies of the input from some frame on.
pub struct Savings {
    pub bytes: f64,
    pub from_frame: u64,
}

/// Nodes also report what they save on third copies, which will soon be freed, and the limit never falls. So no more
/// is counted than the amount by which all that they store falls short of two unpacked copies.
pub fn savings(seen: Observed, run: &ResolvedRun, needs: &StorageNeeds) -> Savings {
    let reports =
        input_shares(seen).iter().filter_map(|&(node, _)| seen.report(node)).filter(|it| it.saved_bytes > 0);
    let from_frame = reports.clone().map(|it| it.first_frame).fold(seen.view().marks.first_frame, u64::min);
    let reported: f64 = reports.clone().map(|it| it.saved_bytes as f64).sum();
    let stored: f64 = reports.map(|it| it.stored_bytes as f64 - needs.table_disk).sum();
    let bytes = reported.min(2.0 * acknowledged_bytes(seen, run, needs, from_frame) - stored).max(0.0);
    Savings { bytes, from_frame }
}

/// The disk that one unpacked copy takes of all that is acknowledged from this frame on.
fn acknowledged_bytes(seen: Observed, run: &ResolvedRun, needs: &StorageNeeds, from_frame: u64) -> f64 {
    needs.bytes_of_sources(seen.view().sources.iter().enumerate().map(|(id, source)| {
        let tokens = seen.acknowledged(run, id).min(run.bounds.ends[source.input]);
        input_position(&run.graph, source.input, tokens)
            .0
            .saturating_sub(from_frame.saturating_mul(run.graph.frame))
    }))
}

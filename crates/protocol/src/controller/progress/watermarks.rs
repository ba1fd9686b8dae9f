//! Moves the marks: what is ingested, the floor and its snapshot, the limit of ingress, the tables' horizon.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::{Circuit, Compiled, NodeId, SNAPSHOT_FRAMES};
use retune_graph::{Graph, Position, StageId, StreamId};

use crate::controller::ingest::disks::{capacity, savings};
use crate::controller::observed::Observed;
use crate::controller::plans::cut::reach_of_state;
use crate::machine::ms;
use crate::model::frames::{first_frame_needed, snapshot_interval};
use crate::model::kept_input::KeptInput;
use crate::model::resolved_view::ResolvedRun;
use crate::model::storage::{StorageNeeds, Unopened};
use crate::model::view::{Subscription, Watermarks};
use crate::settings::{DISK_TIMEOUT, WINDOW_MEMORY_PARTS};

/// Consumers ask this far ahead, which is also how long a straggler can trail without idling the rest.
const WINDOW: Duration = ms(2500);
/// A best-effort consumer may trail the other subscriptions by so many windows before it misses outputs.
const BEST_EFFORT_WINDOWS: u64 = 2;
/// What state has made is kept for the readers that are within so many windows of the foremost.
const NEAR_WINDOWS: u64 = 8;
/// When no input has come for this long, it may be waiting for room.
const LULL: Duration = ms(1000);
/// Kept input gives way to full disks by one of so many parts at a time.
const KEPT_INPUT_PARTS: u64 = 8;
/// An announced snapshot is waited for while the disks have room for so many windows and intervals between snapshots.
const ROOM_TO_WAIT: u64 = 4;
/// So many units are asked for however slow the input is, so that a stream at rest starts without waiting for a commit.
const IDLE_UNITS: u64 = 8;
/// The same in a small cluster, where a switch has few requests to make again. Fewer leave slow frames waiting for the
/// window, and more let a plan that the links cannot carry crowd out input. See journal/waiting.md.
const SMALL_CLUSTER_IDLE_UNITS: u64 = 16;

/// Where the oldest firing that anything above `floor` needs takes its tables from.
pub fn oldest_table_use(graph: &Graph, floor: Position) -> Position {
    let first = graph.first_needed(&graph.front(floor, &graph.open_ends()));
    let uses = graph
        .stages
        .iter()
        .enumerate()
        .filter(|(_, stage)| !stage.tables.is_empty() && !stage.life.is_over(floor))
        .map(|(index, stage)| {
            let firing =
                stage.writes.iter().map(|write| first[write.stream.0] / write.push).min().unwrap_or(0);
            graph.table_positions(StageId(index), &(firing..firing + 1)).start
        });
    uses.min().unwrap_or(floor)
}

/// How far the work is known to have got, once `tokens` of an output exist. As a rule that is where the next one lies.
/// But if that is many frames on, only the floor shows how much of the way has been done.
fn progress(graph: &Graph, output: StreamId, tokens: u64, floor: Position) -> Position {
    let last = tokens.checked_sub(1).map_or(Position(0), |token| graph.position_of(output, token));
    let near = Position(last.0.saturating_add(SNAPSHOT_FRAMES * graph.frame));
    graph.position_of(output, tokens).min(near.max(floor))
}

/// For each node with state, the bytes that its shards with state give out for one position.
fn bytes_from_state(plan: &Compiled) -> BTreeMap<NodeId, f64> {
    let mut sums = BTreeMap::new();
    for (index, piece) in plan.plan.pieces.iter().enumerate().filter(|&(index, _)| plan.is_sequential(index))
    {
        for shard in piece.crew.teams().iter().flat_map(|team| &team.shards) {
            let bytes = plan.exports(index).iter().map(|&stream| &plan.graph[stream]).map(|stream| {
                let token = stream.shape.region(&shard.slice).elements() * stream.shape.elem.bytes();
                token as f64 * stream.rate.count as f64 / stream.rate.per as f64
            });
            *sums.entry(shard.nodes[0]).or_default() += bytes.sum::<f64>();
        }
    }
    sums
}

/// Moves the marks that bound the work: the floor, the limit, the horizon and the window.
pub fn move_bounds(seen: Observed, run: &ResolvedRun, marks: &mut Watermarks) {
    let confirmed = highest_floor(seen, run, marks);
    // The limit never falls, so it must leave room for whichever sources may still come.
    let needs = StorageNeeds::new(&run.graph, seen.view(), None, Unopened::SourcePerIndex);
    if run.graph.is_sequential() {
        move_floor_with_state(seen, run, marks, confirmed, room_left(seen, run, &needs));
    } else {
        marks.floor = marks.floor.max(confirmed);
        // The last stage with state may just have been retired.
        (marks.snapshot, marks.saving) = (Vec::new(), None);
    }
    move_limit(seen, run, &needs, marks);
    move_horizon(seen, run, marks);
    marks.window = next_window(seen, run, marks);
}

/// The position of the first token that a subscription has not confirmed.
fn next_position(run: &ResolvedRun, subscription: &Subscription) -> Position {
    let stream = run.graph.outputs[subscription.output].stream;
    let is_finished = subscription.confirmed >= run.length(stream);
    if is_finished { Position(u64::MAX) } else { run.graph.position_of(stream, subscription.confirmed) }
}

/// How far the floor could rise, but for best-effort consumers.
pub fn held_from(seen: Observed, run: &ResolvedRun, marks: &Watermarks) -> Position {
    let view = seen.view();
    // A guest's fault can leave no output at all. The input from there on is kept for another guest.
    let kept = KeptInput::of(view, &run.graph).map(|kept| kept.from);
    let usable = kept.into_iter().chain(run.graph.last_removal()).fold(marks.ingested, Position::min);
    view.holding_subscriptions().map(|it| next_position(run, it)).fold(usable, Position::min)
}

/// How far the floor may rise.
fn highest_floor(seen: Observed, run: &ResolvedRun, marks: &Watermarks) -> Position {
    let (view, held, loan) = (seen.view(), held_from(seen, run, marks), &seen.flow().loan);
    // A best-effort consumer that is a moment behind the others should miss nothing. It is lent only room that
    // the run can spare, so it can never keep the floor from rising.
    let spare = marks.limit.0.saturating_sub(run.least_limit(marks.floor));
    // The window may have been cut to fit in memory, but what is lent lies on the disks.
    let grace = (BEST_EFFORT_WINDOWS * marks.window.max(seen.flow().ingress.over(WINDOW))).min(spare / 4);
    let lent = grace.max(held.0.saturating_sub(loan.start(seen.now).0).min(spare / 4));
    let within = |most: u64, position: Position| position.max(Position(held.0.saturating_sub(most)));
    let is_connected = |it: &Subscription| loan.covers_the_unheard() || seen.consumer_of(it).is_some();
    let connected = view.subscriptions.iter().filter(|it| it.is_best_effort && is_connected(it));
    connected.map(|it| within(lent, next_position(run, it))).fold(held, Position::min)
}

/// How far beyond the acknowledged input the quicker sources will be after one [`WINDOW`].
///
/// One late block stops `marks.ingested`, while later frames go on arriving. Their tasks must gather their input
/// meanwhile, or all would begin at once when that block has come. If a source stays away, the others come to rest at
/// the limit, and this falls to zero.
fn arriving(seen: Observed, marks: &Watermarks) -> u64 {
    let stored = &seen.flow().stored;
    let ahead = stored.over(WINDOW);
    stored.position().0.saturating_sub(marks.ingested.0).min(ahead) + ahead
}

fn next_window(seen: Observed, run: &ResolvedRun, marks: &Watermarks) -> u64 {
    let (graph, roster, old) = (&run.graph, &seen.view().roster, marks.window);
    let Some(plan) = run.plans.values().next_back() else { return old };
    let profiles = || roster.serving().filter_map(|node| Some(&roster.get(node)?.profile));
    let span = plan.plan.pieces.iter().map(|piece| piece.span).max().unwrap_or(graph.frame);
    let wanted = seen.flow().ingress.over(WINDOW).max(seen.flow().delivery.over(WINDOW));
    // Enough to keep every core busy, but not far beyond the input: a switch must make every standing request again.
    let busy = 4 * span * profiles().map(|profile| profile.cores as u64).sum::<u64>();
    let is_large = Circuit::of(profiles().count()).is_some();
    // Otherwise tasks have little to fetch, and gain nothing from an early start.
    let early = if is_large || seen.log.draft.gathers_from_homes() { arriving(seen, marks) } else { 0 };
    let near = marks.ingested.0.saturating_sub(marks.floor.0) + wanted.max(early);
    let idle_units = if is_large { IDLE_UNITS } else { SMALL_CLUSTER_IDLE_UNITS };
    let wanted = wanted.max(busy.min(near.max(idle_units * span)));
    // What is asked for is computed, and must wait in memory for its slowest reader.
    let exports =
        (0..plan.plan.pieces.len()).flat_map(|piece| plan.exports(piece)).map(|&stream| &plan.graph[stream]);
    let bytes: f64 = exports
        .map(|stream| stream.shape.bytes() as f64 * stream.rate.count as f64 / stream.rate.per as f64)
        .sum();
    let positions_in = |memory: f64, bytes: f64| (memory / WINDOW_MEMORY_PARTS as f64 / bytes) as u64;
    let fits = positions_in(profiles().map(|profile| profile.memory_bytes as f64).sum(), bytes);
    // What comes from state is pinned, and it all lies on the few nodes that have that state.
    let fits = bytes_from_state(plan)
        .into_iter()
        .filter_map(|(node, bytes)| Some(positions_in(roster.get(node)?.profile.memory_bytes as f64, bytes)))
        .fold(fits, u64::min);
    let window = wanted.min(fits).max(2 * span);
    // A mark that never rests would mean a commit with every tick.
    if window.abs_diff(old) * 8 > old { window } else { old }
}

/// A punctual reader of state stays live for as long as it is the cluster that keeps it waiting. As replay it would
/// get a quarter of a core, and share no work with the readers ahead of it, so it would never catch up.
pub fn move_live(seen: Observed, graph: &Graph, marks: &mut Watermarks) {
    let readers = seen.readers_of_state().into_iter().map(|(reader, stream)| {
        (progress(graph, stream, reader.delivered, marks.floor), reader.waiting.is_some())
    });
    let readers: Vec<_> = readers.collect();
    let (from_state, is_waiting) = readers.iter().copied().max().unwrap_or((marks.floor, false));
    // A chain that nobody reads follows the readers, and needs the chains that feed it just as a reader would.
    let reports = seen.membership.reports().values().filter(|report| report.run == seen.view().run_id());
    let chains = reports.filter_map(|report| report.hindmost_state).map(|at| at.max(marks.floor));
    let near = readers
        .iter()
        .map(|&(at, _)| at)
        .chain(chains)
        .filter(|at| at.0 + NEAR_WINDOWS * marks.window >= from_state.0);
    marks.trailing_from_state = near.fold(from_state, Position::min);
    let stays_live = is_waiting && from_state.0 + marks.window / 2 >= marks.live.0;
    marks.delivered_from_state = from_state;
    marks.live = if stays_live { from_state.min(marks.delivered) } else { marks.delivered };
}

/// Chooses where snapshots lie, while the disks have `room` for so many more positions.
///
/// A chain keeps only the carry that it is told to, and runs ahead of its readers. So the next snapshot is announced
/// before any chain gets there, and is then waited for. But if the room may be needed, or the readers have come to
/// rest, it goes as far on as they allow, although that may take a replay.
fn move_floor_with_state(
    seen: Observed,
    run: &ResolvedRun,
    marks: &mut Watermarks,
    confirmed: Position,
    room: u64,
) {
    let (graph, interval) = (&run.graph, snapshot_interval(&run.graph, room));
    let on_grid = |position: Position| Position(position.0 / interval * interval);
    let confirmations = seen.view().subscriptions.iter().map(|subscription| {
        progress(graph, graph.outputs[subscription.output].stream, subscription.confirmed, marks.floor)
    });
    let furthest = confirmations.fold(marks.floor, Position::max);
    marks.passed = confirmed.min(furthest);
    // Between rare outputs, `confirmed` runs ahead of the work. A snapshot that far on would free no input
    // until the work had got there, so the floor follows in steps.
    let step = Position(marks.floor.0 + interval.max(marks.window / 2));
    let can_wait = (seen.flow().delivery.rate() > 0.0 || seen.flow().state.rate() > 0.0)
        && (run.has_ended() || room > ROOM_TO_WAIT * (marks.window + interval));
    let due = match can_wait {
        true if marks.next_snapshot <= confirmed => marks.next_snapshot,
        true => marks.floor,
        false => on_grid(confirmed.min(furthest.max(step))),
    };
    move_snapshot(seen, marks, confirmed, due);

    let after = |position: Position| Position((position.0 + 1).next_multiple_of(interval));
    let next = match &marks.saving {
        &Some((position, _)) if position > marks.floor => position,
        _ if !can_wait => after(marks.floor),
        _ if marks.next_snapshot > marks.floor => marks.next_snapshot,
        _ => after(reach_of_last_reader(seen, graph, marks).max(marks.floor)),
    };
    // No chain will get beyond the end of the stream.
    let last = Some(on_grid(marks.ingested)).filter(|&last| run.has_ended() && last > marks.floor);
    marks.next_snapshot = if marks.saving.is_none() { next.min(last.unwrap_or(next)) } else { next };
}

/// How far the chains can have gone for the last of their readers, by the time that a commit is known.
fn reach_of_last_reader(seen: Observed, graph: &Graph, marks: &Watermarks) -> Position {
    let readers = seen.readers_of_state().into_iter();
    let last = readers.map(|(reader, stream)| progress(graph, stream, reader.delivered, marks.floor)).min();
    let asked = Position(last.unwrap_or(marks.floor).0.saturating_add(2 * marks.window));
    reach_of_state(seen).unwrap_or_default().min(asked).max(marks.passed)
}

/// State cannot run backwards, so the floor moves only to a snapshot that is whole on two hosts. A new one lies at `due`.
fn move_snapshot(seen: Observed, marks: &mut Watermarks, confirmed: Position, due: Position) {
    let roster = &seen.view().roster;
    let holders = |position| -> Vec<NodeId> {
        roster
            .alive()
            .filter(|&node| seen.report(node).is_some_and(|report| seen.has_snapshot(report, position)))
            .collect()
    };
    let is_late = |node: &NodeId| seen.flow().savers.is_late(*node);
    let have = if marks.floor.0 > 0 { holders(marks.floor) } else { Vec::new() };
    // Nodes are asked in this order, and one that has lost the snapshot would only keep the asker waiting.
    marks.snapshot.sort_by_key(|node| !have.contains(node));
    // A saver keeps what it has of a snapshot until the floor has passed that, and has room for no third one.
    let begun = marks.saving.as_ref().map(|&(position, _)| position);
    let begun = begun.filter(|&position| marks.floor < position && position <= confirmed);
    if let Some((position, nodes)) = marks.saving.take().filter(|&(position, _)| position >= marks.floor) {
        let have = holders(position);
        let is_fit = |node: &NodeId| have.contains(node) || (can_save(seen, *node) && !is_late(node));
        if position > confirmed.max(marks.floor)
            || !nodes.iter().all(|node| roster.serves(*node) && is_fit(node))
            || !roster.is_safe_on(nodes.iter().copied())
        {
            // A consumer has gone back, a saver has failed, or a second host has come. Others are chosen below.
        } else if nodes.iter().all(|node| have.contains(node)) {
            (marks.floor, marks.snapshot) = (position, nodes);
            return;
        } else {
            marks.saving = Some((position, nodes));
            return;
        }
    }
    for &node in have.iter().filter(|node| !marks.snapshot.contains(node)).collect::<Vec<_>>() {
        marks.snapshot.insert(0, node);
    }
    let is_sound =
        |node: NodeId| roster.serves(node) && (have.contains(&node) || seen.report(node).is_none());
    let sound = marks.snapshot.iter().copied().filter(|&node| is_sound(node));
    let is_safe = marks.floor.0 == 0 || roster.is_safe_on(sound);
    let position = begun.unwrap_or(due.max(marks.floor));
    if position > marks.floor || !is_safe {
        let frame = position.0 / seen.log.draft.run.as_ref().map_or(1, |run| run.graph.frame);
        let kept = have.iter().copied().filter(|&node| position == marks.floor && roster.serves(node));
        let mut runners = seen.log.draft.runners(frame);
        // An owner has up to three carries in its memory already. With a fourth it might have to let its chain go.
        runners.sort_by_key(|&node| owns_state(seen, node));
        let others = runners.into_iter().chain(roster.serving()).filter(|&node| can_save(seen, node));
        // A disk that is too full for a block may still take a snapshot, and only a snapshot can empty it.
        let mut troubled: Vec<_> =
            roster.serving().filter(|&node| !seen.is_quiet(node) && seen.report(node).is_some()).collect();
        // Nodes with failing disks take turns, when no others are left.
        let turn = seen.now.div_duration_f64(DISK_TIMEOUT) as usize % troubled.len().max(1);
        troubled.rotate_left(turn);
        let mut fit: Vec<NodeId> = kept.chain(others).collect();
        // A late saver is still chosen if no other node is on another host.
        fit.sort_by_key(is_late);
        let mut all = fit.iter().chain(&troubled).copied();
        marks.saving = all.next().and_then(|first| {
            Some((
                position,
                vec![first, all.find(|&node| node != first && roster.is_safe_on([first, node]))?],
            ))
        });
    }
}

/// The savers that have the next snapshot. One that is only being copied again says nothing of their pace.
pub fn finished_savers(seen: Observed) -> Vec<NodeId> {
    let marks = &seen.view().marks;
    let Some((position, nodes)) = marks.saving.as_ref().filter(|it| it.0 > marks.floor) else {
        return Vec::new();
    };
    let is_done =
        |&node: &NodeId| seen.report(node).is_some_and(|report| seen.has_snapshot(report, *position));
    nodes.iter().copied().filter(is_done).collect()
}

fn owns_state(seen: Observed, node: NodeId) -> bool {
    let mut plans = seen.log.draft.run.iter().flat_map(|run| run.plans.values());
    plans.any(|plan| bytes_from_state(plan).contains_key(&node))
}

fn can_save(seen: Observed, node: NodeId) -> bool {
    !seen.is_quiet(node) && seen.report(node).is_some_and(|report| report.disk_trouble.is_none())
}

/// How many more positions can surely be taken in before the floor must rise.
fn room_left(seen: Observed, run: &ResolvedRun, needs: &StorageNeeds) -> u64 {
    if seen.flow().arrivals.lull(seen.now) > LULL {
        return 0;
    }
    let frames = (seen.newest_frame(run) + 1).saturating_sub(seen.view().marks.first_frame);
    capacity(seen, needs, 0.0).saturating_sub(frames * run.graph.frame)
}

/// Whether another block has no room for safe copies, although the nodes have freed all that they were told to.
fn is_out_of_room(seen: Observed) -> bool {
    let view = seen.view();
    let is_full = |&node: &NodeId| {
        seen.report(node).is_some_and(|it| {
            it.is_full && it.run == view.run_id() && it.first_frame == view.marks.first_frame
        })
    };
    view.roster.serving().any(|node| is_full(&node))
        && !view.roster.is_safe_on(view.roster.serving().filter(|node| !is_full(node)))
}

/// Whether the input above the floor takes half of its room. The limit never falls, so it overstates that after a loss.
pub fn is_half_full(seen: Observed, run: &ResolvedRun) -> bool {
    let (marks, needs) =
        (&seen.view().marks, StorageNeeds::new(&run.graph, seen.view(), None, Unopened::SourcePerIndex));
    let fits = capacity(seen, &needs, savings(seen, run, &needs).bytes);
    let [held, admitted] = [marks.ingested, marks.limit].map(|it| it.0.saturating_sub(marks.floor.0));
    2 * held >= admitted.min(fits)
}

/// Ingress is admitted by position and not by free space, or one lagging source would find the disks full.
fn move_limit(seen: Observed, run: &ResolvedRun, needs: &StorageNeeds, marks: &mut Watermarks) {
    let (graph, view, saved) = (&run.graph, seen.view(), savings(seen, run, needs));
    let window = |saved_bytes| capacity(seen, needs, saved_bytes);
    let fits = window(saved.bytes);

    let wanted_from = seen.flow().trail.kept_from(view.run.as_ref().map_or(Duration::ZERO, |run| run.keep));
    // Input that is only kept for its own sake gives way to what the floor needs.
    let least_limit = run.least_limit(marks.floor);
    let fits_from = marks.ingested.0.saturating_sub(fits / 2).max(least_limit.saturating_sub(fits));
    let (kept_from, needed_from) =
        (wanted_from.max(fits_from) / graph.frame, first_frame_needed(graph, marks.floor));
    // Further copies of later frames can take the room that those sums leave.
    if marks.first_frame < needed_from
        && marks.ingested.0 < least_limit
        && !run.has_ended()
        && is_out_of_room(seen)
    {
        marks.first_frame += (needed_from - marks.first_frame).div_ceil(KEPT_INPUT_PARTS);
    }
    marks.first_frame = marks.first_frame.max(needed_from.min(kept_from));

    // What packing had saved goes with the input that is freed, so it counts from where the reports begin.
    let room = (saved.from_frame * graph.frame + fits).max(marks.first_frame * graph.frame + window(0.0));
    marks.limit = marks.limit.max(Position(room.max(least_limit)));
}

fn move_horizon(seen: Observed, run: &ResolvedRun, marks: &mut Watermarks) {
    let Some(lead) = seen.view().run.as_ref().and_then(|run| run.lead) else { return };
    // What a guest makes of its initial tokens lies just after its start, which may be the very end of the input.
    let ahead = seen.flow().trail.ahead(lead).max(u64::from(run.has_ended()));
    let front = run.graph.front(Position(marks.ingested.0 + ahead), &run.bounds.ends);
    marks.horizon = marks.horizon.max(run.graph.tables_needed(&front));
}

/// How far the foremost reader has got, if there is a reader.
pub fn furthest_delivered(seen: Observed, graph: &Graph, floor: Position) -> Option<Position> {
    // The gauge never falls, so a start that was only asked for would hide the backlog for good.
    let delivered = seen
        .consumers()
        .filter(|(consumer, _)| !seen.starts_beyond_state(consumer))
        .map(|(consumer, stream)| progress(graph, stream, consumer.delivered, floor));
    delivered.max()
}

/// How far the quickest shard with state says that it has got.
pub fn furthest_state(seen: Observed, run: &ResolvedRun) -> Position {
    let reports = seen.membership.reports().values().filter(|report| report.run == Some(run.id));
    reports.map(|report| report.state_reached).max().unwrap_or_default()
}

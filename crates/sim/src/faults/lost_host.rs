//! Takes each host away in thought: while two hosts are in service, nothing that is relied on may be on one alone.
//!
//! It goes by the disks and by the nodes' states, and never by what the view says of the rule of two hosts.

use std::collections::{BTreeMap, BTreeSet};

use retune_graph::Position;
use retune_protocol::block::Key;
use retune_protocol::frames::input_shape;
use retune_protocol::view::{RunId, State, View};

use super::machine_of_node;
use crate::observer::Promise;
use crate::world::World;

#[derive(Default)]
pub(crate) struct HostCheck {
    /// The hosts that have been alone in service during a run. They are not judged for the rest of it.
    excused: BTreeSet<(RunId, String)>,
    /// The nodes that have ever synced each chunk of a table or a snapshot.
    synced: BTreeMap<(RunId, Key), BTreeSet<usize>>,
    /// The frame after the last of which any node has synced input.
    unsent_from: BTreeMap<RunId, u64>,
    /// The limit of ingress in the last commit.
    limit: Position,
}

impl HostCheck {
    pub fn synced(&mut self, node: usize, run: RunId, key: Key) {
        if let Key::Input { frame, .. } = key {
            let unsent_from = self.unsent_from.entry(run).or_default();
            *unsent_from = frame.saturating_add(1).max(*unsent_from);
        } else {
            self.synced.entry((run, key)).or_default().insert(node);
        }
    }

    fn holders(&self, run: RunId, is_it: impl Fn(Key) -> bool) -> BTreeSet<usize> {
        let found = self.synced.iter().filter(|&(&(of, key), _)| of == run && is_it(key));
        found.flat_map(|(_, nodes)| nodes).copied().collect()
    }
}

fn only_host(view: &View) -> Option<&String> {
    let mut hosts = view.roster.serving().map(|node| &view.roster[node].profile.host);
    hosts.next().filter(|&first| hosts.all(|host| host == first))
}

/// Checks one thing that `run` relies on, and that only `holders` have.
pub(crate) fn check_hosts(world: &mut World, run: RunId, holders: &BTreeSet<usize>, what: &str) {
    let machines = Vec::from_iter(holders.iter().map(|&node| machine_of_node(world, node)));
    let Some(first) = machines.first().filter(|&first| machines.iter().all(|it| it == first)) else { return };
    let (mischief, host) = (&world.mischief, (run, format!("host{first}")));
    let is_promised =
        mischief.moved.is_empty() && mischief.rolled_back.is_none() && !world.scenario.is_garbled;
    if is_promised && !mischief.hosts.excused.contains(&host) {
        world.observer.violate(Promise::TwoCopies, format!("{what} would be lost with {}", host.1));
    }
}

/// Checks the tables in force and the snapshot at the floor, as of the commit that has just been made.
pub(crate) fn check_hosts_of_commit(world: &mut World) {
    let (view, check) = (&world.control.records.view, &mut world.mischief.hosts);
    let Some(run) = view.run_id() else { return };
    let is_leaving = view.roster.0.iter().any(|it| it.state == State::Draining && it.was_drained);
    world.tally.commits_with_small_hosts += u64::from(is_leaving);
    check.excused.extend(only_host(view).map(|host| (run, host.clone())));
    let in_force =
        view.tables.iter().filter(|it| it.from.is_some() && !it.expired && !view.plans.log.is_empty());
    let tables = in_force.map(|it| check.synced.get(&(run, Key::Table { hash: it.hash, chunk: 0 })));
    let tables = Vec::from_iter(tables.flatten().cloned());
    let is_snapshot =
        |key| matches!(key, Key::Snapshot { chunk, .. } if key == view.snapshot_key(view.marks.floor, chunk));
    if !view.marks.snapshot.is_empty() && !view.losses.restarts_at(view.marks.floor) {
        let holders = check.holders(run, is_snapshot);
        check_hosts(world, run, &holders, "the snapshot at the floor");
    }
    tables.iter().for_each(|holders| check_hosts(world, run, holders, "a table in force"));
    check_limit(world);
}

/// The limit of ingress may rise only so far that a copy of what is still to come fits outside the largest host.
/// A cluster that has changed is not judged, since it must let in what the program needs at once, whatever its room.
fn check_limit(world: &mut World) {
    let (view, check) = (&world.control.records.view, &mut world.mischief.hosts);
    let has_risen = std::mem::replace(&mut check.limit, view.marks.limit) < view.marks.limit;
    let is_as_built = [view.roster.serving().count(), view.roster.0.len()] == [world.scenario.nodes; 2]
        && world.disks.len() == world.scenario.nodes
        && world.mischief.moved.is_empty()
        && !world.scenario.is_garbled;
    let record = world.observer.runs.iter().find(|record| Some(record.id) == view.run_id());
    let Some(record) = record.filter(|_| has_risen && is_as_built) else { return };
    if check.excused.iter().any(|(run, _)| *run == record.id) {
        return;
    }
    let mut rooms = BTreeMap::<&str, u128>::new();
    for (_, member) in view.roster.iter() {
        *rooms.entry(&member.profile.host).or_default() += u128::from(member.profile.disk_bytes);
    }
    let room = rooms.values().sum::<u128>() - rooms.values().max().unwrap_or(&0);
    let graph = &record.graph;
    let unsent = Position(check.unsent_from.get(&record.id).map_or(0, |frame| frame * graph.frame));
    let bytes_of = |input: usize| {
        let tokens =
            graph.input_before(input, view.marks.limit).saturating_sub(graph.input_before(input, unsent));
        // A rare token may come early in its period.
        u128::from(tokens.saturating_sub(1)) * input_shape(graph, input).bytes() as u128
    };
    let admitted: u128 = (0..graph.inputs.len()).map(bytes_of).sum();
    if admitted > room {
        let what = format!("the limit admits {admitted} more bytes, but the smaller hosts have only {room}");
        world.observer.violate(Promise::TwoCopies, what);
    }
}

/// Checks all input that is still needed, without the copies of a node whose drain has just returned.
pub(super) fn check_hosts_without(world: &mut World, drained: usize) {
    let view = &world.control.records.view;
    let kept = world.disks[drained].image.blocks.keys().copied().filter(|label| {
        view.run_id() == Some(label.run)
            && matches!(label.key, Key::Input { frame, .. } if frame >= view.marks.first_frame)
    });
    for label in Vec::from_iter(kept) {
        let mut holders = world.observer.holders_if_needed(label);
        holders.remove(&drained);
        check_hosts(world, label.run, &holders, "after a drain, acknowledged input");
    }
}

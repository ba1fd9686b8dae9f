//! Decides when a node may leave: a live one by `retune drain`, and a dead one by `retune forget`.

use std::collections::BTreeSet;
use std::time::Duration;

use retune_compiler::NodeId;

use super::Membership;
use super::doubts::{is_all_input_freed, is_repaired, is_second_round};
use crate::controller::deadlines::{Cause, Wait};
use crate::controller::ingest::disks::{are_disks_filled_or, check_room_without};
use crate::controller::observed::Observed;
use crate::model::view::{PlanEntry, Standing, State};
use crate::wire::report::NodeReport;
use crate::wire::request::{NodeSelection, RequestError};
use crate::{Time, ViewVersion};

/// How long `forget` waits for a lost node's blocks to be copied again.
const FORGET_TIMEOUT: Duration = Duration::from_secs(8);
/// A drain is undone once the disks that are left have been full for this long. Third copies are freed sooner.
const FULL_DISKS_TIMEOUT: Duration = Duration::from_secs(8);

/// The next step in draining some nodes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DrainStep {
    Begin,
    /// One still has work, or blocks that are not yet safe without it.
    Wait,
    /// They have handed everything over. A new version of the roster makes every node confirm that.
    AskAgain,
    Finish,
    AlreadyDone,
}

impl Membership {
    /// Records a step that is being taken in this `version` of the view.
    pub fn note_drain(&mut self, now: Time, version: ViewVersion, step: DrainStep) {
        match step {
            DrainStep::Begin => self.drain_began = now,
            DrainStep::AskAgain => self.handed_over = version,
            DrainStep::Wait | DrainStep::Finish | DrainStep::AlreadyDone => {}
        }
    }

    /// The nodes whose drain is to be undone for want of room. The backlog fitted when it began, but may have grown.
    pub fn drains_without_room(&mut self, now: Time, blocked: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        self.drains_blocked = (!blocked.is_empty()).then(|| self.drains_blocked.unwrap_or(now));
        let is_due = self.drains_blocked.is_some_and(|since| now >= since + FULL_DISKS_TIMEOUT);
        if is_due { blocked } else { BTreeSet::new() }
    }
}

/// The draining nodes, if blocks have yet to be copied and the other disks are full or have failed.
pub fn blocked_drains(seen: Observed) -> BTreeSet<NodeId> {
    let roster = &seen.view().roster;
    let draining = BTreeSet::from_iter(roster.alive().filter(|&node| roster[node].is_draining_on_request()));
    let has_failed = |node| seen.membership.has_failed_disk(node);
    let is_blocked = !draining.is_empty()
        && !is_repaired(seen, roster.changed)
        && seen.log.draft.run.as_ref().is_some_and(|run| are_disks_filled_or(seen, run, has_failed));
    if is_blocked { draining } else { BTreeSet::new() }
}

/// The nodes of a selection, or why it is mistaken.
pub fn selected_nodes(seen: Observed, selection: &NodeSelection) -> Result<BTreeSet<NodeId>, RequestError> {
    let mut nodes: BTreeSet<_> =
        selection.nodes.iter().map(|name| seen.node_named(name)).collect::<Result<_, _>>()?;
    for host in &selection.hosts {
        let members = seen.view().roster.iter().filter(|(_, it)| it.standing == Standing::Member);
        let on_it = Vec::from_iter(members.filter(|(_, it)| it.profile.host == *host).map(|(node, _)| node));
        if on_it.is_empty() {
            return Err(
                format!("no node has the host `{host}`; `retune status --json` lists each node's").into()
            );
        }
        nodes.extend(on_it);
    }
    if nodes.is_empty() { Err("name a node or a host".into()) } else { Ok(nodes) }
}

/// The nodes that a drain is to empty. Those of a host that are down need no drain, unless all of them are.
pub fn nodes_to_drain(seen: Observed, selection: &NodeSelection) -> Result<BTreeSet<NodeId>, RequestError> {
    let (roster, mut nodes) = (&seen.view().roster, selected_nodes(seen, selection)?);
    if nodes.iter().any(|&node| roster.is_alive(node)) {
        nodes.retain(|&node| roster.is_alive(node) || selection.nodes.contains(&roster[node].profile.name));
    }
    Ok(nodes)
}

/// What the drain of these nodes is to do now, or why it is refused. They take each step together, so that it needs
/// one switch, and no block is copied from one of them to another.
pub fn next_drain_step(seen: Observed, nodes: &BTreeSet<NodeId>) -> Result<DrainStep, RequestError> {
    let view = seen.view();
    let those =
        |state| Vec::from_iter(nodes.iter().copied().filter(|&node| view.roster[node].state == state));
    let [down, up, draining] = [State::Down, State::Up, State::Draining].map(those);
    if let Some(&node) = down.first() {
        return Err(
            format!("{} is down; its copies are being restored without it", view.roster.name(node)).into()
        );
    }
    match up[..] {
        [] => {}
        _ if view.roster.serving().count() >= up.len() + 2 => {
            check_room_without(seen, nodes).map_err(|why| format!("without {} {why}", seen.names(up)))?;
            return Ok(DrainStep::Begin);
        }
        [node] => {
            let name = view.roster.name(node);
            return Err(format!(
                "{name} is one of the last two nodes, and input needs two; add a node first"
            )
            .into());
        }
        _ => {
            let names = seen.names(up);
            return Err(format!(
                "input needs two nodes, and fewer would be left without {names}; add nodes first"
            )
            .into());
        }
    }
    if draining.is_empty() {
        return Ok(DrainStep::AlreadyDone);
    }
    let is_needed =
        draining.iter().any(|&node| has_work(seen, node)) || scarce(seen, view.roster.serving()) > 0;
    if is_needed || !is_repaired(seen, view.roster.changed) {
        return Ok(DrainStep::Wait);
    }
    // Every block is now on a node in service. But one that got it as a copy may have reported before
    // that, so all are asked once more, under a new roster, whether their blocks are on two such nodes.
    let is_confirmed = is_second_round(view, seen.membership.handed_over);
    Ok(if is_confirmed { DrainStep::Finish } else { DrainStep::AskAgain })
}

/// What the drain of these nodes waits for. It may take as long as readers leave the old plans, or blocks come and go:
/// the blocks are then copied or freed in the end, or else the disks fill and the drain is undone.
pub fn wait_of_drain(seen: Observed, nodes: &BTreeSet<NodeId>) -> Wait {
    let view = seen.view();
    if nodes.iter().any(|&node| has_work(seen, node)) {
        let cut = view.plans.log.last().map_or(0, |entry| entry.cut.0);
        let readers = seen.consumers().map(|(reader, stream)| {
            cut.saturating_sub(seen.running().graph.position_of(stream, reader.delivered).0)
        });
        return Cause::Handover.with_progress(readers.fold(0, u64::wrapping_add));
    }
    // A node that reads its blocks again after damage shows its progress only by its single copies.
    let reports = view.roster.alive().filter_map(|node| seen.report(node));
    let blocks = reports.map(|report| report.blocks.wrapping_sub(report.single_copies));
    let has_blocks_to_copy = !is_repaired(seen, view.roster.changed);
    Cause::Copies.with_progress(blocks.filter(|_| has_blocks_to_copy).fold(0, u64::wrapping_add))
}

fn has_work(seen: Observed, node: NodeId) -> bool {
    let view = seen.view();
    // An older plan gives it work for as long as some consumer reads from before the cut. Those that were
    // made without it do not, or switches beside a reader that trails would put the drain off for ever.
    let counts_on_it = |old: &PlanEntry| {
        let teams = old.plan.pieces.iter().flat_map(|piece| piece.crew.teams());
        old.since <= view.roster[node].changed
            || teams.flat_map(|team| &team.shards).any(|shard| shard.nodes.contains(&node))
    };
    view.plans.basis.contains(&node)
        || (view.plans.log.iter().rev().skip(1).any(counts_on_it) && seen.flow().is_live(seen.now))
        || seen.report(node).is_some_and(|report| report.usage.queue > 0)
}

/// Refuses a `forget` that is mistaken, or that may cost input which the operator has not given up.
pub fn check_forget(seen: Observed, node: NodeId, accept_loss: bool) -> Result<(), RequestError> {
    let roster = &seen.view().roster;
    let (name, member) = (roster.name(node), &roster[node]);
    if roster.is_alive(node) {
        return Err(format!("{name} is not down; to take it out of service, drain it").into());
    }
    let is_given_up = accept_loss || member.standing != Standing::Member || seen.view().is_passed_over(node);
    if is_given_up { Ok(()) } else { check_dispensable(seen, node) }
}

/// Whether a `forget` that came at that time should wait, since only this node or its host is lost and repair is under way.
pub fn may_wait_for_repair(seen: Observed, node: NodeId, arrived: Time) -> bool {
    let roster = &seen.view().roster;
    roster[node].is_awaited()
        && seen.view().can_spare(roster.in_doubt())
        && seen.now < arrived + FORGET_TIMEOUT
}

/// An operator may scrap the disk of a node that is forgotten, so it takes the others' word that they have all
/// its blocks twice. That no second loss is known is not enough: it may not have been noticed yet.
fn check_dispensable(seen: Observed, node: NodeId) -> Result<(), RequestError> {
    let roster = &seen.view().roster;
    let (what, why) = if roster[node].is_awaited() && !is_all_input_freed(seen) {
        let is_unreadable = |&it: &NodeId| seen.report(it).is_some_and(|it| it.unreadable_copies > 0);
        let why = if let Some(other) = roster.in_doubt().find(|&other| !seen.view().can_spare([node, other]))
        {
            format!("{} also went down or restarted", roster.name(other))
        } else if let Some(other) = roster.alive().find(|&other| seen.is_quiet(other)) {
            format!("{} is silent too", roster.name(other))
        } else if let Some(other) = roster.alive().find(is_unreadable) {
            format!("{} has copies that cannot be read", roster.name(other))
        } else {
            "its blocks are still being copied again".into()
        };
        ("acknowledged input", why)
    } else if lacks_table_or_snapshot(seen) {
        ("a table or a snapshot", "no other node reports one".into())
    } else {
        return Ok(());
    };
    Err(format!(
        "{} may have the last copy of {what}, since {why}; bring it back with its disk, or give that up \
             with --accept-loss",
        roster.name(node)
    )
    .into())
}

/// How many of the tables in force, and of the snapshot at the floor, are not safe on `nodes` alone.
pub fn scarce(seen: Observed, nodes: impl Iterator<Item = NodeId> + Clone) -> u64 {
    count_tables_and_snapshot(seen, |has| {
        !seen.view().roster.is_safe_on(nodes.clone().filter(|&node| seen.report(node).is_some_and(has)))
    })
}

/// Whether a table in force, or the snapshot at the floor, is not known to be on any node that answers.
fn lacks_table_or_snapshot(seen: Observed) -> bool {
    let heard = seen.view().roster.alive().filter(|&node| !seen.is_quiet(node));
    let reports = heard.filter_map(|node| seen.report(node));
    // Before the first plan, the tables are still on their way to the nodes.
    !seen.view().plans.log.is_empty() && count_tables_and_snapshot(seen, |has| !reports.clone().any(has)) > 0
}

/// For each table in force, and the snapshot at the floor, `counts` is given a test of whether a node has it.
fn count_tables_and_snapshot(seen: Observed, counts: impl Fn(&dyn Fn(&NodeReport) -> bool) -> bool) -> u64 {
    let view = seen.view();
    let in_force = view.tables.iter().filter(|entry| entry.from.is_some() && !entry.expired);
    let tables = in_force.filter(|entry| counts(&|report| report.tables.contains(&entry.hash))).count();
    let snapshot =
        !view.marks.snapshot.is_empty() && counts(&|report| seen.has_snapshot(report, view.marks.floor));
    tables as u64 + u64::from(snapshot)
}

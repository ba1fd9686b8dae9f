//! Keeps the workshop's kernels in step with the plans and tables in force. This is a switch's first step.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{Circuit, Compiled, Machine, Machines, NodeId, budget, predict};
use retune_graph::{Fault, Slice, TableId};

use super::tables::Tables;
use crate::agent::Agent;
use crate::machine::ms;
use crate::model::block::Hash;
use crate::model::kernels::kernels_on;
use crate::model::view::{RunId, View};
use crate::node::{Effect, TableIndex};
use crate::{Epoch, Time};

/// Building reads tables from disk. Where many nodes share a host, all at once would hold up the writing of input.
const TURN: Duration = ms(2);

#[derive(Default)]
pub(super) struct Kernels {
    /// The epoch that was last proposed, and when it is our turn to build for it.
    turn: (Epoch, Time),
    building: Option<Order>,
    built: Order,
    /// The plans that are being built, by epoch.
    plans: Vec<(Epoch, Arc<Compiled>)>,
    /// The epochs whose kernels could not be built, and are not tried again.
    failures: BTreeMap<(Option<RunId>, Epoch), Fault>,
    /// The epochs whose kernels have been built at least once.
    successes: BTreeSet<(Option<RunId>, Epoch)>,
    /// The epochs whose plans were too large for us, so that their kernels were left out.
    left_out: Vec<Epoch>,
    /// Whether we have the memory for each plan that the controller has not found to fit us.
    fits: BTreeMap<(Option<RunId>, Epoch), bool>,
    /// What the built kernels and the workers' buffers take.
    pub resident_bytes: usize,
    /// The part of that which is the shards' tables and tiles, and not the program itself.
    pub shard_bytes: usize,
    /// While a new kernel is built, some of its tables lie in memory beside it.
    pub passing_bytes: usize,
}

#[derive(Clone, Default, PartialEq)]
struct Order {
    run: Option<RunId>,
    epochs: Vec<Epoch>,
    tables: Arc<TableIndex>,
}

impl Kernels {
    pub fn epoch(&self, run: Option<RunId>) -> Epoch {
        self.built.epochs.last().copied().filter(|_| self.built.run == run).unwrap_or(Epoch(0))
    }

    pub fn tables(&self) -> Vec<Hash> {
        self.built.tables.chunks.keys().copied().collect()
    }

    pub fn finished(&mut self, is_built: bool) {
        self.passing_bytes = 0;
        self.plans.clear();
        self.built = self.building.take().filter(|_| is_built).unwrap_or_default();
        self.successes.extend(self.built.epochs.iter().map(|&epoch| (self.built.run, epoch)));
    }

    /// The plans whose tasks must wait. One that stops the world was committed unprepared, and a panic in building its
    /// kernels is contained only while they are prepared. That cannot be done while a table is missing.
    pub fn untried(&self, view: &View, tables: &Tables) -> Vec<Epoch> {
        let held = view.plans.log.iter().filter(|entry| entry.held).map(|entry| (view.run_id(), entry.epoch));
        let must_wait = |key: &_| {
            self.failures.contains_key(key)
                || (!self.successes.contains(key) && tables.missing_from.is_none())
        };
        held.filter(must_wait).map(|(_, epoch)| epoch).collect()
    }

    /// The plans that we have too little memory for. Their tasks reach us only if no other node is left, and then wait.
    pub fn too_large(&mut self, agent: &Agent) -> Vec<Epoch> {
        let (view, Some(me), Some(run)) = (agent.view(), agent.me, &agent.resolved.run) else {
            return Vec::new();
        };
        let too_large = run.plans.iter().filter(|&(&epoch, plan)| {
            let check = || fits(plan, me, view.roster[me].profile.memory_bytes);
            view.may_be_too_small(me, epoch)
                && !*self.fits.entry((view.run_id(), epoch)).or_insert_with(check)
        });
        too_large.map(|(&epoch, _)| epoch).collect()
    }

    /// What was being built is ordered again without this plan.
    pub fn failed(&mut self, plan: &Arc<Compiled>, piece: usize, why: String) {
        let run = self.building.as_ref().and_then(|order| order.run);
        let last = plan.plan.pieces[piece].stages.last().expect("a piece has stages");
        let fault = Fault { stage: plan.graph[*last].name.clone(), ..Fault::new(0, why) };
        let epochs = self.plans.iter().filter(|(_, it)| Arc::ptr_eq(it, plan));
        self.failures.extend(epochs.map(|&(epoch, _)| ((run, epoch), fault.clone())));
        self.finished(false);
    }

    pub fn unbuildable(&self, run: Option<RunId>) -> Option<(Epoch, Fault)> {
        let (&(_, epoch), fault) =
            self.failures.range((run, Epoch(0))..=(run, Epoch(u64::MAX))).next_back()?;
        Some((epoch, fault.clone()))
    }

    pub fn prepare(&mut self, agent: &Agent, tables: &Tables) -> Option<Effect> {
        let (view, me) = (agent.view(), agent.me?);
        let entries = view.plans.log.iter().enumerate().filter(|&(index, entry)| index == 0 || !entry.held);
        if let Some(proposed) = view.plans.proposed.as_ref().filter(|proposed| proposed.epoch != self.turn.0)
        {
            let ahead = if needs_building(agent, me, proposed.epoch) { ahead_on_host(agent, me) } else { 0 };
            self.turn = (proposed.epoch, agent.now + TURN * ahead);
        }
        let proposed = view
            .plans
            .proposed
            .iter()
            .filter(|it| agent.now >= self.turn.1 && is_at_hand(agent, it.epoch, &tables.index));
        let entries = entries.map(|(_, entry)| entry).chain(proposed);
        let is_listed = |epoch| view.plans.log.iter().chain(&view.plans.proposed).any(|it| it.epoch == epoch);
        self.failures.retain(|&(run, epoch), _| run == view.run_id() && is_listed(epoch));
        self.successes.retain(|&(run, epoch)| run == view.run_id() && is_listed(epoch));
        self.fits.retain(|&(run, epoch), _| run == view.run_id() && is_listed(epoch));
        let can_build = |&epoch: &Epoch| {
            tables.missing_from.is_none() && !self.failures.contains_key(&(view.run_id(), epoch))
        };
        let epochs = entries.map(|entry| entry.epoch).filter(can_build).collect();
        let order = Order { run: view.run_id(), epochs, tables: tables.index.clone() };
        let is_in_use = view.plans.basis.binary_search(&me).is_ok()
            && !view.plans.log.last().is_some_and(|newest| view.is_spared(me, newest.epoch));
        let too_large = self.too_large(agent);
        let is_counted_on =
            |epoch: &Epoch| is_in_use && !view.is_spared(me, *epoch) && !too_large.contains(epoch);
        // Kernels are not thrown away just because one table is being fetched.
        if self.building.is_some()
            || (order == self.built && !self.left_out.iter().any(is_counted_on))
            || (tables.missing_from.is_some() && order.run == self.built.run)
        {
            return None;
        }
        let plan = |&epoch: &Epoch| Some((epoch, agent.resolved.run.as_ref()?.plans.get(&epoch)?.clone()));
        self.plans = order.epochs.iter().filter_map(plan).collect();
        // The controller gives no work to a node that is too small for it. Nor does that node build what it cannot hold.
        let room = budget(view.roster[me].profile.memory_bytes);
        let left_out =
            self.plans.extract_if(.., |(epoch, plan)| !is_counted_on(epoch) && kernel_bytes(plan, me) > room);
        self.left_out = left_out.map(|(epoch, _)| epoch).collect();
        let shards: Vec<_> = self
            .plans
            .iter()
            .flat_map(|(_, plan)| {
                plan.shards_on(me).into_iter().map(|(piece, slice)| (plan.clone(), piece, slice))
            })
            .collect();
        let mut distinct: Vec<_> = Vec::new();
        let program_bytes = self.plans.iter().map(|(_, plan)| plan.program_bytes()).max().unwrap_or(0);
        let resident_before = std::mem::replace(&mut self.resident_bytes, program_bytes);
        for (plan, piece, slice) in &shards {
            let kernel = (&plan.plan.pieces[*piece].stages, slice);
            if !distinct.contains(&kernel) {
                distinct.push(kernel);
                self.resident_bytes += plan.resident_bytes(*piece, slice)
                    + later_versions_bytes(plan, *piece, slice, &order.tables);
            }
        }
        self.shard_bytes = self.resident_bytes - program_bytes;
        if self.resident_bytes > resident_before || order.tables != self.built.tables {
            let passing = shards.iter().map(|(plan, piece, slice)| plan.passing_bytes(*piece, slice));
            self.passing_bytes = passing.max().unwrap_or(0);
        }
        let effect = Effect::Prepare { run: order.run, shards: shards.clone(), tables: order.tables.clone() };
        self.building = Some(order);
        Some(effect)
    }
}

/// Whether a node has the memory for its own shards of a plan, and for any that it might be asked to stand in for.
fn fits(plan: &Compiled, node: NodeId, memory_bytes: u64) -> bool {
    let machines = Machines::new(vec![Machine { memory_bytes, ..Machine::usual(node) }]);
    let can_stand_in = plan.plan.pieces.iter().enumerate().all(|(index, piece)| {
        let shard = piece.crew.teams().first().and_then(|team| team.shards.first());
        shard.is_none_or(|shard| plan.resident_bytes(index, &shard.slice) as u64 <= budget(memory_bytes))
    });
    can_stand_in && predict(plan, &machines).check_memory(&machines).is_ok()
}

fn kernel_bytes(plan: &Compiled, node: NodeId) -> u64 {
    let shards =
        plan.shards_on(node).into_iter().map(|(piece, slice)| plan.resident_bytes(piece, &slice) as u64);
    shards.fold(plan.program_bytes() as u64, u64::saturating_add)
}

/// Whether we have a plan's graph, and a version of every table that it uses. A guest's may still be on their way.
fn is_at_hand(agent: &Agent, epoch: Epoch, tables: &TableIndex) -> bool {
    let Some(plan) = agent.resolved.run.as_ref().and_then(|run| run.plans.get(&epoch)) else { return false };
    let mut used = plan.graph.stages.iter().flat_map(|stage| &stage.tables);
    used.all(|table| !tables.versions(*table).is_empty())
}

/// Whether a plan gives us a kernel that no plan in force does.
fn needs_building(agent: &Agent, me: NodeId, epoch: Epoch) -> bool {
    let kernels = |epoch: Epoch| {
        let plan = agent.resolved.run.as_ref().and_then(|run| run.plans.get(&epoch));
        plan.into_iter().flat_map(move |plan| kernels_on(plan, me).map(|(_, kernel)| kernel))
    };
    let in_force: Vec<_> = agent.view().plans.log.iter().flat_map(|entry| kernels(entry.epoch)).collect();
    kernels(epoch).any(|kernel| !in_force.contains(&kernel))
}

/// How many nodes of our host come before us, if it has a crowd of them.
fn ahead_on_host(agent: &Agent, me: NodeId) -> u32 {
    let roster = &agent.view().roster;
    let host = |node| roster.get(node).map(|member| &member.profile.host);
    let crowd = || roster.serving().filter(|&node| host(node) == host(me));
    Circuit::of(crowd().count()).map_or(0, |_| crowd().filter(|&node| node < me).count() as u32)
}

/// A shard holds its slice of every version that is still needed, and a plan reckons with only one.
fn later_versions_bytes(plan: &Compiled, piece: usize, slice: &Slice, tables: &TableIndex) -> usize {
    let used = plan.plan.pieces[piece].stages.iter().flat_map(|&stage| &plan.graph[stage].tables);
    let later = |table: TableId| tables.versions(table).len().saturating_sub(1);
    used.map(|&table| later(table) * plan.graph[table].shape.sliced(slice).bytes()).sum()
}

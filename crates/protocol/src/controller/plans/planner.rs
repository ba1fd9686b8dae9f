//! Makes plans, and judges whether the stream can go on through a switch to them.
//!
//! Either can take seconds on a large graph or cluster. So a [`Planner`] owns a copy of what the controller knew at one
//! moment, and works in a background job.

use std::collections::BTreeMap;
use std::sync::Arc;

use retune_compiler::{
    Bounds, Choices, Compiled, Crew, Layout, Machines, NodeId, Piece, Plan, PlanError, Proposal, Search,
    TaskId, best_where, budget, bytes_text,
};
use retune_graph::{Graph, Position, StageId};

use super::refusals::{MIN_SHARE_OF_PRESENT, Traffic};
use super::switch::Overlap;
use crate::Epoch;
use crate::controller::ingest::disks::check_disks;
use crate::model::frames::span_to_hold;
use crate::model::kernels::kernels_on;
use crate::model::resolved_view::ResolvedRun;
use crate::model::view::View;
use crate::wire::bounds::check_plan;
use crate::wire::request::{RequestError, Switch, Target};

/// A smaller gain than this is not worth a switch.
const NEEDLESS: f64 = 1.02;
/// A switch to no plan in particular moves at least this share of the work.
const MIN_MOVED_SHARE: f64 = 0.25;

/// Runs those of these stages that it can for a moment, and gives each one's time over the time that it claims.
pub type Stopwatch = fn(&Graph, &[StageId]) -> BTreeMap<StageId, f64>;

#[derive(Clone)]
pub(in crate::controller) struct Planner {
    pub view: View,
    pub run: ResolvedRun,
    pub traffic: Traffic,
    /// The nodes to plan for, in order.
    pub nodes: Vec<NodeId>,
    /// Those nodes as measured, unless the tuner is paused: then timing only leaves out those that crawl.
    pub machines: Machines,
    /// Unlike a choice of plan, a refusal goes by what has been measured even while the tuner is paused.
    pub measured: Machines,
    /// The same for the nodes of the present plan, once any work has been timed.
    pub measured_basis: Option<Machines>,
    pub stopwatch: Option<Stopwatch>,
    /// Whether nodes have come since the present plan was made, and all of them are named as slow.
    pub are_newcomers_slow: bool,
}

/// A plan that has passed every check. [`Planner::approve`] makes it, and nothing else can be proposed.
pub(in crate::controller) struct Approved {
    pub plan: Arc<Compiled>,
    pub nodes: Vec<NodeId>,
    /// Whether it must wait for the old plan to finish.
    pub held: bool,
    pub reason: String,
}

/// Why a switch cannot be made.
pub(in crate::controller) struct Refusal {
    pub why: RequestError,
    /// Whether it may become possible by itself.
    pub is_temporary: bool,
}

/// The answer to nodes that have gone or come.
pub(in crate::controller) struct Replanned {
    pub nodes: Vec<NodeId>,
    pub reason: String,
    pub outcome: Replan,
}

pub(in crate::controller) enum Replan {
    /// The present plan suits the nodes as they are now.
    Keep,
    /// Another plan is needed only if the missing nodes stay away.
    Wait,
    Switch(Approved),
    Obstructed(Refusal),
    NothingFits(RequestError),
}

impl<E: Into<RequestError>> From<E> for Refusal {
    fn from(why: E) -> Refusal {
        Refusal { why: why.into(), is_temporary: false }
    }
}

/// The share of the work that is split in another way under `new`, or done by other nodes. New shares for the same
/// teams, or other spans and tiles, move nothing.
fn moved_share(old: &Plan, new: &Proposal) -> f64 {
    let owners = |piece: &Piece| -> Vec<_> {
        let shards = piece.crew.teams().iter().flat_map(|team| &team.shards);
        shards.map(|shard| (shard.slice.clone(), shard.nodes.first().copied())).collect()
    };
    let has_moved = |piece: &Piece| {
        let after = owners(piece);
        let mut before =
            old.pieces.iter().filter(|it| it.stages.iter().any(|stage| piece.stages.contains(stage)));
        before.any(|before| {
            let before = owners(before);
            before.is_empty() != after.is_empty() || after.iter().any(|owner| !before.contains(owner))
        })
    };
    let seconds = || new.plan().pieces.iter().zip(&new.prediction.piece_seconds);
    let moved: f64 = seconds().filter(|(piece, _)| has_moved(piece)).map(|(_, seconds)| seconds).sum();
    moved / seconds().map(|(_, seconds)| seconds).sum::<f64>()
}

/// For each shard with state, its node and the size of its carry near `position`.
fn carry_bytes(plan: &Compiled, position: Position) -> impl Iterator<Item = (NodeId, u64)> {
    let pieces = plan.plan.pieces.iter().enumerate().filter(|&(piece, _)| plan.is_sequential(piece));
    let tasks = pieces.flat_map(move |(piece, Piece { span, .. })| {
        let unit = position.0 / span;
        (0..plan.shard_count(piece, unit)).map(move |shard| TaskId { piece, unit, shard })
    });
    let bounds = Bounds { floor: Position(0), ends: plan.graph.open_ends() };
    tasks.filter_map(move |task| {
        let bytes =
            plan.task(task, &bounds)?.carry_out.iter().map(|name| plan.graph.bytes(name) as u64).sum();
        Some((*plan.nodes(task)?.first()?, bytes))
    })
}

/// Refuses a plan that is too large for the view.
fn storable(proposal: Result<Proposal, PlanError>) -> Result<Proposal, RequestError> {
    let proposal = proposal.map_err(|PlanError(why)| why)?;
    check_plan(proposal.plan())?;
    Ok(proposal)
}

impl Planner {
    /// Fails with why the plan cannot be switched to now. A `Proposal` is already known to fit in memory by itself.
    pub fn approve(
        &self,
        proposal: Proposal,
        overlap: Overlap,
        mut reason: String,
    ) -> Result<Approved, RequestError> {
        check_plan(proposal.plan())?;
        let held = match overlap {
            Overlap::Required => self.obstacle(&proposal).map_or(Ok(false), Err)?,
            Overlap::IfItFits => self.crowded_node(&proposal).is_some(),
            Overlap::Never => true,
        };
        if held && overlap == Overlap::IfItFits {
            reason +=
                "; both plans do not fit in memory, so the new one starts when the old one has finished";
        }
        Ok(Approved { plan: Arc::new(proposal.compiled), nodes: self.nodes.clone(), held, reason })
    }

    pub fn first_plan(&self, target: &Target) -> Result<Approved, RequestError> {
        let (mut proposal, mut reason) = (self.plan_for(target)?, "the first plan".to_owned());
        // Nothing shows yet how long its units would take to fill, and every switch away from it would inherit their gaps.
        if let Some(shorter) = self.with_units_of_a_frame(&proposal) {
            proposal = shorter;
            reason += "; its spans were cut to a frame, as the rate of the input is not yet known";
        }
        self.approve(proposal, Overlap::Required, reason)
    }

    pub fn ordered_plan(&self, switch: &Switch) -> Result<Approved, Refusal> {
        self.ordered_plan_for_all(switch).or_else(|refusal| match self.without_small_newcomers() {
            Some(fewer) if !refusal.is_temporary => fewer.ordered_plan(switch),
            _ => Err(refusal),
        })
    }

    fn ordered_plan_for_all(&self, switch: &Switch) -> Result<Approved, Refusal> {
        let (mut proposal, mut reason) = (self.plan_for(&switch.to)?, "the operator asked for it".to_owned());
        if !switch.stop_the_world
            && self.has_slow_units(&proposal.compiled)
            && let Some(shorter) = self.with_units_of_a_frame(&proposal)
        {
            proposal = shorter;
            reason += "; its spans were cut to a frame, as longer ones would stall output";
        }
        check_plan(proposal.plan())?;
        self.check_units_fit(&proposal.compiled)?;
        // Any other is timed in its probation.
        let is_unguarded = switch.stop_the_world || self.weakens_the_guard();
        if let Some(why) = self.shortfall(&proposal.compiled).filter(|_| is_unguarded && !switch.force) {
            return Err(why.into());
        }
        let stall = self.rare_frames(&proposal.compiled).filter(|_| is_unguarded);
        if let Some(why) =
            stall.or_else(|| self.slow_frames(&proposal.compiled)).filter(|_| !switch.stop_the_world)
        {
            return Err(why.into());
        }
        let overlap = if switch.stop_the_world { Overlap::Never } else { Overlap::Required };
        self.approve_or_refuse(proposal, overlap, reason)
    }

    /// [`Planner::approve`], for those who can wait. State catches up and old plans retire, but the
    /// present plan stays as large and as quick as it is.
    fn approve_or_refuse(
        &self,
        new: Proposal,
        overlap: Overlap,
        reason: String,
    ) -> Result<Approved, Refusal> {
        let is_temporary = self.view.plans.log.len() > 1 || self.lagging_state(&new.compiled).is_some();
        self.approve(new, overlap, reason).map_err(|why| Refusal { why, is_temporary })
    }

    /// For a graph that has just been amended. It keeps to a layout that the operator chose, if that can be done.
    pub fn amended_plan(&self, force: bool, overlap: Overlap, reason: String) -> Result<Approved, Refusal> {
        let search = Search::new(self.run.graph.clone(), self.machines.clone());
        let chosen =
            if let Target::Layout(name) = &self.view.plans.target { name.parse().ok() } else { None };
        let smooth = |layouts: &[Layout]| search.best_where(layouts, |new| self.obstacle(new).is_none());
        let found = chosen.and_then(|layout| smooth(&[layout]).ok()).map_or_else(|| smooth(&Layout::ALL), Ok);
        let proposal = storable(found.or_else(|_| search.best_where(&Layout::ALL, |_| true)).map(|it| it.1))?;
        if let Some(why) = self.shortfall(&proposal.compiled).filter(|_| !force) {
            return self.with_new_stages_timed().ok_or(why)?.amended_plan(force, overlap, reason);
        }
        self.approve_or_refuse(proposal, overlap, reason)
    }

    /// The same with measurements of the stages that have yet to run, so that none is refused on a guess. It can be had once.
    fn with_new_stages_timed(&self) -> Option<Planner> {
        let (graph, mut timed) = (&self.run.graph, Planner { stopwatch: None, ..self.clone() });
        let new = graph.planned_stages().filter(|stage| !self.measured.corrections.contains_key(stage));
        let corrections = self.stopwatch?(graph, &Vec::from_iter(new));
        timed.measured.corrections.extend(&corrections);
        timed.machines.corrections.extend(corrections.iter().filter(|_| self.view.plans.tune));
        (!corrections.is_empty()).then_some(timed)
    }

    /// A paused or pinned plan without the stages that have retired since `before`, and what is then left of the pin.
    /// `None` if a new plan is to be sought, as it is for one that has given way to the guest that now leaves.
    pub fn kept_plan(&self, before: &Graph, reason: &str) -> Result<Option<(Approved, Target)>, Refusal> {
        let (plans, graph) = (&self.view.plans, &self.run.graph);
        let pruned = |plan: &Plan| {
            let mut plan = plan.clone();
            plan.pieces.iter_mut().for_each(|piece| piece.stages.retain(|&it| !graph[it].life.is_retired()));
            plan.pieces.retain(|piece| !piece.stages.is_empty());
            Compiled::new(graph.clone(), plan).ok()
        };
        let mut leaving = before.planned_stages().map(|it| graph[it].life).filter(|life| life.is_retired());
        let target = match &plans.target {
            _ if plans.tune => None,
            Target::Plan(pinned) => pruned(pinned).map(|it| Target::Plan((*it.plan).clone())),
            other => leaving.all(|life| life.guest.is_none()).then(|| other.clone()),
        };
        let Some(target) = target else { return Ok(None) };
        let present =
            plans.log.last().and_then(|entry| Proposal::of(pruned(&entry.plan)?, &self.machines).ok());
        let Some(present) = present.filter(|it| it.runs_on(&self.machines)) else { return Ok(None) };
        match self.approve_or_refuse(present, Overlap::Required, reason.into()) {
            Err(Refusal { is_temporary: false, .. }) => Ok(None),
            approved => Ok(Some((approved?, target))),
        }
    }

    /// In place of the present plan, which no node can build: the one that ran before it, or else any other.
    pub fn replacement(self, before: Option<Arc<Plan>>, reason: String) -> Replanned {
        let before = before.and_then(|plan| self.plan_for(&Target::Plan((*plan).clone())).ok());
        let proposal = before.map_or_else(|| self.plan_for(&Target::Best), Ok);
        let approved = proposal.and_then(|it| self.approve(it, Overlap::Never, reason.clone()));
        Replanned {
            nodes: self.nodes,
            reason,
            outcome: approved.map_or_else(Replan::NothingFits, Replan::Switch),
        }
    }

    /// The present plan's successor on the nodes as they are now. `may_return` says that the missing ones may only be paused.
    pub fn replan(self, overlap: Overlap, may_return: bool, reason: String) -> Replanned {
        let outcome = self.successor(overlap, may_return, &reason);
        let is_smooth =
            matches!(outcome, Replan::Keep | Replan::Wait | Replan::Switch(Approved { held: false, .. }));
        match self
            .without_small_newcomers()
            .filter(|fewer| !is_smooth && fewer.nodes != self.view.plans.basis)
        {
            Some(fewer) => {
                let small = self.nodes.iter().filter(|node| !fewer.nodes.contains(node));
                let names: Vec<_> = small.map(|&node| self.view.roster.name(node)).collect();
                let why = format!("{reason}; {} stayed out for want of memory", names.join(", "));
                let without = fewer.replan(overlap, may_return, why);
                match (&without.outcome, &outcome) {
                    // The others cannot do without them, and a pause is better than no plan.
                    (Replan::NothingFits(_), Replan::Switch(_)) => {
                        Replanned { nodes: self.nodes, reason, outcome }
                    }
                    _ => without,
                }
            }
            None => Replanned { nodes: self.nodes, reason, outcome },
        }
    }

    /// The same without the smallest of the nodes that may be too small: those that have shrunk, and those with less
    /// memory than any that the present plan is known to fit. They must not keep the others from having a plan.
    fn without_small_newcomers(&self) -> Option<Planner> {
        let memory = |&node: &NodeId| self.view.roster.get(node).map_or(0, |it| it.profile.memory_bytes);
        let shrunk = Vec::from_iter(self.view.shrunk_nodes());
        let known_to_fit = |node| if shrunk.contains(node) { u64::MAX } else { memory(node) };
        let enough = self.view.plans.basis.iter().map(known_to_fit).min()?;
        let is_small = |node: &NodeId| memory(node) < enough || shrunk.contains(node);
        let least = self.nodes.iter().filter(|node| is_small(node)).map(memory).min()?;
        let nodes =
            Vec::from_iter(self.nodes.iter().copied().filter(|node| !is_small(node) || memory(node) > least));
        if nodes.is_empty() {
            return None;
        }
        let mut fewer = Planner { nodes, ..self.clone() };
        for machines in [&mut fewer.machines, &mut fewer.measured] {
            machines.nodes.retain(|machine| fewer.nodes.binary_search(&machine.id).is_ok());
        }
        Some(fewer)
    }

    fn successor(&self, overlap: Overlap, may_return: bool, reason: &str) -> Replan {
        let plans = &self.view.plans;
        let present = plans.log.last().expect("a plan is in force");
        let mut proposal = match &plans.target {
            pinned @ Target::Plan(_) if !plans.tune => self.plan_for(pinned).map(|new| {
                // Its spans may have been cut when it was asked for.
                self.long_units(&new.compiled).and_then(|_| self.with_units_of_a_frame(&new)).unwrap_or(new)
            }),
            _ => self.place_again(present.epoch),
        };
        // The plan that the operator gave may have been cut to shorter units, and never checked against the disks.
        proposal = proposal.map(|new| match self.check_units_fit(&new.compiled) {
            Ok(()) => new,
            Err(_) => self.with_units_of_a_frame(&new).unwrap_or(new),
        });
        if plans.tune && plans.basis.iter().all(|node| self.nodes.binary_search(node).is_ok()) {
            proposal = proposal.map(|new| self.unless_needless(new));
        }
        match proposal {
            Ok(proposal) if *proposal.plan() == *present.plan => Replan::Keep,
            Ok(_) if may_return => Replan::Wait,
            Ok(proposal) => self
                .approve_or_refuse(self.unless_crowded(proposal), overlap, reason.into())
                .map_or_else(Replan::Obstructed, Replan::Switch),
            Err(why) => Replan::NothingFits(why),
        }
    }

    /// The same plan with units of a frame at most, if its own are longer.
    fn with_units_of_a_frame(&self, new: &Proposal) -> Option<Proposal> {
        let (mut choices, frame) = (Choices::of(&new.compiled), self.run.graph.frame);
        if choices.pieces.iter().all(|piece| piece.span <= frame) {
            return None;
        }
        for piece in &mut choices.pieces {
            (piece.span, piece.tile) = (piece.span.min(frame), piece.tile.min(frame));
        }
        Proposal::new(&self.run.graph, &choices, &self.machines).ok()
    }

    /// A plan for what the operator asked. `Best` moves real work, if any plan that does can run.
    fn plan_for(&self, target: &Target) -> Result<Proposal, RequestError> {
        let (graph, machines, nodes) = (&self.run.graph, &self.machines, &self.nodes);
        let search = Search::new(graph.clone(), machines.clone());
        let present = self.view.plans.log.last().filter(|_| self.view.plans.basis == *nodes);
        let proposal = match target {
            Target::Best => {
                let best_that = |suits: &dyn Fn(&Plan, &Proposal) -> bool| {
                    search.best_where(&Layout::ALL, |new| {
                        present.is_none_or(|old| suits(&old.plan, new)) && self.obstacle(new).is_none()
                    })
                };
                let other = best_that(&|old, new| moved_share(old, new) >= MIN_MOVED_SHARE);
                let is_far_slower = |than: &Proposal| {
                    let least = MIN_SHARE_OF_PRESENT * than.prediction.rate;
                    other.as_ref().is_ok_and(|(_, other)| other.prediction.rate < least)
                };
                if let Some(shifted) = present.and_then(|old| self.shifted(&old.plan)).filter(is_far_slower) {
                    return Ok(shifted);
                }
                other
                    .or_else(|_| best_that(&|old, new| old != new.plan()))
                    .or_else(|_| search.best_where(&Layout::ALL, |_| true))
                    .map(|(_, proposal)| proposal)
            }
            Target::Layout(name) => {
                let layout: Layout = name.parse().map_err(|error| format!("{error}"))?;
                // The quickest of a layout's styles may not fit beside the present plan, where a leaner one does.
                search
                    .best_where(&[layout], |new| self.obstacle(new).is_none())
                    .or_else(|_| search.best_where(&[layout], |_| true))
                    .map(|(_, proposal)| proposal)
            }
            Target::Plan(plan) => Compiled::new(graph.clone(), plan.clone()).and_then(|plan| {
                let shards = plan
                    .plan
                    .pieces
                    .iter()
                    .flat_map(|piece| piece.crew.teams())
                    .flat_map(|team| &team.shards);
                match shards
                    .flat_map(|shard| &shard.nodes)
                    .all(|&node| machines.nodes.iter().any(|it| it.id == node))
                {
                    true => Proposal::of(plan, machines),
                    false => Proposal::new(graph, &Choices::of(&plan), machines),
                }
            }),
        };
        storable(proposal)
    }

    /// The same plan with each node's shards on the next node, if it has any and can be switched to. Nobody who asks
    /// for just any switch wants a structure that carries far less, and this moves real work too.
    fn shifted(&self, plan: &Plan) -> Option<Proposal> {
        let mut shifted = plan.clone();
        for piece in &mut shifted.pieces {
            let Crew::Teams(teams) = &mut piece.crew else { continue };
            for node in teams.iter_mut().flat_map(|team| &mut team.shards).flat_map(|it| &mut it.nodes) {
                *node = self.nodes[(self.nodes.binary_search(node).ok()? + 1) % self.nodes.len()];
            }
        }
        let shifted = Compiled::new(self.run.graph.clone(), shifted).ok().filter(|it| *it.plan != *plan)?;
        Proposal::of(shifted, &self.machines).ok().filter(|it| self.obstacle(it).is_none())
    }

    /// Why the stream cannot go on through a switch to this plan now, if it cannot.
    pub fn obstacle(&self, new: &Proposal) -> Option<String> {
        let too_large = check_plan(new.plan()).err().map(|error| error.to_string());
        too_large
            .or_else(|| self.check_units_fit(&new.compiled).err().map(|error| error.to_string()))
            .or_else(|| self.too_many_plans())
            .or_else(|| self.lagging_state(&new.compiled))
            .or_else(|| self.long_units(&new.compiled))
            .or_else(|| self.crowded_node(new))
    }

    /// A unit needs all its input on the disks at once. Those that are no longer than the present ones make nothing worse.
    fn check_units_fit(&self, new: &Compiled) -> Result<(), RequestError> {
        let span = span_to_hold(new);
        if span <= self.run.longest_span() {
            return Ok(());
        }
        check_disks(&self.view, &self.run.graph, span)
            .map_err(|why| why.refusal(format!("with these units {why}, or use shorter spans")))
    }

    /// While plans overlap, a node keeps the kernels of all, and the carry that each old one hands over.
    /// Only that may use half of its reserve.
    fn crowded_node(&self, new: &Proposal) -> Option<String> {
        let view = &self.view;
        let old = || view.plans.log.iter().filter_map(|entry| self.run.plans.get(&entry.epoch));
        // Sizing a kernel takes a while, and thousands of shards have a handful of sizes.
        let mut sizes = BTreeMap::new();
        let mut carry: BTreeMap<NodeId, u64> = BTreeMap::new();
        for (node, bytes) in old().flat_map(|plan| carry_bytes(plan, view.marks.ingested)) {
            *carry.entry(node).or_default() += bytes;
        }
        new.prediction.nodes.iter().find_map(|load| {
            let mut kept: Vec<_> = kernels_on(&new.compiled, load.id).map(|(_, kernel)| kernel).collect();
            let mut bytes = load.memory_bytes + carry.get(&load.id).unwrap_or(&0);
            for plan in old() {
                for (piece, kernel) in kernels_on(plan, load.id) {
                    if !kept.contains(&kernel) {
                        let lengths: Vec<_> =
                            kernel.1.0.iter().map(|(axis, range)| (axis.clone(), range.len())).collect();
                        bytes += *sizes
                            .entry((kernel.0, lengths))
                            .or_insert_with(|| plan.resident_bytes(piece, &kernel.1) as u64);
                        kept.push(kernel);
                    }
                }
            }
            let (name, has) = (view.roster.name(load.id), view.roster.get(load.id)?.profile.memory_bytes);
            (bytes > budget(has).midpoint(has)).then(|| {
                format!(
                    "{name} would need {} while both plans run, which leaves too little of its {}: \
                     allow it more memory, or switch with --stop-the-world",
                    bytes_text(bytes),
                    bytes_text(has)
                )
            })
        })
    }

    /// The structure of a plan that is in force, on other nodes; or else whatever fits them.
    pub fn place_again(&self, epoch: Epoch) -> Result<Proposal, RequestError> {
        let (plan, machines) = (self.run.plans.get(&epoch), &self.machines);
        // One that is proposed may bring an amendment with it.
        let graph = plan.map_or(&self.run.graph, |plan| &plan.graph);
        let same = plan.and_then(|plan| Proposal::new(graph, &Choices::of(plan), machines).ok());
        let fits = |proposal: &Proposal| check_plan(proposal.plan()).is_ok();
        let other = || best_where(graph, machines, &Layout::ALL, fits).map(|(_, proposal)| proposal);
        storable(same.filter(fits).map_or_else(other, Ok))
    }

    /// The present plan, if that makes as good use of new nodes as a switch would. Slow ones have mostly just been
    /// relieved of their shards, so it is for the tuner to give them any.
    fn unless_needless(&self, new: Proposal) -> Proposal {
        let kept = self.present_plan().and_then(|plan| Proposal::of(plan.clone(), &self.machines).ok());
        // A plan that was made for one or two nodes leaves little to fall back on.
        let is_enough =
            |kept: &Proposal| self.nodes.len() > 3 && kept.prediction.rate * NEEDLESS >= new.prediction.rate;
        kept.filter(|kept| self.are_newcomers_slow || is_enough(kept)).unwrap_or(new)
    }

    /// A leaner plan if `new` does not fit beside the present one, and the structure is ours to choose.
    fn unless_crowded(&self, new: Proposal) -> Proposal {
        if !self.view.plans.tune || self.crowded_node(&new).is_none() {
            return new;
        }
        self.plan_for(&Target::Best).ok().filter(|lean| self.crowded_node(lean).is_none()).unwrap_or(new)
    }
}

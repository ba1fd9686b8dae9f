//! Decides what the next plan should be. Retuning, losing a node and gaining one are all this one step.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{
    Choices, Compiled, Layout, Machine, Machines, NodeId, Piece, Plan, PlanError, Proposal, Search,
    best_where, budget, bytes_text,
};
use retune_graph::Graph;

use super::Controller;
use super::planner::Question;
use super::switch::Overlap;
use crate::bounds::check_plan;
use crate::machine::ms;
use crate::node::kernels_on;
use crate::outlook::Running;
use crate::request::Target;
use crate::view::RunId;

/// Nodes tend to come back together, and one switch can take them all in.
const JOIN_PATIENCE: Duration = ms(1000);
/// A smaller gain than this is not worth a switch.
const NEEDLESS: f64 = 1.02;
/// A switch to no plan in particular moves at least this share of the work.
const MIN_MOVED_SHARE: f64 = 0.25;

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

/// Refuses a plan that is too large for the view.
fn storable(proposal: Result<Proposal, PlanError>) -> Result<Proposal, String> {
    let proposal = proposal.map_err(|error| error.to_string())?;
    check_plan(proposal.plan()).map_err(|error| error.to_string())?;
    Ok(proposal)
}

/// `None` if the target takes no search.
fn question(run: RunId, target: &Target, nodes: &[NodeId]) -> Option<Question> {
    let layouts = match target {
        Target::Best => Layout::ALL.to_vec(),
        Target::Layout(name) => vec![name.parse().ok()?],
        Target::Plan(_) => return None,
    };
    Some(Question { run, nodes: nodes.to_vec(), layouts })
}

impl Controller {
    fn running(&self) -> &Running {
        self.log.draft.run.as_ref().expect("plans are made only for a run")
    }

    /// The nodes that may be given work.
    pub(super) fn eligible(&self) -> Vec<NodeId> {
        let view = self.view();
        let order = self.order.as_ref().filter(|_| !view.plans.log.is_empty());
        let without = order.map_or(&view.plans.without, |order| &order.without);
        let wanted: Vec<NodeId> = view.roster.serving().filter(|node| !without.contains(node)).collect();
        // The stream must go on somewhere, but a switch can be refused.
        if wanted.is_empty() && order.is_none() { view.roster.serving().collect() } else { wanted }
    }

    /// As measured, unless the tuner is paused: then no plan depends on timing.
    pub(super) fn machines(&self, nodes: &[NodeId]) -> Machines {
        let known = self.known_machines(nodes);
        match &self.tuner {
            Some(tuner) if self.view().plans.tune => tuner.machines(&known),
            _ => known,
        }
    }

    /// What is known of the nodes before they have a run.
    fn idle_machines(&self, nodes: &[NodeId]) -> Machines {
        let view = self.view();
        let machines = nodes.iter().map(|&id| {
            let profile = &view.roster[id].profile;
            Machine { cores: profile.cores.max(1), memory_bytes: profile.memory_bytes, ..Machine::usual(id) }
        });
        Machines { sources: 1, pace: 0.0, ..Machines::new(machines.collect()) }
    }

    /// What is known of the nodes without measuring.
    pub(super) fn known_machines(&self, nodes: &[NodeId]) -> Machines {
        let view = self.view();
        let graph = &self.running().graph;
        // Until somebody subscribes, each output is expected to be read once.
        let outputs = graph.outputs.iter().filter(|_| !view.subscriptions.is_empty());
        let mut readers: BTreeMap<_, f64> = outputs.map(|output| (output.stream, 0.0)).collect();
        for subscription in view.subscriptions.iter() {
            let stream = graph.outputs[subscription.output].stream;
            let shape = &graph[stream].shape;
            *readers.entry(stream).or_default() +=
                shape.region(&subscription.slice).elements() as f64 / shape.elements().max(1) as f64;
        }
        Machines {
            sources: view.sources.len().max(1),
            pace: self.flow.ingress.rate(),
            readers,
            ..self.idle_machines(nodes)
        }
    }

    /// Whether [`Controller::plan_for`] would find its search done. If not, that is begun on another thread.
    pub(super) fn has_searched(&mut self, target: &Target, nodes: &[NodeId]) -> bool {
        let (run, is_first) = (self.running(), self.view().plans.log.is_empty());
        let Some(question) =
            question(run.id, target, nodes).filter(|it| self.planner.search_for(it).is_none())
        else {
            return true;
        };
        self.planner.begin(question, run.graph.clone(), self.machines(nodes), is_first);
        false
    }

    /// The same for a run that is yet to begin.
    pub(super) fn has_searched_ahead(
        &mut self,
        run: RunId,
        graph: &Arc<Graph>,
        target: &Target,
        nodes: &[NodeId],
    ) -> bool {
        let Some(question) = question(run, target, nodes).filter(|it| self.planner.search_for(it).is_none())
        else {
            return true;
        };
        self.planner.begin(question, graph.clone(), self.idle_machines(nodes), true);
        false
    }

    /// A plan for what the operator asked. `Best` moves real work, if any plan that does can run.
    pub(super) fn plan_for(&self, target: &Target, nodes: &[NodeId]) -> Result<Proposal, String> {
        let (graph, machines) = (&self.running().graph, self.machines(nodes));
        let unprepared = Search::new(graph.clone(), machines.clone());
        let prepared = question(self.running().id, target, nodes).and_then(|it| self.planner.search_for(&it));
        let search = prepared.unwrap_or(&unprepared);
        let present = self.view().plans.log.last().filter(|_| self.view().plans.basis == nodes);
        let proposal = match target {
            Target::Best => {
                let best_that = |suits: &dyn Fn(&Plan, &Proposal) -> bool| {
                    search.best_where(&Layout::ALL, |new| {
                        present.is_none_or(|old| suits(&old.plan, new)) && self.obstacle(new).is_none()
                    })
                };
                best_that(&|old, new| moved_share(old, new) >= MIN_MOVED_SHARE)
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
                match shards.flat_map(|shard| &shard.nodes).all(|node| nodes.contains(node)) {
                    true => Proposal::of(plan, &machines),
                    false => Proposal::new(graph, &Choices::of(&plan), &machines),
                }
            }),
        };
        storable(proposal)
    }

    /// Why the stream cannot go on through a switch to this plan now, if it cannot.
    pub(super) fn obstacle(&self, new: &Proposal) -> Option<String> {
        let too_large = check_plan(new.plan()).err().map(|error| error.to_string());
        let nodes: Vec<NodeId> = new.prediction.nodes.iter().map(|load| load.id).collect();
        too_large
            .or_else(|| self.lagging_state(&new.compiled))
            .or_else(|| self.long_units(&new.compiled, &nodes))
            .or_else(|| self.crowded_node(new))
    }

    /// While plans overlap, a node keeps the kernels of all. Only that may use half of its reserve.
    pub(super) fn crowded_node(&self, new: &Proposal) -> Option<String> {
        let view = self.view();
        let old = || view.plans.log.iter().filter_map(|entry| self.running().plans.get(&entry.epoch));
        // Sizing a kernel takes a while, and thousands of shards have a handful of sizes.
        let mut sizes = BTreeMap::new();
        new.prediction.nodes.iter().find_map(|load| {
            let mut kept: Vec<_> = kernels_on(&new.compiled, load.id).map(|(_, kernel)| kernel).collect();
            let mut bytes = load.memory_bytes;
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
    pub(super) fn place_again(&self, epoch: u64, nodes: &[NodeId]) -> Result<Proposal, String> {
        let (run, machines) = (self.running(), self.machines(nodes));
        let same = run
            .plans
            .get(&epoch)
            .and_then(|plan| Proposal::new(&run.graph, &Choices::of(plan), &machines).ok());
        let fits = |proposal: &Proposal| check_plan(proposal.plan()).is_ok();
        let other = || best_where(&run.graph, &machines, &Layout::ALL, fits).map(|(_, proposal)| proposal);
        storable(same.filter(fits).map_or_else(other, Ok))
    }

    /// The present plan, if that makes as good use of new nodes as a switch would.
    fn unless_needless(&self, new: Proposal, present: &Plan, nodes: &[NodeId]) -> Proposal {
        let kept = Compiled::new(self.running().graph.clone(), present.clone())
            .and_then(|plan| Proposal::of(plan, &self.machines(nodes)));
        // A plan that was made for one or two nodes leaves little to fall back on.
        let is_enough =
            |kept: &Proposal| nodes.len() > 3 && kept.prediction.rate * NEEDLESS >= new.prediction.rate;
        kept.ok().filter(is_enough).unwrap_or(new)
    }

    /// A leaner plan if `new` does not fit beside the present one, and the structure is ours to choose.
    fn unless_crowded(&self, new: Proposal, nodes: &[NodeId]) -> Proposal {
        if !self.view().plans.tune || self.crowded_node(&new).is_none() {
            return new;
        }
        self.plan_for(&Target::Best, nodes)
            .ok()
            .filter(|lean| self.crowded_node(lean).is_none())
            .unwrap_or(new)
    }

    /// Acts on nodes that have gone or come.
    pub(super) fn replan(&mut self) {
        let view = self.view();
        if self.log.draft.run.is_none() || self.switching.is_some() || self.now < self.next_replan {
            return;
        }
        let Some(present) = view.plans.log.last().cloned() else {
            // The leader that was preparing the first plan is gone.
            let (nodes, target) = (self.eligible(), view.plans.target.clone());
            if !self.has_searched(&target, &nodes) {
                return;
            }
            let proposal = self.plan_for(&target, &nodes);
            if let Err(why) =
                proposal.and_then(|it| self.propose(it, nodes, Overlap::Required, "the first plan".into()))
            {
                self.decide(None, format!("there is no first plan yet: {why}"));
            }
            self.next_replan = self.now + JOIN_PATIENCE;
            return;
        };
        let basis = &view.plans.basis;
        let is_ready = |node| {
            !self.is_quiet(node) && self.report(node).is_some_and(|report| report.prepared >= present.epoch)
        };
        let nodes: Vec<NodeId> = self
            .eligible()
            .into_iter()
            .filter(|&node| basis.binary_search(&node).is_ok() || is_ready(node))
            .collect();
        let names = |from: &[NodeId], not_in: &[NodeId]| {
            let names = from
                .iter()
                .filter(|node| not_in.binary_search(node).is_err())
                .map(|&node| view.roster.name(node));
            names.collect::<Vec<_>>().join(", ")
        };
        let (gone, come) = (names(basis, &nodes), names(&nodes, basis));
        let reason = match (gone.is_empty(), come.is_empty()) {
            _ if nodes.is_empty() => return,
            (true, true) => return,
            (true, false) if self.now < self.switched + JOIN_PATIENCE => return,
            (true, false) => format!("{come} became available"),
            (false, _) => format!("{gone} went out of service"),
        };
        let proposal = match &view.plans.target {
            pinned @ Target::Plan(_) if !view.plans.tune => self.plan_for(pinned, &nodes),
            _ => self.place_again(present.epoch, &nodes),
        };
        let mut absent = basis.iter().filter(|node| nodes.binary_search(node).is_err());
        // Stand-ins do the work of a paused node, which costs less than one switch to drop it and one to take it back.
        let may_return = come.is_empty() && absent.all(|&node| self.detector.may_be_paused(self.now, node));
        let proposal = match view.plans.tune && gone.is_empty() {
            true => proposal.map(|new| self.unless_needless(new, &present.plan, &nodes)),
            false => proposal,
        };
        self.next_replan = self.now + JOIN_PATIENCE / 2;
        match proposal {
            Ok(proposal) if *proposal.plan() == *present.plan => {
                self.place(&nodes);
                self.set_basis(nodes);
                self.decide(None, format!("{reason}: the plan stays, and new input is shared out again"));
            }
            Ok(_) if may_return => {}
            Ok(proposal) => {
                let proposal = self.unless_crowded(proposal, &nodes);
                if let Err(why) = self.propose(proposal, nodes, self.needed_overlap(), reason.clone()) {
                    self.decide(None, format!("{reason}, but the plan stays: {why}"));
                }
            }
            Err(error) => self.decide(None, format!("{reason}, but no plan fits what is left: {error}")),
        }
    }
}

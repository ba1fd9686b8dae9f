//! Judges the plans and placements that the controller commits.

use retune_compiler::{Machine, Machines, predict};
use retune_protocol::ResolvedView;
use retune_protocol::view::{PlanEntry, View};

use super::Promise;
use crate::process::build;
use crate::world::World;

/// No honest stream is so many frames ahead of what the controller knows.
const MAX_LEAD_FRAMES: u64 = 10_000;
/// In a larger cluster, adding up every node's kernels would take longer than the simulation.
const MAX_NODES_TO_SIZE: usize = 30;

/// The stream must be able to reach the newest cut and the newest placement.
pub fn check_leads(world: &mut World) {
    let view = &world.control.records.view;
    let Some(run) = view.run_id() else { return };
    let frame = world.observer.run(run).graph.frame;
    let cut = view.plans.log.last().map_or(0, |entry| entry.cut.0 / frame);
    world.tally.furthest_cut =
        world.tally.furthest_cut.max(cut.saturating_sub(view.marks.delivered.0 / frame));
    let placed = view.placements.0.last().map_or(0, |placement| placement.from_frame);
    let lead = cut.max(placed).saturating_sub(view.marks.ingested.0 / frame);
    world.tally.longest_lead = world.tally.longest_lead.max(lead);
    if lead > MAX_LEAD_FRAMES {
        world
            .observer
            .violate(Promise::Progress, format!("a cut or placement lies {lead} frames ahead of the input"));
    }
}

/// A plan that was just proposed must fit in every node's memory, beside the plans in force.
pub fn check_proposal(world: &mut World) {
    let view = &world.control.records.view;
    let Some(proposed) = &view.plans.proposed else { return };
    if view.roster.0.len() > MAX_NODES_TO_SIZE {
        return;
    }
    let (needed, allowance) = (
        peak_bytes(view, proposed),
        world.scenario.declared_memory_bytes.unwrap_or(world.scenario.memory_bytes),
    );
    world.tally.most_planned_bytes = world.tally.most_planned_bytes.max(needed);
    if needed > allowance {
        let what =
            format!("epoch {} needs {needed} bytes on a node that is allowed {allowance}", proposed.epoch);
        world.observer.violate(Promise::Memory, what);
    }
}

/// The most that any node needs to run `proposed` while it keeps the kernels of the plans in force.
fn peak_bytes(view: &View, proposed: &PlanEntry) -> u64 {
    let plans = ResolvedView::new(view.clone(), build).run.expect("plans belong to a run").plans;
    let compile = |entry: &PlanEntry| plans[&entry.epoch].clone();
    let (new, old) = (compile(proposed), Vec::from_iter(view.plans.log.iter().map(compile)));
    let machines =
        view.roster.iter().map(|(id, member)| Machine { cores: member.profile.cores, ..Machine::usual(id) });
    let machines = Machines { floor: view.marks.floor, ..Machines::new(machines.collect()) };
    let loads = predict(&new, &machines).nodes;
    let needs = loads.iter().map(|load| {
        let (mut kernels, mut bytes) = (Vec::new(), load.memory_bytes);
        for (plan, is_old) in [(&new, false)].into_iter().chain(old.iter().map(|plan| (plan, true))) {
            for (piece, slice) in plan.shards_on(load.id) {
                let kernel = (&plan.plan.pieces[piece].stages, slice);
                if is_old && !kernels.contains(&kernel) {
                    bytes += plan.resident_bytes(piece, &kernel.1) as u64;
                }
                kernels.push(kernel);
            }
        }
        bytes
    });
    needs.max().unwrap_or(0)
}

//! Replaces the running program.
//!
//! A replacement is a guest that reads only inputs. The commit that adds it also ends every older output, so no
//! failure can leave both programs running, or neither.

use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{Compiled, Layout, Plan, Proposal, Search};
use retune_graph::{Graph, Position, Writer};

use super::planner::{Approved, Planner, Refusal};
use super::switch::Overlap;
use crate::limits::MAX_TOKEN;
use crate::machine::ms;
use crate::model::view::GuestEntry;
use crate::settings::{BEARABLE, MAX_STALL};
use crate::wire::bounds::check_plan;

/// A replacement that is expected to answer later than the old program by more than this is refused.
const MAX_STEP: Duration = MAX_STALL.saturating_sub(ms(50));

/// A plan for the planner's graph, which has both the old program and its replacement.
///
/// The two take turns, so their loads do not add up. The replacement gets the plan that suits it alone, and is judged by
/// that. The old program stays where it is.
pub(super) fn plan_replacement(
    planner: &Planner,
    guest: &GuestEntry,
    force: bool,
) -> Result<Approved, Refusal> {
    let both = &planner.run.graph;
    check_reads_the_inputs(both, guest)?;
    let ended = Vec::from_iter(both.handovers(guest.id, guest.from).iter().map(|end| end.output));
    let mut alone = planner.clone();
    alone.run.graph =
        Arc::new(both.with_removal(&ended, guest.from).with_retirement(Position(2 * MAX_TOKEN)));
    let reason = format!("`{}` replaces the program at position {}", guest.name, guest.from.0);
    let approved = made_prompt(&alone, alone.amended_plan(force, Overlap::Required, reason.clone())?, force)?;
    match beside_present_plan(planner, &approved.plan.plan) {
        Some(plan) => Ok(Approved { plan: Arc::new(plan), ..approved }),
        None => planner.amended_plan(true, Overlap::Required, reason),
    }
}

/// `best`, or another plan if its first output would come so long after the old program's last that output stalls.
/// A replacement cannot be undone, and the old program cannot guard it, so the cost model must judge that.
fn made_prompt(planner: &Planner, best: Approved, force: bool) -> Result<Approved, Refusal> {
    let is_read = !planner.traffic.consumers.is_empty() && planner.view.marks.ingested > Position(0);
    let step = planner.forecast_step(&best.plan);
    if !is_read || step <= BEARABLE {
        return Ok(best);
    }
    let search = Search::new(planner.run.graph.clone(), planner.machines.clone());
    let within = |limit| {
        let suits = |new: &Proposal| {
            planner.forecast_step(&new.compiled) <= limit
                && planner.obstacle(new).is_none()
                && planner.shortfall(&new.compiled).is_none()
        };
        search.best_where(&Layout::ALL, suits).ok()
    };
    match within(BEARABLE).or_else(|| within(MAX_STEP)) {
        Some((_, prompt)) => Ok(planner.approve(prompt, Overlap::Required, best.reason)?),
        None if force || step <= MAX_STEP => Ok(best),
        None => Err(format!(
            "a frame of the new program is expected to take {} ms longer than one of the present one, so output would \
             stall; replace it all the same with --force (`force` in Python and HTTP)",
            step.as_millis()
        ).into()),
    }
}

/// The present plan followed by these pieces, if the nodes have the memory for that.
fn beside_present_plan(planner: &Planner, new: &Plan) -> Option<Compiled> {
    let pieces = planner.view.plans.log.last()?.plan.pieces.iter().chain(&new.pieces).cloned().collect();
    let plan = Compiled::new(planner.run.graph.clone(), Plan { pieces }).ok()?;
    let proposal = Proposal::of(plan, &planner.machines).ok()?;
    (proposal.runs_on(&planner.machines) && check_plan(proposal.plan()).is_ok()).then_some(proposal.compiled)
}

fn check_reads_the_inputs(graph: &Graph, guest: &GuestEntry) -> Result<(), String> {
    let tapped = Vec::from_iter(graph.taps(guest.id).map(|(_, stream, _)| stream));
    if let Some(&stream) = tapped.iter().find(|&&it| !matches!(graph[it].writer, Writer::Input(_))) {
        return Err(format!("a replacement can read only inputs, and `{}` is not one", graph[stream].name));
    }
    match graph.inputs.iter().find(|input| !tapped.contains(&input.stream)) {
        Some(input) => Err(format!(
            "`{}` does not read the input `{}`; a replacement must have the same inputs as the run",
            guest.name, input.name
        )),
        None => Ok(()),
    }
}

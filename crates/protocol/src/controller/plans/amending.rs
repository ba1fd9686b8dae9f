//! Amends the running program.
//!
//! A guest joins by a switch: its amendment is proposed with a plan that has its stages, and the two are committed
//! together, at a cut that is no later than the guest's start. A removal is only a record in the view, since every plan
//! can stop a stage where it is. Once the floor has passed it, one more switch leaves the removed stages out.

use std::time::Duration;

use retune_graph::{Endpoint, Fault, Graph, OutputEnd, Position, Slice};

use super::Switcher;
use super::cut::{earliest_cut, earliest_live_cut, has_lost_none};
use super::main_program::Role;
use super::orders::{REPLAN_INTERVAL, STALL_TIMEOUT, wait_of_planning};
use super::planner::{Approved, Planner, Refusal, Replan};
use super::replacing::plan_replacement;
use super::switch::{MAX_PLANS, Overlap, SwitchRequest, needed_overlap};
use crate::controller::background_jobs::{BackgroundJobs, Finished, Prepared, Purpose};
use crate::controller::callers::admission::check_room_to_subscribe;
use crate::controller::deadlines::Cause;
use crate::controller::ingest::disks::{check_backlog, check_disks};
use crate::controller::observed::Observed;
use crate::controller::progress::reports::Client;
use crate::controller::requests::{Outcome, Pending, wait_for};
use crate::machine::ms;
use crate::model::kept_input::KeptInput;
use crate::model::resolved_view::Build;
use crate::model::revisions::amended;
use crate::model::view::{Amendment, GuestEntry, PackedProgram, Subscription, TableEntry};
use crate::settings::CONTACT_TIMEOUT;
use crate::wire::bounds::{check_amendments, check_axes};
use crate::wire::report::ClientReport;
use crate::wire::request::{Addition, Carrying, RequestError, Target};
use crate::{Time, ViewVersion};

/// Unless it is told otherwise, a guest starts this far ahead of the input, which is the time for planning and preparing.
/// Each time that this proves too little, it is doubled.
const START_LEAD: Duration = ms(2000);
const MAX_DOUBLINGS: u32 = 5;
/// Outputs end this far ahead of the input at the earliest, which is the time for fencing them. It is doubled likewise.
const END_LEAD: Duration = ms(1000);
/// The time between attempts to retire what was removed.
const RETIRE_INTERVAL: Duration = ms(5000);
/// With as many plans in force as there can be, an amendment waits this long after the last switch for one to retire.
const REST_TIMEOUT: Duration = ms(10_000);
/// Clients get as long to check a guest as the longest check is estimated to take.
const CHECK_TIMEOUT: Duration = ms(20_000);

/// A plan that has passed every check, and the amendment that it is for.
pub struct Amending {
    pub amendment: Amendment,
    pub approved: Approved,
    /// What the operator is taken to have asked for from then on.
    pub target: Target,
}

/// What enters the view with the guest that is proposed.
pub struct Baggage {
    /// The updates under which its tables were staged.
    pub tables: Vec<u64>,
    pub subscriptions: Vec<Subscription>,
    /// With a replacement come the removals of all older outputs.
    pub role: Role,
    pub carrying: Carrying,
}

/// Where outputs end that an operator wants removed.
pub enum End {
    /// An earlier removal ends them there, which is soon enough.
    Already(Position),
    /// They all have the same position.
    New(Vec<OutputEnd>),
}

impl Amending {
    fn new(
        amendment: Amendment,
        mut planner: Planner,
        build: Build,
        force: bool,
        replaces: bool,
        overlap: Overlap,
    ) -> Result<Amending, Refusal> {
        let graph = amended(&planner.run.graph, &amendment, build)?;
        let axes = graph.streams.iter().map(|stream| stream.shape.axes.len()).max();
        check_axes(axes.unwrap_or(0))?;
        let reason = match &amendment {
            Amendment::Add(guest) => format!("`{}` joins at position {}", guest.name, guest.from.0),
            _ => "what was removed has finished, and is left out".into(),
        };
        if matches!(amendment, Amendment::Add(_)) {
            check_disks(&planner.view, &graph, planner.run.longest_span())?;
        }
        if let (Amendment::Add(guest), false) = (&amendment, force) {
            check_flags_fit(&graph, guest)?;
        }
        let before = std::mem::replace(&mut planner.run.graph, graph);
        if let Amendment::Retire { .. } = amendment
            && let Some((approved, target)) = planner.kept_plan(&before, &reason)?
        {
            return Ok(Amending { approved, amendment, target });
        }
        let approved = match &amendment {
            Amendment::Add(guest) if replaces => plan_replacement(&planner, guest, force)?,
            _ => planner.amended_plan(force, overlap, reason)?,
        };
        // A plan that the operator wrote out does not have the same stages.
        let asked = &planner.view.plans.target;
        let target = if let Target::Plan(_) = asked { Target::Best } else { asked.clone() };
        Ok(Amending { approved, amendment, target })
    }
}

/// Refuses a guest that would pair samples with the flags of others, because it begins with the next token of each.
fn check_flags_fit(graph: &Graph, guest: &GuestEntry) -> Result<(), String> {
    let taps = Vec::from_iter(graph.taps(guest.id).map(|(tap, tapped, _)| {
        let outputs = graph.writer(tap.writes[0].stream).map_or(Vec::new(), |tap| graph.outputs_after(tap));
        (tap.life.origin, Vec::from_iter(graph.inputs_behind(tapped)), outputs)
    }));
    for (first, second) in taps.iter().flat_map(|first| taps.iter().map(move |second| (first, second))) {
        let (&[samples], &[flags]) = (&first.1[..], &second.1[..]) else { continue };
        let are_paired = first.2.iter().any(|output| second.2.contains(output));
        if graph.flag_stretch(samples, flags).is_some() && are_paired && first.0 != second.0 {
            return Err(format!(
                "`{}` would begin its samples at position {} and their flags `{}` at {}, and so pair each with the flags \
                 of others; start it where both have a token, or all the same with --force (`force` in Python and HTTP)",
                guest.name,
                first.0.floor().0,
                graph.inputs[flags].name,
                second.0.floor().0
            ));
        }
    }
    Ok(())
}

impl Switcher {
    /// Has a guest checked and planned for, and returns what is to be proposed.
    /// A replacement must keep the output that lies before `finished`.
    pub fn prepare_guest(
        &self,
        seen: Observed,
        addition: Addition,
        finished: Position,
        pending: &mut Pending,
        jobs: &mut BackgroundJobs,
    ) -> Outcome<(Amending, Baggage)> {
        // Once it is proposed it may yet be committed, so nothing may be refused until it has been dropped.
        if self.switching.is_some() {
            return wait_for(Cause::AnotherChange.in_queue(seen));
        }
        if seen.view().marks.fault.is_some() {
            return Err("the program has halted".into());
        }
        if seen.view().amendments.has_forgotten(&addition.name) {
            return Err(
                format!("the name `{}` has been used in this run; choose another", addition.name).into()
            );
        }
        let role = Role::of(&addition)?;
        let reached = seen.view().marks.ingested.max(finished);
        let is_late = |at| if addition.replaces { at < reached } else { !can_start_at(seen, at, false) };
        if let Some(at) = addition.at.filter(|&at| is_late(at)) {
            let earliest = to_name(seen, reached, 2 * START_LEAD).0;
            return Err(format!(
                "too late to start at {}; the earliest position that will do is {earliest}",
                at.0
            )
            .into());
        }
        let since = *pending.since.get_or_insert(seen.now);
        self.check_attempts(pending.last_attempt, since)?;
        self.await_turn_to_amend(seen)?;
        if !are_stored(seen, &addition.tables)? {
            let tables = addition.tables.iter().flat_map(|&update| staged_table(seen, update));
            return wait_for(Cause::Tables { bytes: tables.map(|entry| entry.bytes).sum() });
        }
        // Input that is just short of a replacement's start will soon either pass it or be seen to rest.
        if addition.at.is_some_and(|at| !can_start_at(seen, at, addition.replaces)) {
            return wait_for(Cause::BetterMoment.in_queue(seen));
        }
        match pending.prepared.take() {
            Some(Prepared::Addition(Ok(amending))) => {
                let baggage = checked_baggage(seen, &addition, role, &amending)?;
                return Ok((*amending, baggage));
            }
            Some(Prepared::Addition(Err(Refusal { is_temporary: true, .. })))
                if seen.now < since + STALL_TIMEOUT =>
            {
                pending.next_job = seen.now + REPLAN_INTERVAL;
            }
            Some(Prepared::Addition(Err(Refusal { why, .. }))) => return Err(why.into()),
            _ if seen.now < pending.next_job || jobs.is_running(Purpose::Request) => {}
            _ => self.plan_addition(seen, addition, reached, pending, jobs),
        }
        wait_for(wait_of_planning(seen, pending))
    }

    fn plan_addition(
        &self,
        seen: Observed,
        addition: Addition,
        reached: Position,
        pending: &Pending,
        jobs: &mut BackgroundJobs,
    ) {
        let Addition { id, name, program, taps, at, force, replaces, .. } = addition;
        let lead = START_LEAD * (1 << pending.attempts.min(MAX_DOUBLINGS));
        let from = at.unwrap_or_else(|| ahead_of_input(seen, reached, lead));
        let planner = self.planner(seen, seen.view().plans.basis.clone());
        let (request, build) = ((pending.link, pending.id), seen.log.draft.build);
        jobs.prepare(request, &seen.log.draft.view, move || {
            let program = PackedProgram::of_guest(program);
            let guest = GuestEntry { id, name, program, taps, from };
            let amending =
                Amending::new(Amendment::Add(guest), planner, build, force, replaces, Overlap::Required);
            Prepared::Addition(amending.map(Box::new))
        });
    }

    /// Whether a switch that leaves out removed stages can begin now.
    pub fn can_retire(&self, seen: Observed) -> bool {
        self.await_turn_to_amend(seen).is_ok() || (self.is_stranded(seen) && self.switching.is_none())
    }

    /// Whether the plan has lost a node, and the others cannot hold the program until removed stages have left it.
    fn is_stranded(&self, seen: Observed) -> bool {
        self.nothing_fits && needed_overlap(seen) == Overlap::IfItFits
    }

    pub fn note_replan(&mut self, outcome: &Replan) {
        self.nothing_fits = matches!(outcome, Replan::NothingFits(_));
        if matches!(outcome, Replan::Keep) {
            self.crawlers.note_plan();
        }
    }

    /// Succeeds once a switch can begin, and has no lost node to deal with first.
    fn await_turn_to_amend(&self, seen: Observed) -> Outcome<()> {
        if !has_lost_none(seen) {
            return wait_for(Cause::LostNodes);
        }
        let plans = seen.view().plans.log.len();
        // On a stream at rest no reader passes a cut, so no plan retires. The oldest must then be pushed out.
        let is_at_rest = !seen.flow().is_moving() && seen.now > self.switched + REST_TIMEOUT;
        self.await_turn(seen, plans < MAX_PLANS || is_at_rest)
    }

    /// Records what is to enter the view with the amendment that is being proposed.
    pub fn order_amendment(&mut self, seen: Observed, target: Target, baggage: Option<Baggage>) {
        let plans = &seen.view().plans;
        self.order = Some(SwitchRequest { baggage, ..SwitchRequest::new(plans.without.clone(), target) });
    }

    /// Starts to plan without the stages that were removed, once the floor has passed them.
    pub fn plan_retirement(&mut self, seen: Observed, jobs: &mut BackgroundJobs) {
        let floor = seen.view().marks.floor;
        let is_due = seen.running().graph.can_retire(floor);
        if !is_due
            || seen.now < self.next_retirement
            || !self.can_retire(seen)
            || jobs.is_running(Purpose::Retirement)
        {
            return;
        }
        self.next_retirement = seen.now + RETIRE_INTERVAL;
        let (plans, overlap) = (&seen.view().plans, needed_overlap(seen));
        let stranded = plans.log.last().filter(|_| self.is_stranded(seen));
        let nodes = stranded.map_or_else(|| plans.basis.clone(), |present| self.usable(seen, present));
        if nodes.is_empty() {
            return;
        }
        let (planner, build) = (self.planner(seen, nodes), seen.log.draft.build);
        jobs.start(Purpose::Retirement, &seen.log.draft.view, move || {
            Finished::Retirement(
                Amending::new(Amendment::Retire { floor }, planner, build, true, false, overlap)
                    .map(Box::new),
            )
        });
    }

    pub fn proposed_role(&self) -> Option<&Role> {
        Some(&self.order.as_ref()?.baggage.as_ref()?.role)
    }

    pub fn take_baggage(&mut self) -> Baggage {
        let baggage = self.order.as_mut().and_then(|order| order.baggage.take());
        baggage.expect("a guest is proposed with its baggage")
    }
}

/// Checks what the request brings against the amended graph, and that there is room for it all.
fn checked_baggage(
    seen: Observed,
    addition: &Addition,
    role: Role,
    amending: &Amending,
) -> Result<Baggage, RequestError> {
    let (view, old, new) = (seen.view(), &seen.running().graph, &amending.approved.plan.graph);
    let staged =
        addition.tables.iter().map(|&update| staged_table(seen, update).map(|it| (it.table, it.bytes)));
    let sizes = (old.tables.len()..new.tables.len()).map(|table| (table, new.tables[table].shape.bytes()));
    if !sizes.eq(staged.collect::<Result<Vec<_>, _>>()?) {
        return Err("another guest came in between, or the tables do not match the program; try again".into());
    }
    let subscriptions = addition.subscriptions.iter().map(|(name, own)| {
        let output = own.checked_add(old.outputs.len()).filter(|&output| output < new.outputs.len());
        Ok(Subscription {
            name: name.clone(),
            output: output.ok_or("the subscriptions do not match the program")?,
            slice: Slice::default(),
            since: ViewVersion(0),
            confirmed: 0,
            is_best_effort: addition.is_best_effort,
        })
    });
    let subscriptions = subscriptions.collect::<Result<Vec<_>, RequestError>>()?;
    check_room_to_subscribe(seen, &subscriptions)?;
    check_amendments(&view.amendments, std::slice::from_ref(&amending.amendment), new.outputs.kept().len())
        .map_err(|error| format!("this run has as many guests as it has room for: {error}"))?;
    if let Amendment::Add(guest) = &amending.amendment {
        check_backlog(seen, new, guest.from)?;
        // It would seem to carry on the run, while the disks filled behind it.
        let takes_over = addition.replaces || old.last_removal().is_some();
        if let Some(kept) = KeptInput::of(view, old).filter(|kept| takes_over && kept.from < guest.from) {
            return Err(kept.describe(old).into());
        }
    }
    Ok(Baggage { tables: addition.tables.clone(), subscriptions, role, carrying: addition.carrying.clone() })
}

fn staged_table(seen: Observed<'_>, update: u64) -> Result<&TableEntry, RequestError> {
    let entry = seen.view().tables.iter().find(|entry| entry.update == update && entry.from.is_none());
    entry.ok_or_else(|| "another guest came in between; try again".into())
}

/// The first frame that input at `reached` will not have reached after this long.
fn ahead_of_input(seen: Observed, reached: Position, lead: Duration) -> Position {
    Position((reached.0 + seen.flow().ingress.over(lead)).next_multiple_of(seen.running().graph.frame))
}

/// A position for a refusal to name: one that input at `reached` will not pass for this long, even just after a rest.
fn to_name(seen: Observed, reached: Position, lead: Duration) -> Position {
    Position((reached.0 + seen.flow().ingress.at_pace(lead)).next_multiple_of(seen.running().graph.frame))
}

/// A guest can start anywhere that the work has not reached, also within a backlog. One that `replaces` the program
/// must lie ahead of the input, so that readers hear of their end before they can pass it.
///
/// One for which input is kept may start behind the work, although other outputs with state then wait for a replay.
pub fn can_start_at(seen: Observed, from: Position, replaces: bool) -> bool {
    let is_awaited = || KeptInput::all(seen.view(), &seen.running().graph).any(|kept| kept.from == from);
    let fits_in_backlog = !replaces && (from >= earliest_cut(seen) || is_awaited());
    from >= seen.view().marks.floor && (fits_in_backlog || from >= earliest_live_cut(seen))
}

/// Whether these staged versions are safely stored. Fails if one has been displaced.
pub fn are_stored(seen: Observed, updates: &[u64]) -> Result<bool, RequestError> {
    let view = seen.view();
    // A node that has heard of a guest's proposal has heard of its tables, whatever others have been set since.
    let proposed = view.amendments.proposed.as_ref().map(|_| view.amendments.changed);
    let known = proposed.map_or(view.tables.changed, |it| it.min(view.tables.changed));
    let report = |node| seen.report(node).filter(|report| report.version >= known);
    updates.iter().try_fold(true, |are_stored, &update| {
        let hash = &staged_table(seen, update)?.hash;
        let has_it = |&node: &_| report(node).is_some_and(|it| it.tables.contains(hash));
        Ok(are_stored && view.roster.is_safe_on(view.roster.serving().filter(has_it)))
    })
}

/// Whether a source or a consumer is still checking the guest that was proposed at `since`. It could follow no view
/// that has committed the guest, and would soon stand still.
pub(super) fn awaits_clients(seen: Observed, since: Time) -> bool {
    let is_checking = |it: &Client| it.is_checking && !matches!(it.report, ClientReport::Nothing);
    matches!(seen.view().amendments.proposed, Some(Amendment::Add(_)))
        && seen.now < since + CHECK_TIMEOUT
        && seen.progress.clients().values().any(|it| is_checking(it) && seen.now < it.heard + CONTACT_TIMEOUT)
}

/// Where these outputs are to end, or why they cannot end `at` the position asked for. What lies before `finished` must
/// be kept.
pub fn find_end(
    seen: Observed,
    outputs: &[usize],
    finished: Position,
    at: Option<Position>,
    discard_unread: bool,
    attempts: u32,
) -> Result<End, RequestError> {
    let (graph, floor) = (&seen.running().graph, seen.view().marks.floor);
    let reached = finished.max(seen.view().marks.ingested);
    let lead = END_LEAD * (1 << attempts.min(MAX_DOUBLINGS));
    let soonest = Position(reached.0 + seen.flow().ingress.over(lead));
    let earliest = if discard_unread { floor } else { Position(soonest.0.next_multiple_of(graph.frame)) };
    let start = at.unwrap_or(earliest);
    let end = |&output: &usize| match at.is_some() && !discard_unread {
        true => graph.handover(output, start, None),
        false => graph.plain_end(output, start),
    };
    let mut ends = Vec::from_iter(outputs.iter().map(end));
    let wanted = ends.iter().map(|end| end.at).fold(start, Position::max);
    ends.iter_mut().for_each(|end| end.at = wanted);
    if let Some(end) = earlier_end(graph, &ends) {
        return Ok(End::Already(end));
    }
    if ends.iter().any(|end| graph.deadline(end) < earliest.min(soonest)) {
        let earliest = if discard_unread { floor } else { to_name(seen, reached, 3 * lead) }.0;
        return Err(format!(
            "too late to end at {}; the earliest position that will do is {earliest}",
            start.0
        )
        .into());
    }
    Ok(End::New(ends))
}

/// Where the last of these outputs ends already, if none goes beyond the end that is wanted.
pub fn earlier_end(graph: &Graph, ends: &[OutputEnd]) -> Option<Position> {
    ends.iter().try_fold(Position(0), |last, end| {
        let removal = graph.outputs[end.output].life.removal.filter(|_| !graph.is_shortened_by(end))?;
        Some(last.max(removal.at))
    })
}

/// Refuses to take its last output from an input. A guest that hangs must be given up all the same, if it holds up others.
pub fn check_inputs_stay_read(
    graph: &Graph,
    outputs: &[usize],
    at: Position,
    discard_unread: bool,
) -> Result<(), RequestError> {
    let after = graph.with_removal(outputs, at);
    let are_guests = outputs.iter().all(|&output| graph.outputs[output].life.guest.is_some());
    let frees_others = discard_unread && are_guests && after.last_removal().is_none_or(|last| last > at);
    let was_read = |input: &&Endpoint| graph.unread_inputs().all(|unread| unread.stream != input.stream);
    match after.unread_inputs().find(was_read).filter(|_| !frees_others) {
        Some(input) => {
            Err(format!("no output would be left of the input `{}`; `retune stop` ends a run", input.name)
                .into())
        }
        None => Ok(()),
    }
}

/// A fault's words come from the program, and the view has room for only so many.
pub fn shortened(mut fault: Fault) -> Fault {
    for text in [&mut fault.stage, &mut fault.what] {
        text.truncate(text.floor_char_boundary(crate::limits::MAX_FAULT_BYTES));
    }
    fault
}

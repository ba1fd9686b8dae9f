//! Amends the running program.
//!
//! A guest joins by a switch: its amendment is proposed with a plan that has its stages, and the two are committed
//! together, at a cut that is no later than the guest's start. A removal is only a record in the view, since every plan
//! can stop a stage where it is. Once the floor has passed it, one more switch leaves the removed stages out.

use std::time::Duration;

use retune_graph::{Endpoint, Fault, Graph, Position, Slice, StageId};
use retune_tuner::Tuner;

use super::cut::{earliest_cut, earliest_live_cut, has_lost_none};
use super::planner::{Approved, Planner, Refusal};
use super::switch::{MAX_PLANS, SwitchRequest};
use crate::Time;
use crate::controller::background_jobs::{Finished, Prepared, Purpose};
use crate::controller::ingest::disks::{check_backlog, check_disks};
use crate::controller::ingest::endings::end_of_finished;
use crate::controller::log::edit;
use crate::controller::observed::observed;
use crate::controller::progress::reports::Client;
use crate::controller::requests::{Outcome, REPLAN_INTERVAL, STALL_TIMEOUT};
use crate::controller::{Controller, Pending};
use crate::machine::ms;
use crate::model::resolved_view::Build;
use crate::model::revisions::amended;
use crate::model::view::{Amendment, AmendmentEntry, GuestEntry, PackedProgram, Subscription, TableEntry};
use crate::settings::CONTACT_TIMEOUT;
use crate::wire::bounds::{check_amendments, check_axes};
use crate::wire::report::ClientReport;
use crate::wire::request::{Addition, Reply, Target};

/// Unless it is told otherwise, a guest starts this far ahead of the input, which is the time for planning and preparing.
/// Each time that this proves too little, it is doubled.
const START_LEAD: Duration = ms(2000);
const MAX_DOUBLINGS: u32 = 5;
/// Outputs end this far ahead of the input at the earliest, so that their readers hear of the end before they pass it.
const END_LEAD: Duration = ms(1000);
/// The time between attempts to retire what was removed.
const RETIRE_INTERVAL: Duration = ms(5000);
/// With as many plans in force as there can be, an amendment waits this long after the last switch for one to retire.
const REST_TIMEOUT: Duration = ms(10_000);
/// Clients get as long to check a guest as the longest check is estimated to take.
const CHECK_TIMEOUT: Duration = ms(20_000);

/// A plan that has passed every check, and the amendment that it is for.
pub struct Amending {
    amendment: Amendment,
    approved: Approved,
}

/// What enters the view with the guest that is proposed.
pub struct Baggage {
    /// The updates under which its tables were staged.
    tables: Vec<u64>,
    subscriptions: Vec<Subscription>,
}

impl Amending {
    fn new(
        amendment: Amendment,
        mut planner: Planner,
        build: Build,
        force: bool,
    ) -> Result<Amending, Refusal> {
        let graph = amended(&planner.run.graph, &amendment, build)?;
        let axes = graph.streams.iter().map(|stream| stream.shape.axes.len()).max();
        check_axes(axes.unwrap_or(0)).map_err(|error| error.to_string())?;
        let reason = match &amendment {
            Amendment::Add(guest) => format!("`{}` joins at position {}", guest.name, guest.from.0),
            _ => "what was removed has finished, and is left out".into(),
        };
        if matches!(amendment, Amendment::Add(_)) {
            check_disks(&planner.view, &graph, planner.run.longest_span())?;
        }
        planner.run.graph = graph;
        Ok(Amending { approved: planner.amended_plan(force, reason)?, amendment })
    }
}

impl Controller {
    pub(in crate::controller) fn add(&mut self, addition: Addition, pending: &mut Pending) -> Outcome {
        self.observed().current(pending.origin.run)?;
        let tables = addition.tables.clone();
        self.try_to_add(addition, pending).inspect_err(|_| self.unstage(&tables))
    }

    fn try_to_add(&mut self, addition: Addition, pending: &mut Pending) -> Outcome {
        if let Some(guest) = self.view().amendments.guests().find(|guest| guest.id == addition.id) {
            return Ok(Some(Reply::Amended { at: guest.from }));
        }
        // Once it is proposed it may yet be committed, so nothing may be refused until it has been dropped.
        if self.switching.is_some() {
            return Ok(None);
        }
        if self.view().marks.fault.is_some() {
            return Err("the program has halted".into());
        }
        if let Some(at) = addition.at.filter(|&at| !self.can_start_at(at)) {
            let earliest = self.to_name(self.view().marks.ingested, 2 * START_LEAD).0;
            return Err(format!(
                "too late to start at {}; the earliest position that will do is {earliest}",
                at.0
            ));
        }
        let since = *pending.since.get_or_insert(self.now);
        self.check_attempts(pending.last_attempt, since)?;
        let is_timely = self.can_amend() && self.are_stored(&addition.tables)?;
        match pending.prepared.take() {
            _ if !is_timely => {}
            Some(Prepared::Addition(Ok(amending))) => {
                let baggage = self.baggage(&addition, &amending)?;
                pending.attempts += 1;
                self.propose_amendment(*amending, Some(baggage));
                pending.last_attempt = Some(self.view().plans.last_epoch);
            }
            Some(Prepared::Addition(Err(Refusal { is_temporary: true, .. })))
                if self.now < since + STALL_TIMEOUT =>
            {
                pending.next_job = self.now + REPLAN_INTERVAL;
            }
            Some(Prepared::Addition(Err(Refusal { why, .. }))) => return Err(why),
            _ if self.now < pending.next_job || self.jobs.is_running(Purpose::Request) => {}
            _ => self.plan_addition(addition, pending),
        }
        Ok(None)
    }

    fn plan_addition(&mut self, addition: Addition, pending: &Pending) {
        let Addition { id, name, program, taps, at, force, .. } = addition;
        let lead = START_LEAD * (1 << pending.attempts.min(MAX_DOUBLINGS));
        let from = at.unwrap_or_else(|| self.ahead_of_input(lead));
        let planner = self.planner(self.view().plans.basis.clone());
        let (request, build) = ((pending.link, pending.id), self.log.draft.build);
        self.jobs.prepare(request, &self.log.draft.view, move || {
            let guest = GuestEntry { id, name, program: PackedProgram::new(program), taps, from };
            let amending = Amending::new(Amendment::Add(guest), planner, build, force);
            Prepared::Addition(amending.map(Box::new))
        });
    }

    /// Whether a switch can begin now, and has no lost node to deal with first.
    fn can_amend(&self) -> bool {
        let plans = self.view().plans.log.len();
        // On a stream at rest no reader passes a cut, so no plan retires. The oldest must then be pushed out.
        let is_at_rest = !self.progress.flow().is_moving() && self.now > self.switched + REST_TIMEOUT;
        let has_room = plans > 0 && (plans < MAX_PLANS || is_at_rest);
        self.switching.is_none() && !self.is_on_trial() && has_lost_none(self.observed()) && has_room
    }

    /// The first frame that the input will not have reached after this long.
    fn ahead_of_input(&self, lead: Duration) -> Position {
        let (marks, frame) = (&self.view().marks, self.observed().running().graph.frame);
        Position((marks.ingested.0 + self.progress.flow().ingress.over(lead)).next_multiple_of(frame))
    }

    /// A position for a refusal to name: one that input at `reached` will not pass for this long, even just after a rest.
    fn to_name(&self, reached: Position, lead: Duration) -> Position {
        Position(
            (reached.0 + self.progress.flow().ingress.at_pace(lead))
                .next_multiple_of(self.observed().running().graph.frame),
        )
    }

    /// A guest can start anywhere that the work has not reached, also within a backlog.
    fn can_start_at(&self, from: Position) -> bool {
        from >= self.view().marks.floor
            && (from >= earliest_cut(self.observed()) || from >= earliest_live_cut(self.observed()))
    }

    /// Whether these staged versions are on two nodes. Fails if one has been displaced.
    fn are_stored(&self, updates: &[u64]) -> Result<bool, String> {
        let view = self.view();
        let report =
            |node| self.observed().report(node).filter(|report| report.version >= view.tables.changed);
        updates.iter().try_fold(true, |are_stored, &update| {
            let hash = &self.staged(update)?.hash;
            let holders = view.roster.serving().filter_map(report).filter(|it| it.tables.contains(hash));
            Ok(are_stored && holders.count() >= 2)
        })
    }

    fn staged(&self, update: u64) -> Result<&TableEntry, String> {
        let entry = self.view().tables.iter().find(|entry| entry.update == update && entry.from.is_none());
        entry.ok_or_else(|| "another guest came in between; try again".into())
    }

    /// Checks what the request brings against the amended graph, and that there is room for it all.
    fn baggage(&self, addition: &Addition, amending: &Amending) -> Result<Baggage, String> {
        let (view, old, new) = (self.view(), &self.observed().running().graph, &amending.approved.plan.graph);
        let staged = addition.tables.iter().map(|&update| self.staged(update).map(|it| (it.table, it.bytes)));
        let sizes = new.tables.iter().map(|table| table.shape.bytes()).enumerate().skip(old.tables.len());
        if !sizes.eq(staged.collect::<Result<Vec<_>, _>>()?) {
            return Err(
                "another guest came in between, or the tables do not match the program; try again".into()
            );
        }
        let subscriptions = addition.subscriptions.iter().map(|(name, own)| {
            let output = own.checked_add(old.outputs.len()).filter(|&output| output < new.outputs.len());
            Ok(Subscription {
                name: name.clone(),
                output: output.ok_or("the subscriptions do not match the program")?,
                slice: Slice::default(),
                since: 0,
                confirmed: 0,
                is_best_effort: addition.is_best_effort,
            })
        });
        let subscriptions = subscriptions.collect::<Result<Vec<_>, String>>()?;
        self.check_room_to_subscribe(&subscriptions)?;
        check_amendments(&view.amendments, &amending.amendment, new.outputs.len())
            .map_err(|error| format!("this run has had as many guests as it has room for: {error}"))?;
        if let Amendment::Add(guest) = &amending.amendment {
            check_backlog(self.observed(), new, guest.from)?;
        }
        Ok(Baggage { tables: addition.tables.clone(), subscriptions })
    }

    fn propose_amendment(&mut self, Amending { amendment, approved }: Amending, baggage: Option<Baggage>) {
        let plans = &self.view().plans;
        // A plan that the operator wrote out does not have the same stages.
        let target = if let Target::Plan(_) = plans.target { Target::Best } else { plans.target.clone() };
        self.order = Some(SwitchRequest { baggage, ..SwitchRequest::new(plans.without.clone(), target) });
        if let (Amendment::Add(guest), Some(run)) = (&amendment, &mut self.log.draft.run) {
            run.propose_guest(guest, approved.plan.graph.clone());
        }
        edit!(self, amendments).proposed = Some(amendment);
        self.propose(approved);
    }

    /// Whether a source or a consumer is still checking the guest that was proposed at `since`. It could follow no view
    /// that has committed the guest, and would soon stand still.
    pub(in crate::controller) fn awaits_clients(&self, since: Time) -> bool {
        let is_checking = |it: &Client| it.is_checking && !matches!(it.report, ClientReport::Nothing);
        matches!(self.view().amendments.proposed, Some(Amendment::Add(_)))
            && self.now < since + CHECK_TIMEOUT
            && self
                .progress
                .clients()
                .values()
                .any(|it| is_checking(it) && self.now < it.heard + CONTACT_TIMEOUT)
    }

    /// Commits the amendment that is proposed, if there is one. Returns the latest cut that its plan may have.
    pub(in crate::controller) fn commit_amendment(&mut self) -> Result<Position, String> {
        let Some(amendment) = self.view().amendments.proposed.clone() else { return Ok(Position(u64::MAX)) };
        let latest_cut = match &amendment {
            Amendment::Add(guest) => self.admit(guest).map(|()| guest.from)?,
            _ => Position(u64::MAX),
        };
        edit!(self, amendments).proposed = None;
        self.amend(amendment);
        let graph = self.observed().running().graph.clone();
        // A best-effort reader that returns must still learn what it has missed.
        let floor = self.observed().running().floor.clone();
        edit!(self, subscriptions).retain(|it| {
            let has_missed = it.is_best_effort && it.confirmed < graph.output_before(&floor, it.output);
            has_missed || !graph.outputs[it.output].life.is_retired()
        });
        Ok(latest_cut)
    }

    fn admit(&mut self, guest: &GuestEntry) -> Result<(), String> {
        let baggage = self.order.as_mut().and_then(|order| order.baggage.take());
        let Baggage { tables, subscriptions } = baggage.expect("a guest is proposed with its baggage");
        if !self.can_start_at(guest.from) {
            return Err(format!(
                "the stream reached the start of `{}` before the nodes were ready",
                guest.name
            ));
        }
        if !self.are_stored(&tables)? {
            return Err(format!("the tables of `{}` are no longer on two nodes", guest.name));
        }
        self.check_room_to_subscribe(&subscriptions)?;
        for entry in edit!(self, tables).iter_mut().filter(|entry| tables.contains(&entry.update)) {
            entry.from = Some(Position(0));
        }
        edit!(self, subscriptions).extend(subscriptions);
        Ok(())
    }

    fn amend(&mut self, amendment: Amendment) {
        let version = self.log.next();
        edit!(self, amendments).log.push(AmendmentEntry { version, amendment });
        self.log.draft.refresh();
        self.tuner.iter_mut().for_each(Tuner::follow_amendment);
        self.hold_tuner();
    }

    pub(in crate::controller) fn remove(
        &mut self,
        name: &str,
        at: Option<Position>,
        discard_unread: bool,
        pending: &mut Pending,
    ) -> Outcome {
        let graph = self.observed().current(None)?.graph.clone();
        let outputs = graph.outputs_called(name);
        if outputs.is_empty() {
            return Err(format!("the program has no output or guest `{name}`; `retune status` lists them"));
        }
        let (floor, since) = (self.view().marks.floor, *pending.since.get_or_insert(self.now));
        let finished = if discard_unread {
            floor
        } else {
            let Some(stored) = self.ingest.stored_since(observed!(self), since) else {
                return self.ingest.await_inventory_poll(self.observed(), since);
            };
            end_of_finished(self.observed(), &outputs, &stored)
        };
        let reached = finished.max(self.view().marks.ingested);
        let soonest = Position(reached.0 + self.progress.flow().ingress.over(END_LEAD));
        let earliest = if discard_unread { floor } else { Position(soonest.0.next_multiple_of(graph.frame)) };
        let ends = outputs.iter().map(|&output| graph.outputs[output].life.removal.map(|it| it.at));
        let handover = |at| outputs.iter().map(|&output| graph.handover(output, at)).fold(at, Position::max);
        let wanted = at.map_or(earliest, |at| if discard_unread { at } else { handover(at) });
        if let Some(Some(end)) = ends.max_by_key(|end| end.unwrap_or(Position(u64::MAX)))
            && end <= wanted
        {
            return Ok(Some(Reply::Amended { at: end }));
        }
        if wanted < earliest.min(soonest) {
            let earliest = if discard_unread { floor } else { self.to_name(reached, 3 * END_LEAD) }.0;
            return Err(format!(
                "too late to end at {}; the earliest position that will do is {earliest}",
                wanted.0
            ));
        }
        check_inputs_stay_read(&graph, &outputs, wanted, discard_unread)?;
        self.remove_outputs(outputs, wanted, None)?;
        self.decide(None, format!("the operator removed `{name}` at position {}", wanted.0));
        Ok(Some(Reply::Amended { at: wanted }))
    }

    fn remove_outputs(
        &mut self,
        outputs: Vec<usize>,
        at: Position,
        fault: Option<Fault>,
    ) -> Result<(), String> {
        let amendment = Amendment::Remove { outputs, at, fault };
        check_amendments(&self.view().amendments, &amendment, 0).map_err(|error| error.to_string())?;
        if self.view().amendments.proposed.is_some() {
            self.drop_switch("the program was amended meanwhile");
        }
        self.amend(amendment);
        Ok(())
    }

    /// A fault in a guest's stage ends the outputs that depend on that stage, just before it. Any other halts the run.
    pub(in crate::controller) fn notice_faults(&mut self) {
        let (view, Some(run)) = (self.view(), &self.log.draft.run) else { return };
        // Nodes forget their faults with each amendment, and report again any that it did not cure.
        let reports = view.roster.alive().filter_map(|node| self.observed().report(node));
        let fault =
            reports.filter(|it| it.version >= view.amendments.changed).find_map(|it| it.fault.clone());
        let Some(fault) = fault.filter(|_| view.marks.fault.is_none()) else { return };
        let (graph, floor) = (run.graph.clone(), view.marks.floor);
        let stage = graph.stages.iter().position(|it| it.name == fault.stage && it.life.guest.is_some());
        let fault = shortened(fault);
        if let Some(stage) = stage.map(StageId) {
            let (outputs, write) = (graph.outputs_after(stage), &graph[stage].writes[0]);
            let at = graph.position_of(write.stream, fault.firing.saturating_mul(write.push)).max(floor);
            if graph[stage].life.removal.is_some_and(|it| it.at <= at || it.count <= fault.firing) {
                return;
            }
            if self.remove_outputs(outputs, at, Some(fault.clone())).is_ok() {
                return self.decide(None, format!("a guest's outputs end at position {}, as {fault}", at.0));
            }
        }
        edit!(self, marks).fault = Some(fault);
    }

    /// Starts to plan without the stages that were removed, once the floor has passed them.
    pub(in crate::controller) fn retire_removed(&mut self) {
        if self.view().amendments.log.is_empty() || self.log.draft.run.is_none() {
            return;
        }
        self.expire_unused_tables();
        let floor = self.view().marks.floor;
        let is_due = self.observed().running().graph.can_retire(floor);
        if !is_due
            || self.now < self.next_retirement
            || !self.can_amend()
            || self.jobs.is_running(Purpose::Retirement)
        {
            return;
        }
        self.next_retirement = self.now + RETIRE_INTERVAL;
        let (planner, build) = (self.planner(self.view().plans.basis.clone()), self.log.draft.build);
        self.jobs.start(Purpose::Retirement, &self.log.draft.view, move || {
            Finished::Retirement(
                Amending::new(Amendment::Retire { floor }, planner, build, true).map(Box::new),
            )
        });
    }

    pub(in crate::controller) fn finish_retirement(&mut self, amending: Result<Box<Amending>, Refusal>) {
        let has_room = |it: &Amending| check_amendments(&self.view().amendments, &it.amendment, 0).is_ok();
        match amending {
            Ok(amending) if self.can_amend() && has_room(&amending) => {
                self.propose_amendment(*amending, None)
            }
            Ok(_) => {}
            Err(Refusal { why, .. }) => tracing::info!("removed stages stay in the plan for now: {why}"),
        }
    }
}

/// Refuses to take its last output from an input. A guest that hangs must be given up all the same, if it holds up others.
fn check_inputs_stay_read(
    graph: &Graph,
    outputs: &[usize],
    at: Position,
    discard_unread: bool,
) -> Result<(), String> {
    let after = graph.with_removal(outputs, at);
    let are_guests = outputs.iter().all(|&output| graph.outputs[output].life.guest.is_some());
    let frees_others = discard_unread && are_guests && after.last_removal().is_none_or(|last| last > at);
    let was_read = |input: &&Endpoint| graph.unread_inputs().all(|unread| unread.stream != input.stream);
    match after.unread_inputs().find(was_read).filter(|_| !frees_others) {
        Some(input) => {
            Err(format!("no output would be left of the input `{}`; `retune stop` ends a run", input.name))
        }
        None => Ok(()),
    }
}

/// A fault's words come from the program, and the view has room for only so many.
fn shortened(mut fault: Fault) -> Fault {
    for text in [&mut fault.stage, &mut fault.what] {
        text.truncate(text.floor_char_boundary(crate::limits::MAX_FAULT_BYTES));
    }
    fault
}

//! Adds guests to the running program, and removes outputs from it. The decisions are made in `plans/amending.rs`.

use std::collections::BTreeSet;

use retune_graph::{Graph, Life, OutputEnd, Position, StageId, Succession};

use crate::controller::Controller;
use crate::controller::callers::admission::check_room_to_subscribe;
use crate::controller::compaction::{Compaction, due_compaction};
use crate::controller::deadlines::Cause;
use crate::controller::end_checks::{Verdict, earliest_end};
use crate::controller::log::edit;
use crate::controller::observed::observed;
use crate::controller::plans::amending::{
    Amending, Baggage, End, are_stored, can_start_at, check_inputs_stay_read, earlier_end, find_end,
    shortened,
};
use crate::controller::plans::main_program::{self, Ending, Role, check_named, kept_for};
use crate::controller::plans::planner::Refusal;
use crate::controller::progress::eviction::due_eviction;
use crate::controller::progress::inheriting;
use crate::controller::progress::table_draft::Tables;
use crate::controller::requests::{NotDone, Outcome, Pending, wait_for};
use crate::controller::stored_succession::inferred_succession;
use crate::model::block::SourceId;
use crate::model::kept_input::{KeptInput, failed_outputs};
use crate::model::view::{Amendment, GuestEntry};
use crate::wire::bounds::check_amendments;
use crate::wire::request::{Addition, Reply, RequestError};

impl Controller {
    pub(super) fn add(&mut self, addition: Addition, pending: &mut Pending) -> Outcome {
        self.observed().current(pending.origin.run)?;
        let tables = addition.tables.clone();
        let outcome = self.try_to_add(addition, pending);
        if let Err(NotDone::Refused(_)) = outcome {
            self.unstage(&tables);
        }
        outcome
    }

    fn try_to_add(&mut self, mut addition: Addition, pending: &mut Pending) -> Outcome {
        if let Some(guest) = self.view().amendments.guests().find(|guest| guest.id == addition.id) {
            return Ok(Reply::Amended { at: guest.from });
        }
        // What is proposed may yet be committed, so it must be withdrawn before any refusal.
        if matches!(&self.view().amendments.proposed, Some(Amendment::Add(guest)) if guest.id == addition.id)
        {
            return wait_for(Cause::Preparation);
        }
        if let Role::Ordinary { mends: Some(name) } = Role::of(&addition)? {
            let kept = kept_for(self.view(), &self.observed().running().graph, &name)?;
            addition.at = addition.at.or(kept.iter().map(|kept| kept.from).min());
        }
        let finished = if addition.replaces {
            let outputs = Vec::from_iter(self.observed().running().graph.outputs.numbers());
            self.poll_finished(&outputs, pending)?
        } else {
            Position(0)
        };
        let (amending, baggage) =
            self.switcher.prepare_guest(observed!(self), addition, finished, pending, &mut self.jobs)?;
        if let Amendment::Add(guest) = &amending.amendment {
            self.records_with(&amending.approved.plan.graph, guest, &baggage)?;
        }
        pending.attempts += 1;
        (pending.polled, pending.finished) = (None, None);
        self.propose_amendment(amending, Some(baggage));
        pending.last_attempt = Some(self.view().plans.last_epoch);
        wait_for(Cause::Preparation)
    }

    /// The succession and the tables once this guest has joined, if the main programs would then read the sources' samples
    /// rightly, and no table that was set live is lost unasked.
    fn records_with(
        &self,
        joined: &Graph,
        guest: &GuestEntry,
        baggage: &Baggage,
    ) -> Result<(Succession, Tables), RequestError> {
        let (old, role) = (&self.observed().running().graph, &baggage.role);
        let joined = main_program::with_guest(self.view(), old, joined, guest, role)?;
        let (Baggage { tables, carrying, .. }, replaces) = (baggage, *role == Role::Replacement);
        self.source_notes.check_guest((self.observed(), &self.ingest), &joined, guest, replaces)?;
        let tables = inheriting::with_guest(self.observed(), &joined, guest, tables, carrying, replaces)?;
        Ok((joined.succession, tables))
    }

    /// An earlier release stored no succession.
    pub(in crate::controller) fn state_stored_succession(&mut self) {
        let is_unstated =
            self.view().amendments.succession.is_none() && !self.view().amendments.log().is_empty();
        if is_unstated && self.log.draft.agrees_with(&self.log.committed) {
            let succession = inferred_succession(self.view(), &self.observed().running().graph);
            edit!(self, amendments).succession = Some(succession);
            self.log.draft.refresh();
        }
    }

    /// How far the nodes' input has finished these outputs. The marks may be far behind
    /// that, as when the sources cannot reach the leader. It is only a hint for choosing an end.
    fn poll_finished(&mut self, outputs: &[usize], pending: &mut Pending) -> Outcome<Position> {
        if let Some(finished) = pending.finished {
            return Ok(finished);
        }
        let since = *pending.polled.get_or_insert(self.now);
        let Some(stored) = self.ingest.stored_since(observed!(self), since) else {
            return self.ingest.await_inventory_poll(self.observed(), since);
        };
        Ok(*pending.finished.insert(earliest_end(self.observed(), outputs, &stored)))
    }

    /// Whether the proposed plan may be committed now, as far as the outputs go that it ends and the sources that it
    /// fences. Fails if it never may.
    pub(super) fn are_proposed_ends_clear(&mut self) -> Result<bool, RequestError> {
        let view = self.view();
        let (Some(Amendment::Add(guest)), Some(plan)) = (&view.amendments.proposed, &view.plans.proposed)
        else {
            return Ok(true);
        };
        let role = self.switcher.proposed_role().expect("a guest is proposed with its baggage");
        let (run, replaces) = (self.observed().running(), *role == Role::Replacement);
        let joined = main_program::with_guest(view, &run.graph, &run.plans[&plan.epoch].graph, guest, role)?;
        let sources =
            self.source_notes.check_guest((self.observed(), &self.ingest), &joined, guest, replaces)?;
        if !replaces && sources.is_empty() {
            return Ok(true);
        }
        let ends = if replaces { joined.handovers(guest.id, guest.from) } else { Vec::new() };
        match self.check_ends(&ends, &sources)? {
            Verdict::Undecided => Ok(false),
            Verdict::Clear => Ok(true),
            Verdict::Overtaken => {
                Err("the input reached the start of a replacement before the nodes were ready".into())
            }
        }
    }

    fn check_ends(
        &mut self,
        ends: &[OutputEnd],
        sources: &BTreeSet<SourceId>,
    ) -> Result<Verdict, RequestError> {
        let verdict = self.end_checks.check(observed!(self), &mut self.ingest, ends, sources);
        self.publish_fence();
        sources.iter().for_each(|&source| self.fence_source(source));
        verdict
    }

    /// A new leader has no checks, so this also lifts the fence that the last one left.
    pub(in crate::controller) fn lift_unwanted_fences(&mut self) {
        self.end_checks.drop_unwanted();
        self.publish_fence();
    }

    fn publish_fence(&mut self) {
        let fence = self.end_checks.fence();
        if self.view().amendments.fence != fence {
            edit!(self, amendments).fence = fence;
        }
    }

    fn propose_amendment(
        &mut self,
        Amending { amendment, approved, target }: Amending,
        baggage: Option<Baggage>,
    ) {
        self.switcher.order_amendment(observed!(self), target, baggage);
        if let (Amendment::Add(guest), Some(run)) = (&amendment, &mut self.log.draft.run) {
            run.propose_guest(guest, approved.plan.graph.clone());
        }
        edit!(self, amendments).proposed = Some(amendment);
        self.propose(approved);
    }

    /// Commits the amendment that is proposed, if there is one. Returns the latest cut that its plan may have.
    pub(super) fn commit_amendment(&mut self) -> Result<Position, RequestError> {
        let Some(amendment) = self.view().amendments.proposed.clone() else { return Ok(Position(u64::MAX)) };
        let mut unclaimed = None;
        let (latest_cut, replacement) = match &amendment {
            Amendment::Add(guest) => {
                let baggage = self.switcher.take_baggage();
                let replacement = (baggage.role == Role::Replacement).then(|| guest.clone());
                unclaimed = (baggage.role != Role::BestEffort && baggage.subscriptions.is_empty())
                    .then(|| guest.name.clone());
                self.admit(guest, baggage).map(|()| (guest.from, replacement))?
            }
            _ => (Position(u64::MAX), None),
        };
        edit!(self, amendments).proposed = None;
        self.amend(amendment);
        let graph = self.observed().running().graph.clone();
        let ends = replacement.map_or(Vec::new(), |guest| graph.handovers(guest.id, guest.from));
        Amendment::ending(&graph, &ends).into_iter().for_each(|ending| self.amend(ending));
        unclaimed.into_iter().for_each(|name| self.await_first_readers(graph.outputs_called(&name)));
        // A best-effort reader that returns must still learn what it has missed. And only the subscriptions of an output
        // that has failed show whether input is to be kept for it, so a best-effort one must not outlast those that hold.
        let view = self.view();
        let is_watched =
            |&output: &usize| view.subscriptions.iter().any(|it| it.is_best_effort && it.output == output);
        let watched = failed_outputs(view).map(|(output, ..)| output).filter(is_watched);
        let failed = BTreeSet::from_iter(watched.chain(KeptInput::all(view, &graph).map(|kept| kept.output)));
        let floor = self.observed().running().floor.clone();
        edit!(self, subscriptions).retain(|it| {
            let has_missed = it.is_best_effort && it.confirmed < graph.output_before(&floor, it.output);
            has_missed || failed.contains(&it.output) || !graph.outputs[it.output].life.is_retired()
        });
        Ok(latest_cut)
    }

    fn admit(&mut self, guest: &GuestEntry, baggage: Baggage) -> Result<(), RequestError> {
        let Baggage { tables, subscriptions, role, .. } = &baggage;
        if !can_start_at(self.observed(), guest.from, *role == Role::Replacement) {
            return Err(format!(
                "the stream reached the start of `{}` before the nodes were ready",
                guest.name
            )
            .into());
        }
        if !are_stored(self.observed(), tables)? {
            return Err(format!("the tables of `{}` are no longer on two nodes", guest.name).into());
        }
        check_room_to_subscribe(self.observed(), subscriptions)?;
        let joined = &self.observed().running().plans[&self.view().plans.last_epoch].graph;
        let (succession, tables) = self.records_with(joined, guest, &baggage)?;
        edit!(self, amendments).succession = Some(succession);
        self.store_tables(tables);
        edit!(self, subscriptions).extend(baggage.subscriptions);
        Ok(())
    }

    fn amend(&mut self, amendment: Amendment) {
        // That would rename the snapshot at the floor, and the nodes would free it. The input before it is gone.
        let (version, floor) = (self.log.next(), self.view().marks.floor);
        assert!(amendment.position().is_none_or(|at| at >= floor), "an amendment lies below the floor");
        edit!(self, amendments).push(version, amendment);
        edit!(self, amendments).succession.get_or_insert_default();
        self.log.draft.refresh();
        self.record_fingerprint();
        self.switcher.tell_tuner_of_amendment(observed!(self));
    }

    pub(in crate::controller) fn remove(
        &mut self,
        name: &str,
        at: Option<Position>,
        discard_unread: bool,
        (next, drop): (&[String], &[String]),
        pending: &mut Pending,
    ) -> Outcome {
        let graph = self.observed().current(None)?.graph.clone();
        let outputs = graph.outputs_called(name);
        if outputs.is_empty() {
            return Err(
                format!("the program has no output or guest `{name}`; `retune status` lists them").into()
            );
        }
        let finished =
            if discard_unread { self.view().marks.floor } else { self.poll_finished(&outputs, pending)? };
        let end = match pending.fenced.take().filter(|ends| earlier_end(&graph, ends).is_none()) {
            Some(ends) => End::New(ends),
            None => find_end(self.observed(), &outputs, finished, at, discard_unread, pending.attempts)?,
        };
        let ending = |end| Ending { outputs: &outputs, at: end, asked: at, next, drop, discard_unread };
        // The last tokens of a long firing may reach beyond the term of a guest that is to take over.
        let hands_over = |end| {
            at.is_some_and(|at| at < end && !discard_unread)
                && end >= self.view().marks.floor
                && main_program::with_removal(self.view(), &graph, &ending(end))
                    .is_ok_and(|ended| ended.succession != graph.succession)
        };
        let ends = match end {
            End::Already(end) if hands_over(end) => {
                outputs.iter().map(|&it| graph.plain_end(it, end)).collect()
            }
            End::Already(end) => {
                match self.kept_to_discard(&outputs, at).filter(|_| discard_unread) {
                    Some(from) => self.discard_kept_input(&ending(from))?,
                    None => check_named(&graph, &ending(end))?,
                }
                return Ok(Reply::Amended { at: end });
            }
            End::New(ends) => ends,
        };
        let wanted = ends[0].at;
        check_inputs_stay_read(&graph, &outputs, wanted, discard_unread)?;
        let ended = main_program::with_removal(self.view(), &graph, &ending(wanted))?;
        if !discard_unread {
            // A guest may take over as the main program.
            let sources = self.source_notes.check((self.observed(), &self.ingest), &ended, wanted)?;
            match self.check_ends(&ends, &sources)? {
                Verdict::Clear => {}
                Verdict::Undecided => {
                    pending.fenced = Some(ends);
                    return wait_for(Cause::Nodes);
                }
                Verdict::Overtaken => {
                    pending.attempts += 1;
                    (pending.polled, pending.finished) = (None, None);
                    return wait_for(Cause::Nodes);
                }
            }
        }
        self.commit_removal(&ends, ended, drop)?;
        self.decide(None, format!("the operator removed `{name}` at position {}", wanted.0));
        Ok(Reply::Amended { at: wanted })
    }

    fn commit_removal(
        &mut self,
        ends: &[OutputEnd],
        ended: Graph,
        drop: &[String],
    ) -> Result<(), RequestError> {
        let tables = inheriting::with_removal(self.observed(), &ended, drop)?;
        self.remove_outputs(Amendment::ending(&self.observed().running().graph, ends))?;
        edit!(self, amendments).succession = Some(ended.succession);
        self.store_tables(tables);
        self.log.draft.refresh();
        Ok(())
    }

    /// Where to end these failed outputs so that their kept input is given up, unless they are to end `at` a later position.
    fn kept_to_discard(&self, outputs: &[usize], at: Option<Position>) -> Option<Position> {
        let kept = KeptInput::all(self.view(), &self.observed().running().graph);
        let from = kept.filter(|kept| outputs.contains(&kept.output)).map(|kept| kept.from).min();
        at.or(from).filter(|&at| Some(at) <= from).map(|at| at.max(self.view().marks.floor))
    }

    fn discard_kept_input(&mut self, ending: &Ending) -> Result<(), RequestError> {
        let (graph, at) = (&self.observed().running().graph, ending.at);
        let ends = Vec::from_iter(ending.outputs.iter().map(|&output| graph.plain_end(output, at)));
        self.commit_removal(&ends, main_program::with_removal(self.view(), graph, ending)?, ending.drop)?;
        self.decide(None, format!("the operator discarded the input that was kept from position {}", at.0));
        Ok(())
    }

    /// Ends the outputs of best-effort guests whose state holds the floor down. See [`due_eviction`].
    pub(in crate::controller) fn evict_slow_guests(&mut self, needs_room: bool) {
        let Some(ref eviction @ Amendment::Evict { ref outputs, at }) =
            due_eviction(self.observed(), needs_room)
        else {
            return;
        };
        if self.remove_outputs(vec![eviction.clone()]).is_ok() {
            let graph = &self.observed().running().graph;
            let guests = outputs.iter().filter_map(|&output| graph.outputs[output].name.split('.').next());
            let guests = Vec::from_iter(BTreeSet::from_iter(guests)).join("`, `");
            self.decide(
                None,
                format!("evicted `{guests}` at position {}, as best-effort state fell behind", at.0),
            );
        }
    }

    fn remove_outputs(&mut self, amendments: Vec<Amendment>) -> Result<(), RequestError> {
        check_amendments(&self.view().amendments, &amendments, 0)?;
        if self.view().amendments.proposed.is_some() {
            self.drop_switch("the program was amended meanwhile");
        }
        amendments.into_iter().for_each(|amendment| self.amend(amendment));
        Ok(())
    }

    /// A fault in a guest's stage ends the outputs that depend on that stage, just before it. So does one that a late
    /// reader meets in a stage whose end the input has passed. Any other halts the run.
    pub(in crate::controller) fn notice_faults(&mut self) {
        let (view, Some(run)) = (self.view(), &self.log.draft.run) else { return };
        // Nodes forget their faults with each amendment, and report again any that it did not cure.
        let reports = view.roster.alive().filter_map(|node| self.observed().report(node));
        let reports =
            reports.filter(|it| it.version >= view.amendments.changed && view.marks.fault.is_none());
        let faults = Vec::from_iter(reports.filter_map(|it| it.fault.clone()));
        let (graph, floor) = (run.graph.clone(), view.marks.floor);
        let Some(fault) = self.ingest.first_fault_in_stream(observed!(self), faults) else { return };
        let ingested = self.observed().ingested(self.observed().running());
        let may_fail = |life: Life| life.guest.is_some() || life.is_over(ingested);
        let stage = graph.stages.iter().position(|it| it.name == fault.stage && may_fail(it.life));
        let fault = shortened(fault);
        if let Some(stage) = stage.map(StageId) {
            let (outputs, write) = (graph.outputs_after(stage), &graph[stage].writes[0]);
            let at = graph.position_of(write.stream, fault.firing.saturating_mul(write.push)).max(floor);
            if graph[stage].life.removal.is_some_and(|it| it.at <= at || it.count <= fault.firing) {
                return;
            }
            if self
                .remove_outputs(vec![Amendment::Remove { outputs, at, fault: Some(fault.clone()) }])
                .is_ok()
            {
                return self.decide(None, format!("a guest's outputs end at position {}, as {fault}", at.0));
            }
        }
        edit!(self, marks).fault = Some(fault);
    }

    /// Frees what removed stages still take up: their tables, their places in the plan, and their records.
    pub(in crate::controller) fn retire_removed(&mut self) {
        if self.view().amendments.log().is_empty() || self.log.draft.run.is_none() {
            return;
        }
        self.expire_unused_tables();
        self.compact();
        self.switcher.plan_retirement(observed!(self), &mut self.jobs);
    }

    fn compact(&mut self) {
        let Some(Compaction { amendments, last_forgotten }) = due_compaction(self.observed()) else { return };
        *edit!(self, amendments) = amendments;
        self.log.draft.refresh();
        self.record_fingerprint();
        let graph = self.observed().running().graph.clone();
        edit!(self, tables).retain(|entry| graph.tables.place(entry.table).is_some());
        edit!(self, inheritance).prune(&graph);
        edit!(self, intents).prune(&graph);
        edit!(self, subscriptions).retain(|it| graph.outputs.get(it.output).is_some());
        if last_forgotten > self.view().marks.last_forgotten {
            edit!(self, marks).last_forgotten = last_forgotten;
        }
    }

    pub(in crate::controller) fn finish_retirement(&mut self, amending: Result<Box<Amending>, Refusal>) {
        let has_room = |it: &Amending| {
            check_amendments(&self.view().amendments, std::slice::from_ref(&it.amendment), 0).is_ok()
        };
        match amending {
            Ok(amending) if self.switcher.can_retire(self.observed()) && has_room(&amending) => {
                self.propose_amendment(*amending, None)
            }
            Ok(_) => {}
            Err(Refusal { why, .. }) => tracing::info!("removed stages stay in the plan for now: {why}"),
        }
    }
}

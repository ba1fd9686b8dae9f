//! What the controller does for each kind of request, and the start and the stop of a run.

use std::time::Duration;

use crate::controller::Controller;
use crate::controller::background_jobs::{Prepared, Purpose};
use crate::controller::callers::admission::check_room;
use crate::controller::deadlines::Cause;
use crate::controller::decisions::Decisions;
use crate::controller::ingest::sources::check_opener;
use crate::controller::ingest::successors::Successor;
use crate::controller::log::edit;
use crate::controller::membership::leaving::{
    may_wait_for_repair, nodes_to_drain, selected_nodes, wait_of_drain,
};
use crate::controller::observed::observed;
use crate::controller::plans::orders::nodes_for;
use crate::controller::progress::history::is_history_saved;
use crate::controller::requests::{NotDone, Outcome, Pending, check_run, wait_for};
use crate::controller::submission::Accepted;
use crate::model::view::{ClusterVersion, State, Turns};
use crate::wire::request::{Reply, Request, RequestError, Submission};
use crate::{Right, ViewVersion};

pub const DONE: Outcome = Ok(Reply::Done);

impl Controller {
    /// Returns the answer, or `None` if the request must be tried again. This is the only place where one comes to wait.
    pub(super) fn carry_out(&mut self, pending: &mut Pending) -> Option<Result<Reply, RequestError>> {
        let wait = match self.dispatch(pending) {
            Ok(reply) => return Some(Ok(reply)),
            Err(NotDone::Refused(why)) => return Some(Err(why)),
            Err(NotDone::Waiting(wait)) => wait,
        };
        // Sources and readers wait out any outage.
        if matches!(pending.request.right(), Right::Feed | Right::Read) {
            return None;
        }
        if matches!(wait.cause, Cause::Tables { .. })
            && let Some(heard) = self.submitters.last_heard(self.view().run_id())
        {
            pending.waited.cap(wait.cause, self.now - heard);
        }
        let why = pending.waited.add(self.observed(), wait).err()?;
        Some(self.give_up(pending, why))
    }

    /// Undoes what a request has begun, so that it never acts after its refusal.
    fn give_up(&mut self, pending: &Pending, why: RequestError) -> Result<Reply, RequestError> {
        if let Some(switch) = pending.epoch.and_then(|attempt| self.view().switches.ordered(attempt)) {
            return Ok(Reply::Switched { epoch: switch.epoch, cut: switch.cut });
        }
        if self.switcher.is_ordered_by(pending) {
            self.drop_switch(&why);
        }
        match &pending.request {
            Request::Add(addition) => self.unstage(&addition.tables),
            Request::SetTable { update, .. } => self.unstage(&[*update]),
            Request::Drain { selection, .. } => {
                let mut nodes = selected_nodes(self.observed(), selection)?;
                nodes.retain(|&node| self.view().roster[node].state == State::Draining);
                self.undo_drains(&nodes, &why);
            }
            _ => {}
        }
        Err(why)
    }

    fn dispatch(&mut self, pending: &mut Pending) -> Outcome {
        check_run(self.observed(), pending)?;
        check_opener(self.observed(), &pending.request)?;
        if let Some(Prepared::Refused(why)) = &pending.prepared {
            return Err(why.clone().into());
        }
        check_room(self.view(), &pending.request)?;
        let outcome = match pending.request.clone() {
            Request::Submit(submission) => self.submit(submission, pending),
            Request::Submitting { run } => {
                self.submitters.hear(self.now, run);
                DONE
            }
            Request::Stop { discard_unread: true } => self.stop(),
            Request::Stop { discard_unread: false }
                if !is_history_saved(self.observed(), pending.arrived)? =>
            {
                wait_for(Cause::Clients)
            }
            Request::Stop { discard_unread: false } => {
                self.ingest.check_stop(observed!(self), pending)?;
                self.stop()
            }
            Request::Switch(switch) => self.switch(switch, pending),
            Request::Add(addition) => self.add(addition, pending),
            Request::Remove { name, at, discard_unread, next, drop } => {
                self.remove(&name, at, discard_unread, (&next, &drop), pending)
            }
            Request::Tune { on } => {
                self.observed().current(None)?;
                edit!(self, plans).tune = on;
                self.switcher.overrule_tuner();
                self.decide(
                    None,
                    format!("the operator {} the tuner", if on { "released" } else { "paused" }),
                );
                DONE
            }
            Request::StageTable { run, entry } => self.stage_table(run, entry),
            Request::WithdrawTables { run, table, positions } => self.withdraw_tables(run, table, &positions),
            Request::SetTable { run, update, at } => self.set_table(run, update, at, &mut pending.since),
            Request::Drain { selection, undo: false } => {
                let nodes = nodes_to_drain(self.observed(), &selection)?;
                let in_service = nodes.iter().find(|&&node| self.view().roster[node].state == State::Up);
                if let Some(&node) = in_service.filter(|_| pending.has_begun) {
                    let name = self.view().roster.name(node);
                    return Err(format!(
                        "the drain was undone, or the node was restarted: {name} is in service"
                    )
                    .into());
                }
                if self.drain(&nodes)? { DONE } else { wait_for(wait_of_drain(self.observed(), &nodes)) }
            }
            Request::Drain { selection, undo: true } => {
                selected_nodes(self.observed(), &selection)?
                    .into_iter()
                    .for_each(|node| self.undo_drain(node));
                DONE
            }
            Request::Forget { node, accept_loss } => {
                let node = self.observed().node_named(&node)?;
                match self.forget(node, accept_loss) {
                    Err(_) if may_wait_for_repair(self.observed(), node, pending.arrived) => {
                        wait_for(Cause::Copies)
                    }
                    outcome => Ok(outcome.map(|()| Reply::Done)?),
                }
            }
            Request::GiveUp => self.give_up_on_request(pending),
            Request::FinishUpgrade { to, force } => self.finish_upgrade(to, force),
            Request::Status | Request::LatestStatus => {
                return Ok(Reply::Status(Box::new(self.status())));
            }
            Request::Why => return Ok(Reply::Why(self.why())),
            Request::Gateway(report) => {
                let reply = self.ingest.hear_gateway(observed!(self), pending.link, *report)?;
                return Ok(Reply::Gateway(Box::new(reply)));
            }
            Request::Supply(report) => {
                return self
                    .ingest
                    .hear_supplier(observed!(self), pending.arrived, *report)
                    .map(Reply::Supply)
                    .map_err(Into::into);
            }
            Request::Stored { input, range } => {
                return self.ingest.stored(observed!(self), input, &range, pending);
            }
            Request::DeclareAbsent(parts) => self.declare_absent(parts),
            Request::Open { run, input, range, is_filler, secret } => {
                self.open(run, input, range, is_filler, false, secret)
            }
            Request::Renew { run, source, incarnation, is_stuck, secret } => {
                self.renew(run, (source, incarnation), is_stuck, secret)
            }
            Request::Succeed { run, input, range, earliest_frame, needs_jury, host, secret } => {
                let (request, secret) = ((pending.link, pending.id), secret.hash());
                self.succeed(
                    run,
                    (input, range),
                    Successor { request, secret, host, earliest_frame, needs_jury },
                )
            }
            Request::Yield { source, edge, secret, .. } => self.yield_turn(source, edge, secret),
            Request::Fill { run, source, incarnation, gaps, .. } => {
                self.fill(run, source, incarnation, &gaps)
            }
            Request::Rejoin { run, source, incarnation, at, .. } => self.rejoin(run, source, incarnation, at),
            Request::Adopt { run, source, adoption, .. } => {
                self.adopt(run, source, adoption, &mut pending.since)
            }
            Request::Mark { run, source, incarnation, acknowledged, note, end, is_last, .. } => {
                self.mark(pending, run, (source, incarnation), acknowledged, note, (end, is_last))
            }
            Request::Subscribe { run, name, output, slice, from, is_best_effort } => {
                self.subscribe(run, name, output, slice, from, is_best_effort)
            }
            Request::Confirm { run, name, output, confirmed } => {
                self.observed().current(Some(run))?;
                let version = self
                    .progress
                    .clients()
                    .get(&pending.link)
                    .map_or(ViewVersion(0), |client| client.version);
                if self.confirm(&name, output, confirmed, version) { DONE } else { wait_for(Cause::Clients) }
            }
            Request::Unsubscribe { name } => {
                edit!(self, subscriptions).retain(|subscription| subscription.name != name);
                self.leave_history(&name)
            }
            Request::SubscribeToHistory { name } => self.change_history(|history| history.subscribe(&name)),
            Request::ConfirmHistory { name, updates, horizon } => {
                self.change_history(|history| history.confirm(&name, &updates, horizon))
            }
            Request::LeaveHistory { name } => self.leave_history(&name),
        };
        if outcome.is_ok() {
            self.log.draft.refresh();
        }
        outcome
    }

    fn finish_upgrade(&mut self, to: ClusterVersion, force: bool) -> Outcome {
        let newest = self.releases.newest_of_servers(&self.callers);
        if to < newest {
            let why = format!(
                "this command speaks only up to version {to}, and a node or controller speaks {newest}"
            );
            return Err(format!("{why}; finish the upgrade with the newer release").into());
        }
        if to == *self.view().cluster_version {
            return DONE;
        }
        if !self.releases.has_called_the_roll(self.now) {
            return wait_for(Cause::Nodes);
        }
        self.releases.check_upgrade(&self.describe(), to, force)?;
        tracing::info!(version = %to, force, "finished the upgrade");
        self.raise_cluster_version(to);
        self.decide(None, format!("the operator committed cluster version {to}"));
        DONE
    }

    fn submit(&mut self, submission: Submission, pending: &mut Pending) -> Outcome {
        match &*self.view().run {
            Some(old) if old.id == submission.run.id => return DONE,
            Some(old) => {
                let file = &old.program.file;
                return Err(match self.observed().state() {
                    "ended" => format!("{file} has ended, but its run stays until `retune stop` discards it"),
                    "halted" => {
                        format!("{file} has halted, but its run stays until `retune stop` discards it")
                    }
                    state => format!("{file} is {state}; `retune stop` ends it"),
                }
                .into());
            }
            None => {}
        }
        let Some(Prepared::Submission(accepted)) = pending.prepared.take() else {
            if !self.jobs.is_running(Purpose::Request) {
                let nodes = match self.view().roster.serving().count() {
                    0 | 1 => Err("input is kept on two nodes, and fewer than two are up".into()),
                    _ => nodes_for(self.observed(), &submission.first_plan).map(|(_, nodes)| nodes),
                };
                let (request, view, build) =
                    ((pending.link, pending.id), self.view().clone(), self.log.draft.build);
                self.jobs.prepare(request, &self.log.draft.view, move || {
                    let accepted = Accepted::new(submission, view, build, nodes).map(Box::new);
                    Prepared::Submission(accepted)
                });
            }
            return wait_for(Cause::Planning);
        };
        let Accepted { run, tables, subscriptions, running, first_plan } = *accepted?;
        let (without, _) = nodes_for(self.observed(), &submission.first_plan)?;
        tracing::info!(run = run.id.to_string(), program = run.program.file, "submitted");
        *edit!(self, run) = Some(run);
        edit!(self, losses).give_up_after = submission.give_up_after;
        *edit!(self, tables) = tables;
        *edit!(self, subscriptions) = subscriptions;
        // These enter the view at once, so that a new leader would make the first plan in the same way.
        let plans = edit!(self, plans);
        (plans.tune, plans.without, plans.target) = (submission.tune, without, submission.first_plan.to);
        let outputs = running.graph.outputs.numbers().collect();
        self.log.draft.run = Some(running);
        if self.view().subscriptions.is_empty() {
            self.await_first_readers(outputs);
        }
        self.record_fingerprint();
        self.switcher.start_tuner(observed!(self));
        let nodes = first_plan.nodes.clone();
        self.propose(first_plan);
        self.place(&nodes);
        DONE
    }

    pub(in crate::controller) fn drop_abandoned_run(&mut self, pause: Duration) {
        if self.submitters.has_abandoned_run(observed!(self), pause) {
            tracing::warn!("the submitter has gone before the tables reached the nodes");
            _ = self.stop();
        }
    }

    fn stop(&mut self) -> Outcome {
        tracing::info!("stopped the run");
        *edit!(self, run) = None;
        *edit!(self, fingerprint) = None;
        *edit!(self, amendments) = Default::default();
        *edit!(self, plans) = Default::default();
        *edit!(self, switches) = Default::default();
        *edit!(self, placements) = Default::default();
        *edit!(self, marks) = Default::default();
        *edit!(self, is_stopping) = false;
        edit!(self, sources).clear();
        *edit!(self, source_hosts) = Default::default();
        *edit!(self, turns) = Turns::cleared(self.log.next());
        *edit!(self, losses) = Default::default();
        *edit!(self, ends) = Default::default();
        edit!(self, tables).clear();
        *edit!(self, inheritance) = Default::default();
        *edit!(self, intents) = Default::default();
        edit!(self, subscriptions).clear();
        *edit!(self, history) = Default::default();
        self.reset_roster();
        self.end_checks = Default::default();
        self.losses = Default::default();
        self.ingest.end_run();
        self.progress.end_run();
        self.switcher.end_run();
        self.decisions = Decisions::default();
        self.log.draft.refresh();
        DONE
    }
}

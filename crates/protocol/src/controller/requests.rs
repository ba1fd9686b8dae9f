//! What the controller does for each request. One that must wait is simply tried again with every tick.

use std::time::Duration;

use retune_compiler::{NodeId, Proposal};
use retune_graph::{Position, Slice};

use super::log::edit;
use super::switch::MOST_PLANS;
use super::{Controller, Pending};
use crate::machine::ms;
use crate::outlook::Running;
use crate::request::{Reply, Request, Submission, Switch, Target};
use crate::view::{RunId, State, Subscription, TableEntry};

/// A switch has taken over when output passes its cut, or after this long if none does.
const TAKEOVER_PATIENCE: Duration = ms(1000);
const FLOWING_TAKEOVER_PATIENCE: Duration = ms(10_000);
/// A switch that would stall output waits this long for a better moment, and is then refused.
const STALL_PATIENCE: Duration = ms(15_000);

/// `Ok(None)` means not yet.
pub(super) type Outcome = Result<Option<Reply>, String>;

pub(super) const DONE: Outcome = Ok(Some(Reply::Done));

impl Controller {
    pub(super) fn carry_out(&mut self, pending: &mut Pending) -> Outcome {
        if !pending.request.is_plausible() {
            return Err("no stream is that long".into());
        }
        let outcome = match pending.request.clone() {
            Request::Submit(submission) => self.submit(submission),
            Request::Stop => self.stop(),
            Request::Switch(switch) => self.switch(switch, pending),
            Request::Tune { on } => {
                self.current(None)?;
                edit!(self, plans).tune = on;
                self.decide(
                    None,
                    format!("the operator {} the tuner", if on { "released" } else { "paused" }),
                );
                DONE
            }
            Request::StageTable { run, entry } => self.stage_table(run, entry),
            Request::SetTable { run, update, at } => self.set_table(run, update, at, &mut pending.since),
            Request::Drain { node, undo: false } => {
                Ok(self.drain(self.node_named(&node)?)?.then_some(Reply::Done))
            }
            Request::Drain { node: name, undo: true } => {
                let node = self.node_named(&name)?;
                // One that still waits would be tried again, and drain the node once more.
                let is_undone = |other: &mut Pending| matches!(&other.request, Request::Drain { node, .. } if *node == name);
                for Pending { link, id, .. } in self.pending.extract_if(.., is_undone) {
                    self.owed.push((self.term_began, link, id, Err("the drain was undone".into())));
                }
                if self.view().roster.is_alive(node) {
                    edit!(self, roster)[node].state = State::Up;
                }
                DONE
            }
            Request::Forget { node: name } => {
                let node = self.node_named(&name)?;
                if self.view().roster.is_alive(node) {
                    return Err(format!("{name} is not down; to take it out of service, drain it"));
                }
                edit!(self, roster)[node].is_forgotten = true;
                DONE
            }
            Request::Status => return Ok(Some(Reply::Status(Box::new(self.status())))),
            Request::Why => return Ok(Some(Reply::Why(self.why()))),
            Request::Open { run, input, range, nonce } => self.open(run, input, range, nonce),
            Request::Adopt { run, source, incarnation, from } => self.adopt(run, source, incarnation, from),
            Request::Mark { run, source, incarnation, acknowledged, note, end } => {
                self.mark(run, source, incarnation, acknowledged, note, end)
            }
            Request::Subscribe { run, name, output, slice, from } => {
                self.subscribe(run, name, output, slice, from)
            }
            Request::Confirm { run, name, output, confirmed } => {
                self.current(Some(run))?;
                let version = self.clients.get(&pending.link).map_or(0, |client| client.version);
                Ok(self.confirm(&name, output, confirmed, version).then_some(Reply::Done))
            }
            Request::Unsubscribe { name } => {
                edit!(self, subscriptions).retain(|subscription| subscription.name != name);
                DONE
            }
        };
        if matches!(outcome, Ok(Some(_))) {
            self.log.draft.refresh();
        }
        outcome
    }

    /// The run, if there is one and it is the one that the client means.
    pub(super) fn current(&self, meant: Option<RunId>) -> Result<&Running, String> {
        match &self.log.draft.run {
            Some(run) if meant.is_none_or(|meant| meant == run.id) => Ok(run),
            None if meant.is_none() => Err("no program is running; start one with `retune submit`".into()),
            _ => Err("the program was stopped".into()),
        }
    }

    fn node_named(&self, name: &str) -> Result<NodeId, String> {
        self.view()
            .roster
            .find(name)
            .ok_or_else(|| format!("there is no node `{name}`; `retune status` lists them"))
    }

    fn submit(&mut self, submission: Submission) -> Outcome {
        let Submission { run, tables, subscriptions, first_plan, tune } = submission;
        match &*self.view().run {
            Some(old) if old.id == run.id => return DONE,
            Some(old) => return Err(format!("{} is running; `retune stop` ends it", old.program.file)),
            None => {}
        }
        let graph = (self.log.draft.build)(&run.program)?;
        let sizes = graph.tables.iter().enumerate().map(|(index, table)| (index, table.shape.bytes()));
        if !sizes.eq(tables.iter().map(|entry| (entry.table, entry.bytes)))
            || subscriptions.iter().any(|&(_, output)| output >= graph.outputs.len())
        {
            return Err("the tables or subscriptions do not match the program".into());
        }
        if self.view().roster.serving().count() < 2 {
            return Err("input is kept on two nodes, and fewer than two are up".into());
        }
        tracing::info!(run = run.id.to_string(), program = run.program.file, "submitted");
        *edit!(self, run) = Some(run);
        *edit!(self, tables) = tables
            .into_iter()
            .map(|entry| TableEntry { from: Some(Position(0)), expired: false, ..entry })
            .collect();
        *edit!(self, subscriptions) = subscriptions
            .into_iter()
            .map(|(name, output)| Subscription {
                name,
                output,
                slice: Slice::default(),
                since: 0,
                confirmed: 0,
            })
            .collect();
        edit!(self, plans).tune = tune;
        self.log.draft.refresh();
        self.start_tuner();
        let begun =
            self.begin_switch(Switch { stop_the_world: false, ..first_plan }, "the first plan".into(), false);
        let begun = begun.and_then(|_| self.check_disks());
        if begun.is_err() {
            self.stop()?;
        }
        begun.and(DONE)
    }

    fn stop(&mut self) -> Outcome {
        tracing::info!("stopped the run");
        *edit!(self, run) = None;
        *edit!(self, plans) = Default::default();
        *edit!(self, placements) = Default::default();
        *edit!(self, marks) = Default::default();
        edit!(self, sources).clear();
        edit!(self, tables).clear();
        edit!(self, subscriptions).clear();
        if self.view().roster.0.iter().any(|member| member.doubt.is_some()) {
            edit!(self, roster).0.iter_mut().for_each(|member| member.doubt = None);
        }
        (self.flow, self.switching, self.tuner, self.decisions) = Default::default();
        self.log.draft.refresh();
        DONE
    }

    /// `None` if it would stall output just now, and `can_wait`.
    fn begin_switch(
        &mut self,
        switch: Switch,
        mut reason: String,
        can_wait: bool,
    ) -> Result<Option<u64>, String> {
        let without =
            switch.without.iter().map(|name| self.node_named(name)).collect::<Result<Vec<_>, _>>()?;
        let nodes: Vec<NodeId> =
            self.view().roster.serving().filter(|node| !without.contains(node)).collect();
        if nodes.is_empty() {
            return Err("that leaves no node to do the work".into());
        }
        let mut proposal = self.plan_for(&switch.to, &nodes)?;
        if let (Target::Plan(_), false) = (&switch.to, switch.stop_the_world)
            && let Some(choices) = self.with_shorter_units(&proposal.compiled)
            && let Ok(shorter) = Proposal::new(&proposal.compiled.graph, &choices, &self.machines(&nodes))
        {
            proposal = shorter;
            reason += "; its spans were cut to a frame, or at this rate filling them would stall output";
        }
        if let Some(why) = self.obstacle(&proposal).filter(|_| !switch.stop_the_world) {
            // State catches up and old plans retire, but the present plan stays as large as it is.
            let may_pass =
                self.view().plans.log.len() > 1 || self.lagging_state(&proposal.compiled).is_some();
            return if can_wait && may_pass { Ok(None) } else { Err(why) };
        }
        let plans = edit!(self, plans);
        (plans.without, plans.target) = (without, switch.to);
        if self.view().placements.0.is_empty() {
            self.place(proposal.shares.clone(), Vec::new());
        }
        Ok(Some(self.propose(proposal, nodes, switch.stop_the_world, reason)))
    }

    fn switch(&mut self, switch: Switch, pending: &mut Pending) -> Outcome {
        pending.run = Some(self.current(pending.run)?.id);
        let Some(epoch) = pending.epoch else {
            // One plan too many would push out the oldest before its work is done.
            let plans = self.view().plans.log.len();
            let has_room = plans < MOST_PLANS || self.now > self.switched + FLOWING_TAKEOVER_PATIENCE;
            if self.switching.is_none() && plans > 0 && has_room {
                let can_wait = self.now < *pending.since.get_or_insert(self.now) + STALL_PATIENCE;
                pending.epoch = self.begin_switch(switch, "the operator asked for it".into(), can_wait)?;
                self.hold_tuner();
            }
            return Ok(None);
        };
        let Some(entry) = self.view().plans.log.iter().find(|entry| entry.epoch >= epoch) else {
            // If it was dropped, it is begun again.
            pending.epoch.take_if(|_| self.switching.is_none());
            return Ok(None);
        };
        let is_flowing =
            self.flow.delivery.rate() > 0.0 && self.flow.delivery.position() < self.view().marks.ingested;
        let patience = if is_flowing { FLOWING_TAKEOVER_PATIENCE } else { TAKEOVER_PATIENCE };
        let passed = self.passed(entry.cut);
        let has_taken_over =
            passed.is_empty() || passed.contains(&true) || self.now > self.switched + patience;
        Ok(has_taken_over.then_some(Reply::Switched { epoch: entry.epoch, cut: entry.cut }))
    }
}

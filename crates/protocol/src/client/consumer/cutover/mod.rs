//! Takes a consumer across a switch of plans without a stall.
//!
//! A new plan is on `trial` until it has answered on time for a while. Until then, `fallback` decides when the old
//! plan is asked for tokens that the new one is late with. Each such help counts against the new plan.

mod fallback;
mod trial;

use retune_graph::{Name, Part, Region, StreamId};

use self::fallback::Fallback;
use self::trial::{Evidence, Trial, is_by_choice};
use super::assembly::Assembly;
use super::{Delivery, unit_end};
use crate::agent::Agent;
use crate::model::resolved_view::ResolvedRun;
use crate::model::route::Origin;
use crate::model::view::View;
use crate::wire::report::TrialReport;
use crate::{Epoch, Time, Urgency};

#[derive(Default)]
pub(super) struct Cutover {
    fallback: Fallback,
    trial: Trial,
    /// The old plan's answers. They are kept apart, since the same tokens may come from both plans.
    hedged: Assembly,
}

impl Cutover {
    /// The epoch of the newest plan that has passed its trial, or zero before the first delivery.
    pub fn passed(&self) -> Epoch {
        self.trial.passed()
    }

    pub fn report(&self) -> Option<TrialReport> {
        self.trial.report()
    }

    /// What it would show if the plan in charge made token `next` of `stream`.
    pub fn evidence(&self, view: &View, run: &ResolvedRun, stream: StreamId, next: u64) -> Evidence {
        self.trial.evidence(view, run, stream, next)
    }

    /// Returns the start of `awaited`, and the plan to ask for it, if a newer plan is late with it.
    ///
    /// Outputs without state run ahead of those with, so a cut may lie behind this reader. `committed` is the epoch of a
    /// plan that it has only just heard of. The unit that it has been waiting for must not begin all over again.
    pub fn poll(
        &mut self,
        agent: &Agent,
        run: &ResolvedRun,
        awaited: Name,
        committed: Option<Epoch>,
    ) -> Option<(Origin, Name)> {
        let (graph, stream, first) = (&run.graph, awaited.stream, awaited.tokens.start);
        let old = self.trial.passed();
        self.trial.tick(agent.now, || is_by_choice(agent.view(), old));
        let passed = self.trial.passed();
        let mut plans = agent.view().plans.log.iter().skip_while(|entry| entry.epoch != passed);
        let (old, new) = (plans.next()?, plans.next()?);
        let asked = awaited.tokens.end.min(run.length(stream));
        let [last, next] = [first.saturating_sub(1), first].map(|token| graph.position_of(stream, token));
        // An output that is far from the last one is no work for a moment: the old plan would have to catch up.
        if new.held || first >= asked || next < new.cut || next.0 - last.0 > agent.view().marks.window {
            return None;
        }
        let unit = unit_end(graph, &old.plan, stream, first) - first;
        let has_input = run.is_computable(&Name { tokens: first..first + 1, ..awaited.clone() });
        self.fallback.set_patient(self.trial.has_answered());
        let batch = match committed {
            None => self.fallback.poll(agent.now, first, unit, has_input),
            Some(epoch) => {
                let is_stateless = self.trial.evidence(agent.view(), run, stream, first) != Evidence::Final;
                if epoch != new.epoch || last < new.cut || !has_input || !is_stateless {
                    return None;
                }
                self.fallback.keep_going(agent.now, first, unit)
            }
        }?;
        let must_yield = graph.is_sequential() && self.fallback.has_had_head_start(agent.now);
        let batch = if must_yield { unit } else { batch };
        let end = unit_end(graph, &old.plan, stream, first + batch - 1).min(asked);
        let origin = Origin::Need { epoch: old.epoch, urgency: Urgency::Replay };
        self.fallback.asked_until(end);
        self.trial.is_late(plans.take_while(|entry| entry.cut <= next).last().unwrap_or(new).epoch);
        Some((origin, Name { tokens: first..end, ..awaited }))
    }

    /// Takes in an answer of the old plan.
    pub fn insert(&mut self, part: Part, epoch: Epoch) {
        self.hedged.insert(part, epoch);
    }

    /// The plan in charge has made the next tokens, so the old plan's answers are dropped.
    pub fn plan_delivered(&mut self, now: Time, delivery: &Delivery, evidence: Evidence) {
        // Answers with the old plan's between them would make the stream look slower than it is.
        match self.trial.has_needed_help() {
            true => self.fallback.start_afresh(),
            false => self.fallback.plan_answered(now, delivery.first + delivery.count),
        }
        self.trial.answered(now, delivery.epoch, evidence);
        self.hedged = Assembly::default();
    }

    /// The tokens from `first` on, if the old plan has made them. Call when the plan in charge has not.
    pub fn next(
        &mut self,
        stream: StreamId,
        region: &Region,
        first: u64,
        evidence: Evidence,
    ) -> Option<Delivery> {
        let delivery = self.hedged.next(stream, region, first)?;
        self.fallback.old_plan_answered();
        if evidence != Evidence::Final && self.fallback.ends_batch(first + delivery.count) {
            self.trial.helped();
        }
        Some(delivery)
    }
}

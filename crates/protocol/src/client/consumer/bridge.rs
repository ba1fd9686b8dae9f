//! Takes a consumer across a cut at which the new plan has not been seen to keep up.
//!
//! That is so after a switch that was not rehearsed, or whose shadow had no room or answered steadily later. The new
//! plan's first output may then be late. Until it comes, the consumer asks the old plan for the late tokens too, as
//! often as [`Pacing`] allows, and takes whichever answer comes first.

use retune_graph::{Name, Part, Region, StreamId};

use super::assembly::Assembly;
use super::pacing::Pacing;
use super::{Delivery, unit_end};
use crate::agent::Agent;
use crate::model::resolved_view::ResolvedRun;
use crate::model::route::Origin;
use crate::{Epoch, Time, Urgency};

#[derive(Default)]
pub(super) struct Bridge {
    pacing: Pacing,
    /// The epoch of the newest plan that has answered while it was in charge, or zero before the first delivery.
    served_by: Epoch,
    /// The old plan's answers. They are kept apart, since the same tokens may come from both plans.
    hedged: Assembly,
}

impl Bridge {
    pub fn served_by(&self) -> Epoch {
        self.served_by
    }

    /// Returns the start of `awaited`, and the plan to ask for it, if a newer plan is late with it.
    ///
    /// A cut may lie behind this reader. `committed` is the epoch of a plan that it has only just heard of. The unit
    /// that it has been waiting for must not begin all over again.
    pub fn poll(
        &mut self,
        agent: &Agent,
        run: &ResolvedRun,
        awaited: Name,
        committed: Option<Epoch>,
    ) -> Option<(Origin, Name)> {
        let (graph, stream, first) = (&run.graph, awaited.stream, awaited.tokens.start);
        let mut plans = agent.view().plans.log.iter().skip_while(|entry| entry.epoch != self.served_by);
        let (old, new) = (plans.next()?, plans.next()?);
        let asked = awaited.tokens.end.min(run.length(stream));
        let [last, next] = [first.saturating_sub(1), first].map(|token| graph.position_of(stream, token));
        // An output that is far from the last one is no work for a moment: the old plan would have to catch up.
        if new.held || first >= asked || next < new.cut || next.0 - last.0 > agent.view().marks.window {
            return None;
        }
        let unit = unit_end(graph, &old.plan, stream, first) - first;
        let has_input = run.is_computable(&Name { tokens: first..first + 1, ..awaited.clone() });
        let batch = match committed {
            None => self.pacing.poll(agent.now, first, unit, has_input),
            Some(epoch) => {
                let plan = run.plans.get(&old.epoch)?;
                let is_stateless = !plan.follows_state(plan.piece_of(stream)?);
                if epoch != new.epoch || last < new.cut || !has_input || !is_stateless {
                    return None;
                }
                self.pacing.keep_going(agent.now, first, unit)
            }
        }?;
        let must_yield = graph.is_sequential() && self.pacing.has_had_head_start(agent.now);
        let batch = if must_yield { unit } else { batch };
        let end = unit_end(graph, &old.plan, stream, first + batch - 1).min(asked);
        self.pacing.asked_until(end);
        Some((
            Origin::Need { epoch: old.epoch, urgency: Urgency::Replay },
            Name { tokens: first..end, ..awaited },
        ))
    }

    /// Takes in an answer of the old plan.
    pub fn insert(&mut self, part: Part, epoch: Epoch) {
        self.hedged.insert(part, epoch);
    }

    /// The plan in charge has made the next tokens, so the old plan's answers are dropped.
    pub fn plan_delivered(&mut self, now: Time, delivery: &Delivery) {
        self.pacing.plan_answered(now, delivery.first + delivery.count);
        (self.served_by, self.hedged) = (self.served_by.max(delivery.epoch), Assembly::default());
    }

    /// The tokens from `first` on, if the old plan has made them. Call when the plan in charge has not.
    pub fn next(&mut self, stream: StreamId, region: &Region, first: u64) -> Option<Delivery> {
        self.hedged.next(stream, region, first).inspect(|_| self.pacing.old_plan_answered())
    }
}

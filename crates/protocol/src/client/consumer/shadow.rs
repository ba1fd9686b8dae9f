//! A consumer's part in a rehearsal: it asks the proposed plan for its whole window too, while its live requests stand.
//!
//! No answer of the shadow is delivered before the commit, so the plan can be withdrawn at any moment. If it is
//! committed at the cut that it was rehearsed from, these requests and answers take the place of the live ones.

use std::collections::VecDeque;
use std::ops::Range;

use retune_graph::{Name, Part, Position};

use super::assembly::Assembly;
use super::race::Race;
use super::{Tag, unit_end};
use crate::agent::Agent;
use crate::agent::pull::Puller;
use crate::model::route::Origin;
use crate::model::view::PlanEntry;
use crate::{Epoch, Time, Urgency};

pub(super) struct Shadow {
    epoch: Epoch,
    cut: Position,
    /// The tokens that it has asked for.
    asked: Range<u64>,
    /// The units from its oldest unanswered one on.
    requests: VecDeque<Range<u64>>,
    answers: Assembly,
    race: Race,
}

/// A shadow's requests and answers, once they are live.
pub(super) struct Promoted {
    pub asked: u64,
    pub requests: VecDeque<Range<u64>>,
    pub answers: Assembly,
}

impl Shadow {
    /// For the tokens from `first` on.
    pub fn new(plan: &PlanEntry, first: u64) -> Shadow {
        let (requests, answers, race) = Default::default();
        Shadow { epoch: plan.epoch, cut: plan.cut, asked: first..first, requests, answers, race }
    }

    pub fn is_of(&self, plan: &PlanEntry) -> bool {
        (self.epoch, self.cut) == (plan.epoch, plan.cut)
    }

    /// The first token that it has yet to get.
    pub fn reached(&self) -> u64 {
        self.requests.front().map_or(self.asked.end, |tokens| tokens.start)
    }

    /// The plan's epoch, if it has been keeping up with live output.
    pub fn kept_up(&self, now: Time) -> Option<Epoch> {
        self.race.has_kept_up(now, self.requests.front().map(|tokens| tokens.end)).then_some(self.epoch)
    }

    /// Follows the live requests, which are for `awaited`. It keeps at most `max_requests` standing.
    pub fn follow(
        &mut self,
        agent: &mut Agent,
        puller: &mut Puller<Tag>,
        awaited: Name,
        max_requests: usize,
    ) {
        let had_kept_up = self.kept_up(agent.now).is_some();
        self.race.live_reached(agent.now, awaited.tokens.start);
        self.answers.discard_delivered(awaited.tokens.start);
        while let Some(done) =
            self.requests.pop_front_if(|it| !puller.is_waiting(Tag::Shadow { first: it.start }))
        {
            self.race.shadow_reached(agent.now, done.end);
        }
        if !had_kept_up && self.kept_up(agent.now).is_some() {
            agent.hurry();
        }
        let Some(plan) = agent.resolved.run.as_ref().and_then(|run| run.plans.get(&self.epoch)).cloned()
        else {
            return;
        };
        let origin = Origin::Need { epoch: self.epoch, urgency: Urgency::Shadow };
        while self.asked.end < awaited.tokens.end && puller.shadows() < max_requests {
            let first = self.asked.end;
            let tokens = first..unit_end(&plan.graph, &plan.plan, awaited.stream, first);
            // The output may have been removed since the live requests were made.
            if tokens.is_empty() {
                break;
            }
            puller.request(
                agent,
                Tag::Shadow { first },
                origin,
                &Name { tokens: tokens.clone(), ..awaited.clone() },
            );
            self.asked.end = tokens.end;
            self.requests.push_back(tokens);
        }
    }

    pub fn insert(&mut self, part: Part) {
        self.answers.insert(part, self.epoch);
    }

    /// Whether it has asked for everything from token `next` on that it has come to, and so can take over there.
    pub fn covers(&self, next: u64) -> bool {
        self.asked.contains(&next)
    }

    pub fn promote(self, puller: &mut Puller<Tag>) -> Promoted {
        for &Range { start: first, .. } in &self.requests {
            puller.promote(Tag::Shadow { first }, Tag::Planned { first }, Origin::Output);
        }
        Promoted { asked: self.asked.end, requests: self.requests, answers: self.answers }
    }

    pub fn cancel(self, agent: &mut Agent, puller: &mut Puller<Tag>) {
        self.requests.iter().for_each(|tokens| puller.cancel(agent, Tag::Shadow { first: tokens.start }));
    }
}

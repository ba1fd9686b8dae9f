//! How far a consumer has got in its output, and the answers from which it delivers the next tokens.

use std::collections::VecDeque;
use std::ops::Range;

use retune_graph::{Name, Region, StreamId};

use super::assembly::Assembly;
use super::bridge::Bridge;
use super::scouts::Scouts;
use super::shadow::{Promoted, Shadow};
use super::{Delivery, Tag};
use crate::agent::Agent;
use crate::agent::pull::Puller;
use crate::model::route::Origin;
use crate::model::view::GuestEnd;
use crate::{Epoch, Time};

/// `taken <= delivered <= asked`, all in tokens.
pub(super) struct Reading {
    pub output: usize,
    pub stream: StreamId,
    pub region: Region,
    /// How many tokens the caller lets us buffer.
    pub fits: u64,
    pub start: u64,
    pub taken: u64,
    pub delivered: u64,
    pub asked: u64,
    pub answered: u64,
    pub confirmed: u64,
    /// The requests that make `confirmed` durable, with what each covers.
    pub commits: Vec<(u64, u64)>,
    pub committed: u64,
    /// Once all has been taken, how the output ended. The run may forget that.
    pub finished: Option<Option<GuestEnd>>,
    /// The planned requests that reach beyond `delivered`.
    pub requests: VecDeque<Range<u64>>,
    pub planned: Assembly,
    pub shadow: Option<Shadow>,
    pub bridge: Bridge,
    pub scouts: Scouts,
    pub ready: VecDeque<Delivery>,
    pub progressed: Time,
}

impl Reading {
    pub fn name(&self, tokens: Range<u64>) -> Name {
        Name { stream: self.stream, tokens, region: self.region.clone() }
    }

    pub fn skip_to(&mut self, token: u64) {
        (self.requests, self.planned, self.shadow, self.bridge, self.scouts, self.ready) = Default::default();
        (self.taken, self.delivered, self.asked) = (token, token, token);
    }

    /// Delivers all that is whole.
    pub fn deliver(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>) {
        let mut has_bridged = false;
        loop {
            let (stream, first) = (self.stream, self.delivered);
            let delivery = if let Some(delivery) = self.planned.next(stream, &self.region, first) {
                // Whoever asked for the switch is waiting to hear of this.
                if (Epoch(1)..delivery.epoch).contains(&self.bridge.served_by()) {
                    agent.hurry();
                }
                self.bridge.plan_delivered(agent.now, &delivery);
                puller.cancel(agent, Tag::Bridge);
                delivery
            } else if let Some(delivery) = self.bridge.next(stream, &self.region, first) {
                has_bridged = true;
                delivery
            } else {
                break;
            };
            self.delivered += delivery.count;
            self.progressed = agent.now;
            self.ready.push_back(delivery);
            self.cancel_delivered(agent, puller);
        }
        if has_bridged {
            self.trim_oldest_request(agent, puller);
        }
    }

    fn cancel_delivered(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>) {
        while let Some(done) = self.requests.pop_front_if(|tokens| tokens.end <= self.delivered) {
            puller.cancel(agent, Tag::Planned { first: done.start });
        }
    }

    /// What another plan has delivered may be confirmed and released, so no request may reach back into it.
    fn trim_oldest_request(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>) {
        let first = self.delivered;
        if let Some(tokens) = self.requests.front_mut().filter(|it| it.start < first) {
            let (old, end) = (std::mem::replace(&mut tokens.start, first), tokens.end);
            self.planned.discard_before(end);
            puller.request(agent, Tag::Planned { first }, Origin::Output, &self.name(first..end));
            puller.cancel(agent, Tag::Planned { first: old });
        }
    }

    /// Asks the plan that is being rehearsed, if one is, for what has been asked of the present one.
    pub fn rehearse(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>, max_requests: usize) {
        let (Some(plan), Some(run)) = (agent.view().plans.rehearsed(), &agent.resolved.run) else { return };
        // A shadow that the floor has overtaken begins again.
        let floor = run.graph.output_before(&run.floor, self.output);
        if self.shadow.as_ref().is_none_or(|shadow| shadow.reached() < floor) {
            let cut = run.graph.written(&run.graph.front(plan.cut, &run.bounds.ends), self.stream);
            let overtaken = self.shadow.replace(Shadow::new(plan, cut.max(self.delivered)));
            overtaken.into_iter().for_each(|shadow| shadow.cancel(agent, puller));
        }
        let awaited = self.name(self.delivered..self.asked);
        if let Some(shadow) = &mut self.shadow {
            shadow.follow(agent, puller, awaited, max_requests);
        }
    }

    /// Call with each new view, before requests are routed again. Ends the shadow if its rehearsal is over.
    pub fn follow_rehearsal(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>) {
        let plans = &agent.view().plans;
        let is_over = |shadow: &mut Shadow| plans.rehearsed().is_none_or(|plan| !shadow.is_of(plan));
        let Some(shadow) = self.shadow.take_if(is_over) else { return };
        if !shadow.covers(self.delivered) || !plans.log.iter().any(|plan| shadow.is_of(plan)) {
            return shadow.cancel(agent, puller);
        }
        self.requests.iter().for_each(|tokens| puller.cancel(agent, Tag::Planned { first: tokens.start }));
        Promoted { asked: self.asked, requests: self.requests, answers: self.planned } =
            shadow.promote(puller);
        self.cancel_delivered(agent, puller);
        self.trim_oldest_request(agent, puller);
        self.deliver(agent, puller);
    }
}

//! Keeps a process's copy of the deal log fresh, and notices when the dealer has fallen silent.
//!
//! The dealer sends new deals to the followers that need them. Each also asks with every heartbeat for whatever it lacks, and the
//! time that the answer takes shows whether the dealer is keeping up. One that gets no timely answer asks nodes
//! instead. So a process that is cut off from the controller still deals like the others, and when the dealer has
//! died, all come to know the same last deals.

use std::time::Duration;

use super::{Agent, News};
use crate::agent::keep_alive::any_neighbour;
use crate::machine::ms;
use crate::model::deals::DealBatch;
use crate::model::view::View;
use crate::wire::report::deal_interval;
use crate::{Link, Message, Time};

/// How long the dealer may take to answer, before nodes are asked instead.
const ANSWER_TIMEOUT: Duration = ms(100);
/// And before frames that it has not dealt go by the ring.
pub(crate) const DEALER_TIMEOUT: Duration = ms(400);
/// The time between two questions to nodes. It is five times as long once they too have lost the dealer.
const GOSSIP_INTERVAL: Duration = ms(50);

/// What a process knows of the dealer's health.
#[derive(Default)]
pub(super) struct DealerContact {
    heartbeat_interval: Duration,
    /// When we asked the last question that a working dealer answered.
    direct: Time,
    /// That, or when a node last said that it hears the dealer.
    any: Time,
    next_gossip: Time,
}

impl DealerContact {
    fn is_direct(&self, now: Time) -> bool {
        now < self.direct + self.heartbeat_interval + ANSWER_TIMEOUT
    }

    /// `patience` is how long a node's answer may take. If our own link has a queue, the dealer's waits there too, and
    /// blocks that we then sent by the ring would each have to cross the network again.
    fn is_silent(&self, now: Time, patience: Duration) -> bool {
        now >= self.any + self.heartbeat_interval + DEALER_TIMEOUT.max(patience)
    }
}

impl Agent {
    /// Call with each new view.
    pub(super) fn follow_run(&mut self, old: &View) {
        self.resolved.deals.trim(self.resolved.view.marks.first_frame);
        if let Some(contact) = self.dealer.as_mut().filter(|_| self.resolved.view.run_id() != old.run_id()) {
            (contact.direct, contact.any) = (self.now, self.now);
            (self.resolved.deals, self.resolved.is_dealer_silent) = Default::default();
            self.ask_for_deals(Link::Controller);
        }
    }

    /// Call with each heartbeat.
    pub(super) fn follow_dealer(&mut self, heartbeat_interval: Duration) {
        if let Some(contact) = &mut self.dealer {
            contact.heartbeat_interval = heartbeat_interval;
            self.ask_for_deals(Link::Controller);
        }
    }

    fn ask_for_deals(&mut self, link: Link) {
        // On a new link the controller must first be told who we are, which the next heartbeat does.
        if let Some(run) = self.view().run_id().filter(|_| link != Link::Controller || self.is_connected()) {
            self.send(link, Message::Follow { run, have: self.resolved.deals.cursor(), sent: self.now });
        }
    }

    /// Whether we may tell others that the dealer is at work.
    pub(super) fn hears_dealer(&self) -> bool {
        self.dealer.as_ref().is_some_and(|contact| contact.is_direct(self.now))
    }

    pub(super) fn take_deals(&mut self, link: Link, batch: DealBatch, echo: Option<Time>) {
        let is_believed = !matches!(link, Link::Caller(_)) && self.refusal.is_none();
        let is_ours = self.view().run_id() == Some(batch.run);
        let Some(contact) = self.dealer.as_mut().filter(|_| is_believed && is_ours) else { return };
        if let Some(asked) = echo.filter(|&asked| asked <= self.now) {
            match link {
                Link::Controller => contact.direct = contact.direct.max(asked),
                // The node has found the dealer prompt, so any delay was on our own link.
                _ => contact.any = self.now,
            }
            contact.any = contact.any.max(contact.direct);
            self.resolved.is_dealer_silent &= contact.is_silent(self.now, self.peers.patience());
        }
        self.news.extend(self.resolved.deals.apply(batch).map(News::Dealt));
    }

    /// `lull` is how long this process itself has just been held up, which is not the dealer's fault.
    pub(super) fn watch_dealer(&mut self, lull: Duration) {
        let now = self.now;
        let Some(contact) = self.dealer.as_mut().filter(|_| self.resolved.run.is_some()) else { return };
        (contact.direct, contact.any) = (now.min(contact.direct + lull), now.min(contact.any + lull));
        let is_silent = contact.is_silent(now, self.peers.patience());
        if is_silent && !self.resolved.is_dealer_silent {
            self.news.push_back(News::Dealt(self.resolved.deals.cursor().end..u64::MAX));
        }
        self.resolved.is_dealer_silent = is_silent;
        if !contact.is_direct(now) && now >= contact.next_gossip {
            // The nodes of a large cluster all ask together, and are in no more hurry than the dealer.
            let round = deal_interval(self.me.map_or(0, |_| self.resolved.view.roster.0.len()));
            contact.next_gossip = now + GOSSIP_INTERVAL.max(round) * if is_silent { 5 } else { 1 };
            if let Some(node) = any_neighbour(self) {
                self.ask_for_deals(Link::Node(node));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use retune_compiler::NodeId;

    use super::*;
    use crate::fixture::{build, view};
    use crate::model::resolved_view::ResolvedView;

    #[test]
    fn late_answers_make_the_dealer_silent_unless_nodes_say_that_it_is_prompt() {
        for (link, is_silent) in [(Link::Controller, true), (Link::Node(NodeId(1)), false)] {
            let mut agent = Agent::new(build, 1);
            agent.resolved = ResolvedView::new(view(), build);
            let (run, cursor) = (agent.view().run_id().unwrap(), agent.resolved.deals.cursor());
            for now in (700..3000).step_by(50) {
                agent.advance(ms(now));
                agent.take_deals(link, agent.resolved.deals.batch_for(run, cursor), Some(ms(now - 700)));
                agent.watch_dealer(Duration::ZERO);
                assert_eq!(agent.resolved.is_dealer_silent, is_silent);
            }
        }
    }
}

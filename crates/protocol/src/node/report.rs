//! A node's heartbeat, by which it joins the cluster and reports to the controller.

use super::Node;
use crate::Message;
use crate::agent::ViewRefusal;
use crate::machine::ms;
use crate::settings::heartbeat_interval;
use crate::wire::report::{NodeReport, Usage};

impl Node {
    pub(super) fn heartbeat(&mut self) {
        let (have, interval) =
            (self.cx.agent.view().head(), heartbeat_interval(self.cx.agent.view().roster.0.len()));
        if !self.cx.agent.is_connected()
            || (self.cx.receipt().is_none()
                && self.cx.agent.is_heeded()
                && self.cx.agent.now >= self.next_join)
        {
            self.next_join = self.cx.agent.now + ms(1000);
            self.cx.agent.join(self.cx.profile.clone(), self.cx.boot, self.cx.predecessor);
        }
        self.join_refusal.take_if(|_| self.cx.receipt().is_some());
        let mut report =
            Box::new(if self.cx.receipt().is_some() { self.report() } else { NodeReport::default() });
        report.has_other_graph = self.cx.agent.refusal == Some(ViewRefusal::OtherGraph);
        self.cx
            .agent
            .heartbeat(Message::Heartbeat { have, as_of: self.cx.agent.leader_time(), report }, interval);
        self.cx.load.ask();
        self.compute.cool(&self.cx, &mut self.storage);
    }

    fn report(&mut self) -> NodeReport {
        let (agent, view) = (&self.cx.agent, self.cx.agent.view());
        let mut report = NodeReport {
            run: view.run_id(),
            version: view.version(),
            first_frame: view.marks.first_frame,
            silent: agent.peers.accused(agent.now),
            usage: Usage { clock: agent.now, meters: self.meters.clone(), ..Usage::default() },
            ..NodeReport::default()
        };
        self.storage.fill_report(agent, &mut report);
        self.compute.fill_report(&self.cx, &self.storage, &mut report);
        if let Some(rate) = self.link_test.full_rate() {
            let service = &mut report.usage.service;
            // An idle link carries the padding there and then back, so the test may show only half of its rate.
            service.link_rate = Some(service.link_rate.unwrap_or(rate).min(2.0 * rate));
            service.was_link_full = true;
        }
        report
    }
}

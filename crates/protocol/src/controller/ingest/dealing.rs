//! Connects the dealer to the view, and to the nodes and clients that follow it.

use retune_compiler::Crew;

use super::dealer::Table;
use crate::controller::Controller;
use crate::model::deals::DealCursor;
use crate::model::view::{Dealing, RunId};
use crate::wire::report::Load;
use crate::{Link, Message, Time};

impl Controller {
    /// Until its first commit, a leader cannot be sure that its term is the newest.
    fn may_deal(&self) -> bool {
        self.log.committed.version() >= self.term_began
    }

    pub(in crate::controller) fn follow(&mut self, link: Link, run: RunId, have: DealCursor, sent: Time) {
        let dealer = self.dealer.as_ref().filter(|dealer| dealer.run() == run && self.may_deal());
        let (Some(dealer), Some(caller)) = (dealer, self.callers.get_mut(&link)) else { return };
        caller.dealt = Some(dealer.cursor());
        let message =
            Message::Dealt { batch: dealer.batch_for(have), echo: dealer.is_dealing().then_some(sent) };
        self.send(link, message);
    }

    pub(in crate::controller) fn hear_load(&mut self, link: Link, load: Load) {
        let node = self.callers.get(&link).and_then(|caller| caller.node);
        if let (Some(dealer), Some(node)) = (&mut self.dealer, node) {
            if dealer.hear(self.now, node, load) && self.may_deal() {
                self.tell_deals(link);
            }
            self.deal();
        }
    }

    /// Holds a round, if one is due.
    pub(in crate::controller) fn deal(&mut self) {
        let (view, may_deal) = (&self.log.committed, self.may_deal());
        let Some(dealer) =
            self.dealer.as_mut().filter(|it| may_deal && it.is_due(self.now, view.roster.0.len()))
        else {
            return;
        };
        let run = self.log.draft.run.as_ref().filter(|run| run.id == dealer.run());
        let (Some(run), Some(placement)) = (run, view.placements.of(dealer.next_frame())) else { return };
        let (frame, marks) = (run.graph.frame, &view.marks);
        let pieces = run.plans.values().flat_map(|plan| &plan.plan.pieces);
        let table = Table {
            roster: &view.roster,
            shares: &placement.shares,
            circuit: placement.circuit,
            first_frame: marks.first_frame,
            ingested: marks.ingested.0.div_ceil(frame),
            asked: (marks.delivered.0 + marks.window) / frame,
            limit: marks.limit.0.div_ceil(frame),
            span: pieces
                .filter(|it| it.crew == Crew::Holders)
                .map(|it| it.span.div_ceil(frame))
                .max()
                .unwrap_or(1),
            deals_by_queue: view.run.as_ref().is_some_and(|run| run.dealing != Dealing::Ring),
        };
        let Some(audience) = dealer.round(self.now, &table) else { return };
        for link in self.nodes_first(|caller| caller.node.is_none_or(|node| audience.contains(&node))) {
            self.tell_deals(link);
        }
    }

    /// Sends a follower the deals that it has not been sent.
    fn tell_deals(&mut self, link: Link) {
        let (Some(dealer), Some(caller)) = (&self.dealer, self.callers.get_mut(&link)) else { return };
        if let Some(have) = caller.dealt.filter(|&have| have < dealer.cursor()) {
            caller.dealt = Some(dealer.cursor());
            self.send(link, Message::Dealt { batch: dealer.batch_for(have), echo: None });
        }
    }
}

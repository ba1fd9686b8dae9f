//! What the controller sends: views, replies, deals and questions, each in the order that its receivers rely on.

use std::collections::BTreeSet;

use bytes::Bytes;
use retune_compiler::{Circuit, NodeId};

use super::{Caller, Callers};
use crate::controller::ingest::dealer::Dealer;
use crate::controller::log::Log;
use crate::controller::observed::Observed;
use crate::controller::requests::Pending;
use crate::model::deals::DealCursor;
use crate::model::view::{Update, View};
use crate::wire::inventory_poll::Question;
use crate::wire::request::{Reply, RequestError};
use crate::{Link, Message, Net, Time, ViewVersion};

impl Callers {
    pub fn send(&mut self, link: Link, message: Message) {
        self.out.push_back(Net::Send { link, message, body: Bytes::new() });
    }

    pub fn has_output(&self) -> bool {
        !self.out.is_empty()
    }

    /// The next thing to send or close. Once there is none, the shell has closed every link that it was told to.
    pub fn poll(&mut self) -> Option<Net> {
        if self.out.is_empty() {
            self.closing.clear();
        }
        self.out.pop_front()
    }

    /// Takes note of a commit, before which the view was `old`.
    pub fn committed(&mut self, old: &View, log: &Log) {
        let new = &log.committed;
        // In a large cluster a proposal goes with the answers to heartbeats, so that nodes do not all prepare at once.
        let can_wait = || new.routes_as(old) && Circuit::of(new.roster.0.len()).is_some();
        if (new.routing() > old.routing() && !can_wait()) || new.version() == log.term_began {
            self.broadcasts.want();
        }
        // Nodes take no block from a successor that they have not heard of. Other clients need not know.
        let newest = |view: &View, source| view.turns.senders(source).last().map(|sender| sender.secret);
        if new.turns.changed_since(old.version()).any(|source| newest(new, source) != newest(old, source)) {
            self.broadcasts.want_for_nodes();
        }
        self.broadcasts.follow_marks(&new.marks);
        if new.run_id() != old.run_id() {
            self.links.values_mut().for_each(|caller| caller.dealt = None);
        }
    }

    /// Sends everybody the committed view if that is due, and then the replies that waited for it.
    pub fn broadcast(&mut self, seen: Observed) {
        let is_for_all = self.broadcasts.is_for_all();
        let audience = if is_for_all { self.links.len() } else { seen.view().roster.0.len() };
        if self.broadcasts.take(seen.now, audience) {
            let links = self.nodes_first(|caller| is_for_all || caller.node.is_some());
            links.into_iter().for_each(|link| self.tell(seen, link));
        }
        if !self.broadcasts.is_waiting() {
            self.announced = seen.log.committed.version();
        }
        self.pay(seen);
    }

    /// Sends a caller what it lacks of the committed view.
    pub fn tell(&mut self, seen: Observed, link: Link) {
        let view = &seen.log.committed;
        if let Some(caller) = self.links.get_mut(&link).filter(|_| view.version() >= seen.log.term_began) {
            if caller.first_view.is_some() {
                return self.send(link, Message::NoViewYet);
            }
            caller.heard.get_or_insert(seen.now);
            let update = Box::new(Update { clock: seen.now, ..view.update_for(caller.have) });
            if view.lineage.extends(view.version(), caller.have) {
                caller.have = view.head();
            }
            self.send(link, Message::Update(update));
        }
    }

    /// A reply follows the view that it speaks of, so that no client is ahead of the nodes that it turns to next.
    fn pay(&mut self, seen: Observed) {
        let announced = self.announced;
        for (_, link, id, reply) in self.owed.extract_if(.., |owed| owed.0 <= announced).collect::<Vec<_>>() {
            self.tell(seen, link);
            self.send(link, Message::Reply { id, reply: Box::new(reply) });
        }
    }

    /// Sends a node an inventory poll's question, after the view that it needs to answer.
    pub fn send_question(&mut self, seen: Observed, link: Link, question: &Question) {
        self.send_under(seen, link, question.version, Message::Count(question.clone()));
    }

    /// Sends a message that is heeded only under a view of this `version`, and first the view if need be.
    pub fn send_under(&mut self, seen: Observed, link: Link, version: ViewVersion, message: Message) {
        if self.links.get(&link).is_some_and(|caller| caller.have.version < version) {
            self.tell(seen, link);
        }
        self.send(link, message);
    }

    /// Holds a reply back until `version` has been committed and broadcast.
    pub fn owe(&mut self, version: ViewVersion, request: &Pending, reply: Result<Reply, RequestError>) {
        self.owed.push((version, request.link, request.id, reply));
    }

    /// Makes a caller a follower of the deal log, and sends it all that comes after `have`.
    pub fn follow_deals(&mut self, link: Link, dealer: &Dealer, have: DealCursor, sent: Time) {
        let Some(caller) = self.links.get_mut(&link) else { return };
        caller.dealt = Some(dealer.cursor());
        let echo = dealer.is_dealing().then_some(sent);
        self.send(link, Message::Dealt { batch: dealer.batch_for(have), echo });
    }

    /// Sends the newest deals to the nodes of `audience`, and then to the clients.
    pub fn announce_deals(&mut self, dealer: &Dealer, audience: &BTreeSet<NodeId>) {
        for link in self.nodes_first(|caller| caller.node.is_none_or(|node| audience.contains(&node))) {
            self.tell_deals(link, dealer);
        }
    }

    /// Sends a follower the deals that it has not been sent.
    pub fn tell_deals(&mut self, link: Link, dealer: &Dealer) {
        let Some(caller) = self.links.get_mut(&link) else { return };
        if let Some(have) = caller.dealt.filter(|&have| have < dealer.cursor()) {
            caller.dealt = Some(dealer.cursor());
            self.send(link, Message::Dealt { batch: dealer.batch_for(have), echo: None });
        }
    }

    /// The links of some callers, in the order in which to give them news. Nodes must know of a plan or a deal by
    /// the time that its blocks and requests come from clients.
    fn nodes_first(&self, is_chosen: impl Fn(&Caller) -> bool) -> Vec<Link> {
        let chosen = self.links.iter().filter(|(_, caller)| is_chosen(caller));
        let (nodes, clients): (Vec<_>, Vec<_>) = chosen.partition(|(_, caller)| caller.node.is_some());
        nodes.into_iter().chain(clients).map(|(&link, _)| link).collect()
    }
}

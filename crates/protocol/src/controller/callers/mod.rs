//! The controller's links to nodes and clients, and the requests that wait on them.
//!
//! A caller is a node or a client that has connected. [`Callers`] knows what each has been sent, holds its requests
//! until they can be answered, and queues all that the controller sends. It decides when a view or a reply may go out,
//! and how much one caller may cost the leader. It does not know what any request means: `steps/callers.rs` hands each
//! one to `steps/requests.rs`.

pub mod admission;
mod broadcast;
mod confirmation;
mod leases;
mod queries;
mod sending;
mod throttle;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use retune_compiler::NodeId;

use self::broadcast::Broadcasts;
use self::confirmation::Confirmations;
use self::queries::Queries;
use self::throttle::Throttle;
use super::background_jobs::Prepared;
use super::requests::Pending;
use crate::model::deals::DealCursor;
use crate::model::view::Head;
use crate::wire::request::{Reply, RequestError};
use crate::{Link, Net, Right, Time, ViewVersion};

/// The leader's connections, with what has come in on them and what is to go out.
#[derive(Default)]
pub struct Callers {
    links: BTreeMap<Link, Caller>,
    /// Of the callers that are no members.
    rights: BTreeMap<Link, Right>,
    /// Links that we have hung up on, and that the shell has yet to close. It may still pass on what they had sent.
    closing: BTreeSet<Link>,
    broadcasts: Broadcasts,
    /// The newest committed version for which no broadcast is waiting.
    announced: ViewVersion,
    pending: Vec<Pending>,
    throttle: Throttle,
    confirmations: Confirmations,
    queries: Queries,
    /// Replies that wait for a version to be committed.
    owed: Vec<(ViewVersion, Link, u64, Result<Reply, RequestError>)>,
    out: VecDeque<Net>,
}

#[derive(Default)]
struct Caller {
    /// What it has, or has been sent.
    have: Head,
    /// The version that must be committed before it gets its first view from us.
    first_view: Option<ViewVersion>,
    /// When we sent the last update that it is known to have got, or else the first. Its lease counts from then.
    heard: Option<Time>,
    node: Option<NodeId>,
    /// A node that remembers a history which we lack.
    dissents: bool,
    /// The name of a node whose folder belongs to another cluster.
    stranger: Option<String>,
    /// How much of the deal log it has been sent, if it follows that.
    dealt: Option<DealCursor>,
}

impl Callers {
    pub fn accepted(&mut self, link: Link, right: Right) {
        self.rights.extend((right != Right::Member).then_some((link, right)));
    }

    /// Forgets a link and its requests. Returns the node that had joined on it, if one had.
    pub fn lost(&mut self, link: Link) -> Option<NodeId> {
        self.pending.retain(|pending| pending.link != link);
        self.queries.forget(link);
        self.rights.remove(&link);
        self.links.remove(&link)?.node
    }

    /// Has the shell close a link.
    pub fn close(&mut self, link: Link) {
        self.out.push_back(Net::Close(link));
        self.closing.insert(link);
    }

    pub fn is_closing(&self, link: Link) -> bool {
        self.closing.contains(&link)
    }

    /// Whether a heartbeat or a `Join` has come on this link.
    pub fn knows(&self, link: Link) -> bool {
        self.links.contains_key(&link)
    }

    /// The node that has joined on this link.
    pub fn node_of(&self, link: Link) -> Option<NodeId> {
        self.links.get(&link)?.node
    }

    /// How many nodes stay out, because they remember commits that the control store has lost.
    pub fn dissenters(&self) -> usize {
        self.links.values().filter(|caller| caller.dissents).count()
    }

    /// The names of the nodes that stay out, because their folders belong to another cluster.
    pub fn strangers(&self) -> impl Iterator<Item = &str> {
        self.links.values().filter_map(|caller| caller.stranger.as_deref())
    }

    pub fn hear_stranger(&mut self, link: Link, have: Head, name: String) {
        self.greet(link, have).stranger = Some(name);
    }

    /// Records a node's request to join. It `dissents` if it remembers a history which we lack.
    pub fn hear_join(&mut self, link: Link, have: Head, dissents: bool) {
        self.greet(link, have).dissents = dissents;
    }

    /// Records the number under which the caller has joined, or that it was refused.
    pub fn set_node(&mut self, link: Link, have: Head, node: Option<NodeId>) {
        self.greet(link, have).node = node;
    }

    /// Records a node's heartbeat, and returns the node if it has joined on this link.
    pub fn hear_node(&mut self, link: Link, have: Head) -> Option<NodeId> {
        self.greet(link, have).node
    }

    /// Records a client's heartbeat. `heard` is the time on the last update that it got, which renews its lease.
    pub fn hear_client(&mut self, now: Time, link: Link, have: Head, heard: Option<Time>) {
        let caller = self.greet(link, have);
        caller.heard = caller.heard.max(heard.filter(|&heard| heard <= now));
    }

    /// Sends a new caller no view until `version` is committed.
    pub fn withhold_view(&mut self, link: Link, have: Head, version: ViewVersion) {
        self.greet(link, have).first_view = Some(version);
    }

    /// The requests that wait, apart from queries.
    pub fn pending(&self) -> &[Pending] {
        &self.pending
    }

    pub fn keep_waiting(&mut self, pending: Pending) {
        self.pending.push(pending);
    }

    pub fn take_pending(&mut self) -> Vec<Pending> {
        std::mem::take(&mut self.pending)
    }

    /// Takes the request with this link and number, if it still waits.
    pub fn take_request(&mut self, request: (Link, u64)) -> Option<Pending> {
        let index = self.pending.iter().position(|it| (it.link, it.id) == request)?;
        Some(self.pending.remove(index))
    }

    /// Has the chosen requests refused when they are next tried.
    pub fn refuse(&mut self, why: &RequestError, is_chosen: impl Fn(&Pending) -> bool) {
        for pending in self.pending.iter_mut().filter(|pending| is_chosen(pending)) {
            pending.prepared = Some(Prepared::Refused(why.clone()));
        }
    }

    /// The links on which these nodes have joined.
    pub fn links_of(&self, nodes: &BTreeSet<NodeId>) -> Vec<Link> {
        let theirs = self.links.iter().filter(|(_, it)| it.node.is_some_and(|node| nodes.contains(&node)));
        theirs.map(|(&link, _)| link).collect()
    }

    pub fn right_of(&self, link: Link) -> Right {
        self.rights.get(&link).copied().unwrap_or(Right::Member)
    }

    fn greet(&mut self, link: Link, have: Head) -> &mut Caller {
        // Updates arrive in order, so what was sent counts as had.
        self.links.entry(link).or_insert(Caller { have, ..Caller::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Message;
    use crate::controller::observed::Scene;
    use crate::fixture;
    use crate::wire::request::{Origin, Request};

    const CLIENT: Link = Link::Caller(1);
    const NODE: Link = Link::Caller(2);

    fn sent(callers: &mut Callers) -> Vec<(Link, Message)> {
        let messages = std::iter::from_fn(|| match callers.poll()? {
            Net::Send { link, message, .. } => Some((link, message)),
            Net::Close(link) => panic!("{link:?} was closed"),
        });
        messages.collect()
    }

    fn request(link: Link) -> Pending {
        let origin = Origin { client: 1, version: Default::default(), run: None };
        Pending::new(Time::ZERO, link, 7, origin, Request::Tune { on: true })
    }

    #[test]
    fn a_reply_waits_for_its_commit_and_follows_the_view() {
        let (mut scene, mut callers) = (Scene::new(fixture::view()), Callers::default());
        callers.hear_client(scene.now, CLIENT, Head::default(), None);
        callers.owe(scene.log.next(), &request(CLIENT), Ok(Reply::Done));
        callers.broadcast(scene.seen());
        assert!(sent(&mut callers).is_empty());
        scene.commit();
        callers.broadcast(scene.seen());
        let sent = sent(&mut callers);
        assert!(matches!(sent[..], [(CLIENT, Message::Update(_)), (CLIENT, Message::Reply { id: 7, .. })]));
    }

    #[test]
    fn nodes_get_a_new_view_before_clients() {
        let (scene, mut callers) = (Scene::new(fixture::view()), Callers::default());
        callers.hear_client(scene.now, CLIENT, Head::default(), None);
        callers.set_node(NODE, Head::default(), Some(NodeId(0)));
        callers.committed(&fixture::view(), &scene.log);
        callers.broadcast(scene.seen());
        assert!(sent(&mut callers).iter().map(|(link, _)| *link).eq([NODE, CLIENT]));
    }

    #[test]
    fn a_lost_link_takes_only_its_own_requests_with_it() {
        let mut callers = Callers::default();
        callers.set_node(NODE, Head::default(), Some(NodeId(0)));
        [CLIENT, NODE].into_iter().for_each(|link| callers.keep_waiting(request(link)));
        assert_eq!(callers.lost(NODE), Some(NodeId(0)));
        assert!(callers.pending().iter().map(|pending| pending.link).eq([CLIENT]));
    }
}

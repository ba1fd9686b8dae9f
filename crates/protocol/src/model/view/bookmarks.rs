//! The term in which each node, source and reader was last heard, so that the term history keeps what they remember.
//!
//! Only controllers need this, so it is a record of the control store, and no section of the view.

use std::collections::BTreeMap;

use retune_compiler::NodeId;
use serde::{Deserialize, Serialize};

use super::{RunId, Standing, View};
use crate::ViewVersion;
use crate::wire::report::ClientReport;

const KEY: &str = "bookmarks";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Client {
    Source(usize),
    /// By a hash of the subscription's name.
    Reader(u32),
}

/// Each bookmark is the first version of a term.
#[derive(Default, Serialize, Deserialize)]
pub struct Bookmarks {
    nodes: BTreeMap<NodeId, ViewVersion>,
    /// The run of the clients.
    run: Option<RunId>,
    clients: BTreeMap<Client, ViewVersion>,
    #[serde(skip)]
    term_began: ViewVersion,
    #[serde(skip)]
    is_unsaved: bool,
}

/// A flood of subscriptions in one term must not outgrow a commit.
const MAX_CLIENTS: usize = 2048;

impl Bookmarks {
    pub fn from_entries(entries: &[(String, Vec<u8>)]) -> Bookmarks {
        let entry = entries.iter().find(|(key, _)| key == KEY);
        entry.and_then(|(_, value)| postcard::from_bytes(value).ok()).unwrap_or_default()
    }

    /// Drops the bookmarks of those who cannot return. A node that has none may remember the last term.
    pub(crate) fn begin_term(&mut self, view: &View, term_began: ViewVersion) {
        let members = view.roster.iter().filter(|(_, member)| member.standing == Standing::Member);
        self.nodes = members.map(|(node, _)| (node, *self.nodes.get(&node).unwrap_or(&term_began))).collect();
        let readers = Vec::from_iter(view.subscriptions.iter().map(|it| reader(&it.name)));
        let may_return = |client: &Client| matches!(client, Client::Source(_)) || readers.contains(client);
        self.clients.retain(|client, _| self.run == view.run_id() && may_return(client));
        (self.term_began, self.is_unsaved) = (term_began, true);
    }

    /// Returns whether the bookmark has moved.
    pub(crate) fn hear_node(&mut self, node: NodeId) -> bool {
        let has_moved = self.nodes.insert(node, self.term_began) != Some(self.term_began);
        self.is_unsaved |= has_moved;
        has_moved
    }

    pub(crate) fn hear_client(&mut self, view: &View, report: &ClientReport) -> bool {
        let (run, client) = match report {
            ClientReport::Source(it) if it.source < view.sources.len() => (it.run, Client::Source(it.source)),
            ClientReport::Consumer(it) => (it.run, reader(&it.subscription)),
            _ => return false,
        };
        if self.run != view.run_id() {
            (self.run, self.clients) = (view.run_id(), BTreeMap::new());
        }
        let has_room = self.clients.len() < MAX_CLIENTS || self.clients.contains_key(&client);
        let has_moved = self.run == Some(run)
            && has_room
            && self.clients.insert(client, self.term_began) != Some(self.term_began);
        self.is_unsaved |= has_moved;
        has_moved
    }

    pub(crate) fn of_nodes(&self) -> Vec<ViewVersion> {
        self.nodes.values().copied().collect()
    }

    pub(crate) fn of_clients(&self) -> Vec<ViewVersion> {
        self.clients.values().copied().collect()
    }

    /// What to add to the next commit.
    pub(crate) fn take_entry(&mut self) -> Option<(String, Vec<u8>)> {
        let is_due = std::mem::take(&mut self.is_unsaved);
        is_due.then(|| (KEY.into(), postcard::to_stdvec(self).expect("bookmarks always encode")))
    }
}

fn reader(subscription: &str) -> Client {
    Client::Reader(subscription.bytes().fold(0, |hash, byte| crate::rng::mix(hash ^ u64::from(byte))) as u32)
}

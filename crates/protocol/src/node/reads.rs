//! Whole blocks on their way back from the disk: for whoever fetches them, and to find those that are damaged.

use bytes::Bytes;
use retune_compiler::NodeId;

use super::Node;
use crate::block::{Hash, Key, Label};
use crate::view::RunId;
use crate::{Link, Message};

impl Node {
    pub(super) fn fetch(&mut self, from: Link, run: RunId, key: Key) {
        if self.is_current(run) && self.holdings.held.contains_key(&key) {
            self.fetches.insert((key, from));
            self.stirred.insert(key);
        } else {
            self.up.send(from, Message::Missing { key });
        }
    }

    pub(super) fn serve_fetches(&mut self, key: Key) {
        let all = (key, Link::Node(NodeId(0)))..=(key, Link::Caller(u64::MAX));
        if self.fetches.range(all.clone()).next().is_none() {
            return;
        }
        let reply = match self.holdings.held.get(&key).map(|held| held.item) {
            Some(item) => self.holdings.body(key).map(|body| (Message::Fetched(item), body)),
            None => Some((Message::Missing { key }, Bytes::new())),
        };
        if let Some((message, body)) = reply {
            for (_, link) in self.fetches.extract_if(all, |_| true) {
                self.up.send_with(link, message.clone(), body.clone());
            }
        }
    }

    pub(super) fn was_read(&mut self, label: Label, bytes: Option<Bytes>) {
        if self.holdings.was_read(label, bytes) {
            tracing::warn!(key = ?label.key, "a block was damaged on disk, and will be fetched again");
            self.repair.worry(label.key, self.up.now);
            if !matches!(label.key, Key::Input { .. }) {
                self.holdings.damaged.remove(&label.key);
            }
        }
        self.stirred.insert(label.key);
    }

    /// Reading each chunk finds the damaged one, which is then fetched like any that is missing.
    pub(super) fn check_table(&mut self, hash: Hash) {
        self.tables
            .index
            .chunks
            .get(&hash)
            .into_iter()
            .flatten()
            .for_each(|&label| self.holdings.read(label));
    }
}

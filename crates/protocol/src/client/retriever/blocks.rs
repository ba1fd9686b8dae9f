//! Fetches whole blocks of input, which alone have their tokens' flags.

use std::collections::BTreeMap;

use bytes::Bytes;
use retune_compiler::NodeId;

use crate::agent::Agent;
use crate::model::block::{Item, Key, checksum};
use crate::model::content::Content;
use crate::model::view::RunId;
use crate::settings::RETRY_INTERVAL;
use crate::{Link, Message, Time};

#[derive(Default)]
pub(super) struct Blocks(BTreeMap<Key, Wanted>);

#[derive(Default)]
struct Wanted {
    /// How many of its bytes.
    len: usize,
    /// The nodes that are yet to be asked in this round, the likeliest last.
    unasked: Vec<NodeId>,
    asked: Option<NodeId>,
    ask_at: Time,
    content: Option<Content>,
}

impl Blocks {
    /// Asks for the first `len` bytes of a block, in place of any earlier request for it.
    pub fn request(&mut self, key: Key, len: usize) {
        self.0.insert(key, Wanted { len, ..Wanted::default() });
    }

    pub fn cancel(&mut self, key: Key) {
        self.0.remove(&key);
    }

    pub fn take(&mut self, key: Key) -> Option<Content> {
        let content = self.0.get_mut(&key)?.content.take()?;
        self.cancel(key);
        Some(content)
    }

    /// Takes only bytes that are final, by the rule by which nodes compute from them.
    pub fn fetched(&mut self, agent: &Agent, run: RunId, node: NodeId, item: Item, body: &Bytes) {
        let label = item.label;
        let Some(wanted) = self.0.get_mut(&label.key) else { return };
        if label.run == run
            && agent.resolved.final_bytes(item).min(label.len) >= wanted.len
            && label.fits(body)
            && label.body_crc == checksum(body)
        {
            wanted.content = Some(label.content(body, wanted.len));
        } else {
            self.missing(agent.now, node, label.key);
        }
    }

    /// The next node is asked at once, but the next round waits.
    pub fn missing(&mut self, now: Time, node: NodeId, key: Key) {
        if let Some(wanted) = self.0.get_mut(&key)
            && wanted.asked.take_if(|it| *it == node).is_some()
            && !wanted.unasked.is_empty()
        {
            wanted.ask_at = now;
        }
    }

    pub fn ask(&mut self, agent: &mut Agent, run: RunId) {
        let is_receiving = agent.peers.is_any_transferring(agent.now);
        for (&key, wanted) in self.0.iter_mut().filter(|(_, it)| it.content.is_none()) {
            let is_gone = |node| agent.peers.is_lost(node) || agent.peers.is_silent(node);
            let is_due = agent.now >= wanted.ask_at && !(is_receiving && wanted.asked.is_some());
            if !is_due && !wanted.asked.is_some_and(|it| is_gone(it) && !wanted.unasked.is_empty()) {
                continue;
            }
            if wanted.unasked.is_empty() {
                // A copy may lie outside the candidates, if it was placed by an old view.
                let holders = agent.resolved.holders_of(key);
                wanted.unasked.extend(agent.view().roster.readable().filter(|it| !holders.contains(it)));
                wanted.unasked.extend(holders.into_iter().rev());
            }
            (wanted.asked, wanted.ask_at) = (wanted.unasked.pop(), agent.now + RETRY_INTERVAL);
            if let Some(node) = wanted.asked {
                agent.send(Link::Node(node), Message::Fetch { run, key });
                agent.watch(node);
            }
        }
    }
}

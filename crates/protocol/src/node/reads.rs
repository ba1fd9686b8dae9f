//! Whole blocks on their way back from the disk: for whoever fetches them, and to find those that are unreadable.

use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;

use super::{Effect, Node, ReadError};
use crate::block::{Hash, Key, Label, Refusal};
use crate::limits::MAX_FETCHES;
use crate::machine::ms;
use crate::report::DiskCondition;
use crate::view::RunId;
use crate::{Link, Message, Time};

/// A tick that is later than this shows that the process was held up.
const MAX_TICK_DELAY: Duration = ms(100);

impl Node {
    pub(super) fn fetch(&mut self, from: Link, run: RunId, key: Key) {
        let has_room = !self.clients.contains(from) || self.fetches.len() < MAX_FETCHES;
        // A source must adopt every block that its survey found, even one whose sync will never end.
        let is_stuck = self.disk.condition() != DiskCondition::Sound && matches!(key, Key::Input { .. });
        if let Some((item, body)) = self.holdings.unsynced(key).filter(|_| is_stuck && self.is_current(run)) {
            self.reply_to_fetch(from, Message::Fetched(item), body);
        }
        if has_room && self.is_current(run) && self.holdings.held.contains_key(&key) {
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
            for (_, link) in self.fetches.extract_if(all, |_| true).collect::<Vec<_>>() {
                self.reply_to_fetch(link, message.clone(), body.clone());
            }
        }
    }

    /// A client that gets no reply asks again.
    fn reply_to_fetch(&mut self, link: Link, message: Message, body: Bytes) {
        if self.clients.has_room(self.up.now, link) && !self.closing.contains(&link) {
            let body = self.clients.charge(self.up.now, link, body);
            self.up.send_with(link, message, body);
        }
    }

    pub(super) fn was_read(&mut self, label: Label, result: Result<Bytes, ReadError>) {
        self.disk.read_ended(result.is_ok() || !self.holdings.has(label));
        let is_news = result.is_err() || !self.holdings.is_only_checking(label);
        let why = if result.is_ok() { Refusal::Different } else { Refusal::NotNow };
        for (label, links) in self.holdings.resume_writes(label, result.as_ref().ok()) {
            links.into_iter().for_each(|link| self.up.send(link, Message::Refused { label, why }));
        }
        match result {
            Ok(bytes) => {
                self.keeper.read_succeeded(label);
                if self.holdings.read_succeeded(label, bytes) {
                    tracing::info!(key = ?label.key, "a block is readable again");
                    self.repair.worry(label.key, self.up.now);
                }
            }
            Err(error) => {
                if self.holdings.read_failed(label, error) {
                    tracing::warn!(key = ?label.key, ?error, "a block is unreadable; keeping it and retrying");
                    self.disk.suspect();
                }
            }
        }
        self.stirred.extend(is_news.then_some(label.key));
    }

    /// Call at the start of a tick.
    pub(super) fn check_disk(&mut self, now: Time) {
        let lull = now.saturating_sub(self.up.next_tick() + MAX_TICK_DELAY);
        self.out.extend(self.disk.tick(now, lull).map(|bytes| Effect::ProbeDisk { bytes }));
        if !self.disk.fails_to_read() {
            self.scrub.tick(now, &mut self.holdings);
        }
    }

    /// Reads the blocks in quarantine again, and asks other nodes for the input among them. A table or a snapshot
    /// with a chunk in quarantine counts as incomplete, and is replaced like any that is missing.
    pub(super) fn retry_reads(&mut self) {
        // Others restore the copies of a failed disk. To fetch them here as well would load the network for ever.
        let is_given_up = matches!(self.disk.condition(), DiskCondition::Failed { .. })
            && !self.up.me.is_some_and(|me| self.up.view().roster.is_alive(me));
        for Label { run, key, .. } in self.holdings.retry_reads(self.up.now) {
            if !is_given_up {
                self.fetch_input(run, key);
            }
        }
    }

    /// Asks the nodes that may have a block for it, if it is input.
    pub(super) fn fetch_input(&mut self, run: RunId, key: Key) {
        let (Key::Input { frame, .. }, up) = (key, &mut self.up) else { return };
        // The other copy may lie outside the candidates, if it was placed by an old view.
        let anyone = up.dice.pick(up.outlook.view.roster.readable());
        let me = up.me;
        for node in up.outlook.candidates(frame).into_iter().chain(anyone).filter(|&node| Some(node) != me) {
            up.send(Link::Node(node), Message::Fetch { run, key });
        }
    }

    /// Reading each chunk finds the unreadable one, which is then fetched like any that is missing.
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

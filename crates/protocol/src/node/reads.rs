//! Whole blocks on their way back from the disk, and those that are found to be unreadable.

use std::time::Duration;

use bytes::Bytes;

use super::{Effect, Node, ReadError};
use crate::block::{Hash, Key, Label, Refusal};
use crate::machine::ms;
use crate::report::DiskCondition;
use crate::view::RunId;
use crate::{Link, Message, Time};

/// A tick that is later than this shows that the process was held up.
const MAX_TICK_DELAY: Duration = ms(100);

impl Node {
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

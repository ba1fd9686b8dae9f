//! Whole blocks on their way back from the disk, and those that are found to be unreadable.

use std::time::Duration;

use bytes::Bytes;

use super::Storage;
use crate::machine::ms;
use crate::model::block::{Key, Label, Refusal};
use crate::model::view::RunId;
use crate::node::{Context, Effect, ReadError};
use crate::wire::report::DiskCondition;
use crate::{Link, Message, Time};

/// A tick that is later than this shows that the process was held up.
const MAX_TICK_DELAY: Duration = ms(100);

impl Storage {
    pub fn was_read(&mut self, cx: &mut Context, label: Label, result: Result<Bytes, ReadError>) {
        self.disk.read_ended(result.is_ok() || !self.block_index.has(label));
        let is_news = result.is_err() || !self.block_index.is_only_checking(label);
        let why = if result.is_ok() { Refusal::Different } else { Refusal::NotNow };
        for (label, links) in self.block_index.resume_writes(label, result.as_ref().ok()) {
            links.into_iter().for_each(|link| cx.agent.send(link, Message::Refused { label, why }));
        }
        match result {
            Ok(bytes) => {
                self.keeper.read_succeeded(label);
                if self.block_index.read_succeeded(label, bytes) {
                    tracing::info!(key = ?label.key, "a block is readable again");
                    self.repair.schedule(label.key, cx.agent.now);
                }
            }
            Err(error) => {
                if self.block_index.read_failed(label, error, self.disk.condition() == DiskCondition::Sound) {
                    tracing::warn!(key = ?label.key, ?error, "a block is unreadable; keeping it and retrying");
                    self.disk.suspect();
                }
            }
        }
        self.dirty.extend(is_news.then_some(label.key));
    }

    /// Call at the start of a tick.
    pub fn check_disk(&mut self, cx: &mut Context, now: Time) {
        let lull = now.saturating_sub(cx.agent.next_tick() + MAX_TICK_DELAY);
        cx.out.extend(self.disk.tick(now, lull).map(|bytes| Effect::ProbeDisk { bytes }));
        if !self.disk.fails_to_read() {
            self.scrub.tick(now, &mut self.block_index, cx.agent.is_host_crowded());
        }
    }

    /// Reads the blocks in quarantine again, and asks other nodes for the input among them. A table or a snapshot
    /// with a chunk in quarantine counts as incomplete, and is replaced like any that is missing.
    pub(super) fn retry_reads(&mut self, cx: &mut Context) {
        // Others restore the copies of a failed disk. To fetch them here as well would load the network for ever.
        let is_given_up = matches!(self.disk.condition(), DiskCondition::Failed { .. })
            && !cx.agent.me.is_some_and(|me| cx.agent.view().roster.is_alive(me));
        for Label { run, key, .. } in self.block_index.retry_reads(cx.agent.now) {
            if !is_given_up {
                self.fetch_input(cx, run, key);
            }
        }
    }

    /// Asks the nodes that may have a block for it, if it is input.
    pub(super) fn fetch_input(&mut self, cx: &mut Context, run: RunId, key: Key) {
        let (Key::Input { frame, source }, agent) = (key, &mut cx.agent) else { return };
        // The other copy may lie outside the candidates, if it was placed by an old view.
        let anyone = agent.rng.pick(agent.resolved.view.roster.readable());
        let me = agent.me;
        for node in
            agent.resolved.holders(frame, source).into_iter().chain(anyone).filter(|&node| Some(node) != me)
        {
            agent.send(Link::Node(node), Message::Fetch { run, key });
        }
    }
}

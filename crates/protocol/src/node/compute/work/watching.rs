//! Tasks that only watchers want, directly or through other tasks. Nobody else may ever have to wait for one.
//!
//! They run last and one at a time, get a small part of the memory, and take no part in bids and takeovers.
//! Their number is limited too, and so is the rate at which they are made.

use retune_rights::limits::max_standing_requests;

use super::{Class, Entry, Work};
use crate::node::effort::BURST;
use crate::token_bucket::TokenBucket;
use crate::{Job, Time, Urgency};

/// Watchers' tasks get this fraction of the room for tasks, and of the standing requests that a right may have.
pub(super) const WATCHERS_FRACTION: usize = 8;
/// Making and dropping a task takes some microseconds for each of its names.
const NAMES_PER_SECOND: f64 = 16e3;

pub(super) struct Watching {
    /// What all such tasks need and make.
    names: usize,
    effort: TokenBucket,
}

impl Default for Watching {
    fn default() -> Watching {
        Watching { names: 0, effort: TokenBucket::new(NAMES_PER_SECOND, BURST) }
    }
}

impl Watching {
    pub fn add(&mut self, now: Time, entry: &Entry) {
        self.names += entry.watched_names();
        self.effort.spend(now, entry.watched_names());
    }

    pub fn remove(&mut self, entry: &Entry) {
        self.names -= entry.watched_names();
    }
}

impl Entry {
    pub(super) fn is_watched(&self) -> bool {
        self.priority.class == Class::Watch
    }

    pub(super) fn yields(&self) -> bool {
        self.priority.class.yields()
    }

    /// Whether an asker has a say in where the task runs. A watcher could have a subscriber's task run three times.
    pub(super) fn heeds(&self, urgency: Option<Urgency>) -> bool {
        urgency.is_none_or(|urgency| urgency < Urgency::Shadow || urgency <= self.priority.class.urgency())
    }

    fn watched_names(&self) -> usize {
        let task = &self.task;
        if self.is_watched() { task.needs.len() + task.makes.len() + task.carry_in.len() } else { 0 }
    }
}

impl Work {
    /// Whether a watcher may ask for the task now. It may always join one that is there.
    pub fn has_room_to_watch(&self, now: Time, job: Job, memory_bytes: u64) -> bool {
        let Watching { names, effort } = &self.watching;
        self.entries.contains_key(&job)
            || (*names < max_standing_requests(memory_bytes) / WATCHERS_FRACTION && effort.has_credit(now))
    }
}

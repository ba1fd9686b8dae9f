//! The clients that save each version of the tables (`tables --follow`). The nodes keep a version until they have it.
//!
//! A follower needs only the right to watch, and may be killed at any time. So every wait for one has a bound.
//! The control store says only who they are. A new leader assumes that each has saved nothing, until it hears from it.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_graph::Position;

use super::StreamProgress;
use crate::controller::Pending;
use crate::controller::observed::Observed;
use crate::machine::ms;
use crate::model::view::{Following, TableEntry};
use crate::{Time, ViewVersion};

/// How long a follower has to save a version, and how long one that is silent still counts.
const FOLLOWER_TIMEOUT: Duration = ms(60_000);
/// How long a request waits for the followers, if it would take versions away from them.
pub const REQUEST_TIMEOUT: Duration = ms(5000);
/// Any beyond these count as having saved nothing.
const MAX_FOLLOWERS: usize = 64;
/// What a follower says that it has saved when it leaves.
const ALL: ViewVersion = ViewVersion(u64::MAX);

#[derive(Default)]
pub struct Followers {
    /// By client: the version of the view that it has saved, and when it said so.
    known: BTreeMap<u64, (ViewVersion, Time)>,
    /// When there last may have been others.
    unknown: Option<Time>,
    /// By update: a version of the view that has it with a position, and since when.
    updates: BTreeMap<u64, (ViewVersion, Time)>,
    /// The furthest that the earliest position for an update has been, while it allowed for a wait for them.
    pub(super) earliest_update: Position,
}

impl Followers {
    pub fn of_new_leader(following: &Following, now: Time) -> Followers {
        Followers {
            known: following.clients.iter().map(|&client| (client, (ViewVersion(0), now))).collect(),
            unknown: following.has_others.then_some(now),
            ..Followers::default()
        }
    }

    fn following(&self) -> Following {
        let staying = self.known.iter().filter(|(_, (saved, _))| *saved != ALL);
        Following {
            clients: staying.map(|(&client, _)| client).collect(),
            has_others: self.unknown.is_some(),
        }
    }

    fn hear(&mut self, now: Time, client: u64, saved: ViewVersion) {
        if self.known.len() < MAX_FOLLOWERS || self.known.contains_key(&client) {
            self.known.insert(client, (saved, now));
        } else if saved != ALL {
            self.unknown = Some(now);
        }
    }

    /// Drops the silent followers. `updates` are those that the nodes keep in this `version` of the view.
    fn tick(&mut self, now: Time, version: ViewVersion, updates: impl Iterator<Item = u64>) {
        self.known.retain(|_, (_, heard)| now < *heard + FOLLOWER_TIMEOUT);
        self.unknown.take_if(|heard| now >= *heard + FOLLOWER_TIMEOUT);
        let seen = |update| self.updates.get(&update).copied().unwrap_or((version, now));
        self.updates = updates.map(|update| (update, seen(update))).collect();
    }

    /// The version of the view that all have saved. `None` if there is no follower.
    fn saved(&self) -> Option<ViewVersion> {
        self.known.values().map(|&(saved, _)| saved).chain(self.unknown.map(|_| ViewVersion(0))).min()
    }

    fn awaits(&self, now: Time, update: u64) -> bool {
        self.saved().is_some_and(|saved| {
            let seen = self.updates.get(&update);
            seen.is_none_or(|&(version, since)| saved < version && now < since + FOLLOWER_TIMEOUT)
        })
    }
}

impl StreamProgress {
    /// Records that a follower has saved the tables of this version of the view.
    pub fn hear_follower(&mut self, now: Time, client: u64, saved: ViewVersion) {
        self.followers.hear(now, client, saved);
    }

    pub fn has_followers(&self) -> bool {
        self.followers.saved().is_some()
    }

    /// Who the followers are, as the view should have it.
    pub fn following(&self) -> Following {
        self.followers.following()
    }

    /// Drops the silent followers. `updates` are those that the nodes keep in this `version` of the view.
    pub fn tick_followers(&mut self, now: Time, version: ViewVersion, updates: impl Iterator<Item = u64>) {
        self.followers.tick(now, version, updates);
    }

    /// Keeps the position that is named for an update from falling back below `position`.
    pub fn keep_earliest_update(&mut self, position: Position) {
        self.followers.earliest_update = position;
    }
}

pub fn is_followed(seen: Observed) -> bool {
    *seen.view().following != Following::default()
}

/// Whether a follower has yet to save this version, or an earlier one of its table. Those must expire in order,
/// or the nodes would take the earlier one to hold in the place of both.
pub fn is_kept_for_followers(seen: Observed, entry: &TableEntry) -> bool {
    let is_no_later = |old: &&TableEntry| old.is_kept() && old.table == entry.table && old.from <= entry.from;
    is_followed(seen)
        && seen
            .view()
            .tables
            .iter()
            .filter(is_no_later)
            .any(|old| seen.progress.followers.awaits(seen.now, old.update))
}

pub fn may_wait_for_followers(seen: Observed, pending: &Pending) -> bool {
    seen.now < pending.arrived + REQUEST_TIMEOUT
}

/// Whether a `stop` should wait, since a follower has yet to save the history as its caller knew it.
pub fn is_history_being_saved(seen: Observed, stop: &Pending) -> bool {
    seen.progress.followers.saved().is_some_and(|saved| saved < stop.origin.version)
        && may_wait_for_followers(seen, stop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_is_kept_until_every_follower_has_saved_it_or_has_had_its_time() {
        let mut followers = Followers::default();
        assert!(!followers.awaits(ms(0), 1));
        [1, 2].into_iter().for_each(|client| followers.hear(ms(0), client, ViewVersion(0)));
        followers.tick(ms(0), ViewVersion(10), [1].into_iter());
        followers.tick(ms(50), ViewVersion(20), [1, 2].into_iter());
        [(1, 20), (2, 10)]
            .into_iter()
            .for_each(|(client, saved)| followers.hear(ms(59_000), client, ViewVersion(saved)));
        assert_eq!([1, 2, 3].map(|update| followers.awaits(ms(59_000), update)), [false, true, true]);
        assert!(!followers.awaits(ms(61_000), 2));
        followers.tick(ms(120_000), ViewVersion(30), [].into_iter());
        assert_eq!(followers.saved(), None);
    }

    #[test]
    fn a_new_leader_waits_only_for_the_followers_that_have_neither_left_nor_spoken() {
        let mut old = Followers::default();
        [(1, ViewVersion(5)), (2, ViewVersion(5)), (3, ALL)]
            .into_iter()
            .for_each(|(client, saved)| old.hear(ms(0), client, saved));
        let mut new = Followers::of_new_leader(&old.following(), ms(0));
        new.hear(ms(1000), 1, ViewVersion(7));
        assert_eq!(new.saved(), Some(ViewVersion(0)));
        new.hear(ms(1000), 2, ViewVersion(6));
        assert_eq!(new.saved(), Some(ViewVersion(6)));
    }

    #[test]
    fn followers_that_are_not_known_count_as_having_saved_nothing() {
        let mut followers =
            Followers::of_new_leader(&Following { clients: vec![0], has_others: true }, ms(0));
        followers.hear(ms(1000), 0, ViewVersion(7));
        assert_eq!(followers.saved(), Some(ViewVersion(0)));
        followers.tick(ms(60_000), ViewVersion(8), [].into_iter());
        assert_eq!(followers.saved(), Some(ViewVersion(7)));
        (0..1000).for_each(|client| followers.hear(ms(60_000), client, ViewVersion(8)));
        assert_eq!((followers.known.len(), followers.saved()), (MAX_FOLLOWERS, Some(ViewVersion(0))));
    }
}

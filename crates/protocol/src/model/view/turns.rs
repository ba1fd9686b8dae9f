//! Who sends which frames of a slice that has been moved from one running source to another.
//!
//! A move begins no incarnation. It only passes the *turn* to write from one frame on, the *edge*, which the old sender
//! has promised not to reach. So the incarnation still writes each position once, its jury stays, and nothing has to be
//! scanned. The old sender drains its frames while the new one sends. A new incarnation fences both.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{HostId, View};
use crate::model::block::SourceId;
use crate::{Incarnation, Secret, SecretHash, ViewVersion};

/// A slice remembers so many hosts. If its backlog spans more, repair moves the oldest home copies.
pub(super) const MAX_HOSTS: usize = 8;

/// The slices that have been moved in this run. Any other is sent by the opener of its incarnation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Turns {
    slices: BTreeMap<SourceId, MovedSlice>,
    /// The version in which all slices were last forgotten.
    cleared: ViewVersion,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct MovedSlice {
    changed: ViewVersion,
    /// In order. There are two while the first drains, and none once the slice has been opened anew.
    senders: Vec<Sender>,
    /// The version in which the newest sender got its turn.
    moved_in: ViewVersion,
    /// Each with the first frame that is sent from it, in order.
    hosts: Vec<(u64, Option<HostId>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sender {
    pub secret: SecretHash,
    /// That of a second sender is out of date once the first has renewed its jury.
    pub incarnation: Incarnation,
    pub from_frame: u64,
}

/// One client's part in sending a slice.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Turn {
    pub incarnation: Incarnation,
    pub frames: Range<u64>,
    /// Whether all earlier frames are acknowledged. Only then does the client speak for the slice.
    pub is_first: bool,
}

impl Turns {
    pub(crate) fn cleared(version: ViewVersion) -> Turns {
        Turns { slices: BTreeMap::new(), cleared: version }
    }

    pub(crate) fn count(&self) -> usize {
        self.slices.len()
    }

    pub(crate) fn has_moved(&self, source: SourceId) -> bool {
        self.slices.contains_key(&source)
    }

    pub(crate) fn senders(&self, source: SourceId) -> &[Sender] {
        self.slices.get(&source).map_or(&[], |slice| &slice.senders)
    }

    /// The version in which a slice last got a new sender, or zero.
    pub(crate) fn moved_in(&self, source: SourceId) -> ViewVersion {
        self.slices.get(&source).map_or(ViewVersion(0), |slice| slice.moved_in)
    }

    pub(crate) fn begin_move(&mut self, version: ViewVersion, source: SourceId, senders: [Sender; 2]) {
        let slice = self.edit(version, source);
        (slice.senders, slice.moved_in) = (senders.into(), version);
    }

    /// The first frame of the second sender, while the first drains.
    pub(crate) fn edge(&self, source: SourceId) -> Option<u64> {
        Some(self.senders(source).get(1)?.from_frame)
    }

    /// The same for every slice that has one.
    pub(crate) fn edges(&self) -> impl Iterator<Item = (SourceId, u64)> {
        self.slices.iter().filter_map(|(&source, slice)| Some((source, slice.senders.get(1)?.from_frame)))
    }

    pub(crate) fn changed_since(&self, version: ViewVersion) -> impl Iterator<Item = SourceId> {
        self.slices.iter().filter(move |(_, slice)| slice.changed > version).map(|(&source, _)| source)
    }

    fn edit(&mut self, version: ViewVersion, source: SourceId) -> &mut MovedSlice {
        let slice = self.slices.entry(source).or_default();
        slice.changed = version;
        slice
    }

    pub(crate) fn edit_senders(&mut self, version: ViewVersion, source: SourceId) -> &mut Vec<Sender> {
        &mut self.edit(version, source).senders
    }

    /// Records that a slice is sent from `host` from a frame on, and forgets the hosts of frames before `first_frame`.
    pub(crate) fn set_host(
        &mut self,
        version: ViewVersion,
        source: SourceId,
        (from_frame, host): (u64, Option<HostId>),
        first_frame: u64,
    ) {
        let hosts = &mut self.edit(version, source).hosts;
        hosts.retain(|&(from, _)| from < from_frame);
        hosts.push((from_frame, host));
        hosts.dedup_by_key(|&mut (_, host)| host);
        let freed = hosts.partition_point(|&(from, _)| from <= first_frame).saturating_sub(1);
        hosts.drain(..freed.max(hosts.len().saturating_sub(MAX_HOSTS)));
    }

    fn hosts(&self, source: SourceId) -> &[(u64, Option<HostId>)] {
        self.slices.get(&source).map_or(&[], |slice| &slice.hosts)
    }

    /// Leaves out the slices that a view of version `since` has.
    pub(super) fn abridged(&self, since: ViewVersion) -> Turns {
        let changed = self.slices.iter().filter(|(_, slice)| slice.changed > since);
        Turns { slices: changed.map(|(&source, it)| (source, it.clone())).collect(), cleared: self.cleared }
    }

    /// Puts them back.
    pub(super) fn expand(&mut self, have: &Turns) {
        for (&source, slice) in have.slices.iter().filter(|_| have.cleared == self.cleared) {
            self.slices.entry(source).or_insert_with(|| slice.clone());
        }
    }
}

impl View {
    /// The turn of the client that has this secret. `None` if it never had one, has been fenced, or has drained.
    pub(crate) fn turn_of(&self, source: SourceId, secret: Secret) -> Option<Turn> {
        let (entry, secret) = (self.sources.get(source)?, secret.hash());
        let opener = [Sender { secret: entry.opener, incarnation: entry.incarnation, from_frame: 0 }];
        let senders = Some(self.turns.senders(source)).filter(|it| !it.is_empty()).unwrap_or(&opener);
        let index = senders.iter().position(|sender| sender.secret == secret)?;
        let Sender { incarnation, from_frame, .. } = senders[index];
        let until = senders.get(index + 1).map_or(u64::MAX, |next| next.from_frame);
        Some(Turn { incarnation, frames: from_frame..until, is_first: index == 0 })
    }

    /// The same, if the client has it in this incarnation, and that is the newest.
    pub(crate) fn turn_in(&self, source: SourceId, incarnation: Incarnation, secret: Secret) -> Option<Turn> {
        let turn = self.turn_of(source, secret)?;
        (turn.incarnation == incarnation && self.sources[source].incarnation == incarnation).then_some(turn)
    }

    /// Whether this client speaks for the slice. During a move that is the old sender, until it has drained.
    pub(crate) fn is_sent_by(&self, source: SourceId, incarnation: Incarnation, secret: Secret) -> bool {
        self.turn_in(source, incarnation, secret).is_some_and(|turn| turn.is_first)
    }

    /// Whether the slice has been moved, and its old sender has yet to drain.
    pub fn is_handing_over(&self, source: SourceId) -> bool {
        self.turns.edge(source).is_some()
    }

    /// The host from which a frame of a slice has been sent, or will be.
    pub fn host_of(&self, frame: u64, source: SourceId) -> Option<HostId> {
        let moved = self.turns.hosts(source).iter().rfind(|&&(from, _)| from <= frame);
        moved.map_or_else(|| self.source_hosts.of(frame, source), |&(_, host)| host)
    }

    /// The first frame that has not been freed, and that a move has given another host than it has in `old`.
    pub(crate) fn first_moved_frame(&self, old: &View) -> Option<u64> {
        let moved = self.turns.changed_since(old.turns.changed).flat_map(|source| {
            let hosts = self.turns.hosts(source).iter().chain(old.turns.hosts(source));
            let frames = hosts.map(|&(from, _)| from.max(self.marks.first_frame));
            frames.filter(move |&frame| self.host_of(frame, source) != old.host_of(frame, source))
        });
        moved.min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{SECRET, view_with_sources};
    use crate::wire::bounds::encoded_bytes;

    fn host(number: u64) -> Option<HostId> {
        Some(HostId::of(&number.to_string()))
    }

    /// The view once the slice is sent from another host, whose number is that of its first frame.
    fn moved(old: &View, source: SourceId, frame: u64) -> View {
        let (mut view, version) = (old.clone(), old.version().next());
        view.turns.edit(version).set_host(version, source, (frame, host(frame)), old.marks.first_frame);
        view
    }

    #[test]
    fn each_of_two_senders_has_its_own_frames_and_only_the_first_speaks_for_the_slice() {
        let (mut view, successor) = (view_with_sources(1, 8), Secret([9; 16]));
        let (incarnation, version) = (view.sources[0].incarnation, view.version().next());
        assert!(view.is_sent_by(0, incarnation, SECRET) && view.turn_of(0, successor).is_none());
        let sender = |secret: Secret, from_frame| Sender { secret: secret.hash(), incarnation, from_frame };
        view.turns.edit(version).begin_move(version, 0, [sender(SECRET, 0), sender(successor, 7)]);
        assert_eq!([SECRET, successor].map(|it| view.turn_of(0, it).unwrap().frames), [0..7, 7..u64::MAX]);
        assert_eq!([SECRET, successor].map(|it| view.is_sent_by(0, incarnation, it)), [true, false]);
        view.turns.edit(version).edit_senders(version, 0).remove(0);
        assert!(view.turn_of(0, SECRET).is_none() && view.is_sent_by(0, incarnation, successor));
    }

    #[test]
    fn the_backlog_keeps_its_hosts_and_the_record_stays_small_however_often_a_slice_moves() {
        let mut view = view_with_sources(1, 8);
        for frame in (10..1000).step_by(10) {
            view.marks.edit(view.version()).first_frame = u64::saturating_sub(frame, 45);
            let old = view.clone();
            view = moved(&old, 0, frame);
            assert_eq!(view.first_moved_frame(&old), Some(frame));
            assert!(view.turns.hosts(0).len() <= 6);
        }
        assert_eq!([945, 950, 989, 990].map(|frame| view.host_of(frame, 0)), [940, 950, 980, 990].map(host));
        let view = (1000..1100).fold(view, |view, frame| moved(&view, 0, frame));
        assert_eq!(view.turns.hosts(0).len(), MAX_HOSTS);
    }

    #[test]
    fn a_follower_is_sent_only_the_slice_that_has_moved_and_forgets_all_with_the_run() {
        let mut follower = (0..200).fold(view_with_sources(1, 8), |view, source| moved(&view, source, 10));
        let mut leader = moved(&follower, 7, 20);
        let update = leader.update_for(follower.head());
        assert!(encoded_bytes(&update) < 64 && update.sources.is_none());
        follower.apply(update);
        assert_eq!([follower.host_of(20, 7), follower.host_of(20, 8)], [host(20), host(10)]);

        let version = leader.version().next();
        *leader.turns.edit(version) = Turns::cleared(version);
        follower.apply(moved(&leader, 3, 30).update_for(follower.head()));
        assert_eq!([follower.host_of(30, 3), follower.host_of(30, 7)], [host(30), None]);
    }
}

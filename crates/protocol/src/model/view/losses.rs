//! The input that has lost both its copies, and has been given up.
//!
//! Nodes compute from zeros in its place, even if a copy turns up later. Some reader may already have outputs that were
//! made from the real samples, so readers are never given those tokens again. [`crate::model::touches`] says which.

use std::ops::Range;
use std::time::Duration;

use retune_graph::Position;
use serde::{Deserialize, Serialize};

use super::View;
use crate::ViewVersion;
use crate::model::block::{Holder, Key, SourceId};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Losses {
    /// How long lost input is waited for. `None` if only the operator gives it up.
    pub give_up_after: Option<Duration>,
    /// The nodes that may have taken both copies of something with them. They are only named in messages, and stay
    /// listed after they have been replaced, until the nodes have shown that nothing is missing.
    pub suspects: Vec<String>,
    /// Oldest first.
    pub given_up: Vec<Loss>,
}

/// What one commit has given up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    pub version: ViewVersion,
    pub nodes: Vec<String>,
    pub blocks: Blocks,
    /// The floor at that time. All state beyond it is made anew.
    pub floor: Position,
    /// Where all state begins again from zeros, if the snapshot at the floor or the input just before it was lost too.
    pub restart: Option<Position>,
    /// No task had been given input from here on when the nodes learned of the loss. `None` until all have said so.
    pub exposed_until: Option<Position>,
    /// Whether stretches of it that have been freed are joined. It may then stand for several losses.
    pub is_summary: bool,
}

/// Stretches of frames of several sources. They are in order, and no two of one source touch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Blocks(Vec<(SourceId, Range<u64>)>);

impl Blocks {
    /// The most that one stretch takes in the view.
    pub(crate) const ENTRY_BYTES: usize = 16;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn stretches(&self) -> impl Iterator<Item = (SourceId, Range<u64>)> + Clone {
        self.0.iter().cloned()
    }

    pub(crate) fn blocks(&self) -> impl Iterator<Item = (SourceId, u64)> {
        self.stretches().flat_map(|(source, frames)| frames.map(move |frame| (source, frame)))
    }

    pub fn contains(&self, source: SourceId, frame: u64) -> bool {
        let next = self.0.partition_point(|(other, frames)| (*other, frames.end) <= (source, frame));
        self.0.get(next).is_some_and(|(other, frames)| *other == source && frames.contains(&frame))
    }

    /// From the first frame of any source to the last. It is empty if there is none.
    pub(crate) fn span(&self) -> Range<u64> {
        self.stretches().map(|(_, frames)| frames).reduce(cover).unwrap_or_default()
    }

    /// Makes one stretch of each source's that end by `frame`. Returns whether that joined any.
    fn join_before(&mut self, frame: u64) -> bool {
        let count = self.0.len();
        self.0.dedup_by(|next, last| {
            let joins = next.0 == last.0 && next.1.end <= frame;
            last.1.end = if joins { last.1.end.max(next.1.end) } else { last.1.end };
            joins
        });
        self.0.len() < count
    }

    /// Keeps at most so many stretches, those that begin first.
    pub(crate) fn keep_earliest(&mut self, count: usize) {
        self.0.sort_by_key(|(_, frames)| frames.start);
        self.0.truncate(count);
        self.0.sort_by_key(|(source, frames)| (*source, frames.start));
    }
}

impl FromIterator<(SourceId, u64)> for Blocks {
    fn from_iter<T: IntoIterator<Item = (SourceId, u64)>>(blocks: T) -> Blocks {
        let mut blocks = Vec::from_iter(blocks);
        blocks.sort_unstable();
        let stretches = blocks.chunk_by(|a, b| a.0 == b.0 && b.1 <= a.1 + 1);
        Blocks(stretches.map(|all| (all[0].0, all[0].1..all[all.len() - 1].1 + 1)).collect())
    }
}

fn cover(a: Range<u64>, b: Range<u64>) -> Range<u64> {
    a.start.min(b.start)..a.end.max(b.end)
}

impl Losses {
    pub fn is_given_up(&self, source: SourceId, frame: u64) -> bool {
        self.given_up.iter().any(|loss| loss.blocks.contains(source, frame))
    }

    /// Whether the carry at `position` is all zeros.
    pub fn restarts_at(&self, position: Position) -> bool {
        self.given_up.iter().any(|loss| loss.restart == Some(position))
    }

    /// The version of the last loss that changed the carry at `position`, or zero.
    pub(crate) fn version_at(&self, position: Position) -> ViewVersion {
        let has_changed = |loss: &&Loss| loss.floor < position || loss.restart == Some(position);
        self.given_up.iter().rfind(has_changed).map_or(ViewVersion(0), |loss| loss.version)
    }

    /// Shortens the record of the frames before `first_frame`, which have been freed. The oldest losses become one.
    pub(crate) fn summarize(&mut self, first_frame: u64) {
        let is_passed = |loss: &&Loss| loss.blocks.span().end <= first_frame && loss.exposed_until.is_some();
        let passed = self.given_up.iter().take_while(is_passed).count();
        let old = Vec::from_iter(self.given_up.drain(..passed));
        if let Some(last) = old.last() {
            let mut stretches = Vec::from_iter(old.iter().flat_map(|loss| loss.blocks.stretches()));
            stretches.sort_by_key(|(source, frames)| (*source, frames.start));
            let restart = old.iter().find_map(|loss| loss.restart);
            let exposed_until = old.iter().filter_map(|loss| loss.exposed_until).max();
            let blocks = Blocks(stretches);
            self.given_up
                .insert(0, Loss { blocks, restart, exposed_until, is_summary: true, ..last.clone() });
        }
        for loss in &mut self.given_up {
            loss.is_summary |= loss.blocks.join_before(first_frame);
        }
    }
}

impl View {
    /// Whether a node has gone down or restarted since the view was `old`, or has found that it cannot read a copy.
    pub(crate) fn may_have_lost_copies_since(&self, old: &View) -> bool {
        let has_gone = |node| !self.roster.vouches_for(Holder { node, since: old.roster[node].since });
        self.losses.changed != old.losses.changed
            || (self.roster.changed != old.roster.changed && old.roster.alive().any(has_gone))
    }

    /// Whether zeros take the place of this block, whatever a disk may have under its key.
    pub(crate) fn is_zeros(&self, key: Key) -> bool {
        match key {
            Key::Input { frame, source } => self.losses.is_given_up(source, frame),
            Key::Snapshot { position, chunk, .. } => {
                self.losses.restarts_at(position) && key == self.snapshot_key(position, chunk)
            }
            Key::Table { .. } | Key::Spill { .. } | Key::Handover { .. } => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loss(version: u64, floor: u64, blocks: &[(SourceId, u64)]) -> Loss {
        Loss {
            version: ViewVersion(version),
            nodes: Vec::new(),
            blocks: blocks.iter().copied().collect(),
            floor: Position(floor),
            restart: None,
            exposed_until: Some(Position(floor + 50)),
            is_summary: false,
        }
    }

    #[test]
    fn neighbouring_frames_of_one_source_are_one_stretch() {
        let mut blocks = Blocks::from_iter([(1, 4), (0, 7), (0, 3), (0, 2), (0, 3), (1, 8)]);
        assert!(blocks.stretches().eq([(0, 2..4), (0, 7..8), (1, 4..5), (1, 8..9)]));
        assert!(blocks.blocks().all(|(source, frame)| blocks.contains(source, frame)));
        assert!(!blocks.contains(0, 4) && !blocks.contains(1, 3) && !blocks.contains(2, 8));
        blocks.keep_earliest(3);
        assert!(blocks.stretches().eq([(0, 2..4), (0, 7..8), (1, 4..5)]));
    }

    #[test]
    fn a_loss_renames_the_snapshots_beyond_its_floor_and_a_restart_that_one_too() {
        let mut view = View::default();
        let keys = |view: &View| [60, 120].map(|at| view.snapshot_key(Position(at), 0));
        let [floor, later] = keys(&view);
        view.losses.edit(ViewVersion(5)).given_up.push(loss(5, 60, &[(0, 8)]));
        let after_loss = keys(&view);
        assert!(after_loss[0] == floor && after_loss[1] != later && !view.is_zeros(floor));
        view.losses
            .edit(ViewVersion(7))
            .given_up
            .push(Loss { restart: Some(Position(60)), ..loss(7, 60, &[]) });
        assert_eq!(
            [floor, keys(&view)[0], keys(&view)[1]].map(|key| view.is_zeros(key)),
            [false, true, false]
        );
        assert_ne!(keys(&view)[1], after_loss[1]);
    }

    #[test]
    fn a_summary_takes_in_only_what_the_floor_has_passed_and_keeps_the_names_of_snapshots() {
        let given_up = vec![loss(5, 0, &[(0, 2)]), loss(7, 60, &[(0, 8), (1, 9)]), loss(9, 120, &[(0, 13)])];
        let mut losses = Losses { given_up, ..Losses::default() };
        let versions = |losses: &Losses| [120, 130].map(|at| losses.version_at(Position(at)).0);
        assert_eq!(versions(&losses), [7, 9]);
        losses.summarize(12);
        assert!(losses.given_up[0].blocks.stretches().eq([(0, 2..9), (1, 9..10)]));
        assert_eq!((losses.given_up.len(), versions(&losses)), (2, [7, 9]));
    }

    #[test]
    fn freed_stretches_are_joined_although_their_loss_reaches_further() {
        let far = Loss { exposed_until: Some(Position(900)), ..loss(5, 0, &[(0, 1)]) };
        let given_up =
            vec![far, loss(6, 0, &[(0, 3)]), loss(7, 0, &[(0, 5), (0, 7), (0, 9), (0, 11), (1, 9)])];
        let mut losses = Losses { given_up, ..Losses::default() };
        losses.summarize(9);
        assert_eq!(losses.given_up[0].exposed_until, Some(Position(900)));
        assert!(losses.given_up[1].blocks.stretches().eq([(0, 5..8), (0, 9..10), (0, 11..12), (1, 9..10)]));
    }
}

//! A node as one of a source's [`Jury`](crate::model::view::Jury): it votes for one content of each frame.
//!
//! It sees only the label, which has a digest. But a frame that is flushed has several blocks, each longer than the
//! last. Those are shown to it whole, so that it can check that each begins with the one before.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Storage;
use crate::limits::max_standing_requests;
use crate::model::block::{Key, Label, Refusal, SourceId};
use crate::model::content::Content;
use crate::node::Context;
use crate::settings::MAX_OPEN_BALLOTS;
use crate::{Incarnation, Link, Message, Secret};

/// What this process has voted for.
#[derive(Default)]
pub(super) struct Juror {
    records: BTreeMap<SourceId, Record>,
    /// Of all records together.
    blocks: usize,
    /// The frame after the last that has had a vote.
    voted_until: u64,
}

/// Of one incarnation.
#[derive(Default)]
struct Record {
    incarnation: Incarnation,
    /// Earlier frames have been forgotten, and get no more votes.
    first_frame: u64,
    /// The last block of each frame, with the hash of its content if it was shown.
    blocks: BTreeMap<u64, (Label, Option<blake3::Hash>)>,
}

impl Juror {
    /// Whether to vote for a block of the newest incarnation. If so, it is remembered.
    fn agrees(&mut self, label: Label, content: Option<&Content>) -> bool {
        let Key::Input { frame, source } = label.key else { return false };
        let record = self.records.entry(source).or_default();
        if label.incarnation > record.incarnation {
            self.blocks -= record.blocks.len();
            *record = Record { incarnation: label.incarnation, ..Record::default() };
        }
        let is_consistent = match record.blocks.get(&frame) {
            Some(&(old, _)) if old == label => return true,
            Some(&(old, hash)) => {
                content.is_some_and(|it| it.len() >= old.len && hash == Some(hash_of(&it.slice(0..old.len))))
            }
            None => frame >= record.first_frame,
        };
        self.blocks -= record.blocks.len();
        if is_consistent {
            self.voted_until = self.voted_until.max(frame + 1);
            record.blocks.insert(frame, (label, content.map(hash_of)));
        }
        if record.blocks.len() > MAX_OPEN_BALLOTS as usize {
            record.first_frame = record.blocks.pop_first().map_or(0, |(oldest, _)| oldest + 1);
        }
        self.blocks += record.blocks.len();
        is_consistent
    }

    pub fn voted_until(&self) -> u64 {
        self.voted_until
    }

    /// No node votes for a frame that is freed.
    pub fn forget_before(&mut self, frame: u64) {
        for record in self.records.values_mut() {
            self.blocks -= record.blocks.extract_if(..frame, |_, _| true).count();
        }
    }
}

fn hash_of(Content { bytes, flags }: &Content) -> blake3::Hash {
    blake3::Hasher::new().update(bytes).update(&postcard::to_stdvec(flags).expect("it encodes")).finalize()
}

impl Storage {
    /// It says nothing if it will never vote for this block.
    pub(super) fn vote(
        &mut self,
        cx: &mut Context,
        from: Link,
        label: Label,
        secret: Secret,
        body: Option<Bytes>,
    ) {
        let Key::Input { frame, source } = label.key else { return };
        let is_ahead = self.is_ahead_of_view(cx, label);
        if is_ahead {
            cx.agent.need_view(from, cx.agent.view().version().next());
        }
        let is_possible = cx.is_current(label.run)
            && self.is_wanted(cx, label)
            && self.is_within_run(cx, label)
            && self.has_room_to_vote(cx, frame)
            && label.len <= self.largest_block_bytes;
        let is_true = |body: &Bytes| label == label.with_digest(body) && label.fits(body);
        if is_ahead || !is_possible || label.digest.is_none() || !body.as_ref().is_none_or(is_true) {
            return cx.agent.send(from, Message::Voted { label, vote: None });
        }
        let entry = &cx.agent.view().sources[source];
        if label.incarnation < entry.incarnation {
            return cx.agent.send(from, Message::Refused { label, why: Refusal::Fenced });
        }
        let (Some(me), Some(jury)) = (cx.agent.me, &entry.jury) else { return };
        if cx.agent.view().turn_of(source, secret).is_none() {
            // It may be a successor of which we have yet to hear.
            cx.agent.need_view(from, cx.agent.view().version().next());
            cx.agent.send(from, Message::Voted { label, vote: None });
        } else if jury.has_seat(me) && self.is_opener(cx, label, secret) {
            let content = body.map(|body| label.content(&body, label.len));
            if self.juror.agrees(label, content.as_ref()) {
                cx.agent.send(from, Message::Voted { label, vote: Some(self.receipt_key.vote(label, me)) });
            }
        }
    }

    /// The limit of ingress leaves memory for every block before it. A source may know of a later limit than we do, and
    /// all sources together get a share of the memory for that.
    fn has_room_to_vote(&self, cx: &Context, frame: u64) -> bool {
        let limit = cx.agent.view().marks.limit.0;
        self.juror.blocks < max_standing_requests(cx.profile.memory_bytes)
            || cx.agent.resolved.run.as_ref().is_some_and(|run| frame < limit.div_ceil(run.graph.frame))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FlagRow;
    use crate::model::view::RunId;

    fn label(frame: u64, bytes: &[u8]) -> Label {
        Label::new(RunId(1), Key::Input { frame, source: 0 }, Incarnation(1), bytes).with_digest(bytes)
    }

    #[test]
    fn a_later_block_of_a_frame_must_be_seen_to_begin_with_the_last() {
        let mut juror = Juror::default();
        let mut shown =
            |bytes: &'static [u8]| juror.agrees(label(0, bytes), Some(&Bytes::from(bytes).into()));
        assert!(shown(b"sam") && shown(b"sam") && shown(b"sample"));
        assert!(!shown(b"samovar") && !shown(b"sim") && !shown(b"simple"));
        assert!(!juror.agrees(label(0, b"samples"), None));

        assert!(juror.agrees(label(1, b"sam"), None) && juror.agrees(label(1, b"sam"), None));
        let simple = Bytes::from("simple").into();
        assert!(!juror.agrees(label(1, b"sim"), None) && !juror.agrees(label(1, b"simple"), Some(&simple)));
    }

    #[test]
    fn a_later_block_of_a_frame_must_begin_with_the_same_flags() {
        let mut juror = Juror::default();
        let mut shown = |flags: &[u8]| {
            let mut content = Content::from(Bytes::from(vec![0; flags.len()]));
            flags.iter().zip(0..).for_each(|(&it, at)| content.flags.push(at..at + 1, FlagRow::new(&[it])));
            juror.agrees(label(0, &content.bytes), Some(&content))
        };
        assert!(shown(&[1]) && !shown(&[0, 0]) && shown(&[1, 0]) && !shown(&[1, 1, 1]) && shown(&[1, 0, 1]));
    }

    #[test]
    fn a_frame_that_has_been_forgotten_gets_no_vote() {
        let mut juror = Juror::default();
        assert!((0..=MAX_OPEN_BALLOTS).all(|frame| juror.agrees(label(frame, b"sample"), None)));
        assert!(!juror.agrees(label(0, b"simple"), None) && juror.agrees(label(1, b"sample"), None));
    }
}

//! How a source goes on beside blocks of its own that have lost both their copies.

use std::collections::BTreeMap;

use super::recovery_scan::Finding;
use super::writer::{Identity, Writer};
use crate::model::frames::dispensable_frames;
use crate::model::view::View;

/// The frames at the start of what a recovery scan has found, up to the first gap that matters.
pub(super) struct Unbroken {
    /// The frame of that gap.
    pub short: u64,
    /// The tokens before it. Lost ones count only as far as they are known to have been sent.
    pub extent: u64,
    /// The frames before it that are not whole, and that nothing needs, with the bytes of each that count as acknowledged.
    pub gone: BTreeMap<u64, usize>,
}

impl Unbroken {
    /// Takes whatever is left of the frames that are gone out of `found`, which begins at `first_frame`.
    pub fn find(
        id: &Identity,
        first_frame: u64,
        found: &mut BTreeMap<u64, Finding>,
        view: &View,
    ) -> Unbroken {
        let end_of = |frame| {
            id.tokens(frame).start + found.get(&frame).map_or(0, |it| (it.len / id.token_bytes) as u64)
        };
        let ingested = id.graph.input_before(id.input, view.marks.ingested).min(view.input_end(id.input));
        let last = found.keys().last().copied().unwrap_or(0).max(first_frame);
        let sent = end_of(last).max(ingested).max(view.sources[id.source].acknowledged);
        // A frame that is short only because the source got no further has lost nothing.
        let has_lost_tokens = |frame| end_of(frame) < sent || view.losses.is_given_up(id.source, frame);
        let (mut gone, is_dispensable) = (Vec::new(), dispensable_frames(&id.graph, view, id.source));
        let mut broken = (first_frame..).filter(|&frame| end_of(frame) != id.tokens(frame).end);
        let short = loop {
            match broken.next().expect("only so much was found") {
                frame if is_dispensable(frame) && has_lost_tokens(frame) => gone.push(frame),
                frame => break frame,
            }
        };
        let extent = end_of(short).min(sent);
        gone.iter().for_each(|frame| _ = found.remove(frame));
        gone.retain(|&frame| id.tokens(frame).start < extent);
        let short = if extent < id.tokens(short).start { id.frame_of(extent) } else { short };
        let len =
            |frame| (id.tokens(frame).end.min(extent) - id.tokens(frame).start) as usize * id.token_bytes;
        Unbroken { short, extent, gone: gone.into_iter().map(|frame| (frame, len(frame))).collect() }
    }
}

impl Writer {
    /// The caller's tokens of a frame that has been given up count as acknowledged, although no node takes them.
    pub fn pass_given_up(&mut self, view: &View) {
        while !view.losses.given_up.is_empty()
            && self.replicated < self.checked
            && let frame = self.id.frame_of(self.replicated)
            && view.losses.is_given_up(self.id.source, frame)
        {
            self.replicated = self.id.tokens(frame).end.min(self.checked);
        }
    }

    /// Sends the start of the open frame again, if it was flushed. That is all that a source keeps of what is acknowledged.
    pub fn restore_open_frame(&mut self) {
        if self.replicated > self.id.tokens(self.id.frame_of(self.cursor)).start {
            self.flush();
        }
    }
}

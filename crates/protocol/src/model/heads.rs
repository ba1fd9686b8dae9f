//! Heads: the start of a block, which the previous frame's worker needs as look-ahead.
//!
//! A head is an ordinary short block, like one that was flushed, so scans, adoptions, fills and repair know it already.
//! The block's home signs a receipt for it, having synced those bytes as part of the block. The source sends it with that
//! receipt, so it is on two hosts as soon as its taker has synced it.
//!
//! Who gets a head, and how long it is, is only advice. A task fetches whatever look-ahead has not come.

use retune_compiler::NodeId;
use serde::{Deserialize, Serialize};

use crate::model::block::SourceId;
use crate::model::frames::{frame_tokens, source_token_bytes};
use crate::model::homes::max_backlog;
use crate::model::resolved_view::ResolvedView;

/// Heads may take this part of the disk that one copy of the longest backlog takes. Later frames of a backlog get none.
/// That is well within what [`crate::model::storage`] leaves for copies beyond the second.
const MAX_DISK_PART: f64 = 1.0 / 16.0;

/// The head that a source wants a receipt for. The home works the rest of its label out from the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadRequest {
    pub len: usize,
    /// As in a label. To find it, the home would have to unpack the head.
    pub crc: u32,
}

impl ResolvedView {
    /// How many tokens the head of a block has, if it has one. With no home, the block itself goes to the taker.
    pub(crate) fn head_tokens(&self, frame: u64, source: SourceId) -> Option<u64> {
        let (view, run) = (&self.view, self.run.as_ref().filter(|_| !self.homes.is_one_host())?);
        let (&home, entry) = (self.homes.beside(view, frame, source).first()?, view.sources.get(source)?);
        let head = run.plans.values().map(|plan| plan.look_ahead(entry.input)).max()?;
        let tokens = frame_tokens(&run.graph, entry.input, frame);
        let [head_disk, block_disk] = [head, tokens.end - tokens.start].map(|tokens| {
            let bytes = tokens as usize * source_token_bytes(&run.graph, entry);
            view.roster[home].profile.footprint.on_disk(bytes) as f64
        });
        let backlog = frame.saturating_sub(view.marks.first_frame) as f64;
        let has_room = backlog * head_disk <= MAX_DISK_PART * max_backlog(view, &run.graph) * block_disk;
        ((1..tokens.end - tokens.start).contains(&head) && has_room).then_some(head)
    }

    /// The node that is to get a block's head, if the block has one: the previous frame's worker.
    pub(crate) fn head_taker(&self, frame: u64, source: SourceId) -> Option<NodeId> {
        let runners = self.runners(frame);
        let home = self.home_among(&runners, frame, source)?;
        let taker = *self.runners(frame.checked_sub(1)?).first()?;
        (taker != runners[0] && self.view.may_pair(home, taker)).then_some(taker)
    }
}

//! Compares an amendment with what the sources' notes say that they hold.
//!
//! The leader orders notes and amendments. It checks an amendment in the step that commits it, and a source checks the
//! program after its note is committed. So whichever of the two comes second meets the other.
//!
//! A gateway's note cannot say what its packets will hold, and it may be paused. So if an amendment changes how they
//! are read, its source is [fenced](crate::controller::end_checks) first, and it meets the amendment when it opens again.

use std::collections::BTreeSet;
use std::ops::Range;

use retune_graph::{Graph, Position};

use crate::controller::ingest::Ingest;
use crate::controller::observed::Observed;
use crate::model::block::SourceId;
use crate::model::view::{Blocks, GuestEntry, View};
use crate::wire::request::RequestError;

/// A slice of an input. Only clients know the form of its note.
pub struct NotedSlice<'a> {
    pub input: usize,
    pub note: &'a str,
    pub stored: u64,
    /// The end of what is stored, or of what its source may yet send if it has one.
    pub end: u64,
}

/// Says why an amended program must not read these slices from a position on. If it may, this returns the indices of
/// those whose sources must be fenced first.
pub type CheckNotes =
    fn(running: &Graph, amended: &Graph, Position, &[NotedSlice]) -> Result<BTreeSet<SourceId>, String>;

/// The sources that have the flags for some frames of a source's samples, each with its own frames that hold those.
pub type FindFlags = fn(&Graph, &View, SourceId, Range<u64>) -> Vec<(SourceId, Range<u64>)>;

pub struct SourceNotes(pub CheckNotes, pub FindFlags);

impl Default for SourceNotes {
    fn default() -> SourceNotes {
        SourceNotes(|_, _, _, _| Ok(BTreeSet::new()), |_, _, _, _| Vec::new())
    }
}

impl SourceNotes {
    /// Blocks that are being given up, and those of their flags, which would otherwise call zeros real.
    pub fn with_flags(&self, seen: Observed, blocks: &Blocks) -> Blocks {
        let (graph, view) = (&seen.running().graph, seen.view());
        // The snapshot may have taken in any earlier frame.
        let first = blocks.span().start.min(view.marks.floor.0.div_ceil(graph.frame));
        let stretches = blocks.stretches().flat_map(|(source, frames)| self.1(graph, view, source, frames));
        let flags = stretches.flat_map(|(source, frames)| frames.map(move |frame| (source, frame)));
        let is_new =
            |&(source, frame): &(SourceId, u64)| frame >= first && !view.losses.is_given_up(source, frame);
        blocks.blocks().chain(flags.filter(is_new)).collect()
    }

    /// `joined` has the guest, but not yet the ends of what it replaces.
    pub fn check_guest(
        &self,
        (seen, ingest): (Observed, &Ingest),
        joined: &Graph,
        guest: &GuestEntry,
        replaces: bool,
    ) -> Result<BTreeSet<SourceId>, RequestError> {
        let ends = joined.handovers(guest.id, guest.from).into_iter().filter(|_| replaces);
        let amended = ends.fold(joined.clone(), |graph, end| graph.with_removal(&[end.output], end.at));
        self.check((seen, ingest), &amended, guest.from)
    }

    /// Returns the sources that must be fenced before the amendment is committed.
    pub fn check(
        &self,
        (seen, ingest): (Observed, &Ingest),
        amended: &Graph,
        from: Position,
    ) -> Result<BTreeSet<SourceId>, RequestError> {
        let view = seen.view();
        let slices = Vec::from_iter(view.sources.iter().enumerate().map(|(id, entry)| {
            let stored = ingest.known_reach(seen, id).max(entry.acknowledged);
            let end = if seen.is_source_connected(id) { u64::MAX } else { stored };
            NotedSlice {
                input: entry.input,
                note: &entry.note,
                stored,
                end: end.min(view.input_end(entry.input)),
            }
        }));
        Ok(self.0(&seen.running().graph, amended, from, &slices)?)
    }
}

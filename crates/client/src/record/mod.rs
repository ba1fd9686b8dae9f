//! What a slice of an input holds. The controller keeps this record for the run, as the note of the slice's source.
//!
//! Feeds and gateways each change only their own part of it. A note is small, so a long record drops entries. It then
//! says so, and whatever only those entries could have decided is refused.

mod log;
mod packed;
mod pending;
mod scan;
mod text;

use std::ops::Range;

use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD as BASE64;
use retune_formats::spead::SocketCode;
use retune_graph::{Graph, Rectangle};
use retune_protocol::limits::{MAX_SOURCES_BYTES, MAX_TEXT_BYTES};
use retune_protocol::view::{SourceEntry, View};
use serde::{Deserialize, Serialize};

pub(crate) use self::log::{Digest, FeedLog, File, Hashing, Place, digest};
pub use self::packed::check_notes;
pub(crate) use self::packed::{PackedSamples, check_packing, first_new_unpacking};
pub(crate) use self::pending::PendingFlags;
pub(crate) use self::scan::{Scan, Tuning};
use crate::{Error, Result};

/// It is followed by a [`Record`] in postcard and base64. That is stored, so another form needs another prefix.
const PREFIX: &str = "1:";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub log: FeedLog,
    pub gateway: Option<Senders>,
    /// The index of the input that takes the flags of these samples.
    pub flags: Option<usize>,
    /// These two follow the rest, unless both are empty.
    #[serde(skip)]
    pub pending_flags: Option<PendingFlags>,
    #[serde(skip)]
    pub packed: PackedSamples,
    /// The sockets whose descriptors have fitted the gateways' layout, newest first. They follow last, if there are any.
    #[serde(skip)]
    pub sockets: Vec<SocketCode>,
}

/// How the slice's gateways place the samples of their packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Senders {
    pub origin: u64,
    /// By how much the timestamp rises with each token.
    pub step: u64,
    /// Digests of the antennas' ids and of the layout. Cluster version 29 did not record the second.
    pub ids: u32,
    pub layout: Option<u32>,
    /// Whether these are mere defaults, which no operator has stated. An origin that heaps have shown is no guess.
    pub is_origin_guessed: bool,
    pub is_step_guessed: bool,
}

impl Record {
    /// A note that some other kind of source wrote gives an empty record.
    pub fn parse(note: &str) -> Record {
        let Some(encoded) = note.strip_prefix(PREFIX) else { return text::parse(note) };
        let bytes = BASE64.decode(encoded).unwrap_or_default();
        let (record, rest) = postcard::take_from_bytes(&bytes).unwrap_or_default();
        let ((pending_flags, packed), rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        Record { pending_flags, packed, sockets: postcard::from_bytes(rest).unwrap_or_default(), ..record }
    }

    /// Other samples than those of the newest file follow from this token on, but for the `strays`, which stay.
    pub fn cut(&mut self, token: u64, strays: &[Range<u64>]) {
        self.pending_flags.iter_mut().for_each(|pending| pending.cut(token));
        self.packed.cut(token, strays);
    }

    pub fn note(&self) -> String {
        if *self == Record::default() {
            String::new()
        } else {
            let bytes = if !self.sockets.is_empty() {
                postcard::to_stdvec(&(self, &self.pending_flags, &self.packed, &self.sockets))
            } else if self.pending_flags.is_none() && self.packed == PackedSamples::default() {
                postcard::to_stdvec(self)
            } else {
                postcard::to_stdvec(&(self, &self.pending_flags, &self.packed))
            };
            format!("{PREFIX}{}", BASE64.encode(bytes.expect("a record always encodes")))
        }
    }

    /// The same, after dropping entries until the note has at most `room` bytes, or no more may go.
    pub fn fit(&mut self, room: usize) -> String {
        loop {
            let note = self.note();
            if note.len() <= room || !(self.sockets.pop().is_some() || self.log.forget_one()) {
                return note;
            }
        }
    }
}

/// One slice of one input.
#[derive(Clone, Debug)]
pub(crate) struct SliceId {
    pub input: usize,
    pub range: Rectangle,
}

impl SliceId {
    pub fn is(&self, entry: &SourceEntry) -> bool {
        entry.input == self.input && entry.range == self.range
    }

    /// The number of its source, if it has ever had one.
    pub fn source(&self, view: &View) -> Option<usize> {
        view.sources.iter().position(|it| self.is(it))
    }

    /// The sources that have any part of it.
    pub fn overlapping(&self, view: &View) -> impl Iterator<Item = usize> {
        let is_met = |it: &SourceEntry| it.input == self.input && it.range.overlaps(&self.range);
        (0..view.sources.len()).filter(move |&it| is_met(&view.sources[it]))
    }

    pub fn note<'a>(&self, view: &'a View) -> &'a str {
        self.source(view).map_or("", |it| &view.sources[it].note)
    }

    pub fn record(&self, view: &View) -> Record {
        Record::parse(self.note(view))
    }

    /// The input's other slices.
    pub fn neighbours<'a>(&self, view: &'a View) -> impl Iterator<Item = (&'a Rectangle, Record)> {
        let others = view.sources.iter().filter(|it| it.input == self.input && it.range != self.range);
        others.map(|it| (&it.range, Record::parse(&it.note)))
    }

    /// The bytes that its note may take. All notes share half of the sources' budget, and slices that have yet to
    /// open are taken to be of this one's size.
    pub fn room(&self, view: &View, graph: &Graph) -> usize {
        let whole = &graph[graph.inputs[self.input].stream].shape;
        let slices = view.sources.len().max(whole.elements() / self.range.elements(whole).max(1));
        (MAX_SOURCES_BYTES / 2 / slices.max(1)).min(MAX_TEXT_BYTES)
    }

    /// Refuses to put the flags of its samples in `flags`, if they go elsewhere or other flags go there. It also
    /// refuses what the controller would refuse only after one of the two sources had been opened.
    pub fn check_flags(&self, flags: &SliceId, view: &View, graph: &Graph) -> Result<()> {
        let name = |input: usize| graph.inputs.get(input).map_or("?", |it| &it.name);
        let refuse = |why| Err(Error::Invalid(why));
        if let Some(theirs) = self.record(view).flags.filter(|&it| it != flags.input) {
            return refuse(format!("this slice has its flags in `{0}`, so give --flags {0}", name(theirs)));
        }
        let takes_them =
            |it: &&SourceEntry| it.input != self.input && Record::parse(&it.note).flags == Some(flags.input);
        if let Some(other) = view.sources.iter().find(takes_them) {
            let [flags, theirs, ours] = [flags.input, other.input, self.input].map(name);
            return refuse(format!(
                "`{flags}` has the flags of `{theirs}`, so give --flags with another input for those of `{ours}`"
            ));
        }
        [self, flags].into_iter().try_for_each(|slice| {
            slice.neighbours(view).find(|it| it.0.overlaps(&slice.range)).map_or(Ok(()), |(theirs, _)| {
                refuse(format!(
                    "`{}` already has a source for {theirs}; a later one must take exactly that, or none of it",
                    name(slice.input)
                ))
            })
        })
    }
}

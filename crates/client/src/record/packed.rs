//! How a slice's samples are packed, so that no program takes over whose `unpack` would misread them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use retune_formats::{Expected, Packed, Stated};
use retune_graph::{Graph, Position, overlap};
use retune_protocol::controller::NotedSlice;
use retune_stages::expected_of;
use serde::{Deserialize, Serialize};

use super::Record;
use crate::{Error, Result};

/// Neighbours of one packing count as one, and only those that no program has read yet matter.
const MAX_FILES: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PackedSamples {
    /// With their tokens. The last is the one that the next source follows, so what lies beyond a gap comes before it.
    files: Vec<(Packed, Range<u64>)>,
    /// What the last gateway's layout says.
    pub packets: Option<Packed>,
}

impl PackedSamples {
    pub fn add_file(&mut self, packing: Option<Packed>, tokens: Range<u64>) {
        let Some(packing) = packing else { return };
        match self.files.last_mut() {
            Some((last, theirs)) if *last == packing && theirs.end >= tokens.start => {
                *theirs = theirs.start.min(tokens.start)..theirs.end.max(tokens.end);
            }
            _ => self.files.push((packing, tokens)),
        }
        self.files.drain(..self.files.len().saturating_sub(MAX_FILES));
    }

    pub(super) fn cut(&mut self, token: u64, strays: &[Range<u64>]) {
        let beyond = strays.first().zip(strays.last()).map_or(0..0, |(first, last)| first.start..last.end);
        let stranded = Vec::from_iter(
            self.files.iter().filter_map(|(packing, tokens)| Some((*packing, overlap(tokens, &beyond)?))),
        );
        self.files.retain_mut(|(_, tokens)| {
            tokens.end = tokens.end.min(token);
            tokens.start < tokens.end
        });
        let newest = self.files.len().saturating_sub(1);
        self.files.splice(newest..newest, stranded);
    }
}

/// What the main programs of an input expect, each with its first position.
struct Mains<'a> {
    graph: &'a Graph,
    input: usize,
    expected: Vec<(Position, Expected)>,
}

impl Mains<'_> {
    fn from(graph: &Graph, input: usize, first: Position) -> Mains<'_> {
        let starts = graph.mains_from(input, first).into_iter().map(|main| main.from.max(first));
        let expected = starts.map(|at| (at, expected_of(graph, input, at, &Stated::default()))).collect();
        Mains { graph, input, expected }
    }

    fn check(&self, packing: Packed, tokens: Range<u64>) -> std::result::Result<(), String> {
        let token = |at| self.graph.input_before(self.input, at);
        let ends = self.expected.iter().skip(1).map(|next| token(next.0)).chain([u64::MAX]);
        let mut readers = (self.expected.iter().zip(ends))
            .filter(|((at, _), end)| token(*at).max(tokens.start) < tokens.end.min(*end));
        readers.try_for_each(|((at, expected), _)| {
            let name = &self.graph.inputs[self.input].name;
            packing.check(expected).map_err(|why| {
                format!("from position {}, an `unpack` would not fit a source of `{name}`: {why}", at.0)
            })
        })
    }
}

/// Refuses if a main program of these tokens would misread them.
pub(crate) fn check_packing(graph: &Graph, input: usize, packing: Packed, tokens: Range<u64>) -> Result<()> {
    let first = graph.position_of(graph.inputs[input].stream, tokens.start);
    Mains::from(graph, input, first).check(packing, tokens).map_err(Error::Invalid)
}

/// The first position from `first` on at which the main program of `new` has an `unpack` that that of `old` lacks.
pub(crate) fn first_new_unpacking(
    old: &Graph,
    new: &Graph,
    input: usize,
    first: Position,
) -> Option<Position> {
    let starts =
        [old, new].into_iter().flat_map(|it| it.mains_from(input, first)).map(|it| it.from.max(first));
    BTreeSet::from_iter(starts).into_iter().find(|&at| {
        let [old, new] = [old, new].map(|it| expected_of(it, input, at, &Stated::default()).unpackings);
        new.iter().any(|new| !old.iter().any(|it| it.is_like(new)))
    })
}

/// Refuses an amendment that would have samples misread which are stored, or which a running source is about to send.
/// Returns the slices whose gateways have checked their packets against another `unpack`.
pub fn check_notes(
    running: &Graph,
    amended: &Graph,
    from: Position,
    slices: &[NotedSlice],
) -> std::result::Result<BTreeSet<usize>, String> {
    let (mut by_input, mut fenced) = (BTreeMap::new(), BTreeSet::new());
    for (index, &NotedSlice { input, note, stored, end }) in slices.iter().enumerate() {
        let Record { packed, log, .. } = Record::parse(note);
        if packed == PackedSamples::default() {
            continue;
        }
        let after_files = packed.files.last().map_or(0, |it| it.1.end);
        let (mains, frames, has_changed) = by_input.entry(input).or_insert_with(|| {
            // A gateway has checked the frames that it stored against the program of their position.
            let present = expected_of(running, input, from, &Stated::default());
            let has_changed = first_new_unpacking(running, amended, input, from).is_some();
            (Mains::from(amended, input, from), present.unpackings.first().map(Packed::vdif_for), has_changed)
        });
        // A feed that has followed the gateway has noted its own packing.
        fenced.extend((*has_changed && packed.packets.is_some() && !log.has_unfinished()).then_some(index));
        let frames =
            frames.filter(|_| packed.packets == Some(Packed::AnyVdif)).map(|it| (it, after_files..stored));
        let packets = packed.packets.map(|it| (it, after_files..u64::MAX));
        for (packing, tokens) in packed.files.into_iter().chain(frames).chain(packets) {
            mains.check(packing, tokens.start..tokens.end.min(end))?;
        }
    }
    Ok(fenced)
}

//! How a slice's samples are packed, so that no program takes over whose `unpack` would misread them.

use std::ops::Range;

use retune_formats::{Packed, Stated};
use retune_graph::{Graph, Position};
use retune_stages::expected_of;
use serde::{Deserialize, Serialize};

use super::Record;
use crate::{Client, Error, Result};

/// Neighbours of one packing count as one, and only those that no program has read yet matter.
const MAX_FILES: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PackedSamples {
    /// With their tokens, in order.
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

    pub(super) fn cut(&mut self, token: u64) {
        self.files.retain_mut(|(_, tokens)| {
            tokens.end = tokens.end.min(token);
            tokens.start < tokens.end
        });
    }
}

/// Refuses if a main program of these tokens would misread them.
pub(crate) fn check_packing(graph: &Graph, input: usize, packing: Packed, tokens: Range<u64>) -> Result<()> {
    if tokens.is_empty() {
        return Ok(());
    }
    let first = graph.position_of(graph.inputs[input].stream, tokens.start);
    let starts = graph.mains_from(input, first).into_iter().map(|main| main.from.max(first));
    starts.filter(|&at| graph.input_before(input, at) < tokens.end).try_for_each(|at| {
        let verdict = packing.check(&expected_of(graph, input, at, &Stated::default()));
        let name = &graph.inputs[input].name;
        verdict.map_err(|why| {
            Error::Invalid(format!(
                "from position {}, an `unpack` would not fit a source of `{name}`: {why}",
                at.0
            ))
        })
    })
}

/// Refuses an amendment that would have samples misread which are stored, or which a running source is about to send.
/// `amended` gives the graph if it takes effect at a position, which is `at`, or else no sooner than the input's end.
pub(crate) async fn check_sources(
    client: &Client,
    at: Option<Position>,
    amended: impl FnOnce(Position) -> Result<Graph>,
) -> Result<()> {
    let (status, graph, view) = (client.status().await?.run, client.graph().await?, client.view());
    let sources = Vec::from_iter(view.sources.iter().enumerate().map(|(id, entry)| {
        let status = status.as_ref().and_then(|it| it.sources.get(id));
        let stored = status.map_or(0, |it| it.acknowledged).max(entry.acknowledged);
        let is_running = status.is_none_or(|it| it.connected) && !entry.is_absent;
        (entry.input, Record::parse(&entry.note).packed, stored, is_running)
    }));
    if sources.iter().all(|it| it.1 == PackedSamples::default()) {
        return Ok(());
    }
    let reached = sources.iter().map(|it| graph.position_of(graph.inputs[it.0].stream, it.2)).min();
    let from = at.or(reached).unwrap_or_default();
    let amended = amended(from)?;
    for (input, packed, stored, is_running) in sources {
        let first = graph.input_before(input, from);
        let end = view.input_end(input).min(if is_running { u64::MAX } else { stored });
        let after_files = packed.files.last().map_or(0, |it| it.1.end);
        // A gateway has checked the frames that it stored against the program of their position.
        let frames = packed.packets.filter(|&it| it == Packed::AnyVdif).and_then(|_| {
            let expected = expected_of(&graph, input, from, &Stated::default());
            Some((Packed::vdif_for(expected.unpackings.first()?), after_files..stored))
        });
        let packets = packed.packets.map(|it| (it, after_files..u64::MAX));
        for (packing, tokens) in packed.files.into_iter().chain(frames).chain(packets) {
            check_packing(&amended, input, packing, tokens.start.max(first)..tokens.end.min(end))?;
        }
    }
    Ok(())
}

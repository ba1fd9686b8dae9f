//! The flags that say which samples are real.
//!
//! A gateway or a feed states them in the samples' own blocks, so the two are stored, adopted and repaired as one. The
//! input of flags, which programs read, is a copy. It is written once the samples are acknowledged, and whoever follows a
//! killed source completes it from the blocks.
//!
//! A stretch has the flags of its last token, since only the source that completes it knows whether all of it is real.

mod ahead;
mod fill;
mod own;
mod sink;
mod stored;

use std::ops::Range;
use std::sync::Arc;

use retune_formats::FlagGrid;
use retune_graph::{Graph, Rectangle};
use retune_protocol::frames::{frame_of, frame_tokens};
use retune_protocol::view::View;
use retune_protocol::{BlockFlags, FlagRow};

pub(crate) use self::fill::{checked_parts, prepare_fill};
pub(crate) use self::own::OwnFlags;
pub(crate) use self::sink::FlagSink;
pub(crate) use self::stored::Unstated;
use crate::record::{Record, SliceId};
use crate::{Client, Result, Source, SourceOptions};

/// The input that takes flags unless another is named.
pub const USUAL_FLAGS: &str = "arrived";

/// The input that has the flags of these samples: the one that is recorded for them or for another slice, or else the
/// usual one. Whatever puts zeros in, and whatever checks a user's flags, goes by this.
fn flags_input(graph: &Graph, view: &View, samples: &SliceId) -> Option<usize> {
    samples.record(view).flags.or_else(|| samples.neighbours(view).find_map(|it| it.1.flags)).or_else(|| {
        let usual = graph.input(USUAL_FLAGS)?;
        // It could also stand for another input of flags, with a shorter stretch.
        let longest = (0..graph.inputs.len()).filter_map(|it| graph.flag_stretch(it, usual)).max()?;
        let is_taken = || view.sources.iter().any(|it| Record::parse(&it.note).flags == Some(usual));
        (graph.flag_stretch(samples.input, usual)? == longest && !is_taken()).then_some(usual)
    })
}

/// For the controller, which gives these up with the samples. See [`retune_protocol::controller::FindFlags`].
pub fn find_flags(graph: &Graph, view: &View, source: usize, frames: Range<u64>) -> Vec<(usize, Range<u64>)> {
    let samples = SliceId { input: view.sources[source].input, range: view.sources[source].range.clone() };
    let pair =
        flags_input(graph, view, &samples).and_then(|it| Some((it, FlagGrid::of(graph, samples.input, it)?)));
    let [start, end] = [frames.start, frames.end].map(|it| frame_tokens(graph, samples.input, it).start);
    let Some((input, grid)) = pair.filter(|_| start < end) else { return Vec::new() };
    let [first, last] = [start, end - 1].map(|token| frame_of(graph, input, token / grid.stretch()));
    covering(&grid, &samples, input).overlapping(view).map(|source| (source, first..last + 1)).collect()
}

/// The slice of the input `flags` that stands for any of these samples.
fn covering(grid: &FlagGrid, samples: &SliceId, flags: usize) -> SliceId {
    SliceId {
        input: flags,
        range: Rectangle::of(grid.flags(), &grid.covering(&samples.range.slice(grid.token()))),
    }
}

/// A slice of samples, and the slice of flags that stands for it.
#[derive(Clone)]
pub(crate) struct FlagPair {
    pub client: Client,
    pub graph: Arc<Graph>,
    pub samples: SliceId,
    pub flags: SliceId,
    pub grid: FlagGrid,
}

impl FlagPair {
    /// It is `None` unless the input `flags` can stand for these samples.
    pub fn new(client: &Client, graph: &Arc<Graph>, samples: SliceId, flags: usize) -> Option<FlagPair> {
        let grid = FlagGrid::of(graph, samples.input, flags)?;
        let flags = covering(&grid, &samples, flags);
        Some(FlagPair { client: client.clone(), graph: graph.clone(), samples, flags, grid })
    }

    /// The pair of these samples, if their record names it.
    pub fn of_samples(client: &Client, graph: &Arc<Graph>, samples: &SliceId) -> Option<FlagPair> {
        FlagPair::new(client, graph, samples.clone(), samples.record(&client.view()).flags?)
    }

    /// The same, given the flags.
    pub fn of_flags(client: &Client, graph: &Arc<Graph>, flags: &SliceId) -> Option<FlagPair> {
        let view = client.view();
        let claimants = view
            .sources
            .iter()
            .filter(|it| it.input != flags.input && Record::parse(&it.note).flags == Some(flags.input));
        let samples = claimants.map(|it| SliceId { input: it.input, range: it.range.clone() });
        samples
            .filter_map(|it| FlagPair::new(client, graph, it, flags.input))
            .find(|it| it.flags.range == flags.range)
    }

    pub fn stretch(&self) -> u64 {
        self.grid.stretch()
    }

    /// The number of flags in a row.
    pub fn width(&self) -> usize {
        self.flags.range.elements(self.grid.flags())
    }

    pub fn name(&self, slice: &SliceId) -> &str {
        &self.graph.inputs[slice.input].name
    }

    /// Opens the source of the flags, given the options of the samples.
    pub async fn open_flags(&self, options: &SourceOptions) -> Result<Source> {
        let options =
            SourceOptions { range: None, slice: self.options(&self.flags).slice, ..options.clone() };
        self.client.unchecked_source(self.name(&self.flags), options).await
    }

    /// Those that open one of its two slices.
    fn options(&self, slice: &SliceId) -> SourceOptions {
        let whole = &self.graph[self.graph.inputs[slice.input].stream].shape;
        SourceOptions { slice: slice.range.slice(whole), ..SourceOptions::default() }
    }

    /// The rows in which zeros stand in for any sample.
    pub fn filled_rows(&self, view: &View) -> Vec<Range<u64>> {
        let fills = self.samples.source(view).into_iter().flat_map(|it| view.sources[it].fills.ranges());
        fills.map(|it| it.start / self.stretch()..it.end.div_ceil(self.stretch())).collect()
    }

    /// The rows of the frames in which the samples or the flags have been given up, by their starts.
    pub fn given_up_rows(&self, view: &View) -> Vec<Range<u64>> {
        let sources =
            Vec::from_iter(self.samples.source(view).into_iter().chain(self.flags.overlapping(view)));
        let lost = view
            .losses
            .given_up
            .iter()
            .flat_map(|it| it.blocks.stretches())
            .filter(|it| sources.contains(&it.0));
        let first_row = |frame| frame_tokens(&self.graph, self.flags.input, frame).start;
        let mut rows = Vec::from_iter(lost.map(|(_, frames)| first_row(frames.start)..first_row(frames.end)));
        rows.sort_by_key(|it| it.start);
        rows
    }

    /// What the block of some `tokens` is to say of them, given the `rows` from that of the first token on. Tokens beyond
    /// the last row are missing, since their source will not complete their stretch.
    pub fn block_flags(&self, tokens: Range<u64>, rows: &[u8]) -> BlockFlags {
        let (stretch, token_bytes, missing) = (self.stretch(), self.token_bytes(), vec![0; self.width()]);
        let offset =
            |token: u64| (token.clamp(tokens.start, tokens.end) - tokens.start) as usize * token_bytes;
        let rows = rows.chunks(missing.len()).chain(std::iter::repeat(&missing[..]));
        let mut flags = BlockFlags::default();
        for (number, row) in (tokens.start / stretch..tokens.end.div_ceil(stretch)).zip(rows) {
            flags.push(offset(number * stretch)..offset((number + 1) * stretch), FlagRow::new(row));
        }
        flags
    }

    fn token_bytes(&self) -> usize {
        self.samples.range.elements(self.grid.token()) * self.grid.token().elem.bytes()
    }
}

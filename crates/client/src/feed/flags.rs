//! Feeds the flags of files that say which of their samples are real.
//!
//! They go into the samples' blocks, and into the input of flags once those are acknowledged. Zeros that later fill in
//! for an interrupted feed are thus never flagged as real.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use retune_formats::FlagGrid;
use retune_graph::overlap;
use retune_protocol::BlockFlags;
use retune_protocol::view::{SourceEntry, View};
use tokio::time::timeout;

use super::survey::Survey;
use crate::flags::{FlagPair, FlagSink, Unstated};
use crate::{Error, Failure, Receipts, Result, Samples, Source, SourceOptions};

/// A fill that has not begun after so long is taken to have failed. It must not keep the real source out.
const FILL_TIMEOUT: Duration = Duration::from_secs(10);

/// The flags of a feed's files.
pub struct Flags {
    /// The input that takes them.
    pub input: String,
    pub grid: FlagGrid,
    /// From [`Samples::flags`].
    pub rows: Samples,
}

/// Opens the source of the flags if the samples are being filled, and gives the sample up to which the flags are zeros. The
/// two fills go at their own pace, and no real sample may be stored under the flags of the faster.
pub(super) async fn end_fill(pair: &FlagPair, options: &SourceOptions) -> Result<Option<(Source, u64)>> {
    let (FlagPair { client, samples, flags, grid, .. }, view) = (pair, pair.client.view());
    let Some(id) = flags.source(&view).and(samples.source(&view)).filter(|&it| view.sources[it].is_absent)
    else {
        return Ok(None);
    };
    let source = pair.open_flags(options).await?;
    let end = source.filled().last().map_or(0, |zeros| zeros.end * grid.stretch());
    let is_due = |it: &SourceEntry| it.is_absent && it.fills.ranges().last().map_or(0, |it| it.end) < end;
    let has_begun =
        client.until(|it| Ok((!it.resolved().view.sources.get(id).is_some_and(is_due)).then_some(())));
    timeout(FILL_TIMEOUT, has_begun).await.unwrap_or(Ok(()))?;
    Ok(Some((source, end)))
}

impl Flags {
    /// Refuses files that begin at sample `start`, as far as that can be done without opening the two slices.
    pub(super) async fn check(&self, pair: &FlagPair, start: u64, samples: u64, rows: &Survey) -> Result<()> {
        let (first, flagged) = (start / pair.stretch(), rows.held.extent);
        self.check_start(start, pair.end_of_stated(flagged..first.min(samples / pair.stretch())).await?)?;
        pair.check_ahead(samples / pair.stretch()..flagged, Some((&self.rows, first))).await
    }

    /// For samples that begin at `start`, and an input that has so many `rows` of flags.
    fn check_start(&self, start: u64, rows: u64) -> Result<()> {
        let stretch = self.grid.stretch();
        let flagged = rows * stretch;
        if !start.is_multiple_of(stretch) || flagged < start {
            return Err(Error::Invalid(format!(
                "these files begin at sample {start}, but each flag stands for {stretch} samples, and the flags so \
                 far end at {flagged}; name the earlier files too, and give --at with the sample where they begin"
            )));
        }
        Ok(())
    }
}

/// The flags of a feed's files, in their place in the stream.
pub(super) struct PlacedFlags {
    pair: FlagPair,
    flags: Samples,
    rows: Range<u64>,
    /// The rows in which the stream has zeros in the place of the files' samples.
    filled: Vec<Range<u64>>,
    /// A view in which the source of the flags is this feed's.
    opened: View,
}

impl PlacedFlags {
    /// Fails if another source has the flags in this `view`. One that opened before the feed's record was written does
    /// not know that losses may come.
    pub fn check_ours(&self, view: &View) -> Result<()> {
        let opener = |view: &View| self.pair.flags.source(view).map(|it| view.sources[it].opener);
        if opener(view) == opener(&self.opened) { Ok(()) } else { Err(Failure::Fenced.into()) }
    }

    /// Those for the block of these tokens.
    pub fn of_tokens(&self, tokens: Range<u64>) -> Result<BlockFlags> {
        let stretch = self.pair.stretch();
        let rows = self.read(tokens.start / stretch..tokens.end.div_ceil(stretch).min(self.rows.end))?;
        Ok(self.pair.block_flags(tokens, &rows))
    }

    fn read(&self, rows: Range<u64>) -> Result<Vec<u8>> {
        let mut flags = self.flags.read(rows.start - self.rows.start..rows.end - self.rows.start)?.to_vec();
        let offset = |row: u64| (row - rows.start) as usize * self.pair.width();
        for zeros in self.filled.iter().filter_map(|it| overlap(it, &rows)) {
            flags[offset(zeros.start)..offset(zeros.end)].fill(0);
        }
        Ok(flags)
    }
}

pub(super) struct FlagFeed {
    pub placed: Arc<PlacedFlags>,
    sink: FlagSink,
    samples: Receipts,
}

impl FlagFeed {
    /// For the `tokens` that `samples` is about to send. It first copies the flags of those that are stored already.
    pub async fn begin(
        (pair, flags): (FlagPair, Flags),
        source: Source,
        tokens: &Range<u64>,
        samples: &Source,
    ) -> Result<FlagFeed> {
        let (mut sink, stretch) = (FlagSink::new(source), pair.stretch());
        let rows = tokens.start / stretch..tokens.end / stretch;
        pair.check_found_ahead(&sink, samples.extent(), Some((&flags.rows, rows.start))).await?;
        let stored = samples.extent().min(pair.client.view().input_end(pair.samples.input));
        sink.copy(&pair, stored / stretch, Unstated::Stop).await?;
        flags.check_start(tokens.start, sink.source.position())?;
        let (filled, opened) = (pair.filled_rows(&samples.view()), sink.source.own_view()?);
        let placed = Arc::new(PlacedFlags { pair, flags: flags.rows, rows, filled, opened });
        Ok(FlagFeed { placed, sink, samples: samples.receipts() })
    }

    pub async fn close(mut self) -> Result<()> {
        self.sink.source.close().await
    }

    /// Sends those of the samples before `until`, as these are acknowledged. If this is cancelled, it can be called again.
    pub async fn send(&mut self, until: u64) -> Result<()> {
        let stretch = self.placed.pair.stretch();
        let end = self.placed.rows.end.min(until / stretch);
        while let next = self.sink.source.position()
            && next < end
        {
            let rows = next..end.min(next + self.sink.source.frame_rest());
            self.samples.beyond(rows.end * stretch - 1).await?;
            self.sink.send(next, self.placed.read(rows)?.into()).await?;
        }
        self.sink.source.flush().await
    }

    pub async fn checkpoint(&mut self) -> Result<()> {
        self.sink.source.checkpoint().await
    }

    pub async fn leave(&mut self) -> Result<()> {
        self.sink.source.leave().await
    }
}

//! Feeds the flags of files that say which of their samples are real.
//!
//! As a gateway does, it sends a flag only once its samples are acknowledged. Zeros that later fill in for an
//! interrupted feed are thus never flagged as real. The slice's record has the flags [beforehand](PendingFlags).

use std::ops::Range;
use std::time::Duration;

use retune_formats::FlagGrid;
use retune_graph::{Graph, overlap};
use retune_protocol::view::SourceEntry;
use tokio::time::timeout;

use crate::record::{PendingFlags, PendingFlagsWriter};
use crate::{Client, Error, Receipts, Result, Samples, Source, SourceOptions};

/// A fill that has not begun after so long is taken to have failed. It must not keep the real source out.
const FILL_TIMEOUT: Duration = Duration::from_secs(10);
/// So many flags are read at a time for the record.
const READ_FLAGS: usize = 1 << 16;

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
pub(super) async fn end_fill(
    client: &Client,
    graph: &Graph,
    input: &str,
    options: &SourceOptions,
    (flag_input, grid): (&str, &FlagGrid),
) -> Result<Option<(Source, u64)>> {
    let (samples, options) = (options.slice_id(graph, input)?, options.of_flags(input, grid)?);
    let (view, flags) = (client.view(), options.slice_id(graph, flag_input)?);
    let Some(id) = flags.source(&view).and(samples.source(&view)).filter(|&it| view.sources[it].is_absent)
    else {
        return Ok(None);
    };
    let source = client.source(flag_input, options).await?;
    let end = source.filled().last().map_or(0, |zeros| zeros.end * grid.stretch());
    let is_due = |it: &SourceEntry| it.is_absent && it.fills.ranges().last().map_or(0, |it| it.end) < end;
    let has_begun =
        client.until(|it| Ok((!it.resolved().view.sources.get(id).is_some_and(is_due)).then_some(())));
    timeout(FILL_TIMEOUT, has_begun).await.unwrap_or(Ok(()))?;
    Ok(Some((source, end)))
}

impl Flags {
    /// For samples that begin at `start`, and an input that has so many `rows` of flags.
    pub(super) fn check_start(&self, start: u64, rows: u64) -> Result<()> {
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

pub(super) struct FlagFeed {
    source: Source,
    flags: Samples,
    /// Where the flags belong in their stream.
    rows: Range<u64>,
    stretch: u64,
    samples: Receipts,
    /// The rows in which the stream has zeros in the place of the files' samples.
    filled: Vec<Range<u64>>,
}

impl FlagFeed {
    /// For the `tokens` that `samples` is about to send.
    pub fn begin(source: Source, flags: Flags, tokens: &Range<u64>, samples: &Source) -> Result<FlagFeed> {
        flags.check_start(tokens.start, source.position())?;
        let stretch = flags.grid.stretch();
        let filled = samples.filled().iter().map(|it| it.start / stretch..it.end.div_ceil(stretch)).collect();
        let rows = tokens.start / stretch..tokens.end / stretch;
        Ok(FlagFeed { source, flags: flags.rows, rows, stretch, samples: samples.receipts(), filled })
    }

    /// Whether it has sent the flags of the samples before this one.
    pub fn has_reached(&self, sample: u64) -> bool {
        self.source.position() >= sample / self.stretch
    }

    /// As many flags from a sample on as fit in `room` bytes, and the sample where those end unless they are the last.
    pub fn pending(&self, sample: u64, room: usize) -> Result<(PendingFlags, Option<u64>)> {
        let (width, first) = (self.source.shape().bytes(), sample / self.stretch);
        let (mut writer, step) =
            (PendingFlagsWriter::new(first, self.stretch, width, room), READ_FLAGS.div_ceil(width));
        for row in (first..self.rows.end).step_by(step) {
            let end = self.rows.end.min(row + step as u64);
            let flags = self.flags.read(row - self.rows.start..end - self.rows.start)?;
            if !flags.chunks(width).all(|row| writer.push(row)) {
                break;
            }
        }
        let pending = writer.finish();
        let end = pending.rows().end;
        Ok((pending, (end < self.rows.end).then_some(end * self.stretch)))
    }

    pub async fn close(mut self) -> Result<()> {
        self.source.close().await
    }

    /// Sends those of the samples before `until`, as these are acknowledged. If this is cancelled, it can be called again.
    pub async fn send(&mut self, until: u64) -> Result<()> {
        let (width, end) = (self.source.shape().bytes(), self.rows.end.min(until / self.stretch));
        while let next = self.source.position()
            && next < end
        {
            let rows = next..end.min(next + self.source.frame_rest());
            self.samples.beyond(rows.end * self.stretch - 1).await?;
            let mut flags =
                self.flags.read(rows.start - self.rows.start..rows.end - self.rows.start)?.to_vec();
            for zeros in self.filled.iter().filter_map(|it| overlap(it, &rows)) {
                flags[(zeros.start - next) as usize * width..(zeros.end - next) as usize * width].fill(0);
            }
            self.source.send(flags.into()).await?;
        }
        self.source.flush().await
    }

    pub async fn checkpoint(&mut self) -> Result<()> {
        self.source.checkpoint().await
    }
}

//! Feeds the flags of files that say which of their samples are real.
//!
//! As a gateway does, it sends a flag only once its samples are acknowledged. Zeros that later fill in for an
//! interrupted feed are thus never flagged as real.

use std::ops::Range;

use retune_formats::FlagGrid;
use retune_graph::overlap;

use crate::{Error, Receipts, Result, Samples, Source};

/// The flags of a feed's files.
pub struct Flags {
    /// The input that takes them.
    pub input: String,
    pub grid: FlagGrid,
    /// From [`Samples::flags`].
    pub rows: Samples,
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
        self.source.checkpoint().await
    }
}

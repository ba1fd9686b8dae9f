//! Feeds the flags of files that say which of their samples are real.
//!
//! As a gateway does, it sends a flag only once its samples are acknowledged. Zeros that later fill in for an
//! interrupted feed are thus never flagged as real.

use std::ops::Range;

use retune_graph::overlap;

use super::Feed;
use crate::{Error, Receipts, Result, Samples, Source};

pub struct FlagFeed {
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
    /// `flags` are from [`Samples::flags`], and each stands for `stretch` tokens of `feed`.
    pub fn begin(source: Source, flags: Samples, stretch: u64, feed: &Feed) -> Result<FlagFeed> {
        let (start, flagged) = (feed.start, source.position() * stretch);
        if !start.is_multiple_of(stretch) || flagged < start {
            return Err(Error::Invalid(format!(
                "these files begin at sample {start}, but each flag stands for {stretch} samples, and the flags so \
                 far end at {flagged}; name the earlier files too, and give --at with the sample where they begin"
            )));
        }
        let filled = feed.source.filled().iter().map(|it| it.start / stretch..it.end.div_ceil(stretch));
        let (rows, samples) = (start / stretch..feed.end() / stretch, feed.source.receipts());
        Ok(FlagFeed { source, flags, rows, stretch, samples, filled: filled.collect() })
    }

    /// It must run beside [`Feed::run`].
    pub async fn run(mut self, close: bool) -> Result<()> {
        let width = self.source.shape().bytes();
        while let next = self.source.position()
            && next < self.rows.end
        {
            let rows = next..self.rows.end.min(next + self.source.frame_rest());
            self.samples.beyond(rows.end * self.stretch - 1).await?;
            let mut flags =
                self.flags.read(rows.start - self.rows.start..rows.end - self.rows.start)?.to_vec();
            for zeros in self.filled.iter().filter_map(|it| overlap(it, &rows)) {
                flags[(zeros.start - next) as usize * width..(zeros.end - next) as usize * width].fill(0);
            }
            self.source.send(flags.into()).await?;
        }
        if close { self.source.close().await } else { self.source.checkpoint().await }
    }
}

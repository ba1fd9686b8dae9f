//! Writes the input of flags.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{FlagPair, Unstated};
use crate::{Result, Source};

/// The source of a slice's flags. It leaves alone those that the stream has already.
pub(crate) struct FlagSink {
    pub source: Source,
    /// The rows that an earlier source left beyond a gap, with the number of the first.
    pub(super) strays: VecDeque<(u64, Bytes)>,
}

impl FlagSink {
    /// The source must have sent nothing yet.
    pub fn new(source: Source) -> FlagSink {
        FlagSink { strays: source.stray_bytes(), source }
    }

    /// Sends `rows`, of which the `first` must not lie beyond the source's position. If this is cancelled, it can be
    /// called again.
    pub async fn send(&mut self, first: u64, rows: Bytes) -> Result<()> {
        let width = self.source.shape().bytes();
        let (offset, end) = (|rows: u64| rows as usize * width, first + (rows.len() / width) as u64);
        while let next = self.source.position()
            && next < end
        {
            while self.strays.pop_front_if(|(at, stray)| *at + (stray.len() / width) as u64 <= next).is_some()
            {
            }
            let piece = match self.strays.front() {
                Some((at, stray)) if *at <= next => {
                    stray.slice(offset(next - at)..offset(end - at).min(stray.len()))
                }
                stray => {
                    rows.slice(offset(next - first)..offset(stray.map_or(end, |it| it.0.min(end)) - first))
                }
            };
            self.source.send(piece).await?;
        }
        Ok(())
    }

    /// Goes on to row `end` with the flags of the stored samples. Returns whether it got there.
    pub async fn copy(&mut self, pair: &FlagPair, end: u64, unstated: Unstated) -> Result<bool> {
        let begun = self.source.position();
        let mut stored = pair.stored(begun..end, unstated);
        while let Some((first, rows)) = stored.next().await? {
            self.send(first, rows.into()).await?;
        }
        if self.source.position() > begun {
            self.source.dispatch();
        }
        Ok(self.source.position() >= end)
    }
}

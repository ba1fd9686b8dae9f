//! Keeps flags that a user feeds from calling missing samples real. A stored flag never changes, so whichever of the two
//! comes second is refused.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use retune_graph::overlap;
use retune_protocol::frames::frame_tokens;

use super::{FlagPair, FlagSink, Unstated};
use crate::feed::Survey;
use crate::{Error, Result, Samples};

/// The flags that samples will have. Without a file all are 0, since any sample may be lost.
type Coming<'a> = Option<(&'a Samples, u64)>;

/// The flags of stored samples that the input of flags lacks, as far as any of them is 0.
#[derive(Default)]
pub(crate) struct MissingFlags {
    /// Runs of rows, with the number of the first.
    rows: VecDeque<(u64, Vec<u8>)>,
    stretch: u64,
}

impl FlagPair {
    /// Refuses to put samples under those `rows` of the stream's flags, if one would be called real and may not be.
    /// `coming` has the flags of a file, and the row at which they begin.
    pub async fn check_ahead(&self, rows: Range<u64>, coming: Coming<'_>) -> Result<()> {
        let (view, input) = (self.client.view(), self.flags.input);
        let released = frame_tokens(&self.graph, input, view.marks.first_frame).start;
        let mut rows = self.within(rows.start.max(released)..rows.end, coming);
        let fills = self.flags.source(&view).into_iter().flat_map(|it| view.sources[it].fills.ranges());
        for fill in Vec::from_iter(fills).into_iter().chain([u64::MAX..u64::MAX]) {
            let mut first = rows.start;
            if first < fill.start.min(rows.end) {
                let (retriever, region) =
                    (self.client.retriever().await?, self.flags.range.region(self.grid.flags()));
                let mut stored = retriever.input(input, first..fill.start.min(rows.end), region);
                while let Some(theirs) = stored.next().await? {
                    self.compare(first, &theirs, coming)?;
                    first += (theirs.len() / self.width()) as u64;
                }
            }
            rows.start = rows.start.max(fill.end);
        }
        Ok(())
    }

    /// The same, for all the flags that a `sink` has found beyond the first `samples`.
    pub async fn check_found_ahead(&self, sink: &FlagSink, samples: u64, coming: Coming<'_>) -> Result<()> {
        let from = samples / self.stretch();
        for (first, stray) in &sink.strays {
            let rows = self.within(from.max(*first)..first + (stray.len() / self.width()) as u64, coming);
            let offset = |row: u64| (row - first) as usize * self.width();
            if !rows.is_empty() {
                self.compare(rows.start, &stray[offset(rows.start)..offset(rows.end)], coming)?;
            }
        }
        self.check_ahead(from..sink.source.extent(), coming).await
    }

    /// Those of some `rows` in which samples will be put.
    fn within(&self, rows: Range<u64>, coming: Coming) -> Range<u64> {
        let file = coming.and_then(|(flags, first)| Some(first..first + flags.tokens()?));
        let end = self.client.view().input_end(self.samples.input).div_ceil(self.stretch());
        overlap(&(rows.start..rows.end.min(end)), &file.unwrap_or(0..u64::MAX)).unwrap_or_default()
    }

    fn compare(&self, first: u64, theirs: &[u8], coming: Coming) -> Result<()> {
        let ours = match coming {
            Some((flags, start)) => {
                flags.read(first - start..first - start + (theirs.len() / self.width()) as u64)?
            }
            None => Bytes::from(vec![0; theirs.len()]),
        };
        first_false(theirs, &ours).map_or(Ok(()), |index| {
            let (flags, sample) =
                (self.name(&self.flags).into(), (first + (index / self.width()) as u64) * self.stretch());
            Err(if coming.is_some() {
                Error::DamageFlaggedAhead { flags, sample }
            } else {
                Error::FlaggedAhead { flags, sample }
            })
        })
    }

    /// For a user's source of flags, which begins at row `first`.
    pub async fn missing_flags(&self, first: u64) -> Result<MissingFlags> {
        let end =
            Survey::of(&self.client, &self.graph, &self.samples, true).await?.held.extent / self.stretch();
        let (mut stored, mut rows) = (self.stored(first..end, Unstated::Real), VecDeque::new());
        while let Some(run) = stored.next().await? {
            rows.extend(Some(run).filter(|(_, flags)| flags.contains(&0)));
        }
        Ok(MissingFlags { rows, stretch: self.stretch() })
    }
}

impl MissingFlags {
    /// Refuses rows of `width` flags, from row `first` on, that call a missing sample real.
    pub fn check(&mut self, first: u64, flags: &[u8], width: usize) -> Result<()> {
        let rows_of = |first: u64, flags: &[u8]| first..first + (flags.len() / width) as u64;
        while self.rows.pop_front_if(|(at, ours)| rows_of(*at, ours).end <= first).is_some() {}
        for (at, ours) in &self.rows {
            let Some(both) = overlap(&rows_of(first, flags), &rows_of(*at, ours)) else { break };
            let offset = |start: u64| (both.start - start) as usize * width;
            if let Some(index) = first_false(&flags[offset(first)..], &ours[offset(*at)..]) {
                return Err(Error::FalseFlag {
                    sample: (both.start + (index / width) as u64) * self.stretch,
                });
            }
        }
        Ok(())
    }
}

/// The first of some `flags` that calls a stretch real, although `truth` does not.
fn first_false(flags: &[u8], truth: &[u8]) -> Option<usize> {
    flags.iter().zip(truth).position(|(&flag, &truth)| flag != 0 && truth == 0)
}

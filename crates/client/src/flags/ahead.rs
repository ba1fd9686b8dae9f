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

/// The flags that a user's source must give as 0, since a gateway or a feed has stored their samples as missing.
pub(super) struct MissingFlags {
    pair: FlagPair,
    /// Those in the samples' blocks, as runs of rows with the number of the first. Runs with no 0 are left out.
    rows: VecDeque<(u64, Vec<u8>)>,
    /// The first row whose samples were not yet stored, if a feed or a gateway may still store them as missing.
    unknown_from: Option<u64>,
}

impl FlagPair {
    /// Refuses to put samples under those `rows` of the stream's flags, if one would be called real and may not be.
    /// `coming` has the flags of a file, and the row at which they begin. The flags must be those of one source.
    pub async fn check_ahead(&self, rows: Range<u64>, coming: Coming<'_>) -> Result<()> {
        let (view, input) = (self.client.view(), self.flags.input);
        let released = frame_tokens(&self.graph, input, view.marks.first_frame).start;
        let mut rows = self.within(rows.start.max(released)..rows.end, coming);
        let fills = self.flags.overlapping(&view).flat_map(|it| view.sources[it].fills.ranges());
        let mut skipped = Vec::from_iter(fills.chain(self.given_up_rows(&view)));
        skipped.sort_by_key(|it| it.start);
        for fill in skipped.into_iter().chain([u64::MAX..u64::MAX]) {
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
    pub(super) async fn missing_flags(&self, first: u64) -> Result<MissingFlags> {
        // Whatever ends such a source does so after its last sample, so this is asked before the samples are read.
        self.client.status().await?;
        let may_lose = self.may_lose_samples();
        let extent = Survey::of(&self.client, &self.graph, &self.samples, true).await?.held.extent;
        let end = extent / self.stretch();
        let (mut stored, mut rows) = (self.stored(first..end, Unstated::Real), VecDeque::new());
        while let Some(run) = stored.next().await? {
            rows.extend(Some(run).filter(|(_, flags)| flags.contains(&0)));
        }
        if !may_lose
            && first <= end
            && !self.filled_rows(&self.client.view()).iter().any(|it| it.contains(&end))
        {
            let mut begun = vec![1; self.width()];
            let last = extent.min(self.client.view().input_end(self.samples.input));
            self.clear_stored_losses(end * self.stretch()..last, &mut begun).await?;
            rows.push_back((end, begun));
        }
        Ok(MissingFlags { pair: self.clone(), rows, unknown_from: may_lose.then_some(end) })
    }

    /// Whether the samples' source may be one that states flags. If it is silent, it may only be paused.
    pub(super) fn may_lose_samples(&self) -> bool {
        let view = self.client.view();
        let record = self.samples.record(&view);
        let is_open = self.samples.source(&view).is_some_and(|it| view.sources[it].end.is_none());
        is_open && (record.gateway.is_some() || record.log.has_unfinished())
    }
}

impl MissingFlags {
    /// Refuses rows, from row `first` on, that call a sample real which is missing or may come to be.
    pub async fn check(&mut self, first: u64, flags: &[u8]) -> Result<()> {
        if self.first_unknown(first, flags).is_some() {
            *self = self.pair.missing_flags(first).await?;
        }
        let stretch = self.pair.stretch();
        match (self.first_over_a_loss(first, flags), self.first_unknown(first, flags)) {
            (Some(row), _) => Err(Error::FalseFlag { sample: row * stretch }),
            (None, Some(row)) => Err(Error::EarlyFlag { sample: row * stretch }),
            (None, None) => Ok(()),
        }
    }

    fn first_unknown(&self, first: u64, flags: &[u8]) -> Option<u64> {
        let (from, mut rows) = (self.unknown_from?, (first..).zip(flags.chunks(self.pair.width())));
        rows.find(|&(number, row)| number >= from && row.iter().any(|&it| it != 0)).map(|it| it.0)
    }

    fn first_over_a_loss(&mut self, first: u64, flags: &[u8]) -> Option<u64> {
        let width = self.pair.width();
        let rows_of = |first: u64, flags: &[u8]| first..first + (flags.len() / width) as u64;
        while self.rows.pop_front_if(|(at, ours)| rows_of(*at, ours).end <= first).is_some() {}
        for (at, ours) in &self.rows {
            let Some(both) = overlap(&rows_of(first, flags), &rows_of(*at, ours)) else { break };
            let offset = |start: u64| (both.start - start) as usize * width;
            if let Some(index) = first_false(&flags[offset(first)..], &ours[offset(*at)..]) {
                return Some(both.start + (index / width) as u64);
            }
        }
        None
    }
}

/// The first of some `flags` that calls a stretch real, although `truth` does not.
fn first_false(flags: &[u8], truth: &[u8]) -> Option<usize> {
    flags.iter().zip(truth).position(|(&flag, &truth)| flag != 0 && truth == 0)
}

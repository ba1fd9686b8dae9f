//! Reads the flags of stored samples out of their blocks.

use std::collections::VecDeque;
use std::ops::Range;

use retune_protocol::Content;
use retune_protocol::frames::{frame_of, frame_tokens};

use super::FlagPair;
use crate::record::{PendingFlags, Record};
use crate::retriever::{AHEAD_BYTES, AHEAD_FRAMES};
use crate::{Result, Retriever};

/// What to make of a stretch whose block has no flags for it. Its samples came from a program of the user's, from a
/// format that knows no losses, or from a release before cluster version 31.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Unstated {
    /// The reading ends there.
    Stop,
    /// It is real unless it is all zeros. A gateway has always zeroed the whole of a stretch that was not real.
    ReadOff,
    Missing,
    /// It is real, but for what a source with flags has called missing in its earlier tokens.
    Real,
}

/// A reading of some rows, oldest first.
pub(crate) struct StoredFlags<'a> {
    pair: &'a FlagPair,
    unstated: Unstated,
    /// It is opened once a block is needed.
    retriever: Option<Retriever>,
    source: Option<usize>,
    /// These zeros may not be stored yet.
    filled: Vec<Range<u64>>,
    pending: Option<PendingFlags>,
    unasked: Range<u64>,
    /// Rows, with the frame whose block has been asked for unless they are filled.
    asked: VecDeque<(Range<u64>, Option<u64>)>,
}

impl Unstated {
    /// For a slice with this record. An interrupted file may have a loss within a stretch that is not all zeros.
    pub fn of(record: &Record) -> Unstated {
        if record.gateway.is_some() && !record.log.has_unfinished() {
            Unstated::ReadOff
        } else {
            Unstated::Stop
        }
    }
}

impl FlagPair {
    /// The samples of these `rows` must be acknowledged or filled.
    pub fn stored(&self, rows: Range<u64>, unstated: Unstated) -> StoredFlags<'_> {
        let view = self.client.view();
        StoredFlags {
            pair: self,
            unstated,
            retriever: None,
            source: self.samples.source(&view),
            filled: self.filled_rows(&view),
            pending: self.samples.record(&view).pending_flags,
            unasked: rows,
            asked: VecDeque::new(),
        }
    }

    /// The first of these `rows` that has no stated flags, or else their end.
    pub async fn end_of_stated(&self, rows: Range<u64>) -> Result<u64> {
        let (mut end, mut stored) = (rows.start, self.stored(rows, Unstated::Stop));
        while let Some((first, flags)) = stored.next().await? {
            end = first + (flags.len() / self.width()) as u64;
        }
        Ok(end)
    }

    /// Clears each flag of a `row` that is 0 for any of these `tokens`, which must be acknowledged.
    pub async fn clear_stored_losses(&self, tokens: Range<u64>, row: &mut [u8]) -> Result<()> {
        let Some(source) = self.samples.source(&self.client.view()).filter(|_| !tokens.is_empty()) else {
            return Ok(());
        };
        let (retriever, input) = (self.client.retriever().await?, self.samples.input);
        for frame in frame_of(&self.graph, input, tokens.start)..=frame_of(&self.graph, input, tokens.end - 1)
        {
            let all = frame_tokens(&self.graph, input, frame);
            let (start, end) = (tokens.start.saturating_sub(all.start), tokens.end.min(all.end) - all.start);
            retriever.request_block(source, frame, end)?;
            let block = retriever.take_block(source, frame).await?.unwrap_or_default();
            self.clear_losses(
                &block,
                start as usize * self.token_bytes()..end as usize * self.token_bytes(),
                row,
            );
        }
        Ok(())
    }

    /// The same, for some `bytes` of one block.
    fn clear_losses(&self, block: &Content, bytes: Range<usize>, row: &mut [u8]) {
        if block.flags.has_any(bytes.clone()) {
            let mut theirs = vec![0; row.len()];
            for stated in bytes.step_by(self.token_bytes()).filter_map(|it| block.flags.row_at(it)) {
                stated.write_to(&mut theirs);
                row.iter_mut().zip(&theirs).for_each(|(flag, theirs)| *flag &= theirs);
            }
        }
    }
}

impl StoredFlags<'_> {
    /// The next rows, those of one frame at most, with the number of the first.
    pub async fn next(&mut self) -> Result<Option<(u64, Vec<u8>)>> {
        self.ask().await?;
        let Some((rows, frame)) = self.asked.pop_front() else { return Ok(None) };
        let mut flags = vec![0; (rows.end - rows.start) as usize * self.pair.width()];
        if let Some(frame) = frame {
            let block = match self.retriever.as_ref().zip(self.source) {
                Some((retriever, source)) => retriever.take_block(source, frame).await?,
                None => None,
            };
            let (pair, block) = (self.pair, block.unwrap_or_default());
            let known = self.read(rows.clone(), frame, &block, &mut flags);
            // The first stretch may begin in an earlier frame.
            let (start, first) =
                (rows.start * pair.stretch(), frame_tokens(&pair.graph, pair.samples.input, frame).start);
            let last = (start + pair.stretch() - first) as usize * pair.token_bytes() - 1;
            if self.unstated == Unstated::Real && block.flags.row_at(last).is_none() {
                pair.clear_stored_losses(start..first, &mut flags[..pair.width()]).await?;
            }
            if known < flags.len() {
                (self.unasked, self.asked) = Default::default();
                flags.truncate(known);
            }
        }
        Ok((!flags.is_empty()).then_some((rows.start, flags)))
    }

    async fn ask(&mut self) -> Result<()> {
        let (FlagPair { client, graph, samples, .. }, stretch) = (self.pair, self.pair.stretch());
        while !self.unasked.is_empty() {
            let first = self.unasked.start;
            let frame = frame_of(graph, samples.input, (first + 1) * stretch - 1);
            let tokens = frame_tokens(graph, samples.input, frame);
            let block_bytes = (tokens.end - tokens.start) as usize * self.pair.token_bytes();
            if self.asked.len() >= AHEAD_FRAMES.min(AHEAD_BYTES.div_ceil(block_bytes))
                || self.asked.iter().any(|it| it.1 == Some(frame))
            {
                break;
            }
            let fill = self.filled.iter().find(|it| it.end > first).cloned().unwrap_or(u64::MAX..u64::MAX);
            let is_filled = fill.contains(&first);
            let end = (tokens.end / stretch).min(self.unasked.end).min(if is_filled {
                fill.end
            } else {
                fill.start
            });
            if let Some(source) = self.source.filter(|_| !is_filled) {
                let retriever = match &self.retriever {
                    Some(retriever) => retriever,
                    None => self.retriever.insert(client.retriever().await?),
                };
                retriever.request_block(source, frame, end * stretch - tokens.start)?;
            }
            self.asked.push_back((first..end, (!is_filled).then_some(frame)));
            self.unasked.start = end;
        }
        Ok(())
    }

    /// Sets the `flags` of some `rows` that end in a frame, and returns how many of them it knows. The `block` is empty if
    /// it has been released.
    fn read(&self, rows: Range<u64>, frame: u64, block: &Content, flags: &mut [u8]) -> usize {
        let (pair, width, stretch) = (self.pair, self.pair.width(), self.pair.stretch());
        let first = frame_tokens(&pair.graph, pair.samples.input, frame).start;
        let offset = |token: u64| Some(token.checked_sub(first)? as usize * pair.token_bytes());
        let logged = self.pending.as_ref().map(|it| it.read(rows.clone(), width)).unwrap_or_default();
        for (index, (number, row)) in rows.zip(flags.chunks_mut(width)).enumerate() {
            let end = offset((number + 1) * stretch).expect("the stretch ends in this frame");
            if let Some(stated) = block.flags.row_at(end - 1) {
                stated.write_to(row);
            } else if let Some(logged) = logged.get(&number) {
                row.copy_from_slice(logged);
            } else {
                match (self.unstated, offset(number * stretch)) {
                    (Unstated::Stop, _) => return index * width,
                    (Unstated::Real, start) => {
                        row.fill(1);
                        pair.clear_losses(block, start.unwrap_or(0)..end, row);
                    }
                    // If a source with flags has begun the stretch, the rest may be padding.
                    (Unstated::ReadOff, Some(start))
                        if !block.is_empty() && !block.flags.has_any(start..end) =>
                    {
                        self.read_off(&block.bytes[start..end], row)
                    }
                    (Unstated::ReadOff | Unstated::Missing, _) => {}
                }
            }
        }
        flags.len()
    }

    /// Sets each flag of a `row` that has any byte other than zero in its `stretch`.
    fn read_off(&self, stretch: &[u8], row: &mut [u8]) {
        let (FlagPair { grid, samples, .. }, mut any) = (self.pair, vec![0; self.pair.token_bytes()]);
        for token in stretch.chunks(any.len()) {
            any.iter_mut().zip(token).for_each(|(any, byte)| *any |= byte);
        }
        let flag_of_each = grid.flag_of_each(&samples.range.slice(grid.token()));
        for (element, flag) in any.chunks(grid.token().elem.bytes()).zip(flag_of_each) {
            row[flag] |= u8::from(element.iter().any(|&byte| byte != 0));
        }
    }
}

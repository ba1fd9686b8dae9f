//! Sending [`Samples`] through a source, so that an interrupted feed can simply be run again.
//!
//! Before the first new token of a file, the slice's record says which file it is and where in the stream it
//! begins. Once its samples and flags are acknowledged, the record says that it is finished. So a file that finds
//! itself unfinished goes on, one that finds itself finished is refused, and any other is appended. A telescope's files
//! say where in their observation they lie, so they are appended only in their place, and only beside samples of their time.
//!
//! Opening a slice ends its source or its fill. So the samples are placed before that, and again after it.
//!
//! Zeros that stood in for the source take the place of its samples, and move none. So a file is appended to what
//! the source itself has sent, and as much of it is left out as the zeros cover.

mod array;
mod close;
mod digests;
mod flags;
mod placement;
mod survey;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use retune_formats::Observation;
use retune_graph::overlap;
use retune_protocol::{Content, Source as StateMachine};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

pub use self::array::source_to_append;
use self::close::FlaggedSlice;
pub use self::close::close_input;
pub use self::flags::Flags;
use self::flags::{FlagFeed, PlacedFlags, end_fill};
use self::placement::{Holdings, Placement, Placer};
pub(crate) use self::survey::Survey;
use self::survey::{check_overlap, check_strays};
use crate::flags::FlagPair;
use crate::record::{Record, check_packing};
use crate::{Client, Error, Failure, Result, Samples, Source, SourceOptions, find_input};

/// A source that has only just opened shows as connected once it has reported, which it does within this time.
const FIRST_REPORT_DELAY: Duration = Duration::from_millis(500);

/// Where in the stream a feed puts its samples.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum FeedPosition {
    /// After what was sent before, or where their interrupted feed left off. A file that was fed before is refused,
    /// and so are DADA files that do not begin where the earlier ones of their observation end.
    #[default]
    Append,
    /// The same, but those are appended too.
    AppendAgain,
    /// A file begins at this token whatever came before, and the sky is sent again from there.
    At(u64),
    /// The same, and all samples whose place the cluster has released are left out.
    AtSkippingReleased(u64),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FeedOptions {
    pub position: FeedPosition,
    /// The times of the input's tokens, if files must agree with them.
    pub clock: Option<Observation>,
    /// Ends the stream after the samples.
    pub close: bool,
}

pub struct Feed {
    source: Source,
    samples: Arc<Samples>,
    flags: Option<FlagFeed>,
    placement: Placement,
    /// The slice's record as it stands while these samples are being sent.
    record: Record,
    /// The token before which `record` must be written, if it has yet to be. A feed that adds nothing, or is
    /// refused for contradicting the stream, must leave an interrupted feed's record alone.
    record_due: Option<u64>,
    /// The token that follows those which the slice was given before. Only zeros lie beyond it.
    sent_before: u64,
    close: bool,
    /// Flags that earlier files made, and that are to end with these samples, which have none.
    earlier_flags: Option<FlaggedSlice>,
    /// The revision of the program against which the samples' packing was last checked.
    checked_revision: Option<usize>,
}

impl Feed {
    /// Opens the slice, and that of any flags, unless the samples cannot be shown to belong there.
    pub async fn open(
        client: &Client,
        input: &str,
        options: SourceOptions,
        (samples, flags): (Samples, Option<Flags>),
        FeedOptions { position, clock, close }: FeedOptions,
    ) -> Result<Feed> {
        let (run, graph) = client.run().await?;
        let (client, slice, samples) =
            (client.for_run(run), options.slice_id(&graph, input)?, Arc::new(samples));
        let (mut placer, mut asks_nodes) = (Placer::new(samples.clone(), position).on_clock(clock), false);
        let earlier_flags = FlaggedSlice::of(&client, &graph, input, &options)?
            .filter(|it| close && flags.is_none() && samples.tokens().is_some() && !it.has_gateway());
        let pair = |flags: Flags| {
            let pair = FlagPair::new(&client, &graph, slice.clone(), find_input(&graph, &flags.input)?.0);
            let misfit = || Error::Invalid(format!("`{}` cannot take the flags of `{input}`", flags.input));
            Ok::<_, Error>((pair.ok_or_else(misfit)?, flags))
        };
        let flags = flags.map(pair).transpose()?;
        loop {
            let survey = Survey::of(&client, &graph, &slice, asks_nodes).await?;
            // If nothing is at work on the slices, opening them does no harm, and settles any doubt.
            let (mut is_exact, mut is_in_use) = (survey.is_exact, survey.is_in_use);
            let known_extent = survey.held.extent;
            let placed;
            (placer, placed) = place(placer, survey.held).await;
            if is_in_use && let Ok(placement) = &placed {
                check_overlap(&client, &graph, &slice, &samples, placement, known_extent).await?;
            }
            if let (Some(earlier), Ok(placement)) = (&earlier_flags, &placed) {
                earlier
                    .check(placement.tokens.end.max(known_extent), known_extent, &earlier.survey().await?)
                    .await?;
            }
            let mut verdict = placed.map(|placement| placement.tokens.start);
            if let Some((pair, flags)) = &flags {
                slice.check_flags(&pair.flags, &client.view(), &graph)?;
                let rows = Survey::of(&client, &graph, &pair.flags, asks_nodes).await?;
                if let Ok(start) = verdict {
                    (is_exact, is_in_use) = (is_exact && rows.is_exact, is_in_use || rows.is_in_use);
                    verdict = flags.check(pair, start, known_extent, &rows).await.map(|()| start);
                }
            }
            match verdict {
                Err(error @ (Error::AlreadyFed | Error::PartlyFed { .. })) => return Err(error),
                Err(error) if is_exact || (asks_nodes && is_in_use) => return Err(error),
                Err(_) if !asks_nodes => {
                    sleep(FIRST_REPORT_DELAY).await;
                    asks_nodes = true;
                }
                _ => break,
            }
        }

        let rejoined = match &flags {
            Some((pair, _)) => end_fill(pair, &options).await?,
            None => None,
        };
        let (rejoined, zeros_end) = rejoined.unzip();
        let rejoin = |machine: StateMachine| machine.with_earliest_rejoin(zeros_end.unwrap_or(0));
        let mut source = client.open_source(input, options.clone(), rejoin).await?;
        source.check_as_flags(&client).await?;
        let held = Holdings::of(&source);
        let (extent, sent_before) = (held.extent, held.end_of_samples());
        let placement = place(placer, held).await.1?;
        check_strays(&source, &samples, &placement.tokens).await?;
        source.seek(placement.first_to_send)?;
        source.skip_released_before(placement.recorded_end);
        let mut record = Record { log: placement.log.clone(), ..source.record().clone() };
        if record.log != source.record().log {
            record.cut(extent, source.strays());
            record.packed.add_file(samples.packing(), placement.tokens.clone());
        }
        let mut flag_feed = None;
        if let Some(flags) = flags {
            let opened = match rejoined {
                Some(opened) => opened,
                None => flags.0.open_flags(&options).await?,
            };
            record.flags = Some(opened.slice().input);
            flag_feed = Some(FlagFeed::begin(flags, opened, &placement.tokens, &source).await?);
        }
        let record_due = (record != *source.record()).then_some(extent);
        Ok(Feed {
            source,
            samples,
            flags: flag_feed,
            placement,
            record,
            record_due,
            sent_before,
            close,
            earlier_flags,
            checked_revision: None,
        })
    }

    /// The zeros that had stood in for the slice's source until this feed opened it.
    pub fn ended_fill(&self) -> Option<Range<u64>> {
        self.source.filled().last().filter(|it| it.end > self.sent_before).cloned()
    }

    pub fn samples(&self) -> &Samples {
        &self.samples
    }

    /// The token of the stream that is the first of the samples.
    pub fn start(&self) -> u64 {
        self.placement.tokens.start
    }

    /// How many of the samples are left out, because the stream has zeros in their place.
    pub fn tokens_filled(&self) -> u64 {
        let filled = self.source.filled().iter().filter_map(|filled| overlap(filled, &self.placement.tokens));
        filled.map(|tokens| tokens.end - tokens.start).sum()
    }

    pub fn bytes_left(&self) -> Option<u64> {
        self.samples.tokens().map(|_| self.tokens_left() * self.source.shape().bytes() as u64)
    }

    fn tokens_left(&self) -> u64 {
        self.placement.tokens.end.saturating_sub(self.source.position())
    }

    /// The other slices' records and the program are read again after this record is written. So of a feed and another
    /// feed or a `replace` that start at once, one sees the other.
    async fn claim(&mut self, record: Record) -> Result<()> {
        let earlier = self.source.record().clone();
        self.source.keep(record).await?;
        let beside = self.placement.check_beside(&Holdings::of(&self.source).neighbours);
        let Err(error) = beside.and_then(|()| self.check_programs()) else { return Ok(()) };
        self.source.keep(earlier).await?;
        Err(error)
    }

    /// Returns once everything is acknowledged. `rate` is in bytes a second, and `sent` is told of each piece.
    pub async fn run(mut self, rate: Option<f64>, sent: impl FnMut(u64)) -> Result<()> {
        let (mut flags, mut pace) = (self.flags.take(), Pace { rate, due: Instant::now(), sent });
        let outcome = match &mut flags {
            Some(flags) => self.send_with_flags(flags, &mut pace).await,
            None => self.send(None, &mut pace).await,
        };
        if let (Err(Error::Failed(Failure::Ended { .. })), Some(flags)) = (&outcome, &mut flags) {
            // A shorter slice has ended the stream, and output needs our flags up to there.
            _ = flags.send(self.source.receipts().acknowledged()).await;
            _ = flags.checkpoint().await;
        }
        outcome?;
        // A file that ends among the zeros adds nothing, but the next one must still begin after it.
        if self.record_due.take_if(|_| self.placement.tokens.end > self.sent_before).is_some() {
            self.claim(self.record.clone()).await?;
        }
        if self.close {
            // The file stays unfinished, so that running this feed again adds nothing.
            match self.earlier_flags {
                Some(earlier) => earlier.patient().close(&mut self.source).await?,
                None => self.source.close().await?,
            }
            if let Some(flags) = flags {
                flags.close().await?;
            }
            return Ok(());
        }
        if self.record_due.is_none() {
            self.record.log.finish();
            self.record.pending_flags.take_if(|_| flags.is_some());
            self.source.keep(self.record).await?;
        }
        // The file is safe by now, even if another source has taken a slice since.
        _ = self.source.leave().await;
        if let Some(mut flags) = flags {
            _ = flags.leave().await;
        }
        Ok(())
    }

    async fn send_with_flags(
        &mut self,
        flags: &mut FlagFeed,
        pace: &mut Pace<impl FnMut(u64)>,
    ) -> Result<()> {
        let placed = flags.placed.clone();
        tokio::try_join!(self.send(Some(&placed), pace), flags.send(u64::MAX))?;
        flags.checkpoint().await
    }

    /// Refuses to go on if a program that has come since would misread the rest.
    fn check_programs(&mut self) -> Result<()> {
        let Some((packing, (revision, graph))) = self.samples.packing().zip(self.source.latest_graph())
        else {
            return Ok(());
        };
        if self.checked_revision.replace(revision) == Some(revision) {
            return Ok(());
        }
        check_packing(
            &graph,
            self.source.slice().input,
            packing,
            self.source.position()..self.placement.tokens.end,
        )
    }

    async fn send(
        &mut self,
        flags: Option<&PlacedFlags>,
        Pace { rate, due, sent }: &mut Pace<impl FnMut(u64)>,
    ) -> Result<()> {
        let mut ahead = Bytes::new();
        while self.tokens_left() > 0 {
            self.check_programs()?;
            let position = self.source.position();
            if self.record_due.take_if(|due| position >= *due).is_some() {
                self.claim(self.record.clone()).await?;
                flags.map_or(Ok(()), |it| it.check_ours(&self.source.view()))?;
            }
            let before_record = self.record_due.map_or(u64::MAX, |due| due - position);
            let count = self.source.frame_rest().min(self.tokens_left()).min(before_record);
            let len = count as usize * self.source.shape().bytes();
            if ahead.len() < len {
                // Small frames are read several at a time, since each read wakes two threads.
                let frames = (self.samples.tokens_a_read() / count.max(1)).max(1);
                let (samples, first) = (self.samples.clone(), position - self.start());
                let tokens = first..first + self.tokens_left().min(frames * count);
                ahead = spawn_blocking(move || samples.read(tokens)).await.expect("reading panicked")?;
            }
            let bytes = ahead.split_to(len);
            if let Some(rate) = *rate {
                *due += Duration::from_secs_f64(bytes.len() as f64 / rate);
                self.source.set_gathering(true);
                sleep_until(*due).await;
                self.source.set_gathering(false);
            }
            sent(bytes.len() as u64);
            let flags =
                flags.map(|it| it.of_tokens(position..position + count)).transpose()?.unwrap_or_default();
            self.source.send_keeping_record(Content { bytes, flags }).await?;
        }
        self.source.flush().await
    }
}

struct Pace<F> {
    /// In bytes a second.
    rate: Option<f64>,
    /// When the last piece was to be sent.
    due: Instant,
    sent: F,
}

/// Does so on another thread, since it may read whole files.
async fn place(mut placer: Placer, held: Holdings) -> (Placer, Result<Placement>) {
    let work = move || {
        let placement = placer.place(&held);
        (placer, placement)
    };
    spawn_blocking(work).await.expect("reading panicked")
}

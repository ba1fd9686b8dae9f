//! Ends a slice's stream where it is, together with its flags.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use retune_graph::Graph;
use retune_protocol::Failure;

use super::flags::end_fill;
use super::survey::Survey;
use crate::flags::{FlagPair, FlagSink, Unstated};
use crate::record::Record;
use crate::{Client, Error, Result, Source, SourceOptions};

/// A live gateway may take its slice back before the end is committed.
const MAX_RETRIES: usize = 4;

/// If this is interrupted, it can be run again.
pub async fn close_input(client: &Client, input: &str, options: SourceOptions) -> Result<()> {
    let client = client.for_run(client.run().await?.0);
    for _ in 0..MAX_RETRIES {
        match try_to_close(&client, input, options.clone()).await {
            Err(Error::Failed(Failure::Fenced)) => {}
            outcome => return outcome,
        }
    }
    try_to_close(&client, input, options).await
}

async fn try_to_close(client: &Client, input: &str, options: SourceOptions) -> Result<()> {
    let graph = client.graph().await?;
    let Some(slice) = FlaggedSlice::of(client, &graph, input, &options)? else {
        return client.source(input, options).await?.close().await;
    };
    if !slice.reads_flags_off() {
        let (samples, rows) =
            (Survey::of(client, &graph, &slice.pair.samples, true).await?, slice.survey().await?);
        // If nothing is at work on the slices, opening them does no harm, and settles any doubt.
        if samples.is_in_use || rows.is_in_use {
            slice.check(samples.held.extent, samples.held.extent, &rows).await?;
        }
    }
    let zeros_end = match slice.were_flags_filled {
        true => end_fill(&slice.pair, &options).await?.map_or(0, |(_, end)| end),
        false => 0,
    };
    slice.close(&mut client.open_source(input, options, |it| it.with_earliest_rejoin(zeros_end)).await?).await
}

/// A slice whose flags a feed or a gateway has made.
pub(super) struct FlaggedSlice {
    pair: FlagPair,
    record: Record,
    /// Those of the samples.
    options: SourceOptions,
    /// When this began.
    were_flags_filled: bool,
}

impl FlaggedSlice {
    pub fn of(
        client: &Client,
        graph: &Arc<Graph>,
        input: &str,
        options: &SourceOptions,
    ) -> Result<Option<FlaggedSlice>> {
        let Some(pair) = FlagPair::of_samples(client, graph, &options.slice_id(graph, input)?) else {
            return Ok(None);
        };
        let record = pair.samples.record(&client.view());
        let slice = FlaggedSlice { pair, record, options: options.clone(), were_flags_filled: false };
        Ok(Some(FlaggedSlice { were_flags_filled: slice.are_flags_filled(), ..slice }))
    }

    /// Has it wait out any outage, as a feed that has begun does.
    pub fn patient(mut self) -> FlaggedSlice {
        self.pair.client.patience = Duration::MAX;
        self.pair.client.allow_detours();
        self
    }

    pub fn has_gateway(&self) -> bool {
        self.record.gateway.is_some()
    }

    /// Whether it is a gateway's, whose samples all get flags even if their blocks have none.
    fn reads_flags_off(&self) -> bool {
        Unstated::of(&self.record) == Unstated::ReadOff
    }

    /// Of the flags.
    pub async fn survey(&self) -> Result<Survey> {
        Survey::of(&self.pair.client, &self.pair.graph, &self.pair.flags, true).await
    }

    fn are_flags_filled(&self) -> bool {
        self.pair.client.view().sources.iter().any(|it| self.pair.flags.is(it) && it.is_absent)
    }

    /// Whether a client that sends its own flags is at work, and will end them.
    fn has_other_source(&self, rows: &Survey) -> bool {
        rows.is_in_use && !self.are_flags_filled() && !self.record.log.has_unfinished()
    }

    /// How many flags so many samples need. Neither input goes on beyond its shortest slice.
    fn due(&self, samples: u64) -> u64 {
        let view = self.pair.client.view();
        (samples.min(view.input_end(self.pair.samples.input)) / self.pair.stretch())
            .min(view.input_end(self.pair.flags.input))
    }

    /// Refuses to end the stream after so many samples, if their flags would then never end. Some are `stored` already.
    pub async fn check(&self, samples: u64, stored: u64, rows: &Survey) -> Result<()> {
        if self.has_other_source(rows) || self.are_flags_filled() {
            return Ok(());
        }
        let stated = self.pair.end_of_stated(rows.held.extent..self.due(stored)).await?;
        let is_filled = |zeros: &Range<u64>| zeros.contains(&stated) && zeros.end >= self.due(samples);
        if stated >= self.due(samples)
            || self.pair.filled_rows(&self.pair.client.view()).iter().any(is_filled)
        {
            return Ok(());
        }
        Err(self.lacking(samples, rows.held.extent))
    }

    /// The refusal counts from the `rows` that the stream has, since that is where a feed of flags is appended.
    fn lacking(&self, samples: u64, rows: u64) -> Error {
        let flags = self.pair.name(&self.pair.flags).into();
        Error::FlagsLacking {
            flags,
            from: rows * self.pair.stretch(),
            rows: self.due(samples).saturating_sub(rows),
        }
    }

    async fn open_flags(&self) -> Result<FlagSink> {
        self.pair.open_flags(&self.options).await.map(FlagSink::new)
    }

    pub async fn close(&self, samples: &mut Source) -> Result<()> {
        if self.reads_flags_off() {
            // Once the samples have ended, no gateway takes the flags back.
            samples.close().await?;
            let mut flags = self.open_flags().await?;
            flags.copy(&self.pair, self.due(samples.position()), Unstated::ReadOff).await?;
            return flags.source.close().await;
        }
        let (rows, end) = (self.survey().await?, samples.position().max(samples.extent()));
        if self.has_other_source(&rows) && rows.held.extent < self.due(end) {
            return samples.close().await;
        }
        let were_filled = self.were_flags_filled || self.are_flags_filled();
        let mut flags = self.open_flags().await?;
        if !were_filled && !flags.copy(&self.pair, self.due(end), Unstated::Stop).await? {
            // The user need then supply only those that nobody else knows.
            flags.source.checkpoint().await?;
            if flags.source.position() < self.due(end) {
                return Err(self.lacking(end, flags.source.position()));
            }
        }
        samples.close().await?;
        // Opening the flags has ended their fill, which may have been behind.
        flags.copy(&self.pair, self.due(end), Unstated::Missing).await?;
        flags.source.close().await
    }
}

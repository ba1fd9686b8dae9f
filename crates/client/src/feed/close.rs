//! Ends a slice's stream where it is, together with its flags.

use std::sync::Arc;
use std::time::Duration;

use retune_formats::FlagGrid;
use retune_graph::Graph;
use retune_protocol::Failure;
use retune_protocol::view::View;

use super::flags::end_fill;
use super::left_flags::KnownFlags;
use super::survey::Survey;
use crate::gateway::flag_stored_samples;
use crate::record::{Record, SliceId};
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
            (Survey::of(client, &graph, &slice.samples, true).await?, slice.survey().await?);
        // If nothing is at work on the slices, opening them does no harm, and settles any doubt.
        if samples.is_in_use || rows.is_in_use {
            slice.check(samples.held.extent, &rows)?;
        }
    }
    let flags = (&*graph.inputs[slice.flags.input].name, &slice.grid);
    let zeros_end = match slice.were_flags_filled {
        true => end_fill(client, &graph, input, &options, flags).await?.map_or(0, |(_, end)| end),
        false => 0,
    };
    slice.close(&mut client.open_source(input, options, |it| it.with_earliest_rejoin(zeros_end)).await?).await
}

/// A slice whose flags a feed or a gateway has made.
pub(super) struct FlaggedSlice {
    client: Client,
    graph: Arc<Graph>,
    samples: SliceId,
    record: Record,
    flags: SliceId,
    flag_options: SourceOptions,
    grid: FlagGrid,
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
        let samples = options.slice_id(graph, input)?;
        let record = samples.record(&client.view());
        let Some((flags, grid)) =
            record.flags.and_then(|it| Some((it, FlagGrid::of(graph, samples.input, it)?)))
        else {
            return Ok(None);
        };
        let flag_options = options.of_flags(input, &grid)?;
        let flags = flag_options.slice_id(graph, &graph.inputs[flags].name)?;
        let (client, graph) = (client.clone(), graph.clone());
        let slice = FlaggedSlice {
            client,
            graph,
            samples,
            record,
            flags,
            flag_options,
            grid,
            were_flags_filled: false,
        };
        Ok(Some(FlaggedSlice { were_flags_filled: slice.are_flags_filled(), ..slice }))
    }

    /// Has it wait out any outage, as a feed that has begun does.
    pub fn patient(mut self) -> FlaggedSlice {
        self.client.patience = Duration::MAX;
        self.client.allow_detours();
        self
    }

    pub fn has_gateway(&self) -> bool {
        self.record.gateway.is_some()
    }

    /// Whether the flags that are lacking are a gateway's, which can be read off its samples.
    fn reads_flags_off(&self) -> bool {
        self.has_gateway() && !self.record.log.has_unfinished()
    }

    /// Of the flags.
    pub async fn survey(&self) -> Result<Survey> {
        Survey::of(&self.client, &self.graph, &self.flags, true).await
    }

    fn are_flags_filled(&self) -> bool {
        self.client.view().sources.iter().any(|it| self.flags.is(it) && it.is_absent)
    }

    /// Whether a client that sends its own flags is at work, and will end them.
    fn has_other_source(&self, rows: &Survey) -> bool {
        rows.is_in_use && !self.are_flags_filled() && !self.record.log.has_unfinished()
    }

    /// How many flags so many samples need. Neither input goes on beyond its shortest slice.
    fn due(&self, samples: u64) -> u64 {
        let view = self.client.view();
        (samples.min(view.input_end(self.samples.input)) / self.grid.stretch())
            .min(view.input_end(self.flags.input))
    }

    fn known(&self, view: &View) -> KnownFlags {
        self.samples
            .source(view)
            .map(|it| KnownFlags::of(&view.sources[it], self.grid.stretch()))
            .unwrap_or_default()
    }

    /// Refuses to end the stream after so many samples, if their flags would then never end.
    pub fn check(&self, samples: u64, rows: &Survey) -> Result<()> {
        if self.has_other_source(rows) || self.are_flags_filled() {
            return Ok(());
        }
        self.check_rows(samples, rows.held.extent, &self.known(&self.client.view()))
    }

    /// The refusal counts from the `rows` that the stream has, since that is where a feed of flags is appended.
    fn check_rows(&self, samples: u64, rows: u64, known: &KnownFlags) -> Result<()> {
        let (due, flags) = (self.due(samples), self.graph.inputs[self.flags.input].name.clone());
        if known.reach(rows) >= due {
            return Ok(());
        }
        Err(Error::FlagsLacking { flags, from: rows * self.grid.stretch(), rows: due - rows })
    }

    async fn open_flags(&self) -> Result<Source> {
        self.client.source(&self.graph.inputs[self.flags.input].name, self.flag_options.clone()).await
    }

    pub async fn close(&self, samples: &mut Source) -> Result<()> {
        if self.reads_flags_off() {
            // Once the samples have ended, no gateway takes the flags back.
            samples.close().await?;
            let (mut flags, rows) = (self.open_flags().await?, self.due(samples.position()));
            if flags.position() < rows {
                flags = flag_stored_samples(&self.client, &self.samples, flags, rows * self.grid.stretch())
                    .await?;
            }
            return flags.close().await;
        }
        let (rows, end) = (self.survey().await?, samples.position().max(samples.extent()));
        if self.has_other_source(&rows) && rows.held.extent < self.due(end) {
            return samples.close().await;
        }
        let (known, were_filled) =
            (self.known(&samples.view()), self.were_flags_filled || self.are_flags_filled());
        let mut flags = self.open_flags().await?;
        if !were_filled && known.reach(flags.position()) < self.due(end) {
            // The user need then supply only those that nobody else knows.
            known.send(&mut flags, self.due(end)).await?;
            flags.checkpoint().await?;
            self.check_rows(end, flags.position(), &known)?;
        }
        samples.close().await?;
        known.send(&mut flags, self.due(end)).await?;
        // Opening the flags has ended their fill, which may have been behind.
        while let lacking @ 1.. = self.due(end).saturating_sub(flags.position()) {
            let count = lacking.min(flags.frame_rest()) as usize;
            flags.send(vec![0; count * flags.shape().bytes()].into()).await?;
        }
        flags.close().await
    }
}

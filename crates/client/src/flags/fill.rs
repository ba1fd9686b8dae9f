//! Keeps flags true while zeros stand in for an absent source.

use std::ops::Range;
use std::time::Duration;

use retune_graph::Rectangle;
use retune_protocol::Source as StateMachine;
use retune_protocol::view::{OPEN_END, SourceEntry};
use tokio::time::sleep;

use super::{FlagPair, FlagSink, Unstated};
use crate::feed::Survey;
use crate::record::{Record, SliceId};
use crate::{Client, Error, Failure, Result, Source, find_input};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Refuses a fill of this part of the input `samples`, if the input `flags` already calls a sample real that would
/// become a zero. If a gateway or a feed has made a slice's flags, the input that has those is meant.
pub async fn check_fill(
    client: &Client,
    samples: &str,
    range: &Rectangle,
    flags: Option<usize>,
) -> Result<()> {
    let (graph, view) = (client.graph().await?, client.view());
    let input = find_input(&graph, samples)?.0;
    let parts = view.sources.iter().filter(|it| it.input == input && it.range.overlaps(range));
    let mut parts = Vec::from_iter(parts.map(|it| it.range.clone()));
    parts.extend(parts.is_empty().then(|| range.clone()));
    let flags = flags.filter(|&flags| {
        view.sources.iter().all(|it| it.input == input || Record::parse(&it.note).flags != Some(flags))
    });
    for slice in parts.into_iter().map(|range| SliceId { input, range }) {
        let recorded = FlagPair::of_samples(client, &graph, &slice);
        let is_recorded = recorded.is_some();
        let Some(pair) = recorded.or_else(|| FlagPair::new(client, &graph, slice, flags?)) else {
            continue;
        };
        let (rows, is_exact) = pair.rows_ahead().await?;
        // The filler looks again at a recorded pair, and knows exactly where its samples end.
        if is_exact || !is_recorded {
            pair.check_ahead(rows, None).await?;
        }
    }
    Ok(())
}

/// Does what must precede the zeros of an absent source, if that has flags or the samples for which flags stand.
pub(crate) async fn prepare_fill(client: &Client, input: &str, part: &Rectangle) -> Result<()> {
    let graph = client.graph().await?;
    let slice = SliceId { input: find_input(&graph, input)?.0, range: part.clone() };
    if client.view().sources.iter().any(|it| slice.is(it) && open_fill(it).is_some()) {
        return Ok(());
    }
    if let Some(pair) = FlagPair::of_samples(client, &graph, &slice) {
        pair.hold_fill().await?;
    }
    let Some(pair) = FlagPair::of_flags(client, &graph, &slice) else { return Ok(()) };
    let mut sink = FlagSink::new(pair.stand_in(&pair.flags).await?);
    let receipts = sink.source.receipts();
    tokio::select! { outcome = pair.complete(&mut sink) => outcome, error = receipts.failure() => Err(error) }
}

impl FlagPair {
    async fn stand_in(&self, slice: &SliceId) -> Result<Source> {
        self.client.open_source(self.name(slice), self.options(slice), StateMachine::standing_in).await
    }

    /// The rows of flags that lie beyond the samples, and whether it is sure where the samples end.
    async fn rows_ahead(&self) -> Result<(Range<u64>, bool)> {
        // The flags are asked for first, since those of a live source follow its samples.
        let flags = Survey::of(&self.client, &self.graph, &self.flags, true).await?.held.extent;
        let flags =
            flags.max(self.client.stored(self.flags.input, self.flags.range.clone()).await.unwrap_or(0));
        let samples = Survey::of(&self.client, &self.graph, &self.samples, true).await?;
        Ok((samples.held.extent / self.stretch()..flags, samples.is_exact))
    }

    /// If a flag calls a sample real that would become a zero, waits for the samples' own source, and then fails.
    async fn hold_fill(&self) -> Result<()> {
        let (rows, _) = self.rows_ahead().await?;
        if rows.is_empty() {
            return Ok(());
        }
        let first = self.stand_in(&self.samples).await?.extent() / self.stretch();
        let (run, outcome) = (self.client.view().run_id(), self.check_ahead(first..rows.end, None).await);
        let Err(error @ Error::FlaggedAhead { .. }) = outcome else { return outcome };
        tracing::warn!(input = self.name(&self.samples), part = %self.samples.range, %error, "cannot fill an absent source");
        while let view = self.client.view()
            && view.run_id() == run
            && view.sources.iter().any(|it| self.samples.is(it) && it.is_absent)
        {
            sleep(POLL_INTERVAL).await;
        }
        Err(Failure::Fenced.into())
    }

    /// Copies the flags of all the samples that have any, which a filler would give as zeros. Returns once no more of
    /// those can come.
    async fn complete(&self, sink: &mut FlagSink) -> Result<()> {
        let (client, run) = (&self.client, self.client.view().run_id());
        let id = self.samples.source(&client.view()).ok_or(Failure::Stopped)?;
        loop {
            // The samples' source may not count as absent before the stream has gone on, which needs these flags.
            let status = client.status().await?.run;
            let acknowledged = status.and_then(|it| Some(it.sources.get(id)?.acknowledged)).unwrap_or(0);
            let view = client.view();
            let entry = view.sources.get(id).filter(|_| view.run_id() == run).ok_or(Failure::Stopped)?;
            let (record, last) =
                (Record::parse(&entry.note), open_fill(entry).map(|it| it.start).or(entry.end));
            let input_end =
                (view.input_end(entry.input) / self.stretch()).min(view.input_end(self.flags.input));
            let end = (last.unwrap_or(acknowledged) / self.stretch()).min(input_end);
            let is_at_work = record.gateway.is_some() || record.log.has_unfinished();
            let has_reached = sink.copy(self, end, Unstated::of(&record)).await?;
            if !(has_reached && is_at_work) || last.is_some() || end == input_end {
                return sink.source.flush().await;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

fn open_fill(entry: &SourceEntry) -> Option<Range<u64>> {
    entry.fills.ranges().last().filter(|fill| fill.end == OPEN_END)
}

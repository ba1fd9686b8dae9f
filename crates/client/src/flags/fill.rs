//! Keeps flags true while zeros stand in for an absent source.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use retune_graph::{Graph, Rectangle, Region, overlap};
use retune_protocol::request::AbsentPart;
use retune_protocol::view::{OPEN_END, SourceEntry, View};
use retune_protocol::{Source as StateMachine, ViewVersion};
use tokio::time::{sleep, timeout};

use super::{FlagPair, FlagSink, Unstated, flags_input};
use crate::feed::Survey;
use crate::record::{Record, SliceId};
use crate::{Client, Error, Failure, Result, Source, find_input};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A filler that has waited so long for a source of flags says so.
const USUAL_WAIT: Duration = Duration::from_secs(2);

/// The order that fills these `slices`. It is refused if a flag already calls a sample real that would become a zero.
///
/// If one input can stand for another, and nothing else is recorded for either, the order records that it has its flags.
pub(crate) async fn checked_parts(
    client: &Client,
    graph: &Arc<Graph>,
    slices: &[SliceId],
) -> Result<Vec<AbsentPart>> {
    let (view, mut parts) = (client.view(), Vec::new());
    let is_free = |flags: usize| view.sources.iter().all(|it| Record::parse(&it.note).flags != Some(flags));
    for whole in slices {
        let (input, shape) = (whole.input, &graph[graph.inputs[whole.input].stream].shape);
        let mut ranges = Vec::from_iter(whole.overlapping(&view).map(|it| view.sources[it].range.clone()));
        let is_tiled = ranges.iter().all(|it| whole.range.region(shape).contains(&it.region(shape)))
            && ranges.iter().map(|it| it.elements(shape)).sum::<usize>() == whole.range.elements(shape);
        if !is_tiled {
            // It becomes a new source, or the controller says why it cannot.
            ranges = vec![whole.range.clone()];
        }
        let stands_for = |&flags: &usize| {
            graph.flag_stretch(input, flags).is_some() && graph.flag_stretch(flags, input).is_none()
        };
        let named = slices.iter().map(|it| it.input).find(|it| stands_for(it) && is_free(*it));
        for slice in ranges.into_iter().map(|range| SliceId { input, range }) {
            let (record, known) = (slice.record(&view), flags_input(graph, &view, &slice));
            let is_usual = |flags: usize| graph.inputs[flags].name == super::USUAL_FLAGS;
            let is_named_too = known.is_some_and(|known| slices.iter().any(|it| it.input == known));
            let stated =
                named.filter(|_| record.flags.is_none() && known.is_none_or(is_usual) && !is_named_too);
            let notes =
                stated.map(|it| [slice.note(&view).into(), Record { flags: Some(it), ..record }.note()]);
            if let Some(pair) =
                stated.or(known).and_then(|it| FlagPair::new(client, graph, slice.clone(), it))
            {
                pair.check_fill().await?;
            }
            parts.push(AbsentPart { input, range: slice.range, notes });
        }
    }
    Ok(parts)
}

/// Does what must precede the zeros of an absent source, if that has flags or the samples for which flags stand.
pub(crate) async fn prepare_fill(client: &Client, input: &str, part: &Rectangle) -> Result<()> {
    let (graph, view) = (client.graph().await?, client.view());
    let slice = SliceId { input: find_input(&graph, input)?.0, range: part.clone() };
    if view.sources.iter().any(|it| slice.is(it) && open_fill(it).is_some()) {
        return Ok(());
    }
    if let Some(pair) =
        flags_input(&graph, &view, &slice).and_then(|it| FlagPair::new(client, &graph, slice.clone(), it))
    {
        tokio::select! { outcome = pair.hold_fill(&view) => outcome?, error = pair.until_present(&view) => return Err(error) }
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

    /// For each source that has any of the flags: the pair of just those, and the rows that it has beyond the samples.
    /// Also returns whether it is sure where the samples end.
    async fn rows_ahead(&self) -> Result<(Vec<(FlagPair, Range<u64>)>, bool)> {
        // The flags are asked for first, since those of a live source follow its samples.
        let (view, shape, mut ends) = (self.client.view(), self.grid.flags(), Vec::new());
        for entry in self.flags.overlapping(&view).map(|it| &view.sources[it]) {
            let slice = SliceId { input: entry.input, range: entry.range.clone() };
            let end = Survey::of(&self.client, &self.graph, &slice, true).await?.held.extent;
            let axes = entry.range.region(shape).0.into_iter().zip(self.flags.range.region(shape).0);
            let both =
                Region(axes.map(|(theirs, ours)| overlap(&theirs, &ours).unwrap_or_default()).collect());
            let flags = SliceId { range: Rectangle::of_region(shape, &both), ..slice };
            ends.push((FlagPair { flags, ..self.clone() }, end.max(entry.adoptions.reach())));
        }
        let samples = Survey::of(&self.client, &self.graph, &self.samples, true).await?;
        let rows = ends.into_iter().map(|(pair, end)| (pair, samples.held.extent / self.stretch()..end));
        let is_new =
            self.samples.source(&view).is_none_or(|it| view.sources[it].adoptions.latest().is_none());
        Ok((rows.filter(|it| !it.1.is_empty()).collect(), samples.is_exact || is_new))
    }

    /// Refuses the operator's order, if it is sure that the filler would have to hold it.
    async fn check_fill(&self) -> Result<()> {
        let (parts, is_exact) = self.rows_ahead().await?;
        for (pair, rows) in parts.into_iter().filter(|_| is_exact) {
            pair.check_ahead(rows, None).await?;
        }
        Ok(())
    }

    /// Never returns if a flag calls a sample real that would become a zero. In the `view`, the samples' source is absent.
    async fn hold_fill(&self, view: &View) -> Result<()> {
        let (input, part) = (self.name(&self.samples), &self.samples.range);
        // Beside a gateway or a feed, no flag is ever ahead of its samples.
        if !self.may_lose_samples() {
            let settled = || self.await_flags(view.sources.changed);
            if timeout(USUAL_WAIT, settled()).await.is_err() {
                let flags = self.name(&self.flags);
                tracing::warn!(input, %part, "the fill waits for the source of `{flags}`, which may hold a 1 for it");
            }
            settled().await?;
        }
        let (parts, _) = self.rows_ahead().await?;
        if parts.is_empty() {
            return Ok(());
        }
        let first = self.stand_in(&self.samples).await?.extent() / self.stretch();
        for (pair, rows) in parts {
            match pair.check_ahead(first..rows.end, None).await {
                Err(error @ Error::FlaggedAhead { .. }) => {
                    tracing::warn!(input, %part, %error, "cannot fill an absent source");
                    return std::future::pending().await;
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }

    /// Waits until no 1 for these samples can still be on its way. Their source has been absent `since` that version.
    async fn await_flags(&self, since: ViewVersion) -> Result<()> {
        loop {
            let (status, view) =
                (self.client.status().await?.run.ok_or(Failure::Stopped)?, self.client.view());
            let is_settled = |source: usize| {
                let (entry, status) = (&view.sources[source], status.sources.get(source));
                match status.and_then(|it| Some((it.flags_ahead?, it.acknowledged))) {
                    // A filler has adopted whatever its predecessors left.
                    _ if open_fill(entry).is_some() => true,
                    Some((said, stored)) => entry.is_decided() && said.as_of >= since && said.until <= stored,
                    None => !entry.may_have_untold_tokens(),
                }
            };
            if self.flags.overlapping(&view).all(is_settled) {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once the samples' source, which is absent in the `old` view, has come back.
    async fn until_present(&self, old: &View) -> Error {
        while let view = self.client.view()
            && view.run_id() == old.run_id()
            && view.sources.iter().any(|it| self.samples.is(it) && it.is_absent)
        {
            sleep(POLL_INTERVAL).await;
        }
        Failure::Fenced.into()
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

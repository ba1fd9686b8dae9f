//! Follows the live tables that mask a search's channels.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use retune_graph::{Graph, Position, StageId, StreamId};
use retune_stages::chain::{unmasked_parts, whiteners};

use crate::view::{RunId, TableEntry};
use crate::{Client, Result, Retriever};

const POLL: Duration = Duration::from_millis(10);

/// From this spectrum on, so much of each channel is left. `None` if the program does not tell.
pub(super) type Change = (i64, Option<Vec<f64>>);

pub(super) struct Masks {
    client: Client,
    run: RunId,
    /// Made at the start, since a new one needs a controller.
    retriever: Retriever,
    graph: Arc<Graph>,
    spectra: StreamId,
    /// The mask of each `whiten` just before spectrum `next`. It is empty if the nodes had already dropped it.
    in_force: BTreeMap<StageId, Bytes>,
    next: i64,
}

impl Masks {
    pub async fn new(client: &Client, spectra: StreamId) -> Result<Masks> {
        let ((run, graph), retriever) = (client.run().await?, client.retriever().await?);
        let in_force = whiteners(&graph, spectra).into_iter().map(|stage| (stage, Bytes::new())).collect();
        client.allow_detours();
        Ok(Masks { client: client.clone(), run, retriever, graph, spectra, in_force, next: 0 })
    }

    /// The changes before spectrum `end` that it has not returned yet, in order. Scores up to there must exist.
    pub async fn changes_before(&mut self, end: i64) -> Result<Vec<Change>> {
        let versions = loop {
            match self.versions_in(self.next..end) {
                Some(versions) => break versions,
                None => tokio::time::sleep(POLL).await,
            }
        };
        let mut changes = vec![];
        for spectrum in BTreeSet::from_iter(versions.iter().map(|(spectrum, ..)| *spectrum)) {
            for (_, stage, entry) in versions.iter().filter(|it| it.0 == spectrum) {
                let mask = if entry.expired { None } else { self.retriever.table(entry.hash).await? };
                self.in_force.insert(*stage, mask.unwrap_or_default());
            }
            let masks = Vec::from_iter(self.in_force.iter().map(|(&stage, mask)| (stage, &mask[..])));
            if masks.iter().all(|(_, mask)| !mask.is_empty()) {
                changes.push((spectrum, unmasked_parts(&self.graph, self.spectra, &masks)));
            }
        }
        self.next = self.next.max(end);
        Ok(changes)
    }

    /// The versions that take effect in these spectra, in order. `None` until this client has heard that they are final.
    fn versions_in(&self, spectra: Range<i64>) -> Option<Vec<(i64, StageId, TableEntry)>> {
        self.client.operator.look(|operator| {
            let (view, mut versions) = (&operator.resolved().view, vec![]);
            let Some(run) = view.run.as_ref().filter(|run| run.id == self.run) else { return Some(versions) };
            for &stage in self.in_force.keys() {
                if run.lead.is_some() && self.first_spectrum_from(stage, view.marks.horizon) < spectra.end {
                    return None;
                }
                let own = view.tables.iter().filter(|entry| entry.table == self.graph[stage].tables[0].0);
                versions.extend(own.filter_map(|entry| {
                    let spectrum = self.first_spectrum_from(stage, entry.from?);
                    spectra.contains(&spectrum).then(|| (spectrum, stage, entry.clone()))
                }));
            }
            versions.sort_by_key(|(.., entry)| entry.from);
            Some(versions)
        })
    }

    /// The first spectrum that a `whiten` makes with a mask that is set at this position.
    fn first_spectrum_from(&self, stage: StageId, position: Position) -> i64 {
        let write = &self.graph[stage].writes[0];
        let token = self.graph.first_firing_from(stage, position).saturating_mul(write.push);
        let spectrum = self.tokens_before(self.spectra, &mut BTreeMap::from([(write.stream, Some(token))]));
        spectrum.and_then(|it| it.try_into().ok()).unwrap_or(i64::MAX)
    }

    /// How many tokens of a stream can be made from so many of the `known` ones. `None` if it needs none of those.
    fn tokens_before(&self, stream: StreamId, known: &mut BTreeMap<StreamId, Option<u64>>) -> Option<u64> {
        if let Some(&tokens) = known.get(&stream) {
            return tokens;
        }
        // This ends the walk round a loop.
        known.insert(stream, None);
        let stage = &self.graph[self.graph.writer(stream)?];
        let reads = stage.reads.iter();
        let firings =
            reads.filter_map(|read| Some(read.firings_given(self.tokens_before(read.stream, known)?)));
        let push = stage.writes.iter().find(|write| write.stream == stream)?.push;
        let tokens = firings.min().map(|firings| firings.saturating_mul(push));
        known.insert(stream, tokens);
        tokens
    }
}

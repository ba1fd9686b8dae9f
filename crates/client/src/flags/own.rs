//! Checks the flags that a user's source sends.
//!
//! A 1 and a fill may race, and whichever comes second must see the other. So the source refuses a 1 once it knows that
//! the samples' source is absent, and reports how far its earlier ones reach. The filler waits until those are stored.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use retune_graph::{Graph, overlap};
use retune_protocol::report::FlagsAhead;
use retune_protocol::status::SourceStatus;
use retune_protocol::view::View;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::ahead::MissingFlags;
use super::{FlagPair, flags_input};
use crate::record::SliceId;
use crate::{Client, Error, Receipts, Result, Source};

/// How often ones that a filler waits for are sent on, although their frame is not full.
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct OwnFlags {
    ones: Arc<Ones>,
    missing: Option<MissingFlags>,
    /// Dropping it ends the reports.
    _reporter: JoinSet<()>,
}

/// The ones that a source has taken from its caller.
struct Ones {
    client: Client,
    graph: Arc<Graph>,
    slice: SliceId,
    source: Receipts,
    /// For each flag of a row, the row after its last 1. The view is looked at only under this lock.
    ends: Mutex<Vec<u64>>,
}

/// A source of samples that has zeros in its place, or is about to.
struct Filled {
    source: usize,
    pair: FlagPair,
    /// The flags of our rows that stand for it.
    columns: Vec<usize>,
}

impl OwnFlags {
    /// It is `None` unless the source's tokens could be flags.
    pub async fn of(client: &Client, graph: &Arc<Graph>, source: &Source) -> Result<Option<OwnFlags>> {
        let slice = source.slice().clone();
        if (0..graph.inputs.len()).all(|it| graph.flag_stretch(it, slice.input).is_none()) {
            return Ok(None);
        }
        let missing = match FlagPair::of_flags(client, graph, &slice) {
            Some(pair) => Some(pair.missing_flags(source.extent()).await?),
            None => None,
        };
        let ends = Mutex::new(vec![0; source.shape().elements()]);
        let ones = Arc::new(Ones {
            client: client.clone(),
            graph: graph.clone(),
            slice,
            source: source.receipts(),
            ends,
        });
        ones.report();
        let mut reporter = JoinSet::new();
        reporter.spawn(ones.clone().keep_reporting());
        Ok(Some(OwnFlags { ones, missing, _reporter: reporter }))
    }

    /// Refuses rows, from row `first` on, that call a sample real which is missing or may come to be.
    pub async fn check(&mut self, first: u64, flags: &[u8]) -> Result<()> {
        if let Some(missing) = &mut self.missing {
            missing.check(first, flags).await?;
        }
        if self.ones.take(first, flags, &[]).is_ok() {
            return Ok(());
        }
        // The reply brings the newest view, in which the samples' source may have ended the fill.
        let sources = self.ones.client.status().await?.run.map(|it| it.sources).unwrap_or_default();
        self.ones.take(first, flags, &sources)
    }
}

impl Ones {
    /// Notes these rows, unless one has a 1 where zeros stand in. `sources` may say how far absent ones have got.
    fn take(&self, first: u64, flags: &[u8], sources: &[SourceStatus]) -> Result<()> {
        let (mut ends, view) = (self.ends.lock(), self.view());
        let rows = (first..).zip(flags.chunks(ends.len()));
        for Filled { source, pair, columns } in self.filled(&view) {
            let (entry, mut filled) = (&view.sources[source], pair.filled_rows(&view));
            if entry.is_absent && entry.fills.open_from().is_none() {
                filled.push(sources.get(source).map_or(0, |it| it.acknowledged) / pair.stretch()..u64::MAX);
            }
            let mut covered = rows.clone().filter(|(number, _)| filled.iter().any(|it| it.contains(number)));
            if let Some((number, _)) = covered.find(|(_, row)| columns.iter().any(|&it| row[it] != 0)) {
                return Err(Error::FalseFlag { sample: number * pair.stretch() });
            }
        }
        for (number, row) in rows {
            ends.iter_mut().zip(row).filter(|it| *it.1 != 0).for_each(|(end, _)| *end = number + 1);
        }
        Ok(())
    }

    /// The newer of the source's view and the client's.
    fn view(&self) -> View {
        let (ours, theirs) = (self.source.0.look(|it| it.resolved().view.clone()), self.client.view());
        if theirs.run_id() == ours.run_id() && theirs.sources.changed > ours.sources.changed {
            theirs
        } else {
            ours
        }
    }

    fn filled(&self, view: &View) -> impl Iterator<Item = Filled> {
        let sources = view.sources.iter().enumerate();
        sources.filter(|(_, it)| it.is_absent || it.fills.ranges().next().is_some()).filter_map(
            |(source, entry)| {
                let samples = SliceId { input: entry.input, range: entry.range.clone() };
                let pair = FlagPair::new(&self.client, &self.graph, samples, self.slice.input)?;
                let is_ours = pair.flags.range.overlaps(&self.slice.range)
                    && flags_input(&self.graph, view, &pair.samples) == Some(self.slice.input);
                let [ours, theirs] =
                    [&self.slice, &pair.flags].map(|it| it.range.region(pair.grid.flags()).0);
                is_ours.then(|| Filled { source, pair, columns: columns(&ours, &theirs) })
            },
        )
    }

    /// Has the source say how far its ones reach for the absent sources.
    fn report(&self) -> FlagsAhead {
        let (ends, view) = (self.ends.lock(), self.view());
        let absent = self.filled(&view).filter(|it| view.sources[it.source].is_absent);
        let until = absent.flat_map(|it| it.columns).map(|it| ends[it]).max().unwrap_or(0);
        let said = FlagsAhead { as_of: view.sources.changed, until };
        self.source.0.act(|source| {
            source.set_flags_ahead(said);
            if source.acknowledged() < until {
                source.flush();
            }
        });
        said
    }

    async fn keep_reporting(self: Arc<Self>) {
        loop {
            let said = self.report();
            let wait = if self.source.acknowledged() < said.until { FLUSH_INTERVAL } else { Duration::MAX };
            let news = self.source.0.until_seen(|source| {
                Ok((crate::source::sound(source)?.resolved().view.sources.changed > said.as_of).then_some(()))
            });
            if let Ok(Err(_)) = timeout(wait, news).await {
                return;
            }
        }
    }
}

/// The indices, among the elements of the region `ours`, of those that are also in `theirs`.
fn columns(ours: &[Range<usize>], theirs: &[Range<usize>]) -> Vec<usize> {
    ours.iter().zip(theirs).fold(vec![0], |outer, (ours, theirs)| {
        let both = overlap(ours, theirs).unwrap_or_default();
        let inner = |outer: usize| both.clone().map(move |at| outer * ours.len() + at - ours.start);
        outer.into_iter().flat_map(inner).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::columns;

    #[test]
    fn the_columns_of_a_slice_are_found_within_another_that_it_only_overlaps() {
        assert_eq!(columns(&[2..4, 0..3], &[3..8, 1..3]), [4, 5]);
        assert_eq!(columns(&[0..2, 0..2], &[0..2, 1..2]), [1, 3]);
    }
}

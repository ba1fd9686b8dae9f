//! Sends the flags that an interrupted feed has left in its slice's record.

use std::ops::Range;
use std::time::Duration;

use retune_formats::FlagGrid;
use retune_graph::Rectangle;
use retune_protocol::Source as StateMachine;
use retune_protocol::view::{OPEN_END, SourceEntry};
use tokio::time::sleep;

use crate::record::{PendingFlags, Record};
use crate::{Client, Failure, Result, Source, SourceOptions, find_input};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// So many flags are made at a time.
const BATCH_FLAGS: usize = 16 << 20;

/// The flags that follow from the view alone.
#[derive(Default)]
pub(super) struct KnownFlags {
    pending: Option<PendingFlags>,
    /// The rows in which zeros stand in for any sample.
    filled: Vec<Range<u64>>,
}

impl KnownFlags {
    pub fn of(samples: &SourceEntry, stretch: u64) -> KnownFlags {
        let fills = samples.fills.ranges().filter(|it| !it.is_empty());
        let filled = fills.map(|it| it.start / stretch..it.end.div_ceil(stretch)).collect();
        KnownFlags { pending: Record::parse(&samples.note).pending_flags, filled }
    }

    /// The first row from this one on that is not known.
    pub fn reach(&self, mut row: u64) -> u64 {
        while let Some((end, _)) = self.part_at(row) {
            row = end;
        }
        row
    }

    /// Where the rows that are of one kind with this one end, and what has them unless they are zeros.
    fn part_at(&self, row: u64) -> Option<(u64, Option<&PendingFlags>)> {
        let fill = self.filled.iter().find(|it| it.end > row).cloned().unwrap_or(u64::MAX..u64::MAX);
        if fill.contains(&row) {
            return Some((fill.end, None));
        }
        let pending = self.pending.as_ref().filter(|it| it.rows().contains(&row))?;
        Some((pending.rows().end.min(fill.start), Some(pending)))
    }

    /// Goes on to row `end`, or as far as they are known.
    pub async fn send(&self, flags: &mut Source, end: u64) -> Result<()> {
        let width = flags.shape().bytes();
        while let first = flags.position()
            && let Some((part_end, pending)) = self.part_at(first).filter(|_| first < end)
        {
            let end = part_end.min(end).min(first + BATCH_FLAGS.div_ceil(width) as u64);
            let zeros = || vec![0; (end - first) as usize * width];
            flags.send(pending.map_or_else(zeros, |it| it.read(first..end, width)).into()).await?;
            flags.dispatch();
        }
        Ok(())
    }
}

/// Does so for the samples that a new source has found.
pub(crate) async fn send_left_flags(flags: &mut Source, samples: &Source, stretch: u64) -> Result<()> {
    let view = samples.view();
    let Some((id, pending)) = samples.slice().source(&view).zip(samples.record().pending_flags.as_ref())
    else {
        return Ok(());
    };
    KnownFlags::of(&view.sources[id], stretch)
        .send(flags, pending.rows().end.min(samples.extent() / stretch))
        .await
}

/// Does so if this absent source has a feed's flags, since a filler would give them as zeros. Returns once no more of
/// them can be due.
pub(crate) async fn complete_feeds_flags(client: &Client, input: &str, part: &Rectangle) -> Result<()> {
    let (run, graph) = client.run().await?;
    let ((index, shape), sources) = (find_input(&graph, input)?, client.view().sources);
    let open_fill = |entry: &SourceEntry| entry.fills.ranges().last().filter(|fill| fill.end == OPEN_END);
    let ours = sources.iter().find(|it| it.input == index && it.range == *part && open_fill(it).is_none());
    let samples = sources.iter().enumerate().find_map(|(id, entry)| {
        let Record { flags, pending_flags, .. } = Record::parse(&entry.note);
        let (pending, ours) = (pending_flags?, ours?);
        let is_due = flags == Some(index) && (pending.is_open || pending.rows().end > ours.acknowledged);
        let grid = FlagGrid::of(&graph, entry.input, index).filter(|_| is_due)?;
        let covering = Rectangle::of(shape, &grid.covering(&entry.range.slice(grid.token())));
        (covering == *part).then_some((id, grid.stretch()))
    });
    let Some((id, stretch)) = samples else { return Ok(()) };

    let options = SourceOptions { slice: part.slice(shape), ..SourceOptions::default() };
    let mut flags = client.open_source(input, options, StateMachine::standing_in).await?;
    let receipts = flags.receipts();
    let complete = async {
        let mut has_warned = false;
        loop {
            // The samples' source may not count as absent before the stream has gone on, which needs these flags.
            let status = client.status().await?.run;
            let acknowledged = status.and_then(|it| Some(it.sources.get(id)?.acknowledged)).unwrap_or(0);
            let view = client.view();
            let entry =
                view.sources.get(id).filter(|_| view.run_id() == Some(run)).ok_or(Failure::Stopped)?;
            let (known, last) =
                (KnownFlags::of(entry, stretch), open_fill(entry).map(|it| it.start).or(entry.end));
            let due = known.pending.as_ref().map_or(0, |it| it.rows().end);
            let end = (view.input_end(entry.input) / stretch).min(view.input_end(index));
            let due = due.min(end);
            known.send(&mut flags, due.min(last.unwrap_or(acknowledged) / stretch)).await?;
            let reach = known.reach(flags.position());
            let is_done = match known.pending.as_ref().is_some_and(|it| it.is_open) {
                true => flags.position() >= end || last.is_some_and(|last| reach >= last / stretch),
                false => last.is_some() || flags.position() >= due.min(reach),
            };
            if is_done {
                return flags.flush().await;
            }
            if last.is_some() && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(input, %part, "a fill waits for flags that only an interrupted feed's files have; repeat that feed");
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! { outcome = complete => outcome, error = receipts.failure() => Err(error) }
}

//! What a slice holds, as far as that can be learnt without opening it, which would end its source or its fill.

use std::ops::Range;
use std::sync::Arc;

use retune_graph::{Graph, Rectangle, overlap};
use retune_protocol::frames::frame_tokens;
use retune_protocol::view::{OPEN_END, View};
use tokio::task::spawn_blocking;

use super::placement::{Holdings, Neighbour, Placement};
use crate::record::SliceId;
use crate::{Client, Error, Failure, Result, Samples, Source};

pub(crate) struct Survey {
    /// Its extent may be too low, unless it `is_exact`.
    pub held: Holdings,
    pub is_exact: bool,
    /// Whether a source or a filler is at work on the slice.
    pub is_in_use: bool,
}

impl Survey {
    /// With `asks_nodes`, it waits for an inventory poll, since a source that was killed has not reported all it sent.
    pub async fn of(client: &Client, graph: &Graph, slice: &SliceId, asks_nodes: bool) -> Result<Survey> {
        let (status, view) = (client.status().await?.run, client.view());
        let (mut held, mut is_exact, mut is_in_use) = (Holdings::recorded(&view, graph, slice), true, false);
        if let Some(id) = slice.source(&view) {
            let (entry, status) = (&view.sources[id], status.as_ref().and_then(|it| it.sources.get(id)));
            // This is zero while any slice of the input has yet to open.
            let stored = if asks_nodes {
                client.stored(slice.input, slice.range.clone()).await.unwrap_or(0)
            } else {
                0
            };
            let zeros = entry
                .fills
                .ranges()
                .last()
                .map_or(0, |it| if it.end == OPEN_END { it.start } else { it.end });
            held.extent =
                status.map_or(0, |it| it.acknowledged).max(entry.acknowledged).max(stored).max(zeros);
            let filled = entry.fills.ranges().map(|it| it.start..it.end.min(held.extent));
            held.filled = filled.filter(|it| !it.is_empty()).collect();
            (is_exact, is_in_use) = (stored > 0, entry.is_absent || status.is_some_and(|it| it.connected));
        }
        Ok(Survey { held, is_exact, is_in_use })
    }
}

/// Refuses samples that contradict the slice's first `extent` tokens, or lie where those have been released. Whatever
/// cannot be read now is left to the source, which compares all of it again.
pub(super) async fn check_overlap(
    client: &Client,
    graph: &Graph,
    slice: &SliceId,
    samples: &Samples,
    placement: &Placement,
    extent: u64,
) -> Result<()> {
    let (view, first) = (client.view(), placement.first_to_send);
    let end = placement.tokens.end.min(extent).min(view.input_end(slice.input));
    let released = frame_tokens(graph, slice.input, view.marks.first_frame).start;
    if first.max(placement.recorded_end) < released.min(end) {
        return Err(Failure::Released { end: released.min(view.input_end(slice.input)) }.into());
    }
    let mut first = first.max(released);
    if first >= end {
        return Ok(());
    }
    let end = end.min(client.stored(slice.input, slice.range.clone()).await.unwrap_or(0));
    let (retriever, whole) = (client.retriever().await?, &graph[graph.inputs[slice.input].stream].shape);
    let mut stored = retriever.input(slice.input, first..end.max(first), slice.range.region(whole));
    while first < end
        && let Ok(Some(theirs)) = stored.next().await
    {
        let end = first + (theirs.len() / samples.token_bytes()) as u64;
        if samples.read(first - placement.tokens.start..end - placement.tokens.start)? != theirs {
            return Err(Failure::Different { first, end }.into());
        }
        first = end;
    }
    Ok(())
}

/// Refuses a file that contradicts what an interrupted source has left beyond a gap. The source would notice only after
/// it had filled the gap. A repeat of the feed would then go on beyond those strays, and take them for its own samples.
pub(super) async fn check_strays(source: &Source, samples: &Arc<Samples>, tokens: &Range<u64>) -> Result<()> {
    let Some(first_stray) = source.strays().first().filter(|_| samples.is_file()) else { return Ok(()) };
    for (first, theirs) in source.stray_bytes() {
        let stray = first..first + (theirs.len() / samples.token_bytes()) as u64;
        let Some(both) = overlap(&stray, tokens) else { continue };
        let (samples, ours) = (samples.clone(), both.start - tokens.start..both.end - tokens.start);
        let ours = spawn_blocking(move || samples.read(ours)).await.expect("reading panicked")?;
        if !theirs.starts_with(&ours) {
            return Err(Error::OtherBytesBeyondGap { gap: source.extent()..first_stray.start });
        }
    }
    Ok(())
}

impl Holdings {
    /// Those that a source found when it opened.
    pub fn of(source: &Source) -> Holdings {
        let recorded = Holdings::recorded(&source.view(), source.graph(), source.slice());
        let log = source.record().log.clone();
        Holdings { extent: source.position(), filled: source.filled().into(), log, ..recorded }
    }

    fn recorded(view: &View, graph: &Graph, slice: &SliceId) -> Holdings {
        let whole = &graph[graph.inputs[slice.input].stream].shape;
        let band = |range: &Rectangle| {
            let axes = whole.axes.iter().zip(range.region(whole).0);
            Vec::from_iter(axes.filter(|(axis, _)| !["antenna", "pol"].contains(&&*axis.name)).map(|it| it.1))
        };
        let neighbours = slice.neighbours(view).map(|(range, record)| Neighbour {
            log: record.log,
            shares_band: band(range) == band(&slice.range),
        });
        Holdings { log: slice.record(view).log, neighbours: neighbours.collect(), ..Holdings::default() }
    }
}

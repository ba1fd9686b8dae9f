//! Checks what a source asks for, and what it says of itself, against the view.

use std::ops::Range;

use retune_graph::{Graph, Rectangle};

use super::disks::check_new_source;
use crate::Incarnation;
use crate::controller::observed::Observed;
use crate::model::block::SourceId;
use crate::model::frames::{frame_tokens, input_shape};
use crate::model::view::{OPEN_END, RunId, SourceEntry};
use crate::settings::MAX_UNSEEN_FRAMES;
use crate::wire::request::{AbsentPart, Request, RequestError};
use crate::wire::status::describe_part;

/// How far a source may be ahead of the nodes' last reports, and still be believed at once.
pub const UNREPORTED_FRAMES: u64 = 2 * MAX_UNSEEN_FRAMES;

/// Refuses a rectangle that is no part of an input.
pub fn check_part(graph: &Graph, input: usize, range: &Rectangle) -> Result<(), RequestError> {
    let endpoint = graph.inputs.get(input).ok_or("no such input")?;
    let (name, shape) = (&endpoint.name, &graph[endpoint.stream].shape);
    range
        .fits(shape)
        .then_some(())
        .ok_or_else(|| format!("cannot feed {range} of `{name}`, which is {shape}").into())
}

/// The source of exactly this range, if there is one. A range that overlaps another source's is refused.
pub fn find_source(
    seen: Observed,
    input: usize,
    range: &Rectangle,
) -> Result<Option<SourceId>, RequestError> {
    let graph = &seen.current(None)?.graph;
    check_part(graph, input, range)?;
    let (name, sources) = (&graph.inputs[input].name, &seen.view().sources);
    let old = sources.iter().position(|source| source.input == input && source.range.overlaps(range));
    let other = old.map(|old| &sources[old].range).filter(|&theirs| theirs != range);
    match other.map(|theirs| describe_part(graph, input, theirs)) {
        Some(theirs) => Err(format!(
            "`{name}` already has a source for {theirs}; a later one must take exactly that, or none of it"
        )
        .into()),
        None => Ok(old),
    }
}

/// The sources that make up each part. One that is to become a new source has none.
pub fn sources_of_parts(seen: Observed, parts: &[AbsentPart]) -> Result<Vec<Vec<SourceId>>, RequestError> {
    let (graph, mut found) = (&seen.current(None)?.graph, Vec::new());
    for (index, &AbsentPart { input, ref range, .. }) in parts.iter().enumerate() {
        check_part(graph, input, range)?;
        if parts[..index].iter().any(|it| it.input == input && it.range.overlaps(range)) {
            return Err(format!("`{}` is named twice", graph.inputs[input].name).into());
        }
        let (shape, sources) = (input_shape(graph, input), &seen.view().sources);
        let met =
            (0..sources.len()).filter(|&it| sources[it].input == input && sources[it].range.overlaps(range));
        let (met, region) = (Vec::from_iter(met), range.region(shape));
        let cut = met.iter().find(|&&it| !region.contains(&sources[it].range.region(shape)));
        let is_covered =
            met.iter().map(|&it| sources[it].range.elements(shape)).sum::<usize>() == region.elements();
        if let Some(&other) = cut.or(met.first().filter(|_| !is_covered)) {
            let (name, theirs) =
                (&graph.inputs[input].name, describe_part(graph, input, &sources[other].range));
            return Err(format!(
                "`{name}` already has a source for {theirs}; a fill must take whole sources, or a part that has none"
            )
            .into());
        }
        if met.is_empty() {
            check_new_source(seen, input, region.elements())?;
        }
        found.push(met);
    }
    Ok(found)
}

/// Refuses a request in the name of an incarnation, unless that is the newest and its sender speaks for it.
pub fn check_opener(seen: Observed, request: &Request) -> Result<(), RequestError> {
    let (Request::Adopt { run, source, incarnation, secret, .. }
    | Request::Fill { run, source, incarnation, secret, .. }
    | Request::Rejoin { run, source, incarnation, secret, .. }
    | Request::Yield { run, source, incarnation, secret, .. }
    | Request::Mark { run, source, incarnation, secret, .. }) = *request
    else {
        return Ok(());
    };
    source_entry(seen, run, source, incarnation)?;
    let is_opener = seen.view().is_sent_by(source, incarnation, secret);
    is_opener.then_some(()).ok_or_else(|| "another client has opened this source".into())
}

fn source_entry(
    seen: Observed<'_>,
    run: RunId,
    source: SourceId,
    incarnation: Incarnation,
) -> Result<&SourceEntry, RequestError> {
    seen.current(Some(run))?;
    let entry = seen.view().sources.get(source).filter(|entry| entry.incarnation == incarnation);
    entry.ok_or(RequestError::Fenced)
}

/// No source is let beyond the limit, and to believe one that says so would set the nodes endless work.
pub fn vouched(
    seen: Observed,
    run: RunId,
    source: SourceId,
    incarnation: Incarnation,
    acknowledged: u64,
) -> Result<(), RequestError> {
    let (input, graph) =
        (source_entry(seen, run, source, incarnation)?.input, &seen.current(Some(run))?.graph);
    let last_frame = seen.view().marks.limit.0.div_ceil(graph.frame);
    let is_possible = acknowledged <= frame_tokens(graph, input, last_frame).end;
    is_possible
        .then_some(())
        .ok_or_else(|| format!("{acknowledged} tokens cannot have been stored yet").into())
}

/// The most tokens that a source can have stored, going by what the nodes last said they hold.
pub fn credible(seen: Observed, source: SourceId) -> u64 {
    let (view, Some(run)) = (seen.view(), &seen.log.draft.run) else { return 0 };
    frame_tokens(&run.graph, view.sources[source].input, seen.newest_frame(run) + UNREPORTED_FRAMES).end
}

/// Refuses gaps that a filler may not fill with zeros.
pub fn check_gaps(
    seen: Observed,
    run: RunId,
    source: SourceId,
    incarnation: Incarnation,
    gaps: &[Range<u64>],
) -> Result<(), RequestError> {
    let (entry, running) = (source_entry(seen, run, source, incarnation)?, seen.current(Some(run))?);
    let mut fills = entry.fills.clone();
    let stored = seen.acknowledged(running, source).max(entry.adoptions.inherited());
    let is_unacknowledged = entry.is_decided() && gaps.first().is_some_and(|gap| gap.start >= stored);
    let is_open_ended = gaps.last().is_some_and(|gap| gap.end == OPEN_END);
    if !(entry.is_absent && is_unacknowledged && is_open_ended && fills.extend(gaps)) {
        return Err("only the tokens of an absent source that were never acknowledged can be filled".into());
    }
    Ok(())
}

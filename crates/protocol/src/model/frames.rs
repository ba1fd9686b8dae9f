//! The grid on which input and snapshots are cut into blocks. It depends on the graph alone.

use std::ops::Range;

use retune_compiler::{Compiled, SNAPSHOT_FRAMES};
use retune_graph::{Graph, Name, Position, Region, Shape};

use crate::model::block::{Item, Key, SourceId};
use crate::model::view::{SourceEntry, View};

/// The disks have room for the input of so many units of work.
const UNITS_HELD: u64 = 3;
/// Snapshots are so far apart that they add at most this much to the traffic.
const SNAPSHOT_COST: f64 = 1.0 / 32.0;

/// Whoever stores or serves a snapshot has a few of its blocks in memory, so even the smallest node must have room for that.
pub(crate) const SNAPSHOT_CHUNK: usize = 4 << 20;

/// The tokens of an input that lie in a frame.
pub fn frame_tokens(graph: &Graph, input: usize, frame: u64) -> Range<u64> {
    let before = |frame: u64| graph.input_before(input, Position(frame.saturating_mul(graph.frame)));
    before(frame)..before(frame.saturating_add(1))
}

/// The latest position that has at most `tokens` tokens of an input before it.
pub fn input_position(graph: &Graph, input: usize, tokens: u64) -> Position {
    let rate = graph[graph.inputs[input].stream].rate;
    let first_beyond = ((u128::from(tokens) + 1) * u128::from(rate.per)).div_ceil(u128::from(rate.count));
    Position((first_beyond - 1).try_into().unwrap_or(u64::MAX))
}

/// The position of the token that follows the first `tokens` of an input, and the one after the last of those.
pub(crate) fn positions_around(graph: &Graph, input: usize, tokens: u64) -> (u64, u64) {
    let position = |token| input_position(graph, input, token).0;
    (position(tokens), tokens.checked_sub(1).map_or(0, |last| position(last).saturating_add(1)))
}

pub fn frame_of(graph: &Graph, input: usize, token: u64) -> u64 {
    input_position(graph, input, token).0 / graph.frame
}

/// The first frame that has no token before this one.
pub(crate) fn frame_from(graph: &Graph, input: usize, token: u64) -> u64 {
    token.checked_sub(1).map_or(0, |last| frame_of(graph, input, last).saturating_add(1))
}

pub fn input_shape(graph: &Graph, input: usize) -> &Shape {
    &graph[graph.inputs[input].stream].shape
}

/// How many elements of an input's token have a source.
pub(crate) fn fed_elements(graph: &Graph, sources: &[SourceEntry], input: usize) -> usize {
    let shape = input_shape(graph, input);
    sources.iter().filter(|source| source.input == input).map(|source| source.range.elements(shape)).sum()
}

/// Whether all of an input's token has a source. They never overlap.
pub(crate) fn is_covered(graph: &Graph, sources: &[SourceEntry], input: usize) -> bool {
    fed_elements(graph, sources, input) == input_shape(graph, input).elements()
}

/// Whether all of this part of an input's token has a source.
pub(crate) fn is_region_covered(
    graph: &Graph,
    sources: &[SourceEntry],
    input: usize,
    region: &Region,
) -> bool {
    let ours = sources.iter().filter(|source| source.input == input);
    let parts = ours.filter_map(|source| source_region(graph, source).overlap(region));
    // The first test is the usual case, and allocates nothing.
    is_covered(graph, sources, input) || parts.map(|it| it.elements()).sum::<usize>() == region.elements()
}

/// The length of an input's first axis.
pub fn input_width(graph: &Graph, input: usize) -> usize {
    graph[graph.inputs[input].stream].shape.axes.first().map_or(1, |axis| axis.len)
}

/// The bytes of all inputs for each position.
pub fn position_bytes(graph: &Graph) -> f64 {
    let streams = graph.inputs.iter().map(|input| &graph[input.stream]);
    streams
        .map(|stream| stream.shape.bytes() as f64 * stream.rate.count as f64 / stream.rate.per as f64)
        .sum()
}

/// How many bytes of a frame the source's newest incarnation found, and so must repeat.
pub(crate) fn found_bytes(graph: &Graph, source: &SourceEntry, frame: u64) -> usize {
    let tokens = frame_tokens(graph, source.input, frame);
    let end = source.adoptions.found_until(tokens.start).min(tokens.end);
    (end - tokens.start) as usize * source_token_bytes(graph, source)
}

/// How many bytes of a source's block have not been overruled. See [`crate::model::view::Adoptions`].
///
/// An honest scan misses no replicated bytes, so a source that says otherwise is not believed.
pub fn standing_bytes(graph: &Graph, source: &SourceEntry, Item { label, replicated }: Item) -> usize {
    let Key::Input { frame, .. } = label.key else { return label.len };
    if source.adoptions.latest() <= Some(label.incarnation) {
        return label.len;
    }
    let (first, token_bytes) =
        (frame_tokens(graph, source.input, frame).start, source_token_bytes(graph, source));
    let tokens = first..first.saturating_add((label.len / token_bytes) as u64);
    (source.adoptions.standing(label.incarnation, tokens) as usize * token_bytes)
        .max(replicated.min(label.len))
}

pub(crate) fn source_region(graph: &Graph, source: &SourceEntry) -> Region {
    source.range.region(input_shape(graph, source.input))
}

pub(crate) fn source_token_bytes(graph: &Graph, source: &SourceEntry) -> usize {
    let shape = input_shape(graph, source.input);
    source.range.elements(shape) * shape.elem.bytes()
}

/// Frames differ by one token at most, if the input's rate does not divide them.
pub(crate) fn largest_block_bytes(graph: &Graph, sources: &[SourceEntry]) -> usize {
    let bytes = |source: &SourceEntry| {
        let tokens = frame_tokens(graph, source.input, 0).end + 1;
        (tokens as usize).saturating_mul(source_token_bytes(graph, source))
    };
    sources.iter().map(bytes).max().unwrap_or(0)
}

/// What the first `len` bytes of a source's block hold.
pub(crate) fn block_name(graph: &Graph, source: &SourceEntry, frame: u64, len: usize) -> Name {
    let first = frame_tokens(graph, source.input, frame).start;
    Name {
        stream: graph.inputs[source.input].stream,
        tokens: first..first + (len / source_token_bytes(graph, source)) as u64,
        region: source_region(graph, source),
    }
}

/// All the tokens that a source has in these frames.
pub(crate) fn frames_name(graph: &Graph, source: &SourceEntry, frames: Range<u64>) -> Name {
    let first = block_name(graph, source, frames.start, 0);
    Name { tokens: first.tokens.start..frame_tokens(graph, source.input, frames.end).start, ..first }
}

/// The blocks of the snapshot at `position`.
pub(crate) fn snapshot_names(graph: &Graph, position: Position, ends: &[u64]) -> Vec<Name> {
    snapshot_chunks(graph, graph.carry(&graph.front(position, ends)))
}

/// A carry, with large names cut along their first axis, and if that is too short, between tokens as well.
pub(crate) fn snapshot_chunks(graph: &Graph, carry: Vec<Name>) -> Vec<Name> {
    let mut chunks = Vec::new();
    for name in carry {
        let width = name.region.0.first().map_or(1, Range::len);
        let step = width.div_ceil(graph.bytes(&name).div_ceil(SNAPSHOT_CHUNK).max(1));
        for start in (0..width).step_by(step) {
            let mut chunk = name.clone();
            if let Some(first) = chunk.region.0.first_mut() {
                *first = start..width.min(start + step);
            }
            let parts = if step > 1 { 1 } else { graph.bytes(&chunk).div_ceil(SNAPSHOT_CHUNK).max(1) };
            let (Range { start, end }, count) =
                (name.tokens.clone(), name.token_count().div_ceil(parts as u64));
            let tokens =
                (start..end).step_by(count.max(1) as usize).map(|first| first..end.min(first + count));
            chunks.extend(tokens.map(|tokens| Name { tokens, ..chunk.clone() }));
        }
    }
    chunks
}

/// The positions from one snapshot to the next, while the disks have `room` for so many more. Every plan fits it.
///
/// Large snapshots are further apart, but never so far that input would have to wait while one is being stored.
pub(crate) fn snapshot_interval(graph: &Graph, room: u64) -> u64 {
    let least = SNAPSHOT_FRAMES * graph.frame;
    let bytes: f64 = graph.largest_carry().iter().map(|name| graph.bytes(name) as f64).sum();
    let spans = bytes / (least as f64 * position_bytes(graph) * SNAPSHOT_COST);
    least * (spans.ceil() as u64).clamp(1, 8).next_power_of_two().min(1 << (room / least).max(1).ilog2())
}

/// The positions for which an output may wait: its own unit, and then the rest of each unit upstream, down to a
/// frame of input, in which its last token falls. Equal spans fill together only if no other lies between them.
pub(crate) fn filling(plan: &Compiled) -> u64 {
    let (graph, pieces) = (&plan.graph, &plan.plan.pieces);
    let mut beyond = vec![0; pieces.len()];
    for &piece in plan.order() {
        let reads = pieces[piece].stages.iter().flat_map(|&stage| &graph[stage].reads);
        let waits = reads.map(|read| {
            let maker = plan.piece_of(read.stream);
            let (span, further) = maker.map_or((graph.frame, 0), |maker| (pieces[maker].span, beyond[maker]));
            (span - num_integer::gcd(span, pieces[piece].span)).saturating_add(further)
        });
        beyond[piece] = waits.max().unwrap_or(0);
    }
    pieces.iter().zip(beyond).map(|(piece, beyond)| piece.span.saturating_add(beyond)).max().unwrap_or(0)
}

/// The span to make room for: that of the longest unit, or more if an output waits for a chain of units that do not line up.
pub(crate) fn span_to_hold(plan: &Compiled) -> u64 {
    plan.plan.pieces.iter().map(|piece| piece.span).fold(filling(plan).div_ceil(UNITS_HELD), u64::max)
}

/// However small the disks, input must be let in this far beyond the floor, or that could never rise again.
/// `span` is the [`span_to_hold`].
pub(crate) fn least_lead(graph: &Graph, span: u64) -> u64 {
    let to_snapshot = if graph.is_sequential() { SNAPSHOT_FRAMES * graph.frame } else { 0 };
    span.max(graph.frame).saturating_mul(UNITS_HELD).saturating_add(to_snapshot)
}

/// The frames that the disks must hold at once, at the worst position of the floor: that lead, and the history.
pub(crate) fn least_frames(graph: &Graph, span: u64) -> u64 {
    // Without state, the floor can lie within a frame.
    let ahead = least_lead(graph, span).div_ceil(graph.frame) + u64::from(!graph.is_sequential());
    graph.longest_history().div_ceil(graph.frame).saturating_add(ahead)
}

/// The oldest frame of input that anything after `position` needs.
pub(crate) fn first_frame_needed(graph: &Graph, position: Position) -> u64 {
    let first = graph.first_needed(&graph.front(position, &graph.open_ends()));
    let inputs = graph.inputs.iter().enumerate();
    inputs.map(|(input, endpoint)| frame_of(graph, input, first[endpoint.stream.0])).min().unwrap_or(0)
}

/// Tells the frames without which a source goes on: those that have been given up, or are kept only for dumps.
pub(crate) fn dispensable_frames(graph: &Graph, view: &View, source: SourceId) -> impl Fn(u64) -> bool {
    let input = view.sources[source].input;
    let (needed, end) = (first_frame_needed(graph, view.marks.floor), view.input_end(input));
    move |frame| {
        view.losses.is_given_up(source, frame)
            || (frame < needed && frame_tokens(graph, input, frame).start < end)
    }
}

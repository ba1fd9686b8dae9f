//! Which tokens of an output depend on input that was given up.
//!
//! Nodes answer a reader as usual, with values that are made from zeros. This decides what the reader does with them:
//!
//! - A token that reads lost input through stages without state is *withheld*. It is never delivered again, so the only
//!   value that it can ever have had is the real one.
//! - A stage with state passes the loss on to all its later tokens. Those are withheld as far as a task can have got with
//!   the real samples. Nobody has had the rest, so they are delivered, and marked.
//! - A token that was taken before a [resumption](crate::model::view::Resumption), and is made from input beyond it, is *void*.
//!   So is one from state that was taken before a loss and is not withheld, which takes lost nodes that ran on unseen.

use std::collections::BTreeMap;
use std::ops::Range;

use retune_graph::{Graph, Name, Numbered, Read, Slice, StreamId, Stride, Writer};
use serde::{Deserialize, Serialize};

use crate::ViewVersion;
use crate::model::frames::{frames_name, source_region};
use crate::model::resolved_view::{ResolvedRun, ResolvedView};
use crate::model::view::{Loss, SourceEntry, View};

/// What lost input has done to a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Touch {
    /// It has no value any more, and its bytes are zeros.
    Withheld,
    /// It comes from state that has taken in zeros in place of lost input.
    ThroughState,
}

/// The touches of all losses on one output.
#[derive(Debug)]
pub struct Touches {
    /// In order, and apart.
    withheld: Vec<Range<u64>>,
    through_state: u64,
    /// From this token on, it is not yet known what is withheld.
    undecided: u64,
}

impl Touches {
    pub fn of(resolved: &ResolvedView, output: usize) -> Touches {
        let mut touches = Touches { withheld: Vec::new(), through_state: u64::MAX, undecided: u64::MAX };
        let (view, Some(run)) = (&resolved.view, &resolved.run) else { return touches };
        for loss in &view.losses.given_up {
            let Some(Reach { direct, through_state }) = reach_of(view, run, loss, output) else { continue };
            touches.withheld.extend(direct);
            touches.through_state = touches.through_state.min(through_state);
            match loss.exposed_until.map(|end| run.graph.front(end, &run.graph.open_ends())) {
                Some(front) => touches.withheld.push(through_state..run.graph.output_before(&front, output)),
                None => touches.undecided = touches.undecided.min(through_state),
            }
        }
        touches.withheld = merged(touches.withheld);
        touches
    }

    /// The touch of `token`, and the first later token that may have another. `None` while that is undecided.
    pub fn at(&self, token: u64) -> Option<(Option<Touch>, u64)> {
        let next = self.withheld.get(self.withheld.partition_point(|tokens| tokens.end <= token));
        let next = next.cloned().unwrap_or(u64::MAX..u64::MAX);
        if next.contains(&token) {
            return Some((Some(Touch::Withheld), next.end));
        }
        let end = next.start.min(self.undecided);
        (token < end).then(|| match token < self.through_state {
            true => (None, end.min(self.through_state)),
            false => (Some(Touch::ThroughState), end),
        })
    }
}

fn reach_of(view: &View, run: &ResolvedRun, loss: &Loss, output: usize) -> Option<Reach> {
    let graph = &run.graph;
    let stream = graph.outputs.get(output)?.stream;
    Some(reach(graph, lost_names(view, run, loss))[stream.0].clone())
}

/// The versions of the newest resumption and loss that a reader has taken account of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Heard {
    pub resumption: ViewVersion,
    pub loss: ViewVersion,
}

impl Heard {
    /// A loss counts once it is known how far its tokens are withheld.
    pub(crate) fn of(view: &View) -> Heard {
        let loss = view.losses.given_up.iter().rfind(|loss| loss.exposed_until.is_some());
        Heard {
            resumption: view.ends.resumptions.last().map_or(ViewVersion(0), |it| it.version),
            loss: loss.map_or(ViewVersion(0), |it| it.version),
        }
    }
}

/// What resumptions and losses mean for one reader, in tokens of its output.
#[derive(Clone, Debug, PartialEq)]
pub struct Void {
    /// From this token on, a value that was delivered before them may differ from the one that is delivered now.
    pub from: u64,
    /// Those of them that this reader had taken. It is empty as a rule.
    pub taken: Range<u64>,
}

impl Void {
    /// Of those that are new to a reader which has `taken` some tokens. Only a resumption after a known loss concerns a
    /// reader that has none from beyond it.
    pub(crate) fn since(
        resolved: &ResolvedView,
        heard: Heard,
        (index, slice): (usize, &Slice),
        taken: Range<u64>,
    ) -> Option<Void> {
        let (view, run) = (&resolved.view, resolved.run.as_ref()?);
        let (graph, output) = (&run.graph, (run.graph.outputs.get(index)?.stream, slice));
        let is_taken = |first: u64| first.max(taken.start) < taken.end;
        let losses = view.losses.given_up.iter().filter(|loss| loss.version > heard.loss);
        let beyond_withheld = losses.filter_map(|loss| {
            let end = graph.output_before(&graph.front(loss.exposed_until?, &graph.open_ends()), index);
            let Reach { direct, through_state } = reach_of(view, run, loss, index)?;
            // Tokens that read the lost input are withheld before it is known how far state is.
            let pass =
                |first: u64, tokens: Range<u64>| if tokens.contains(&first) { tokens.end } else { first };
            let first = merged(direct).into_iter().fold(through_state.max(end), pass);
            // A reader may have passed the end of a removed output, but no other can.
            (first < graph.outputs[index].life.max_count() && is_taken(first)).then_some(first)
        });
        let firsts =
            view.ends.resumptions.iter().filter(|it| it.version > heard.resumption).filter_map(|it| {
                let is_void =
                    |token| tokens_used(graph, output, token + 1, &view.sources[it.source]) > it.from;
                let most = graph.written(&graph.front(it.limit, &graph.open_ends()), output.0).max(taken.end);
                let first = first_where(most, is_void)?;
                (it.follows_a_loss || is_taken(first)).then_some(first)
            });
        firsts
            .chain(beyond_withheld)
            .min()
            .map(|from| Void { from, taken: from.clamp(taken.start, taken.end)..taken.end })
    }

    /// A sentence for the reader.
    pub fn describe(&self) -> String {
        let Void { from, taken } = self;
        let which = match taken.is_empty() {
            true => format!("any tokens from {from} on that were read before then are"),
            false => format!("tokens {taken:?}, which this reader has had, are"),
        };
        format!(
            "the run has gone on without input that was lost, so {which} void, and may now have other values"
        )
    }

    /// Takes in a later one of the same reader.
    pub(crate) fn join(self, later: Void) -> Void {
        let taken = match (self.taken.is_empty(), later.taken.is_empty()) {
            (true, _) => later.taken,
            (_, true) => self.taken,
            _ => self.taken.start.min(later.taken.start)..later.taken.end,
        };
        Void { from: self.from.min(later.from), taken }
    }
}

/// The first number up to `most` for which `holds`, which is then true of all later ones.
fn first_where(most: u64, holds: impl Fn(u64) -> bool) -> Option<u64> {
    let (mut low, mut high) = (0, most);
    while low < high {
        let middle = low.midpoint(high);
        if holds(middle) { high = middle } else { low = middle + 1 }
    }
    holds(low).then_some(low)
}

/// The token of a source after the last that a slice of an output's first `end` tokens is made from.
pub(crate) fn tokens_used(graph: &Graph, output: (StreamId, &Slice), end: u64, source: &SourceEntry) -> u64 {
    let (mut wanted, mut followed, mut used) = (vec![(output.0, output.1.clone(), end)], Vec::new(), 0);
    while let Some((stream, mut slice, end)) = wanted.pop() {
        let covers = |(other, part, until): &(_, _, u64)| (*other, part) == (stream, &slice) && *until >= end;
        if end == 0 || followed.iter().any(covers) {
            continue;
        }
        followed.push((stream, slice.clone(), end));
        if stream == graph.inputs[source.input].stream {
            let region = graph[stream].shape.region(&slice);
            used = region.overlap(&source_region(graph, source)).map_or(used, |_| used.max(end));
        } else if let Some(stage) = graph.writer(stream).map(|stage| &graph[stage])
            && let Some(write) = stage.writes.iter().find(|write| write.stream == stream)
        {
            let last = (end - 1) / write.push;
            slice.0.retain(|axis, _| stage.independent.contains(axis));
            let until = |read: &Read| read.items(&(last..last + 1)).end.saturating_sub(read.delay);
            wanted.extend(stage.all_reads().map(|read| (read.stream, slice.clone(), until(read))));
        }
    }
    used
}

/// The tokens that a loss has replaced by zeros, with their streams.
fn lost_names(view: &View, run: &ResolvedRun, loss: &Loss) -> Vec<(StreamId, Range<u64>)> {
    let graph = &run.graph;
    let input = loss.blocks.stretches().map(|(source, frames)| {
        let entry = &view.sources[source];
        (graph.inputs[entry.input].stream, frames_name(&run.graph, entry, frames).tokens)
    });
    let carry = loss.restart.iter().flat_map(|&at| graph.carry(&graph.front(at, &run.bounds.ends)));
    input.chain(carry.map(|Name { stream, tokens, .. }| (stream, tokens))).collect()
}

/// The tokens of one stream that depend on those that were replaced.
#[derive(Clone)]
struct Reach {
    /// By a path with no state on it.
    direct: Vec<Range<u64>>,
    /// All from this one on.
    through_state: u64,
}

fn reach(graph: &Graph, replaced: Vec<(StreamId, Range<u64>)>) -> Numbered<Reach> {
    let mut streams = graph.streams.filled(Reach { direct: Vec::new(), through_state: u64::MAX });
    for (stream, tokens) in replaced {
        match graph[stream].writer {
            Writer::State(_) => streams[stream.0].through_state = tokens.start,
            Writer::Input(_) | Writer::Stage(_) => streams[stream.0].direct.push(tokens),
        }
    }
    // A long stage is rewritten into a running total, which begins anew after each token that its reader sees.
    let reads = graph.stages.iter().flat_map(|stage| stage.all_reads());
    let windows =
        BTreeMap::from_iter(reads.filter(|it| it.stride == Stride::Last).map(|it| (it.stream, it.pop)));
    // Only a loop takes a second pass, and it passes on nothing but the first token that is touched.
    loop {
        let mut has_lowered = false;
        for stage in graph.stages.iter() {
            let (mut direct, mut first) = (Vec::new(), u64::MAX);
            for read in stage.all_reads() {
                let Reach { direct: tokens, through_state } = &streams[read.stream.0];
                direct.extend(tokens.iter().map(|tokens| firings_that_see(read, tokens)));
                if *through_state < u64::MAX {
                    first = first.min(read.firings_given(*through_state));
                }
            }
            direct = merged(direct);
            first = stage.state.map_or(first, |state| first.min(streams[state.0].through_state));
            let window = stage
                .writes
                .iter()
                .find_map(|it| windows.get(&it.stream))
                .filter(|_| stage.on_loop.is_none());
            if let Some(&window) = window {
                direct.iter_mut().for_each(|it| it.end = it.end.div_ceil(window).saturating_mul(window));
            } else if stage.state.is_some() || stage.on_loop.is_some() {
                first = direct.drain(..).fold(first, |first, firings| first.min(firings.start));
            }
            for write in &stage.writes {
                let (reach, token) = (&mut streams[write.stream.0], |it: u64| it.saturating_mul(write.push));
                reach.direct.extend(direct.iter().map(|firings| token(firings.start)..token(firings.end)));
                has_lowered |= stage.on_loop.is_some() && token(first) < reach.through_state;
                reach.through_state = reach.through_state.min(token(first));
            }
        }
        if !has_lowered {
            return streams;
        }
    }
}

fn firings_that_see(read: &Read, tokens: &Range<u64>) -> Range<u64> {
    let (first, end) = (read.firings_given(tokens.start), tokens.end.saturating_add(read.delay));
    let is_beyond = |firing| read.first_item(firing) >= end;
    let bits = (0..u64::BITS - 1).rev().map(|bit| 1 << bit);
    // The last firing that begins before their end, by halving. No firing that sees them lies further on than this.
    let most = end.saturating_mul(read.firings_per_pop());
    let last =
        bits.fold(0, |last, bit| if last + bit > most || is_beyond(last + bit) { last } else { last + bit });
    first..if is_beyond(0) { 0 } else { last + 1 }
}

/// In order and apart, with none that is empty.
fn merged(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        last.end = if touches { last.end.max(next.end) } else { last.end };
        touches
    });
    ranges
}

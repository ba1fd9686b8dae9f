//! Proves that no tasks of a plan can wait on each other in a cycle.
//!
//! A task waits only for tasks that start before it ends, so a cycle of tasks needs a cycle of pieces. That
//! is allowed only where a loop's initial tokens leave a whole span of slack, so that the reader's unit
//! needs nothing later than the writer's unit before it.

use std::collections::{BTreeMap, BTreeSet};

use retune_graph::{Graph, Numbered, Rate, Read, StageId, Stride, Writer, components};

use crate::check::{title, writer};
use crate::{Compiled, Plan, PlanError};

/// With this many units on their way for each piece of a loop, one is computed while the others travel or queue.
pub(crate) const MAX_LAPS_FOR_A_PIECE: u64 = 3;

/// Orders the pieces so that each comes after those whose tasks of the same positions it waits for.
pub(crate) fn order(
    graph: &Graph,
    plan: &Plan,
    piece_of: &Numbered<Option<usize>>,
) -> Result<Vec<usize>, PlanError> {
    let (count, mut slack) = (plan.pieces.len(), Slack::new(graph));
    let (mut reads_from, mut waits_for) = (vec![Vec::new(); count], vec![Vec::new(); count]);
    for (index, stage) in graph.stages.iter().enumerate() {
        let Some(piece) = piece_of[index] else { continue };
        for read in &stage.reads {
            let Some(source) = writer(graph, read.stream) else { continue };
            let Some(theirs) = piece_of[source.0].filter(|&theirs| theirs != piece) else { continue };
            reads_from[piece].push(theirs);
            let same_loop = stage.on_loop.is_some() && stage.on_loop == graph[source].on_loop;
            if !(same_loop && slack.allows(StageId(index), read, plan.pieces[piece].span)) {
                waits_for[piece].push(theirs);
            }
        }
    }
    let name = |piece: usize| title(graph, &plan.pieces[piece].stages);

    let order = topological_order(&waits_for).map_err(|culprit| {
        PlanError(format!(
            "piece `{}` would wait for its own results, by way of other pieces: fuse the stages between, \
             or, on a loop, choose a span shorter than its delay",
            name(culprit)
        ))
    })?;

    let mut cycles = vec![0; count];
    for component in components(&reads_from) {
        component.iter().for_each(|&piece| cycles[piece] = component[0]);
    }
    for (piece, sources) in reads_from.iter().enumerate() {
        let unlike = |&&source: &&usize| plan.pieces[source].span != plan.pieces[piece].span;
        if let Some(&source) = sources.iter().filter(unlike).find(|&&source| cycles[source] == cycles[piece])
        {
            return Err(PlanError(format!(
                "pieces `{}` and `{}` feed each other, so give them the same span",
                name(source),
                name(piece)
            )));
        }
    }
    Ok(order)
}

/// Kahn's algorithm, taking the lowest piece that is ready. Fails with the lowest piece that is on a cycle.
fn topological_order(waits_for: &[Vec<usize>]) -> Result<Vec<usize>, usize> {
    let mut waiters = vec![Vec::new(); waits_for.len()];
    for (piece, sources) in waits_for.iter().enumerate() {
        sources.iter().for_each(|&source| waiters[source].push(piece));
    }
    let mut unmet: Vec<usize> = waits_for.iter().map(Vec::len).collect();
    let mut ready: BTreeSet<usize> = (0..unmet.len()).filter(|&piece| unmet[piece] == 0).collect();
    let mut order = Vec::with_capacity(unmet.len());
    while let Some(next) = ready.pop_first() {
        order.push(next);
        for &waiter in &waiters[next] {
            unmet[waiter] -= 1;
            ready.extend((unmet[waiter] == 0).then_some(waiter));
        }
    }
    if order.len() == unmet.len() {
        return Ok(order);
    }
    let cycles = components(waits_for).into_iter().filter(|component| component.len() > 1);
    Err(cycles.map(|cycle| cycle[0]).min().expect("only a cycle leaves pieces waiting"))
}

/// The pieces that the loops through `piece` are cut across, and how many units can be on their way round them.
pub(crate) fn laps(plan: &Compiled, piece: usize) -> (Vec<usize>, u64) {
    let (graph, pieces) = (&*plan.graph, &plan.plan.pieces);
    let loops: BTreeSet<StageId> = pieces[piece].stages.iter().filter_map(|&it| graph[it].on_loop).collect();
    let members = loops.iter().flat_map(|&first| {
        (first.0..graph.stages.len()).map(StageId).take_while(move |&it| graph[it].on_loop == Some(first))
    });
    let piece_of = |stage: StageId| plan.piece_of(graph[stage].writes.first()?.stream);
    let round: BTreeSet<usize> = members.clone().filter_map(piece_of).chain([piece]).collect();
    let (mut fewest, mut slack) = (MAX_LAPS_FOR_A_PIECE * round.len() as u64, Slack::new(graph));
    for (stage, own) in members.filter_map(|stage| Some((stage, piece_of(stage)?))) {
        let crosses = |read: &&Read| {
            plan.piece_of(read.stream).is_some_and(|from| from != own && round.contains(&from))
        };
        for read in graph[stage].reads.iter().filter(crosses) {
            let allowed = (1..=fewest)
                .take_while(|laps| slack.allows(stage, read, pieces[own].span.saturating_mul(*laps)));
            fewest = allowed.last().unwrap_or(fewest);
        }
    }
    (round.into_iter().collect(), fewest)
}

pub(crate) fn ratio(rate: Rate) -> f64 {
    rate.count as f64 / rate.per as f64
}

/// Judges the slack on the reads of a graph, and keeps the [`offsets`] for each span that it is asked about.
struct Slack<'a> {
    graph: &'a Graph,
    offsets: BTreeMap<u64, (Numbered<f64>, Numbered<f64>)>,
}

impl<'a> Slack<'a> {
    fn new(graph: &'a Graph) -> Self {
        Slack { graph, offsets: BTreeMap::new() }
    }

    /// Whether, for every position p from `span` on, the firings of `reader` before p see on `read` only
    /// tokens that lie before p - `span`.
    fn allows(&mut self, reader: StageId, read: &Read, span: u64) -> bool {
        let graph = self.graph;
        // The bounds below count from position zero, so they prove nothing about a guest that starts later.
        if graph[reader].life.from.0 > 0 {
            return false;
        }
        let (least, most) = self.offsets.entry(span).or_insert_with(|| offsets(graph, span));
        let (pop, peek, delay) = (read.pop as f64, read.peek as f64, read.delay as f64);
        let needed = (most[reader.0] - 1.0) * pop + peek - delay;
        // Nothing at all lies before position zero, so a head start cannot be counted on.
        let written =
            token_offset(graph, read, least, -1.0).min(0.0) - ratio(graph[read.stream].rate) * span as f64;
        // Both bound whole numbers, so half a token absorbs rounding and admits nothing.
        needed <= written + 0.5
    }
}

/// Bounds on each stage's firings before position p, less p times its rate. The upper holds from `span` on.
///
/// Going round a live loop never lowers a count, so only paths that visit no stage twice decide it. One
/// round, and one more for each read of a later stage, finds them all.
fn offsets(graph: &Graph, span: u64) -> (Numbered<f64>, Numbered<f64>) {
    let mut least = graph.stages.filled(f64::INFINITY);
    let mut most = least.clone();
    let reads = graph
        .stages
        .iter()
        .enumerate()
        .flat_map(|(index, stage)| stage.reads.iter().map(move |r| (index, r)));
    let backward =
        reads.filter(|(index, read)| writer(graph, read.stream).is_some_and(|source| source.0 > *index));
    for _ in 0..=backward.count() {
        let before = (least.clone(), most.clone());
        for (index, stage) in graph.stages.iter().enumerate() {
            for read in &stage.reads {
                let (pop, delay) = (read.pop as f64 / read.firings_per_pop() as f64, read.delay as f64);
                // An even stride with these peeks would fire no later, and no earlier.
                let (min_peek, max_peek) = match read.stride {
                    Stride::Even => (read.peek as f64, read.peek as f64),
                    Stride::After(first) => (read.peek as f64, first as f64 + read.peek as f64),
                    Stride::Last => (pop, pop),
                    // Such parts may lie anywhere in their window.
                    Stride::Parts(parts) if parts.skips() => (-(read.pop as f64), read.pop as f64 + 1.0),
                    Stride::Parts(_) => (0.0, 3.0 * pop + 1.0),
                };
                let low = (token_offset(graph, read, &least, -1.0) + delay - max_peek + 1.0) / pop;
                let high = (token_offset(graph, read, &most, 0.0) + delay - min_peek) / pop + 1.0;
                least[index] = least[index].min(low);
                // A count is never negative, however long the wait for the first firing.
                most[index] = most[index].min(high.max(-ratio(stage.rate) * span as f64));
            }
        }
        if (&least, &most) == (&before.0, &before.1) {
            break;
        }
    }
    (least, most)
}

/// The same bound for the tokens of a stream. An input is rounded down, by `rounding` times its worst.
fn token_offset(graph: &Graph, read: &Read, firings: &Numbered<f64>, rounding: f64) -> f64 {
    let stream = &graph[read.stream];
    match stream.writer {
        Writer::Input(_) => rounding * (1.0 - 1.0 / stream.rate.per as f64),
        Writer::Stage(stage) | Writer::State(stage) => {
            firings[stage.0] * ratio(stream.rate) / ratio(graph[stage].rate)
        }
    }
}

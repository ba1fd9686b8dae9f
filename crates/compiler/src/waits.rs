//! Proves that no tasks of a plan can wait on each other in a cycle.
//!
//! A task waits only for tasks that start before it ends, so a cycle of tasks needs a cycle of pieces. That
//! is allowed only where a loop's initial tokens leave a whole span of slack, so that the reader's unit
//! needs nothing later than the writer's unit before it.

use retune_graph::{Graph, Rate, Read, StageId, Stride, Writer};

use crate::check::{title, writer};
use crate::{Compiled, Plan, PlanError};

/// Orders the pieces so that each comes after those whose tasks of the same positions it waits for.
pub(crate) fn order(graph: &Graph, plan: &Plan, piece_of: &[usize]) -> Result<Vec<usize>, PlanError> {
    let count = plan.pieces.len();
    let (mut reads_from, mut waits_for) = (vec![Vec::new(); count], vec![Vec::new(); count]);
    for (index, stage) in graph.stages.iter().enumerate() {
        let piece = piece_of[index];
        for read in &stage.reads {
            let Some(source) = writer(graph, read.stream).filter(|source| piece_of[source.0] != piece) else {
                continue;
            };
            reads_from[piece].push(piece_of[source.0]);
            let same_loop = stage.on_loop.is_some() && stage.on_loop == graph[source].on_loop;
            if !(same_loop && has_slack(graph, StageId(index), read, plan.pieces[piece].span)) {
                waits_for[piece].push(piece_of[source.0]);
            }
        }
    }
    let name = |piece: usize| title(graph, &plan.pieces[piece].stages);

    let mut order = Vec::with_capacity(count);
    let mut placed = vec![false; count];
    while let Some(unplaced) = placed.iter().position(|&placed| !placed) {
        let ready = |piece: &usize| !placed[*piece] && waits_for[*piece].iter().all(|&other| placed[other]);
        let Some(next) = (0..count).find(ready) else {
            let culprit = (0..count).find(|&piece| reaches(&waits_for, piece, piece)).unwrap_or(unplaced);
            return Err(PlanError(format!(
                "piece `{}` would wait for its own results, by way of other pieces: fuse the stages between, \
                 or, on a loop, choose a span shorter than its delay",
                name(culprit)
            )));
        };
        placed[next] = true;
        order.push(next);
    }

    for (piece, sources) in reads_from.iter().enumerate() {
        let unlike = |&&source: &&usize| plan.pieces[source].span != plan.pieces[piece].span;
        if let Some(&source) =
            sources.iter().filter(unlike).find(|&&source| reaches(&reads_from, source, piece))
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

/// The pieces that the loop through `piece` is cut across, and how many units can be on their way round it.
pub(crate) fn laps(plan: &Compiled, piece: usize) -> (Vec<usize>, u64) {
    let (graph, pieces) = (&*plan.graph, &plan.plan.pieces);
    let ours = |stage: &StageId| {
        graph[*stage].on_loop.is_some()
            && pieces[piece].stages.iter().any(|&own| graph[own].on_loop == graph[*stage].on_loop)
    };
    let round: Vec<_> =
        (0..pieces.len()).filter(|&other| other == piece || pieces[other].stages.iter().any(ours)).collect();
    let mut fewest = round.len() as u64;
    for &other in &round {
        for &stage in pieces[other].stages.iter().filter(|stage| ours(stage)) {
            let crosses = |read: &&Read| {
                plan.piece_of(read.stream).is_some_and(|from| from != other && round.contains(&from))
            };
            for read in graph[stage].reads.iter().filter(crosses) {
                let allowed = (1..=fewest).take_while(|laps| {
                    has_slack(graph, stage, read, pieces[other].span.saturating_mul(*laps))
                });
                fewest = allowed.last().unwrap_or(fewest);
            }
        }
    }
    (round, fewest)
}

/// Whether one step or more along `edges` leads from `from` to `to`.
pub(crate) fn reaches(edges: &[Vec<usize>], from: usize, to: usize) -> bool {
    let mut seen = vec![false; edges.len()];
    let mut stack = vec![from];
    while let Some(at) = stack.pop() {
        stack.extend(edges[at].iter().filter(|&&next| !std::mem::replace(&mut seen[next], true)));
    }
    seen[to]
}

pub(crate) fn ratio(rate: Rate) -> f64 {
    rate.count as f64 / rate.per as f64
}

/// Whether, for every position p from `span` on, the firings of `reader` before p see on `read` only
/// tokens that lie before p - `span`.
fn has_slack(graph: &Graph, reader: StageId, read: &Read, span: u64) -> bool {
    let (least, most) = offsets(graph, span);
    let (pop, peek, delay) = (read.pop as f64, read.peek as f64, read.delay as f64);
    let needed = (most[reader.0] - 1.0) * pop + peek - delay;
    // Nothing at all lies before position zero, so a head start cannot be counted on.
    let written =
        token_offset(graph, read, &least, -1.0).min(0.0) - ratio(graph[read.stream].rate) * span as f64;
    // Both bound whole numbers, so half a token absorbs rounding and admits nothing.
    needed <= written + 0.5
}

/// Bounds on each stage's firings before position p, less p times its rate. The upper holds from `span` on.
///
/// Going round a live loop never lowers a count, so only paths that visit no stage twice decide it. One
/// round, and one more for each read of a later stage, finds them all.
fn offsets(graph: &Graph, span: u64) -> (Vec<f64>, Vec<f64>) {
    let mut least = vec![f64::INFINITY; graph.stages.len()];
    let mut most = least.clone();
    let reads = graph
        .stages
        .iter()
        .enumerate()
        .flat_map(|(index, stage)| stage.reads.iter().map(move |r| (index, r)));
    let backward =
        reads.filter(|(index, read)| writer(graph, read.stream).is_some_and(|source| source.0 > *index));
    for _ in 0..=backward.count() {
        for (index, stage) in graph.stages.iter().enumerate() {
            for read in &stage.reads {
                let (pop, delay) = (read.pop as f64 / read.firings_per_pop() as f64, read.delay as f64);
                // An even stride with these peeks would fire no later, and no earlier.
                let (min_peek, max_peek) = match read.stride {
                    Stride::Even => (read.peek as f64, read.peek as f64),
                    Stride::Last => (pop, pop),
                    Stride::Parts(_) => (0.0, 3.0 * pop + 1.0),
                };
                let low = (token_offset(graph, read, &least, -1.0) + delay - max_peek + 1.0) / pop;
                let high = (token_offset(graph, read, &most, 0.0) + delay - min_peek) / pop + 1.0;
                least[index] = least[index].min(low);
                // A count is never negative, however long the wait for the first firing.
                most[index] = most[index].min(high.max(-ratio(stage.rate) * span as f64));
            }
        }
    }
    (least, most)
}

/// The same bound for the tokens of a stream. An input is rounded down, by `rounding` times its worst.
fn token_offset(graph: &Graph, read: &Read, firings: &[f64], rounding: f64) -> f64 {
    let stream = &graph[read.stream];
    match stream.writer {
        Writer::Input(_) => rounding * (1.0 - 1.0 / stream.rate.per as f64),
        Writer::Stage(stage) | Writer::State(stage) => {
            firings[stage.0] * ratio(stream.rate) / ratio(graph[stage].rate)
        }
    }
}

//! Chooses how many positions a block of input spans.

use super::{Builder, order};
use crate::{Diagnostic, Fold, Graph, Position, Stage};

/// Enough input to make the cost of a message and of a sync small beside that of its bytes.
const WANTED_BYTES: u128 = 2 << 20;
/// A longer frame would hold back the results of a slow stream of small tokens.
const WANTED_POSITIONS: u64 = 1 << 16;
/// The input in one part of a fold that is too long for a frame. It takes one core a fraction of a second.
const PART_BYTES: u128 = 64 << 20;
/// A frame is held in memory several times over, while it is sent, stored and read.
const MOST_BYTES: u128 = 256 << 20;
const MOST_CHOSEN_BYTES: u128 = 1 << 30;

fn bytes(graph: &Graph, frame: u64) -> u128 {
    let inputs = graph.inputs.iter().enumerate().map(|(index, input)| {
        u128::from(graph.input_before(index, Position(frame))) * graph[input.stream].shape.bytes() as u128
    });
    inputs.sum()
}

/// Whether one unit of work should not span this many positions, if that can be helped.
pub(super) fn is_oversized(graph: &Graph, positions: u64) -> bool {
    bytes(graph, positions) > PART_BYTES * 3 / 2
}

/// The positions that a frame should span for the sake of one stage: as a rule, one firing.
/// A stage is *shared* if every output depends on it. Otherwise a long frame would hold the other outputs back.
fn wanted_by(graph: &Graph, stage: &Stage, fold: Option<&dyn Fold>, is_shared: bool) -> u64 {
    let period = stage.rate.per.div_ceil(stage.rate.count);
    let is_brief = bytes(graph, period) <= WANTED_BYTES && period <= WANTED_POSITIONS;
    if is_brief || (is_shared && !is_oversized(graph, period)) {
        return period;
    }
    match fold.filter(|_| stage.on_loop.is_none()) {
        Some(fold) => {
            let pop = u128::from(stage.reads[0].pop);
            let fitting = if is_shared { pop * PART_BYTES / bytes(graph, period) } else { 0 };
            let part = fitting.checked_ilog2().map_or(1, |bits| 1 << bits).max(u128::from(fold.min_part()));
            if pop <= part * 3 / 2 { period } else { (u128::from(period) * part).div_ceil(pop) as u64 }
        }
        // Its tokens can be gathered from many frames.
        None if stage.reads.iter().all(|read| graph.is_thin(read.stream)) => 1,
        None => period,
    }
}

/// For each stage, whether every output depends on it.
fn shared(graph: &Graph) -> Vec<bool> {
    let above = order::ancestry(graph, |_| true);
    let exits = || graph.outputs.iter().filter_map(|output| graph.writer(output.stream));
    (0..graph.stages.len()).map(|stage| exits().all(|exit| above.feeds(stage, exit.0))).collect()
}

pub(super) fn choose(graph: &Graph, builder: &Builder) -> Result<u64, Diagnostic> {
    if let Some((frame, span)) = &builder.frame {
        if *frame == 0 || bytes(graph, *frame) > MOST_CHOSEN_BYTES {
            return Err(Diagnostic::new(
                "a frame must span a position or more, and hold at most 1 GiB of input",
            )
            .at(span.clone(), format!("this holds {} bytes", bytes(graph, *frame)))
            .help("change `frame`, or leave it out"));
        }
        return Ok(*frame);
    }
    // A whole number of the slowest stage's firings, so that each frame gives the same work.
    let stages = graph.stages.iter().zip(&builder.stages).zip(shared(graph));
    let wanted = stages.map(|((stage, declared), is_shared)| {
        wanted_by(graph, stage, declared.definition.fold.as_deref(), is_shared)
    });
    let mut frame = wanted.max().unwrap_or(1);
    while bytes(graph, frame) < WANTED_BYTES && frame <= WANTED_POSITIONS / 2 {
        frame *= 2;
    }
    while bytes(graph, frame) > MOST_BYTES && frame > 1 {
        frame = frame.div_ceil(2);
    }
    Ok(frame)
}

//! Chooses how many positions a block of input spans.

use super::Builder;
use crate::{Diagnostic, Graph, Position};

/// Enough input to make the cost of a message and of a sync small beside that of its bytes.
const WANTED_BYTES: u128 = 2 << 20;
/// A longer frame would hold back the results of a slow stream of small tokens.
const WANTED_POSITIONS: u64 = 1 << 16;
/// A frame is held in memory several times over, while it is sent, stored and read.
const MOST_BYTES: u128 = 256 << 20;
const MOST_CHOSEN_BYTES: u128 = 1 << 30;

fn bytes(graph: &Graph, frame: u64) -> u128 {
    let inputs = graph.inputs.iter().enumerate().map(|(index, input)| {
        u128::from(graph.input_before(index, Position(frame))) * graph[input.stream].shape.bytes() as u128
    });
    inputs.sum()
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
    let mut frame =
        graph.stages.iter().map(|stage| stage.rate.per.div_ceil(stage.rate.count)).max().unwrap_or(1);
    while bytes(graph, frame) < WANTED_BYTES && frame <= WANTED_POSITIONS / 2 {
        frame *= 2;
    }
    while bytes(graph, frame) > MOST_BYTES && frame > 1 {
        frame = frame.div_ceil(2);
    }
    Ok(frame)
}

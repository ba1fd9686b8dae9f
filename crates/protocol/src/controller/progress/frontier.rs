//! How far the stream can have got. What a client says of its position counts only up to there.
//!
//! A consumer may ask to start in the far future, and any client may lie. If the controller chose a cut or a
//! placement by such a position, the stream would not reach it, and the switch or drain would never take effect.

use std::time::Duration;

use retune_graph::{Graph, Numbered, Position};

use super::flow::Gauge;
use crate::machine::ms;
use crate::wire::report::ConsumerReport;

/// A client's report may be newer than those that tell of the input. The frontier allows for this long at the
/// present rate, and for some frames more, since the rate is unknown when a burst begins.
const REPORT_LAG: Duration = ms(1000);
const SLACK_FRAMES: u64 = 16;

#[derive(Clone, Default)]
pub(in crate::controller) struct Frontier {
    position: Position,
    /// For each output that has begun by `position`, the tokens before that, and the position of the token after those.
    outputs: Numbered<Option<(u64, Position)>>,
}

impl Frontier {
    /// `stored` is the end of the newest input that is known to be on a node.
    pub fn new(graph: &Graph, stored: Position, ingress: &Gauge) -> Frontier {
        let position = Position(stored.0 + ingress.over(REPORT_LAG) + SLACK_FRAMES * graph.frame);
        let front = graph.front(position, &graph.open_ends());
        let outputs = graph.outputs.map(|_, output| {
            // A reader that has had the last token of a removed output is no longer anywhere in the stream.
            let tokens = graph.written(&front, output.stream).min(output.life.max_count().checked_sub(1)?);
            let next = graph.position_of(output.stream, graph.written(&front, output.stream));
            (output.life.has_begun(position) && !output.life.is_retired()).then_some((tokens, next))
        });
        Frontier { position, outputs }
    }

    pub fn position(&self) -> Position {
        self.position
    }

    /// Whether the first `tokens` tokens of an output can have been computed by now.
    pub fn covers(&self, output: usize, tokens: u64) -> bool {
        self.outputs.get(output).copied().flatten().is_some_and(|(most, _)| tokens <= most)
    }

    /// Whether the consumer can be where it says it is.
    pub fn admits(&self, consumer: &ConsumerReport) -> bool {
        self.covers(consumer.output, consumer.delivered)
            && self.outputs[consumer.output].is_some_and(|(_, next)| consumer.answered <= next)
    }
}

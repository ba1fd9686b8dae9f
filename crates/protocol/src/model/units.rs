//! The units in which readers ask for output.

use retune_compiler::Plan;
use retune_graph::{Graph, Position, StreamId};

/// The end of the plan's shortest unit that has `token` in it. Whole units are asked for, as each request costs a
/// node the same however little it names.
pub(crate) fn unit_end(graph: &Graph, plan: &Plan, stream: StreamId, token: u64) -> u64 {
    let span = plan.pieces.iter().map(|piece| piece.span).min().expect("a plan has pieces");
    let end = Position((graph.position_of(stream, token).0 / span + 1) * span);
    graph.written(&graph.front(end, &graph.open_ends()), stream)
}

//! Rewrites the stages whose firings reach over many frames, so that no unit of work is long and input can be freed.
//!
//! A stage that is a [`crate::Fold`] becomes up to three. For `detect` with a long integration:
//!
//! ```text
//! beamform -> detect:partial -> detect:total -> detect
//!             sums one frame    adds those up   passes on each finished total
//!             stateless         has state
//! ```
//!
//! Any other stage needs all its tokens at once. It gets a `:held` stage before it, which only copies them. That makes
//! them part of the carry, so snapshots keep them in place of the much larger input that they came from.

use super::{Builder, Declared, Edge, frame};
use crate::{Definition, Fault, Firing, Fold, Graph, Op, Parts, Read, ReadPort, Shape, Stage, Stride, Terms};

/// A firing that reaches over more frames than this would hold the floor back for longer than snapshots do.
const MAX_FRAMES: u64 = 16;

/// `graph` is what `builder` declares, in the same order. Returns `None` if no stage is long.
pub(super) fn lower(builder: &Builder, graph: &Graph) -> Option<Builder> {
    let mut stages = Vec::new();
    for (declared, stage) in builder.stages.iter().zip(&graph.stages) {
        match (&declared.definition.fold, parts(graph, stage)) {
            // Stages that were added to a loop would use up its slack.
            _ if stage.on_loop.is_some() => stages.push(declared.clone()),
            (Some(fold), Some(parts)) => stages.extend(split(graph, stage, declared, &**fold, parts)),
            _ => stages.extend(hold(graph, stage, declared)),
        }
    }
    (stages.len() > builder.stages.len()).then(|| Builder { stages, ..builder.clone() })
}

fn is_long(graph: &Graph, read: &Read) -> bool {
    graph.positions_seen(read) > graph.frame.saturating_mul(MAX_FRAMES)
}

/// How to cut up the firings of a fold, if they are too long.
fn parts(graph: &Graph, stage: &Stage) -> Option<Parts> {
    let (read, rate) = (&stage.reads[0], graph[stage.reads[0].stream].rate);
    let in_frame = (u128::from(graph.frame) * u128::from(rate.count) / u128::from(rate.per)).max(1);
    let is_oversized = frame::is_oversized(graph, graph.positions_seen(read));
    (in_frame < read.pop.into() && (is_long(graph, read) || is_oversized))
        .then(|| Parts::new(read.pop, in_frame as u64))
}

fn split(graph: &Graph, stage: &Stage, whole: &Declared, fold: &dyn Fold, parts: Parts) -> Vec<Declared> {
    let parts = parts.skipping(fold.skipped());
    let (mut stages, mut edge) = (Vec::new(), whole.edges[0].clone());
    let mut port = ReadPort { pop: parts.window(), peek: parts.max_len(), stride: Stride::Parts(parts) };
    let mut add = |role: &str, definition: Definition, port: ReadPort| {
        let stage = helper(whole, role, Definition { reads: vec![port], ..definition }, &mut edge);
        stages.push(stage);
    };
    let part_bytes = graph[stage.reads[0].stream].shape.bytes().saturating_mul(parts.max_len() as usize);
    let mut terms = Terms::Tokens;
    if let Some(partial) = fold.partial(parts).filter(|it| it.writes[0].signal.shape.bytes() < part_bytes) {
        add("partial", partial, port);
        (port, terms) = (ReadPort { pop: 1, peek: 1, stride: Stride::Even }, Terms::Partial);
    }
    add("total", fold.total(parts, terms), port);
    let definition = Definition {
        reads: vec![ReadPort { pop: parts.count(), peek: 1, stride: Stride::Last }],
        writes: whole.definition.writes.clone(),
        // Computing a result again would need the total as it was then, which is no smaller.
        is_held: true,
        ..copy(&graph[stage.writes[0].stream].shape)
    };
    stages.push(Declared { definition, edges: vec![edge], ..whole.clone() });
    stages
}

fn hold(graph: &Graph, stage: &Stage, whole: &Declared) -> Vec<Declared> {
    let (mut stages, mut reader) = (Vec::new(), whole.clone());
    for (port, (read, edge)) in stage.reads.iter().zip(&mut reader.edges).enumerate() {
        let can_hold = graph.writer(read.stream).is_some() && !graph.is_tied(read.stream, stage);
        if is_long(graph, read) && graph.is_thin(read.stream) && can_hold {
            let role = if stage.reads.len() == 1 { "held".into() } else { format!("held{port}") };
            let definition = Definition { is_held: true, ..copy(&graph[read.stream].shape) };
            let mut undelayed = Edge { delay: 0, ..edge.clone() };
            stages.push(helper(whole, &role, definition, &mut undelayed));
            edge.stream = undelayed.stream;
        }
    }
    stages.push(reader);
    stages
}

/// A stage that serves `whole`, and reads `edge`. Afterwards `edge` leads from the new stage.
fn helper(whole: &Declared, role: &str, definition: Definition, edge: &mut Edge) -> Declared {
    let (name, span) = (format!("{}:{role}", whole.name), whole.span.clone());
    let onward = Edge { span: edge.span.clone(), ..Edge::new(&name) };
    Declared { name, definition, edges: vec![std::mem::replace(edge, onward)], tables: vec![], span }
}

pub(crate) fn copy(shape: &Shape) -> Definition {
    let axes = shape.axes.iter().map(|axis| &axis.name);
    Definition::new(CopyToken { bytes: shape.bytes() })
        .read(1, 1)
        .write(1, shape.clone())
        .independent(axes)
        .keeping_frequencies()
}

#[derive(Debug)]
struct CopyToken {
    bytes: usize,
}

impl Op for CopyToken {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        firing.writes[0].bytes.copy_from_slice(firing.reads[0].bytes);
        Ok(())
    }

    fn seconds(&self) -> f64 {
        1e-8 + self.bytes as f64 * 0.15e-9
    }
}

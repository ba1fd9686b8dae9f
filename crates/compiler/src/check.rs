//! What makes a piece sound. Plans come from files and from the network, so nothing in one is trusted.

use retune_graph::{Axis, Graph, Numbered, Shape, StageId, StreamId, Writer};

use crate::{Crew, Piece, Plan, PlanError, SNAPSHOT_FRAMES, Team};

/// The axes along which these stages, fused, can be split.
pub fn independent_axes(graph: &Graph, stages: &[StageId]) -> Vec<Axis> {
    let axes_of = |id: &StageId| -> Vec<&Axis> {
        let stage = &graph[*id];
        let shape = stage.writes.first().map(|write| &graph[write.stream].shape);
        let axes = shape.into_iter().flat_map(|shape| &shape.axes);
        axes.filter(|axis| stage.independent.contains(&axis.name)).collect()
    };
    let shared = stages.iter().map(axes_of).reduce(|mut shared, axes| {
        shared.retain(|axis| axes.contains(axis));
        shared
    });
    shared.into_iter().flatten().cloned().collect()
}

/// The streams that `stages` write and that are outputs, or that other stages read.
pub(crate) fn exports(graph: &Graph, stages: &[StageId]) -> Vec<StreamId> {
    let written = stages.iter().flat_map(|&stage| &graph[stage].writes).map(|write| write.stream);
    written.filter(|&stream| is_output(graph, stream) || is_read_outside(graph, stream, stages)).collect()
}

/// Running totals of thin streams are cheap enough to keep twice. Their outputs are too rare to show in time that a
/// node has stopped, and a stand-in that began only then would have to catch up from a snapshot.
pub(crate) fn is_mirrored(graph: &Graph, stages: &[StageId]) -> bool {
    let reads = stages.iter().flat_map(|&stage| &graph[stage].reads).map(|read| read.stream);
    let mut imports = reads.filter(|&stream| writer(graph, stream).is_none_or(|it| !stages.contains(&it)));
    stages.iter().any(|&stage| graph.is_total(stage)) && imports.all(|stream| graph.is_thin(stream))
}

pub(crate) fn is_output(graph: &Graph, stream: StreamId) -> bool {
    graph.planned_outputs().any(|output| output.stream == stream)
}

/// Whether a stage that is not among `stages`, which are in order, reads `stream`.
fn is_read_outside(graph: &Graph, stream: StreamId, stages: &[StageId]) -> bool {
    graph[stream].readers.iter().any(|reader| stages.binary_search(reader).is_err())
}

pub(crate) fn writer(graph: &Graph, stream: StreamId) -> Option<StageId> {
    match graph[stream].writer {
        Writer::Input(_) => None,
        Writer::Stage(stage) | Writer::State(stage) => Some(stage),
    }
}

/// What messages call a piece.
pub(crate) fn title(graph: &Graph, stages: &[StageId]) -> String {
    const MAX_NAMED: usize = 12;
    match stages {
        [first, .., last] if stages.len() > MAX_NAMED => {
            format!("{} + {} more + {}", graph[*first].name, stages.len() - 2, graph[*last].name)
        }
        _ => stages.iter().map(|&stage| graph[stage].name.as_str()).collect::<Vec<_>>().join(" + "),
    }
}

/// Checks that every stage but the retired is in exactly one piece, and returns which.
pub(crate) fn partition(graph: &Graph, plan: &Plan) -> Result<Numbered<Option<usize>>, PlanError> {
    let mut pieces = graph.stages.filled(None);
    for (index, piece) in plan.pieces.iter().enumerate() {
        if piece.stages.is_empty() || !piece.stages.is_sorted() {
            return Err(PlanError(format!(
                "piece {index} must list one stage or more, in the program's order"
            )));
        }
        for &stage in &piece.stages {
            if graph.stages.get(stage.0).is_none_or(|stage| stage.life.is_retired()) {
                return Err(PlanError(format!(
                    "there is no stage {}: is the plan for another program?",
                    stage.0
                )));
            }
            if pieces[stage.0].replace(index).is_some() {
                return Err(PlanError(format!("stage `{}` is listed twice: keep one", graph[stage].name)));
            }
        }
    }
    match graph.planned_stages().find(|stage| pieces[stage.0].is_none()) {
        Some(stage) => Err(PlanError(format!("stage `{}` is in no piece: add it to one", graph[stage].name))),
        None => Ok(pieces),
    }
}

pub(crate) fn piece(graph: &Graph, piece: &Piece) -> Result<(), PlanError> {
    let fault = || {
        if piece.span == 0 || piece.tile == 0 {
            return Err("its span and tile must be at least 1".into());
        }
        if let Some(&stage) = piece.stages.iter().find(|&&stage| graph[stage].reads.is_empty()) {
            return Err(format!("`{}` is connected to nothing", graph[stage].name));
        }
        if piece.stages.iter().any(|&stage| graph[stage].is_sequential()) {
            sequential(graph, piece)?;
        }
        let Crew::Teams(teams) = &piece.crew else { return Ok(()) };
        if teams.iter().all(|team| team.share == 0) {
            return Err("it needs a team with a share above 0".into());
        }
        let axes = independent_axes(graph, &piece.stages);
        let whole = Shape { elem: retune_graph::Elem::U8, axes };
        teams.iter().try_for_each(|team| tiling(&whole, team))
    };
    fault().map_err(|what: String| PlanError(format!("piece `{}`: {what}", title(graph, &piece.stages))))
}

fn sequential(graph: &Graph, piece: &Piece) -> Result<(), String> {
    if piece.crew.teams().len() != 1 {
        return Err("it is sequential, so it cannot be dealt out by time: give it one team".into());
    }
    let between_snapshots = graph.frame.saturating_mul(SNAPSHOT_FRAMES);
    if !between_snapshots.is_multiple_of(piece.span) {
        return Err(format!(
            "it is sequential, so its span must divide {between_snapshots}, where snapshots fall"
        ));
    }
    match stranded(graph, &piece.stages) {
        None => Ok(()),
        Some(stage) => Err(format!(
            "it is sequential, so it could not run `{}` again for another piece that reads it: \
             move that stage out, or its readers in",
            graph[stage].name
        )),
    }
}

/// A stage without state that other pieces read. Snapshots hold none of its tokens, so it must be able to run
/// again below the floor, which it cannot if `stages` are a sequential piece.
fn stranded(graph: &Graph, stages: &[StageId]) -> Option<StageId> {
    let mut stateless = stages.iter().copied().filter(|&stage| !graph[stage].is_sequential());
    stateless
        .find(|&stage| graph[stage].writes.iter().any(|write| is_read_outside(graph, write.stream, stages)))
}

/// Checks that a team's slices cover `whole` exactly once.
fn tiling(whole: &Shape, team: &Team) -> Result<(), String> {
    let mut regions = Vec::with_capacity(team.shards.len());
    for shard in &team.shards {
        if shard.nodes.is_empty() {
            return Err("every shard needs a node".into());
        }
        for (name, range) in &shard.slice.0 {
            let Some(axis) = whole.axis(name) else {
                let names: Vec<_> = whole.axes.iter().map(|axis| axis.name.as_str()).collect();
                return Err(format!("it cannot be split along `{name}`, only along [{}]", names.join(", ")));
            };
            let len = whole.axes[axis].len;
            if range.is_empty() || range.end > len {
                return Err(format!("{range:?} of `{name}` must be a range within 0..{len}, and not empty"));
            }
        }
        regions.push(whole.region(&shard.slice));
    }
    let disjoint =
        || regions.iter().enumerate().all(|(i, a)| regions[..i].iter().all(|b| a.overlap(b).is_none()));
    let covered = regions.iter().fold(0usize, |sum, region| sum.saturating_add(region.elements()));
    if covered != whole.elements() || !disjoint() {
        return Err("the slices of each team must cover the piece's axes exactly once".into());
    }
    Ok(())
}

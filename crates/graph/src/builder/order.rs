//! Finds the loops, and an order in which writers come before their readers.

use fixedbitset::FixedBitSet;

use super::Builder;
use crate::ancestry::Ancestry;
use crate::{Diagnostic, Graph, Read, Span, StageId, Writer};

/// Which stages have a path to which, along the reads that `follow` accepts.
pub(super) fn ancestry(graph: &Graph, follow: impl Fn(&Read) -> bool) -> Ancestry {
    let writers = graph.stages.iter().map(|stage| {
        let reads = stage.reads.iter().filter(|read| follow(read));
        reads.filter_map(|read| graph.writer(read.stream)).map(|stage| stage.0).collect()
    });
    Ancestry::new(&writers.collect::<Vec<_>>())
}

/// Marks the loops, and lists the stages in order, keeping to the declared one where that will do.
pub(super) fn find(graph: &mut Graph, builder: &Builder) -> Result<Vec<usize>, Diagnostic> {
    let all = 0..graph.stages.len();
    let above = ancestry(graph, |_| true);
    check_use(graph, builder, |stage, other| above.feeds(stage, other))?;
    // Within a loop, a stage follows those without which it cannot fire at all.
    let blockers = ancestry(graph, |read| read.delay < read.peek);
    let mut ranks = vec![];
    for stage in all.clone() {
        let on_loop = above.cycle(stage).map(StageId);
        graph.stages[stage].on_loop = on_loop;
        let depth = above.of(stage).count_ones(..) + usize::from(on_loop.is_none());
        ranks.push((depth, on_loop, blockers.of(stage).count_ones(..), stage));
    }
    let (mut order, mut placed) = (vec![], FixedBitSet::with_capacity(all.len()));
    for stage in all {
        let mut due = above.of(stage).clone();
        due.insert(stage);
        due.difference_with(&placed);
        placed.union_with(&due);
        let mut due: Vec<usize> = due.ones().collect();
        due.sort_by_key(|&other| ranks[other]);
        order.extend(due);
    }
    Ok(order)
}

/// Every stage must lie on a path from an input to an output.
fn check_use(
    graph: &Graph,
    builder: &Builder,
    feeds: impl Fn(usize, usize) -> bool,
) -> Result<(), Diagnostic> {
    if graph.outputs.is_empty() {
        return Err(Diagnostic::new("the program has no output").help("name a stream under [outputs]"));
    }
    let reads = |stage: usize| graph.stages[stage].reads.iter().map(|read| graph[read.stream].writer);
    let all = 0..graph.stages.len();
    let entries: Vec<usize> =
        all.clone().filter(|&s| reads(s).any(|w| matches!(w, Writer::Input(_)))).collect();
    let exits: Vec<StageId> = graph.outputs.iter().filter_map(|output| graph.writer(output.stream)).collect();
    for (stage, declared) in builder.stages.iter().enumerate().rev() {
        if !entries.iter().any(|&entry| feeds(entry, stage)) {
            return Err(unreached(&declared.name, &declared.span));
        }
        if !exits.iter().any(|exit| feeds(stage, exit.0)) {
            return Err(Diagnostic::new(format!("no output depends on `{}`", declared.name))
                .at(declared.span.clone(), "")
                .help("read it in another stage, name it under [outputs], or remove it"));
        }
    }
    for (input, (name, _, span)) in builder.inputs.iter().enumerate() {
        if !all.clone().flat_map(reads).any(|writer| writer == Writer::Input(input)) {
            return Err(Diagnostic::new(format!("no stage reads the input `{name}`"))
                .at(span.clone(), "")
                .help(format!("write `from = \"{name}\"` in a stage, or remove it")));
        }
    }
    Ok(())
}

pub(crate) fn unreached(stage: &str, span: &Span) -> Diagnostic {
    Diagnostic::new(format!("no input reaches `{stage}`"))
        .at(span.clone(), "")
        .help("input is what drives a loop, so let one of its stages read from outside it")
}

/// Renumbers the stages.
pub(super) fn apply(mut graph: Graph, order: &[usize]) -> Graph {
    let mut renumbered = vec![StageId(0); order.len()];
    order.iter().enumerate().for_each(|(new, &old)| renumbered[old] = StageId(new));
    for stream in &mut graph.streams {
        if let Writer::Stage(stage) | Writer::State(stage) = &mut stream.writer {
            *stage = renumbered[stage.0];
        }
        stream.readers.iter_mut().for_each(|reader| *reader = renumbered[reader.0]);
        stream.readers.sort_unstable();
    }
    let mut stages: crate::Numbered<_> = order.iter().map(|&old| graph.stages[old].clone()).collect();
    let mut first = 0;
    for (new, &old) in order.iter().enumerate() {
        if graph.stages[old].on_loop != graph.stages[order[first]].on_loop {
            first = new;
        }
        stages[new].on_loop = graph.stages[old].on_loop.map(|_| StageId(first));
    }
    Graph { stages, ..graph }
}

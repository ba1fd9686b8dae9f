//! Solves the balance equations: every stream is read exactly as fast as it is written.

use std::collections::BTreeSet;

use num_integer::Integer;

use super::{Builder, ONE};
use crate::{Diagnostic, Graph, Rate, StreamId, Writer};

/// Beyond these, counts would overflow 64 bits within the life of a run.
const MOST_FOR_A_POSITION: u128 = 1 << 24;
const MOST_POSITIONS_FOR_ONE: u128 = 1 << 48;

fn scaled(rate: Rate, times: u64, over: u64) -> Option<Rate> {
    let count = u128::from(rate.count) * u128::from(times);
    let per = u128::from(rate.per) * u128::from(over);
    let common = count.gcd(&per);
    let rate = Rate { count: (count / common).try_into().ok()?, per: (per / common).try_into().ok()? };
    (count / per <= MOST_FOR_A_POSITION && per / count <= MOST_POSITIONS_FOR_ONE).then_some(rate)
}

pub(super) fn solve(graph: &mut Graph, builder: &Builder) -> Result<(), Diagnostic> {
    let mut streams: Vec<Option<Rate>> = vec![None; graph.streams.len()];
    for (&input, &per) in &builder.every {
        if input == 0 && per != 1 {
            return Err(Diagnostic::new(
                "positions count the tokens of the first input, so it has no `every`",
            )
            .at(builder.inputs[0].2.clone(), "")
            .help("list a faster input first"));
        }
        streams[graph.inputs[0].stream.0] = Some(ONE);
        streams[graph.inputs[input].stream.0] = Some(Rate { count: 1, per });
    }
    let mut open: BTreeSet<usize> = (0..graph.stages.len()).collect();
    while !open.is_empty() {
        let Some((index, known)) = next(graph, &open, &streams) else {
            // Parts of a program that share no stream have no rate in common. Their first inputs keep step.
            let input = graph.inputs.iter().find(|input| streams[input.stream.0].is_none());
            streams[input.expect("every stage lies downstream of an input").stream.0] = Some(ONE);
            continue;
        };
        open.remove(&index);
        let (stage, declared) = (&graph.stages[index], &builder.stages[index]);
        let extreme = || {
            Diagnostic::new(format!("the rate of `{}` is too far from that of the first input", stage.name))
                .at(declared.span.clone(), "")
                .help("resample by smaller factors, or carry more in each token")
        };
        let ports: Vec<(StreamId, Rate)> = ports(graph, index).collect();
        let (stream, tokens) = ports[known];
        let rate =
            streams[stream.0].and_then(|rate| scaled(rate, tokens.per, tokens.count)).ok_or_else(extreme)?;
        for (port, &(stream, tokens)) in ports.iter().enumerate() {
            let needed = scaled(rate, tokens.count, tokens.per).ok_or_else(extreme)?;
            let given = *streams[stream.0].get_or_insert(needed);
            if given != needed {
                return Err(inconsistent(graph, builder, index, (known, port), (needed, given)));
            }
        }
        graph.stages[index].rate = rate;
    }
    for (stream, rate) in graph.streams.iter_mut().zip(streams) {
        stream.rate = match stream.writer {
            Writer::State(stage) => graph.stages[stage.0].rate,
            _ => rate.expect("every stream meets a stage"),
        };
    }
    Ok(())
}

/// A stage's reads and then its writes, with the tokens that a firing moves on each, on average.
fn ports(graph: &Graph, stage: usize) -> impl Iterator<Item = (StreamId, Rate)> {
    let stage = &graph.stages[stage];
    let reads =
        stage.reads.iter().map(|read| (read.stream, Rate { count: read.pop, per: read.firings_per_pop() }));
    reads.chain(stage.writes.iter().map(|write| (write.stream, Rate { count: write.push, per: 1 })))
}

/// A stage with a port whose rate is known. Going downstream first lays the blame where branches meet.
fn next(graph: &Graph, open: &BTreeSet<usize>, streams: &[Option<Rate>]) -> Option<(usize, usize)> {
    let known = |stream: StreamId| streams[stream.0].is_some();
    let ready = open.iter().find(|&&stage| graph.stages[stage].reads.iter().all(|read| known(read.stream)));
    let mut stages = ready.into_iter().chain(open);
    stages.find_map(|&stage| Some((stage, ports(graph, stage).position(|(stream, _)| known(stream))?)))
}

fn inconsistent(
    graph: &Graph,
    builder: &Builder,
    stage: usize,
    (known, port): (usize, usize),
    (needed, given): (Rate, Rate),
) -> Diagnostic {
    let declared = &builder.stages[stage];
    let span = |port: usize| declared.edges.get(port).map_or(&declared.span, |edge| &edge.span).clone();
    let name = |port: usize| &graph[ports(graph, stage).nth(port).expect("a port").0].name;
    let (has, wanted) = if port < declared.edges.len() { (given, needed) } else { (needed, given) };
    let up = u128::from(wanted.count) * u128::from(has.per);
    let down = u128::from(wanted.per) * u128::from(has.count);
    let (up, down) = (up / up.gcd(&down), down / up.gcd(&down));
    let cure = match (up, down) {
        (1, _) => format!("a `decimate` stage with `by = {down}`"),
        (_, 1) => format!("a `repeat` stage with `times = {up}`"),
        _ => format!("a `resample` stage with `up = {up}` and `down = {down}`"),
    };
    Diagnostic::new(format!(
        "the rates at `{}` are inconsistent, so tokens would pile up for ever",
        declared.name
    ))
    .at(span(port), format!("`{}` is written at rate {has}, but read at rate {wanted}", name(port)))
    .at(span(known), format!("`{}` sets the pace", name(known)))
    .help(format!("change a rate on the way here, or pass `{}` through {cure}", name(port)))
}

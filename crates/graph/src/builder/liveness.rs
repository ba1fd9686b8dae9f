//! Shows that no loop deadlocks, by firing it with endless input until it has gone through a whole period.

use num_integer::Integer;

use super::Builder;
use crate::{Diagnostic, Graph, Read};

/// How many reads to look at before giving up, for a period can be astronomically long.
const PATIENCE: usize = 10_000_000;

/// A read of a stream that is written on the same loop. Stages are numbered within the loop.
struct Link<'a> {
    reader: usize,
    writer: usize,
    push: u64,
    port: usize,
    read: &'a Read,
}

impl Link<'_> {
    /// How many firings of the reader the writer has made possible.
    fn allows(&self, firings: &[u128], extra: u64) -> u128 {
        let written = firings[self.writer].saturating_mul(self.push.into());
        let items = written.saturating_add(u128::from(self.read.delay) + u128::from(extra));
        items.checked_sub(self.read.peek.into()).map_or(0, |spare| spare / u128::from(self.read.pop) + 1)
    }
}

enum Outcome {
    Live,
    Stuck(Vec<u128>),
    Unknown,
}

struct Loop<'a> {
    stages: &'a [usize],
    /// Sorted by reader.
    links: Vec<Link<'a>>,
    /// The firings of each stage after which the loop is as it was.
    period: Option<Vec<u128>>,
}

pub(super) fn check(graph: &Graph, order: &[usize], builder: &Builder) -> Result<(), Diagnostic> {
    let mut patience = PATIENCE;
    let groups = order.chunk_by(|&a, &b| graph.stages[a].on_loop == graph.stages[b].on_loop);
    for stages in groups.filter(|stages| graph.stages[stages[0]].on_loop.is_some()) {
        let feedback = Loop::new(graph, stages);
        match feedback.run((0, 0), &mut patience) {
            Outcome::Live => {}
            Outcome::Stuck(firings) => return Err(feedback.deadlock(builder, &firings, &mut patience)),
            Outcome::Unknown => {
                return Err(Diagnostic::new(
                    "this loop's period is too long to show that it never deadlocks",
                )
                .at(builder.stages[stages[0]].span.clone(), "")
                .help("give it a much longer `delay`, or use rates with more factors in common"));
            }
        }
    }
    Ok(())
}

impl<'a> Loop<'a> {
    fn new(graph: &'a Graph, stages: &'a [usize]) -> Loop<'a> {
        let mut links = vec![];
        for (reader, &stage) in stages.iter().enumerate() {
            for (port, read) in graph.stages[stage].reads.iter().enumerate() {
                let writer =
                    graph.writer(read.stream).and_then(|stage| stages.iter().position(|&it| it == stage.0));
                links.extend(writer.map(|writer| Link {
                    reader,
                    writer,
                    push: graph.push(read.stream),
                    port,
                    read,
                }));
            }
        }
        Loop { period: period(graph, stages), stages, links }
    }

    /// Fires greedily, with `extra.1` more initial tokens on link `extra.0`.
    fn run(&self, extra: (usize, u64), patience: &mut usize) -> Outcome {
        let mut firings = vec![0; self.stages.len()];
        // Peeking makes the start irregular, so the period is counted from when every stage has fired.
        let mut start: Option<Vec<u128>> = None;
        while let Some(left) = patience.checked_sub(self.links.len()) {
            *patience = left;
            let (mut moved, mut index) = (false, 0);
            for links in self.links.chunk_by(|a, b| a.reader == b.reader) {
                let extra = |link| if link == extra.0 { extra.1 } else { 0 };
                let allowed =
                    links.iter().zip(index..).map(|(link, i)| link.allows(&firings, extra(i))).min();
                let allowed = allowed.expect("a stage on a loop reads from it");
                moved |= std::mem::replace(&mut firings[links[0].reader], allowed) != allowed;
                index += links.len();
            }
            match (&start, &self.period) {
                _ if !moved => return Outcome::Stuck(firings),
                (None, _) if !firings.contains(&0) => start = Some(firings.clone()),
                (Some(start), Some(period))
                    if (0..start.len()).all(|s| firings[s] - start[s] >= period[s]) =>
                {
                    return Outcome::Live;
                }
                _ => {}
            }
        }
        Outcome::Unknown
    }

    fn deadlock(&self, builder: &Builder, firings: &[u128], patience: &mut usize) -> Diagnostic {
        // Every stage waits for another, so following the waits must end in a circle.
        let waits_on = |stage: usize| {
            let starved = |link: &Link<'_>| link.reader == stage && link.allows(firings, 0) == firings[stage];
            self.links.iter().position(starved).expect("a stuck stage lacks tokens")
        };
        let mut circle = vec![];
        let mut link = waits_on(0);
        while !circle.contains(&link) {
            circle.push(link);
            link = waits_on(self.links[link].writer);
        }
        circle.drain(..circle.iter().position(|&other| other == link).expect("it was seen"));
        // The edge to mend is the one with a delay already, or else the one that points backwards.
        let mend = circle.iter().max_by_key(|&&link| {
            let link = &self.links[link];
            (link.read.delay, self.stages[link.writer].saturating_sub(self.stages[link.reader]))
        });
        let mend = *mend.expect("a circle has a link");
        let declared = |link: usize| &builder.stages[self.stages[self.links[link].reader]];
        let names: Vec<String> =
            circle.iter().rev().map(|&link| format!("`{}`", declared(link).name)).collect();
        let edge = &declared(mend).edges[self.links[mend].port];
        let help = match self.least_extra(mend, patience) {
            Some(extra) => format!(
                "start it with more tokens: `{{ stream = \"{}\", delay = {} }}`",
                edge.stream,
                edge.delay + extra
            ),
            None => {
                "give this read a longer `delay`, and do likewise for each other way round the loop".into()
            }
        };
        Diagnostic::new(format!("the loop through {} deadlocks", names.join(", ")))
            .at(edge.span.clone(), format!("`{}` would wait here for ever", declared(mend).name))
            .help(help)
    }

    /// The fewest further initial tokens on one link that bring the loop to life.
    fn least_extra(&self, link: usize, patience: &mut usize) -> Option<u64> {
        let mut lives = |extra| matches!(self.run((link, extra), patience), Outcome::Live);
        let mut enough = (0..30).map(|power| 1u64 << power).find(|&extra| lives(extra))?;
        let mut short = enough / 2;
        while enough - short > 1 {
            let middle = short.midpoint(enough);
            (short, enough) = if lives(middle) { (short, middle) } else { (middle, enough) };
        }
        Some(enough)
    }
}

/// The least whole numbers in the ratio of the stages' rates.
fn period(graph: &Graph, stages: &[usize]) -> Option<Vec<u128>> {
    let rates = stages.iter().map(|&stage| graph.stages[stage].rate);
    let rates = rates.map(|rate| (u128::from(rate.count), u128::from(rate.per)));
    let common = rates.clone().fold(0, |common: u128, (count, _)| common.gcd(&count));
    let span = rates.clone().try_fold(1, |span: u128, (_, per)| (span / span.gcd(&per)).checked_mul(per))?;
    rates.map(|(count, per)| (count / common).checked_mul(span / per)).collect()
}

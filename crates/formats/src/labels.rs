//! When each token of a stream was, and at what frequency each of its channels is.

use jiff::Timestamp;
use retune_graph::{Graph, Lineage, Numbered, Read, Stage, StreamId, Stride};

use crate::stokes::Origin;
use crate::{Band, Observation};

pub(crate) use retune_graph::CHANNEL;

/// The one source of the times and frequencies that files, packets, Python and the dashboard give for an output.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Labels {
    observation: Observation,
    timing: Timing,
    band: Option<Band>,
    pub(crate) stokes: Origin,
}

/// Where the tokens of a stream lie among the positions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Timing {
    /// The position at which token zero begins, and the step to the next.
    pub first: f64,
    pub step: f64,
}

impl Timing {
    pub fn of(graph: &Graph, stream: StreamId) -> Timing {
        let Reach { start, end, .. } =
            reaches(graph)[stream.0].unwrap_or(Reach::at(graph.life(stream).from.0 as f64));
        Timing { first: (start + end) / 2.0, step: step(graph, stream) }
    }

    /// Where a token's interval begins.
    pub fn position(&self, token: f64) -> f64 {
        self.first + token * self.step
    }
}

impl Labels {
    pub fn new(graph: &Graph, stream: StreamId, observation: Observation) -> Labels {
        let band = Band::of(graph, stream, &observation);
        Labels { observation, timing: Timing::of(graph, stream), band, stokes: Origin::of(graph, stream) }
    }

    /// When a token's interval begins.
    pub fn time(&self, token: u64) -> Timestamp {
        self.observation.time(self.timing.position(token as f64))
    }

    /// The seconds from one token to the next.
    pub fn interval(&self) -> f64 {
        self.timing.step / self.observation.sample_rate
    }

    /// `None` unless the stream has all the channels of a channelizer or of a declared band, in their own order,
    /// and nothing before that can have moved the band.
    pub fn band(&self) -> Option<Band> {
        self.band
    }
}

/// The positions from one token of a stream to the next.
fn step(graph: &Graph, stream: StreamId) -> f64 {
    graph[stream].rate.per as f64 / graph[stream].rate.count as f64
}

/// Which samples a stream's tokens are made from, in positions. With a step of `s`, token `k` is made from
/// `k·s + start .. (k + 1)·s + end`. So a filter's window makes `end` later, and a delay makes both earlier.
#[derive(Clone, Copy)]
struct Reach {
    start: f64,
    end: f64,
    /// How many positions bear on one token. Repeating a token makes the step shorter, but not this.
    width: f64,
}

impl Reach {
    fn at(origin: f64) -> Reach {
        Reach { start: origin, end: origin, width: 0.0 }
    }

    /// Of what is made from such tokens, seen through `read`. See [`Lineage::made_from`].
    fn through(self, graph: &Graph, read: &Read, made_from: Option<(f64, f64)>) -> Reach {
        let (passed, peek) = match read.stride {
            Stride::Even => (0, read.peek),
            Stride::After(first) => (first, read.peek),
            // The steps of a long fold see each of its tokens once between them.
            Stride::Last | Stride::Parts(_) => (0, read.pop),
        };
        let (step, pop) = (step(graph, read.stream), read.pop as f64);
        let (first, end) = made_from.map_or((0.0, peek as f64), |(first, end)| (first * pop, end * pop));
        let shift = passed as f64 - read.delay as f64;
        Reach {
            start: self.start + (shift + first) * step,
            end: self.end + (shift + end - pop) * step,
            width: self.width + (end - first - 1.0) * step,
        }
    }

    /// Of a write of a stage, if that of any stream which it reads is `known`.
    fn of(graph: &Graph, stage: &Stage, lineage: Lineage, known: &Numbered<Option<Reach>>) -> Option<Reach> {
        let through = |read: &Read| Some(known[read.stream.0]?.through(graph, read, lineage.made_from));
        let reads: Vec<Reach> = stage.reads.iter().filter_map(through).collect();
        // An average of the past, such as a baseline to divide by, does not change when the other read's tokens were.
        let is_background = |it: &Reach| {
            lineage.made_from.is_none()
                && reads.iter().any(|other| other.width < it.width && it.end < other.end)
        };
        reads.iter().copied().filter(|it| !is_background(it)).reduce(|a, b| Reach {
            start: a.start.min(b.start),
            end: a.end.max(b.end),
            width: a.width.max(b.width),
        })
    }
}

/// Of each stream. What comes back round a loop does not count, just as a stage's state does not.
fn reaches(graph: &Graph) -> Numbered<Option<Reach>> {
    let mut known = graph.streams.filled(None);
    graph.inputs.iter().for_each(|input| known[input.stream.0] = Some(Reach::at(0.0)));
    for group in graph.stages.kept().chunk_by(|a, b| a.on_loop.is_some() && a.on_loop == b.on_loop) {
        let mut left = Vec::from_iter(group);
        while let Some(index) =
            left.iter().position(|stage| stage.reads.iter().any(|read| known[read.stream.0].is_some()))
        {
            let stage = left.remove(index);
            let reaches =
                stage.writes.iter().map(|it| (it.stream, Reach::of(graph, stage, it.lineage, &known)));
            for (stream, reach) in Vec::from_iter(reaches) {
                known[stream.0] = reach;
            }
        }
    }
    known
}

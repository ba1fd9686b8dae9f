//! When each token of a stream was, and at what frequency each of its channels is.

use std::collections::BTreeSet;

use jiff::Timestamp;
use retune_graph::{Graph, Lineage, Read, Stage, StreamId, Stride};

use crate::Observation;

pub(crate) const CHANNEL: &str = "channel";

/// The one source of the times and frequencies that files, packets, Python and the dashboard give for an output.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Labels {
    observation: Observation,
    timing: Timing,
    band: Option<Band>,
}

/// Where the tokens of a stream lie among the positions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Timing {
    /// The position at which token zero begins, and the step to the next.
    pub first: f64,
    pub step: f64,
}

/// The channels that a channelizer makes, which are in FFT order: the middle of the band comes first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Band {
    pub channels: usize,
    /// Of one channel, in hertz.
    pub width: f64,
    middle: f64,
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
        let band = channelized(graph, stream).map(|(channels, positions)| Band {
            channels,
            width: observation.sample_rate / positions as f64,
            middle: observation.frequency,
        });
        Labels { observation, timing: Timing::of(graph, stream), band }
    }

    /// When a token's interval begins.
    pub fn time(&self, token: u64) -> Timestamp {
        self.observation.time(self.timing.position(token as f64))
    }

    /// The seconds from one token to the next.
    pub fn interval(&self) -> f64 {
        self.timing.step / self.observation.sample_rate
    }

    /// `None` unless the stream has all the channels of a channelizer, in their own order, and nothing before
    /// that can have moved the band.
    pub fn band(&self) -> Option<Band> {
        self.band
    }
}

impl Band {
    /// How many channels from the middle of the band a channel lies.
    pub fn offset(&self, channel: usize) -> i64 {
        channel as i64 - if 2 * channel < self.channels { 0 } else { self.channels as i64 }
    }

    /// In the middle of a channel, in hertz.
    pub fn frequency(&self, channel: usize) -> f64 {
        self.middle + self.offset(channel) as f64 * self.width
    }

    pub fn frequencies(&self) -> Vec<f64> {
        (0..self.channels).map(|channel| self.frequency(channel)).collect()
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
    fn of(graph: &Graph, stage: &Stage, lineage: Lineage, known: &[Option<Reach>]) -> Option<Reach> {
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
fn reaches(graph: &Graph) -> Vec<Option<Reach>> {
    let mut known = vec![None; graph.streams.len()];
    graph.inputs.iter().for_each(|input| known[input.stream.0] = Some(Reach::at(0.0)));
    for group in graph.stages.chunk_by(|a, b| a.on_loop.is_some() && a.on_loop == b.on_loop) {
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

/// Follows a stream's channels back to where they are made, and returns their number and the positions in a spectrum.
/// That is one position for each channel if the samples are complex, and two if they are real.
fn channelized(graph: &Graph, stream: StreamId) -> Option<(usize, u64)> {
    let channels = |stream: StreamId| Some(graph[stream].shape.axes[graph[stream].shape.axis(CHANNEL)?].len);
    let count = channels(stream)?;
    let (mut seen, mut unvisited, mut rates) = (BTreeSet::from([stream]), vec![stream], Vec::new());
    while let Some(stream) = unvisited.pop() {
        // An input with channels, such as a mask, has no frequencies of its own.
        let Some(stage) = graph.writer(stream).map(|stage| &graph[stage]) else { continue };
        if stage.op.is_channelizer() {
            if !has_the_inputs_band(graph, stage.reads.first()?.stream) {
                return None;
            }
            rates.push(graph[stream].rate);
        } else if stage.independent.iter().any(|axis| axis == CHANNEL) {
            let reads = stage.reads.iter().map(|read| read.stream);
            unvisited.extend(reads.filter(|&read| channels(read).is_some() && seen.insert(read)));
        } else {
            // It may have put one channel in another's place.
            return None;
        }
    }
    let rate = *rates.first().filter(|&first| rates.iter().all(|rate| rate == first))?;
    let is_whole_band = rate.count == 1 && [1, 2].map(|each| each * count as u64).contains(&rate.per);
    is_whole_band.then_some((count, rate.per))
}

/// Whether no stage between the inputs and these samples can have shifted or mirrored their band.
fn has_the_inputs_band(graph: &Graph, samples: StreamId) -> bool {
    let (is_complex, rate) = (graph[samples].shape.elem.is_complex(), graph[samples].rate);
    let (mut seen, mut unvisited) = (BTreeSet::from([samples]), vec![samples]);
    while let Some(stream) = unvisited.pop() {
        // The middle of a complex band is at zero, but that of a real one is at a quarter of its rate.
        if graph[stream].shape.elem.is_complex() != is_complex || (!is_complex && graph[stream].rate != rate)
        {
            return false;
        }
        let Some(stage) = graph.writer(stream).map(|stage| &graph[stage]) else { continue };
        if !stage.writes.iter().all(|write| write.lineage.keeps_frequencies) {
            return false;
        }
        unvisited.extend(stage.reads.iter().map(|read| read.stream).filter(|&read| seen.insert(read)));
    }
    true
}

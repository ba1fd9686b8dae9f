//! When each token of a stream was, and at what frequency each of its channels is.

use jiff::Timestamp;
use retune_graph::{Graph, Shape, StreamId};

use crate::Observation;

pub(crate) const CHANNEL: &str = "channel";

/// The one source of the times and frequencies that files, packets, Python and the dashboard give for an output.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Labels {
    observation: Observation,
    /// The position at which token zero begins, and the step to the next.
    first: f64,
    step: f64,
    band: Option<Band>,
}

/// The channels that a channelizer makes, which are in FFT order: the middle of the band comes first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Band {
    pub channels: usize,
    /// Of one channel, in hertz.
    pub width: f64,
    middle: f64,
}

impl Labels {
    pub fn new(graph: &Graph, stream: StreamId, observation: Observation) -> Labels {
        let rate = graph[stream].rate;
        let step = rate.per as f64 / rate.count as f64;
        // A filter's window reaches past the step, which moves the middle of what a token has seen by half as much.
        let origin = origin(graph, stream);
        let reach = (graph.position_of(stream, 0).0 + 1) as f64 - origin - step;
        let band = channelized(graph, stream).map(|(channels, positions)| Band {
            channels,
            width: observation.sample_rate / positions as f64,
            middle: observation.frequency,
        });
        Labels { observation, first: origin + reach / 2.0, step, band }
    }

    /// When a token's interval begins.
    pub fn time(&self, token: u64) -> Timestamp {
        self.observation.time(self.first + token as f64 * self.step)
    }

    /// The seconds from one token to the next.
    pub fn interval(&self) -> f64 {
        self.step / self.observation.sample_rate
    }

    /// `None` unless the stream has all the channels of a channelizer.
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

/// The position from which a stream's tokens count: zero, or for a guest, that of the first token that it taps.
fn origin(graph: &Graph, stream: StreamId) -> f64 {
    let life = graph.life(stream);
    let Some((_, tapped, first)) = life.guest.and_then(|guest| graph.taps(guest).next()) else {
        return life.from.0 as f64;
    };
    origin(graph, tapped) + first as f64 * graph[tapped].rate.per as f64 / graph[tapped].rate.count as f64
}

/// Follows a stream's channels back to where they are made, and returns their number and the positions in a spectrum.
/// That is one position for each channel if the samples are complex, and two if they are real.
fn channelized(graph: &Graph, stream: StreamId) -> Option<(usize, u64)> {
    let channels = |shape: &Shape| shape.axis(CHANNEL).map(|axis| shape.axes[axis].len);
    let before = |&stream: &StreamId| {
        let reads = graph[graph.writer(stream)?].reads.iter();
        let reads = reads.filter(|read| channels(&graph[read.stream].shape).is_some());
        reads.min_by_key(|read| read.delay).map(|read| read.stream)
    };
    // Only a loop could make the path longer than this.
    let origin = &graph[std::iter::successors(Some(stream), before).take(graph.streams.len()).last()?];
    let count = channels(&graph[stream].shape).filter(|&count| channels(&origin.shape) == Some(count))?;
    let is_whole_band =
        origin.rate.count == 1 && [1, 2].map(|each| each * count as u64).contains(&origin.rate.per);
    is_whole_band.then_some((count, origin.rate.per))
}

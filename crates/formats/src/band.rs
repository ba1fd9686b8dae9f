//! At what frequency each of a stream's channels is.

use std::collections::BTreeSet;

use retune_graph::{BYTE, CHANNEL, ChannelOrder, DeclaredBand, Graph, Rate, Sideband, StreamId};

use crate::Observation;

/// All the channels of a channelizer, or of an input that declares its band.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Band {
    pub channels: usize,
    /// Of one channel, in hertz.
    pub width: f64,
    pub middle: f64,
    pub order: ChannelOrder,
    pub sideband: Sideband,
}

impl Band {
    /// Follows a stream's channels back to where they are made.
    pub fn of(graph: &Graph, stream: StreamId, observation: &Observation) -> Option<Band> {
        let channels = graph[stream].shape.axes[graph[stream].shape.axis(CHANNEL)?].len;
        let (mut seen, mut unvisited, mut bands) =
            (BTreeSet::from([stream]), vec![(stream, CHANNEL)], Vec::new());
        while let Some((stream, axis)) = unvisited.pop() {
            let Some(stage) = graph.writer(stream).map(|stage| &graph[stage]) else {
                // Any other input with channels, such as a mask, has no frequencies of its own.
                if let Some(DeclaredBand { width, order: Some(order), .. }) = graph[stream].band {
                    let (middle, sideband) = tuning(graph, stream, observation)?;
                    bands.push(Band { channels, width: width / channels as f64, middle, order, sideband });
                }
                continue;
            };
            if stage.op.is_channelizer() {
                bands.push(Band::of_channelizer(graph, stage.reads.first()?.stream, stream, observation)?);
            } else if stage.independent.iter().any(|it| it == axis) {
                let reads = stage.reads.iter().map(|read| (read.stream, axis));
                unvisited.extend(
                    reads.filter(|&(read, _)| graph[read].shape.axis(axis).is_some() && seen.insert(read)),
                );
            } else if stage.op.is_unpacker() {
                unvisited.push((stage.reads.first()?.stream, BYTE));
            } else {
                // It may have put one channel in another's place.
                return None;
            }
        }
        unanimous(&bands)
    }

    fn of_channelizer(
        graph: &Graph,
        samples: StreamId,
        spectra: StreamId,
        observation: &Observation,
    ) -> Option<Band> {
        let ((middle, sideband), samples_per_position) = origin_of_samples(graph, samples, observation)?;
        let (channels, Rate { count, per }) = (graph[spectra].shape.axes.last()?.len, graph[spectra].rate);
        // A spectrum takes one sample for each channel if the samples are complex, and two if they are real.
        let samples =
            per as f64 * samples_per_position.count as f64 / (count as f64 * samples_per_position.per as f64);
        let width = observation.sample_rate * count as f64 / per as f64;
        let band = Band { channels, width, middle, order: ChannelOrder::Fft, sideband };
        [1.0, 2.0].contains(&(samples / channels as f64)).then_some(band)
    }

    /// How many channels' widths above the middle of the band a channel lies.
    pub fn offset(&self, channel: usize) -> f64 {
        self.order.offset(self.sideband, channel, self.channels)
    }

    /// In the middle of a channel, in hertz.
    pub fn frequency(&self, channel: usize) -> f64 {
        self.middle + self.offset(channel) * self.width
    }

    pub fn frequencies(&self) -> Vec<f64> {
        (0..self.channels).map(|channel| self.frequency(channel)).collect()
    }
}

/// The middle and sideband of an input. The observation's frequency is that of the first, which a guest may restate.
/// Other inputs share it only if no band is declared.
fn tuning(graph: &Graph, input: StreamId, observation: &Observation) -> Option<(f64, Sideband)> {
    let first = graph.inputs[0].stream;
    match graph[input].band {
        Some(band) => Some((if input == first { observation.frequency } else { band.middle }, band.sideband)),
        None => graph.is_tuned(input).then_some((observation.frequency, Sideband::Upper)),
    }
}

/// The [`tuning`] of the inputs that these samples come from, and how many samples those have for each position.
/// `None` if any stage in between can have shifted or mirrored the band.
fn origin_of_samples(
    graph: &Graph,
    samples: StreamId,
    observation: &Observation,
) -> Option<((f64, Sideband), Rate)> {
    let (is_complex, rate) = (graph[samples].shape.elem.is_complex(), graph[samples].rate);
    // Bytes that are still packed come with the rate of their samples.
    let (mut seen, mut unvisited, mut origins) =
        (BTreeSet::from([samples]), vec![(samples, None)], Vec::new());
    while let Some((id, packed)) = unvisited.pop() {
        let stream = &graph[id];
        // The middle of a complex band is at zero, but that of a real one is at a quarter of its rate.
        let has_moved = stream.shape.elem.is_complex() != is_complex || (!is_complex && stream.rate != rate);
        if (packed.is_none() && has_moved) || stream.band.is_some_and(|band| band.order.is_some()) {
            return None;
        }
        let Some(stage) = graph.writer(id).map(|stage| &graph[stage]) else {
            let unpacked = stream.band.map_or(Rate { count: 1, per: 1 }, |_| stream.rate);
            origins.push((tuning(graph, id, observation)?, packed.unwrap_or(unpacked)));
            continue;
        };
        let reads = stage.reads.iter().map(|read| read.stream);
        let keeps_all_bytes = reads.clone().all(|read| {
            let has_bytes = graph[read].shape.axis(BYTE).is_some();
            graph[read].rate == stream.rate
                && (!has_bytes || stage.independent.iter().any(|axis| axis == BYTE))
        });
        if !stage.writes.iter().all(|write| write.lineage.keeps_frequencies)
            || (packed.is_some() && !keeps_all_bytes)
        {
            return None;
        }
        let packed = packed.or(stage.op.is_unpacker().then_some(stream.rate));
        unvisited.extend(reads.filter(|&read| seen.insert(read)).map(|read| (read, packed)));
    }
    unanimous(&origins)
}

fn unanimous<T: Copy + PartialEq>(all: &[T]) -> Option<T> {
    all.first().copied().filter(|first| all.iter().all(|it| it == first))
}

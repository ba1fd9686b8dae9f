//! The shapes of heaps. What the rest of the simulation calls an antenna is one lane, with a clock of its own.

use std::ops::Range;
use std::sync::Arc;

use retune_gateway::{Corner, Order, TiledAxis, Tiling};

use crate::digitiser::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Layout {
    Plain,
    /// Each of two polarisations has its own heaps.
    Digitiser,
    /// Each of two groups of channels has its own heaps. A heap is one stretch, and each packet is one channel of it.
    FEngine,
    /// Each packet is a heap, which is less than a stretch, and timestamps do not wrap.
    Vdif,
}

const HEAP_CHANNELS: usize = STRETCH as usize;

fn axis(name: &str, range: Range<usize>, heap: usize, flag: usize) -> TiledAxis {
    TiledAxis { name: name.into(), range, heap, flag }
}

pub fn plain(antennas: Range<usize>, heap_antennas: usize, bytes: usize) -> Arc<Tiling> {
    Tiling::new(
        1,
        vec![axis("antenna", antennas, heap_antennas, 1), axis("byte", 0..bytes, bytes, bytes)],
        None,
    )
    .into()
}

impl Layout {
    pub fn lanes_per_antenna(self) -> usize {
        if matches!(self, Layout::Digitiser | Layout::FEngine) { 2 } else { 1 }
    }

    /// A lane's length along the axis that divides an antenna.
    fn depth(self) -> usize {
        if self == Layout::FEngine { HEAP_CHANNELS } else { 1 }
    }

    pub fn step(self) -> u64 {
        match self {
            Layout::Digitiser => 4,
            Layout::FEngine => 96,
            _ => 1,
        }
    }

    pub fn timestamp_bits(self) -> u8 {
        if self == Layout::Vdif { 64 } else { 32 }
    }

    pub fn heap(self) -> Tick {
        match self {
            Layout::FEngine => STRETCH,
            Layout::Vdif => 1,
            _ => HEAP,
        }
    }

    pub fn alignment(self) -> u64 {
        if matches!(self, Layout::Plain | Layout::FEngine) { position(STRETCH) } else { 1 }
    }

    pub fn tiling(self, lanes: &Range<usize>) -> Arc<Tiling> {
        let (parts, depth) = (self.lanes_per_antenna(), self.depth());
        let words = SAMPLE_BYTES / 2 / depth;
        let axes = vec![
            axis("antenna", lanes.start / parts..lanes.end / parts, 1, 1),
            axis("part", 0..parts * depth, depth, depth),
            axis("word", 0..words, words, words),
        ];
        let order =
            Order { axes: vec![Some(0), Some(1), None, Some(2)], samples: position(STRETCH) as usize };
        Tiling::new(2, axes, (self == Layout::FEngine).then_some(order)).into()
    }

    pub fn corner(self, lane: usize) -> Corner {
        let parts = self.lanes_per_antenna();
        [lane / parts, lane % parts * self.depth(), 0, 0].map(|it| it as u64)
    }

    /// Picks the bytes of one packet of a stretch out of its lane's samples.
    pub fn packet(self, samples: &[&[u8]], index: usize) -> Vec<u8> {
        match self {
            Layout::FEngine => {
                let channel =
                    samples.iter().flat_map(|it| it.chunks(SAMPLE_BYTES / HEAP_CHANNELS).nth(index));
                channel.flatten().copied().collect()
            }
            _ => samples.chunks(PACKET_SAMPLES as usize).nth(index).unwrap().concat(),
        }
    }
}

//! Turns one beam's spectra into a series for each channel, leaving out the times that no trial needs.

use bytemuck::{cast_slice, cast_slice_mut};
use bytes::Bytes;

use super::SERIES;
use super::tree::Starts;
use crate::chain::kernels::prefetch::hint;
use crate::chain::kernels::scratch::{CACHE_LINE, Scratch};
use crate::chain::kernels::simd::{SEGMENT, Simd};

/// The vectors from one group of [`SEGMENT`] channels to the next. It is odd, to spread them over the cache's sets.
const GROUP_STRIDE: usize = SEGMENT + 1;
/// A beam's spectra lie too far apart for the processor to foresee them, so each is asked for this much earlier.
const PREFETCH_TOKENS: usize = 6;

#[derive(Clone, Copy)]
pub struct Columns<'a> {
    values: &'a [i8],
    stride: usize,
}

impl<'a> Columns<'a> {
    #[inline(always)]
    pub fn channel(self, channel: usize) -> &'a [i8] {
        &self.values[channel * self.stride..]
    }
}

pub struct CornerTurn<'a, S: Simd> {
    simd: S,
    channels: usize,
    /// As many spectra as a vector has bytes, by group of channels.
    strip: &'a mut [S::Words],
    columns: &'a mut [S::Words],
    /// The vectors from one column to the next.
    stride: usize,
}

impl<'a, S: Simd> CornerTurn<'a, S> {
    const WIDTH: usize = size_of::<S::Words>();

    pub fn new(simd: S, channels: usize, trials: usize, scratch: &mut Scratch<'a>) -> Self {
        let lines = ((trials + SERIES).div_ceil(CACHE_LINE) + 1) | 1;
        let (groups, stride) = (channels.div_ceil(SEGMENT), lines * CACHE_LINE / Self::WIDTH);
        let (strip, columns) = (scratch.take(groups * GROUP_STRIDE), scratch.take(groups * SEGMENT * stride));
        CornerTurn { simd, channels, strip, columns, stride }
    }

    /// `tokens` begin with the chunk's first.
    #[inline(always)]
    pub fn run(&mut self, tokens: &[Bytes], beam: usize, starts: &[Starts], times: usize) -> Columns<'_> {
        let segments = Self::WIDTH / SEGMENT;
        for (index, strip) in tokens.chunks(Self::WIDTH).take(self.stride).enumerate() {
            let time = index * Self::WIDTH;
            let is_needed = |it: &Starts| it.first < time + Self::WIDTH && time < it.last + times;
            let Some(first) = starts.iter().position(is_needed) else { continue };
            let end = starts.iter().rposition(is_needed).unwrap_or(first) + 1;
            let [from, to] = [first, end].map(|it| beam * self.channels + self.channels.min(it * SEGMENT));
            let places: &mut [[u8; SEGMENT]] = cast_slice_mut(&mut self.strip[first * GROUP_STRIDE..]);
            for (row, token) in strip.iter().enumerate() {
                if let Some(later) = tokens.get(time + row + PREFETCH_TOKENS) {
                    later[from..to].chunks(CACHE_LINE).for_each(|line| hint::<false>(line.as_ptr().addr()));
                }
                let place = |group| (group * GROUP_STRIDE + row % SEGMENT) * segments + row / SEGMENT;
                let (whole, rest) = token[from..to].as_chunks();
                for (group, values) in whole.iter().enumerate() {
                    places[place(group)] = *values;
                }
                if !rest.is_empty() {
                    places[place(whole.len())][..rest.len()].copy_from_slice(rest);
                }
            }
            for group in first..end {
                let rows =
                    *self.strip[group * GROUP_STRIDE..].first_chunk::<SEGMENT>().expect("a whole group");
                for (channel, &column) in self.simd.transpose_segments(1, rows).iter().enumerate() {
                    self.columns[(group * SEGMENT + channel) * self.stride + index] = column;
                }
            }
        }
        Columns { values: cast_slice(self.columns), stride: self.stride * Self::WIDTH }
    }
}

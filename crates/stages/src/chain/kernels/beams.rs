//! What becomes of the beamformer's results: they are detected, or written as they are.

use bytemuck::{Zeroable, cast_slice};

use super::beamformer::BeamSink;
use super::product::{Wide, width};
use super::scratch::CACHE_LINE;
use super::simd::Simd;
use crate::chain::Complex;

/// A 64-bit sum for each beam of a panel: `[vector][parity]`, as [`Simd::add_squares`] keeps them.
pub type Powers<S> = [[<S as Simd>::Words; 2]; 2];

/// `detect`, as the last step of the beamformer, for powers that are known to fit 64 bits.
pub struct Detector<'a, S: Simd> {
    pub beams: usize,
    pub channels: usize,
    pub integrate: usize,
    /// How many spectra of `tokens` went before those that it is given.
    pub done: usize,
    /// The sums of a token that those left unfinished, `[channel][panel]`.
    pub unfinished: &'a mut [Powers<S>],
    pub tokens: &'a mut [f32],
}

impl<S: Simd> BeamSink<S> for Detector<'_, S> {
    fn take(&mut self, simd: S, channel: usize, panel: usize, [re, im]: Complex<&[Wide<S>]>) {
        let Detector { beams, channels, integrate, done, .. } = *self;
        let unfinished = &mut self.unfinished[channel * beams.div_ceil(width::<S>()) + panel];
        let panel = panel * width::<S>()..beams.min((panel + 1) * width::<S>());
        let tokens = &mut *self.tokens;
        simd.enter(
            #[inline(always)]
            || {
                let mut first = 0;
                while first < re.len() {
                    let (token, summed) = ((done + first) / integrate, (done + first) % integrate);
                    let count = (integrate - summed).min(re.len() - first);
                    let mut powers = if summed == 0 { Zeroable::zeroed() } else { *unfinished };
                    for (re, im) in re[first..][..count].iter().zip(&im[first..]) {
                        for (vector, powers) in powers.iter_mut().enumerate() {
                            *powers = simd.add_squares(simd.add_squares(*powers, re[vector]), im[vector]);
                        }
                    }
                    first += count;
                    if summed + count < integrate {
                        *unfinished = powers;
                        break;
                    }
                    let bytes: &[[u8; 8]] = cast_slice(&powers);
                    for (word, beam) in panel.clone().enumerate() {
                        let (vector, lane) = (word / S::LANES, word % S::LANES);
                        let power = bytes[(2 * vector + lane % 2) * S::LANES / 2 + lane / 2];
                        tokens[(token * beams + beam) * channels + channel] =
                            u64::from_le_bytes(power) as f32;
                    }
                }
            },
        )
    }
}

/// Writes beams as `beamform`'s own tokens, once it has enough channels to fill cache lines.
pub struct BeamWriter<'a, S: Simd> {
    pub beams: usize,
    pub channels: usize,
    /// `[panel][spectrum][channel]`, for [`HELD_CHANNELS`].
    pub held: &'a mut [Complex<Wide<S>>],
    pub tokens: &'a mut [Complex<i32>],
}

pub const HELD_CHANNELS: usize = 2 * CACHE_LINE / size_of::<Complex<i32>>();

impl<S: Simd> BeamSink<S> for BeamWriter<'_, S> {
    fn take(&mut self, _: S, channel: usize, panel: usize, [re, im]: Complex<&[Wide<S>]>) {
        let BeamWriter { beams, channels, .. } = *self;
        let spectra = &mut self.held.as_chunks_mut::<HELD_CHANNELS>().0[panel * re.len()..][..re.len()];
        let count = channel % HELD_CHANNELS + 1;
        for (held, (re, im)) in spectra.iter_mut().zip(re.iter().zip(im)) {
            held[count - 1] = [*re, *im];
        }
        if count < HELD_CHANNELS && channel + 1 < channels {
            return;
        }
        for (held, token) in spectra.iter().zip(self.tokens.chunks_mut(beams * channels)) {
            let rows = token[panel * width::<S>() * channels..].chunks_mut(channels);
            for (word, row) in (0..width::<S>()).zip(rows) {
                for (value, [re, im]) in row[channel + 1 - count..=channel].iter_mut().zip(held) {
                    *value = [cast_slice(re)[word], cast_slice(im)[word]];
                }
            }
        }
    }
}

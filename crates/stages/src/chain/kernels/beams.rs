//! What becomes of the beamformer's results: they are detected, or written as they are.

use bytemuck::{Zeroable, cast_slice};

use super::beamformer::{BeamSink, Held, TILE_CHANNELS};
use super::product::{Wide, width};
use super::simd::Simd;
use super::tiles::{Band, row_of};
use crate::chain::Complex;

/// A 64-bit sum for each beam of a panel: `[vector][parity]`, as [`Simd::add_squares`] keeps them.
pub type Powers<S> = [[<S as Simd>::Words; 2]; 2];

/// `detect`, as the last step of the beamformer, for powers that are known to fit 64 bits.
pub struct Detector<'a, S: Simd> {
    pub beams: usize,
    pub integrate: usize,
    /// How many spectra of `tokens` went before those that it is given.
    pub done: usize,
    /// The sums of a token that those left unfinished, `[channel][panel]`.
    pub unfinished: &'a mut [Powers<S>],
    /// A row for each beam of each token.
    pub tokens: Band<'a, f32>,
}

impl<S: Simd> BeamSink<S> for Detector<'_, S> {
    fn channels(&self) -> usize {
        self.tokens.ncols()
    }

    fn take(
        &mut self,
        simd: S,
        channel: usize,
        panel: usize,
        [re, im]: Complex<&[Wide<S>]>,
        _: &mut Held<S>,
    ) {
        let Detector { beams, integrate, done, .. } = *self;
        let unfinished = &mut self.unfinished[channel * beams.div_ceil(width::<S>()) + panel];
        let panel = panel * width::<S>()..beams.min((panel + 1) * width::<S>());
        let tokens = &mut self.tokens;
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
                        tokens[[token * beams + beam, channel]] = u64::from_le_bytes(power) as f32;
                    }
                }
            },
        )
    }
}

/// Writes beams as `beamform`'s own tokens, once it has all of its channels and can fill cache lines.
pub struct BeamWriter<'a> {
    pub beams: usize,
    /// A row for each beam of each spectrum.
    pub tokens: Band<'a, Complex<i32>>,
}

impl<S: Simd> BeamSink<S> for BeamWriter<'_> {
    fn channels(&self) -> usize {
        self.tokens.ncols()
    }

    fn take(
        &mut self,
        _: S,
        channel: usize,
        panel: usize,
        [re, im]: Complex<&[Wide<S>]>,
        held: &mut Held<S>,
    ) {
        let spectra = &mut held.as_chunks_mut::<TILE_CHANNELS>().0[panel * re.len()..][..re.len()];
        for (held, (re, im)) in spectra.iter_mut().zip(re.iter().zip(im)) {
            held[channel] = [*re, *im];
        }
        if channel + 1 < self.tokens.ncols() {
            return;
        }
        for (spectrum, held) in spectra.iter().enumerate() {
            for (word, beam) in (0..width::<S>()).zip(panel * width::<S>()..self.beams) {
                let row = row_of(&mut self.tokens, spectrum * self.beams + beam);
                for (value, [re, im]) in row.iter_mut().zip(held) {
                    *value = [cast_slice(re)[word], cast_slice(im)[word]];
                }
            }
        }
    }
}

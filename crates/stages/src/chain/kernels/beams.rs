//! What becomes of the beamformer's results: they are detected, or written as they are.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice};
use retune_graph::Parts;

use super::beamformer::{BeamSink, Held, TILE_CHANNELS};
use super::product::{Wide, width};
use super::simd::Simd;
use super::tiles::{Band, row_of};
use crate::chain::Complex;

/// A 64-bit sum for each beam of a panel: `[vector][parity]`, as [`Simd::add_squares`] keeps them.
pub type Powers<S> = [[<S as Simd>::Words; 2]; 2];

/// What a pipeline makes of the powers of its beams.
#[derive(Clone, Copy)]
pub enum Detection {
    /// `detect` itself: the sum over this many spectra, rounded to `f32`.
    Whole(u64),
    /// The sum over each part of a long integration, as `u64`.
    Partial(Parts),
}

/// The spectra of one sweep that go into one token.
pub struct Sum {
    /// Counted within the sweep, and within the batch.
    spectra: Range<usize>,
    token: usize,
    /// Whether they include the token's first spectrum, and its last.
    starts: bool,
    ends: bool,
}

impl Sum {
    pub fn spectra(&self) -> usize {
        self.spectra.len()
    }
}

impl Detection {
    /// The spectra of each firing.
    pub fn parts(self) -> Parts {
        match self {
            Detection::Whole(integrate) => Parts::new(integrate, integrate),
            Detection::Partial(parts) => parts,
        }
    }

    /// Shares a sweep's spectra among the tokens of a batch that starts with `first_firing`.
    pub fn sums(self, first_firing: u64, sweep: Range<u64>) -> Vec<Sum> {
        let parts = self.parts();
        let sums = (parts.complete(sweep.start)..=parts.complete(sweep.end - 1)).map(|firing| {
            let (start, end) = (parts.start(firing), parts.start(firing + 1));
            let within = |spectrum: u64| (spectrum.clamp(sweep.start, sweep.end) - sweep.start) as usize;
            Sum {
                spectra: within(start)..within(end),
                token: (firing - first_firing) as usize,
                starts: start >= sweep.start,
                ends: end <= sweep.end,
            }
        });
        sums.collect()
    }
}

/// An element of a detected token.
pub trait Power: Pod + Send + Sync {
    fn from_sum(sum: u64) -> Self;
}

impl Power for f32 {
    fn from_sum(sum: u64) -> f32 {
        sum as f32
    }
}

impl Power for u64 {
    fn from_sum(sum: u64) -> u64 {
        sum
    }
}

/// `detect`, as the last step of the beamformer, for powers that are known to fit 64 bits.
pub struct Detector<'a, S: Simd, P> {
    pub beams: usize,
    pub sums: &'a [Sum],
    /// The sums of a token that earlier sweeps left unfinished, `[channel][panel]`.
    pub unfinished: &'a mut [Powers<S>],
    /// A row for each beam of each token.
    pub tokens: Band<'a, P>,
}

impl<S: Simd, P: Power> BeamSink<S> for Detector<'_, S, P> {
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
        let Detector { beams, sums, .. } = *self;
        let unfinished = &mut self.unfinished[channel * beams.div_ceil(width::<S>()) + panel];
        let panel = panel * width::<S>()..beams.min((panel + 1) * width::<S>());
        let tokens = &mut self.tokens;
        simd.enter(
            #[inline(always)]
            || {
                for Sum { spectra, token, starts, ends } in sums {
                    let mut powers = if *starts { Zeroable::zeroed() } else { *unfinished };
                    for (re, im) in re[spectra.clone()].iter().zip(&im[spectra.clone()]) {
                        for (vector, powers) in powers.iter_mut().enumerate() {
                            *powers = simd.add_squares(simd.add_squares(*powers, re[vector]), im[vector]);
                        }
                    }
                    if !ends {
                        *unfinished = powers;
                        break;
                    }
                    let bytes: &[[u8; 8]] = cast_slice(&powers);
                    for (word, beam) in panel.clone().enumerate() {
                        let (vector, lane) = (word / S::LANES, word % S::LANES);
                        let power = bytes[(2 * vector + lane % 2) * S::LANES / 2 + lane / 2];
                        tokens[[token * beams + beam, channel]] = P::from_sum(u64::from_le_bytes(power));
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

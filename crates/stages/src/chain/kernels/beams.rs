//! What becomes of the beamformer's results: they are detected, or written as they are.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use retune_graph::Parts;

use super::beamformer::{BeamSink, Held, TILE_CHANNELS};
use super::product::{Wide, width};
use super::simd::Simd;
use super::tiles::{Band, row_of};
use super::voltages::row;
use crate::chain::Complex;
use crate::chain::detect::Products;

/// A 64-bit sum for each beam of a panel: `[vector][parity]`, as [`Simd::add_products`] keeps them.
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
    pub fn range(&self) -> Range<usize> {
        self.spectra.clone()
    }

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

    /// A bound on the [`Detection::sums`] of a sweep. A window has at most two parts besides those of its grid.
    pub fn most_sums(self, spectra: usize) -> usize {
        spectra.min(3 * (spectra / self.parts().max_len() as usize) + 5)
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
    fn from_signed(sum: i64) -> Self;
}

impl Power for f32 {
    fn from_sum(sum: u64) -> f32 {
        sum as f32
    }

    fn from_signed(sum: i64) -> f32 {
        sum as f32
    }
}

impl Power for u64 {
    fn from_sum(sum: u64) -> u64 {
        sum
    }

    fn from_signed(sum: i64) -> u64 {
        sum.cast_unsigned()
    }
}

/// `detect`, as the last step of the beamformer, for powers that are known to fit 64 bits.
pub struct Detector<'a, S: Simd, P> {
    pub beams: usize,
    pub products: Products,
    pub sums: &'a [Sum],
    /// The sums of a token that earlier sweeps left unfinished, `[channel][panel][product]`.
    pub unfinished: &'a mut [Powers<S>],
    /// A row for each product of each beam of each token.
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
        held: &mut Held<S>,
    ) {
        simd.enter(
            #[inline(always)]
            || match self.products {
                Products::Power => self.detect::<1>(simd, Products::Power, channel, panel, [re, im], held),
                Products::I => self.detect::<1>(simd, Products::I, channel, panel, [re, im], held),
                Products::Iquv => self.detect::<4>(simd, Products::Iquv, channel, panel, [re, im], held),
            },
        )
    }
}

impl<S: Simd, P: Power> Detector<'_, S, P> {
    /// Takes one beam of one polarisation, with a number for each spectrum. A batch must not also give panels.
    #[inline(always)]
    pub fn take_one(&mut self, channel: usize, beam: usize, [re, im]: Complex<&[i32]>) {
        let at = channel * self.beams.next_multiple_of(width::<S>()) + beam;
        let unfinished: &mut u64 = &mut cast_slice_mut(self.unfinished)[at];
        for Sum { spectra, token, starts, ends } in self.sums {
            let (mut sum, square) =
                (if *starts { 0 } else { *unfinished }, |x| (i64::from(x) * i64::from(x)) as u64);
            for (&re, &im) in re[spectra.clone()].iter().zip(&im[spectra.clone()]) {
                sum = sum.wrapping_add(square(re) + square(im));
            }
            match ends {
                true => self.tokens[[token * self.beams + beam, channel]] = P::from_sum(sum),
                false => *unfinished = sum,
            }
        }
    }

    /// For IQUV the four sums are the power of each polarisation, and half of U and of V.
    #[inline(always)]
    fn detect<const N: usize>(
        &mut self,
        simd: S,
        products: Products,
        channel: usize,
        panel: usize,
        [re, im]: Complex<&[Wide<S>]>,
        held: &mut Held<S>,
    ) {
        for (index, Sum { spectra, starts, ends, .. }) in self.sums.iter().enumerate() {
            let mut sums: [Powers<S>; N] =
                if *starts { Zeroable::zeroed() } else { *self.unfinished(channel, panel) };
            if products == Products::Power {
                for (re, im) in re[spectra.clone()].iter().zip(&im[spectra.clone()]) {
                    add_dots(simd, &mut sums[0], [re, im], [re, im]);
                }
            } else {
                for spectrum in spectra.clone() {
                    let (x, y) = (row(2, spectrum, 0), row(2, spectrum, 1));
                    let (x, y) = ([&re[x], &im[x]], [&re[y], &im[y]]);
                    add_dots(simd, &mut sums[0], x, x);
                    if let [_, yy, u, v] = &mut sums[..] {
                        let zero = simd.splat_word(0);
                        let negated = [simd.sub_words(zero, y[0][0]), simd.sub_words(zero, y[0][1])];
                        add_dots(simd, yy, y, y);
                        add_dots(simd, u, x, y);
                        add_dots(simd, v, x, [y[1], &negated]);
                    } else {
                        add_dots(simd, &mut sums[0], y, y);
                    }
                }
            }
            if !ends {
                *self.unfinished(channel, panel) = sums;
                break;
            }
            self.finish::<N>([channel, panel, index], &sums, held);
        }
    }

    #[inline(always)]
    fn unfinished<const N: usize>(&mut self, channel: usize, panel: usize) -> &mut [Powers<S>; N] {
        &mut self.unfinished.as_chunks_mut().0[channel * self.beams.div_ceil(width::<S>()) + panel]
    }

    /// Takes a panel's powers over the spectra of one sum. The `place` is the channel, the panel and the sum's index.
    pub fn take_powers(&mut self, simd: S, place: [usize; 3], powers: &[Powers<S>; 4], held: &mut Held<S>) {
        simd.enter(
            #[inline(always)]
            || match self.products {
                Products::Iquv => self.add_powers(place, *powers, held),
                _ => self.add_powers(place, [powers[0]], held),
            },
        )
    }

    #[inline(always)]
    fn add_powers<const N: usize>(
        &mut self,
        place @ [channel, panel, index]: [usize; 3],
        mut sums: [Powers<S>; N],
        held: &mut Held<S>,
    ) {
        if !self.sums[index].starts {
            let earlier: &[u64] = cast_slice(self.unfinished::<N>(channel, panel));
            cast_slice_mut::<_, u64>(&mut sums)
                .iter_mut()
                .zip(earlier)
                .for_each(|(sum, &it)| *sum = sum.wrapping_add(it));
        }
        match self.sums[index].ends {
            true => self.finish(place, &sums, held),
            false => *self.unfinished(channel, panel) = sums,
        }
    }

    /// Takes the whole sums of a token.
    #[inline(always)]
    fn finish<const N: usize>(
        &mut self,
        [channel, panel, index]: [usize; 3],
        sums: &[Powers<S>; N],
        held: &mut Held<S>,
    ) {
        // A token's values wait as `[channel][product][beam]` until they can fill cache lines.
        let (beams, values, token) = (self.beams, N * width::<S>(), self.sums[index].token);
        let held: &mut [P] = &mut cast_slice_mut(held)[panel * self.sums.len() * TILE_CHANNELS * values..];
        let held = &mut held[index * TILE_CHANNELS * values..][..TILE_CHANNELS * values];
        let (sums, row): (&[u64], _) = (cast_slice(sums), &mut held[channel * values..][..values]);
        for at in 0..width::<S>() {
            if N == 1 {
                row[at] = P::from_sum(sums[at]);
                continue;
            }
            let sum = |index: usize| sums[index * width::<S>() + at].cast_signed();
            let stokes = [sum(0) + sum(1), sum(0) - sum(1), 2 * sum(2), 2 * sum(3)];
            for (parameter, sum) in stokes.into_iter().enumerate() {
                row[parameter * width::<S>() + at] = P::from_signed(sum);
            }
        }
        if channel + 1 < self.tokens.ncols() {
            return;
        }
        for (word, beam) in (0..width::<S>()).zip(panel * width::<S>()..beams) {
            let (vector, lane) = (word / S::LANES, word % S::LANES);
            let at = (2 * vector + lane % 2) * S::LANES / 2 + lane / 2;
            for product in 0..N {
                let row = row_of(&mut self.tokens, (token * beams + beam) * N + product);
                for (value, held) in row.iter_mut().zip(held.chunks_exact(values)) {
                    *value = held[product * width::<S>() + at];
                }
            }
        }
    }
}

/// Adds `a[0]·b[0] + a[1]·b[1]` to each beam's sum.
#[inline(always)]
fn add_dots<S: Simd>(simd: S, sums: &mut Powers<S>, a: [&Wide<S>; 2], b: [&Wide<S>; 2]) {
    for (vector, sums) in sums.iter_mut().enumerate() {
        *sums = simd.add_products(*sums, a[0][vector], b[0][vector]);
        *sums = simd.add_products(*sums, a[1][vector], b[1][vector]);
    }
}

/// Writes beams as `beamform`'s own tokens, once it has all of its channels and can fill cache lines.
pub struct BeamWriter<'a> {
    pub beams: usize,
    pub pols: usize,
    /// A row for each polarisation of each beam of each spectrum.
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
        let BeamWriter { beams, pols, .. } = *self;
        for (spectrum, pol) in (0..self.tokens.nrows() / beams).map(|at| (at / pols, at % pols)) {
            let held = &spectra[row(pols, spectrum, pol)];
            for (word, beam) in (0..width::<S>()).zip(panel * width::<S>()..beams) {
                let row = row_of(&mut self.tokens, (spectrum * beams + beam) * pols + pol);
                for (value, [re, im]) in row.iter_mut().zip(held) {
                    *value = [cast_slice(re)[word], cast_slice(im)[word]];
                }
            }
        }
    }
}

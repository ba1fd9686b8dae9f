//! What becomes of the beamformer's results: they are detected, or written as they are.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of, cast, cast_slice, cast_slice_mut, pod_read_unaligned};
use retune_graph::Parts;

use super::beamformer::{BeamSink, Held, TILE_CHANNELS};
use super::filter_bank::transposed;
use super::product::{Wide, width};
use super::scratch::CACHE_LINE;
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
    fn from_sums<S: Simd>(sums: &[i64], are_signed: bool, values: &mut [Self]);
}

impl Power for f32 {
    #[inline(always)]
    fn from_sum(sum: u64) -> f32 {
        sum as f32
    }

    /// Only AVX-512 converts vectors of 64-bit integers. But a sum within ±2⁵¹, added to the bits of 1.5·2⁵², gives that
    /// much more as an exact `f64`. So it is still rounded only once.
    #[inline(always)]
    fn from_sums<S: Simd>(sums: &[i64], are_signed: bool, values: &mut [f32]) {
        const OFFSET: f64 = (3u64 << 51) as f64;
        let excess =
            |sum: i64| if are_signed { sum.wrapping_add(1 << 51) & !0 << 52 } else { sum & !0 << 51 };
        if !S::MANY_REGISTERS && sums.iter().fold(0, |all, &sum| all | excess(sum)) == 0 {
            for (value, &sum) in values.iter_mut().zip(sums) {
                *value = (f64::from_bits(OFFSET.to_bits().wrapping_add_signed(sum)) - OFFSET) as f32;
            }
            return;
        }
        for (value, &sum) in values.iter_mut().zip(sums) {
            *value = if are_signed { sum as f32 } else { sum.cast_unsigned() as f32 };
        }
    }
}

impl Power for u64 {
    #[inline(always)]
    fn from_sum(sum: u64) -> u64 {
        sum
    }

    #[inline(always)]
    fn from_sums<S: Simd>(sums: &[i64], _: bool, values: &mut [u64]) {
        values.copy_from_slice(cast_slice(sums));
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
        );
        self.end_panel(simd, channel, panel, held);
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
    #[inline(always)]
    pub fn take_powers<const N: usize>(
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

    /// Takes the whole sums of a token. Its values wait in `held` until a tile's channels can fill cache lines.
    #[inline(always)]
    fn finish<const N: usize>(&self, place: [usize; 3], sums: &[Powers<S>; N], held: &mut Held<S>) {
        let (sums, width): (&[i64], _) = (cast_slice(sums), width::<S>());
        let values = &mut cast_slice_mut::<_, P>(held)[self.held_at(place, N)..][..N * width];
        if N == 1 {
            return P::from_sums::<S>(sums, false, values);
        }
        let mut stokes = [Powers::<S>::zeroed(); N];
        let stokes: &mut [i64] = cast_slice_mut(&mut stokes);
        for at in 0..width {
            let sum = |index: usize| sums[index * width + at];
            stokes[at] = sum(0).wrapping_add(sum(1));
            stokes[width + at] = sum(0).wrapping_sub(sum(1));
            (stokes[2 * width + at], stokes[3 * width + at]) = (sum(2) << 1, sum(3) << 1);
        }
        P::from_sums::<S>(stokes, true, values);
    }

    /// Values are held as `[panel][channel][sum][product][beam]`. Floats have room for a pitch that spreads the channels
    /// over cache sets.
    #[inline(always)]
    fn held_at(&self, [channel, panel, index]: [usize; 3], products: usize) -> usize {
        let pitch = (self.sums.len() * products) | usize::from(size_of::<P>() == size_of::<f32>());
        ((panel * TILE_CHANNELS + channel) * pitch + index * products) * width::<S>()
    }

    /// Follows all sums of a panel in one channel. After the tile's last channel, it writes the panel's tokens.
    #[inline(always)]
    pub fn end_panel(&mut self, simd: S, channel: usize, panel: usize, held: &Held<S>) {
        if channel + 1 == self.tokens.ncols() {
            self.write_panel(simd, panel, cast_slice(held));
        }
    }

    #[inline(never)]
    fn write_panel(&mut self, simd: S, panel: usize, held: &[P]) {
        let (beams, products) = (self.beams, self.products.count());
        let pitch = self.held_at([1, 0, 0], products);
        simd.enter(
            #[inline(always)]
            || {
                for (index, sum) in self.sums.iter().enumerate().filter(|(_, sum)| sum.ends) {
                    for vector in 0..2 * products {
                        let first = panel * width::<S>() + vector % 2 * S::LANES;
                        let held = &held[self.held_at([0, panel, index], products) + vector * S::LANES..];
                        let rows = [(sum.token * beams + first) * products + vector / 2, products];
                        write_vector(
                            simd,
                            (held, pitch),
                            beams.saturating_sub(first),
                            rows,
                            &mut self.tokens,
                        );
                    }
                }
                simd.end_streaming();
            },
        )
    }
}

/// Writes up to so many `beams` of one vector, whose channels lie `pitch` apart, to every `step`th row from `first` on.
#[inline(always)]
fn write_vector<S: Simd, P: Power>(
    simd: S,
    (held, pitch): (&[P], usize),
    beams: usize,
    [first, step]: [usize; 2],
    tokens: &mut Band<P>,
) {
    // The even beams come first, as in `Powers`.
    let (beams, place) = (0..beams.min(S::LANES), |beam: usize| beam % 2 * S::LANES / 2 + beam / 2);
    if size_of::<P>() != size_of::<f32>() || tokens.ncols() < TILE_CHANNELS {
        for beam in beams {
            for (channel, value) in row_of(tokens, first + beam * step).iter_mut().enumerate() {
                *value = held[channel * pitch + place(beam)];
            }
        }
        return;
    }
    let mut by_channel = [S::Floats::zeroed(); TILE_CHANNELS];
    for (channel, vector) in by_channel.iter_mut().enumerate() {
        *vector = pod_read_unaligned(cast_slice(&held[channel * pitch..][..S::LANES]));
    }
    let by_beam = transposed(simd, by_channel);
    for beam in beams {
        let row = &mut row_of(tokens, first + beam * step)[..TILE_CHANNELS];
        // A whole line need not be read before it is written.
        let is_line = row.as_ptr().addr().is_multiple_of(CACHE_LINE);
        for (square, values) in row.chunks_exact_mut(S::LANES).enumerate() {
            let vector = by_beam[square * S::LANES + place(beam)];
            match is_line {
                true => simd.stream(&mut cast_slice_mut(values)[0], cast(vector)),
                false => cast_slice_mut(values).copy_from_slice(bytes_of(&vector)),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chain::kernels::simd::Portable;

    #[test]
    fn sums_are_rounded_once_around_every_power_of_two_and_tie() {
        for (bit, nudge) in (24..64).flat_map(|bit| [-1, 0, 1].map(|nudge| (bit, nudge))) {
            let near = [0, 1, 3].map(|halves: i64| (1i64 << bit | halves << (bit - 24)).wrapping_add(nudge));
            for sum in near.into_iter().flat_map(|sum| [sum, sum.wrapping_neg()]) {
                let [mut signed, mut unsigned] = [[0.0]; 2];
                f32::from_sums::<Portable>(&[sum], true, &mut signed);
                f32::from_sums::<Portable>(&[sum], false, &mut unsigned);
                assert_eq!([signed, unsigned], [[sum as f32], [sum.cast_unsigned() as f32]], "{sum:#x}");
            }
        }
    }
}

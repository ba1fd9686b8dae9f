//! Complex products for processors that multiply bytes.
//!
//! Three real products serve when the sums of parts fit a byte: those of all the channel's weights, and those of
//! nearly all its voltages. A voltage's sum that does not fit wraps, and the error is mended afterwards. Any other
//! channel takes four products. The bits are the same either way.
//!
//! The instruction wants one side unsigned, so 128 is added to every voltage, and sums start from what undoes that.

use bytemuck::{cast_slice, cast_slice_mut};

use super::beamformer::{Multiplier, Sums, combine};
use super::prefetch::Prefetch;
use super::product::{Column, UNROLL, Wide, prefetch_steps, product};
use super::scratch::Scratch;
use super::simd::{QUAD, Simd, TILE};
use super::voltages::Voltages;
use super::weights::{Geometry, Plane, SumsFit};
use crate::chain::Complex;

const BIAS: u8 = 128;

/// Mending costs as much as a fourth product at roughly twice this share of wrapped sums.
const VOLTAGES_PER_WRAP: usize = 256;

pub struct ByBytes<'a, S: Simd> {
    simd: S,
    quads: usize,
    /// Real parts, imaginary parts and their sums, each `[tile][quad]`.
    voltages: [&'a mut [Column]; 3],
    weight_sums: &'a mut [Wide<S>],
    wraps: &'a mut [usize],
    /// How many of `wraps` list a byte of the voltages' sums; none if this channel takes four products.
    wrap_count: Option<usize>,
}

impl<'a, S: Simd> Multiplier<'a, S> for ByBytes<'a, S> {
    type Appraisal = SumsFit;

    fn new(simd: S, Geometry { quads, .. }: Geometry, tiles: usize, scratch: &mut Scratch<'a>) -> Self {
        ByBytes {
            simd,
            quads,
            voltages: [(); 3].map(|()| scratch.take(tiles * quads)),
            weight_sums: scratch.take(quads),
            wraps: scratch.take((tiles * quads * size_of::<Column>()).div_ceil(VOLTAGES_PER_WRAP)),
            wrap_count: None,
        }
    }

    fn load(&mut self, voltages: &Voltages, channel: usize, tiles: usize, weights: &SumsFit) -> usize {
        let [re, im, _] = &mut self.voltages;
        voltages.gather(self.simd, channel, tiles, self.quads, [re, im]);
        self.simd.enter(
            #[inline(always)]
            || {
                self.wrap_count = weights.0.then_some(0);
                for tile in 0..tiles {
                    self.load_tile(tile);
                }
            },
        );
        prefetch_steps::<S>(self.quads, tiles) * if self.wrap_count.is_some() { 3 } else { 4 }
    }

    fn multiply(&mut self, [wr, wi]: &Complex<Plane<S>>, [re, im, spare]: Sums<S>, prefetch: &mut Prefetch) {
        let (simd, [vr, vi, v_sum]) = (self.simd, &self.voltages);
        product(simd, wr.quads, vr, &wr.unbias, re, prefetch);
        let Some(wrap_count) = self.wrap_count else {
            product(simd, wr.quads, vi, &wr.unbias, im, prefetch);
            product(simd, wi.quads, vr, &wi.unbias, spare, prefetch);
            accumulate(simd, im, spare, S::add_words);
            product(simd, wi.quads, vi, &wi.unbias, spare, prefetch);
            accumulate(simd, re, spare, S::sub_words);
            return;
        };
        product(simd, wi.quads, vi, &wi.unbias, spare, prefetch);
        let unbias = simd.enter(
            #[inline(always)]
            || {
                let parts = cast_slice::<_, u8>(wi.quads).iter().zip(cast_slice(wr.quads));
                for (sum, (im, re)) in cast_slice_mut::<_, u8>(self.weight_sums).iter_mut().zip(parts) {
                    *sum = im.wrapping_add(*re);
                }
                [simd.add_words(wr.unbias[0], wi.unbias[0]), simd.add_words(wr.unbias[1], wi.unbias[1])]
            },
        );
        product(simd, self.weight_sums, v_sum, &unbias, im, prefetch);
        simd.enter(
            #[inline(always)]
            || {
                for &at in &self.wraps[..wrap_count] {
                    self.mend(at, im);
                }
                combine(simd, [re, im, spare]);
            },
        );
    }
}

impl<S: Simd> ByBytes<'_, S> {
    /// The voltages that were loaded, with their bias.
    pub fn parts(&self) -> Complex<&[Column]> {
        [self.voltages[0], self.voltages[1]]
    }

    #[inline(always)]
    fn load_tile(&mut self, tile: usize) {
        let ([re, im, sums], columns) = (&mut self.voltages, tile * self.quads..(tile + 1) * self.quads);
        let (re, im): (&mut [u8], &mut [u8]) =
            (cast_slice_mut(&mut re[columns.clone()]), cast_slice_mut(&mut im[columns.clone()]));
        for (re, im) in re.iter_mut().zip(&mut *im) {
            (*re, *im) = (*re ^ BIAS, *im ^ BIAS);
        }

        let Some(count) = self.wrap_count else { return };
        let (re, im): (&[u8], &[u8]) = (cast_slice(re), cast_slice(im));
        let mut wrapped = 0;
        for ((sum, &re), &im) in
            cast_slice_mut::<_, u8>(&mut sums[columns.clone()]).iter_mut().zip(re).zip(im)
        {
            *sum = re.wrapping_add(im) ^ BIAS;
            wrapped |= wraps(re, im);
        }
        if wrapped != 0 {
            let found = list_wraps(re, im, columns.start * size_of::<Column>(), &mut self.wraps[count..]);
            self.wrap_count = found.map(|found| count + found);
        }
    }

    /// The sum at byte `at` was 256 too small or too large, so its spectrum is off by 256 times one antenna's weights.
    #[inline(always)]
    fn mend(&self, at: usize, sums: &mut [Wide<S>]) {
        let (simd, column) = (self.simd, at / size_of::<Column>());
        let (tile, quad) = (column / self.quads, column % self.quads);
        let too_small = cast_slice::<_, u8>(self.voltages[0])[at] >= BIAS;
        let only_antenna = simd.splat_word(128 << (8 * (at % QUAD)));
        for (sum, &weights) in sums[tile * TILE + at / QUAD % TILE].iter_mut().zip(&self.weight_sums[quad]) {
            let half = simd.dot(simd.splat_word(0), only_antenna, weights);
            let error = simd.add_words(half, half);
            *sum = if too_small { simd.add_words(*sum, error) } else { simd.sub_words(*sum, error) };
        }
    }
}

/// Not zero if the sum of two biased parts does not fit a byte.
#[inline(always)]
fn wraps(re: u8, im: u8) -> i8 {
    let (re, im) = ((re ^ BIAS) as i8, (im ^ BIAS) as i8);
    re.wrapping_add(im) ^ re.saturating_add(im)
}

/// Lists the bytes whose sums wrap, counting from `first`, and says how many they are unless `list` is too short.
#[inline(always)]
fn list_wraps(re: &[u8], im: &[u8], first: usize, list: &mut [usize]) -> Option<usize> {
    const STRETCH: usize = UNROLL * size_of::<Column>();
    let mut count = 0;
    for (stretch, (re, im)) in re.as_chunks::<STRETCH>().0.iter().zip(im.as_chunks::<STRETCH>().0).enumerate()
    {
        let mut wrapped = 0u64;
        for byte in 0..STRETCH {
            wrapped |= u64::from(wraps(re[byte], im[byte]) != 0) << byte;
        }
        while wrapped != 0 {
            *list.get_mut(count)? = first + stretch * STRETCH + wrapped.trailing_zeros() as usize;
            count += 1;
            wrapped &= wrapped - 1;
        }
    }
    Some(count)
}

fn accumulate<S: Simd>(
    simd: S,
    sums: &mut [Wide<S>],
    terms: &[Wide<S>],
    operation: impl Fn(S, S::Words, S::Words) -> S::Words,
) {
    simd.enter(
        #[inline(always)]
        || {
            for (sum, term) in sums.as_flattened_mut().iter_mut().zip(terms.as_flattened()) {
                *sum = operation(simd, *sum, *term);
            }
        },
    )
}

//! `beamform` and `detect` for few antennas or few beams, which would leave most of a panel's product idle.
//!
//! A lane is a spectrum, as it already is in the stored voltages, and one beam is formed at a time.

use bytemuck::{Zeroable, cast, cast_slice};

use super::beamformer::TILE_CHANNELS;
use super::beams::{Detector, Power};
use super::pipeline::SWEEP;
use super::prefetch::draw_near;
use super::product::width;
use super::scratch::Scratch;
use super::simd::{QUAD, Simd};
use super::voltages::{RUN, Voltages};
use super::weights::{Appraisal, Plane, Weights};
use crate::chain::Complex;

/// The vectors of spectra that share each load of a weight.
const VECTORS: usize = 4;

pub struct SmallArray<'a, S: Simd> {
    simd: S,
    quads: usize,
    /// One channel's voltages, with 128 added to each, as `[block of spectra][step]`.
    voltages: &'a mut [[Complex<S::Words>; VECTORS]],
    /// One beam's, for each step.
    weights: &'a mut [Complex<i32>],
}

impl<'a, S: Simd> SmallArray<'a, S> {
    /// The words that [`Simd::dot`] needs for a quad.
    const STEPS: usize = if S::HAS_VNNI { 1 } else { 2 };
    const BLOCK: usize = VECTORS * S::LANES;

    pub fn new(simd: S, antennas: usize, scratch: &mut Scratch<'a>) -> Self {
        let quads = antennas.div_ceil(QUAD);
        let steps = quads * Self::STEPS;
        SmallArray {
            simd,
            quads,
            voltages: scratch.take(SWEEP / Self::BLOCK * steps),
            weights: scratch.take(steps),
        }
    }

    /// Hands `detector` the beams of one tile of channels, for the first `spectra` of `voltages`.
    pub fn run(
        &mut self,
        weights: &Weights<S, impl Appraisal<S>>,
        voltages: &Voltages,
        spectra: usize,
        tile: usize,
        detector: &mut Detector<S, impl Power>,
    ) {
        self.simd.enter(
            #[inline(always)]
            || {
                let mut beam: Complex<[i32; SWEEP]> = Zeroable::zeroed();
                for (index, channel) in (0..detector.tokens.ncols()).zip(tile * TILE_CHANNELS..) {
                    self.load(voltages, channel, spectra);
                    for number in 0..detector.beams {
                        let planes = weights.channel(channel).panel(number / width::<S>());
                        self.form(&planes, number % width::<S>(), spectra, &mut beam);
                        detector.take_one(index, number, [&beam[0], &beam[1]]);
                    }
                }
            },
        )
    }

    #[inline(always)]
    fn load(&mut self, voltages: &Voltages, channel: usize, spectra: usize) {
        let (simd, steps) = (self.simd, self.weights.len());
        let (bias, low_bytes) = (simd.splat_word(cast([128u8; QUAD])), simd.splat_word(0x00ff_00ff));
        for run in 0..spectra.div_ceil(RUN) {
            for quad in 0..self.quads {
                draw_near(voltages.record(run, quad, 0, (channel + 1).min(voltages.channels() - 1)));
                for (part, line) in voltages.record(run, quad, 0, channel).chunks(1).enumerate() {
                    for (index, &words) in cast_slice::<_, S::Words>(line).iter().enumerate() {
                        let (vector, words) = (run * RUN / S::LANES + index, simd.xor(words, bias));
                        let to = &mut self.voltages[vector / VECTORS * steps + quad * Self::STEPS..]
                            [..Self::STEPS];
                        if S::HAS_VNNI {
                            to[0][vector % VECTORS][part] = words;
                        } else {
                            to[0][vector % VECTORS][part] = simd.and(words, low_bytes);
                            to[1][vector % VECTORS][part] = simd.and(simd.byte_down(words), low_bytes);
                        }
                    }
                }
            }
        }
    }

    /// Forms the beam that has this `word` of each of a panel's quads.
    #[inline(always)]
    fn form(
        &mut self,
        [wr, wi]: &Complex<Plane<S>>,
        word: usize,
        spectra: usize,
        beam: &mut Complex<[i32; SWEEP]>,
    ) {
        let (simd, of_beam) = (self.simd, |wide: &[S::Words]| cast_slice::<_, i32>(wide)[word]);
        for (steps, (re, im)) in self.weights.chunks_exact_mut(Self::STEPS).zip(wr.quads.iter().zip(wi.quads))
        {
            steps[0] = [of_beam(re), of_beam(im)];
            if let [even, odd] = steps {
                let pairs: [i16; 4] = cast(*even);
                (*even, *odd) = (cast(pairs.map(|pair| pair << 8 >> 8)), cast(pairs.map(|pair| pair >> 8)));
            }
        }
        let (of_re, of_im) = (simd.splat_word(of_beam(&wr.unbias)), simd.splat_word(of_beam(&wi.unbias)));
        for block in 0..spectra.div_ceil(Self::BLOCK) {
            let mut sums = [[of_re, of_im, simd.add_words(of_re, of_im)]; VECTORS];
            for (&[wr, wi], voltages) in self.weights.iter().zip(&self.voltages[block * self.weights.len()..])
            {
                let (wr, wi) = (simd.splat_word(wr), simd.splat_word(wi));
                for ([p, q, im], &[vr, vi]) in sums.iter_mut().zip(voltages) {
                    (*p, *q, *im) =
                        (simd.dot(*p, vr, wr), simd.dot(*q, vi, wi), simd.dot(simd.dot(*im, vi, wr), vr, wi));
                }
            }
            for (vector, &[p, q, im]) in sums.iter().enumerate() {
                let first = block * Self::BLOCK + vector * S::LANES;
                beam[0][first..][..S::LANES].copy_from_slice(cast_slice(&[simd.sub_words(p, q)]));
                beam[1][first..][..S::LANES].copy_from_slice(cast_slice(&[im]));
            }
        }
    }
}

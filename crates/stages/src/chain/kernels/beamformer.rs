//! `beamform` for one channel and one panel of beams at a time, as three products of real matrices.

use super::prefetch::Prefetch;
use super::product::{Wide, height};
use super::scratch::Scratch;
use super::simd::{Simd, TILE};
use super::voltages::Voltages;
use super::weights::{Appraisal, Geometry, Plane, Weights};
use super::{Abandoned, Poll};
use crate::chain::Complex;

/// Three arrays with an entry for each spectrum: the beams' real parts, their imaginary parts, and a spare.
pub type Sums<'a, S> = [&'a mut [Wide<S>]; 3];

pub trait Multiplier<'a, S: Simd> {
    type Appraisal: Appraisal<S>;

    fn new(simd: S, geometry: Geometry, tiles: usize, scratch: &mut Scratch<'a>) -> Self;

    /// Turns to the first `tiles` of a channel's voltages, and says how many steps a prefetch takes for a panel.
    fn load(
        &mut self,
        voltages: &Voltages<S>,
        channel: usize,
        tiles: usize,
        appraisal: &Self::Appraisal,
    ) -> usize;

    fn multiply(&mut self, weights: &Complex<Plane<S>>, sums: Sums<S>, prefetch: &mut Prefetch);
}

pub trait BeamSink<S: Simd> {
    /// Takes each spectrum's beams. Channels come in order, and so do the panels of each.
    fn take(&mut self, simd: S, channel: usize, panel: usize, beams: Complex<&[Wide<S>]>);
}

pub struct Beamformer<'a, S: Simd, M> {
    simd: S,
    panels: usize,
    multiplier: M,
    sums: Sums<'a, S>,
}

impl<'a, S: Simd, M: Multiplier<'a, S>> Beamformer<'a, S, M> {
    pub fn new(simd: S, geometry: Geometry, spectra: usize, scratch: &mut Scratch<'a>) -> Self {
        let spectra = spectra.next_multiple_of(height::<S>());
        let multiplier = M::new(simd, geometry, spectra / TILE, scratch);
        Beamformer {
            simd,
            panels: geometry.panels,
            multiplier,
            sums: [(); 3].map(|()| scratch.take(spectra)),
        }
    }

    /// Hands `sink` the beams of the first `spectra` of `voltages`.
    pub fn run(
        &mut self,
        weights: &Weights<S, M::Appraisal>,
        voltages: &Voltages<S>,
        spectra: usize,
        sink: &mut impl BeamSink<S>,
        poll: Poll,
    ) -> Result<(), Abandoned> {
        // Spectra that only fill up the last block are rubbish, and so are their beams, which nobody sees.
        let (tiles, padded) = (spectra.div_ceil(TILE), spectra.next_multiple_of(height::<S>()));
        let mut prefetch = Prefetch::default();
        for channel in 0..weights.channels() {
            poll.check()?;
            let steps =
                self.panels * self.multiplier.load(voltages, channel, tiles, weights.appraisal(channel));
            prefetch.plan(steps, |prefetch| {
                if channel + 1 < weights.channels() {
                    voltages.prefetch(tiles, channel + 1, prefetch);
                    prefetch.all(weights.channel(channel + 1).planes);
                }
            });
            for panel in 0..self.panels {
                let sums = self.sums.each_mut().map(|sums| &mut sums[..padded]);
                self.multiplier.multiply(&weights.channel(channel).panel(panel), sums, &mut prefetch);
                sink.take(self.simd, channel, panel, [&self.sums[0][..spectra], &self.sums[1][..spectra]]);
            }
        }
        Ok(())
    }
}

/// Turns the three products, in the order of their factors, into real and imaginary parts.
#[inline(always)]
pub fn combine<S: Simd>(simd: S, [p, r, q]: Sums<S>) {
    for ((p, r), q) in p.as_flattened_mut().iter_mut().zip(r.as_flattened_mut()).zip(q.as_flattened()) {
        (*p, *r) = (simd.sub_words(*p, *q), simd.sub_words(*r, simd.add_words(*p, *q)));
    }
}

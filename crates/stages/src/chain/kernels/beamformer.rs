//! `beamform` for one channel and one panel of beams at a time, as three products of real matrices.

use super::prefetch::Prefetch;
use super::product::{Wide, height};
use super::scratch::Scratch;
use super::simd::{Simd, TILE};
use super::tiles::{Abandoned, Poll};
use super::voltages::Voltages;
use super::weights::{Appraisal, Geometry, Plane, Weights};
use crate::chain::Complex;

/// Three arrays with an entry for each spectrum: the beams' real parts, their imaginary parts, and a spare.
pub type Sums<'a, S> = [&'a mut [Wide<S>]; 3];

/// Where a sink may keep results until the end of its tile: `[panel][token][channel]`.
pub type Held<S> = [Complex<Wide<S>>];

/// Enough that a tile's results fill whole cache lines.
pub const TILE_CHANNELS: usize = 16;

pub trait Multiplier<'a, S: Simd> {
    type Appraisal: Appraisal<S>;

    fn new(simd: S, geometry: Geometry, tiles: usize, scratch: &mut Scratch<'a>) -> Self;

    /// Turns to the first `tiles` of a channel's voltages, and says how many steps or bursts a prefetch takes for a panel.
    fn load(
        &mut self,
        voltages: &Voltages,
        channel: usize,
        tiles: usize,
        appraisal: &Self::Appraisal,
    ) -> usize;

    fn multiply(&mut self, weights: &Complex<Plane<S>>, sums: Sums<S>, prefetch: &mut Prefetch);
}

/// Takes the beams of one tile of channels.
pub trait BeamSink<S: Simd> {
    fn channels(&self) -> usize;

    /// Takes each spectrum's beams. Channels count from the tile's first and come in order, as do the panels of each.
    fn take(&mut self, simd: S, channel: usize, panel: usize, beams: Complex<&[Wide<S>]>, held: &mut Held<S>);
}

pub struct Beamformer<'a, S: Simd, M> {
    simd: S,
    panels: usize,
    multiplier: M,
    sums: Sums<'a, S>,
    held: &'a mut Held<S>,
}

impl<'a, S: Simd, M: Multiplier<'a, S>> Beamformer<'a, S, M> {
    /// Sinks may hold eight bytes this many times for each beam and channel.
    pub fn new(simd: S, geometry: Geometry, spectra: usize, holds: usize, scratch: &mut Scratch<'a>) -> Self {
        let held = scratch.take(geometry.panels * holds * TILE_CHANNELS);
        let spectra = spectra.next_multiple_of(height::<S>());
        let multiplier = M::new(simd, geometry, spectra / TILE, scratch);
        Beamformer {
            simd,
            panels: geometry.panels,
            multiplier,
            sums: [(); 3].map(|()| scratch.take(spectra)),
            held,
        }
    }

    /// Hands the sink of each numbered tile its beams, for the first `spectra` of `voltages`.
    pub fn run(
        &mut self,
        weights: &Weights<S, M::Appraisal>,
        voltages: &Voltages,
        spectra: usize,
        sinks: impl Iterator<Item = (usize, impl BeamSink<S>)>,
        poll: Poll,
    ) -> Result<(), Abandoned> {
        // Spectra that only fill up the last block are rubbish, and so are their beams, which nobody sees.
        let (tiles, padded) = (spectra.div_ceil(TILE), spectra.next_multiple_of(height::<S>()));
        let (mut prefetch, mut sinks) = (Prefetch::default(), sinks.peekable());
        while let Some((tile, mut sink)) = sinks.next() {
            for (index, channel) in (0..sink.channels()).zip(tile * TILE_CHANNELS..) {
                poll.check()?;
                let steps =
                    self.panels * self.multiplier.load(voltages, channel, tiles, weights.appraisal(channel));
                // Other cores take tiles too, so we claim our next one in time to prefetch its first channel.
                let next = match index + 1 < sink.channels() {
                    true => Some(channel + 1),
                    false => sinks.peek().map(|(tile, _)| tile * TILE_CHANNELS),
                };
                prefetch.plan(steps, |prefetch| {
                    if let Some(next) = next {
                        voltages.prefetch(tiles, next, prefetch);
                        prefetch.all(weights.channel(next).planes);
                    }
                });
                for panel in 0..self.panels {
                    let sums = self.sums.each_mut().map(|sums| &mut sums[..padded]);
                    self.multiplier.multiply(&weights.channel(channel).panel(panel), sums, &mut prefetch);
                    let beams = [&self.sums[0][..spectra], &self.sums[1][..spectra]];
                    sink.take(self.simd, index, panel, beams, self.held);
                }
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

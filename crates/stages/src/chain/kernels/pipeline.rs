//! Kernels for the stretches of the chain that have a filter bank, a beamformer or both.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::cast_slice_mut;
use bytes::Bytes;
use retune_graph::{Arrangement, Batch, Fault, Kernel, Op, Recipe};

use super::beamformer::Beamformer;
use super::beams::{BeamWriter, Detector, HELD_CHANNELS, Powers};
use super::costs::KernelCosts;
use super::filter_bank::{Filter, FilterBank, SpectraWriter};
use super::multipliers::Multiplies;
use super::product::Wide;
use super::scratch::Scratch;
use super::voltages::{Corrector, Gains, Voltages};
use super::weights::{Geometry, Weights};
use super::{Abandoned, Poll};
use crate::chain::Complex;
use crate::chain::channelize::Channelize;

/// The spectra that go through a pipeline together. More would need more memory for their voltages, and
/// fewer would not hide the time that the weights take to arrive from it.
const SWEEP: usize = 64;

/// Consecutive stages of channelize, correct, beamform and detect, with the lengths of their slice.
#[derive(Clone)]
pub struct Pipeline<S> {
    pub simd: S,
    pub costs: KernelCosts,
    pub antennas: usize,
    pub channels: usize,
    pub channelize: Option<Arc<dyn Op>>,
    pub corrects: bool,
    pub beams: Option<usize>,
    pub integrate: Option<usize>,
}

impl<S: Multiplies> Pipeline<S> {
    fn channelize(&self) -> Option<&Channelize> {
        self.channelize.as_deref().and_then(super::recipe::downcast)
    }

    fn geometry(&self) -> Option<Geometry> {
        self.beams.map(|beams| Geometry::new::<S>(self.antennas, beams))
    }

    fn spectra_per_firing(&self) -> u64 {
        self.integrate.unwrap_or(1) as u64
    }

    fn weights(&self, rows: impl Iterator<Item = Bytes>) -> Option<Arc<Weights<S, S::Appraisal>>> {
        Some(Arc::new(Weights::new(self.simd, rows, self.channels, self.antennas, self.beams?)))
    }

    fn assemble(&self, tables: &[Bytes], weights: Option<Arc<Weights<S, S::Appraisal>>>) -> Box<dyn Kernel> {
        let Pipeline { antennas, channels, .. } = *self;
        let filter = self.channelize().map(|op| Filter::new(op.coefficients()));
        let corrected = filter.as_ref().filter(|_| self.corrects);
        let gains = corrected.map(|filter| Gains::new::<S>(&tables[0], antennas, channels, filter.greatest));
        Box::new(Built { pipeline: self.clone(), filter, gains, weights })
    }
}

impl<S: Multiplies> Recipe for Pipeline<S> {
    fn stages(&self) -> usize {
        let stages =
            [self.channelize.is_some(), self.corrects, self.beams.is_some(), self.integrate.is_some()];
        stages.into_iter().filter(|&covered| covered).count()
    }

    fn seconds(&self) -> f64 {
        // Nanoseconds for each element, fitted to AVX-512 at 3 GHz with three real products for a complex one.
        let voltages = self.antennas.next_multiple_of(self.costs.lanes) as f64 * self.channels as f64;
        let front = self.channelize().map_or(1.1, |op| {
            let operations = 20.0 + 2.0 * op.taps as f64 + 3.0 * f64::from(op.channels.ilog2());
            let written = match (self.corrects, self.beams) {
                (false, _) => 0.9,
                (true, None) => 0.6,
                (true, Some(_)) => 0.0,
            };
            0.4 + 0.014 * operations * self.costs.float + written
        });
        let beams = self.beams.map_or(0, |beams| beams.next_multiple_of(self.costs.beam_width)) as f64;
        let after_beams = if self.integrate.is_some() { 0.3 } else { 3.5 };
        let back = beams * (0.0093 * self.costs.dot * voltages + after_beams * self.channels as f64);
        (front * voltages + back) * self.spectra_per_firing() as f64 * 1e-9
    }

    fn best_batch(&self) -> u64 {
        // A filter bank alone only has its look-ahead to repay.
        let spectra = if self.beams.is_some() { SWEEP } else { SWEEP / 2 };
        (spectra as u64).div_ceil(self.spectra_per_firing())
    }

    fn scratch_bytes(&self, firings: u64) -> usize {
        Scratch::measure(|scratch| Workspace::new(self, firings, scratch))
    }

    fn resident_bytes(&self) -> usize {
        let filter = self.channelize().map_or(0, |op| op.channels * (op.taps + 3) * size_of::<f32>());
        let gains = if self.corrects { Gains::bytes::<S>(self.antennas, self.channels) } else { 0 };
        self.geometry()
            .map_or(0, |geometry| geometry.bytes::<S>(self.channels))
            .saturating_add(filter + gains)
    }

    fn build(&self, tables: &[Bytes]) -> Box<dyn Kernel> {
        self.assemble(tables, self.weights(tables.last().cloned().into_iter()))
    }

    fn arrange(&self, rows: &mut dyn Iterator<Item = Bytes>) -> Option<Arrangement> {
        Some(self.weights(rows)?)
    }

    fn arranges(&self) -> bool {
        self.beams.is_some()
    }

    fn build_around(&self, others: &[Bytes], last: Arrangement) -> Option<Box<dyn Kernel>> {
        let weights = self.beams.and(last.downcast().ok())?;
        Some(self.assemble(others, Some(weights)))
    }
}

struct Built<S: Multiplies> {
    pipeline: Pipeline<S>,
    filter: Option<Filter>,
    gains: Option<Gains>,
    weights: Option<Arc<Weights<S, S::Appraisal>>>,
}

/// A batch's scratch. What a pipeline does not need is absent or empty.
struct Workspace<'a, S: Multiplies> {
    filter_bank: Option<FilterBank<'a, S>>,
    voltages: Voltages<'a, S>,
    beamformer: Option<Beamformer<'a, S, S::Multiplier<'a>>>,
    unfinished: &'a mut [Powers<S>],
    held: &'a mut [Complex<Wide<S>>],
}

impl<'a, S: Multiplies> Workspace<'a, S> {
    fn new(pipeline: &Pipeline<S>, firings: u64, scratch: &mut Scratch<'a>) -> Self {
        let Pipeline { simd, antennas, channels, corrects, beams, integrate, .. } = *pipeline;
        let spectra = firings.saturating_mul(pipeline.spectra_per_firing()).min(SWEEP as u64) as usize;
        let panels = pipeline.geometry().map_or(0, |geometry| geometry.panels);
        Workspace {
            filter_bank: pipeline.channelize().map(|op| FilterBank::new(simd, channels, op.taps, scratch)),
            voltages: Voltages::new(
                antennas,
                channels,
                if corrects || beams.is_some() { spectra } else { 0 },
                scratch,
            ),
            beamformer: pipeline.geometry().map(|geometry| Beamformer::new(simd, geometry, spectra, scratch)),
            unfinished: scratch.take(if integrate.is_some() { channels * panels } else { 0 }),
            held: scratch.take(if integrate.is_some() { 0 } else { panels * spectra * HELD_CHANNELS }),
        }
    }
}

impl<S: Multiplies> Kernel for Built<S> {
    fn run(&self, batch: Batch<'_>) -> Result<(), Fault> {
        // Nothing here can fail, and an abandoned batch may leave anything behind.
        let (Ok(()) | Err(Abandoned)) = self.sweep_through(batch);
        Ok(())
    }
}

impl<S: Multiplies> Built<S> {
    fn sweep_through(&self, batch: Batch<'_>) -> Result<(), Abandoned> {
        let Pipeline { simd, antennas, channels, beams, integrate, .. } = self.pipeline;
        let Range { start, end } = batch.firings;
        let mut space = Workspace::new(&self.pipeline, end - start, &mut Scratch::new(batch.scratch));
        let (window, output, poll) = (&batch.reads[0], &mut *batch.writes[0], Poll(batch.abandoned));
        let all = start * self.pipeline.spectra_per_firing()..end * self.pipeline.spectra_per_firing();

        for first in all.clone().step_by(SWEEP) {
            let spectra = first..all.end.min(first + SWEEP as u64);
            let (done, count) = ((first - all.start) as usize, (spectra.end - first) as usize);
            // Where this sweep's tokens lie, if each spectrum gives one of this many rows of channels.
            let span = |rows: usize| done * rows * channels..(done + count) * rows * channels;

            match (space.filter_bank.as_mut().zip(self.filter.as_ref()), &self.gains) {
                (None, _) => space.voltages.read(simd, window, spectra, poll)?,
                (Some((bank, filter)), Some(gains)) => {
                    let mut sink = Corrector { simd, gains, voltages: &mut space.voltages };
                    bank.run(filter, window, spectra, &mut sink, poll)?;
                }
                (Some((bank, filter)), None) => {
                    let tokens = &mut cast_slice_mut(output)[span(antennas)];
                    bank.run(filter, window, spectra, &mut SpectraWriter { antennas, tokens }, poll)?;
                    continue;
                }
            }

            let (Some(beamformer), Some(weights), Some(beams)) =
                (&mut space.beamformer, &self.weights, beams)
            else {
                space.voltages.write(&mut cast_slice_mut(output)[span(antennas)]);
                continue;
            };
            if let Some(integrate) = integrate {
                let (unfinished, tokens) = (&mut *space.unfinished, cast_slice_mut(output));
                let mut sink = Detector { beams, channels, integrate, done, unfinished, tokens };
                beamformer.run(weights, &space.voltages, count, &mut sink, poll)?;
            } else {
                let tokens = &mut cast_slice_mut(output)[span(beams)];
                let mut sink = BeamWriter { beams, channels, held: space.held, tokens };
                beamformer.run(weights, &space.voltages, count, &mut sink, poll)?;
            }
        }
        Ok(())
    }
}

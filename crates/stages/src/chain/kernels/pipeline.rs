//! Kernels for the stretches of the chain that have a filter bank, an intake or a beamformer.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::cast_slice_mut;
use bytes::Bytes;
use retune_graph::{Arrangement, Batch, Fault, Kernel, Op, Recipe, Window};

use super::beamformer::{BeamSink, Beamformer, TILE_CHANNELS};
use super::beams::{BeamWriter, Detection, Detector, Power, Powers, Sum};
use super::costs::KernelCosts;
use super::covariance::Covariance;
use super::filter_bank::{
    Corrector, Filter, FilterBank, GROUP, Gains, SpectraSink, SpectraWriter, without_byte_axis,
};
use super::intake::{Intake, Layout};
use super::method::Method;
use super::multipliers::Multiplies;
use super::scratch::Scratch;
use super::simd::QUAD;
use super::small_array::SmallArray;
use super::tiles::{Abandoned, COLUMNS, Sharers, matrix};
use super::voltages::{LINE_TILES, Voltages};
use super::weights::{Geometry, Weights};
use crate::chain::channelize::Channelize;
use crate::chain::detect::Products;
use crate::chain::unpack::Unpack;

/// The spectra that go through a pipeline together. More would need more memory for their voltages, and
/// fewer would not hide the time that the weights take to arrive from it.
pub const SWEEP: usize = 64;

/// With fewer, a tile has so few samples that most of what it unpacked would be its neighbours'.
const MIN_CHANNELS_FOR_STRIPS: usize = 64;

/// Consecutive stages of channelize, correct, beamform and detect, with the lengths of their slice.
#[derive(Clone)]
pub struct Pipeline<S> {
    pub simd: S,
    pub costs: KernelCosts,
    pub antennas: usize,
    pub pols: usize,
    pub channels: usize,
    /// It comes just before `channelize`.
    pub unpack: Option<Unpack>,
    pub channelize: Option<Arc<dyn Op>>,
    /// Of the spectra that it reads, if it does not channelize.
    pub layout: Option<Layout>,
    pub corrects: bool,
    pub beams: Option<usize>,
    pub detection: Option<Detection>,
    pub products: Products,
    /// Of the last stage. Only an `unstack` has more than 1.
    pub push: u64,
}

impl<S: Multiplies> Pipeline<S> {
    fn channelize(&self) -> Option<&Channelize> {
        self.channelize.as_deref().and_then(super::recipe::downcast)
    }

    /// Each polarisation of each antenna.
    fn feeds(&self) -> usize {
        self.antennas * self.pols
    }

    fn lengths(&self) -> [usize; 3] {
        [self.antennas, self.pols, self.channels]
    }

    fn geometry(&self) -> Option<Geometry> {
        self.beams.map(|beams| Geometry::new::<S>(self.antennas, beams))
    }

    /// At most.
    fn spectra_per_firing(&self) -> u64 {
        self.detection.map_or(self.push, |detection| detection.parts().max_len())
    }

    fn first_spectrum(&self, firing: u64) -> u64 {
        self.detection.map_or(firing * self.push, |detection| detection.parts().start(firing))
    }

    /// The spectra of a sweep, in a batch of this many firings.
    fn sweep(&self, firings: u64) -> usize {
        firings.saturating_mul(self.spectra_per_firing()).min(SWEEP as u64) as usize
    }

    /// The seconds for one spectrum: up to its voltages, and from there on.
    fn phase_seconds(&self) -> [f64; 2] {
        // Nanoseconds for each element, fitted to AVX-512 at 3 GHz with three real products for a complex one.
        let voltages = self.feeds().next_multiple_of(self.costs.lanes) as f64 * self.channels as f64;
        let front = self.channelize().map_or(1.1, |op| {
            let extras = if op.encoding.is_real() { 10.0 } else { 0.0 }
                + if op.tracking.is_some() { 20.0 } else { 0.0 }
                + if self.unpack.is_some() { 10.0 } else { 0.0 };
            let operations = 20.0 + extras + 2.0 * op.taps as f64 + 3.0 * f64::from(op.channels.ilog2());
            let written = match (self.corrects, self.beams) {
                (false, _) => 0.9,
                (true, None) => 0.6,
                (true, Some(_)) => 0.0,
            };
            0.4 + 0.014 * operations * self.costs.float + written
        });
        let beams = self.beams.map_or(0, |beams| beams.next_multiple_of(self.costs.beam_width)) as f64;
        let after_beams = if self.detection.is_some() { 0.3 } else { 3.5 };
        let back = beams
            * (0.0093 * self.costs.dot * voltages
                + after_beams * (self.pols.max(self.products.count()) * self.channels) as f64);
        let share = match self.method_with(self.costs) {
            (Method::Covariance, share) => share,
            // With few beams, the first phase takes most of the time either way.
            (Method::Panels | Method::SmallArray, _) => 1.0,
        };
        [front * voltages * 1e-9, share * back * 1e-9]
    }

    fn cores(&self, firings: u64, cores_for: impl Fn(f64) -> usize) -> usize {
        cores_for(self.sweep(firings) as f64 * self.phase_seconds().iter().sum::<f64>())
    }

    /// It comes with the room that a [`Corrector`] needs.
    fn filter_bank<'a>(
        &self,
        spectra: usize,
        scratch: &mut Scratch<'a>,
    ) -> Option<(FilterBank<'a, S>, &'a mut [S::Words])> {
        let bank =
            FilterBank::new(self.simd, self.unpack, self.channelize()?, self.feeds(), spectra, scratch);
        Some((
            bank,
            Corrector::<S>::waiting(if self.corrects { self.pols } else { 0 }, self.channels, scratch),
        ))
    }

    fn beamformer<'a>(
        &self,
        spectra: usize,
        scratch: &mut Scratch<'a>,
    ) -> Option<Beamformer<'a, S, S::Multiplier<'a>>> {
        let rows = Voltages::rows(self.pols, spectra);
        let holds = self.detection.map_or(rows, |it| it.most_sums(spectra) * self.products.count());
        Some(Beamformer::new(self.simd, self.geometry()?, rows, holds, scratch))
    }

    fn method(&self) -> Method {
        self.method_with(KernelCosts::of::<S>()).0
    }

    /// See [`Method::choose`]. A pipeline may claim the costs of another instruction set than its own.
    fn method_with(&self, costs: KernelCosts) -> (Method, f64) {
        let Some((beams, detection)) = self.beams.zip(self.detection) else { return (Method::Panels, 1.0) };
        Method::choose(costs, [self.antennas, self.pols, beams], detection.parts(), self.products)
    }

    fn covariance<'a>(&self, spectra: usize, scratch: &mut Scratch<'a>) -> Option<Covariance<'a, S>> {
        let (lengths, sums) = ([self.antennas, self.pols, self.beams?], self.detection?.most_sums(spectra));
        (self.method() == Method::Covariance)
            .then(|| Covariance::new(self.simd, lengths, self.products, sums, scratch))
    }

    fn small_array<'a>(&self, scratch: &mut Scratch<'a>) -> Option<SmallArray<'a, S>> {
        (self.method() == Method::SmallArray).then(|| SmallArray::new(self.simd, self.antennas, scratch))
    }

    fn weights(&self, rows: impl Iterator<Item = Bytes>) -> Option<Arc<Weights<S, S::Appraisal>>> {
        Some(Arc::new(Weights::new(self.simd, rows, self.channels, self.antennas, self.beams?)))
    }

    fn assemble(&self, tables: &[Bytes], weights: Option<Arc<Weights<S, S::Appraisal>>>) -> Box<dyn Kernel> {
        let mut tables = tables.iter().map(|table| &table[..]);
        let filter = self.channelize().map(|op| Filter::new(self.simd, op, &mut tables));
        let table = tables.next().filter(|_| self.corrects);
        let intake = self.layout.as_ref().map(|layout| Intake::new(self.simd, layout, self.lengths(), table));
        let gains = filter.as_ref().zip(table).map(|(filter, table)| Gains::new(table, filter));
        Box::new(Built { pipeline: self.clone(), filter, gains, intake, weights })
    }
}

impl<S: Multiplies> Recipe for Pipeline<S> {
    fn stages(&self) -> usize {
        let stages = [
            self.unpack.is_some(),
            self.channelize.is_some(),
            self.corrects,
            self.beams.is_some(),
            self.detection.is_some(),
        ];
        stages.into_iter().filter(|&covered| covered).count() + self.layout.as_ref().map_or(0, |it| it.stages)
    }

    fn seconds(&self) -> f64 {
        let parts = self.detection.map(Detection::parts);
        self.phase_seconds().iter().sum::<f64>()
            * parts.map_or(self.push as f64, |it| it.window() as f64 / it.count() as f64)
    }

    fn best_batch(&self) -> u64 {
        // A filter bank alone only has its look-ahead to repay.
        let spectra = if self.beams.is_some() { SWEEP } else { SWEEP / 2 };
        (spectra as u64).div_ceil(self.spectra_per_firing())
    }

    fn scratch_bytes(&self, firings: u64) -> usize {
        let phases = [
            Scratch::measure(|scratch| self.filter_bank(self.sweep(firings), scratch)),
            Scratch::measure(|scratch| self.small_array(scratch)),
            Scratch::measure(|scratch| self.covariance(self.sweep(firings), scratch)),
            Scratch::measure(|scratch| {
                Some(Intake::<S>::room(self.layout.as_ref()?, self.lengths(), scratch))
            }),
            Scratch::measure(|scratch| self.beamformer(self.sweep(firings), scratch)),
        ];
        let shared = Scratch::measure(|scratch| Workspace::new(self, firings, &[], scratch));
        shared.saturating_add(phases.into_iter().fold(0, usize::max))
    }

    fn speedup(&self, firings: u64, cores_for: &dyn Fn(f64) -> usize) -> f64 {
        let (cores, [front, back]) = (self.cores(firings, cores_for), self.phase_seconds());
        let shared = |seconds: f64, tiles: usize| seconds * tiles.div_ceil(cores) as f64 / tiles as f64;
        let (groups, bands) = (self.feeds().div_ceil(GROUP), self.channels.div_ceil(TILE_CHANNELS));
        (front + back) / (shared(front, groups) + shared(back, bands))
    }

    fn reads_strips(&self) -> bool {
        self.channelize.is_some() && self.unpack.is_none() && self.channels >= MIN_CHANNELS_FOR_STRIPS
    }

    fn resident_bytes(&self) -> usize {
        let filter = self.channelize().map_or(0, Filter::<S>::bytes);
        let gains = match (self.corrects, &self.layout) {
            (false, _) => 0,
            (true, None) => Gains::bytes(self.feeds(), self.channels),
            (true, Some(_)) => Intake::<S>::gains_bytes(self.lengths()),
        };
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
    filter: Option<Filter<S>>,
    gains: Option<Gains>,
    intake: Option<Intake<S>>,
    weights: Option<Arc<Weights<S, S::Appraisal>>>,
}

/// What the cores of a batch share. What a pipeline does not need is empty.
struct Workspace<'a, S: Multiplies> {
    voltages: Voltages<'a>,
    unfinished: &'a mut [Powers<S>],
}

impl<'a, S: Multiplies> Workspace<'a, S> {
    fn new(pipeline: &Pipeline<S>, firings: u64, slots: &'a [usize], scratch: &mut Scratch<'a>) -> Self {
        let Pipeline { channels, corrects, beams, detection, products, .. } = *pipeline;
        let spectra = if (corrects && pipeline.channelize.is_some()) || beams.is_some() {
            pipeline.sweep(firings)
        } else {
            0
        };
        let panels = pipeline.geometry().map_or(0, |geometry| geometry.panels);
        let line_tiles = Corrector::<S>::least_line_tiles(channels, spectra);
        Workspace {
            voltages: Voltages::new(pipeline.lengths(), spectra, line_tiles, slots, scratch),
            unfinished: scratch.take(if detection.is_some() {
                channels * panels * products.count()
            } else {
                0
            }),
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
        let Pipeline { simd, pols, channels, beams, detection, .. } = self.pipeline;
        let feeds = self.pipeline.feeds();
        let (Range { start, end }, worker) = (batch.firings, batch.worker);
        let mut scratch = Scratch::new(batch.scratch);
        let Workspace { mut voltages, unfinished } = Workspace::new(
            &self.pipeline,
            end - start,
            self.filter.as_ref().map_or(&[], Filter::slots),
            &mut scratch,
        );
        let cores = self.pipeline.cores(end - start, |seconds| worker.cores_for(seconds));
        let sharers = &mut Sharers { worker, cores, scratch: scratch.rest() };
        let (window, output) = (&batch.reads[0], &mut *batch.writes[0]);
        let has_byte_axis =
            self.pipeline.unpack.is_some() && window.name.region.0.len() > 1 + usize::from(pols > 1);
        let by_feed = has_byte_axis.then(|| without_byte_axis(window));
        let by_feed = by_feed.as_ref().map(|(name, parts)| Window::new(name.clone(), parts));
        let window = by_feed.as_ref().unwrap_or(window);
        let all = self.pipeline.first_spectrum(start)..self.pipeline.first_spectrum(end);

        for spectra in self.sweeps(all.clone()) {
            let first = spectra.start;
            let (done, count) = ((first - all.start) as usize, (spectra.end - first) as usize);
            // Where this sweep's tokens lie, if each spectrum gives one of this many rows of channels.
            let span = |rows: usize| done * rows * channels..(done + count) * rows * channels;

            match (&self.filter, &self.gains) {
                (None, _) => {
                    let intake = self.intake.as_ref().expect("what has no filter bank has an intake");
                    if beams.is_none() {
                        intake.write(window, spectra, &mut cast_slice_mut(output)[span(feeds)], sharers)?;
                        continue;
                    }
                    intake.read(window, spectra, &mut voltages, sharers)?;
                }
                (Some(_), Some(gains)) => {
                    let (line_tiles, mut records) = (voltages.line_tiles(), voltages.by_run());
                    let bands =
                        records.axis_chunks_iter_mut(COLUMNS, GROUP / QUAD * (channels + 1) * 2 * line_tiles);
                    self.channelize(window, spectra, bands, sharers, |records, waiting, run| {
                        let records = records.reborrow();
                        run(&mut Corrector {
                            simd,
                            gains,
                            feeds,
                            pols,
                            channels,
                            waiting,
                            records,
                            line_tiles,
                        })
                    })?;
                }
                (Some(filter), None) => {
                    let mut tokens = matrix(&mut cast_slice_mut(output)[span(feeds)], feeds * channels);
                    let bands = tokens.axis_chunks_iter_mut(COLUMNS, GROUP * channels);
                    self.channelize(window, spectra, bands, sharers, |tokens, _, run| {
                        run(&mut SpectraWriter { filter, tokens: tokens.reborrow() })
                    })?;
                    continue;
                }
            }

            match (beams, detection) {
                (None, _) => voltages.write(simd, &mut cast_slice_mut(output)[span(feeds)], sharers)?,
                (Some(_), Some(detection)) => {
                    let sums = &detection.sums(start, first..first + count as u64);
                    let detect = match detection {
                        Detection::Whole(_) => Self::detect::<f32>,
                        Detection::Partial(_) => Self::detect::<u64>,
                    };
                    detect(self, &voltages, sums, unfinished, output, sharers)?;
                }
                (Some(beams), None) => {
                    let mut tokens = matrix(&mut cast_slice_mut(output)[span(beams * pols)], channels);
                    let bands = tokens.axis_chunks_iter_mut(COLUMNS, TILE_CHANNELS);
                    self.beamform(
                        &voltages,
                        count,
                        bands.map(|tokens| BeamWriter { beams, pols, tokens }),
                        sharers,
                    )?;
                }
            }
        }
        Ok(())
    }

    /// Cuts spectra into sweeps. One ends early where a coarse delay steps, since its spectra share their samples.
    fn sweeps(&self, mut spectra: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let delays = self.filter.as_ref().and_then(Filter::delays);
        std::iter::from_fn(move || {
            let (first, end) = (spectra.start, spectra.end.min(spectra.start + SWEEP as u64));
            spectra.start = delays.map_or(end, |delays| delays.next_step(first, end));
            (first < end).then_some(first..spectra.start)
        })
    }

    /// The first phase. Each group of feeds has a band, for which `with_sink` makes a sink and runs the filter bank.
    fn channelize<B>(
        &self,
        window: &Window,
        spectra: Range<u64>,
        bands: impl ExactSizeIterator<Item = B> + Send,
        sharers: &mut Sharers,
        with_sink: impl Fn(B, &mut [S::Words], &mut dyn FnMut(&mut dyn SpectraSink<S>)) + Sync,
    ) -> Result<(), Abandoned> {
        sharers.share(bands.enumerate(), |bands, scratch, poll| {
            let parts = self
                .pipeline
                .filter_bank((spectra.end - spectra.start) as usize, scratch)
                .zip(self.filter.as_ref());
            let ((mut bank, waiting), filter) = parts.expect("this pipeline channelizes");
            for (group, band) in bands {
                poll.check()?;
                with_sink(band, waiting, &mut |sink| bank.run(filter, window, group, &spectra, sink));
            }
            Ok(())
        })
    }

    /// Takes a sweep's voltages through the beamformer, and sums their powers into `output`.
    fn detect<P: Power>(
        &self,
        voltages: &Voltages,
        sums: &[Sum],
        unfinished: &mut [Powers<S>],
        output: &mut [u8],
        sharers: &mut Sharers<'_>,
    ) -> Result<(), Abandoned> {
        let (beams, channels) =
            (self.pipeline.beams.expect("only beams are detected"), self.pipeline.channels);
        let mut tokens = matrix(cast_slice_mut::<u8, P>(output), channels);
        let unfinished = unfinished.chunks_mut(unfinished.len() / channels * TILE_CHANNELS);
        let bands = tokens.axis_chunks_iter_mut(COLUMNS, TILE_CHANNELS).zip(unfinished);
        let products = self.pipeline.products;
        let sinks = bands.map(|(tokens, unfinished)| Detector { beams, products, sums, unfinished, tokens });
        let spectra = sums.iter().map(Sum::spectra).sum();
        // The other methods read whole lines.
        let method =
            if voltages.line_tiles() == LINE_TILES { self.pipeline.method() } else { Method::Panels };
        if method == Method::Covariance {
            return sharers.share(sinks.enumerate(), |sinks, scratch, poll| {
                let parts = self.pipeline.covariance(spectra, scratch).zip(self.weights.as_ref());
                let (mut covariance, weights) = parts.expect("this pipeline forms beams");
                for (tile, mut detector) in sinks {
                    poll.check()?;
                    covariance.run(weights, voltages, spectra, tile, &mut detector);
                }
                Ok(())
            });
        }
        if method == Method::Panels {
            return self.beamform(voltages, spectra, sinks, sharers);
        }
        sharers.share(sinks.enumerate(), |sinks, scratch, poll| {
            let parts = self.pipeline.small_array(scratch).zip(self.weights.as_ref());
            let (mut array, weights) = parts.expect("this pipeline forms beams");
            for (tile, mut detector) in sinks {
                poll.check()?;
                array.run(weights, voltages, spectra, tile, &mut detector);
            }
            Ok(())
        })
    }

    /// The second phase, with a sink for each tile of channels.
    fn beamform(
        &self,
        voltages: &Voltages,
        spectra: usize,
        sinks: impl ExactSizeIterator<Item = impl BeamSink<S>> + Send,
        sharers: &mut Sharers,
    ) -> Result<(), Abandoned> {
        sharers.share(sinks.enumerate(), |sinks, scratch, poll| {
            let parts = self.pipeline.beamformer(spectra, scratch).zip(self.weights.as_ref());
            let (mut beamformer, weights) = parts.expect("this pipeline forms beams");
            beamformer.run(weights, voltages, Voltages::rows(self.pipeline.pols, spectra), sinks, poll)
        })
    }
}

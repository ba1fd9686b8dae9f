//! `channelize` for one feed and one run of spectra at a time. A feed is one polarisation of one antenna.
//!
//! The lanes of a vector are neighbours in time, and after the FFT in frequency. So one spectrum fits the nearest
//! cache, and the cost of a feed does not depend on how many there are. The `samples` of each feed become a series,
//! which goes through the `fir` filter, the `fft`, any `tracker`, and one of the `sinks`.

mod fft;
mod fir;
mod samples;
mod sinks;
mod tracker;
mod transpose;

use std::ops::Range;

use retune_graph::Window;
use retune_packing::Strip;

use super::prefetch::Prefetch;
use super::scratch::{CACHE_LINE, Scratch};
use super::simd::Simd;
use super::voltages::RUN;
use crate::chain::Complex;
use crate::chain::channelize::Channelize;
use crate::chain::encoding::Encoding;
use crate::chain::tracking::DelayModel;
use fft::Fft;
use fir::Fir;
use samples::Group;
pub use sinks::{Corrector, Gains, SpectraSink, SpectraWriter};
use tracker::{Tracker, Tracking};

/// The feeds that a core takes at a time: as many as a strip of a packed block has, so that none is unpacked twice.
pub const GROUP: usize = 16;

/// As many points of one spectrum as a vector has lanes.
type Points<S> = Complex<<S as Simd>::Floats>;

/// What the filter bank works out in advance from its stage and tables.
pub struct Filter<S: Simd> {
    /// A bound on either part of any spectrum, with room for rounding.
    greatest: f64,
    taps: Vec<Points<S>>,
    fft: Fft<S>,
    tracking: Option<Tracking>,
}

impl<S: Simd> Filter<S> {
    /// Roughly.
    pub fn bytes(op: &Channelize) -> usize {
        op.channels * (op.taps + 6) * size_of::<Complex<f32>>()
    }

    /// Takes the stage's tables from `tables`.
    pub fn new(simd: S, op: &Channelize, tables: &mut dyn Iterator<Item = &[u8]>) -> Self {
        let ((filter, delays), fft) = (op.read_tables(tables), Fft::new(simd, op));
        // Untangling adds two points, whose filter has been halved.
        let scale = if op.encoding.is_real() { 4.0 } else { 1.0 } * op.encoding.max_magnitude();
        Filter {
            greatest: scale * filter.as_flattened().iter().map(|h| f64::from(h.abs())).sum::<f64>(),
            taps: fir::arrange::<S>(&filter, op.channels),
            tracking: delays.map(|delays| Tracking::new(delays, &fft)),
            fft,
        }
    }

    pub fn delays(&self) -> Option<&DelayModel> {
        self.tracking.as_ref().map(Tracking::model)
    }
}

pub struct FilterBank<'a, S: Simd> {
    simd: S,
    feeds: usize,
    pop: usize,
    taps: usize,
    encoding: Encoding,
    /// For each feed of a group, `pitch` bytes: the samples under one run of spectra, in order of time.
    series: &'a mut [u8],
    pitch: usize,
    /// Where packed samples are unpacked, a page at a time.
    unpacked: &'a mut [u8],
    fir: Fir<'a, S>,
    /// A spectrum, and room for another while real samples are untangled.
    spectra: [&'a mut [Points<S>]; 2],
    tracker: Option<Tracker<'a, S>>,
}

impl<'a, S: Simd> FilterBank<'a, S> {
    pub fn new(simd: S, op: &Channelize, feeds: usize, scratch: &mut Scratch<'a>) -> Self {
        let Channelize { channels, taps, encoding, .. } = *op;
        let tokens = (RUN + taps - 1) * op.pop() + op.tracking.map_or(0, |geometry| 2 * geometry.max_delay);
        // An odd number of lines spreads the feeds over cache sets.
        let pitch = ((tokens * encoding.bytes() + fir::OVERREACH).div_ceil(CACHE_LINE) | 1) * CACHE_LINE;
        let vectors = fft::vectors::<S>(channels);
        FilterBank {
            simd,
            feeds,
            pop: op.pop(),
            taps,
            encoding,
            series: scratch.take(feeds.min(GROUP) * pitch),
            pitch,
            unpacked: scratch.take(Strip::ROOM + transpose::OVERREACH),
            fir: Fir::new(simd, op, scratch),
            spectra: [scratch.take(vectors), scratch.take(if encoding.is_real() { vectors } else { 0 })],
            tracker: Tracker::new(simd, op, scratch),
        }
    }

    /// Hands `sink` one group's `spectra`, whose coarse delays must be the same.
    pub fn run(
        &mut self,
        filter: &Filter<S>,
        window: &Window,
        group: usize,
        spectra: &Range<u64>,
        sink: &mut dyn SpectraSink<S>,
    ) {
        let FilterBank { simd, pop, pitch, .. } = *self;
        let (feeds, bytes) = (group * GROUP..self.feeds.min((group + 1) * GROUP), self.encoding.bytes());
        let mut tracker = self.tracker.as_mut().zip(filter.tracking.as_ref());
        let offset = |feed| tracker.as_ref().map_or(0, |(it, with)| it.offset(with, feed, spectra.start));
        let offsets = Vec::from_iter(feeds.clone().map(offset));
        let least = offsets.iter().copied().fold(usize::MAX, usize::min);
        // The tokens that one run of spectra shares with the next.
        let shared = (self.taps - 1) * pop + offsets.iter().copied().fold(0, usize::max) - least;
        let start_of = |spectrum: u64| spectrum * pop as u64 + least as u64;
        let end_of = |spectrum: u64| start_of(spectrum.min(spectra.end)) + shared as u64;
        let samples =
            Group::new(window, feeds.clone(), bytes, &(start_of(spectra.start)..end_of(spectra.end)));
        let mut prefetch = Prefetch::default();

        for (run, first) in spectra.clone().step_by(RUN).enumerate() {
            let (count, kept) = (RUN.min((spectra.end - first) as usize), if run == 0 { 0 } else { shared });
            let new = start_of(first) + kept as u64..end_of(first + RUN as u64);
            let next = new.end..end_of(first + 2 * RUN as u64);
            prefetch.plan(feeds.len() * count * filter.fft.bursts(), |it| samples.prefetch(next, it));

            for (member, (feed, &offset)) in feeds.clone().zip(&offsets).enumerate() {
                let series = &mut self.series[member * pitch..];
                samples.transpose(simd, member, &new, (&mut series[kept * bytes..], pitch), self.unpacked);
                self.fir.run(&filter.taps, &series[(offset - least) * bytes..], count);
                series.copy_within(count * pop * bytes..(count * pop + shared) * bytes, 0);
                if let Some((tracker, tracking)) = &mut tracker {
                    tracker.prepare(tracking, feed, first..first + count as u64, offset);
                }
                for index in 0..count {
                    let [spectrum, spare] = &mut self.spectra;
                    filter.fft.transform(self.fir.output(index), spectrum, &mut prefetch);
                    if self.encoding.is_real() {
                        filter.fft.untangle(spectrum, spare);
                        std::mem::swap(spectrum, spare);
                    }
                    if let Some((tracker, tracking)) = &mut tracker {
                        tracker.rotate(tracking, index, spectrum);
                    }
                    sink.take(feed, run * RUN + index, spectrum);
                }
                sink.end_run(feed, run);
            }
        }
    }
}

//! `channelize` for one feed and one run of spectra at a time. A feed is one polarisation of one antenna.
//!
//! The lanes of a vector are neighbours in time, and after the FFT in frequency. So one spectrum fits the nearest
//! cache, and the cost of a feed does not depend on how many there are. The `samples` of each feed become a series,
//! which goes through the `fir` filter, the `fft`, any `tracker`, and one of the `sinks`.
//! With [few channels](fft::is_few), the lanes are neighbouring spectra from the filter on.

mod fft;
mod fir;
mod samples;
mod sinks;
mod tracker;
mod widener;

use std::ops::Range;

use retune_graph::Window;
use retune_packing::Strip;

use super::prefetch::Prefetch;
use super::scratch::{CACHE_LINE, Scratch};
use super::simd::Simd;
use super::transpose;
use crate::chain::Complex;
use crate::chain::channelize::Channelize;
use crate::chain::encoding::Encoding;
use crate::chain::tracking::DelayModel;
use crate::chain::unpack::Unpack;
use fft::Fft;
use fir::Fir;
use samples::Group;
pub use sinks::{Corrector, Gains, SpectraSink, SpectraWriter, transposed};
pub use tracker::product;
use tracker::{Tracker, Tracking};
use widener::Widener;
pub use widener::without_byte_axis;

/// The feeds that a core takes at a time. They fill a cache line of a plain token, or two strips of a packed block.
pub const GROUP: usize = 32;

/// Small FFTs are done together, up to this many points, since one alone would keep waiting for its own results.
const POINTS_TOGETHER: usize = 1024;

/// If a bundle's series take more, they leave the cache. The next feed's is then prefetched, and not the next samples.
const CACHED_BYTES: usize = 2 << 20;

/// As many points as a vector has lanes.
pub type Points<S> = Complex<<S as Simd>::Floats>;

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

    /// Where a [`Corrector`] puts each channel.
    pub fn slots(&self) -> &[usize] {
        self.fft.slots()
    }

    pub fn delays(&self) -> Option<&DelayModel> {
        self.tracking.as_ref().map(Tracking::model)
    }
}

pub struct FilterBank<'a, S: Simd> {
    simd: S,
    feeds: usize,
    pop: usize,
    run_len: usize,
    spectra_per_row: usize,
    /// How many spectra are transformed together.
    together: usize,
    taps: usize,
    encoding: Encoding,
    /// For each feed of a bundle, `pitch` bytes: the samples under one run of spectra, in order of time. After them
    /// is room for those that each feed of the group keeps for its next run.
    series: &'a mut [u8],
    pitch: usize,
    /// Where packed samples are unpacked, a page at a time.
    unpacked: &'a mut [u8],
    widener: Option<Widener<'a, S>>,
    fir: Fir<'a, S>,
    /// The spectra that are transformed together, and room for as many while real samples are untangled.
    spectra: [&'a mut [Points<S>]; 2],
    tracker: Option<Tracker<'a, S>>,
}

impl<'a, S: Simd> FilterBank<'a, S> {
    /// For sweeps of at most so many `spectra`.
    pub fn new(
        simd: S,
        unpack: Option<Unpack>,
        op: &Channelize,
        feeds: usize,
        spectra: usize,
        scratch: &mut Scratch<'a>,
    ) -> Self {
        let Channelize { channels, taps, encoding, .. } = *op;
        let run_len = fft::run_len::<S>(channels);
        let shared = (taps - 1) * op.pop() + op.tracking.map_or(0, |geometry| 2 * geometry.max_delay);
        let lines = |tokens: usize| (tokens * encoding.bytes() + fir::OVERREACH).div_ceil(CACHE_LINE);
        let longest_run = if fft::is_few::<S>(channels) { run_len } else { run_len.min(spectra) };
        // An odd number of lines spreads the feeds over cache sets.
        let pitch = (lines(longest_run * op.pop() + shared) | 1) * CACHE_LINE;
        let kept_bytes = if spectra > run_len { shared * encoding.bytes() } else { 0 };
        let together = (POINTS_TOGETHER / channels).clamp(fft::spectra_per_row::<S>(channels), run_len);
        let vectors = together * channels / S::LANES;
        FilterBank {
            simd,
            feeds,
            pop: op.pop(),
            run_len,
            spectra_per_row: fft::spectra_per_row::<S>(channels),
            together,
            taps,
            encoding,
            series: scratch.take(feeds.min(GROUP) * (pitch + kept_bytes)),
            pitch,
            unpacked: scratch.take(Strip::ROOM + transpose::OVERREACH),
            widener: unpack.map(|op| Widener::new(simd, op, scratch)),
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
        let FilterBank { simd, pop, pitch, run_len, .. } = *self;
        let (feeds, bytes) = (group * GROUP..self.feeds.min((group + 1) * GROUP), self.encoding.bytes());
        let tracker = self.tracker.as_ref().zip(filter.tracking.as_ref());
        let offset = |feed| tracker.map_or(0, |(it, with)| it.offset(with, feed, spectra.start));
        let offsets = Vec::from_iter(feeds.clone().map(offset));
        let least = offsets.iter().copied().fold(usize::MAX, usize::min);
        // The tokens that one run of spectra shares with the next.
        let shared = (self.taps - 1) * pop + offsets.iter().copied().fold(0, usize::max) - least;
        let start_of = |spectrum: u64| spectrum * pop as u64 + least as u64;
        let end_of = |spectrum: u64| start_of(spectrum.min(spectra.end)) + shared as u64;
        let stored_bytes = self.widener.as_ref().map_or(bytes, Widener::feed_bytes);
        let samples = Group::new(
            window,
            feeds.clone(),
            stored_bytes,
            &self.stored(start_of(spectra.start)..end_of(spectra.end)),
        );
        let first_of = |run: usize| spectra.start + (run * run_len) as u64;
        let new_in = |run: usize| {
            (if run == 0 { start_of(spectra.start) } else { end_of(first_of(run)) })
                ..end_of(first_of(run + 1))
        };

        // Bundles take turns in the same series, which then stay in the cache. A lone one keeps its samples in place.
        let (bundles, mut prefetch) = (samples.bundles(), Prefetch::default());
        let kept_by = |member: usize| {
            let start = if bundles.len() == 1 {
                member * pitch
            } else {
                feeds.len() * pitch + member * shared * bytes
            };
            start..start + shared * bytes
        };
        let turn = |index: usize| (index / bundles.len(), &bundles[index % bundles.len()]);
        for index in 0..((spectra.end - spectra.start) as usize).div_ceil(run_len) * bundles.len() {
            let ((run, bundle), (next_run, next_bundle)) = (turn(index), turn(index + 1));
            let of_run = first_of(run)..first_of(run + 1).min(spectra.end);
            let count = (of_run.end - of_run.start) as usize;
            let bursts = count.div_ceil(self.spectra_per_row) * filter.fft.bursts();
            prefetch.plan(bundle.len() * bursts, |prefetch| {
                samples.prefetch(next_bundle, &self.stored(new_in(next_run)), prefetch);
                if next_run > 0 && first_of(next_run) < spectra.end && bundles.len() > 1 {
                    prefetch
                        .all(&self.series[kept_by(next_bundle.start).start..kept_by(next_bundle.end).start]);
                }
            });
            let new = &mut self.series[if run == 0 { 0 } else { shared * bytes }..];
            match &mut self.widener {
                Some(widener) => widener.fill(&samples, bundle, &new_in(run), (new, pitch)),
                None => samples.transpose(simd, bundle, &new_in(run), (new, pitch), self.unpacked),
            }

            for (member, start) in bundle.clone().zip((0..).step_by(pitch)) {
                if run > 0 && bundles.len() > 1 {
                    self.series.copy_within(kept_by(member), start);
                }
                self.fir.run(&filter.taps, &self.series[start + (offsets[member] - least) * bytes..], count);
                if of_run.end < spectra.end {
                    let left = start + run_len * pop * bytes;
                    self.series.copy_within(left..left + shared * bytes, kept_by(member).start);
                }
                if let Some((tracker, tracking)) = self.tracker.as_mut().zip(filter.tracking.as_ref()) {
                    tracker.prepare(tracking, feeds.start + member, of_run.clone(), offsets[member]);
                }
                let within = run * run_len..run * run_len + count;
                if bundle.len() * pitch > CACHED_BYTES && member + 1 < bundle.end {
                    prefetch.plan(bursts, |prefetch| prefetch.all(&self.series[start + pitch..][..pitch]));
                }
                self.transform(filter, feeds.start + member, within.clone(), sink, &mut prefetch);
                sink.end_run(feeds.start + member, within);
            }
        }
    }

    /// The tokens of the window that hold these of `channelize`'s.
    fn stored(&self, tokens: Range<u64>) -> Range<u64> {
        self.widener.as_ref().map(|widener| widener.tokens(&tokens)).unwrap_or(tokens)
    }

    /// Takes the `spectra` that have just been filtered the rest of the way.
    fn transform(
        &mut self,
        filter: &Filter<S>,
        feed: usize,
        spectra: Range<usize>,
        sink: &mut dyn SpectraSink<S>,
        prefetch: &mut Prefetch,
    ) {
        let (vectors, input) = (self.fir.output().len(), self.fir.output());
        // Divisions would take as long as a small FFT.
        let (shift, mut first) = (self.spectra_per_row.ilog2(), 0);
        while first < spectra.len() {
            let end = spectra.len().min(first + self.together);
            let len = ((end - first + self.spectra_per_row - 1) >> shift) * vectors;
            let [points, spare] = &mut self.spectra;
            filter.fft.transform(input, first >> shift, &mut points[..len], prefetch);
            if self.encoding.is_real() {
                let pairs = points[..len].chunks(vectors).zip(spare.chunks_mut(vectors));
                pairs.for_each(|(points, spectrum)| filter.fft.untangle(points, spectrum));
                std::mem::swap(points, spare);
            }
            if let Some((tracker, tracking)) = self.tracker.as_mut().zip(filter.tracking.as_ref()) {
                let all = (first..).step_by(self.spectra_per_row).zip(points[..len].chunks_mut(vectors));
                all.for_each(|(index, row)| tracker.rotate(tracking, index, row));
            }
            sink.take(feed, spectra.start + first..spectra.start + end, &points[..len]);
            first = end;
        }
    }
}

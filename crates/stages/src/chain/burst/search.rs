//! What a reader of scores must know of the stages that made them.

use std::iter::successors;

use retune_graph::{Graph, Stage, StreamId};

use super::boxcar::{Boxcar, HISTORY, SCALES, WIDTH_CODES};
use super::dedisperse::{Dedisperse, parts_of_sweep};
use super::noise::ChannelNoise;
use super::whiten::Whiten;
use crate::chain::kernels::downcast;

/// A `dedisperse` and the `boxcar` that follows it.
#[derive(Clone, Copy, Debug)]
pub struct BurstSearch {
    /// What `dedisperse` reads. Times, sweeps and widths count its tokens.
    pub spectra: StreamId,
    pub beams: usize,
    pub trials: usize,
    pub block: usize,
    /// The middles of the highest and lowest channels in hertz, if the program gives them.
    pub band: Option<[f64; 2]>,
    channels: usize,
    /// The spectrum that time 0 of output 0 stands for.
    origin: i64,
}

impl BurstSearch {
    pub const MAX_WIDTH: usize = HISTORY + 1;

    /// The search that writes `scores`, if one does.
    pub fn of(graph: &Graph, scores: StreamId) -> Option<BurstSearch> {
        let writer = |stream| graph.writer(stream).map(|stage| &graph[stage]);
        let mut upstream = successors(writer(scores), |stage: &&Stage| writer(stage.reads.first()?.stream));
        let last = upstream.next()?;
        let &Boxcar { beams, trials, block } = downcast(&*last.op)?;
        let first = upstream.next()?;
        let &Dedisperse { channels, band, .. } = downcast(&*first.op)?;
        let read = first.reads.first()?;
        let origin = (trials - 1 + HISTORY) as i64 - (read.delay + last.reads[0].delay) as i64;
        Some(BurstSearch { spectra: read.stream, beams, trials, block, band, channels, origin })
    }

    /// The spectrum in which a burst ends in the lowest channel, if an output gives it this time.
    pub fn spectrum(&self, output: u64, time: i32) -> i64 {
        self.origin + output as i64 * self.block as i64 + i64::from(time)
    }

    /// The part of a sweep that has passed when it reaches each channel. Without a band, it is taken to be straight.
    pub fn parts_of_sweep(&self) -> Vec<f64> {
        match self.band {
            Some(band) => parts_of_sweep(band, self.channels),
            None => (0..self.channels).map(|it| it as f64 / (self.channels - 1).max(1) as f64).collect(),
        }
    }

    pub fn snr_scale(&self, noise: ChannelNoise) -> SnrScale {
        SnrScale(std::array::from_fn(|code| {
            let (mean, deviation) = noise.of_sum(self.channels, 1 << code);
            let scale = f64::from(SCALES[code] * WIDTH_CODES);
            (mean * scale, deviation * scale)
        }))
    }

    /// How many spectra were summed for a score.
    pub fn width(score: i32) -> usize {
        1 << score.rem_euclid(WIDTH_CODES)
    }
}

/// For each width of boxcar, the mean and the standard deviation of what noise scores.
#[derive(Clone, Copy, Debug)]
pub struct SnrScale([(f64, f64); SCALES.len()]);

impl SnrScale {
    /// A score in standard deviations of the noise, if this part of its terms is not masked.
    #[inline]
    pub fn snr(&self, score: i32, part: f64) -> f64 {
        let (mean, deviation) = self.0[score.rem_euclid(WIDTH_CODES) as usize];
        if part > 0.0 { (f64::from(score) - mean * part) / (deviation * part.sqrt()) } else { 0.0 }
    }

    /// The least that it can be, if more of the terms are zeros and not noise.
    pub fn snr_among_zeros(&self, score: i32, part: f64) -> f64 {
        self.snr(score, part) - self.snr(score.rem_euclid(WIDTH_CODES), part).max(0.0)
    }
}

/// What a `dedisperse`, and any `whiten` just before it, take their channels to be.
pub(crate) struct AssumedChannels {
    /// What the first of them reads.
    pub spectra: StreamId,
    /// Its channels, from what is taken for the highest frequency down.
    pub sorted: Vec<usize>,
    /// The middles of the first and last of those, in hertz.
    pub outer: Option<[f64; 2]>,
    pub is_from_declared_band: bool,
}

impl AssumedChannels {
    pub fn of(graph: &Graph, stage: &Stage) -> Option<AssumedChannels> {
        let &Dedisperse { channels, band: outer, is_from_declared_band, .. } = downcast(&*stage.op)?;
        let (spectra, sorted) = (stage.reads.first()?.stream, Vec::from_iter(0..channels));
        let mut assumed = AssumedChannels { spectra, sorted, outer, is_from_declared_band };
        if let Some(before) = graph.writer(spectra).map(|stage| &graph[stage])
            && let Some(whiten) = downcast::<Whiten>(&*before.op)
        {
            whiten.sort(&mut assumed.sorted);
            assumed.spectra = before.reads.first()?.stream;
            assumed.is_from_declared_band |= whiten.is_from_declared_band;
        }
        Some(assumed)
    }
}

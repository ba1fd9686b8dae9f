//! Tracking for one feed: its coarse delay, and the rotations after the FFT.

use std::collections::BTreeMap;
use std::ops::Range;

use bytemuck::cast_slice;

use super::Points;
use super::fft::{Fft, is_few, vectors};
use crate::chain::Complex;
use crate::chain::channelize::Channelize;
use crate::chain::kernels::butterflies::{by_lane, splat};
use crate::chain::kernels::scratch::Scratch;
use crate::chain::kernels::simd::Simd;
use crate::chain::tracking::{DelayModel, RUN, Rotation};

/// The delays, and which two phasors each lane of a spectrum needs. See [`RUN`].
pub struct Tracking {
    model: DelayModel,
    /// For the phasors of runs, and for those of places.
    patterns: [Patterns; 2],
}

/// The few different ways in which the vectors of a spectrum pick phasors for their lanes.
struct Patterns {
    /// A phasor's number for each lane, or one for all.
    picks: Vec<Vec<usize>>,
    of_vectors: Vec<usize>,
}

impl Tracking {
    pub fn new<S: Simd>(model: DelayModel, fft: &Fft<S>) -> Tracking {
        let patterns = |phasor: fn(usize) -> usize| {
            let (mut known, mut picks) = (BTreeMap::new(), Vec::new());
            let number = |channels: &[u32]| {
                let ranks = channels.iter().map(|&channel| channel as usize ^ (fft.places().len() / 2));
                let mut pick = Vec::from_iter(ranks.map(phasor));
                if pick.iter().all(|&it| it == pick[0]) {
                    pick.truncate(1);
                }
                *known.entry(pick).or_insert_with_key(|pick| {
                    picks.push(pick.clone());
                    picks.len() - 1
                })
            };
            Patterns { of_vectors: fft.channels().chunks(S::LANES).map(number).collect(), picks }
        };
        Tracking { model, patterns: [patterns(|rank| rank / RUN), patterns(|rank| rank % RUN)] }
    }

    pub fn model(&self) -> &DelayModel {
        &self.model
    }
}

pub struct Tracker<'a, S: Simd> {
    simd: S,
    pols: usize,
    has_few_channels: bool,
    rotations: Vec<Rotation>,
    /// The phasors of runs and of places, with a spectrum in each lane, since each comes from the one before.
    phasors: [&'a mut [Points<S>]; 2],
    /// Those of one spectrum, in each pattern.
    picked: [&'a mut [Points<S>]; 2],
}

impl<'a, S: Simd> Tracker<'a, S> {
    pub fn new(simd: S, op: &Channelize, scratch: &mut Scratch<'a>) -> Option<Self> {
        op.tracking.map(|_| Tracker {
            simd,
            pols: op.pols,
            has_few_channels: is_few::<S>(op.channels),
            rotations: Vec::new(),
            phasors: [scratch.take(op.channels.div_ceil(RUN)), scratch.take(op.channels.min(RUN))],
            picked: [(); 2].map(|()| scratch.take(vectors::<S>(op.channels))),
        })
    }

    /// See [`DelayModel::offset`].
    pub fn offset(&self, tracking: &Tracking, feed: usize, spectrum: u64) -> usize {
        tracking.model.offset(feed / self.pols, spectrum)
    }

    /// Turns to some spectra of a feed, which must then be rotated in order.
    pub fn prepare(&mut self, tracking: &Tracking, feed: usize, spectra: Range<u64>, offset: usize) {
        self.rotations.clear();
        self.rotations.extend(spectra.map(|it| tracking.model.rotation(feed / self.pols, it, offset)));
    }

    /// Rotates the row that begins with spectrum number `index` of those prepared.
    pub fn rotate(&mut self, tracking: &Tracking, index: usize, row: &mut [Points<S>]) {
        let (simd, lane) = (self.simd, index % S::LANES);
        simd.enter(
            #[inline(always)]
            || {
                if lane == 0 {
                    let all = |phasor: fn(&Rotation) -> Complex<f32>| {
                        by_lane::<S>(|lane| self.rotations.get(index + lane).map_or([0.0; 2], phasor))
                    };
                    powers(simd, all(|it| it.lowest), all(|it| it.per_run), self.phasors[0]);
                    powers(simd, splat(simd, [1.0, 0.0]), all(|it| it.per_channel), self.phasors[1]);
                }
                for ((picked, phasors), patterns) in
                    self.picked.iter_mut().zip(&self.phasors).zip(&tracking.patterns)
                {
                    let phasor = |number: usize| {
                        let floats: &[f32] = cast_slice(&phasors[number]);
                        [floats[lane], floats[S::LANES + lane]]
                    };
                    for (picked, pick) in picked.iter_mut().zip(&patterns.picks) {
                        *picked = match pick[..] {
                            [number] if self.has_few_channels => phasors[number],
                            [number] => splat(simd, phasor(number)),
                            _ => by_lane::<S>(|lane| phasor(pick[lane])),
                        };
                    }
                }
                let ([runs, places], [of_runs, of_places]) = (&tracking.patterns, &self.picked);
                for (value, (&run, &place)) in
                    row.iter_mut().zip(runs.of_vectors.iter().zip(&places.of_vectors))
                {
                    *value = product(simd, *value, product(simd, of_runs[run], of_places[place]));
                }
            },
        );
    }
}

/// Fills `series` with `next`, then that times `ratio`, and so on.
#[inline(always)]
fn powers<S: Simd>(simd: S, mut next: Points<S>, ratio: Points<S>, series: &mut [Points<S>]) {
    for term in series {
        (*term, next) = (next, product(simd, next, ratio));
    }
}

#[inline(always)]
pub fn product<S: Simd>(simd: S, [ar, ai]: Points<S>, [br, bi]: Points<S>) -> Points<S> {
    [simd.mul_sub(ar, br, simd.mul(ai, bi)), simd.mul_add(ar, bi, simd.mul(ai, br))]
}

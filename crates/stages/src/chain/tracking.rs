//! Delay and phase tracking: what `channelize` makes of each antenna's polynomials.
//!
//! The whole part of a delay moves the antenna's window of samples. The rest of it, and the phase, rotate the spectrum.

use std::f64::consts::TAU;

use bytemuck::pod_collect_to_vec;

use super::Complex;

/// The coefficients of a polynomial, from the constant up.
const COEFFICIENTS: usize = 6;

/// A row of the table `delays`: the position that time counts from, the delay's polynomial, and the phase's.
pub(super) const TERMS: usize = 1 + 2 * COEFFICIENTS;

/// A coarse delay can change only at multiples of this many of the run's spectra, so that spectra can share their samples.
pub(super) const COARSE_INTERVAL: u64 = 64;

/// A channel's rotation is the product of two phasors: one for its run of this many channels, and one for its place there.
pub(super) const RUN: usize = 32;

/// What a stage's arguments say about its windows. All lengths are in tokens.
#[derive(Clone, Copy, Debug)]
pub(super) struct Geometry {
    pub pop: usize,
    pub peek: usize,
    pub max_delay: usize,
    /// The channels whose frequencies are negative: half of them for complex samples, and none for real ones.
    pub negative_channels: usize,
    /// How far into the run the first window begins. It is zero unless the stage is a guest's.
    pub start: f64,
}

/// One version of the table `delays`.
pub(super) struct DelayModel {
    geometry: Geometry,
    /// How many spectra the run has had before the stage's first.
    earlier_spectra: u64,
    /// The tokens by which the stage's windows begin later than those of a stage that started with the run.
    shift: f64,
    antennas: Vec<[f64; TERMS]>,
}

/// The rotation of one antenna's spectrum, counting channels from the lowest frequency.
pub(super) struct Rotation {
    pub lowest: Complex<f32>,
    pub per_channel: Complex<f32>,
    pub per_run: Complex<f32>,
}

impl DelayModel {
    pub fn new(geometry: Geometry, table: &[u8]) -> DelayModel {
        let (earlier_spectra, shift) =
            (geometry.start as u64 / geometry.pop as u64, geometry.start % geometry.pop as f64);
        DelayModel { geometry, earlier_spectra, shift, antennas: pod_collect_to_vec(table) }
    }

    pub fn antennas(&self) -> usize {
        self.antennas.len()
    }

    /// The run's number for one of the stage's spectra.
    fn in_run(&self, spectrum: u64) -> u64 {
        spectrum.saturating_add(self.earlier_spectra)
    }

    /// The delay in tokens and the phase in turns, in the middle of a spectrum's window.
    fn evaluate(&self, antenna: usize, in_run: u64) -> [f64; 2] {
        let [epoch, polynomials @ ..] = &self.antennas[antenna];
        let begin = in_run as f64 * self.geometry.pop as f64 + self.shift;
        let middle = begin + (self.geometry.peek - 1) as f64 / 2.0;
        let time = middle - epoch;
        let polynomials: &[[f64; COEFFICIENTS]] = polynomials.as_chunks().0;
        [0, 1].map(|which| polynomials[which].iter().rev().fold(0.0, |sum, term| sum * time + term))
    }

    fn coarse(&self, antenna: usize, spectrum: u64) -> i64 {
        let in_run = self.in_run(spectrum);
        let [delay, _] = self.evaluate(antenna, in_run - in_run % COARSE_INTERVAL);
        let max_delay = self.geometry.max_delay as i64;
        // A cast turns NaN into 0.
        (delay.round_ties_even() as i64).clamp(-max_delay, max_delay)
    }

    /// Where an antenna's samples begin among the tokens that a spectrum peeks at.
    pub fn offset(&self, antenna: usize, spectrum: u64) -> usize {
        (self.geometry.max_delay as i64 + self.coarse(antenna, spectrum)) as usize
    }

    /// The first spectrum after `first` in which some offset is different, or `end` if that is sooner.
    pub fn next_step(&self, first: u64, end: u64) -> u64 {
        let next = first + (COARSE_INTERVAL - self.in_run(first) % COARSE_INTERVAL);
        let mut candidates = (next..end).step_by(COARSE_INTERVAL as usize);
        let differs =
            |&later: &u64| (0..self.antennas()).any(|it| self.coarse(it, later) != self.coarse(it, first));
        candidates.find(differs).unwrap_or(end)
    }

    /// `offset` is the antenna's in this spectrum.
    pub fn rotation(&self, antenna: usize, spectrum: u64, offset: usize) -> Rotation {
        let Geometry { pop, max_delay, negative_channels, .. } = self.geometry;
        let [delay, phase] = self.evaluate(antenna, self.in_run(spectrum));
        let slope = (delay - (offset as f64 - max_delay as f64)) / pop as f64;
        Rotation {
            lowest: phasor(phase - slope * negative_channels as f64),
            per_channel: phasor(slope),
            per_run: phasor(slope * RUN as f64),
        }
    }
}

impl Rotation {
    /// Rotates a spectrum, which is in FFT order.
    #[inline(always)]
    pub fn apply(&self, spectrum: &mut [Complex<f32>]) {
        let channels = spectrum.len();
        let (mut of_run, mut of_place) = (self.lowest, [1.0, 0.0]);
        for rank in 0..channels {
            let value = &mut spectrum[rank ^ (channels / 2)];
            *value = product(*value, product(of_run, of_place));
            of_place = product(of_place, self.per_channel);
            if (rank + 1) % RUN == 0 {
                (of_run, of_place) = (product(of_run, self.per_run), [1.0, 0.0]);
            }
        }
    }
}

/// A polynomial that overflows rotates nothing, since NaN has other bits on other processors.
fn phasor(turns: f64) -> Complex<f32> {
    let turns = if turns.is_finite() { turns - turns.round_ties_even() } else { 0.0 };
    let (sin, cos) = libm::sincos(TAU * turns);
    [cos as f32, sin as f32]
}

#[inline(always)]
fn product(a: Complex<f32>, b: Complex<f32>) -> Complex<f32> {
    [a[0].mul_add(b[0], -(a[1] * b[1])), a[0].mul_add(b[1], a[1] * b[0])]
}

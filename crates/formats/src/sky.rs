//! The synthetic sky: what a line of antennas, half a wavelength apart, would see.
//!
//! Each sample is a pure function of (seed, antenna, sample), and the same on every processor.

use std::f64::consts::TAU;
use std::ops::Range;

use retune_graph::{Elem, Region, Shape};

use crate::burst::{Burst, BurstError, Chirp};
use crate::noise::{Noise, draw};

/// One antenna in so many is dead, and gives only zeros.
const DEAD_ONE_IN: u64 = 32;
/// Amplitudes, beside receiver noise of about 26. Only the gain of the whole array brings them out.
const STAR: f64 = 2.0;
const PULSE: f64 = 2.5;
const TONE: f64 = 1.5;
/// The frequency of the interference, in cycles a sample.
const TONE_FREQUENCY: f64 = 0.140_625;

/// Receiver noise, a steady point source, a dispersed pulse that repeats, and a transmitter's tone.
///
/// A direction is the sine of the angle from the zenith.
#[derive(Clone, Debug)]
pub struct Sky {
    seed: u64,
    antennas: usize,
    pub star_direction: f64,
    pub pulse_direction: f64,
    /// The samples in which the first pulse sweeps from the top of the band to the bottom.
    pub pulse: Range<u64>,
    /// Samples from one pulse to the next.
    pub period: u64,
    /// If given, these take the place of the pulse.
    bursts: Option<Vec<Chirp>>,
}

impl Sky {
    /// The seed also picks the directions, from those on which a multiple of 8 default beams has one.
    pub fn new(seed: u64, antennas: usize) -> Sky {
        let quarter = 0.25 * (1 + draw(seed, 0) % 3) as f64;
        let pulse_direction = if draw(seed, 1).is_multiple_of(2) { quarter } else { -quarter };
        let pulse = 1 << 19..3 << 19;
        Sky {
            seed,
            antennas,
            star_direction: -pulse_direction,
            pulse_direction,
            pulse,
            period: 1 << 22,
            bursts: None,
        }
    }

    /// Puts any number of bursts in the place of the pulse that repeats. `frequency` is the middle of the band, in hertz.
    pub fn with_bursts(self, bursts: &[Burst], sample_rate: f64, frequency: f64) -> Result<Sky, BurstError> {
        let chirps = bursts.iter().map(|&burst| Chirp::new(burst, sample_rate, frequency));
        Ok(Sky { bursts: Some(chirps.collect::<Result<_, _>>()?), ..self })
    }

    pub fn is_dead(&self, antenna: usize) -> bool {
        draw(draw(self.seed, 2), antenna as u64).is_multiple_of(DEAD_ONE_IN)
    }

    /// The samples by which the pulse at a frequency, from -0.5 to 0.5 cycles a sample, trails that at the top.
    pub fn pulse_delay(&self, frequency: f64) -> f64 {
        (self.pulse.end - self.pulse.start) as f64 * (4.0 / (frequency + 1.5).powi(2) - 1.0) / 3.0
    }

    /// Fills `into`, as `[samples][antennas][2]`, from sample number `first` on.
    pub fn fill(&self, first: u64, antennas: Range<usize>, into: &mut [u8]) {
        let shape = Shape::new(Elem::Ci8, &[("antenna", self.antennas)]);
        Noise::new(self.seed, 0).fill(&shape, first, &Region([antennas.clone()].into_iter().collect()), into);
        let bursts = Vec::from_iter(self.bursts.iter().flatten().map(|chirp| {
            (chirp, Vec::from_iter(antennas.clone().map(|antenna| geometric(antenna, chirp.burst.direction))))
        }));
        let mut passing = Vec::new();
        let responses: Vec<_> = antennas.map(|antenna| self.response(antenna)).collect();
        for (sample, token) in (first..).zip(into.as_chunks_mut().0.chunks_mut(responses.len().max(1))) {
            let signals = [self.star(sample), self.pulse(sample), tone(sample)];
            passing.clear();
            passing.extend(bursts.iter().filter_map(|(chirp, gains)| {
                Some((gains, polar(chirp.burst.amplitude, TAU * chirp.phase(sample)?.fract())))
            }));
            for (index, ([re, im], response)) in token.iter_mut().zip(&responses).enumerate() {
                let noise = [f32::from(*re as i8), f32::from(*im as i8)];
                let sum = response.map_or([0.0; 2], |gains| {
                    let steady = gains.into_iter().zip(signals).fold(noise, add_product);
                    passing.iter().map(|&(gains, burst)| (gains[index], burst)).fold(steady, add_product)
                });
                [*re, *im] = sum.map(quantise);
            }
        }
    }

    /// How the star, the pulse and the tone reach an antenna, if it works.
    fn response(&self, antenna: usize) -> Option<[Complex; 3]> {
        // The tone comes by reflections from all around, so it shows in every beam.
        let scattered = polar(1.0, TAU * fraction(draw(draw(self.seed, 3), antenna as u64)));
        let gains =
            [geometric(antenna, self.star_direction), geometric(antenna, self.pulse_direction), scattered];
        (!self.is_dead(antenna)).then_some(gains)
    }

    fn star(&self, sample: u64) -> Complex {
        polar(STAR, TAU * fraction(draw(draw(self.seed, 4), sample)))
    }

    /// An impulse after the interstellar medium, which delays each frequency by its inverse square.
    /// The band is an octave: from 1 to 2 cycles a sample, mixed down by 1.5.
    fn pulse(&self, sample: u64) -> Complex {
        let sweep = (self.pulse.end - self.pulse.start) as f64;
        let since = sample.checked_sub(self.pulse.start).map(|since| (since % self.period) as f64);
        since.filter(|&since| since < sweep && self.bursts.is_none()).map_or([0.0; 2], |since| {
            let cycles = sweep * 8.0 / 3.0 * (0.25 + 0.75 * since / sweep).sqrt() - 1.5 * since;
            polar(PULSE, TAU * cycles.fract())
        })
    }
}

type Complex = [f32; 2];

fn geometric(antenna: usize, direction: f64) -> Complex {
    polar(1.0, crate::array::phase(antenna, direction))
}

fn tone(sample: u64) -> Complex {
    polar(TONE, TAU * (sample as f64 * TONE_FREQUENCY).fract())
}

fn polar(magnitude: f64, angle: f64) -> Complex {
    let (sin, cos) = libm::sincos(angle);
    [(magnitude * cos) as f32, (magnitude * sin) as f32]
}

fn add_product([re, im]: Complex, ([a, b], [c, d]): (Complex, Complex)) -> Complex {
    [re + (a * c - b * d), im + (a * d + b * c)]
}

/// Rounds to the nearest, by truncating what has been made positive. The cast clips a loud burst.
fn quantise(value: f32) -> u8 {
    (value + 128.5) as u8 ^ 0x80
}

fn fraction(bits: u64) -> f64 {
    bits as f64 / u64::MAX as f64
}

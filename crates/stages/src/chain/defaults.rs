//! The tables that a program gets when it names none.

use std::f64::consts::TAU;

use retune_formats::array::{beam_direction, phase};

use super::Complex;

/// The largest modulus at which the two parts of a weight always have a sum that fits a byte. Such weights
/// need three real multiplications for each complex one, not four.
const MODULUS: f64 = 89.0;

/// The default weights' phases are rounded to this many steps of a turn, far finer than a byte can show.
const STEPS: usize = 4096;

/// The filter has unit energy, so with these gains voltages have the same spread as noise at the input.
pub(super) fn gains(antennas: usize, channels: usize) -> Vec<u8> {
    bytemuck::bytes_of(&[1f32, 0.0]).repeat(antennas * channels)
}

/// Weights that undo [`phase`] for each beam's direction.
pub(super) fn weights(channels: usize, beams: usize, antennas: usize) -> Vec<u8> {
    let phasors: [Complex<u8>; STEPS] = std::array::from_fn(|step| {
        let (sin, cos) = libm::sincos(TAU * step as f64 / STEPS as f64);
        [cos, sin].map(|part| (MODULUS * part).round() as i8 as u8)
    });
    let step = |beam, antenna| {
        let turns = -phase(antenna, beam_direction(beam, beams)) / TAU;
        ((turns - turns.floor()) * STEPS as f64).round() as u16
    };
    let steering: Vec<u16> = (0..beams * antennas).map(|at| step(at / antennas, at % antennas)).collect();

    let mut weights = Vec::with_capacity(channels * steering.len());
    for channel in 0..channels {
        // Power does not depend on a turn common to all antennas. It gives each channel its own weights,
        // as a real array has.
        weights.extend(steering.iter().map(|&step| phasors[(usize::from(step) + channel) % STEPS]));
    }
    weights.into_flattened()
}

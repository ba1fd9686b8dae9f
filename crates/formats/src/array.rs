//! The array that the default tables and the synthetic sky agree on: a line of antennas half a wavelength
//! apart, observing a band so narrow that one phase serves all channels.
//!
//! A direction is the sine of the angle from the zenith, from -1 to 1.

use std::f64::consts::PI;

/// Where a beam points under the default weights. The middle one points at the zenith.
pub fn beam_direction(beam: usize, beams: usize) -> f64 {
    2.0 * beam as f64 / beams as f64 - 1.0
}

/// The angle in radians by which a wave from `direction` is further on at `antenna` than at antenna 0.
pub fn phase(antenna: usize, direction: f64) -> f64 {
    PI * antenna as f64 * direction
}

//! Applies each antenna's complex gain in each channel, and rounds the result to 8-bit voltages.

use bytemuck::{cast_slice, cast_slice_mut};
use multiversion::multiversion;
use retune_graph::{Chain, Definition, Diagnostic, Elem, Fault, Firing, Interval, Op, Recipe, Site};

use super::{Complex, Variant, defaults, feeds};

pub fn correct(site: &Site) -> Result<Definition, Diagnostic> {
    site.expect_reads::<1>()?;
    let lengths @ [antennas, pols, channels] = feeds::expect_spectrum(site, Elem::Cf32, "antenna")?;
    Ok(Definition::new(Correct { elements: antennas * pols * channels })
        .read(1, 1)
        .write(1, feeds::spectrum(Elem::Ci8, "antenna", lengths))
        .bounded(Interval::new(-127, 127))
        .table("gains", feeds::spectrum(Elem::Cf32, "antenna", lengths))
        .default_contents(move || defaults::gains(antennas * pols, channels))
        .independent(["antenna", "channel"]))
}

#[derive(Debug)]
pub(super) struct Correct {
    elements: usize,
}

impl Op for Correct {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let voltages = cast_slice_mut(firing.writes[0].bytes);
        apply(cast_slice(firing.reads[0].bytes), cast_slice(firing.tables[0].bytes), voltages);
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.elements as f64 * 1e-9
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

#[multiversion(targets("x86_64+avx2+fma"))]
fn apply(spectrum: &[Complex<f32>], gains: &[Complex<f32>], voltages: &mut [Complex<i8>]) {
    for ((x, gain), voltage) in spectrum.iter().zip(gains).zip(voltages) {
        let re = x[0].mul_add(gain[0], -(x[1] * gain[1]));
        let im = x[0].mul_add(gain[1], x[1] * gain[0]);
        // A cast turns NaN into 0.
        *voltage = [re, im].map(|part| part.round_ties_even().clamp(-127.0, 127.0) as i8);
    }
}

//! Applies each antenna's complex gain in each channel, and rounds the result to 8-bit voltages.

use bytemuck::{cast_slice, cast_slice_mut};
use multiversion::multiversion;
use retune_graph::{Chain, Definition, Diagnostic, Elem, Fault, Firing, Interval, Op, Recipe, Site};

use super::{Complex, Variant, defaults, feeds};

pub fn correct(site: &Site) -> Result<Definition, Diagnostic> {
    let [spectra] = site.expect_reads()?;
    let elem =
        Some(spectra.shape.elem).filter(|elem| matches!(elem, Elem::Ci8 | Elem::Ci16)).unwrap_or(Elem::Cf32);
    let lengths @ [antennas, pols, channels] = feeds::expect_spectrum(site, elem, "antenna")?;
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
        let (spectrum, gains) = (firing.reads[0], cast_slice(firing.tables[0].bytes));
        match spectrum.shape.elem {
            Elem::Ci8 => apply::<i8>(cast_slice(spectrum.bytes), gains, voltages),
            Elem::Ci16 => apply::<i16>(cast_slice(spectrum.bytes), gains, voltages),
            _ => apply::<f32>(cast_slice(spectrum.bytes), gains, voltages),
        }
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
fn apply<T: Copy + Into<f32>>(spectrum: &[Complex<T>], gains: &[Complex<f32>], voltages: &mut [Complex<i8>]) {
    for ((x, gain), voltage) in spectrum.iter().zip(gains).zip(voltages) {
        let x: Complex<f32> = [x[0].into(), x[1].into()];
        let re = x[0].mul_add(gain[0], -(x[1] * gain[1]));
        let im = x[0].mul_add(gain[1], x[1] * gain[0]);
        // A cast turns NaN into 0.
        *voltage = [re, im].map(|part| part.round_ties_even().clamp(-127.0, 127.0) as i8);
    }
}

//! Sums the antennas' voltages with each beam's weights, channel by channel, in exact integers.
//!
//! Both polarisations have the same weights. What differs between an antenna's feeds belongs in the gains.

use bytemuck::{cast_slice, cast_slice_mut};
use multiversion::multiversion;
use retune_graph::{Chain, Definition, Diagnostic, Elem, Fault, Firing, Interval, Op, Recipe, Shape, Site};

use super::{Complex, Variant, defaults, feeds};

pub fn beamform(site: &Site) -> Result<Definition, Diagnostic> {
    let [voltages] = site.expect_reads()?;
    let [antennas, pols, channels] = feeds::expect_spectrum(site, Elem::Ci8, "antenna")?;
    let beams: usize = site.get("beams")?;
    let sums = voltages.bounds.complex_product(Interval::of(Elem::Ci8)).times(antennas);
    let sums = site.fit(sums, Elem::Ci32, "use fewer than 65,536 antennas")?;
    Ok(Definition::new(Beamform { antennas, pols, beams, channels })
        .read(1, 1)
        .write(1, feeds::spectrum(Elem::Ci32, "beam", [beams, pols, channels]))
        .bounded(sums)
        .table(
            "weights",
            Shape::new(Elem::Ci8, &[("channel", channels), ("beam", beams), ("antenna", antennas)]),
        )
        .default_contents(move || defaults::weights(channels, beams, antennas))
        .independent(["beam", "channel"]))
}

#[derive(Debug)]
pub(super) struct Beamform {
    antennas: usize,
    pols: usize,
    beams: usize,
    channels: usize,
}

impl Op for Beamform {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let (voltages, weights) = (firing.reads[0], cast_slice(firing.tables[0].bytes));
        let (antennas, sums) = (voltages.shape.axes[0].len, cast_slice_mut(firing.writes[0].bytes));
        form_beams(cast_slice(voltages.bytes), weights, antennas, self.pols, sums);
        Ok(())
    }

    fn seconds(&self) -> f64 {
        (self.antennas * self.pols) as f64 * self.beams as f64 * self.channels as f64 * 2e-11
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn form_beams(
    voltages: &[Complex<i8>],
    weights: &[Complex<i8>],
    antennas: usize,
    pols: usize,
    sums: &mut [Complex<i32>],
) {
    // A column is one channel of one polarisation.
    let columns = voltages.len() / antennas;
    let beams = sums.len() / columns;
    for (index, weights) in (0..pols).flat_map(|_| weights.chunks(beams * antennas)).enumerate() {
        // Either part of w·v is the dot product of w's two parts with a pair made from v.
        let column = voltages[index..].iter().step_by(columns).map(|v| v.map(i16::from));
        let (for_re, for_im): (Vec<_>, Vec<_>) = column.map(|[re, im]| ([re, -im], [im, re])).unzip();
        for (beam, weights) in weights.chunks(antennas).enumerate() {
            sums[beam * columns + index] = [dot(weights, &for_re), dot(weights, &for_im)];
        }
    }
}

/// The stage's bounds rule out overflow. Wrapping only spares a debug build from checking every term.
#[inline(always)]
fn dot(weights: &[Complex<i8>], pairs: &[[i16; 2]]) -> i32 {
    let terms = weights.as_flattened().iter().zip(pairs.as_flattened());
    terms.fold(0, |sum, (&w, &v)| sum.wrapping_add(i32::from(w) * i32::from(v)))
}

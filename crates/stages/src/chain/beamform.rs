//! Sums the antennas' voltages with each beam's weights, channel by channel, in exact integers.

use bytemuck::{cast_slice, cast_slice_mut};
use multiversion::multiversion;
use retune_graph::{Chain, Definition, Diagnostic, Elem, Fault, Firing, Interval, Op, Recipe, Shape, Site};

use super::{Complex, Variant, defaults};

pub fn beamform(site: &Site) -> Result<Definition, Diagnostic> {
    let [voltages] = site.expect_reads()?;
    let [antennas, channels] = site.expect_token(0, Elem::Ci8, &["antenna", "channel"])?;
    let beams: usize = site.get("beams")?;
    let sums = voltages.bounds.complex_product(Interval::of(Elem::Ci8)).times(antennas);
    let sums = site.fit(sums, Elem::Ci32, "use fewer than 65,536 antennas")?;
    Ok(Definition::new(Beamform { antennas, beams, channels })
        .read(1, 1)
        .write(1, Shape::new(Elem::Ci32, &[("beam", beams), ("channel", channels)]))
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
    beams: usize,
    channels: usize,
}

impl Op for Beamform {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let channels = firing.reads[0].shape.axes[1].len;
        let sums = cast_slice_mut(firing.writes[0].bytes);
        form_beams(cast_slice(firing.reads[0].bytes), cast_slice(firing.tables[0].bytes), channels, sums);
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.antennas as f64 * self.beams as f64 * self.channels as f64 * 2e-11
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn form_beams(voltages: &[Complex<i8>], weights: &[Complex<i8>], channels: usize, sums: &mut [Complex<i32>]) {
    let (antennas, beams) = (voltages.len() / channels, sums.len() / channels);
    for (channel, weights) in weights.chunks(beams * antennas).enumerate() {
        // Either part of w·v is the dot product of w's two parts with a pair made from v.
        let column = voltages[channel..].iter().step_by(channels).map(|v| v.map(i16::from));
        let (for_re, for_im): (Vec<_>, Vec<_>) = column.map(|[re, im]| ([re, -im], [im, re])).unzip();
        for (beam, weights) in weights.chunks(antennas).enumerate() {
            sums[beam * channels + channel] = [dot(weights, &for_re), dot(weights, &for_im)];
        }
    }
}

/// The stage's bounds rule out overflow. Wrapping only spares a debug build from checking every term.
#[inline(always)]
fn dot(weights: &[Complex<i8>], pairs: &[[i16; 2]]) -> i32 {
    let terms = weights.as_flattened().iter().zip(pairs.as_flattened());
    terms.fold(0, |sum, (&w, &v)| sum.wrapping_add(i32::from(w) * i32::from(v)))
}

//! Measures each power against a running mean of all earlier ones in its beam and channel.

use bytemuck::{cast_slice, cast_slice_mut};
use retune_graph::{Chain, Definition, Diagnostic, Elem, Fault, Firing, Op, Recipe, Site};

use super::Variant;

/// The mean moves one part in this many of the way to each new power.
const MEMORY: f32 = 64.0;

pub fn baseline(site: &Site) -> Result<Definition, Diagnostic> {
    let [powers] = site.expect_reads()?;
    let [beams, channels] = site.expect_token(0, Elem::F32, &["beam", "channel"])?;
    Ok(Definition::new(Baseline { elements: beams * channels })
        .read(1, 1)
        .write(1, powers.shape.clone())
        .state(powers.shape.clone())
        .independent(["beam", "channel"]))
}

#[derive(Debug)]
pub(super) struct Baseline {
    elements: usize,
}

impl Op for Baseline {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let powers: &[f32] = cast_slice(firing.reads[0].bytes);
        let means: &mut [f32] = cast_slice_mut(firing.state.expect("a baseline has state").bytes);
        if firing.index == 0 {
            means.copy_from_slice(powers);
        }
        for ((&power, mean), excess) in powers.iter().zip(means).zip(cast_slice_mut(firing.writes[0].bytes)) {
            *excess = follow(mean, power);
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.elements as f64 * 0.6e-9
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

/// Returns the excess of `power` over `mean`, as a fraction of it, and moves the mean on.
#[inline(always)]
pub(super) fn follow(mean: &mut f32, power: f32) -> f32 {
    let rise = power - *mean;
    let excess = rise / if *mean > 1.0 { *mean } else { 1.0 };
    *mean = one_nan(*mean + rise / MEMORY);
    one_nan(excess)
}

/// Processors disagree on which NaN an operation gives, so all become the same one.
#[inline(always)]
pub(super) fn one_nan(value: f32) -> f32 {
    f32::from_bits(if value.is_nan() { 0x7fc0_0000 } else { value.to_bits() })
}

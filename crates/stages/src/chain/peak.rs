//! Each beam's best signal-to-noise ratio in any channel.

use bytemuck::{cast_slice, cast_slice_mut};
use retune_graph::{Chain, Definition, Diagnostic, Elem, Fault, Firing, Op, Recipe, Shape, Site};

use super::Variant;

pub fn peak(site: &Site) -> Result<Definition, Diagnostic> {
    site.expect_reads::<1>()?;
    let [beams, channels] = site.expect_token(0, Elem::F32, &["beam", "channel"])?;
    let integrate: usize = site.get("integrate")?;
    Ok(Definition::new(Peak { beams, channels, scale: (integrate as f32).sqrt() })
        .read(1, 1)
        .write(1, Shape::new(Elem::F32, &[("beam", beams)]))
        .independent(["beam"]))
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Peak {
    beams: usize,
    pub channels: usize,
    /// Noise in a sum of n powers is one part in √n, so this turns an excess into standard deviations.
    scale: f32,
}

impl Peak {
    pub fn ratio(&self, greatest_excess: f32) -> f32 {
        // Adding zero turns -0 into 0, so that it cannot matter which of the two was met first.
        self.scale * (greatest_excess + 0.0)
    }
}

impl Op for Peak {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let beams = cast_slice::<u8, f32>(firing.reads[0].bytes).chunks(self.channels);
        for (excesses, ratio) in beams.zip(cast_slice_mut(firing.writes[0].bytes)) {
            *ratio = self.ratio(excesses.iter().copied().fold(f32::NEG_INFINITY, greater));
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.beams as f64 * self.channels as f64 * 0.3e-9
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

/// Passes over a `value` that is NaN.
#[inline(always)]
pub(super) fn greater(best: f32, value: f32) -> f32 {
    if value > best { value } else { best }
}

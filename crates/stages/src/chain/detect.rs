//! Sums each beam's power in each channel over `integrate` spectra, exactly, and rounds once.

use bytemuck::{cast_slice, cast_slice_mut};
use retune_graph::{Chain, Definition, Diagnostic, Elem, Fault, Firing, Op, Recipe, Shape, Site};

use super::{Complex, Variant};

pub fn detect(site: &Site) -> Result<Definition, Diagnostic> {
    site.expect_reads::<1>()?;
    let [beams, channels] = site.expect_token(0, Elem::Ci32, &["beam", "channel"])?;
    let integrate: usize = site.get("integrate")?;
    Ok(Definition::new(Detect { elements: beams * channels, integrate })
        .read(integrate as u64, integrate as u64)
        .write(1, Shape::new(Elem::F32, &[("beam", beams), ("channel", channels)]))
        .independent(["beam", "channel"]))
}

#[derive(Debug)]
pub(super) struct Detect {
    elements: usize,
    pub integrate: usize,
}

impl Op for Detect {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let powers: &mut [f32] = cast_slice_mut(firing.writes[0].bytes);
        let mut sums = vec![0u128; powers.len()];
        for spectrum in cast_slice::<u8, Complex<i32>>(firing.reads[0].bytes).chunks(sums.len()) {
            for (sum, y) in sums.iter_mut().zip(spectrum) {
                let [re, im] = y.map(|part| u64::from(part.unsigned_abs()));
                *sum += u128::from(re * re + im * im);
            }
        }
        for (power, sum) in powers.iter_mut().zip(sums) {
            *power = sum as f32;
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.elements as f64 * self.integrate as f64 * 1e-9
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

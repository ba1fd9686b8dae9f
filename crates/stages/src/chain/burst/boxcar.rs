//! Each trial's best sum over 1, 2, 4, 8, 16 or 32 tokens within a block, and when that sum ends.

use bytemuck::{cast_slice, cast_slice_mut};
use retune_graph::{Chain, Definition, Diagnostic, Elem, Fault, Firing, Interval, Op, Recipe, Shape, Site};

use crate::chain::Variant;

/// For each width, 256 / √width, which gives them all the same noise.
pub const SCALES: [i32; 6] = [256, 181, 128, 91, 64, 45];
/// A score is a multiple of this, plus the logarithm of its width.
pub const WIDTH_CODES: i32 = 8;
/// The earlier tokens in the widest sum.
pub const HISTORY: usize = 31;

pub fn boxcar(site: &Site) -> Result<Definition, Diagnostic> {
    let [sums] = site.expect_reads()?;
    let [beams, trials] = site.expect_token(0, Elem::I16, &["beam", "trial"])?;
    let block: usize = site.get("block")?;
    let scores = SCALES.iter().enumerate().map(|(code, scale)| {
        sums.bounds.times(((scale * WIDTH_CODES) as usize) << code) + Interval::exactly(code as i128)
    });
    Ok(Definition::new(Boxcar { beams, trials, block })
        .read(block as u64, (block + HISTORY) as u64)
        .write(1, Shape::new(Elem::I32, &[("beam", beams), ("trial", trials), ("field", 2)]))
        .bounded(scores.fold(Interval::new(0, block as i128 - 1), Interval::union))
        .made_from(HISTORY as f64..(HISTORY + block) as f64, block)
        .independent(["beam"]))
}

#[derive(Clone, Copy, Debug)]
pub struct Boxcar {
    pub beams: usize,
    pub trials: usize,
    pub block: usize,
}

impl Op for Boxcar {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let sums: &[i16] = cast_slice(firing.reads[0].bytes);
        let peaks: &mut [[i32; 2]] = cast_slice_mut(firing.writes[0].bytes);
        let elements = peaks.len();
        for (element, peak) in peaks.iter_mut().enumerate().take_while(|_| !(firing.abandoned)()) {
            let series = Vec::from_iter(sums[element..].iter().step_by(elements).map(|&it| i32::from(it)));
            *peak = [i32::MIN, 0];
            for (time, window) in (0..).zip(series.windows(HISTORY + 1)) {
                for (code, scale) in (0..).zip(SCALES) {
                    let score = window.iter().rev().take(1 << code).sum::<i32>() * scale * WIDTH_CODES + code;
                    if score > peak[0] {
                        *peak = [score, time];
                    }
                }
            }
        }
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.beams as f64 * self.trials as f64 * self.block as f64 * 0.8e-9
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

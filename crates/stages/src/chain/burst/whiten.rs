//! Divides each power by its channel's recent mean, and rounds the excess to a small integer.

use bytemuck::{cast_slice, cast_slice_mut};
use retune_graph::{Chain, Definition, Diagnostic, Elem, Fault, Firing, Interval, Op, Recipe, Shape, Site};

use super::dedisperse::Dedisperse;
use super::sorting::Sorting;
use crate::chain::Variant;
use crate::chain::kernels::downcast;

/// The mean power, in the output's units. A sum of 64 powers then has an rms of 6.
pub const MEAN_LEVEL: f32 = 48.0;
/// With this limit, a sum over 1,024 channels fits 16 bits.
pub const MAX_EXCESS: f32 = 31.0;
/// With `recover`, a mean that would rise by more than this factor is given up. It may be far too low still.
const MAX_RISE: f32 = 1.5;

pub fn whiten(site: &Site) -> Result<Definition, Diagnostic> {
    site.expect_reads::<1>()?;
    let [beams, channels] = site.expect_token(0, Elem::F32, &["beam", "channel"])?;
    let block: usize = site.get("block")?;
    let recover = site.optional("recover")?;
    let sorting = Sorting::of(site)?;
    let spectra = |elem| Shape::new(elem, &[("beam", beams), ("channel", channels)]);
    Ok(Definition::new(Whiten { beams, channels, block, recover, sorting })
        .read(block as u64, block as u64)
        .write(block as u64, spectra(Elem::I8))
        .bounded(Interval::new(-MAX_EXCESS as i128, MAX_EXCESS as i128))
        .state(spectra(Elem::F32))
        .table("mask", Shape::new(Elem::U8, &[("channel", channels)]))
        .default_contents(move || vec![0; channels])
        .independent(["beam"]))
}

/// Its state is the mean of the block before, or zero if there is none to go by.
#[derive(Clone, Copy, Debug)]
pub struct Whiten {
    pub beams: usize,
    pub channels: usize,
    pub block: usize,
    recover: Option<bool>,
    pub sorting: Sorting,
}

impl Whiten {
    /// The state that follows a block that was divided by `mean`, and whose limited powers have this sum.
    #[inline(always)]
    pub fn next_mean(&self, mean: f32, sum: f32) -> f32 {
        let next = sum / self.block as f32;
        let is_given_up = self.recover == Some(true) && next > MAX_RISE * mean;
        if sum.is_finite() && !is_given_up { next } else { 0.0 }
    }
}

impl Op for Whiten {
    fn fire(&self, firing: Firing<'_>) -> Result<(), Fault> {
        let means: &mut [f32] = cast_slice_mut(firing.state.expect("whiten has state").bytes);
        let powers: &[f32] = cast_slice(firing.reads[0].bytes);
        let output: &mut [i8] = cast_slice_mut(firing.writes[0].bytes);
        let elements = means.len();
        for (element, state) in means.iter_mut().enumerate().take_while(|_| !(firing.abandoned)()) {
            let series = (element..powers.len()).step_by(elements);
            let mut mean = *state;
            if mean == 0.0 {
                mean = series.clone().fold(0.0, |sum, at| sum + powers[at]) / self.block as f32;
            }
            let is_masked = firing.tables[0].bytes[element % self.channels] != 0;
            let mut sum = 0.0;
            for at in series {
                let excess = (powers[at] * (MEAN_LEVEL / mean) - MEAN_LEVEL).clamp(-MAX_EXCESS, MAX_EXCESS);
                // A cast turns NaN into 0.
                output[at] = if is_masked { 0 } else { excess.round_ties_even() as i8 };
                sum += limited(powers[at], mean);
            }
            *state = self.next_mean(mean, sum);
        }
        output.chunks_mut(self.channels).for_each(|spectrum| self.sorting.sort(spectrum));
        Ok(())
    }

    fn seconds(&self) -> f64 {
        self.beams as f64 * self.channels as f64 * self.block as f64 * 0.7e-9
    }

    fn belongs_with(&self, reader: &dyn Op) -> bool {
        downcast::<Dedisperse>(reader).is_some()
    }

    fn recipe(&self, chain: &Chain<'_>) -> Option<Box<dyn Recipe>> {
        Variant::in_use().recipe(chain)
    }
}

/// What a power adds to the next mean. The limit keeps a burst from raising that.
#[inline(always)]
pub fn limited(power: f32, mean: f32) -> f32 {
    if power < 2.0 * mean { power } else { 2.0 * mean }
}

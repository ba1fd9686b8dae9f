//! Kernels for the light stages when they stand alone: loops over tokens, which the compiler vectorises.

use bytemuck::{cast_slice, cast_slice_mut};
use bytes::Bytes;
use retune_buffer::Buffer;
use retune_graph::{Batch, Fault, Kernel, Name, Recipe, Window, gather};

use super::costs::KernelCosts;
use super::scratch::Scratch;
use super::simd::{Simd, voltage};
use crate::chain::Complex;
use crate::chain::baseline::follow;
use crate::chain::peak::{Peak, greater};

#[derive(Clone, Copy)]
pub enum Light {
    Correct,
    Detect { integrate: usize },
    Baseline,
    Peak(Peak),
}

#[derive(Clone, Copy)]
pub struct Tokenwise<S> {
    pub simd: S,
    pub costs: KernelCosts,
    pub stage: Light,
    /// In the slice of each token that it reads.
    pub elements: usize,
}

/// The widest element that any of these stages reads.
type Element = u64;

impl<S> Tokenwise<S> {
    /// Room for a token, and for `detect` the low and high halves of each power, summed apart.
    fn carve<'a>(&self, scratch: &mut Scratch<'a>) -> (&'a mut [Element], [&'a mut [u64]; 2]) {
        let sums = if matches!(self.stage, Light::Detect { .. }) { self.elements } else { 0 };
        (scratch.take(self.elements), [scratch.take(sums), scratch.take(sums)])
    }
}

impl<S: Simd> Recipe for Tokenwise<S> {
    fn stages(&self) -> usize {
        1
    }

    fn seconds(&self) -> f64 {
        let nanoseconds = match self.stage {
            Light::Correct => 1.0 + 0.03 * self.costs.float,
            Light::Detect { integrate } => 1.2 * integrate as f64 + 2.0,
            Light::Baseline => 1.0,
            Light::Peak(_) => 0.2,
        };
        nanoseconds * self.elements as f64 * 1e-9
    }

    fn best_batch(&self) -> u64 {
        1
    }

    fn scratch_bytes(&self, _: u64) -> usize {
        Scratch::measure(|scratch| self.carve(scratch))
    }

    fn resident_bytes(&self) -> usize {
        if matches!(self.stage, Light::Correct) { self.elements * size_of::<Complex<f32>>() } else { 0 }
    }

    fn build(&self, tables: &[Bytes]) -> Box<dyn Kernel> {
        // A copy is aligned, as a table need not be.
        Box::new(Built { recipe: *self, gains: tables.first().map(|gains| Buffer::copy_of(gains)) })
    }
}

struct Built<S> {
    recipe: Tokenwise<S>,
    gains: Option<Buffer>,
}

impl<S: Simd> Kernel for Built<S> {
    fn run(&self, batch: Batch<'_>) -> Result<(), Fault> {
        let Tokenwise { simd, stage, elements, .. } = self.recipe;
        let (room, [low, high]) = self.recipe.carve(&mut Scratch::new(batch.scratch));
        let (pop, element_bytes) = match stage {
            Light::Correct => (1, size_of::<Complex<f32>>()),
            Light::Detect { integrate } => (integrate as u64, size_of::<Complex<i32>>()),
            Light::Baseline | Light::Peak(_) => (1, size_of::<f32>()),
        };
        let room = &mut cast_slice_mut(room)[..elements * element_bytes];
        let output_bytes = batch.writes[0].len() / (batch.firings.end - batch.firings.start) as usize;
        for (firing, output) in batch.firings.zip(batch.writes[0].chunks_mut(output_bytes)) {
            low.fill(0);
            high.fill(0);
            for token in firing * pop..(firing + 1) * pop {
                if batch.worker.is_abandoned() {
                    return Ok(());
                }
                with_token(&batch.reads[0], token, room, |input| {
                    simd.enter(
                        #[inline(always)]
                        || match stage {
                            Light::Correct => {
                                correct(input, self.gains.as_deref().unwrap_or_default(), output)
                            }
                            Light::Detect { .. } => add_powers(input, low, high),
                            Light::Baseline => baseline(input, firing, batch.state, output),
                            Light::Peak(op) => peak(&op, input, output),
                        },
                    )
                });
            }
            for ((power, low), high) in output.as_chunks_mut().0.iter_mut().zip(&*low).zip(&*high) {
                *power = (((u128::from(*high) << 32) + u128::from(*low)) as f32).to_le_bytes();
            }
        }
        Ok(())
    }
}

/// Lends one token, aligned: where it lies if that is possible, or else gathered into `room`.
fn with_token(window: &Window, token: u64, room: &mut [u8], borrow: impl FnOnce(&[u8])) {
    let name = Name { tokens: token..token + 1, ..window.name.clone() };
    match window.parts.iter().find_map(|part| part.stretch(&name)) {
        Some(bytes) if bytes.as_ptr().cast::<f32>().is_aligned() => borrow(&bytes),
        _ => {
            gather(window.parts, &name, room);
            borrow(room);
        }
    }
}

#[inline(always)]
fn correct(spectrum: &[u8], gains: &[u8], voltages: &mut [u8]) {
    let pairs = cast_slice::<u8, Complex<f32>>(spectrum).iter().zip(cast_slice::<u8, Complex<f32>>(gains));
    for ((&[xr, xi], &[gr, gi]), result) in pairs.zip(cast_slice_mut::<u8, Complex<i8>>(voltages)) {
        *result = [voltage(xr.mul_add(gr, -(xi * gi))), voltage(xr.mul_add(gi, xi * gr))];
    }
}

#[inline(always)]
fn add_powers(beams: &[u8], low: &mut [u64], high: &mut [u64]) {
    for ((&[re, im], low), high) in cast_slice::<u8, Complex<i32>>(beams).iter().zip(low).zip(high) {
        let [re, im] = [i64::from(re), i64::from(im)];
        let power = (re * re) as u64 + (im * im) as u64;
        // `integrate` is at most 2³⁰, so neither sum can overflow.
        *low += power & 0xffff_ffff;
        *high += power >> 32;
    }
}

#[inline(always)]
fn baseline(powers: &[u8], firing: u64, means: &mut [u8], excesses: &mut [u8]) {
    if firing == 0 {
        means.copy_from_slice(powers);
    }
    let (powers, means) = (cast_slice::<u8, f32>(powers), means.as_chunks_mut().0);
    for ((&power, state), excess) in powers.iter().zip(means).zip(cast_slice_mut(excesses)) {
        let mut mean = f32::from_le_bytes(*state);
        *excess = follow(&mut mean, power);
        *state = mean.to_le_bytes();
    }
}

#[inline(always)]
fn peak(op: &Peak, excesses: &[u8], ratios: &mut [u8]) {
    const LANES: usize = 32;
    for (excesses, ratio) in cast_slice::<u8, f32>(excesses).chunks(op.channels).zip(cast_slice_mut(ratios)) {
        let (vectors, rest) = excesses.as_chunks::<LANES>();
        let mut best = [f32::NEG_INFINITY; LANES];
        for vector in vectors {
            for (best, &excess) in best.iter_mut().zip(vector) {
                *best = greater(*best, excess);
            }
        }
        *ratio = op.ratio(best.iter().chain(rest).copied().fold(f32::NEG_INFINITY, greater));
    }
}

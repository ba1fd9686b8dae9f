//! The kernel of `whiten`, which passes over the powers once.

use bytes::Bytes;
use retune_graph::{Batch, Fault, Kernel, Op, Recipe};

use crate::chain::burst::whiten::{MAX_EXCESS, MEAN_LEVEL, Whiten, limited};
use crate::chain::kernels::scratch::Scratch;
use crate::chain::kernels::simd::Simd;
use crate::chain::kernels::tiles::{Band, COLUMNS, Sharers, matrix, row_of};

/// Adding this rounds a small float to a whole number, ties to even, and leaves that in the low bits.
const ROUNDER: f32 = (3 << 22) as f32;
/// A tile has as many beams as make up this many powers, so that it reads long stretches of each token.
const TILE_POWERS: usize = 8192;

#[derive(Clone)]
pub struct Whitener<S> {
    pub simd: S,
    pub slowdown: f64,
    /// Its beams are those of the slice.
    pub op: Whiten,
    /// Empty in a recipe.
    pub mask: Bytes,
}

impl<S: Simd> Whitener<S> {
    fn tile_beams(&self) -> usize {
        (TILE_POWERS / self.op.channels).clamp(1, self.op.beams)
    }

    fn carve<'a>(&self, scratch: &mut Scratch<'a>) -> [&'a mut [f32]; 3] {
        [(); 3].map(|()| scratch.take(self.tile_beams() * self.op.channels))
    }

    /// Does one block of one tile. `powers` gives the tile's part of each token.
    #[inline(always)]
    fn run_block<'a>(
        &self,
        powers: impl Iterator<Item = &'a [[u8; 4]]> + Clone,
        state: &mut [[u8; 4]],
        mut output: Band<u8>,
        [means, gains, sums]: &mut [&mut [f32]; 3],
    ) {
        let Whiten { channels, block, .. } = self.op;
        sums.fill(0.0);
        if state.iter().any(|&mean| f32::from_le_bytes(mean) == 0.0) {
            for powers in powers.clone() {
                sums.iter_mut().zip(powers).for_each(|(sum, &power)| *sum += f32::from_le_bytes(power));
            }
        }
        for (at, mean) in state.iter().copied().map(f32::from_le_bytes).enumerate() {
            means[at] = if mean == 0.0 { sums[at] / block as f32 } else { mean };
            gains[at] = MEAN_LEVEL / means[at];
        }
        sums.fill(0.0);
        for (time, powers) in powers.enumerate() {
            for (beam, spectrum) in row_of(&mut output, time).chunks_mut(channels).enumerate() {
                let at = beam * channels;
                whiten(&powers[at..], &means[at..], &gains[at..], &self.mask, &mut sums[at..], spectrum);
                self.op.sorting.sort(spectrum);
            }
        }
        for ((next, &mean), &sum) in state.iter_mut().zip(&**means).zip(&**sums) {
            *next = self.op.next_mean(mean, sum).to_le_bytes();
        }
    }
}

#[inline(always)]
fn whiten(
    powers: &[[u8; 4]],
    means: &[f32],
    gains: &[f32],
    mask: &[u8],
    sums: &mut [f32],
    output: &mut [u8],
) {
    let inputs = powers.iter().zip(means).zip(gains).zip(mask);
    for ((((&power, &mean), gain), &mask), (sum, output)) in inputs.zip(sums.iter_mut().zip(output)) {
        let power = f32::from_le_bytes(power);
        *sum += limited(power, mean);
        let excess = (power * gain - MEAN_LEVEL).clamp(-MAX_EXCESS, MAX_EXCESS);
        *output = if excess.is_nan() | (mask != 0) { 0 } else { (excess + ROUNDER).to_bits() as u8 };
    }
}

impl<S: Simd> Recipe for Whitener<S> {
    fn stages(&self) -> usize {
        1
    }

    fn seconds(&self) -> f64 {
        self.op.seconds() * self.slowdown
    }

    fn best_batch(&self) -> u64 {
        1
    }

    fn scratch_bytes(&self, _: u64) -> usize {
        Scratch::measure(|scratch| self.carve(scratch))
    }

    fn speedup(&self, firings: u64, cores_for: &dyn Fn(f64) -> usize) -> f64 {
        cores_for(self.seconds() * firings as f64).min(self.op.beams / self.tile_beams()) as f64
    }

    fn resident_bytes(&self) -> usize {
        self.op.channels
    }

    fn build(&self, tables: &[Bytes]) -> Box<dyn Kernel> {
        Box::new(Whitener { mask: tables[0].clone(), ..*self })
    }
}

impl<S: Simd> Kernel for Whitener<S> {
    fn run(&self, batch: Batch<'_>) -> Result<(), Fault> {
        let Batch { firings, reads, writes, state, scratch, worker } = batch;
        let (tokens, width) = (super::tokens(&reads[0]), self.tile_beams() * self.op.channels);
        let mut output = matrix(writes[0], self.op.beams * self.op.channels);
        let tiles =
            output.axis_chunks_iter_mut(COLUMNS, width).zip(state.as_chunks_mut().0.chunks_mut(width));
        let cores = worker.cores_for(self.seconds() * firings.count() as f64);
        // An abandoned batch may leave rubbish, and is no fault.
        let _ = Sharers { worker, cores, scratch }.share(tiles.enumerate(), |tiles, scratch, poll| {
            let mut room = self.carve(scratch);
            for (tile, (mut output, state)) in tiles {
                let (blocks, len) =
                    (output.axis_chunks_iter_mut(ndarray::Axis(0), self.op.block), state.len());
                for (tokens, output) in tokens.chunks(self.op.block).zip(blocks) {
                    poll.check()?;
                    let powers = tokens.iter().map(|token| &token.as_chunks().0[tile * width..][..len]);
                    self.simd.enter(
                        #[inline(always)]
                        || self.run_block(powers, state, output, &mut room),
                    );
                }
            }
            Ok(())
        });
        Ok(())
    }
}

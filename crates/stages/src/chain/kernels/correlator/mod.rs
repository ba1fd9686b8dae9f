//! The kernel of `correlate`. See `journal/correlate.md` for its measurements.
//!
//! It works on a *block* of channels, as many as one vector holds of an antenna's spectrum, and on a *chunk* of
//! spectra. The `corner_turn` gives each antenna a lane, and then each channel's `triangle` of baselines is summed.
//! A *group* is the antennas of one vector. Cores share the blocks.

mod corner_turn;
mod triangle;

use std::ops::Range;

use bytes::Bytes;
use retune_graph::{Batch, Fault, Kernel, Name, Recipe, Window};

use super::costs::KernelCosts;
use super::scratch::Scratch;
use super::simd::Simd;
use super::tiles::{Abandoned, Poll, Sharers};
use crate::chain::correlate::{Correlate, Role, SUM_BYTES, baselines, push_total};
use corner_turn::CornerTurn;
use triangle::Triangle;

/// The most spectra in a chunk. With this many, the operands of one tile fill 32 KiB of the nearest cache.
const CHUNK: usize = 256;

#[derive(Clone, Copy)]
pub struct Correlator<S> {
    pub simd: S,
    pub costs: KernelCosts,
    /// Its channels are those of the slice.
    pub op: Correlate,
}

/// One block's share of a batch.
struct Block<'a> {
    channels: Range<usize>,
    /// Empty unless the stage keeps a total.
    total: &'a mut [u8],
    /// One for each firing.
    outputs: Vec<&'a mut [u8]>,
}

/// One core's working memory.
type Room<'a, S> = (CornerTurn<'a, S>, Triangle<'a, S>);

impl<S: Simd> Correlator<S> {
    fn carve<'a>(&self, scratch: &mut Scratch<'a>) -> Room<'a, S> {
        let (antennas, pairs) = (self.op.antennas, CHUNK.min(self.op.integrate as usize).div_ceil(2));
        (
            CornerTurn::new(self.simd, antennas, pairs, scratch),
            Triangle::new(self.simd, antennas, pairs, scratch),
        )
    }

    fn channel_bytes(&self) -> usize {
        baselines(self.op.antennas) * SUM_BYTES
    }

    fn run_block(
        &self,
        block: Block,
        firings: Range<u64>,
        window: &Window,
        (corner_turn, triangle): &mut Room<S>,
        poll: Poll,
    ) -> Result<(), Abandoned> {
        let mut name: Name = window.name.clone();
        name.region.0[1] = block.channels;
        let mut sum = |spectra: Range<u64>, sums: &mut [u8], adds: bool| {
            for first in spectra.clone().step_by(CHUNK) {
                name.tokens = first..spectra.end.min(first + CHUNK as u64);
                let channels = corner_turn.run(window.parts, &name);
                for (voltages, sums) in channels.zip(sums.chunks_mut(self.channel_bytes())) {
                    poll.check()?;
                    triangle.run(voltages, sums, adds || first > spectra.start);
                }
            }
            Ok(())
        };
        // Each pass over the total costs as much as dozens of spectra, so parts that adjoin are summed together.
        let mut deferred = None;
        for (firing, output) in firings.clone().zip(block.outputs) {
            poll.check()?;
            let spectra = self.op.spectra(firing);
            match self.op.role {
                Role::Total(parts) => {
                    let (start, is_last) = (deferred.take().unwrap_or(spectra.start), parts.is_last(firing));
                    if !is_last && firing + 1 < firings.end && parts.start(firing + 1) == spectra.end {
                        deferred = Some(start);
                    } else {
                        sum(start..spectra.end, block.total, true)?;
                    }
                    push_total(is_last, block.total, output);
                }
                _ if spectra.is_empty() => output.fill(0),
                _ => sum(spectra, output, false)?,
            }
        }
        Ok(())
    }
}

impl<S: Simd> Recipe for Correlator<S> {
    fn stages(&self) -> usize {
        1
    }

    fn seconds(&self) -> f64 {
        let Correlate { antennas, channels, integrate, role, .. } = self.op;
        let (spectra, lanes) = (integrate as f64 / self.op.steps() as f64, self.costs.lanes);
        let products = (antennas * (antennas + lanes) / 2) as f64 * 0.012 * self.costs.dot;
        let corner_turn = antennas.next_multiple_of(lanes) as f64 * 0.5;
        let stores = baselines(antennas) as f64 * if matches!(role, Role::Total(_)) { 1.5 } else { 0.3 };
        channels as f64 * (spectra * (products + corner_turn) + stores) * 1e-9
    }

    fn best_batch(&self) -> u64 {
        1
    }

    fn scratch_bytes(&self, _: u64) -> usize {
        Scratch::measure(|scratch| self.carve(scratch))
    }

    fn speedup(&self, firings: u64, cores_for: &dyn Fn(f64) -> usize) -> f64 {
        let blocks = self.op.channels.div_ceil(2 * self.costs.lanes);
        blocks as f64 / blocks.div_ceil(cores_for(self.seconds() * firings as f64)) as f64
    }

    fn resident_bytes(&self) -> usize {
        0
    }

    fn build(&self, _: &[Bytes]) -> Box<dyn Kernel> {
        Box::new(*self)
    }
}

impl<S: Simd> Kernel for Correlator<S> {
    fn run(&self, batch: Batch<'_>) -> Result<(), Fault> {
        let Batch { firings, reads, writes, state, scratch, worker } = batch;
        let (window, width) = (&reads[0], CornerTurn::<S>::CHANNELS);
        let (channels, block_bytes) = (window.name.region.0[1].clone(), width * self.channel_bytes());
        let mut totals = state.chunks_mut(block_bytes);
        let mut blocks = Vec::from_iter(channels.clone().step_by(width).map(|first| Block {
            channels: first..channels.end.min(first + width),
            total: totals.next().unwrap_or_default(),
            outputs: vec![],
        }));
        for token in writes[0].chunks_mut(channels.len() * self.channel_bytes()) {
            for (block, output) in blocks.iter_mut().zip(token.chunks_mut(block_bytes)) {
                block.outputs.push(output);
            }
        }
        let cores = worker.cores_for(self.seconds() * (firings.end - firings.start) as f64);
        // An abandoned batch may leave rubbish, and is no fault.
        let _ = Sharers { worker, cores, scratch }.share(blocks.into_iter(), |blocks, scratch, poll| {
            let mut room = self.carve(scratch);
            for block in blocks {
                self.run_block(block, firings.clone(), window, &mut room, poll)?;
            }
            Ok(())
        });
        Ok(())
    }
}

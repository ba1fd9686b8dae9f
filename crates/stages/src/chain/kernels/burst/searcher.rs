//! The kernel of `dedisperse`, of `boxcar`, or of both, between which the sums then never leave the nearest cache.

use std::ops::Range;

use bytemuck::{cast_slice_mut, pod_collect_to_vec};
use bytes::Bytes;
use retune_buffer::Buffer;
use retune_graph::{Batch, Fault, Kernel, Op, Recipe};

use super::corner_turn::CornerTurn;
use super::tree::Tree;
use super::widths::Widths;
use super::{CHUNK, Series};
use crate::chain::burst::boxcar::{Boxcar, HISTORY};
use crate::chain::burst::dedisperse::Dedisperse;
use crate::chain::kernels::scratch::Scratch;
use crate::chain::kernels::simd::Simd;
use crate::chain::kernels::tiles::{Band, COLUMNS, Sharers, matrix, row_of};

/// A stage alone moves this many trials to or from its tokens at a time, since they share a cache line there.
const GROUP: usize = 32;

/// The stages covered. Their beams are those of the slice.
#[derive(Clone, Copy)]
pub enum Stages {
    Dedisperse(Dedisperse),
    Boxcar(Boxcar),
    /// The read between them is delayed by so many tokens of zeros.
    Both(Dedisperse, u64, Boxcar),
}

#[derive(Clone, Copy)]
pub struct Searcher<S> {
    pub simd: S,
    pub slowdown: f64,
    pub stages: Stages,
}

struct SearchKernel<S> {
    recipe: Searcher<S>,
    /// Empty for `boxcar` alone.
    tree: Tree,
}

/// One core's working memory.
struct Room<'a, S: Simd> {
    corner_turn: CornerTurn<'a, S>,
    rows: &'a mut [i16],
    group: &'a mut [Series],
    /// Just one.
    widths: &'a mut [Widths],
}

impl<S: Simd> Searcher<S> {
    fn beams(&self) -> usize {
        match self.stages {
            Stages::Dedisperse(op) | Stages::Both(op, ..) => op.beams,
            Stages::Boxcar(op) => op.beams,
        }
    }

    /// The channels and trials of the tree.
    fn tree_size(&self) -> (usize, usize) {
        match self.stages {
            Stages::Dedisperse(op) | Stages::Both(op, ..) => (op.channels, op.trials),
            Stages::Boxcar(_) => (1, 0),
        }
    }

    fn carve<'a>(&self, scratch: &mut Scratch<'a>) -> Room<'a, S> {
        let (channels, trials) = self.tree_size();
        Room {
            corner_turn: CornerTurn::new(self.simd, channels, trials, scratch),
            rows: scratch.take(Tree::usual_len(channels, trials)),
            group: scratch.take(GROUP),
            widths: scratch.take(1),
        }
    }
}

impl<S: Simd> Recipe for Searcher<S> {
    fn stages(&self) -> usize {
        if matches!(self.stages, Stages::Both(..)) { 2 } else { 1 }
    }

    fn seconds(&self) -> f64 {
        let seconds = match self.stages {
            Stages::Dedisperse(op) => op.seconds(),
            Stages::Boxcar(op) => op.seconds(),
            Stages::Both(first, _, last) => first.seconds() * last.block as f64 + last.seconds(),
        };
        seconds * self.slowdown
    }

    fn best_batch(&self) -> u64 {
        match self.stages {
            Stages::Dedisperse(_) => CHUNK as u64,
            Stages::Boxcar(op) | Stages::Both(.., op) => (CHUNK / op.block).max(1) as u64,
        }
    }

    fn scratch_bytes(&self, _: u64) -> usize {
        Scratch::measure(|scratch| self.carve(scratch))
    }

    fn speedup(&self, firings: u64, cores_for: &dyn Fn(f64) -> usize) -> f64 {
        cores_for(self.seconds() * firings as f64).min(self.beams()) as f64
    }

    fn resident_bytes(&self) -> usize {
        let (channels, trials) = self.tree_size();
        Tree::usual_bytes(channels, trials)
    }

    fn build(&self, tables: &[Bytes]) -> Box<dyn Kernel> {
        let tree = tables.first().map(|lag| Tree::new(&pod_collect_to_vec(lag), self.tree_size().1));
        Box::new(SearchKernel { recipe: *self, tree: tree.unwrap_or_default() })
    }
}

/// One beam's share of some of a batch's times.
struct Chunk<'a> {
    /// All that the batch reads.
    tokens: &'a [Bytes],
    first_firing: u64,
    beam: usize,
    /// They count from the batch's first.
    times: Range<usize>,
}

impl<S: Simd> SearchKernel<S> {
    #[inline(always)]
    fn dedisperse(&self, op: Dedisperse, chunk: Chunk, output: &mut Band<u8>, room: &mut Room<S>) {
        let Chunk { tokens, beam, times, .. } = chunk;
        let columns = room.corner_turn.run(&tokens[times.start..], beam, &self.tree.starts, times.len());
        self.tree.prepare(columns, times.len(), room.rows);
        for first in (0..op.trials).step_by(GROUP) {
            for (trial, series) in (first..op.trials).zip(&mut *room.group) {
                *series = *self.tree.trial(trial, columns, times.len(), room.rows);
            }
            for (at, time) in times.clone().enumerate() {
                for (sum, series) in
                    row_of(output, time).as_chunks_mut().0[first..].iter_mut().zip(&*room.group)
                {
                    *sum = series[at].to_le_bytes();
                }
            }
        }
    }

    #[inline(always)]
    fn boxcar(op: Boxcar, chunk: Chunk, output: &mut Band<u8>, room: &mut Room<S>) {
        let Chunk { tokens, beam, times, .. } = chunk;
        for first in (0..op.trials).step_by(GROUP) {
            for (at, token) in tokens[times.start..times.end + HISTORY].iter().enumerate() {
                for (series, &sum) in
                    room.group.iter_mut().zip(&token.as_chunks().0[beam * op.trials + first..])
                {
                    series[at] = i16::from_le_bytes(sum);
                }
            }
            for (trial, series) in (first..op.trials).zip(&*room.group) {
                room.widths[0].run(series, trial, times.clone(), op.block, output);
            }
        }
    }

    #[inline(always)]
    fn both(&self, delay: u64, op: Boxcar, chunk: Chunk, output: &mut Band<u8>, room: &mut Room<S>) {
        let Chunk { tokens, first_firing, beam, times } = chunk;
        let initial = delay.saturating_sub(first_firing * op.block as u64) as usize;
        let zeros = initial.saturating_sub(times.start).min(times.len() + HISTORY);
        let (tokens, sums) = (&tokens[times.start.saturating_sub(initial)..], times.len() + HISTORY - zeros);
        let columns = room.corner_turn.run(tokens, beam, &self.tree.starts, sums);
        self.tree.prepare(columns, sums, room.rows);
        for trial in 0..op.trials {
            let series = self.tree.trial(trial, columns, sums, room.rows);
            if zeros > 0 {
                series.copy_within(..sums, zeros);
                series[..zeros].fill(0);
            }
            room.widths[0].run(series, trial, times.clone(), op.block, output);
        }
    }
}

impl<S: Simd> Kernel for SearchKernel<S> {
    fn run(&self, batch: Batch<'_>) -> Result<(), Fault> {
        let (Batch { firings, reads, writes, scratch, worker, .. }, recipe) = (batch, &self.recipe);
        let (tokens, first_firing, count) = (&super::tokens(&reads[0]), firings.start, firings.count());
        let all_times = match recipe.stages {
            Stages::Dedisperse(_) => count,
            Stages::Boxcar(op) | Stages::Both(.., op) => count * op.block,
        };
        let token_bytes = writes[0].len() / count;
        let mut output = matrix(writes[0], token_bytes);
        let beams = output.axis_chunks_iter_mut(COLUMNS, token_bytes / recipe.beams()).enumerate();
        let cores = worker.cores_for(recipe.seconds() * count as f64);
        // An abandoned batch may leave rubbish, and is no fault.
        let _ = Sharers { worker, cores, scratch }.share(beams, |beams, scratch, poll| {
            let mut larger = None;
            let mut room = recipe.carve(scratch);
            // Scratch is sized before the table is known.
            if room.rows.len() < self.tree.len {
                room.rows = cast_slice_mut(larger.insert(Buffer::new(self.tree.len * size_of::<i16>())));
            }
            for (beam, mut output) in beams {
                for start in (0..all_times).step_by(CHUNK) {
                    poll.check()?;
                    let chunk =
                        Chunk { tokens, first_firing, beam, times: start..all_times.min(start + CHUNK) };
                    recipe.simd.enter(
                        #[inline(always)]
                        || match recipe.stages {
                            Stages::Dedisperse(op) => self.dedisperse(op, chunk, &mut output, &mut room),
                            Stages::Boxcar(op) => Self::boxcar(op, chunk, &mut output, &mut room),
                            Stages::Both(_, delay, op) => self.both(delay, op, chunk, &mut output, &mut room),
                        },
                    );
                }
            }
            Ok(())
        });
        Ok(())
    }
}

//! The kernels of the burst search. See `journal/burst-search.md` for their measurements.
//!
//! Each works on one beam at a time, and cores share the beams. The `whitener` stands alone, since it has state. The
//! `searcher` takes a *chunk* of times through a `corner_turn`, a `tree` of partial sums and the boxcar's `widths`.
//! Most loops are plain ones, which the compiler vectorises within [`Simd::enter`].

mod corner_turn;
mod searcher;
mod tree;
mod whitener;
mod widths;

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_graph::{Chain, Name, Recipe, Window, assemble};

use super::costs::KernelCosts;
use super::recipe::downcast;
use super::simd::Simd;
use crate::chain::burst::boxcar::{Boxcar, HISTORY};
use crate::chain::burst::dedisperse::Dedisperse;
use crate::chain::burst::whiten::Whiten;
use searcher::{Searcher, Stages};
use whitener::Whitener;

/// The most times in a chunk. With this many, the partial sums of 1,024 trials take about 1 MiB.
const CHUNK: usize = 256;

/// One trial's sums for a chunk, after those of the boxcar's history. What a short chunk leaves is rubbish.
type Series = [i16; SERIES];
const SERIES: usize = CHUNK + HISTORY + 1;

/// The kernel for the start of `chain`, if that is a stage of the burst search.
pub fn recipe<S: Simd>(simd: S, costs: KernelCosts, chain: &Chain) -> Option<Box<dyn Recipe>> {
    let mut stages = chain.stages.iter().map(|&id| &chain.graph[id]);
    let first = stages.next()?;
    let beams = chain.graph[first.reads.first()?.stream].shape.sliced(chain.slice).axes.first()?.len;
    // Memory bounds much of the work, so narrow vectors cost less than their share.
    let slowdown = (16.0 / costs.lanes as f64).sqrt();
    if let Some(mut op) = downcast::<Whiten>(&*first.op).copied() {
        op.beams = beams;
        return Some(Box::new(Whitener { simd, slowdown, op, mask: Bytes::new() }));
    }
    if let Some(&op) = downcast::<Boxcar>(&*first.op) {
        return Some(Box::new(Searcher { simd, slowdown, stages: Stages::Boxcar(Boxcar { beams, ..op }) }));
    }
    let dedisperse = Dedisperse { beams, ..*downcast(&*first.op)? };
    let both = stages.next().and_then(|next| {
        let (boxcar, read) = (Boxcar { beams, ..*downcast(&*next.op)? }, &next.reads[0]);
        read.initial.iter().all(|&byte| byte == 0).then_some(Stages::Both(dedisperse, read.delay, boxcar))
    });
    Some(Box::new(Searcher { simd, slowdown, stages: both.unwrap_or(Stages::Dedisperse(dedisperse)) }))
}

/// Each token of a window. Only one that lies in several parts is copied.
fn tokens(window: &Window) -> Vec<Bytes> {
    let name = |token| Name { tokens: token..token + 1, ..window.name.clone() };
    window.name.tokens.clone().map(|token| assemble(window.parts, &name(token), Buffer::new)).collect()
}

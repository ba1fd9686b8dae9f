//! `unpack` as the first step of the filter bank. Samples stay packed until each feed's are in a row.

use std::ops::Range;

use retune_buffer::Buffer;
use retune_graph::{Name, Part, Window, assemble, overlap};

use super::samples::Group;
use crate::chain::kernels::scratch::{CACHE_LINE, Scratch};
use crate::chain::kernels::simd::Simd;
use crate::chain::kernels::transpose::MAX_ELEMENT_BYTES;
use crate::chain::kernels::unpacker::Unpacker;
use crate::chain::unpack::Unpack;

/// So much of each feed is transposed at a time, so that the rows stay in the nearest cache.
const ROW_BYTES: usize = 640;
const PITCH: usize = ROW_BYTES + CACHE_LINE;

pub struct Widener<'a, S: Simd> {
    simd: S,
    op: Unpack,
    unpacker: Unpacker<S>,
    rows: &'a mut [u8],
}

impl<'a, S: Simd> Widener<'a, S> {
    pub fn new(simd: S, op: Unpack, scratch: &mut Scratch<'a>) -> Self {
        Widener { simd, op, unpacker: Unpacker::new(simd, op.code), rows: scratch.take(super::GROUP * PITCH) }
    }

    /// Of one feed in one packed token.
    pub fn feed_bytes(&self) -> usize {
        self.op.bytes
    }

    /// The packed tokens that hold these samples.
    pub fn tokens(&self, samples: &Range<u64>) -> Range<u64> {
        samples.start / self.op.samples() as u64..samples.end.div_ceil(self.op.samples() as u64)
    }

    /// Like [`Group::transpose`], for a group of packed tokens.
    pub fn fill(
        &mut self,
        group: &Group,
        bundle: &Range<usize>,
        samples: &Range<u64>,
        (series, pitch): (&mut [u8], usize),
    ) {
        let (simd, op, unpacker, tokens) = (self.simd, self.op, self.unpacker, self.tokens(samples));
        let (each, sample_bytes) = (op.samples() as u64, op.elem().bytes());
        let mut widen = |row: usize, tokens: Range<u64>, packed: &[u8]| {
            let Some(held) = overlap(&(tokens.start * each..tokens.end * each), samples) else { return };
            let at = |sample: u64| row * pitch + (sample - samples.start) as usize * sample_bytes;
            let skipped = (held.start - tokens.start * each) as usize * op.parts();
            unpacker.widen(packed, skipped, &mut series[at(held.start)..at(held.end)]);
        };
        if op.bytes > MAX_ELEMENT_BYTES {
            return group.visit(bundle, &tokens, |member, token, packed| {
                widen(member - bundle.start, token..token + 1, packed)
            });
        }
        // A narrow bundle has room for longer rows.
        let stretch = super::GROUP / bundle.len();
        let count = stretch * (ROW_BYTES / op.bytes);
        for first in tokens.clone().step_by(count) {
            let tokens = first..tokens.end.min(first + count as u64);
            group.transpose(simd, bundle, &tokens, (self.rows, stretch * PITCH), &mut []);
            (0..bundle.len()).for_each(|row| widen(row, tokens.clone(), &self.rows[row * stretch * PITCH..]));
        }
    }
}

/// A window's name and parts without their last axis, `byte`, so that each feed's bytes are one element.
pub fn without_byte_axis(window: &Window) -> (Name, Vec<Part>) {
    let (mut name, mut parts) = (window.name.clone(), window.parts.to_vec());
    if parts.iter().any(|part| part.name.region.0.last() != name.region.0.last()) {
        parts = vec![Part { name: name.clone(), bytes: assemble(window.parts, &name, Buffer::new) }];
    }
    parts.iter_mut().map(|part| &mut part.name).chain([&mut name]).for_each(|name| _ = name.region.0.pop());
    (name, parts)
}

//! Widens packed numbers a vector at a time: for the kernels that `unpack` is fused into, and for that stage alone.

use bytemuck::{Zeroable, bytes_of, bytes_of_mut};
use bytes::Bytes;
use retune_graph::{Batch, Fault, Kernel, Name, Recipe, gather};

use super::scratch::Scratch;
use super::simd::{SEGMENT, Simd};
use super::transpose::{OVERREACH, transpose};
use crate::chain::unpack::{Code, Coding, Unpack};

/// So many numbers fill whole bytes, whatever their width.
const ALIGNED_NUMBERS: usize = 4;

#[derive(Clone, Copy)]
pub struct Unpacker<S: Simd> {
    simd: S,
    code: Code,
    /// The packed bytes that fill a segment.
    stride: usize,
    /// Brings each number's packed bytes to its place.
    spread: S::Words,
    /// Picks each number's own bits: a mask for bytes, and for halves a factor that moves them to the top.
    isolate: S::Words,
    /// For bytes, the value of each nibble that isolating can leave.
    values: S::Words,
}

impl<S: Simd> Unpacker<S> {
    pub fn new(simd: S, code: Code) -> Self {
        let (Code { bits, is_little_endian, .. }, width) = (code, code.number_bytes());
        let each_segment = |byte: &dyn Fn(usize) -> usize| {
            let mut words = S::Words::zeroed();
            bytes_of_mut(&mut words)
                .iter_mut()
                .enumerate()
                .for_each(|(at, it)| *it = byte(at % SEGMENT) as u8);
            words
        };
        let first_bit = |at: usize| at / width * bits;
        let bits_below =
            |at| if is_little_endian { first_bit(at) % 8 } else { 8 * width - bits - first_bit(at) % 8 };
        Unpacker {
            simd,
            code,
            stride: first_bit(SEGMENT) / 8,
            spread: each_segment(&|at| {
                first_bit(at) / 8 + if is_little_endian { at } else { at + 1 } % width
            }),
            isolate: each_segment(&|at| match width {
                1 => ((1 << bits) - 1) << bits_below(at),
                _ => 1 << (16 - bits - bits_below(at)) >> (at % 2 * 8),
            }),
            values: each_segment(&|nibble| {
                code.value(((nibble | nibble >> bits) % (1 << bits)) as u16) as usize
            }),
        }
    }

    /// The packed bytes that fill a vector.
    #[inline(always)]
    pub fn step(&self) -> usize {
        size_of::<S::Words>() / SEGMENT * self.stride
    }

    /// The first numbers of `packed`, which must be as long as a vector.
    #[allow(unsafe_code)] // An intrinsic.
    #[inline(always)]
    pub fn vector(&self, packed: &[u8]) -> S::Words {
        let (simd, packed) = (self.simd, &packed[..size_of::<S::Words>()]);
        // SAFETY: the stride is less than a segment, so all the segments lie within a vector's length.
        let spread =
            simd.shuffle_bytes(unsafe { simd.load_segments(packed.as_ptr(), self.stride) }, self.spread);
        if self.code.number_bytes() == 1 {
            let own = simd.and(spread, self.isolate);
            let nibbles =
                simd.and(simd.xor(own, simd.shift_halves_down(own, 4)), simd.splat_word(0x0f0f_0f0f));
            return simd.shuffle_bytes(self.values, nibbles);
        }
        let signs = if self.code.coding == Coding::Signed { 0 } else { 0x8000_8000_u32.cast_signed() };
        let top = simd.xor(simd.mul_halves(spread, self.isolate), simd.splat_word(signs));
        let numbers = simd.shift_halves_down(top, 16 - self.code.bits as u32);
        match self.code.coding {
            Coding::Odd => simd.xor(simd.add_halves(numbers, numbers), simd.splat_word(0x0001_0001)),
            _ => numbers,
        }
    }

    /// Fills `numbers` from number `first` of `packed` on.
    pub fn widen(&self, packed: &[u8], first: usize, mut numbers: &mut [u8]) {
        let (this, len) = (*self, size_of::<S::Words>());
        let mut packed = &packed[first / ALIGNED_NUMBERS * ALIGNED_NUMBERS * self.code.bits / 8..];
        let mut skipped = first % ALIGNED_NUMBERS * self.code.number_bytes();
        self.simd.enter(
            #[inline(always)]
            move || {
                while !numbers.is_empty() {
                    while skipped == 0 && numbers.len() > len && packed.len() >= len {
                        numbers[..len].copy_from_slice(bytes_of(&this.vector(packed)));
                        (packed, numbers) = (&packed[this.step()..], &mut numbers[len..]);
                    }
                    let (mut padded, known) = (S::Words::zeroed(), packed.len().min(this.step()));
                    bytes_of_mut(&mut padded)[..known].copy_from_slice(&packed[..known]);
                    let count = numbers.len().min(len - skipped);
                    numbers[..count]
                        .copy_from_slice(&bytes_of(&this.vector(bytes_of(&padded)))[skipped..][..count]);
                    (packed, numbers, skipped) = (&packed[known..], &mut numbers[count..], 0);
                }
            },
        )
    }
}

/// What is widened at a time stays in the nearest caches until it is put in order.
const CHUNK_BYTES: usize = 16 << 10;
/// A token with no more samples than this is not worth a call of [`transpose`].
const MAX_SHUFFLED_SAMPLES: usize = 255;

/// The kernel of `unpack` alone.
#[derive(Clone, Copy)]
pub struct LoneUnpack<S> {
    pub simd: S,
    pub op: Unpack,
    /// In the slice.
    pub places: usize,
    pub seconds: f64,
}

impl<S: Simd> LoneUnpack<S> {
    fn firing_bytes(&self) -> usize {
        self.places * self.op.samples() * self.op.elem().bytes()
    }

    /// Room for a chunk's tokens, and for their samples in the same order.
    fn carve<'a>(&self, scratch: &mut Scratch<'a>) -> [&'a mut [u8]; 2] {
        [self.places * self.op.bytes, self.firing_bytes()]
            .map(|bytes| scratch.take(self.best_batch() as usize * bytes + OVERREACH))
    }

    /// Turns each firing's samples of `N` bytes from `[place][time]` into `[time][place]`.
    fn put_time_first<const N: usize>(&self, by_place: &[u8], output: &mut [u8]) {
        let (places, samples) = (self.places, self.op.samples());
        let firings = output.chunks_mut(self.firing_bytes()).zip((0..).step_by(self.firing_bytes()));
        if places * samples > MAX_SHUFFLED_SAMPLES {
            return firings.for_each(|(output, start)| {
                transpose(
                    self.simd,
                    [places, samples, N],
                    (&by_place[start..], samples * N),
                    (output, places * N),
                )
            });
        }
        let order = Vec::from_iter((0..places * samples).map(|at| at % places * samples + at / places));
        for (output, start) in firings {
            let from = by_place[start..].as_chunks::<N>().0;
            output.as_chunks_mut().0.iter_mut().zip(&order).for_each(|(sample, &at)| *sample = from[at]);
        }
    }
}

impl<S: Simd> Recipe for LoneUnpack<S> {
    fn stages(&self) -> usize {
        1
    }

    fn seconds(&self) -> f64 {
        self.seconds
    }

    fn best_batch(&self) -> u64 {
        CHUNK_BYTES.div_ceil(self.firing_bytes()) as u64
    }

    fn scratch_bytes(&self, _: u64) -> usize {
        Scratch::measure(|scratch| self.carve(scratch))
    }

    fn resident_bytes(&self) -> usize {
        0
    }

    fn build(&self, _: &[Bytes]) -> Box<dyn Kernel> {
        Box::new(Built { recipe: *self, unpacker: Unpacker::new(self.simd, self.op.code) })
    }
}

struct Built<S: Simd> {
    recipe: LoneUnpack<S>,
    unpacker: Unpacker<S>,
}

impl<S: Simd> Kernel for Built<S> {
    fn run(&self, batch: Batch<'_>) -> Result<(), Fault> {
        let (recipe @ LoneUnpack { op, places, .. }, window) = (&self.recipe, &batch.reads[0]);
        let ([packed, by_place], chunk) =
            (recipe.carve(&mut Scratch::new(batch.scratch)), recipe.best_batch() as usize);
        let chunks =
            batch.firings.step_by(chunk).zip(batch.writes[0].chunks_mut(chunk * recipe.firing_bytes()));
        for (first, output) in chunks.take_while(|_| !batch.worker.is_abandoned()) {
            let name = Name {
                tokens: first..first + (output.len() / recipe.firing_bytes()) as u64,
                ..window.name.clone()
            };
            gather(window.parts, &name, &mut packed[..name.elements()]);
            if !op.is_along_time || *places == 1 || op.samples() == 1 {
                self.unpacker.widen(packed, 0, output);
                continue;
            }
            self.unpacker.widen(packed, 0, &mut by_place[..output.len()]);
            match op.elem().bytes() {
                1 => recipe.put_time_first::<1>(by_place, output),
                2 => recipe.put_time_first::<2>(by_place, output),
                _ => recipe.put_time_first::<4>(by_place, output),
            }
        }
        Ok(())
    }
}

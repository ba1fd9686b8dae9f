//! Turns voltages from `[spectrum][antenna][channel]` into vectors `[channel][group][pair of spectra]`.
//!
//! Each lane is one antenna, and holds the bytes (re, im, re, im) of its two spectra. An odd spectrum is paired
//! with zeros. Lanes beyond the last antenna hold rubbish, which reaches only sums that are never stored.

use bytemuck::{Zeroable, cast, pod_read_unaligned};
use retune_graph::{Name, Part, gather};

use crate::chain::Complex;
use crate::chain::kernels::scratch::Scratch;
use crate::chain::kernels::simd::Simd;

/// The spectra that are gathered at a time: an even number, and few enough to stay in a core's cache.
const GATHERED: usize = 16;
const MAX_LANES: usize = 16;

pub struct CornerTurn<'a, S: Simd> {
    simd: S,
    antennas: usize,
    /// A dense copy of a few spectra, with room after it, so that whole vectors can be read for a whole group.
    gathered: &'a mut [u8],
    turned: &'a mut [S::Words],
}

impl<'a, S: Simd> CornerTurn<'a, S> {
    /// The most channels that it turns at once.
    pub const CHANNELS: usize = 2 * S::LANES;

    pub fn new(simd: S, antennas: usize, max_pairs: usize, scratch: &mut Scratch<'a>) -> Self {
        let gathered = scratch.take((GATHERED * antennas + S::LANES) * size_of::<S::Words>());
        // The padding keeps the channels from falling on the same sets of the cache.
        let pitch = antennas.div_ceil(S::LANES) * max_pairs + GATHERED / 2 + 1;
        CornerTurn { simd, antennas, gathered, turned: scratch.take(Self::CHANNELS * pitch) }
    }

    /// The vectors of each channel of `name`.
    pub fn run(&mut self, parts: &[Part], name: &Name) -> impl Iterator<Item = &[S::Words]> {
        let (pairs, channels) = (name.token_count().div_ceil(2) as usize, name.region.0[1].len());
        let mut few = name.clone();
        for (index, first) in name.tokens.clone().step_by(GATHERED).enumerate() {
            few.tokens = first..name.tokens.end.min(first + GATHERED as u64);
            let spectra = few.token_count() as usize;
            let bytes = |spectra: usize| spectra * self.antennas * channels * size_of::<Complex<i8>>();
            let (real, padding) =
                self.gathered[..bytes(spectra.next_multiple_of(2))].split_at_mut(bytes(spectra));
            gather(parts, &few, real);
            padding.fill(0);
            self.simd.enter(
                #[inline(always)]
                || self.turn(channels, index * GATHERED / 2, spectra.div_ceil(2), pairs),
            );
        }
        let len = self.antennas.div_ceil(S::LANES) * pairs;
        self.turned.chunks(self.turned.len() / Self::CHANNELS).take(channels).map(move |all| &all[..len])
    }

    /// Turns `count` gathered pairs, which are those from `first` on of the chunk's `pairs`.
    #[inline(always)]
    fn turn(&mut self, channels: usize, first: usize, count: usize, pairs: usize) {
        let (simd, row_bytes) = (self.simd, channels * size_of::<Complex<i8>>());
        let (gathered, turned) = (&*self.gathered, &mut *self.turned);
        let pitch = turned.len() / Self::CHANNELS;
        let (low, high) = (simd.splat_word(0xffff), simd.splat_word(!0xffff));
        for group in 0..self.antennas.div_ceil(S::LANES) {
            for pair in 0..count {
                let rows = &gathered[(2 * pair * self.antennas + group * S::LANES) * row_bytes..];
                let earlier = transpose(simd, rows, row_bytes);
                let later = transpose(simd, &rows[self.antennas * row_bytes..], row_bytes);
                let place = group * pairs + first + pair;
                // Each word holds two channels of one spectrum so far.
                for word in 0..channels.div_ceil(2).min(S::LANES) {
                    let (x, y): (S::Words, S::Words) = (cast(earlier[word]), cast(later[word]));
                    let even = 2 * word * pitch + place;
                    turned[even] = simd.xor(simd.and(x, low), simd.byte_up(simd.byte_up(y)));
                    turned[even + pitch] = simd.xor(simd.byte_down(simd.byte_down(x)), simd.and(y, high));
                }
            }
        }
    }
}

/// Transposes a square of words, whose rows are `row_bytes` apart. Unzipping as floats changes no bit.
#[inline(always)]
fn transpose<S: Simd>(simd: S, bytes: &[u8], row_bytes: usize) -> [S::Floats; MAX_LANES] {
    let mut rows = [S::Floats::zeroed(); MAX_LANES];
    for (index, row) in rows[..S::LANES].iter_mut().enumerate() {
        *row = pod_read_unaligned(&bytes[index * row_bytes..][..size_of::<S::Floats>()]);
    }
    // There is a round for each bit of a lane's number. Written as a loop, the rows would not stay in registers.
    rows = unzip_rows(simd, unzip_rows(simd, rows));
    if S::LANES >= 8 {
        rows = unzip_rows(simd, rows);
    }
    if S::LANES >= 16 {
        rows = unzip_rows(simd, rows);
    }
    rows
}

#[inline(always)]
fn unzip_rows<S: Simd>(simd: S, rows: [S::Floats; MAX_LANES]) -> [S::Floats; MAX_LANES] {
    let mut result = rows;
    for index in 0..S::LANES / 2 {
        [result[index], result[index + S::LANES / 2]] = simd.unzip([rows[2 * index], rows[2 * index + 1]]);
    }
    result
}

//! How large voltages may be, given a channel's weights, for sums of 16 bits to be exact.

use bytemuck::{cast_slice, cast_slice_mut};

use super::S;
use crate::chain::kernels::factor::{FACTORS, Factor};
use crate::chain::kernels::product::Wide;
use crate::chain::kernels::simd::Simd;
use crate::chain::kernels::weights::{self, Channel, SumsFit};

/// The lengths that a chunk may have, in octets of antennas. A lane sums half of a chunk's antennas: either the first
/// pair of each quad or the second.
pub const CHUNKS: [usize; 6] = [8, 6, 4, 3, 2, 1];

/// The 16-bit lanes of a panel: two for each beam.
const LANES: usize = size_of::<Wide<S>>() / 2;

#[derive(Clone, Copy)]
pub struct Limits {
    /// What makes every weight unsigned, as the instruction wants one side to be.
    pub bias: u8,
    /// If the sum of a pair of voltages is no further from zero than this, their products do not saturate.
    /// Voltages of opposite signs never do: their products pull against each other, and one alone always fits.
    pub pair: i16,
    /// For each of [`CHUNKS`]: if the squares of a lane's voltages add up to no more than this, their dot product
    /// with the weights fits 16 bits, by the Cauchy-Schwarz inequality. Sums may wrap on the way there.
    pub energy: [u16; CHUNKS.len()],
}

/// The limits for each factor. There are none for sums that do not fit a byte.
pub struct Appraisal([Option<Limits>; 3]);

impl Appraisal {
    pub fn of(&self, factor: Factor) -> Option<&Limits> {
        self.0[factor as usize].as_ref()
    }
}

impl weights::Appraisal<S> for Appraisal {
    fn new(simd: S, channel: Channel<S>) -> Appraisal {
        let SumsFit(sums_fit) = SumsFit::new(simd, channel);
        Appraisal(FACTORS.map(|factor| {
            (sums_fit || factor != Factor::Sum).then(|| {
                simd.enter(
                    #[inline(always)]
                    || limits(factor, channel),
                )
            })
        }))
    }
}

#[inline(always)]
fn limits(factor: Factor, channel: Channel<S>) -> Limits {
    let octets = channel.geometry.quads / 2;
    let mut plane = vec![[[0i16; LANES]; 2]; octets];
    // The energy of each lane's weights before each octet. Only differences matter, so it may wrap.
    let mut before = vec![[0u32; LANES]; octets + 1];
    let (mut least, mut greatest, mut energies) = (0, 0, [[1; LANES]; CHUNKS.len()]);
    for panel in 0..channel.geometry.panels {
        let bytes: &mut [i8] = cast_slice_mut(&mut plane);
        factor.fill(bytes, channel.panel(panel).map(|part| cast_slice(part.quads)), i8::wrapping_add);
        for &weight in &*bytes {
            (least, greatest) = (weight.min(least), weight.max(greatest));
        }

        let mut total = [0u32; LANES];
        for (octet, after) in plane.iter().zip(&mut before[1..]) {
            for pairs in octet {
                for (total, pair) in total.iter_mut().zip(pairs) {
                    let square = |weight: i16| weight.wrapping_mul(weight) as u16;
                    *total =
                        total.wrapping_add(square(pair << 8 >> 8).wrapping_add(square(pair >> 8)).into());
                }
            }
            *after = total;
        }
        for (energies, chunk) in energies.iter_mut().zip(CHUNKS) {
            let (mut most, mut first) = (*energies, 0);
            while first < octets {
                let (start, end) = (&before[first], &before[octets.min(first + chunk)]);
                for lane in 0..LANES {
                    most[lane] = end[lane].wrapping_sub(start[lane]).max(most[lane]);
                }
                first += chunk;
            }
            *energies = most;
        }
    }

    // A dot product whose square is less than 2³⁰ fits. Voltages' energies saturate, so `u16::MAX` must be too much.
    let energy = |lanes: [u32; LANES]| ((1 << 30) - 1) / lanes.into_iter().fold(1, u32::max);
    Limits {
        bias: least.unsigned_abs(),
        pair: i16::MAX / i16::from(greatest.abs_diff(least).max(1)),
        energy: energies.map(|lanes| energy(lanes).min(u32::from(u16::MAX - 1)) as u16),
    }
}

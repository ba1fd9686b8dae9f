//! Gathers the bits that a mask picks, and scatters them again: with `pext` and `pdep`, or else one by one.

/// A bit for each value of a group.
pub type Plane = [u64; WORDS];
const WORDS: usize = crate::groups::GROUP / 64;
const MAX_TAIL_BYTES: usize = 2 * size_of::<Plane>();
/// All that reading one tail can touch, so that no read needs a check.
type Window = [u8; MAX_TAIL_BYTES + size_of::<u128>()];

/// Up to two planes of bits, end to end.
pub struct Tail {
    words: [[u8; 8]; 2 * WORDS + 1],
    bits: usize,
}

impl Tail {
    pub const EMPTY: Tail = Tail { words: [[0; 8]; 2 * WORDS + 1], bits: 0 };

    /// Filled up to an even number, so that half of it fits a byte.
    pub fn bytes(&self) -> &[u8] {
        &self.words.as_flattened()[..2 * self.bits.div_ceil(16)]
    }
}

/// Makes `tail` the bits of `second` where `first` is set, and then those of `third` where `second` is.
#[allow(unsafe_code)]
pub fn gather(first: &Plane, second: &Plane, third: &Plane, tail: &mut Tail) {
    #[cfg(target_arch = "x86_64")]
    if *x86::IS_FAST {
        // SAFETY: the processor has these instructions.
        return unsafe { x86::gather(first, second, third, tail) };
    }
    gather_by(extract, first, second, third, tail)
}

/// Undoes [`gather`]. `later` becomes `second` and `third`. Bits beyond the end of `tail` are zero.
#[allow(unsafe_code)]
pub fn scatter(first: &Plane, tail: &[u8], later: &mut [Plane; 2]) {
    #[cfg(target_arch = "x86_64")]
    if *x86::IS_FAST {
        // SAFETY: the processor has these instructions.
        return unsafe { x86::scatter(first, tail, later) };
    }
    scatter_by(deposit, first, tail, later)
}

#[inline(always)]
fn gather_by(
    extract: impl Fn(u64, u64) -> u64,
    first: &Plane,
    second: &Plane,
    third: &Plane,
    tail: &mut Tail,
) {
    let (words, mut bits, mut open) = (&mut tail.words, 0usize, 0u64);
    let mut append = |new: u64, count: u32| {
        let (both, end) =
            (u128::from(open) | u128::from(new) << (bits % 64), bits.wrapping_add(count as usize));
        words[bits / 64] = (both as u64).to_le_bytes();
        open = std::hint::select_unpredictable(end / 64 == bits / 64, both as u64, (both >> 64) as u64);
        bits = end;
    };
    gather_plane::<2>(&extract, first, second, &mut append);
    gather_plane::<4>(&extract, second, third, &mut append);
    words[bits / 64] = open.to_le_bytes();
    tail.bits = bits;
}

/// The bits of `N` words usually fit one, and are then appended together.
#[inline(always)]
fn gather_plane<const N: usize>(
    extract: &impl Fn(u64, u64) -> u64,
    masks: &Plane,
    values: &Plane,
    append: &mut impl FnMut(u64, u32),
) {
    for (masks, values) in masks.as_chunks::<N>().0.iter().zip(values.as_chunks::<N>().0) {
        let (mut joined, mut count) = (0u64, 0);
        for (&mask, &value) in masks.iter().zip(values).rev() {
            joined = joined.wrapping_shl(mask.count_ones()) | extract(value, mask);
            count += mask.count_ones();
        }
        if count <= u64::BITS {
            append(joined, count);
            continue;
        }
        for (&mask, &value) in masks.iter().zip(values) {
            append(extract(value, mask), mask.count_ones());
        }
    }
}

#[inline(always)]
fn scatter_by(deposit: impl Fn(u64, u64) -> u64, first: &Plane, tail: &[u8], later: &mut [Plane; 2]) {
    let ([second, third], mut at) = (later, 0);
    let mut padded: Window;
    let tail = match tail.first_chunk() {
        Some(window) => window,
        None => {
            padded = [0; _];
            padded[..tail.len()].copy_from_slice(tail);
            &padded
        }
    };
    for (word, &mask) in second.iter_mut().zip(first) {
        *word = deposit(take(tail, &mut at, mask), mask);
    }
    for (word, &mask) in third.iter_mut().zip(&*second) {
        *word = deposit(take(tail, &mut at, mask), mask);
    }
}

/// The 64 bits from bit number `at` on, which then moves past those that `mask` has a place for.
#[inline(always)]
fn take(tail: &Window, at: &mut usize, mask: u64) -> u64 {
    let (start, shift) = (*at / 8 % MAX_TAIL_BYTES, *at % 8);
    *at = at.wrapping_add(mask.count_ones() as usize);
    (u128::from_le_bytes(*tail[start..].first_chunk().expect("it is padded")) >> shift) as u64
}

fn extract(value: u64, mask: u64) -> u64 {
    places(mask).enumerate().fold(0, |bits, (index, place)| bits | (value >> place & 1) << index)
}

fn deposit(bits: u64, mask: u64) -> u64 {
    places(mask).enumerate().fold(0, |value, (index, place)| value | (bits >> index & 1) << place)
}

/// Where the set bits are, the lowest first.
pub fn places(mut mask: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let place = (mask != 0).then(|| mask.trailing_zeros());
        mask &= mask.wrapping_sub(1);
        place
    })
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::is_x86_feature_detected as has;
    use std::arch::x86_64::{_pdep_u64, _pext_u64};
    use std::sync::LazyLock;

    use super::{Plane, Tail};

    /// AMD's processors, which alone have SSE4a, took hundreds of cycles for these until Zen 3, which brought VAES.
    pub static IS_FAST: LazyLock<bool> =
        LazyLock::new(|| has!("bmi2") && has!("popcnt") && (!has!("sse4a") || has!("vaes")));

    #[target_feature(enable = "bmi2,popcnt")]
    pub fn gather(first: &Plane, second: &Plane, third: &Plane, tail: &mut Tail) {
        super::gather_by(|value, mask| _pext_u64(value, mask), first, second, third, tail)
    }

    #[target_feature(enable = "bmi2,popcnt")]
    pub fn scatter(first: &Plane, tail: &[u8], later: &mut [Plane; 2]) {
        super::scatter_by(|bits, mask| _pdep_u64(bits, mask), first, tail, later)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn plane() -> impl Strategy<Value = Plane> {
        prop_oneof![any::<Plane>(), Just([0; WORDS]), Just([u64::MAX; WORDS])]
    }

    proptest! {
        #[test]
        fn every_processor_writes_and_reads_the_same(first in plane(), second in plane(), third in plane()) {
            let second: Plane = std::array::from_fn(|word| first[word] & second[word]);
            let third: Plane = std::array::from_fn(|word| second[word] & third[word]);
            let (mut tail, mut slow_tail) = (Tail::EMPTY, Tail::EMPTY);
            gather(&first, &second, &third, &mut tail);
            gather_by(extract, &first, &second, &third, &mut slow_tail);
            prop_assert_eq!(tail.bytes(), slow_tail.bytes());
            let [mut later, mut slow_later] = [[[0; WORDS]; 2]; 2];
            scatter(&first, tail.bytes(), &mut later);
            scatter_by(deposit, &first, tail.bytes(), &mut slow_later);
            prop_assert_eq!([later, slow_later], [[second, third]; 2]);
        }
    }
}

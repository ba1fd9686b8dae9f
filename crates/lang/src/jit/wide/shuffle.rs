//! Loads and stores of lanes that are not neighbours in memory, by whole vectors and permutations.
//!
//! `size` is the bytes of an element, 4 or 8. Lane i has the element `i·stride + phase`, counted from `start`.

use iced_x86::Code::*;
use regalloc2::VReg;

use super::assembler::{Address, Assembler, VECTOR, VECTOR_BYTES, op};

/// Beyond this, a transposition passes over more vectors than it saves.
const MAX_TRANSPOSED_STRIDE: usize = 128;

#[derive(Clone, Copy)]
pub struct Strided {
    pub start: Address,
    pub size: usize,
    pub stride: usize,
    /// Whether this memory never changes, so that vectors that were loaded before can be used again.
    pub is_constant: bool,
}

impl Strided {
    fn lanes(self) -> usize {
        VECTOR_BYTES / self.size
    }

    fn at(self, element: usize) -> Address {
        self.start.plus(element * self.size)
    }
}

impl Assembler {
    fn load_vector(&mut self, from: Strided, element: usize) -> VReg {
        let load = op!(EVEX_Vmovdqu32_zmm_k1z_zmmm512, from.at(element));
        if from.is_constant { self.pure(VECTOR, load) } else { self.fresh(VECTOR, load) }
    }

    /// It may read all the `stride` elements of each lane. Loading every phase takes log₂(stride) permutations for each.
    pub fn load_phase(&mut self, from: Strided, phase: usize) -> VReg {
        let (lanes, half) = (from.lanes(), from.stride / 2);
        if from.stride % 2 == 1 || from.stride > MAX_TRANSPOSED_STRIDE {
            return self.load_within(from, phase, lanes * from.stride);
        }
        let halves = [0, lanes * half].map(|first| {
            self.load_phase(Strided { start: from.at(first), stride: half, ..from }, phase % half)
        });
        self.permute(from.size, halves, (0..lanes).map(|lane| 2 * lane + phase / half))
    }

    /// The same, where `from` is window number `at` of `count` that each start one lane later. Only a few windows are
    /// transposed, and the others are shifted out of those.
    pub fn load_peeked(&mut self, from: Strided, phase: usize, among: Option<(usize, usize)>) -> VReg {
        let Some((at, count)) = among.filter(|_| from.stride > 1) else {
            return self.load_phase(from, phase);
        };
        let lanes = from.lanes();
        let (low, high) = (at / lanes * lanes, (at / lanes * lanes + lanes).min(count - 1));
        if at == low || at == high {
            return self.load_phase(from, phase);
        }
        let origin = from.start.offset - at * from.stride * from.size;
        let sources = [low, high].map(|window| {
            let start = Address { offset: origin + window * from.stride * from.size, ..from.start };
            self.load_phase(Strided { start, ..from }, phase)
        });
        let pattern =
            (at..at + lanes).map(|lane| if lane < low + lanes { lane - low } else { lanes + lane - high });
        self.permute(from.size, sources, pattern)
    }

    /// Phase zero, without reading beyond its last element.
    pub fn load_exactly(&mut self, from: Strided) -> VReg {
        self.load_within(from, 0, (from.lanes() - 1) * from.stride + 1)
    }

    fn load_within(&mut self, from: Strided, phase: usize, end: usize) -> VReg {
        let (lanes, mut loaded) = (from.lanes(), None);
        let picks = (0..lanes).map(|lane| {
            let element = lane * from.stride + phase;
            let first = (element / lanes * lanes).min(end - lanes);
            loaded.take_if(|&mut (start, _)| start != first);
            (loaded.get_or_insert_with(|| (first, self.load_vector(from, first))).1, element - first)
        });
        let picks: Vec<_> = picks.collect();
        self.pick(from.size, &picks)
    }

    /// Stores every phase.
    pub fn store_phases(&mut self, to: Strided, phases: &[VReg]) {
        let (lanes, half) = (to.lanes(), phases.len() / 2);
        if phases.len() % 2 == 1 {
            for first in (0..lanes * phases.len()).step_by(lanes) {
                let picks: Vec<_> =
                    (first..first + lanes).map(|at| (phases[at % phases.len()], at / phases.len())).collect();
                let vector = self.pick(to.size, &picks);
                self.effect(op!(EVEX_Vmovdqu32_zmmm512_k1z_zmm, to.at(first), vector));
            }
            return;
        }
        for side in 0..2 {
            let zip = (0..lanes).map(|at| at % 2 * lanes + side * lanes / 2 + at / 2);
            let zipped: Vec<VReg> = (0..half)
                .map(|at| self.permute(to.size, [phases[at], phases[half + at]], zip.clone()))
                .collect();
            self.store_phases(Strided { start: to.at(side * lanes * half), stride: half, ..to }, &zipped);
        }
    }

    /// Stores phase zero, and touches nothing between its elements.
    pub fn store_exactly(&mut self, to: Strided, value: VReg) {
        let lanes = to.lanes();
        let code = if to.size == 4 { EVEX_Vmovdqu32_zmmm512_k1z_zmm } else { EVEX_Vmovdqu64_zmmm512_k1z_zmm };
        let at_a_time = lanes.div_ceil(to.stride);
        for first in (0..lanes).step_by(at_a_time) {
            let places = (first..lanes.min(first + at_a_time)).map(|lane| (lane - first) * to.stride);
            let mask = self.mask(places.fold(0, |mask, place| mask | 1 << place));
            let spread = self.permute(to.size, [value; 2], (0..lanes).map(|place| first + place / to.stride));
            self.effect(op!(code, to.at(first * to.stride), spread).masked(Some(mask)));
        }
    }

    /// A vector whose lanes are these lanes of these vectors.
    fn pick(&mut self, size: usize, picks: &[(VReg, usize)]) -> VReg {
        let (mut result, mut places): (VReg, Vec<usize>) =
            (picks[0].0, picks.iter().map(|it| it.1).collect());
        let mut merged = vec![result];
        for &(source, _) in picks {
            if !merged.contains(&source) {
                merged.push(source);
                let pattern = picks
                    .iter()
                    .zip(&places)
                    .map(|(it, &place)| if it.0 == source { picks.len() + it.1 } else { place });
                result = self.permute(size, [result, source], pattern);
                places = (0..picks.len()).collect();
            }
        }
        if places.iter().copied().eq(0..picks.len()) {
            result
        } else {
            self.permute(size, [result; 2], places.into_iter())
        }
    }

    /// Picks lanes from two vectors, numbered through both.
    fn permute(&mut self, size: usize, [a, b]: [VReg; 2], pattern: impl Iterator<Item = usize>) -> VReg {
        let bytes: Vec<u8> =
            pattern.flat_map(|lane| (lane as u64).to_le_bytes().into_iter().take(size)).collect();
        let code = if size == 4 {
            EVEX_Vpermt2d_zmm_k1z_zmm_zmmm512b32
        } else {
            EVEX_Vpermt2q_zmm_k1z_zmm_zmmm512b64
        };
        let pattern = self.constant(&bytes);
        let indices = self.pure(VECTOR, op!(EVEX_Vmovdqu32_zmm_k1z_zmmm512, pattern));
        self.pure(VECTOR, op!(code, indices, b).seeded(a))
    }
}

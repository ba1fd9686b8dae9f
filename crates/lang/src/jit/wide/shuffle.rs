//! Loads and stores of lanes that are not neighbours in memory, by whole vectors and permutations.
//!
//! All of it is worked out for the first of a vector's groups, and any other group does the same with its own lanes.

use regalloc2::VReg;

use super::assembler::{Address, Assembler};

/// Beyond this, a transposition passes over more vectors than it saves.
const MAX_TRANSPOSED_STRIDE: usize = 128;

/// Lane i has the element `i·stride + phase`, counted from `start`.
#[derive(Clone, Copy)]
pub struct Strided {
    start: Address,
    /// The bytes of an element, 4 or 8.
    pub size: usize,
    pub stride: usize,
    /// Of a group. So many elements are loaded or stored together, and make a *row*.
    lanes: usize,
    /// Elements from one row to the next. It is more than `lanes` in a [`Strided::column`].
    pitch: usize,
    /// Bytes from one group's elements to the next group's.
    gap: usize,
    /// Whether this memory never changes, so that vectors that were loaded before can be used again.
    is_constant: bool,
}

impl Strided {
    pub fn new(start: Address, size: usize, stride: usize, group_bytes: usize, is_constant: bool) -> Strided {
        let lanes = group_bytes / size;
        Strided { start, size, stride, lanes, pitch: lanes, gap: group_bytes * stride, is_constant }
    }

    pub fn at(self, element: usize) -> Address {
        self.start.plus((element / self.lanes * self.pitch + element % self.lanes) * self.size)
    }

    /// If each lane has several whole rows: the square of every lane's row number `row`, which can be transposed alone.
    fn column(self, row: usize) -> Option<Strided> {
        (self.stride > self.lanes && self.stride.is_multiple_of(self.lanes)).then(|| Strided {
            start: self.at(row * self.lanes),
            stride: self.lanes,
            pitch: self.stride,
            ..self
        })
    }
}

impl Assembler {
    fn load_vector(&mut self, from: Strided, element: usize) -> VReg {
        self.target.load_groups(self, from.at(element), from.gap, from.is_constant)
    }

    /// It may read all the `stride` elements of each lane. Loading every phase takes log₂(stride) permutations for each.
    pub fn load_phase(&mut self, from: Strided, phase: usize) -> VReg {
        let (lanes, half) = (from.lanes, from.stride / 2);
        if let Some(column) = from.column(phase / lanes) {
            return self.load_phase(column, phase % lanes);
        }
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
        let lanes = from.lanes;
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
        self.load_within(from, 0, (from.lanes - 1) * from.stride + 1)
    }

    fn load_within(&mut self, from: Strided, phase: usize, end: usize) -> VReg {
        let (lanes, mut loaded) = (from.lanes, None);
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
        let (lanes, half) = (to.lanes, phases.len() / 2);
        if to.column(0).is_some() {
            let columns = phases.chunks(lanes).zip((0..).map_while(|row| to.column(row)));
            return columns.for_each(|(phases, column)| self.store_phases(column, phases));
        }
        if phases.len() % 2 == 1 {
            for first in (0..lanes * phases.len()).step_by(lanes) {
                let picks: Vec<_> =
                    (first..first + lanes).map(|at| (phases[at % phases.len()], at / phases.len())).collect();
                let vector = self.pick(to.size, &picks);
                self.target.store_groups(self, to.at(first), to.gap, vector);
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
    fn permute(&mut self, size: usize, sources: [VReg; 2], pattern: impl Iterator<Item = usize>) -> VReg {
        self.target.permute(self, size, sources, &Vec::from_iter(pattern))
    }
}

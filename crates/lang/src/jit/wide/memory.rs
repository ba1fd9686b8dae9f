//! Loads and stores of a body's arrays, on a vector's worth of lanes.

use std::collections::BTreeMap;

use iced_x86::Code::*;
use regalloc2::VReg;

use super::Unsupported;
use super::arithmetic::Lanes;
use super::assembler::{Address, Assembler, Base, GENERAL, VECTOR, op};
use super::shuffle::Strided;
use crate::ir::Operator::{And, Or};
use crate::ir::Scalar;

/// Where one number of each lane lies.
#[derive(Clone, Copy, PartialEq)]
pub struct Location {
    pub scalar: Scalar,
    /// The first lane's number is `phase` bytes after this.
    pub window: Address,
    /// Bytes from one lane to the next.
    pub lane: usize,
    /// If it is known, all the `lane` bytes of every lane from `window` on are within the array.
    pub phase: Option<usize>,
    pub is_constant: bool,
    /// If the lanes are firings that peek: the number of this window, and how many a firing sees.
    pub among: Option<(usize, usize)>,
}

/// Stores to one window that are held back until they fill it, so that whole vectors can be written.
pub struct PendingStores {
    window: Location,
    by_phase: BTreeMap<usize, Lanes>,
}

impl Location {
    pub fn is_planar(self) -> bool {
        self.lane == self.scalar.bytes()
    }

    fn address(self) -> Address {
        self.window.plus(self.phase.unwrap_or(0))
    }
}

impl Assembler {
    /// For each vector of a value, its lanes from `start` on, as words of at least 32 bits.
    fn strided(&self, at: Location, start: Address) -> Result<Vec<Strided>, Unsupported> {
        let (size, target) = (at.scalar.bytes().max(4), self.target);
        let half = |half: usize| {
            let start = start.plus(half * target.lanes() / 2 * at.lane);
            Strided::new(start, size, at.lane / size, target.group_bytes(), at.is_constant)
        };
        at.lane.is_multiple_of(size).then(|| (0..size / 4).map(half).collect()).ok_or(Unsupported)
    }

    pub fn load(&mut self, from: Location) -> Result<Lanes, Unsupported> {
        let Location { scalar, lane, phase, .. } = from;
        Ok(match (scalar.bytes(), phase) {
            _ if scalar == Scalar::Bool => return Err(Unsupported),
            _ if lane == 0 => self.broadcast(scalar, from.address(), from.is_constant),
            _ if from.is_planar() => self.load_planar(scalar, from.address(), from.is_constant),
            (1, Some(phase)) if lane == 2 => {
                let pair = if scalar.is_signed() { Scalar::I16 } else { Scalar::U16 };
                let pairs = self.load_planar(pair, from.window, from.is_constant)[0];
                // The high byte is extended by its sign already.
                vec![if phase == 0 {
                    self.field(scalar, pairs, 0)
                } else {
                    self.shift_down(scalar, pairs, 8)
                }]
            }
            (1 | 2, Some(phase)) => {
                let words = self.load_phase(self.strided(from, from.window)?[0], phase / 4);
                vec![self.field(scalar, words, phase % 4)]
            }
            (1 | 2, None) => return Err(Unsupported),
            (size, Some(phase)) => self
                .strided(from, from.window)?
                .into_iter()
                .map(|it| self.load_peeked(it, phase / size, from.among))
                .collect(),
            (_, None) => {
                self.strided(from, from.window)?.into_iter().map(|it| self.load_exactly(it)).collect()
            }
        })
    }

    fn broadcast(&mut self, scalar: Scalar, address: Address, is_constant: bool) -> Lanes {
        let extend = match scalar {
            Scalar::I8 => Movsx_r32_rm8,
            Scalar::U8 => Movzx_r32_rm8,
            Scalar::I16 => Movsx_r32_rm16,
            Scalar::U16 => Movzx_r32_rm16,
            _ => return self.load_shared(scalar, address, is_constant),
        };
        let word = self.fresh(GENERAL, op!(extend, address));
        vec![self.target.broadcast(self, 4, word)]
    }

    /// Loads lanes that are neighbours in memory.
    pub fn load_planar(&mut self, scalar: Scalar, address: Address, is_constant: bool) -> Lanes {
        let code = match scalar {
            Scalar::I8 => EVEX_Vpmovsxbd_zmm_k1z_xmmm128,
            Scalar::U8 => EVEX_Vpmovzxbd_zmm_k1z_xmmm128,
            Scalar::I16 => EVEX_Vpmovsxwd_zmm_k1z_ymmm256,
            Scalar::U16 => EVEX_Vpmovzxwd_zmm_k1z_ymmm256,
            _ => EVEX_Vmovdqu32_zmm_k1z_zmmm512,
        };
        let halves = 0..scalar.bytes().div_ceil(4);
        halves
            .map(|half| self.read(op!(code, address.plus(half * self.vector_bytes())), is_constant))
            .collect()
    }

    /// Each lane's number lies its own 32-bit offset after `start`.
    pub fn gather(&mut self, scalar: Scalar, start: Address, offsets: VReg) -> Result<Lanes, Unsupported> {
        let (code, offsets) = match scalar.bytes() {
            4 => (EVEX_Vpgatherdd_zmm_k1_vm32z, vec![offsets]),
            8 => (EVEX_Vpgatherdq_zmm_k1_vm32y, self.halves(offsets).to_vec()),
            _ => return Err(Unsupported),
        };
        Ok(offsets
            .into_iter()
            .map(|it| self.fresh(VECTOR, op!(code, Address { index: Some(it), ..start })))
            .collect())
    }

    /// Stores lanes that are neighbours in memory: those of `mask`, if there is one.
    pub fn store_planar(&mut self, scalar: Scalar, to: Address, value: &[VReg], mask: Option<VReg>) {
        self.target.store_planar(self, scalar, to, value, mask);
    }

    /// Narrow integers side by side in the words of one vector.
    fn pack(&mut self, scalar: Scalar, fields: &[Lanes]) -> VReg {
        let mut words = None;
        for (place, field) in fields.iter().enumerate() {
            let low_bits = self.with(And, Scalar::U32, field, (1 << scalar.bits()) - 1);
            let placed = self.shift_up(low_bits[0], place as i32 * scalar.bits() as i32);
            words = Some(words.map_or(placed, |words| self.binary(Or, Scalar::U32, &[words], &[placed])[0]));
        }
        words.expect("a word has fields")
    }

    /// `pointer` plus `count` times `stride`.
    pub fn advance(&mut self, pointer: VReg, count: VReg, stride: usize) -> Result<VReg, Unsupported> {
        let bytes = match i32::try_from(stride).or(Err(Unsupported))? {
            0 => return Ok(pointer),
            1 => count,
            stride => self.pure(GENERAL, op!(Imul_r64_rm64_imm32, count, stride)),
        };
        Ok(self.pure(
            GENERAL,
            op!(Lea_r64_m, Address { index: Some(bytes), ..Address::new(Base::Register(pointer), 0) }),
        ))
    }
}

impl PendingStores {
    pub fn new(location: Location) -> PendingStores {
        PendingStores {
            window: Location { phase: location.phase.map(|_| 0), ..location },
            by_phase: BTreeMap::new(),
        }
    }

    pub fn covers(&self, location: Location) -> bool {
        self.window == PendingStores::new(location).window
    }

    pub fn insert(&mut self, location: Location, value: Lanes) {
        self.by_phase.insert(location.phase.unwrap_or(0), value);
    }

    pub fn is_full(&self) -> bool {
        self.by_phase.len() * self.window.scalar.bytes() == self.window.lane
    }

    pub fn flush(self, assembler: &mut Assembler) -> Result<(), Unsupported> {
        let (to, scalar) = (self.window, self.window.scalar);
        if !self.is_full() {
            for (phase, value) in self.by_phase {
                let halves = assembler
                    .strided(to, to.window.plus(phase))
                    .ok()
                    .filter(|_| scalar.bytes() >= 4)
                    .ok_or(Unsupported)?;
                halves
                    .into_iter()
                    .zip(value)
                    .for_each(|(to, vector)| assembler.target.store_exactly(assembler, to, vector));
            }
            return Ok(());
        }
        let mut phases: Vec<Lanes> = self.by_phase.into_values().collect();
        if scalar.bytes() < 4 {
            phases = phases
                .chunks(4 / scalar.bytes())
                .map(|fields| vec![assembler.pack(scalar, fields)])
                .collect();
        }
        if to.lane == 2 {
            assembler.store_planar(Scalar::U16, to.window, &phases[0], None);
            return Ok(());
        }
        for (half, to) in assembler.strided(to, to.window)?.into_iter().enumerate() {
            assembler.store_phases(to, &phases.iter().map(|value| value[half]).collect::<Vec<_>>());
        }
        Ok(())
    }
}

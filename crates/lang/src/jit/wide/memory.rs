//! Loads and stores of a body's arrays, on sixteen lanes.

use std::collections::BTreeMap;

use iced_x86::Code::*;
use regalloc2::VReg;

use super::arithmetic::Lanes;
use super::assembler::{Address, Assembler, Base, GENERAL, VECTOR, VECTOR_BYTES, op};
use super::shuffle::Strided;
use super::{LANES, Unsupported};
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

    /// For each vector of a value, its lanes from `start` on, as words of at least 32 bits.
    fn strided(self, start: Address) -> Result<Vec<Strided>, Unsupported> {
        let size = self.scalar.bytes().max(4);
        let half = |half: usize| Strided {
            start: start.plus(half * LANES / 2 * self.lane),
            size,
            stride: self.lane / size,
            is_constant: self.is_constant,
        };
        self.lane.is_multiple_of(size).then(|| (0..size / 4).map(half).collect()).ok_or(Unsupported)
    }
}

impl Assembler {
    pub fn load(&mut self, from: Location) -> Result<Lanes, Unsupported> {
        let Location { scalar, lane, phase, .. } = from;
        Ok(match (scalar.bytes(), phase) {
            _ if scalar == Scalar::Bool => return Err(Unsupported),
            _ if lane == 0 => self.broadcast(scalar, from.address(), from.is_constant),
            (1 | 2, _) if from.is_planar() => {
                vec![self.load_narrow(scalar, from.address(), from.is_constant)]
            }
            (1, Some(phase)) if lane == 2 => {
                let pair = if scalar.is_signed() { Scalar::I16 } else { Scalar::U16 };
                let pairs = self.load_narrow(pair, from.window, from.is_constant);
                // The high byte is extended by its sign already.
                vec![if phase == 0 {
                    self.field(scalar, pairs, 0)
                } else {
                    self.shift_down(scalar, pairs, 8)
                }]
            }
            (1 | 2, Some(phase)) => {
                let words = self.load_phase(from.strided(from.window)?[0], phase / 4);
                vec![self.field(scalar, words, phase % 4)]
            }
            (1 | 2, None) => return Err(Unsupported),
            (size, Some(phase)) => from
                .strided(from.window)?
                .into_iter()
                .map(|it| self.load_peeked(it, phase / size, from.among))
                .collect(),
            (_, None) => from.strided(from.window)?.into_iter().map(|it| self.load_exactly(it)).collect(),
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
        vec![self.pure(VECTOR, op!(EVEX_Vpbroadcastd_zmm_k1z_r32, word))]
    }

    fn load_narrow(&mut self, scalar: Scalar, address: Address, is_constant: bool) -> VReg {
        let code = match scalar {
            Scalar::I8 => EVEX_Vpmovsxbd_zmm_k1z_xmmm128,
            Scalar::U8 => EVEX_Vpmovzxbd_zmm_k1z_xmmm128,
            Scalar::I16 => EVEX_Vpmovsxwd_zmm_k1z_ymmm256,
            _ => EVEX_Vpmovzxwd_zmm_k1z_ymmm256,
        };
        if is_constant {
            self.pure(VECTOR, op!(code, address))
        } else {
            self.fresh(VECTOR, op!(code, address))
        }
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
        let code = match scalar.bytes() {
            1 => EVEX_Vpmovdb_xmmm128_k1z_zmm,
            2 => EVEX_Vpmovdw_ymmm256_k1z_zmm,
            4 => EVEX_Vmovdqu32_zmmm512_k1z_zmm,
            _ => EVEX_Vmovdqu64_zmmm512_k1z_zmm,
        };
        let masks = mask.map(|mask| self.masks(mask, scalar));
        for (half, &vector) in value.iter().enumerate() {
            self.effect(
                op!(code, to.plus(half * VECTOR_BYTES), vector).masked(masks.as_ref().map(|it| it[half])),
            );
        }
    }

    /// Narrow integers side by side in the words of one vector.
    fn pack(&mut self, scalar: Scalar, fields: &[Lanes]) -> VReg {
        let mut words = None;
        for (place, field) in fields.iter().enumerate() {
            let low_bits = self.with(And, Scalar::U32, field, (1 << scalar.bits()) - 1);
            let placed = self.shift_up(low_bits[0], place as i32 * scalar.bits() as i32);
            words = Some(words.map_or(placed, |words| {
                self.apply(Or, Scalar::U32, &[words], &[placed]).expect("it is supported")[0]
            }));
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
                let halves = to
                    .strided(to.window.plus(phase))
                    .ok()
                    .filter(|_| scalar.bytes() >= 4)
                    .ok_or(Unsupported)?;
                halves.into_iter().zip(value).for_each(|(to, vector)| assembler.store_exactly(to, vector));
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
        for (half, to) in to.strided(to.window)?.into_iter().enumerate() {
            assembler.store_phases(to, &phases.iter().map(|value| value[half]).collect::<Vec<_>>());
        }
        Ok(())
    }
}

//! Translates the steps of a body for a vector's worth of lanes at once. Branches become masks, and only loops remain as jumps.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use iced_x86::Code::*;
use regalloc2::VReg;

use super::Unsupported;
use super::arithmetic::Lanes;
use super::assembler::{Address, Assembler, Base, GENERAL, Instruction, op};
use super::memory::{Location, PendingStores};
use crate::addressing::Addressing;
use crate::ir::Operator::{self, *};
use crate::ir::{Access, ArrayId, Body, Home, Reg, Scalar, Step, for_each_step};
use crate::jit::variance::Variance;

/// A branch with less work than this runs even if no lane takes it, which is cheaper than asking.
const WORTH_SKIPPING: f64 = 48.0;

/// A long body leaves the processor too few loads in flight to hide the delay of memory by itself.
const PREFETCH_DISTANCE: usize = 4096;
const MAX_PREFETCHED_BYTES: usize = 1024;
const CACHE_LINE_BYTES: usize = 64;

/// Offsets within an array must stay well inside 32 bits.
const MAX_OFFSET: usize = 1 << 30;

/// An array, as the first lane of this vector sees it.
pub struct Place {
    pub pointer: VReg,
    pub addressing: Addressing,
    /// Bytes to the next lane.
    pub lane: usize,
    /// Whether `pointer` is always a whole number of lanes from the start.
    pub is_in_step: bool,
    /// If the lanes are firings, the bytes that one firing sees.
    pub extent: Option<usize>,
}

/// Something whose value changes as the steps go on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Slot {
    Var(usize),
    /// The lanes that are running. It has no value while all are.
    Active,
    /// The lanes that have left the scope with this label.
    Waiting(usize),
}

pub struct Lowering<'a> {
    assembler: &'a mut Assembler,
    /// The lanes of a vector.
    width: usize,
    body: &'a Body,
    variance: Variance,
    places: Vec<Place>,
    /// The number of the first lane's firing, and how many firings the call is for.
    firing: VReg,
    firings: VReg,
    vectors: Vec<Lanes>,
    /// Loop counters, and the indices that are worked out from them, stay in general registers.
    scalars: Vec<Option<VReg>>,
    /// The arguments of each `Less`, by its result.
    comparisons: HashMap<usize, [Reg; 2]>,
    slots: BTreeMap<Slot, Lanes>,
    pending: BTreeMap<usize, PendingStores>,
    prefetched: HashSet<Address>,
}

impl<'a> Lowering<'a> {
    pub fn new(
        assembler: &'a mut Assembler,
        body: &'a Body,
        variance: Variance,
        places: Vec<Place>,
        [firing, firings]: [VReg; 2],
    ) -> Self {
        let zeros =
            body.vars.iter().enumerate().map(|(var, &scalar)| (Slot::Var(var), assembler.splat(scalar, 0)));
        Lowering {
            slots: zeros.collect(),
            width: assembler.target.lanes(),
            assembler,
            body,
            variance,
            places,
            firing,
            firings,
            vectors: vec![vec![]; body.regs.len()],
            scalars: vec![None; body.regs.len()],
            comparisons: HashMap::new(),
            pending: BTreeMap::new(),
            prefetched: HashSet::new(),
        }
    }

    pub fn run(mut self) -> Result<(), Unsupported> {
        self.steps(&self.body.steps)?;
        self.flush_all()
    }

    fn steps(&mut self, steps: &[Step]) -> Result<(), Unsupported> {
        for step in steps {
            match step {
                Step::Compute(to, operator, arguments) => self.compute(*to, *operator, arguments)?,
                Step::Firing(to) => self.number_firings(*to)?,
                Step::Firings(to) => self.scalars[to.0] = Some(self.firings),
                Step::Get(to, var) => self.vectors[to.0] = self.slots[&Slot::Var(var.0)].clone(),
                Step::Set(var, from) => {
                    let (mut value, slot) = (self.lanes(*from), Slot::Var(var.0));
                    if let Some(active) = self.active() {
                        value =
                            self.assembler.select(self.body.vars[var.0], active, &value, &self.slots[&slot]);
                    }
                    self.slots.insert(slot, value);
                }
                Step::Load(access) => {
                    for (part, reg) in access.parts.iter().enumerate() {
                        self.vectors[reg.0] = self.load(access, part)?;
                    }
                }
                Step::Store(access) => self.store(access)?,
                Step::Clear(array) => self.clear(*array),
                Step::Check { ok, .. } => {
                    let ok = self.lanes(*ok)[0];
                    let failed = self.assembler.not(ok);
                    let failed = self.among_active(failed);
                    self.assembler.test(failed);
                    self.assembler.push(Instruction::FaultUnlessZero);
                }
                Step::If { test, then, otherwise } => self.branch(*test, then, otherwise)?,
                Step::Repeat { counter, count, body } => self.repeat(*counter, *count, body)?,
                Step::Scope(label, body) => self.scope(label.0, body)?,
                Step::Leave(label) => {
                    let (waiting, running) = (self.slots[&Slot::Waiting(label.0)][0], self.running());
                    self.slots.insert(Slot::Waiting(label.0), vec![self.assembler.either(waiting, running)]);
                    self.slots.insert(Slot::Active, vec![self.assembler.mask(false)]);
                }
            }
        }
        Ok(())
    }

    fn lanes(&mut self, reg: Reg) -> Lanes {
        match (self.body[reg].constant, self.scalars[reg.0]) {
            (Some(bits), _) => self.assembler.splat(self.body[reg].scalar, bits),
            (_, Some(scalar)) => {
                vec![self.assembler.target.broadcast(self.assembler, 8, scalar); 2]
            }
            _ => self.vectors[reg.0].clone(),
        }
    }

    /// An `i64` that is the same in all lanes.
    fn scalar(&mut self, reg: Reg) -> VReg {
        match (self.body[reg].constant, self.scalars[reg.0]) {
            (Some(bits), _) => self.assembler.integer(bits),
            (_, Some(scalar)) => scalar,
            _ => self.assembler.pure(GENERAL, op!(EVEX_Vmovq_rm64_xmm, self.vectors[reg.0][0])),
        }
    }

    fn number_firings(&mut self, to: Reg) -> Result<(), Unsupported> {
        self.scalars[to.0] = Some(self.firing);
        if self.variance.regs[to.0] {
            let numbers: Vec<u8> = (0..self.width as u64).flat_map(u64::to_le_bytes).collect();
            let later: Lanes =
                numbers.chunks(numbers.len() / 2).map(|half| self.assembler.vector(half)).collect();
            let first = self.lanes(to);
            (self.vectors[to.0], self.scalars[to.0]) =
                (self.assembler.apply(Add, Scalar::I64, &first, &later)?, None);
        }
        Ok(())
    }

    fn compute(&mut self, to: Reg, operator: Operator, arguments: &[Reg]) -> Result<(), Unsupported> {
        let (a, b) = (arguments[0], arguments[arguments.len().min(2) - 1]);
        let (from, result) = (self.body[a].scalar, self.body[to].scalar);
        let is_scalar = |reg: Reg| self.scalars[reg.0].is_some() || self.body[reg].constant.is_some();
        let on_scalars =
            [(Add, Add_r64_rm64), (Subtract, Sub_r64_rm64), (Multiply, Imul_r64_rm64), (And, And_r64_rm64)];
        if let Some(&(_, code)) = on_scalars
            .iter()
            .find(|it| it.0 == operator && from == Scalar::I64 && is_scalar(a) && is_scalar(b))
        {
            let (a, b) = (self.scalar(a), self.scalar(b));
            self.scalars[to.0] = Some(self.assembler.pure(GENERAL, op!(code, b).seeded(a)));
            return Ok(());
        }
        let (x, y) = (self.lanes(a), self.lanes(b));
        self.vectors[to.0] = match operator {
            Guard if self.active().is_none() => y,
            Select | Guard => {
                let (c, otherwise) = (arguments[2], self.lanes(arguments[2]));
                match self.comparisons.get(&a.0).filter(|_| result.is_float()) {
                    Some(&compared) if compared == [c, b] => self.assembler.maximum(result, &y, &otherwise),
                    Some(&compared) if compared == [b, c] => self.assembler.minimum(result, &y, &otherwise),
                    _ => self.assembler.select(result, x[0], &y, &otherwise),
                }
            }
            Convert => self.convert(a, result),
            Divide | Remainder if !from.is_float() => self.divide(operator, a, b)?,
            _ => self.assembler.apply(operator, from, &x, &y)?,
        };
        if operator == Less {
            self.comparisons.insert(to.0, [a, b]);
        }
        Ok(())
    }

    fn convert(&mut self, reg: Reg, to: Scalar) -> Lanes {
        let (from, (least, most), value) = (self.body[reg].scalar, self.body[reg].range, self.lanes(reg));
        // AVX2 has an instruction only for this case.
        let fits = !from.is_float() && i32::try_from(least).is_ok() && i32::try_from(most).is_ok();
        let through = if fits && to.is_float() { Scalar::I32 } else { from };
        let value = self.assembler.convert(from, through, &value);
        self.assembler.convert(through, to, &value)
    }

    /// No instruction divides integers, but an `f64` quotient truncates to the right one if the dividend fits.
    fn divide(&mut self, operator: Operator, dividend: Reg, divisor: Reg) -> Result<Lanes, Unsupported> {
        let (scalar, (least, most)) = (self.body[dividend].scalar, self.body[dividend].range);
        if most.max(-least) >= 1 << 52 {
            return Err(Unsupported);
        }
        let [a, b] = [dividend, divisor].map(|it| self.convert(it, Scalar::F64));
        let quotient = self.assembler.apply(Divide, Scalar::F64, &a, &b)?;
        let quotient = self.assembler.convert(Scalar::F64, scalar, &quotient);
        if operator == Divide {
            return Ok(quotient);
        }
        let [x, y] = [dividend, divisor].map(|it| self.lanes(it));
        let multiple = self.assembler.apply(Multiply, scalar, &quotient, &y)?;
        self.assembler.apply(Subtract, scalar, &x, &multiple)
    }

    /// Where an access leads, apart from the indices that differ between lanes.
    fn locate(&mut self, access: &Access, part: usize) -> Result<Location, Unsupported> {
        let (array, place) = (&self.body[access.array], &self.places[access.array.0]);
        let (mut pointer, lane, extent) = (place.pointer, place.lane, place.extent);
        let (mut offset, mut has_phase) = (part * place.addressing.part, lane > 0 && place.is_in_step);
        for (&reg, stride) in access.index.iter().zip(place.addressing.strides.clone()) {
            match self.body[reg].constant {
                Some(at) => offset += at as usize * stride,
                None if self.variance.regs[reg.0] => {}
                None => {
                    let index = self.scalar(reg);
                    pointer = self.assembler.advance(pointer, index, stride)?;
                    has_phase &= stride.is_multiple_of(lane);
                }
            }
        }
        if offset + self.width * lane > MAX_OFFSET {
            return Err(Unsupported);
        }
        let window = if has_phase {
            (offset / lane * lane).min(extent.map_or(offset, |it| it - lane))
        } else {
            offset
        };
        let is_fixed = access.index.iter().all(|&reg| self.body[reg].constant.is_some());
        let among = extent.filter(|_| is_fixed && has_phase && window.is_multiple_of(lane));
        if matches!(array.home, Home::Read(_) | Home::Write(_)) && lane > 0 {
            let first = if extent.is_some() { 0 } else { window };
            self.prefetch(Address::new(Base::Register(pointer), first), self.width * lane);
        }
        Ok(Location {
            among: among.map(|extent| (window / lane, extent / lane)),
            scalar: array.ty.scalar,
            window: Address::new(Base::Register(pointer), window),
            lane,
            phase: has_phase.then_some(offset - window),
            is_constant: !array.is_writable(),
        })
    }

    /// Asks for the memory that a later vector will want in place of these bytes.
    fn prefetch(&mut self, start: Address, bytes: usize) {
        if bytes <= MAX_PREFETCHED_BYTES && self.prefetched.insert(start) {
            let lines = (0..bytes).step_by(CACHE_LINE_BYTES).map(|line| start.plus(PREFETCH_DISTANCE + line));
            lines.for_each(|line| self.assembler.effect(op!(Prefetcht0_m8, line)));
        }
    }

    fn load(&mut self, access: &Access, part: usize) -> Result<Lanes, Unsupported> {
        self.flush(access.array)?;
        let from = self.locate(access, part)?;
        if !access.index.iter().any(|reg| self.variance.regs[reg.0]) {
            return self.assembler.load(from);
        }
        let own: Vec<u8> =
            (0..self.width).flat_map(|lane| ((lane * from.lane) as u32).to_le_bytes()).collect();
        let mut offsets = vec![self.assembler.vector(&own)];
        let dims = self.places[access.array.0]
            .addressing
            .strides
            .clone()
            .into_iter()
            .zip(&self.body[access.array].dims);
        for (&reg, (stride, len)) in access.index.iter().zip(dims) {
            if self.variance.regs[reg.0] {
                let index = Some(self.lanes(reg))
                    .filter(|_| stride * len <= MAX_OFFSET / access.index.len())
                    .ok_or(Unsupported)?;
                let index = self.assembler.convert(Scalar::I64, Scalar::I32, &index);
                let bytes = self.assembler.with(Multiply, Scalar::I32, &index, stride as u64);
                offsets = self.assembler.apply(Add, Scalar::I32, &offsets, &bytes)?;
            }
        }
        self.assembler.gather(from.scalar, from.window.plus(from.phase.unwrap_or(0)), offsets[0])
    }

    fn store(&mut self, access: &Access) -> Result<(), Unsupported> {
        let (array, active) = (&self.body[access.array], self.active());
        let scalar = Some(array.ty.scalar).filter(|&it| it != Scalar::Bool).ok_or(Unsupported)?;
        let mut held = vec![];
        for (part, &reg) in access.parts.iter().enumerate() {
            let (to, mut value) = (self.locate(access, part)?, self.lanes(reg));
            if scalar.is_float() && array.home != Home::Local {
                value = self.assembler.canonical(scalar, &value);
            }
            if to.is_planar() {
                self.assembler.store_planar(scalar, to.window, &value, active);
                continue;
            }
            // No other lane or thread has this lane's memory, so an idle lane may store what was there.
            if let Some(active) = active {
                let old = self.load(access, part)?;
                value = self.assembler.select(scalar, active, &value, &old);
            }
            held.push((to, value));
        }
        for (to, value) in held {
            if self.pending.get(&access.array.0).is_some_and(|pending| !pending.covers(to)) {
                self.flush(access.array)?;
            }
            let pending = self.pending.entry(access.array.0).or_insert_with(|| PendingStores::new(to));
            pending.insert(to, value);
            if pending.is_full() {
                self.flush(access.array)?;
            }
        }
        Ok(())
    }

    fn flush(&mut self, array: ArrayId) -> Result<(), Unsupported> {
        self.pending.remove(&array.0).map_or(Ok(()), |pending| pending.flush(self.assembler))
    }

    fn flush_all(&mut self) -> Result<(), Unsupported> {
        std::mem::take(&mut self.pending).into_values().try_for_each(|pending| pending.flush(self.assembler))
    }

    /// Idle lanes are cleared too: they cannot see a local array before they have cleared it themselves.
    fn clear(&mut self, id: ArrayId) {
        let (array, place) = (&self.body[id], &self.places[id.0]);
        let (start, bytes) = (place.pointer, array.elements() * array.ty.parts() * place.addressing.part);
        let (zeros, end) = (self.assembler.splat(Scalar::I32, 0), self.assembler.integer(bytes as u64));
        let step = self.assembler.vector_bytes();
        let Ok(()) = self.assembler.count_to::<std::convert::Infallible>(end, step, |assembler, offset| {
            let to = Address { index: Some(offset), ..Address::new(Base::Register(start), 0) };
            assembler.store_planar(Scalar::I32, to, &zeros, None);
            Ok(())
        });
    }

    fn active(&self) -> Option<VReg> {
        self.slots.get(&Slot::Active).map(|mask| mask[0])
    }

    fn set_active(&mut self, mask: Option<VReg>) {
        match mask {
            Some(mask) => self.slots.insert(Slot::Active, vec![mask]),
            None => self.slots.remove(&Slot::Active),
        };
    }

    fn running(&mut self) -> VReg {
        self.active().unwrap_or_else(|| self.assembler.mask(true))
    }

    fn among_active(&mut self, mask: VReg) -> VReg {
        self.active().map_or(mask, |active| self.assembler.both(active, mask))
    }

    /// The slots that these steps may change. `Active` is among them if lanes may leave the steps early.
    fn changed_by(&self, steps: &[Step]) -> Vec<Slot> {
        let (mut changed, mut own) = (BTreeSet::new(), BTreeSet::new());
        for_each_step(steps, &mut |step| match step {
            Step::Set(var, _) => _ = changed.insert(Slot::Var(var.0)),
            Step::Scope(label, _) => _ = own.insert(label.0),
            Step::Leave(label) if !own.contains(&label.0) => {
                changed.extend([Slot::Active, Slot::Waiting(label.0)])
            }
            _ => {}
        });
        changed.into_iter().collect()
    }

    fn values(&self, slots: &[Slot]) -> Vec<VReg> {
        slots.iter().flat_map(|slot| self.slots[slot].clone()).collect()
    }

    fn assign(&mut self, slots: &[Slot], values: &[VReg]) {
        let mut values = values.iter();
        for slot in slots {
            self.slots
                .get_mut(slot)
                .expect("it has a value")
                .fill_with(|| *values.next().expect("a value for each"));
        }
    }

    fn branch(&mut self, test: Reg, then: &[Step], otherwise: &[Step]) -> Result<(), Unsupported> {
        let (before, test) = (self.active(), self.lanes(test)[0]);
        let failed = self.assembler.not(test);
        let mut sides = [test, failed].map(|mask| self.among_active(mask));
        for (mask, steps) in sides.iter_mut().zip([then, otherwise]) {
            self.set_active(Some(*mask));
            if self.body.work(steps) < WORTH_SKIPPING {
                self.steps(steps)?
            } else {
                self.unless_idle(*mask, steps)?
            }
            *mask = self.running();
        }
        let may_leave = [then, otherwise].iter().any(|steps| self.changed_by(steps).contains(&Slot::Active));
        let after = if may_leave { Some(self.assembler.either(sides[0], sides[1])) } else { before };
        self.set_active(after);
        Ok(())
    }

    fn unless_idle(&mut self, mask: VReg, steps: &[Step]) -> Result<(), Unsupported> {
        self.flush_all()?;
        let [run, skip, after] = [(); 3].map(|()| self.assembler.label());
        let (changed, available) = (self.changed_by(steps), self.assembler.available());
        let before = self.values(&changed);
        self.assembler.test(mask);
        self.assembler.push(Instruction::Branch(Je_rel32_64, [skip, run]));
        self.assembler.start(run, &[]);
        self.steps(steps)?;
        self.flush_all()?;
        self.assembler.push(Instruction::Jump(after, self.values(&changed)));
        self.assembler.start(skip, &[]);
        self.assembler.push(Instruction::Jump(after, before.clone()));
        let merged = self.assembler.start(after, &before);
        self.assembler.restore(available);
        self.assign(&changed, &merged);
        if !changed.contains(&Slot::Active) {
            self.set_active(Some(mask));
        }
        Ok(())
    }

    fn scope(&mut self, label: usize, steps: &[Step]) -> Result<(), Unsupported> {
        let (before, waiting) = (self.active(), Slot::Waiting(label));
        self.slots.insert(waiting, vec![self.assembler.mask(false)]);
        self.steps(steps)?;
        let leaves_outer =
            self.changed_by(steps).iter().any(|&it| matches!(it, Slot::Waiting(_)) && it != waiting);
        let (stayed, left) = (self.running(), self.slots[&waiting][0]);
        let after = if leaves_outer { Some(self.assembler.either(stayed, left)) } else { before };
        self.set_active(after);
        Ok(())
    }

    fn repeat(&mut self, counter: Reg, count: Reg, steps: &[Step]) -> Result<(), Unsupported> {
        // Where lanes go round different numbers of times, most of them would be idle.
        if self.variance.regs[count.0] {
            return Err(Unsupported);
        }
        self.flush_all()?;
        let (changed, before) = (self.changed_by(steps), self.active());
        let may_leave = changed.contains(&Slot::Active);
        if may_leave {
            let running = self.running();
            self.set_active(Some(running));
        }
        let (mut end, zero) = (self.scalar(count), self.assembler.integer(0));
        let [head, turn, after] = [(); 3].map(|()| self.assembler.label());
        let initial = [vec![zero], self.values(&changed)].concat();
        self.assembler.push(Instruction::Jump(head, initial.clone()));
        let (carried, available) = (self.assembler.start(head, &initial), self.assembler.available());
        self.assign(&changed, &carried[1..]);
        self.scalars[counter.0] = Some(carried[0]);
        if let Some(active) = self.active().filter(|_| may_leave) {
            self.assembler.test(active);
            end = self.assembler.fresh(GENERAL, op!(Cmove_r64_rm64, zero).seeded(end));
        }
        self.assembler.effect(op!(Cmp_r64_rm64, carried[0], end));
        self.assembler.push(Instruction::Branch(Jge_rel32_64, [after, turn]));

        self.assembler.start(turn, &[]);
        self.steps(steps)?;
        self.flush_all()?;
        let next = self.assembler.fresh(GENERAL, op!(Add_rm64_imm32, 1).seeded(carried[0]));
        self.assembler.push(Instruction::Jump(head, [vec![next], self.values(&changed)].concat()));
        self.assembler.start(after, &[]);
        self.assembler.restore(available);
        self.assign(&changed, &carried[1..]);
        if !may_leave {
            self.set_active(before);
        }
        Ok(())
    }
}

impl Assembler {
    pub fn integer(&mut self, bits: u64) -> VReg {
        match i32::try_from(bits as i64) {
            Ok(small) => self.pure(GENERAL, op!(Mov_rm64_imm32, small)),
            Err(_) => {
                let address = self.constant(&bits.to_le_bytes());
                self.pure(GENERAL, op!(Mov_r64_rm64, address))
            }
        }
    }

    /// Emits a loop that counts from zero while below `end`, and carries nothing else from turn to turn.
    pub fn count_to<E>(
        &mut self,
        end: VReg,
        step: usize,
        body: impl FnOnce(&mut Self, VReg) -> Result<(), E>,
    ) -> Result<(), E> {
        let ([head, turn, after], zero) = ([(); 3].map(|()| self.label()), self.integer(0));
        self.push(Instruction::Jump(head, vec![zero]));
        let (at, available) = (self.start(head, &[zero])[0], self.available());
        self.effect(op!(Cmp_r64_rm64, at, end));
        self.push(Instruction::Branch(Jge_rel32_64, [after, turn]));
        self.start(turn, &[]);
        body(self, at)?;
        let next = self.fresh(GENERAL, op!(Add_rm64_imm32, step as i32).seeded(at));
        self.push(Instruction::Jump(head, vec![next]));
        self.start(after, &[]);
        self.restore(available);
        Ok(())
    }
}

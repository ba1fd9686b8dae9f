//! The plain definition of a written stage: each lane in turn, one step at a time, in safe Rust.

use retune_graph::Firing;

use crate::addressing::{Addressing, Shapes, local_bytes};
use crate::ir::{Access, ArrayId, Body, Home, Label, Step, evaluate};

/// Steps between two looks at whether the firing is still wanted: about a millisecond.
const POLL_INTERVAL: usize = 1 << 16;

/// Fires once, or says why it cannot.
pub fn interpret(body: &Body, independent: &[String], firing: Firing<'_>) -> Result<(), String> {
    let shapes = Shapes {
        reads: firing.reads.iter().map(|tokens| tokens.shape.clone()).collect(),
        writes: firing.writes.iter().map(|tokens| tokens.shape.clone()).collect(),
        tables: firing.tables.iter().map(|tokens| tokens.shape.clone()).collect(),
        state: firing.state.as_ref().map(|tokens| tokens.shape.clone()),
    };
    firing.writes.iter_mut().for_each(|tokens| tokens.bytes.fill(0));
    let counts = shapes.lane_counts(independent);
    let mut lane = Lane {
        body,
        firing,
        addressings: body.arrays.iter().map(|array| shapes.addressing(array, independent, 1)).collect(),
        locals: body.arrays.iter().map(|array| vec![0; local_bytes(array, 1)]).collect(),
        regs: body.regs.iter().map(|reg| reg.constant.unwrap_or(0)).collect(),
        vars: vec![0; body.vars.len()],
        at: vec![0; counts.len()],
        steps_since_poll: 0,
    };
    for mut number in 0..counts.iter().product() {
        for (at, count) in lane.at.iter_mut().zip(&counts).rev() {
            (*at, number) = (number % count, number / count);
        }
        match lane.run(&body.steps) {
            Ok(()) | Err(Stop::Leave(_)) => {}
            Err(Stop::Fault(complaint)) => return Err(complaint),
            Err(Stop::Abandoned) => break,
        }
    }
    Ok(())
}

enum Stop {
    Leave(Label),
    Fault(String),
    Abandoned,
}

struct Lane<'a, 'f> {
    body: &'a Body,
    firing: Firing<'f>,
    addressings: Vec<Addressing>,
    locals: Vec<Vec<u8>>,
    regs: Vec<u64>,
    vars: Vec<u64>,
    /// This lane's place on each independent axis.
    at: Vec<usize>,
    steps_since_poll: usize,
}

impl Lane<'_, '_> {
    fn run(&mut self, steps: &[Step]) -> Result<(), Stop> {
        self.steps_since_poll += 1 + steps.len();
        if self.steps_since_poll >= POLL_INTERVAL {
            self.steps_since_poll = 0;
            if (self.firing.abandoned)() {
                return Err(Stop::Abandoned);
            }
        }
        for step in steps {
            match step {
                Step::Compute(to, operator, arguments) => {
                    let values = [0, 1, 2].map(|i| arguments.get(i).map_or(0, |reg| self.regs[reg.0]));
                    let from = self.body[arguments[0]].scalar;
                    self.regs[to.0] = evaluate(*operator, from, self.body[*to].scalar, values);
                }
                Step::Firing(to) => self.regs[to.0] = self.firing.index,
                Step::Firings(to) => self.regs[to.0] = 1,
                Step::Get(to, var) => self.regs[to.0] = self.vars[var.0],
                Step::Set(var, from) => self.vars[var.0] = self.regs[from.0],
                Step::Load(access) => self.load(access),
                Step::Store(access) => self.store(access),
                Step::Clear(array) => self.locals[array.0].fill(0),
                Step::Check { ok, .. } if self.regs[ok.0] != 0 => {}
                Step::Check { complaint, shown: None, .. } => return Err(Stop::Fault(complaint.to_string())),
                Step::Check { complaint, shown: Some(reg), .. } => {
                    let value = self.body[*reg].scalar.integer(self.regs[reg.0]);
                    return Err(Stop::Fault(complaint.replace("{}", &value.to_string())));
                }
                Step::If { test, then, otherwise } => {
                    self.run(if self.regs[test.0] != 0 { then } else { otherwise })?;
                }
                Step::Repeat { counter, count, body } => {
                    for turn in 0..self.regs[count.0] as i64 {
                        self.regs[counter.0] = turn as u64;
                        self.run(body)?;
                    }
                }
                Step::Scope(label, body) => match self.run(body) {
                    Err(Stop::Leave(left)) if left == *label => {}
                    outcome => outcome?,
                },
                Step::Leave(label) => return Err(Stop::Leave(*label)),
            }
        }
        Ok(())
    }

    fn offset(&self, access: &Access, part: usize) -> usize {
        let addressing = &self.addressings[access.array.0];
        let index = access.index.iter().map(|reg| self.regs[reg.0] as usize).zip(&addressing.strides);
        let lane = self.at.iter().copied().zip(&addressing.lanes);
        addressing.offset
            + part * addressing.part
            + index.chain(lane).map(|(at, stride)| at * stride).sum::<usize>()
    }

    fn load(&mut self, access: &Access) {
        let scalar = self.body[access.array].ty.scalar;
        for (part, reg) in access.parts.iter().enumerate() {
            let (offset, mut bytes) = (self.offset(access, part), [0; 8]);
            let memory: &[u8] = match &self.body[access.array].home {
                Home::Read(port) => self.firing.reads[*port].bytes,
                Home::Table(port) => self.firing.tables[*port].bytes,
                Home::Constant(contents) => contents,
                _ => self.writable(access.array),
            };
            bytes[..scalar.bytes()].copy_from_slice(&memory[offset..][..scalar.bytes()]);
            self.regs[reg.0] = scalar.wrap(u64::from_le_bytes(bytes));
        }
    }

    fn store(&mut self, access: &Access) {
        let scalar = self.body[access.array].ty.scalar;
        for (part, reg) in access.parts.iter().enumerate() {
            let (offset, bits) = (self.offset(access, part), self.regs[reg.0]);
            let bits = if scalar.is_float() && scalar.float(bits).is_nan() { scalar.nan() } else { bits };
            let into = &mut self.writable(access.array)[offset..][..scalar.bytes()];
            into.copy_from_slice(&bits.to_le_bytes()[..scalar.bytes()]);
        }
    }

    fn writable(&mut self, array: ArrayId) -> &mut [u8] {
        match self.body[array].home {
            Home::Write(port) => self.firing.writes[port].bytes,
            Home::State(_) => self.firing.state.as_mut().expect("checked").bytes,
            _ => &mut self.locals[array.0],
        }
    }
}

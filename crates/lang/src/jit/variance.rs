//! Finds what can differ between the lanes of a vector. All else is computed once, in scalar registers.

use crate::ir::{Body, Label, Reg, Step};

#[derive(Clone, PartialEq, Eq)]
pub struct Variance {
    pub regs: Vec<bool>,
    pub vars: Vec<bool>,
    /// Scopes that some lanes may leave before others.
    pub labels: Vec<bool>,
}

struct Search<'a> {
    found: Variance,
    lane_strides: &'a [usize],
    firing_varies: bool,
    open: Vec<Label>,
}

impl Variance {
    /// `lane_strides` has the bytes from one lane to the next in each array.
    pub fn of(body: &Body, lane_strides: &[usize], firing_varies: bool) -> Variance {
        let [regs, vars, labels] =
            [body.regs.len(), body.vars.len(), body.labels].map(|len| vec![false; len]);
        let mut search =
            Search { found: Variance { regs, vars, labels }, lane_strides, firing_varies, open: vec![] };
        loop {
            let before = search.found.clone();
            search.visit(&body.steps, None);
            if search.found == before {
                return before;
            }
        }
    }
}

impl Search<'_> {
    fn any(&self, regs: &[Reg]) -> bool {
        regs.iter().any(|reg| self.found.regs[reg.0])
    }

    /// If some lanes may be idle here, `parted` counts the scopes that were open where they last parted.
    /// None of those can be left by a jump, which would abandon the idle lanes.
    fn visit(&mut self, steps: &[Step], parted: Option<usize>) {
        let here = Some(self.open.len());
        for step in steps {
            match step {
                Step::Compute(to, _, arguments) => self.found.regs[to.0] = self.any(arguments),
                Step::Firing(to) => self.found.regs[to.0] = self.firing_varies,
                Step::Get(to, var) => self.found.regs[to.0] = self.found.vars[var.0],
                Step::Set(var, from) => self.found.vars[var.0] |= parted.is_some() || self.any(&[*from]),
                Step::Load(access) => {
                    let varies = self.lane_strides[access.array.0] != 0 || self.any(&access.index);
                    access.parts.iter().for_each(|to| self.found.regs[to.0] = varies);
                }
                Step::Firings(_) | Step::Store(_) | Step::Clear(_) | Step::Check { .. } => {}
                Step::If { test, then, otherwise } => {
                    let parted = if self.any(&[*test]) { here } else { parted };
                    self.visit(then, parted);
                    self.visit(otherwise, parted);
                }
                Step::Repeat { count, body, .. } => {
                    self.visit(body, if self.any(&[*count]) { here } else { parted })
                }
                Step::Scope(label, body) => {
                    self.open.push(*label);
                    self.visit(body, if self.found.labels[label.0] { here } else { parted });
                    self.open.pop();
                }
                Step::Leave(label) => {
                    self.found.labels[label.0] |= self.open[..parted.unwrap_or(0)].contains(label)
                }
            }
        }
    }
}

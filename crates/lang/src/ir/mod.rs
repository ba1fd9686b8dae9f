//! What a stage does in one firing of one lane, with complex numbers taken apart and calls inlined.

mod builder;
mod elementary;
mod evaluate;
mod maths;
mod scalar;

use std::sync::Arc;

pub use builder::Builder;
pub use evaluate::evaluate;
pub use maths::Maths;
pub use scalar::{Scalar, Type};

/// A value that one step computes. Only later steps of the same block, and of blocks within it, may use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reg(pub usize);

/// A value that steps may change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Var(pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label(pub usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArrayId(pub usize);

#[derive(Clone, Debug, Default)]
pub struct Body {
    pub steps: Vec<Step>,
    pub regs: Vec<Register>,
    pub vars: Vec<Scalar>,
    pub arrays: Vec<Array>,
    pub labels: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct Register {
    pub scalar: Scalar,
    /// A constant needs no step, and may be used anywhere.
    pub constant: Option<u64>,
    /// The least and greatest value of an integer. It holds whatever path led here, because compiled
    /// code also computes for lanes that took another.
    pub range: (i128, i128),
}

#[derive(Clone, Debug)]
pub struct Array {
    pub home: Home,
    pub ty: Type,
    /// What one lane sees. The first dimension of a read or write is time.
    pub dims: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Home {
    Read(usize),
    Write(usize),
    Table(usize),
    /// Within the stage's one state token, from this slot on.
    State(usize),
    Local,
    /// Eight bytes for each part of each element.
    Constant(Arc<[u8]>),
}

/// One element. Every index is an i64 that is known, or has been checked, to be in range.
#[derive(Clone, Debug)]
pub struct Access {
    pub array: ArrayId,
    pub index: Vec<Reg>,
    /// The real part, and the imaginary part if there is one.
    pub parts: Vec<Reg>,
}

#[derive(Clone, Debug)]
pub enum Step {
    Compute(Reg, Operator, Vec<Reg>),
    Firing(Reg),
    /// How many firings the call is for. Only a body that loops over its firings itself asks.
    Firings(Reg),
    Get(Reg, Var),
    Set(Var, Reg),
    Load(Access),
    /// A NaN is stored as [`Scalar::nan`]. Nothing else can observe a NaN's sign or payload.
    Store(Access),
    /// Zeroes a local array.
    Clear(ArrayId),
    /// Faults unless `ok`. The value of `shown` takes the place of `{}` in the complaint.
    Check {
        ok: Reg,
        complaint: Arc<str>,
        shown: Option<Reg>,
    },
    If {
        test: Reg,
        then: Vec<Step>,
        otherwise: Vec<Step>,
    },
    /// The counter runs from zero. A negative count means none.
    Repeat {
        counter: Reg,
        count: Reg,
        body: Vec<Step>,
    },
    Scope(Label, Vec<Step>),
    /// Goes to the end of an enclosing scope.
    Leave(Label),
}

/// Arguments have one type, apart from the test of a choice. Integers wrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operator {
    Add,
    Subtract,
    Multiply,
    /// Of integers it truncates, and the divisor is neither 0 nor -1.
    Divide,
    /// Integers only, on the same terms.
    Remainder,
    And,
    Or,
    Xor,
    /// The count is less than the width.
    ShiftLeft,
    ShiftRight,
    Negate,
    Abs,
    Sqrt,
    Round,
    Floor,
    Ceil,
    Trunc,
    Maths(Maths),
    Less,
    LessOrEqual,
    Equal,
    Unequal,
    Select,
    /// A `Select` whose test has just passed a [`Step::Check`]. Only idle lanes get its harmless last argument.
    Guard,
    /// Between numbers. Floats become integers by truncating and saturating, and NaN gives zero.
    Convert,
    /// The same bits, between a float and the signed integer of its size. No program can ask for it, as it would show a NaN's payload.
    Reinterpret,
}

impl Step {
    /// The registers that it reads itself, apart from the steps within it.
    pub fn arguments_mut(&mut self) -> Vec<&mut Reg> {
        match self {
            Step::Compute(_, _, arguments) => arguments.iter_mut().collect(),
            Step::Load(access) => access.index.iter_mut().collect(),
            Step::Store(access) => access.index.iter_mut().chain(&mut access.parts).collect(),
            Step::Check { ok, shown, .. } => [ok].into_iter().chain(shown).collect(),
            Step::Set(_, reg) | Step::If { test: reg, .. } | Step::Repeat { count: reg, .. } => vec![reg],
            Step::Firing(_) | Step::Firings(_) | Step::Get(..) => vec![],
            Step::Clear(_) | Step::Scope(..) | Step::Leave(_) => vec![],
        }
    }

    /// The registers that it computes for the steps after it.
    pub fn results(&self) -> &[Reg] {
        match self {
            Step::Compute(to, ..) | Step::Firing(to) | Step::Firings(to) | Step::Get(to, _) => {
                std::slice::from_ref(to)
            }
            Step::Load(access) => &access.parts,
            _ => &[],
        }
    }
}

impl Array {
    pub fn elements(&self) -> usize {
        self.dims.iter().product()
    }

    pub fn is_writable(&self) -> bool {
        matches!(self.home, Home::Write(_) | Home::State(_) | Home::Local)
    }
}

impl std::ops::Index<Reg> for Body {
    type Output = Register;
    fn index(&self, reg: Reg) -> &Register {
        &self.regs[reg.0]
    }
}

impl std::ops::Index<ArrayId> for Body {
    type Output = Array;
    fn index(&self, array: ArrayId) -> &Array {
        &self.arrays[array.0]
    }
}

/// Whether `wanted` holds for any of these steps, or any step within them.
pub fn any_step(steps: &[Step], wanted: &impl Fn(&Step) -> bool) -> bool {
    steps.iter().any(|step| {
        wanted(step)
            || match step {
                Step::If { then, otherwise, .. } => any_step(then, wanted) || any_step(otherwise, wanted),
                Step::Repeat { body, .. } | Step::Scope(_, body) => any_step(body, wanted),
                _ => false,
            }
    })
}

/// Visits each step, and then the steps within it.
pub fn for_each_step(steps: &[Step], visit: &mut impl FnMut(&Step)) {
    for step in steps {
        visit(step);
        match step {
            Step::If { then, otherwise, .. } => {
                [then, otherwise].into_iter().for_each(|it| for_each_step(it, visit))
            }
            Step::Repeat { body, .. } | Step::Scope(_, body) => for_each_step(body, visit),
            _ => {}
        }
    }
}

pub fn for_each_step_mut(steps: &mut [Step], visit: &mut impl FnMut(&mut Step)) {
    for step in steps {
        visit(step);
        match step {
            Step::If { then, otherwise, .. } => {
                [then, otherwise].into_iter().for_each(|it| for_each_step_mut(it, visit))
            }
            Step::Repeat { body, .. } | Step::Scope(_, body) => for_each_step_mut(body, visit),
            _ => {}
        }
    }
}

impl Body {
    /// Roughly its memory, apart from the contents of constants and the text of complaints.
    pub fn bytes(&self) -> usize {
        let mut steps = 0;
        for_each_step(&self.steps, &mut |_| steps += 1);
        let lists =
            self.regs.capacity() * size_of::<Register>() + self.arrays.capacity() * size_of::<Array>();
        // A step has a list of arguments or indices as well.
        lists + steps * (size_of::<Step>() + 32)
    }

    /// How many steps these are once each loop of known length is written out.
    pub fn length(&self, steps: &[Step]) -> f64 {
        let within = |step: &Step| match step {
            Step::If { then, otherwise, .. } => self.length(then) + self.length(otherwise),
            Step::Repeat { count, body, .. } => {
                self[*count].constant.map_or(1, |turns| (turns as i64).max(1)) as f64 * self.length(body)
            }
            Step::Scope(_, body) => self.length(body),
            _ => 0.0,
        };
        steps.iter().map(|step| 1.0 + within(step)).sum()
    }

    /// A rough count of the machine instructions that these steps take.
    pub fn work(&self, steps: &[Step]) -> f64 {
        self.work_with_calls_of(120.0, steps)
    }

    /// The same without the functions of mathematics, which are called for one lane at a time.
    pub fn vector_work(&self, steps: &[Step]) -> f64 {
        self.work_with_calls_of(0.0, steps)
    }

    fn work_with_calls_of(&self, call: f64, steps: &[Step]) -> f64 {
        const TURNS_IF_UNKNOWN: f64 = 16.0;
        let within = |steps: &[Step]| self.work_with_calls_of(call, steps);
        let work = |step: &Step| match step {
            Step::Compute(_, Operator::Maths(_), _) => call,
            Step::Compute(_, Operator::Divide | Operator::Remainder | Operator::Sqrt, _) => 10.0,
            Step::Compute(..) | Step::Check { .. } | Step::Leave(_) => 1.0,
            Step::Firing(_) | Step::Firings(_) | Step::Get(..) | Step::Set(..) => 0.0,
            Step::Load(_) | Step::Store(_) => 3.0,
            Step::Clear(array) => self[*array].elements() as f64,
            Step::If { then, otherwise, .. } => 2.0 + within(then) + within(otherwise),
            Step::Repeat { count, body, .. } => {
                let most = self[*count].range.1;
                let is_fair = self[*count].constant.is_some() && most < 1 << 32;
                (if is_fair { most.max(0) as f64 } else { TURNS_IF_UNKNOWN }) * (2.0 + within(body))
            }
            Step::Scope(_, body) => within(body),
        };
        steps.iter().map(work).sum()
    }
}

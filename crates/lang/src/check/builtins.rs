//! The functions and constants that every stage has.

use ruff_python_ast::Expr;

use super::names::Value;
use super::numbers::Number;
use super::{Checked, Checker};
use crate::ir::Operator::{self, *};
use crate::ir::{Maths as Function, Reg, Scalar, Step, Type};

const CONSTANTS: [(&str, f64); 5] = [
    ("pi", std::f64::consts::PI),
    ("tau", std::f64::consts::TAU),
    ("e", std::f64::consts::E),
    ("inf", f64::INFINITY),
    ("nan", f64::NAN),
];

const ROUNDINGS: [(&str, Operator); 4] =
    [("round", Round), ("floor", Floor), ("ceil", Ceil), ("trunc", Trunc)];

const OTHERS: [&str; 12] =
    ["abs", "min", "max", "clip", "sqrt", "conj", "angle", "isnan", "isfinite", "len", "zeros", "firing"];

const NUMPY_NAMES: [(&str, &str); 4] =
    [("arcsin", "asin"), ("arccos", "acos"), ("arctan", "atan"), ("arctan2", "atan2")];

/// The functions' names.
pub fn names() -> impl Iterator<Item = &'static str> {
    OTHERS.into_iter().chain(ROUNDINGS.map(|row| row.0)).chain(Function::ALL.iter().map(|row| row.1))
}

/// The name in `name`, or in `module.name` for a module that a stage may import.
pub fn builtin_name(expression: &Expr) -> Option<&str> {
    match expression {
        Expr::Name(name) => Some(&name.id),
        Expr::Attribute(attribute) => {
            let module = attribute.value.as_name_expr()?.id.as_str();
            ["retune", "math", "numpy", "np"].contains(&module).then_some(attribute.attr.as_str())
        }
        _ => None,
    }
}

impl Checker<'_> {
    pub(super) fn builtin_value(&mut self, name: &str) -> Option<Value> {
        let constant =
            CONSTANTS.iter().find(|row| row.0 == name).map(|row| Value::Number(self.fraction(row.1)));
        constant.or(Type::named(name).map(Value::Type))
    }

    pub(super) fn builtin(&mut self, name: &str, arguments: Vec<Value>) -> Checked<Value> {
        let name = NUMPY_NAMES.iter().find(|row| row.0 == name).map_or(name, |row| row.1);
        if !names().any(|known| known == name) && Type::named(name).is_none() {
            return Err(self.unknown(name));
        }
        let number = match (name, &arguments[..]) {
            ("len", [Value::Array(view)]) => self.whole(self.dims(view)[0] as i128)?,
            ("len", [Value::Tuple(items)]) => self.whole(items.len() as i128)?,
            ("zeros", [shape, Value::Type(ty)]) => {
                let lens = if let Value::Tuple(lens) = shape { lens.to_vec() } else { vec![shape.clone()] };
                let dims = lens.into_iter().map(|len| self.count(len)).collect::<Checked<_>>()?;
                return self.zeros(dims, *ty).map(Value::Array);
            }
            ("zeros", _) => {
                return Err(self.error("`zeros` takes a shape and a type", "write `zeros(8, f32)`"));
            }
            _ => {
                let numbers =
                    arguments.into_iter().map(|value| self.number(value)).collect::<Checked<Vec<_>>>()?;
                self.on_numbers(name, &numbers)?
            }
        };
        Ok(Value::Number(number))
    }

    fn on_numbers(&mut self, name: &str, numbers: &[Number]) -> Checked<Number> {
        let maths = Function::ALL.iter().find(|row| (row.1, row.2) == (name, numbers.len())).map(|row| row.0);
        let rounding = ROUNDINGS.iter().find(|row| row.0 == name).map(|row| row.1);
        let result = match (name, numbers) {
            ("firing", []) => {
                let firing = self.b.reg(Scalar::I64);
                self.b.push(Step::Firing(firing));
                return Ok(Number::real(firing));
            }
            ("complex", &[re, im]) => {
                let [re, im] = self.floats([re, im]);
                Number::complex(self.real(re)?, self.real(im)?)
            }
            (_, [_] | [_, _]) if let Some(ty) = Type::named(name) => return self.cast(ty, numbers),
            (_, &[x]) if let Some(operator) = rounding => match self.b.scalar(x.re).is_float() {
                true => Number::of(x.parts().map(|part| self.b.apply(operator, &[part]))),
                false => x,
            },
            ("abs", &[x]) => self.abs(x),
            ("conj", &[x]) => self.conjugate(x),
            ("min" | "max", [first, rest @ ..]) if !rest.is_empty() => {
                rest.iter().try_fold(*first, |best, &next| self.extreme(name == "min", best, next))?
            }
            ("clip", &[x, least, most]) => {
                self.extreme(false, x, least).and_then(|x| self.extreme(true, x, most))?
            }
            ("isnan" | "isfinite", &[x]) => return Ok(self.classify(x, name == "isnan")),
            ("angle", &[x]) => {
                let [x] = self.floats([x]);
                let im = x.im.unwrap_or_else(|| self.b.constant(self.b.scalar(x.re), 0));
                Number::real(self.b.apply(Maths(Function::Atan2), &[im, x.re]))
            }
            ("exp", &[x]) if x.im.is_some() => self.complex_exp(x),
            ("sqrt", &[x]) => self.on_floats(Sqrt, [x])?,
            (_, &[x]) if let Some(function) = maths => self.on_floats(Maths(function), [x])?,
            (_, &[x, y]) if let Some(function) = maths => self.on_floats(Maths(function), [x, y])?,
            _ => {
                return Err(
                    self.error(format!("these arguments do not suit `{name}`"), "see docs/written-stages.md")
                );
            }
        };
        Ok(Number { is_literal: numbers.iter().all(|number| number.is_literal), ..result })
    }

    fn cast(&mut self, ty: Type, numbers: &[Number]) -> Checked<Number> {
        let whole = match *numbers {
            [re, im] if ty.complex => Number::complex(self.real(re)?, self.real(im)?),
            [number] if ty.complex => number,
            [number] => Number::real(self.real(number)?),
            _ => return Err(self.error(format!("`{ty}` takes one argument"), "only complex types take two")),
        };
        let converted = self.convert(whole, ty.scalar);
        self.coerce(converted, ty)
    }

    fn on_floats<const N: usize>(&mut self, operator: Operator, numbers: [Number; N]) -> Checked<Number> {
        let arguments =
            self.floats(numbers).into_iter().map(|x| self.real(x)).collect::<Checked<Vec<_>>>()?;
        Ok(Number::real(match operator {
            Maths(function) => self.b.maths(function, &arguments),
            _ => self.b.apply(operator, &arguments),
        }))
    }

    fn complex_exp(&mut self, x: Number) -> Number {
        let [x] = self.floats([x]);
        let im = x.im.expect("a complex number");
        let calls = [(Function::Exp, x.re), (Function::Cos, im), (Function::Sin, im)];
        let [length, cos, sin] = calls.map(|(function, part)| self.b.maths(function, &[part]));
        self.product(Number::complex(cos, sin), Number::real(length))
    }

    fn abs(&mut self, x: Number) -> Number {
        let scalar = self.b.scalar(x.re);
        Number::real(if x.im.is_some() {
            let [x] = self.floats([x]);
            let square = self.squared_length(x);
            self.b.apply(Sqrt, &[square])
        } else if scalar.is_float() {
            self.b.apply(Abs, &[x.re])
        } else if scalar.is_signed() {
            let (is_negative, negated) = (self.b.with(Less, x.re, 0), self.negated(x.re));
            self.b.apply(Select, &[is_negative, negated, x.re])
        } else {
            x.re
        })
    }

    /// As in Python, `best` stays unless `next` beats it, so a NaN stays if it came first.
    fn extreme(&mut self, wants_least: bool, best: Number, next: Number) -> Checked<Number> {
        let numbers = [self.counted(best), self.counted(next)];
        let ty = Type::real(self.common_type(&numbers)?.scalar);
        let (a, b) = (self.coerce(numbers[0], ty)?.re, self.coerce(numbers[1], ty)?.re);
        let beats = self.b.apply(Less, &if wants_least { [b, a] } else { [a, b] });
        let mut chosen = self.b.apply(Select, &[beats, b, a]);
        if !ty.scalar.is_float() {
            let (pick, a, b) =
                (if wants_least { i128::min } else { i128::max }, self.b.range(a), self.b.range(b));
            chosen = self.b.narrow(chosen, (pick(a.0, b.0), pick(a.1, b.1)));
        }
        Ok(Number { re: chosen, im: None, is_literal: best.is_literal && next.is_literal })
    }

    fn classify(&mut self, x: Number, wants_nan: bool) -> Number {
        let [x] = self.floats([x]);
        let tests = x.parts().map(|part| match wants_nan {
            true => self.b.apply(Unequal, &[part, part]),
            false => {
                let nothing = self.b.apply(Subtract, &[part, part]);
                self.b.with(Equal, nothing, 0)
            }
        });
        let tests: Vec<Reg> = tests.collect();
        Number::real(if tests.len() == 1 {
            tests[0]
        } else {
            self.b.apply(if wants_nan { Or } else { And }, &tests)
        })
    }
}

//! Arithmetic on parameters, as in `"2 * channels + 1"`. Whole numbers stay exact.

use std::fmt;

use super::tree::is_name_char;
use crate::{Diagnostic, Span};

const DEEPEST: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Number {
    Whole(i128),
    Real(f64),
}

use Number::{Real, Whole};

impl Number {
    pub fn real(self) -> f64 {
        match self {
            Whole(whole) => whole as f64,
            Real(real) => real,
        }
    }

    /// Its value if it is whole, however it was written.
    pub fn whole(self) -> Option<i128> {
        match self {
            Whole(whole) => Some(whole),
            Real(real) => (real.fract() == 0.0 && real.abs() <= (1u64 << 53) as f64).then_some(real as i128),
        }
    }

    fn apply(self, operator: &str, other: Number) -> Option<Number> {
        let (x, y) = (self.real(), other.real());
        let result = match (operator, self, other) {
            ("+", Whole(a), Whole(b)) => Whole(a.checked_add(b)?),
            ("-", Whole(a), Whole(b)) => Whole(a.checked_sub(b)?),
            ("*", Whole(a), Whole(b)) => Whole(a.checked_mul(b)?),
            ("/", Whole(a), Whole(b)) if a.checked_rem(b)? == 0 => Whole(a / b),
            ("**", Whole(a), Whole(b @ 0..)) => Whole(a.checked_pow(b.try_into().ok()?)?),
            ("//", ..) => Whole(self.whole()?.checked_div_euclid(other.whole()?)?),
            ("%", ..) => Whole(self.whole()?.checked_rem_euclid(other.whole()?)?),
            ("+", ..) => Real(x + y),
            ("-", ..) => Real(x - y),
            ("*", ..) => Real(x * y),
            ("/", ..) => Real(x / y),
            _ => Real(libm::pow(x, y)),
        };
        result.real().is_finite().then_some(result)
    }
}

impl fmt::Display for Number {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Whole(whole) => write!(f, "{whole}"),
            Real(real) => write!(f, "{real:?}"),
        }
    }
}

type Evaluated = Result<Number, Diagnostic>;

pub(crate) fn evaluate(text: &str, span: &Span, lookup: &dyn Fn(&str) -> Evaluated) -> Evaluated {
    let mut parser = Parser { rest: text, span, lookup, depth: 0 };
    let number = parser.sum()?;
    if parser.rest.trim().is_empty() { Ok(number) } else { Err(parser.expected("an operator")) }
}

struct Parser<'a> {
    rest: &'a str,
    span: &'a Span,
    lookup: &'a dyn Fn(&str) -> Evaluated,
    depth: usize,
}

impl Parser<'_> {
    fn sum(&mut self) -> Evaluated {
        self.chain(&["+", "-"], Self::product)
    }

    fn product(&mut self) -> Evaluated {
        self.chain(&["*", "//", "/", "%"], Self::power)
    }

    fn chain(&mut self, operators: &[&str], operand: fn(&mut Self) -> Evaluated) -> Evaluated {
        let mut left = operand(self)?;
        while let Some(operator) = operators.iter().find(|operator| self.take(operator)) {
            let right = operand(self)?;
            left = self.apply(left, operator, right)?;
        }
        Ok(left)
    }

    fn power(&mut self) -> Evaluated {
        self.depth += 1;
        if self.depth > DEEPEST {
            return Err(self
                .error("this expression is nested too deeply".into())
                .help("name parts of it as parameters"));
        }
        let mut result;
        if self.take("-") {
            result = self.power()?;
            result = self.apply(Whole(-1), "*", result)?;
        } else {
            result = self.atom()?;
            if self.take("**") {
                let exponent = self.power()?;
                result = self.apply(result, "**", exponent)?;
            }
        }
        self.depth -= 1;
        Ok(result)
    }

    fn atom(&mut self) -> Evaluated {
        if self.take("(") {
            let inner = self.sum()?;
            return if self.take(")") { Ok(inner) } else { Err(self.expected("`)`")) };
        }
        self.rest = self.rest.trim_start();
        let numeric = self.rest.starts_with(|c: char| c.is_ascii_digit() || c == '.');
        let within = |at: usize, c: char| {
            let exponent_sign = matches!(c, '+' | '-') && self.rest[..at].ends_with(['e', 'E']);
            is_name_char(c) || numeric && (c == '.' || exponent_sign)
        };
        let end =
            self.rest.char_indices().find(|&(at, c)| !within(at, c)).map_or(self.rest.len(), |(at, _)| at);
        let (word, rest) = self.rest.split_at(end);
        if numeric || word.is_empty() {
            let digits = word.replace('_', "");
            let number = digits.parse().map(Whole).or_else(|_| digits.parse().map(Real));
            let number = number.map_err(|_| self.expected("a number or a parameter"))?;
            self.rest = rest;
            return Ok(number);
        }
        self.rest = rest;
        if self.take("(") { self.call(word) } else { (self.lookup)(word) }
    }

    fn call(&mut self, function: &str) -> Evaluated {
        let mut arguments = vec![self.sum()?];
        while self.take(",") {
            arguments.push(self.sum()?);
        }
        if !self.take(")") {
            return Err(self.expected("`)`"));
        }
        match (function, &arguments[..]) {
            ("min", &[a, b]) => Ok(if b.real() < a.real() { b } else { a }),
            ("max", &[a, b]) => Ok(if b.real() > a.real() { b } else { a }),
            ("sqrt", &[a]) if a.real() >= 0.0 => Ok(Real(a.real().sqrt())),
            ("floor", &[a]) => Ok(Real(a.real().floor())),
            ("ceil", &[a]) => Ok(Real(a.real().ceil())),
            _ => Err(self
                .error(format!("cannot work out this call of `{function}`"))
                .help("the functions are min(a, b), max(a, b), floor(a), ceil(a), and sqrt(a) where a >= 0")),
        }
    }

    fn take(&mut self, token: &str) -> bool {
        self.rest.trim_start().strip_prefix(token).inspect(|rest| self.rest = rest).is_some()
    }

    fn apply(&self, left: Number, operator: &str, right: Number) -> Evaluated {
        left.apply(operator, right).ok_or_else(|| {
            self.error(format!("cannot work out {left} {operator} {right}"))
                .help("keep results finite, divide by no zero, and give `//` and `%` whole numbers")
        })
    }

    fn expected(&self, what: &str) -> Diagnostic {
        let place = match self.rest.trim() {
            "" => "at the end".into(),
            rest => format!("at `{}`", rest.chars().take(20).collect::<String>()),
        };
        self.error(format!("expected {what} {place}"))
            .help("an expression has numbers, parameters, brackets and + - * / // % **")
    }

    fn error(&self, message: String) -> Diagnostic {
        Diagnostic::new(message).at(self.span.clone(), "")
    }
}

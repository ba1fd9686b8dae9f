//! The initial value of a state, as in `total: State(f32) = 7`.
//!
//! Outside the stage, every state starts as zero bytes. The initial value is stored by the stage itself, at the
//! start of firing 0. So the interpreter, compiled code and snapshots all agree without knowing of it.

use ruff_python_ast::Expr;

use super::arrays::View;
use super::names::Value;
use super::numbers::Number;
use super::{Checked, Checker};
use crate::ir::{Operator, Scalar, Step};

impl Checker<'_> {
    /// Appends the steps that give `state` its initial value at the first firing.
    pub(super) fn initialize(&mut self, state: View, initial: &Expr) -> Checked<()> {
        // As in Python, a default sees the file's names and not the function's parameters.
        let frame = std::mem::take(&mut self.frame);
        let (then, ()) = self.block(|this| this.fill_from_source(state, initial))?;
        self.frame = frame;
        let firing = self.b.reg(Scalar::I64);
        self.b.push(Step::Firing(firing));
        let test = self.b.with(Operator::Equal, firing, 0);
        self.b.push(Step::If { test, then, otherwise: vec![] });
        Ok(())
    }

    /// Lists are taken apart here, because elsewhere in the language they cannot be nested.
    pub(super) fn fill_from_source(&mut self, view: View, source: &Expr) -> Checked<()> {
        self.at(source, |this| match source {
            Expr::List(list) => this.fill_rows(view, &list.elts, Self::fill_from_source),
            _ => this.value(source).and_then(|value| this.fill(view, &value)),
        })
    }

    /// A number fills every element. A tuple or an array gives one item for each row.
    fn fill(&mut self, view: View, value: &Value) -> Checked<()> {
        match value {
            Value::Tuple(items) => return self.fill_rows(view, items, Self::fill),
            Value::Array(source) => self.expect_rows(&view, self.dims(source)[0])?,
            _ if self.dims(&view).is_empty() => return self.store(&view, self.number(value.clone())?),
            _ => {}
        }
        let count = self.b.constant(Scalar::I64, self.dims(&view)[0] as i128);
        let counter = self.b.counter(count);
        let (body, ()) = self.block(|this| {
            let item = match value {
                Value::Array(source) => {
                    this.index(source.clone(), Number::real(counter)).map(|row| this.contents(row))?
                }
                _ => value.clone(),
            };
            this.index(view, Number::real(counter)).and_then(|row| this.fill(row, &item))
        })?;
        self.b.push(Step::Repeat { counter, count, body });
        Ok(())
    }

    fn fill_rows<T>(
        &mut self,
        view: View,
        items: &[T],
        fill: impl Fn(&mut Self, View, &T) -> Checked<()>,
    ) -> Checked<()> {
        self.expect_rows(&view, items.len())?;
        items.iter().enumerate().try_for_each(|(at, item)| {
            let at = self.whole(at as i128)?;
            self.index(view.clone(), at).and_then(|row| fill(self, row, item))
        })
    }

    fn expect_rows(&self, view: &View, given: usize) -> Checked<()> {
        let wanted = match self.dims(view).first() {
            Some(&len) if len == given => return Ok(()),
            Some(len) => format!("{len} values"),
            None => "one number".into(),
        };
        let help = "give one number for all elements, or a list for each axis that is not independent";
        Err(self.error(format!("`{}` takes {wanted} here, not a list of {given}", view.name), help))
    }
}

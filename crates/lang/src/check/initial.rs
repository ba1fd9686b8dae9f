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

/// Appends the steps that give `state` its initial value at the first firing.
pub(super) fn initialize(checker: &mut Checker<'_>, state: View, initial: &Expr) -> Checked<()> {
    // As in Python, a default sees the file's names and not the function's parameters.
    let frame = std::mem::take(&mut checker.frame);
    let (then, ()) = checker.block(|checker| fill_from_source(checker, state, initial))?;
    checker.frame = frame;
    let firing = checker.b.reg(Scalar::I64);
    checker.b.push(Step::Firing(firing));
    let test = checker.b.with(Operator::Equal, firing, 0);
    checker.b.push(Step::If { test, then, otherwise: vec![] });
    Ok(())
}

/// Lists are taken apart here, because elsewhere in the language they cannot be nested.
pub(super) fn fill_from_source(checker: &mut Checker<'_>, view: View, source: &Expr) -> Checked<()> {
    checker.at(source, |checker| match source {
        Expr::List(list) => fill_rows(checker, view, &list.elts, fill_from_source),
        _ => checker.value(source).and_then(|value| fill(checker, view, &value)),
    })
}

/// A number fills every element. A tuple or an array gives one item for each row.
fn fill(checker: &mut Checker<'_>, view: View, value: &Value) -> Checked<()> {
    match value {
        Value::Tuple(items) => return fill_rows(checker, view, items, fill),
        Value::Array(source) => expect_rows(checker, &view, checker.dims(source)[0])?,
        _ if checker.dims(&view).is_empty() => return checker.store(&view, checker.number(value.clone())?),
        _ => {}
    }
    let count = checker.b.constant(Scalar::I64, checker.dims(&view)[0] as i128);
    let counter = checker.b.counter(count);
    let (body, ()) = checker.block(|checker| {
        let item = match value {
            Value::Array(source) => {
                checker.index(source.clone(), Number::real(counter)).map(|row| checker.contents(row))?
            }
            _ => value.clone(),
        };
        checker.index(view, Number::real(counter)).and_then(|row| fill(checker, row, &item))
    })?;
    checker.b.push(Step::Repeat { counter, count, body });
    Ok(())
}

fn fill_rows<T>(
    checker: &mut Checker<'_>,
    view: View,
    items: &[T],
    fill: impl Fn(&mut Checker<'_>, View, &T) -> Checked<()>,
) -> Checked<()> {
    expect_rows(checker, &view, items.len())?;
    items.iter().enumerate().try_for_each(|(at, item)| {
        let at = checker.whole(at as i128)?;
        checker.index(view.clone(), at).and_then(|row| fill(checker, row, item))
    })
}

fn expect_rows(checker: &Checker<'_>, view: &View, given: usize) -> Checked<()> {
    let wanted = match checker.dims(view).first() {
        Some(&len) if len == given => return Ok(()),
        Some(len) => format!("{len} values"),
        None => "one number".into(),
    };
    let help = "give one number for all elements, or a list for each axis that is not independent";
    Err(checker.error(format!("`{}` takes {wanted} here, not a list of {given}", view.name), help))
}

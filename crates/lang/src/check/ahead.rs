//! Arrays that are computed once, while the program is checked: comprehensions, and the defaults of tables.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use retune_graph::{Firing, Shape, TokensMut};
use ruff_python_ast::{Expr, ExprListComp};

use super::arrays::View;
use super::builtins::builtin_name;
use super::initial::fill_from_source;
use super::names::Value;
use super::numbers::Number;
use super::{Checked, Checker};
use crate::interpret::interpret;
use crate::ir::Operator::{Add, Multiply};
use crate::ir::{Array, Body, Home, Scalar, Step, Type};

/// Every node checks the file, so all that it computes ahead may take this many of the interpreter's polls: about 0.2 s.
pub const MAX_POLLS: usize = 256;
const TIME_PER_POLL: Duration = Duration::from_micros(800);
/// For the copy of the body that is interpreted.
const TIME_PER_REGISTER: Duration = Duration::from_nanos(10);
const MAX_ELEMENTS: usize = 1 << 18;

/// `[item for name in range(...)]`, as a constant array.
pub(super) fn comprehension(checker: &mut Checker<'_>, list: &ExprListComp) -> Checked<View> {
    let example = "`WINDOW = [sin(pi * i / 64) for i in range(64)]`";
    if !checker.callers.is_empty() {
        let help = format!(
            "for constants, put a line such as {example} outside it; for others, fill `zeros` in a `for` loop"
        );
        return Err(checker.error("a stage cannot use comprehensions within a function", help));
    }
    let malformed = checker.error(
        "a comprehension takes one `for` over a constant `range`, and no `if`",
        format!("write one such as {example}"),
    );
    let [each] = &list.generators[..] else { return Err(malformed) };
    let range = each
        .iter
        .as_call_expr()
        .filter(|call| builtin_name(&call.func) == Some("range") && call.arguments.keywords.is_empty());
    let (Some(range), Expr::Name(name), []) = (range, &each.target, &each.ifs[..]) else {
        return Err(malformed);
    };
    let bounds =
        range.arguments.args.iter().map(|it| checker.operand(it).map(|number| checker.b.known(number.re)));
    let (start, stop, step) = match bounds.collect::<Checked<Vec<_>>>()?[..] {
        [Some(stop)] => (0, stop, 1),
        [Some(start), Some(stop)] => (start, stop, 1),
        [Some(start), Some(stop), Some(step)] if step != 0 => (start, stop, step),
        _ => return Err(malformed),
    };
    let len = ((stop - start + step - step.signum()) / step).clamp(0, 1 << 30) as usize;

    let count = checker.b.constant(Scalar::I64, len as i128);
    let (counter, outer) = (checker.b.counter(count), std::mem::take(&mut checker.frame));
    let (mut body, item) = checker.block(|checker| {
        let offset = checker.b.with(Multiply, counter, step);
        let value = checker.b.with(Add, offset, start);
        checker.bind(&name.id, Value::Number(Number::real(value)), None)?;
        checker.operand(&list.elt)
    })?;
    checker.frame = outer;
    let ty = checker.type_of(item);
    let bytes = compute_ahead(checker, ty, vec![len], |checker, view| {
        let element = View { index: [view.index, vec![counter]].concat(), ..view };
        body.extend(checker.block(|checker| checker.store(&element, item))?.0);
        checker.b.push(Step::Repeat { counter, count, body });
        Ok(())
    })?;
    let slots = bytes.chunks(ty.scalar.bytes()).flat_map(|part| part.iter().copied().chain([0; 8]).take(8));
    Ok(checker.new_array("a list", Array { home: Home::Constant(slots.collect()), ty, dims: vec![len] }))
}

/// The contents of a table whose parameter has a default.
pub(super) fn table_default(
    checker: &mut Checker<'_>,
    ty: Type,
    shape: &Shape,
    default: &Expr,
) -> Checked<Arc<[u8]>> {
    // As in Python, a default sees the file's names and not the function's parameters.
    let frame = std::mem::take(&mut checker.frame);
    let dims = shape.axes.iter().map(|axis| axis.len).collect();
    let bytes = compute_ahead(checker, ty, dims, |checker, view| fill_from_source(checker, view, default))?;
    checker.frame = frame;
    checker.allowance.keep(bytes.len());
    Ok(bytes.into())
}

/// Interprets the steps with which `fill` fills an array, and returns its elements as a token has them.
fn compute_ahead(
    checker: &mut Checker<'_>,
    ty: Type,
    dims: Vec<usize>,
    fill: impl FnOnce(&mut Checker<'_>, View) -> Checked<()>,
) -> Checked<Vec<u8>> {
    let elsewhere = "compute it with NumPy, and give it to a `Table` as an array or a .npy file";
    let elem = ty.elem().ok_or_else(|| {
        checker.error(format!("there are no arrays of {ty}"), "convert each item, as in `u8(...)`")
    })?;
    if !(1..=MAX_ELEMENTS).contains(&dims.iter().product()) {
        return Err(checker
            .error(format!("an array that is computed here holds 1 to {MAX_ELEMENTS} elements"), elsewhere));
    }
    let shape = Shape::new(elem, &dims.iter().map(|&len| ("", len)).collect::<Vec<_>>());
    let mut view =
        checker.new_array("the array", Array { home: Home::Write(0), ty, dims: [vec![1], dims].concat() });
    view.index.push(checker.b.constant(Scalar::I64, 0));
    let (result, turns) = (view.array, std::mem::take(&mut checker.turns));
    let (steps, ()) = checker.block(|checker| {
        checker.fill_fuel();
        fill(checker, view)
    })?;
    checker.turns = turns;

    // The stage's ports do not exist yet, and the result will not exist when it runs.
    let unused = Array { home: Home::Constant(Arc::new([])), ty, dims: vec![0] };
    let mut body = Body { steps, ..checker.b.body.clone() };
    for (id, array) in body.arrays.iter_mut().enumerate() {
        if id != result.0 && !matches!(array.home, Home::Local | Home::Constant(_)) {
            *array = unused.clone();
        }
    }
    checker.b.body.arrays[result.0] = unused;

    let (mut bytes, polls) = (vec![0; shape.bytes()], Cell::new(checker.polls_left));
    let abandoned = &|| polls.replace(polls.get().saturating_sub(1)) <= 1;
    let writes = &mut [TokensMut { shape: &shape, bytes: &mut bytes }];
    let outcome =
        interpret(&body, &[], Firing { index: 0, reads: &[], writes, state: None, tables: &[], abandoned });
    let used = (checker.polls_left - polls.get()) as u32;
    checker.allowance.spend(TIME_PER_POLL * used + TIME_PER_REGISTER * body.regs.len() as u32);
    checker.polls_left = polls.get();
    match outcome {
        Err(fault) => Err(checker.error(format!("computing this failed: {fault}"), "correct the function")),
        Ok(()) if checker.polls_left == 0 => Err(checker.error("this takes too long to compute", elsewhere)),
        Ok(()) => Ok(bytes),
    }
}

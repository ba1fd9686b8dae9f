//! Expressions, evaluated from left to right, and only as far as Python would.

use ruff_python_ast::{self as ast, BoolOp, CmpOp, Expr};

use super::ahead::comprehension;
use super::arrays::View;
use super::builtins::builtin_name;
use super::names::Value;
use super::numbers::Number;
use super::{Checked, Checker, MOST_EXPRESSIONS, TIME_PER_ITEM};
use crate::ir::{Operator, Reg, Scalar, Step, Type};

impl Checker<'_> {
    pub(super) fn value(&mut self, expression: &Expr) -> Checked<Value> {
        self.at(expression, |this| this.evaluate(expression))
    }

    pub(super) fn operand(&mut self, expression: &Expr) -> Checked<Number> {
        self.at(expression, |this| this.evaluate(expression).and_then(|value| this.number(value)))
    }

    pub(super) fn test(&mut self, expression: &Expr) -> Checked<Reg> {
        self.at(expression, |this| this.operand(expression).and_then(|number| this.truth(number)))
    }

    pub(super) fn annotation(&mut self, expression: &Expr) -> Checked<Type> {
        self.at(expression, |this| match this.evaluate(expression)? {
            Value::Type(ty) => Ok(ty),
            _ => Err(this
                .error("expected a type of number", "use one such as `f32`; an array needs no annotation")),
        })
    }

    fn evaluate(&mut self, expression: &Expr) -> Checked<Value> {
        Ok(Value::Number(match expression {
            Expr::NumberLiteral(literal) => match &literal.value {
                ast::Number::Int(int) => self.whole(int.as_u64().ok_or_else(|| self.too_large())?.into())?,
                ast::Number::Float(value) => self.fraction(*value),
                ast::Number::Complex { real, imag } => {
                    Number { im: Some(self.fraction(*imag).re), ..self.fraction(*real) }
                }
            },
            Expr::BooleanLiteral(literal) => {
                Number::real(self.b.constant(Scalar::Bool, literal.value.into()))
            }
            Expr::BinOp(binary) => {
                let (a, b) = (self.operand(&binary.left)?, self.operand(&binary.right)?);
                self.binary(binary.op, a, b)?
            }
            Expr::UnaryOp(unary) => {
                self.operand(&unary.operand).and_then(|number| self.unary(unary.op, number))?
            }
            Expr::BoolOp(logic) => self.logic(logic.op, &logic.values)?,
            Expr::Compare(compare) => {
                let first = self.operand(&compare.left)?;
                self.comparisons(first, &compare.ops, &compare.comparators)?
            }
            Expr::If(choice) => {
                let test = self.test(&choice.test)?;
                self.choose(test, |this| this.operand(&choice.body), |this| this.operand(&choice.orelse))?
            }
            Expr::Name(name) => return self.look_up(&name.id),
            Expr::Call(call) => return self.call(call),
            Expr::Attribute(attribute) => return self.attribute(expression, attribute),
            Expr::Subscript(subscript) => return self.subscript(subscript),
            Expr::StringLiteral(text) => return Ok(Value::Text(text.value.to_str().into())),
            Expr::NoneLiteral(_) => return Ok(Value::Nothing),
            Expr::Tuple(tuple) => return self.tuple(&tuple.elts),
            Expr::ListComp(list) => return comprehension(self, list).map(Value::Array),
            Expr::List(list) => {
                let items = list.iter().map(|item| self.operand(item)).collect::<Checked<Vec<_>>>()?;
                return self.list(&items).map(Value::Array);
            }
            _ => return Err(self.error("this has no value", "`...` belongs among the axes of a port")),
        }))
    }

    /// Tuples of tuples can double with each line, so one may be no larger than if it were written out.
    fn tuple(&mut self, expressions: &[Expr]) -> Checked<Value> {
        let (mut items, mut size) = (vec![], 0);
        for expression in expressions {
            let item = self.value(expression)?;
            size += item.size();
            if size > MOST_EXPRESSIONS {
                let help = format!("keep it under {MOST_EXPRESSIONS} items, those of inner tuples included");
                return Err(self.error("this tuple is too large", help));
            }
            items.push(item);
        }
        self.allowance.spend(TIME_PER_ITEM * size as u32);
        Ok(Value::Tuple(items.into()))
    }

    fn logic(&mut self, symbol: BoolOp, operands: &[Expr]) -> Checked<Number> {
        let first = self.operand(&operands[0])?;
        if self.type_of(first) != Type::real(Scalar::Bool) {
            return Err(self.error("`and` and `or` need truths", "compare first, as in `x != 0`"));
        }
        let (settled, rest) =
            (|_: &mut Self| Ok(first), |this: &mut Self| this.logic(symbol, &operands[1..]));
        match symbol {
            _ if operands.len() == 1 => Ok(first),
            BoolOp::And => self.choose(first.re, rest, settled),
            BoolOp::Or => self.choose(first.re, settled, rest),
        }
    }

    fn comparisons(&mut self, left: Number, symbols: &[CmpOp], operands: &[Expr]) -> Checked<Number> {
        let right = self.operand(&operands[0])?;
        let holds = Number::real(self.compare(symbols[0], left, right)?);
        if symbols.len() == 1 {
            return Ok(holds);
        }
        self.choose(holds.re, |this| this.comparisons(right, &symbols[1..], &operands[1..]), |_| Ok(holds))
    }

    /// Evaluates one of two numbers. If both are cheap and harmless it evaluates both, to spare a branch.
    fn choose(
        &mut self,
        test: Reg,
        then: impl FnOnce(&mut Self) -> Checked<Number>,
        otherwise: impl FnOnce(&mut Self) -> Checked<Number>,
    ) -> Checked<Number> {
        let ((mut then, a), (mut otherwise, b)) = (self.block(then)?, self.block(otherwise)?);
        let ty = self.common_type(&[a, b])?;
        let is_harmless = |step: &Step| match step {
            Step::Compute(_, operator, _) => !matches!(operator, Operator::Maths(_)),
            _ => matches!(step, Step::Get(..) | Step::Load(_) | Step::Firing(_)),
        };
        if then.iter().chain(&otherwise).all(is_harmless) {
            then.into_iter().chain(otherwise).for_each(|step| self.b.push(step));
            let pairs = self.coerce(a, ty)?.parts().zip(self.coerce(b, ty)?.parts());
            return Ok(Number::of(pairs.map(|(a, b)| self.b.apply(Operator::Select, &[test, a, b]))));
        }
        let result = self.variable(ty);
        then.extend(self.block(|this| this.set(&result, a))?.0);
        otherwise.extend(self.block(|this| this.set(&result, b))?.0);
        self.b.push(Step::If { test, then, otherwise });
        Ok(self.get(&result))
    }

    fn attribute(&mut self, expression: &Expr, attribute: &ast::ExprAttribute) -> Checked<Value> {
        if let Some(name) = builtin_name(expression) {
            return self.builtin_value(name).ok_or_else(|| self.unknown(name));
        }
        Ok(match (self.value(&attribute.value)?, attribute.attr.as_str()) {
            (Value::Number(number), "real") => Value::Number(Number { im: None, ..number }),
            (Value::Number(number), "imag") => {
                let re = number.im.unwrap_or_else(|| self.b.constant(self.b.scalar(number.re), 0));
                Value::Number(Number { re, im: None, ..number })
            }
            (Value::Array(view), "shape") => {
                let lens = self
                    .dims(&view)
                    .to_vec()
                    .into_iter()
                    .map(|len| self.whole(len as i128).map(Value::Number));
                Value::Tuple(lens.collect::<Checked<_>>()?)
            }
            (_, name) => {
                let help = "numbers have `.real`, `.imag` and `.conjugate()`, and arrays have `.shape`";
                return Err(self.error(format!("this has no `.{name}`"), help));
            }
        })
    }

    fn subscript(&mut self, subscript: &ast::ExprSubscript) -> Checked<Value> {
        let items = match self.value(&subscript.value)? {
            Value::Tuple(items) => items,
            value => return self.indexed(value, subscript).map(|view| self.contents(view)),
        };
        let (index, len) = (self.operand(&subscript.slice)?, items.len() as i128);
        match self.literal(index).filter(|at| (-len..len).contains(at)) {
            Some(at) => Ok(items[at.rem_euclid(len) as usize].clone()),
            None => Err(self
                .error(format!("this tuple takes a literal index below {len}"), "use a list for any other")),
        }
    }

    /// Applies a subscript's indices to the value that it is on.
    pub(super) fn indexed(&mut self, value: Value, subscript: &ast::ExprSubscript) -> Checked<View> {
        let Value::Array(mut view) = value else {
            let help =
                "a stage works on one lane, so a state or table with only independent axes is a plain number";
            return Err(self.error("only an array takes an index", help));
        };
        if let Expr::Name(name) = &*subscript.value {
            view.name = name.id.as_str().into();
        }
        items(&subscript.slice).iter().try_fold(view, |view, index| {
            let number = self.operand(index)?;
            self.at(index, |this| this.index(view, number))
        })
    }
}

/// The items of a tuple, or else the expression alone.
pub fn items(expression: &Expr) -> &[Expr] {
    match expression {
        Expr::Tuple(tuple) => &tuple.elts,
        _ => std::slice::from_ref(expression),
    }
}

//! Statements other than loops and `return`.

use ruff_python_ast::{ElifElseClause, Expr, Stmt, StmtAssert, StmtAugAssign};

use super::names::Value;
use super::{Checked, Checker};
use crate::ir::{Step, Type};

#[derive(Clone, Copy, PartialEq)]
pub enum Flow {
    GoesOn,
    /// Every path has met `break`, `continue` or `return`.
    Left,
}

impl Checker<'_> {
    pub(super) fn statements(&mut self, statements: &[Stmt]) -> Checked<Flow> {
        for statement in statements {
            if self.statement(statement)? == Flow::Left {
                return Ok(Flow::Left);
            }
        }
        Ok(Flow::GoesOn)
    }

    pub(super) fn statement(&mut self, statement: &Stmt) -> Checked<Flow> {
        self.at(statement, |this| {
            match statement {
                Stmt::Assign(assign) => {
                    let value = this.value(&assign.value)?;
                    assign.targets.iter().try_for_each(|target| this.assign(target, value.clone(), None))?;
                }
                Stmt::AnnAssign(assign) => {
                    let ty = this.annotation(&assign.annotation)?;
                    let value =
                        assign.value.as_ref().ok_or_else(|| this.error("this needs a value", "add `= 0`"))?;
                    this.value(value).and_then(|value| this.assign(&assign.target, value, Some(ty)))?;
                }
                Stmt::AugAssign(assign) => this.update(assign)?,
                Stmt::Assert(assert) => this.assert(assert)?,
                Stmt::Expr(expression) => this.bare_expression(&expression.value)?,
                Stmt::For(each) => this.for_loop(statement, each)?,
                Stmt::While(each) => return this.while_loop(statement, each),
                Stmt::If(choice) => {
                    return this.choice(&choice.test, &choice.body, &choice.elif_else_clauses);
                }
                Stmt::Return(result) => return this.leave_function(result.value.as_deref()),
                Stmt::Break(_) | Stmt::Continue(_) => return this.leave_loop(statement.is_break_stmt()),
                _ => {}
            }
            Ok(Flow::GoesOn)
        })
    }

    /// Only a call to one of the file's functions can do anything by itself. A string is a comment.
    fn bare_expression(&mut self, expression: &Expr) -> Checked<()> {
        self.value(expression)?;
        let called = expression.as_call_expr().and_then(|call| call.func.as_name_expr());
        let may_act = called.is_some_and(|name| self.functions.contains_key(name.id.as_str()));
        if may_act || expression.is_string_literal_expr() {
            return Ok(());
        }
        Err(self
            .error("this value is computed and never used", "assign it with `=`, or test it with `assert`"))
    }

    pub(super) fn assign(&mut self, target: &Expr, value: Value, declared: Option<Type>) -> Checked<()> {
        match (target, value) {
            (Expr::Name(name), value) => self.bind(&name.id, value, declared),
            (Expr::Subscript(subscript), value) => {
                let view = self.value(&subscript.value).and_then(|array| self.indexed(array, subscript))?;
                self.expect_element_type(&view, declared)?;
                self.store(&view, self.number(value)?)
            }
            (Expr::Tuple(targets), Value::Tuple(values)) if targets.len() == values.len() => targets
                .iter()
                .zip(values.iter().cloned())
                .try_for_each(|(target, value)| self.assign(target, value, None)),
            (Expr::Tuple(targets), _) => {
                Err(self.error(format!("expected {} values", targets.len()), "match the two sides"))
            }
            _ => Err(self.error("cannot assign to this", "assign a whole number to a name or an element")),
        }
    }

    fn update(&mut self, assign: &StmtAugAssign) -> Checked<()> {
        let Expr::Subscript(subscript) = &*assign.target else {
            let (old, change) = (self.operand(&assign.target)?, self.operand(&assign.value)?);
            let new = self.binary(assign.op, old, change)?;
            return self.assign(&assign.target, Value::Number(new), None);
        };
        let view = self.value(&subscript.value).and_then(|array| self.indexed(array, subscript))?;
        let old = self.contents(view.clone());
        let (old, change) = (self.number(old)?, self.operand(&assign.value)?);
        let new = self.binary(assign.op, old, change)?;
        self.store(&view, new)
    }

    fn assert(&mut self, assert: &StmtAssert) -> Checked<()> {
        let ok = self.test(&assert.test)?;
        let complaint = match assert.msg.as_ref().map(|message| self.value(message)).transpose()? {
            None => "assertion failed".into(),
            Some(Value::Text(message)) => message,
            Some(_) => return Err(self.error("an assertion's message is a plain string", "put it in quotes")),
        };
        self.require(ok, &complaint, None);
        Ok(())
    }

    /// A branch that a constant rules out is not compiled, so it may index what these shapes do not have.
    fn choice(&mut self, test: &Expr, body: &[Stmt], clauses: &[ElifElseClause]) -> Checked<Flow> {
        let test = self.test(test)?;
        let rest = |this: &mut Self| match clauses {
            [] => Ok(Flow::GoesOn),
            [ElifElseClause { test: None, body, .. }, ..] => this.statements(body),
            [ElifElseClause { test: Some(test), body, .. }, later @ ..] => this.choice(test, body, later),
        };
        if let Some(known) = self.b.known(test) {
            return if known == 1 { self.statements(body) } else { rest(self) };
        }
        let before = self.frame.bindings.clone();
        let (then, then_flow) = self.block(|this| this.statements(body))?;
        let after_then = std::mem::replace(&mut self.frame.bindings, before.clone());
        let (otherwise, other_flow) = self.block(rest)?;
        self.b.push(Step::If { test, then, otherwise });

        let ends = [(then_flow, after_then), (other_flow, self.frame.bindings.clone())].into_iter();
        let ends: Vec<_> =
            ends.filter(|(flow, _)| *flow == Flow::GoesOn).map(|(_, bindings)| bindings).collect();
        self.frame.join(&before, &ends);
        Ok(if ends.is_empty() { Flow::Left } else { Flow::GoesOn })
    }
}

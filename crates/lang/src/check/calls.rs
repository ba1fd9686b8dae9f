//! Calls to the file's own functions. Each is inlined, and so checked for the types that it is given.

use ruff_python_ast::{Expr, ExprCall, Stmt, StmtFunctionDef};

use super::builtins::builtin_name;
use super::expressions::items;
use super::module::stage_decorator;
use super::names::{Frame, Value, Variable};
use super::numbers::Number;
use super::statements::Flow;
use super::{Checked, Checker, TIME_PER_SOURCE_BYTE};
use crate::ir::{Label, Step, Type};

const MOST_CALL_DEPTH: usize = 32;

/// What becomes of the values that a function returns.
#[derive(Default)]
pub struct Returns {
    label: Option<Label>,
    /// Empty on a first pass, which only finds the types.
    into: Vec<Variable>,
    seen: Vec<Vec<Number>>,
}

/// A parameter's name, value and declared type.
type Argument<'a> = (&'a str, Value, Option<Type>);

impl<'a> Checker<'a> {
    pub(super) fn call(&mut self, call: &ExprCall) -> Checked<Value> {
        let plain_name = call.func.as_name_expr().map(|name| name.id.as_str());
        if let Some(&def) = plain_name.and_then(|name| self.functions.get(name)) {
            let arguments = self.arguments(def, call)?;
            return self.inline(def, &arguments);
        }
        if let Expr::Attribute(method) = &*call.func
            && matches!(method.attr.as_str(), "conjugate" | "conj")
            && call.arguments.is_empty()
        {
            return self.operand(&method.value).map(|number| Value::Number(self.conjugate(number)));
        }
        let builtin =
            builtin_name(&call.func).filter(|_| plain_name.is_none_or(|name| !self.is_defined(name)));
        let name = match builtin {
            Some(name) => name.to_owned(),
            None => self.annotation(&call.func)?.to_string(),
        };
        let is_dtype =
            |keyword: &ruff_python_ast::Keyword| keyword.arg.as_ref().is_some_and(|arg| arg == "dtype");
        if !call.arguments.keywords.iter().all(|keyword| name == "zeros" && is_dtype(keyword)) {
            return Err(self.error(format!("`{name}` takes no named arguments"), "give them in order"));
        }
        let arguments =
            call.arguments.args.iter().chain(call.arguments.keywords.iter().map(|keyword| &keyword.value));
        let arguments = arguments.map(|argument| self.value(argument)).collect::<Checked<Vec<_>>>()?;
        self.builtin(&name, arguments)
    }

    fn arguments(&mut self, def: &'a StmtFunctionDef, call: &ExprCall) -> Checked<Vec<Argument<'a>>> {
        let (name, parameters) = (&def.name, || def.parameters.iter_non_variadic_params());
        if stage_decorator(def).is_some() {
            return Err(
                self.error(format!("`{name}` is a stage"), "move what both need into a plain function")
            );
        }
        let names: Vec<&str> = parameters().map(|parameter| parameter.name().as_str()).collect();
        let mismatch = self.error(
            format!("these arguments do not suit `{name}`"),
            format!("it takes ({})", names.join(", ")),
        );
        let mut given = call
            .arguments
            .args
            .iter()
            .map(|argument| self.value(argument).map(Some))
            .collect::<Checked<Vec<_>>>()?;
        if given.len() > names.len() {
            return Err(mismatch);
        }
        given.resize(names.len(), None);
        for keyword in &call.arguments.keywords {
            let at = names.iter().position(|name| keyword.arg.as_ref().is_some_and(|arg| arg == *name));
            let at = at.filter(|&at| given[at].is_none()).ok_or_else(|| mismatch.clone())?;
            given[at] = Some(self.value(&keyword.value)?);
        }
        // Defaults and annotations see the file's names, not the caller's.
        self.within(def, Frame::default(), |this| {
            let arguments = parameters().zip(given).map(|(parameter, given)| {
                let value = match given {
                    Some(value) => value,
                    None => this.value(parameter.default().ok_or_else(|| mismatch.clone())?)?,
                };
                let declared =
                    parameter.annotation().map(|annotation| this.annotation(annotation)).transpose()?;
                Ok((parameter.name().as_str(), value, declared))
            });
            arguments.collect()
        })
    }

    fn within<T>(
        &mut self,
        def: &'a StmtFunctionDef,
        frame: Frame,
        check: impl FnOnce(&mut Self) -> Checked<T>,
    ) -> Checked<T> {
        if self.callers.contains(&def.name.as_str()) || self.callers.len() >= MOST_CALL_DEPTH {
            return Err(self.error(format!("`{}` recurs, or is called too deep", def.name), "use a loop"));
        }
        let outer = std::mem::replace(&mut self.frame, frame);
        self.callers.push(def.name.as_str());
        let checked = check(self);
        self.callers.pop();
        self.frame = outer;
        checked
    }

    fn inline(&mut self, def: &'a StmtFunctionDef, arguments: &[Argument<'_>]) -> Checked<Value> {
        let (arrays, turns) = (self.b.body.arrays.len(), self.turns);
        let (mut steps, mut seen) = self.pass(def, arguments, vec![])?;
        let numbers = match &seen[..] {
            [_] if matches!(def.body.last(), Some(Stmt::Return(_)))
                && matches!(steps.last(), Some(Step::Leave(_))) =>
            {
                steps.pop();
                steps.into_iter().for_each(|step| self.b.push(step));
                seen.remove(0)
            }
            _ => {
                let count = seen.first().map_or(0, Vec::len);
                if seen.iter().any(|numbers| numbers.len() != count) {
                    let message = format!("`{}` does not always return as many values", def.name);
                    return Err(self.error(message, "end every path with a `return` like the others"));
                }
                let column = |at: usize| seen.iter().map(|numbers| numbers[at]).collect::<Vec<_>>();
                let types =
                    (0..count).map(|at| self.common_type(&column(at))).collect::<Checked<Vec<_>>>()?;
                let into: Vec<Variable> = types.into_iter().map(|ty| self.variable(ty)).collect();
                self.b.body.arrays.truncate(arrays);
                self.turns = turns;
                let label = Label(self.b.body.labels);
                let (steps, _) = self.pass(def, arguments, into.clone())?;
                self.scope(label, steps);
                into.iter().map(|variable| self.get(variable)).collect()
            }
        };
        let numbers = self.declared_results(def, numbers)?;
        Ok(match &numbers[..] {
            [] => Value::Nothing,
            [number] => Value::Number(*number),
            _ => Value::Tuple(numbers.into_iter().map(Value::Number).collect()),
        })
    }

    /// Converts what a function returns to the types after its `->`, if it has one.
    fn declared_results(&mut self, def: &'a StmtFunctionDef, numbers: Vec<Number>) -> Checked<Vec<Number>> {
        let Some(annotation) = def.returns.as_deref() else { return Ok(numbers) };
        let types = match annotation {
            Expr::NoneLiteral(_) => &[],
            Expr::Subscript(tuple) if builtin_name(&tuple.value) == Some("tuple") => items(&tuple.slice),
            _ => items(annotation),
        };
        if types.len() != numbers.len() {
            let message =
                format!("`{}` returns {} values, but declares {}", def.name, numbers.len(), types.len());
            let help = "write `-> None`, `-> f32` or `-> tuple[f32, i32]`, or leave it out";
            return self.at(annotation, |this| Err(this.error(message, help)));
        }
        let converted = numbers.into_iter().zip(types).map(|(number, ty)| {
            let ty = self.within(def, Frame::default(), |this| this.annotation(ty))?;
            self.coerce(number, ty)
        });
        converted.collect()
    }

    /// Checks a function's body once, and returns its steps and what each `return` gave. They leave the next label.
    fn pass(
        &mut self,
        def: &'a StmtFunctionDef,
        arguments: &[Argument<'_>],
        into: Vec<Variable>,
    ) -> Checked<(Vec<Step>, Vec<Vec<Number>>)> {
        self.allowance.spend(TIME_PER_SOURCE_BYTE * def.range.len().into());
        let mut frame = Frame::for_body(&def.body, arguments.iter().map(|argument| argument.0));
        frame.returns = Returns { label: Some(self.b.label()), into, seen: vec![] };
        self.within(def, frame, |this| {
            this.block(|this| {
                arguments
                    .iter()
                    .try_for_each(|(name, value, declared)| this.bind(name, value.clone(), *declared))?;
                if this.statements(&def.body)? == Flow::GoesOn {
                    this.frame.returns.seen.push(vec![]);
                }
                Ok(std::mem::take(&mut this.frame.returns.seen))
            })
        })
    }

    /// Checks the body of the stage itself, whose parameters are already bound.
    pub(super) fn stage_body(&mut self, def: &'a StmtFunctionDef) -> Checked<()> {
        let label = self.b.label();
        self.frame.returns.label = Some(label);
        self.callers.push(def.name.as_str());
        let (steps, _) = self.block(|this| this.statements(&def.body))?;
        self.scope(label, steps);
        match self.frame.returns.seen.iter().all(Vec::is_empty) {
            true => self.declared_results(def, vec![]).map(drop),
            false => Err(self.error("a stage returns nothing", "assign to its write, as in `y[0] = ...`")),
        }
    }

    pub(super) fn leave_function(&mut self, result: Option<&Expr>) -> Checked<Flow> {
        let numbers = match result.map(|result| self.value(result)).transpose()? {
            None | Some(Value::Nothing) => vec![],
            Some(Value::Tuple(items)) => {
                items.iter().map(|item| self.number(item.clone())).collect::<Checked<_>>()?
            }
            Some(value) => vec![self.number(value)?],
        };
        for (variable, &number) in self.frame.returns.into.clone().iter().zip(&numbers) {
            self.set(variable, number)?;
        }
        self.frame.returns.seen.push(numbers);
        self.b.push(Step::Leave(self.frame.returns.label.expect("`return` is refused outside functions")));
        Ok(Flow::Left)
    }
}

//! What names stand for, and how that changes along the paths of a function.

use std::collections::BTreeMap;
use std::rc::Rc;

use retune_graph::suggest;
use ruff_python_ast::visitor::{Visitor, walk_expr};
use ruff_python_ast::{Expr, Stmt};

use super::arrays::View;
use super::calls::Returns;
use super::numbers::Number;
use super::{Checked, Checker, builtins};
use crate::ir::{Label, Step, Type, Var};

/// It is cloned wherever a name is used, so all that can be large is shared.
#[derive(Clone, Debug, PartialEq)]
pub enum Value {
    Number(Number),
    Array(View),
    Tuple(Rc<[Value]>),
    Type(Type),
    Text(Rc<str>),
    Nothing,
}

impl Value {
    /// Itself and all the values within it, as often as each appears.
    pub fn size(&self) -> usize {
        1 + if let Value::Tuple(items) = self { items.iter().map(Value::size).sum() } else { 0 }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Binding {
    /// The same on every path to here.
    Known(Value),
    /// Whatever its variable holds.
    Stored,
    /// A state or table with one element for each lane, which is used without an index.
    Cell(View),
}

pub type Bindings = BTreeMap<String, Binding>;

/// Holds a number of one type.
#[derive(Clone, Debug)]
pub struct Variable {
    pub ty: Type,
    parts: Vec<Var>,
}

/// One call of a function.
#[derive(Default)]
pub struct Frame {
    /// The names that are sure to have a value here.
    pub bindings: Bindings,
    pub variables: BTreeMap<String, Variable>,
    holds_number: BTreeMap<String, bool>,
    /// How many places in the function assign to each name.
    assignments: BTreeMap<String, usize>,
    /// For each open loop, the scopes that `break` and `continue` leave.
    pub loops: Vec<(Label, Label)>,
    pub returns: Returns,
}

impl Frame {
    pub fn for_body<'p>(body: &[Stmt], parameters: impl IntoIterator<Item = &'p str>) -> Frame {
        let mut assignments = assignments(body);
        parameters.into_iter().for_each(|name| *assignments.entry(name.into()).or_default() += 1);
        Frame { assignments, ..Frame::default() }
    }

    /// The items of all its bindings, which are copied and compared at each branch and loop.
    pub fn size(&self) -> usize {
        self.bindings.values().map(|it| if let Binding::Known(value) = it { value.size() } else { 1 }).sum()
    }

    /// A loop's body may have run before, so what it assigns to is no longer known.
    pub fn enter_loop(&mut self, statement: &Stmt) {
        for name in assignments(std::slice::from_ref(statement)).keys() {
            if let Some(binding @ Binding::Known(Value::Number(_))) = self.bindings.get_mut(name) {
                *binding = Binding::Stored;
            }
        }
    }

    /// Carries on after a choice, from the ends of those branches that reach here.
    pub fn join(&mut self, before: &Bindings, ends: &[Bindings]) {
        let Some(first) = ends.first() else { return };
        let joined =
            first.keys().filter(|name| ends.iter().all(|end| end.contains_key(*name))).filter_map(|name| {
                let unchanged = before.get(name).filter(|&old| ends.iter().all(|end| end[name] == *old));
                let stored = self.variables.contains_key(name).then_some(Binding::Stored);
                Some((name.clone(), unchanged.cloned().or(stored)?))
            });
        self.bindings = joined.collect();
    }
}

fn assignments(body: &[Stmt]) -> BTreeMap<String, usize> {
    struct Counter(BTreeMap<String, usize>);
    impl Visitor<'_> for Counter {
        fn visit_expr(&mut self, expression: &Expr) {
            match expression {
                Expr::Name(name) if name.ctx.is_store() => {
                    *self.0.entry(name.id.to_string()).or_default() += 1
                }
                _ => walk_expr(self, expression),
            }
        }
    }
    let mut counter = Counter(BTreeMap::new());
    body.iter().filter(|statement| !statement.is_function_def_stmt()).for_each(|s| counter.visit_stmt(s));
    counter.0
}

impl Checker<'_> {
    pub(super) fn variable(&mut self, ty: Type) -> Variable {
        Variable { ty, parts: (0..ty.parts()).map(|_| self.b.var(ty.scalar)).collect() }
    }

    pub(super) fn get(&mut self, variable: &Variable) -> Number {
        Number::of(variable.parts.iter().map(|&var| self.b.get(var)))
    }

    /// Returns the number as it was stored.
    pub(super) fn set(&mut self, variable: &Variable, number: Number) -> Checked<Number> {
        let number = self.coerce(number, variable.ty)?;
        variable.parts.iter().zip(number.parts()).for_each(|(&var, reg)| self.b.push(Step::Set(var, reg)));
        Ok(number)
    }

    /// Whether the program has given `name` a meaning, which hides any built-in.
    pub(super) fn is_defined(&self, name: &str) -> bool {
        self.frame.assignments.contains_key(name)
            || self.frame.bindings.contains_key(name)
            || self.globals.contains_key(name)
    }

    pub(super) fn look_up(&mut self, name: &str) -> Checked<Value> {
        let is_local = !self.callers.is_empty() && self.frame.assignments.contains_key(name);
        match self.frame.bindings.get(name).cloned() {
            Some(Binding::Known(value)) => Ok(value),
            Some(Binding::Stored) => Ok(Value::Number(self.get(&self.frame.variables[name].clone()))),
            Some(Binding::Cell(view)) => Ok(Value::Number(self.load(&view))),
            None if is_local => {
                let help = "give it one before the `if` or loop that assigns to it";
                Err(self.error(format!("`{name}` may have no value here"), help))
            }
            None => self
                .globals
                .get(name)
                .cloned()
                .or_else(|| self.builtin_value(name))
                .ok_or_else(|| self.unknown(name)),
        }
    }

    pub(super) fn unknown(&self, name: &str) -> retune_graph::Diagnostic {
        let own = self.frame.bindings.keys().chain(self.globals.keys()).map(String::as_str);
        let known =
            own.chain(self.functions.keys().copied()).chain(builtins::names().map(|name| name as &str));
        self.error(format!("a stage knows no `{name}` here"), suggest(name, known))
    }

    /// The first value that a name is given fixes its type, unless `declared` does.
    pub(super) fn bind(&mut self, name: &str, value: Value, declared: Option<Type>) -> Checked<()> {
        if let Some(Binding::Cell(view)) = self.frame.bindings.get(name).cloned() {
            self.expect_element_type(&view, declared)?;
            let number = self.number(value)?;
            return self.store(&view, number);
        }
        let is_number = matches!(value, Value::Number(_));
        let was_number = *self.frame.holds_number.entry(name.into()).or_insert(is_number);
        if is_number != was_number || (!is_number && self.frame.bindings.contains_key(name)) {
            let help = format!("to change an element write `{name}[0] = ...`; otherwise use a new name");
            return Err(
                self.error(format!("`{name}` can be assigned again only if both values are numbers"), help)
            );
        }
        let is_only = self.frame.assignments.get(name).is_none_or(|&count| count == 1);
        let value = match value {
            Value::Number(number) => {
                if !self.frame.variables.contains_key(name) {
                    let variable = self.variable(declared.unwrap_or(self.type_of(number)));
                    self.frame.variables.insert(name.into(), variable);
                }
                let variable = self.frame.variables[name].clone();
                if declared.is_some_and(|ty| ty != variable.ty) {
                    return Err(self.error(format!("`{name}` is already {}", variable.ty), "use a new name"));
                }
                let stored = self.set(&variable, number)?;
                Value::Number(Number {
                    is_literal: number.is_literal && is_only && declared.is_none(),
                    ..stored
                })
            }
            _ if declared.is_some() => return self.number(value).map(drop),
            value => value,
        };
        self.frame.bindings.insert(name.into(), Binding::Known(value));
        Ok(())
    }
}

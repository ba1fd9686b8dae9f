//! The top level of a file: imports, constants and functions.

use retune_graph::{Diagnostic, Site, suggest};
use ruff_python_ast::{Expr, ModModule, Stmt, StmtFunctionDef};

use super::builtins::builtin_name;
use super::names::{Binding, Frame, Value};
use super::{Checked, Checker, TIME_PER_ITEM};
use crate::ir::Home;

/// Imports are there for editors and for Python itself. A stage has every built-in without them.
const MODULES: [&str; 4] = ["retune", "math", "numpy", "__future__"];

impl<'a> Checker<'a> {
    pub(super) fn module(&mut self, module: &'a ModModule) -> Checked<()> {
        self.frame = Frame::for_body(&module.body, []);
        for statement in &module.body {
            self.at(statement, |this| this.top_level(statement))?;
        }
        Ok(())
    }

    fn top_level(&mut self, statement: &'a Stmt) -> Checked<()> {
        match statement {
            Stmt::FunctionDef(def) => {
                if def.decorator_list.len() > usize::from(stage_decorator(def).is_some()) {
                    return Err(self.error("the only decorator is `@stage`", "remove the others"));
                }
                let name = def.name.as_str();
                match self.functions.insert(name, def).is_some() || self.globals.contains_key(name) {
                    true => Err(self.defined_twice(name)),
                    false => Ok(()),
                }
            }
            Stmt::Import(import) => import.names.iter().try_for_each(|alias| self.import(&alias.name)),
            Stmt::ImportFrom(import) if import.names.iter().any(|alias| alias.asname.is_some()) => {
                Err(self.error("a stage cannot rename what it imports", "remove the `as`"))
            }
            Stmt::ImportFrom(import) => self.import(import.module.as_ref().map_or(".", |name| name.as_str())),
            _ => self.statement(statement).and_then(|_| self.publish_constants()),
        }
    }

    fn defined_twice(&self, name: &str) -> Diagnostic {
        self.error(format!("`{name}` is defined twice"), "rename one")
    }

    fn import(&self, module: &str) -> Checked<()> {
        match module.split('.').next().is_some_and(|package| MODULES.contains(&package)) {
            true => Ok(()),
            false => {
                Err(self
                    .error(format!("a stage cannot import `{module}`"), "copy what it needs into this file"))
            }
        }
    }

    fn publish_constants(&mut self) -> Checked<()> {
        for (name, binding) in std::mem::take(&mut self.frame.bindings) {
            match binding {
                _ if self.functions.contains_key(name.as_str()) => return Err(self.defined_twice(&name)),
                Binding::Known(value) if self.is_constant(&value) && !self.globals.contains_key(&name) => {
                    self.globals.insert(name, value);
                }
                _ => {
                    let help = "outside a function, give a name one number or list; what changes belongs in a `State`";
                    return Err(self.error(format!("`{name}` is not a constant"), help));
                }
            }
        }
        Ok(())
    }

    fn is_constant(&self, value: &Value) -> bool {
        self.allowance.spend(TIME_PER_ITEM);
        match value {
            Value::Number(number) => number.parts().all(|reg| self.b.body[reg].constant.is_some()),
            Value::Array(view) => {
                view.index.is_empty() && matches!(self.b.body[view.array].home, Home::Constant(_))
            }
            Value::Tuple(items) => items.iter().all(|item| self.is_constant(item)),
            Value::Type(_) | Value::Text(_) | Value::Nothing => true,
        }
    }

    /// The function that a program means.
    pub(super) fn entry(&self, site: &Site<'_>, named: Option<&str>) -> Checked<&'a StmtFunctionDef> {
        let stages = || self.functions.values().copied().filter(|def| stage_decorator(def).is_some());
        let wanted = named.unwrap_or(site.name);
        let only = stages().next().filter(|_| named.is_none() && stages().count() == 1);
        stages().find(|def| def.name.as_str() == wanted).or(only).ok_or_else(|| {
            let help = match stages().next() {
                None => "put `@stage` above the function".into(),
                Some(_) => {
                    let choices = suggest(wanted, stages().map(|def| def.name.as_str()));
                    format!("write `kind = \"{}:FUNCTION\"`; {choices}", self.file)
                }
            };
            site.error(format!("`{}` has no stage `{wanted}`", self.file), help)
        })
    }
}

/// `stage` or `stage(...)`, if the function has it.
pub fn stage_decorator(def: &StmtFunctionDef) -> Option<&Expr> {
    def.decorator_list.iter().map(|decorator| &decorator.expression).find(|expression| {
        let function = expression.as_call_expr().map_or(*expression, |call| &call.func);
        builtin_name(function) == Some("stage")
    })
}

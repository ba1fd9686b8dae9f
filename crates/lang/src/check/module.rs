//! The top level of a file: imports, constants and functions.

use retune_graph::{Diagnostic, Site, suggest};
use ruff_python_ast::{Expr, ModModule, Stmt, StmtFunctionDef};

use super::builtins::builtin_name;
use super::names::{Binding, Frame, Value};
use super::{Checked, Checker, TIME_PER_ITEM};
use crate::ir::Home;

/// Imports are there for editors and for Python itself. A stage has every built-in without them.
const MODULES: [&str; 4] = ["retune", "math", "numpy", "__future__"];

pub(super) fn declare_all<'a>(checker: &mut Checker<'a>, module: &'a ModModule) -> Checked<()> {
    checker.frame = Frame::for_body(&module.body, []);
    for statement in &module.body {
        checker.at(statement, |checker| top_level(checker, statement))?;
    }
    Ok(())
}

fn top_level<'a>(checker: &mut Checker<'a>, statement: &'a Stmt) -> Checked<()> {
    match statement {
        Stmt::FunctionDef(def) => {
            if def.decorator_list.len() > usize::from(stage_decorator(def).is_some()) {
                return Err(checker.error("the only decorator is `@stage`", "remove the others"));
            }
            let name = def.name.as_str();
            match checker.functions.insert(name, def).is_some() || checker.globals.contains_key(name) {
                true => Err(defined_twice(checker, name)),
                false => Ok(()),
            }
        }
        Stmt::Import(import) => import.names.iter().try_for_each(|alias| check_import(checker, &alias.name)),
        Stmt::ImportFrom(import) if import.names.iter().any(|alias| alias.asname.is_some()) => {
            Err(checker.error("a stage cannot rename what it imports", "remove the `as`"))
        }
        Stmt::ImportFrom(import) => {
            check_import(checker, import.module.as_ref().map_or(".", |name| name.as_str()))
        }
        _ => checker.statement(statement).and_then(|_| publish_constants(checker)),
    }
}

fn defined_twice(checker: &Checker<'_>, name: &str) -> Diagnostic {
    checker.error(format!("`{name}` is defined twice"), "rename one")
}

fn check_import(checker: &Checker<'_>, module: &str) -> Checked<()> {
    match module.split('.').next().is_some_and(|package| MODULES.contains(&package)) {
        true => Ok(()),
        false => {
            Err(checker
                .error(format!("a stage cannot import `{module}`"), "copy what it needs into this file"))
        }
    }
}

fn publish_constants(checker: &mut Checker<'_>) -> Checked<()> {
    for (name, binding) in std::mem::take(&mut checker.frame.bindings) {
        match binding {
            _ if checker.functions.contains_key(name.as_str()) => return Err(defined_twice(checker, &name)),
            Binding::Known(value) if is_constant(checker, &value) && !checker.globals.contains_key(&name) => {
                checker.globals.insert(name, value);
            }
            _ => {
                let help =
                    "outside a function, give a name one number or list; what changes belongs in a `State`";
                return Err(checker.error(format!("`{name}` is not a constant"), help));
            }
        }
    }
    Ok(())
}

fn is_constant(checker: &Checker<'_>, value: &Value) -> bool {
    checker.allowance.spend(TIME_PER_ITEM);
    match value {
        Value::Number(number) => number.parts().all(|reg| checker.b.body[reg].constant.is_some()),
        Value::Array(view) => {
            view.index.is_empty() && matches!(checker.b.body[view.array].home, Home::Constant(_))
        }
        Value::Tuple(items) => items.iter().all(|item| is_constant(checker, item)),
        Value::Type(_) | Value::Text(_) | Value::Nothing => true,
    }
}

/// The function that a program means.
pub(super) fn entry<'a>(
    checker: &Checker<'a>,
    site: &Site<'_>,
    named: Option<&str>,
) -> Checked<&'a StmtFunctionDef> {
    let stages = || checker.functions.values().copied().filter(|def| stage_decorator(def).is_some());
    let wanted = named.unwrap_or(site.name);
    let only = stages().next().filter(|_| named.is_none() && stages().count() == 1);
    stages().find(|def| def.name.as_str() == wanted).or(only).ok_or_else(|| {
        let help = match stages().next() {
            None => "put `@stage` above the function".into(),
            Some(_) => {
                let choices = suggest(wanted, stages().map(|def| def.name.as_str()));
                format!("write `kind = \"{}:FUNCTION\"`; {choices}", checker.file)
            }
        };
        site.error(format!("`{}` has no stage `{wanted}`", checker.file), help)
    })
}

/// `stage` or `stage(...)`, if the function has it.
pub fn stage_decorator(def: &StmtFunctionDef) -> Option<&Expr> {
    def.decorator_list.iter().map(|decorator| &decorator.expression).find(|expression| {
        let function = expression.as_call_expr().map_or(*expression, |call| &call.func);
        builtin_name(function) == Some("stage")
    })
}

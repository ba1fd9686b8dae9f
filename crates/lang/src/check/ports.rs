//! The annotations `Read(...)`, `Write(...)`, `State(...)` and `Table(...)`, and the shapes that they stand for.

use retune_graph::{Axis, Elem, Shape, Site};
use ruff_python_ast::{Expr, ExprCall, ParameterWithDefault};

use super::builtins::builtin_name;
use super::expressions::items;
use super::names::{Binding, Value};
use super::{Checked, Checker, TIME_PER_SOURCE_BYTE, subset};
use crate::ir::{Scalar, Type};

const MOST_ELEMENTS: usize = 1 << 30;
/// As in a program file. Each stream after the stage has its own copy of an axis's name.
const MAX_NAME_BYTES: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Read,
    Table,
    Write,
    State,
}

pub struct Port<'a> {
    pub name: &'a str,
    pub role: Role,
    pub call: &'a ExprCall,
    /// What follows `=`. Only a state or a table may have it.
    pub initial: Option<&'a Expr>,
}

impl<'a> Port<'a> {
    pub fn new(parameter: &'a ParameterWithDefault) -> Option<Port<'a>> {
        let call = parameter.annotation()?.as_call_expr()?;
        let roles =
            [("Read", Role::Read), ("Table", Role::Table), ("Write", Role::Write), ("State", Role::State)];
        let (_, role) = roles.into_iter().find(|row| Some(row.0) == builtin_name(&call.func))?;
        Some(Port { name: parameter.name().as_str(), role, call, initial: parameter.default() })
    }
}

/// The axes that a stage's ports have named so far.
#[derive(Default)]
pub struct Axes {
    pub named: Vec<Axis>,
    /// What `...` stands for: the axes of the first read that has it, apart from those that it names.
    pub others: Option<Vec<Axis>>,
}

/// One entry among a port's axes.
enum Entry {
    Others,
    /// With its length, if that is written after `=`.
    Named(String, Option<String>),
}

/// A port's element type and shape. `read` is its number among the reads, if it is one.
pub(super) fn shape(
    checker: &mut Checker<'_>,
    site: &Site<'_>,
    port: &Port<'_>,
    read: Option<usize>,
    axes: &mut Axes,
) -> Checked<(Type, Shape)> {
    let (ty, entries) = entries(checker, port)?;
    let is_long = |entry: &Entry| matches!(entry, Entry::Named(name, _) if name.len() > MAX_NAME_BYTES);
    if port.name.len() > MAX_NAME_BYTES || entries.iter().any(is_long) {
        let help = format!("give ports and axes names of up to {MAX_NAME_BYTES} letters");
        return Err(checker.error("this name is too long", help));
    }
    let elem = ty.elem().or((port.role == Role::State && ty.scalar == Scalar::Bool).then_some(Elem::U8));
    let elem = elem.ok_or_else(|| checker.error(format!("tokens cannot be {ty}"), "use `u8`"))?;
    let given = read.map(|read| &site.reads[read].shape);
    if let Some(given) = given.filter(|_| axes.others.is_none()) {
        let start = entries.iter().position(|entry| matches!(entry, Entry::Others));
        let others = start.and_then(|start| {
            given.axes.get(start..(start + given.axes.len() + 1).checked_sub(entries.len())?)
        });
        axes.others = others.map(<[Axis]>::to_vec);
        let differs = |other: &&Axis| axes.named.iter().any(|it| it.name == other.name && it != *other);
        if let Some(Axis { name, .. }) = axes.others.iter().flatten().find(differs) {
            let help = "an earlier read names it with another; rename one of them with a `reshape` stage";
            return Err(checker.error(format!("the axis `{name}` has two lengths"), help));
        }
    }
    let mut shape = Shape { elem, axes: vec![] };
    for entry in entries {
        let Entry::Named(name, written) = entry else {
            let unbound =
                || checker.error("`...` stands for no axes here", "use it in a `Read` too, or name the axes");
            shape.axes.extend(axes.others.clone().ok_or_else(unbound)?);
            continue;
        };
        let known = axes
            .named
            .iter()
            .chain(axes.others.iter().flatten())
            .find(|axis| axis.name == name)
            .map(|axis| axis.len);
        let found = match given {
            Some(given) => Some(given.axis(&name).map_or(1, |at| given.axes[at].len)),
            None if port.role == Role::Table && shape.axes.is_empty() => site.listed_len(port.name),
            None => None,
        };
        let len = match written {
            Some(text) => Some(quoted(checker, &text, axes)?),
            None => known.or(found),
        };
        let help = format!(
            "give one, as in \"{name}=8\" or \"{name}=2*n\", where `n` is an argument or another axis"
        );
        let len = len.ok_or_else(|| checker.error(format!("the axis `{name}` has no length"), help))?;
        if known.is_some_and(|known| known != len) {
            return Err(
                checker.error(format!("the axis `{name}` has two lengths"), "give this one another name")
            );
        }
        axes.named.push(Axis { name: name.clone(), len });
        shape.axes.push(Axis { name, len });
    }
    if let Some(read) = read.filter(|_| given != Some(&shape)) {
        let help = format!(
            "change its annotation in `{}`, or put a `cast` or `transpose` stage before it",
            checker.file
        );
        let axes: Vec<&str> = shape.axes.iter().map(|axis| axis.name.as_str()).collect();
        return Err(site.read_error(
            read,
            format!("`{}` reads {ty}[{}] as `{}`", site.name, axes.join(", "), port.name),
            help,
        ));
    }
    let repeats = shape.axes.iter().enumerate().any(|(at, axis)| shape.axis(&axis.name) != Some(at));
    let elements = shape.axes.iter().fold(1, |product: usize, axis| product.saturating_mul(axis.len));
    match (repeats, elements > MOST_ELEMENTS) {
        (true, _) => {
            Err(checker.error("an axis appears twice", "give the second a new name, as in \"other=antenna\""))
        }
        (_, true) => Err(checker.error("this is too large", "keep it under 2**30 elements")),
        _ => Ok((ty, shape)),
    }
}

fn entries(checker: &mut Checker<'_>, port: &Port<'_>) -> Checked<(Type, Vec<Entry>)> {
    let malformed =
        checker.error("expected one token type", "write one such as `f32`, `f32[...]` or `f32[\"channel\"]`");
    let [token] = &*port.call.arguments.args else { return Err(malformed) };
    let Expr::Subscript(subscript) = token else { return Ok((checker.annotation(token)?, vec![])) };
    let entries = items(&subscript.slice).iter().map(|item| {
        if item.is_ellipsis_literal_expr() {
            return Some(Entry::Others);
        }
        let text = item.as_string_literal_expr()?.value.to_str();
        let (name, len) =
            text.split_once('=').map_or((text, None), |(name, len)| (name.trim(), Some(len.into())));
        let is_word = !name.is_empty() && name.chars().all(|c| c.is_ascii_alphanumeric() || c == '_');
        is_word.then(|| Entry::Named(name.into(), len))
    });
    let entries = entries.collect::<Option<_>>().ok_or(malformed)?;
    Ok((checker.annotation(&subscript.value)?, entries))
}

/// The named arguments of a port's annotation, in the order of `names`.
pub(super) fn rates<const N: usize>(
    checker: &mut Checker<'_>,
    port: &Port<'_>,
    names: [&str; N],
    axes: &Axes,
) -> Checked<[Option<usize>; N]> {
    let mut rates = [None; N];
    for keyword in &port.call.arguments.keywords {
        checker.at(keyword, |checker| {
            let name = keyword.arg.as_ref().map_or("", |name| name.as_str());
            let unknown =
                || checker.error(format!("this port has no `{name}`"), retune_graph::suggest(name, names));
            let at = names.iter().position(|known| *known == name).ok_or_else(unknown)?;
            rates[at] = Some(match checker.value(&keyword.value)? {
                Value::Text(text) => quoted(checker, &text, axes)?,
                value => checker.count(value)?,
            });
            Ok(())
        })?;
    }
    Ok(rates)
}

/// A count in quotes. Python would not know the stage's arguments and axes where it is written.
fn quoted(checker: &mut Checker<'_>, text: &str, axes: &Axes) -> Checked<usize> {
    checker.allowance.spend(TIME_PER_SOURCE_BYTE * text.len() as u32);
    let bindings = checker.frame.bindings.clone();
    for axis in &axes.named {
        let len = Binding::Known(Value::Number(checker.whole(axis.len as i128)?));
        checker.frame.bindings.entry(axis.name.clone()).or_insert(len);
    }
    let count = subset::parse_quoted(text)
        .and_then(|parsed| checker.value(&parsed))
        .and_then(|value| checker.count(value));
    checker.frame.bindings = bindings;
    count.map_err(|error| {
        checker
            .error(format!("in \"{text}\": {error}"), "use the stage's arguments and the names of its axes")
    })
}

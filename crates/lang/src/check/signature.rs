//! A stage's decorator and parameters, from which come its rates, state, tables and independent axes.

use std::sync::Arc;

use retune_graph::{Axis, Definition, Elem, Shape, Site, suggest};
use ruff_python_ast::{Expr, ParameterWithDefault, StmtFunctionDef};
use ruff_text_size::Ranged;

use super::ahead::table_default;
use super::arrays::View;
use super::initial::initialize;
use super::module::stage_decorator;
use super::names::{Binding, Frame, Value};
use super::numbers::Number;
use super::ports::{Axes, Port, Role, rates, shape};
use super::{COMPILING_TIME_PER_STEP, Checked, Checker};
use crate::compiling::stage_bytes;
use crate::copy::compiled_steps;
use crate::ir::{Array, Home, Scalar, Type};
use crate::written::Written;

/// No token has as many.
const MAX_INDEPENDENT_AXES: usize = 64;

struct Declared<'a> {
    port: Port<'a>,
    ty: Type,
    shape: Shape,
    /// The tokens that a firing takes or gives.
    step: usize,
    /// The tokens that it sees.
    window: usize,
    /// Of a table.
    default: Option<Arc<[u8]>>,
}

pub(super) fn stage<'a>(
    mut checker: Checker<'a>,
    site: &Site<'_>,
    def: &'a StmtFunctionDef,
) -> Checked<Definition> {
    let parameters = || def.parameters.iter_non_variadic_params();
    checker.frame = Frame::for_body(&def.body, parameters().map(|parameter| parameter.name().as_str()));
    checker.here = def.name.range();
    let mut independent = options(&mut checker, stage_decorator(def).expect("only stages are chosen"))?;
    let mut ports = vec![];
    for parameter in parameters() {
        match Port::new(parameter) {
            Some(port) => ports.push(port),
            None => checker.at(parameter, |checker| argument(checker, site, parameter))?,
        }
    }
    let mut axes = Axes::default();
    let declared = declare(&mut checker, site, ports, &mut axes)?;
    independent.extend(axes.others.iter().flatten().map(|axis| axis.name.clone()));
    let lanes = lanes(&mut checker, &declared, &independent)?;

    let state = bind_ports(&mut checker, &declared, &lanes)?;
    checker.fill_fuel();
    checker.stage_body(def)?;
    checker.allowance.keep(checker.b.body.bytes());
    let compiling_bytes = stage_bytes(&checker.b.body);
    checker.allowance.compile(COMPILING_TIME_PER_STEP * compiled_steps(&checker.b.body), compiling_bytes);

    let independent: Vec<String> = lanes.iter().map(|axis| axis.name.clone()).collect();
    let count = lanes.iter().map(|axis| axis.len).product();
    let written = Written { body: Arc::new(checker.b.body), independent, lanes: count, compiling_bytes };
    // A plan slices every read by name, even one that only drives the stage and has lengths of its own.
    let is_alike = |lane: &&Axis| {
        site.reads.iter().flat_map(|read| &read.shape.axes).all(|it| it.name != lane.name || it == *lane)
    };
    let splittable = lanes.iter().filter(is_alike).map(|axis| &axis.name);
    let definition = Definition { state, ..Definition::new(written).independent(splittable) };
    // A stage with no read fires once for each token of the stream that it is given, and does not see them.
    let is_source = declared.iter().all(|it| it.port.role != Role::Read);
    let definition = if is_source { definition.read(1, 1) } else { definition };
    Ok(declared.into_iter().fold(
        definition,
        |definition, Declared { port, shape, step, window, default, .. }| match port.role {
            Role::Read => definition.read(step as u64, window as u64),
            Role::Write => definition.write(step as u64, shape).named(port.name),
            Role::Table => match default {
                Some(bytes) => definition.table(port.name, shape).default_contents(move || bytes.to_vec()),
                None => definition.table(port.name, shape),
            },
            Role::State => definition,
        },
    ))
}

/// Sets the budget, and returns the axes that the decorator says are independent.
fn options(checker: &mut Checker<'_>, decorator: &Expr) -> Checked<Vec<String>> {
    let mut independent = vec![];
    let Expr::Call(call) = decorator else { return Ok(independent) };
    let malformed =
        checker.error("expected the names of axes", "write `@stage(independent=(\"beam\", \"channel\"))`");
    if !call.arguments.args.is_empty() {
        return Err(malformed);
    }
    for keyword in &call.arguments.keywords {
        match keyword.arg.as_ref().map_or("", |name| name.as_str()) {
            "budget" => {
                checker.budget = checker
                    .at(keyword, |checker| checker.value(&keyword.value).and_then(|v| checker.count(v)))?
                    as u64
            }
            "independent" => {
                let names = match &keyword.value {
                    Expr::List(list) => {
                        list.iter().map(|name| checker.value(name)).collect::<Checked<_>>()?
                    }
                    other => match checker.value(other)? {
                        Value::Tuple(names) => names.to_vec(),
                        name => vec![name],
                    },
                };
                if names.len() > MAX_INDEPENDENT_AXES {
                    return Err(malformed);
                }
                for name in names {
                    let Value::Text(name) = name else { return Err(malformed) };
                    independent.push(name.to_string());
                }
            }
            other => {
                return Err(checker
                    .error(format!("`@stage` has no `{other}`"), suggest(other, ["independent", "budget"])));
            }
        }
    }
    Ok(independent)
}

/// A parameter that the program sets, and which is therefore a constant.
fn argument(checker: &mut Checker<'_>, site: &Site<'_>, parameter: &ParameterWithDefault) -> Checked<()> {
    let name = parameter.name().as_str();
    let help = "annotate it with `Read(...)`, `Write(...)`, `State(...)`, `Table(...)`, `int` or `float`";
    let annotation =
        parameter.annotation().ok_or_else(|| checker.error(format!("`{name}` has no type"), help))?;
    let ty = checker.annotation(annotation)?;
    let is_given = site.optional::<f64>(name).map_or(true, |given| given.is_some());
    let number = match parameter.default() {
        Some(default) if !is_given => checker.operand(default)?,
        _ if ty.scalar == Scalar::Bool => {
            Number::real(checker.b.constant(Scalar::Bool, site.get::<bool>(name)?.into()))
        }
        _ if ty.scalar.is_float() => checker.fraction(site.get(name)?),
        _ => checker.whole(site.get::<i64>(name)?.into())?,
    };
    // Python's own types have no width, so such an argument suits whatever it meets, as a literal does.
    let is_literal =
        annotation.as_name_expr().is_some_and(|name| ["int", "float"].contains(&name.id.as_str()));
    let number = Number { is_literal, ..checker.coerce(number, ty)? };
    checker.bind(name, Value::Number(number), None)
}

/// Reads come first and then tables, because the other ports may use the lengths of their axes.
fn declare<'a>(
    checker: &mut Checker<'a>,
    site: &Site<'_>,
    mut ports: Vec<Port<'a>>,
    axes: &mut Axes,
) -> Checked<Vec<Declared<'a>>> {
    ports.sort_by_key(|port| port.role);
    let count = |role| ports.iter().filter(|port| port.role == role).count();
    if count(Role::Write) == 0 {
        return Err(checker.error("a stage needs a write", "give it `y: Write(f32)`"));
    }
    if count(Role::Read).max(1) != site.reads.len() {
        let names: Vec<&str> = ports[..count(Role::Read)].iter().map(|port| port.name).collect();
        let message = format!("`{}` reads {} streams, not {}", site.name, names.len(), site.reads.len());
        return Err(site.error(message, format!("in `from`, list one for each of: {}", names.join(", "))));
    }
    let mut declared = vec![];
    for (at, port) in ports.into_iter().enumerate() {
        let read = (port.role == Role::Read).then_some(at);
        let (ty, shape) = checker.at(port.call, |checker| shape(checker, site, &port, read, axes))?;
        let default = port.initial.filter(|_| port.role == Role::Table);
        let default =
            default.map(|it| checker.at(it, |checker| table_default(checker, ty, &shape, it))).transpose()?;
        declared.push(Declared { port, ty, shape, step: 1, window: 1, default });
    }
    for Declared { port, step, window, .. } in &mut declared {
        let [taken, seen] = match port.role {
            Role::Read => rates(checker, port, ["pop", "peek"], axes)?,
            Role::Write => [rates(checker, port, ["push"], axes)?[0], None],
            Role::Table | Role::State => rates(checker, port, [], axes).map(|[]| [None; 2])?,
        };
        (*step, *window) = (taken.unwrap_or(1), seen.or(taken).unwrap_or(1));
        if window < step {
            return checker.at(port.call, |checker| {
                Err(checker.error("`peek` is less than `pop`", "`peek` counts the popped tokens too"))
            });
        }
    }
    Ok(declared)
}

/// The independent axes, in the order of the first write.
fn lanes(checker: &mut Checker<'_>, declared: &[Declared<'_>], independent: &[String]) -> Checked<Vec<Axis>> {
    let results = || declared.iter().filter(|declared| declared.port.role >= Role::Write);
    for Declared { port, shape, .. } in results() {
        if let Some(axis) = independent.iter().find(|axis| shape.axis(axis).is_none()) {
            let message =
                format!("`{axis}` is independent, but `{}` lacks it, so its lanes would mix", port.name);
            let help =
                "give it the axis; or name the axis in the read, leave it out of `independent`, and index it";
            return checker.at(port.call, |checker| Err(checker.error(message, help)));
        }
    }
    let first = &results().next().expect("a write").shape;
    Ok(first.axes.iter().filter(|axis| independent.contains(&axis.name)).cloned().collect())
}

fn port_default(checker: &mut Checker<'_>, port: &Port<'_>, view: View, default: &Expr) -> Checked<()> {
    let help = match port.role {
        Role::State => return initialize(checker, view, default),
        Role::Read => {
            "for tokens before the stream's first, give the read a `delay` and an `initial` in the program"
        }
        Role::Table => return Ok(()),
        Role::Write => "a write starts as zeros at each firing; assign to it in the function",
    };
    Err(checker.error(
        format!("`{}` cannot have a default, as only a `State`, a `Table` or an argument can", port.name),
        help,
    ))
}

/// Gives each port's name its array, and returns the shape that holds all the state.
fn bind_ports(
    checker: &mut Checker<'_>,
    declared: &[Declared<'_>],
    lanes: &[Axis],
) -> Checked<Option<Shape>> {
    let (mut slots, mut slot_bytes) = (0, 0);
    for (at, Declared { port, ty, shape, window, .. }) in declared.iter().enumerate() {
        let number = declared[..at].iter().filter(|earlier| earlier.port.role == port.role).count();
        let time = matches!(port.role, Role::Read | Role::Write).then_some(*window);
        let seen = shape.axes.iter().filter(|axis| !lanes.contains(axis)).map(|axis| axis.len);
        let home = match port.role {
            Role::Read => Home::Read(number),
            Role::Write => Home::Write(number),
            Role::Table => Home::Table(number),
            Role::State => Home::State(slots),
        };
        let held_as = Type::of(shape.elem);
        let array = Array { home, ty: held_as, dims: time.into_iter().chain(seen).collect() };
        if port.role == Role::State {
            (slots, slot_bytes) = (slots + array.elements() * ty.parts(), slot_bytes.max(ty.scalar.bytes()));
        }
        let view = checker.new_array(port.name, array);
        checker.truths.extend((ty.scalar == Scalar::Bool).then_some(view.array));
        if let Some(initial) = port.initial {
            checker.at(initial, |checker| port_default(checker, port, view.clone(), initial))?;
        }
        match checker.dims(&view).is_empty() {
            true => drop(checker.frame.bindings.insert(port.name.into(), Binding::Cell(view))),
            false => checker.at(port.call, |checker| checker.bind(port.name, Value::Array(view), None))?,
        }
    }
    let elem =
        [Elem::U8, Elem::U16, Elem::U32, Elem::U64].into_iter().find(|elem| elem.bytes() == slot_bytes);
    // No axis that a program names has a space in it.
    let slots = Axis { name: "state slot".into(), len: slots };
    Ok(elem.map(|elem| Shape { elem, axes: std::iter::once(slots).chain(lanes.to_vec()).collect() }))
}

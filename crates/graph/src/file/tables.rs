//! Which table a stage uses, and where its first contents come from.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;

use super::convert::element;
use super::{Parameters, Value};
use crate::{Diagnostic, Elem, Generator, Program, Shape, Site, Span, TablePort, nearest};

#[derive(Clone)]
pub enum Contents {
    /// Listed in the program, or the stage's default.
    Generated(Generator),
    File {
        path: String,
        /// A path from `-D` is relative to the working directory, and any other to the program file.
        defined: bool,
        span: Span,
    },
}

/// Listed contents that have been read, by table and layout, since many stages may share one long list.
pub(crate) type Listed = HashMap<(String, Elem, Vec<usize>), Generator>;

/// A stage's argument names a table under `[tables]`, or gives contents for a table of the stage's own.
/// Without the argument, the stage takes the table that is called as the argument is, if there is one.
pub(crate) fn choose(
    site: &Site<'_>,
    port: &TablePort,
    program: &Program,
    known: &mut Listed,
) -> Result<(String, Contents), Diagnostic> {
    let given = site.value(&port.argument);
    let shared =
        given.map_or(Some(port.argument.as_str()), Value::text).and_then(|name| site.tables.entry(name));
    let (name, value) = match shared {
        Some(entry) => (entry.key.clone(), Some(&entry.value)),
        None => (format!("{}.{}", site.name, port.argument), given),
    };
    let span = value.map_or(&site.kind_span, |value| &value.span).clone();
    let value = value.map(|value| site.parameters.resolve(value));
    let setting = program.defines.get(&name).map(String::as_str);
    let contents = match (setting.or(value.and_then(Value::text)), value) {
        (Some("default"), _) | (None, None) => {
            Contents::Generated(port.default.clone().ok_or_else(|| {
                let example = format!("\"{}.npy\"", port.argument);
                match value {
                    None => site.missing(&port.argument, &example),
                    Some(value) => {
                        value.expected(&format!("contents, since `{name}` has no default"), &example)
                    }
                }
            })?)
        }
        (Some(path), _) if setting.is_some() || path.ends_with(".npy") => {
            Contents::File { path: path.into(), defined: setting.is_some(), span }
        }
        (Some(word), Some(value)) if site.parameters.number(value).is_err() => {
            let help = match nearest(word, site.tables.keys().chain(["default"])) {
                Some(near) => format!("did you mean `{near}`?"),
                None => {
                    "name a table under [tables] or a .npy file, list the values, or write \"default\"".into()
                }
            };
            return Err(Diagnostic::new(format!("there is no table `{word}`")).at(span, "").help(help));
        }
        (_, value) => {
            let (value, shape) = (value.expect("matched above"), &port.shape);
            let key = (name.clone(), shape.elem, shape.axes.iter().map(|axis| axis.len).collect());
            Contents::Generated(match known.entry(key) {
                Entry::Occupied(entry) => entry.get().clone(),
                Entry::Vacant(entry) => entry.insert(listed(value, shape, site.parameters)?).clone(),
            })
        }
    };
    Ok((name, contents))
}

/// Nested lists, one level for each axis; or one number for every element.
fn listed(value: &Value, shape: &Shape, parameters: &Parameters) -> Result<Generator, Diagnostic> {
    if value.list().is_none() {
        let (bytes, elements) = (element(value, shape.elem, parameters)?.bytes, shape.elements());
        return Ok(Arc::new(move || bytes.repeat(elements)));
    }
    let mut level = vec![value];
    for axis in &shape.axes {
        if let Some(wrong) = level.iter().find(|value| value.list().is_none_or(|list| list.len() != axis.len))
        {
            let wanted = format!("a list of {} along `{}`, since the table is {shape}", axis.len, axis.name);
            return Err(wrong.expected(&wanted, "").help("nest one list for each axis, or give a .npy file"));
        }
        level = level.iter().flat_map(|value| value.items()).collect();
    }
    let mut bytes = vec![];
    for value in level {
        bytes.extend(element(value, shape.elem, parameters)?.bytes);
    }
    Ok(Arc::new(move || bytes.clone()))
}

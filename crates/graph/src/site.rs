//! One stage as a program wrote it, from which its kind makes a [`crate::Definition`].

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use crate::file::{Allowance, FromValue, Parameters, Section, Value};
use crate::{Diagnostic, Elem, Interval, Signal, Span, nearest, suggest};

pub struct Site<'a> {
    pub name: &'a str,
    pub kind: &'a str,
    pub reads: &'a [Signal],
    /// Shared by all stages of the program. A kind counts here whatever can be far larger than its arguments.
    pub allowance: &'a Allowance,
    pub(crate) kind_span: Span,
    pub(crate) read_spans: Vec<Span>,
    pub(crate) arguments: &'a Section,
    pub(crate) tables: &'a Section,
    pub(crate) parameters: &'a Parameters,
    /// That of the program's first input, if it declares one.
    pub band: Option<crate::DeclaredBand>,
    /// Whether the stage may have [padding](crate::Definition::padding).
    pub may_pad: bool,
    pub(crate) includes: &'a BTreeMap<String, String>,
    /// The arguments that the kind has asked for. Any other is a slip.
    pub(crate) asked: RefCell<BTreeSet<String>>,
}

impl Site<'_> {
    pub fn optional<T: FromValue>(&self, argument: &str) -> Result<Option<T>, Diagnostic> {
        self.value(argument).map(|value| T::from_value(value, self.parameters)).transpose()
    }

    pub fn get<T: FromValue>(&self, argument: &str) -> Result<T, Diagnostic> {
        self.optional(argument)?.ok_or_else(|| self.missing(argument, T::EXAMPLE))
    }

    /// Whether the program gives this argument, whatever its value.
    pub fn has(&self, argument: &str) -> bool {
        self.value(argument).is_some()
    }

    /// An argument that is one of a few words.
    pub fn choice<T: Copy>(&self, argument: &str, choices: &[(&str, T)]) -> Result<Option<T>, Diagnostic> {
        let Some(word) = self.optional::<String>(argument)? else { return Ok(None) };
        let chosen = choices.iter().find(|(name, _)| *name == word).map(|&(_, choice)| Some(choice));
        chosen.ok_or_else(|| {
            let help = suggest(&word, choices.iter().map(|(name, _)| *name));
            self.argument_error(argument, format!("`{argument}` cannot be `{word}`"), help)
        })
    }

    /// The length of a table's first axis, if the program lists its contents.
    pub fn listed_len(&self, argument: &str) -> Option<usize> {
        let listed = match self.value(argument) {
            Some(value) => value.text().and_then(|name| self.tables.get(name)).unwrap_or(value),
            None => self.tables.get(argument)?,
        };
        listed.list().map(<[Value]>::len).filter(|&len| len > 0)
    }

    /// The text of a file of written stages.
    pub fn include(&self, file: &str) -> Result<&str, Diagnostic> {
        let text = self.includes.get(file).map(String::as_str);
        text.ok_or_else(|| self.error(format!("cannot find `{file}`"), "put it beside the program file"))
    }

    pub fn expect_reads<const N: usize>(&self) -> Result<&[Signal; N], Diagnostic> {
        self.reads.try_into().map_err(|_| self.wrong_read_count(N))
    }

    /// Checks a read's element type and the names of its axes, and returns their lengths.
    pub fn expect_token<const N: usize>(
        &self,
        read: usize,
        elem: Elem,
        axes: &[&str; N],
    ) -> Result<[usize; N], Diagnostic> {
        let shape = &self.reads[read].shape;
        let same_axes = shape.axes.iter().map(|axis| axis.name.as_str()).eq(axes.iter().copied());
        if same_axes && shape.elem == elem {
            return Ok(std::array::from_fn(|axis| shape.axes[axis].len));
        }
        let help = match same_axes {
            true => format!("put a `cast` stage with `type = \"{elem}\"` before it"),
            false => {
                "read another stream, or rename and reorder the axes with `reshape` or `transpose`".into()
            }
        };
        Err(self.read_error(read, format!("`{}` reads {elem}[{}]", self.kind, axes.join(", ")), help))
    }

    /// Checks that results within `bounds` cannot overflow `elem`.
    pub fn fit(&self, bounds: Interval, elem: Elem, help: impl Into<String>) -> Result<Interval, Diagnostic> {
        let room = Interval::of(elem);
        if elem.is_float() || room.contains(bounds) {
            return Ok(if elem.is_float() { room } else { bounds });
        }
        let mut error = Diagnostic::new(format!("`{}` could overflow {elem}, which holds {room}", self.name))
            .at(self.kind_span.clone(), format!("this could give {bounds}"));
        for (read, span) in self.reads.iter().zip(&self.read_spans).filter(|(r, _)| !r.shape.elem.is_float())
        {
            error = error.at(span.clone(), format!("this holds {}", read.bounds));
        }
        Err(error.help(help))
    }

    pub fn error(&self, message: impl Into<String>, help: impl Into<String>) -> Diagnostic {
        Diagnostic::new(message).at(self.kind_span.clone(), "").help(help)
    }

    pub fn argument_error(
        &self,
        argument: &str,
        message: impl Into<String>,
        help: impl Into<String>,
    ) -> Diagnostic {
        let Some(value) = self.arguments.get(argument) else { return self.error(message, help) };
        self.parameters.blame(Diagnostic::new(message).at(value.span.clone(), ""), value).help(help)
    }

    pub fn read_error(&self, read: usize, message: impl Into<String>, help: impl Into<String>) -> Diagnostic {
        let label = format!("this is {}", self.reads[read].shape);
        Diagnostic::new(message).at(self.read_spans[read].clone(), label).help(help)
    }

    /// Two reads that should be alike are not.
    pub fn mismatch(&self, first: usize, second: usize, help: impl Into<String>) -> Diagnostic {
        self.read_error(second, format!("the reads of `{}` do not match", self.name), help)
            .at(self.read_spans[first].clone(), format!("this is {}", self.reads[first].shape))
    }

    pub(crate) fn value(&self, argument: &str) -> Option<&Value> {
        self.asked.borrow_mut().insert(argument.into());
        self.arguments.get(argument)
    }

    pub(crate) fn wrong_read_count(&self, wanted: usize) -> Diagnostic {
        let (streams, help) = match wanted {
            1 => ("one stream".into(), "write `from = \"stream\"`"),
            _ => (format!("{wanted} streams"), "list them, as in `from = [\"a\", \"b\"]`"),
        };
        Diagnostic::new(format!("`{}` reads {streams}, not {}", self.kind, self.reads.len()))
            .at(self.read_spans[self.reads.len() - 1].clone(), "")
            .help(help)
    }

    pub(crate) fn missing(&self, argument: &str, example: &str) -> Diagnostic {
        let asked = self.asked.borrow();
        let slip = nearest(argument, self.arguments.keys().filter(|key| !asked.contains(*key)));
        match slip.and_then(|slip| self.arguments.entry(slip)) {
            Some(slip) => Diagnostic::new(format!("`{}` has no argument `{}`", self.kind, slip.key))
                .at(slip.span.clone(), "")
                .help(format!("did you mean `{argument}`?")),
            None => self.error(
                format!("`{}` needs the argument `{argument}`", self.name),
                format!("add a line such as `{argument} = {example}`"),
            ),
        }
    }

    pub(crate) fn reject_unasked(&self) -> Result<(), Diagnostic> {
        let asked = self.asked.borrow();
        let known: Vec<&str> = ["kind", "from"].into_iter().chain(asked.iter().map(String::as_str)).collect();
        self.arguments.allow(&known, &format!("`{}` has no argument", self.kind))
    }
}

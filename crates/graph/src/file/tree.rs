//! TOML as a tree that keeps the order of its keys and the place of everything.

use std::rc::Rc;

use toml::Spanned;
use toml::de::{DeTable, DeValue};
use toml_parser::parser::{Event, EventKind, RecursionGuard, parse_document};

use super::Number;
use crate::{Diagnostic, Span, suggest};

/// Checking a graph takes a bit of memory for each pair of stages.
const MOST_ENTRIES: usize = 16_384;
/// Larger data belongs in `.npy` files, since this text travels to every node.
pub const MOST_TEXT_BYTES: usize = 1 << 20;
/// Sections and lists within each other. A listed table of eight axes needs a dozen.
const MAX_DEPTH: usize = 32;
/// The parser allows 80 parts in a key and 80 inline tables in each other. The two multiply, and its tree is dropped by recursion.
const PARSER_STACK_BYTES: usize = 32 << 20;
const PARSER_MAX_DEPTH: u32 = 80;
/// The parser takes a kilobyte for each, and two bytes of text can make one.
const MAX_SECTIONS: usize = 1 << 17;

#[derive(Clone, Debug)]
pub struct Value {
    pub(crate) span: Span,
    pub(crate) data: Data,
}

#[derive(Clone, Debug)]
pub(crate) enum Data {
    Number(Number),
    Flag(bool),
    Text(Rc<str>),
    List(Rc<[Value]>),
    Section(Section),
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Section(Rc<[Entry]>);

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub key: String,
    /// Of the key.
    pub span: Span,
    pub value: Value,
}

/// Runs `parse` on a stranger's TOML, unless its tree would be too large. The stack is deep enough for any tree,
/// so `parse` must not return the parser's own.
pub fn parse_untrusted_toml<T>(text: &str, parse: impl FnOnce(&str) -> T) -> Result<T, Diagnostic> {
    stacker::grow(PARSER_STACK_BYTES, || {
        if count_sections(text) > MAX_SECTIONS {
            let message =
                format!("this has more than {MAX_SECTIONS} headings, inline tables and dots in keys");
            return Err(Diagnostic::new(message).help("put keys under headings, or use fewer stages"));
        }
        Ok(parse(text))
    })
}

/// The most sections that the parser could make of a text. It counts them without building any.
fn count_sections(text: &str) -> usize {
    use EventKind::{ArrayTableOpen, InlineTableOpen, KeySep, StdTableOpen};
    let mut count = 0;
    let mut tally = |event: Event| {
        count +=
            usize::from(matches!(event.kind(), StdTableOpen | ArrayTableOpen | InlineTableOpen | KeySep));
    };
    let tokens = toml_parser::Source::new(text).lex().into_vec();
    parse_document(&tokens, &mut RecursionGuard::new(&mut tally, PARSER_MAX_DEPTH), &mut ());
    count
}

pub(crate) fn parse(text: &str) -> Result<Section, Diagnostic> {
    if text.len() > MOST_TEXT_BYTES {
        return Err(
            Diagnostic::new("the program is longer than 1 MiB").help("keep large tables in .npy files")
        );
    }
    parse_untrusted_toml(text, |text| {
        let table = DeTable::parse(text).map_err(|error| {
            Diagnostic::new("this is not valid TOML")
                .at(error.span().unwrap_or_default(), error.message())
                .help("each line is a `[heading]` or `key = value`, with names and expressions in quotes")
        })?;
        section(table.into_inner(), 0)
    })?
}

/// A section with one entry, which the file does not spell out.
pub(crate) fn implied(key: &str, text: &str) -> Section {
    let value = Value { span: Span::default(), data: Data::Text(text.into()) };
    Section([Entry { key: key.into(), span: Span::default(), value }].into())
}

fn section(table: DeTable<'_>, depth: usize) -> Result<Section, Diagnostic> {
    let entries = table.into_iter().map(|(key, value)| {
        Ok(Entry { span: key.span(), key: key.into_inner().into_owned(), value: convert(value, depth + 1)? })
    });
    let mut entries = entries.collect::<Result<Vec<_>, Diagnostic>>()?;
    entries.sort_by_key(|entry| entry.span.start);
    if let Some(entry) = entries.get(MOST_ENTRIES) {
        return Err(Diagnostic::new(format!("a section may have at most {MOST_ENTRIES} entries"))
            .at(entry.span.clone(), "")
            .help("let one stage work along an axis, in place of many alike"));
    }
    Ok(Section(entries.into()))
}

fn convert(value: Spanned<DeValue<'_>>, depth: usize) -> Result<Value, Diagnostic> {
    let span = value.span();
    if depth > MAX_DEPTH {
        let help = format!("put at most {MAX_DEPTH} sections and lists within each other");
        return Err(Diagnostic::new("this is nested too deeply").at(span, "").help(help));
    }
    let data = match value.into_inner() {
        DeValue::String(text) => Some(Data::Text(text.into())),
        DeValue::Integer(whole) => {
            i128::from_str_radix(whole.as_str(), whole.radix()).ok().map(Number::Whole).map(Data::Number)
        }
        DeValue::Float(real) => real.as_str().parse().ok().map(Number::Real).map(Data::Number),
        DeValue::Boolean(flag) => Some(Data::Flag(flag)),
        DeValue::Array(list) => {
            Some(Data::List(list.into_iter().map(|item| convert(item, depth + 1)).collect::<Result<_, _>>()?))
        }
        DeValue::Table(table) => Some(Data::Section(section(table, depth)?)),
        DeValue::Datetime(_) => None,
    };
    let unusable = || Diagnostic::new("a program has no use for this value").at(span.clone(), "");
    Ok(Value {
        data: data.ok_or_else(|| unusable().help("write a smaller number, or put it in quotes"))?,
        span,
    })
}

impl Value {
    pub(crate) fn text(&self) -> Option<&str> {
        if let Data::Text(text) = &self.data { Some(text) } else { None }
    }

    pub(crate) fn list(&self) -> Option<&[Value]> {
        if let Data::List(list) = &self.data { Some(list) } else { None }
    }

    /// The items of a list, or else the value itself.
    pub(crate) fn items(&self) -> &[Value] {
        self.list().unwrap_or(std::slice::from_ref(self))
    }

    /// How many values other than lists it has, at any depth.
    pub(crate) fn leaves(&self) -> usize {
        self.list().map_or(1, |list| list.iter().map(Value::leaves).sum())
    }

    pub(crate) fn section(&self, example: &str) -> Result<&Section, Diagnostic> {
        if let Data::Section(section) = &self.data {
            Ok(section)
        } else {
            Err(self.expected("a section", example))
        }
    }

    pub(crate) fn expected(&self, what: &str, example: &str) -> Diagnostic {
        let found = match &self.data {
            Data::Number(number) => number.to_string(),
            Data::Flag(flag) => flag.to_string(),
            Data::Text(_) => "text".into(),
            Data::List(list) => format!("a list of {}", list.len()),
            Data::Section(_) => "a section".into(),
        };
        Diagnostic::new(format!("expected {what}"))
            .at(self.span.clone(), format!("this is {found}"))
            .help(format!("write something like `{example}`"))
    }
}

impl Section {
    pub fn entries(&self) -> &[Entry] {
        &self.0
    }

    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|entry| entry.key.as_str())
    }

    pub fn entry(&self, key: &str) -> Option<&Entry> {
        self.0.iter().find(|entry| entry.key == key)
    }

    pub fn get(&self, key: &str) -> Option<&Value> {
        self.entry(key).map(|entry| &entry.value)
    }

    /// The section under a heading, whose keys must be names. It is empty if the heading is missing.
    pub fn names_under(&self, heading: &str) -> Result<Section, Diagnostic> {
        let Some(value) = self.get(heading) else { return Ok(Section::default()) };
        let section = value.section(&format!("[{heading}]"))?;
        section.0.iter().try_for_each(|entry| check_name(&entry.key, &entry.span))?;
        Ok(section.clone())
    }

    /// Refuses any key but the known ones.
    pub fn allow(&self, known: &[&str], complaint: &str) -> Result<(), Diagnostic> {
        let Some(entry) = self.0.iter().find(|entry| !known.contains(&entry.key.as_str())) else {
            return Ok(());
        };
        Err(Diagnostic::new(format!("{complaint} `{}`", entry.key))
            .at(entry.span.clone(), "")
            .help(suggest(&entry.key, known.iter().copied())))
    }
}

pub(crate) fn is_name_char(c: char) -> bool {
    c.is_ascii_alphanumeric() || c == '_'
}

pub(crate) fn check_name(name: &str, span: &Span) -> Result<(), Diagnostic> {
    if name.len() <= 64 && name.chars().all(is_name_char) && name.starts_with(|c: char| !c.is_ascii_digit()) {
        return Ok(());
    }
    Err(Diagnostic::new(format!("`{name}` cannot be a name"))
        .at(span.clone(), "")
        .help("use up to 64 letters, digits and `_`, and do not start with a digit"))
}

//! The values under `[parameters]`, after any `-D` settings.

use std::collections::BTreeMap;

use super::expression::{Number, evaluate};
use super::tree::{self, Data, Entry, Section, Value, is_name_char};
use crate::{Diagnostic, Span, suggest};

/// Every stage may use a parameter, so a long one could cost its length many times over.
const MOST_BYTES: usize = 4096;
/// Each parameter that is a word fails as an expression. Seeking a similar name for each takes quadratic time.
const MAX_NAMES_FOR_SUGGESTIONS: usize = 256;

#[derive(Default)]
pub struct Parameters(BTreeMap<String, Parameter>);

struct Parameter {
    value: Value,
    /// Text may be an expression or a word, which only its use tells. So a failure waits here until then.
    number: Result<Number, Diagnostic>,
    defined: bool,
}

impl Parameters {
    /// Each parameter may use the ones above it.
    pub(crate) fn new(
        section: &Section,
        defines: &BTreeMap<String, String>,
    ) -> Result<Parameters, Diagnostic> {
        let mut parameters = Parameters::default();
        for entry in section.entries() {
            if entry.value.span.len() > MOST_BYTES {
                return Err(Diagnostic::new(format!(
                    "a parameter may be at most {MOST_BYTES} characters long"
                ))
                .at(entry.span.clone(), "")
                .help("list long contents under [tables]"));
            }
            let setting = defines.get(&entry.key);
            let value = match setting {
                Some(setting) => parameters.setting(entry, setting)?,
                None => parameters.resolve(&entry.value).clone(),
            };
            let parameter =
                Parameter { number: parameters.number(&value), value, defined: setting.is_some() };
            parameters.0.insert(entry.key.clone(), parameter);
        }
        Ok(parameters)
    }

    /// A parameter's value, if there is such a one and it is a number.
    pub fn real(&self, name: &str) -> Option<f64> {
        Some(self.0.get(name)?.number.as_ref().ok()?.real())
    }

    /// The same, if it is text.
    pub fn text(&self, name: &str) -> Option<&str> {
        self.0.get(name)?.value.text()
    }

    /// Makes an error point at a parameter's value.
    pub fn point_at(&self, error: Diagnostic, name: &str) -> Diagnostic {
        let Some(parameter) = self.0.get(name) else { return error };
        error.at(parameter.value.span.clone(), if parameter.defined { "-D replaces this" } else { "" })
    }

    /// A `-D` setting, which must be the same sort of value as the one that it replaces.
    fn setting(&self, entry: &Entry, setting: &str) -> Result<Value, Diagnostic> {
        let text = Value { span: entry.value.span.clone(), data: Data::Text(setting.into()) };
        let (sort, value) = match &self.resolve(&entry.value).data {
            Data::Flag(_) => {
                ("true or false", setting.parse().ok().map(|flag| Value { data: Data::Flag(flag), ..text }))
            }
            Data::List(_) => {
                let parsed = tree::parse(&format!("list = {setting}")).ok();
                ("a list", parsed.and_then(|file| Some(moved(file.get("list")?, &text.span))))
            }
            _ if self.number(&entry.value).is_ok() => {
                ("a number", self.number(&text).is_ok().then_some(text))
            }
            _ => ("text", Some(text)),
        };
        value.ok_or_else(|| {
            Diagnostic::new(format!("cannot use `-D {}={setting}`", entry.key))
                .at(entry.value.span.clone(), "it replaces this")
                .help(format!("`{}` must be {sort}", entry.key))
        })
    }

    /// The value of the parameter that `value` names, unless that is a number; or else `value` itself.
    pub(crate) fn resolve<'a>(&'a self, value: &'a Value) -> &'a Value {
        let named = value.text().and_then(|name| self.0.get(name));
        named.filter(|parameter| parameter.number.is_err()).map_or(value, |parameter| &parameter.value)
    }

    pub(crate) fn number(&self, value: &Value) -> Result<Number, Diagnostic> {
        let number = match &value.data {
            Data::Number(number) => *number,
            Data::Text(text) => evaluate(text, &value.span, &|name| self.lookup(name, &value.span))?,
            _ => return Err(value.expected("a number", "8")),
        };
        if !number.real().is_finite() {
            return Err(value.expected("a finite number", "0.5"));
        }
        Ok(number)
    }

    fn lookup(&self, name: &str, span: &Span) -> Result<Number, Diagnostic> {
        match self.0.get(name) {
            Some(parameter) => parameter.number.clone(),
            None if name == "pi" => Ok(Number::Real(std::f64::consts::PI)),
            None => Err(Diagnostic::new(format!("there is no parameter `{name}`"))
                .at(span.clone(), "")
                .help(match self.0.is_empty() || self.0.len() > MAX_NAMES_FOR_SUGGESTIONS {
                    true => "write a number, or give it a value under [parameters]".into(),
                    false => suggest(name, self.0.keys().map(String::as_str)),
                })),
        }
    }

    /// Adds to an error about `value` the parameters that it was worked out from.
    pub(crate) fn blame(&self, mut error: Diagnostic, value: &Value) -> Diagnostic {
        let mut words: Vec<&str> = value.text().unwrap_or_default().split(|c| !is_name_char(c)).collect();
        words.sort_unstable();
        words.dedup();
        for (name, parameter) in words.into_iter().filter_map(|word| self.0.get_key_value(word)) {
            if let Ok(number) = parameter.number {
                let verb = if parameter.defined { "was set by -D to" } else { "is" };
                error = error.at(parameter.value.span.clone(), format!("`{name}` {verb} {number}"));
            }
        }
        error
    }
}

/// A value from the command line, placed where the value that it replaces was written.
fn moved(value: &Value, span: &Span) -> Value {
    let data = match value.list() {
        Some(list) => Data::List(list.iter().map(|item| moved(item, span)).collect()),
        None => value.data.clone(),
    };
    Value { span: span.clone(), data }
}

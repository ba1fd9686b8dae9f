//! The types that a value in a program can be read as.

use std::ops::RangeInclusive;

use super::tree::{Data, check_name};
use super::{Number, Parameters, Value};
use crate::builder::check_size;
use crate::{Axis, Diagnostic, Elem, Interval, Shape, suggest};

/// The greatest length, rate or delay.
pub const MAX_COUNT: usize = 1 << 30;

pub trait FromValue: Sized {
    /// For help that shows what to write.
    const EXAMPLE: &str;

    fn from_value(value: &Value, parameters: &Parameters) -> Result<Self, Diagnostic>;
}

fn whole(value: &Value, parameters: &Parameters, range: RangeInclusive<i128>) -> Result<i128, Diagnostic> {
    let number = parameters.number(value)?;
    number.whole().filter(|whole| range.contains(whole)).ok_or_else(|| {
        let error =
            Diagnostic::new(format!("expected a whole number from {} to {}", range.start(), range.end()))
                .at(value.span.clone(), format!("this is {number}"));
        let help = if number.whole().is_some() {
            "choose one in that range"
        } else {
            "round it, or divide with `//`"
        };
        parameters.blame(error, value).help(help)
    })
}

/// A count: one or more.
impl FromValue for usize {
    const EXAMPLE: &str = "8";

    fn from_value(value: &Value, parameters: &Parameters) -> Result<usize, Diagnostic> {
        Ok(whole(value, parameters, 1..=MAX_COUNT as i128)? as usize)
    }
}

/// An index or a delay: zero or more.
impl FromValue for u64 {
    const EXAMPLE: &str = "0";

    fn from_value(value: &Value, parameters: &Parameters) -> Result<u64, Diagnostic> {
        Ok(whole(value, parameters, 0..=MAX_COUNT as i128)? as u64)
    }
}

impl FromValue for i64 {
    const EXAMPLE: &str = "1";

    fn from_value(value: &Value, parameters: &Parameters) -> Result<i64, Diagnostic> {
        Ok(whole(value, parameters, i64::MIN.into()..=i64::MAX.into())? as i64)
    }
}

/// Always finite.
impl FromValue for Number {
    const EXAMPLE: &str = "2";

    fn from_value(value: &Value, parameters: &Parameters) -> Result<Number, Diagnostic> {
        parameters.number(value)
    }
}

impl FromValue for f64 {
    const EXAMPLE: &str = "0.5";

    fn from_value(value: &Value, parameters: &Parameters) -> Result<f64, Diagnostic> {
        Ok(parameters.number(value)?.real())
    }
}

impl FromValue for bool {
    const EXAMPLE: &str = "true";

    fn from_value(value: &Value, parameters: &Parameters) -> Result<bool, Diagnostic> {
        match parameters.resolve(value).data {
            Data::Flag(flag) => Ok(flag),
            _ => Err(value.expected("true or false", Self::EXAMPLE)),
        }
    }
}

impl FromValue for String {
    const EXAMPLE: &str = "\"name\"";

    fn from_value(value: &Value, parameters: &Parameters) -> Result<String, Diagnostic> {
        let text = parameters.resolve(value).text().map(String::from);
        text.ok_or_else(|| value.expected("a word in quotes", Self::EXAMPLE))
    }
}

/// A single value counts as a list of one.
impl<T: FromValue> FromValue for Vec<T> {
    const EXAMPLE: &str = "[...]";

    fn from_value(value: &Value, parameters: &Parameters) -> Result<Vec<T>, Diagnostic> {
        parameters.resolve(value).items().iter().map(|item| T::from_value(item, parameters)).collect()
    }
}

impl FromValue for Elem {
    const EXAMPLE: &str = "\"f32\"";

    fn from_value(value: &Value, parameters: &Parameters) -> Result<Elem, Diagnostic> {
        let name = parameters.resolve(value).text().ok_or_else(|| value.expected("a type", Self::EXAMPLE))?;
        Elem::ALL.into_iter().find(|elem| elem.name() == name).ok_or_else(|| {
            Diagnostic::new(format!("there is no element type `{name}`"))
                .at(value.span.clone(), "")
                .help(suggest(name, Elem::ALL.map(Elem::name)))
        })
    }
}

/// `name=length`
impl FromValue for Axis {
    const EXAMPLE: &str = "\"channel=16\"";

    fn from_value(value: &Value, parameters: &Parameters) -> Result<Axis, Diagnostic> {
        let halves = value.text().and_then(|text| text.split_once('='));
        let (name, len) = halves.ok_or_else(|| value.expected("an axis and its length", "channel=16"))?;
        check_name(name.trim(), &value.span)?;
        Ok(Axis { name: name.trim().into(), len: usize::from_value(&piece(value, len), parameters)? })
    }
}

/// `type` or `type[axis=length, ...]`
impl FromValue for Shape {
    const EXAMPLE: &str = "\"f32[channel=16]\"";

    fn from_value(value: &Value, parameters: &Parameters) -> Result<Shape, Diagnostic> {
        let malformed = || value.expected("a token type", Self::EXAMPLE);
        let text = parameters.resolve(value).text().ok_or_else(malformed)?.trim();
        let (elem, axes) = text.split_once('[').unwrap_or((text, "]"));
        let mut depth = 0;
        let axes = axes.strip_suffix(']').ok_or_else(malformed)?.split(|c| {
            depth += i32::from(c == '(') - i32::from(c == ')');
            c == ',' && depth == 0
        });
        let axes = axes.filter(|axis| !axis.trim().is_empty());
        let shape = Shape {
            elem: Elem::from_value(&piece(value, elem), parameters)?,
            axes: axes
                .map(|axis| Axis::from_value(&piece(value, axis), parameters))
                .collect::<Result<_, _>>()?,
        };
        check_size(&shape, 1, "a token")
            .map_err(|error| parameters.blame(error.at(value.span.clone(), ""), value))?;
        Ok(shape)
    }
}

fn piece(value: &Value, text: &str) -> Value {
    Value { span: value.span.clone(), data: Data::Text(text.trim().into()) }
}

/// One element, written as a number, as `[re, im]`, or as `{ re = 1, im = 2 }`, which no axis can be mistaken for.
pub(crate) struct Element {
    pub bytes: Vec<u8>,
    pub bounds: Interval,
}

pub(crate) fn element(value: &Value, elem: Elem, parameters: &Parameters) -> Result<Element, Diagnostic> {
    let zero = Value { span: value.span.clone(), data: Data::Number(Number::Whole(0)) };
    let (re, im) = match (&value.data, value.list()) {
        (Data::Section(parts), _) => {
            parts.allow(&["re", "im"], "a complex number has no")?;
            (parts.get("re").unwrap_or(&zero), parts.get("im"))
        }
        (_, Some([re, im])) if elem.is_complex() => (re, Some(im)),
        (_, Some(_)) if elem.is_complex() => return Err(value.expected("a complex number", "[1, 0]")),
        _ => (value, None),
    };
    let parts = match (im, elem.is_complex()) {
        (im, true) => vec![re, im.unwrap_or(&zero)],
        (None, false) => vec![re],
        (Some(_), false) => {
            return Err(Diagnostic::new(format!("expected a real number, since the elements are {elem}"))
                .at(value.span.clone(), "this is complex")
                .help("give a real number, or `cast` the stream to a complex type"));
        }
    };
    let (room, mut bytes, mut bounds) = (Interval::of(elem), vec![], vec![]);
    for part in parts {
        match elem.real() {
            Elem::F64 => bytes.extend(f64::from_value(part, parameters)?.to_le_bytes()),
            Elem::F32 => match f64::from_value(part, parameters)? as f32 {
                real if real.is_finite() => bytes.extend(real.to_le_bytes()),
                _ => return Err(part.expected("a number that f32 can hold", "3e38")),
            },
            real => {
                let whole = whole(part, parameters, room.min..=room.max)?;
                bytes.extend(&whole.to_le_bytes()[..real.bytes()]);
                bounds.push(Interval::exactly(whole));
            }
        }
    }
    Ok(Element { bytes, bounds: bounds.into_iter().reduce(Interval::union).unwrap_or(room) })
}

/// One element for all of `delay` initial tokens, or a list with one for each. For complex tokens, two numbers are one element.
pub(crate) fn initial_elements(
    value: &Value,
    elem: Elem,
    delay: u64,
    parameters: &Parameters,
) -> Result<Element, Diagnostic> {
    let value = parameters.resolve(value);
    let is_plain = |item: &Value| !matches!(item.data, Data::List(_) | Data::Section(_));
    let is_one_complex =
        |items: &&[Value]| elem.is_complex() && items.len() == 2 && items.iter().all(is_plain);
    let Some(items) = value.list().filter(|items| !is_one_complex(items)) else {
        return element(value, elem, parameters);
    };
    if items.len() as u64 != delay || items.is_empty() {
        return Err(Diagnostic::new(format!("expected a value for each of {delay} initial tokens"))
            .at(value.span.clone(), format!("this is a list of {}", items.len()))
            .help("give one value for them all, or list as many as `delay`, the oldest first"));
    }
    let elements = items.iter().map(|item| element(item, elem, parameters)).collect::<Result<Vec<_>, _>>()?;
    let bounds = elements.iter().map(|it| it.bounds).reduce(Interval::union).expect("it is not empty");
    Ok(Element { bytes: elements.into_iter().flat_map(|it| it.bytes).collect(), bounds })
}

//! An input's `band`.

use super::{FromValue, Parameters, Value};
use crate::{ChannelOrder, DeclaredBand, Diagnostic, Sideband, suggest};

const EXAMPLE: &str = "{ middle = 1284e6, width = 856e6 }";

pub(super) fn parse(value: &Value, parameters: &Parameters) -> Result<DeclaredBand, Diagnostic> {
    let section = value.section(EXAMPLE)?;
    section.allow(&["middle", "width", "sideband", "order"], "a band has no")?;
    let hertz = |key: &str| {
        let value =
            section.get(key).ok_or_else(|| value.expected(&format!("a band with a `{key}`"), EXAMPLE))?;
        let hertz = f64::from_value(value, parameters)?;
        if hertz > 0.0 { Ok(hertz) } else { Err(value.expected("a number of hertz above zero", "856e6")) }
    };
    let band = DeclaredBand {
        middle: hertz("middle")?,
        width: hertz("width")?,
        sideband: choice(section.get("sideband"), &Sideband::NAMES, parameters)?.unwrap_or_default(),
        order: choice(section.get("order"), &ChannelOrder::NAMES, parameters)?,
    };
    if band.width > 2.0 * band.middle {
        let error = Diagnostic::new(format!("this band reaches below zero: {band}"));
        return Err(error.at(value.span.clone(), "").help("give both `middle` and `width` in hertz"));
    }
    Ok(band)
}

fn choice<T: Copy>(
    value: Option<&Value>,
    choices: &[(&str, T)],
    parameters: &Parameters,
) -> Result<Option<T>, Diagnostic> {
    let Some(value) = value else { return Ok(None) };
    let word = String::from_value(value, parameters)?;
    choices.iter().find(|(name, _)| *name == word).map(|&(_, choice)| Some(choice)).ok_or_else(|| {
        Diagnostic::new(format!("a band cannot be `{word}`"))
            .at(value.span.clone(), "")
            .help(suggest(&word, choices.iter().map(|(name, _)| *name)))
    })
}

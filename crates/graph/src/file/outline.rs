//! The sections of a program file, checked as far as they can be before any kind of stage is consulted.

use std::collections::HashSet;
use std::time::Duration;

use super::tree::{self, Data, Entry, Section};
use super::{FromValue, Parameters, Value};
use crate::builder::unknown_stream;
use crate::{DeclaredBand, Diagnostic, Program, Shape, Span, suggest};

const MOST_READS: usize = 256;

/// The input of a program that declares none. Its tokens are the `u64` numbers from zero.
pub const COUNT: &str = "count";

pub(crate) struct Outline {
    pub parameters: Parameters,
    pub parameter_names: Section,
    pub frame: Option<(usize, Span)>,
    pub inputs: Vec<InputOutline>,
    pub stages: Vec<StageOutline>,
    pub tables: Section,
    pub outputs: Vec<(String, String, Span)>,
}

pub(crate) struct InputOutline {
    pub name: String,
    pub span: Span,
    pub token: Shape,
    /// The positions from one token to the next, if the program states them.
    pub every: Option<usize>,
    // `retune submit --fill-after` for one input, which says when to use it. See journal/absent-sources.md.
    pub fill_after: Option<Duration>,
    pub band: Option<DeclaredBand>,
}

pub(crate) struct StageOutline {
    pub name: String,
    pub span: Span,
    pub kind: String,
    pub kind_span: Span,
    pub reads: Vec<ReadOutline>,
    pub arguments: Section,
}

pub(crate) struct ReadOutline {
    pub stream: String,
    pub span: Span,
    pub delay: u64,
    pub initial: Option<Value>,
    /// What the program says that the stream carries.
    pub token: Option<Shape>,
}

impl Outline {
    pub fn parse(program: &Program) -> Result<Outline, Diagnostic> {
        let file = tree::parse(&program.text)?;
        file.allow(&["frame", "parameters", "inputs", "stages", "tables", "outputs"], "a program has no")?;
        let parameter_names = file.names_under("parameters")?;
        let parameters = Parameters::new(&parameter_names, &program.defines)?;
        let frame =
            file.get("frame").map(|value| Ok((usize::from_value(value, &parameters)?, value.span.clone())));
        let is_counted = file.get("inputs").is_none() && file.get("stages").is_some();
        let inputs = match is_counted {
            true => tree::implied(COUNT, "u64"),
            false => required(&file, "inputs", "[inputs]\nsamples = \"f32[channel=16]\"", program)?,
        };
        let stages = required(&file, "stages", "[stages.magnitude]\nfrom = \"samples\"", program)?;
        let outputs = required(&file, "outputs", "[outputs]\nlevels = \"magnitude\"", program)?;
        if let Some((stage, input)) = stages.entries().iter().find_map(|s| Some((s, inputs.entry(&s.key)?))) {
            return Err(Diagnostic::new(format!("a stage and an input are both called `{}`", stage.key))
                .at(stage.span.clone(), "")
                .at(input.span.clone(), "")
                .help("rename one, since each gives its name to a stream"));
        }
        let outline = Outline {
            frame: frame.or_else(|| default_frame(program)).transpose()?,
            inputs: inputs
                .entries()
                .iter()
                .map(|entry| input(entry, &parameters))
                .collect::<Result<_, _>>()?,
            stages: stages
                .entries()
                .iter()
                .map(|entry| stage(entry, &parameters, is_counted))
                .collect::<Result<_, _>>()?,
            tables: file.names_under("tables")?,
            outputs: values(&outputs, &parameters)?,
            parameters,
            parameter_names,
        };
        let known = || inputs.keys().chain(stages.keys());
        let names: HashSet<&str> = known().collect();
        for read in outline.stages.iter().flat_map(|stage| &stage.reads) {
            if !names.contains(read.writer()) {
                return Err(unknown_stream(&read.stream, &read.span, known()));
            }
        }
        Ok(outline)
    }

    /// Refuses `-D` settings that name neither a parameter nor one of `tables`.
    pub fn check_defines<'a>(
        &'a self,
        program: &Program,
        tables: impl Iterator<Item = &'a str>,
    ) -> Result<(), Diagnostic> {
        let known: Vec<&str> = self.parameter_names.keys().chain(tables).collect();
        let mut names = program
            .defines
            .keys()
            .filter(|name| ![Program::DEFAULT_FRAME, Program::SHORT_WINDOWS].contains(&name.as_str()));
        let Some(name) = names.find(|name| !known.contains(&name.as_str())) else {
            return Ok(());
        };
        let message = format!("{} has no parameter or table `{name}` for -D to set", program.file);
        Err(Diagnostic::new(message).help(suggest(name, known)))
    }
}

impl ReadOutline {
    /// The input or stage that the stream comes from.
    pub fn writer(&self) -> &str {
        self.stream.split('.').next().unwrap_or_default()
    }
}

fn default_frame(program: &Program) -> Option<Result<(usize, Span), Diagnostic>> {
    let (name, setting) = program.defines.get_key_value(Program::DEFAULT_FRAME)?;
    let refuse =
        |_| Diagnostic::new(format!("cannot use `-D {name}={setting}`")).help("it must be a whole number");
    Some(setting.parse().map(|positions| (positions, 0..0)).map_err(refuse))
}

fn required(file: &Section, heading: &str, example: &str, program: &Program) -> Result<Section, Diagnostic> {
    let section = file.names_under(heading)?;
    if section.entries().is_empty() {
        let end = program.text.trim_end().len();
        return Err(Diagnostic::new(format!("the program has no {heading}"))
            .at(file.entry(heading).map_or(end..end, |entry| entry.span.clone()), "")
            .help(format!("add lines such as\n{example}")));
    }
    Ok(section)
}

fn values<T: FromValue>(
    section: &Section,
    parameters: &Parameters,
) -> Result<Vec<(String, T, Span)>, Diagnostic> {
    let value = |entry: &Entry| {
        Ok((entry.key.clone(), T::from_value(&entry.value, parameters)?, entry.value.span.clone()))
    };
    section.entries().iter().map(value).collect()
}

fn input(entry: &Entry, parameters: &Parameters) -> Result<InputOutline, Diagnostic> {
    let (token, every, fill_after, band) = match &entry.value.data {
        Data::Section(section) => {
            section.allow(&["token", "every", "fill_after", "band"], "an input has no")?;
            let example = "{ token = \"f32[channel=16]\", every = 8 }";
            let token = section.get("token").ok_or_else(|| entry.value.expected("a token", example))?;
            (token, section.get("every"), section.get("fill_after"), section.get("band"))
        }
        _ => (&entry.value, None, None, None),
    };

    Ok(InputOutline {
        name: entry.key.clone(),
        span: entry.value.span.clone(),
        band: band.map(|band| super::band::parse(band, parameters)).transpose()?,
        token: Shape::from_value(token, parameters)?,
        every: every.map(|every| usize::from_value(every, parameters)).transpose()?,
        fill_after: fill_after.map_or(Ok(None), |value| timeout(value, parameters))?,
    })
}

/// A number of seconds, or "never".
fn timeout(value: &Value, parameters: &Parameters) -> Result<Option<Duration>, Diagnostic> {
    if String::from_value(value, parameters).is_ok_and(|word| word == "never") {
        return Ok(None);
    }
    let timeout = Duration::try_from_secs_f64(f64::from_value(value, parameters)?).ok();
    let timeout = timeout.filter(|timeout| !timeout.is_zero());
    timeout.map(Some).ok_or_else(|| value.expected("a positive number of seconds, or \"never\"", "2.5"))
}

/// In a program that `is_counted`, a stage with no `from` reads the count.
fn stage(entry: &Entry, parameters: &Parameters, is_counted: bool) -> Result<StageOutline, Diagnostic> {
    let arguments = entry.value.section(&format!("[stages.{}]", entry.key))?.clone();
    let (kind, kind_span) = match arguments.get("kind") {
        Some(kind) => (String::from_value(kind, parameters)?, kind.span.clone()),
        None => (entry.key.clone(), entry.span.clone()),
    };
    let count = is_counted.then(|| Value { span: entry.span.clone(), data: Data::Text(COUNT.into()) });
    let reads =
        arguments.get("from").or(count.as_ref()).map_or(&[][..], |from| parameters.resolve(from).items());
    if reads.is_empty() || reads.len() > MOST_READS {
        let slip = crate::nearest("from", arguments.keys()).and_then(|key| arguments.entry(key));
        return Err(Diagnostic::new(format!("`{}` must read from 1 to {MOST_READS} streams", entry.key))
            .at(slip.unwrap_or(entry).span.clone(), "")
            .help("name an input or a stage, as in `from = \"samples\"`"));
    }
    let reads = reads.iter().map(|value| read(value, parameters)).collect::<Result<_, _>>()?;
    Ok(StageOutline { name: entry.key.clone(), span: entry.span.clone(), kind, kind_span, reads, arguments })
}

fn read(value: &Value, parameters: &Parameters) -> Result<ReadOutline, Diagnostic> {
    let span = value.span.clone();
    let Data::Section(section) = &value.data else {
        let stream = String::from_value(value, parameters)?;
        return Ok(ReadOutline { stream, span, delay: 0, initial: None, token: None });
    };
    section.allow(&["stream", "delay", "initial", "token"], "a read has no")?;
    if let (Some(initial), None) = (section.entry("initial"), section.get("delay")) {
        return Err(Diagnostic::new("`initial` has no effect without `delay`")
            .at(initial.span.clone(), "")
            .help("say how many initial tokens there are, as in `delay = 1`"));
    }
    let stream = section.get("stream");
    let stream =
        stream.ok_or_else(|| value.expected("the name of a stream", "{ stream = \"a\", delay = 1 }"))?;
    Ok(ReadOutline {
        stream: String::from_value(stream, parameters)?,
        span,
        delay: section.get("delay").map_or(Ok(0), |delay| u64::from_value(delay, parameters))?,
        initial: section.get("initial").cloned(),
        token: section.get("token").map(|token| Shape::from_value(token, parameters)).transpose()?,
    })
}

//! The program file, as docs/programs.md describes it. Nothing here touches a disk.

mod allowance;
mod band;
mod convert;
mod expression;
mod infer;
mod outline;
mod parameters;
mod tables;
mod tree;

pub use allowance::{Allowance, Expense};
pub use convert::{FromValue, MAX_COUNT};
pub use expression::Number;
pub use outline::COUNT;
pub use parameters::Parameters;
pub use tables::Contents;
pub(crate) use tree::Section;
pub use tree::{MOST_TEXT_BYTES, Value, parse_untrusted_toml};

use crate::{Builder, DeclaredBand, Definition, Diagnostic, Graph, Program, Site, Span};
use outline::Outline;

/// Defines a stage of any kind that it knows.
pub type Library = dyn Fn(&Site<'_>) -> Result<Definition, Diagnostic>;

/// A program that has passed every check that needs no other file.
pub struct Checked {
    pub graph: Graph,
    /// Where each of the graph's tables gets its first contents.
    pub contents: Vec<Contents>,
}

impl Program {
    /// A setting that replaces the default frame. No parameter can have this name. Loading a program may add it, so a
    /// release can choose better frames for new runs while stored runs keep theirs.
    pub const DEFAULT_FRAME: &str = "@frame";
    /// The controller marks a guest with this setting if it is [on the run's clock](Graph::on_run_clock).
    pub const RUN_CLOCK: &str = "@clock";
    /// A setting by which a stage that needs only the start of what it pops fires as soon as that has come. Loading a
    /// program adds it where it matters, so a run that d8f0b98b stored keeps its graph.
    pub const SHORT_WINDOWS: &str = "@short_windows";

    pub fn check(&self, library: &Library) -> Result<Checked, Diagnostic> {
        check(self, library).map_err(|error| self.locate(error))
    }

    /// The kind of each stage and where it is written, from which a loader learns what files to include.
    pub fn kinds(&self) -> Result<Vec<(String, Span)>, Diagnostic> {
        let outline = Outline::parse(self).map_err(|error| self.locate(error))?;
        Ok(outline.stages.into_iter().map(|stage| (stage.kind, stage.kind_span)).collect())
    }

    /// The values under `[parameters]`, after any `-D` settings.
    pub fn parameters(&self) -> Result<Parameters, Diagnostic> {
        Ok(Outline::parse(self).map_err(|error| self.locate(error))?.parameters)
    }

    /// For each input, how long a source may stay away before zeros take the place of its tokens. `None` for never.
    pub fn fill_timeouts(&self) -> Result<Vec<Option<std::time::Duration>>, Diagnostic> {
        let outline = Outline::parse(self).map_err(|error| self.locate(error))?;
        Ok(outline.inputs.iter().map(|input| input.fill_after).collect())
    }

    /// The band of the first input, if it declares one.
    pub fn band(&self) -> Result<Option<DeclaredBand>, Diagnostic> {
        Ok(Outline::parse(self).map_err(|error| self.locate(error))?.inputs[0].band)
    }

    /// Says that an error's places are in this program's text.
    pub fn locate(&self, error: Diagnostic) -> Diagnostic {
        error.in_file(&self.file, &self.text)
    }
}

fn check(program: &Program, library: &Library) -> Result<Checked, Diagnostic> {
    let outline = Outline::parse(program)?;
    let mut builder = Builder::default();
    let mut contents = std::collections::BTreeMap::new();
    for input in &outline.inputs {
        builder.at(input.span.clone()).input(&input.name, input.token.clone());
        if let Some(positions) = input.every {
            builder.every(positions as u64);
        }
    }
    let (defined, expense) = infer::define_all(program, &outline, library)?;
    let switched_off = infer::switched_off(&outline, &defined);
    for ((stage, defined), is_off) in outline.stages.iter().zip(defined).zip(switched_off) {
        let names = defined.tables.iter().map(|(name, _)| name.clone()).collect();
        if !is_off {
            builder.at(stage.span.clone()).stage_with_tables(
                &stage.name,
                defined.definition,
                defined.edges,
                names,
            );
        }
        for (name, first) in defined.tables {
            contents.entry(name).or_insert(first);
        }
    }
    for (name, stream, span) in &outline.outputs {
        builder.at(span.clone()).output(name, stream);
    }
    if let Some((frame, span)) = &outline.frame {
        builder.at(span.clone()).frame(*frame as u64);
    }
    if let Some(unused) = outline.tables.entries().iter().find(|entry| !contents.contains_key(&entry.key)) {
        let arguments = contents.keys().filter_map(|name| Some(name.split_once('.')?.1));
        let help = match crate::nearest(&unused.key, arguments) {
            Some(near) => format!("did you mean `{near}`?"),
            None => "name it in a stage's argument, or remove it".into(),
        };
        let error = Diagnostic::new(format!("no stage uses the table `{}`", unused.key));
        return Err(error.at(unused.span.clone(), "").help(help));
    }
    outline.check_defines(program, contents.keys().map(String::as_str))?;
    let mut graph = Graph { expense, ..builder.finish()? };
    for (input, outline) in graph.inputs.iter().zip(&outline.inputs) {
        graph.streams[input.stream.0].band = outline.band;
    }
    Ok(Checked { contents: graph.tables.iter().map(|table| contents[&table.name].clone()).collect(), graph })
}

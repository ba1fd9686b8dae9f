//! Every kind of stage, by the name that programs give it.

use retune_graph::{Definition, Diagnostic, Graph, Program, Site, suggest};

use crate::{chain, random};

type Kind = fn(&Site<'_>) -> Result<Definition, Diagnostic>;

const KINDS: &[(&str, Kind)] = &[
    ("channelize", chain::channelize),
    ("correct", chain::correct),
    ("beamform", chain::beamform),
    ("detect", chain::detect),
    ("baseline", chain::baseline),
    ("peak", chain::peak),
    ("scramble", random::scramble),
];

/// The graph of a program. It reads no file, so every process that is sent the program builds the same.
pub fn build(program: &Program) -> Result<Graph, Diagnostic> {
    Ok(program.check(&define)?.graph)
}

/// Defines one stage, of any kind.
pub fn define(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    if let Some((_, kind)) = KINDS.iter().find(|(name, _)| *name == site.kind) {
        return kind(site);
    }
    let mut help = suggest(site.kind, KINDS.iter().map(|(name, _)| *name));
    if site.kind == site.name {
        help += "\nA stage with no `kind = \"...\"` line is of the kind that it is named after.";
    }
    Err(site.error(format!("there is no kind of stage called `{}`", site.kind), help))
}

/// The file that a kind such as `gain.py` or `filters.py:notch` is written in.
pub(crate) fn written_in(kind: &str) -> Option<&str> {
    kind.split(':').next().filter(|file| file.ends_with(".py"))
}

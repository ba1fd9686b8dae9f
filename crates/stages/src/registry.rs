//! Every kind of stage, by the name that programs give it.

use retune_graph::{Definition, Diagnostic, Graph, Program, Site, suggest};

use crate::general::combine::{self, Combine};
use crate::general::reduce::Reduce;
use crate::general::{filter, map, movement, recursive, reshape};
use crate::{chain, random};

type Kind = fn(&Site<'_>) -> Result<Definition, Diagnostic>;

const KINDS: &[(&str, Kind)] = &[
    ("unpack", chain::unpack),
    ("channelize", chain::channelize),
    ("correct", chain::correct),
    ("beamform", chain::beamform),
    ("detect", chain::detect),
    ("baseline", chain::baseline),
    ("peak", chain::peak),
    ("correlate", chain::correlate),
    ("bursts", chain::bursts),
    ("whiten", chain::whiten),
    ("dedisperse", chain::dedisperse),
    ("boxcar", chain::boxcar),
    ("accumulate", recursive::accumulate),
    ("add", |site| Combine::Add.define(site)),
    ("cast", map::cast),
    ("clamp", map::clamp),
    ("conjugate", map::conjugate),
    ("copy", movement::copy),
    ("decimate", movement::decimate),
    ("divide", |site| Combine::Divide.define(site)),
    ("fft", chain::fft),
    ("fir", filter::fir),
    ("gain", combine::gain),
    ("ifft", chain::ifft),
    ("imag", |site| map::part(site, 1)),
    ("join", movement::join),
    ("magnitude", map::magnitude),
    ("max", |site| Reduce::Max.define(site)),
    ("maximum", |site| Combine::Maximum.define(site)),
    ("mean", |site| Reduce::Mean.define(site)),
    ("min", |site| Reduce::Min.define(site)),
    ("minimum", |site| Combine::Minimum.define(site)),
    ("multiply", |site| Combine::Multiply.define(site)),
    ("power", map::power),
    ("real", |site| map::part(site, 0)),
    ("repeat", movement::repeat),
    ("resample", filter::resample),
    ("reshape", reshape::reshape),
    ("scale", map::scale),
    ("select", movement::select),
    ("smooth", recursive::smooth),
    ("split", movement::split),
    ("stack", reshape::stack),
    ("subtract", |site| Combine::Subtract.define(site)),
    ("sum", |site| Reduce::Sum.define(site)),
    ("transpose", reshape::transpose),
    ("unstack", reshape::unstack),
    ("scramble", random::scramble),
];

/// These only move, filter or add up samples, so they may come before a `channelize` whose channels have frequencies.
/// Others may not: `conjugate` mirrors the band, `multiply` can shift it, and a written stage can do anything.
/// `split` and `join` say so themselves, and only along an axis: in time they can negate every other sample.
/// A higher rate makes images of the band, which can take its place. So `repeat` is not here, and `resample` says for itself.
const KEEP_FREQUENCIES: &[&str] = &[
    "accumulate",
    "add",
    "cast",
    "clamp",
    "copy",
    "decimate",
    "fir",
    "gain",
    "mean",
    "reshape",
    "scale",
    "select",
    "smooth",
    "subtract",
    "sum",
    "transpose",
];

/// The kernels of `correct` and `beamform` can look through these. See [`retune_graph::Lineage::keeps_values`].
const KEEP_VALUES: &[&str] = &["cast", "transpose", "unstack"];

/// The graph of a program. It reads no file, so every process that is sent the program builds the same.
pub fn build(program: &Program) -> Result<Graph, Diagnostic> {
    Ok(program.check(&define)?.graph)
}

/// The names of the library's kinds.
pub fn kinds() -> impl Iterator<Item = &'static str> {
    KINDS.iter().map(|(name, _)| *name)
}

/// Defines one stage, of any kind.
pub fn define(site: &Site<'_>) -> Result<Definition, Diagnostic> {
    if let Some((_, kind)) = KINDS.iter().find(|(name, _)| *name == site.kind) {
        return kind(site)
            .map(|it| if KEEP_FREQUENCIES.contains(&site.kind) { it.keeping_frequencies() } else { it })
            .map(|it| if KEEP_VALUES.contains(&site.kind) { it.keeping_values() } else { it });
    }
    if let Some(file) = written_in(site.kind) {
        return retune_lang::define(site, file, site.kind.split_once(':').map(|(_, function)| function));
    }
    let mut help = suggest(site.kind, kinds());
    if site.kind == site.name {
        help += "\nA stage with no `kind = \"...\"` line is of the kind that it is named after.";
    }
    Err(site.error(format!("there is no kind of stage called `{}`", site.kind), help))
}

/// The file that a kind such as `gain.py` or `filters.py:notch` is written in.
pub(crate) fn written_in(kind: &str) -> Option<&str> {
    kind.split(':').next().filter(|file| file.ends_with(".py"))
}

//! What a header says of how the bytes hold the samples, and how to turn those into tokens.

use retune_graph::{Elem, Shape};
use retune_strided::{self as strided, Axis, strides};

use super::header::{Header, is_among};
use crate::Problem;
use crate::labels::CHANNEL;

/// For each axis of a sample: its letter in `ORDER`, the key with its length, and what programs call it.
const AXES: [(char, &str, &[&str]); 4] = [
    ('B', "NBEAM", &["beam"]),
    ('A', "NANT", &["antenna"]),
    ('P', "NPOL", &["pol", "stokes"]),
    ('F', "NCHAN", &[CHANNEL]),
];
/// These pack their samples in ways that no key describes. dspsr picks an unpacker for each by its name.
const PACKING_INSTRUMENTS: [&str; 11] =
    ["APSR", "Apollo", "BPSR", "CASPSR", "CPSR2", "LFAASPEAD", "Medusa", "MKBF", "MKBFRo", "SKA1", "UWB"];
/// These store voltages in heaps, which have many samples of one channel in a row.
const HEAP_INSTRUMENTS: [&str; 6] = ["Boreas", "KPSR", "LFAASP", "LowCBF", "MeerKAT", "MidCBF"];
/// Bounds the memory that a header can make a read take.
const MAX_BLOCK_BYTES: usize = 1 << 30;

/// The data is a row of *blocks*. A block is one sample, or `INNER_T` of them if `ORDER` has time twice.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Layout {
    pub block_bytes: usize,
    pub elem: Elem,
    is_offset_binary: bool,
    /// How a block is copied to give tokens. It is empty if the block is in their order already.
    transposition: Vec<Axis>,
}

/// An axis that is longer than one, with its letter if it has one.
type Lettered = (Option<char>, usize);

impl Layout {
    /// Fails unless each sample can be turned into one token of `shape`.
    pub fn of(header: &Header, shape: &Shape) -> Result<Layout, Problem> {
        if header.text("INSTRUMENT").is_some_and(|name| is_among(name, &PACKING_INSTRUMENTS)) {
            let why = "it packs samples in a way of its own, so rewrite the file, with baseband say";
            return Err(header.refuse("INSTRUMENT", why));
        }
        let mut counts = Vec::new();
        for (letter, key, _) in AXES {
            counts.push((Some(letter), header.get(key)?.unwrap_or(1)));
        }
        counts.retain(|&(_, len)| len != 1);
        check_sizes(header, &counts, shape)?;
        let is_offset_binary = is_offset_binary(header, shape.elem)?;
        let ordered = ordered_axes(header, &counts)?;
        let times = ordered.iter().find(|axis| axis.0 == Some('T')).map_or(1, |axis| axis.1);
        if times > 1 && times > MAX_BLOCK_BYTES / shape.bytes() {
            return Err(header.refuse("INNER_T", "such a block would be larger than 1 GiB"));
        }
        if times == 1 && !counts.is_empty() {
            check_no_heaps(header, shape)?;
        }
        let letter = |name: &str| AXES.iter().find(|axis| axis.2.contains(&name)).map(|axis| axis.0);
        let wanted = shape.axes.iter().map(|axis| (letter(&axis.name), axis.len));
        let wanted = Vec::from_iter([(Some('T'), times)].into_iter().chain(wanted).filter(|axis| axis.1 > 1));
        counts.retain(|axis| !ordered.contains(axis));
        let stored = [&counts[..], &ordered].concat();
        let transposition = transposition(&stored, counts.len(), &wanted).ok_or_else(|| {
            let axes =
                Vec::from_iter(stored.iter().map(|(letter, len)| format!("{}={len}", letter.unwrap_or('?'))));
            header.refuse(
                "ORDER",
                &format!("its axes {} cannot be matched with those of {shape}", axes.join(", ")),
            )
        })?;
        Ok(Layout { block_bytes: times * shape.bytes(), elem: shape.elem, is_offset_binary, transposition })
    }

    /// Whether the data is tokens, byte for byte.
    pub fn is_plain(&self) -> bool {
        !self.is_offset_binary && self.transposition.is_empty()
    }

    /// Turns whole blocks into tokens.
    pub fn decode(&self, blocks: &[u8], tokens: &mut [u8]) {
        if self.transposition.is_empty() {
            tokens.copy_from_slice(blocks);
        } else {
            let cells = self.block_bytes / self.elem.bytes();
            let outer = Axis { len: blocks.len() / self.block_bytes, from: cells, to: cells };
            strided::copy(blocks, tokens, self.elem.bytes(), &[&[outer], &self.transposition[..]].concat());
        }
        if self.is_offset_binary {
            // The two encodings differ only in the highest bit of each number.
            let width = self.elem.real().bytes();
            tokens.iter_mut().skip(width - 1).step_by(width).for_each(|byte| *byte ^= 0x80);
        }
    }
}

/// `NBIT` and `NDIM`.
pub(super) fn bits_and_parts(elem: Elem) -> Result<(i64, u64), Problem> {
    match elem.real() {
        Elem::I8 | Elem::I16 | Elem::F32 => {
            Ok((8 * elem.real().bytes() as i64, 1 + u64::from(elem.is_complex())))
        }
        _ => Err(Problem::Unfit(format!("DADA cannot hold {elem}; use a .npy file"))),
    }
}

/// Fails if the header has a sign of heaps, which its `ORDER` does not describe.
fn check_no_heaps(header: &Header, shape: &Shape) -> Result<(), Problem> {
    let advice = "give their layout, as with ORDER TFPT and INNER_T 256";
    if shape.elem.is_complex()
        && header.text("INSTRUMENT").is_some_and(|name| is_among(name, &HEAP_INSTRUMENTS))
    {
        return Err(header.refuse("INSTRUMENT", &format!("it packs samples in heaps, so {advice}")));
    }
    if header.text("ORDER").is_none() && header.text("INNER_T").is_some_and(|it| it != "1") {
        return Err(header.refuse("INNER_T", &format!("the samples are in heaps, so {advice}")));
    }
    let has_several = |bytes: usize| bytes > shape.bytes() && bytes.is_multiple_of(shape.bytes());
    let resolution = header.text("RESOLUTION").and_then(|it| it.parse().ok());
    if header.text("ORDER").is_none() && resolution.is_some_and(has_several) {
        let why =
            format!("that is several samples; if they are in heaps, {advice}, and otherwise add ORDER T");
        return Err(header.refuse("RESOLUTION", &why));
    }
    Ok(())
}

fn check_sizes(header: &Header, counts: &[Lettered], shape: &Shape) -> Result<(), Problem> {
    let (nbit, ndim) = (header.get("NBIT")?.unwrap_or(8), header.get("NDIM")?.unwrap_or(1));
    let values = counts.iter().fold(1, |values, axis| axis.1.saturating_mul(values));
    let (our_nbit, our_ndim) = bits_and_parts(shape.elem)?;
    // Some write floats as -32 bits, as FITS does.
    if (if nbit == -32 { 32 } else { nbit }, ndim, values) != (our_nbit, our_ndim, shape.elements()) {
        return Err(Problem::Unfit(format!(
            "it has NBIT {nbit}, NDIM {ndim} and {values} values in a sample (NBEAM x NANT x NPOL x NCHAN), \
             but {shape} needs {our_nbit}, {our_ndim} and {}",
            shape.elements()
        )));
    }
    if header.get::<u64>("NBIN")? > Some(1) {
        return Err(header.refuse("NBIN", "folded profiles are not a stream of samples"));
    }
    match header.text("STATE") {
        Some(state) if is_among(state, &["Analytic", "Complex"]) != (ndim == 2) => {
            Err(header.refuse("STATE", "complex samples, and no others, are Analytic and have NDIM 2"))
        }
        _ => Ok(()),
    }
}

/// Fails for any other way of writing numbers than ours and offset binary.
fn is_offset_binary(header: &Header, elem: Elem) -> Result<bool, Problem> {
    if elem.real().bytes() > 1 && header.text("ENDIAN").is_some_and(|order| !is_among(order, &["LITTLE"])) {
        return Err(header.refuse("ENDIAN", "rewrite it as LITTLE"));
    }
    let Some(encoding) = header.text("ENCODING") else { return Ok(false) };
    match (&*encoding.replace(['_', '-'], "").to_ascii_uppercase(), elem.real()) {
        ("TWOSCOMPLEMENT", _) | ("FLOAT", Elem::F32) => Ok(false),
        ("OFFSETBINARY", Elem::I8 | Elem::I16) => Ok(true),
        _ => {
            Err(header.refuse("ENCODING", "only TWOSCOMPLEMENT, and OFFSETBINARY for integers, can be read"))
        }
    }
}

/// The axes of a block that `ORDER` names, slowest first. An axis of length one has no bearing on the order.
fn ordered_axes(header: &Header, counts: &[Lettered]) -> Result<Vec<Lettered>, Problem> {
    // The dumps of earlier releases do not state their order.
    let order = header.text("ORDER").unwrap_or(if header.is_ours() { "TPF" } else { "T" });
    // A remark may follow, but `TF P` must not be taken for `TF`.
    let alphabet = if order.contains(char::is_uppercase) { "TBASPF" } else { "tbaspf" };
    let next = header.whole_value("ORDER").and_then(|value| value.split_whitespace().nth(1));
    if next.is_some_and(|word| word.chars().all(|letter| alphabet.contains(letter))) {
        return Err(header.refuse("ORDER", "write its letters as one word, and put # before a remark"));
    }
    // Some recorders call an antenna a signal.
    let mut letters = Vec::from_iter(order.to_ascii_uppercase().replace('S', "A").chars());
    let most = |letter| if letter == 'T' { 2 } else { AXES.iter().filter(|axis| axis.0 == letter).count() };
    if letters.iter().any(|&letter| letters.iter().filter(|&&it| it == letter).count() > most(letter)) {
        return Err(header.refuse("ORDER", "it may have only B, A or S, P and F once each, and T twice"));
    }
    let counted = |letter| counts.iter().copied().find(|axis| axis.0 == Some(letter));
    letters.retain(|&letter| letter == 'T' || counted(letter).is_some());
    letters.dedup();
    let Some(('T', inner)) = letters.split_first() else {
        return Err(header.refuse("ORDER", "time is not its slowest axis, so rewrite it, with baseband say"));
    };
    let inner_time = || match header.get("INNER_T")? {
        Some(len @ 1..) => Ok((Some('T'), len)),
        _ => Err(header.refuse("ORDER", "it has time twice, so INNER_T must give the length of the second")),
    };
    let axes = inner.iter().map(|&letter| counted(letter).map_or_else(inner_time, Ok));
    axes.filter(|axis| !matches!(axis, Ok((_, 1)))).collect()
}

/// How to copy a block with the axes `stored` so that it has those `wanted`, or `None` if that is not certain.
///
/// `ORDER` does not name the first `unplaced` of `stored`. They are taken to lie where the token has them, which is
/// believed only if the others do too.
fn transposition(stored: &[Lettered], unplaced: usize, wanted: &[Lettered]) -> Option<Vec<Axis>> {
    let strides_of = |axes: &[Lettered]| strides(&Vec::from_iter(axes.iter().map(|axis| axis.1)));
    let (from, to) = (strides_of(stored), strides_of(wanted));
    if stored.len() != wanted.len() {
        // One side counts several axes as one, as when antennas and polarisations are all in NPOL. Nothing may move.
        let (few, many) = if from.len() < to.len() { (&from, &to) } else { (&to, &from) };
        let stays =
            |(axis, from): (&Lettered, &usize)| wanted.iter().zip(&to).all(|it| it.0 != axis || it.1 == from);
        let agrees = few.iter().all(|stride| many.contains(stride)) && stored.iter().zip(&from).all(stays);
        return (agrees || stored.len() - unplaced < 2).then(Vec::new);
    }
    // Axes are paired by name, and those that are left by length.
    let mut left =
        Vec::from_iter((0..stored.len()).filter(|&at| wanted.iter().all(|it| it.0 != stored[at].0)));
    let pair = |&(letter, len): &Lettered| match stored.iter().position(|axis| axis.0 == letter) {
        Some(at) => (stored[at].1 == len).then_some(at),
        None => Some(left.remove(left.iter().position(|&at| stored[at].1 == len)?)),
    };
    let places = wanted.iter().map(pair).collect::<Option<Vec<usize>>>()?;
    if places.iter().filter(|&&at| at >= unplaced).is_sorted() {
        return Some(Vec::new());
    }
    let axes = places.iter().zip(to).map(|(&at, to)| Axis { len: stored[at].1, from: from[at], to });
    (unplaced == 0).then(|| axes.collect())
}

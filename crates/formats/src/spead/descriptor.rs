//! Checks what a sender's descriptors say against the layout that the gateway reads.
//!
//! A sender that describes another layout is refused, and never converted. Descriptors are often sent only once,
//! so a gateway that converted by them would misread that sender after a restart.
//! See journal/gateway-decoding.md.

use std::fmt;
use std::time::Duration;

use retune_graph::Shape;
use serde::{Deserialize, Serialize};

use super::packet::{DESCRIPTOR, Number, Packet, big_endian};
use super::{Layout, MAX_PLACED_AXES, Refusal, Stored};
use crate::npy::{Header, describe};

pub(super) const NAME: u64 = 0x10;
pub(super) const MEANING: u64 = 0x11;
const SHAPE: u64 = 0x12;
pub(super) const FORMAT: u64 = 0x13;
pub(super) const DESCRIBED_ID: u64 = 0x14;
pub(super) const NUMPY_HEADER: u64 = 0x15;

// PySPEAD, the first implementation, gives a field and an axis these sizes in every flavour.
const PYSPEAD_FIELD_BYTES: usize = 4;
const PYSPEAD_AXIS_BYTES: usize = 8;

/// A [`Fault`] cuts the name of a type short at this length.
const MAX_TYPE_BYTES: usize = 200;

const BYTE: Scalar = Scalar { kind: 'u', bits: 8, is_big_endian: false, is_swapped: false };

/// What a sender has said of its items. Each is `None` until it is described.
#[derive(Clone, Default)]
pub(super) struct Description {
    /// The items that place a heap, by [`Item::index`].
    integers: [Option<Result<Integer, Fault>>; 1 + MAX_PLACED_AXES],
    /// The size of a heap's samples, unless it varies.
    samples: Option<Result<Option<usize>, Fault>>,
    /// When each [`Item`] was last described.
    heard_at: [Option<Duration>; 2 + MAX_PLACED_AXES],
}

/// How a descriptor contradicts the [`Layout`], or may do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fault {
    pub(super) item: Item,
    found: String,
    /// It is empty if no descriptor has been read, and `found` is then the whole complaint.
    expected: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Item {
    Timestamp,
    Antenna,
    Samples,
    /// Where a heap begins on the axis with this index, which is not the first.
    Place(u8),
}

#[derive(Clone, Copy)]
struct Integer {
    bits: u8,
    is_signed: bool,
}

/// An item's type, from either form of descriptor.
struct ItemType {
    scalar: Scalar,
    /// The axes other than those of length 1. An axis whose length varies is `None`.
    axes: Vec<Option<u64>>,
    is_fortran_order: bool,
}

#[derive(PartialEq)]
struct Scalar {
    /// NumPy's letter for it.
    kind: char,
    bits: u64,
    is_big_endian: bool,
    /// Whether the names of fields show that the parts of complex numbers are out of order.
    is_swapped: bool,
}

impl fmt::Display for Fault {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Fault { item, found, expected } = self;
        if self.is_unread() {
            out.write_str(found)
        } else {
            write!(
                out,
                "its descriptor of the {} says {found}, where the input needs {expected}",
                item.name()
            )
        }
    }
}

impl std::error::Error for Fault {}

impl Fault {
    /// One that is no descriptor's.
    pub(crate) fn other(complaint: String) -> Fault {
        Fault { item: Item::Samples, found: complaint, expected: String::new() }
    }

    /// That of a heap which may have changed the descriptors, and came only in part.
    pub(super) fn unread(heap_number: u64) -> Fault {
        Fault::other(format!("its descriptors in heap {heap_number} have not arrived whole"))
    }

    pub(super) fn is_unread(&self) -> bool {
        self.expected.is_empty()
    }

    pub(super) fn is_bounded(&self) -> bool {
        self.found.len().max(self.expected.len()) <= MAX_TYPE_BYTES
    }
}

impl Item {
    fn name(self) -> &'static str {
        match self {
            Item::Timestamp => "timestamp",
            Item::Antenna => "antenna",
            Item::Samples => "samples",
            Item::Place(_) => "first channel or other place",
        }
    }

    fn index(self) -> usize {
        match self {
            Item::Timestamp => 0,
            Item::Antenna => 1,
            Item::Place(axis) => 1 + usize::from(axis),
            Item::Samples => 1 + MAX_PLACED_AXES,
        }
    }
}

impl Description {
    /// Takes in a heap's descriptors, and returns whether all of them were in this packet.
    pub fn update(&mut self, time: Duration, packet: &Packet, layout: &Layout) -> bool {
        let mut is_complete = true;
        for value in packet.values(DESCRIPTOR) {
            let descriptor = value.and_then(Packet::parse);
            let Some((descriptor, id)) =
                descriptor.zip(descriptor.and_then(|it| it.number(DESCRIBED_ID, None)))
            else {
                is_complete = false;
                continue;
            };
            for (item, _) in layout.item_ids().filter(|it| it.1 == id.value) {
                let found = ItemType::parse(&descriptor);
                match item {
                    Item::Samples => self.samples = Some(check_samples(found, layout)),
                    _ => self.integers[item.index()] = Some(check_integer(item, found)),
                }
                self.heard_at[item.index()] = Some(time);
            }
        }
        is_complete
    }

    pub fn heard_at(&self, item: Item) -> Option<Duration> {
        *self.heard_at.get(item.index())?
    }

    pub fn faults(&self) -> impl Iterator<Item = &Fault> {
        let integers = self.integers.iter().flatten().filter_map(|it| it.as_ref().err());
        integers.chain(self.samples.iter().filter_map(|it| it.as_ref().err()))
    }

    pub fn describes_samples(&self) -> bool {
        self.samples.is_some()
    }

    /// The size of a heap's samples if that is described, or else why the sender cannot be used.
    pub fn check(&self) -> Result<Option<usize>, Fault> {
        match self.faults().next() {
            Some(fault) => Err(fault.clone()),
            None => Ok(self.samples.clone().transpose()?.flatten()),
        }
    }

    /// The packet's timestamp, antenna or other place, if it has the item `id`.
    pub fn number(&self, packet: &Packet, item: Item, id: u64) -> Result<Option<Number>, Refusal> {
        let integer = self.integers[item.index()].clone().transpose()?;
        let number = packet.number(id, integer.map(|it| it.bits));
        match integer.zip(number) {
            Some((Integer { bits, is_signed: true }, number)) if number.value >> (bits - 1) == 1 => {
                Err(Refusal::Misfit(format!("item {id:#x} is negative")))
            }
            _ => Ok(number),
        }
    }
}

/// Whether a packet's payload has the start of a descriptor, or a piece of NumPy's header.
pub(super) fn has_trace(packet: &Packet) -> bool {
    let address_bytes = packet.address_bits / 8;
    let traces: [&[u8]; 2] = [&[0x53, 4, 8 - address_bytes, address_bytes, 0, 0], b"'shape'"];
    traces.iter().any(|trace| packet.payload.windows(trace.len()).any(|it| it == *trace))
}

fn check_integer(item: Item, found: Option<ItemType>) -> Result<Integer, Fault> {
    match &found {
        Some(ItemType {
            scalar: Scalar { kind: kind @ ('u' | 'i'), bits: bits @ 8..=64, is_big_endian, .. },
            axes,
            ..
        }) if axes.is_empty() && bits.is_multiple_of(8) && (*is_big_endian || *bits == 8) => {
            Ok(Integer { bits: *bits as u8, is_signed: *kind == 'i' })
        }
        _ => Err(misdescribed(item, found, "one big-endian integer, such as the format u48")),
    }
}

/// Takes the input's own axes, or those of a sample run together, or a flat array of its numbers or of bytes.
/// Time may not be run together with the antennas alone, since heaps of fewer antennas are described just so.
fn check_samples(found: Option<ItemType>, layout: &Layout) -> Result<Option<usize>, Fault> {
    let of = |shape| ItemType::of(shape).in_the_manner_of(found.as_ref());
    let element = Shape::new(layout.sample.elem, &[]);
    let (mut expected, element) = (of(&layout.sample), of(&element));
    let stored = layout.items.as_ref().map(|it| &it.stored);
    if let Some(stored) = stored.filter(|it| it.is_reordered || it.packed_bits.is_some()) {
        return check_stored(found, element, stored);
    }
    let flat_sample = [expected.axes.iter().copied().product()];
    let fits = |it: &&ItemType| match &it.axes[..] {
        [] | [_] => it.scalar == expected.scalar || it.scalar == BYTE,
        [_time, sample @ ..] => {
            let has_axes = it.axes == expected.axes || sample == expected.axes || sample == flat_sample;
            has_axes && it.scalar == expected.scalar && !it.is_fortran_order
        }
    };
    match found.as_ref().filter(fits) {
        Some(found) => Ok(found.bytes()),
        None => {
            expected.axes.insert(0, None);
            Err(misdescribed(Item::Samples, found, expected))
        }
    }
}

/// Takes just the axes that the layout gives a heap, or a flat array of its numbers or of bytes.
fn check_stored(found: Option<ItemType>, element: ItemType, stored: &Stored) -> Result<Option<usize>, Fault> {
    let (scalar, axes) = match stored.packed_bits {
        Some(bits) => (
            Scalar { kind: 'i', bits: bits as u64, is_big_endian: bits > 8, is_swapped: false },
            vec![stored.bytes.map(|it| (8 * it / bits) as u64)],
        ),
        None => {
            let lens = stored.lens.iter().filter(|it| **it != Some(1)).map(|len| len.map(|it| it as u64));
            (element.scalar, lens.chain(element.axes).collect())
        }
    };
    let expected = ItemType { scalar, axes, is_fortran_order: false };
    let fits = |it: &&ItemType| match it.axes[..] {
        [] | [_] => it.scalar == expected.scalar || it.scalar == BYTE,
        _ => it.axes == expected.axes && it.scalar == expected.scalar && !it.is_fortran_order,
    };
    match found.as_ref().filter(fits) {
        Some(found) => Ok(found.bytes()),
        None => Err(misdescribed(Item::Samples, found, expected)),
    }
}

fn misdescribed(item: Item, found: Option<ItemType>, expected: impl ToString) -> Fault {
    let found = found.map_or("a type that is not an array of plain numbers".into(), |it| it.to_string());
    let [found, expected] =
        [found, expected.to_string()].map(|it| it[..it.floor_char_boundary(MAX_TYPE_BYTES)].into());
    Fault { item, found, expected }
}

/// Replaces a structured type in a NumPy header, such as `[('re','|i1'),('im','|i1')]`, by the type of its fields.
/// Also returns their names. They act as a last axis. It is `None` if their types differ.
fn merge_fields(header: &str) -> Option<(String, Vec<&str>)> {
    let Some((before, rest)) = header.split_once('[') else { return Some((header.into(), vec![""])) };
    let (list, after) = rest.split_once(']')?;
    let fields =
        list.split_terminator(')').map(|it| it.rsplit_once(',').map(|(name, code)| (name, code.trim())));
    let (names, codes): (Vec<_>, Vec<_>) = fields.collect::<Option<_>>()?;
    let code = codes.first().filter(|&first| codes.iter().all(|it| it == first))?;
    Some((format!("{before}{code}{after}"), names))
}

/// Whether the names of two fields contradict a real part and then an imaginary one.
fn are_swapped(names: [&str; 2]) -> bool {
    let words = names.map(words_of);
    let count = |field: usize, word: &str| words[field].split(' ').filter(|&it| it == word).count();
    // A letter that both have names something else, such as the polarisation in `(I_R, Q_R)`.
    let marks = |field: usize, letter| count(field, letter) > count(1 - field, letter);
    ["im", "imag", "imaginary", "quadrature"].into_iter().any(|it| count(0, it) > 0)
        || ["re", "real", "inphase"].into_iter().any(|it| count(1, it) > 0)
        || (marks(0, "i") && marks(1, "r"))
        || (marks(0, "q") && marks(1, "i"))
}

/// The words of a name such as `im_x` or `ImX`, in lower case and with spaces between them.
fn words_of(name: &str) -> String {
    let (letters, mut words) = (Vec::from_iter(format!(" {name} ").chars()), String::new());
    for three in letters.windows(3) {
        if three[1].is_uppercase() && (three[0].is_lowercase() || three[2].is_lowercase()) {
            words.push(' ');
        }
        words.push(if three[1].is_alphabetic() { three[1].to_ascii_lowercase() } else { ' ' });
    }
    words
}

/// Whether the axes have PySPEAD's size. In narrower ones, some length would show in the high bytes.
fn is_pyspead_shape(shape: &[u8]) -> bool {
    !shape.is_empty() && shape.chunks(PYSPEAD_AXIS_BYTES).all(|it| matches!(it, [_, 0, 0, 0, _, _, _, _]))
}

impl ItemType {
    /// A type with more axes is not read, which bounds what is remembered of a sender.
    const MAX_AXES: usize = 16;

    fn of(shape: &Shape) -> ItemType {
        ItemType::from_numpy(&describe(shape)).expect("it is a NumPy header")
    }

    /// Complex floats become a last axis of two real ones, if `other` has real ones.
    fn in_the_manner_of(mut self, other: Option<&ItemType>) -> ItemType {
        if self.scalar.kind == 'c' && other.is_some_and(|it| it.scalar.kind == 'f') {
            (self.scalar.kind, self.scalar.bits) = ('f', self.scalar.bits / 2);
            self.axes.push(Some(2));
        }
        self
    }

    fn parse(descriptor: &Packet) -> Option<ItemType> {
        let field = |id| descriptor.values(id).next().unwrap_or(Some(&[]));
        let address_bytes = usize::from(descriptor.address_bits / 8);
        match field(NUMPY_HEADER)? {
            [] => ItemType::from_format(field(FORMAT)?, field(SHAPE)?, address_bytes),
            header => {
                let mut found = ItemType::from_numpy(str::from_utf8(header).ok()?)?;
                // PySPEAD sends numbers in the opposite byte order to the one that it states.
                let is_pyspead = address_bytes + 1 != PYSPEAD_AXIS_BYTES && is_pyspead_shape(field(SHAPE)?);
                found.scalar.is_big_endian ^= is_pyspead && found.scalar.bits > 8;
                Some(found)
            }
        }
    }

    /// It is `None` if an axis varies.
    fn bytes(&self) -> Option<usize> {
        let bits = self.axes.iter().try_fold(self.scalar.bits, |bits, &len| Some(bits.saturating_mul(len?)));
        bits.map(|it| it.div_ceil(8) as usize)
    }

    fn from_numpy(header: &str) -> Option<ItemType> {
        let (header, fields) = merge_fields(header)?;
        let (Header { code, dims }, storage) = Header::parse(&header)?;
        let (kind, bytes) = code.trim_start_matches(['<', '|']).split_at_checked(1)?;
        let bits = 8 * u64::from(bytes.parse::<u8>().ok()?);
        // All real parts are read as one name, and all imaginary ones as another, to catch `(I0, I1, Q0, Q1)`.
        let pairs = fields.as_chunks::<2>().0;
        let [first, second] = [0, 1].map(|part| Vec::from_iter(pairs.iter().map(|it| it[part])).join(" "));
        let is_swapped = are_swapped([&first, &second]);
        let scalar =
            Scalar { kind: kind.parse().ok()?, bits, is_big_endian: storage.is_big_endian, is_swapped };
        let axes = dims.into_iter().chain([fields.len() as u64]).map(Some).collect();
        ItemType::new(scalar, axes, storage.is_fortran_order)
    }

    /// SPEAD's own form. A field is a letter and a width, and an axis is a flag and a length. The flavour sets their sizes.
    fn from_format(format: &[u8], shape: &[u8], address_bytes: usize) -> Option<ItemType> {
        let is_pyspead = format.chunks(PYSPEAD_FIELD_BYTES).all(|it| matches!(it, [_, 0, 0, 1..=64]));
        let field = format.get(..if is_pyspead { PYSPEAD_FIELD_BYTES } else { 9 - address_bytes })?;
        let axis_bytes = if is_pyspead_shape(shape) { PYSPEAD_AXIS_BYTES } else { 1 + address_bytes };
        let is_plain = b"uif".contains(&field[0]) && format.chunks(field.len()).all(|it| it == field);
        let axes = shape.chunks(axis_bytes).map(|axis| (axis[0] == 0).then(|| big_endian(&axis[1..])));
        // Several equal fields, such as a real and an imaginary part, are a last axis.
        let axes = axes.chain([Some((format.len() / field.len()) as u64)]).collect();
        let scalar = Scalar {
            kind: field[0].into(),
            bits: big_endian(&field[1..]),
            is_big_endian: true,
            is_swapped: false,
        };
        ItemType::new(scalar, axes, false).filter(|_| is_plain && shape.len().is_multiple_of(axis_bytes))
    }

    /// Leaves out whatever makes no difference to the bytes.
    fn new(mut scalar: Scalar, mut axes: Vec<Option<u64>>, is_fortran_order: bool) -> Option<ItemType> {
        scalar.is_big_endian &= scalar.bits > 8;
        axes.retain(|&len| len != Some(1));
        let is_fortran_order = is_fortran_order && axes.len() > 1;
        (axes.len() <= Self::MAX_AXES).then_some(ItemType { scalar, axes, is_fortran_order })
    }
}

impl fmt::Display for ItemType {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Scalar { kind, bits, is_big_endian, is_swapped } = self.scalar;
        if bits > 8 {
            out.write_str(if is_big_endian { "big-endian " } else { "little-endian " })?;
        }
        write!(out, "{kind}{bits}")?;
        for len in &self.axes {
            write!(out, "[{}]", len.map_or("any".into(), |it| it.to_string()))?;
        }
        if is_swapped {
            out.write_str(" with fields that are not in the order (re, im)")?;
        }
        out.write_str(if self.is_fortran_order { " in Fortran order" } else { "" })
    }
}

//! Which items of a heap place it, and how it holds its samples.

use std::collections::BTreeMap;
use std::fmt;

use retune_graph::Shape;

use super::descriptor::{Description, Item};
use super::packet::Packet;
use super::{FIRST_ANTENNA, Refusal, SAMPLE_ITEMS, TIMESTAMP};
use crate::layout::Field;

/// Only so many of a token's first axes can be divided among heaps.
pub(crate) const MAX_PLACED_AXES: usize = 4;

/// Where a heap begins on each of those.
pub type Corner = [u64; MAX_PLACED_AXES];

#[derive(Clone, Debug)]
pub struct Layout {
    /// One heap's part of the input's token.
    pub sample: Shape,
    /// Whether one heap has all the input's antennas, and so need not name them.
    pub covers_array: bool,
    /// It is `None` for the plain layout, in which time is the slowest axis and only the antennas are divided.
    pub items: Option<Items>,
}

#[derive(Clone, Debug)]
pub struct Items {
    pub(crate) timestamp: u64,
    pub(crate) samples: u64,
    /// For each axis of the token that is divided. The first always is.
    pub(crate) fields: Vec<Option<Field>>,
    /// The index of each antenna by its id. It is empty if those are the same.
    pub(crate) antennas: BTreeMap<u64, u64>,
    pub(crate) stored: Stored,
}

/// The array that a heap holds.
#[derive(Clone, Debug)]
pub(crate) struct Stored {
    /// Slowest first. That of time may vary.
    pub lens: Vec<Option<usize>>,
    /// Whether that is another order than the tokens'.
    pub is_reordered: bool,
    pub packed_bits: Option<usize>,
    pub bytes: Option<usize>,
}

impl Layout {
    pub(super) fn timestamp_item(&self) -> u64 {
        self.items.as_ref().map_or(TIMESTAMP, |it| it.timestamp)
    }

    pub(super) fn antenna_item(&self) -> u64 {
        self.items.as_ref().and_then(|it| it.fields[0]).map_or(FIRST_ANTENNA, |it| it.item)
    }

    pub(super) fn sample_items(&self) -> &[u64] {
        self.items.as_ref().map_or(&SAMPLE_ITEMS, |it| std::slice::from_ref(&it.samples))
    }

    /// Each divided axis but the first, by its index.
    fn other_fields(&self) -> impl Iterator<Item = (u8, Field)> {
        let fields = self.items.iter().flat_map(|it| (0..).zip(&it.fields).skip(1));
        fields.filter_map(|(axis, &field)| Some((axis, field?)))
    }

    /// All the items that are read. One id may serve as several.
    pub(super) fn item_ids(&self) -> impl Iterator<Item = (Item, u64)> {
        [(Item::Timestamp, self.timestamp_item()), (Item::Antenna, self.antenna_item())]
            .into_iter()
            .chain(self.other_fields().map(|(axis, field)| (Item::Place(axis), field.item)))
            .chain(self.sample_items().iter().map(|&id| (Item::Samples, id)))
    }

    /// Whether an item is one of those that place a heap.
    pub(super) fn places_by(&self, id: u64) -> bool {
        self.item_ids().any(|it| it.0 != Item::Samples && it.1 == id)
    }

    /// The antenna that a value of its item stands for.
    pub(super) fn antenna(&self, item: u64) -> Result<u64, Refusal> {
        let Some((items, field)) = self.items.as_ref().and_then(|it| Some((it, it.fields[0]?))) else {
            return Ok(item);
        };
        let id = self.place(0, field, item)?;
        let antenna = items.antennas.get(&id).copied().or(items.antennas.is_empty().then_some(id));
        antenna.ok_or_else(|| Refusal::Misfit(format!("antenna id {id} is not among --antenna-ids")))
    }

    /// Where a heap begins on every axis but the first, which is left at 0.
    pub(super) fn corner(&self, packet: &Packet, description: &Description) -> Result<Corner, Refusal> {
        let mut corner = Corner::default();
        for (axis, field) in self.other_fields() {
            let item = description.number(packet, Item::Place(axis), field.item)?;
            let (axis, item) = (usize::from(axis), item.ok_or(Refusal::Unplaced(field.item))?);
            corner[axis] = self.place(axis, field, item.value)?;
        }
        Ok(corner)
    }

    fn place(&self, axis: usize, field: Field, item: u64) -> Result<u64, Refusal> {
        let (name, value, first) = (&self.sample.axes[axis].name, field.of(item), field.first);
        value
            .checked_sub(first)
            .ok_or_else(|| Refusal::Misfit(format!("{name} {value} lies before the first, {first}")))
    }

    /// The size of a heap's samples, given what its packet says of that.
    pub(super) fn heap_bytes(&self, found: Option<usize>) -> Result<Option<usize>, Refusal> {
        match (found, self.items.as_ref().and_then(|it| it.stored.bytes)) {
            (Some(found), Some(needed)) if found != needed => Err(Refusal::Misfit(format!(
                "its samples take {found} bytes, where the layout's take {needed}"
            ))),
            (found, needed) => Ok(found.or(needed)),
        }
    }
}

/// All that descriptors are judged by.
impl fmt::Display for Layout {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}", self.sample)?;
        let Some(Items { timestamp, samples, stored: Stored { lens, packed_bits, .. }, .. }) = &self.items
        else {
            return Ok(());
        };
        write!(out, " at {timestamp:#x} and {:#x}, in {samples:#x} as ", self.antenna_item())?;
        lens.iter().try_for_each(|len| write!(out, "[{}]", len.unwrap_or(0)))?;
        self.other_fields().try_for_each(|(_, field)| write!(out, " at {:#x}", field.item))?;
        packed_bits.map_or(Ok(()), |bits| write!(out, " of {bits} bits"))
    }
}

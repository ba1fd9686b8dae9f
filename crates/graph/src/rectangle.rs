//! The part of an input's token that one source owns.

use std::fmt;
use std::ops::Range;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Region, Shape, Slice, overlap};

/// A range of each of a token's leading axes. Later axes are whole, and a token with no axes counts as having one of
/// length 1. So two rectangles can be compared without their shape, if both [fit](Rectangle::fits) it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Rectangle {
    #[serde(flatten)]
    first: Range<usize>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    others: Vec<Range<usize>>,
}

impl From<Range<usize>> for Rectangle {
    fn from(first: Range<usize>) -> Rectangle {
        Rectangle { first, others: Vec::new() }
    }
}

impl Rectangle {
    pub fn whole(shape: &Shape) -> Rectangle {
        Rectangle::of_region(shape, &shape.whole())
    }

    pub fn of(shape: &Shape, slice: &Slice) -> Rectangle {
        Rectangle::of_region(shape, &shape.region(slice))
    }

    pub fn of_region(shape: &Shape, region: &Region) -> Rectangle {
        let last_cut = region.0.iter().zip(&shape.axes).rposition(|(range, axis)| *range != (0..axis.len));
        let mut ranges = region.0.iter().take(last_cut.unwrap_or(0) + 1).cloned();
        Rectangle { first: ranges.next().unwrap_or(0..1), others: ranges.collect() }
    }

    /// Along the first axis.
    pub fn first(&self) -> Range<usize> {
        self.first.clone()
    }

    pub fn ranges(&self) -> impl Iterator<Item = &Range<usize>> {
        std::iter::once(&self.first).chain(&self.others)
    }

    /// Whether it is a part of such a token that is not empty, and is written as [`Rectangle::of`] would write it.
    pub fn fits(&self, shape: &Shape) -> bool {
        let region = self.region(shape);
        shape.whole().contains(&region)
            && region.elements() > 0
            && Rectangle::of_region(shape, &region) == *self
    }

    pub fn region(&self, shape: &Shape) -> Region {
        let mut ranges = self.ranges().cloned();
        Region(shape.axes.iter().map(|axis| ranges.next().unwrap_or(0..axis.len)).collect())
    }

    /// It names only the axes that are cut.
    pub fn slice(&self, shape: &Shape) -> Slice {
        let cut = shape.axes.iter().zip(self.ranges()).filter(|(axis, range)| **range != (0..axis.len));
        Slice(cut.map(|(axis, range)| (axis.name.clone(), range.clone())).collect())
    }

    pub fn elements(&self, shape: &Shape) -> usize {
        let whole_axes = shape.axes.iter().skip(1 + self.others.len()).map(|axis| axis.len);
        self.ranges().map(Range::len).chain(whole_axes).product()
    }

    pub fn overlaps(&self, other: &Rectangle) -> bool {
        self.ranges().zip(other.ranges()).all(|(ours, theirs)| overlap(ours, theirs).is_some())
    }
}

impl fmt::Display for Rectangle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.first)?;
        self.others.iter().try_for_each(|range| write!(f, ",{range:?}"))
    }
}

/// In the control store and in messages, a rectangle is its first range. If it has more, it is this impossible range and
/// then all its own.
const ESCAPE: Range<usize> = Range { start: 1, end: 0 };

impl Serialize for Rectangle {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            Rectangle::serialize(self, serializer)
        } else if self.others.is_empty() && self.first != ESCAPE {
            self.first.serialize(serializer)
        } else {
            (ESCAPE, (&self.first, &self.others)).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Rectangle {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Rectangle, D::Error> {
        match deserializer.is_human_readable() {
            true => Rectangle::deserialize(deserializer),
            false => deserializer.deserialize_tuple(2, CompactVisitor),
        }
    }
}

struct CompactVisitor;

impl<'de> Visitor<'de> for CompactVisitor {
    type Value = Rectangle;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a rectangle")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Rectangle, A::Error> {
        let first: Range<usize> = items.next_element()?.ok_or_else(|| Error::invalid_length(0, &self))?;
        if first != ESCAPE {
            return Ok(first.into());
        }
        let (first, others) = items.next_element()?.ok_or_else(|| Error::invalid_length(1, &self))?;
        Ok(Rectangle { first, others })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Elem;

    fn shape() -> Shape {
        Shape::new(Elem::Ci8, &[("antenna", 4), ("pol", 2), ("channel", 8)])
    }

    fn of(ranges: &[(&str, Range<usize>)]) -> Rectangle {
        Rectangle::of(
            &shape(),
            &Slice(ranges.iter().map(|(axis, it)| (axis.to_string(), it.clone())).collect()),
        )
    }

    #[test]
    fn a_part_has_only_one_spelling_that_fits() {
        assert_eq!(of(&[("antenna", 1..3), ("pol", 0..2)]), Rectangle::from(1..3));
        assert_eq!(of(&[("channel", 2..4)]).to_string(), "0..4,0..2,2..4");
        let fits =
            |others: &[Range<usize>]| Rectangle { first: 0..4, others: others.to_vec() }.fits(&shape());
        assert!(fits(&[]) && fits(&[0..2, 2..4]));
        assert!(
            !fits(&[0..2, 0..8])
                && !fits(&[0..2, 2..9])
                && !fits(&[1..1, 2..4])
                && !fits(&[0..1, 0..1, 0..1])
        );
        let scalar = Shape::new(Elem::U8, &[]);
        assert!(Rectangle::whole(&scalar).fits(&scalar) && !Rectangle::from(0..2).fits(&scalar));
    }

    #[test]
    fn rectangles_overlap_only_if_they_do_along_every_axis() {
        let corner = of(&[("pol", 0..1), ("channel", 0..4)]);
        assert_eq!(corner.elements(&shape()), 16);
        assert!(corner.overlaps(&Rectangle::from(3..4)) && corner.overlaps(&of(&[("channel", 3..5)])));
        assert!(!corner.overlaps(&of(&[("pol", 1..2)])) && !corner.overlaps(&of(&[("channel", 4..8)])));
    }
}

//! The copy routine against a copy of one element at a time.

use std::ops::Range;

use proptest::prelude::*;
use retune_graph::{Name, Part, Region, StreamId, gather};

/// Tokens are numbered from far along a stream, and dimension 0 is time.
fn name(dimensions: &[Range<usize>]) -> Name {
    let token = |at: usize| (1 << 40) + at as u64;
    let tokens = token(dimensions[0].start)..token(dimensions[0].end);
    Name { stream: StreamId(0), tokens, region: Region(dimensions[1..].iter().cloned().collect()) }
}

/// A number for each element of a box that says where it lies, in C order.
fn places(dimensions: &[Range<usize>]) -> Vec<usize> {
    dimensions.iter().fold(vec![0], |outer, range| {
        outer.iter().flat_map(|place| range.clone().map(move |at| place * 6 + at)).collect()
    })
}

fn part(dimensions: &[Range<usize>], size: usize) -> Part {
    let element = |place: usize| {
        (place as u128 * 0x0123_4567_89ab_cdef_1357_9bdf + 1).to_le_bytes().into_iter().take(size)
    };
    Part { name: name(dimensions), bytes: places(dimensions).into_iter().flat_map(element).collect() }
}

/// Two boxes, whose sides are often the same and now and then empty.
fn boxes() -> impl Strategy<Value = (Vec<Range<usize>>, Vec<Range<usize>>)> {
    let side = || {
        (0..3usize, prop_oneof![1 => Just(0), 20 => 1..4usize]).prop_map(|(start, len)| start..start + len)
    };
    let sides = prop_oneof![(side(), side()), side().prop_map(|side| (side.clone(), side))];
    prop::collection::vec(sides, 1..=4).prop_map(|sides| sides.into_iter().unzip())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn a_copy_moves_what_is_shared_and_touches_nothing_else((from, to) in boxes(), size in 1..=16usize) {
        let (had, wanted) = (places(&from), part(&to, size));
        let mut into = vec![0xee; wanted.bytes.len()];
        let copied = part(&from, size).copy_into(&wanted.name, &mut into);
        prop_assert_eq!(copied, places(&to).iter().filter(|place| had.contains(place)).count());
        for ((place, got), right) in places(&to).iter().zip(into.chunks(size)).zip(wanted.bytes.chunks(size)) {
            prop_assert_eq!(got, if had.contains(place) { right } else { &[0xee; 16][..size] });
        }
    }

    #[test]
    fn what_lies_in_one_stretch_is_shared_and_the_rest_copied((a, b) in boxes(), size in 1..=16usize) {
        let outer: Vec<_> = a.iter().zip(&b).map(|(a, b)| a.start.min(b.start)..a.end.max(b.end)).collect();
        let (whole, inner) = (part(&outer, size), part(&a, size));
        prop_assert_eq!(&whole.extract(&inner.name), &inner);
        if !inner.bytes.is_empty() {
            let in_a_row = places(&outer).windows(inner.name.elements()).any(|window| window == places(&a));
            prop_assert_eq!(whole.stretch(&inner.name), in_a_row.then_some(inner.bytes));
        }
    }

    #[test]
    fn the_halves_of_a_value_gather_into_it((whole, _) in boxes(), side in 0..4usize, size in 1..=16usize) {
        let (side, mut low, mut high) = (side % whole.len(), whole.clone(), whole.clone());
        low[side].end = whole[side].start.midpoint(whole[side].end);
        high[side].start = low[side].end;
        let whole = part(&whole, size);
        let mut into = vec![0; whole.bytes.len()];
        gather(&[part(&high, size), part(&low, size)], &whole.name, &mut into);
        prop_assert_eq!(into, whole.bytes);
    }
}

//! A heap that names no antenna is never stored under another's. `exact_heaps` checks that of every byte.

use super::descriptors::fully_described;
use super::*;

/// Sends each heap's number, time and antenna, and whether it names that, which it does with descriptors. Returns how
/// many were placed.
fn placed(heaps: &[(u64, u64, u64, bool)]) -> f64 {
    let sent = heaps.iter().map(|&(number, time, antenna, is_named)| {
        let heap = Heap::new(number, time * HEAP, antenna);
        if is_named { fully_described(heap) } else { heap.without(ANTENNA) }.whole()
    });
    let found = decode(options(), sent);
    assert_eq!(found.refusals, vec![Refusal::Unnamed; heaps.len() - found.pieces.len()]);
    found.exact_heaps()
}

#[test]
fn an_antenna_that_is_named_once_holds_while_no_heap_is_missing() {
    assert_eq!(placed(&Vec::from_iter((0..500).map(|it| (it + 1, it, 3, it == 0)))), 500.0);
    let in_order_of =
        |numbers: &[u64]| placed(&Vec::from_iter(numbers.iter().map(|&it| (it, it, 3, it == 1))));
    assert_eq!(in_order_of(&[1, 2, 2, 3, 1, 4]), 6.0, "repeats do no harm");
    assert_eq!(in_order_of(&[1, 3, 2, 4, 5]), 4.0, "only the heap that overtook is refused");
    assert_eq!(in_order_of(&[2, 3]), 0.0, "the gateway came too late to hear the name");
}

#[test]
fn a_sender_that_does_not_begin_with_descriptors_must_name_each_heap() {
    for later_antenna in [0, 1] {
        let later = |number| Heap::new(number, (number - 1) * HEAP, later_antenna).without(ANTENNA);
        let sent = [Heap::new(1, 0, 1), later(2), fully_described(later(3)), later(4)];
        let found = decode(options(), sent.map(|it| it.whole()));
        assert_eq!((found.exact_heaps(), found.refusals), (1.0, vec![Refusal::Unnamed; 3]));
    }
}

#[test]
fn a_lost_heap_may_have_named_another_antenna() {
    assert_eq!(placed(&[(1, 0, 0, true), (2, 1, 0, false), (4, 3, 1, false), (5, 4, 1, false)]), 2.0);
}

#[test]
fn a_socket_that_sends_for_several_antennas_must_name_each_heap() {
    assert_eq!(placed(&[(1, 0, 0, true), (2, 0, 1, true), (3, 1, 0, false), (4, 1, 1, false)]), 2.0);
}

#[test]
fn a_socket_that_names_all_its_antennas_but_one_passes_no_name_on() {
    assert_eq!(placed(&[(1, 0, 0, false), (2, 0, 1, true), (3, 1, 0, false)]), 1.0);
    assert_eq!(placed(&[(1, 0, 1, true), (2, 0, 0, false), (3, 1, 1, true), (4, 1, 0, false)]), 2.0);
    assert_eq!(placed(&[(1, 0, 1, true), (2, 1, 0, false), (3, 1, 1, true), (4, 2, 0, false)]), 2.0);
}

#[test]
fn a_shared_socket_is_found_out_although_one_of_its_names_is_lost() {
    assert_eq!(placed(&[(2, 0, 1, true), (3, 1, 0, false)]), 1.0, "its first heap is missing");
    assert_eq!(placed(&[(1, 0, 1, true), (2, 1, 0, false), (3, 1, 1, false)]), 1.0, "it counts from 0");
    assert_eq!(placed(&[(1, 0, 1, true), (2, 1, 0, false), (2, 1, 1, false)]), 1.0, "each antenna counts");

    let unnamed = |antenna| Heap::new(2, HEAP, antenna).without(ANTENNA);
    let slow = [(0, fully_described(Heap::new(1, 0, 1))), (1000, unnamed(0)), (1099, unnamed(1))];
    assert_eq!(
        decode_arrivals(options(), slow.map(|(at, it)| (arrival(1, at), it.whole()))).exact_heaps(),
        1.0
    );
}

#[test]
fn a_sender_that_restarts_unheard_does_not_get_its_predecessors_antenna() {
    assert_eq!(placed(&[(1, 0, 0, true), (2, 1, 0, false), (2, 1, 1, false), (3, 2, 1, false)]), 1.0);
    assert_eq!(placed(&[(1, 0, 0, true), (2, 1, 0, false), (2, 0, 1, false), (3, 2, 1, false)]), 2.0);
    assert_eq!(placed(&[(1, 0, 0, true), (2, 1, 0, false), (3, 4, 1, false), (4, 5, 1, false)]), 2.0);
}

#[test]
fn parts_of_heaps_need_no_antenna_only_if_one_heap_covers_the_array() {
    let sent = [
        vec![fully_described(Heap::new(1, 0, 0)).whole()],
        Heap::new(2, HEAP, 0).without(ANTENNA).packets(64, true),
    ]
    .concat();
    assert_eq!(decode(options(), sent.clone()).exact_heaps(), 1.0);
    let layout = Layout { covers_array: true, ..options().layout };
    assert_eq!(decode(DecoderOptions { layout, ..options() }, sent).exact_heaps(), 2.0);
}

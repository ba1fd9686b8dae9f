//! Whatever descriptors say is heeded or refused.

use super::*;

/// An item's type, in either form.
#[derive(Clone, Copy, Debug)]
enum Type {
    Numpy(&'static str, &'static str),
    Fortran(&'static str, &'static str),
    /// Fields and axes. An axis of length 0 varies.
    Format(&'static [(u8, u64)], &'static [u64]),
}

use Type::*;

const RIGHT: Type = Numpy("|i1", "64, 2");
const WRONG: Type = Numpy("|u1", "64, 2");

/// Puts a descriptor before the heap's other items.
fn described(mut heap: Heap, id: u64, its_type: Type) -> Heap {
    let header =
        |code, order, shape| format!("{{'descr': '{code}', 'fortran_order': {order}, 'shape': ({shape})}}");
    let address_bytes = usize::from(heap.address_bits / 8);
    let pair = |first: u8, value: u64, bytes: usize| [&[first], &value.to_be_bytes()[8 - bytes..]].concat();
    let (format, shape, numpy) = match its_type {
        Numpy(code, shape) => (vec![], vec![], header(code, "False", shape)),
        Fortran(code, shape) => (vec![], vec![], header(code, "True", shape)),
        Format(fields, axes) => (
            fields.iter().flat_map(|&(kind, bits)| pair(kind, bits, 8 - address_bytes)).collect(),
            axes.iter().flat_map(|&len| pair(u8::from(len == 0), len, address_bytes)).collect(),
            String::new(),
        ),
    };
    let items =
        vec![(0x10, b"name".into()), (0x11, vec![]), (0x13, format), (0x12, shape), (0x15, numpy.into())];
    let descriptor = Heap { immediates: vec![(0x14, id)], items, states_size: true, ..heap.clone() };
    heap.items.insert(0, (5, descriptor.whole()));
    heap
}

pub fn fully_described(heap: Heap) -> Heap {
    let heap = described(described(heap, TIMESTAMP, Format(&[(b'u', 32)], &[])), ANTENNA, Numpy(">i2", ""));
    described(heap, SAMPLES, Format(&[(b'i', 8)], &[0, 2]))
}

#[test]
fn a_type_is_taken_only_if_its_bytes_mean_what_they_would_without_it() {
    let cases = [
        (SAMPLES, RIGHT, true),
        (SAMPLES, Numpy(">i1", "64, 1, 2"), true),
        (SAMPLES, Format(&[(b'i', 8)], &[0, 1, 2]), true),
        (SAMPLES, Format(&[(b'i', 8), (b'i', 8)], &[64]), true),
        (SAMPLES, Numpy("|i1", "128,"), true),
        (SAMPLES, Format(&[(b'u', 8)], &[0]), true),
        (SAMPLES, WRONG, false),
        (SAMPLES, Numpy("<i2", "32, 2"), false),
        (SAMPLES, Numpy("|i1", "2, 64"), false),
        (SAMPLES, Numpy("<i2", "64,"), false),
        (SAMPLES, Numpy("|i1", "32, 4"), false),
        (SAMPLES, Numpy("|i1", "32, 2, 2"), false),
        (SAMPLES, Numpy("O", "64, 2"), false),
        (SAMPLES, Fortran("|i1", "64, 2"), false),
        (SAMPLES, Format(&[(b'i', 4)], &[128, 2]), false),
        (SAMPLES, Format(&[(b'i', 8), (b'u', 8)], &[64]), false),
        (SAMPLES, Format(&[], &[]), false),
        (TIMESTAMP, Format(&[(b'u', 40)], &[]), true),
        (TIMESTAMP, Numpy(">i4", "1,"), true),
        (TIMESTAMP, Numpy("<u4", ""), false),
        (TIMESTAMP, Numpy(">f4", ""), false),
        (TIMESTAMP, Format(&[(b'u', 36)], &[]), false),
        (TIMESTAMP, Format(&[(b'u', 16)], &[2]), false),
        (ANTENNA, Numpy("|u1", ""), true),
        (ANTENNA, Numpy("<u2", ""), false),
        (ANTENNA, Format(&[(b'c', 8)], &[]), false),
    ];
    for ((id, its_type, is_taken), address_bits) in cases.into_iter().flat_map(|it| [(it, 48), (it, 40)]) {
        let heap = |number| Heap { address_bits, ..Heap::new(number, number * HEAP, 1) };
        let first = described(heap(1), id, its_type);
        let alone = described(Heap { address_bits, ..Heap::empty(0) }, id, its_type);
        let reversed = |packets: Vec<Vec<u8>>| packets.into_iter().rev().collect();
        for start in [
            vec![first.whole()],
            reversed(first.packets(40, true)),
            Heap { states_size: false, ..first }.packets(40, true),
            [alone.packets(40, false), vec![heap(1).whole()]].concat(),
            [reversed(alone.packets(40, true)), vec![heap(1).whole()]].concat(),
        ] {
            let sent = [start, vec![heap(2).whole()]].concat();
            let found = decode(options(), sent.clone());
            assert_eq!(found.exact_heaps(), if is_taken { 2.0 } else { 0.0 }, "{id:#x} as {its_type:?}");
            assert!(sent.iter().all(|it| found.salvage.contains(it) != is_taken), "{id:#x} as {its_type:?}");
        }
    }
}

#[test]
fn the_refusal_of_big_endian_samples_says_what_was_found_and_what_is_needed() {
    let layout =
        Layout { sample: Shape::new(Elem::Ci16, &[("antenna", 1)]), covers_array: false, items: None };
    let refusals = |its_type| {
        let options = DecoderOptions { layout: layout.clone(), ..options() };
        decode(options, [described(Heap::new(1, 0, 0), SAMPLES, its_type).whole()]).refusals
    };
    assert_eq!(refusals(Numpy("<i2", "32, 2")), []);
    assert_eq!(
        refusals(Format(&[(b'i', 16)], &[32, 2]))[0].to_string(),
        "its descriptor of the samples says big-endian i16[32][2], where the input needs little-endian i16[any][2]"
    );
}

#[test]
fn a_described_timestamp_wraps_at_its_own_width_and_a_negative_antenna_is_refused() {
    let found =
        decode(options(), [fully_described(Heap::new(1, 0, 0)).whole(), Heap::new(2, 0, 0xffff).whole()]);
    assert_eq!((found.exact_heaps(), found.timestamp_bits, found.refusals.len()), (1.0, 32, 1));
}

#[test]
fn samples_of_another_size_than_described_are_refused() {
    for (shape, states_size) in [("32, 2", true), ("32, 2", false), ("128, 2", true)] {
        let sent =
            described(Heap { states_size, ..Heap::new(1, 0, 0) }, SAMPLES, Numpy("|i1", shape)).whole();
        let found = decode(options(), [sent.clone()]);
        assert_eq!((found.exact_heaps(), found.salvage), (0.0, vec![sent]));
    }
}

#[test]
fn descriptors_that_change_apply_from_their_own_heap_on() {
    let types = [Some(RIGHT), None, Some(WRONG), None, Some(RIGHT), None];
    let sent = types.into_iter().zip(0..).flat_map(|(its_type, number)| {
        let heap = its_type
            .into_iter()
            .fold(Heap::new(number, number * HEAP, 0), |heap, it| described(heap, SAMPLES, it));
        heap.packets(64, true).into_iter().rev().map(move |it| (arrival(1, 1000 * number), it))
    });
    let found = decode_arrivals(options(), sent);
    assert_eq!(found.exact_heaps(), 4.0);
    assert!(found.pieces.iter().all(|it| !(2..4).contains(&(it.0 / HEAP))));
}

#[test]
fn a_sender_whose_first_descriptors_came_in_part_is_refused_until_they_come_again() {
    let descriptors = |number| described(Heap::empty(number), SAMPLES, RIGHT);
    let sent = [
        descriptors(1).packets(64, false).remove(0),
        Heap::new(2, 0, 0).whole(),
        descriptors(3).whole(),
        Heap::new(4, HEAP, 0).whole(),
    ];
    let found = decode_arrivals(options(), (0..).map(|it| arrival(1, 1000 * it)).zip(sent));
    assert_eq!((found.exact_heaps(), found.refusals), (1.0, vec![Refusal::Undescribed]));
}

#[test]
fn descriptors_that_came_in_part_bind_other_decoders_unless_one_has_heard_them_whole() {
    let (packets, second) =
        (described(Heap::empty(1), SAMPLES, RIGHT).packets(64, false), Duration::from_secs(1));
    let [mut partial, mut deaf, mut whole] = [1, 0, packets.len()].map(|count| {
        let (mut decoder, found) = (Decoder::new(options()), &mut Found::default());
        packets[..count].iter().for_each(|it| decoder.handle_datagram(arrival(1, 0), it, found));
        decoder.handle_time(second / 4, found);
        decoder
    });
    let is_used = |decoder: &mut Decoder, verdicts: &[_]| {
        let mut found = Found::default();
        decoder.handle_verdicts(second / 2, verdicts);
        decoder.handle_time(second, &mut found);
        decoder.handle_datagram(arrival(1, 1000), &Heap::new(2, 0, 0).whole(), &mut found);
        found.exact_heaps() > 0.0
    };
    let refusal = partial.verdicts();
    assert_eq!([&mut partial, &mut deaf, &mut whole].map(|it| is_used(it, &refusal)), [false, false, true]);
    assert_eq!([&mut partial, &mut deaf].map(|it| is_used(it, &whole.verdicts())), [true, true]);
}

#[test]
fn samples_before_the_descriptors_are_used_only_if_the_layout_is_stated() {
    // Whether the layout is stated, and whether the descriptors fit. Then the heaps that are used and set aside.
    let cases =
        [(false, RIGHT, 1.0, 1), (false, WRONG, 0.0, 1), (true, RIGHT, 2.0, 0), (true, WRONG, 1.0, 0)];
    for ((is_layout_stated, its_type, used, set_aside), delay) in
        cases.into_iter().flat_map(|it| [1, 1000, 3_600_000].map(|delay| (it, delay)))
    {
        let sent = [(0, Heap::new(1, 0, 0)), (delay, described(Heap::new(2, HEAP, 0), SAMPLES, its_type))];
        let sent = sent.map(|(time, heap)| (arrival(1, time), heap.whole()));
        let found = decode_arrivals(DecoderOptions { is_layout_stated, ..options() }, sent);
        assert_eq!(
            (found.exact_heaps(), found.undescribed),
            (used, set_aside),
            "{its_type:?} after {delay} ms"
        );
    }
}

#[test]
fn descriptors_apply_to_no_other_socket_of_their_host() {
    for (is_layout_stated, its_type, used) in [(false, RIGHT, 0.0), (false, WRONG, 0.0), (true, WRONG, 1.0)] {
        let sent = [
            (arrival(1, 0), described(Heap::empty(1), SAMPLES, its_type)),
            (arrival(2, 1000), Heap::new(1, 0, 1)),
        ];
        let options = DecoderOptions { is_layout_stated, ..options() };
        assert_eq!(decode_arrivals(options, sent.map(|(at, it)| (at, it.whole()))).exact_heaps(), used);
    }
}

#[test]
fn a_socket_that_has_fitted_is_used_by_later_decoders_of_its_layout_until_it_contradicts_that() {
    let unstated = || DecoderOptions { is_layout_stated: false, ..options() };
    let hear = |decoder: &mut Decoder, port, heap: Heap| {
        let mut found = Found::default();
        decoder.handle_datagram(arrival(port, 0), &heap.whole(), &mut found);
        found.pieces.len()
    };
    let ([mut first, mut later], heap) = ([unstated(), unstated()].map(Decoder::new), || Heap::new(1, 0, 0));
    hear(&mut first, 1, described(heap(), SAMPLES, RIGHT));
    hear(&mut first, 2, described(heap(), SAMPLES, WRONG));
    hear(&mut first, 3, heap());
    assert_eq!(hear(&mut later, 1, heap()), 0);
    later.handle_fitting_sockets(&first.fitting_sockets());
    assert_eq!([1, 2, 3].map(|port| hear(&mut later, port, heap())), [1, 0, 0]);

    let layout = Layout { sample: Shape::new(Elem::Ci16, &[("antenna", 1)]), ..options().layout };
    let mut other = Decoder::new(DecoderOptions { layout, ..unstated() });
    other.handle_fitting_sockets(&first.fitting_sockets());
    assert_eq!(hear(&mut other, 1, heap()), 0);

    assert_eq!(later.fitting_sockets(), first.fitting_sockets());
    assert_eq!([described(heap(), SAMPLES, WRONG), heap()].map(|it| hear(&mut later, 1, it)), [0, 0]);
    first.handle_verdicts(Duration::ZERO, &later.verdicts());
    assert_eq!((first.fitting_sockets(), later.fitting_sockets()), (vec![], vec![]));
}

#[test]
fn a_refusal_that_another_decoder_ends_still_holds_for_packets_that_had_arrived() {
    let milliseconds = Duration::from_millis;
    let hear = |decoder: &mut Decoder, time, heap: Heap| {
        let mut found = Found::default();
        decoder.handle_datagram(arrival(1, time), &heap.whole(), &mut found);
        decoder.handle_time(milliseconds(time + 100), &mut found);
        found.exact_heaps()
    };
    let ([mut quick, mut slow], heap) = ([options(), options()].map(Decoder::new), || Heap::new(1, 0, 0));
    assert_eq!(hear(&mut quick, 0, described(heap(), SAMPLES, WRONG)), 0.0);
    assert_eq!(hear(&mut slow, 0, heap()), 1.0);
    let refusal = quick.verdicts();
    slow.handle_verdicts(milliseconds(100), &refusal);
    assert!(slow.may_have_misread(arrival(1, 0).sender, 0));

    assert_eq!(hear(&mut quick, 500, described(heap(), SAMPLES, RIGHT)), 1.0);
    slow.handle_verdicts(milliseconds(510), &quick.verdicts());
    assert_eq!([200, 450, 600].map(|time| hear(&mut slow, time, heap())), [0.0, 0.0, 1.0]);
    slow.handle_verdicts(milliseconds(700), &refusal);
    assert_eq!(hear(&mut slow, 800, heap()), 1.0);
}

#[test]
fn a_headless_heap_of_samples_refuses_nothing_more_but_the_tail_of_descriptors_does() {
    let exact_heaps = |headless: Heap| {
        let sent = [
            described(Heap::empty(1), SAMPLES, RIGHT).whole(),
            Heap::new(2, 0, 0).whole(),
            headless.packets(64, false).pop().unwrap(),
            Heap::new(4, 2 * HEAP, 0).whole(),
        ];
        decode_arrivals(options(), (0..).map(|it| arrival(1, 1000 * it)).zip(sent)).exact_heaps()
    };
    assert_eq!(exact_heaps(Heap::new(3, HEAP, 0)), 2.0);
    assert_eq!(exact_heaps(described(Heap::new(3, HEAP, 0), SAMPLES, WRONG)), 1.0);
    assert_eq!(exact_heaps(described(Heap::empty(3), SAMPLES, WRONG)), 1.0);
    let of_the_same_size = [vec![b' '; 2 * HEAP as usize - 17], b"'shape': (64, 2)}".into()].concat();
    assert_eq!(exact_heaps(Heap { items: vec![(5, of_the_same_size)], ..Heap::empty(3) }), 1.0);
}

#[test]
fn a_verdict_that_is_told_late_is_overruled_only_if_it_is_on_the_heap_that_came_whole() {
    let is_used = |missed_at| {
        let heap = described(Heap::empty(1), SAMPLES, RIGHT);
        let ([mut partial, mut whole], mut found) =
            ([(); 2].map(|()| Decoder::new(options())), Found::default());
        whole.handle_datagram(arrival(1, 0), &heap.whole(), &mut found);
        partial.handle_datagram(arrival(1, missed_at), &heap.packets(64, false)[0], &mut found);
        let told_at = Duration::from_secs(9);
        partial.handle_time(told_at, &mut found);
        whole.handle_verdicts(told_at, &partial.verdicts());
        whole.handle_datagram(arrival(1, 10_000), &Heap::new(2, 0, 0).whole(), &mut found);
        whole.handle_time(Duration::MAX, &mut found);
        found.exact_heaps() > 0.0
    };
    // The later one is another heap, whose sender has used the number again.
    assert_eq!([0, 5000].map(is_used), [true, false]);
}

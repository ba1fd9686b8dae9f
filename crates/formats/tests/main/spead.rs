//! Decoding: every sample is either placed where its sender meant, or refused with its datagram intact.

mod descriptors;
mod naming;
mod salvage;

use std::net::SocketAddr;
use std::time::Duration;

use proptest::prelude::*;
use retune_formats::spead::{Arrival, Decoder, DecoderOptions, Handler, Layout, Packetizer, Piece, Refusal};
use retune_graph::{Elem, Shape, Slice};

const TIMESTAMP: u64 = 0x1600;
const ANTENNA: u64 = 0x3101;
const SAMPLES: u64 = 0x3300;
/// The samples in a heap, of two bytes each.
const HEAP: u64 = 64;

/// A heap as a sender means it.
#[derive(Clone)]
struct Heap {
    number: u64,
    address_bits: u8,
    states_size: bool,
    immediates: Vec<(u64, u64)>,
    items: Vec<(u64, Vec<u8>)>,
}

fn samples(timestamp: u64, antenna: u64) -> Vec<u8> {
    (0..2 * HEAP).map(|byte| (byte + timestamp / HEAP * 7 + antenna * 31) as u8).collect()
}

impl Heap {
    fn empty(number: u64) -> Heap {
        Heap { number, address_bits: 48, states_size: true, immediates: vec![], items: vec![] }
    }

    fn new(number: u64, timestamp: u64, antenna: u64) -> Heap {
        let immediates = vec![(TIMESTAMP, timestamp), (ANTENNA, antenna)];
        Heap { immediates, items: vec![(SAMPLES, samples(timestamp, antenna))], ..Heap::empty(number) }
    }

    fn without(mut self, id: u64) -> Heap {
        self.immediates.retain(|it| it.0 != id);
        self
    }

    fn whole(&self) -> Vec<u8> {
        self.packets(usize::MAX, false).remove(0)
    }

    fn packets(&self, payload_bytes: usize, repeats_pointers: bool) -> Vec<Vec<u8>> {
        let bits = self.address_bits;
        let immediate = |&(id, value): &(u64, u64)| 1 << 63 | id << bits | value;
        let (mut pointers, mut payload) = (Vec::from_iter(self.immediates.iter().map(immediate)), Vec::new());
        for (id, value) in &self.items {
            pointers.push(id << bits | payload.len() as u64);
            payload.extend(value);
        }
        let packets = payload.chunks(payload_bytes).enumerate().map(|(index, part): (_, &[u8])| {
            let mut place =
                vec![(1, self.number), (3, (index * payload_bytes) as u64), (4, part.len() as u64)];
            place.extend(self.states_size.then_some((2, payload.len() as u64)));
            let mut words = Vec::from_iter(place.iter().map(immediate));
            words.extend(pointers.iter().filter(|_| index == 0 || repeats_pointers));
            let head = [0x53, 4, 8 - bits / 8, bits / 8, 0, 0, 0, words.len() as u8];
            [&head[..], &Vec::from_iter(words.into_iter().flat_map(u64::to_be_bytes)), part].concat()
        });
        packets.collect()
    }
}

#[derive(Default)]
struct Found {
    /// The timestamp, antenna, offset and bytes of each piece that has any.
    pieces: Vec<(u64, u64, usize, Vec<u8>)>,
    /// How many other pieces there were, whose layout is not known.
    undescribed: usize,
    timestamp_bits: u8,
    refusals: Vec<Refusal>,
    salvage: Vec<Vec<u8>>,
    stops: usize,
}

impl Handler for Found {
    fn piece(&mut self, piece: Piece) -> Result<(), Refusal> {
        if !piece.is_layout_known {
            self.undescribed += 1;
        } else if !piece.bytes.is_empty() {
            self.pieces.push((piece.timestamp.value, piece.corner[0], piece.offset, piece.bytes.into()));
        }
        self.timestamp_bits = piece.timestamp.bits;
        Ok(())
    }

    fn stop(&mut self, _: Arrival) {
        self.stops += 1;
    }

    fn refuse(&mut self, _: Arrival, datagram: &[u8], refusal: &Refusal) {
        self.refusals.push(refusal.clone());
        self.salvage.push(datagram.into());
    }

    fn context(&mut self, _: Arrival, datagram: &[u8]) {
        self.salvage.push(datagram.into());
    }
}

impl Found {
    /// Checks every byte that was placed, and returns how many heaps they amount to.
    fn exact_heaps(&self) -> f64 {
        for (timestamp, antenna, offset, bytes) in &self.pieces {
            assert_eq!(
                *bytes,
                samples(*timestamp, *antenna)[*offset..][..bytes.len()],
                "{timestamp} of {antenna}"
            );
        }
        self.pieces.iter().map(|it| it.3.len()).sum::<usize>() as f64 / (2 * HEAP) as f64
    }
}

fn options() -> DecoderOptions {
    DecoderOptions {
        layout: Layout { sample: Shape::new(Elem::Ci8, &[("antenna", 1)]), covers_array: false, items: None },
        wait: Duration::from_millis(200),
        buffer_bytes: 1 << 20,
        joins_heaps: false,
        inherits_names: true,
        is_layout_stated: true,
    }
}

fn arrival(port: u16, milliseconds: u64) -> Arrival {
    Arrival { sender: SocketAddr::from(([127, 0, 0, 1], port)), time: Duration::from_millis(milliseconds) }
}

fn decode_arrivals(
    options: DecoderOptions,
    datagrams: impl IntoIterator<Item = (Arrival, Vec<u8>)>,
) -> Found {
    let (mut decoder, mut found) = (Decoder::new(options), Found::default());
    for (arrival, datagram) in datagrams {
        decoder.handle_time(arrival.time, &mut found);
        decoder.handle_datagram(arrival, &datagram, &mut found);
    }
    decoder.handle_time(Duration::MAX, &mut found);
    found
}

/// The datagrams come from one sender, a millisecond apart.
fn decode(options: DecoderOptions, datagrams: impl IntoIterator<Item = Vec<u8>>) -> Found {
    decode_arrivals(options, (0..).map(|time| arrival(1, time)).zip(datagrams))
}

#[test]
fn stamped_packets_are_placed_in_any_order_whatever_their_heap_number_flavour_or_size_item() {
    for (address_bits, states_size) in [(48, true), (48, false), (40, true), (40, false)] {
        let heaps =
            (0..4).map(|it| Heap { address_bits, states_size, ..Heap::new(5, it / 2 * HEAP, it % 2) });
        let found = decode(options(), heaps.flat_map(|it| it.packets(37, true)).rev());
        assert_eq!((found.exact_heaps(), found.refusals), (4.0, vec![]));
    }
}

#[test]
fn unstamped_packets_are_salvaged_with_the_packet_that_has_their_timestamp() {
    let sent = Vec::from_iter((0..3).flat_map(|it| Heap::new(it, it * HEAP, 1).packets(32, false)));
    let found = decode(options(), sent.clone());
    assert_eq!(found.exact_heaps(), 0.75);
    assert_eq!((found.refusals, found.salvage), (vec![Refusal::Unstamped; 9], sent));
}

#[test]
fn a_whole_heap_may_have_its_numbers_in_the_payload_and_other_items_around_its_samples() {
    let number = |id, value: u64| (id, value.to_be_bytes().to_vec());
    let items =
        vec![number(TIMESTAMP, HEAP), (0x9998, vec![]), (SAMPLES, samples(HEAP, 3)), number(ANTENNA, 3)];
    let heap = Heap { items, ..Heap::empty(1) };
    assert_eq!(decode(options(), [heap.whole()]).exact_heaps(), 1.0);
    assert_eq!(decode(options(), heap.packets(100, true)).refusals, vec![Refusal::Unstamped; 2]);
}

#[test]
fn joining_takes_reordered_and_repeated_packets_and_salvages_those_of_a_heap_that_stays_partial() {
    let [mut first, second] = [0, 1].map(|it| Heap::new(it, it * HEAP, 0).packets(32, false));
    first.rotate_left(1);
    let sent = [&first[..], &first[..2], &second[..3]].concat();
    let found = decode(DecoderOptions { joins_heaps: true, ..options() }, sent);
    assert_eq!((found.exact_heaps(), &found.salvage[..]), (1.25, &second[..3]));
}

#[test]
fn joining_takes_a_heap_whose_size_only_its_first_packet_states() {
    for rotation in 0..4 {
        let mut sent = Heap { states_size: false, ..Heap::new(1, 0, 0) }.packets(32, false);
        sent[0] = Heap::new(1, 0, 0).packets(32, false).remove(0);
        sent.rotate_left(rotation);
        let found = decode(DecoderOptions { joins_heaps: true, ..options() }, sent);
        assert_eq!((found.exact_heaps(), found.refusals), (1.0, vec![]));
    }
}

#[test]
fn joining_takes_a_heap_whose_size_only_its_last_packet_states() {
    for rotation in 0..4 {
        let mut sent = Heap { states_size: false, ..Heap::new(1, 0, 0) }.packets(32, false);
        sent[3] = Heap::new(1, 0, 0).packets(32, false).remove(3);
        sent.rotate_left(rotation);
        let found = decode(DecoderOptions { joins_heaps: true, ..options() }, sent);
        // A first packet that comes before the size is passed on at once, and again with the rest.
        let heaps = if rotation == 0 { 1.25 } else { 1.0 };
        assert_eq!((found.exact_heaps(), found.refusals), (heaps, vec![]));
    }
}

#[test]
fn joining_keeps_apart_two_heaps_of_one_number_that_overlap_or_have_a_pause_between_them() {
    let [old, new] = [0, 9].map(|it| Heap::new(5, it * HEAP, 0).packets(64, false));
    let joining = DecoderOptions { joins_heaps: true, ..options() };
    assert_eq!(decode(joining.clone(), [&old[..1], &new].concat()).exact_heaps(), 1.5);
    let found =
        decode_arrivals(joining, [(arrival(1, 0), old[0].clone()), (arrival(1, 200), new[1].clone())]);
    assert!(found.exact_heaps() == 0.5 && found.salvage.contains(&new[1]));
}

/// A sender restarts, and counts its heaps again. The end of its last old heap and the start of its first new one are lost.
#[test]
fn the_halves_of_two_heaps_of_one_number_are_the_packets_of_a_sound_heap() {
    let [old, new] = [0, 9].map(|it| Heap::new(5, it * HEAP, 0));
    let mixed = [old.packets(64, false).remove(0), new.packets(64, false).remove(1)];
    let mut sound = old;
    let own = &mut sound.items.iter_mut().find(|it| it.0 == SAMPLES).unwrap().1;
    own[64..].copy_from_slice(&samples(9 * HEAP, 0)[64..]);
    assert_eq!(sound.packets(64, false), mixed, "a receiver could tell them apart");
    // So by default the second half is salvaged.
    assert_eq!(decode(options(), mixed).exact_heaps(), 0.5);
}

#[test]
fn a_heap_with_none_of_the_expected_items_is_refused_and_one_that_only_controls_the_stream_is_not() {
    let engine =
        Heap { immediates: vec![(0x4101, 0)], items: vec![(0x4300, samples(0, 0))], ..Heap::empty(1) };
    for sent in [vec![engine.whole()], engine.packets(50, true), engine.packets(50, false)] {
        let found = decode(options(), sent.clone());
        assert_eq!(found.refusals, vec![Refusal::UnknownItems(vec![0x4101, 0x4300]); sent.len()]);
        assert_eq!(found.salvage, sent);
    }
    let control = |value| Heap { immediates: vec![(6, value)], items: vec![(0, vec![0])], ..Heap::empty(1) };
    let found = decode(options(), [control(0).whole(), control(2).whole(), b"hello".to_vec()]);
    assert_eq!((found.stops, found.refusals), (1, vec![Refusal::Malformed]));
}

#[test]
fn time_does_not_pass_a_packet_that_is_held_for_the_rest_of_its_descriptors() {
    let (mut decoder, mut found) = (Decoder::new(options()), Found::default());
    let packets = descriptors::fully_described(Heap::new(1, 0, 0)).packets(64, true);
    decoder.handle_datagram(arrival(1, 10), packets.last().unwrap(), &mut found);
    let mut passed = |now| decoder.handle_time(Duration::from_millis(now), &mut found).as_millis();
    assert_eq!([passed(109), passed(110)], [10, 110]);
    assert_eq!(found.refusals, [Refusal::Undescribed]);
}

#[test]
fn what_retune_sends_is_decoded_packet_by_packet() {
    let whole = Shape::new(Elem::Ci16, &[("beam", 4), ("channel", 100)]);
    let slice = Slice([("beam".into(), 2..4)].into());
    let mut packetizer = Packetizer::new("out", &whole, &slice, None, 256);
    let token = |index| Vec::from_iter((0..800).map(|byte: u64| (byte * 3 + index) as u8));
    let mut heaps = vec![Vec::new(); 3];
    for (index, sent) in (0..).zip(&mut heaps) {
        let keep = |packet: &[u8]| {
            sent.push(packet.to_vec());
            Ok::<_, ()>(())
        };
        packetizer.token(index, &token(index), index == 0, keep).unwrap();
    }
    let layout = Layout { sample: whole.sliced(&slice), covers_array: false, items: None };
    // Unless the layout is stated, only the packets within a heap may overtake the descriptors.
    let within_heaps = Vec::from_iter(heaps.iter().flat_map(|it| it.iter().rev()).cloned());
    for (is_layout_stated, sent) in
        [(false, within_heaps), (true, heaps.concat().into_iter().rev().collect())]
    {
        let found = decode(DecoderOptions { layout: layout.clone(), is_layout_stated, ..options() }, sent);
        assert_eq!(found.refusals, []);
        let mut tokens = vec![vec![0; 800]; 3];
        for (timestamp, antenna, offset, bytes) in found.pieces {
            assert_eq!(antenna, 2);
            tokens[timestamp as usize][offset..][..bytes.len()].copy_from_slice(&bytes);
        }
        assert_eq!(tokens, [0, 1, 2].map(token));
    }
}

proptest! {
    #[test]
    fn no_damage_to_packets_causes_a_panic(
        damage in prop::collection::vec(any::<(usize, usize, u8)>(), 1..40),
        joins_heaps: bool,
        repeats_pointers: bool,
        states_size: bool,
    ) {
        let heap = Heap { states_size, ..descriptors::fully_described(Heap::new(1, 0, 0)) };
        let mut sent = [heap.packets(150, repeats_pointers), vec![heap.whole(); 8]].concat();
        let count = sent.len();
        for (packet, at, byte) in damage {
            let len = sent[packet % count].len();
            sent[packet % count][at % len] = byte;
        }
        let found = decode(DecoderOptions { joins_heaps, ..options() }, sent.clone());
        prop_assert!(found.salvage.iter().all(|it| sent.contains(it)));
    }
}

#[test]
fn packets_that_announce_huge_heaps_do_not_push_out_those_that_are_half_there() {
    let joining = DecoderOptions { joins_heaps: true, buffer_bytes: 1 << 17, ..options() };
    let huge = Heap { items: vec![(SAMPLES, vec![0; joining.buffer_bytes])], ..Heap::empty(0) };
    let sent = (0..8).flat_map(|it| {
        let halves = Heap::new(it, it * HEAP, 0).packets(64, false);
        let stray =
            |index| Heap { number: 1000 + 10 * it + index, ..huge.clone() }.packets(64, false).remove(0);
        [&halves[..1], &[0, 1, 2, 3].map(stray), &halves[1..]].concat()
    });
    let found = decode(joining, sent);
    assert_eq!((found.exact_heaps(), found.refusals.len()), (8.0, 32));
}

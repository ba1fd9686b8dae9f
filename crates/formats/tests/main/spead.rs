//! The receiver against any order of packets, on a clock of our own. tests/gateway has a real sender.

mod ends;
mod stops;

use std::time::Duration;

use proptest::prelude::*;
use retune_formats::spead::{Receiver, Settings};

const ANTENNAS: u64 = 3;
const STRETCH: u64 = 4;
/// Samples in a heap, which straddles frames. It goes in two packets.
const HEAP: u64 = 12;
const HEAPS: u64 = 40;
/// In heaps, of which one falls due each millisecond.
const WAIT: u64 = 6;

fn receiver() -> Receiver {
    Receiver::new(settings(), 0)
}

fn settings() -> Settings {
    Settings {
        antennas: 0..ANTENNAS as usize,
        heap_antennas: 1,
        sample_bytes: 1,
        stretch: STRETCH,
        frame: 32,
        origin: 0,
        wait: Duration::from_millis(WAIT),
        longest_gap: 100_000,
        buffer_bytes: 1 << 16,
    }
}

fn value(sample: u64, antenna: u64) -> u8 {
    1 + ((sample * ANTENNAS + antenna) % 251) as u8
}

fn packet(heap: u64, antenna: u64, half: u64) -> Vec<u8> {
    let (offset, len) = (half * HEAP / 2, HEAP / 2);
    let numbers = [
        (1, heap * ANTENNAS + antenna),
        (2, HEAP),
        (3, offset),
        (4, len),
        (0x1600, heap * HEAP),
        (0x3101, antenna),
    ];
    let pointers =
        numbers.map(|(id, value): (u64, u64)| 1 << 63 | id << 48 | value).into_iter().chain([0x3300 << 48]);
    let payload = (offset..offset + len).map(|sample| value(heap * HEAP + sample, antenna));
    [0x53, 4, 2, 6, 0, 0, 0, 7]
        .into_iter()
        .chain(pointers.flat_map(u64::to_be_bytes))
        .chain(payload)
        .collect()
}

/// Packets come with their milliseconds. Returns the samples and the flags.
fn play(receiver: &mut Receiver, mut packets: Vec<(u64, Vec<u8>)>) -> (Vec<u8>, Vec<u8>) {
    packets.sort_by_key(|&(time, _)| time);
    let (mut samples, mut flags, mut packets) = (vec![], vec![], packets.into_iter().peekable());
    for time in 0..10 * HEAPS {
        let now = Duration::from_millis(time);
        while let Some((_, packet)) = packets.next_if(|&(due, _)| due == time) {
            receiver.receive(now, ([127, 0, 0, 1], 1).into(), &packet);
        }
        while let Some(settled) = receiver.settle(now) {
            samples.extend(settled.samples);
            flags.extend(settled.flags);
        }
    }
    (samples, flags)
}

fn everything() -> impl Iterator<Item = (u64, u64, u64)> {
    (0..HEAPS)
        .flat_map(|heap| (0..ANTENNAS).flat_map(move |antenna| [0, 1].map(|half| (heap, antenna, half))))
}

proptest! {
    /// Each packet comes once for each of its delays: never, late, or more than once.
    #[test]
    fn what_comes_in_time_is_used_and_all_else_is_true_or_flagged(
        delays in prop::collection::vec(prop::collection::vec(prop_oneof![9 => 0..WAIT - 1, 1 => 0..4 * WAIT], 0..4), 240),
    ) {
        let packets = everything().zip(&delays).flat_map(|((heap, antenna, half), delays)| {
            delays.iter().map(move |delay| (heap + delay, packet(heap, antenna, half)))
        });
        let mut receiver = receiver();
        let (samples, flags) = play(&mut receiver, packets.collect());
        let flag = |sample: u64, antenna: u64| flags.get((sample / STRETCH * ANTENNAS + antenna) as usize).copied();
        for (place, &found) in (0..).zip(&samples) {
            let (sample, antenna) = (place / ANTENNAS, place % ANTENNAS);
            prop_assert_eq!(found, flag(sample, antenna).unwrap() * value(sample, antenna));
        }
        for ((heap, antenna, _), halves) in everything().step_by(2).zip(delays.chunks(2)) {
            let is_in_time = halves.iter().all(|delays| delays.iter().any(|&delay| delay < WAIT - 1));
            for sample in heap * HEAP..(heap + 1) * HEAP {
                prop_assert!(!is_in_time || flag(sample, antenna) == Some(1));
                prop_assert!(halves.iter().all(|delays| !delays.is_empty()) || flag(sample, antenna) != Some(1));
            }
        }
        let zeros = samples.iter().filter(|&&sample| sample == 0).count() as u64;
        prop_assert_eq!(receiver.counts().missing_samples, zeros);
        prop_assert_eq!(receiver.counts().real_samples, samples.len() as u64 - zeros);
    }

    #[test]
    fn damaged_packets_never_panic(damage in prop::collection::vec((0..240usize, 0..70usize, any::<u8>(), 0..400usize), 0..200)) {
        let mut packets: Vec<_> = everything().map(|(heap, antenna, half)| (heap, packet(heap, antenna, half))).collect();
        for (number, place, byte, len) in damage {
            let packet = &mut packets[number].1;
            packet.get_mut(place).into_iter().for_each(|old| *old = byte);
            packet.truncate(len);
        }
        let (samples, flags) = play(&mut receiver(), packets);
        prop_assert_eq!(samples.len(), flags.len() * STRETCH as usize);
    }
}

/// All packets are sent, each at the time that `due` gives for its heap, antenna and half.
fn assert_all_is_kept(due: impl Fn(u64, u64, u64) -> u64, heaps: u64) {
    let sent = everything().filter(|&(heap, ..)| heap < heaps);
    let packets = sent.map(|(heap, antenna, half)| (due(heap, antenna, half), packet(heap, antenna, half)));
    let mut receiver = receiver();
    let (_, flags) = play(&mut receiver, packets.collect());
    assert_eq!(flags, vec![1; (heaps * HEAP / STRETCH * ANTENNAS) as usize]);
    assert_eq!(receiver.counts().incomplete, 0);
}

#[test]
fn a_stall_of_all_digitisers_inside_a_heap_loses_nothing() {
    for waits in [1, 2, 30] {
        assert_all_is_kept(
            |heap, _, half| heap + u64::from((heap, half) > (10, 0)) * (waits * WAIT + 1),
            HEAPS,
        );
    }
}

#[test]
fn heaps_whose_packets_are_further_apart_than_the_wait_are_kept() {
    assert_all_is_kept(|heap, _, half| (2 * heap + half) * 2 * WAIT, 10);
}

#[test]
fn a_digitiser_that_is_early_may_stall_inside_a_heap_until_the_others_have_passed_it() {
    let is_early = |heap, antenna, half| antenna == 0 && (heap, half) <= (30, 0);
    assert_all_is_kept(
        |heap, antenna, half| if is_early(heap, antenna, half) { heap.min(10) } else { heap },
        HEAPS,
    );
}

#[test]
fn a_heap_that_lacks_a_packet_is_given_up_soon_after_the_digitisers_have_passed_it() {
    let mut receiver = receiver();
    for (heap, antenna, half) in everything().filter(|&packet| packet != (5, 1, 1)) {
        let now = Duration::from_millis(heap);
        receiver.receive(now, ([127, 0, 0, 1], 1).into(), &packet(heap, antenna, half));
        while receiver.settle(now).is_some() {}
        assert!(heap <= 5 + 2 * WAIT || receiver.counts().incomplete == 1);
    }
}

#[test]
fn a_heap_is_not_made_of_pieces_from_before_and_after_its_sender_started_again() {
    // Heap 1 is sent under the number of heap 0.
    let renumbered = |half| [&packet(0, 0, half)[..16], &packet(1, 0, half)[16..]].concat();
    let packets = vec![(0, packet(0, 0, 0)), (3 * WAIT, renumbered(0)), (3 * WAIT, renumbered(1))];
    let (samples, _) = play(&mut Receiver::new(Settings { antennas: 0..1, ..settings() }, 0), packets);
    let expected = (0..2 * HEAP).map(|sample| if sample < HEAP { 0 } else { value(sample, 0) });
    assert_eq!(samples, Vec::from_iter(expected));
}

#[test]
fn a_heap_that_paused_is_not_completed_by_a_sender_that_has_started_again() {
    const RESTART: u64 = 20;
    for (last, has_timestamps, halves) in [0, 5].into_iter().flat_map(|last| {
        [(last, false, &[1][..]), (last, false, &[1, 0]), (last, true, &[1]), (last, true, &[1, 0])]
    }) {
        let numbered = |number, heap, half| {
            let mut packet = [&packet(number, 0, half)[..16], &packet(heap, 0, half)[16..]].concat();
            if half == 1 && !has_timestamps {
                // Makes the timestamp an item of no meaning.
                packet[41] = 1;
            }
            packet
        };
        let whole = |time, first| {
            (0..last)
                .flat_map(move |number| [0, 1].map(|half| (time, numbered(number, first + number, half))))
        };
        let mut packets = Vec::from_iter(whole(0, 0).chain([(0, numbered(last, last, 0))]));
        packets.extend(whole(3 * WAIT, RESTART));
        packets.extend(halves.iter().map(|&half| (3 * WAIT, numbered(last, RESTART + last, half))));
        let (samples, _) = play(&mut Receiver::new(Settings { antennas: 0..1, ..settings() }, 0), packets);
        let is_true = |(sample, &found): (u64, &u8)| found == 0 || found == value(sample, 0);
        assert!((0..).zip(&samples).all(is_true), "{last} {has_timestamps} {halves:?}");
    }
}

#[test]
fn what_a_heap_has_after_the_origin_is_kept() {
    for origin in (HEAP..=2 * HEAP).step_by(STRETCH as usize) {
        let packets = everything().map(|(heap, antenna, half)| (heap, packet(heap, antenna, half)));
        let (samples, _) = play(&mut Receiver::new(Settings { origin, ..settings() }, 0), packets.collect());
        let expected =
            (origin..HEAPS * HEAP).flat_map(|sample| (0..ANTENNAS).map(move |it| value(sample, it)));
        assert_eq!(samples, Vec::from_iter(expected));
    }
}

#[test]
fn a_stray_from_the_future_moves_nothing() {
    let packets = everything().map(|(heap, antenna, half)| (heap, packet(heap, antenna, half)));
    let (_, flags) =
        play(&mut receiver(), packets.chain([0, 1].map(|half| (5, packet(5000, 1, half)))).collect());
    assert_eq!(flags, vec![1; (HEAPS * HEAP / STRETCH * ANTENNAS) as usize]);
}

#[test]
fn going_deaf_between_two_digitisers_heaps_settles_no_zeros_before_a_standby_can_take_over() {
    let mut receiver = receiver();
    let heard = everything().filter(|&(heap, antenna, _)| (heap, antenna) <= (5, 0));
    for (heap, antenna, half) in heard {
        receiver.receive(
            Duration::from_millis(heap),
            ([127, 0, 0, 1], 1).into(),
            &packet(heap, antenna, half),
        );
    }
    let mut flags_by = |time| {
        let settled = std::iter::from_fn(|| receiver.settle(Duration::from_millis(time)));
        settled.flat_map(|settled| settled.flags).collect::<Vec<u8>>()
    };
    assert_eq!(flags_by(20 * WAIT), vec![1; (5 * HEAP / STRETCH * ANTENNAS) as usize]);
    assert_eq!(flags_by(40 * WAIT), [1, 0, 0].repeat((HEAP / STRETCH) as usize));
}

/// A heap in one packet, with `bits` for each number.
fn whole_heap(bits: u64, items: &[(u64, u64)], payload: &[u8]) -> Vec<u8> {
    let len = payload.len() as u64;
    let numbers = [(1, 1), (2, len), (3, 0), (4, len)].into_iter().chain(items.iter().copied());
    let pointers = numbers.map(|(id, value)| 1 << 63 | id << bits | (value % (1 << bits)));
    let pointers: Vec<u64> = pointers.chain((len > 0).then_some(0x3300 << bits)).collect();
    let header = [0x53, 4, 8 - bits as u8 / 8, bits as u8 / 8, 0, 0, 0, pointers.len() as u8];
    header
        .into_iter()
        .chain(pointers.into_iter().flat_map(u64::to_be_bytes))
        .chain(payload.to_vec())
        .collect()
}

/// Digitisers that each send a heap every millisecond from a port of their own, in flavour 64-40.
struct Array {
    receiver: Receiver,
    settings: Settings,
    time: u64,
    flags: Vec<u8>,
}

impl Array {
    fn new(antennas: usize, origin: u64) -> Array {
        let settings = Settings { antennas: 0..antennas, origin, longest_gap: 1 << 32, ..settings() };
        Array { receiver: Receiver::new(settings.clone(), 0), settings, time: 0, flags: vec![] }
    }

    fn now(&self) -> Duration {
        Duration::from_millis(self.time)
    }

    fn receive(&mut self, port: u64, packet: &[u8]) {
        self.receiver.receive(self.now(), ([127, 0, 0, 1], port as u16).into(), packet);
    }

    /// `error` gives by how many heaps an antenna's clock is ahead, or `None` if it is not heard.
    fn run(&mut self, milliseconds: u64, error: impl Fn(u64) -> Option<i64>) {
        for _ in 0..milliseconds {
            for antenna in 0..self.settings.antennas.end as u64 {
                let Some(heap) = error(antenna).map(|error| self.time.strict_add_signed(error)) else {
                    continue;
                };
                let items = [(0x1600, self.settings.origin + heap * HEAP), (0x3101, antenna)];
                self.receive(antenna, &whole_heap(40, &items, &[1; HEAP as usize]));
            }
            while let Some(settled) = self.receiver.settle(self.now()) {
                self.flags.extend(settled.flags);
            }
            self.time += 1;
        }
    }

    fn stop(&mut self, port: u64) {
        self.receive(port, &whole_heap(40, &[(6, 2)], &[]));
    }

    fn has_stopped(&self) -> bool {
        self.receiver.has_stopped(self.now())
    }

    /// Whether all these heaps of the last antenna are settled, and real.
    fn has_kept(&self, heaps: std::ops::Range<u64>) -> bool {
        let antennas = self.settings.antennas.len();
        (heaps.start * HEAP / STRETCH..heaps.end * HEAP / STRETCH)
            .all(|stretch| self.flags.get((stretch as usize + 1) * antennas - 1) == Some(&1))
    }
}

/// One of two digitisers is heard, 1000 heaps ahead of the clock.
fn doubting_array() -> Array {
    let mut array = Array::new(2, 0);
    array.run(100, |antenna| (antenna == 1).then_some(1000));
    array
}

/// Tells the receiver to end, as a gateway does, until it has. Returns how many milliseconds that took.
fn end(array: &mut Array, is_end_of_stream: bool, error: impl Fn(u64) -> Option<i64>) -> u64 {
    let began = array.time;
    while !array.receiver.has_reached_cut(array.now()) {
        array.receiver.cut_off(array.now(), is_end_of_stream);
        array.run(1, &error);
    }
    while let Some(settled) = array.receiver.settle(Duration::MAX) {
        array.flags.extend(settled.flags);
    }
    array.time - began
}

#[test]
fn a_receiver_that_ends_while_it_doubts_a_jump_hands_over_what_it_holds() {
    for (is_end_of_stream, error, milliseconds) in
        [(true, None, 0..100), (false, None, 59_000..61_000), (false, Some(1000), 59_000..61_000)]
    {
        let mut array = doubting_array();
        let took = end(&mut array, is_end_of_stream, |antenna| error.filter(|_| antenna == 1));
        assert!(array.has_kept(1000..1100) && milliseconds.contains(&took), "{took}");
    }
}

/// In a break, one of eight digitisers sends two heaps that are 100 s ahead. They move the clock on by one heap.
fn array_with_strays() -> Array {
    let mut array = Array::new(8, 0);
    array.run(200, |_| Some(0));
    array.run(20, |_| None);
    array.run(2, |antenna| (antenna == 7).then_some(100_000));
    array
}

#[test]
fn a_receiver_that_is_stopped_does_not_believe_strays() {
    let mut array = array_with_strays();
    end(&mut array, false, |_| None);
    assert!(array.has_kept(0..200));
    assert_eq!(array.flags.len() as u64, 8 * 201 * HEAP / STRETCH, "its successor would be late");
    assert_eq!(array.receiver.counts().held_samples, 2 * HEAP);
}

#[test]
fn a_jump_before_a_silence_is_believed_once_right_clocks_have_passed_it() {
    let mut array = array_with_strays();
    array.run(100_000, |_| None);
    assert_eq!(array.flags.len() as u64, 8 * 201 * HEAP / STRETCH);
    array.run(20_000, |_| None);
    assert!(array.has_kept(100_220..100_222));
    array.run(100, |_| Some(0));
    assert!(array.has_kept(120_222..120_300));
}

#[test]
fn a_receiver_that_ends_hands_over_the_last_heaps_of_a_survivor() {
    for (is_end_of_stream, heaps) in [(false, 200), (true, 200), (false, 40), (true, 40)] {
        let mut array = Array::new(2, 0);
        array.receiver =
            Receiver::new(Settings { wait: Duration::from_millis(50), ..array.settings.clone() }, 0);
        array.run(100, |_| Some(0));
        array.run(heaps, |antenna| (antenna == 1).then_some(0));
        end(&mut array, is_end_of_stream, |_| None);
        assert!(array.has_kept(0..100 + heaps));
    }
}

#[test]
fn a_receiver_that_ends_does_not_follow_a_survivor_whose_clock_is_ahead() {
    let mut array = Array::new(2, 0);
    array.run(100, |antenna| Some(60 * antenna as i64));
    array.run(100, |antenna| (antenna == 1).then_some(60));
    end(&mut array, false, |_| None);
    assert!(array.flags.len() as u64 <= 2 * (200 + 16) * HEAP / STRETCH, "its successor would be late");
}

#[test]
fn a_receiver_that_is_ending_still_lets_the_others_contradict_a_jump() {
    let mut array = doubting_array();
    assert!(end(&mut array, false, |antenna| Some(1000 * antenna as i64)) < 100);
    assert!(
        array.flags.len() as u64 <= 2 * (array.time + 16) * HEAP / STRETCH,
        "its successor would be late"
    );
}

#[test]
fn a_wrong_clock_that_starts_first_costs_the_others_nothing() {
    for (antennas, error, head_start) in
        [(8, 1000, 4), (8, 1000, 5000), (8, 10, 20), (2, 1000, 4), (3, 100_000, 100)]
    {
        let mut array = Array::new(antennas, 0);
        array.run(head_start, |antenna| (antenna == 0).then_some(error));
        array.run(100, |antenna| Some(if antenna == 0 { error } else { 0 }));
        assert!(
            array.has_kept(head_start..head_start + 80),
            "{antennas} antennas, {error} ahead, {head_start} ms first"
        );
    }
}

#[test]
fn a_wrong_clock_that_outlasts_a_break_in_the_others_packets_costs_them_nothing() {
    for (error_before, length) in [(1000, 20), (0, 20), (1000, 70_000)] {
        let mut array = Array::new(8, 0);
        array.run(50, |antenna| Some(if antenna == 0 { error_before } else { 0 }));
        array.run(length, |antenna| (antenna == 0).then_some(1000));
        array.run(100, |antenna| Some(if antenna == 0 { 1000 } else { 0 }));
        assert!(
            array.has_kept(50 + length..130 + length),
            "{error_before} ahead before a break of {length} ms"
        );
    }
}

#[test]
fn a_clock_that_falls_behind_does_not_hold_up_the_only_other() {
    let mut array = Array::new(2, 0);
    array.run(2000, |_| Some(0));
    array.run(100, |antenna| Some(if antenna == 0 { -1500 } else { 0 }));
    assert!(array.has_kept(0..2080));
}

#[test]
fn the_last_digitisers_keep_the_stream_going_and_their_jump_is_believed_in_the_end() {
    for (survivors, patience) in [(1, 60_000), (2, 5 * WAIT), (4, 0)] {
        let (mut array, error) = (Array::new(8, 0), |antenna| (antenna >= 8 - survivors).then_some(0));
        array.run(50, |_| Some(0));
        array.run(100, error);
        assert!(array.has_kept(0..130));
        array.run(500, |_| None);
        array.run(patience + 50, error);
        assert!(array.has_kept(650..680 + patience), "{survivors} survivors");
    }
}

#[test]
fn a_stray_in_a_silence_settles_nothing_before_it() {
    let mut array = Array::new(8, 0);
    array.run(50, |_| Some(0));
    array.run(20, |_| None);
    array.run(1, |antenna| (antenna == 0).then_some(-10));
    array.run(29, |_| None);
    array.run(100, |_| Some(-50));
    assert!(array.has_kept(0..130));
}

#[test]
fn a_timestamp_may_wrap_even_in_an_outage() {
    for (origin, outage) in [((1 << 40) - 50 * HEAP, 0), ((1 << 40) - 150 * HEAP, 100), ((5 << 40) + 7, 0)] {
        let mut array = Array::new(3, origin);
        array.run(100, |antenna| Some(antenna as i64));
        array.run(outage, |_| None);
        array.run(100, |antenna| Some(antenna as i64));
        assert!(array.has_kept(2..100) && array.has_kept(102 + outage..180 + outage), "from {origin}");
    }
}

#[test]
fn a_buffer_from_which_nothing_is_taken_is_crowded_before_it_overflows() {
    let mut array = Array::new(1, 0);
    while !array.receiver.hearing(array.now()).is_crowded {
        assert_eq!(array.receiver.counts().overflowed, 0);
        array.receive(0, &whole_heap(40, &[(0x1600, array.time * HEAP)], &[1; HEAP as usize]));
        array.time += 1;
    }
}

/// In heaps.
fn doubt(array: &mut Array) -> u64 {
    let hearing = array.receiver.hearing(array.now());
    hearing.agreed.saturating_sub(hearing.vouched) / HEAP
}

#[test]
fn a_lone_digitisers_jump_is_vouched_for_only_as_far_as_it_is_accepted() {
    let mut array = Array::new(1, 0);
    array.run(100, |_| Some(0));
    assert_eq!(doubt(&mut array), 0);
    // The clock is not read between these.
    for heap in 600..603 {
        array.receive(0, &whole_heap(40, &[(0x1600, heap * HEAP)], &[1; HEAP as usize]));
        array.receiver.accept(99 * HEAP);
    }
    array.run(70_000, |_| Some(503));
    array.run(70_000, |_| None);
    for _ in 0..100 {
        let vouched = array.receiver.hearing(array.now()).vouched;
        array.receiver.accept(vouched);
    }
    assert!((499..=500).contains(&doubt(&mut array)));

    let agreed = array.receiver.hearing(array.now()).agreed;
    array.receiver.accept(agreed - 200 * HEAP);
    assert!((199..=200).contains(&doubt(&mut array)));
    array.receiver.accept(u64::MAX);
    assert_eq!(doubt(&mut array), 0);
}

#[test]
fn a_lone_digitisers_small_jump_is_doubted_too() {
    for error in 1..=16 {
        let mut array = Array::new(1, 0);
        array.run(100, |_| Some(0));
        array.run(100, |_| Some(error));
        assert!(array.receiver.hearing(array.now()).vouched <= array.time * HEAP);
        assert!(doubt(&mut array) <= error as u64);
        array.receiver.accept(u64::MAX);
        assert_eq!(doubt(&mut array), 0);
    }
}

#[test]
fn the_heaps_that_a_lone_digitiser_loses_do_not_add_up_to_a_long_doubt() {
    let mut array = Array::new(1, 0);
    for lost in (1..=16).cycle().take(100) {
        array.run(10, |_| Some(0));
        array.run(lost, |_| None);
    }
    assert!(doubt(&mut array) <= 16);
}

#[test]
fn a_receiver_doubts_how_a_lone_digitiser_got_to_where_it_starts() {
    let mut array = Array::new(1, 0);
    array.receiver = Receiver::new(array.settings.clone(), 500 * HEAP);
    array.run(100, |_| Some(500));
    assert!((499..=500).contains(&doubt(&mut array)));
}

#[test]
fn a_buffer_counts_as_filling_well_before_it_is_crowded() {
    let mut array = Array::new(1, 0);
    while !array.receiver.hearing(array.now()).is_filling {
        array.receive(0, &whole_heap(40, &[(0x1600, array.time * HEAP)], &[1; HEAP as usize]));
        array.time += 1;
        assert!(!array.receiver.hearing(array.now()).is_crowded);
    }
}

#[test]
fn packets_that_announce_huge_heaps_do_not_push_out_those_that_are_half_there() {
    let huge = |heap| {
        let mut packet = packet(heap, 0, 0);
        packet[22..24].copy_from_slice(&(1u16 << 14).to_be_bytes());
        packet
    };
    let packets = everything().flat_map(|(heap, antenna, half)| {
        let strays = (0..4 * (1 - half)).map(move |stray| huge(1000 + 100 * heap + 10 * antenna + stray));
        [packet(heap, antenna, half)].into_iter().chain(strays).map(move |packet| (heap, packet))
    });
    let (_, flags) = play(&mut receiver(), packets.collect());
    assert_eq!(flags, vec![1; (HEAPS * HEAP / STRETCH * ANTENNAS) as usize]);
}

//! The receiver against any order of packets, on a clock of our own. tests/observatory has a real sender.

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
    let settings = Settings {
        antennas: 0..ANTENNAS as usize,
        heap_antennas: 1,
        sample_bytes: 1,
        stretch: STRETCH,
        frame: 32,
        origin: 0,
        wait: Duration::from_millis(WAIT),
        longest_gap: 100_000,
        buffer_bytes: 1 << 16,
    };
    Receiver::new(settings, 0)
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

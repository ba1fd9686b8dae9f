//! Seeded runs of one gateway with heaps of any length, which leave in bursts or as they are sampled.
//!
//! Antenna 0's clock goes wrong, and the network loses, repeats, shuffles and holds up packets.

use std::collections::{HashMap, HashSet};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_gateway::{Gateway, Piece, Settings, Timestamp};

use crate::adversary::seeds;
use crate::digitiser::*;

const LENGTH: Tick = 768;
const SPANS: [Tick; 7] = [1, 3, 8, WAIT - 1, WAIT + 1, 3 * WAIT, 10 * WAIT];

pub struct Sky {
    pub antennas: usize,
    pub heap: Tick,
    pub has_rate: bool,
    /// In the order of arrival. Each has that time, and for how long it was held up on purpose.
    pub packets: Vec<(Tick, Samples, Tick)>,
}

impl Sky {
    fn new(seed: u64) -> Sky {
        let dice = &mut ChaCha8Rng::seed_from_u64(seed);
        let pick = |dice: &mut ChaCha8Rng, choices: &[Tick]| *choices.choose(dice).unwrap();
        let (antennas, heap) = (dice.random_range(3..=5), pick(dice, &[1, 4, 16, 32, 64]));
        let (mut errors, mut holds) =
            (vec![0; 2 * LENGTH as usize], vec![vec![0; LENGTH as usize]; antennas]);
        for _ in 0..dice.random_range(0..4) {
            let (start, span) = (dice.random_range(200..600), pick(dice, &SPANS) as usize);
            errors[start..start + span]
                .fill(pick(dice, &[1, -1]) * (pick(dice, &SPANS) + heap - 1) / heap * heap);
        }
        for _ in 0..dice.random_range(0..3) {
            let (start, span, is_steady) =
                (dice.random_range(200..500), pick(dice, &SPANS), dice.random_bool(0.3));
            // Two of three antennas would be a majority, which the clock must follow.
            let antenna = usize::from(dice.random_range(0..3) == 2 && antennas > 3);
            let held = holds[antenna][start..].iter_mut().zip(0..span);
            held.for_each(|(hold, since)| *hold = if is_steady { span } else { span - since });
        }
        let (loss, copies) =
            (pick(dice, &[0, 1, 10]) as f64 / 100.0, pick(dice, &[0, 20, 100]) as f64 / 100.0);
        let (jitter, is_paced, mut packets) = (pick(dice, &[1, 3, WAIT / 2]), dice.random(), vec![]);
        for (taken, antenna) in (0..LENGTH).flat_map(|it| (0..antennas).map(move |antenna| (it, antenna))) {
            let (start, hold) = (taken - taken % heap, holds[antenna][taken as usize]);
            let label = taken + if antenna == 0 { errors[start as usize] } else { 0 };
            let arrival =
                if is_paced { taken + 1 } else { start + heap } + hold + dice.random_range(0..jitter);
            let copy = dice.random_bool(copies).then(|| arrival + dice.random_range(0..150));
            if !dice.random_bool(loss) && label >= 0 {
                let samples = Samples { antenna, label, taken };
                packets
                    .extend([arrival].into_iter().chain(copy).map(|it| (it, samples, hold + it - arrival)));
            }
        }
        packets.sort_by_key(|it| it.0);
        Sky { antennas, heap, has_rate: true, packets }
    }

    /// What the stream has, and what a dump may add.
    pub fn receive(&self) -> [HashSet<Samples>; 2] {
        let settings = Settings {
            tiling: crate::layout::plain(0..self.antennas, 1, SAMPLE_BYTES),
            alignment: PACKET_SAMPLES,
            step: 1,
            stretch: PACKET_SAMPLES,
            frame: PACKET_SAMPLES,
            origin: 0,
            sample_rate: self.has_rate.then_some(position(SECOND) as f64),
            wait: time(WAIT),
            longest_gap: 1 << 20,
            buffer_bytes: 1 << 24,
            close: false,
            array_antennas: self.antennas,
            has_neighbours: false,
        };
        let (mut gateway, mut packets) = (Gateway::new(settings, 0), self.packets.iter().peekable());
        let (mut stream, mut dump, mut cases) = (HashSet::new(), HashSet::new(), HashMap::<_, Vec<_>>::new());
        gateway.handle_opened(time(0), 0, 0);
        for now in 0..self.packets.last().map_or(0, |it| it.0).max(LENGTH) + 4 * SECOND {
            while let Some((_, samples, _)) = packets.next_if(|it| it.0 == now) {
                let (offset, bytes) = (samples.label % self.heap, samples.encode());
                let piece = Piece {
                    sender: address(samples.antenna),
                    arrival: time(now),
                    timestamp: Timestamp {
                        value: position(samples.label - offset),
                        bits: 48,
                        may_be_narrower: false,
                    },
                    corner: [samples.antenna as u64, 0, 0, 0],
                    heap_bytes: self.heap as usize * PACKET_BYTES,
                    is_layout_known: true,
                    offset: offset as usize * PACKET_BYTES,
                    bytes: &bytes,
                };
                gateway.handle_piece(piece).unwrap();
            }
            gateway.handle_time(time(now));
            while let Some(closed) = gateway.poll_closed(gateway.floor()..u64::MAX) {
                let (end, flags, tokens) =
                    (closed.positions.end, closed.flags.clone(), closed.into_samples());
                let real = tokens.chunks(SAMPLE_BYTES).zip(flags).filter(|it| it.1 == 1);
                stream.extend(real.map(|it| Samples::decode(&it.0.repeat(PACKET_SAMPLES as usize))));
                gateway.handle_acknowledged(end);
            }
            while let Some(salvaged) = gateway.poll_salvage() {
                let samples = salvaged.bytes.chunks(PACKET_BYTES).map(Samples::decode);
                match salvaged.case {
                    Some(case) => cases.entry(case).or_default().extend(samples),
                    None => dump.extend(samples.filter(|_| !salvaged.is_doubted())),
                }
            }
            dump.extend(
                std::iter::from_fn(|| gateway.poll_acquittal()).filter_map(|it| cases.remove(&it)).flatten(),
            );
        }
        let real = HashSet::<_>::from_iter(stream.iter().map(|it| (it.antenna, it.label)));
        dump.retain(|it| !real.contains(&(it.antenna, it.label)));
        [stream, dump]
    }
}

#[test]
fn no_timely_packet_of_a_right_clock_is_lost_and_no_wrong_one_on_a_prompt_path_is_believed() {
    let (mut failures, mut counts) = (vec![], [0; 3]);
    for seed in seeds() {
        let sky = Sky::new(seed);
        let [stream, dump] = sky.receive();
        // A packet of a burst is owed if it, or a later one of its heap that came with it, was in time.
        let mut timely_ends = HashMap::new();
        for &(arrival, it, _) in sky.packets.iter().filter(|it| it.0 <= it.1.label + WAIT / 2) {
            timely_ends.insert((it.antenna, it.label / sky.heap), arrival);
        }
        let is_owed = |&&(arrival, it, delay): &&(Tick, Samples, Tick)| {
            let mate = timely_ends.get(&(it.antenna, it.label / sky.heap));
            it.antenna > 0 && delay == 0 && mate.is_some_and(|then| arrival <= then + WAIT / 2)
        };
        let owed = Vec::from_iter(sky.packets.iter().filter(is_owed).map(|it| it.1));
        failures.extend(owed.iter().find(|it| !stream.contains(it)).map(|it| (seed, "lost", *it)));
        // A delay can hide a clock that is ahead, and its copies are delayed too.
        let is_prompt = sky.packets.iter().all(|it| it.1.antenna > 0 || it.2 == 0);
        let is_wrong = |it: &&Samples| is_prompt && (it.label - it.taken).abs() > 2 * WAIT;
        failures.extend(stream.iter().chain(&dump).find(is_wrong).map(|it| (seed, "believed", *it)));
        let wrong = sky.packets.iter().map(|it| &it.1).filter(is_wrong).count();
        counts = [counts[0] + owed.len(), counts[1] + wrong, counts[2] + dump.len()];
    }
    println!("Packets that were owed, that were plainly wrong, and that a dump added: {counts:?}");
    assert!(failures.is_empty(), "{} failures: {failures:?}", failures.len());
    assert!(!counts.contains(&0));
}

impl Sky {
    /// `route` gives the label and the arrival of what an antenna has taken at some time, unless that is lost.
    pub fn staged(
        antennas: usize,
        heap: Tick,
        length: Tick,
        route: impl Fn(usize, Tick) -> Option<[Tick; 2]>,
    ) -> Sky {
        let taken = (0..length).flat_map(|it| (0..antennas).map(move |antenna| (antenna, it)));
        let mut packets = Vec::from_iter(taken.filter_map(|(antenna, taken)| {
            let [label, arrival] = route(antenna, taken)?;
            Some((arrival, Samples { antenna, label, taken }, 0))
        }));
        packets.sort_by_key(|it| (it.0, it.1.antenna, it.1.label));
        Sky { antennas, heap, has_rate: true, packets }
    }
}

#[test]
fn a_clock_that_is_one_heap_ahead_is_not_believed_although_its_bursts_are_slow() {
    // Each heap leaves when it is complete, at twice the rate at which it was sampled.
    let heap = 2 * SECOND;
    let sky = Sky::staged(3, heap, 5 * heap, |antenna, taken| {
        let error = if antenna == 0 && taken >= 2 * heap { heap } else { 0 };
        let arrival =
            if antenna == 0 && error > 0 { (taken / heap + 1) * heap + taken % heap / 2 } else { taken };
        Some([taken + error, arrival + 1])
    });
    let [stream, dump] = sky.receive();
    assert_eq!(stream.iter().chain(&dump).filter(|it| it.label != it.taken).count(), 0);
    assert_eq!(stream.iter().filter(|it| it.antenna > 0).count() as Tick, 2 * 5 * heap);
}

#[test]
fn zeros_wait_for_heaps_of_over_four_seconds_once_their_length_is_known() {
    // Antenna 0 sends each packet as it is sampled, and the others each heap when it is complete.
    let heap = 6 * SECOND;
    let sky = Sky::staged(3, heap, 4 * heap, |antenna, taken| {
        Some([taken, if antenna == 0 { taken + 1 } else { (taken / heap + 1) * heap }])
    });
    let [stream, _] = sky.receive();
    assert_eq!(stream.iter().filter(|it| it.label >= heap).count() as Tick, 3 * 3 * heap);
}

//! What a receiver believes when the digitisers have fallen silent, and what it hands over at its end.

#[path = "../../../../sim/src/open_bug.rs"]
mod open_bug;

use open_bug::open_bug;

use super::*;

fn patient_array(antennas: usize) -> Array {
    let array = Array::new(antennas, 0);
    let settings = Settings { wait: Duration::from_millis(100), ..array.settings.clone() };
    Array { receiver: Receiver::new(settings, 0), ..array }
}

#[test]
fn the_last_heaps_are_handed_over_if_digitisers_stop_in_turn() {
    for (antennas, apart, is_end_of_stream) in [(4, 20, false), (4, 20, true), (8, 5, false), (8, 5, true)] {
        let mut array = patient_array(antennas);
        array.run(400, |_| Some(0));
        for stopped in 1..antennas as u64 {
            array.run(apart, |antenna| (antenna >= stopped).then_some(0));
        }
        array.run(400, |antenna| (antenna + 1 == antennas as u64).then_some(0));
        let sent = array.time;
        end(&mut array, is_end_of_stream, |_| None);
        assert!(array.has_kept(0..sent), "{antennas} antennas");
    }
}

#[test]
fn the_last_heaps_are_handed_over_if_the_dead_digitiser_trailed() {
    for lag in [50, 95] {
        let mut array = patient_array(2);
        array.run(lag, |antenna| (antenna == 1).then_some(0));
        array.run(400, |antenna| Some(if antenna == 1 { 0 } else { -(lag as i64) }));
        array.run(400, |antenna| (antenna == 1).then_some(0));
        end(&mut array, false, |_| None);
        assert!(array.has_kept(0..800 + lag), "{lag} behind");
    }
}

/// One of two digitisers is dead. The other sends two scans with a right clock, and the receiver is stopped.
fn keeps_second_scan(scan: u64, pause: u64) -> bool {
    let mut array = patient_array(2);
    array.run(scan, |antenna| (antenna == 1).then_some(0));
    array.run(pause, |_| None);
    array.run(200, |antenna| (antenna == 1).then_some(0));
    end(&mut array, false, |_| None);
    array.has_kept(scan + pause..scan + pause + 200)
}

#[test]
fn a_scan_after_a_break_is_handed_over() {
    assert!(keeps_second_scan(2000, 20_000));
    assert!(keeps_second_scan(2000, 200_000), "the break itself bears the jump out");
}

#[test]
fn strays_that_come_in_a_burst_cost_the_others_nothing() {
    for was_heard in [false, true] {
        let mut array = Array::new(4, 0);
        array.run(200, |antenna| (antenna > 0 || was_heard).then_some(0));
        array.run(100, |_| None);
        for heap in 100_000..100_200 {
            array.receive(0, &whole_heap(40, &[(0x1600, heap * HEAP), (0x3101, 0)], &[1; HEAP as usize]));
        }
        array.run(70_000, |_| None);
        array.run(100, |antenna| (antenna > 0).then_some(0));
        assert!(array.has_kept(70_300..70_380));
    }
}

#[test]
fn a_lone_survivor_that_began_far_ahead_of_the_receiver_loses_nothing_at_a_stop() {
    let mut array = Array { time: 100_000, ..Array::new(2, 0) };
    array.run(100, |antenna| (antenna == 1).then_some(0));
    end(&mut array, false, |_| None);
    open_bug("B38", || assert!(array.has_kept(100_000..100_100)));
}

#[test]
fn the_last_heaps_are_handed_over_if_digitisers_stop_in_turn_after_a_long_stall() {
    const STALL: u64 = 5000;
    let mut array = patient_array(4);
    array.run(200, |_| Some(0));
    array.run(STALL, |_| None);
    for (stopped, heaps) in [200, 20, 20, 400].into_iter().enumerate() {
        array.run(heaps, |antenna| (antenna >= stopped as u64).then_some(-(STALL as i64)));
    }
    let sent = array.time - STALL;
    end(&mut array, true, |_| None);
    open_bug("B37", || assert!(array.has_kept(0..sent)));
}

/// A digitiser dies after some thirds of its first heap, and is back at once. Returns whether no sample is wrong.
fn survives_a_quick_restart(old: &[u64], new: &[u64]) -> bool {
    let third = |heap, third: u64| {
        let (offset, len) = (third * HEAP / 3, HEAP / 3);
        let numbers = [(1, 0), (2, HEAP), (3, offset), (4, len), (0x1600 + third.min(1), heap * HEAP)];
        let pointers = numbers.map(|(id, value): (u64, u64)| 1 << 63 | id << 48 | value);
        let words = pointers.into_iter().chain([0x3300 << 48]).flat_map(u64::to_be_bytes);
        let payload = (offset..offset + len).map(|sample| value(heap * HEAP + sample, 0));
        Vec::from_iter([0x53, 4, 2, 6, 0, 0, 0, 6].into_iter().chain(words).chain(payload))
    };
    let packets = old.iter().map(|&it| (0, third(0, it))).chain(new.iter().map(|&it| (2, third(2, it))));
    let (samples, _) =
        play(&mut Receiver::new(Settings { antennas: 0..1, ..settings() }, 0), packets.collect());
    (0..).zip(&samples).all(|(sample, &found)| found == 0 || found == value(sample, 0))
}

#[test]
fn a_restart_within_the_wait_makes_no_heap_of_two() {
    assert!(survives_a_quick_restart(&[0, 1], &[1, 2]));
    assert!(survives_a_quick_restart(&[0], &[0, 1, 2]));
    open_bug("A30", || assert!(survives_a_quick_restart(&[0], &[1, 2])));
}

#[test]
fn a_heap_is_kept_although_its_number_has_just_been_used() {
    let renumbered = |half| [&packet(0, 0, half)[..16], &packet(1, 0, half)[16..]].concat();
    let packets = vec![(0, packet(0, 0, 0)), (0, packet(0, 0, 1)), (1, renumbered(0)), (1, renumbered(1))];
    let mut receiver = Receiver::new(Settings { antennas: 0..1, ..settings() }, 0);
    let (samples, _) = play(&mut receiver, packets);
    assert_eq!(receiver.counts().heaps + receiver.counts().incomplete, 2);
    open_bug("B39", || assert_eq!(samples, Vec::from_iter((0..2 * HEAP).map(|sample| value(sample, 0)))));
}

//! Which stops end a stream.

use super::*;

#[test]
fn a_stop_that_samples_follow_is_forgotten() {
    let mut array = Array::new(3, 0);
    array.run(10, |_| Some(0));
    (0..3).for_each(|port| array.stop(port));
    array.run(2 * WAIT, |_| Some(0));
    array.run(10_000, |_| None);
    assert!(!array.has_stopped());
}

#[test]
fn the_stops_of_digitisers_that_came_back_on_other_ports_do_not_add_up() {
    let mut array = Array::new(1, 0);
    for port in [10, 11] {
        array.receive(port, &whole_heap(40, &[(0x1600, array.time * HEAP)], &[1; HEAP as usize]));
        array.stop(port);
        array.run(100, |_| Some(0));
    }
    array.run(10_000, |_| None);
    assert!(!array.has_stopped());
    array.stop(0);
    assert!(array.has_stopped());
}

#[test]
fn the_end_of_an_earlier_stream_does_not_end_ours_and_that_of_another_slice_does() {
    // An earlier stream lies far ahead if the digitisers' counters have been reset since.
    let earlier = [(0, 0, false), (1 << 36, 0, false), (1 << 36, 7, false)];
    for (timestamp, antenna, ends) in earlier.into_iter().chain([(100 * HEAP, 7, true)]) {
        let mut array = Array::new(3, 100 * HEAP);
        array.receive(9, &whole_heap(40, &[(0x1600, timestamp), (0x3101, antenna)], &[1; HEAP as usize]));
        array.stop(9);
        array.run(10_000, |_| None);
        assert_eq!(array.has_stopped(), ends);
    }
}

#[test]
fn the_end_of_a_stream_from_far_behind_does_not_end_ours_in_a_break() {
    for antenna in [0, 7] {
        let mut array = Array { receiver: receiver(), ..Array::new(ANTENNAS as usize, 0) };
        array.run(2 * settings().longest_gap / HEAP, |_| Some(0));
        array.run(2 * WAIT, |_| None);
        array.receive(9, &whole_heap(40, &[(0x1600, 0), (0x3101, antenna)], &[1; HEAP as usize]));
        array.stop(9);
        array.run(10_000, |_| None);
        assert!(!array.has_stopped());
    }
}

#[test]
fn in_a_silence_most_senders_end_the_stream_at_once_one_ends_it_late_and_a_stranger_never() {
    for (ports, soon, late) in [(0..2, true, true), (0..1, false, true), (7..20, false, false)] {
        let mut array = Array::new(3, 0);
        array.run(10, |_| Some(0));
        ports.for_each(|port| array.stop(port));
        array.run(2 * WAIT, |_| None);
        assert_eq!(array.has_stopped(), soon);
        array.run(10_000, |_| None);
        assert_eq!(array.has_stopped(), late);
    }
}

//! Which stop heaps end a stream.

use std::net::SocketAddr;
use std::time::Duration;

use retune_array_clock::{Bounds, LeaderTime, Reply};
use retune_gateway::{Gateway, Piece, Progress, Settings, Timestamp};

/// A heap has this many samples, and each digitiser sends one a millisecond.
const HEAP: u64 = 8;
// These are in milliseconds. A stream ends after one wait of silence, and two more of listening.
const WAIT: u64 = 200;
const SOON: u64 = 4 * WAIT;
const LONG: u64 = 10_000;
const LONGEST_GAP: u64 = 1000;

/// A gateway of four antennas, and digitisers that each send from the port of their antenna's number.
struct Array {
    gateway: Gateway,
    origin: u64,
    millis: u64,
}

impl Array {
    fn new(origin: u64) -> Array {
        Array::standby(origin, false).activated()
    }

    fn activated(mut self) -> Array {
        self.gateway.handle_opened(Duration::from_millis(self.millis), 0, 0);
        self
    }

    /// It hears nothing, and the controller says whether other gateways do.
    fn run_deaf(&mut self, millis: u64, do_others_hear: bool) {
        for _ in 0..millis / 50 {
            self.run(50, 0);
            let (now, position) = (Duration::from_millis(self.millis), self.millis * HEAP);
            let bounds = Bounds {
                surely_reached: position,
                maybe_reached: position,
                not_passed: position,
                half_reached: position,
                is_agreed: true,
            };
            let reply = Reply {
                at: LeaderTime { epoch: Duration::ZERO, time: now },
                bounds: Some(bounds),
                last_agreed: Some(bounds),
                start: position,
                has_started: true,
                furthest: if do_others_hear { position } else { 0 },
                is_active_deaf: false,
            };
            let progress = Progress {
                acknowledged: 0,
                flagged: 0,
                silence: Some(Duration::ZERO),
                is_absent: false,
                has_ended: false,
                can_store: false,
            };
            self.gateway.handle_reply(now, now, reply, Some(progress));
        }
    }

    fn standby(origin: u64, has_neighbours: bool) -> Array {
        let settings = Settings {
            tiling: crate::layout::plain(0..4, 1, 1),
            alignment: HEAP,
            step: 1,
            stretch: HEAP,
            frame: 16 * HEAP,
            origin,
            sample_rate: Some(1000.0 * HEAP as f64),
            wait: Duration::from_millis(WAIT),
            longest_gap: LONGEST_GAP * HEAP,
            buffer_bytes: 1 << 20,
            close: true,
            array_antennas: if has_neighbours { 8 } else { 4 },
            has_neighbours,
        };
        Array { gateway: Gateway::new(settings, 0), origin, millis: 0 }
    }

    fn run(&mut self, millis: u64, digitisers: u16) {
        for _ in 0..millis {
            (0..digitisers).for_each(|port| self.send(port, self.origin + self.millis * HEAP, port.into()));
            self.millis += 1;
            self.gateway.handle_time(Duration::from_millis(self.millis));
        }
    }

    fn send(&mut self, port: u16, timestamp: u64, antenna: u64) {
        // Some are meant to be misfits.
        _ = self.gateway.handle_piece(Piece {
            sender: address(port),
            arrival: Duration::from_millis(self.millis),
            timestamp: Timestamp { value: timestamp, bits: 48, may_be_narrower: false },
            corner: [antenna, 0, 0, 0],
            heap_bytes: HEAP as usize,
            is_layout_known: true,
            offset: 0,
            bytes: &[1; HEAP as usize],
        });
    }

    fn stop(&mut self, port: u16) {
        self.gateway.handle_stop_heap(Duration::from_millis(self.millis), address(port));
    }

    fn ends_in_silence_of(&mut self, millis: u64) -> bool {
        self.run(millis, 0);
        !self.gateway.is_listening()
    }
}

fn address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

#[test]
fn a_stop_that_samples_follow_is_forgotten() {
    let mut array = Array::new(0);
    array.run(10, 3);
    (0..3).for_each(|port| array.stop(port));
    array.run(2 * WAIT, 3);
    assert!(!array.ends_in_silence_of(LONG));
}

#[test]
fn the_stops_of_digitisers_that_came_back_on_other_ports_do_not_add_up() {
    let mut array = Array::new(0);
    for port in [10, 11] {
        array.send(port, array.millis * HEAP, 0);
        array.stop(port);
        array.run(2 * WAIT, 1);
    }
    assert!(!array.ends_in_silence_of(LONG));
    array.stop(0);
    assert!(array.ends_in_silence_of(SOON));
}

#[test]
fn the_end_of_an_earlier_stream_does_not_end_ours_and_that_of_another_slice_does() {
    // An earlier stream lies far ahead if the digitisers' counters have been reset since.
    let earlier = [(0, 0, false), (1 << 36, 0, false), (1 << 36, 7, false)];
    for (timestamp, antenna, ends) in earlier.into_iter().chain([(100 * HEAP, 7, true)]) {
        let mut array = Array::new(100 * HEAP);
        array.send(9, timestamp, antenna);
        array.stop(9);
        assert_eq!(array.ends_in_silence_of(LONG), ends);
    }
}

#[test]
fn the_end_of_a_stream_from_far_behind_does_not_end_ours_in_a_break() {
    for antenna in [0, 7] {
        let mut array = Array::new(0);
        array.run(2 * LONGEST_GAP, 4);
        array.run(2 * WAIT, 0);
        array.send(9, 0, antenna);
        array.stop(9);
        assert!(!array.ends_in_silence_of(LONG), "antenna {antenna}");
    }
}

#[test]
fn in_a_silence_most_senders_end_the_stream_at_once_one_ends_it_late_and_a_stranger_never() {
    for (ports, soon, late) in [(0..2, true, true), (0..1, false, true), (7..20, false, false)] {
        let mut array = Array::new(0);
        array.run(10, 3);
        ports.for_each(|port| array.stop(port));
        assert_eq!((array.ends_in_silence_of(SOON), array.ends_in_silence_of(LONG)), (soon, late));
    }
}

#[test]
fn a_slices_stop_ends_the_stream_only_if_the_other_slices_fall_silent_with_it() {
    for do_others_go_on in [true, false] {
        let mut array = Array::standby(0, true).activated();
        array.run(10, 1);
        array.stop(0);
        array.run_deaf(2 * SOON, false);
        assert!(array.gateway.is_listening(), "the others may be in a break");
        array.run_deaf(SOON, do_others_go_on);
        array.run_deaf(LONG, false);
        assert_eq!(array.gateway.is_listening(), do_others_go_on);
        array.gateway.handle_input_end(1 << 40);
        array.run_deaf(SOON, false);
        assert_eq!(array.gateway.is_listening(), do_others_go_on, "an end that lies ahead is no stop");
        array.gateway.handle_input_end(array.gateway.floor());
        array.run_deaf(SOON, false);
        assert!(!array.gateway.is_listening());
    }
}

#[test]
fn a_gateway_that_was_cut_off_after_a_stop_does_not_end_a_stream_that_has_gone_on() {
    for mut array in [Array::standby(0, false), Array::new(0)] {
        array.run_deaf(50, false);
        array.run(10, 4);
        array.stop(0);
        assert!(!array.ends_in_silence_of(LONG));
        array.run_deaf(50, true);
        let mut array = array.activated();
        array.run_deaf(LONG, false);
        assert!(array.gateway.is_listening());
    }
}

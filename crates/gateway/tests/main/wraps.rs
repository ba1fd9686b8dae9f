//! In which wrap a timestamp is put, and when it is refused.

use std::time::Duration;

use retune_gateway::{Anchor, Gateway, Misfit, Piece, Settings, Timestamp};

use crate::digitiser::address;
use crate::layout::plain;

/// A second has 16 heaps, and 40 bits wrap in 64 s.
const RATE: i64 = 1024;
const HEAP: i64 = 64;
const STEP: i64 = 1 << 24;
const ORIGIN: i64 = 1001 << 39;

fn settings() -> Settings {
    Settings {
        tiling: plain(0..1, 1, 2),
        alignment: 16,
        step: STEP as u64,
        stretch: 16,
        frame: 1024,
        origin: ORIGIN as u64,
        sample_rate: Some(RATE as f64),
        wait: Duration::from_millis(200),
        longest_gap: 600 * RATE as u64,
        buffer_bytes: 1 << 24,
        close: false,
        array_antennas: 1,
        has_neighbours: false,
    }
}

/// Its stream has so many seconds already.
fn gateway(settings: Settings, anchor: Anchor, stored: i64) -> Gateway {
    let mut gateway = Gateway::new(settings, (stored * RATE) as u64);
    gateway.handle_anchor(anchor);
    gateway
}

/// From the time `at` on, sends 100 s of heaps that begin at position `first`. Each must be put in its true place,
/// or all must be refused. Returns the refusal.
fn play(gateway: &mut Gateway, at: i64, first: i64) -> Option<Misfit> {
    let outcomes = Vec::from_iter((0..100 * RATE).step_by(HEAP as usize).map(|sent| {
        let (position, arrival) =
            (first + sent, Duration::from_secs_f64(at as f64 + sent as f64 / RATE as f64));
        let value = (ORIGIN + position * STEP) as u64 % (1 << 40);
        let outcome = gateway.handle_piece(Piece {
            sender: address(0),
            arrival,
            timestamp: Timestamp { value, bits: 40, may_be_narrower: false },
            corner: [0; 4],
            heap_bytes: 2 * HEAP as usize,
            is_layout_known: true,
            offset: 0,
            bytes: &[1; 2 * HEAP as usize],
        });
        gateway.handle_time(arrival);
        if outcome.is_ok() {
            let vote = gateway.report(arrival).votes.first().map_or(0, |it| it.position as i64);
            assert_eq!(vote, (position + HEAP).max(0), "misplaced");
        }
        outcome.err()
    }));
    assert!(outcomes.iter().all(|it| it.is_some() == outcomes[0].is_some()), "only some were refused");
    outcomes[0].clone()
}

#[test]
fn senders_are_placed_rightly_or_refused_for_good() {
    // What is known, the seconds that are stored, the second at which the senders are, and whether they are taken.
    let cases = [
        (Anchor::Unknown, 0, 0, true),
        (Anchor::Unknown, 0, -1, true),
        (Anchor::Unknown, 0, -6, false),
        (Anchor::Unknown, 0, 58, false),
        (Anchor::Unknown, 100, 101, true),
        (Anchor::Unknown, 100, 180, false),
        (Anchor::IfLive(6.0), 0, -6, true),
        (Anchor::IfLive(50.0), 0, -50, true),
        (Anchor::IfLive(-50.0), 0, 50, true),
        (Anchor::IfLive(-65.0), 0, 65, true),
        (Anchor::IfLive(-50.0), 0, 0, true),
        (Anchor::IfLive(3600.0), 0, 0, true),
        (Anchor::IfLive(-20.0), 0, 10, true),
        (Anchor::IfLive(-50.0), 0, 10, false),
        (Anchor::IfLive(50.0), 0, 9, false),
        (Anchor::IfLive(-170.0), 100, 165, false),
        (Anchor::IfLive(-64.0), 0, 0, false),
        (Anchor::IfLive(-300.0), 100, 300, true),
        (Anchor::IfLive(-300.0), 100, 100, true),
        (Anchor::IfLive(-10.0), 100, 100, true),
        (Anchor::LongAgo(-6400.0), 0, 0, true),
        (Anchor::LongAgo(-6400.0), 0, 10, false),
        (Anchor::Stated(-80.0), 0, 64, true),
        (Anchor::Stated(20.0), 0, -6, true),
        (Anchor::Playback, 100, 90, true),
    ];
    for case @ (anchor, stored, second, is_taken) in cases {
        let refusal = play(&mut gateway(settings(), anchor, stored), 0, second * RATE);
        assert!(
            matches!((&refusal, is_taken), (None, true) | (Some(Misfit::UnknownWrap { .. }), false)),
            "{case:?}"
        );
    }
}

#[test]
fn a_longest_gap_that_leaves_one_choice_settles_the_wrap() {
    for second in [-6, 25] {
        let settings = Settings { longest_gap: 30 * RATE as u64, ..settings() };
        assert_eq!(play(&mut gateway(settings, Anchor::Unknown, 0), 0, second * RATE), None);
    }
}

#[test]
fn wraps_are_counted_through_a_silence_and_not_through_a_pause_even_without_a_rate() {
    for sample_rate in [Some(RATE as f64), None] {
        for second in [100, 250] {
            let mut gateway = gateway(Settings { sample_rate, ..settings() }, Anchor::Unknown, 0);
            assert_eq!(play(&mut gateway, 0, 0), None);
            assert_eq!(play(&mut gateway, 250, second * RATE), None);
        }
    }
}

#[test]
fn an_outage_may_outlast_the_longest_gap_if_the_time_of_day_bears_it_out() {
    let gateway =
        || gateway(Settings { longest_gap: 10 * RATE as u64, ..settings() }, Anchor::IfLive(-120.0), 100);
    assert_eq!(play(&mut gateway(), 0, 120 * RATE), None);
    assert!(matches!(play(&mut gateway(), 0, 125 * RATE), Some(Misfit::TooFarAhead { .. })));
}

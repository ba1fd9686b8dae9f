//! What the simulation's whole packets leave out: pieces of any size, groups of antennas, and misfits.

use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_gateway::{Cause, Gateway, Misfit, Piece, Settings, Timestamp};

use crate::digitiser::address;
use crate::layout::plain;

const ORIGIN: u64 = 1000;
/// A heap has 12 samples of 2 antennas, and so crosses the ends of frames.
const HEAP_BYTES: usize = 12 * CELL_BYTES;
const CELL_BYTES: usize = 4;

fn active_gateway() -> Gateway {
    active_gateway_from(0)
}

fn active_gateway_from(first: u64) -> Gateway {
    let settings = Settings {
        tiling: plain(4..10, 2, 2),
        alignment: 4,
        step: 1,
        stretch: 4,
        frame: 16,
        origin: ORIGIN,
        sample_rate: Some(1e6),
        wait: Duration::from_millis(200),
        longest_gap: 10_000,
        buffer_bytes: 1 << 20,
        close: false,
        array_antennas: 10,
        has_neighbours: false,
    };
    let mut gateway = Gateway::new(settings, first);
    gateway.handle_opened(Duration::ZERO, first, first);
    gateway
}

fn piece(timestamp: u64, antenna: u64, offset: usize, bytes: &[u8]) -> Piece<'_> {
    let timestamp = Timestamp { value: timestamp, bits: 64, may_be_narrower: false };
    Piece {
        sender: address(0),
        arrival: Duration::ZERO,
        timestamp,
        corner: [antenna, 0, 0, 0],
        heap_bytes: HEAP_BYTES,
        is_layout_known: true,
        offset,
        bytes,
    }
}

/// Stops the gateway, and returns the samples and flags that it sends from `position` on.
fn drain(gateway: &mut Gateway, mut position: u64) -> (Vec<u8>, Vec<u8>) {
    gateway.handle_signal(Duration::ZERO);
    (0..2).for_each(|seconds| gateway.handle_time(Duration::from_secs(seconds)));
    let (mut samples, mut flags) = (vec![], vec![]);
    while let Some(closed) = gateway.poll_closed(position..u64::MAX) {
        position = closed.positions.end;
        flags.extend_from_slice(&closed.flags);
        samples.extend(closed.into_samples());
    }
    gateway.handle_acknowledged(position);
    gateway.salvage_all();
    (samples, flags)
}

#[test]
fn each_byte_of_shuffled_and_overlapping_pieces_is_stored_or_salvaged() {
    let mut partial_stretches = 0;
    for seed in 0..200 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let lanes: [[u8; 8 * HEAP_BYTES]; 3] = dice.random();
        let mut heaps: Vec<_> = (0..3 * 8 * 3).map(|it| (it % 3, it / 3 % 8)).collect();
        heaps.shuffle(&mut dice);
        let (mut gateway, mut heard) = (active_gateway(), [[false; 8 * HEAP_BYTES]; 3]);
        for (lane, heap) in heaps {
            let offset = dice.random_range(0..HEAP_BYTES);
            let bytes =
                heap * HEAP_BYTES + offset..heap * HEAP_BYTES + dice.random_range(offset..=HEAP_BYTES);
            heard[lane][bytes.clone()].fill(true);
            let piece = piece(ORIGIN + 12 * heap as u64, 4 + 2 * lane as u64, offset, &lanes[lane][bytes]);
            gateway.handle_piece(piece).unwrap();
        }

        let (samples, flags) = drain(&mut gateway, 0);
        let mut kept = [[false; 8 * HEAP_BYTES]; 3];
        for (index, cell) in samples.chunks(CELL_BYTES).enumerate() {
            let (position, lane) = (index / 3, index % 3);
            let is_whole = !heard[lane][position / 4 * 4 * CELL_BYTES..][..4 * CELL_BYTES].contains(&false);
            assert_eq!(flags[position / 4 * 6 + 2 * lane..][..2], [u8::from(is_whole); 2]);
            assert_eq!(
                cell,
                if is_whole { &lanes[lane][position * CELL_BYTES..][..CELL_BYTES] } else { &[0; 4] }
            );
            kept[lane][position * CELL_BYTES..][..CELL_BYTES].fill(is_whole);
        }
        while let Some(salvaged) = gateway.poll_salvage() {
            let lane = salvaged.lane;
            let start = (salvaged.timestamp - ORIGIN) as usize * CELL_BYTES + salvaged.offset;
            let bytes = start..start + salvaged.bytes.len();
            assert_eq!(salvaged.bytes, lanes[lane][bytes.clone()]);
            assert!(!kept[lane][bytes.clone()].contains(&true), "kept twice");
            kept[lane][bytes].fill(true);
        }
        assert_eq!(kept, heard);
        let counts = gateway.counts();
        let flagged = |flag| 4 * flags.iter().filter(|it| **it == flag).count() as u64;
        assert_eq!((counts.real_samples, counts.missing_samples), (flagged(1), flagged(0)));
        partial_stretches += counts.incomplete;
    }
    assert!(partial_stretches > 1000);
}

#[test]
fn the_first_bytes_stand_and_a_repeat_is_not_salvaged() {
    let mut gateway = active_gateway();
    for byte in [1, 1, 2] {
        gateway.handle_piece(piece(ORIGIN, 4, 0, &[byte; HEAP_BYTES])).unwrap();
    }
    assert_eq!(drain(&mut gateway, 0).0, [1, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0].repeat(12));
    let salvaged = gateway.poll_salvage().unwrap();
    assert_eq!((salvaged.cause, &salvaged.bytes[..]), (Cause::Conflicting, &[2; HEAP_BYTES][..]));
    assert_eq!((gateway.poll_salvage(), gateway.counts().repeated, gateway.counts().heaps), (None, 1, 1));
}

#[test]
fn a_heap_that_straddles_the_origin_is_used_from_there() {
    let mut gateway = active_gateway();
    gateway.handle_piece(piece(ORIGIN - 4, 6, 0, &[7; HEAP_BYTES])).unwrap();
    assert_eq!(drain(&mut gateway, 0).1, [0, 0, 1, 1, 0, 0].repeat(2));
    let salvaged = gateway.poll_salvage().unwrap();
    assert_eq!((salvaged.cause, salvaged.timestamp, salvaged.bytes.len()), (Cause::Late, ORIGIN - 4, 16));
}

#[test]
fn a_stretch_that_another_source_began_is_completed_with_zeros_and_salvaged() {
    let mut gateway = active_gateway();
    gateway.handle_piece(piece(ORIGIN, 4, 0, &[7; HEAP_BYTES])).unwrap();
    let (samples, flags) = drain(&mut gateway, 3);
    assert_eq!((samples.len(), &samples[..13]), (9 * 12, &[0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 7][..]));
    assert_eq!(flags.iter().step_by(6).collect::<Vec<_>>(), [&0, &1, &1]);
    assert_eq!(gateway.poll_salvage().unwrap().bytes, [7; 16][..]);
}

#[test]
fn a_packet_for_a_frame_that_is_being_transposed_changes_only_its_open_part() {
    let mut gateway = active_gateway();
    gateway.handle_piece(piece(ORIGIN, 4, 0, &[1; HEAP_BYTES])).unwrap();
    (1..3).for_each(|seconds| gateway.handle_time(Duration::from_secs(seconds)));
    let first = gateway.poll_closed(0..u64::MAX).unwrap();
    for antenna in [4, 6, 8] {
        gateway.handle_piece(piece(ORIGIN + 12, antenna, 0, &[2; HEAP_BYTES])).unwrap();
    }
    assert_eq!(gateway.poll_closed(12..u64::MAX).unwrap().into_samples(), [2; 4 * 12][..]);
    assert_eq!(first.into_samples(), [1, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0].repeat(12));
}

#[test]
fn misfits_are_returned_and_take_no_memory_and_have_no_vote() {
    let mut gateway = active_gateway();
    let mut misfit = |piece| gateway.handle_piece(piece).unwrap_err();
    for antenna in [0, 5, 10, u64::MAX] {
        assert!(matches!(misfit(piece(ORIGIN, antenna, 0, &[1])), Misfit::Place { .. }));
    }
    for heap_bytes in [0, 17, usize::MAX] {
        assert!(matches!(misfit(Piece { heap_bytes, ..piece(ORIGIN, 4, 0, &[1]) }), Misfit::Length { .. }));
    }
    for offset in [HEAP_BYTES, usize::MAX] {
        assert!(matches!(misfit(piece(ORIGIN, 4, offset, &[1])), Misfit::Overrun { .. }));
    }
    assert!(matches!(misfit(piece(ORIGIN + 1, 4, 0, &[1])), Misfit::Unaligned { .. }));
    let far_into_heap = Piece { heap_bytes: 1 << 41, ..piece(ORIGIN, 4, 1 << 40, &[1]) };
    for piece in [piece(ORIGIN + 10_004, 4, 0, &[1]), piece(u64::MAX - 3, 4, 0, &[1]), far_into_heap] {
        assert!(matches!(misfit(piece), Misfit::TooFarAhead { .. }));
    }
    assert_eq!((gateway.memory_bytes(), gateway.report(Duration::ZERO).votes), (0, vec![]));
}

#[test]
fn a_timestamp_of_unknown_width_is_taken_only_if_all_widths_agree() {
    // The stream's position, the timestamp, and the width that would place it elsewhere.
    let cases = [
        (0, ORIGIN, None),
        (1 << 32, (1 << 32) + ORIGIN, None),
        (1 << 32, (1 << 32) + ORIGIN - 4 * ORIGIN, None),
        (1 << 48, ORIGIN, None),
        (1 << 32, ORIGIN, Some(32)),
        (3 << 30, ORIGIN, Some(32)),
        (5 << 32, ORIGIN, Some(32)),
        ((1 << 40) + (1 << 33), (1 << 33) + ORIGIN, Some(40)),
    ];
    for (first, value, other_bits) in cases {
        for may_be_narrower in [true, false] {
            let mut gateway = active_gateway_from(first);
            let timestamp = Timestamp { value, bits: 48, may_be_narrower };
            let found = gateway.handle_piece(Piece { timestamp, ..piece(0, 4, 0, &[1; HEAP_BYTES]) });
            let doubt = other_bits.filter(|_| may_be_narrower);
            assert_eq!(found.err(), doubt.map(|bits| Misfit::MayHaveWrapped { timestamp: value, bits }));
            assert_eq!(gateway.report(Duration::ZERO).votes.is_empty(), doubt.is_some());
        }
    }
}

#[test]
fn misread_samples_are_salvaged_unless_they_have_been_sent_on() {
    let mut gateway = active_gateway();
    for (heap, antenna) in (0..6).map(|it| (it / 3, 4 + 2 * (it % 3))) {
        gateway.handle_piece(piece(ORIGIN + 12 * heap, antenna, 0, &[1; HEAP_BYTES])).unwrap();
    }
    gateway.handle_time(Duration::ZERO);
    assert_eq!(gateway.poll_closed(0..u64::MAX).unwrap().positions, 0..16);
    gateway.handle_misread(1);
    let salvaged = gateway.poll_salvage().unwrap();
    assert_eq!((salvaged.cause, salvaged.lane, salvaged.bytes.len()), (Cause::Misread, 1, 8 * CELL_BYTES));
    assert_eq!(drain(&mut gateway, 16).1, [1, 1, 0, 0, 1, 1].repeat(2));
    assert_eq!((gateway.poll_salvage(), gateway.counts().held_samples), (None, 0));
}

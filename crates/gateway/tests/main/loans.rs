//! A gateway that is lent its pieces does just what one that copies them does, whenever its copies are run.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_gateway::{Closed, Copies, Counts, Gateway, Loan, Piece, Salvaged, Settings, Timestamp};

use crate::digitiser::address;
use crate::layout::plain;

const LANES: usize = 3;
/// A heap crosses the ends of frames, and one of each lane is due every millisecond.
const HEAP: u64 = 96;
const HEAP_BYTES: usize = 2 * HEAP as usize;
const HEAPS: u64 = 400;

#[derive(Default, PartialEq)]
struct Outcome {
    /// The flags and samples of each closed part.
    stream: Vec<(Bytes, Bytes)>,
    salvage: Vec<Salvaged>,
    counts: Counts,
}

/// Its clones count the loans that have not been returned.
struct Packet(Vec<u8>, #[expect(dead_code)] Arc<()>);

impl AsRef<[u8]> for Packet {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

fn active_gateway() -> Gateway {
    let settings = Settings {
        tiling: plain(0..LANES, 1, 2),
        alignment: 1,
        step: 1,
        stretch: 32,
        frame: 256,
        origin: 0,
        sample_rate: Some(1000.0 * HEAP as f64),
        wait: Duration::from_millis(20),
        longest_gap: 1 << 20,
        buffer_bytes: 32 << 10,
        close: false,
        array_antennas: LANES,
        has_neighbours: false,
    };
    let mut gateway = Gateway::new(settings, 0);
    gateway.handle_opened(Duration::ZERO, 0, 0);
    gateway
}

/// The packets are whole, partial, repeated, late or in conflict, and the cluster stalls for a while.
/// Returns also how many times a frame was closed while copies were due.
fn run(seed: u64, lends: bool) -> (Outcome, usize) {
    let (mut dice, mut threads) = (ChaCha8Rng::seed_from_u64(seed), ChaCha8Rng::seed_from_u64(!seed));
    let (mut gateway, mut outcome, loans) = (active_gateway(), Outcome::default(), Arc::new(()));
    let (mut copies, mut closed, mut position) = (Vec::<Copies>::new(), Vec::<Closed>::new(), 0);
    let mut closed_early = 0;
    for now in 0..HEAPS {
        let arrival = Duration::from_millis(now + 1);
        for turn in 0..2 * LANES {
            let (lane, is_usual) = (turn % LANES, turn < LANES && dice.random_bool(0.9));
            let heap = if is_usual { now } else { now.saturating_sub(dice.random_range(0..7u64).pow(2)) };
            let (is_whole, is_false) = (is_usual || dice.random(), dice.random_bool(0.02));
            let offset = if is_whole { 0 } else { dice.random_range(0..HEAP_BYTES) };
            let end = if is_whole { HEAP_BYTES } else { dice.random_range(offset..=HEAP_BYTES) };
            let byte = |at: usize| (at + 7 * heap as usize + 50 * lane + usize::from(is_false)) as u8;
            let packet = [0].into_iter().chain((offset..end).map(byte)).collect();
            let packet = Bytes::from_owner(Packet(packet, loans.clone()));
            if lends {
                // The loan may be just the samples, or more, or less.
                let skipped = [1, 1, 0, packet.len().min(2)][threads.random_range(0..4)];
                gateway.handle_loan(Loan::new(packet.slice(skipped..)));
            }
            let piece = Piece {
                sender: address(lane),
                arrival,
                timestamp: Timestamp { value: heap * HEAP, bits: 64, may_be_narrower: false },
                corner: [lane as u64, 0, 0, 0],
                heap_bytes: HEAP_BYTES,
                is_layout_known: true,
                offset,
                bytes: &packet[1..],
            };
            gateway.handle_piece(piece).unwrap();
            copies.extend(gateway.poll_copies());
        }
        if dice.random_bool(0.01) {
            gateway.handle_misread_from(position / 2);
        }
        gateway.handle_time(arrival);
        copies.extract_if(.., |_| threads.random_bool(0.1)).for_each(Copies::run);
        // These are transposed only after more packets have come.
        outcome.stream.extend(closed.drain(..).map(|it| (it.flags.clone(), it.into_samples())));
        if !(150..250).contains(&now) {
            gateway.handle_acknowledged(position);
            while let Some(next) = gateway.poll_closed(position..u64::MAX) {
                position = next.positions.end;
                closed_early += usize::from(!copies.is_empty());
                closed.push(next);
            }
        }
    }
    gateway.handle_loan(Loan::default());
    copies.into_iter().chain(std::iter::from_fn(|| gateway.poll_copies())).for_each(Copies::run);
    let mut keep_salvage = |gateway: &mut Gateway| {
        let copied = |it: Salvaged| Salvaged { bytes: it.bytes.to_vec().into(), ..it };
        outcome.salvage.extend(std::iter::from_fn(|| gateway.poll_salvage()).map(copied));
    };
    keep_salvage(&mut gateway);
    assert_eq!(Arc::strong_count(&loans), 1, "a loan has been kept");
    gateway.salvage_all();
    keep_salvage(&mut gateway);
    (Outcome { counts: gateway.counts(), ..outcome }, closed_early)
}

#[test]
fn loans_change_no_sample_flag_or_count_and_all_are_returned() {
    for seed in 0..20 {
        let ((lent, closed_early), (copied, _)) = (run(seed, true), run(seed, false));
        assert!(lent == copied, "seed {seed}");
        let Counts { real_samples, repeated, late, conflicting, overflowed, .. } = lent.counts;
        let cases = [real_samples, repeated, late, conflicting, overflowed, closed_early as u64];
        assert!(!cases.contains(&0), "seed {seed} lacks a case: {cases:?}");
    }
}

//! The bounds on what a graph keeps, against what it does keep at each position of random programs.

use retune_graph::{Graph, Guest, Position, StreamId};
use retune_stages::random::{Case, LONG_MEMORY_SEEDS, LONG_SEEDS};

/// Returns the sum of the bounds over all streams, and that of the most tokens which were really kept.
fn check(seed: u64, graph: &Graph, frames: u64) -> (u64, u64) {
    let mut most = vec![0; graph.streams.len()];
    for position in 0..graph.last_arrival().0 + frames * graph.frame {
        let front = graph.front(Position(position), &graph.open_ends());
        for (index, first) in graph.first_needed(&front).into_iter().enumerate() {
            let (stream, kept) = (&graph.streams[index], graph.written(&front, StreamId(index)) - first);
            assert!(kept <= stream.most_kept, "seed {seed}: {kept} of {stream:?} at {position}");
            most[index] = kept.max(most[index]);
        }
    }
    (graph.streams.iter().map(|stream| stream.most_kept).sum(), most.iter().sum())
}

#[test]
fn no_position_keeps_more_than_the_bound_which_is_close_where_it_is_large() {
    for (seeds, frames) in [(0..400, 20), (LONG_SEEDS..LONG_SEEDS + 100, 130)] {
        seeds.for_each(|seed| _ = check(seed, &Case::new(seed).graph, frames));
    }
    for seed in LONG_MEMORY_SEEDS..LONG_MEMORY_SEEDS + 100 {
        let (bound, kept) = check(seed, &Case::new(seed).graph, 380);
        assert!(bound <= 2 * kept, "seed {seed}: {bound} tokens are allowed for, and {kept} are kept");
    }
}

#[test]
fn the_bound_holds_with_guests_and_does_not_grow_with_their_start() {
    for seed in 0..200 {
        let host = Case::new(seed).graph;
        let (guest, taps) = Case::guest_of(&host, LONG_MEMORY_SEEDS * (seed % 2) + seed);
        let joined_at = |from| {
            let guest =
                Guest { id: 1, name: "guest", graph: &guest.graph, taps: &taps, from: Position(from) };
            host.with_guest(&guest).unwrap()
        };
        let (early, late) = (joined_at(100 + seed), joined_at(1 << 40));
        check(seed, &early, 130);
        assert!(late.longest_history() <= 2 * early.longest_history() + 4 * host.frame, "seed {seed}");
    }
}

//! The shards that a reader waits for under a plan. Nothing else is computed for it, so no other state advances.

use std::collections::BTreeMap;

use retune_compiler::Compiled;
use retune_graph::{Slice, StreamId};

/// The slices of the shards, by piece. A piece of which every shard is awaited has just the whole.
pub(crate) struct Awaited(pub BTreeMap<usize, Vec<Slice>>);

impl Awaited {
    /// For a slice of a stream. A shard runs as a whole, with all the stages of its piece.
    pub fn new(plan: &Compiled, stream: StreamId, slice: &Slice) -> Awaited {
        let (mut awaited, mut wanted) = (Awaited(BTreeMap::new()), vec![(stream, slice.clone())]);
        while let Some((stream, slice)) = wanted.pop() {
            let Some(piece) = plan.piece_of(stream) else { continue };
            let mut shards: Vec<Slice> = makers(plan, stream, &slice).cloned().collect();
            if shards.len() == makers(plan, stream, &Slice::default()).count() {
                shards = vec![Slice::default()];
            }
            for shard in shards {
                if !awaited.includes(piece, &shard) {
                    let reads =
                        plan.plan.pieces[piece].stages.iter().flat_map(|&stage| &plan.graph[stage].reads);
                    let needs = reads.filter(|read| plan.piece_of(read.stream) != Some(piece));
                    wanted.extend(needs.map(|read| (read.stream, shard.clone())));
                    awaited.0.entry(piece).or_default().push(shard);
                }
            }
        }
        awaited
    }

    pub fn includes(&self, piece: usize, shard: &Slice) -> bool {
        self.0
            .get(&piece)
            .is_some_and(|slices| slices.iter().any(|slice| slice.0.is_empty() || slice == shard))
    }
}

/// The slices of the shards, of any team, that make some of a slice of a stream.
pub(crate) fn makers<'a>(
    plan: &'a Compiled,
    stream: StreamId,
    slice: &Slice,
) -> impl Iterator<Item = &'a Slice> + use<'a> {
    let shape = &plan.graph[stream].shape;
    let (shards, region) =
        (plan.piece_of(stream).into_iter().flat_map(|piece| plan.slices(piece)), shape.region(slice));
    shards.filter(move |shard| shape.region(shard).overlap(&region).is_some())
}

//! Turns what `detect` gives into the Stokes parameters of the sky.
//!
//! The stage takes its two polarisations for x and y of an upper sideband. A lower sideband conjugates both, and other
//! feeds exchange the parameters.

use std::collections::BTreeSet;
use std::ops::Range;

use retune_graph::{Graph, Sideband, StreamId, Stride};

pub(crate) const STOKES: &str = "stokes";

/// The feeds, in the order of the axis `pol`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Feeds {
    #[default]
    Xy,
    Yx,
    Rl,
    Lr,
}

impl Feeds {
    pub fn named(letters: &str) -> Option<Feeds> {
        let all = [("xy", Feeds::Xy), ("yx", Feeds::Yx), ("rl", Feeds::Rl), ("lr", Feeds::Lr)];
        all.into_iter().find_map(|(name, feeds)| (name == letters).then_some(feeds))
    }
}

/// Where the axis `stokes` of a stream comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// From no `detect`, so it is taken to be the sky's.
    Elsewhere,
    /// From a `detect`, through stages that only move, filter or add up each parameter.
    Detected,
    /// From a `detect`, through a stage that may have changed the signs or the order.
    Reworked,
}

impl Origin {
    pub fn of(graph: &Graph, stream: StreamId) -> Origin {
        let has_axis = |stream: &StreamId| graph[*stream].shape.axis(STOKES).is_some();
        let (mut seen, mut unvisited) =
            (BTreeSet::from([stream]), Vec::from_iter(Some(stream).filter(has_axis)));
        let (mut is_detected, mut is_plain) = (false, true);
        while let Some(stream) = unvisited.pop() {
            let Some(stage) = graph.writer(stream).map(|stage| &graph[stage]) else {
                is_plain = false;
                continue;
            };
            // A long firing ends in a stage that only takes the last of a running total.
            let total = stage.reads.first().filter(|it| it.stride == Stride::Last);
            let total = total.and_then(|it| graph.writer(it.stream)).map(|it| &graph[it]);
            if total.unwrap_or(stage).op.is_detector() {
                is_detected = true;
                continue;
            }
            // One with a colon is a step of such a firing, whose last stage speaks for it.
            let is_linear =
                stage.name.contains(':') || stage.writes.iter().all(|it| it.lineage.keeps_frequencies);
            is_plain &= stage.independent.iter().any(|axis| axis == STOKES)
                && is_linear
                && stage.tables.iter().all(|&table| graph[table].shape.axis(STOKES).is_none());
            unvisited
                .extend(stage.reads.iter().map(|it| it.stream).filter(|it| has_axis(it) && seen.insert(*it)));
        }
        match (is_detected, is_plain) {
            (false, _) => Origin::Elsewhere,
            (true, true) => Origin::Detected,
            (true, false) => Origin::Reworked,
        }
    }
}

/// For each parameter in a file, its place among those that were read, and whether to negate it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Conversion(Vec<(usize, bool)>);

impl Conversion {
    /// For the parameters `taken`. `None` if they are the sky's already. It fails if they cannot be made so.
    pub fn new(
        origin: Origin,
        sideband: Sideband,
        feeds: Feeds,
        taken: Range<usize>,
    ) -> Result<Option<Conversion>, &'static str> {
        let (is_swapped, is_lower) = (matches!(feeds, Feeds::Yx | Feeds::Lr), sideband == Sideband::Lower);
        if origin == Origin::Elsewhere || (feeds == Feeds::Xy && !is_lower) {
            return Ok(None);
        }
        if origin == Origin::Reworked {
            return Err(
                "in a lower sideband, or with other feeds than x and y, the sky's Stokes parameters can be \
                        told only if no stage after `detect` can have changed their signs; write a .npy file",
            );
        }
        let (sum, difference, real, imaginary) =
            ((0, false), (1, is_swapped), (2, false), (3, is_swapped != is_lower));
        let all = match feeds {
            Feeds::Xy | Feeds::Yx => [sum, difference, real, imaginary],
            Feeds::Rl | Feeds::Lr => [sum, real, imaginary, difference],
        };
        let within =
            |&(place, sign): &(usize, bool)| taken.contains(&place).then(|| (place - taken.start, sign));
        let places = all[taken.clone()].iter().map(within).collect::<Option<_>>();
        places.map(|it| Some(Conversion(it))).ok_or("circular feeds need all four Stokes parameters")
    }

    /// Converts floats that are `[any][parameter][run]`.
    pub fn apply(&self, floats: &mut [u8], run: usize) {
        let mut old = Vec::new();
        for group in floats.as_chunks_mut::<4>().0.chunks_mut(self.0.len() * run) {
            old.clear();
            old.extend(group.iter().copied().map(f32::from_le_bytes));
            for (values, &(place, is_negated)) in group.chunks_mut(run).zip(&self.0) {
                for (value, &old) in values.iter_mut().zip(&old[place * run..]) {
                    // A zero keeps its bits.
                    *value = if is_negated { 0.0 - old } else { old }.to_le_bytes();
                }
            }
        }
    }
}

//! What a node is measured against: the others. Nothing here says what a machine ought to do.

use std::collections::BTreeMap;

use super::Watch;
use super::traffic::{Rates, Traffic};
use crate::numbers::{median, quantile};

/// A good node is the median one, unless the one that is better than this part of them is so many times as fast.
pub(crate) const GOOD: f64 = 0.8;
const MOST_GONE_BAD: f64 = 2.0;

/// An epoch, and a piece of its plan.
pub(crate) type PieceId = (u64, usize);

pub(crate) struct Norms {
    /// Processor seconds for one position, on the median node.
    pub pieces: BTreeMap<PieceId, f64>,
    /// Of the median node, once any has been timed.
    pub speed: Option<f64>,
    pub traffic: TrafficNorms,
}

#[derive(Clone, Copy)]
pub(crate) struct TrafficNorms {
    pub good: Rates,
    pub(super) blocked: f64,
    pub(super) wait: f64,
    pub frame_bytes: f64,
    /// What a usual node can store, and do its part of the work on.
    pub intake: f64,
}

impl Norms {
    pub fn new(frame_bytes: f64) -> Norms {
        Norms {
            pieces: BTreeMap::new(),
            speed: None,
            traffic: TrafficNorms::new(frame_bytes, 0.0, [].into_iter()),
        }
    }

    pub fn learn(&mut self, watches: &[&Watch]) {
        let mut costs: BTreeMap<_, Vec<f64>> = BTreeMap::new();
        for (piece, cost) in watches.iter().flat_map(|watch| watch.costs()) {
            // Negated, so that of two nodes the faster is the norm.
            costs.entry(piece).or_default().push(-cost);
        }
        self.pieces = costs.into_iter().filter_map(|(piece, all)| Some((piece, -median(all)?))).collect();
        self.speed = usual_speed(watches.iter().copied());
        let TrafficNorms { frame_bytes, intake, .. } = self.traffic;
        self.traffic = TrafficNorms::new(frame_bytes, intake, watches.iter().map(|watch| &watch.traffic));
    }
}

/// Of the median node, among those that have been timed.
pub(crate) fn usual_speed<'a>(watches: impl Iterator<Item = &'a Watch>) -> Option<f64> {
    median(watches.filter(|watch| watch.speed.is_known()).map(|watch| watch.speed.expected()))
}

impl TrafficNorms {
    fn new<'a>(
        frame_bytes: f64,
        intake: f64,
        all: impl Iterator<Item = &'a Traffic> + Clone,
    ) -> TrafficNorms {
        let of = |part, value: fn(&Traffic) -> f64| quantile(all.clone().map(value), part).unwrap_or(0.0);
        let good = |value: fn(&Traffic) -> f64| match (of(0.5, value), of(GOOD, value)) {
            (middle, upper) if upper > MOST_GONE_BAD * middle => upper,
            (middle, _) => middle,
        };
        TrafficNorms {
            good: Rates { link: good(|it| it.shown.link), disk: good(|it| it.shown.disk) },
            blocked: of(0.5, |it| it.blocked),
            wait: of(1.0 - GOOD, |it| it.wait),
            frame_bytes,
            intake,
        }
    }
}

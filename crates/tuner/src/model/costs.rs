//! Corrects the compiler's guesses at what stages and traffic cost, from the processor time that nodes use.

use std::collections::BTreeMap;

use retune_compiler::{Compiled, Machines, Prediction, Prices, seconds_by_stage};
use retune_graph::StageId;

use super::profile::Profile;

/// A stage's claim may be wrong by nearly any factor. This bound only keeps the arithmetic finite.
const STAGE_RANGE: f64 = 1e6;
/// Prices stay within this factor of the guesses, because a cluster that is nearly idle spends most on heartbeats.
const PRICE_RANGE: f64 = 5.0;
/// The part of the prices' error that one measurement corrects.
const LEARNING_RATE: f64 = 0.25;

/// Each is the measured time over the guess.
#[derive(Clone, Debug)]
pub(crate) struct Costs {
    stages: BTreeMap<StageId, f64>,
    /// Of all prices, since a machine that is slow at one kind of traffic is slow at the others.
    traffic: f64,
    /// On top of that, of all but ingest.
    exchange: f64,
}

/// What all nodes together did outside their workers, in some stretch of time.
#[derive(Clone, Default)]
pub(crate) struct Overhead {
    pub seconds: f64,
    pub stored_bytes: f64,
    pub delivered_positions: f64,
}

impl Default for Costs {
    fn default() -> Costs {
        Costs { stages: BTreeMap::new(), traffic: 1.0, exchange: 1.0 }
    }
}

impl Costs {
    pub fn prices(&self) -> Prices {
        let (guess, exchange) = (Prices::default(), self.traffic * self.exchange);
        Prices {
            ingest: guess.ingest * self.traffic,
            receive: guess.receive * exchange,
            send: guess.send * exchange,
            task: guess.task * exchange,
            message: guess.message * exchange,
            block: guess.block * exchange,
            ..guess
        }
    }

    pub fn apply(&self, machines: Machines) -> Machines {
        Machines { corrections: self.stages.clone(), prices: self.prices(), ..machines }
    }

    /// Drops what it has learnt of the stages that `graph` has forgotten.
    pub fn forget_stages(&mut self, graph: &retune_graph::Graph) {
        self.stages.retain(|stage, _| graph.stages.get(stage.0).is_some());
    }

    /// `measured` gives a piece's processor seconds for one position of the units that ran, and `profile` how they divide
    /// among its stages. `predicted` was made for `machines`.
    pub(super) fn learn_stages(
        &mut self,
        plan: &Compiled,
        (predicted, machines): (&Prediction, &Machines),
        profile: &Profile,
        measured: impl Fn(usize) -> Option<f64>,
    ) {
        for (index, (piece, &guess)) in plan.plan.pieces.iter().zip(&predicted.piece_seconds).enumerate() {
            let Some(seconds) = measured(index).filter(|_| guess > 0.0) else { continue };
            let of_piece = seconds * predicted.piece_busy[index] / guess;
            let shard = piece.crew.teams().first().and_then(|team| team.shards.first());
            let slice = shard.map(|shard| shard.slice.clone()).unwrap_or_default();
            let guesses = seconds_by_stage(&plan.graph, &piece.stages, &slice, machines);
            let timed =
                |stage: StageId| profile.seconds(stage).zip(guesses.get(&stage).filter(|it| it.is_normal()));
            let all = piece.stages.iter().filter_map(|&stage| timed(stage));
            let (all_seconds, all_guesses) = all.fold((0.0, 0.0), |sums, it| (sums.0 + it.0, sums.1 + it.1));
            for &stage in &piece.stages {
                let of_stage =
                    timed(stage).map_or(1.0, |(own, guess)| own / all_seconds * all_guesses / guess);
                let correction = self.stages.entry(stage).or_insert(1.0);
                *correction = (*correction * of_piece * of_stage).clamp(STAGE_RANGE.recip(), STAGE_RANGE);
            }
        }
    }

    /// One figure cannot settle two prices, so each takes the blame in proportion to its part in the guess.
    pub fn learn_prices(&mut self, predicted: &Prediction, position_bytes: f64, measured: &Overhead) {
        let price = self.prices().ingest;
        let kernels: f64 = predicted.piece_seconds.iter().sum();
        let exchange = ((predicted.seconds_per_byte - 2.0 * price) * position_bytes - kernels).max(0.0);
        let (ingest, exchange) = (measured.stored_bytes * price, measured.delivered_positions * exchange);
        let guess = ingest + exchange;
        if guess > 0.0 && measured.seconds > 0.0 {
            let error = (measured.seconds / guess - 1.0).min(1.0);
            for (scale, part) in [(&mut self.traffic, ingest), (&mut self.exchange, exchange)] {
                *scale = (*scale * (1.0 + LEARNING_RATE * error * part / guess))
                    .clamp(PRICE_RANGE.recip(), PRICE_RANGE);
            }
        }
    }
}

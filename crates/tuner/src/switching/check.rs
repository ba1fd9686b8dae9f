//! Checks a switch against what was predicted.

use retune_compiler::Choices;

use super::standing::Standing;
use crate::Situation;
use crate::gain::percent;
use crate::model::Model;
use crate::words::rate;

/// A switch has failed if the model, corrected by the new plan's own timings, puts it this far below the old.
const WORSE_BY_MODEL: f64 = 0.97;
/// A rate of delivery is noisier than that.
const WORSE_BY_DELIVERY: f64 = 0.9;
/// A plan that was never driven to its limit is taken to be good for this part of what the model gave it.
const SURELY_DELIVERED: f64 = 0.8;

/// A switch whose outcome is not yet known.
pub(super) struct SwitchCheck {
    pub from_epoch: u64,
    pub from: Choices,
    /// Whether the structure changes. Nothing is gained by undoing less than that.
    pub is_new_structure: bool,
    pub before: Standing,
    pub expected: f64,
    /// The way back from a failed switch is not itself open to doubt.
    pub is_return: bool,
}

impl SwitchCheck {
    pub fn outcome(&self, at: &Situation, model: &Model, after: &Standing) -> String {
        let how = if after.is_flat_out { "flat out it delivers" } else { "by its own timings it can carry" };
        format!(
            "epoch {} was to carry {} where the last carried {}; {how} {}, a gain of {}",
            at.epoch,
            rate(model, self.expected),
            rate(model, self.before.limit()),
            rate(model, after.limit()),
            percent(after.limit() / self.before.limit())
        )
    }

    pub fn has_failed(&self, after: &Standing) -> bool {
        let scale = (after.capacity / self.before.capacity).min(1.0);
        match after.is_flat_out {
            true => {
                let before = self.before.delivery.max(self.before.limit() * SURELY_DELIVERED);
                after.delivery < before * scale * WORSE_BY_DELIVERY
            }
            false => after.modelled < self.before.limit() * scale * WORSE_BY_MODEL,
        }
    }
}

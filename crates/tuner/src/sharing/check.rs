//! What new shares should gain, and what they are then seen to gain.
//!
//! A cluster that keeps up delivers what comes in, whatever its shares. So the gain is in what the nodes could keep
//! up with, were none to take work from another, and it is seen in the timings that they give afterwards.

use std::time::Duration;

use retune_compiler::{Machines, Prediction, Resource, Shares, predict};

use crate::flow::Flow;
use crate::gain::{Gain, percent};
use crate::model::{Model, SAME_RATE, SAME_SPEED};
use crate::numbers::since;
use crate::watch::Level;
use crate::{Action, Decision, Situation, words};

/// Long enough for the rate of delivery to owe nothing to the old shares.
const CHECK_AFTER: Duration = Duration::from_secs(5);

/// New shares whose outcome is not yet known. Rates are positions a second.
pub(super) struct SharesCheck {
    began: Duration,
    epoch: u64,
    old: Shares,
    new: Shares,
    /// Output before the change, in words.
    output: String,
}

impl SharesCheck {
    pub fn new(at: &Situation, model: &Model, flow: &Flow, new: Shares) -> SharesCheck {
        let (old, output) = (at.shares.to_vec(), output(model, flow));
        SharesCheck { began: at.now, epoch: at.epoch, old, new, output }
    }

    /// The gain that is expected, its bounds and its cost.
    pub fn offer(&self, at: &Situation, model: &Model) -> String {
        let [old, new] = self.both(at, &model.as_timed(&at.machines, |speed| model.followed(speed)));
        let [old_surely, new_surely] = self.both(at, &model.as_timed(&at.machines, Level::dependable));
        let error = match old.bottleneck.resource {
            Resource::Link | Resource::Disk => SAME_RATE,
            _ => SAME_SPEED,
        };
        format!(
            "Without taking work from each other the nodes can carry {}, and should then carry {}: a gain of {}. \
             It costs no switch, only a list of {} shares sent to each node",
            words::rate(model, old.positions_per_second),
            words::rate(model, new.positions_per_second),
            Gain::new(new.rate / old.rate, new_surely.rate / old_surely.rate, error),
            at.shares.len() * at.placements + self.new.len(),
        )
    }

    pub fn is_due(&self, at: &Situation) -> bool {
        at.now >= self.began + CHECK_AFTER || self.is_void(at)
    }

    pub fn conclude(self, at: &Situation, model: &Model, flow: &Flow) -> Decision {
        if self.is_void(at) {
            let reason = "The plan or the nodes changed before the gain could be seen".into();
            return Decision { action: Action::SharesSeen, reason };
        }
        let [old, new] = self.both(at, &model.as_timed(&at.machines, |speed| model.followed(speed)));
        let reason = format!(
            "Seen {:.1} s later: by their own timings the nodes can carry {} where the old shares would give {}, \
             a gain of {}. Output went from {} to {}",
            since(at.now, self.began),
            words::rate(model, new.positions_per_second),
            words::rate(model, old.positions_per_second),
            percent(new.rate / old.rate),
            self.output,
            output(model, flow),
        );
        Decision { action: Action::SharesSeen, reason }
    }

    fn is_void(&self, at: &Situation) -> bool {
        at.epoch != self.epoch || at.shares != self.new || at.machines.nodes.is_empty()
    }

    fn both(&self, at: &Situation, machines: &Machines) -> [Prediction; 2] {
        [&self.old, &self.new].map(|shares| predict(at.plan, shares, machines))
    }
}

fn output(model: &Model, flow: &Flow) -> String {
    format!("{} ({:.1} s behind what is stored)", words::rate(model, flow.delivery()), flow.lag())
}

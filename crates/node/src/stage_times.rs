//! Adds up the processor time that each stage takes on this node.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_exec::StageShare;
use retune_graph::StageId;
use retune_protocol::report::{Meters, StageTime};

#[derive(Default)]
pub struct StageTimes(BTreeMap<StageId, StageTime>);

impl StageTimes {
    /// Divides the processor time of a task, since its shares went by the clock. A stage that a loop has taken over does a few
    /// firings in a kernel of its own too, and the loop is listed first.
    pub fn book(&mut self, shares: &[StageShare], processor: Duration) {
        let total: f64 = shares.iter().map(|share| share.seconds).sum();
        for &StageShare { stage, kernel, seconds } in shares.iter().rev().filter(|_| total > 0.0) {
            let before = self.0.get(&stage).map_or(Duration::ZERO, |it| it.processor);
            self.0.insert(
                stage,
                StageTime { stage, kernel, processor: before + processor.mul_f64(seconds / total) },
            );
        }
    }

    /// As many of the dearest as a report may have.
    pub fn dearest(&self) -> Vec<StageTime> {
        let mut all = Vec::from_iter(self.0.values().copied());
        all.sort_by_key(|it| std::cmp::Reverse(it.processor));
        all.truncate(Meters::MAX_STAGES);
        all
    }
}

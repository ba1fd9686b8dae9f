//! The obvious rule, as a control: take each node's mean speed over a short window, plan for those speeds, and
//! move whenever the predicted gain passes a threshold.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use retune_compiler::{NodeId, best, predict};
use retune_tuner::{Action, Decision, Situation, Usage};

use crate::plant::{Condition, Rule, SOUND, truth};

pub struct Naive {
    window: Duration,
    threshold: f64,
    speeds: BTreeMap<NodeId, VecDeque<(Duration, f64)>>,
    next: Duration,
}

impl Naive {
    pub fn new(window_seconds: u64, threshold: f64) -> Naive {
        let window = Duration::from_secs(window_seconds);
        Naive { window, threshold, speeds: BTreeMap::new(), next: window }
    }
}

impl Rule for Naive {
    fn observe(&mut self, now: Duration, node: NodeId, usage: &Usage) {
        let speeds = self.speeds.entry(node).or_default();
        speeds.retain(|&(time, _)| time + self.window >= now);
        speeds.extend(usage.service.speed.map(|speed| (now, speed)));
    }

    /// It is even told what stages truly cost, so that only its treatment of noise differs.
    fn decide(&mut self, at: &Situation) -> Option<Decision> {
        if at.now < self.next {
            return None;
        }
        self.next = at.now + Duration::from_secs(1);
        let conditions = self.speeds.values().map(|speeds| {
            let granted = speeds.iter().map(|(_, speed)| speed).sum::<f64>() / speeds.len() as f64;
            Condition { granted, ..SOUND }
        });
        let machines = truth(&at.plan.graph, &conditions.collect::<Vec<_>>());
        let (_, proposal) = best(&at.plan.graph, &machines).unwrap();
        let gain = proposal.prediction.rate / predict(at.plan, &machines).rate;
        (gain >= self.threshold)
            .then(|| Decision { action: Action::Switch(Box::new(proposal)), reason: String::new() })
    }
}

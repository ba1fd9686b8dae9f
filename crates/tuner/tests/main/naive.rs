//! The obvious rule, as a control: take each node's mean speed over a short window, plan for those speeds, and
//! move whenever the predicted gain passes a threshold.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use retune_compiler::{NodeId, best, predict};
use retune_tuner::{Action, Decision, PutUsage, Situation, Usage};

use crate::plant::{Condition, Rule, SOUND, truth};

pub struct Naive {
    window: Duration,
    threshold: f64,
    reports: BTreeMap<NodeId, VecDeque<Usage>>,
    next: Duration,
}

impl Naive {
    pub fn new(window_seconds: u64, threshold: f64) -> Naive {
        let window = Duration::from_secs(window_seconds);
        Naive { window, threshold, reports: BTreeMap::new(), next: window }
    }
}

impl Rule for Naive {
    fn observe(&mut self, now: Duration, usage: &Usage, puts: &PutUsage) {
        let reports = self.reports.entry(puts.node).or_default();
        reports.retain(|old| old.clock + self.window >= now && old.pieces[0].epoch == usage.pieces[0].epoch);
        reports.push_back(usage.clone());
    }

    /// It is even told what stages truly cost, so that only its treatment of noise differs.
    fn decide(&mut self, at: &Situation) -> Vec<Decision> {
        if at.now < self.next {
            return Vec::new();
        }
        self.next = at.now + Duration::from_secs(1);
        let sound = truth(&at.plan.graph, &vec![SOUND; self.reports.len()]);
        let costs = predict(at.plan, at.shares, &sound).piece_seconds;
        let conditions = self.reports.values().map(|reports| {
            let pieces = || reports[0].pieces.iter().zip(&reports[reports.len() - 1].pieces).zip(&costs);
            let done: f64 = pieces().map(|((old, new), cost)| (new.work - old.work) * cost).sum();
            let taken: f64 = pieces().map(|((old, new), _)| (new.elapsed - old.elapsed).as_secs_f64()).sum();
            Condition { granted: if taken > 0.0 { done / taken } else { 1.0 }, ..SOUND }
        });
        let machines = truth(&at.plan.graph, &conditions.collect::<Vec<_>>());
        let (_, proposal) = best(&at.plan.graph, &machines).unwrap();
        let gain = proposal.prediction.rate / predict(at.plan, at.shares, &machines).rate;
        let action = match *proposal.plan() == at.plan.plan {
            _ if gain < self.threshold => Action::Stay,
            true => Action::Share(proposal.shares),
            false => Action::Switch(Box::new(proposal)),
        };
        vec![Decision { action, reason: String::new() }]
    }
}

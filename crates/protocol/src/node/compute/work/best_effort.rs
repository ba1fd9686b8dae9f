//! Gives the tasks of [best-effort stages](crate::model::best_effort) only the processor time that no other task wants.
//!
//! They get memory and make their requests in their usual class. But for a core they queue in [`Class::BestEffort`],
//! which earns no turns, and they give their core to any task of a class above.

use std::collections::BTreeSet;

use retune_graph::StageId;

use super::{Class, Entry, Priority, Work};
use crate::Job;
use crate::agent::Agent;
use crate::model::best_effort::best_effort_stages;

#[derive(Default, PartialEq)]
pub(super) struct BestEffortStages(BTreeSet<StageId>);

impl BestEffortStages {
    /// The priority with which a task queues for a core.
    pub fn for_a_core(&self, job: Job, entry: &Entry) -> Priority {
        let stages = &entry.plan.plan.pieces[job.task.piece].stages;
        match !entry.yields() && stages.iter().all(|stage| self.0.contains(stage)) {
            true => Priority { class: Class::BestEffort, ..entry.priority },
            false => entry.priority,
        }
    }
}

impl Work {
    /// Call when the subscriptions, the graph or the main program at the floor may have changed.
    pub fn follow_subscriptions(&mut self, agent: &Agent) {
        let run = agent.resolved.run.as_ref().filter(|_| !agent.view().amendments.log().is_empty());
        let stages =
            BestEffortStages(run.map(|run| best_effort_stages(&run.graph, agent.view())).unwrap_or_default());
        if stages != self.best_effort {
            for queue in [&mut self.ready, &mut self.speculative] {
                *queue = queue
                    .iter()
                    .map(|&(_, job)| (stages.for_a_core(job, &self.entries[&job]), job))
                    .collect();
            }
            self.best_effort = stages;
        }
    }
}

//! Fetches for a trailing reader what an earlier plan's nodes have kept.
//!
//! A result is cached where it was made. But a plan is retired while a reader is away, and that reader then asks the
//! nodes of a later plan. So a node remembers the plans back to the floor. Before it computes an old output or an old
//! snapshot's carry, it *recalls* the parts from the caches of those who made them. If any part is gone, it
//! computes the value after all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use retune_buffer::Buffer;
use retune_compiler::{Compiled, NodeId, TaskId};
use retune_graph::{Name, Part, Position, assemble, overlap};

use super::serve::Asker;
use super::work::{Tag, task_of};
use crate::agent::Agent;
use crate::agent::pull::Puller;
use crate::model::resolved_view::ResolvedView;
use crate::model::route::Origin;
use crate::{Epoch, Job, Nodes, ValueRequest};

/// Of more plans than this, the oldest are forgotten.
const MAX_PLANS: usize = 32;
/// No lookup is begun while so many parts are on their way.
const MAX_SENT: usize = 256;

/// A part of a value, and the nodes that may have it and are yet to be asked.
type Lead = (Name, Nodes);

#[derive(Default)]
pub(super) struct Recall {
    /// The plans that have been in charge since the floor, each with its cut.
    plans: BTreeMap<Epoch, (Position, Arc<Compiled>)>,
    lookups: BTreeMap<Asker, Lookup>,
    /// The lookups that wait for memory, and those that have all their parts.
    queued: BTreeSet<Asker>,
    complete: BTreeSet<Asker>,
    /// The requests whose lookups have failed, and those of them that have yet to be considered again.
    failed: BTreeSet<Asker>,
    orphans: Vec<Asker>,
    /// By number, which is by age.
    sent: BTreeMap<u64, Sent>,
    sent_count: u64,
    bytes: usize,
}

struct Lookup {
    name: Name,
    job: Job,
    /// Of its parts, and of the value that they are copied into.
    bytes: usize,
    unsent: Vec<Lead>,
    parts: Vec<Part>,
    missing_parts: usize,
}

/// A request for one part.
struct Sent {
    asker: Asker,
    lead: Lead,
    node: NodeId,
}

impl Recall {
    /// The memory that the lookups under way may take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_idle(&self) -> bool {
        self.lookups.is_empty() && self.sent.is_empty() && self.orphans.is_empty()
    }

    /// Call with each new view.
    pub fn follow(&mut self, resolved: &ResolvedView) {
        let (view, Some(run)) = (&resolved.view, &resolved.run) else { return };
        for entry in &view.plans.log {
            if let Some(plan) = run.plans.get(&entry.epoch) {
                self.plans.entry(entry.epoch).or_insert_with(|| (entry.cut, plan.clone()));
            }
        }
        while self.plans.len() > MAX_PLANS
            || self.plans.values().nth(1).is_some_and(|&(cut, _)| cut <= view.marks.floor)
        {
            self.plans.pop_first();
        }
    }

    /// Takes on a request if another plan has made its value. Returns false if the value must be computed.
    pub fn take_on(&mut self, agent: &Agent, asker: Asker, request: &ValueRequest, job: Job) -> bool {
        if self.failed.contains(&asker) {
            return false;
        }
        let Some((run, unsent)) = agent.resolved.run.as_ref().zip(self.leads(agent, request, job)) else {
            return false;
        };
        // An asker that relies on another node first sends its request again when it turns to us.
        if request.ahead.is_empty() && !self.lookups.contains_key(&asker) {
            let (name, missing_parts) = (request.name.clone(), unsent.len());
            let bytes = 2 * run.graph.bytes(&name);
            let lookup = Lookup { name, job, bytes, unsent, parts: Vec::new(), missing_parts };
            self.lookups.insert(asker, lookup);
            self.queued.insert(asker);
        }
        true
    }

    /// Where the parts of an old output or carry were made, unless that was all under the plan of `job`.
    fn leads(&self, agent: &Agent, request: &ValueRequest, job: Job) -> Option<Vec<Lead>> {
        let (name, run) = (&request.name, agent.resolved.run.as_ref().filter(|_| self.plans.len() > 1)?);
        let positions = run.plans.get(&job.epoch)?.positions(job.task.piece, job.task.unit)?;
        let (start, end) = (positions.start, positions.end);
        let (&first, _) = self.plans.iter().rfind(|(_, (cut, _))| *cut <= start)?;
        let (&last, (_, last_plan)) = self.plans.iter().rfind(|(_, (cut, _))| *cut < end)?;
        let is_known = name.stream.0 < self.plans[&first].1.graph.streams.len();
        if (first, last) == (job.epoch, job.epoch) || end > agent.view().marks.delivered || !is_known {
            return None;
        }
        // A replay asks for each state of each unit, and to define a task visits every stream.
        if request.urgency.is_some() && !run.is_place_for_snapshot(end) {
            return None;
        }
        let (_, task) = task_of(agent, job)?;
        let lead = |plan: &Compiled, (task, name): (TaskId, Name)| {
            let runners = || agent.resolved.runners(plan.home_frame(task));
            (name, plan.nodes(task).map_or_else(runners, Nodes::from))
        };
        let is_among = |names: &[Name]| names.iter().any(|it| it.contains(name));
        let mut leads = Vec::new();
        if request.urgency.is_none() && is_among(&task.makes) {
            let mut until = u64::MAX;
            for (_, (cut, plan)) in self.plans.range(first..=last.max(first)).rev() {
                let from = run.graph.written(&run.graph.front(*cut, &run.bounds.ends), name.stream);
                if let Some(tokens) = overlap(&(from..until), &name.tokens) {
                    let makers = plan.makers(&Name { tokens, ..name.clone() });
                    leads.extend(makers.into_iter().map(|maker| lead(plan, maker)));
                }
                until = until.min(from);
            }
        } else if is_among(&task.carry_out) && run.is_place_for_snapshot(end) {
            leads.extend(last_plan.carriers(name, end)?.into_iter().map(|carrier| lead(last_plan, carrier)));
        }
        (leads.iter().map(|(part, _)| part.elements()).sum::<usize>() == name.elements()).then_some(leads)
    }

    pub fn withdraw(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>, asker: Asker) {
        self.failed.remove(&asker);
        if self.remove(asker).is_some() {
            for (number, _) in self.sent.extract_if(.., |_, sent| sent.asker == asker) {
                puller.cancel(agent, Tag::Recall(number));
            }
        }
    }

    fn remove(&mut self, asker: Asker) -> Option<Lookup> {
        let lookup = self.lookups.remove(&asker)?;
        self.complete.remove(&asker);
        if !self.queued.remove(&asker) {
            self.bytes -= lookup.bytes;
        }
        Some(lookup)
    }

    /// Gives up on the nodes that have failed. Then begins the oldest lookups: one, or as many as fit in `most_bytes`.
    pub fn advance(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>, most_bytes: usize) {
        while let Some((&number, sent)) = self.sent.first_key_value()
            && is_out(agent, sent.node)
        {
            self.give_up(agent, puller, number);
        }
        while let Some(&asker) = self.queued.first().filter(|_| self.sent.len() < MAX_SENT) {
            let lookup = self.lookups.get_mut(&asker).expect("the queue lists lookups");
            if self.bytes > 0 && self.bytes + lookup.bytes > most_bytes {
                return;
            }
            self.queued.remove(&asker);
            self.bytes += lookup.bytes;
            for lead in std::mem::take(&mut lookup.unsent) {
                if !self.ask_next(agent, puller, asker, lead) {
                    break;
                }
            }
        }
    }

    /// Asks the next node that may have the part. With none left the whole lookup fails, and this returns false.
    fn ask_next(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>, asker: Asker, lead: Lead) -> bool {
        let (name, mut nodes) = lead;
        nodes.retain(|node| !is_out(agent, *node));
        if nodes.is_empty() {
            self.withdraw(agent, puller, asker);
            self.failed.insert(asker);
            self.orphans.push(asker);
            return false;
        }
        self.sent_count += 1;
        let node = nodes.remove(0);
        puller.request(agent, Tag::Recall(self.sent_count), Origin::Cache(node), &name);
        self.sent.insert(self.sent_count, Sent { asker, lead: (name, nodes), node });
        true
    }

    /// The node that was asked for this part lacks it, or has failed.
    pub fn give_up(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>, number: u64) {
        let Sent { asker, lead, .. } =
            self.sent.remove(&number).expect("only a standing request is given up");
        puller.cancel(agent, Tag::Recall(number));
        self.ask_next(agent, puller, asker, lead);
    }

    pub fn arrived(&mut self, number: u64, part: Part) {
        let Sent { asker, .. } = self.sent.remove(&number).expect("only a standing request is answered");
        let lookup = self.lookups.get_mut(&asker).expect("a lookup's requests go with it");
        lookup.parts.push(part);
        lookup.missing_parts -= 1;
        self.complete.extend((lookup.missing_parts == 0).then_some(asker));
    }

    /// A value that is whole, and who waits for it.
    pub fn take_value(&mut self) -> Option<(Part, Job, Asker)> {
        let asker = *self.complete.first()?;
        let Lookup { name, job, parts, .. } = self.remove(asker)?;
        Some((Part { bytes: assemble(&parts, &name, Buffer::new), name }, job, asker))
    }

    /// The requests whose values must be computed after all.
    pub fn take_orphans(&mut self) -> Vec<Asker> {
        std::mem::take(&mut self.orphans)
    }
}

fn is_out(agent: &Agent, node: NodeId) -> bool {
    !agent.view().roster.is_alive(node) || agent.peers.is_absent(node)
}

//! Moves requests from the old owner of some state to its heir, before the cut.
//!
//! State that is on time is simply handed over at the cut. But a slow owner may take long to get there. So once a value
//! from state that is to move is late, each such request gets a *rival*: a shadow request to the heir, which then
//! mirrors the owner on idle cores. The first answer counts. Once that is the heir's, it is asked alone from that unit
//! on, with the urgency that the owner had.

use std::collections::BTreeMap;

use super::Puller;
use super::pending_request::PendingRequest;
use crate::agent::Agent;
use crate::model::route::{Origin, Route, Router};
use crate::{Epoch, Job, Urgency, Via};

/// An epoch, a piece and a shard.
type ShardId = (Epoch, usize, usize);

fn shard_of(job: Job) -> ShardId {
    (job.epoch, job.task.piece, job.task.shard)
}

#[derive(Default)]
pub(super) struct Mirrors {
    /// The newest plan whose state has been found late. Its heirs are asked, and so are those of older plans.
    late: Option<Epoch>,
    /// For an owner and an heir, the first unit that the heir has answered first.
    leads: BTreeMap<(ShardId, ShardId), u64>,
}

impl Mirrors {
    /// Takes note that a request is late. Returns whether any must be routed again for that.
    pub fn note_late<T>(&mut self, agent: &Agent, request: &PendingRequest<T>) -> bool {
        let Some(job) = request.route.job().filter(|job| Some(job.epoch) > self.late) else { return false };
        heirs(agent, request.origin, &request.route).is_some()
            && is_recent(agent, request.origin, job)
            && self.ask_heirs_of(job.epoch)
    }

    fn ask_heirs_of(&mut self, epoch: Epoch) -> bool {
        let is_new = Some(epoch) > self.late;
        self.late = self.late.max(Some(epoch));
        is_new
    }

    /// Takes note that an heir has answered before the owner. Returns whether that is the first time.
    pub fn note_lead(&mut self, agent: &Agent, owner: Job, heir: Job) -> bool {
        let log = &agent.view().plans.log;
        self.leads.retain(|((epoch, ..), _), _| log.iter().any(|entry| entry.epoch == *epoch));
        *self.leads.entry((shard_of(owner), shard_of(heir))).or_insert(heir.task.unit) == heir.task.unit
    }

    /// Divides routes among the heirs of their jobs, which become their rivals or take their places.
    pub fn divert(&self, agent: &Agent, origin: Origin, routes: Vec<Route>) -> Vec<Route> {
        if self.late < agent.view().plans.log.first().map(|entry| entry.epoch) {
            return routes;
        }
        let mut diverted = Vec::new();
        for route in routes {
            let owner = route.job().filter(|job| Some(job.epoch) <= self.late);
            let Some((owner, heirs)) = owner.and_then(|job| Some((job, heirs(agent, origin, &route)?)))
            else {
                diverted.push(route);
                continue;
            };
            diverted.extend(heirs.into_iter().map(|heir| {
                let lead = heir.job().and_then(|job| self.leads.get(&(shard_of(owner), shard_of(job))));
                if lead.is_some_and(|&unit| unit <= owner.task.unit) {
                    return heir;
                }
                let name = heir.name.clone();
                Route {
                    name,
                    rival: (is_elsewhere(&route, &heir) && is_recent(agent, origin, owner))
                        .then(|| Box::new(heir)),
                    ..route.clone()
                }
            }));
        }
        diverted
    }
}

fn is_elsewhere(owner: &Route, heir: &Route) -> bool {
    heir.nodes.first().is_some_and(|node| Some(node) != owner.nodes.first())
}

/// Whether the readers of state have yet to leave the job far behind. If they have, an heir would need a second chain.
fn is_recent(agent: &Agent, origin: Origin, job: Job) -> bool {
    let (marks, plan) = (&agent.view().marks, agent.resolved.run.as_ref().map(|run| &run.plans[&job.epoch]));
    let positions = plan.and_then(|plan| plan.positions(job.task.piece, job.task.unit));
    let oldest = match origin.urgency() {
        None | Some(Urgency::Live | Urgency::Shadow) => {
            marks.trailing_from_state.max(marks.passed).0.saturating_sub(marks.window / 2)
        }
        Some(Urgency::Replay | Urgency::Watch) => marks.trailing_from_state.max(marks.passed).0,
    };
    positions.is_some_and(|it| it.end.0 > oldest)
}

/// The routes to the heirs of a route's job, if any of them could be of use.
fn heirs(agent: &Agent, origin: Origin, route: &Route) -> Option<Vec<Route>> {
    let (Some(Via::Job(job)), Some(run)) = (route.via, &agent.resolved.run) else { return None };
    let may_ask = match origin {
        Origin::Output | Origin::Need { .. } => true,
        // The owner's own chain waits for nobody else.
        Origin::Carry { epoch, .. } => epoch != Some(job.epoch),
        Origin::Mirrored { .. } | Origin::Borrowed { .. } | Origin::Cache(_) => false,
    };
    let is_for_watchers = agent.is_viewer || origin.urgency() == Some(Urgency::Watch);
    if !may_ask || is_for_watchers {
        return None;
    }
    let (epoch, tasks) = agent.resolved.heirs(job, &route.name)?;
    let router = Router { resolved: &agent.resolved, run, me: agent.me };
    let heirs = router.jobs(epoch, tasks);
    heirs.iter().any(|heir| is_elsewhere(route, heir)).then_some(heirs)
}

impl<T: Copy + Ord> Puller<T> {
    /// Asks the heirs of this plan's state from now on, although nothing that we have asked for is late yet.
    pub fn ask_heirs_of(&mut self, agent: &mut Agent, epoch: Epoch) {
        if self.mirrors.ask_heirs_of(epoch) {
            self.reroute_all(agent);
        }
    }

    /// Sends the rival of a request that has just been made.
    pub(super) fn add_rival(&mut self, agent: &mut Agent, id: u64, tag: T, route: Route) {
        let Some(Job { epoch, .. }) = route.job() else { return };
        let rival = self.add(agent, tag, Origin::Need { epoch, urgency: Urgency::Shadow }, route);
        for (one, other) in [(id, rival), (rival, id)] {
            self.requests.get_mut(&one).expect("both were just made").rival = Some(other);
        }
    }
}

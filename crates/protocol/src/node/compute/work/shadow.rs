//! Shadow tasks, which repeat live work under a plan that is being rehearsed. No output waits for one.
//!
//! They run on cores that all other work but a watcher's leaves idle, and take no part in bids and takeovers. One is
//! *promoted* in place, with all that it has gathered or computed, once its plan is committed or a live asker wants it.

use std::time::Duration;

use retune_compiler::{Compiled, Crew, NodeId};

use super::{Class, Entry, Phase, Priority, Tag, Work, share_of_piece};
use crate::agent::Agent;
use crate::estimate::Average;
use crate::machine::ms;
use crate::model::view::View;
use crate::node::service::{Kind, Processor};
use crate::wire::report::{FrameTime, RehearsalReport};
use crate::{Epoch, Job, Time, Urgency, ViewVersion};

/// Shares of the time are averaged over this long.
const SHARE_MEMORY: Duration = ms(700);
/// A plan must be timed even on a node that is never idle. Until it has been, each time that its tasks have waited
/// for `MAX_STARVATION`, no other task starts for the length of a `TURN`.
const MAX_STARVATION: Duration = ms(150);
const TURN: Duration = ms(50);

/// What a node has seen of the rehearsal that is under way.
#[derive(Default)]
pub(super) struct Shadows {
    /// The version in which a rehearsed plan was last committed. A shadow request from before it has since become live.
    promoted: ViewVersion,
    sampled: Option<Time>,
    /// The shares of the time in which shadow work waited for other work, and for nothing but the link.
    crowded_out: Average,
    link_bound: Average,
    starved_since: Option<Time>,
    turn_end: Time,
}

impl Entry {
    pub(super) fn is_shadow(&self) -> bool {
        self.priority.class == Class::Shadow
    }
}

impl Work {
    /// Whether a shadow request that was made under this version of the view still is one.
    pub fn is_still_shadow(&self, routing: ViewVersion) -> bool {
        routing >= self.shadows.promoted
    }

    /// Call with each new view. Promotes all shadow tasks if the plan that `old` rehearsed has been committed,
    /// and returns whether it has.
    pub fn follow_rehearsal(&mut self, agent: &mut Agent, old: &View) -> bool {
        let (plans, rehearsed) = (agent.view().plans.clone(), old.plans.rehearsed().map(|entry| entry.epoch));
        if rehearsed != plans.rehearsed().map(|entry| entry.epoch) {
            self.shadows = Shadows { promoted: self.shadows.promoted, ..Shadows::default() };
        }
        let is_committed = plans.log.iter().any(|entry| Some(entry.epoch) == rehearsed);
        if is_committed {
            self.shadows.promoted = plans.changed;
            let shadows = self
                .entries
                .iter()
                .filter(|&(&job, entry)| entry.is_shadow() && !entry.is_mirror(job))
                .map(|(&job, _)| job);
            // The other nodes do the same, so they need not be told.
            Vec::from_iter(shadows).into_iter().for_each(|job| self.promote(agent, job, Some(Urgency::Live)));
        }
        let live = agent.view().marks.live;
        for (_, job) in self.by_start.iter().take_while(|it| it.0 < live && plans.rehearsed().is_some()) {
            let entry = self.entries.get_mut(job).filter(|entry| entry.task.positions.end <= live);
            entry.map(|entry| entry.passed.get_or_insert(agent.now));
        }
        is_committed
    }

    /// Gives a shadow task and its requests the urgency of a new asker.
    pub(super) fn promote(&mut self, agent: &mut Agent, job: Job, urgency: Option<Urgency>) {
        let time = Some(self.processor.time_for(self.cost(job)));
        let entry = self.entries.get_mut(&job).expect("only tasks that exist are promoted");
        let (old, lane) = (entry.priority, entry.lane(job));
        entry.priority =
            Priority::new(agent.view(), entry.served_epoch, &entry.task.positions, time, urgency);
        let (priority, phase) = (self.best_effort.for_a_core(job, entry), entry.phase);
        if self.ready.remove(&(old, job)) {
            self.ready.insert((priority, job));
        }
        self.speculative.extend(entry.speculation.as_ref().map(|_| (priority, job)));
        self.puller.promote(Tag::Needs(job), Tag::Needs(job), entry.needs_origin());
        self.puller.promote(Tag::Carry(job), Tag::Carry(job), entry.carry_origin(job));
        self.change_lane(job, lane, agent.view().marks.delivered);
        if let Phase::Running { ticket } = phase {
            self.running.entry(ticket).and_modify(|started| started.priority = priority);
        }
    }

    /// Whether a task of this priority would take the cores of a more urgent one that was promoted while it ran.
    /// The workers still rank that one as a shadow.
    pub(super) fn would_displace_promoted(&self, priority: Priority) -> bool {
        let mut began_as_shadows = self.running.values().filter(|it| it.precedence.rank.is_shadow());
        began_as_shadows.any(|it| !it.priority.is_shadow() && it.priority < priority)
    }

    /// Whether only shadow tasks may start now. See [`TURN`].
    pub(super) fn is_shadows_turn(&mut self, agent: &Agent) -> bool {
        let is_starved = self.shadows.starved_since.is_some_and(|since| agent.now >= since + MAX_STARVATION);
        if is_starved && self.busy_cores() < self.cores {
            self.shadows.starved_since = None;
            let time = agent.view().plans.rehearsed().and_then(|entry| self.frame_time(agent, entry.epoch));
            if time.is_some_and(|time| time.shards.is_none() || time.held.is_none()) {
                self.shadows.turn_end = agent.now + TURN;
            }
        }
        agent.now < self.shadows.turn_end && self.has_runnable_shadow()
    }

    fn busy_cores(&self) -> usize {
        self.running.values().filter(|started| !started.priority.class.yields()).count()
    }

    fn has_runnable_shadow(&self) -> bool {
        let running = self.running.values().map(|started| &started.priority);
        running
            .chain(self.ready.iter().rev().map(|(priority, _)| priority))
            .any(|it| it.class == Class::Shadow)
    }

    /// Notes what shadow work is waiting for. Call with every tick.
    pub(super) fn sample_shadows(&mut self, agent: &Agent) {
        if agent.view().plans.rehearsed().is_none() {
            return;
        }
        let lacks_a_core = self.busy_cores() > 0 && self.has_runnable_shadow();
        let (is_receiving, shares_the_link) = self.puller.shadow_transfers();
        let Shadows { sampled, crowded_out, link_bound, starved_since, .. } = &mut self.shadows;
        let time = sampled.replace(agent.now).map_or(0.0, |last| (agent.now - last).as_secs_f64());
        let is_crowded_out = lacks_a_core || (is_receiving && shares_the_link);
        crowded_out.record(is_crowded_out.into(), time, SHARE_MEMORY.as_secs_f64());
        link_bound.record((is_receiving && !is_crowded_out).into(), time, SHARE_MEMORY.as_secs_f64());
        *starved_since = starved_since.or(Some(agent.now)).filter(|_| lacks_a_core);
    }

    /// What the controller needs to judge the proposed plan, if there is one.
    pub fn rehearsal_report(&self, agent: &Agent) -> Option<RehearsalReport> {
        let plans = &agent.view().plans;
        let (epoch, present) = (plans.proposed.as_ref()?.epoch, plans.log.last()?.epoch);
        let lag = |class: Class| {
            let entries = self
                .entries
                .iter()
                .filter_map(|(&job, it)| (self.best_effort.for_a_core(job, it).class == class).then_some(it));
            let passed = entries.filter(|it| it.phase != Phase::StandingBy).filter_map(|it| it.passed).min();
            passed.map_or(Duration::ZERO, |passed| agent.now - passed)
        };
        Some(RehearsalReport {
            epoch,
            proposed: self.frame_time(agent, epoch)?,
            present: self.frame_time(agent, present)?,
            lag: lag(Class::Shadow),
            live_lag: lag(Class::Live),
            crowded_out: self.shadows.crowded_out.get().unwrap_or(0.0),
            link_bound: self.shadows.link_bound.get().unwrap_or(0.0),
        })
    }

    fn frame_time(&self, agent: &Agent, epoch: Epoch) -> Option<FrameTime> {
        Some(frame_time(&self.processor, agent.resolved.run.as_ref()?.plans.get(&epoch)?, agent.me?))
    }
}

/// How long this node takes for its part of one frame under `plan`, going by the tasks that it has run.
fn frame_time(processor: &Processor, plan: &Compiled, me: NodeId) -> FrameTime {
    let time = |piece, share: f64| {
        let cost = processor.cost(Kind::of(piece), share * plan.graph.frame as f64);
        if share > 0.0 { cost.map(|cost| processor.time_for(cost)) } else { Some(Duration::ZERO) }
    };
    let shards = plan.plan.pieces.iter().map(|piece| {
        let teams = piece.crew.teams();
        let turns: f64 = teams.iter().map(|team| f64::from(team.share)).sum();
        let shares = teams.iter().flat_map(|team| {
            let ours = team.shards.iter().filter(|shard| shard.nodes.first() == Some(&me));
            ours.map(|shard| share_of_piece(plan, piece, &shard.slice) * f64::from(team.share) / turns)
        });
        time(piece, shares.sum())
    });
    let held = plan.plan.pieces.iter().filter(|piece| piece.crew == Crew::Holders);
    FrameTime { shards: shards.sum(), held: held.map(|piece| time(piece, 1.0)).sum() }
}

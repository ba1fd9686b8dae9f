//! Shadow tasks, which repeat live work under a plan that is being rehearsed. No output waits for one.
//!
//! They run on cores that all other work but a watcher's leaves idle, and take no part in bids and takeovers. One is
//! *promoted* in place, with all that it has gathered or computed, once its plan is committed or a live asker wants it.

use std::time::Duration;

use retune_compiler::{Compiled, Crew, NodeId, Team};

use super::{Class, Entry, Phase, Priority, Tag, Work, share_of_piece};
use crate::agent::Agent;
use crate::estimate::Average;
use crate::machine::ms;
use crate::model::view::{PlanEntry, View};
use crate::node::service::{Kind, Processor};
use crate::wire::report::{FrameTime, RehearsalReport};
use crate::{Epoch, Job, Time, Urgency, ViewVersion};

/// Shares of the time are averaged over this long.
const SHARE_MEMORY: Duration = ms(700);
/// A plan must be timed even behind a backlog, where no node is ever idle. Until it has been, each time that its
/// tasks have waited for `MAX_STARVATION`, no other task starts for a part of that wait.
const MAX_STARVATION: Duration = ms(150);
const TURN_SHARE: f64 = 0.25;
const MAX_TURN: Duration = ms(100);
/// With no backlog, turns would add to the delay, so a shadow first waits this long for idle moments.
const IDLE_TIMING_TIMEOUT: Duration = ms(3000);

/// What a node has seen of the rehearsal that is under way.
#[derive(Default)]
pub(super) struct Shadows {
    /// The version in which a rehearsed plan was last committed. A shadow request from before it has since become live.
    promoted: ViewVersion,
    began: Option<Time>,
    sampled: Option<Time>,
    /// The shares of the time in which shadow work waited for other work, and for nothing but the link.
    crowded_out: Average,
    link_bound: Average,
    starved_since: Option<Time>,
    turn_end: Time,
    /// The seconds of a core that the running shadows had had when other tasks took their cores.
    progress: f64,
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

    /// Call with each new view. Promotes all shadow tasks if the plan that `old` rehearsed has been committed at
    /// the same cut, and returns whether it has.
    pub fn follow_rehearsal(&mut self, agent: &mut Agent, old: &View) -> bool {
        let term = |entry: &PlanEntry| (entry.epoch, entry.cut);
        let (plans, rehearsed) = (agent.view().plans.clone(), old.plans.rehearsed().map(term));
        if rehearsed != plans.rehearsed().map(term) {
            self.shadows = Shadows { promoted: self.shadows.promoted, ..Shadows::default() };
        }
        let is_committed = plans.log.iter().any(|entry| Some(term(entry)) == rehearsed);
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

    /// Whether only shadow tasks may start now. See [`MAX_STARVATION`].
    pub(super) fn is_shadows_turn(&mut self, agent: &Agent) -> bool {
        let marks = &agent.view().marks;
        let has_backlog = marks.ingested.0 > marks.live.0 + marks.window / 2;
        let is_overdue = self.shadows.began.is_some_and(|began| agent.now >= began + IDLE_TIMING_TIMEOUT);
        let has_room = self.busy_cores() < self.cores;
        let starved =
            self.shadows.starved_since.take_if(|since| has_room && agent.now >= *since + MAX_STARVATION);
        if let Some(since) = starved.filter(|_| (has_backlog || is_overdue) && self.is_timing()) {
            self.shadows.turn_end = agent.now + (agent.now - since).mul_f64(TURN_SHARE).min(MAX_TURN);
        }
        agent.now < self.shadows.turn_end && self.has_runnable_shadow()
    }

    /// Call just before a task starts.
    pub(super) fn note_start(&mut self) {
        if self.busy_cores() == 0 {
            self.shadows.progress = self.processor.progress();
        }
    }

    /// The part of the processor's progress that is not that of the other tasks. Counted as theirs, it would have this
    /// node bid too well, and be dealt a frame for which it has no time.
    pub(super) fn shadows_progress(&self) -> f64 {
        if self.running.values().any(|started| started.priority.is_shadow()) {
            self.shadows.progress
        } else {
            0.0
        }
    }

    /// Whether this is a shadow of a kind that live tasks have too. In another slice it has another cost, by which
    /// the dealer would give this node too many frames or too few.
    pub(super) fn would_skew_costs(&self, agent: &Agent, entry: &Entry) -> bool {
        let mut pieces = agent.view().plans.log.iter().flat_map(|it| &it.plan.pieces);
        entry.is_shadow()
            && self.processor.cost(entry.kind, entry.work).is_some()
            && pieces.any(|piece| piece.crew == Crew::Holders && Kind::of(piece) == entry.kind)
    }

    fn busy_cores(&self) -> usize {
        self.running.values().filter(|started| !started.priority.class.yields()).count()
    }

    fn runnable_shadows(&self) -> impl Iterator<Item = Job> {
        let running = self.running.values().map(|started| (started.priority, started.job));
        running.chain(self.ready.iter().rev().copied()).filter(|it| it.0.is_shadow()).map(|(_, job)| job)
    }

    fn has_runnable_shadow(&self) -> bool {
        self.runnable_shadows().next().is_some()
    }

    fn is_timing(&self) -> bool {
        let mut entries = self.runnable_shadows().filter_map(|job| self.entries.get(&job));
        entries.any(|entry| self.processor.cost(entry.kind, entry.work).is_none())
    }

    /// Notes what shadow work is waiting for. Call with every tick.
    pub(super) fn sample_shadows(&mut self, agent: &Agent) {
        if agent.view().plans.rehearsed().is_none() {
            return;
        }
        self.shadows.began.get_or_insert(agent.now);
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
            is_timing: self.is_timing(),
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
    let (mut sum, mut is_any_untimed) = (FrameTime::default(), false);
    for piece in &plan.plan.pieces {
        let teams = piece.crew.teams().iter().filter(|team| team.share > 0);
        let share_in = |team: &Team| {
            let ours = team.shards.iter().filter(|shard| shard.nodes.first() == Some(&me));
            ours.map(|shard| share_of_piece(plan, piece, &shard.slice)).fold(0.0, |sum, share| sum + share)
        };
        let (in_turn, is_held) =
            (teams.clone().map(share_in).fold(0.0, f64::max), piece.crew == Crew::Holders);
        let cost = processor.cost(Kind::of(piece), plan.graph.frame as f64);
        is_any_untimed |= cost.is_none() && (is_held || in_turn > 0.0);
        let time = |share: f64| processor.time_with_stops(cost.unwrap_or(0.0) * share);
        let turns: f64 = teams.clone().map(|team| f64::from(team.share)).sum();
        sum.shards += time(teams.map(|team| share_in(team) * f64::from(team.share) / turns).sum());
        sum.shards_in_turn += time(in_turn);
        sum.held += time(is_held.into());
    }
    FrameTime { is_whole: !is_any_untimed && sum.shards + sum.held > Duration::ZERO, ..sum }
}

//! One memory budget for the tasks of all plans, so that an overlap cannot double it.
//!
//! Each lane may always admit its oldest task, and evicts its youngest to pay for it. The oldest work in the
//! cluster therefore always has memory, which is why pulling cannot deadlock.

use retune_compiler::Compiled;
use retune_graph::Position;

use super::watching::WATCHERS_FRACTION;
use super::{Class, Lane, LaneId, Phase, Track, Work};
use crate::agent::Agent;
use crate::estimate::SLACK;
use crate::settings::{REQUESTS_IN_FLIGHT, RETIRE_TIMEOUT};
use crate::{Epoch, Job};

/// As a rule a holder's input is on its own disk, so reading further ahead than this gains nothing.
const HOLDER_READ_AHEAD: usize = 2;

/// Needs that are fetched at once share the link, so with a backlog the oldest would come no sooner than the rest.
const GATHERING_BYTES_PER_CORE: usize = 32 << 20;
const LEAST_GATHERING: usize = 2;

impl Work {
    /// Nothing is admitted of the epochs in `barred`.
    pub fn admit(&mut self, agent: &mut Agent, most_bytes: usize, barred: &[Epoch]) {
        let lanes = self.lanes.iter().filter(|(_, lane)| !lane.waiting.is_empty()).map(|(&key, _)| key);
        for key @ (epoch, _, class, _) in lanes.collect::<Vec<_>>() {
            if barred.contains(&epoch)
                || agent.view().plans.log.iter().skip(1).any(|entry| entry.epoch == epoch && entry.held)
            {
                continue;
            }
            let share = self.share(epoch, class, most_bytes);
            while let Some(lane) = self.lanes.get(&key)
                && let Some(&task) = lane.waiting.first()
            {
                let entry = &self.entries[&Job { epoch, task }];
                let ahead = match &entry.speculation {
                    Some(speculation) if self.is_fetching(agent, epoch, lane, speculation.frame) => {
                        REQUESTS_IN_FLIGHT
                    }
                    Some(_) => HOLDER_READ_AHEAD,
                    None => REQUESTS_IN_FLIGHT.max(units_in_window(agent, &entry.plan, task.piece)),
                };
                // The shards of a watchers' lane would each have a carry, and it counts only one.
                let is_single = class == Class::Watch && entry.plan.is_sequential(task.piece);
                let is_deep = lane.admitted.len() >= if is_single { 1 } else { self.cores + ahead };
                let fits = lane.bytes + lane.carry_bytes + entry.bytes <= share && !is_deep;
                // State that lags must catch up, and only what it has asked for is being computed meanwhile.
                let is_sequential = entry.plan.is_sequential(task.piece);
                let is_crowded =
                    entry.speculation.is_none() && !is_sequential && self.is_crowded(epoch, lane);
                // State advances only on request, and this task may be all that still asks for the old plan's.
                let drives_state = lane.admitted.is_empty() && entry.plan.follows_state(task.piece);
                // What the old plan has left is then for a reader that lags, and the foremost must not wait for that.
                let feeds_reader = class == Class::Live
                    && (entry.is_mirror(Job { epoch, task })
                        || (lane.admitted.is_empty() && is_reached(agent, epoch)));
                // Short of memory, a new plan leaves the old one to finish. But that one may be held up elsewhere.
                let must_wait = self.has_older_plan(epoch)
                    && !drives_state
                    && !feeds_reader
                    && self.bytes() + entry.bytes > most_bytes
                    && agent.now < entry.since + RETIRE_TIMEOUT;
                let is_running =
                    |&&task: &&_| matches!(self.entries[&Job { epoch, task }].phase, Phase::Running { .. });
                let youngest = lane
                    .admitted
                    .iter()
                    .rfind(|task| !is_running(task))
                    .filter(|&&young| young.unit > task.unit || (class == Class::Watch && young > task));
                // The foremost reader must not wait for memory that later tasks of the same lane hold.
                let is_crowded_out = must_wait && class == Class::Live && is_reached(agent, epoch);
                match youngest {
                    Some(&young) if !fits || is_crowded_out => {
                        self.enter(agent, Job { epoch, task: young }, Phase::Waiting)
                    }
                    _ if must_wait => break,
                    _ if (fits && !is_crowded)
                        || lane.admitted.first().is_none_or(|&oldest| task < oldest) =>
                    {
                        self.enter(agent, Job { epoch, task }, Phase::Gathering);
                    }
                    _ => break,
                }
            }
        }
    }

    /// Moves the tasks that the foremost reader has just passed to [`Track::Behind`].
    pub fn follow_reader(&mut self, delivered: Position) {
        let begun = self.by_start.iter().take_while(|&&(start, _)| start < delivered);
        for job in Vec::from_iter(begun.map(|&(_, job)| job)) {
            self.change_lane(job, self.entries[&job].lane(job), delivered);
        }
    }

    /// Moves a task from the lane `old` to the one that it belongs in now.
    pub(super) fn change_lane(&mut self, job: Job, old: LaneId, delivered: Position) {
        let entry = self.entries.get_mut(&job).expect("only tasks that exist are listed");
        entry.track = Track::of(&entry.plan, &entry.task, entry.priority.class, delivered);
        let Some(from) = self.lanes.get_mut(&old).filter(|_| old != entry.lane(job)) else { return };
        let (is_waiting, is_admitted) = (from.waiting.remove(&job.task), from.admitted.remove(&job.task));
        let (bytes, carry_bytes) =
            if is_admitted { (entry.admitted_bytes(), from.carry_bytes) } else { (0, 0) };
        from.bytes -= bytes;
        if from.is_empty() {
            self.lanes.remove(&old);
        }
        if is_waiting || is_admitted {
            let to = self.lanes.entry(entry.lane(job)).or_default();
            if is_admitted { &mut to.admitted } else { &mut to.waiting }.insert(job.task);
            (to.bytes, to.carry_bytes) = (to.bytes + bytes, to.carry_bytes.max(carry_bytes));
        }
    }

    /// For each lane of a plan. The oldest plan also gets what the others do not use, so a switch evicts nothing of it.
    fn share(&self, epoch: Epoch, class: Class, most_bytes: usize) -> usize {
        let watched = self.lanes.keys().filter(|&&(_, _, class, _)| class == Class::Watch).count();
        if class == Class::Watch {
            return most_bytes / WATCHERS_FRACTION / watched.max(1);
        }
        // Shadows get half of the room that the others leave, and shrink no share by more than they have taken.
        let shadows = || self.lanes.iter().filter(|&(&(_, _, class, _), _)| class == Class::Shadow);
        let lent: usize = shadows().map(|(_, lane)| lane.bytes + lane.carry_bytes).sum();
        if class == Class::Shadow {
            return most_bytes.saturating_sub(self.bytes() - lent) / 2 / shadows().count().max(1);
        }
        let (lanes, most_bytes) =
            (self.lanes.len() - watched - shadows().count(), most_bytes.saturating_sub(lent));
        let even = most_bytes / lanes.max(1);
        if class > Class::Live || self.has_older_plan(epoch) {
            return even;
        }
        let newer = || {
            self.lanes
                .range((epoch.next(), 0, Class::Overdue, Track::Main)..)
                .filter(|&(&(_, _, class, _), _)| !class.yields())
                .map(|(_, lane)| lane)
        };
        let taken: usize = newer().map(|lane| lane.bytes + lane.carry_bytes).sum();
        even.max(most_bytes.saturating_sub(taken) / (lanes - newer().count()).max(1))
    }

    /// Whether an older plan has live work here. Its replay for a trailing reader is no reason to wait.
    fn has_older_plan(&self, epoch: Epoch) -> bool {
        self.lanes.keys().any(|&(other, _, class, _)| other < epoch && class == Class::Live)
    }

    /// Whether a backlog that reaches to `frame` waits for input from other nodes, such as blocks that we had no room for.
    fn is_fetching(&self, agent: &Agent, epoch: Epoch, lane: &Lane, frame: u64) -> bool {
        let oldest = lane.admitted.first().map(|&task| &self.entries[&Job { epoch, task }]);
        oldest.is_some_and(|it| it.phase == Phase::Gathering && agent.now > it.since + SLACK)
            && !agent.is_arriving(frame)
            && !self.is_crowded(epoch, lane)
    }

    fn is_crowded(&self, epoch: Epoch, lane: &Lane) -> bool {
        let admitted = lane.admitted.iter().map(|&task| &self.entries[&Job { epoch, task }]);
        let gathering = admitted.filter(|entry| entry.phase == Phase::Gathering);
        gathering.clone().count() >= LEAST_GATHERING
            && gathering.map(|entry| entry.bytes).sum::<usize>() >= GATHERING_BYTES_PER_CORE * self.cores
    }
}

/// Whether the foremost reader has got as far as a plan's cut.
fn is_reached(agent: &Agent, epoch: Epoch) -> bool {
    let view = agent.view();
    view.plans.log.iter().any(|entry| entry.epoch == epoch && entry.cut <= view.marks.delivered)
}

/// For a piece that keeps a running total, how many of its units consumers ask ahead. Otherwise zero.
///
/// Its requests are the only ones for the partial sums. If it asked less far ahead than a consumer does, one late frame
/// or a pause of this node would leave the other nodes idle.
pub(super) fn units_in_window(agent: &Agent, plan: &Compiled, piece: usize) -> usize {
    let piece = &plan.plan.pieces[piece];
    let has_total = piece.stages.iter().any(|&stage| plan.graph.is_total(stage));
    if has_total { (agent.view().marks.window / piece.span) as usize } else { 0 }
}

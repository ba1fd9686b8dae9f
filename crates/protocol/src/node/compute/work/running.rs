//! Gives the workers the most urgent tasks that can run, and keeps count of how the work went.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{Crew, Task};
use retune_graph::{Fault, Part, Position};

use super::guests::Precedence;
use super::priority::{BRIEF_RATIO, MAX_BRIDGING_TASK, MAX_INTERRUPTIONS, MAX_SHORT_TASK, max_wait};
use super::takeover::Speculation;
use super::{Class, Entry, Phase, Priority, Work};
use crate::agent::Agent;
use crate::node::compute::serve::Asker;
use crate::node::compute::tables::Tables;
use crate::node::service::Kind;
use crate::node::{self, Effect, Outcome, TableIndex};
use crate::wire::report::{PieceUsage, RunningTask, Station};
use crate::{Epoch, Job, Time, timeline};

/// A new plan's task may take so many times the processor time of the old plan's, before that one guards it.
const TWIN_TOLERANCE: f64 = 1.25;

pub(super) struct Started {
    pub job: Job,
    pub priority: Priority,
    pub precedence: Precedence,
}

#[derive(Default)]
pub(in crate::node::compute) struct Tally {
    pub pieces: BTreeMap<(Epoch, usize), PieceUsage>,
    pub busy: Duration,
    pub wasted: Duration,
    pub fault: Option<Fault>,
    /// The end of the foremost unit with state that has been done in this run.
    pub state_reached: Position,
    /// The tasks that an old plan has been given beyond the next plan's cut.
    pub guarding_tasks: u64,
}

pub(in crate::node::compute) struct Made {
    pub job: Job,
    pub task: Arc<Task>,
    pub parts: Vec<Part>,
    pub askers: Vec<Asker>,
}

impl Work {
    /// `room` is all the memory that tasks could have, if the caches gave way.
    pub fn start(&mut self, agent: &mut Agent, tables: &Tables, room: usize) {
        let view = agent.view();
        // Unlike a stale plan, a stale table would be wrong.
        let horizon =
            view.run.as_ref().and_then(|run| run.lead).map_or(Position(u64::MAX), |_| view.marks.horizon);
        let known_until = horizon.min(tables.missing_from.unwrap_or(horizon));
        self.give_turn_to_overtaken(agent);
        while let Some((priority, job)) = self.next_to_start(agent, known_until, &tables.index, room) {
            if self.running.len() > self.cores {
                return self.free_a_place(agent, job);
            }
            self.run(agent, job, priority, tables);
        }
    }

    /// A task that began on an idle core has not gone out of turn, so one older task after another may overtake it.
    /// Once the foremost reader waits for it, it counts as if it had, and no further one does.
    fn give_turn_to_overtaken(&mut self, agent: &Agent) {
        let Some((&ticket, &Started { job, priority, .. })) =
            self.running.iter().max_by_key(|(_, it)| it.priority)
        else {
            return;
        };
        let is_overtaken = self.running.len() > self.cores
            || (self.running.len() == self.cores && self.ready.first().is_some_and(|it| it.0 < priority));
        if is_overtaken
            && priority.class == Class::Live
            && self.wanted_and_running().any(|(other, _)| other == job)
            && self.awaited_by_the_foremost(agent, [(priority, job)].into_iter()).is_some()
        {
            self.running.entry(ticket).and_modify(|started| started.priority.class = Class::Overdue);
        }
    }

    /// Frees the one place beyond the cores for `job`. A task that yields may have kept it since it was overtaken.
    /// Otherwise guests are in its way, and one of their tasks may have to begin again.
    fn free_a_place(&mut self, agent: &mut Agent, job: Job) {
        let wanted = || self.wanted_and_running();
        let classes = wanted().map(|(job, entry)| (self.best_effort.for_a_core(job, entry).class, job));
        let yielding = classes.filter(|(class, _)| class.yields()).max_by_key(|it| it.0).map(|(_, job)| job);
        let is_one_leaving = wanted().count() < self.running.len();
        // A task that is leaving may have no entry.
        let victim = match is_one_leaving {
            true => yielding.filter(|job| self.entries[job].is_watched()),
            false => yielding.or_else(|| self.guest_to_abandon(agent.now, job)),
        };
        if let Some(job) = victim {
            self.enter(agent, job, Phase::Ready);
        }
    }

    /// The tasks that are running and have not been abandoned.
    fn wanted_and_running(&self) -> impl Iterator<Item = (Job, &Entry)> {
        self.running.iter().filter_map(|(&ticket, &Started { job, .. })| {
            Some((job, self.entries.get(&job).filter(|entry| entry.phase == Phase::Running { ticket })?))
        })
    }

    /// Workers leave a task for a more urgent one, so one more than there are cores is started if it is that.
    fn next_to_start(
        &self,
        agent: &Agent,
        known_until: Position,
        tables: &TableIndex,
        room: usize,
    ) -> Option<(Priority, Job)> {
        let room_for_carry = self.room_for_carry(room);
        let can_run = |(_, job): &&(Priority, Job)| {
            let entry @ Entry { plan, task, .. } = &self.entries[job];
            task.table_positions.as_ref().is_none_or(|uses| uses.end <= known_until)
                && room_for_carry.is_none_or(|room| entry.carry_out_bytes() <= room)
                && tables.reaches_back_to(plan, task)
                && !self.would_displace_promoted(entry.priority)
                && !self.waits_for_twin(*job)
        };
        if let Some(&held_up) = self.held_up_by_guests(agent.now).find(can_run) {
            return Some(held_up);
        }
        let all_running = || self.running.values().map(|started| started.priority);
        let running = || all_running().filter(|priority| !priority.class.yields());
        let may_go = |it: &(Priority, Job)| {
            can_run(&it) && running().all(|other| other.class.gives_turns_to(it.0.class))
        };
        // A short task that a reader waits for has earned its turn in time to keep the gap short.
        let has_earned = |&(priority, job): &(Priority, Job)| {
            let is_for_a_reader = priority.class < Class::Snapshot && self.is_short(job);
            let [wait, time] = [self.deficit.wait(), self.cost(job)].map(|it| self.processor.time_for(it));
            self.deficit.covers(self.cost(job)) || (is_for_a_reader && wait > max_wait(time))
        };
        let willing = self.ready.iter().copied().filter(|&(_, job)| !self.waits_for_twin(job));
        let overdue = self.awaited_by_the_foremost(agent, willing).filter(may_go);
        let overdue = overdue.or_else(|| self.held_up_by_a_turn(agent).filter(|it| can_run(&it)));
        let overdue = overdue.or_else(|| self.passed_over(agent).filter(may_go).filter(has_earned));
        let overdue = overdue.filter(|_| !self.deficit.has_overrun);
        let overdue = overdue.map(|(priority, job)| (Priority { class: Class::Overdue, ..priority }, job));
        let (priority, job) = overdue.or_else(|| self.ready.iter().find(can_run).copied())?;
        if priority.class == Class::BestEffort {
            // Shortest job first, so that a guest that is too slow does not starve one that could keep up.
            let peers = self.ready.iter().filter(|it| it.0.class == Class::BestEffort).filter(can_run);
            let shortest = || peers.min_by(|a, b| self.cost(a.1).total_cmp(&self.cost(b.1))).copied();
            return (self.running.len() < self.cores).then(shortest).flatten();
        }
        let count = running().count();
        let is_passed = |other: &Started| {
            !other.priority.class.yields()
                && priority < other.priority
                && self.can_pass(job, priority, &other.precedence)
        };
        let overtakes = count == self.cores && self.running.values().any(is_passed);
        let is_barred = match priority.class {
            Class::Shadow => {
                self.running.values().filter(|it| it.precedence.rank.class <= Class::Shadow).count()
                    >= self.cores
            }
            class => class == Class::Watch && all_running().count() > count,
        };
        ((count < self.cores || overtakes) && !is_barred).then_some((priority, job))
    }

    /// The most urgent task, if it would wait for far longer ones that have gone out of turn. An output may need
    /// several such in a row, on as many nodes. They stop once a turn is late by [`MAX_INTERRUPTIONS`].
    fn held_up_by_a_turn(&self, agent: &Agent) -> Option<(Priority, Job)> {
        let (priority, job) = self.ready.first().copied().filter(|it| it.0.class == Class::Live)?;
        let is_in_the_way = |Started { job: other, priority: turn, .. }: &Started| {
            let time = self.processor.time_for(self.cost(*other));
            turn.class == Class::Overdue
                && turn.position > priority.position
                && self.cost(job) * BRIEF_RATIO < self.cost(*other)
                && self.entries.get(other).is_some_and(|it| agent.now < it.since + time + MAX_INTERRUPTIONS)
        };
        let is_held_up = self.running.len() == self.cores && self.running.values().all(is_in_the_way);
        (is_held_up && self.cost(job) > 0.0).then_some((priority, job))
    }

    /// The most carry that a further task may give out, if one that gives out carry is running.
    ///
    /// Each lane may admit a task whatever the memory, but a plan counts on only one at a time making a new carry.
    /// So a replay and the live chain take turns if they do not fit together.
    fn room_for_carry(&self, room: usize) -> Option<usize> {
        let mut running = self.running.values().filter_map(|started| self.entries.get(&started.job));
        let has_carry = running.any(|entry| !entry.task.carry_out.is_empty() && !entry.yields());
        has_carry.then(|| room.saturating_sub(self.held_bytes()))
    }

    /// The first ready task of the lane that has waited longest for a core, if it has a claim to one. Replay
    /// always has. A live lane has only while the cores serve a reader that is catching up.
    fn passed_over(&self, agent: &Agent) -> Option<(Priority, Job)> {
        let is_catching_up = self.is_catching_up(agent);
        let heads = self.lanes.iter().filter_map(|(&(epoch, ..), lane)| {
            let mut jobs = lane.admitted.iter().map(|&task| Job { epoch, task });
            let job = jobs.find(|job| self.entries[job].phase == Phase::Ready)?;
            let entry = &self.entries[&job];
            let since = lane.served.max(entry.since);
            let is_due = entry.priority.class > Class::Live || (is_catching_up && self.is_short(job));
            (is_due && !self.best_effort.for_a_core(job, entry).class.yields()).then_some((
                since,
                entry.priority,
                job,
            ))
        });
        heads.min().map(|(_, priority, job)| (priority, job))
    }

    /// Whether there is live work here for a reader that is behind the foremost one.
    fn is_catching_up(&self, agent: &Agent) -> bool {
        self.lanes.iter().any(|(&(epoch, _, class, _), lane)| {
            let oldest = lane.admitted.first().map(|&task| &self.entries[&Job { epoch, task }]);
            // What a new plan needs from before its cut ranks at the cut, and is no sign of a reader that lags.
            let reach = oldest.map(|entry| entry.task.positions.end.max(entry.priority.position));
            class == Class::Live && reach.is_some_and(|reach| reach <= agent.view().marks.delivered)
        })
    }

    /// The first of `tasks`, which are in order, that is short and that the foremost reader's very next output waits
    /// for, while older work would go ahead of it.
    ///
    /// An output may need several tasks in a row, and each would have to earn its turn. So these go first and pay later.
    /// Later units have no claim until the controller has heard of this one's output, and all get half a core at most.
    fn awaited_by_the_foremost(
        &self,
        agent: &Agent,
        tasks: impl Iterator<Item = (Priority, Job)>,
    ) -> Option<(Priority, Job)> {
        let (delivered, frame) = (agent.view().marks.delivered, agent.resolved.run.as_ref()?.graph.frame);
        // An output's steps may go in a row, if together they take no longer than one task may.
        let lead = self.processor.time_for(self.deficit.lead());
        let max_time = if lead < MAX_SHORT_TASK / 2 {
            MAX_BRIDGING_TASK
        } else {
            MAX_BRIDGING_TASK.saturating_sub(lead)
        };
        if max_time.is_zero() || !self.is_catching_up(agent) {
            return None;
        }
        // An output may peek into the frame after its own. And a reader that has left the readers of state behind gets
        // its frames from many nodes at once, so it may be a frame further than we have heard.
        let has_state = agent.resolved.run.as_ref()?.graph.is_sequential();
        let frames = 1 + u64::from(has_state && agent.view().marks.delivered_from_state < delivered);
        let end =
            Priority { class: Class::Live, position: Position(delivered.0.saturating_add(frames * frame)) };
        let mut awaited = tasks.take_while(|&(priority, _)| priority <= end).filter(|&(priority, job)| {
            let is_ahead =
                self.entries[&job].task.positions.end > delivered || priority.position >= delivered;
            is_ahead && self.processor.time_for(self.cost(job)) < max_time
        });
        let first @ (_, old) = awaited.next()?;
        // A fallback to an old plan ranks first, but the new plan may have only a shorter last step to go.
        let is_quicker = |new: Job| new.epoch > old.epoch && self.cost(new) < self.cost(old);
        Some(awaited.find(|&(_, new)| is_quicker(new) && self.make_one_output(old, new)).unwrap_or(first))
    }

    /// The task of a newer plan that has the same stages over the same frame, if it has all its input. Programs with state
    /// are left out, since they have not been shown to gain: see journal/what-a-switch-adds.md.
    fn twin(&self, job: Job) -> Option<Job> {
        let entry = &self.entries[&job];
        let frame = entry.speculation.as_ref().filter(|_| !entry.plan.graph.is_sequential())?.frame;
        self.of_frames(frame..frame + 1).find(|twin| {
            let other = &self.entries[twin];
            twin.epoch > job.epoch
                && matches!(other.phase, Phase::Ready | Phase::Running { .. })
                && other.priority.class <= entry.priority.class
                && entry.kind.with_any_tile().contains(&other.kind)
                && other.task.makes == entry.task.makes
        })
    }

    /// A frame is mostly late because its node is slow, and to make it twice there would halve the pace of the very node that
    /// output waits for. So a guard's task goes ahead of its twin only if that costs more, or has yet to show what it costs.
    fn waits_for_twin(&self, job: Job) -> bool {
        let Some(twin) = self.twin(job) else { return false };
        // A task that is too long to end a gap in time has nothing to gain by distrust.
        let is_trusted = self.processor.has_timed(self.entries[&twin].kind)
            || self.processor.time_for(self.cost(job)) >= MAX_BRIDGING_TASK;
        let running: f64 = self.running_with(Some(twin)).map(|started| self.cost(started.job)).sum();
        is_trusted
            && self.cost(twin) <= TWIN_TOLERANCE * self.cost(job)
            && self.processor.progress() <= TWIN_TOLERANCE * running
    }

    fn make_one_output(&self, one: Job, other: Job) -> bool {
        let [a, b] = [one, other].map(|job| &self.entries[&job]);
        let mut outputs = a.plan.graph.outputs.iter().map(|output| &output.stream);
        a.task.positions == b.task.positions
            && outputs.any(|it| {
                a.plan.exports(one.task.piece).contains(it) && b.plan.exports(other.task.piece).contains(it)
            })
    }

    /// A kind of task that has never been timed counts as short, or a new plan might never get its first turn.
    pub(super) fn is_short(&self, job: Job) -> bool {
        self.processor.time_for(self.cost(job)) < MAX_SHORT_TASK
    }

    /// Whether the processor seems slow, and has no task by which to show that it has recovered.
    pub fn needs_probe(&self) -> bool {
        self.running.is_empty() && self.processor.is_slow()
    }

    /// In seconds of a core. Zero until a task of its kind has finished here.
    pub(super) fn cost(&self, job: Job) -> f64 {
        self.entries.get(&job).and_then(|entry| self.processor.cost(entry.kind, entry.work)).unwrap_or(0.0)
    }

    /// Whether the task is running, and has had more than half of the processor time that it should need.
    pub(super) fn is_mostly_done(&self, job: Job) -> bool {
        let running: f64 = self.running_with(Some(job)).map(|started| self.cost(started.job)).sum();
        self.running.values().any(|started| started.job == job) && self.processor.progress() > running / 2.0
    }

    /// The running tasks, less those that wait for `job`: they were started after it, and are less urgent. A node starts
    /// a task for each core, but all its cores work on the most urgent one.
    fn running_with(&self, job: Option<Job>) -> impl Iterator<Item = &Started> {
        let own = self.running.iter().rfind(|(_, started)| Some(started.job) == job);
        let waits = move |ticket: u64, other: &Started| {
            own.is_some_and(|(&own_ticket, own)| ticket > own_ticket && other.priority > own.priority)
        };
        self.running.iter().filter(move |&(&ticket, other)| !waits(ticket, other)).map(|(_, other)| other)
    }

    /// What is left of the tasks that are running, and of those of teams that are ready to. Of the latter only those count
    /// that are ahead of `job`: in a switch, the new plan's pile up behind the old plan's last. Until it runs itself,
    /// running ones always count, or a holder would expect to be quick, take a task over, bid slow, and lose it again.
    fn cost_in_hand(&self, job: Option<Job>) -> f64 {
        let priority = job.map(|job| self.best_effort.for_a_core(job, &self.entries[&job]));
        let is_ahead = |other: Priority| priority.map_or(!other.class.yields(), |priority| other <= priority);
        let running = self.running_with(job).filter(|started| match started.priority.class {
            Class::Shadow => false,
            Class::BestEffort => priority.is_some_and(|it| it.class.yields()),
            _ => true,
        });
        let running = running.map(|started| self.cost(started.job)).reduce(|a, b| a + b);
        let ready = self.ready.iter().take_while(|&&(other, _)| is_ahead(other));
        let ready = ready.filter(|(_, job)| self.entries[job].speculation.is_none());
        let left = running.map_or(0.0, |cost| self.processor.left_of(cost + self.shadows_progress()));
        left + ready.map(|&(_, job)| self.cost(job)).sum::<f64>()
    }

    /// For each of these holders' tasks, the time until we have run all of them that are ours, up to that one.
    /// Input that is on its way takes its processor time first.
    pub(super) fn finishes(&self, jobs: impl Iterator<Item = Job>, incoming_bytes: usize) -> Vec<Duration> {
        let costs = jobs.scan(self.processor.overhead(incoming_bytes), |queued, job| {
            if self.entries[&job].is_queued() {
                *queued += self.cost(job);
            }
            Some(*queued + self.cost_in_hand(Some(job)))
        });
        costs.map(|cost| self.processor.time_for(cost)).collect()
    }

    /// The processor's queue for the frames before `end`, and its time for another. Near a cut that is under
    /// the costlier plan, since the next frames may fall on either side.
    pub fn station(&self, agent: &Agent, end: u64, frame_bytes: usize) -> Station {
        let live = self.of_frames(0..end).filter(|job| self.entries[job].priority.class == Class::Live);
        // A task that waits for a late source says nothing of the processor.
        let ingested =
            agent.resolved.run.as_ref().map_or(0, |run| agent.view().marks.ingested.0 / run.graph.frame);
        let has_input = |it: &Speculation| it.is_runnable() || it.frame < ingested;
        let is_queued = |job: &Job| match &self.entries[job] {
            Entry { phase: Phase::Ready, .. } => true,
            entry => entry.is_queued() && entry.speculation.as_ref().is_some_and(has_input),
        };
        let queued: f64 = live.filter(is_queued).map(|job| self.cost(job)).sum();
        let queued = self.processor.time_for(queued + self.cost_in_hand(None));
        let tasks = agent.resolved.run.as_ref().and_then(|run| {
            let (log, next) = (&agent.view().plans.log, Position(end.saturating_mul(run.graph.frame)));
            let serving = log.iter().rposition(|entry| entry.cut <= next).unwrap_or(0);
            let costs = log[serving..].iter().filter_map(|entry| run.plans.get(&entry.epoch)).map(|plan| {
                let held = plan.plan.pieces.iter().filter(|piece| piece.crew == Crew::Holders);
                held.map(|piece| self.processor.cost(Kind::of(&plan.graph, piece), run.graph.frame as f64))
                    .sum::<Option<f64>>()
            });
            costs.reduce(|a, b| Some(a?.max(b?)))?
        });
        // A node stores two frames for each that it computes.
        let per_frame =
            tasks.map(|tasks| self.processor.time_for(tasks + self.processor.overhead(2 * frame_bytes)));
        Station { queued, per_frame }
    }

    /// How many tasks have their input, and wait for memory or a core.
    pub fn queue(&self) -> u64 {
        let entries = self.speculative.iter().map(|(_, job)| &self.entries[job]);
        let is_runnable = |entry: &&Entry| entry.speculation.as_ref().is_some_and(Speculation::is_runnable);
        let ready = self.ready.iter().take_while(|(priority, _)| !priority.class.yields());
        (ready.count() + entries.filter(|entry| entry.phase == Phase::Waiting).filter(is_runnable).count())
            as u64
    }

    /// The wanted task that has been running for longest.
    pub fn longest_task(&self, now: Time) -> Option<RunningTask> {
        let (job, entry) = self
            .wanted_and_running()
            .find(|&(job, entry)| !self.best_effort.for_a_core(job, entry).class.yields())?;
        let (position, elapsed) = (entry.task.positions.start, now.saturating_sub(entry.since));
        Some(RunningTask { epoch: job.epoch, piece: job.task.piece, position, elapsed })
    }

    fn run(&mut self, agent: &mut Agent, job: Job, priority: Priority, tables: &Tables) {
        self.note_start();
        self.next_ticket += 1;
        let ticket = self.next_ticket;
        self.enter(agent, job, Phase::Running { ticket });
        let precedence = self.precedence(agent.now, job, priority);
        self.running.insert(ticket, Started { job, priority, precedence });
        self.bid_at_start(agent, job);
        let entry = &self.entries[&job];
        self.lanes.get_mut(&entry.lane(job)).expect("it is admitted").served = agent.now;
        let (plan, task) = (entry.plan.clone(), entry.task.clone());
        let given = entry.needs.iter().chain(&entry.carry).cloned().collect();
        let run = agent.view().run_id().expect("tasks belong to a run");
        self.out.push_back(Effect::Run(node::Assignment {
            ticket,
            priority: precedence.rank,
            run,
            plan,
            task,
            given,
            tables: tables.index.clone(),
        }));
    }

    pub fn finished(
        &mut self,
        agent: &mut Agent,
        ticket: u64,
        outcome: Outcome,
        elapsed: Duration,
        processor: Duration,
    ) -> Option<Made> {
        let Started { job, priority, precedence } =
            self.running.remove(&ticket).expect("only tasks that were started finish");
        let taken = elapsed / self.cores as u32;
        self.running.values_mut().for_each(|other| other.precedence.ran_beside(&precedence, taken));
        let entry = self.entries.get(&job).filter(|entry| entry.phase == Phase::Running { ticket });
        let done = entry.filter(|_| matches!(outcome, Outcome::Made(_)));
        let done = done.map(|entry| (entry.kind, entry.work));
        let delivered = agent.view().marks.delivered;
        let is_ahead =
            priority.position >= delivered || entry.is_some_and(|it| it.task.positions.end > delivered);
        if !priority.class.yields() {
            self.deficit.book_lead(priority.class == Class::Overdue && is_ahead, processor);
        }
        let is_switching = agent.view().plans.log.len() > 1;
        self.deficit.has_overrun =
            is_switching && priority.class == Class::Overdue && elapsed > MAX_SHORT_TASK;
        self.processor.finished(processor, done, self.running.is_empty());
        let passed_over = self.passed_over(agent).map(|(priority, _)| priority.class);
        self.deficit.book(priority.class, processor, passed_over);
        let counted = if priority.class == Class::Shadow { Duration::ZERO } else { processor };
        self.tally.busy += counted;
        let Some((kind, work)) = entry.map(|entry| (entry.kind, entry.work)) else {
            self.tally.wasted += counted;
            return None;
        };
        match outcome {
            Outcome::Made(parts) => {
                let (epoch, piece) = (job.epoch, job.task.piece);
                let usage = self.tally.pieces.entry((epoch, piece)).or_insert(PieceUsage {
                    epoch,
                    piece,
                    ..Default::default()
                });
                (usage.tasks, usage.work) = (usage.tasks + 1, usage.work + work);
                (usage.elapsed, usage.processor) = (usage.elapsed + elapsed, usage.processor + processor);
                usage.cost = self.processor.cost(kind, 1.0).unwrap_or(0.0);
                self.announce(agent, job);
                let entry = self.remove(agent, job);
                if entry.plan.is_sequential(piece) {
                    self.tally.state_reached = self.tally.state_reached.max(entry.task.positions.end);
                }
                timeline::task(
                    job,
                    entry.speculation.as_ref().map(|speculation| speculation.frame),
                    format_args!("Done"),
                );
                return Some(Made {
                    job,
                    task: entry.task,
                    parts,
                    askers: entry.askers.into_iter().collect(),
                });
            }
            Outcome::Fault(fault) => {
                // A later one may lie beyond the stream's end, where it counts for nothing.
                self.tally.fault.take_if(|old| fault.position < old.position);
                self.tally.fault.get_or_insert(fault);
                self.enter(agent, job, Phase::Failed);
                agent.hurry();
            }
            Outcome::Abandoned | Outcome::Unreadable(_) => self.enter(agent, job, Phase::Ready),
        }
        None
    }
}

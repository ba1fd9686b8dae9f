//! The tasks that someone wants of this node. A task exists only while it is wanted.
//!
//! It passes through: *standing by* (only if it goes to holders), *waiting* for memory, *gathering* its needs,
//! *ready*, and *running*. It may be sent back at any point, which loses nothing but time.

mod admission;
mod choice;
mod claims;
mod overtaking;
mod pace;
mod running;
mod stealing;
mod turns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use retune_compiler::{Bounds, Compiled, Task, TaskId};
use retune_graph::{Name, Position};

use self::claims::Hint;
pub(super) use self::running::{Made, Tally};

use super::Effect;
use super::serve::Asker;
use crate::block::Key;
use crate::limits::MAX_TOKEN;
use crate::pull::Puller;
use crate::route::Origin;
use crate::uplink::Uplink;
use crate::{Job, Parcel, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tag {
    Needs(Job),
    Carry(Job),
    Snapshot(Key),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    StandingBy,
    Waiting,
    Gathering,
    Ready,
    Running { ticket: u64 },
    Failed,
}

struct Entry {
    plan: Arc<Compiled>,
    task: Arc<Task>,
    kind: pace::Kind,
    askers: BTreeSet<Asker>,
    phase: Phase,
    since: Time,
    /// Of all that it needs and makes.
    bytes: usize,
    needs: Vec<Parcel>,
    /// The needs that it neither has nor is asking for.
    unasked: Vec<Name>,
    carry: Vec<Parcel>,
    /// Only for a task that goes to holders.
    home: Option<stealing::Home>,
}

/// An epoch, a piece, and with state a shard: one that lags must not crowd out another that is being read.
type LaneId = (u64, usize, Option<usize>);

impl Entry {
    fn lane(&self, job: Job) -> LaneId {
        (job.epoch, job.task.piece, self.plan.is_sequential(job.task.piece).then_some(job.task.shard))
    }
}

/// The tasks that are admitted in turn.
#[derive(Default)]
struct Lane {
    waiting: BTreeSet<TaskId>,
    admitted: BTreeSet<TaskId>,
    bytes: usize,
    /// Tasks with state follow one another, so however many are admitted, one has the carry.
    carry_bytes: usize,
}

pub(super) struct Work {
    pub puller: Puller<Tag>,
    pub out: VecDeque<Effect>,
    pub tally: Tally,
    cores: usize,
    entries: BTreeMap<Job, Entry>,
    by_start: BTreeSet<(Position, Job)>,
    lanes: BTreeMap<LaneId, Lane>,
    ready: BTreeSet<(Position, Job)>,
    running: BTreeMap<u64, running::Started>,
    next_ticket: u64,
    by_home: BTreeSet<(u64, Job)>,
    /// Tasks for holders that have to be looked at again: at once, and with every tick.
    stirred: BTreeSet<Job>,
    watched: BTreeSet<Job>,
    /// Those that another holder should have run, but has left to whoever is free first.
    spare: BTreeSet<(Position, Job)>,
    hints: BTreeMap<Job, Hint>,
    /// Home frames of tasks that some holder has just finished.
    finished: Vec<u64>,
    pace: pace::Pace,
    turns: turns::Turns,
    /// How many frames that we do not hold we may still fetch, in order to steal their tasks.
    fetches: f64,
}

impl Work {
    pub fn new(cores: usize) -> Work {
        Work {
            puller: Puller::new(),
            out: VecDeque::new(),
            tally: Tally::default(),
            cores: cores.max(1),
            entries: BTreeMap::new(),
            by_start: BTreeSet::new(),
            lanes: BTreeMap::new(),
            ready: BTreeSet::new(),
            running: BTreeMap::new(),
            next_ticket: 0,
            by_home: BTreeSet::new(),
            stirred: BTreeSet::new(),
            watched: BTreeSet::new(),
            spare: BTreeSet::new(),
            hints: BTreeMap::new(),
            finished: Vec::new(),
            pace: pace::Pace::new(),
            turns: turns::Turns::default(),
            fetches: 1.0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.puller.is_empty() && self.watched.is_empty() && self.running.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.lanes.values().map(|lane| lane.bytes + lane.carry_bytes).sum()
    }

    /// The part of [`Work::bytes`] that is set aside for lanes whose carry has yet to come.
    pub fn awaited_carry_bytes(&self) -> usize {
        let lacks = |job| self.entries[&job].carry.is_empty() && self.puller.is_waiting(Tag::Carry(job));
        let lanes = self.lanes.iter().filter(|&(&(epoch, ..), lane)| {
            lane.carry_bytes > 0 && lane.admitted.iter().all(|&task| lacks(Job { epoch, task }))
        });
        lanes.map(|(_, lane)| lane.carry_bytes).sum()
    }

    pub fn queue(&self) -> u64 {
        let waiting = self.watched.iter().filter(|job| self.entries[job].phase == Phase::Waiting);
        (self.ready.len() + waiting.count()) as u64
    }

    /// Where the oldest wanted task starts.
    pub fn oldest(&self) -> Option<Position> {
        self.by_start.first().map(|&(start, _)| start)
    }

    pub fn home_of(&self, job: Job) -> Option<u64> {
        Some(self.entries.get(&job)?.home.as_ref()?.frame)
    }

    /// Returns false if there is no such task within our bounds.
    pub fn demand(&mut self, up: &mut Uplink, job: Job, asker: Asker) -> bool {
        if !self.entries.contains_key(&job) && !self.create(up, job) {
            return false;
        }
        let entry = self.entries.get_mut(&job).expect("it was just made");
        entry.askers.insert(asker);
        self.stirred.extend(entry.home.as_ref().map(|_| job));
        true
    }

    fn create(&mut self, up: &mut Uplink, job: Job) -> bool {
        let Some((plan, task)) = task_of(up, job) else { return false };
        let names = task.needs.iter().chain(&task.makes);
        let entry = Entry {
            bytes: names.map(|name| plan.graph.bytes(name)).sum(),
            home: plan.nodes(job.task).is_none().then(|| stealing::Home::new(plan.home_frame(job.task))),
            kind: pace::Kind::of(&plan.plan.pieces[job.task.piece]),
            askers: BTreeSet::new(),
            phase: Phase::StandingBy,
            since: up.now,
            needs: Vec::new(),
            unasked: task.needs.clone(),
            carry: Vec::new(),
            task: Arc::new(task),
            plan,
        };
        // Carry is asked for whatever the memory, so the whole chain back to a snapshot is known at once.
        let origin = Origin::Carry { position: entry.task.positions.start, epoch: Some(job.epoch) };
        entry.task.carry_in.iter().for_each(|name| self.puller.want(up, Tag::Carry(job), origin, name));
        self.by_start.insert((entry.task.positions.start, job));
        let home = entry.home.as_ref().map(|home| home.frame);
        self.entries.insert(job, entry);
        match home {
            Some(frame) => drop(self.by_home.insert((frame, job))),
            None => self.enter(up, job, Phase::Waiting),
        }
        true
    }

    pub fn withdraw(&mut self, up: &mut Uplink, job: Job, asker: Asker) {
        if self
            .entries
            .get_mut(&job)
            .is_some_and(|entry| entry.askers.remove(&asker) && entry.askers.is_empty())
        {
            self.remove(up, job);
        }
    }

    fn remove(&mut self, up: &mut Uplink, job: Job) -> Entry {
        self.enter(up, job, Phase::StandingBy);
        self.puller.cancel(up, Tag::Carry(job));
        let entry = self.entries.remove(&job).expect("only tasks that exist are removed");
        self.by_start.remove(&(entry.task.positions.start, job));
        if let Some(home) = &entry.home {
            self.by_home.remove(&(home.frame, job));
            self.finished.extend(self.hints.get(&job).filter(|hint| hint.is_done).map(|_| home.frame));
            self.spare.remove(&(entry.task.positions.start, job));
            self.stirred.remove(&job);
            self.watched.remove(&job);
        }
        entry
    }

    /// Every change of phase goes through here, which keeps the indexes and the memory count true.
    fn enter(&mut self, up: &mut Uplink, job: Job, phase: Phase) {
        let entry = self.entries.get_mut(&job).expect("only tasks that exist change phase");
        let (old, start) = (std::mem::replace(&mut entry.phase, phase), entry.task.positions.start);
        let is_admitted = |phase| matches!(phase, Phase::Gathering | Phase::Ready | Phase::Running { .. });
        let id = entry.lane(job);
        let lane = self.lanes.entry(id).or_default();
        if old != phase {
            tracing::trace!(unit = job.task.unit, piece = job.task.piece, ?phase, pace = ?self.pace.ours(entry.kind), "a task moves on");
        }
        entry.since = up.now;
        match old {
            Phase::Waiting => drop(lane.waiting.remove(&job.task)),
            Phase::Ready => drop(self.ready.remove(&(start, job))),
            Phase::Running { ticket } if self.running.contains_key(&ticket) => {
                self.out.push_back(Effect::Abandon { ticket })
            }
            _ => {}
        }
        match phase {
            Phase::Waiting => drop(lane.waiting.insert(job.task)),
            Phase::Ready => drop(self.ready.insert((start, job))),
            _ => {}
        }
        if is_admitted(old) && !is_admitted(phase) {
            lane.admitted.remove(&job.task);
            lane.bytes -= entry.bytes + entry.needs.iter().map(Parcel::excess).sum::<usize>();
            // Its requests stand. Older work may exist only because of them, and that is what it was evicted for.
            entry.unasked.extend(entry.needs.drain(..).map(|parcel| parcel.name));
        } else if is_admitted(phase) && !is_admitted(old) {
            lane.admitted.insert(job.task);
            lane.bytes += entry.bytes;
            let carry = entry.task.carry_in.iter().chain(&entry.task.carry_out);
            lane.carry_bytes = carry.map(|name| entry.plan.graph.bytes(name)).sum();
            let origin = Origin::Need { epoch: job.epoch };
            entry.unasked.drain(..).for_each(|name| self.puller.want(up, Tag::Needs(job), origin, &name));
        }
        if phase == Phase::StandingBy && old != phase {
            entry.unasked.clone_from(&entry.task.needs);
            self.puller.cancel(up, Tag::Needs(job));
        }
        if lane.waiting.is_empty() && lane.admitted.is_empty() {
            self.lanes.remove(&id);
        }
        self.check_gathered(up, job);
    }

    fn check_gathered(&mut self, up: &mut Uplink, job: Job) {
        let is_missing = self.puller.is_waiting(Tag::Needs(job)) || self.puller.is_waiting(Tag::Carry(job));
        if self.entries[&job].phase == Phase::Gathering && !is_missing {
            self.enter(up, job, Phase::Ready);
        }
    }

    pub fn arrived(&mut self, up: &mut Uplink, tag: Tag, parcel: Parcel) {
        let (Tag::Needs(job) | Tag::Carry(job)) = tag else { return };
        let entry = self.entries.get_mut(&job).expect("a task's asks go with it");
        match (tag, entry.phase) {
            (Tag::Needs(_), Phase::Gathering) => {
                self.lanes.get_mut(&entry.lane(job)).expect("it is admitted").bytes += parcel.excess();
                entry.needs.push(parcel);
            }
            (Tag::Needs(_), _) => entry.unasked.push(parcel.name),
            _ => entry.carry.push(parcel),
        }
        self.check_gathered(up, job);
    }

    /// Drops the tasks that the view has changed or retired, and returns who wanted them.
    /// Unless `all`, only the floor has moved, which can change only tasks that start before it.
    pub fn revise(&mut self, up: &mut Uplink, all: bool) -> Vec<Asker> {
        self.turns.follow(up);
        let floor = up.view().marks.floor;
        let suspects =
            self.by_start.iter().take_while(|&&(start, _)| all || start <= floor).map(|&(_, job)| job);
        let is_changed =
            |job: &Job| task_of(up, *job).is_none_or(|(_, task)| task != *self.entries[job].task);
        let changed: Vec<Job> = suspects.filter(is_changed).collect();
        changed.into_iter().flat_map(|job| self.remove(up, job).askers).collect()
    }

    /// For a new run. Tasks that are running still count against the cores until they stop.
    pub fn clear(&mut self, up: &mut Uplink) {
        for job in self.entries.keys().copied().collect::<Vec<_>>() {
            self.remove(up, job);
        }
        self.puller.clear(up);
        self.hints.clear();
        self.pace.forget_kinds();
        self.turns = turns::Turns::default();
        self.tally.pieces.clear();
        self.tally.fault = None;
    }
}

fn task_of(up: &Uplink, job: Job) -> Option<(Arc<Compiled>, Task)> {
    let run = up.outlook.run.as_ref()?;
    let plan = run.plans.get(&job.epoch)?;
    // Nobody gets so far honestly, and beyond it the arithmetic could overflow.
    job.task
        .unit
        .checked_mul(plan.plan.pieces.get(job.task.piece)?.span)
        .filter(|&start| start < MAX_TOKEN)?;
    Some((
        plan.clone(),
        plan.task(job.task, &Bounds { floor: up.outlook.base(job.epoch), ends: run.bounds.ends.clone() })?,
    ))
}

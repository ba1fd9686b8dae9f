//! How the holders of a frame agree on which of them computes it, without ever waiting for each other.
//!
//! A request stands at all of them. The first that has the input runs it, or else says that it is spare, and
//! then whichever is free first claims it. A claim is a short lease, so a holder that stops is simply overtaken.
//! Work thus flows from slow nodes to fast ones at no cost in traffic, and is seldom done twice.

use std::ops::Range;
use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::Position;

use super::{Phase, Work};
use crate::frames::frame_tokens;
use crate::machine::ms;
use crate::node::holdings::Holdings;
use crate::node::serve::Demand;
use crate::uplink::Uplink;
use crate::{Job, Link, Message, Nodes, Time};

const LEASE: Duration = ms(280);
const RENEW: Duration = ms(80);
/// Covers the answer's way to the consumers, and their cancellations' way back.
const DONE_LEASE: Duration = ms(800);
/// Two claims this close together have crossed, and the lower node keeps the task.
const CROSSED: Duration = ms(40);
/// A core is kept free this long for a task that was taken, while its look-ahead arrives.
const RESERVED: Duration = ms(25);
/// A task that was taken but could not start is then given back.
const TAKEN_PATIENCE: Duration = ms(700);
/// How long the rest of a frame is waited for before it is fetched from the other holders.
const PARTIAL_PATIENCE: Duration = ms(150);
const ABSENT_PATIENCE: Duration = ms(400);
/// A node that needs this many times its processor time is crawling, and is remembered as such for a while.
const CRAWL: u32 = 5;
const CRAWL_MEMORY: Duration = ms(1000);
const HINT_LIFE: Duration = ms(3000);

pub(super) struct Home {
    pub frame: u64,
    /// Since when the frame has been here in part, or overdue.
    short_since: Option<Time>,
    is_offered: bool,
    taken: Option<Time>,
    claimed: Option<Time>,
}

impl Home {
    pub fn new(frame: u64) -> Home {
        Home { frame, short_since: None, is_offered: false, taken: None, claimed: None }
    }
}

/// The other holders' last word on a task, which may come before the request does.
pub(super) struct Hint {
    heard: Time,
    claimed_until: Time,
    is_spare: bool,
    pub is_done: bool,
}

/// How long a holder's task takes here.
#[derive(Default)]
pub(super) struct Pace {
    /// On a core of its own.
    processor: Duration,
    crawling_until: Time,
}

impl Pace {
    /// A task that has taken longer is no longer claimed. Its node lives, but another will be done sooner.
    fn patience(&self) -> Option<Duration> {
        (!self.processor.is_zero()).then(|| LEASE.max(self.processor * CRAWL))
    }

    pub fn record(&mut self, now: Time, elapsed: Duration, processor: Duration) {
        self.processor =
            if self.processor.is_zero() { processor } else { (self.processor * 7 + processor) / 8 };
        self.crawling_until = now;
        self.record_waste(now, elapsed);
    }

    pub fn record_waste(&mut self, now: Time, elapsed: Duration) {
        if self.patience().is_some_and(|patience| elapsed > patience) {
            self.crawling_until = now + CRAWL_MEMORY;
        }
    }

    /// Then it leaves others' tasks alone.
    pub fn is_crawling(&self, now: Time) -> bool {
        now < self.crawling_until
    }
}

#[derive(PartialEq)]
enum Duty {
    Ours,
    Spare,
    /// Not yet, but time alone may change that.
    Soon,
    NotYet,
}

impl Work {
    fn at_home(&self, frames: Range<u64>) -> impl Iterator<Item = Job> + '_ {
        let first = Job { epoch: 0, task: retune_compiler::TaskId { piece: 0, unit: 0, shard: 0 } };
        self.by_home.range((frames.start, first)..(frames.end, first)).map(|&(_, job)| job)
    }

    pub fn frame_changed(&mut self, frame: u64) {
        self.stirred.extend(self.at_home(frame..frame + 1).collect::<Vec<_>>());
    }

    /// The frames that no task here has any more use for, not even to peek into. Dropping them from memory
    /// now, and not at the floor, leaves room for a backlog, which would be slower to clear from the disk.
    pub fn take_spent_frames(&mut self) -> Vec<u64> {
        let finished = std::mem::take(&mut self.finished).into_iter().flat_map(|frame| [frame, frame + 1]);
        finished.filter(|&frame| self.at_home(frame.saturating_sub(1)..frame + 1).next().is_none()).collect()
    }

    /// The frames whose blocks admitted tasks have in hand.
    pub fn frames_in_hand(&self) -> impl Iterator<Item = u64> + '_ {
        let entries = self.watched.iter().map(|job| &self.entries[job]);
        let admitted = entries.filter(|entry| matches!(entry.phase, Phase::Ready | Phase::Running { .. }));
        admitted.filter_map(|entry| Some(entry.home.as_ref()?.frame))
    }

    pub fn heard_spare(&mut self, now: Time, job: Job) {
        self.hints.insert(job, Hint { heard: now, claimed_until: now, is_spare: true, is_done: false });
        self.stirred.insert(job);
    }

    pub fn heard_claim(&mut self, up: &mut Uplink, job: Job, by: NodeId, done: bool) {
        let entry = self.entries.get(&job);
        let claimed = entry.and_then(|entry| entry.home.as_ref()?.claimed);
        let is_under_way = entry.is_some_and(|entry| {
            matches!(entry.phase, Phase::Running { .. }) && up.now > entry.since + CROSSED
        });
        if done || !(is_under_way || (claimed.is_some() && up.me < Some(by))) {
            // A claim that lapses unfinished is as good as an offer.
            let claimed_until = up.now + if done { DONE_LEASE } else { LEASE };
            self.hints.insert(job, Hint { heard: up.now, claimed_until, is_spare: !done, is_done: done });
            self.stirred.insert(job);
        }
    }

    pub fn tick(&mut self, up: &mut Uplink, holdings: &Holdings) {
        self.puller.tick(up);
        self.hints.retain(|job, hint| up.now < hint.heard + HINT_LIFE || self.entries.contains_key(job));
        self.stirred.extend(&self.watched);
        let overdue = self.by_home.iter().take_while(|&&(frame, _)| is_overdue(up, holdings, frame));
        self.stirred.extend(overdue.map(|&(_, job)| job));
    }

    /// Decides again whose turn it is, for each task that something has happened to.
    pub fn share_out(&mut self, up: &mut Uplink, holdings: &Holdings, demand: &Demand) {
        while let Some(job) = self.stirred.pop_first() {
            let Some(entry) = self.entries.get_mut(&job).filter(|entry| entry.phase != Phase::Failed) else {
                continue;
            };
            let (phase, start, Some(home)) = (entry.phase, entry.task.positions.start, &mut entry.home)
            else {
                continue;
            };
            let is_claimed = self.hints.get(&job).is_some_and(|hint| up.now < hint.claimed_until);
            let is_running = matches!(phase, Phase::Running { .. });
            let is_dragging =
                is_running && self.pace.patience().is_some_and(|patience| up.now > entry.since + patience);
            let is_stale = !is_running && home.taken.is_some_and(|taken| up.now > taken + TAKEN_PATIENCE);
            self.spare.remove(&(start, job));
            self.watched.insert(job);
            if is_claimed {
                *home = Home::new(home.frame);
                self.enter(up, job, Phase::StandingBy);
            } else if is_stale {
                // It goes on gathering, but the others may have it if they can start first.
                (home.taken, home.claimed) = (None, None);
            } else if let Some(claimed) = home.claimed {
                if up.now >= claimed + RENEW && !is_dragging {
                    self.claim(up, job);
                }
            } else if phase == Phase::StandingBy {
                match self.duty(up, holdings, demand, job) {
                    Duty::Ours => self.enter(up, job, Phase::Waiting),
                    Duty::Spare => drop(self.spare.insert((start, job))),
                    Duty::Soon => {}
                    Duty::NotYet => drop(self.watched.remove(&job)),
                }
            }
        }
    }

    /// Tells the other holders of the tasks that are ours but cannot start now.
    pub fn offer(&mut self, up: &mut Uplink) {
        let Some(run) = up.outlook.run.as_ref().filter(|run| run.hedging).map(|run| run.id) else { return };
        for &job in &self.watched {
            let entry = self.entries.get_mut(&job).expect("watched tasks exist");
            let Some(home) = entry.home.as_mut().filter(|home| !home.is_offered && home.claimed.is_none())
            else {
                continue;
            };
            if matches!(entry.phase, Phase::Waiting | Phase::Ready) {
                home.is_offered = true;
                tell_others(up, home.frame, Message::Spare { run, job });
            }
        }
    }

    fn duty(&mut self, up: &mut Uplink, holdings: &Holdings, demand: &Demand, job: Job) -> Duty {
        let entry = self.entries.get_mut(&job).expect("only tasks that exist have a duty");
        let wants = entry.askers.iter().map(|asker| &demand.wants[asker].ahead);
        let ahead: Nodes = wants.min_by_key(|ahead| ahead.len()).cloned().unwrap_or_default();
        let home = entry.home.as_mut().expect("only holders have a duty");
        let (expected, here) = (frame_bytes(up, home.frame), settled_bytes(holdings, home.frame, None));
        if here < expected {
            let is_mostly_here = here * 2 >= expected;
            if !(is_mostly_here || (ahead.is_empty() && is_overdue(up, holdings, home.frame))) {
                return Duty::NotYet;
            }
            let patience = if is_mostly_here { PARTIAL_PATIENCE } else { ABSENT_PATIENCE };
            if up.now < *home.short_since.get_or_insert(up.now) + patience {
                return Duty::Soon;
            }
        }
        let has_it_too = |&node: &NodeId| {
            up.view().roster.is_alive(node) && settled_bytes(holdings, home.frame, Some(node)) * 2 >= here
        };
        let rivals: Nodes = ahead.into_iter().filter(has_it_too).collect();
        let hedging = up.outlook.run.as_ref().is_some_and(|run| run.hedging);
        if rivals.is_empty() {
            return Duty::Ours;
        }
        rivals.iter().for_each(|&node| up.watch(node));
        let is_left = self.hints.get(&job).is_some_and(|hint| hint.is_spare)
            || rivals.iter().all(|&node| up.peers.is_silent(node));
        // Taking over for the sake of speed must not cost a whole frame's traffic.
        if hedging && is_left && here * 2 >= expected { Duty::Spare } else { Duty::Soon }
    }

    /// A spare task costs its look-ahead in traffic, so it must be clearly older than our own next.
    pub(super) fn is_worth_taking(&self, up: &Uplink, spare: Job, own: Position) -> bool {
        let positions = &self.entries[&spare].task.positions;
        let lead = (positions.end.0 - positions.start.0) * (up.view().roster.0.len() * self.cores) as u64 / 3;
        positions.start.0 + lead < own.0
    }

    pub(super) fn take(&mut self, up: &mut Uplink, job: Job) {
        let entry = self.entries.get_mut(&job).expect("spare tasks exist");
        self.spare.remove(&(entry.task.positions.start, job));
        entry.home.as_mut().expect("only holders take").taken = Some(up.now);
        self.enter(up, job, Phase::Gathering);
        self.claim(up, job);
    }

    pub(super) fn is_taken(&self, job: Job) -> bool {
        self.entries[&job].home.as_ref().is_some_and(|home| home.taken.is_some())
    }

    pub(super) fn cores_reserved(&self, up: &Uplink) -> usize {
        let gathering =
            self.watched.iter().map(|job| &self.entries[job]).filter(|entry| entry.phase == Phase::Gathering);
        gathering
            .filter_map(|entry| entry.home.as_ref()?.taken)
            .filter(|&taken| up.now < taken + RESERVED)
            .count()
    }

    pub(super) fn claim(&mut self, up: &mut Uplink, job: Job) {
        let home = self.entries.get_mut(&job).and_then(|entry| entry.home.as_mut());
        if let (Some(home), Some(run), Some(by)) = (home, up.view().run_id(), up.me) {
            home.claimed = Some(up.now);
            tell_others(up, home.frame, Message::Claim { run, job, by, done: false });
        }
    }

    /// We have the result, and are about to answer whoever asks.
    pub fn hold_off_others(&mut self, up: &mut Uplink, job: Job) {
        let Some((run, by)) = up.outlook.run.as_ref().zip(up.me) else { return };
        if let Some(plan) = run.plans.get(&job.epoch).filter(|plan| plan.nodes(job.task).is_none()) {
            let (frame, run) = (plan.home_frame(job.task), run.id);
            tell_others(up, frame, Message::Claim { run, job, by, done: true });
            // They now wait for us, so should the result be evicted we must not wait for them.
            self.hints
                .insert(job, Hint { heard: up.now, claimed_until: up.now, is_spare: true, is_done: false });
        }
    }
}

fn tell_others(up: &mut Uplink, frame: u64, message: Message) {
    let me = up.me;
    for node in up.outlook.candidates(frame).into_iter().filter(|&node| Some(node) != me) {
        up.send(Link::Node(node), message.clone());
    }
}

/// Whether the frame should have been here by now, if it was ever coming.
fn is_overdue(up: &Uplink, holdings: &Holdings, frame: u64) -> bool {
    let Some(run) = &up.outlook.run else { return false };
    let has_ended = run.bounds.ends.iter().all(|&end| end != u64::MAX);
    has_ended || frame * run.graph.frame < up.view().marks.ingested.0 || holdings.has_frames_from(frame + 2)
}

/// How many bytes of input the frame has, or will have.
fn frame_bytes(up: &Uplink, frame: u64) -> usize {
    let (Some(run), view) = (&up.outlook.run, up.view()) else { return 0 };
    let bytes = run.graph.inputs.iter().enumerate().map(|(input, endpoint)| {
        let tokens = frame_tokens(&run.graph, input, frame);
        tokens.end.min(run.bounds.ends[input]).saturating_sub(tokens.start) as usize
            * run.graph[endpoint.stream].shape.bytes()
    });
    if frame < view.marks.first_frame { 0 } else { bytes.sum() }
}

/// How many of them are here and settled, and if `with` is given, there too.
fn settled_bytes(holdings: &Holdings, frame: u64, with: Option<NodeId>) -> usize {
    let held = holdings
        .frame(frame)
        .filter(|held| with.is_none() || held.partner.map(|partner| partner.node) == with);
    held.map(|held| held.item.settled).sum()
}

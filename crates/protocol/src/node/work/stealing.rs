//! How the holders of a frame agree on which of them computes it, without ever waiting for each other.
//!
//! A request stands at all of them. The first that has the input runs it, or else says that it is spare, and
//! then whichever is free first claims it. Work thus flows from slow nodes to quick ones at next to no cost in
//! traffic, and is seldom done twice.

use std::ops::Range;
use std::time::Duration;

use retune_compiler::NodeId;

use super::claims::Hint;
use super::{Phase, Work};
use crate::frames::frame_tokens;
use crate::machine::ms;
use crate::node::holdings::Holdings;
use crate::node::serve::Demand;
use crate::uplink::Uplink;
use crate::{Job, Nodes, Time};

const RENEW: Duration = ms(80);
/// A task that was taken but could not start is then given back.
const TAKEN_PATIENCE: Duration = ms(700);
/// Sooner if only its look-ahead is missing, for then a link is full, and its first holder needs none.
const LOOK_AHEAD_PATIENCE: Duration = ms(200);
/// How long the rest of a frame is waited for before it is fetched from the other holders.
const PARTIAL_PATIENCE: Duration = ms(150);
const ABSENT_PATIENCE: Duration = ms(400);
/// A slow node with nothing else to do goes on with a stolen task for this long, or its recovery would never show.
const PROBE: Duration = ms(500);
const HINT_LIFE: Duration = ms(3000);

#[derive(Default)]
pub(super) struct Home {
    pub frame: u64,
    /// Since when the frame has been here in part, or overdue.
    short_since: Option<Time>,
    /// Since when the task could have run, here or on another holder.
    pub runnable: Option<Time>,
    /// Whether most of the frame is here, and which other nodes have it.
    pub is_here: bool,
    pub rivals: Nodes,
    pub is_whole: bool,
    pub is_offered: bool,
    pub taken: Option<Time>,
    pub claimed: Option<Time>,
    /// When our claim last gave way to another's.
    pub lost: Option<Time>,
}

impl Home {
    pub fn new(frame: u64) -> Home {
        Home { frame, ..Home::default() }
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

    pub fn tick(&mut self, up: &mut Uplink, holdings: &Holdings) {
        self.puller.tick(up);
        self.hints.retain(|job, hint| up.now < hint.heard + HINT_LIFE || self.entries.contains_key(job));
        self.stirred.extend(&self.watched);
        let overdue = self.by_home.iter().take_while(|&&(frame, _)| is_overdue(up, holdings, frame));
        self.stirred.extend(overdue.map(|&(_, job)| job));
    }

    /// Decides again whose turn it is, for each task that something has happened to.
    pub fn share_out(&mut self, up: &mut Uplink, holdings: &Holdings, demand: &Demand) {
        let hedging = up.outlook.run.as_ref().is_some_and(|run| run.hedging);
        while let Some(job) = self.stirred.pop_first() {
            let Some(entry) = self.entries.get_mut(&job).filter(|entry| entry.phase != Phase::Failed) else {
                continue;
            };
            let (phase, start, Some(home)) = (entry.phase, entry.task.positions.start, &mut entry.home)
            else {
                continue;
            };
            let hint = self.hints.get(&job);
            let is_claimed = hint.is_some_and(|hint| up.now < hint.claimed_until);
            let may_steal = hedging && hint.is_some_and(|hint| !hint.is_done);
            home.runnable = home.runnable.or(hint.map(|hint| hint.heard));
            let is_running = matches!(phase, Phase::Running { .. });
            let lacks_look_ahead = phase == Phase::Gathering && home.is_here;
            let patience = if lacks_look_ahead { LOOK_AHEAD_PATIENCE } else { TAKEN_PATIENCE };
            let is_stale = !is_running && home.taken.is_some_and(|taken| up.now > taken + patience);
            self.spare.remove(&(start, job));
            self.watched.insert(job);
            let is_probing = is_running && self.ready.is_empty() && up.now < entry.since + PROBE;
            if is_claimed && may_steal && is_probing && self.pace.is_slow() {
                home.claimed = None;
            } else if is_claimed {
                let lost = home.claimed.map(|_| up.now).or(home.lost);
                *home = Home { runnable: home.runnable, lost, ..Home::new(home.frame) };
                self.enter(up, job, Phase::StandingBy);
                if may_steal {
                    self.locate(up, holdings, job);
                    self.spare.insert((start, job));
                }
            } else if is_stale {
                self.give_back(up, job);
            } else if let Some(claimed) = home.claimed {
                if up.now >= claimed + RENEW {
                    self.claim(up, job);
                }
            } else if phase == Phase::Waiting && !home.is_whole {
                self.locate(up, holdings, job);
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

    /// Notes who has the task's frame. Returns how many bytes of it are here, and how many it has.
    fn locate(&mut self, up: &Uplink, holdings: &Holdings, job: Job) -> (usize, usize) {
        let home = self.entries.get_mut(&job).and_then(|entry| entry.home.as_mut()).expect("a holder's task");
        let (whole, here) = (frame_bytes(up, home.frame), settled_bytes(holdings, home.frame, None));
        let has_it_too = |&node: &NodeId| {
            let shared = settled_bytes(holdings, home.frame, Some(node));
            Some(node) != up.me && up.view().roster.is_alive(node) && (shared * 2 >= here || here * 2 < whole)
        };
        (home.is_here, home.is_whole) = (here * 2 >= whole, here >= whole);
        if up.outlook.run.as_ref().is_some_and(|run| run.hedging) {
            home.rivals = up.outlook.candidates(home.frame).into_iter().filter(has_it_too).collect();
        }
        (here, whole)
    }

    fn duty(&mut self, up: &mut Uplink, holdings: &Holdings, demand: &Demand, job: Job) -> Duty {
        let (here, whole) = self.locate(up, holdings, job);
        let entry = self.entries.get_mut(&job).expect("only tasks that exist have a duty");
        let wants = entry.askers.iter().map(|asker| &demand.wants[asker].ahead);
        let ahead: Nodes = wants.min_by_key(|ahead| ahead.len()).cloned().unwrap_or_default();
        let home = entry.home.as_mut().expect("only holders have a duty");
        let hedging = up.outlook.run.as_ref().is_some_and(|run| run.hedging);
        let is_offered = hedging && self.hints.get(&job).is_some_and(|hint| hint.is_spare);
        if here < whole {
            if !(home.is_here || (ahead.is_empty() && is_overdue(up, holdings, home.frame))) {
                return if is_offered { Duty::Spare } else { Duty::NotYet };
            }
            let patience = if home.is_here { PARTIAL_PATIENCE } else { ABSENT_PATIENCE };
            if up.now < *home.short_since.get_or_insert(up.now) + patience {
                return Duty::Soon;
            }
        }
        home.runnable.get_or_insert(up.now);
        // One that lacks a part was passed over for being slow, and would be slower still to fetch it.
        let enough = if hedging && here == whole { here } else { here.div_ceil(2) };
        let has_it_too = |&node: &NodeId| {
            up.view().roster.is_alive(node) && settled_bytes(holdings, home.frame, Some(node)) >= enough
        };
        let ahead: Nodes = ahead.into_iter().filter(has_it_too).collect();
        if ahead.is_empty() {
            return Duty::Ours;
        }
        ahead.iter().for_each(|&node| up.watch(node));
        let are_silent = hedging && ahead.iter().all(|&node| up.peers.is_silent(node));
        if is_offered || are_silent { Duty::Spare } else { Duty::Soon }
    }

    pub(super) fn take(&mut self, up: &mut Uplink, job: Job) {
        let entry = self.entries.get_mut(&job).expect("spare tasks exist");
        self.spare.remove(&(entry.task.positions.start, job));
        let home = entry.home.as_mut().expect("only holders take");
        home.taken = Some(up.now);
        self.fetches -= f64::from(!home.is_here);
        // Its claimant will hear ours, and stop if we are the quicker.
        self.hints.insert(job, Hint::open(up.now));
        self.enter(up, job, Phase::Gathering);
        self.claim(up, job);
    }

    pub(super) fn is_taken(&self, job: Job) -> bool {
        self.entries[&job].home.as_ref().is_some_and(|home| home.taken.is_some())
    }

    /// How many were taken and have yet to start.
    pub(super) fn taken(&self) -> usize {
        let is_queued = |job: &Job| matches!(self.entries[job].phase, Phase::Gathering | Phase::Ready);
        self.watched.iter().filter(|job| is_queued(job) && self.is_taken(**job)).count()
    }
}

/// Whether the frame should have been here by now, if it was ever coming.
fn is_overdue(up: &Uplink, holdings: &Holdings, frame: u64) -> bool {
    let Some(run) = &up.outlook.run else { return false };
    // Later frames are a poor sign: on a busy link they overtake, and a frame fetched in vain makes it busier.
    let is_overtaken = !up.has_controller() && holdings.has_frames_from(frame + 2);
    run.has_ended() || frame * run.graph.frame < up.view().marks.ingested.0 || is_overtaken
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

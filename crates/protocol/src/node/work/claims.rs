//! What a frame's candidates tell each other of its task.
//!
//! A claim is a short lease that says when the task will be done. So nobody waits for a holder that has stopped,
//! and a quick one can steal from one that crawls.

use std::time::Duration;

use retune_compiler::NodeId;

use super::pace::Kind;
use super::{Entry, Phase, Work};
use crate::machine::ms;
use crate::uplink::Uplink;
use crate::{Job, Link, Message, Stand, Time, Word};

const LEASE: Duration = ms(280);
/// Covers the answer's way to the consumers, and their cancellations' way back.
const DONE_LEASE: Duration = ms(800);
/// Two claims this close together have crossed, and the lower node keeps the task.
const CROSSED: Duration = ms(40);
/// Of two nodes that run the same task, one stops only if the other expects to be done this much sooner.
const CLEAR_LEAD: Duration = ms(60);

/// The other holders' last word on a task, which may come before the request does.
pub(super) struct Hint {
    pub heard: Time,
    pub claimed_until: Time,
    claimant: Option<NodeId>,
    /// When its claimant expects to be done.
    pub due: Time,
    pub is_spare: bool,
    pub is_done: bool,
}

impl Hint {
    pub fn open(now: Time) -> Hint {
        Hint { heard: now, claimed_until: now, claimant: None, due: now, is_spare: true, is_done: false }
    }
}

impl Work {
    pub fn heard(&mut self, up: &mut Uplink, word: Word) {
        let (Word { job, by, pace_ms, stand, .. }, now) = (word, up.now);
        let plan = up.outlook.run.as_ref().and_then(|run| run.plans.get(&job.epoch));
        if let Some(piece) = plan.and_then(|plan| plan.plan.pieces.get(job.task.piece)) {
            self.pace.hear(Kind::of(piece), by, ms(pace_ms.into()));
        }
        let open = Hint::open(now);
        let hint = match stand {
            // Whoever else has claimed it has more to say than a holder that has not.
            Stand::Spare
                if self
                    .hints
                    .get(&job)
                    .is_some_and(|hint| now < hint.claimed_until && hint.claimant != Some(by)) =>
            {
                return;
            }
            Stand::Spare => open,
            Stand::Claimed { left_ms } if self.outruns(up, job, by, ms(left_ms.into())) => return,
            // A claim that lapses unfinished is as good as an offer.
            Stand::Claimed { left_ms } => {
                Hint { claimed_until: now + LEASE, claimant: Some(by), due: now + ms(left_ms.into()), ..open }
            }
            Stand::Done => Hint {
                claimed_until: now + DONE_LEASE,
                claimant: Some(by),
                is_spare: false,
                is_done: true,
                ..open
            },
        };
        self.hints.insert(job, hint);
        self.stirred.insert(job);
    }

    /// Nobody asks a holder that a new placement has passed over, so its claims and its results hold us off no longer.
    pub fn forget_passed_over(&mut self, up: &Uplink) {
        let is_void = |job: &Job, hint: &mut Hint| {
            let home = self.entries.get(job).and_then(|entry| entry.home.as_ref());
            home.zip(hint.claimant).is_some_and(|(home, by)| !up.outlook.candidates(home.frame).contains(&by))
        };
        self.stirred.extend(self.hints.extract_if(.., is_void).map(|(job, _)| job));
    }

    /// Whether we have claimed the task too, and should be the one to keep it.
    fn outruns(&self, up: &Uplink, job: Job, rival: NodeId, theirs: Duration) -> bool {
        let Some(entry) = self.entries.get(&job) else { return false };
        let is_under_way = matches!(entry.phase, Phase::Running { .. }) && up.now > entry.since + CROSSED;
        let ours = self.left(job);
        entry.home.as_ref().is_some_and(|home| home.claimed.is_some())
            && match ours.abs_diff(theirs) > CLEAR_LEAD {
                true => ours < theirs,
                false => is_under_way || up.me < Some(rival),
            }
    }

    /// Tells the other holders of the tasks that are ours but cannot start now.
    pub fn offer(&mut self, up: &mut Uplink) {
        if !up.outlook.run.as_ref().is_some_and(|run| run.hedging) {
            return;
        }
        for &job in &self.watched {
            let entry = self.entries.get_mut(&job).expect("watched tasks exist");
            let Some(home) = entry.home.as_mut().filter(|home| !home.is_offered && home.claimed.is_none())
            else {
                continue;
            };
            // Nobody could run a task that waits for a late source, and its taker would fetch the rest in vain.
            let has_input = home.is_whole || !up.is_arriving(home.frame);
            if entry.phase == Phase::Ready || (entry.phase == Phase::Waiting && has_input) {
                home.is_offered = true;
                tell_others(up, home.frame, job, self.pace.ours(entry.kind), Stand::Spare);
            }
        }
    }

    pub(super) fn claim(&mut self, up: &mut Uplink, job: Job) {
        let left_ms = milliseconds(self.left(job));
        if let Some(Entry { home: Some(home), kind, .. }) = self.entries.get_mut(&job) {
            home.claimed = Some(up.now);
            tell_others(up, home.frame, job, self.pace.ours(*kind), Stand::Claimed { left_ms });
        }
    }

    /// It goes on gathering, but the others may have it if they can start first.
    pub(super) fn give_back(&mut self, up: &mut Uplink, job: Job) {
        let entry = self.entries.get_mut(&job).expect("taken tasks exist");
        let home = entry.home.as_mut().expect("only holders take");
        (home.taken, home.claimed) = (None, None);
        tell_others(up, home.frame, job, self.pace.ours(entry.kind), Stand::Spare);
    }

    /// We have the result, and are about to answer whoever asks.
    pub fn hold_off_others(&mut self, up: &mut Uplink, job: Job) {
        let plan = up.outlook.run.as_ref().and_then(|run| run.plans.get(&job.epoch));
        if let Some(plan) = plan.filter(|plan| plan.nodes(job.task).is_none()) {
            let (frame, kind) = (plan.home_frame(job.task), Kind::of(&plan.plan.pieces[job.task.piece]));
            tell_others(up, frame, job, self.pace.ours(kind), Stand::Done);
            // They now wait for us, so should the result be evicted we must not wait for them.
            self.hints.insert(job, Hint::open(up.now));
        }
    }
}

fn milliseconds(time: Duration) -> u32 {
    time.as_millis().try_into().unwrap_or(u32::MAX)
}

fn tell_others(up: &mut Uplink, frame: u64, job: Job, pace: Duration, stand: Stand) {
    let Some((run, by)) = up.view().run_id().zip(up.me) else { return };
    for node in up.outlook.candidates(frame).into_iter().filter(|&node| node != by) {
        up.send(Link::Node(node), Message::Word(Word { run, job, by, pace_ms: milliseconds(pace), stand }));
    }
}

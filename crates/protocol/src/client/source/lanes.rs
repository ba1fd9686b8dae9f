//! What a source has outstanding at each node. That decides whether a block goes unasked, and whether it is late.
//!
//! All sources send a frame to its worker at the same moment. So each may have only a few frames unanswered there.
//! Further blocks are offered, and wait at their source until the node grants them. That takes another trip through
//! every queue on the way, so it must not begin while the node can still catch up.
//!
//! A block is late only against later ones that have had their receipts, as in TCP's RACK. So neither the source's own
//! full link nor an overload of all nodes makes any block late.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_buffer::PAGE;
use retune_compiler::NodeId;

use super::choice::STUCK_TIMEOUT;
use crate::Time;
use crate::agent::Agent;
use crate::estimate::{Average, Lateness};
use crate::machine::ms;
use crate::model::frames::position_bytes;

/// What all sources together may have unanswered at a node: so many frames, or so many bytes if that is more.
const FRAMES: f64 = 4.0;
const REMOTE_BYTES: f64 = (16 << 20) as f64;
/// The same for the sources beside it, which use no link.
const LOCAL_BYTES: f64 = (64 << 20) as f64;
/// Either is at most one of so many parts of its memory. If a frame is larger than that, all blocks are offered.
const MEMORY_PARTS: f64 = 8.0;
/// A node that has left a block unanswered for this long is behind.
const BEHIND: Duration = ms(300);
/// A node beside the source is late with a block after this long, and twice the usual time.
const LOCAL_SLACK: Duration = ms(100);
/// Tiny blocks gain little from going unasked.
const MAX_UNASKED: usize = 128;

/// A node that is only slow is relieved of one block in so many, and of so many at once. A block on a spare crosses
/// the network up to twice more: to its worker, and in repair.
const BLOCKS_PER_HEDGE: u32 = 32;
const HEDGE_BURST: u32 = 8;
/// In answers.
const MEMORY: f64 = 64.0;

#[derive(Default)]
pub(super) struct Lanes {
    lanes: BTreeMap<NodeId, Lane>,
    /// Of the blocks that other machines have stored: when the newest was asked for, and how long that took.
    passed: Time,
    passed_after: Duration,
    /// When the last of them was stored, how many seconds they usually take, and by how much they trail later ones.
    answered: Option<Time>,
    answer_time: Average,
    lateness: Lateness,
    /// How many seconds the nodes beside the source usually take.
    local_time: Average,
    /// The blocks that must be stored before the whole burst of hedges is there again.
    debt: u32,
}

#[derive(Default)]
struct Lane {
    /// By frame and length, each with when it was asked for. One that has been sent counts even if a spare has made it
    /// needless, or a slow node would be sent block after block.
    unanswered: BTreeMap<(u64, usize), Time>,
    /// When it last stored a block, unless it has refused one since.
    stored: Option<Time>,
    has_refused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    /// Nothing later has got through yet, but the link moves.
    Queued,
    OnTime,
    /// Later blocks have been stored well before it.
    Overdue,
    /// Its node has long stored nothing at all.
    Stalled,
}

/// How many blocks each source may have unanswered at a node. `is_local` says whether this one runs beside it.
pub(super) fn window(agent: &Agent, frame: u64, node: NodeId, is_local: bool) -> usize {
    let (view, Some(run)) = (agent.view(), &agent.resolved.run) else { return 0 };
    let frame_bytes =
        (position_bytes(&run.graph) * run.graph.frame as f64).max((view.sources.len() * PAGE) as f64);
    let part =
        agent.resolved.homes.quota(view, frame, node).filter(|_| is_local).map_or(1.0, |it| it.offered);
    let bytes = if is_local { LOCAL_BYTES } else { REMOTE_BYTES }.max(FRAMES * frame_bytes);
    let bytes = bytes.min(view.roster[node].profile.memory_bytes as f64 / MEMORY_PARTS);
    ((bytes / (part * frame_bytes)) as usize).min(MAX_UNASKED)
}

impl Lanes {
    /// Whether the last thing that a node did with a block was to refuse it.
    pub fn has_refused(&self, node: NodeId) -> bool {
        self.lanes.get(&node).is_some_and(|lane| lane.has_refused)
    }

    /// A node is to store a block. Returns whether that may go unasked, if so many blocks fit its `window`.
    pub fn ask(&mut self, now: Time, node: NodeId, frame: u64, len: usize, window: usize) -> bool {
        let lane = self.lanes.entry(node).or_default();
        lane.unanswered.insert((frame, len), now);
        lane.stored.is_some() && lane.unanswered.len() <= window
    }

    pub fn is_behind(&self, now: Time, node: NodeId) -> bool {
        self.unanswered(node).next().is_some_and(|(_, asked)| now >= asked + BEHIND)
    }

    /// A block that was only offered will not be sent.
    pub fn withdraw(&mut self, node: NodeId, frame: u64, len: usize) {
        self.lanes.entry(node).and_modify(|lane| _ = lane.unanswered.remove(&(frame, len)));
    }

    /// A node has stored or refused a block, which also answers any shorter ones of its frame.
    pub fn answered(&mut self, now: Time, node: NodeId, frame: u64, len: usize, is_stored: bool) {
        let lane = self.lanes.entry(node).or_default();
        lane.unanswered.extract_if((frame, 0)..=(frame, len), |_, _| true).count();
        (lane.stored, lane.has_refused) = (is_stored.then_some(now), !is_stored);
    }

    pub fn lost(&mut self, node: NodeId) {
        self.lanes.remove(&node);
    }

    /// The frames that a node has not answered, each with when it was asked.
    pub fn unanswered(&self, node: NodeId) -> impl Iterator<Item = (u64, Time)> {
        let all = self.lanes.get(&node).into_iter().flat_map(|lane| &lane.unanswered);
        all.map(|(&(frame, _), &asked)| (frame, asked))
    }

    /// Another machine has stored a block that was `asked` for then.
    pub fn note_crossing(&mut self, now: Time, asked: Time) {
        let took = now - asked;
        // One long pause must not teach us to wait longer for the next.
        self.answer_time.record(took.min(2 * self.usual() + STUCK_TIMEOUT).as_secs_f64(), 1.0, MEMORY);
        let is_passed = self.answered.is_some() && self.passed >= asked;
        self.lateness.record(if is_passed { took.saturating_sub(self.passed_after) } else { Duration::ZERO });
        if asked > self.passed {
            (self.passed, self.passed_after) = (asked, took);
        }
        (self.answered, self.debt) = (Some(now), self.debt.saturating_sub(1));
    }

    /// A node beside the source has stored a block that was `asked` for then.
    pub fn note_local(&mut self, now: Time, asked: Time) {
        self.local_time.record((now - asked).min(2 * self.local_timeout()).as_secs_f64(), 1.0, MEMORY);
    }

    /// How long a node beside the source may take. It is late if it has stopped, or is far slower than the others. If all
    /// are behind it is not, since a relay would add to the overload.
    pub fn local_timeout(&self) -> Duration {
        LOCAL_SLACK + 2 * self.usual().min(Duration::from_secs_f64(self.local_time.get().unwrap_or(0.0)))
    }

    /// Whether a node beside the source is late with any block.
    pub fn is_lagging(&self, now: Time, node: NodeId) -> bool {
        self.unanswered(node).next().is_some_and(|(_, asked)| now >= asked + self.local_timeout())
    }

    /// How long another machine usually takes to store a block.
    pub fn usual(&self) -> Duration {
        Duration::from_secs_f64(self.answer_time.get().unwrap_or(0.0))
    }

    /// Judges a copy that `node` was `asked` for then. `None` is for a relay: it waits in a third node's queues, so what
    /// its destination stores meanwhile says nothing of it.
    pub fn judge(&self, agent: &Agent, node: Option<NodeId>, asked: Time) -> Verdict {
        let (now, timeout) = (agent.now, self.lateness.timeout());
        let is_moving = || {
            self.answered.is_some_and(|it| now < it + STUCK_TIMEOUT) || agent.peers.is_any_transferring(now)
        };
        let stored = node.and_then(|node| self.lanes.get(&node)?.stored).unwrap_or_default();
        if self.passed < asked && is_moving() {
            Verdict::Queued
        } else if now >= asked.max(stored) + STUCK_TIMEOUT + timeout.max(2 * self.usual()) {
            Verdict::Stalled
        } else if self.passed >= asked && now >= asked + self.passed_after + timeout.max(self.passed_after) {
            Verdict::Overdue
        } else {
            Verdict::OnTime
        }
    }

    /// Returns whether an overdue block may go to another node too, and if so charges for that.
    pub fn take_hedge(&mut self) -> bool {
        let has_credit = self.debt <= (HEDGE_BURST - 1) * BLOCKS_PER_HEDGE;
        self.debt += if has_credit { BLOCKS_PER_HEDGE } else { 0 };
        has_credit
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::build;

    const NODE: NodeId = NodeId(0);

    #[test]
    fn only_an_answer_makes_room_and_a_refusal_ends_the_trust() {
        let mut lanes = Lanes::default();
        assert!(!lanes.ask(ms(0), NODE, 0, 10, 2), "it has stored nothing yet");
        lanes.answered(ms(0), NODE, 0, 10, true);
        assert_eq!([1, 2, 3].map(|frame| lanes.ask(ms(0), NODE, frame, 10, 2)), [true, true, false]);
        lanes.answered(ms(1), NODE, 1, 10, true);
        lanes.answered(ms(1), NODE, 2, 5, true);
        assert_eq!([4, 5].map(|frame| lanes.ask(ms(2), NODE, frame, 10, 3)), [true, false]);
        assert_eq!([299, 300].map(|now| lanes.is_behind(ms(now), NODE)), [false, true]);
        lanes.answered(ms(3), NODE, 2, 10, false);
        assert!(!lanes.ask(ms(3), NODE, 6, 10, 100));
    }

    /// The verdicts on a block of time 1,000, while others that are sent every 10 ms take `answer` ms.
    fn verdicts(answer: u64, at: [u64; 3]) -> [Verdict; 3] {
        let (mut lanes, mut agent) = (Lanes::default(), Agent::new(build, 0));
        let mut times = (answer..).step_by(10).peekable();
        at.map(|until| {
            while let Some(now) = times.next_if(|&now| now <= until) {
                lanes.note_crossing(ms(now), ms(now - answer));
            }
            agent.now = ms(until);
            lanes.judge(&agent, Some(NODE), ms(1000))
        })
    }

    #[test]
    fn a_block_is_late_only_against_later_ones() {
        use Verdict::*;
        assert_eq!(verdicts(50, [1040, 1190, 1200]), [Queued, OnTime, Overdue]);
        assert_eq!(verdicts(50, [1200, 1840, 1850]), [Overdue, Overdue, Stalled]);
        assert_eq!(verdicts(3000, [3990, 6990, 7000]), [Queued, OnTime, Overdue]);
    }

    #[test]
    fn a_relay_is_given_up_although_its_destination_stores_later_blocks() {
        let (mut lanes, mut agent) = (Lanes::default(), Agent::new(build, 0));
        agent.now = ms(2000);
        lanes.note_crossing(agent.now, ms(1950));
        lanes.answered(agent.now, NODE, 9, 10, true);
        let verdicts = [Some(NODE), None].map(|node| lanes.judge(&agent, node, ms(1000)));
        assert_eq!(verdicts, [Verdict::Overdue, Verdict::Stalled]);
    }

    #[test]
    fn if_every_block_is_overdue_few_go_to_a_spare() {
        let mut lanes = Lanes::default();
        let is_hedged = |&now: &u64| {
            lanes.note_crossing(ms(now), ms(now));
            lanes.take_hedge()
        };
        assert_eq!((0..3200).filter(is_hedged).count(), 107);
    }
}

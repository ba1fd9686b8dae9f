//! Hedged requests for the input of a frame's task, where sources have homes.
//!
//! A task needs a block from every source, so it waits for the worst of hundreds of connections. Two kinds of input are
//! therefore also requested from the block's other holder, once they are late.
//!
//! - **Look-ahead.** The next frame's worker sends all of it over one connection, which gets no more than each of the
//!   dozens that carry input. It cannot be called back, so a hedge sends it twice, and has a budget.
//! - **The last few blocks of the worker's own frame.** The source may have turned to a spare, and its word of that is
//!   held up on the same connection as the block. The home is not asked, since its link may be why the block is late.
//!
//! Both are late only against the blocks that have come, and a source that was late gets more time for its look-ahead.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use super::pending_request::PendingRequest;
use crate::agent::Agent;
use crate::estimate::SLACK;
use crate::machine::ms;
use crate::model::block::{Key, SourceId};
use crate::model::frames::frame_tokens;
use crate::{Time, Urgency, Via};

/// Look-ahead is late so long after its source's block of the frame before, and half of that frame, have come. The first
/// holds while the budget is unspent, and the second when it runs out. So the budget goes to the latest requests.
const LOOK_AHEAD_TIMEOUTS: (Duration, Duration) = (ms(250), ms(750));
/// One of so many requests for look-ahead may be hedged. Under the standard chain that is 2.7% of the input.
const REQUESTS_PER_HEDGE: f64 = 4.0;
/// The hedges that can be saved up, as the look-ahead of so many frames.
const BURST_FRAMES: f64 = 6.0;
/// The last blocks of a frame are no more than one of so many.
const BLOCKS_PER_STRAGGLER: usize = 16;

#[derive(Default)]
pub(super) struct InputHedges {
    /// By the frame of the task.
    frames: BTreeMap<u64, Awaited>,
    /// The part of the budget that is spent.
    spent: f64,
}

/// A source, and the id of a request for its block.
type RequestKey = (SourceId, u64);

fn of_source(source: SourceId) -> RangeInclusive<RequestKey> {
    (source, 0)..=(source, u64::MAX)
}

/// The standing requests for the input of one frame's tasks.
#[derive(Default)]
struct Awaited {
    blocks: BTreeSet<RequestKey>,
    /// Those that have not been hedged, each with when its source's block came.
    look_ahead: BTreeMap<RequestKey, Time>,
    answered_blocks: usize,
    hedged_look_ahead: usize,
    /// Since when half of the blocks have been here, and all but the last few.
    half_since: Option<Time>,
    most_since: Option<Time>,
    has_hedged_blocks: bool,
}

impl Awaited {
    fn has_half(&self) -> bool {
        self.answered_blocks >= self.blocks.len()
    }

    fn has_stragglers(&self) -> bool {
        !self.has_hedged_blocks
            && (1..=self.answered_blocks / BLOCKS_PER_STRAGGLER).contains(&self.blocks.len())
    }

    /// When the timeout begins for the look-ahead of a source whose block `came` then.
    ///
    /// A source that trails has a full link, to which its home must add nothing. So it gets as long again as it has
    /// trailed, unless other sources' look-ahead has shown that the fault is the worker's connection.
    fn look_ahead_due(&self, came: Time, half_since: Time) -> Time {
        let is_connection_slow = self.hedged_look_ahead > self.answered_blocks.div_ceil(BLOCKS_PER_STRAGGLER);
        half_since + came.saturating_sub(half_since) * if is_connection_slow { 1 } else { 2 }
    }

    /// The requests for look-ahead whose timeouts have begun.
    fn due_look_ahead(&self) -> impl Iterator<Item = (RequestKey, Time)> {
        let all = self.look_ahead.iter().take_while(|_| self.has_half()).map(|(&key, &since)| (key, since));
        all.filter(|&((source, _), _)| self.blocks.range(of_source(source)).next().is_none())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Need {
    Block,
    LookAhead,
}

/// A request's part in the input of a frame's task.
#[derive(Clone, Copy)]
pub(super) struct Input {
    frame: u64,
    key: RequestKey,
    need: Need,
}

impl Input {
    /// `None` unless the request is worth hedging.
    pub fn of<T>(agent: &Agent, request: &PendingRequest<T>) -> Option<Input> {
        let Some(Via::Block(Key::Input { frame, source })) = request.route.via else { return None };
        let run = agent.resolved.run.as_ref().filter(|_| agent.resolved.gathers_from_homes())?;
        let tokens = frame_tokens(&run.graph, agent.view().sources[source].input, frame);
        let (frame, need) = match request.route.name.tokens.end < tokens.end {
            true => (frame.checked_sub(1)?, Need::LookAhead),
            false => (frame, Need::Block),
        };
        let is_live = request.urgency(agent) == Some(Urgency::Live);
        (is_live && agent.resolved.runners(frame).contains(&agent.me?)).then_some(Input {
            frame,
            key: (source, request.id),
            need,
        })
    }
}

impl InputHedges {
    pub fn add(&mut self, now: Time, Input { frame, key, need }: Input) {
        let awaited = self.frames.entry(frame).or_default();
        match need {
            Need::Block => _ = awaited.blocks.insert(key),
            Need::LookAhead => _ = awaited.look_ahead.insert(key, now),
        }
    }

    pub fn remove(&mut self, Input { frame, key, .. }: Input) {
        let Some(awaited) = self.frames.get_mut(&frame) else { return };
        awaited.blocks.remove(&key);
        awaited.look_ahead.remove(&key);
        if awaited.blocks.is_empty() && awaited.look_ahead.is_empty() {
            self.frames.remove(&frame);
        }
    }

    pub fn note_answer(&mut self, now: Time, Input { frame, key: (source, _), need }: Input, sources: usize) {
        if need == Need::LookAhead {
            self.spent = (self.spent - cost_of_hedge(sources) / REQUESTS_PER_HEDGE).max(0.0);
        } else if let Some(awaited) = self.frames.get_mut(&frame) {
            awaited.answered_blocks += 1;
            awaited.look_ahead.range_mut(of_source(source)).for_each(|(_, since)| *since = now);
        }
    }

    /// Whether nothing can become late before another answer has come.
    pub fn is_idle(&self) -> bool {
        let has_look_ahead = |it: &Awaited| self.spent < 1.0 && it.due_look_ahead().next().is_some();
        !self.frames.values().any(|awaited| awaited.has_stragglers() || has_look_ahead(awaited))
    }

    /// The requests to hedge now. Call with every tick.
    pub fn take_late(&mut self, now: Time, sources: usize) -> Vec<(u64, Need)> {
        let (mut late, (shortest, longest)) = (Vec::new(), LOOK_AHEAD_TIMEOUTS);
        for awaited in self.frames.values_mut().filter(|it| it.has_half()) {
            if awaited.has_stragglers() && now >= *awaited.most_since.get_or_insert(now) + SLACK {
                awaited.has_hedged_blocks = true;
                late.extend(awaited.blocks.iter().map(|&(_, id)| (id, Need::Block)));
            }
            let half_since = *awaited.half_since.get_or_insert(now);
            if self.spent >= 1.0 {
                continue;
            }
            let timeout = shortest + (longest - shortest).mul_f64(self.spent);
            let overdue = awaited
                .due_look_ahead()
                .filter(|&(_, since)| now >= awaited.look_ahead_due(since, half_since) + timeout);
            for (key @ (_, id), _) in Vec::from_iter(overdue) {
                awaited.look_ahead.remove(&key);
                awaited.hedged_look_ahead += 1;
                self.spent += cost_of_hedge(sources);
                late.push((id, Need::LookAhead));
            }
        }
        late
    }
}

/// As a part of the budget.
fn cost_of_hedge(sources: usize) -> f64 {
    1.0 / (BURST_FRAMES * sources as f64)
}

/// Asks the other holders of a late request's block.
pub(super) fn hedge<T>(agent: &mut Agent, request: &mut PendingRequest<T>, need: Need) {
    let Some(Via::Block(Key::Input { frame, source })) = request.route.via else { return };
    match need {
        Need::Block => request.widen(agent),
        Need::LookAhead => {
            // Without a home, the block is with the spare if its source has found the path to us slow.
            let runners = agent.resolved.runners(frame);
            let holder = agent.resolved.home_among(&runners, frame, source).or(runners.last().copied());
            request.hedge(agent, holder);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const SOURCES: usize = 40;

    /// A request's id is its source, plus a hundred if it is for look-ahead.
    fn input(frame: u64, source: SourceId, need: Need) -> Input {
        Input { frame, key: (source, source as u64 + 100 * u64::from(need == Need::LookAhead)), need }
    }

    fn request(hedges: &mut InputHedges, now: Time, frame: u64) {
        for need in [Need::Block, Need::LookAhead] {
            (0..SOURCES).for_each(|source| hedges.add(now, input(frame, source, need)));
        }
    }

    fn answer(hedges: &mut InputHedges, now: Time, frame: u64, sources: Range<SourceId>, need: Need) {
        for input in sources.map(|source| input(frame, source, need)) {
            hedges.remove(input);
            hedges.note_answer(now, input, SOURCES);
        }
    }

    fn late(hedges: &mut InputHedges, millis: Range<u64>) -> Vec<u64> {
        millis.step_by(10).flat_map(|now| hedges.take_late(ms(now), SOURCES)).map(|(id, _)| id).collect()
    }

    #[test]
    fn look_ahead_is_hedged_once_and_only_well_after_half_of_the_frame_and_its_own_sources_block() {
        let hedges = &mut InputHedges::default();
        request(hedges, ms(0), 7);
        answer(hedges, ms(0), 7, 0..19, Need::Block);
        assert!(late(hedges, 0..5000).is_empty() && hedges.is_idle());

        answer(hedges, ms(5000), 7, 19..20, Need::Block);
        answer(hedges, ms(5000), 7, 0..18, Need::LookAhead);
        assert!(late(hedges, 5000..5250).is_empty() && !hedges.is_idle());
        assert_eq!(late(hedges, 5250..9000), [118, 119]);
        assert!(hedges.is_idle());

        answer(hedges, ms(9000), 7, 20..21, Need::Block);
        assert!(late(hedges, 9000..13_250).is_empty(), "its source has trailed by four seconds");
        assert_eq!(late(hedges, 13_250..13_300), [120]);
    }

    #[test]
    fn only_the_last_few_blocks_of_a_frame_are_hedged() {
        let hedges = &mut InputHedges::default();
        request(hedges, ms(0), 7);
        answer(hedges, ms(0), 7, 0..SOURCES, Need::LookAhead);
        answer(hedges, ms(0), 7, 0..37, Need::Block);
        assert!(late(hedges, 0..5000).is_empty());
        answer(hedges, ms(5000), 7, 37..38, Need::Block);
        assert!(late(hedges, 5000..5150).is_empty());
        assert_eq!(late(hedges, 5150..9000), [38, 39]);
        answer(hedges, ms(9000), 7, 38..40, Need::Block);
        assert!(hedges.frames.is_empty());
    }

    #[test]
    fn if_all_look_ahead_is_late_a_quarter_is_hedged_and_that_is_the_latest() {
        let hedged = |wait: fn(u64) -> u64| {
            let hedges = &mut InputHedges::default();
            Vec::from_iter((0..400).filter(|&frame| {
                let (start, end) = (3000 * frame, 3000 * frame + wait(frame));
                request(hedges, ms(start), frame);
                answer(hedges, ms(start), frame, 0..SOURCES, Need::Block);
                let is_hedged = !late(hedges, start..end).is_empty();
                answer(hedges, ms(end), frame, 0..SOURCES, Need::LookAhead);
                is_hedged
            }))
        };
        assert!((100..=107).contains(&hedged(|_| 2000).len()));
        let mixed = hedged(|frame| if frame % 10 == 0 { 2000 } else { 500 });
        assert!(mixed.len() <= 107 && (0..400).step_by(10).all(|frame| mixed.contains(&frame)));
    }
}

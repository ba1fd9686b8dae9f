//! Overdue packets, which wait a moment to show whether their network was slow or their clock is behind.
//!
//! A network that has held packets up delivers them all, so they run without a gap into packets that are in time.
//! A clock that is behind stays behind, or leaves a gap when it is put right.
//! A clock that is ahead, on a path that was held up, runs on into packets that are too early.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::clock::Verdict;
use crate::early::{EarlyQueue, QueuedPacket, Stamp};
use crate::piece::Span;
use crate::ranges::RangeSet;

/// How long a packet waits for its lane to catch up, and then for it to overshoot. A wrong clock is named that much
/// later.
const MAX_WAIT: Duration = Duration::from_millis(400);
/// How many separate runs of bytes are remembered for a lane, in case reordered packets join them.
const MAX_RUNS: usize = 64;

#[derive(Default)]
pub(crate) struct Backlog {
    lanes: BTreeMap<usize, Lane>,
    sample_bytes: usize,
    memory_bytes: usize,
}

#[derive(Default)]
struct Lane {
    /// The packets that have not led to one in time, in the order of arrival.
    behind: VecDeque<QueuedPacket>,
    /// Those that have. Each counts as having arrived with that one.
    caught_up: VecDeque<QueuedPacket>,
    /// The bytes that have been heard since it fell behind.
    heard: RangeSet,
}

impl Backlog {
    pub fn sample_bytes(&self) -> usize {
        self.sample_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn push(&mut self, stamp: Stamp, span: Span) {
        self.sample_bytes += span.bytes.len();
        self.memory_bytes += EarlyQueue::cost(span);
        let lane = self.lanes.entry(span.lane).or_default();
        lane.behind.push_back(QueuedPacket::new(Verdict::Place, stamp, span));
        lane.heard.insert(span.range());
    }

    /// Notes a packet that is not early. If it is in time, those that lead up to it without a gap no longer count as
    /// behind.
    pub fn hear(&mut self, stamp: Stamp, span: Span) {
        let Some(lane) = self.lanes.get_mut(&span.lane).filter(|it| !it.behind.is_empty()) else { return };
        lane.heard.keep_last(MAX_RUNS);
        lane.heard.insert(span.range());
        let run = lane.heard.ranges().iter().find(|it| it.contains(&span.start));
        let Some(run) = run.filter(|_| !stamp.is_behind).cloned() else { return };
        lane.heard = RangeSet::default();
        for mut packet in lane.behind.drain(..) {
            let is_behind = !run.contains(&packet.span().start);
            packet.stamp = Stamp { is_behind, arrival: stamp.arrival, ..packet.stamp };
            lane.caught_up.push_back(packet);
        }
    }

    pub fn remove_lane(&mut self, lane: usize) -> Vec<QueuedPacket> {
        self.remove_while(|it| it.span().lane == lane)
    }

    pub fn remove_expired(&mut self, now: Duration) -> Vec<QueuedPacket> {
        self.remove_while(|it| it.stamp.arrival + MAX_WAIT <= now)
    }

    fn remove_while(&mut self, should_go: impl Fn(&QueuedPacket) -> bool) -> Vec<QueuedPacket> {
        let mut removed = Vec::new();
        self.lanes.retain(|_, Lane { behind, caught_up, .. }| {
            for packets in [&mut *caught_up, &mut *behind] {
                removed.extend(std::iter::from_fn(|| packets.pop_front_if(|it| should_go(it))));
            }
            !behind.is_empty() || !caught_up.is_empty()
        });
        for span in removed.iter().map(QueuedPacket::span) {
            self.sample_bytes -= span.bytes.len();
            self.memory_bytes -= EarlyQueue::cost(span);
        }
        removed
    }
}

//! Overdue packets, which wait a moment to show whether their network was slow or their clock is wrong.
//!
//! A network that has held packets up delivers each place once, so they run without a gap into packets that came in
//! time. A wrong clock stays behind, or leaves a gap, or stamps a place twice, or runs on into packets that are early.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::time::Duration;

use crc_fast::CrcAlgorithm;

use crate::clock::Verdict;
use crate::early::{EarlyQueue, QueuedPacket, Stamp};
use crate::piece::Span;
use crate::ranges::RangeSet;

/// How long a packet waits for its lane to catch up, and then for a sign of a wrong clock. Such a sign counts for as
/// long afterwards.
const MAX_WAIT: Duration = Duration::from_millis(400);
/// A packet that came among timely ones waits as long as more overdue ones come, but no longer than this.
const MAX_EXTENDED_WAIT: Duration = Duration::from_secs(10);
/// How many separate runs of bytes are remembered for a lane. A packet from before those is doubted.
const MAX_RUNS: usize = 256;
/// How many of a lane's waiting packets are searched for one that the network has repeated.
const MAX_COMPARED: usize = 256;
/// How many fingerprints of packets are kept for that purpose: for all lanes together, and for one.
const MAX_FINGERPRINTS: usize = 1 << 18;
const MAX_LANE_FINGERPRINTS: usize = 4096;

pub(crate) struct Backlog {
    lanes: Vec<Lane>,
    sample_bytes: usize,
    memory_bytes: usize,
}

#[derive(Default)]
struct Lane {
    /// The packets that have not led to one in time, in the order of arrival. Each has the byte at which those in time
    /// ended when it came.
    behind: VecDeque<(u64, QueuedPacket)>,
    /// Those of them that wait for the rest of a long stretch, and when the last overdue packet came.
    extended: VecDeque<QueuedPacket>,
    overdue_at: Duration,
    /// Those that have led to one in time, each with the time at which that was seen.
    caught_up: VecDeque<(Duration, QueuedPacket)>,
    /// The bytes that have been heard and were not early, and those of them that came in time.
    heard: RangeSet,
    in_time: RangeSet,
    /// Where its last heap ends that outlasts the tolerance, and of which a packet came in time.
    timely_heap: Option<u64>,
    /// Those of its latest packets, which outlast the packets' bytes.
    fingerprints: VecDeque<u64>,
    /// From then on, until one comes in time, its packets are overdue even if the other antennas have not passed them.
    lags_from: Option<Duration>,
    /// When the last packet arrived that set `lags_from`, or that the array had passed.
    behind_since: Duration,
    /// Its clock is in doubt until then. The wait begins with the first packet after a sign of a wrong clock, since a
    /// silence clears nobody.
    suspect_until: Duration,
    /// When the last such sign arrived, unless a packet has arrived since.
    sign_at: Option<Duration>,
    /// The furthest byte that it had reached while in doubt. No overdue packet before that is believed.
    suspect_end: u64,
}

impl Lane {
    /// Notes a packet, and whether it is a sign of a wrong clock.
    fn note(&mut self, arrival: Duration, is_sign: bool) {
        self.sign_at = self.sign_at.max(is_sign.then_some(arrival));
        if is_sign || self.sign_at.take_if(|it| *it < arrival).is_some() {
            self.suspect_until = self.suspect_until.max(arrival + MAX_WAIT);
        }
        if arrival < self.suspect_until {
            self.suspect_end = self.heard.ranges().last().map_or(0, |it| it.end);
        }
    }

    fn leads_to_one_in_time(&self, bytes: Range<u64>) -> bool {
        let run = self.heard.within(bytes.start..u64::MAX).next().filter(|it| it.start == bytes.start);
        run.is_some_and(|run| self.in_time.within(bytes.end..run.end).next().is_some())
    }

    fn pop_expired(&mut self, now: Duration) -> Option<QueuedPacket> {
        let has_expired = |since: Duration| since.saturating_add(MAX_WAIT) <= now;
        while self.extended.front().is_some_and(|it| self.leads_to_one_in_time(it.span().range())) {
            self.caught_up.extend(self.extended.pop_front().map(|it| (now, it)));
        }
        while let Some(&(timely_end, ref packet)) = self.behind.front() {
            if self.leads_to_one_in_time(packet.span().range()) {
                self.caught_up.extend(self.behind.pop_front().map(|it| (now, it.1)));
            } else if has_expired(packet.stamp.arrival)
                && timely_end > 0
                && self.in_time.covers(timely_end - 1..timely_end + 1)
            {
                // A clock that had slipped back would have left a gap there. This only postpones the judgement.
                self.extended.extend(self.behind.pop_front().map(|it| it.1));
            } else {
                break;
            }
        }
        let Some((_, mut packet)) = self.caught_up.pop_front_if(|it| has_expired(it.0)) else {
            let has_ended = has_expired(self.overdue_at);
            let extended =
                self.extended.pop_front_if(|it| has_ended || it.stamp.arrival + MAX_EXTENDED_WAIT <= now);
            return extended
                .or_else(|| Some(self.behind.pop_front_if(|it| has_expired(it.1.stamp.arrival))?.1));
        };
        packet.stamp.is_behind = packet.span().start < self.suspect_end;
        Some(packet)
    }
}

/// A digest of a span's place and of all its bytes. Those go through a CRC, which is quicker than the hasher.
fn fingerprint(span: Span) -> u64 {
    let mut hasher = DefaultHasher::new();
    (span.range(), crc_fast::checksum(CrcAlgorithm::Crc64Nvme, span.bytes)).hash(&mut hasher);
    hasher.finish()
}

impl Backlog {
    pub fn new(lanes: usize) -> Backlog {
        Backlog { lanes: (0..lanes).map(|_| Lane::default()).collect(), sample_bytes: 0, memory_bytes: 0 }
    }

    pub fn sample_bytes(&self) -> usize {
        self.sample_bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn push(&mut self, stamp: Stamp, span: Span) {
        self.sample_bytes += span.bytes.len();
        self.memory_bytes += EarlyQueue::cost(span);
        let lane = &mut self.lanes[span.lane];
        let timely_end = lane.in_time.ranges().last().map_or(0, |it| it.end);
        lane.behind.push_back((timely_end, QueuedPacket::new(Verdict::Place, stamp, span)));
        lane.overdue_at = stamp.arrival;
    }

    /// Says whether a packet is overdue, before it is heard. The array `has_passed` it, or it `leaps` far beyond the array.
    pub fn judge(&mut self, stamp: Stamp, lane: usize, has_passed: bool, leaps: bool) -> bool {
        let lane = &mut self.lanes[lane];
        if !stamp.is_behind {
            // One that has waited in another queue says nothing of the clock since it came.
            lane.lags_from.take_if(|_| stamp.arrival >= lane.behind_since);
            return false;
        }
        if lane.lags_from.is_none() || has_passed {
            lane.behind_since = stamp.arrival;
        }
        if leaps && lane.heard.ranges().is_empty() {
            // An array that has stalled would go on where it stopped.
            lane.lags_from = Some(stamp.arrival);
        } else if has_passed {
            lane.lags_from.get_or_insert(stamp.arrival + MAX_WAIT);
        }
        has_passed || lane.lags_from.is_some_and(|it| it <= stamp.arrival)
    }

    /// Whether a packet that arrived before `time` still waits.
    pub fn has_older_than(&self, time: Duration) -> bool {
        let oldest = |lane: &Lane| {
            Some(
                lane.caught_up.front().map(|it| &it.1).or(lane.behind.front().map(|it| &it.1))?.stamp.arrival,
            )
        };
        self.memory_bytes > 0 && self.lanes.iter().filter_map(oldest).any(|it| it < time)
    }

    pub fn hear_early(&mut self, stamp: Stamp, lane: usize) {
        self.lanes[lane].note(stamp.arrival, true);
    }

    /// Notes a packet that is not early. `is_held` says whether an earlier one left the same bytes in the frames.
    /// Returns whether other bytes have been heard for that place.
    pub fn hear(&mut self, stamp: Stamp, span: Span, is_held: impl FnOnce() -> bool) -> bool {
        let kept = MAX_FINGERPRINTS.div_ceil(self.lanes.len()).min(MAX_LANE_FINGERPRINTS);
        let (lane, fingerprint) = (&mut self.lanes[span.lane], fingerprint(span));
        let waiting = lane
            .caught_up
            .iter()
            .map(|it| &it.1)
            .chain(&lane.extended)
            .chain(lane.behind.iter().map(|it| &it.1));
        let is_copy = || is_held() || waiting.rev().take(MAX_COMPARED).any(|it| it.span() == span);
        let is_new = lane.heard.within(span.range()).next().is_none();
        let is_second = !is_new && !is_copy() && !lane.fingerprints.contains(&fingerprint);
        if is_new {
            if lane.fingerprints.len() == kept {
                lane.fingerprints.pop_front();
            }
            lane.fingerprints.push_back(fingerprint);
        }
        for runs in [&mut lane.heard].into_iter().chain((!stamp.is_behind).then_some(&mut lane.in_time)) {
            runs.insert(span.range());
            runs.keep_last(MAX_RUNS);
        }
        if is_second && stamp.is_behind {
            lane.lags_from = Some(stamp.arrival);
        }
        // The network's copy of a sign is not the packet after that sign.
        if is_new || is_second {
            lane.note(stamp.arrival, is_second);
        }
        is_second
    }

    /// Notes that a packet of a long heap came in time. Returns the waiting packets of that heap that end in `ends`.
    pub fn vouch_for_heap(&mut self, stamp: Stamp, lane: usize, ends: Range<u64>) -> Vec<QueuedPacket> {
        let lane = &mut self.lanes[lane];
        lane.timely_heap = Some(stamp.heap_end);
        let is_freed = |it: Stamp| it.heap_end == stamp.heap_end && ends.contains(&it.end);
        let freed = std::iter::from_fn(|| lane.behind.pop_back_if(|it| is_freed(it.1.stamp)));
        let freed = freed.map(|it| it.1).collect();
        self.forget(freed)
    }

    pub fn is_vouched_for(&self, stamp: Stamp, lane: usize) -> bool {
        self.lanes[lane].timely_heap == Some(stamp.heap_end)
    }

    pub fn remove_lane(&mut self, lane: usize) -> Vec<QueuedPacket> {
        self.remove(lane..lane + 1, Duration::MAX)
    }

    /// Returns the packets that have waited long enough. Those that are believed no longer count as behind.
    pub fn remove_expired(&mut self, now: Duration) -> Vec<QueuedPacket> {
        self.remove(0..if self.memory_bytes > 0 { self.lanes.len() } else { 0 }, now)
    }

    fn remove(&mut self, lanes: Range<usize>, now: Duration) -> Vec<QueuedPacket> {
        let lanes = self.lanes[lanes].iter_mut();
        let removed = Vec::from_iter(lanes.flat_map(|it| std::iter::from_fn(|| it.pop_expired(now))));
        self.forget(removed)
    }

    fn forget(&mut self, removed: Vec<QueuedPacket>) -> Vec<QueuedPacket> {
        for span in removed.iter().map(QueuedPacket::span) {
            self.sample_bytes -= span.bytes.len();
            self.memory_bytes -= EarlyQueue::cost(span);
        }
        removed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_packet_that_arrives_afterwards_ends_the_doubt_of_a_clock_that_lags() {
        let is_overdue = |last_passed_at, timely_at| {
            let mut backlog = Backlog::new(1);
            let mut judge = |milliseconds, is_behind, has_passed| {
                let arrival = Duration::from_millis(milliseconds);
                backlog.judge(
                    Stamp {
                        arrival,
                        end: 1,
                        heap_start: 0,
                        heap_end: 1,
                        is_last_of_heap: true,
                        is_behind,
                        was_early: false,
                    },
                    0,
                    has_passed,
                    false,
                )
            };
            judge(100, true, true);
            judge(last_passed_at, true, true);
            judge(timely_at, false, false);
            judge(1000, true, false)
        };
        assert_eq!([50, 150].map(|it| is_overdue(100, it)), [true, false]);
        assert_eq!([150, 250].map(|it| is_overdue(200, it)), [true, false]);
    }

    #[test]
    fn a_sign_of_a_wrong_clock_outlasts_a_silence_although_the_network_repeats_it() {
        let is_doubted = |signs: u64| {
            let mut backlog = Backlog::new(1);
            let mut hear = |milliseconds, start, is_behind| {
                let arrival = Duration::from_millis(milliseconds);
                let stamp = Stamp {
                    arrival,
                    end: start + 1,
                    heap_start: start,
                    heap_end: start + 1,
                    is_last_of_heap: true,
                    is_behind,
                    was_early: false,
                };
                let span = Span { lane: 0, start, bytes: &[u8::from(is_behind)] };
                backlog.hear(stamp, span, || false);
                if is_behind {
                    backlog.push(stamp, span);
                }
            };
            hear(0, 0, false);
            (0..signs).for_each(|copy| hear(300 + copy, 0, true));
            hear(2000, 10, true);
            hear(2001, 11, false);
            let judged = backlog.remove_expired(Duration::MAX);
            judged.iter().find(|it| it.span().start == 10).unwrap().stamp.is_behind
        };
        assert_eq!([0, 1, 2].map(is_doubted), [false, true, true]);
    }
}

//! Measures a node's link by filling it for a moment, as BBR probes for bandwidth.
//!
//! A link is otherwise timed only by the input that it carries. But one that has slowed under a shard is full of answers,
//! and sources turn away from it before any block has got through. So the controller has such a node send padding to a few
//! neighbours, which send it back. If even the first echo is late, the link was full meanwhile, and all the bytes that it
//! moved in that time give its rate. A slow neighbour cannot cause that, and nor can a slow source.

use std::time::Duration;

use bytes::Bytes;
use retune_compiler::NodeId;

use super::Context;
use crate::agent::keep_alive::neighbours;
use crate::machine::ms;
use crate::wire::report::Meters;
use crate::{Link, Message, Time};

const PEERS: usize = 3;
/// Each is sent what the link lately moved in this long. An echo is then late unless the link can carry several times that.
const PADDING_TIME: Duration = ms(80);
pub(super) const MIN_PADDING_BYTES: usize = 8 << 10;
const MAX_PADDING_BYTES: usize = 4 << 20;
/// Nor is it more than one of so many parts of the smallest node's memory.
const MEMORY_PARTS: u64 = 128;
/// No scheduler or network makes every echo this late. A process that stands still for half as long spoils the test.
pub(super) const LATE: Duration = ms(200);
/// The rate is taken after this long, even if no echo has come.
const MAX_LENGTH: Duration = ms(400);
/// A link that was found full is tested again, or nothing would show that it has recovered. The wait is as long as it
/// has been so, within these bounds.
const MIN_RETEST_INTERVAL: Duration = ms(2000);
const MAX_RETEST_INTERVAL: Duration = ms(16_000);

/// A time, and the bytes that the node had sent and received by then.
type Reading = (Time, [u64; 2]);

#[derive(Default)]
pub(super) struct LinkTest {
    /// Two readings, of which the first is at least [`LATE`] old.
    readings: [Reading; 2],
    /// The start of the test that is under way, and the length of its padding.
    running: Option<(Reading, usize)>,
    full: Option<Full>,
}

/// The last test found the link full, as did all tests `since` then.
#[derive(Clone, Copy)]
struct Full {
    rate: f64,
    since: Time,
    retest: Time,
}

/// In bytes a second.
#[derive(Debug, PartialEq)]
pub(super) enum LinkRate {
    About(f64),
    AtLeast(f64),
}

fn read(cx: &Context, meters: &Meters) -> Reading {
    (cx.agent.now, [meters.sent_bytes, meters.received_bytes])
}

/// Of the busier direction.
fn rate((then, before): Reading, (now, bytes): Reading) -> f64 {
    let [sent, received] = [0, 1].map(|way| bytes[way].saturating_sub(before[way]));
    sent.max(received) as f64 / (now - then).max(ms(1)).as_secs_f64()
}

/// A few neighbours from the one of this `turn` on, with other hosts first, and the longest padding that they may be sent.
pub(super) fn echoing_peers(cx: &Context, turn: usize) -> (Vec<NodeId>, usize) {
    let mut peers = neighbours(&cx.agent);
    let (roster, count) = (&cx.agent.view().roster, peers.len());
    peers.rotate_left(turn % count.max(1));
    peers.retain(|&node| !cx.agent.peers.is_lost(node));
    peers.sort_by_key(|&node| roster[node].profile.host == cx.profile.host);
    peers.truncate(PEERS);
    let memories = peers.iter().map(|&node| roster[node].profile.memory_bytes);
    let memory = memories.fold(cx.profile.memory_bytes, u64::min);
    (peers, MAX_PADDING_BYTES.min((memory / MEMORY_PARTS) as usize))
}

impl LinkTest {
    /// Returns the length of the padding to send.
    fn start(&mut self, reading: Reading, most_bytes: usize) -> usize {
        let known = rate(self.readings[0], reading).max(self.full_rate().unwrap_or(0.0));
        let bytes = ((known * PADDING_TIME.as_secs_f64()) as usize).max(MIN_PADDING_BYTES).min(most_bytes);
        self.full.iter_mut().for_each(|full| full.retest = reading.0 + MIN_RETEST_INTERVAL);
        self.running.insert((reading, bytes)).1
    }

    /// `due` is when the node should have had its next tick. `echo` is the time that an echo bears, if one has come.
    fn advance(&mut self, reading @ (now, _): Reading, due: Time, echo: Option<Time>) -> Option<LinkRate> {
        if now >= self.readings[1].0 + LATE {
            self.readings = [self.readings[1], reading];
        }
        self.running.take_if(|_| now > due + LATE / 2);
        let (start, bytes) =
            self.running.take_if(|((sent, _), _)| echo == Some(*sent) || now >= *sent + MAX_LENGTH)?;
        // The shell's counters may be a moment old.
        let echoed = echo.filter(|&sent| sent == start.0).map_or(0, |_| bytes as u64);
        let rate = rate(start, reading).max(rate(start, (now, start.1.map(|bytes| bytes + echoed))));
        let since = self.full.map_or(now, |full| full.since);
        let retest = now + (now - since).clamp(MIN_RETEST_INTERVAL, MAX_RETEST_INTERVAL);
        self.full = Some(Full { rate, since, retest }).filter(|_| now >= start.0 + LATE && rate > 0.0);
        Some(if self.full.is_some() { LinkRate::About(rate) } else { LinkRate::AtLeast(rate) })
    }

    /// The link's rate, if the last test found it full.
    pub fn full_rate(&self) -> Option<f64> {
        self.full.map(|full| full.rate)
    }

    pub fn is_idle(&self) -> bool {
        self.running.is_none()
    }

    /// Sends the padding, unless a test is under way.
    pub fn send(&mut self, cx: &mut Context, meters: &Meters) {
        // A link that carries most of its timed rate has not slowed, and padding would only hold up its input.
        let traffic = rate(self.readings[0], read(cx, meters));
        if self.full.is_none() && cx.load.link().rate().is_some_and(|timed| 2.0 * traffic > timed) {
            return;
        }
        let (reading, turn) = (read(cx, meters), cx.agent.rng.roll() as usize);
        let ((peers, most_bytes), agent) = (echoing_peers(cx, turn), &mut cx.agent);
        if peers.is_empty() || !self.is_idle() {
            return;
        }
        let padding = Bytes::from(vec![0; self.start(reading, most_bytes)]);
        for node in peers {
            agent.send_with(Link::Node(node), Message::Echo { sent: reading.0 }, padding.clone());
        }
    }

    /// Call with each tick, before the agent's, and with the time that each echo bears.
    pub fn follow(&mut self, cx: &mut Context, meters: &Meters, echo: Option<Time>) {
        let reading = read(cx, meters);
        if let Some(rate) = self.advance(reading, cx.agent.next_tick(), echo) {
            cx.load.correct_link(rate, cx.frame_bytes());
            cx.agent.hurry();
        }
        if self.full.is_some_and(|full| reading.0 >= full.retest) {
            self.send(cx, meters);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The node receives a megabyte a second, and starts a test at 1,000 ms. It next runs at each of `turns`.
    fn outcome(turns: impl Iterator<Item = u64>, echo_at: u64) -> Option<LinkRate> {
        let (mut test, reading) = (LinkTest::default(), |now| (ms(now), [0, 1000 * now]));
        (0..1000).step_by(20).for_each(|now| assert_eq!(test.advance(reading(now), ms(now), None), None));
        assert_eq!(test.start(reading(1000), MAX_PADDING_BYTES), 80_000);
        let mut due = ms(1020);
        { turns }.find_map(|now| {
            let due = std::mem::replace(&mut due, ms(now + 20));
            test.advance(reading(now), due, (now == echo_at).then_some(ms(1000)))
        })
    }

    #[test]
    fn a_link_is_full_only_if_the_echo_is_late_while_the_node_runs() {
        let steadily = || (1020..3000).step_by(20);
        assert_eq!(outcome(steadily(), 1020), Some(LinkRate::AtLeast(4e6)));
        assert_eq!(outcome(steadily(), 1300), Some(LinkRate::About(1e6)));
        assert_eq!(outcome(steadily(), 0), Some(LinkRate::About(1e6)));
        assert_eq!(outcome((1300..3000).step_by(20), 1300), None);
    }
}

//! Finds out whether a node's link to other nodes has the rate that a proposed plan needs.
//!
//! The present plan may not use that path at all, and a shadow on busy cores hardly does. So the node has neighbours
//! echo longer and longer padding, as in TCP's slow start, until it has seen that rate or the echoes are late.

use std::time::Duration;

use bytes::Bytes;

use super::Context;
use super::link_test::{LATE, MIN_PADDING_BYTES, echoing_peers};
use crate::machine::ms;
use crate::wire::report::ProbedRate;
use crate::{Epoch, Link, Message, Time};

/// An echo that takes this long counts as late, and is no longer awaited.
const ECHO_TIMEOUT: Duration = ms(800);
/// Padding holds up other messages, so it grows only until its echo is just late, and by no more than this factor.
const LONGEST_TRIP: Duration = ms(220);
const MAX_GROWTH: f64 = 4.0;
/// A frame is held up by all the padding that shares the link with it. So after a late echo the next padding waits for
/// as long as a frame takes to arrive, but no longer than this.
const MAX_SPACING: Duration = ms(1000);
/// The rate that is wanted must be seen with as many bytes as it moves in this long.
const MIN_BURST: Duration = ms(50);
/// The link is full once so many echoes were late. Each is from the next neighbour, so a slow one cannot cause that.
const LATE_ECHOES: usize = 3;
/// The longest padding is sent this often, since chance only ever makes an echo later.
const LONGEST_ECHOES: usize = 3;

/// A probe for the plan of one epoch.
#[derive(Default)]
pub(super) struct LinkProbe {
    epoch: Epoch,
    /// In bytes a second.
    wanted: u64,
    best: u64,
    /// The length of the padding that showed that rate, and of the next.
    best_bytes: usize,
    padding_bytes: usize,
    /// When the padding was sent whose echo is awaited.
    sent: Option<Time>,
    /// No padding is sent before this. The controller's next request then resumes the probe.
    next_send: Time,
    /// Which of the neighbours is asked.
    turn: usize,
    late_echoes: usize,
    longest_echoes: usize,
}

impl LinkProbe {
    fn new(epoch: Epoch, wanted: u64) -> LinkProbe {
        LinkProbe { epoch, wanted, padding_bytes: MIN_PADDING_BYTES, ..LinkProbe::default() }
    }

    /// Takes the controller's request, which it repeats until it has the result.
    pub fn ask(probe: &mut Option<LinkProbe>, cx: &mut Context, epoch: Epoch, wanted: u64) {
        probe.take_if(|it| it.epoch != epoch);
        let probe = probe.get_or_insert(LinkProbe::new(epoch, wanted));
        probe.wanted = wanted;
        probe.proceed(cx);
    }

    pub fn is_idle(&self) -> bool {
        self.sent.is_none()
    }

    /// Call with each tick, and with the time that each echo bears.
    pub fn follow(&mut self, cx: &mut Context, echo: Option<Time>) {
        let now = cx.agent.now;
        if let Some(sent) = self.sent.take_if(|sent| echo == Some(*sent) || now >= *sent + ECHO_TIMEOUT) {
            self.record(now - sent, echoing_peers(cx, 0).1);
            self.next_send = sent + self.spacing(cx.frame_bytes(), cx.load.link().rate());
            self.proceed(cx);
        }
    }

    /// The least time from the last padding to the next. `input_rate` is that at which frames have crossed the link.
    fn spacing(&self, frame_bytes: usize, input_rate: Option<f64>) -> Duration {
        if self.late_echoes == 0 {
            return Duration::ZERO;
        }
        let rate = input_rate.unwrap_or(0.0).max(self.best as f64);
        Duration::from_secs_f64((frame_bytes as f64 / rate).min(MAX_SPACING.as_secs_f64()))
    }

    fn record(&mut self, round_trip: Duration, most_bytes: usize) {
        // The padding crosses the link twice, and comes back only once all of it has arrived.
        let rate = (2.0 * self.padding_bytes as f64 / round_trip.as_secs_f64()) as u64;
        // A shaped link lets a short burst through at once, so only the longest padding counts.
        self.best = if self.padding_bytes > self.best_bytes { rate } else { self.best.max(rate) };
        self.best_bytes = self.padding_bytes;
        if round_trip >= LATE {
            (self.late_echoes, self.turn) = (self.late_echoes + 1, self.turn + 1);
        } else {
            self.longest_echoes += usize::from(self.padding_bytes >= most_bytes);
            self.padding_bytes = (self.padding_bytes as f64
                * LONGEST_TRIP.div_duration_f64(round_trip).min(MAX_GROWTH))
                as usize;
            self.late_echoes = 0;
        }
        self.padding_bytes = self.padding_bytes.min(most_bytes);
    }

    fn result(&self) -> Option<ProbedRate> {
        let is_full = self.late_echoes >= LATE_ECHOES;
        let is_shown = self.best >= self.wanted
            && self.best_bytes as f64 >= self.wanted as f64 * MIN_BURST.as_secs_f64();
        (is_full || is_shown || self.longest_echoes >= LONGEST_ECHOES)
            .then_some(ProbedRate { bytes_per_second: self.best, is_full })
    }

    /// Sends the next padding, or else the result.
    fn proceed(&mut self, cx: &mut Context) {
        let (peers, _) = echoing_peers(cx, 0);
        if let Some(rate) = self.result().or(peers.is_empty().then(ProbedRate::default)) {
            cx.agent.send(Link::Controller, Message::LinkProbed { epoch: self.epoch, rate });
            // That may have been a hiccup, so a further request begins afresh.
            if rate.is_full {
                let LinkProbe { turn, next_send, .. } = *self;
                *self = LinkProbe { turn, next_send, ..LinkProbe::new(self.epoch, self.wanted) };
            }
        } else if self.is_idle() && cx.agent.now >= self.next_send {
            let (sent, peer) = (*self.sent.insert(cx.agent.now), peers[self.turn % peers.len()]);
            let padding = Bytes::from(vec![0; self.padding_bytes]);
            cx.agent.send_with(Link::Node(peer), Message::Echo { sent }, padding);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The result in MB/s, and the longest round trip, on a link of this rate whose first echoes are held up.
    fn probe(link: f64, wanted: u64, mut held_up: usize) -> (f64, bool, Duration) {
        let (mut probe, mut longest) = (LinkProbe::new(Epoch(2), wanted), Duration::ZERO);
        while probe.result().is_none() {
            let wait = ms(if held_up > 0 { 500 } else { 1 });
            let round_trip = wait + Duration::from_secs_f64(2.0 * probe.padding_bytes as f64 / link);
            (held_up, longest) = (held_up.saturating_sub(1), longest.max(round_trip));
            probe.record(round_trip, 4 << 20);
        }
        let ProbedRate { bytes_per_second, is_full } = probe.result().unwrap();
        ((bytes_per_second as f64 / 1e5).round() / 10.0, is_full, longest)
    }

    #[test]
    fn a_slow_link_is_measured_without_being_held_for_long() {
        for link in [0.3, 1.0, 20.0] {
            let (rate, is_full, longest) = probe(link * 1e6, u64::MAX, 0);
            assert!(
                is_full && (rate / link - 1.0).abs() < 0.01 && longest <= LONGEST_TRIP,
                "{rate} {longest:?}"
            );
        }
    }

    #[test]
    fn late_echoes_are_spaced_by_the_time_that_a_frame_takes_to_arrive() {
        let mut probe = LinkProbe { padding_bytes: 50_000, ..LinkProbe::new(Epoch(2), u64::MAX) };
        probe.record(ms(100), 125_000);
        assert_eq!(probe.spacing(500_000, None), Duration::ZERO);
        probe.padding_bytes = 125_000;
        probe.record(ms(250), 125_000);
        assert_eq!([500_000, 5_000_000].map(|bytes| probe.spacing(bytes, None)), [ms(500), MAX_SPACING]);
        assert_eq!(probe.spacing(500_000, Some(4e6)), ms(125));
    }

    #[test]
    fn the_burst_that_a_shaped_link_allows_is_not_its_rate() {
        let mut probe = LinkProbe::new(Epoch(2), 4_000_000);
        while probe.result().is_none() {
            probe.record(ms(1 + probe.padding_bytes.saturating_sub(64_000) as u64 / 500), 4 << 20);
        }
        assert!(matches!(probe.result(), Some(ProbedRate { bytes_per_second: ..1_700_000, is_full: true })));
    }

    #[test]
    fn a_quick_link_is_not_found_full_for_two_slow_neighbours_or_for_want_of_padding() {
        assert!(matches!(probe(1e9, 50_000_000, 2), (50.0.., false, _)));
        assert!(matches!(probe(1e9, u64::MAX, 0), (800.0.., false, _)));
    }
}

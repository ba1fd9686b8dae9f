//! How a gateway stops listening, on a signal or at the end of the stream.
//!
//! A stop decides nothing. The gateway notes its furthest sample as the *cut*, and listens for twice the wait. A
//! placed sample is at most one wait ahead of the array, so by then all before the cut has had its time to arrive.

use std::net::SocketAddr;
use std::time::Duration;

use crate::Settings;
use crate::stops::Stops;

pub(crate) struct Ending {
    wait: Duration,
    /// The senders' stop heaps, if they are obeyed.
    stops: Option<Stops>,
    heard_at: Duration,
    signalled_at: Option<Duration>,
    /// The cut, and when listening ends.
    cut: Option<(u64, Duration)>,
    is_listening: bool,
}

impl Ending {
    pub fn new(settings: &Settings) -> Ending {
        let (wait, stops) = (settings.tolerance(), settings.close.then(|| Stops::new(settings.wait)));
        Ending { wait, stops, heard_at: Duration::ZERO, signalled_at: None, cut: None, is_listening: true }
    }

    pub fn is_listening(&self) -> bool {
        self.is_listening
    }

    pub fn signalled_at(&self) -> Option<Duration> {
        self.signalled_at
    }

    /// Whether the senders have ended the stream, so that the active gateway is to close it.
    pub fn closes_stream(&self) -> bool {
        !self.is_listening && self.signalled_at.is_none()
    }

    pub fn hear_samples(&mut self, arrival: Duration, sender: SocketAddr) {
        if let Some(stops) = &mut self.stops {
            self.heard_at = arrival;
            stops.hear_samples(arrival, sender);
        }
    }

    pub fn hear_stop(&mut self, arrival: Duration, sender: SocketAddr) {
        if let Some(stops) = &mut self.stops {
            stops.hear_stop(arrival, sender);
        }
    }

    pub fn signal(&mut self, now: Duration) {
        if self.signalled_at.is_none() {
            (self.signalled_at, self.cut) = (Some(now), None);
        }
    }

    /// Whether the senders have said that the stream stops, and all have since fallen silent.
    fn have_senders_stopped(&self, now: Duration) -> bool {
        self.stops.as_ref().is_some_and(|it| it.is_end(now)) && now >= self.heard_at + self.wait
    }

    /// Returns the cut if it is time to stop listening. `placed` is the end of the furthest sample.
    pub fn advance(&mut self, now: Duration, placed: u64) -> Option<u64> {
        // An end cannot be taken back, so it is called off if samples come again.
        if !self.signalled_at.map_or_else(|| self.have_senders_stopped(now), |then| now >= then) {
            self.cut = None;
            return None;
        }
        let (cut, deadline) = *self.cut.get_or_insert((placed, now + 2 * self.wait));
        self.is_listening = now < deadline;
        (!self.is_listening).then_some(cut)
    }
}

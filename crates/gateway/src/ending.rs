//! How a gateway stops listening, on a signal or at the end of the stream.
//!
//! A stop decides nothing. The gateway notes its furthest sample as the *cut*, and listens for twice the wait. A
//! placed sample is at most one wait ahead of the array, so by then all before the cut has had its time to arrive.
//!
//! The end of one slice is that of the whole run, and cannot be taken back. So only the active gateway decides it, and
//! only once the controller has shown that no other gateway hears anything either.

use std::net::SocketAddr;
use std::time::Duration;

use crate::stops::{MINORITY_SILENCE, Stops};
use crate::{REPORT_INTERVAL, Settings};

pub(crate) struct Ending {
    wait: Duration,
    /// The senders' stop heaps, if they are obeyed.
    stops: Option<Stops>,
    heard_at: Duration,
    front: Option<Front>,
    /// Whether the input has other slices, and this one has reached the end of none of them.
    has_open_neighbours: bool,
    has_input_ended: bool,
    signalled_at: Option<Duration>,
    /// The cut, and when listening ends.
    cut: Option<(u64, Duration)>,
    is_listening: bool,
}

/// The furthest that the whole array has got, by the controller's replies.
#[derive(Clone, Copy)]
struct Front {
    position: u64,
    told_at: Duration,
    /// For how long replies have shown it to stand still.
    still: Duration,
}

impl Ending {
    pub fn new(settings: &Settings) -> Ending {
        let (wait, stops) = (settings.tolerance(), settings.close.then(|| Stops::new(settings.wait)));
        Ending {
            wait,
            stops,
            heard_at: Duration::ZERO,
            front: None,
            has_open_neighbours: settings.has_neighbours,
            has_input_ended: false,
            signalled_at: None,
            cut: None,
            is_listening: true,
        }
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

    /// Takes the array's front from a reply. `heard` is the furthest position that this gateway knows of by itself.
    pub fn hear_front(&mut self, now: Duration, position: u64, heard: u64, is_active: bool) {
        let fresh = Front { position, told_at: now, still: Duration::ZERO };
        let front = self.front.get_or_insert(fresh);
        if position <= front.position {
            // An outage of the controller says nothing of the digitisers.
            front.still += now.saturating_sub(front.told_at).min(2 * REPORT_INTERVAL);
            front.told_at = now;
            return;
        }
        *front = fresh;
        if let Some(stops) = self.stops.as_mut().filter(|_| position > heard) {
            // The front takes its last step only when the votes have expired.
            stops.outlive(now.saturating_sub(2 * self.wait));
            self.heard_at = self.heard_at.max(now);
            if !self.is_listening && !is_active && !stops.is_end(now) {
                // It was deposed before it could close a stream that has gone on, and can only leave.
                self.signalled_at.get_or_insert(now);
            }
        }
    }

    pub fn hear_input_end(&mut self) {
        (self.has_input_ended, self.has_open_neighbours) = (true, false);
    }

    pub fn signal(&mut self, now: Duration) {
        if self.signalled_at.is_none() {
            (self.signalled_at, self.cut) = (Some(now), None);
        }
    }

    /// Whether the senders have said that the stream stops, and all have since fallen silent.
    fn have_senders_stopped(&self, now: Duration) -> bool {
        // It cannot know whether the senders of other slices have said stop.
        let are_others_silent =
            !self.has_open_neighbours || self.front.is_some_and(|it| it.still >= MINORITY_SILENCE);
        self.stops.as_ref().is_some_and(|it| it.is_end(now) || self.has_input_ended)
            && now >= self.heard_at + self.wait
            && are_others_silent
    }

    /// Whether it would close the stream if it were active.
    pub fn would_close_stream(&self, now: Duration) -> bool {
        self.signalled_at.is_none() && self.cut.is_some_and(|(_, deadline)| now >= deadline)
    }

    /// Returns the cut if it is time to stop listening. `placed` is the end of the furthest sample.
    pub fn advance(&mut self, now: Duration, placed: u64, is_active: bool) -> Option<u64> {
        // An end cannot be taken back, so it is called off if samples come again.
        if !self.signalled_at.map_or_else(|| self.have_senders_stopped(now), |then| now >= then) {
            self.cut = None;
            return None;
        }
        let (cut, deadline) = *self.cut.get_or_insert((placed, now + 2 * self.wait));
        let may_close = is_active && self.front.is_none_or(|it| it.told_at >= deadline);
        self.is_listening = now < deadline || !(may_close || self.signalled_at.is_some());
        (!self.is_listening).then_some(cut)
    }
}

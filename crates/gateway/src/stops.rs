//! Whether the senders have said that the stream stops. An end cannot be taken back, so a doubtful stop is ignored.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use foldhash::fast::RandomState;

/// If most senders have not said stop, a silence may be a break in the network. It must then last this long.
pub(crate) const MINORITY_SILENCE: Duration = Duration::from_secs(5);
const MAX_SENDERS: usize = 1 << 16;

pub(crate) struct Stops {
    wait: Duration,
    /// Those that have sent samples, each with when it said stop. Nobody else has a say.
    senders: HashMap<SocketAddr, Option<Duration>, RandomState>,
    /// How many of them have said stop.
    stopped: usize,
    /// When one last did, unless samples have gone on since.
    stopped_at: Option<Duration>,
}

impl Stops {
    /// Samples may trail a stop by `wait`.
    pub fn new(wait: Duration) -> Stops {
        Stops { wait, senders: HashMap::default(), stopped: 0, stopped_at: None }
    }

    pub fn hear_samples(&mut self, now: Duration, sender: SocketAddr) {
        if self.senders.len() >= MAX_SENDERS {
            *self = Stops::new(self.wait);
        }
        let is_old = |then: &mut Duration| now.saturating_sub(*then) > self.wait;
        self.stopped -= usize::from(self.senders.entry(sender).or_default().take_if(is_old).is_some());
        self.outlive(now);
    }

    /// Notes that samples went on at `time`, whoever heard them.
    pub fn outlive(&mut self, time: Duration) {
        if self.stopped_at.take_if(|then| time.saturating_sub(*then) > self.wait).is_some() {
            // The stream has outlived them. One that was restarted may be back on another port.
            self.senders.retain(|_, stopped_at| stopped_at.is_none());
            self.stopped = 0;
        }
    }

    pub fn hear_stop(&mut self, now: Duration, sender: SocketAddr) {
        if let Some(stopped_at) = self.senders.get_mut(&sender) {
            self.stopped += usize::from(stopped_at.replace(now).is_none());
            self.stopped_at = Some(now);
        }
    }

    /// Whether a silence that goes on now is the end of the stream.
    pub fn is_end(&self, now: Duration) -> bool {
        2 * self.stopped > self.senders.len()
            || self.stopped_at.is_some_and(|then| now.saturating_sub(then) >= MINORITY_SILENCE)
    }
}

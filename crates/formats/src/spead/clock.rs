//! How far the digitisers have got, which is what says when to stop waiting for a heap.
//!
//! It is what most of them agree on, two heaps running. Were it simply the latest timestamp, one stray heap
//! from the future would turn all the samples up to there into zeros.

use std::collections::VecDeque;
use std::time::Duration;

const READ_EVERY: Duration = Duration::from_millis(1);

pub(super) struct Clock {
    wait: Duration,
    senders: Vec<Option<Sender>>,
    /// When it rose, and to where, for as long as `wait`.
    readings: VecDeque<(Duration, u64)>,
    read_at: Option<Duration>,
    pub heard_at: Option<Duration>,
    pub position: u64,
    overdue: u64,
}

#[derive(Clone, Copy)]
struct Sender {
    heard_at: Duration,
    /// Where its last two heaps ended.
    ends: [u64; 2],
}

impl Clock {
    pub fn new(senders: usize, wait: Duration, position: u64) -> Clock {
        let (senders, readings) = (vec![None; senders], VecDeque::new());
        Clock { wait, senders, readings, read_at: None, heard_at: None, position, overdue: position }
    }

    pub fn hear(&mut self, now: Duration, sender: usize, end: u64) {
        let last = self.senders[sender].map_or(0, |sender| sender.ends[1]);
        if end != last {
            self.senders[sender] = Some(Sender { heard_at: now, ends: [last, end] });
            self.heard_at = Some(now);
        }
    }

    /// The position that the senders had passed `wait` ago.
    pub fn overdue(&mut self, now: Duration) -> u64 {
        let is_due = self.read_at.is_none_or(|then| now.saturating_sub(then) >= READ_EVERY);
        if let Some(heard_at) = self.heard_at.filter(|&heard_at| is_due && Some(heard_at) >= self.read_at) {
            self.read_at = Some(now);
            self.read(heard_at);
        }
        while let Some((_, position)) =
            self.readings.pop_front_if(|(then, _)| now.saturating_sub(*then) >= self.wait)
        {
            self.overdue = position;
        }
        self.overdue
    }

    /// How far every sender had got that was live when the last heap came.
    pub fn reached_by_all(&self) -> u64 {
        let live = self.heard_at.into_iter().flat_map(|then| self.live(then));
        live.map(|sender| sender.ends[0].max(sender.ends[1])).min().unwrap_or(0)
    }

    fn live(&self, now: Duration) -> impl Iterator<Item = &Sender> {
        self.senders.iter().flatten().filter(move |sender| now - sender.heard_at <= self.wait)
    }

    fn read(&mut self, now: Duration) {
        let mut ends: Vec<u64> = self.live(now).map(|sender| sender.ends[0].min(sender.ends[1])).collect();
        let middle = (ends.len() - 1) / 2;
        self.raise(now, *ends.select_nth_unstable(middle).1);
    }

    pub fn raise(&mut self, now: Duration, position: u64) {
        if position > self.position {
            self.position = position;
            self.readings.push_back((now, position));
        }
    }
}

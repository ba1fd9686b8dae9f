//! Interrupt moderation for a thread that serves many links.
//!
//! A wake-up costs more than most messages do: an interrupt, two switches, a system call, and caches that other work has
//! emptied. So a thread that many peers keep waking takes a short nap instead, in which nothing wakes it, and then handles
//! all that has come. Its replies to one peer then share a packet too.
//!
//! The nap grows with the number of links that were heard lately. So a few processes that wait for each other's
//! answers never nap. Nor does a thread that is mostly idle, or one that is behind. See journal/event-loop.md.

use std::cell::RefCell;
use std::io;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Runtime};

/// Links are counted over periods of this length.
const PERIOD: Duration = Duration::from_millis(500);
const NAP_PER_LINK: Duration = Duration::from_micros(40);
/// A shorter nap would cost as much as it saves.
const MIN_NAP: Duration = Duration::from_millis(1);
/// A block passes through about five naps on its way to two disks and back.
const MAX_NAP: Duration = Duration::from_millis(4);

thread_local! {
    static PACE: RefCell<Pace> = RefCell::new(Pace::new(Instant::now()));
}

/// A runtime with one thread, which naps while many links keep it busy with little each.
pub fn paced_runtime() -> io::Result<Runtime> {
    let nap = || std::thread::sleep(PACE.with_borrow_mut(|pace| pace.fall_asleep(Instant::now())));
    let wake = || PACE.with_borrow_mut(|pace| pace.wake(Instant::now()));
    Builder::new_current_thread().enable_all().on_thread_park(nap).on_thread_unpark(wake).build()
}

/// Notes a message on a link. `counted_in` is the last period in which that link was counted.
pub fn note_message(counted_in: &mut u64) {
    PACE.with_borrow_mut(|pace| pace.note_message(counted_in));
}

struct Pace {
    /// The number of this period, its start, and the links that were heard in it.
    period: u64,
    began: Instant,
    links: u32,
    /// The longest nap, by the links of the last period.
    interval: Duration,
    woken: Instant,
    /// The end of the last nap, from when on anything would have woken the thread.
    listening_from: Instant,
    /// Whether the last wake-up came within one interval of that. If not, a nap would be one more.
    is_pestered: bool,
}

impl Pace {
    fn new(now: Instant) -> Pace {
        let interval = Duration::ZERO;
        Pace {
            period: 1,
            began: now,
            links: 0,
            interval,
            woken: now,
            listening_from: now,
            is_pestered: false,
        }
    }

    fn note_message(&mut self, counted_in: &mut u64) {
        self.links += u32::from(std::mem::replace(counted_in, self.period) != self.period);
    }

    /// Returns how long to nap. Time at work counts towards the interval, so a thread never idles while it is behind.
    fn fall_asleep(&mut self, now: Instant) -> Duration {
        let rest = self.interval.saturating_sub(now - self.woken);
        let nap = if self.is_pestered && rest >= MIN_NAP { rest } else { Duration::ZERO };
        self.listening_from = now + nap;
        nap
    }

    fn wake(&mut self, now: Instant) {
        if now >= self.began + PERIOD {
            self.interval = (NAP_PER_LINK * std::mem::take(&mut self.links)).min(MAX_NAP);
            (self.period, self.began) = (self.period + 1, now);
        }
        (self.woken, self.is_pestered) = (now, now < self.listening_from + self.interval / 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The thread's naps and wake-ups in the third second, if so many links take turns to send a message each `gap`.
    fn naps_and_wakes(links: usize, gap: Duration, work: Duration) -> (usize, usize) {
        let start = Instant::now();
        let (mut pace, mut counted, mut now) = (Pace::new(start), vec![0; links], start);
        let (mut sent, mut naps, mut wakes) = (0, 0, 0);
        while now < start + Duration::from_secs(3) {
            let nap = pace.fall_asleep(now);
            now = (now + nap).max(start + gap * sent);
            pace.wake(now);
            if (now - start).as_secs() == 2 {
                (naps, wakes) = (naps + usize::from(!nap.is_zero()), wakes + 1);
            }
            while start + gap * sent <= now && now < start + Duration::from_secs(3) {
                pace.note_message(&mut counted[sent as usize % links]);
                (sent, now) = (sent + 1, now + work);
            }
        }
        (naps, wakes)
    }

    #[test]
    fn a_thread_that_many_links_keep_waking_naps() {
        let (naps, wakes) = naps_and_wakes(200, Duration::from_micros(200), Duration::from_micros(20));
        assert!(naps == wakes && (240..=260).contains(&wakes), "{naps} naps, {wakes} wake-ups");
    }

    #[test]
    fn a_thread_with_few_links_or_rare_messages_does_not() {
        let micros = Duration::from_micros;
        assert_eq!(naps_and_wakes(16, micros(200), micros(20)), (0, 5000));
        assert_eq!(naps_and_wakes(200, micros(5000), micros(20)), (0, 200));
    }

    #[test]
    fn a_busy_thread_naps_only_for_the_time_that_it_can_spare() {
        let (naps, _) = naps_and_wakes(200, Duration::from_micros(200), Duration::from_micros(190));
        assert!((1..=14).contains(&naps), "{naps} naps of 3.8 ms in the 50 ms that were left");
    }
}

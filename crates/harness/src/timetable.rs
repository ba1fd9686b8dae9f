//! When each position falls due. Sources send by it and delays are measured from it, so a system that
//! holds a source up cannot hide the wait.

use std::cell::Cell;
use std::time::{Duration, Instant, SystemTime};

use crate::scenario::{Load, Step};

/// Seconds since a start that all processes of a trial share, on however many machines.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    anchor: Instant,
    at_anchor: f64,
}

impl Clock {
    /// The wall clock is read once, so that a later step in it does no harm.
    pub fn starting_at(unix_time: f64) -> Clock {
        Clock { anchor: Instant::now(), at_anchor: unix_now() - unix_time }
    }

    pub fn now(&self) -> f64 {
        self.at_anchor + self.anchor.elapsed().as_secs_f64()
    }

    /// Even the shortest sleep lasts until the timer's next millisecond, and a late source would hardly catch up.
    pub async fn until(&self, time: f64) {
        match time - self.now() {
            ..=0.0 => tokio::task::yield_now().await,
            left => sleep(left).await,
        }
    }
}

/// The clock by which faults begin and end. It stands still while one of them has to wait.
pub struct FaultClock {
    clock: Clock,
    /// Seconds for which it has stood still, apart from the present halt.
    behind: Cell<f64>,
    /// How many faults are waiting, and since when any has.
    halt: Cell<(usize, f64)>,
}

impl FaultClock {
    pub fn new(clock: Clock) -> FaultClock {
        FaultClock { clock, behind: Cell::default(), halt: Cell::default() }
    }

    pub fn now(&self) -> f64 {
        let (waiting, since) = self.halt.get();
        (if waiting > 0 { since } else { self.clock.now() }) - self.behind.get()
    }

    pub async fn until(&self, time: f64) {
        while self.now() < time {
            sleep(time - self.now()).await;
        }
    }

    pub async fn halted_for(&self, wait: impl Future<Output = ()>) {
        let (waiting, since) = self.halt.get();
        self.halt.set((waiting + 1, if waiting > 0 { since } else { self.clock.now() }));
        wait.await;
        let (waiting, since) = self.halt.get();
        self.halt.set((waiting - 1, since));
        if waiting == 1 {
            self.behind.set(self.behind.get() + self.clock.now() - since);
        }
    }
}

pub fn unix_now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0.0, |since| since.as_secs_f64())
}

pub async fn sleep(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds.max(0.0))).await;
}

#[derive(Clone, Debug)]
pub struct Timetable {
    stretches: Vec<Stretch>,
}

/// A time of constant load.
#[derive(Clone, Copy, Debug)]
struct Stretch {
    time: f64,
    position: f64,
    pace: f64,
}

impl Timetable {
    /// `pace` is positions a second.
    pub fn new(load: &Load, pace: f64) -> Timetable {
        let mut timetable = Timetable { stretches: vec![Stretch { time: 0.0, position: 0.0, pace }] };
        for &Step { at, times } in &load.steps {
            timetable.stretches.push(Stretch {
                time: at,
                position: timetable.position(at),
                pace: pace * times,
            });
        }
        timetable
    }

    /// When all before `position` has fallen due.
    pub fn due(&self, position: u64) -> f64 {
        let stretch = self.last(|stretch| stretch.position <= position as f64);
        stretch.time + (position as f64 - stretch.position) / stretch.pace
    }

    /// How far the stream has fallen due at `time`.
    pub fn position(&self, time: f64) -> f64 {
        let stretch = self.last(|stretch| stretch.time <= time);
        (stretch.position + (time - stretch.time) * stretch.pace).max(0.0)
    }

    fn last(&self, begun: impl Fn(&Stretch) -> bool) -> Stretch {
        self.stretches[self.stretches.partition_point(begun).saturating_sub(1)]
    }
}

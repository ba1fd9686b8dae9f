//! How much of a core the workers get while they want one. A task is booked as it goes, since it is on a slow
//! node that it takes longest to end. Its ways to the worker and back count too, since a short task is seldom
//! interrupted, and the system holds the node up between tasks instead.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use retune_protocol::report::WorkerTime;

use crate::meters::{process_time, thread_time};

const BOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Timesheet {
    cores: u32,
    total: Mutex<WorkerTime>,
    /// The ends of the tasks that are on their way back.
    returning: Mutex<VecDeque<Reading>>,
}

#[derive(Clone, Copy)]
pub struct Reading {
    clock: Instant,
    thread: Duration,
    process: Duration,
}

impl Reading {
    pub fn now() -> Reading {
        Reading { clock: Instant::now(), thread: thread_time(), process: process_time() }
    }
}

impl Timesheet {
    pub fn new(cores: usize) -> Timesheet {
        Timesheet { cores: cores as u32, total: Mutex::default(), returning: Mutex::default() }
    }

    /// Returns how long `task` took by the clock, and in this thread's processor time. The task should call
    /// its argument now and then, from this thread.
    pub fn time<T>(
        &self,
        ordered: Reading,
        task: impl FnOnce(&(dyn Fn() + Sync)) -> T,
    ) -> (T, Duration, Duration) {
        let start = Reading::now();
        let booked = Mutex::new(Reading { thread: start.thread, ..ordered });
        let result = task(&|| {
            let mut booked = lock(&booked);
            if booked.clock.elapsed() >= BOOK_EVERY {
                *booked = self.book(*booked);
            }
        });
        let end = self.book(*lock(&booked));
        lock(&self.returning).push_back(end);
        (result, end.clock - start.clock, end.thread - start.thread)
    }

    /// Call once for each task, when its result is taken.
    pub fn returned(&self) {
        let end = lock(&self.returning).pop_front().expect("a result comes from a task");
        self.book(Reading { thread: Duration::MAX, ..end });
    }

    pub fn total(&self) -> WorkerTime {
        *lock(&self.total)
    }

    fn book(&self, from: Reading) -> Reading {
        let to = Reading::now();
        let (processor, elapsed) = (to.thread.saturating_sub(from.thread), to.clock - from.clock);
        let mut total = lock(&self.total);
        total.elapsed += elapsed;
        total.processor += processor;
        total.granted += processor.max(to.process.saturating_sub(from.process) / self.cores).min(elapsed);
        to
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

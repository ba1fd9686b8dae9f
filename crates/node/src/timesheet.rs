//! How much of a core the workers get while they want one. A task is booked as it goes, since it is on a slow
//! node that it takes longest to end. Its ways to the worker and back count too, since a short task is seldom
//! interrupted, and the system holds the node up between tasks instead.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use retune_protocol::report::WorkerTime;

use crate::lock;
use crate::meters::{process_time, thread_time};

const BOOK_EVERY: Duration = Duration::from_millis(10);

pub struct Timesheet {
    cores: u32,
    total: Mutex<WorkerTime>,
    /// The ends of the tasks that are on their way back.
    returning: Mutex<VecDeque<Reading>>,
}

/// The clock, and the processor time of the whole process.
#[derive(Clone, Copy)]
pub struct Reading {
    clock: Instant,
    process: Duration,
}

/// One thread's hold on a core, from where it was last booked.
#[derive(Clone, Copy)]
pub struct Stint {
    booked: Reading,
    thread: Duration,
    purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Task,
    /// It shows how fast the core is, but does not count as work.
    Probe,
}

impl Reading {
    pub fn now() -> Reading {
        Reading { clock: Instant::now(), process: process_time() }
    }
}

impl Stint {
    /// For the calling thread, which has had the right to a core since `granted`.
    pub fn new(granted: Reading, purpose: Purpose) -> Stint {
        Stint { booked: granted, thread: thread_time(), purpose }
    }

    /// After a time without a core.
    pub fn resumed(self, granted: Reading) -> Stint {
        Stint { booked: granted, ..self }
    }

    pub fn is_due(&self) -> bool {
        self.booked.clock.elapsed() >= BOOK_EVERY
    }
}

impl Timesheet {
    pub fn new(cores: usize) -> Timesheet {
        Timesheet { cores: cores as u32, total: Mutex::default(), returning: Mutex::default() }
    }

    /// Books the calling thread's stint up to now, and returns what that added.
    pub fn book(&self, stint: &mut Stint) -> WorkerTime {
        let (from, to) = (*stint, Stint::new(Reading::now(), stint.purpose));
        *stint = to;
        self.add(from.booked, to.booked, to.thread - from.thread, to.purpose)
    }

    /// Call once for each task, when its result is sent.
    pub fn returning(&self) {
        lock(&self.returning).push_back(Reading::now());
    }

    /// Call once for each task, when its result is taken.
    pub fn returned(&self) {
        let sent = lock(&self.returning).pop_front().expect("a result comes from a task");
        self.add(sent, Reading::now(), Duration::ZERO, Purpose::Task);
    }

    pub fn total(&self) -> WorkerTime {
        *lock(&self.total)
    }

    fn add(&self, from: Reading, to: Reading, thread: Duration, purpose: Purpose) -> WorkerTime {
        let elapsed = to.clock - from.clock;
        let granted = thread.max(to.process.saturating_sub(from.process) / self.cores).min(elapsed);
        let processor = if purpose == Purpose::Task { thread } else { Duration::ZERO };
        let probing = thread - processor;
        let mut total = lock(&self.total);
        total.elapsed += elapsed;
        total.processor += processor;
        total.granted += granted;
        total.probing += probing;
        WorkerTime { elapsed, processor, granted, probing }
    }
}

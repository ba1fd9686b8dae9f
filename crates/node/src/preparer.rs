//! The thread that builds kernels and touches memory ahead of need.
//!
//! It gives way to the workers, so that the next plan does not slow the present one. But a low priority gives way to
//! every other program too. Where those leave the workers little, it would be left next to nothing, and no switch,
//! `add` or `drain` would end. So it steps back only for workers that are at work, and that get their cores.

use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

use retune_protocol::report::WorkerTime;

use crate::pool::WORKER_NICENESS;
use crate::spawn_yielding;

/// Beyond the workers'. Beside one of them it still gets a sixth of a core.
const EXTRA_NICENESS: i32 = 7;
/// Workers that get less than this share of a core are held up by others far more than they would be by a build.
const STARVED_SHARE: f64 = 0.2;
/// Their share is taken over once to twice this long.
const WINDOW: Duration = Duration::from_secs(2);
/// A slow stream leaves a node idle for seconds between its tasks, and the next is as urgent as any.
const LONGEST_REST: Duration = Duration::from_secs(30);

type Job = Box<dyn FnOnce() + Send>;

pub struct Preparer {
    /// Each with the niceness to add.
    jobs: Sender<(Job, i32)>,
    /// The workers' totals at the starts of the last window and of this one.
    marks: [WorkerTime; 2],
    marked_at: Instant,
}

impl Preparer {
    pub fn start() -> Preparer {
        let (jobs, queue) = channel::<(Job, i32)>();
        spawn_yielding("preparer", WORKER_NICENESS, move || {
            for (job, niceness) in queue {
                // A thread cannot take back the priority that it gave up, so each job has its own.
                let run = move || {
                    let _ = rustix::process::nice(niceness);
                    job();
                };
                let thread = thread::Builder::new().name("preparer".into()).spawn(run);
                let _ = thread.expect("the system allows one more thread").join();
            }
        });
        Preparer { jobs, marks: Default::default(), marked_at: Instant::now() }
    }

    /// Call it now and then.
    pub fn note(&mut self, now: Instant, workers: WorkerTime) {
        let has_worked = workers.processor > self.marks[1].processor;
        if now >= self.marked_at + if has_worked { WINDOW } else { LONGEST_REST } {
            (self.marks, self.marked_at) = ([self.marks[1], workers], now);
        }
    }

    /// Jobs are done one by one, in order.
    pub fn run(&self, workers: WorkerTime, job: impl FnOnce() + Send + 'static) {
        let (elapsed, granted) =
            (workers.elapsed - self.marks[0].elapsed, workers.granted - self.marks[0].granted);
        let steps_back = granted > elapsed.mul_f64(STARVED_SHARE);
        let niceness = if steps_back { EXTRA_NICENESS } else { 0 };
        self.jobs.send((Box::new(job), niceness)).expect("the preparer outlives the shell");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn niceness() -> i32 {
        rustix::process::nice(0).unwrap()
    }

    #[test]
    fn it_steps_back_only_for_workers_that_get_their_cores() {
        let (mut preparer, mut total) = (Preparer::start(), WorkerTime::default());
        let mut now = Instant::now();
        let [level, below] = [5, 12].map(|added| (niceness() + added).min(19));
        // So many windows, and the milliseconds in each for which the workers wanted a core, and for which they had one.
        for (windows, wanted, had, expected) in [
            (2, 0, 0, level),
            (2, 2000, 1900, below),
            (2, 2000, 60, level),
            (2, 9, 8, below),
            (14, 0, 0, below),
            (1, 0, 0, level),
        ] {
            for _ in 0..windows {
                total.elapsed += Duration::from_millis(wanted);
                total.granted += Duration::from_millis(had);
                total.processor += Duration::from_millis(had);
                now += WINDOW;
                preparer.note(now, total);
            }
            let (answer, answers) = channel();
            preparer.run(total, move || answer.send(niceness()).unwrap());
            assert_eq!(answers.recv().unwrap(), expected, "{had} of {wanted} ms");
        }
    }
}

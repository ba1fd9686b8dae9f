//! Finds how a task's time divides among its stages, by reading the clock around each batch.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use retune_graph::{Graph, StageId, Worker};

use crate::workshop::lock;

/// One stage's part in a task.
#[derive(Clone, Copy, Debug)]
pub struct StageShare {
    pub stage: StageId,
    /// The first stage of the kernel or loop that it runs in. Only the time of the whole of that can be measured, and it is
    /// divided by what its stages claim.
    pub kernel: StageId,
    pub seconds: f64,
}

/// Divides the time of one kernel or loop.
pub(crate) fn shares(
    graph: &Graph,
    stages: Vec<StageId>,
    time: Duration,
) -> impl Iterator<Item = StageShare> {
    let claim = |stage: StageId| {
        let (op, rate) = (&graph[stage].op, graph[stage].rate);
        (op.seconds() * rate.count as f64 / rate.per as f64).max(f64::MIN_POSITIVE)
    };
    let (kernel, total) = (stages[0], stages.iter().map(|&stage| claim(stage)).sum::<f64>());
    let share = move |stage| StageShare { stage, kernel, seconds: claim(stage) / total * time.as_secs_f64() };
    stages.into_iter().map(share)
}

/// Runs a batch, and adds the time of all the cores that worked on it to `total`.
pub(crate) fn timed<T>(total: &mut Duration, worker: &dyn Worker, batch: impl FnOnce(&dyn Worker) -> T) -> T {
    let (timed, began) = (Timed { worker, shared: Mutex::default() }, Instant::now());
    let result = batch(&timed);
    let Shared { elapsed, worked } = timed.shared.into_inner().unwrap_or_default();
    *total += began.elapsed().saturating_sub(elapsed) + worked;
    result
}

struct Timed<'a> {
    worker: &'a dyn Worker,
    shared: Mutex<Shared>,
}

/// While tiles were shared out: the time by the clock, and that of all cores together.
#[derive(Default)]
struct Shared {
    elapsed: Duration,
    worked: Duration,
}

impl Worker for Timed<'_> {
    fn is_abandoned(&self) -> bool {
        self.worker.is_abandoned()
    }

    fn cores_for(&self, seconds: f64) -> usize {
        self.worker.cores_for(seconds)
    }

    fn share(&self, helpers: usize, work: &(dyn Fn(&dyn Worker) + Sync)) {
        let (shared, began) = (&self.shared, Instant::now());
        self.worker.share(helpers, &|worker| {
            let began = Instant::now();
            work(worker);
            lock(shared).worked += began.elapsed();
        });
        lock(shared).elapsed += began.elapsed();
    }

    fn stand_aside(&self, work: &mut dyn FnMut()) {
        self.worker.stand_aside(work);
    }
}

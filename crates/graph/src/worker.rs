//! How running code gives way to more urgent work, and shares its own among cores.

use std::sync::{Mutex, PoisonError};

/// The core that runs a task, and the task's way to other cores.
///
/// A closure is a worker with no other cores, and says whether the task is abandoned.
pub trait Worker {
    /// Call this every few milliseconds. It may first lend the core to more urgent work, and wait to get one back.
    /// Once it is true it stays so: the results are unwanted, and the caller may return and leave rubbish.
    fn is_abandoned(&self) -> bool;

    /// How many cores are worth using for work that takes one core this long.
    fn cores_for(&self, _seconds: f64) -> usize {
        1
    }

    /// Calls `work` on this core, and once on each of up to `helpers` others that come free before that call returns.
    /// Returns when all the calls have.
    fn share(&self, _helpers: usize, work: &(dyn Fn(&dyn Worker) + Sync));

    /// Lets other tasks have the core during `work`, which may wait for long, and never calls `is_abandoned`.
    fn stand_aside(&self, work: &mut dyn FnMut()) {
        work();
    }
}

impl<F: Fn() -> bool> Worker for F {
    fn is_abandoned(&self) -> bool {
        self()
    }

    fn share(&self, _: usize, work: &(dyn Fn(&dyn Worker) + Sync)) {
        work(self);
    }
}

/// Calls `work` on up to `cores` cores. Each call takes tiles, which come in order, until there are none left.
pub fn share_tiles<T>(
    worker: &dyn Worker,
    cores: usize,
    tiles: impl ExactSizeIterator<Item = T> + Send,
    work: impl Fn(&dyn Worker, &mut dyn Iterator<Item = T>) + Sync,
) {
    let (helpers, tiles) = (cores.min(tiles.len()).saturating_sub(1), Mutex::new(tiles));
    let next = || tiles.lock().unwrap_or_else(PoisonError::into_inner).next();
    worker.share(helpers, &|worker| work(worker, &mut std::iter::from_fn(next)));
}

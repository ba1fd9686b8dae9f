//! Spreads a task's helpers over the processors of a node that is confined to as many as it has cores.
//!
//! Unless a processor is wholly idle, Linux often starts several new threads on the same one, and takes longer to part
//! them than a helper lives.

#[cfg(target_os = "linux")]
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// The processors other than the calling thread's, if it may use exactly `cores`. Otherwise none.
#[cfg(target_os = "linux")]
pub fn other_processors(cores: usize) -> Vec<usize> {
    let (allowed, own) =
        (sched_getaffinity(None).ok().filter(|it| it.count() as usize == cores), sched_getcpu());
    let is_other = |&processor: &usize| processor != own && allowed.is_some_and(|it| it.is_set(processor));
    (0..CpuSet::MAX_CPU).filter(is_other).collect()
}

/// Moves the calling thread there, and leaves the system free to move it on. A failure only costs time.
#[cfg(target_os = "linux")]
pub fn move_to(processor: usize) {
    let (Ok(allowed), mut only) = (sched_getaffinity(None), CpuSet::new()) else { return };
    only.set(processor);
    let _ = sched_setaffinity(None, &only).and_then(|()| sched_setaffinity(None, &allowed));
}

#[cfg(not(target_os = "linux"))]
pub fn other_processors(_: usize) -> Vec<usize> {
    Vec::new()
}

#[cfg(not(target_os = "linux"))]
pub fn move_to(_: usize) {}

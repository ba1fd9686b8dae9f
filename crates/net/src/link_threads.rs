//! Threads that do nothing but run connections: system calls, the cipher and checksums.
//!
//! One thread carries 2 to 3 GB/s with TLS, which keeps four to six cores at work. On so few, a second thread would
//! only add a wake-up to every message. See journal/link-threads.md.

use std::sync::OnceLock;

use tokio::runtime::{Builder, Handle, Runtime};

/// Up to so many cores, connections share the thread of their owner.
const CORES_FOR_ONE_THREAD: usize = 4;
/// Enough for 100 Gb/s with the slowest cipher.
const MAX_THREADS: usize = 8;
/// A step of a busy connection can take a millisecond. Sockets are looked at after so many.
const STEPS_BETWEEN_POLLS: u32 = 8;

/// The link threads of a process with so many cores, if it should have any. The first call that gives some starts them.
pub fn for_cores(cores: usize) -> Option<&'static Handle> {
    static THREADS: OnceLock<Runtime> = OnceLock::new();
    let start = || {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads((cores / 2).min(MAX_THREADS)).event_interval(STEPS_BETWEEN_POLLS);
        builder.thread_name("links").enable_all().build().expect("the system allows a few more threads")
    };
    (cores > CORES_FOR_ONE_THREAD).then(|| THREADS.get_or_init(start).handle())
}

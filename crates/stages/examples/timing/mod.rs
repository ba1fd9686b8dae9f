//! Timing that other processes on the machine disturb little.

use rustix::time::{ClockId, clock_gettime};

/// This thread's processor time for `work`: the median of five rounds.
pub fn median_seconds(mut work: impl FnMut()) -> f64 {
    let mut rounds = [(); 5].map(|()| {
        let start = processor_seconds();
        work();
        processor_seconds() - start
    });
    rounds.sort_by(f64::total_cmp);
    rounds[2]
}

fn processor_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

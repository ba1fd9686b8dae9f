//! The process's regions, and the rule for how much idle memory they keep.
//!
//! Resident memory may exceed the most that was lent out in the last few seconds by a sixteenth and a little
//! more. That slack absorbs the gaps between buffers, without which a steady load would fault for ever.
//! But nothing idle is kept beyond the process's [`limit`].

use std::ptr::NonNull;
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use crate::PAGE;
use crate::region::{CHUNK, Region};

const REGION: usize = 1 << 30;
const SLACK: usize = 4 * CHUNK;
/// Gaps that stay resident even beyond the limit, so that not every small message costs a fault.
const WARM_GAPS: usize = CHUNK / 8;
/// How many seconds a peak of demand is remembered.
const REMEMBERED: usize = 4;

static POOL: Mutex<Pool> = Mutex::new(Pool::new());

/// The pool's memory, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// In buffers that are alive.
    pub lent: usize,
    /// That, and the idle pages kept for the next buffers.
    pub resident: usize,
}

pub fn usage() -> Usage {
    let pool = lock();
    Usage { lent: pool.lent, resident: pool.resident() }
}

/// Keeps `bytes` resident from now on, whether lent or not, and touches them at once.
///
/// A first touch costs far more than filling the page, above all in a virtual machine. Paid under load, it
/// builds a backlog, which needs more memory still. Other threads keep the use of the idle pages meanwhile.
pub fn reserve(bytes: usize) {
    reserve_in_parallel(bytes, 1);
}

/// The same with so many threads. It returns once one thread's part is resident, and the others go on with the rest.
pub fn reserve_in_parallel(bytes: usize, threads: usize) {
    lock().reserved = bytes;
    if lock().resident() + CHUNK <= bytes {
        // Without a thread, its pages are touched when they are first used.
        let helper = || thread::Builder::new().name("buffer-touch".into()).spawn(|| touch(usize::MAX));
        (1..threads).for_each(|_| drop(helper()));
    }
    touch(bytes / threads);
}

/// Until `enough` is resident, or all that is reserved.
fn touch(enough: usize) {
    while let Some(start) =
        { Some(lock()).filter(|pool| pool.resident() < enough).and_then(|mut it| it.take_untouched()) }
    {
        crate::Buffer { start, len: CHUNK, pages: CHUNK / PAGE }.fill(0);
    }
    keep_swept(&mut lock());
}

/// From now on, idle pages go back to the system as soon as the pool has more than `bytes`. No buffer is refused.
pub fn limit(bytes: usize) {
    lock().limit(bytes);
}

pub fn take(pages: usize) -> NonNull<u8> {
    let mut pool = lock();
    let start = pool.take(pages);
    keep_swept(&mut pool);
    start
}

fn keep_swept(pool: &mut Pool) {
    if !pool.swept && pool.resident() > SLACK {
        pool.swept = thread::Builder::new().name("buffer-sweep".into()).spawn(sweep).is_ok();
    }
}

pub fn give_back(start: NonNull<u8>, pages: usize) {
    lock().give_back(start, pages);
}

fn lock() -> MutexGuard<'static, Pool> {
    POOL.lock().expect("the buffer pool is consistent")
}

/// Shrinks the pool even when nobody calls it any more, and ends once there is nothing to shrink.
fn sweep() {
    loop {
        thread::sleep(Duration::from_secs(1));
        let mut pool = lock();
        pool.forget_a_second();
        if pool.resident() <= SLACK {
            pool.swept = false;
            return;
        }
    }
}

struct Pool {
    regions: Vec<Region>,
    lent: usize,
    reserved: usize,
    limit: usize,
    /// The most that was lent in each of the last seconds, the newest first.
    peaks: [usize; REMEMBERED],
    /// Whether a thread is running [`sweep`].
    swept: bool,
}

impl Pool {
    const fn new() -> Pool {
        Pool {
            regions: Vec::new(),
            lent: 0,
            reserved: 0,
            limit: usize::MAX,
            peaks: [0; REMEMBERED],
            swept: false,
        }
    }

    fn resident(&self) -> usize {
        self.regions.iter().map(Region::resident).sum()
    }

    fn take(&mut self, pages: usize) -> NonNull<u8> {
        let before = self.resident();
        let start = self.regions.iter_mut().find_map(|region| region.take(pages)).unwrap_or_else(|| {
            let region = self.regions.push_mut(Region::reserve(REGION.max(pages * PAGE)));
            region.take(pages).expect("a new region is large enough")
        });
        self.lent += pages * PAGE;
        self.peaks[0] = self.peaks[0].max(self.lent);
        if self.resident() > before {
            self.shrink();
        }
        start
    }

    /// Lends a chunk that is not resident yet, while less is resident than was reserved.
    fn take_untouched(&mut self) -> Option<NonNull<u8>> {
        if self.resident() + CHUNK > self.reserved.min(self.limit) {
            return None;
        }
        self.lent += CHUNK;
        let start = self.regions.iter_mut().find_map(Region::take_untouched);
        start.or_else(|| self.regions.push_mut(Region::reserve(REGION)).take_untouched())
    }

    fn give_back(&mut self, start: NonNull<u8>, pages: usize) {
        let region = self.regions.iter_mut().find(|region| region.contains(start));
        region.expect("a buffer of this pool").give_back(start, pages);
        self.lent -= pages * PAGE;
    }

    fn limit(&mut self, bytes: usize) {
        self.limit = bytes;
        if self.resident() > bytes {
            self.shrink();
        }
    }

    fn forget_a_second(&mut self) {
        self.peaks.rotate_right(1);
        self.peaks[0] = self.lent;
        self.shrink();
    }

    fn shrink(&mut self) {
        let peak = self.peaks.into_iter().fold(0, usize::max);
        let kept = self.reserved.max(peak + peak / 16 + SLACK).min(self.limit);
        let mut excess = self.resident().saturating_sub(kept);
        for region in self.regions.iter_mut().rev() {
            excess = excess.saturating_sub(region.release(excess));
        }
        // One small buffer keeps a whole chunk, so the gaps can be as large as all that is lent.
        let mut excess = self.resident().saturating_sub(self.limit.max(self.lent + WARM_GAPS));
        for region in self.regions.iter_mut().rev() {
            excess = excess.saturating_sub(region.release_gaps(excess));
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Buffer;

    #[test]
    fn idle_memory_is_kept_for_a_while_and_then_released() {
        let mut pool = Pool::new();
        let pages = (64 << 20) / PAGE;
        let start = pool.take(pages);
        pool.give_back(start, pages);
        pool.forget_a_second();
        assert_eq!(pool.resident(), 64 << 20);
        (0..REMEMBERED).for_each(|_| pool.forget_a_second());
        assert_eq!(pool.resident(), SLACK);
    }

    #[test]
    fn idle_memory_does_not_take_the_pool_beyond_its_limit() {
        let mut pool = Pool::new();
        pool.limit(64 << 20);
        let [first, _] = [8, 32].map(|mib| pool.take((mib << 20) / PAGE));
        pool.give_back(first, (8 << 20) / PAGE);
        // This one does not fit in the gap.
        let last = pool.take((32 << 20) / PAGE);
        assert_eq!(pool.resident(), 64 << 20);
        pool.give_back(last, (32 << 20) / PAGE);
        pool.limit(40 << 20);
        assert_eq!(pool.resident(), 40 << 20);
    }

    #[test]
    fn gaps_between_small_buffers_do_not_take_the_pool_beyond_its_limit() {
        let mut pool = Pool::new();
        let rest = CHUNK / PAGE - 1;
        let pairs: Vec<_> = (0..16).map(|_| [pool.take(1), pool.take(rest)]).collect();
        pairs.iter().for_each(|&[_, large]| pool.give_back(large, rest));
        pool.limit(8 << 20);
        assert_eq!(pool.resident(), (16 + 3 * rest) * PAGE);
        // Pages that were released count again when they are lent.
        pairs.iter().for_each(|&[_, large]| assert_eq!(pool.take(rest), large));
        assert_eq!(pool.resident(), 16 * CHUNK);
    }

    #[test]
    fn a_reserve_grows_without_taking_the_idle_pages_and_stops_at_the_limit() {
        let mut pool = Pool::new();
        let pages = (8 << 20) / PAGE;
        let idle = pool.take(pages);
        pool.give_back(idle, pages);
        (pool.reserved, pool.limit) = (64 << 20, 32 << 20);
        while let Some(start) = pool.take_untouched() {
            assert_eq!(pool.take(pages), idle);
            pool.give_back(idle, pages);
            pool.give_back(start, CHUNK / PAGE);
        }
        assert_eq!((pool.resident(), pool.lent), (32 << 20, 0));
    }

    #[test]
    fn small_buffers_leave_their_pages_to_a_large_one() {
        let mut pool = Pool::new();
        let small: Vec<_> = (0..1024).map(|_| pool.take(16)).collect();
        small.iter().for_each(|&start| pool.give_back(start, 16));
        assert_eq!(pool.take(16 * 1024), small[0]);
        assert_eq!(pool.resident(), 64 << 20);
    }

    #[test]
    fn a_buffer_may_be_larger_than_a_region() {
        let mut buffer = Buffer::new(REGION + 1);
        buffer[REGION] = 7;
        assert_eq!(buffer.freeze()[REGION], 7);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn live_buffers_keep_their_bytes(steps in prop::collection::vec((0..3usize << 20, 0..12usize), 1..60)) {
            let mut live: Vec<(u8, Buffer)> = Vec::new();
            for (step, (len, victim)) in steps.into_iter().enumerate() {
                let mut buffer = Buffer::new(len >> victim);
                prop_assert!(crate::is_aligned(&buffer));
                buffer.padded_mut().fill(step as u8);
                live.push((step as u8, buffer));
                if victim < live.len() {
                    live.swap_remove(victim);
                }
                lock().regions[0].release(usize::MAX / 2);
                lock().regions[0].release_gaps(usize::MAX / 2);
            }
            for (mark, buffer) in &live {
                prop_assert!(buffer.iter().all(|byte| byte == mark));
            }
        }
    }
}

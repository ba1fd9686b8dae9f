//! Who has each core: a semaphore that serves the most urgent first.
//!
//! A thread computes only while it holds a core. Between tiles it asks whether it is outranked, and if so it queues
//! again. Its stack keeps its place in the task, so any code that polls can be passed, and go on later on any core.

use std::collections::BTreeMap;

/// A thread's place in the queue. Among equal ranks, the first to come is the first served.
pub type Claim<R> = (R, u64);

/// `R` ranks tasks, the least first. `W` is what wakes a waiting thread.
pub struct Cores<R, W> {
    count: usize,
    free: usize,
    waiting: BTreeMap<Claim<R>, Waiter<W>>,
    claims: u64,
    /// How many cores each task can keep busy.
    widths: BTreeMap<R, usize>,
}

struct Waiter<W> {
    waker: W,
    begins_task: bool,
}

impl<R: Ord + Clone, W> Cores<R, W> {
    pub fn new(count: usize) -> Self {
        Cores { count, free: count, waiting: BTreeMap::new(), claims: 0, widths: BTreeMap::new() }
    }

    /// Queues a task's first thread. It begins only when more urgent tasks cannot use every core. If it slipped into
    /// the brief gaps between their phases, it would gain nothing and hold its buffers all the while.
    pub fn begin(&mut self, rank: R, width: usize, waker: W) {
        self.set_width(rank.clone(), width);
        self.queue(rank, Waiter { waker, begins_task: true });
    }

    /// Queues another thread of a task that has begun, or one that gave its core up.
    pub fn claim(&mut self, rank: R, waker: W) -> Claim<R> {
        self.queue(rank, Waiter { waker, begins_task: false })
    }

    /// Does nothing if the claim has been granted.
    pub fn withdraw(&mut self, claim: &Claim<R>) {
        self.waiting.remove(claim);
    }

    pub fn release(&mut self) {
        self.free += 1;
    }

    /// Zero is for a task that has ended, or that needs no core for now.
    pub fn set_width(&mut self, rank: R, width: usize) {
        match width {
            0 => self.widths.remove(&rank),
            _ => self.widths.insert(rank, width),
        };
    }

    /// Gives a free core to the most urgent claim. Call it after every change, until it returns `None`.
    pub fn grant(&mut self) -> Option<W> {
        let claim = self.first().filter(|_| self.free > 0)?.clone();
        self.free -= 1;
        Some(self.waiting.remove(&claim)?.waker)
    }

    pub fn is_outranked(&self, rank: &R) -> bool {
        self.first().is_some_and(|(first, _)| first < rank)
    }

    pub fn is_idle(&self) -> bool {
        self.widths.is_empty()
    }

    fn queue(&mut self, rank: R, waiter: Waiter<W>) -> Claim<R> {
        self.claims += 1;
        self.waiting.insert((rank.clone(), self.claims), waiter);
        (rank, self.claims)
    }

    fn first(&self) -> Option<&Claim<R>> {
        let has_room =
            |rank: &R| self.widths.range(..rank).map(|(_, width)| width).sum::<usize>() < self.count;
        let mut waiting = self.waiting.iter();
        waiting.find(|((rank, _), waiter)| !waiter.begins_task || has_room(rank)).map(|(claim, _)| claim)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn granted(cores: &mut Cores<u32, &'static str>) -> Vec<&'static str> {
        std::iter::from_fn(|| cores.grant()).collect()
    }

    #[test]
    fn narrow_tasks_run_side_by_side_and_the_most_urgent_go_first() {
        let mut cores = Cores::new(2);
        for (rank, name) in [(3, "third"), (1, "first"), (2, "second")] {
            cores.begin(rank, 1, name);
        }
        assert_eq!(granted(&mut cores), ["first", "second"]);
        assert!(!cores.is_outranked(&2));
        cores.set_width(1, 0);
        cores.release();
        assert_eq!(granted(&mut cores), ["third"]);
    }

    #[test]
    fn a_passed_task_gets_the_next_core_that_is_free() {
        let mut cores = Cores::new(1);
        cores.begin(5, 1, "long");
        assert_eq!(granted(&mut cores), ["long"]);
        cores.begin(1, 1, "urgent");
        assert!(granted(&mut cores).is_empty() && cores.is_outranked(&5));
        cores.release();
        cores.claim(5, "long");
        assert_eq!(granted(&mut cores), ["urgent"]);
        cores.set_width(1, 0);
        cores.release();
        assert_eq!(granted(&mut cores), ["long"]);
    }

    #[test]
    fn no_task_begins_in_the_gaps_of_a_wide_one() {
        let mut cores = Cores::new(3);
        cores.begin(1, 3, "wide");
        cores.begin(2, 3, "next");
        assert_eq!(granted(&mut cores), ["wide"]);
        let claims = ["helper"; 3].map(|name| cores.claim(1, name));
        assert_eq!(granted(&mut cores), ["helper"; 2]);
        claims.iter().for_each(|claim| cores.withdraw(claim));
        cores.release();
        assert!(granted(&mut cores).is_empty());
        cores.set_width(1, 0);
        assert_eq!(granted(&mut cores), ["next"]);
    }
}

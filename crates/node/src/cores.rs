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
    /// Beyond `count` only while abandoned tasks unwind.
    held: usize,
    waiting: BTreeMap<Claim<R>, Waiter<W>>,
    claims: u64,
    tasks: BTreeMap<R, Task>,
}

struct Task {
    /// How many cores it can keep busy.
    width: usize,
    is_abandoned: bool,
}

struct Waiter<W> {
    waker: W,
    begins_task: bool,
}

impl<R: Ord + Clone, W> Cores<R, W> {
    pub fn new(count: usize) -> Self {
        Cores { count, held: 0, waiting: BTreeMap::new(), claims: 0, tasks: BTreeMap::new() }
    }

    /// Queues a task's first thread. It begins only when more urgent tasks cannot use every core. If it slipped into
    /// the brief gaps between their phases, it would gain nothing and hold its buffers all the while.
    pub fn begin(&mut self, rank: R, width: usize, waker: W) {
        self.tasks.insert(rank.clone(), Task { width, is_abandoned: false });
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
        self.held -= 1;
    }

    /// Zero is for a task that needs no core for now.
    pub fn set_width(&mut self, rank: &R, width: usize) {
        self.tasks.get_mut(rank).into_iter().for_each(|task| task.width = width);
    }

    /// Its threads only have to unwind, so they no longer queue. Its memory and its place are wanted for other work.
    pub fn abandon(&mut self, rank: &R) {
        self.tasks.get_mut(rank).into_iter().for_each(|task| task.is_abandoned = true);
    }

    /// Releases the core of a task's last thread.
    pub fn end(&mut self, rank: &R) {
        self.tasks.remove(rank);
        self.release();
    }

    /// Gives a free core to the most urgent claim. Call it after every change, until it returns `None`.
    pub fn grant(&mut self) -> Option<W> {
        let is_abandoned = |(rank, _): &&Claim<R>| self.tasks.get(rank).is_some_and(|task| task.is_abandoned);
        let abandoned = self.waiting.keys().find(is_abandoned);
        let claim = abandoned.or_else(|| self.first().filter(|_| self.held < self.count))?.clone();
        self.held += 1;
        Some(self.waiting.remove(&claim)?.waker)
    }

    pub fn is_outranked(&self, rank: &R) -> bool {
        self.first().is_some_and(|(first, _)| first < rank)
    }

    pub fn is_idle(&self) -> bool {
        self.tasks.is_empty()
    }

    fn queue(&mut self, rank: R, waiter: Waiter<W>) -> Claim<R> {
        self.claims += 1;
        self.waiting.insert((rank.clone(), self.claims), waiter);
        (rank, self.claims)
    }

    fn first(&self) -> Option<&Claim<R>> {
        let has_room =
            |rank: &R| self.tasks.range(..rank).map(|(_, task)| task.width).sum::<usize>() < self.count;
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
        cores.end(&1);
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
        cores.end(&1);
        assert_eq!(granted(&mut cores), ["long"]);
    }

    #[test]
    fn an_abandoned_task_does_not_wait_for_a_core() {
        let mut cores = Cores::new(1);
        for (rank, name) in [(1, "running"), (2, "next"), (3, "abandoned")] {
            cores.begin(rank, 1, name);
        }
        assert_eq!(granted(&mut cores), ["running"]);
        cores.abandon(&3);
        assert_eq!(granted(&mut cores), ["abandoned"]);
        cores.end(&3);
        assert!(granted(&mut cores).is_empty());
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
        cores.end(&1);
        assert_eq!(granted(&mut cores), ["next"]);
    }
}

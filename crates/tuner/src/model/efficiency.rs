//! How much a node gets done in a second of processor time, where the median node has 1.

/// Work is forgotten over this many seconds of the clock.
const MEMORY_SECONDS: f64 = 3.0;
/// Each node is credited with this much work at the usual speed. A node that runs a task only now and then finds cold
/// caches each time, and those few tasks must not make it look slow.
const PRIOR_SECONDS: f64 = 0.2;

/// A ratio of two decaying sums of processor seconds, shrunk towards 1.
#[derive(Clone, Default)]
pub(super) struct Efficiency {
    usual: f64,
    own: f64,
}

impl Efficiency {
    /// In `seconds`, the node spent `own` on tasks for which the median node would have needed `usual`.
    /// A node with no tasks forgets nothing, or a slow one that has been relieved of its work would soon get it back.
    pub fn record(&mut self, seconds: f64, usual: f64, own: f64) {
        if own > 0.0 && (usual + own).is_finite() {
            let kept = (-seconds / MEMORY_SECONDS).exp();
            (self.usual, self.own) = (kept * self.usual + usual, kept * self.own + own);
        }
    }

    pub fn get(&self) -> f64 {
        (self.usual + PRIOR_SECONDS) / (self.own + PRIOR_SECONDS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The efficiency after a minute in which the node was busy for this part of the time, and took twice as long as usual.
    fn after_a_minute(busy: f64) -> Efficiency {
        let mut efficiency = Efficiency::default();
        (0..300).for_each(|_| efficiency.record(0.2, 0.1 * busy, 0.2 * busy));
        efficiency
    }

    #[test]
    fn a_few_dear_tasks_count_for_little_and_many_in_full() {
        assert!(after_a_minute(0.02).get() > 0.85);
        assert!(after_a_minute(0.8).get() < 0.55);
    }

    #[test]
    fn a_node_with_no_tasks_keeps_its_record() {
        let mut efficiency = after_a_minute(0.8);
        efficiency.record(600.0, 0.0, 0.0);
        assert!(efficiency.get() < 0.55);
    }
}

//! When the nodes worked on which positions.
//!
//! Behind a backlog, outputs that lie dozens of frames apart are spaced by the work on those frames, with or without a
//! switch. That work is their natural spacing. Any other time between them is a stall.

use std::ops::Range;
use std::time::Duration;

use retune_graph::Position;
use retune_protocol::Time;

/// The tasks of one run, in the order in which they started.
#[derive(Default)]
pub struct Effort(Vec<(Range<Position>, Range<Time>)>);

impl Effort {
    pub fn record(&mut self, positions: Range<Position>, times: Range<Time>) {
        self.0.push((positions, times));
    }

    /// For how much of `times` any node was working on some of `positions`.
    pub fn spent_on(&self, positions: &Range<Position>, times: &Range<Time>) -> Duration {
        let tasks = self.0.iter().filter(|(it, _)| it.start < positions.end && positions.start < it.end);
        let (mut counted_until, mut spent) = (times.start, Duration::ZERO);
        for (_, task) in tasks {
            let end = task.end.min(times.end);
            spent += end.saturating_sub(task.start.max(counted_until));
            counted_until = counted_until.max(end);
        }
        spent
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chance::ms;

    #[test]
    fn work_counts_once_however_many_nodes_share_it_and_only_on_the_positions_in_question() {
        let mut effort = Effort::default();
        for (position, start, end) in [(1, 50, 200), (2, 150, 300), (9, 300, 800), (3, 900, 1200)] {
            effort.record(Position(position)..Position(position + 1), ms(start)..ms(end));
        }
        assert_eq!(effort.spent_on(&(Position(1)..Position(4)), &(ms(100)..ms(1000))), ms(300));
    }
}

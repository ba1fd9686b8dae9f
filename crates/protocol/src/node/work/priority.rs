//! The one order in which a node's tasks get memory and cores: the oldest live position first.
//!
//! Output is in order, so the oldest task sets the delay of all. But a reader that trails by a minute must not put
//! a minute of work ahead of the punctual ones. Its tasks are *replay*, and take what live tasks leave.

use std::time::Duration;

use retune_graph::Position;

/// While both kinds of task wait, replay gets this much time for each second that live tasks get.
const REPLAY_SHARE: f64 = 1.0 / 3.0;

/// Smaller is more urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority {
    pub(super) class: Class,
    pub(super) position: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    /// Replay that has waited for long enough. Only a task that is being started is in this class.
    Overdue,
    Live,
    /// The foremost reader had passed it by the time that it was asked for.
    Replay,
}

/// Deficit round robin between the classes, which keeps replay from starving.
#[derive(Default)]
pub(super) struct Deficit {
    /// Seconds of a core that are owed to replay.
    owed: f64,
}

impl Deficit {
    pub fn book(&mut self, class: Class, time: Duration, is_replay_waiting: bool) {
        self.owed = match class {
            Class::Live if is_replay_waiting => self.owed + REPLAY_SHARE * time.as_secs_f64(),
            Class::Live => 0.0,
            Class::Overdue | Class::Replay => (self.owed - time.as_secs_f64()).max(0.0),
        };
    }

    /// Whether a replay task of this cost has earned its place ahead of the live ones.
    pub fn covers(&self, cost: f64) -> bool {
        self.owed > cost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replay_gets_a_quarter_of_a_core_that_live_tasks_could_fill() {
        let (mut deficit, task) = (Deficit::default(), Duration::from_millis(100));
        let replayed = (0..400).filter(|_| {
            let class = if deficit.covers(task.as_secs_f64()) { Class::Overdue } else { Class::Live };
            deficit.book(class, task, true);
            class == Class::Overdue
        });
        assert!((98..=100).contains(&replayed.count()));
    }
}

//! Whether the active gateway's samples wait for room in the cluster, and not for nodes that hang, are slow or fail.
//!
//! Only then can it help that another slice goes on with zeros, which may cost that slice samples.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;

use super::shared::SharedPool;
use crate::{Client, Receipts};

const STEP: Duration = Duration::from_millis(50);
/// A refusal now and then only means that one node is full, or has just come back.
const REFUSED_FOR: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
pub(super) struct Room {
    /// Whether it has stored all that the cluster's limit allows.
    pub is_at_limit: bool,
    /// How much longer its oldest block has lately been refused for want of room than not.
    /// Disks may fill before the limit is reached.
    refused_for: Duration,
}

impl Room {
    pub fn is_lacking(&self) -> bool {
        self.is_at_limit || self.refused_for >= REFUSED_FOR
    }

    pub fn step(&mut self, is_at_limit: bool, is_refused: bool) {
        let refused_for =
            if is_refused { self.refused_for + STEP } else { self.refused_for.saturating_sub(STEP) };
        *self = Room { is_at_limit, refused_for: refused_for.min(2 * REFUSED_FOR) };
    }
}

pub(super) async fn watch_room(client: &Client, samples: &Receipts, pool: &SharedPool) -> Infallible {
    loop {
        sleep(STEP).await;
        let is_at_limit = samples.acknowledged() >= client.view().marks.limit.0;
        pool.change(|pool| pool.room.step(is_at_limit, samples.lacks_room()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_is_lacking_while_blocks_are_refused_most_of_the_time() {
        let mut room = Room::default();
        let mut lacks_after = |refused_in_four| {
            (0..100).for_each(|step| room.step(false, step % 4 < refused_in_four));
            room.is_lacking()
        };
        assert_eq!([1, 3, 4, 1].map(&mut lacks_after), [false, true, true, false]);
    }
}

//! What the policy remembers of each slice: whether it is heard, whether it gets on, and what has been tried for it.

use std::time::Duration;

use super::policy::{Cause, Ground, MOVE_TIMEOUT, PATIENCE};
use crate::Time;
use crate::model::block::SourceId;

/// The waits between vain rescues double. Each puts off the slice's fill or ends it, so no run meets this bound.
const MAX_DOUBLINGS: u32 = 20;
/// Unless a supplier will say when samples come, a slice is tried at least once in so many times its `fill_after`.
/// Each try can hold up output for that long.
const FILLS_PER_TRY: u32 = 8;

#[derive(Clone, Copy, Default)]
pub(super) struct Care {
    /// When its source was last heard, by the leader or by the nodes, and whether the leader hears it now.
    pub fed: Time,
    pub is_heard: bool,
    pub is_handing_over: bool,
    acknowledged: u64,
    /// Since when a handover has stood still, behind the other slices. One that is only slow, or waits for what the
    /// others wait for, would take longer still if it were fenced.
    pub stuck_since: Option<Time>,
    /// For how long it has stored nothing and been behind, while it had nothing to store or the others got on.
    pub stalled_for: Duration,
    /// When it last stored a sample or was rescued.
    pub tried: Time,
    /// Its rescues since it last stored a sample, and those of them that were for a stall.
    rescues: u32,
    stalls: u32,
}

/// How far the slices of the input have got.
#[derive(Clone, Copy)]
pub(super) struct Others {
    pub usual: u64,
    pub foremost: u64,
    /// Whether the median slice has lately got further, or has no room to.
    pub are_flowing: bool,
}

fn doubled(time: Duration, times: u32) -> Duration {
    time * (1 << times.min(MAX_DOUBLINGS))
}

impl Care {
    /// A leader that `is_new` cannot know what has been tried, so every supplier is news to it.
    pub fn new(now: Time, slice: SourceId, is_new: bool, ground: &impl Ground) -> Care {
        Care {
            fed: now,
            acknowledged: ground.acknowledged(slice),
            tried: if is_new { Time::ZERO } else { now },
            rescues: ground.is_absent(slice).into(),
            ..Care::default()
        }
    }

    pub fn update(
        &mut self,
        (now, elapsed): (Time, Duration),
        slice: SourceId,
        is_moving: bool,
        others: Others,
        ground: &impl Ground,
    ) {
        let acknowledged = ground.acknowledged(slice);
        let before = std::mem::replace(&mut self.acknowledged, acknowledged);
        (self.is_heard, self.is_handing_over) = (ground.is_fed(slice), ground.is_handing_over(slice));
        // A filler's progress is not the source's.
        let has_stored = before < acknowledged && !ground.ends_in_zeros(slice);
        if has_stored {
            (self.tried, self.rescues, self.stalls) = (now, 0, 0);
        }
        // One that only trickles cannot be relieved, since that takes its reports.
        if self.is_heard || (has_stored && ground.lag(slice) < MOVE_TIMEOUT) {
            self.fed = now;
        }
        // A source that has nothing to store cannot be waiting for the cluster, however many others are like it.
        let is_idle = ground.is_idle(slice);
        let is_behind =
            before == acknowledged && acknowledged < if is_idle { others.foremost } else { others.usual };
        self.stuck_since = (is_behind && self.is_handing_over).then(|| self.stuck_since.unwrap_or(now));
        if !is_behind || self.is_handing_over || is_moving {
            self.stalled_for = Duration::ZERO;
        } else if is_idle || others.are_flowing {
            self.stalled_for += elapsed;
        }
    }

    pub fn note_rescue(&mut self, now: Time, cause: Cause) {
        (self.tried, self.rescues) = (now, self.rescues.saturating_add(1));
        self.stalls += u32::from(matches!(cause, Cause::Stalled(_)));
    }

    pub fn stall_timeout(&self) -> Duration {
        doubled(MOVE_TIMEOUT, self.stalls)
    }

    /// Whether a slice that nobody sends is to be tried with a supplier that has given no sign of having samples.
    /// It `is_awaited` if another will give that sign.
    pub fn is_due(
        &self,
        now: Time,
        is_absent: bool,
        fill_after: Option<Duration>,
        is_awaited: impl Fn() -> bool,
    ) -> bool {
        // Nothing would fill it again, so an operator's fill is ended unasked only for a slice that was being sent.
        if is_absent && fill_after.is_none() {
            return self.rescues == 0 && now < self.tried + MOVE_TIMEOUT;
        }
        let Some(vain) = self.rescues.checked_sub(1) else { return true };
        let longest = fill_after.unwrap_or_default().max(PATIENCE).saturating_mul(FILLS_PER_TRY);
        let waited = now.saturating_sub(self.tried);
        waited >= doubled(PATIENCE, vain) || (waited >= longest && !(is_absent && is_awaited()))
    }
}

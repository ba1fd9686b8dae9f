//! Decides whether a block's first copy goes to the source's [home](crate::model::homes).
//!
//! The dealer cannot steer input away from a home, so the source itself passes over one that is slow or has its share
//! of the backlog. Such blocks go to the frame's first two runners, as they would with no home. The source still sends
//! them only once, and has the first runner relay them to the second.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use retune_compiler::NodeId;

use crate::agent::Agent;
use crate::machine::ms;
use crate::model::block::SourceId;
use crate::model::homes::max_backlog;
use crate::model::resolved_view::ResolvedView;
use crate::{Nodes, Time};

/// Of a home's copy and a worker's, either may trail the other by this long. Only the worker's waits for a link.
pub(super) const HOME_TIMEOUT: Duration = ms(300);
/// The bounds of the exponential backoff from a slow home. Each new trial holds some blocks up.
const MIN_BACKOFF: Duration = ms(500);
const MAX_BACKOFF: Duration = ms(16_000);

#[derive(Default)]
pub(super) struct HomeUse {
    /// Until when each home that has been slow is passed over, and for how long that is.
    slow: BTreeMap<NodeId, (Time, Duration)>,
    /// The frames of the backlog for which the home had no room, in order. All others are taken to be there.
    overflowed: VecDeque<u64>,
    /// The frame after the last for which that has been decided.
    next_frame: u64,
}

/// Whether a source that has a home has chosen two nodes on other machines. Its link may be made for one crossing.
pub(super) fn crosses_twice(agent: &Agent, frame: u64, source: SourceId, chosen: &[NodeId]) -> bool {
    let beside = agent.resolved.homes.beside(agent.view(), frame, source);
    !beside.is_empty() && chosen.len() == 2 && !chosen.iter().any(|node| beside.contains(node))
}

impl HomeUse {
    /// The nodes to which a block should be offered, best first.
    pub fn holders(&mut self, agent: &Agent, frame: u64, source: SourceId) -> Nodes {
        let resolved = &agent.resolved;
        let is_usable = resolved.homes.of(&resolved.view, frame, source).is_some_and(|home| {
            self.has_room(resolved.view.marks.first_frame, frame, max_frames(resolved, frame, home))
                && self.slow.get(&home).is_none_or(|&(until, _)| agent.now >= until)
        });
        if is_usable { resolved.holders(frame, source) } else { resolved.runners(frame) }
    }

    /// A block that was offered to `home` is late, and only `stored` have it. A home is slow only against another
    /// node. If all are behind, a second crossing would add to the overload.
    pub fn was_late(&mut self, now: Time, home: NodeId, stored: &[NodeId]) {
        if stored.is_empty() || stored.contains(&home) {
            return;
        }
        let (until, backoff) = self.slow.entry(home).or_default();
        if now >= *until {
            let has_failed_trial = now < *until + *backoff + 2 * HOME_TIMEOUT;
            *backoff =
                if has_failed_trial { (*backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF) } else { MIN_BACKOFF };
            *until = now + *backoff;
        }
    }

    /// Whether the home can take `frame`, if it may hold `max_frames` of those from `first_frame` on.
    fn has_room(&mut self, first_frame: u64, frame: u64, max_frames: u64) -> bool {
        while self.overflowed.pop_front_if(|freed| *freed < first_frame).is_some() {}
        if frame >= self.next_frame {
            self.next_frame = frame + 1;
            let at_home = frame.saturating_sub(first_frame + self.overflowed.len() as u64);
            self.overflowed.extend((at_home >= max_frames).then_some(frame));
        }
        self.overflowed.binary_search(&frame).is_err()
    }
}

/// Of how many frames a home has room for the blocks of all its sources.
fn max_frames(resolved: &ResolvedView, frame: u64, home: NodeId) -> u64 {
    let (Some(run), Some(quota)) = (&resolved.run, resolved.homes.quota(&resolved.view, frame, home)) else {
        return 0;
    };
    (max_backlog(&resolved.view, &run.graph) * quota.room / quota.offered) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_home_holds_its_quota_and_no_more_however_long_a_backlog_lasts() {
        let (mut home, mut taken) = (HomeUse::default(), Vec::new());
        for frame in 0..1000_u64 {
            let first_frame = frame.saturating_sub(100);
            taken.retain(|&it| it >= first_frame);
            taken.extend(home.has_room(first_frame, frame, 30).then_some(frame));
            assert_eq!(taken.len() as u64, (frame + 1).min(30));
        }
    }

    #[test]
    fn the_backoff_grows_while_a_home_trails_others_and_begins_afresh_once_it_has_kept_up() {
        let (mut home, [node, worker]) = (HomeUse::default(), [0, 1].map(NodeId));
        home.was_late(ms(5000), node, &[]);
        home.was_late(ms(5000), node, &[node]);
        assert!(home.slow.is_empty());
        let ends = [5000, 5100, 5900, 7300, 60_000].map(|now| {
            home.was_late(ms(now), node, &[worker]);
            home.slow[&node].0
        });
        assert_eq!(ends, [5500, 5500, 6900, 9300, 60_500].map(ms));
    }
}

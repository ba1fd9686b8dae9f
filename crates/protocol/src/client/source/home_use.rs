//! Decides whether a block's first copy goes to the source's [home](crate::model::homes).
//!
//! The source passes over a home that is late, that has its share of the backlog, or that the dealer spares because
//! its machine is weak. Such blocks go to the frame's first two runners, as they would with no home. The source still sends
//! them only once, and has the first runner relay them to the second.

use std::collections::VecDeque;

use retune_compiler::NodeId;

use super::lanes::Lanes;
use crate::Nodes;
use crate::agent::Agent;
use crate::model::block::SourceId;
use crate::model::homes::max_backlog;
use crate::model::resolved_view::ResolvedView;

#[derive(Default)]
pub(super) struct HomeUse {
    /// The frames of the backlog for which the home had no room, in order. All others are taken to be there.
    overflowed: VecDeque<u64>,
    /// The frame after the last for which that has been decided.
    next_frame: u64,
}

impl HomeUse {
    /// The nodes to which a block should be offered, best first.
    pub fn holders(&mut self, agent: &Agent, lanes: &Lanes, frame: u64, source: SourceId) -> Nodes {
        let resolved = &agent.resolved;
        let is_usable = resolved.homes.of(&resolved.view, frame, source).is_some_and(|home| {
            self.has_room(resolved.view.marks.first_frame, frame, max_frames(resolved, frame, home))
                && !lanes.is_lagging(agent.now, home)
                && !resolved.deals.is_spared(home)
        });
        if is_usable { resolved.holders(frame, source) } else { resolved.runners(frame) }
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
}

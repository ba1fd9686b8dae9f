//! Sums up what the nodes have measured of a proposed plan and of the present one.

use std::collections::BTreeSet;
use std::time::Duration;

use retune_compiler::{Crew, NodeId};

use super::rehearsal::has_readers;
use crate::controller::observed::Observed;
use crate::model::succession::{Difference, owners};
use crate::model::view::PlanEntry;
use crate::wire::report::{FrameTime, RehearsalReport};

/// A plan that loads its cores beyond this has no room to spare.
const FULL_LOAD: f64 = 0.9;
/// A shadow is crowded out, or bound by a link, if it spends this share of the time so on some node.
const CROWDED_SHARE: f64 = 0.5;
const LINK_BOUND_SHARE: f64 = 0.6;
/// It is also crowded out if the two plans together load the cores beyond this.
const CROWDED_LOAD: f64 = 0.8;

/// What the cores allow under one plan.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Speed {
    /// The least time between frames.
    pub period: Duration,
    /// The least time that one frame takes.
    pub latency: Duration,
}

/// The state of a rehearsal at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Measurements {
    pub proposed: Speed,
    pub present: Speed,
    pub difference: Difference,
    /// How many nodes the proposed plan has work for.
    pub workers: usize,
    /// Whether most of those have timed all their tasks, and whether more are at it than have.
    /// Neither holds if it has a piece that no reader needs.
    pub is_timed: bool,
    pub is_being_timed: bool,
    /// Frames a second.
    pub input_rate: f64,
    pub output_rate: f64,
    pub has_backlog: bool,
    /// Whether no output can stall, as nobody reads or no input has come yet.
    pub is_unread: bool,
    /// How much further the shadow trails the readers than any live work does.
    pub lag: Duration,
    pub is_crowded_out: bool,
    /// A node at which the shadow mostly waits for answers to cross a link.
    pub link_bound: Option<NodeId>,
}

impl Measurements {
    /// Of the plan that has been proposed for `nodes`.
    pub fn new(seen: Observed, proposed: &PlanEntry, nodes: &[NodeId]) -> Measurements {
        let (view, frame) = (seen.view(), seen.running().graph.frame as f64);
        let report = |node| seen.report(node)?.rehearsal.filter(|it| it.epoch == proposed.epoch);
        let reports = || view.roster.serving().filter_map(|node| Some((node, report(node)?)));
        let speed = |nodes: &[NodeId], time: fn(RehearsalReport) -> FrameTime| {
            Speed::of(&Vec::from_iter(nodes.iter().map(|&node| report(node).map(time).unwrap_or_default())))
        };
        let worst =
            |lag: fn(RehearsalReport) -> Duration| reports().map(|it| lag(it.1)).max().unwrap_or_default();
        let timed = reports().filter(|(_, it)| it.proposed.is_whole).count();
        let pieces = &proposed.plan.pieces;
        let workers = match pieces.iter().any(|piece| piece.crew == Crew::Holders) {
            true => nodes.len(),
            false => BTreeSet::from_iter(pieces.iter().flat_map(owners)).len(),
        };
        let compiled = |entry: &PlanEntry| seen.running().plans.get(&entry.epoch);
        let present = view.plans.log.last().filter(|it| it.revision == proposed.revision);
        let plans = present.and_then(compiled).zip(compiled(proposed));
        let mut measured = Measurements {
            difference: plans.map(|(old, new)| Difference::between(old, new)).unwrap_or_default(),
            workers,
            proposed: speed(nodes, |it| it.proposed),
            present: speed(&view.plans.basis, |it| it.present),
            is_timed: 2 * timed > workers,
            is_being_timed: reports().filter(|(_, it)| it.is_timing).count() > timed,
            input_rate: seen.flow().ingress.rate() / frame,
            output_rate: seen.flow().delivery.rate() / frame,
            has_backlog: view.marks.ingested.0 > view.marks.delivered.0 + view.marks.window,
            is_unread: !has_readers(seen) || view.marks.ingested.0 == 0,
            lag: worst(|it| it.lag).saturating_sub(worst(|it| it.live_lag)),
            is_crowded_out: reports().any(|(_, it)| it.crowded_out >= CROWDED_SHARE),
            link_bound: reports().find(|(_, it)| it.link_bound >= LINK_BOUND_SHARE).map(|(node, _)| node),
        };
        let both = measured.present.period + measured.proposed.period;
        measured.is_crowded_out |= both.as_secs_f64() * measured.output_rate >= CROWDED_LOAD;
        measured
    }

    /// The share of the time that the busiest cores would work under the proposed plan. Either rate alone shows bursts,
    /// as sources or readers catch up.
    pub fn load(&self) -> f64 {
        self.proposed.period.as_secs_f64() * self.input_rate.min(self.output_rate)
    }

    /// The frames a second that the proposed plan must carry.
    pub fn pace(&self) -> f64 {
        match (self.is_unread, self.has_backlog) {
            (true, _) => self.input_rate,
            (false, true) => self.output_rate,
            (false, false) => self.input_rate.min(self.output_rate),
        }
    }

    /// How much longer the cores take over one frame than they do now.
    pub fn step(&self) -> Duration {
        self.proposed.latency.saturating_sub(self.present.latency)
    }

    /// Whether the present plan goes as fast as it can.
    pub fn is_at_limit(&self) -> bool {
        self.has_backlog || self.present.period.as_secs_f64() * self.input_rate >= FULL_LOAD
    }
}

impl Speed {
    /// On nodes that take these times. Each does its own shards, and frames are dealt to fill the time that is left.
    fn of(times: &[FrameTime]) -> Speed {
        let longest = |time: fn(&FrameTime) -> Duration| times.iter().map(time).max().unwrap_or_default();
        let mut held = Vec::from_iter(times.iter().map(|time| time.held).filter(|held| !held.is_zero()));
        held.sort_unstable();
        let usual = held.get(held.len() / 2).copied().unwrap_or_default();
        let rate =
            |time: &FrameTime| if time.held.is_zero() { usual } else { time.held }.as_secs_f64().recip();
        let lost: f64 = times.iter().map(|time| time.shards.as_secs_f64() * rate(time)).sum();
        let shared = Duration::try_from_secs_f64((1.0 + lost) / times.iter().map(rate).sum::<f64>());
        Speed {
            period: longest(|time| time.shards).max(shared.unwrap_or_default()),
            latency: longest(|time| time.shards_in_turn) + usual,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::machine::ms;

    /// The period and the latency, for each node's milliseconds for its shards and for a frame that it holds.
    fn speed(times: [(u64, u64); 2]) -> [u128; 2] {
        let Speed { period, latency } = Speed::of(&times.map(|(shards, held)| FrameTime {
            shards: ms(shards),
            shards_in_turn: ms(shards),
            held: ms(held),
            is_whole: true,
        }));
        [period, latency].map(|time| (time + ms(1) / 2).as_millis())
    }

    #[test]
    fn shards_go_at_the_pace_of_the_busiest_node_and_frames_fill_what_is_left() {
        assert_eq!(speed([(30, 0), (50, 0)]), [50, 50]);
        assert_eq!(speed([(0, 100), (0, 300)]), [75, 300]);
        assert_eq!(speed([(20, 100), (40, 0)]), [80, 140]);
        assert_eq!(speed([(0, 100), (400, 0)]), [400, 500]);
    }
}

//! Plans that are refused before they are proposed, because their shape alone would hold output up.
//!
//! Whether a plan is quick enough is left to its probation. Only those that have no guard are judged by a forecast.

use std::time::Duration;

use retune_compiler::{Compiled, Crew, Machines, bytes_text, predict, serial_seconds};
use retune_graph::{Position, Slice, StageId};

use super::planner::Planner;
use crate::controller::progress::flow::Gauge;
use crate::controller::progress::frontier::Frontier;
use crate::estimate::SLACK;
use crate::model::awaited::{Awaited, makers};
use crate::model::frames::filling;
use crate::model::view::Subscription;
use crate::settings::{BEARABLE, MAX_STALL};
use crate::wire::report::ConsumerReport;

/// Frames are dealt one by one, so a node may get two longer units in a row, and output then waits for both.
const MAX_TASK_TIME: Duration = MAX_STALL.checked_div(2).unwrap();
/// A plan is taken to carry a load if its forecast reaches this share of it, since forecasts err.
pub(super) const MIN_SHARE_OF_LOAD: f64 = 0.9;
/// If even the present plan can hardly carry the load, a new one need reach only this share of its rate.
pub(in crate::controller) const MIN_SHARE_OF_PRESENT: f64 = 0.5;

/// How the stream was moving at one moment.
#[derive(Clone, Default)]
pub(in crate::controller) struct Traffic {
    pub ingress: Gauge,
    pub delivery: Gauge,
    pub frontier: Frontier,
    pub consumers: Vec<ConsumerReport>,
    /// Whether a consumer that the stream has reached has had any output.
    pub has_delivered: bool,
    /// Whether one more plan would push out one that a reader lives on.
    pub is_oldest_plan_needed: bool,
}

impl Traffic {
    fn consumer_of(&self, subscription: &Subscription) -> Option<&ConsumerReport> {
        self.consumers
            .iter()
            .find(|it| it.subscription == subscription.name && it.output == subscription.output)
    }
}

impl Planner {
    pub(in crate::controller) fn present_plan(&self) -> Option<&Compiled> {
        self.run.plans.get(&self.view.plans.log.last()?.epoch).map(|plan| &**plan)
    }

    /// Why no plan can be added now, if the view is full and a reader would lose the plan that it lives on.
    pub(in crate::controller) fn too_many_plans(&self) -> Option<String> {
        let why = "earlier switches are still under way, and output needs the oldest of their plans; \
                   try again when `retune status` lists fewer plans, or switch with --stop-the-world";
        self.traffic.is_oldest_plan_needed.then(|| why.into())
    }

    /// State advances only as far as somebody asks. If `new` ties an output to state that has been left behind,
    /// that output must wait until the state has caught up.
    pub(in crate::controller) fn lagging_state(&self, new: &Compiled) -> Option<String> {
        let (present, graph) = (self.present_plan()?, &new.graph);
        let bearable = self.traffic.delivery.over(BEARABLE);
        // At the very start, a consumer may tell of output before its source has told of the input.
        let is_starting = self.view.marks.ingested == Position(0);
        let is_fed = self.traffic.ingress.rate() > 0.0 || (is_starting && self.traffic.has_delivered);
        if (bearable == 0 && !is_fed) || !graph.is_sequential() {
            return None;
        }
        // A reader that starts in the future neither waits for state nor draws on it.
        let frontier = &self.traffic.frontier;
        let has_begun = |subscription: &&Subscription| {
            frontier.covers(subscription.output, subscription.confirmed)
                && self.traffic.consumer_of(subscription).is_none_or(|consumer| frontier.admits(consumer))
        };
        let readers = self.view.subscriptions.iter().filter(has_begun).map(|subscription| {
            let stream = graph.outputs[subscription.output].stream;
            // What has come in order shows how far the slowest of its shards has got.
            let delivered = self.traffic.consumer_of(subscription).map_or(0, |consumer| consumer.delivered);
            // A best-effort subscription that the floor has passed goes on from there at the earliest.
            let passed = if subscription.is_best_effort { self.view.marks.floor } else { Position(0) };
            let at = graph.position_of(stream, subscription.confirmed.max(delivered)).max(passed);
            (subscription, Awaited::new(present, stream, &subscription.slice), at)
        });
        let readers: Vec<_> = readers.collect();
        let (marks, unit) = (&self.view.marks, present.plan.pieces.iter().map(|piece| piece.span).max()?);
        readers.iter().find_map(|&(subscription, ref tied, at)| {
            let stream = graph.outputs[self.traffic.consumer_of(subscription)?.output].stream;
            // At the start of a backlog, a reader that waits for no state runs ahead faster than we hear of it.
            let may_be_at = if is_fed && at.0 < marks.window { at.max(marks.ingested) } else { at };
            let is_near = |at: Position| at.0 + unit + bearable >= may_be_at.0;
            let near =
                || readers.iter().filter(|reader| is_near(reader.2)).map(|reader| &reader.1).chain([tied]);
            // Each shard has a state of its own, which only those who read its part of an output draw on.
            let lags = |stage: StageId, slice: &Slice| {
                let written = graph[stage].writes[0].stream;
                // A guest that is about to join has no state yet.
                let Some(piece) = present.piece_of(written) else { return false };
                graph[stage].is_sequential()
                    && !is_near(marks.floor)
                    && !makers(present, written, slice)
                        .all(|shard| near().any(|it| it.includes(piece, shard)))
            };
            let stage =
                Awaited::new(new, stream, &subscription.slice).0.iter().find_map(|(&piece, slices)| {
                    let mut stages = new.plan.pieces[piece].stages.iter().copied();
                    stages.find(|&stage| slices.iter().any(|slice| lags(stage, slice)))
                })?;
            Some(format!(
                "`{}` would stall until the state of `{}` had caught up; \
                 first read the whole of the outputs that follow from it",
                graph[stream].name, graph[stage].name
            ))
        })
    }

    /// Why `new` cannot carry the load on these nodes, if it cannot. Nothing is refused before work has been timed.
    pub(in crate::controller) fn shortfall(&self, new: &Compiled) -> Option<String> {
        let (view, present) = (&self.view, predict(self.present_plan()?, self.measured_basis.as_ref()?));
        let new = predict(new, &self.measured);
        // Either rate alone shows bursts, as sources or readers catch up.
        let load = self.traffic.ingress.rate().min(self.traffic.delivery.rate());
        let (present_rate, new_rate) = (present.positions_per_second, new.positions_per_second);
        let is_behind = view.marks.ingested.0 > view.marks.delivered.0 + view.marks.window;
        let is_at_limit = is_behind || MIN_SHARE_OF_LOAD * present_rate < load;
        let is_enough = new_rate >= MIN_SHARE_OF_LOAD * load
            || (is_at_limit && new_rate >= MIN_SHARE_OF_PRESENT * present_rate);
        let text = |rate: f64| bytes_text((rate * present.rate / present.positions_per_second) as u64);
        (!is_enough && new_rate.is_finite()).then(|| {
            format!(
                "that plan is expected to carry {}/s, and {}/s are flowing; switch all the same with --force \
                 (`force` in Python and HTTP)",
                text(new_rate),
                text(load)
            )
        })
    }

    /// Whether the switch takes the input away from some nodes. An old plan that runs where the input is then loses them
    /// too, and cannot guard the new one.
    pub(in crate::controller) fn weakens_the_guard(&self) -> bool {
        let follows_input =
            |plan: &Compiled| plan.plan.pieces.iter().any(|piece| piece.crew == Crew::Holders);
        self.present_plan().is_some_and(follows_input)
            && self.view.plans.basis.iter().any(|node| self.nodes.binary_search(node).is_err())
    }

    /// Why `new` must not be chosen even by force, if it is slower and its frames would come too far apart.
    pub(in crate::controller) fn rare_frames(&self, new: &Compiled) -> Option<String> {
        let period = |rate: f64| Duration::try_from_secs_f64(new.graph.frame as f64 / rate).ok();
        let present =
            period(predict(self.present_plan()?, self.measured_basis.as_ref()?).positions_per_second)?;
        let new = period(predict(new, &self.measured).positions_per_second)?;
        let spacing = period(self.traffic.ingress.rate().max(self.traffic.delivery.rate()))?;
        let is_read = !self.traffic.consumers.is_empty();
        (is_read && new.mul_f64(MIN_SHARE_OF_LOAD) > present && new > spacing + BEARABLE).then(|| {
            format!(
                "that plan is expected to make only one frame in {} ms, so output would stall",
                new.as_millis()
            )
        })
    }

    /// By the cost model, how much longer the cores take over one output under `new` than they do now.
    pub(super) fn forecast_step(&self, new: &Compiled) -> Duration {
        let Some(present) = self.present_plan() else { return Duration::ZERO };
        let before = serial_seconds(present, self.measured_basis.as_ref().unwrap_or(&self.measured));
        Duration::try_from_secs_f64(serial_seconds(new, &self.measured) - before).unwrap_or_default()
    }

    /// Why `new` must not be chosen even by force, if it is slower over a frame than the present plan, and takes longer
    /// than output may stall. With several frames under way it would stall by itself, long after its guard has gone.
    pub(super) fn slow_frames(&self, new: &Compiled) -> Option<String> {
        let (step, is_read) = (self.forecast_step(new), !self.traffic.consumers.is_empty());
        let time = Duration::try_from_secs_f64(serial_seconds(new, &self.measured)).ok()?;
        let is_uneven = time > MAX_STALL + SLACK && self.traffic.ingress.over(time) > 2 * new.graph.frame;
        (is_read && self.measured_basis.is_some() && step > SLACK && is_uneven).then(|| {
            format!(
                "that plan is expected to take {} ms longer over a frame than the present one, so output would stall; \
                 split each frame among more nodes, or switch with --stop-the-world",
                step.as_millis()
            )
        })
    }

    /// Whether the plan has units of more than a frame that would stall output. A unit starts only when all its input
    /// has come, and nothing of it comes out until it is done.
    pub(in crate::controller) fn has_slow_units(&self, new: &Compiled) -> bool {
        let (ingress, frame) = (&self.traffic.ingress, new.graph.frame);
        let is_slow_to_fill = || ingress.rate() > 0.0 && filling(new) > frame + ingress.over(BEARABLE);
        new.plan.pieces.iter().any(|piece| piece.span > frame)
            && (is_slow_to_fill()
                || self.is_slow_to_fill_from_a_backlog(new)
                || longest_task(new, &self.measured) > MAX_TASK_TIME)
    }

    /// Behind a backlog, units fill only as fast as the plan itself can go, however fast the input comes.
    fn is_slow_to_fill_from_a_backlog(&self, new: &Compiled) -> bool {
        let (marks, rate) = (&self.view.marks, predict(new, &self.measured).positions_per_second);
        let is_behind = marks.ingested.0 > marks.delivered.0 + marks.window;
        // The forecast for a chain can be out by a factor of two, but the output shows how fast the present one goes.
        let delivery = self.traffic.delivery.rate();
        let is_chain_behind =
            new.graph.is_sequential() && marks.ingested.0 > marks.delivered.0 + marks.window / 2;
        let rate = if is_chain_behind && delivery > 0.0 { rate.min(delivery) } else { rate };
        self.measured_basis.is_some()
            && (is_behind || is_chain_behind || rate < self.traffic.ingress.rate())
            && filling(new) as f64 > rate * BEARABLE.as_secs_f64()
    }

    /// Why `new` must not be chosen, if its units are too long and the present plan's are shorter.
    pub(in crate::controller) fn long_units(&self, new: &Compiled) -> Option<String> {
        let longest = |plan: &Compiled| plan.plan.pieces.iter().map(|piece| piece.span).max();
        let is_longer = longest(new) > longest(self.present_plan()?);
        (is_longer && self.has_slow_units(new))
            .then(|| "its units are so long that output would stall between them".into())
    }
}

/// Of the tasks that span more than a frame, on a median node.
fn longest_task(plan: &Compiled, machines: &Machines) -> Duration {
    let mut speeds: Vec<f64> = machines.nodes.iter().map(|node| node.speed * node.cores as f64).collect();
    speeds.sort_by(f64::total_cmp);
    let speed = speeds.get(speeds.len() / 2).copied().unwrap_or(1.0);
    let pieces = plan.plan.pieces.iter().zip(predict(plan, machines).piece_seconds).enumerate();
    let times =
        pieces.filter(|(_, (piece, _))| piece.span > plan.graph.frame).map(|(index, (piece, seconds))| {
            seconds * piece.span as f64 / (plan.shard_count(index, 0) as f64 * speed)
        });
    Duration::try_from_secs_f64(times.fold(0.0, f64::max)).unwrap_or(Duration::MAX)
}

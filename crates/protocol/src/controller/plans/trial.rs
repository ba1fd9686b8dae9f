//! Calls a switch off if the new plan cannot do without the old one's help. Forecasts err, and this needs none.
//!
//! Each reader tries a new plan for itself (`consumer/trial.rs`), and reports how often the old one had to stand in.
//! The way back is an ordinary switch to the old plan, which is still in force and keeps output flowing meanwhile.
//!
//! A reader may lie, and no node could tell it from one that is really served late. So a complaint that other readers of
//! the same tasks contradict calls nothing off. Nor is it dismissed: the old plan stays for that reader, while it says so.

use std::collections::HashMap;
use std::time::Duration;

use retune_compiler::{Compiled, NodeId};

use super::Switcher;
use super::planner::Approved;
use super::switch::SwitchRequest;
use crate::controller::observed::Observed;
use crate::controller::progress::reports::Reader;
use crate::machine::ms;
use crate::model::awaited::makers;
use crate::model::view::{PlanEntry, Plans, State, Subscription};
use crate::settings::{MAX_HELPS, RETIRE_TIMEOUT, TRIAL_TIMEOUT};
use crate::wire::report::ConsumerReport;
use crate::wire::request::Target;
use crate::{Epoch, Time};

/// A plan that was called off is not tried again for this long.
const BAN_TIME: Duration = ms(60_000);

/// The last switch while it can still be called off, and the last that was. A new leader knows neither.
#[derive(Default)]
pub struct Trials {
    way_back: Option<WayBack>,
    called_off: Option<(Time, Failed)>,
    /// The epoch of the old plan that stays for readers whose complaint was contradicted. There is room for only one.
    kept: Option<Epoch>,
}

/// How things were before the switch to the plan of `epoch`.
struct WayBack {
    epoch: Epoch,
    /// The epoch of the plan that was in charge.
    from: Option<Epoch>,
    nodes: Vec<NodeId>,
    without: Vec<NodeId>,
    target: Target,
    last_ordered: Epoch,
}

/// A plan that has failed its trial.
#[derive(Clone)]
pub struct Failed {
    epoch: Epoch,
    summary: String,
    nodes: Vec<NodeId>,
    /// The epoch of the last plan before it that an operator asked for.
    last_ordered: Epoch,
    why: String,
}

impl Failed {
    /// Whether that is much the same plan. Other shares or spans would not save it.
    pub fn resembles(&self, plan: &Compiled, nodes: &[NodeId]) -> bool {
        self.nodes == nodes && self.summary == plan.summary()
    }
}

impl Trials {
    /// The plan of `epoch` is about to be committed, and `before` has yet to show anything of it.
    pub fn begin(&mut self, epoch: Epoch, before: &Plans) {
        self.way_back = Some(WayBack {
            epoch,
            from: before.log.last().map(|entry| entry.epoch),
            nodes: before.basis.clone(),
            without: before.without.clone(),
            target: before.target.clone(),
            last_ordered: before.last_ordered,
        });
    }

    /// The way back from `failed` is being committed. It cannot be called off in turn.
    ///
    /// The view no longer counts the failed plan as ordered, so that no later leader says that the switch was made.
    pub fn call_off(&mut self, now: Time, failed: Failed, plans: &mut Plans) {
        plans.last_ordered = failed.last_ordered;
        (self.called_off, self.kept) = (Some((now, failed)), None);
    }

    /// Why the switch to the plan of `epoch` was called off, if it was.
    pub fn why_called_off(&self, epoch: Epoch) -> Option<&str> {
        let (_, failed) = self.called_off.as_ref()?;
        // It has a later epoch than it was proposed with if stragglers were left out.
        (failed.last_ordered.next()..=failed.epoch).contains(&epoch).then_some(&failed.why)
    }

    pub fn banned(&self, now: Time) -> Option<Failed> {
        self.called_off.as_ref().filter(|&&(at, _)| now < at + BAN_TIME).map(|(_, failed)| failed.clone())
    }
}

/// The plans for which an older one may stand in. There are none while a held plan waits for the older ones to go.
///
/// It is not only the newest. A plan that is called off, or followed by a drain, is in charge up to the next cut.
fn helped_plans(log: &[PlanEntry]) -> &[PlanEntry] {
    log.get(1..).filter(|newer| !newer.iter().any(|entry| entry.held)).unwrap_or_default()
}

/// What follows from a reader's complaint about the newest plan.
pub enum TrialVerdict {
    /// The complaint stands, so this old plan is to be proposed again.
    CallOff(Approved),
    /// Other readers contradict it, so the old plan stays for that reader alone. The text is for `retune why`.
    KeepOldPlan(String),
}

impl Switcher {
    /// The readers that have reached the newest plan, and still rely on an older one.
    fn trying_readers<'a>(&self, seen: Observed<'a>) -> impl Iterator<Item = &'a ConsumerReport> {
        let newest = helped_plans(&seen.view().plans.log).last();
        newest.into_iter().flat_map(move |entry| self.readers_trying(seen, entry.epoch))
    }

    fn readers_trying<'a>(
        &self,
        seen: Observed<'a>,
        epoch: Epoch,
    ) -> impl Iterator<Item = &'a ConsumerReport> {
        let epoch = Some(epoch).filter(|_| seen.now < self.switched + TRIAL_TIMEOUT);
        seen.consumers().filter_map(move |(reader, stream)| {
            let is_unfinished = reader.delivered < seen.running().length(stream);
            reader.trial.is_some_and(|trial| Some(trial.epoch) == epoch && is_unfinished).then_some(reader)
        })
    }

    /// Whether this old plan must stay, for a trial or for a reader that has come out of one still needing it.
    pub(super) fn stands_by(&self, seen: Observed, old: &PlanEntry) -> bool {
        let tried = helped_plans(&seen.view().plans.log).iter();
        let mut trying = tried.flat_map(|entry| self.readers_trying(seen, entry.epoch));
        trying.any(|reader| reader.epoch == old.epoch)
            || (self.kept_plan(seen) == Some(old.epoch) && self.may_stay(seen, old))
    }

    /// Whether a reader beyond the cut can no longer keep an old plan by saying that it needs it. The trial is over, and
    /// a drain waits, or the view has no room for another plan. A liar could otherwise put those off for ever.
    pub(super) fn must_clear_old_plans(&self, seen: Observed) -> bool {
        let view = seen.view();
        let is_draining = || view.roster.iter().any(|(_, member)| member.state == State::Draining);
        seen.now > self.switched + TRIAL_TIMEOUT && (self.needs_place(seen) || is_draining())
    }

    /// Whether nothing waits for this old plan to go, as a drain, an amendment or a stopped world does.
    fn may_stay(&self, seen: Observed, old: &PlanEntry) -> bool {
        let view = seen.view();
        let teams = old.plan.pieces.iter().flat_map(|piece| piece.crew.teams());
        let mut owners = teams.flat_map(|team| &team.shards).filter_map(|shard| shard.nodes.first());
        helped_plans(&view.plans.log).last().is_some_and(|newest| newest.revision == old.revision)
            && !self.must_clear_old_plans(seen)
            && owners.all(|&node| view.roster.serves(node))
            && view
                .roster
                .iter()
                .all(|(node, member)| member.state != State::Draining && !view.roster.has_shrunk(node, old))
    }

    /// Whether the reader says that the newest plan has failed. One that still needs help as the trial ends does.
    fn complains(&self, seen: Observed, reader: &ConsumerReport) -> bool {
        let is_ending = seen.now + RETIRE_TIMEOUT > self.switched + TRIAL_TIMEOUT;
        reader.trial.is_some_and(|trial| trial.helps > if is_ending { 0 } else { MAX_HELPS })
    }

    /// The epoch of the plan that is kept, while it is in force and a reader relies on it.
    fn kept_plan(&self, seen: Observed) -> Option<Epoch> {
        let kept = self.trials.kept.filter(|&kept| is_old_plan(seen, kept))?;
        let relies_on_it = |(reader, stream): Reader| {
            reader.epoch == kept
                && reader.trial.is_some()
                && reader.delivered < seen.running().length(stream)
                && subscription_of(seen, reader).is_some()
        };
        seen.consumers().any(relies_on_it).then_some(kept)
    }

    /// The subscription of a reader whose complaint stands: some shard works for it, and for no reader that has no
    /// complaint. One that trails does not count, since it gets what was made long ago. A complaint also stands if its
    /// reader's old plan cannot be kept, because another one is.
    fn upheld_complaint<'a>(&self, seen: Observed<'a>) -> Option<&'a Subscription> {
        let mut complaining =
            self.trying_readers(seen).filter(|reader| self.complains(seen, reader)).peekable();
        complaining.peek()?;
        let (view, run) = (seen.view(), seen.running());
        let plan = run.plans.get(&view.plans.log.last()?.epoch)?;
        let reading = |reader: &ConsumerReport| {
            let (subscription, stream) =
                (subscription_of(seen, reader)?, run.graph.outputs[reader.output].stream);
            let shards = makers(plan, stream, &subscription.slice).map(move |shard| (stream, shard));
            Some((subscription, shards, run.graph.position_of(stream, reader.delivered).0))
        };
        // For each shard, how far its foremost reader without a complaint has got.
        let mut witnessed = HashMap::new();
        let content =
            seen.consumers().map(|(reader, _)| reader).filter(|reader| !self.complains(seen, reader));
        for (_, shards, at) in content.filter_map(reading) {
            shards.for_each(|shard| {
                _ = witnessed.entry(shard).and_modify(|far| *far = at.max(*far)).or_insert(at)
            });
        }
        let kept = self.kept_plan(seen);
        complaining.find_map(|reader| {
            let (subscription, mut shards, at) = reading(reader)?;
            let is_witnessed =
                |shard| witnessed.get(&shard).is_some_and(|far| far + view.marks.window / 2 >= at);
            let can_keep = kept.is_none_or(|kept| kept == reader.epoch) || !is_old_plan(seen, reader.epoch);
            (!can_keep || !shards.all(is_witnessed)).then_some(subscription)
        })
    }

    /// Whether the last switch may yet be called off, or is being. Nobody waits for the verdict of a stream at rest.
    pub fn is_on_trial(&self, seen: Observed) -> bool {
        let is_tried = self.trying_readers(seen).any(|it| !self.complains(seen, it))
            || self.upheld_complaint(seen).is_some();
        (is_tried && seen.flow().is_moving())
            || self.order.as_ref().is_some_and(|order| order.undoes.is_some())
    }

    /// For a reader whose complaint about the plan of `epoch` does not stand.
    fn keep_old_plan(&mut self, seen: Observed, epoch: Epoch) -> Option<TrialVerdict> {
        let complaint = self
            .trying_readers(seen)
            .filter(|reader| self.complains(seen, reader) && is_old_plan(seen, reader.epoch))
            .find_map(|reader| Some((reader.epoch, &subscription_of(seen, reader)?.name)));
        let (old, name) = complaint.filter(|_| self.kept_plan(seen).is_none())?;
        let reason = format!(
            "a reader of the subscription `{name}` finds epoch {epoch} late, and so far others of that output \
             do not; epoch {old} stays for as long as that reader needs it"
        );
        self.trials.kept = Some(old);
        Some(TrialVerdict::KeepOldPlan(reason))
    }

    /// Weighs the readers' complaints about the newest plan. `None` if nothing is to be done.
    pub fn review_trial(&mut self, seen: Observed) -> Option<TrialVerdict> {
        let view = seen.view();
        let (Some(way_back), [.., old, new]) = (&self.trials.way_back, &view.plans.log[..]) else {
            return None;
        };
        let can_return = (way_back.from, way_back.epoch) == (Some(old.epoch), new.epoch)
            && old.revision == view.amendments.revision()
            && way_back
                .nodes
                .iter()
                .all(|&node| view.roster.serves(node) && !view.roster.has_shrunk(node, old));
        if !can_return || !seen.flow().is_moving() || self.switching.is_some() {
            return None;
        }
        let Some(subscription) = self.upheld_complaint(seen) else {
            return self.keep_old_plan(seen, new.epoch);
        };
        let why = format!(
            "the new plan kept being late with its outputs, which the old one made instead, \
             says a reader of the subscription `{}`",
            subscription.name
        );
        let plans = &seen.running().plans;
        let (Some(plan), Some(tried)) = (plans.get(&old.epoch).cloned(), plans.get(&new.epoch)) else {
            return None;
        };
        let (summary, tried_on) = (tried.summary(), view.plans.basis.clone());
        let WayBack { epoch, nodes, without, target, last_ordered, .. } =
            self.trials.way_back.take().expect("it was just seen");
        let reason = format!("epoch {epoch} is called off, because {why}");
        let undoes = Some(Failed { epoch, summary, nodes: tried_on, last_ordered, why });
        self.order = Some(SwitchRequest { undoes, ..SwitchRequest::new(without, target) });
        Some(TrialVerdict::CallOff(Approved { plan, nodes, held: false, reason }))
    }
}

fn subscription_of<'a>(seen: Observed<'a>, reader: &ConsumerReport) -> Option<&'a Subscription> {
    let mut subscriptions = seen.view().subscriptions.iter();
    subscriptions.find(|it| it.name == reader.subscription && it.output == reader.output)
}

fn is_old_plan(seen: Observed, epoch: Epoch) -> bool {
    seen.view().plans.log.iter().rev().skip(1).any(|entry| entry.epoch == epoch)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use retune_compiler::Plan;
    use retune_graph::Position;

    use super::*;
    use crate::ViewVersion;

    /// Of the epochs 1 to 3, if this one is held.
    fn helped(held: Option<u64>) -> Vec<u64> {
        let log = [1, 2, 3].map(|epoch| PlanEntry {
            epoch: Epoch(epoch),
            since: ViewVersion(epoch),
            cut: Position(epoch),
            plan: Arc::new(Plan { pieces: Vec::new() }),
            revision: 0,
            held: held == Some(epoch),
            packed: Default::default(),
        });
        helped_plans(&log).iter().map(|entry| entry.epoch.0).collect()
    }

    #[test]
    fn a_plan_keeps_its_stand_in_whatever_switch_follows_it() {
        assert_eq!([None, Some(1)].map(helped), [[2, 3], [2, 3]]);
    }

    #[test]
    fn no_trial_holds_up_a_stopped_world_even_if_another_switch_follows() {
        assert!(helped(Some(3)).is_empty() && helped(Some(2)).is_empty());
    }
}

//! Watches a plan that has just been committed, and decides whether it is kept or undone.
//!
//! Nothing is predicted: the plan is in charge, and the old one guards it at each reader. It is undone if it keeps
//! needing that help, or if it falls behind. Readers may lie, so the nodes must bear either out.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;
use retune_graph::Position;

use super::old_plans::is_served_by;
use super::refusals::{MIN_SHARE_OF_LOAD, MIN_SHARE_OF_PRESENT};
use crate::controller::observed::Observed;
use crate::controller::progress::reports::Reader;
use crate::machine::ms;
use crate::model::succession::owners;
use crate::model::view::{Motive, PlanEntry, Plans};
use crate::settings::{CONTACT_TIMEOUT, PROBATION_TIMEOUT};
use crate::wire::report::NodeReport;
use crate::wire::request::Target;
use crate::{Epoch, Time};

/// Reports come a few times a second, so a shorter time shows neither a pace nor a rest.
const STRETCH: Duration = ms(1000);
/// Force excuses a plan that is short of cores. One that falls far behind while no node uses this part of a core is
/// short of links, and holds up the input on them too.
const BUSY_CORE: f64 = 1.0 / 3.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Keep,
    Undo(Flaw),
}

/// Why a plan is undone.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Flaw {
    #[error(
        "the new plan kept needing the old one's help, and output would have stalled without it; split each frame \
         among more nodes, keep slow links out of the plan, or switch with --stop-the-world"
    )]
    NeedsHelp,
    #[error("the new plan gave work to a node that crawls; `retune why` names it")]
    Crawls,
    /// It delivered this share of the load.
    #[error(
        "the new plan fell behind, and carried only {:.0}% of the load; switch all the same with --force (`force` in \
         Python and HTTP)", 100.0 * .0
    )]
    FallsBehind(f64),
    #[error(
        "the new plan carried only {:.0}% of the load while the cores were idle, so the links cannot carry it; keep slow \
         links out of the plan", 100.0 * .0
    )]
    WaitsForLinks(f64),
}

pub struct Probation {
    pub epoch: Epoch,
    pub motive: Motive,
    /// Whether it does without nodes that were slow to prepare.
    pub is_short_handed: bool,
    /// What a commit changes, as it was before.
    before: (Vec<NodeId>, Target, Vec<NodeId>),
    /// Positions a second that it must deliver, if as many come. `None` if any pace will do.
    least_rate: Option<f64>,
    progress: Progress,
    /// When it was committed, and how far the input had got then.
    committed: (Time, Position),
    /// When output first passed the cut, and how far it got then.
    began: Option<(Time, Position)>,
    /// The same for the stretch over which its pace is being measured.
    stretch: (Time, Position),
    /// Whether work has waited on the nodes throughout that stretch. If not, they are not what holds output up.
    is_busy: bool,
    /// Each node's time on tasks when the plan began.
    work: BTreeMap<NodeId, Duration>,
    /// Whether the last whole stretch was quick enough, and whether that shows that the plan is.
    was_quick: bool,
    keeps_pace: bool,
    /// The nodes' count of the old plan's tasks beyond the cut, and when that first and last rose.
    helps: u64,
    helped: Option<(Time, Time)>,
    /// How often output has moved since then. The first time may be that very help, and frames may be seconds apart.
    moves_since_help: u64,
}

/// Follows the output, to tell when waiting for more of it is pointless.
pub(super) struct Progress {
    position: Position,
    moved: Time,
    awaited: Time,
}

impl Progress {
    pub fn new(seen: Observed) -> Progress {
        Progress { position: seen.view().marks.live, moved: seen.now, awaited: seen.now }
    }

    /// Returns whether the output has moved.
    pub fn follow(&mut self, seen: Observed) -> bool {
        let live = seen.view().marks.live;
        let has_moved = std::mem::replace(&mut self.position, live) != live;
        self.moved = if has_moved { seen.now } else { self.moved };
        if has_moved || readers(seen).any(|(reader, _)| reader.waiting.is_some()) {
            self.awaited = self.awaited.max(seen.now);
        }
        has_moved
    }

    /// Whether nobody reads, or no output is to be expected soon. Frames may be seconds apart.
    pub fn is_at_rest(&self, seen: Observed) -> bool {
        let patience = STRETCH.max(2 * seen.flow().arrivals.interval());
        let are_finished = seen.consumers().next().is_some() && readers(seen).next().is_none();
        are_finished || seen.now > (self.awaited + patience).min(self.moved + 2 * PROBATION_TIMEOUT)
    }
}

/// Those that have more output to come.
fn readers(seen: Observed<'_>) -> impl Iterator<Item = Reader<'_>> {
    seen.consumers().filter(move |&(reader, stream)| reader.delivered < seen.running().length(stream))
}

pub(super) fn has_failed_a_reader(seen: Observed, epoch: Epoch) -> bool {
    readers(seen).any(|(reader, _)| reader.failed == Some(epoch))
}

fn reports(seen: Observed<'_>) -> impl Iterator<Item = &NodeReport> {
    seen.view().roster.alive().filter_map(move |node| seen.report(node))
}

/// Whether work is waiting on any node, for a core or for what it needs.
fn is_busy(seen: Observed) -> bool {
    reports(seen).any(|it| it.usage.queue > 0 || it.waiting.is_some())
}

fn work(seen: Observed) -> BTreeMap<NodeId, Duration> {
    seen.view().roster.alive().filter_map(|node| Some((node, seen.report(node)?.usage.busy))).collect()
}

fn helps(seen: Observed) -> u64 {
    reports(seen).map(|report| report.guarding_tasks).fold(0, u64::wrapping_add)
}

impl Probation {
    /// Call once the plan of `epoch` has been committed, with the plans as they were `before`.
    pub fn new(seen: Observed, epoch: Epoch, motive: Motive, before: &Plans) -> Probation {
        let (marks, flow) = (&seen.view().marks, seen.flow());
        let is_slipping = flow.delivery.rate() < MIN_SHARE_OF_LOAD.midpoint(1.0) * flow.ingress.rate();
        let is_at_limit = is_slipping || marks.ingested.0 > marks.live.0 + marks.window / 2;
        let at_work = reports(seen).filter(|it| it.longest_task.is_some()).count();
        let share = if is_at_limit || motive == (Motive::Choice { is_forced: true }) {
            MIN_SHARE_OF_PRESENT
        } else if at_work as f64 >= MIN_SHARE_OF_LOAD * reports(seen).count() as f64 {
            // It may be at its limit all the same, as the rates are too coarse to show a small deficit.
            MIN_SHARE_OF_PRESENT.midpoint(MIN_SHARE_OF_LOAD)
        } else {
            MIN_SHARE_OF_LOAD
        };
        tracing::debug!(rate = flow.delivery.rate(), share, "the old plan's pace");
        Probation {
            epoch,
            motive,
            is_short_handed: false,
            before: (before.without.clone(), before.target.clone(), before.basis.clone()),
            least_rate: Some(share * flow.delivery.rate()),
            progress: Progress::new(seen),
            committed: (seen.now, marks.ingested),
            began: None,
            stretch: (seen.now, marks.live),
            is_busy: true,
            work: BTreeMap::new(),
            was_quick: false,
            keeps_pace: false,
            helps: helps(seen),
            helped: None,
            moves_since_help: 0,
        }
    }

    /// For a plan that an earlier leader has committed, or that was kept before its readers had passed it. The pace of
    /// the old plan is not known then.
    pub fn resumed(seen: Observed) -> Option<Probation> {
        let (epoch, mut before) = (seen.view().undoable()?, (*seen.view().plans).clone());
        let old = Target::Plan((*before.log[before.log.len() - 2].plan).clone());
        let mut motive = Motive::Need;
        match seen.view().switches.undo_of(epoch).cloned() {
            Some(undo) => {
                (before.without, before.basis) = (undo.without, undo.basis);
                (before.target, motive) = (undo.target.unwrap_or(old), undo.motive);
            }
            // An earlier release has stored no such record.
            None => before.target = if let Target::Plan(_) = before.target { old } else { Target::Best },
        }
        let mut probation = Probation::new(seen, epoch, motive, &before);
        // Readers take a while to find a new leader.
        (probation.least_rate, probation.progress.awaited) = (None, seen.now + CONTACT_TIMEOUT);
        Some(probation)
    }

    /// Call with every tick, and with the plan that has `failed` a reader, if any. `None` while it goes on.
    pub fn judge(&mut self, seen: Observed, failed: Option<Epoch>) -> Option<Verdict> {
        let (view, now, has_moved) = (seen.view(), seen.now, self.progress.follow(seen));
        let plan = view.plans.log.last().filter(|_| !self.progress.is_at_rest(seen));
        let Some(plan) = plan.filter(|_| view.undoable() == Some(self.epoch)) else {
            return Some(Verdict::Keep);
        };
        self.moves_since_help += u64::from(has_moved);
        if self.keeps_being_helped(seen) && failed == Some(self.epoch) {
            return Some(Verdict::Undo(Flaw::NeedsHelp));
        }
        if self.began.is_none() && view.marks.live > plan.cut {
            (self.began, self.stretch) = (Some((now, view.marks.live)), (now, view.marks.live));
            self.work = work(seen);
        }
        let began = self.began?;
        if let Some(flaw) = self.follow_pace(seen, began, has_moved) {
            return Some(Verdict::Undo(flaw));
        }
        let mut near = readers(seen).filter(|&it| is_near(seen, plan, it)).peekable();
        // A reader may be blocked, or lie.
        let last_helped = self.helped.map_or(began.0, |(_, last)| last.max(began.0));
        let have_passed = (near.peek().is_some() && near.all(|it| is_served_by(seen, plan, it)))
            || (now >= last_helped + PROBATION_TIMEOUT && self.moves_since_help > 1);
        ((have_passed && self.keeps_pace) || now >= began.0 + 2 * PROBATION_TIMEOUT).then_some(Verdict::Keep)
    }

    /// Call with every tick. Returns whether the nodes bear out a reader's complaint.
    pub(super) fn keeps_being_helped(&mut self, seen: Observed) -> bool {
        if std::mem::replace(&mut self.helps, helps(seen)) < self.helps {
            self.helped.get_or_insert((seen.now, seen.now)).1 = seen.now;
            self.moves_since_help = 0;
        }
        self.helped.is_some_and(|(first, last)| last + STRETCH >= first + PROBATION_TIMEOUT)
    }

    /// Whether somebody has chosen it, and it has shards on a node that `crawls` and that had none under the old plan.
    /// Stand-ins would do that work, and it would pass for sound.
    pub(super) fn moves_work_to(&self, seen: Observed, crawls: impl Fn(NodeId) -> bool) -> bool {
        let [.., old, new] = seen.view().plans.log.as_slice() else { return false };
        let has_shards =
            |entry: &PlanEntry, node| entry.plan.pieces.iter().any(|it| owners(it).contains(&node));
        let mut crawlers = seen.view().plans.basis.iter().copied().filter(|&node| crawls(node));
        self.motive != Motive::Need
            && seen.view().undoable() == Some(self.epoch)
            && crawlers.any(|node| has_shards(new, node) && !has_shards(old, node))
    }

    /// A plan falls behind if it is too slow both lately and since it `began`, once it has had its time.
    fn follow_pace(&mut self, seen: Observed, began: (Time, Position), has_moved: bool) -> Option<Flaw> {
        let (now, live) = (seen.now, seen.view().marks.live);
        // Input comes in bursts after a source was late, so only its mean over the whole probation is the load.
        let ingested = seen.view().marks.ingested.0.saturating_sub(self.committed.1.0);
        let input_rate = ingested as f64 / (now - self.committed.0).max(STRETCH).as_secs_f64();
        let least = self.least_rate.unwrap_or(0.0).min(MIN_SHARE_OF_LOAD * input_rate);
        let rate = |(since, from): (Time, Position)| {
            live.0.saturating_sub(from.0) as f64 / (now - since).as_secs_f64()
        };
        self.is_busy &= is_busy(seen);
        if !has_moved || now < self.stretch.0 + STRETCH {
            self.keeps_pace |= least == 0.0 || !self.is_busy;
            return None;
        }
        let is_forced = self.motive == Motive::Choice { is_forced: true };
        let is_excused = !self.is_busy || (is_forced && self.uses_cores(seen, began.0));
        let is_quick = is_excused || rate(self.stretch) >= least;
        // A plan that is far behind has a quick stretch now and then, as answers come that were waiting for one.
        let was_quick = std::mem::replace(&mut self.was_quick, is_quick);
        self.keeps_pace = is_excused || (is_quick && (was_quick || rate(began) >= least));
        tracing::debug!(
            rate = rate(self.stretch),
            mean = rate(began),
            least,
            input_rate,
            "the new plan's pace"
        );
        (self.stretch, self.is_busy) = ((now, live), true);
        // Output that has kept up with the input was slow only for want of that.
        let has_backlog = seen.flow().arrivals.age(now, live) > STRETCH;
        let has_failed =
            !is_quick && has_backlog && now >= began.0 + PROBATION_TIMEOUT && rate(began) < least;
        let flaw = if is_forced { Flaw::WaitsForLinks } else { Flaw::FallsBehind };
        has_failed.then(|| flaw(rate(began) / input_rate))
    }

    /// Whether any node has used [`BUSY_CORE`] of what it can get of a core, since the plan `began`.
    fn uses_cores(&self, seen: Observed, began: Time) -> bool {
        self.work.iter().filter_map(|(&node, &before)| Some((&seen.report(node)?.usage, before))).any(
            |(usage, before)| {
                let share = usage.busy.saturating_sub(before).div_duration_f64(seen.now - began);
                share >= BUSY_CORE * usage.service.speed.unwrap_or(1.0).min(1.0)
            },
        )
    }

    /// Puts the old plan in charge again. The new one stays as [undone](Plans::undone), since it has the newest state.
    /// Returns the nodes that the old plan counts on.
    pub fn undo(self, plans: &mut Plans) -> Vec<NodeId> {
        plans.proposed = plans.log.pop();
        let mut basis;
        (plans.without, plans.target, basis) = self.before;
        // A node that has joined gets input all the same, or the same plan would be made for it again.
        if self.motive == Motive::Need {
            basis.extend(&plans.basis);
        }
        for owner in plans.log.last().iter().flat_map(|old| &old.plan.pieces).flat_map(owners) {
            plans.without.retain(|&node| node != owner);
            basis.push(owner);
        }
        basis.sort_unstable();
        basis.dedup();
        basis
    }
}

/// Whether a commit has changed anything that could be undone. A plan whose cut was no earlier has left the log.
pub fn can_go_back(before: &Plans, after: &Plans) -> bool {
    let ([.., guard, new], Some(old)) = (after.log.as_slice(), before.log.last()) else { return false };
    guard.epoch == old.epoch && (new.plan != old.plan || after.basis != before.basis)
}

/// Whether a reader has asked for anything beyond the plan's cut.
fn is_near(seen: Observed, plan: &PlanEntry, (reader, stream): Reader) -> bool {
    let position = seen.running().graph.position_of(stream, reader.delivered);
    position.0.saturating_add(seen.view().marks.window) > plan.cut.0
}

/// Follows the plan that is in charge again after an undo, to tell when the undone one can go.
pub(super) struct Undoing {
    progress: Progress,
    /// By here every reader has had all that it had asked for, so each chain of state has borrowed its carry.
    end: Position,
}

impl Undoing {
    pub fn new(seen: Observed) -> Undoing {
        let marks = &seen.view().marks;
        Undoing { progress: Progress::new(seen), end: Position(marks.live.0.saturating_add(marks.window)) }
    }

    /// Call with every tick.
    pub fn is_over(&mut self, seen: Observed) -> bool {
        self.progress.follow(seen);
        seen.view().marks.live >= self.end || self.progress.is_at_rest(seen)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::log::edit;
    use crate::controller::observed::Scene;
    use crate::fixture;
    use crate::model::view::{Undo, View};

    #[test]
    fn a_new_leader_undoes_all_that_a_switch_has_changed() {
        let pinned = Target::Plan((*fixture::view().plans.log[0].plan).clone());
        for target in [Target::Layout("dealt".into()), pinned] {
            let mut scene = Scene::new(fixture::view());
            let plans = edit!(scene, plans);
            (plans.without, plans.target, plans.basis) =
                (vec![NodeId(2)], target, vec![NodeId(0), NodeId(1)]);
            let (before, epoch) = (plans.clone(), Epoch(2));
            plans.log.push(PlanEntry { epoch, cut: Position(8), ..before.log[0].clone() });
            (plans.without, plans.target) = (Vec::new(), Target::Best);
            plans.basis.push(NodeId(2));
            edit!(scene, switches).commit(
                epoch,
                Undo::to(&before, Motive::Choice { is_forced: false }),
                None,
            );

            let stored = scene.seen().view().update_since(Default::default()).entries();
            let scene = Scene::new(View::from_entries(&stored).unwrap());
            let mut plans = (*scene.seen().view().plans).clone();
            let basis = Probation::resumed(scene.seen()).unwrap().undo(&mut plans);
            assert_eq!((basis, plans.without), (before.basis, before.without));
            assert_eq!(format!("{:?}", plans.target), format!("{:?}", before.target));
        }
    }
}

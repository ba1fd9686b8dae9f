//! What one plan takes over from another, so that a switch changes only the parts that differ.
//!
//! A task is *unchanged* if both plans give it the same stages, slice, span and node, and likewise all that it draws on.
//! It is then one job, whichever plan asks for it, and bears the epoch of the plan that is in charge of its position.
//!
//! A piece with state has *moved* if the next plan has the same stages and span on other nodes, perhaps in other
//! slices. Its new shards, the *heirs*, may then run it before their cut, as *mirrors* of the old ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use retune_compiler::{Compiled, NodeId, Piece, Shard, TaskId};
use retune_graph::{Name, Position};

use crate::model::resolved_view::ResolvedView;
use crate::model::view::Plans;
use crate::{Epoch, Job};

/// How the plans in the view compare, for each two of them, the older first.
#[derive(Clone, Default)]
pub(crate) struct Succession(BTreeMap<(Epoch, Epoch), Vec<Likeness>>);

/// What has become of one piece of the older plan.
#[derive(Clone, Copy, Default)]
struct Likeness {
    /// The piece of the newer plan that has the same stages and span.
    successor: Option<usize>,
    /// Whether that has the same number and tile too, and draws only on unchanged tasks.
    has_same_tasks: bool,
}

impl Succession {
    pub fn new(plans: &Plans, compiled: &BTreeMap<Epoch, Arc<Compiled>>) -> Succession {
        let mut pairs = BTreeMap::new();
        for (index, old) in plans.running().enumerate().filter(|&(index, old)| index == 0 || !old.held) {
            // An amendment can change what the same stages make, and a held plan shares no work with those before it.
            for new in
                plans.running().skip(index + 1).take_while(|new| new.revision == old.revision && !new.held)
            {
                let both = compiled.get(&old.epoch).zip(compiled.get(&new.epoch));
                pairs.extend(both.map(|(a, b)| ((old.epoch, new.epoch), compare(a, b))));
            }
        }
        Succession(pairs)
    }
}

/// The nodes that are asked first for the piece's shards. There are none if it goes to the holders.
pub(crate) fn owners(piece: &Piece) -> BTreeSet<NodeId> {
    let teams = piece.crew.teams().iter().filter(|team| team.share > 0);
    teams.flat_map(|team| &team.shards).filter_map(|shard| shard.nodes.first().copied()).collect()
}

fn compare(old: &Compiled, new: &Compiled) -> Vec<Likeness> {
    let pieces = &old.plan.pieces;
    let (mut likenesses, mut is_unchanged) =
        (vec![Likeness::default(); pieces.len()], vec![false; pieces.len()]);
    for &index in old.order() {
        let piece = &pieces[index];
        let is_alike = |other: &Piece| other.stages == piece.stages && other.span == piece.span;
        let successor = new.piece_of(old.graph[piece.stages[0]].writes[0].stream);
        let successor = successor.filter(|&other| is_alike(&new.plan.pieces[other]));
        let reads = piece.stages.iter().flat_map(|&stage| &old.graph[stage].reads);
        let mut makers = reads.filter_map(|read| old.piece_of(read.stream));
        let has_same_tasks = successor == Some(index)
            && new.plan.pieces[index].tile == piece.tile
            && makers.all(|maker| maker == index || is_unchanged[maker]);
        is_unchanged[index] = has_same_tasks && is_placed_alike(piece, &new.plan.pieces[index]);
        likenesses[index] = Likeness { successor, has_same_tasks };
    }
    likenesses
}

fn is_placed_alike(a: &Piece, b: &Piece) -> bool {
    let (a, b) = (a.crew.teams(), b.crew.teams());
    a.len() == b.len()
        && a.iter().zip(b).all(|(ours, theirs)| {
            (a.len() == 1 || ours.share == theirs.share)
                && ours.shards.len() == theirs.shards.len()
                && ours.shards.iter().zip(&theirs.shards).all(|(a, b)| is_same_shard(a, b))
        })
}

/// Stand-ins do not count, since leaving one node out changes those of other shards.
fn is_same_shard(a: &Shard, b: &Shard) -> bool {
    a.slice == b.slice && a.nodes.first() == b.nodes.first()
}

impl ResolvedView {
    /// The one name of a job: its own, unless the plan in charge of its position has it unchanged.
    pub(crate) fn canonical(&self, job: Job) -> Job {
        let other = self.other_in_charge(job).filter(|&other| self.is_unchanged(job, other) == Some(true));
        Job { epoch: other.unwrap_or(job.epoch), ..job }
    }

    /// If the job is a mirror, the epoch of the plan that it mirrors, and whose values it reads.
    pub(crate) fn mirrored_epoch(&self, job: Job) -> Option<Epoch> {
        let (old, run) = (self.other_in_charge(job)?, self.run.as_ref()?);
        let mut likenesses = run.succession.0.get(&(old, job.epoch))?.iter();
        let is_mirror = self.next_epoch(old) == Some(job.epoch)
            && run.plans[&job.epoch].is_sequential(job.task.piece)
            && likenesses.any(|it| it.successor == Some(job.task.piece));
        is_mirror.then_some(old)
    }

    /// The epoch of the plan for whose readers a job works.
    pub(crate) fn served_epoch(&self, job: Job) -> Epoch {
        self.mirrored_epoch(job).unwrap_or(job.epoch)
    }

    /// Splits what a job with state makes among the tasks of the next plan that could mirror it.
    pub(crate) fn heirs(&self, job: Job, name: &Name) -> Option<(Epoch, Vec<(TaskId, Name)>)> {
        let (next, run) = (self.next_epoch(job.epoch)?, self.run.as_ref()?);
        let piece = run.succession.0.get(&(job.epoch, next))?.get(job.task.piece)?.successor?;
        let heir = Job { epoch: next, task: TaskId { piece, ..job.task } };
        let is_mirror = self.mirrored_epoch(heir) == Some(job.epoch);
        is_mirror.then(|| (next, run.plans[&next].makers_in(piece, job.task.unit, name)))
    }

    /// Whether a job with state lies in what a later plan has run, so that it could start from that plan's carry.
    pub(crate) fn can_borrow(&self, job: Job, start: Position) -> bool {
        let mut plans = self.view.plans.running().skip_while(|entry| entry.epoch != job.epoch);
        let Some((old, new)) = plans.next().zip(plans.next()) else { return false };
        // If units lie across the cut, the new plan's first carry may wait for the old plan's tasks just beyond it.
        let spans = || old.plan.pieces.iter().map(|piece| piece.span);
        let overhang = if spans().all(|span| new.cut.0.is_multiple_of(span)) { 0 } else { spans().sum() };
        start.0 > new.cut.0.saturating_add(overhang)
            && self.view.plans.running().all(|it| it.epoch < old.epoch || it.revision == old.revision)
            && plans.chain([new]).all(|it| !it.held && self.is_unchanged(job, it.epoch) != Some(true))
    }

    /// Whether every plan after that of `epoch` has carry at `position`, as it does only between its units.
    pub(crate) fn has_later_carry(&self, epoch: Epoch, position: Position) -> bool {
        let later = self.view.plans.running().filter(|entry| entry.epoch > epoch);
        later.filter_map(|entry| self.run.as_ref()?.plans.get(&entry.epoch)).all(|plan| {
            let mut pieces = plan.plan.pieces.iter().enumerate();
            pieces.all(|(index, piece)| !plan.is_sequential(index) || position.0.is_multiple_of(piece.span))
        })
    }

    fn next_epoch(&self, epoch: Epoch) -> Option<Epoch> {
        self.view.plans.log.iter().map(|entry| entry.epoch).find(|&other| other > epoch)
    }

    /// The committed plan that serves the start of a job's unit, unless that is the job's own.
    fn other_in_charge(&self, job: Job) -> Option<Epoch> {
        let (run, log) =
            (self.run.as_ref().filter(|run| !run.succession.0.is_empty())?, &self.view.plans.log);
        let start = run.plans.get(&job.epoch)?.positions(job.task.piece, job.task.unit)?.start;
        let entry = log.iter().rfind(|entry| entry.cut <= start).or(log.first())?;
        Some(entry.epoch).filter(|&epoch| epoch != job.epoch)
    }

    fn is_unchanged(&self, job: Job, other: Epoch) -> Option<bool> {
        let (run, pair) = (self.run.as_ref()?, (job.epoch.min(other), job.epoch.max(other)));
        run.succession.0.get(&pair)?.get(job.task.piece).filter(|it| it.has_same_tasks)?;
        let [a, b] = [job.epoch, other].map(|epoch| &run.plans[&epoch]);
        let go_to_holders = a.nodes(job.task).is_none() && b.nodes(job.task).is_none();
        Some(go_to_holders || is_same_shard(a.shard(job.task)?, b.shard(job.task)?))
    }
}

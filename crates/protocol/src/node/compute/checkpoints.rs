//! Copies of recent state, for as long as a reader that trails holds the snapshot back.
//!
//! After a crash, a chain starts again from the nearest carry. If that were the snapshot at the floor, the punctual
//! readers would wait for a replay of the other's whole absence. So the first two nodes of each shard with state both
//! keep two *checkpoints*: carries from just behind the foremost reader. Each takes what it lacks from the other's
//! cache. As a rule that is the stand-in, and after a restart it is the owner.
//!
//! A checkpoint is only a cached result. Nothing is computed for one, and no input is freed because of one.

use std::collections::VecDeque;

use retune_compiler::{NodeId, TaskId};
use retune_graph::{Name, Part, Position};

use super::results::Results;
use super::work::{Chain, Tag, task_of};
use crate::agent::Agent;
use crate::agent::pull::Puller;
use crate::model::route::Origin;
use crate::settings::TRANSFER_TIMEOUT;
use crate::{Epoch, Job, Time};

/// The older one serves readers that are just behind, and stages that look back.
const CHECKPOINTS: usize = 2;
/// Readers that are merely apart, as under an overload, stay within so many windows of the floor.
const NEAR_WINDOWS: u64 = 4;
/// The parts that are on their way may fill one of so many parts of the memory, unless there is only one.
const MEMORY_PARTS: usize = 32;

#[derive(Default)]
pub(super) struct Checkpoints {
    /// The plan and the newest position for which searches were last begun.
    round: Option<(Epoch, Position)>,
    /// One for each chain. Only the first is under way.
    searches: VecDeque<Search>,
    /// The oldest checkpoint that this round relies on.
    oldest: Option<Position>,
    copies: Vec<(Position, Name)>,
    progressed: Time,
}

struct Search {
    peer: NodeId,
    /// The tasks whose carry would do, each with where it ends, the newest first.
    candidates: VecDeque<(Position, Job)>,
    /// What is left to ask for of the first, once that has begun.
    unasked: Option<Vec<Name>>,
    found: usize,
}

/// Where checkpoints may lie, from `newest` back to the floor. The steps grow, so that few are tried in vain.
fn ladder(newest: Position, step: u64, floor: Position) -> impl Iterator<Item = Position> {
    let next = |&(at, step): &(u64, u64)| Some((at.checked_sub(1)? / step * step, step.checked_mul(2)?));
    let rungs = std::iter::successors(Some((newest.0, step)), next).map(|(at, _)| Position(at));
    rungs.take_while(move |&at| at > floor)
}

impl Checkpoints {
    /// Begins a round if the readers have moved on. Call with each new view while a reader trails.
    pub fn follow(&mut self, agent: &Agent) {
        let (view, Some(run), Some(me)) = (agent.view(), &agent.resolved.run, agent.me) else { return };
        let (marks, log) = (&view.marks, &view.plans.log);
        let entry = log.iter().rfind(|entry| entry.cut < marks.delivered_from_state).or(log.first());
        let Some((&epoch, plan)) = entry.and_then(|entry| run.plans.get_key_value(&entry.epoch)) else {
            return;
        };
        if !self.searches.is_empty() || !run.graph.is_sequential() {
            return;
        }
        let interval = run.snapshot_interval();
        let step = interval << (marks.window / 2 / interval).max(1).ilog2();
        // A task without state may be run again for a reader that is anywhere in its unit.
        let span = plan.plan.pieces.iter().map(|piece| piece.span).max().unwrap_or(0);
        let newest = Position(marks.delivered_from_state.0.saturating_sub(span) / step * step);
        if self.round.replace((epoch, newest)) == Some((epoch, newest)) {
            return;
        }
        // So near the floor, the snapshot will do.
        let floor = Position(marks.floor.0.saturating_add(NEAR_WINDOWS * marks.window));
        for piece in (0..plan.plan.pieces.len()).filter(|&piece| plan.is_sequential(piece)) {
            let unit = |end: Position| (end.0 / plan.plan.pieces[piece].span).saturating_sub(1);
            for shard in 0..plan.shard_count(piece, unit(newest)) {
                let task = |end| TaskId { piece, unit: unit(end), shard };
                let peer = match plan.nodes(task(newest)) {
                    Some(&[owner, peer, ..]) if owner == me => peer,
                    Some(&[peer, stand_in, ..]) if stand_in == me => peer,
                    _ => continue,
                };
                let job = |end| (end, agent.resolved.canonical(Job { epoch, task: task(end) }));
                let candidates = ladder(newest, step, floor).map(job).collect();
                self.searches.push_back(Search { peer, candidates, unasked: None, found: 0 });
            }
        }
    }

    /// Asks for what comes next. Returns whether a checkpoint has just become whole.
    pub fn advance(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>, results: &mut Results) -> bool {
        if puller.is_waiting(Tag::Checkpoint) && agent.now >= self.progressed + TRANSFER_TIMEOUT {
            self.give_up(agent, puller);
        }
        let mut has_copied = false;
        while let Some(search) = self.searches.front_mut().filter(|_| !puller.is_waiting(Tag::Checkpoint)) {
            let Some(&(end, job)) = search.candidates.front().filter(|_| search.found < CHECKPOINTS) else {
                self.searches.pop_front();
                continue;
            };
            has_copied |= search.unasked.as_ref().is_some_and(Vec::is_empty);
            let is_peer_out =
                !agent.view().roster.is_alive(search.peer) || agent.peers.is_absent(search.peer);
            match search.unasked.take().or_else(|| lacking(agent, results, job)) {
                Some(names) if names.is_empty() => {
                    search.candidates.pop_front();
                    search.found += 1;
                    self.oldest = Some(self.oldest.map_or(end, |oldest| oldest.min(end)));
                }
                Some(mut names) if !is_peer_out => {
                    ask(agent, puller, search.peer, &mut names);
                    (search.unasked, self.progressed) = (Some(names), agent.now);
                }
                _ => _ = search.candidates.pop_front(),
            }
        }
        if let Some(oldest) = self.oldest.take_if(|_| self.searches.is_empty()) {
            self.copies
                .extract_if(.., |(end, _)| *end < oldest)
                .for_each(|(_, name)| results.drop_checkpoint(&name));
        }
        has_copied
    }

    pub fn arrived(&mut self, now: Time, results: &mut Results, part: Part) {
        let asked = self.searches.front().and_then(|search| search.candidates.front());
        let &(end, job) = asked.expect("a search's requests go with it");
        self.copies.push((end, part.name.clone()));
        self.progressed = now;
        results.keep_checkpoint(part, job);
    }

    /// The peer lacks the carry that is being asked for, or does not answer.
    pub fn give_up(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>) {
        puller.cancel(agent, Tag::Checkpoint);
        if let Some(search) = self.searches.front_mut() {
            search.candidates.pop_front();
            search.unasked = None;
        }
    }
}

/// What this node needs in order to go on from the end of `job`. `None` if there is no such task.
fn lacking(agent: &Agent, results: &Results, job: Job) -> Option<Vec<Name>> {
    let (chain, unit) = (Chain::of(job), job.task.unit);
    if results.foremost_unit(chain) >= Some(unit) {
        return Some(Vec::new());
    }
    let is_begun = results.carriers(chain, unit..unit + 1).next().is_some();
    let names = task_of(agent, job)?.1.carry_out.into_iter();
    Some(names.filter(|name| !is_begun || !results.has(name)).collect())
}

/// Asks for one of `names`, and for as many more as may be on their way at once.
fn ask(agent: &mut Agent, puller: &mut Puller<Tag>, peer: NodeId, names: &mut Vec<Name>) {
    let (Some(run), Some(me)) = (&agent.resolved.run, agent.me) else { return names.clear() };
    let (graph, most_bytes) =
        (run.graph.clone(), agent.view().roster[me].profile.memory_bytes as usize / MEMORY_PARTS);
    let mut bytes = 0;
    while let Some(name) = names.pop_if(|name| bytes == 0 || bytes + graph.bytes(name) <= most_bytes) {
        bytes += graph.bytes(&name);
        puller.request(agent, Tag::Checkpoint, Origin::Cache(peer), &name);
    }
}

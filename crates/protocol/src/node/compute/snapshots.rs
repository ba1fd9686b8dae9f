//! Storing a snapshot is pulling the carry by name, as a consumer would, and writing it down as blocks.
//!
//! Many nodes may share the carry, so it can be far larger than the memory of one. A saver has only a few chunks on their way.

use std::collections::{BTreeMap, BTreeSet};

use retune_buffer::Buffer;
use retune_graph::{Name, Part, Position, Writer, gather};

use super::work::Tag;
use crate::agent::Agent;
use crate::agent::pull::Puller;
use crate::model::block::{Key, Label};
use crate::model::frames::{SNAPSHOT_CHUNK, snapshot_names};
use crate::model::resolved_view::ResolvedRun;
use crate::model::route::Origin;
use crate::node::storage::{BlockIndex, Storage};
use crate::wire::report::AwaitedState;
use crate::{Incarnation, Time, Urgency};

/// The chunks that are being pulled or written may fill one of so many parts of the memory, or else two of the largest.
const MEMORY_PARTS: usize = 16;

pub(super) fn chunk_name(run: &ResolvedRun, position: Position, chunk: usize) -> Option<Name> {
    snapshot_names(&run.graph, position, &run.bounds.ends).into_iter().nth(chunk)
}

#[derive(Default)]
pub(super) struct Snapshots {
    /// The chunks that are being pulled, and their parts so far.
    pulling: BTreeMap<Key, (Name, Vec<Part>)>,
    /// The first chunk of the snapshot whose makers have been prompted.
    prompted: Option<Key>,
    /// When a chunk was last asked for, or a part of one came.
    progressed: Time,
}

impl Snapshots {
    /// Pulls more of what is missing of the snapshot that the controller has asked this node for.
    pub fn pull(&mut self, agent: &mut Agent, puller: &mut Puller<Tag>, block_index: &BlockIndex) {
        let saving = agent
            .view()
            .marks
            .saving
            .as_ref()
            .filter(|(_, nodes)| agent.me.is_some_and(|me| nodes.contains(&me)));
        let position = saving.map(|&(position, _)| position);
        let view = agent.view().clone();
        let is_over = |key: &Key, _: &mut _| !matches!(*key, Key::Snapshot { chunk, .. } if position.is_some_and(|at| *key == view.snapshot_key(at, chunk)));
        for (key, _) in self.pulling.extract_if(.., is_over) {
            puller.cancel(agent, Tag::Snapshot(key));
        }
        let first = position.map(|position| view.snapshot_key(position, 0));
        if self.prompted.take_if(|key| Some(*key) != first).is_some() {
            puller.cancel(agent, Tag::Prompt);
        }
        let (Some(position), Some(run), Some(me)) = (position, &agent.resolved.run, agent.me) else { return };
        let (graph, ends) = (run.graph.clone(), run.bounds.ends.clone());
        let names = snapshot_names(&graph, position, &ends).into_iter().enumerate();
        let (begun, waiting): (Vec<_>, Vec<_>) = names
            .map(|(chunk, name)| (view.snapshot_key(position, chunk), name))
            .filter(|(key, _)| !block_index.held.contains_key(key))
            .partition(|(key, _)| block_index.latest(*key).is_some() || self.pulling.contains_key(key));
        let most_bytes =
            (view.roster[me].profile.memory_bytes as usize / MEMORY_PARTS).max(2 * SNAPSHOT_CHUNK);
        let mut bytes: usize = begun.iter().map(|(_, name)| graph.bytes(name)).sum();
        let origin = Origin::Carry { position, epoch: None, urgency: Urgency::Replay };
        for (key, name) in waiting {
            if bytes > 0 && bytes + graph.bytes(&name) > most_bytes {
                // Shards that have to replay for their carry would otherwise do so one after another.
                if position > view.marks.floor && std::mem::replace(&mut self.prompted, first).is_none() {
                    for name in graph.carry(&graph.front(position, &ends)) {
                        puller.prompt(agent, Tag::Prompt, origin, &name);
                    }
                }
                break;
            }
            bytes += graph.bytes(&name);
            puller.request(agent, Tag::Snapshot(key), origin, &name);
            self.pulling.insert(key, (name, Vec::new()));
            self.progressed = agent.now;
        }
    }

    /// `None` unless chunks are being pulled.
    pub fn awaited(&self, agent: &Agent) -> Option<AwaitedState> {
        let (graph, &(position, _)) =
            (&agent.resolved.run.as_ref()?.graph, agent.view().marks.saving.as_ref()?);
        let stages = self.pulling.values().filter_map(|(name, _)| match graph[name.stream].writer {
            Writer::Stage(stage) | Writer::State(stage) => Some(stage),
            Writer::Input(_) => None,
        });
        let stages = Vec::from_iter(BTreeSet::from_iter(stages).into_iter().take(AwaitedState::MAX_STAGES));
        let waited = agent.now.saturating_sub(self.progressed);
        (!stages.is_empty()).then_some(AwaitedState { position, stages, waited })
    }

    pub fn arrived(
        &mut self,
        agent: &Agent,
        puller: &Puller<Tag>,
        storage: &mut Storage,
        key: Key,
        part: Part,
    ) {
        let (Some((_, parts)), Some(run)) = (self.pulling.get_mut(&key), &agent.resolved.run) else { return };
        parts.push(part);
        self.progressed = agent.now;
        if let Some((name, parts)) =
            (!puller.is_waiting(Tag::Snapshot(key))).then(|| self.pulling.remove(&key)).flatten()
        {
            let mut buffer = Buffer::new(run.graph.bytes(&name));
            gather(&parts, &name, &mut buffer);
            let label = Label::new(run.id, key, Incarnation(0), &buffer);
            let outcome = storage.save_snapshot(label, buffer.freeze());
            assert!(outcome.is_ok(), "two computations of {name:?} differ");
        }
    }
}

/// Which of the snapshots that matter are whole on this disk.
pub(super) fn whole(agent: &Agent, block_index: &BlockIndex) -> Vec<Position> {
    let (Some(run), marks) = (&agent.resolved.run, &agent.view().marks) else { return Vec::new() };
    let is_whole = |&position: &Position| {
        let chunks = snapshot_names(&run.graph, position, &run.bounds.ends).len();
        (0..chunks).all(|chunk| block_index.held.contains_key(&agent.view().snapshot_key(position, chunk)))
    };
    let positions = [marks.floor].into_iter().chain(marks.saving.as_ref().map(|&(position, _)| position));
    positions.filter(|position| position.0 > 0 && run.graph.is_sequential()).filter(is_whole).collect()
}

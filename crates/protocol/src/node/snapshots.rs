//! Storing a snapshot is pulling the carry by name, as a consumer would, and writing it down as blocks.

use std::collections::BTreeMap;

use retune_buffer::Buffer;
use retune_graph::{Name, Part, Position, gather};

use super::holdings::Holdings;
use super::work::Tag;
use crate::Urgency;
use crate::block::{Item, Key, Label};
use crate::frames::snapshot_names;
use crate::outlook::Running;
use crate::pull::Puller;
use crate::route::Origin;
use crate::uplink::Uplink;

pub(super) fn chunk_name(run: &Running, position: Position, chunk: usize) -> Option<Name> {
    snapshot_names(&run.graph, position, &run.bounds.ends).into_iter().nth(chunk)
}

#[derive(Default)]
pub(super) struct Snapshots {
    /// The chunks that are being pulled, and their parts so far.
    pulling: BTreeMap<Key, (Name, Vec<Part>)>,
}

impl Snapshots {
    /// Pulls whatever is missing of the snapshot that the controller has asked this node for.
    pub fn pull(&mut self, up: &mut Uplink, puller: &mut Puller<Tag>, holdings: &Holdings) {
        let saving =
            up.view().marks.saving.as_ref().filter(|(_, nodes)| up.me.is_some_and(|me| nodes.contains(&me)));
        let position = saving.map(|&(position, _)| position);
        let view = up.view().clone();
        let is_over = |key: &Key, _: &mut _| !matches!(*key, Key::Snapshot { chunk, .. } if position.is_some_and(|at| *key == view.snapshot_key(at, chunk)));
        for (key, _) in self.pulling.extract_if(.., is_over) {
            puller.cancel(up, Tag::Snapshot(key));
        }
        let (Some(position), Some(run)) = (position, &up.outlook.run) else { return };
        for (chunk, name) in snapshot_names(&run.graph, position, &run.bounds.ends).into_iter().enumerate() {
            let key = view.snapshot_key(position, chunk);
            if holdings.latest(key).is_none() && !self.pulling.contains_key(&key) {
                puller.want(
                    up,
                    Tag::Snapshot(key),
                    Origin::Carry { position, epoch: None, urgency: Urgency::Replay },
                    &name,
                );
                self.pulling.insert(key, (name, Vec::new()));
            }
        }
    }

    pub fn arrived(
        &mut self,
        up: &Uplink,
        puller: &Puller<Tag>,
        holdings: &mut Holdings,
        key: Key,
        part: Part,
    ) {
        let (Some((_, parts)), Some(run)) = (self.pulling.get_mut(&key), &up.outlook.run) else { return };
        parts.push(part);
        if let Some((name, parts)) =
            (!puller.is_waiting(Tag::Snapshot(key))).then(|| self.pulling.remove(&key)).flatten()
        {
            let mut buffer = Buffer::new(run.graph.bytes(&name));
            gather(&parts, &name, &mut buffer);
            let label = Label::new(run.id, key, 0, &buffer);
            let outcome = holdings.put(Item { label, settled: label.len }, buffer.freeze(), None);
            assert!(outcome.is_ok(), "two computations of {name:?} differ");
        }
    }
}

/// Which of the snapshots that matter are whole on this disk.
pub(super) fn whole(up: &Uplink, holdings: &Holdings) -> Vec<Position> {
    let (Some(run), marks) = (&up.outlook.run, &up.view().marks) else { return Vec::new() };
    let is_whole = |&position: &Position| {
        let chunks = snapshot_names(&run.graph, position, &run.bounds.ends).len();
        (0..chunks).all(|chunk| holdings.held.contains_key(&up.view().snapshot_key(position, chunk)))
    };
    let positions = [marks.floor].into_iter().chain(marks.saving.as_ref().map(|&(position, _)| position));
    positions.filter(|position| position.0 > 0 && run.graph.is_sequential()).filter(is_whole).collect()
}

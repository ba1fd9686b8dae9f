//! A node whose disk and cores take no time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use retune_exec::{Scratch, Stopped, Tables, Workshop};
use retune_graph::{Fault, Position, TableId};
use retune_protocol::block::{Hash, Label};
use retune_protocol::node::{Assignment, Effect, Event, Node, Outcome, ReadError, TableIndex};
use retune_protocol::view::Profile;
use retune_protocol::{Net, PackedValue, StateMachine, Time};
use retune_sim::build;

pub struct QuickNode {
    pub node: Node,
    disk: BTreeMap<Label, Bytes>,
    workshop: Workshop,
    scratch: Scratch,
}

struct OnDisk<'a>(&'a TableIndex, &'a BTreeMap<Label, Bytes>);

impl Tables for OnDisk<'_> {
    fn versions(&self, table: TableId) -> Vec<(Position, Hash)> {
        self.0.versions(table).to_vec()
    }

    fn contents(&self, hash: &Hash, bytes: Range<usize>) -> Option<Bytes> {
        Some(self.1.get(self.0.chunks.get(hash)?.first()?)?.slice(bytes))
    }
}

impl QuickNode {
    pub fn new(index: usize, seed: u64) -> QuickNode {
        let profile = Profile {
            name: format!("n{index}"),
            address: index.to_string(),
            host: format!("host{index}"),
            cores: 1,
            memory_bytes: 1 << 28,
            disk_bytes: 1 << 28,
            ..Profile::default()
        };
        let node = Node::new(profile, None, Vec::new(), build, seed);
        QuickNode { node, disk: BTreeMap::new(), workshop: Workshop::default(), scratch: Scratch::default() }
    }

    /// Carries out its effects, up to the next that is for the network.
    pub fn poll(&mut self, now: Time) -> Option<Net> {
        loop {
            let event = match self.node.poll(now)? {
                Effect::Net(net) => return Some(net),
                Effect::Write(label, bytes) => {
                    self.disk.insert(label, bytes);
                    Event::Written(label, Ok(()))
                }
                Effect::Read(label) => {
                    Event::Read(label, self.disk.get(&label).cloned().ok_or(ReadError::Io))
                }
                Effect::Free(label) => {
                    self.disk.remove(&label);
                    continue;
                }
                Effect::ProbeDisk { .. } => Event::DiskProbed(Ok(())),
                // A task builds the kernels that it lacks.
                Effect::Prepare { .. } => Event::Prepared { unreadable: None },
                Effect::Run(work) => {
                    let (outcome, time) = (self.run(&work), Duration::from_micros(10));
                    Event::Finished { ticket: work.ticket, outcome, elapsed: time, processor: time }
                }
                _ => continue,
            };
            self.node.handle(now, event);
        }
    }

    /// A stage that is called `fails_at_N` has a fault in that firing.
    fn run(&mut self, Assignment { plan, task, given, tables, .. }: &Assignment) -> Outcome {
        for &id in &plan.plan.pieces[task.id.piece].stages {
            let firing = plan.graph[id].name.split_once("fails_at_").and_then(|it| it.1.parse().ok());
            if let Some(firing) = firing.filter(|it| plan.firings(task, id).contains(it)) {
                let fault = Fault::new(firing, "it was made to fail");
                return Outcome::Fault(plan.graph.locate(fault, &plan.graph[id]));
            }
        }
        let (given, tables) =
            (Vec::from_iter(given.iter().map(PackedValue::open)), OnDisk(tables, &self.disk));
        match self.workshop.run(plan, task, &given, &tables, &mut self.scratch, &|| false) {
            Ok(parts) => Outcome::Made(parts),
            Err(Stopped::Abandoned) => Outcome::Abandoned,
            Err(Stopped::NoTable(hash)) => Outcome::Unreadable(hash),
            Err(Stopped::Fault(fault)) => Outcome::Fault(fault),
        }
    }
}

//! A cluster without a network: pulls values by name through a log of plans, as nodes do.
//!
//! It is as awkward as the contract allows. Parts arrive cut up, misaligned and oversized, and whatever lies
//! below the floor is gone.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use crate::sharing::ThreeCores;
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use retune_compiler::{Bounds, Compiled, NodeId, TaskId};
use retune_exec::{Scratch, Workshop};
use retune_graph::{Graph, Name, Part, Position, StreamId, TableVersion, Worker, Writer, gather, overlap};

pub struct Cluster<'a> {
    graph: &'a Graph,
    inputs: &'a [Bytes],
    tables: &'a Vec<Vec<TableVersion>>,
    /// Each plan with its cut. The first is at zero.
    log: &'a [(Position, Compiled)],
    bounds: Bounds,
    snapshot: Vec<Part>,
    /// By epoch and task: what it makes, and its carry.
    results: HashMap<(usize, TaskId), (Vec<Part>, Vec<Part>)>,
    begun: HashSet<(usize, TaskId)>,
    workshop: Workshop,
    scratch: Scratch,
    rng: ChaCha8Rng,
}

/// The number of tokens of each input.
pub fn lengths(graph: &Graph, inputs: &[Bytes]) -> Vec<u64> {
    let inputs = graph.inputs.iter().zip(inputs);
    inputs.map(|(input, bytes)| (bytes.len() / graph[input.stream].shape.bytes()) as u64).collect()
}

/// All of the input that `stream` is.
pub fn input(graph: &Graph, inputs: &[Bytes], stream: StreamId) -> Part {
    let Writer::Input(index) = graph[stream].writer else { panic!("{stream:?} is no input") };
    let name = Name { stream, tokens: 0..lengths(graph, inputs)[index], region: graph[stream].shape.whole() };
    Part { name, bytes: inputs[index].clone() }
}

impl<'a> Cluster<'a> {
    pub fn new(
        log: &'a [(Position, Compiled)],
        inputs: &'a [Bytes],
        tables: &'a Vec<Vec<TableVersion>>,
        seed: u64,
    ) -> Self {
        let graph = &*log[log.len() - 1].1.graph;
        // Reading below the floor that retired some stages needs the graph that still has them.
        let graph = log
            .iter()
            .map(|(_, plan)| &*plan.graph)
            .find(|it| it.stages.len() == graph.stages.len())
            .unwrap();
        let bounds = Bounds { floor: Position(0), ends: lengths(graph, inputs) };
        let (snapshot, results, begun, workshop, scratch) = Default::default();
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Cluster { graph, inputs, tables, log, bounds, snapshot, results, begun, workshop, scratch, rng }
    }

    /// The tokens of an output that lie between two positions, each from the plan in force there.
    pub fn read(&mut self, output: usize, positions: Range<Position>) -> Vec<u8> {
        let stream = self.graph.outputs[output].stream;
        let before =
            |position| self.graph.output_before(&self.graph.front(position, &self.bounds.ends), output);
        let wanted = before(positions.start)..before(positions.end);
        let name = Name { stream, tokens: wanted.clone(), region: self.graph[stream].shape.whole() };
        let mut parts = Vec::new();
        for (epoch, (cut, _)) in self.log.iter().enumerate() {
            let end = self.log.get(epoch + 1).map_or(u64::MAX, |(cut, _)| self.before(*cut, stream));
            if let Some(tokens) = overlap(&(self.before(*cut, stream)..end), &wanted) {
                parts.extend(self.pull(epoch, &Name { tokens, ..name.clone() }));
            }
        }
        let mut bytes = vec![0; self.graph.bytes(&name)];
        gather(&parts, &name, &mut bytes);
        bytes
    }

    pub fn floor(&self) -> Position {
        self.bounds.floor
    }

    /// Takes a snapshot at `floor`, and forgets all else, as after a power cut.
    pub fn raise_floor(&mut self, floor: Position) {
        let names = self.graph.carry(&self.graph.front(floor, &self.bounds.ends));
        self.snapshot = names.iter().flat_map(|name| self.carry(None, name, floor)).collect();
        self.bounds.floor = floor;
        self.results.clear();
        self.begun.clear();
        let (_, plan) = &self.log[self.rng.random_range(0..self.log.len())];
        let shards = plan.shards_on(NodeId(0));
        self.workshop.keep_only(
            &shards.iter().map(|(piece, slice)| (plan, *piece, slice)).collect::<Vec<_>>(),
            self.tables,
        );
    }

    fn before(&self, position: Position, stream: StreamId) -> u64 {
        self.graph.written(&self.graph.front(position, &self.bounds.ends), stream)
    }

    fn pull(&mut self, epoch: usize, name: &Name) -> Vec<Part> {
        let kept =
            self.graph.first_needed(&self.graph.front(self.bounds.floor, &self.bounds.ends))[name.stream.0];
        assert!(!name.tokens.is_empty() && name.tokens.start >= kept, "{name:?} reaches below {kept}");
        let saved = match self.graph[name.stream].writer {
            Writer::Stage(stage) if self.graph[stage].is_sequential() => {
                self.before(self.bounds.floor, name.stream)
            }
            Writer::Input(_) => {
                let all = input(self.graph, self.inputs, name.stream);
                assert!(all.name.contains(name), "{name:?} reaches beyond the end");
                return vec![if self.rng.random() { all } else { all.extract(name) }];
            }
            _ => 0,
        };
        let within = |range| overlap(&range, &name.tokens).map(|tokens| Name { tokens, ..name.clone() });
        let mut parts = within(0..saved).map_or(Vec::new(), |old| pick(&self.snapshot, &old));
        for (id, name) in within(saved..u64::MAX).map_or(Vec::new(), |new| self.log[epoch].1.makers(&new)) {
            parts.extend(pick(&self.run(epoch, id).0, &name));
        }
        parts
    }

    /// From the plan in force before `position`, or, if its units do not end there, from the asker's own.
    /// Never from a later plan than the asker's: that one may be waiting for the asker's carry in turn.
    fn carry(&mut self, own: Option<usize>, name: &Name, position: Position) -> Vec<Part> {
        if position == self.bounds.floor {
            return pick(&self.snapshot, name);
        }
        let log = &self.log[..own.map_or(self.log.len(), |own| own + 1)];
        let before = log.iter().rposition(|(cut, _)| *cut < position);
        let carriers = |epoch: usize| Some((epoch, self.log[epoch].1.carriers(name, position)?));
        let (epoch, tasks) = before.into_iter().chain(own).find_map(carriers).expect("some units end here");
        tasks.into_iter().flat_map(|(id, name)| pick(&self.run(epoch, id).1, &name)).collect()
    }

    fn run(&mut self, epoch: usize, id: TaskId) -> &(Vec<Part>, Vec<Part>) {
        if !self.results.contains_key(&(epoch, id)) {
            assert!(self.begun.insert((epoch, id)), "{id:?} of epoch {epoch} waits for itself");
            let plan = &self.log[epoch].1;
            let task = plan.task(id, &self.bounds).expect("a maker is a task");
            // A node that has not heard of the end must name the same task, if all that it needs exists.
            let open = Bounds { floor: self.bounds.floor, ..Bounds::open(self.graph) };
            let mut ends = self.bounds.ends.iter().enumerate();
            if ends.all(|(input, &end)| {
                self.graph.input_before(input, task.positions.end.max(open.floor)) <= end
            }) {
                assert_eq!(plan.task(id, &open).as_ref(), Some(&task));
            }

            let mut parts: Vec<Part> = task.needs.iter().flat_map(|need| self.pull(epoch, need)).collect();
            parts.extend(
                task.carry_in.iter().flat_map(|name| self.carry(Some(epoch), name, task.positions.start)),
            );
            let given: Vec<Part> = parts.into_iter().flat_map(|part| self.mangle(part)).collect();
            let worker: &dyn Worker = if self.rng.random() { &ThreeCores } else { &|| false };
            let mut made =
                self.workshop.run(plan, &task, &given, self.tables, &mut self.scratch, worker).unwrap();
            assert!(made.iter().map(|part| &part.name).eq(task.makes.iter().chain(&task.carry_out)));
            let carry = made.split_off(task.makes.len());
            self.results.insert((epoch, id), (made, carry));
        }
        &self.results[&(epoch, id)]
    }

    /// Leaves a part as it is, or cuts it in two along time or an axis and moves the halves to odd addresses.
    fn mangle(&mut self, part: Part) -> Vec<Part> {
        let (mut first, mut second) = (part.name.clone(), part.name.clone());
        let choice = self.rng.random_range(0..2 + 2 * first.region.0.len());
        if let Some(range) = part.name.region.0.get(choice) {
            let middle = self.rng.random_range(range.clone());
            (first.region.0[choice].end, second.region.0[choice].start) = (middle, middle);
        } else if self.rng.random() {
            let middle = self.rng.random_range(part.name.tokens.clone());
            (first.tokens.end, second.tokens.start) = (middle, middle);
        } else {
            return vec![part];
        }
        let halves = [second, first].into_iter().filter(|name| name.elements() > 0);
        halves
            .map(|name| Part {
                bytes: Bytes::from([&[0], &*part.extract(&name).bytes].concat()).slice(1..),
                name,
            })
            .collect()
    }
}

/// Exactly `name`, out of parts that must cover it.
fn pick(parts: &[Part], name: &Name) -> Vec<Part> {
    let picked: Vec<Part> =
        parts.iter().filter_map(|part| Some(part.extract(&part.name.overlap(name)?))).collect();
    assert_eq!(picked.iter().map(|part| part.name.elements()).sum::<usize>(), name.elements(), "{name:?}");
    picked
}

//! A node whose threads share one core by their weights, as Linux shares it.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use retune_compiler::{Compiled, Machine, Machines, predict};
use retune_graph::Part;
use retune_protocol::block::Label;
use retune_protocol::node::{Assignment, Effect, Event, Node, Outcome, TableIndex};
use retune_protocol::report::Meters;
use retune_protocol::{Net, StateMachine, Time};

use crate::Options;
use crate::wires::Wires;

/// Processor seconds, from a profile of the main job: for a byte, and for a message.
const RECEIVING: f64 = 0.34e-9;
const SENDING: f64 = 0.35e-9;
const WRITING_TO_MEMORY: f64 = 0.28e-9;
const WRITING_TO_DISK: f64 = 0.03e-9;
const READING: f64 = 0.35e-9;
const BUILDING: f64 = 0.8e-9;
const MESSAGE: f64 = 10e-6;
/// Of a worker, against 1 for the other threads.
const WORKER_WEIGHT: f64 = 0.33;
const PREPARER_WEIGHT: f64 = 0.07;
const PROBE: f64 = 0.02;
const GROUP_BYTES: usize = 16 << 20;

/// Untouched memory is all one page, so checksums of it are quick.
pub fn zeros(bytes: usize) -> Bytes {
    static ZEROS: LazyLock<Bytes> = LazyLock::new(|| vec![0; 1 << 30].into());
    ZEROS.slice(..bytes)
}

struct Running {
    work: Assignment,
    started: Time,
    left: f64,
    spent: f64,

    is_abandoned: bool,
}

impl Running {
    /// A task waits for the kernels of the newest version that it reaches of each table.
    fn can_go_on(&self, built: &TableIndex) -> bool {
        let Assignment { tables, task, .. } = &self.work;
        let versions = tables.versions.values();
        let mut reached = versions.filter_map(|it| it.iter().rfind(|(from, _)| *from < task.positions.end));
        self.is_abandoned || reached.all(|(_, hash)| built.chunks.contains_key(hash))
    }
}

pub struct ModelNode {
    node: Node,
    process: usize,
    has_disk: bool,
    kernels: f64,
    stepped: Time,
    sending: f64,
    writes: VecDeque<Label>,
    /// With the processor seconds and the disk's bytes that it still needs.
    group: (Vec<Label>, f64, f64),
    reads: VecDeque<(Label, f64)>,
    /// The most urgent last.
    running: Vec<Running>,
    probe: f64,
    /// The tables that kernels are being built for, with the processor seconds that this still needs.
    building: Option<(Arc<TableIndex>, f64)>,
    built: Arc<TableIndex>,
    pub meters: Meters,
    pub wasted: f64,
    /// The part of its core that neighbours take.
    pub taken: f64,
    /// Since they were last printed: the tasks that it has done, and the processor seconds that it has used.
    pub tasks: u64,
    pub used: f64,
    /// For each plan that it has run, the compiler's guess at the seconds for a position of each piece.
    costs: Vec<(Arc<Compiled>, Vec<f64>)>,
}

impl ModelNode {
    pub fn new(node: Node, process: usize, options: &Options) -> ModelNode {
        ModelNode {
            node,
            process,
            has_disk: options.disk.is_some(),
            kernels: options.kernels,
            stepped: Time::ZERO,
            sending: 0.0,
            writes: VecDeque::new(),
            group: Default::default(),
            reads: VecDeque::new(),
            running: Vec::new(),
            probe: 0.0,
            building: None,
            built: Arc::default(),
            meters: Meters::default(),
            wasted: 0.0,
            taken: 0.0,
            tasks: 0,
            used: 0.0,
            costs: Vec::new(),
        }
    }

    pub fn is_writing(&self) -> bool {
        self.group.2 > 0.0
    }

    /// It gets `seconds` of a core, and `disk_bytes` written, in the `step` that ends `now`.
    pub fn step(&mut self, now: Time, step: Duration, seconds: f64, disk_bytes: f64, wires: &mut Wires) {
        wires.notify(now, self.process, &mut self.node);
        let inbox = &wires.inboxes[self.process].letters;
        let has_letters = inbox.values().any(|letters| letters.front().is_some_and(|it| it.arrives <= now));
        let weights = [
            f64::from(has_letters || self.sending > 0.0),
            f64::from(self.group.1 > 0.0),
            f64::from(!self.reads.is_empty()),
            f64::from(self.running.iter().any(|it| it.can_go_on(&self.built)) || self.probe > 0.0)
                * WORKER_WEIGHT,
            f64::from(self.building.is_some()) * PREPARER_WEIGHT,
        ];
        // What one thread leaves goes to those after it.
        let (mut left, mut weight) = (seconds, weights.iter().sum::<f64>());
        for (thread, own) in weights.into_iter().enumerate().filter(|&(_, own)| own > 0.0) {
            let share = left * (own / weight).min(1.0);
            left -= match thread {
                0 => self.receive(now, share, wires),
                1 => spend(&mut self.group.1, share),
                2 => self.read(now, share),
                3 => self.compute(now, share),
                _ => self.build(now, share),
            };
            weight -= own;
        }
        self.meters.processor += Duration::from_secs_f64(seconds - left);
        self.used += seconds - left;
        let since_last = now - std::mem::replace(&mut self.stepped, now);
        if weights[3] > 0.0 {
            self.meters.workers.elapsed += since_last;
            self.meters.workers.granted += Duration::from_secs_f64(seconds);
        }
        self.write(now, step, disk_bytes);
        if self.node.next_tick() <= now {
            self.meters.received_bytes = wires.inboxes[self.process].bytes.values().sum();
            self.node.meter(self.meters.clone());
            self.node.tick(now);
        }
        while let Some(effect) = self.node.poll(now) {
            self.perform(now, effect, wires);
        }
    }

    /// Links take turns, so each gets an equal part.
    fn receive(&mut self, now: Time, seconds: f64, wires: &mut Wires) -> f64 {
        let is_ready =
            |letters: &VecDeque<crate::wires::Letter>| letters.front().is_some_and(|it| it.arrives <= now);
        let mut links: Vec<_> =
            wires.inboxes[self.process].letters.iter_mut().filter(|(_, it)| is_ready(it)).collect();
        links.sort_by_key(|(_, letters)| letters[0].body.len());
        let (mut left, mut turns) = (seconds, links.len() + usize::from(self.sending > 0.0));
        for (&link, letters) in links {
            let mut share = left / turns as f64;
            (left, turns) = (left - share, turns - 1);
            while is_ready(letters) {
                let letter = &mut letters[0];
                let mut needed = MESSAGE + letter.body.len() as f64 * RECEIVING - letter.received;
                let spent = spend(&mut needed, share);
                (letter.received, share) = (letter.received + spent, share - spent);
                let Some(letter) = letters.pop_front_if(|_| needed <= 0.0) else { break };
                letter.hand_to(now, link, &mut self.node);
            }
            left += share;
        }
        seconds - left + spend(&mut self.sending, left)
    }

    fn write(&mut self, now: Time, step: Duration, disk_bytes: f64) {
        let (labels, seconds, bytes) = &mut self.group;
        spend(bytes, disk_bytes);
        self.meters.disk_busy += step * u32::from(!labels.is_empty());
        if *seconds > 0.0 || *bytes > 0.0 {
            return;
        }
        labels.drain(..).for_each(|label| self.node.handle(now, Event::Written(label, Ok(()))));
        let mut len = 0;
        while let Some(label) = self.writes.pop_front_if(|_| len < GROUP_BYTES) {
            len += label.len;
            labels.push(label);
        }
        let cost = if self.has_disk { WRITING_TO_DISK } else { WRITING_TO_MEMORY };
        (*seconds, *bytes) = (len as f64 * cost, len as f64);
    }

    fn read(&mut self, now: Time, seconds: f64) -> f64 {
        let spent = spend(&mut self.reads[0].1, seconds);
        if let Some((label, _)) = self.reads.pop_front_if(|(_, left)| *left <= 0.0) {
            self.node.handle(now, Event::Read(label, Ok(zeros(label.len))));
        }
        spent
    }

    fn build(&mut self, now: Time, seconds: f64) -> f64 {
        let spent = self.building.as_mut().map_or(0.0, |(_, left)| spend(left, seconds));
        if let Some((tables, _)) = self.building.take_if(|(_, left)| *left <= 0.0) {
            self.built = tables;
            self.node.handle(now, Event::Prepared { unreadable: None });
        }
        spent
    }

    fn compute(&mut self, now: Time, seconds: f64) -> f64 {
        self.running.sort_by_key(|it| {
            (it.is_abandoned, it.can_go_on(&self.built), std::cmp::Reverse(it.work.priority))
        });
        let Some(running) = self.running.last_mut().filter(|it| it.can_go_on(&self.built)) else {
            let spent = spend(&mut self.probe, seconds);
            self.meters.workers.probing += Duration::from_secs_f64(spent);
            return spent;
        };
        self.probe = 0.0;
        let spent = spend(&mut running.left, seconds);
        running.spent += spent;
        self.meters.workers.processor += Duration::from_secs_f64(spent);
        let Some(done) = self.running.pop_if(|running| running.left <= 0.0 || running.is_abandoned) else {
            return spent;
        };
        let (Assignment { ticket, plan, task, .. }, elapsed) = (done.work, now - done.started);
        let processor = Duration::from_secs_f64(done.spent);
        let part =
            |name: &retune_graph::Name| Part { name: name.clone(), bytes: zeros(plan.graph.bytes(name)) };
        let outcome = match done.is_abandoned {
            true => Outcome::Abandoned,
            false => Outcome::Made(task.makes.iter().chain(&task.carry_out).map(part).collect()),
        };
        self.wasted += done.spent * f64::from(done.is_abandoned);
        self.tasks += u64::from(!done.is_abandoned);

        self.node.handle(now, Event::Finished { ticket, outcome, elapsed, processor });
        spent
    }

    fn perform(&mut self, now: Time, effect: Effect, wires: &mut Wires) {
        match effect {
            Effect::Net(net) => {
                if let Net::Send { body, .. } = &net {
                    self.sending += MESSAGE + body.len() as f64 * SENDING;
                    self.meters.sent_bytes += body.len() as u64;
                }
                wires.perform(now, self.process, net, &self.node);
            }
            Effect::Write(label, _) => self.writes.push_back(label),
            Effect::Read(label) => self.reads.push_back((label, label.len as f64 * READING)),
            Effect::ProbeDisk { .. } => self.node.handle(now, Event::DiskProbed(Ok(()))),
            Effect::Free(_) | Effect::Remember(_) | Effect::SyncMemo => {}
            Effect::Prepare { tables, .. } => {
                let new = tables.chunks.iter().filter(|(hash, _)| !self.built.chunks.contains_key(*hash));
                let bytes: usize = new.flat_map(|(_, chunks)| chunks).map(|chunk| chunk.len).sum();
                self.building = Some((tables, bytes as f64 * BUILDING));
            }
            Effect::Run(work) => {
                let left = self.seconds_for(&work) * self.kernels;
                self.running.push(Running { work, started: now, left, spent: 0.0, is_abandoned: false });
            }
            Effect::Probe => self.probe = PROBE,
            Effect::Abandon { ticket } => {
                self.running.iter_mut().for_each(|it| it.is_abandoned |= it.work.ticket == ticket)
            }
        }
    }

    fn seconds_for(&mut self, Assignment { plan, task, .. }: &Assignment) -> f64 {
        let place = self.costs.iter().rposition(|(known, _)| Arc::ptr_eq(known, plan)).unwrap_or_else(|| {
            let nodes = self.node.resolved().view.roster.iter().map(|(id, _)| Machine::usual(id));
            let predicted = predict(plan, &Machines::new(nodes.collect()));
            let costs =
                predicted.piece_seconds.iter().zip(&predicted.piece_busy).map(|(all, busy)| all / busy);
            self.costs.push((plan.clone(), costs.collect()));
            self.costs.len() - 1
        });
        let (graph, stages) = (&plan.graph, &plan.plan.pieces[task.id.piece].stages);
        let shape = &graph[graph[stages[0]].writes[0].stream].shape;
        let part = shape.region(&task.slice).elements() as f64 / shape.elements() as f64;
        self.costs[place].1[task.id.piece] * (task.positions.end.0 - task.positions.start.0) as f64 * part
    }
}

/// Takes up to `most` from what is `needed`, and says how much.
fn spend(needed: &mut f64, most: f64) -> f64 {
    let spent = most.min(*needed);
    *needed -= spent;
    spent
}

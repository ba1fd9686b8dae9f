//! A node whose disk holds nothing and whose workers compute nothing. Both only take time.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use retune_graph::{Name, Part};
use retune_protocol::Time;
use retune_protocol::node::{Assignment, Event, Outcome};
use retune_protocol::report::Meters;

/// Processor seconds for one byte of input, through the whole chain.
const ARITHMETIC: f64 = 2.2e-9;
/// Processor seconds that any task takes, however small.
const TASK_OVERHEAD: f64 = 30e-6;
/// Real workers leave a shadow for any other task. Here it runs for this long at a time.
const SHADOW_SLICE: Duration = Duration::from_millis(4);
/// Real workers leave any task for a more urgent one, between two tiles. Here they do only if tasks are cut into so many.
const TILES: u32 = 16;
/// A plan with shorter tiles than this takes so many times as long.
const TINY_TILE: (u64, u32) = (64, 10);
const PROBE: Duration = Duration::from_millis(20);

/// Memory that is never written is all one page, so it costs nothing to keep and little to sum.
pub fn zeros(bytes: usize) -> Bytes {
    static ZEROS: LazyLock<Bytes> = LazyLock::new(|| vec![0; 1 << 30].into());
    ZEROS.slice(..bytes)
}

/// All cores of a node, which work together on its most urgent task.
pub struct Workers {
    cores: u32,
    pub has_tiles: bool,
    /// Each with whether it has been abandoned.
    waiting: Vec<(Assignment, bool)>,
    /// The processor time that they still need and need in all, by ticket, once they have begun.
    left: BTreeMap<u64, (Duration, Duration)>,
    wants_probe: bool,
    running: Option<Running>,
    meters: Meters,
}

struct Running {
    /// `None` for a probe.
    task: Option<(Assignment, bool)>,
    started: Time,
    processor: Duration,
}

impl Workers {
    pub fn new(cores: usize) -> Workers {
        Workers {
            cores: cores as u32,
            has_tiles: false,
            waiting: Vec::new(),
            left: BTreeMap::new(),
            wants_probe: false,
            running: None,
            meters: Meters::default(),
        }
    }

    pub fn meters(&self) -> Meters {
        self.meters.clone()
    }

    pub fn count_traffic(&mut self, sent_bytes: usize, received_bytes: usize) {
        self.meters.sent_bytes += sent_bytes as u64;
        self.meters.received_bytes += received_bytes as u64;
    }

    pub fn add(&mut self, work: Assignment) {
        self.waiting.push((work, false));
    }

    pub fn probe(&mut self) {
        self.wants_probe = self.running.is_none();
    }

    pub fn abandon(&mut self, ticket: u64) {
        let running = self.running.as_mut().and_then(|it| it.task.as_mut());
        let running = running.filter(|it| self.has_tiles || it.0.priority.is_shadow());
        self.waiting
            .iter_mut()
            .chain(running)
            .for_each(|(work, is_abandoned)| *is_abandoned |= work.ticket == ticket);
    }

    /// Starts a task or a probe, if nothing is running. Returns how long it takes at full speed.
    pub fn start(&mut self, now: Time, bytes_per_position: f64) -> Option<Duration> {
        if self.running.is_some() {
            return None;
        }
        let urgency = |&index: &usize| (!self.waiting[index].1, self.waiting[index].0.priority);
        let task = (0..self.waiting.len()).min_by_key(urgency).map(|index| self.waiting.swap_remove(index));
        let processor = match (&task, std::mem::take(&mut self.wants_probe)) {
            (Some((work, false)), _) => {
                let whole = Duration::from_secs_f64(
                    TASK_OVERHEAD + positions(work) * bytes_per_position * ARITHMETIC,
                );
                let is_tiny = work.plan.plan.pieces[work.task.id.piece].tile < TINY_TILE.0;
                let whole = if is_tiny && self.has_tiles { whole * TINY_TILE.1 } else { whole };
                let (left, _) = self.left.entry(work.ticket).or_insert((whole, whole));
                let slice = match (work.priority.is_shadow(), self.has_tiles) {
                    (true, _) => (SHADOW_SLICE * self.cores).min(*left),
                    (false, true) => (whole / TILES).min(*left),
                    (false, false) => *left,
                };
                *left -= slice;
                slice
            }
            (Some((_, true)), _) => Duration::from_secs_f64(TASK_OVERHEAD),
            (None, true) => PROBE,
            (None, false) => return None,
        };
        self.running = Some(Running { task, started: now, processor });
        Some(processor / self.cores)
    }

    /// Returns what to tell the node, unless it was a probe or the task has more to do.
    pub fn finish(&mut self, now: Time) -> Option<Event> {
        let Running { task, started, processor } = self.running.take().expect("something was started");
        self.meters.processor += processor;
        self.meters.workers.granted += processor;
        self.meters.workers.elapsed += (now - started) * self.cores;
        let Some((work, is_abandoned)) = task else {
            self.meters.workers.probing += processor;
            return None;
        };
        self.meters.workers.processor += processor;
        if !is_abandoned && !self.left[&work.ticket].0.is_zero() {
            self.waiting.push((work, false));
            return None;
        }
        let Assignment { ticket, plan, task, .. } = work;
        let processor = self.left.remove(&ticket).map_or(processor, |(left, whole)| whole - left);
        let part = |name: &Name| Part { name: name.clone(), bytes: zeros(plan.graph.bytes(name)) };
        let outcome = match is_abandoned {
            true => Outcome::Abandoned,
            false => Outcome::Made(task.makes.iter().chain(&task.carry_out).map(part).collect()),
        };
        Some(Event::Finished { ticket, outcome, elapsed: now - started, processor })
    }
}

/// A task's positions, times its part of the whole chain. All stages count alike.
fn positions(Assignment { plan, task, .. }: &Assignment) -> f64 {
    let (graph, stages) = (&plan.graph, &plan.plan.pieces[task.id.piece].stages);
    let shape = &graph[graph[stages[0]].writes[0].stream].shape;
    let of_piece = shape.region(&task.slice).elements() as f64 / shape.elements() as f64;
    let of_chain = stages.len() as f64 / graph.stages.len() as f64;
    (task.positions.end.0 - task.positions.start.0) as f64 * of_piece * of_chain
}

//! The promises about output: exact, once, in order, and without a stall at a switch.

use std::time::Duration;

use retune_compiler::SNAPSHOT_FRAMES;
use retune_graph::{Name, Part, TableVersion};
use retune_protocol::view::View;
use retune_protocol::{Delivery, Time};

use super::{Observer, Promise};
use crate::Tally;
use crate::chance::ms;
use crate::scenario::Workload;

const LONGEST_STALL: Duration = ms(500);

/// What is known of one subscription.
#[derive(Default)]
pub struct Read {
    /// How many it must come to.
    pub tokens: u64,
    /// `committed <= confirmed <= taken`, the most that any of its consumers reached.
    pub committed: u64,
    pub confirmed: u64,
    pub taken: u64,
    pub is_complete: bool,
    /// What its present consumer must get next.
    next: u64,
    /// Tokens that a best-effort consumer passed over.
    missed: u64,
    /// When its last delivery came.
    last: Option<Time>,
    deliveries: Vec<Delivery>,
}

impl Read {
    pub(super) fn new(tokens: u64) -> Read {
        Read { tokens, ..Read::default() }
    }

    fn skip_to(&mut self, token: u64) {
        self.missed += token.saturating_sub(self.next);
        self.next = self.next.max(token);
    }
}

impl Observer {
    pub fn table_set(&mut self, run: usize, table: usize, version: TableVersion) {
        let versions = &mut self.runs[run].tables[table];
        versions.push(version);
        versions.sort_by_key(|version| version.from);
    }

    pub fn switching(&mut self, now: Time, view: &View) {
        let plans = &view.plans;
        let is_under_way = plans.log.len() + usize::from(plans.proposed.is_some()) > 1;
        self.switching_until =
            if is_under_way { Some(Time::MAX) } else { self.switching_until.map(|until| until.min(now)) };
    }

    pub fn is_switching(&self) -> bool {
        self.switching_until == Some(Time::MAX)
    }

    pub fn subscribed(&mut self, run: usize, reading: usize, asked: Option<u64>, given: u64) {
        let read = &mut self.runs[run].readings[reading];
        let fair = asked.map_or(read.committed..=read.confirmed, |asked| asked..=asked);
        // To start somewhere is to say that all before it is safe.
        (read.next, read.confirmed) = (given, read.confirmed.max(given));
        if !fair.contains(&given) {
            self.violate(
                Promise::ExactOutput,
                format!("consumer {reading} resumed at {given}, and not within {fair:?}"),
            );
        }
    }

    pub fn delivered(&mut self, now: Time, run: usize, reading: usize, delivery: Delivery) {
        let record = &mut self.runs[run];
        let (read, graph) = (&mut record.readings[reading], &record.graph);
        let (first, end) = (delivery.first, delivery.first + delivery.count);
        if record.workload.readings[reading].is_best_effort {
            read.skip_to(first);
        }
        if first != read.next || end > read.tokens || end == first {
            let what = format!(
                "consumer {reading} got {first}..{end} when {} of {} was next",
                read.next, read.tokens
            );
            return self.violate(Promise::ExactOutput, what);
        }
        (read.next, read.taken) = (end, read.taken.max(end));
        read.deliveries.push(Delivery { bytes: delivery.bytes.to_vec().into(), ..delivery });
        if !self.is_calm {
            return;
        }
        let stream = graph.outputs[record.workload.readings[reading].output].stream;
        let last = read.last.replace(now);
        if let Some(last) = last.filter(|&last| self.switching_until > Some(last)) {
            let due = |token| graph.position_of(stream, token).0;
            // With a backlog, outputs that are dozens of frames apart are spaced by the work on those frames.
            let (rate, Workload { period, cost, .. }) = (graph[stream].rate, &record.workload);
            let is_rare = rate.per / rate.count > SNAPSHOT_FRAMES * graph.frame;
            let spacing = *if is_rare { period.max(cost) } else { period }
                * due(end - 1).saturating_sub(due(first - 1)) as u32
                / graph.frame as u32;
            let stall = (now - last).saturating_sub(spacing);
            self.longest_stall = self.longest_stall.max(stall);
            if stall > LONGEST_STALL {
                self.violate(
                    Promise::NoStall,
                    format!("consumer {reading} waited {stall:.0?} too long for {first}..{end}"),
                );
            }
        }
    }

    /// `position` is where the consumer believes that the stream ends.
    pub fn ended(&mut self, run: usize, reading: usize, position: u64) {
        let record = &mut self.runs[run];
        let read = &mut record.readings[reading];
        if record.workload.readings[reading].is_best_effort {
            read.skip_to(position);
            read.taken = read.taken.max(position);
        }
        (read.is_complete, read.confirmed) = (true, read.taken);
        if read.next != read.tokens {
            let what = format!(
                "consumer {reading} was told that the stream ends at {}, not {}",
                read.next, read.tokens
            );
            self.violate(Promise::ExactOutput, what);
        }
    }

    /// Compares every delivery with the plain reference, on the accepted input and the history of the tables.
    pub fn check_outputs(&mut self, tally: &mut Tally) {
        let mut wrong = None;
        (tally.outputs, tally.longest_stall) = (0, self.longest_stall);
        tally.missed = self.runs.iter().flat_map(|record| &record.readings).map(|read| read.missed).sum();
        for record in &self.runs {
            let graph = &record.graph;
            let outputs = retune_reference::run(graph, &record.tables, &record.accepted())
                .expect("random programs do not fail");
            for (reading, (plan, read)) in record.workload.readings.iter().zip(&record.readings).enumerate() {
                let (stream, bytes) =
                    (graph.outputs[plan.output].stream, outputs[plan.output].clone().into());
                let shape = &graph[stream].shape;
                let whole =
                    Part { name: Name { stream, tokens: 0..read.tokens, region: shape.whole() }, bytes };
                assert_eq!(
                    whole.bytes.len(),
                    graph.bytes(&whole.name),
                    "the reference has as many tokens as were foreseen"
                );
                for delivery in &read.deliveries {
                    let name = Name {
                        stream,
                        tokens: delivery.first..delivery.first + delivery.count,
                        region: shape.region(&plan.slice),
                    };
                    tally.outputs += delivery.count;
                    if whole.extract(&name).bytes != delivery.bytes {
                        wrong.get_or_insert(format!(
                            "consumer {reading} got wrong bytes for {:?}, of epoch {}",
                            name.tokens, delivery.epoch
                        ));
                    }
                }
            }
        }
        wrong.into_iter().for_each(|what| self.violate(Promise::ExactOutput, what));
    }
}

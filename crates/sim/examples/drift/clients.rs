//! The scenario's sources and consumers, and the record of how far the stream had got at each moment.

use std::ops::Range;

use retune_harness::job::Job;
use retune_harness::record::Event;
use retune_protocol::view::RunId;
use retune_protocol::{Consumer, Delivery, Draft, Packing, Secret, Source, Time};

use crate::node::zeros;
use crate::wires::Wires;

/// Flat out, sources keep a second ahead of the output, and at least so many frames for each node.
const FLAT_OUT_FRAMES: usize = 8;

pub struct Clients<'a> {
    job: &'a Job,
    /// The positions that fall due in a second, or `None` flat out.
    pub pace: Option<f64>,
    least_lead: f64,
    /// With its last block, and its next frame.
    sources: Vec<(Source, (usize, Draft), u64)>,
    consumers: Vec<Consumer>,
    pub course: Course,
}

/// How far the stream had got at each step.
#[derive(Default)]
pub struct Course(Vec<Moment>);

#[derive(Clone, Copy, Default)]
pub struct Moment {
    time: f64,
    /// The bytes of input whose output every consumer has.
    delivered: f64,
    /// The ages of the oldest output that is lacking, and of the oldest frame that is not acknowledged.
    pub delay: f64,
    pub receipt: f64,
}

impl Course {
    pub fn at(&self, time: f64) -> Moment {
        self.within(f64::MIN..time).last().copied().unwrap_or_default()
    }

    fn within(&self, times: Range<f64>) -> &[Moment] {
        let [start, end] = [times.start, times.end].map(|time| self.0.partition_point(|it| it.time <= time));
        &self.0[start..end]
    }

    /// Bytes of input a second.
    pub fn rate(&self, times: Range<f64>) -> f64 {
        (self.at(times.end).delivered - self.at(times.start).delivered) / (times.end - times.start)
    }

    /// The figure was no greater than this for that part of the time.
    pub fn quantile(&self, times: Range<f64>, part: f64, figure: fn(&Moment) -> f64) -> f64 {
        let mut figures = Vec::from_iter(self.within(times).iter().map(figure));
        figures.sort_by(f64::total_cmp);
        figures[((figures.len() - 1) as f64 * part) as usize]
    }

    /// The longest that the last second's output stayed below nine tenths of `rate`.
    pub fn longest_slump(&self, times: Range<f64>, rate: f64) -> f64 {
        let slumps = self.within(times).split(|it| self.rate(it.time - 1.0..it.time) >= 0.9 * rate);
        slumps.filter_map(|it| Some(it.last()?.time - it.first()?.time)).fold(0.0, f64::max)
    }
}

impl<'a> Clients<'a> {
    /// `rate` is in bytes a second, and is `None` flat out.
    pub fn new(job: &'a Job, run: RunId, nodes: usize, rate: Option<f64>) -> Clients<'a> {
        let (graph, pace) = (job.graph(), rate.map(|rate| rate / job.bytes_per_position()));
        let sources = job.sources.iter().enumerate().map(|(number, tap)| {
            let two_seconds = 2.0 * pace.unwrap_or(0.0) * job.tokens_per_position(tap);
            let room = (two_seconds as usize * tap.shape.bytes()).max(256 << 20);
            let (name, secret) = (&graph.inputs[tap.endpoint].name, Secret([0; 16]));
            let source = Source::new(
                run,
                name,
                tap.range().map(Into::into),
                room,
                crate::build,
                number as u64,
                secret,
            );
            let source = source.with_host(&format!("host{}", number % nodes)).with_packing(Packing::Never);
            (source, block(0), 0)
        });
        let consumers = job.consumers.iter().enumerate().map(|(number, tap)| {
            let (name, output) = (format!("consumer{number}"), &graph.outputs[tap.endpoint].name);
            Consumer::new(run, &name, output, tap.slice.clone(), None, 1 << 30, crate::build, number as u64)
        });
        Clients {
            job,
            pace,
            least_lead: (FLAT_OUT_FRAMES * nodes) as f64 * graph.frame as f64,
            sources: sources.collect(),
            consumers: consumers.collect(),
            course: Course::default(),
        }
    }

    pub fn are_open(&self) -> bool {
        self.sources.iter().all(|(source, ..)| source.found().is_some())
    }

    /// They are the processes from `first` on.
    pub fn serve(&mut self, now: Time, first: usize, wires: &mut Wires) {
        let mut processes = first..;
        for ((source, ..), process) in self.sources.iter_mut().zip(&mut processes) {
            wires.serve_client(now, process, source);
        }
        for (consumer, process) in self.consumers.iter_mut().zip(processes) {
            wires.serve_client(now, process, consumer);
        }
    }

    /// Sends what has fallen due, and takes what has come.
    pub fn step(&mut self, time: f64, note: impl Fn(Event)) {
        let (job, frame, bytes) = (self.job, self.job.graph().frame, self.job.bytes_per_position());
        let lead = (self.course.rate(time - 1.0..time) / bytes).max(self.least_lead);
        let due = self.pace.map_or(self.course.at(time).delivered / bytes + lead, |pace| pace * time);
        for (number, ((source, last, next), tap)) in self.sources.iter_mut().zip(&job.sources).enumerate() {
            while ((*next + 1) * frame) as f64 <= due && source.has_room() {
                let tokens = job.tokens_in(tap, *next);
                let len = (tokens.end - tokens.start) as usize * tap.shape.bytes();
                if len != last.0 {
                    *last = block(len);
                }
                source.push_draft(last.1.clone());
                *next += 1;
                note(Event::Sent { source: number, upto: tokens.end });
            }
        }
        for (number, consumer) in self.consumers.iter_mut().enumerate() {
            while let Some(Delivery { first, count, .. }) = consumer.take() {
                consumer.confirm(first + count);
                note(Event::Received { consumer: number, tokens: first..first + count });
            }
        }
        let lacking = self.consumers.iter().zip(&job.consumers);
        let lacking = lacking.map(|(it, tap)| job.position_of(tap, it.position().unwrap_or(0))).min();
        let open = self.sources.iter().zip(&job.sources);
        let open = open.map(|((it, ..), tap)| job.position_of(tap, it.acknowledged())).min();
        let [delay, receipt] = [lacking, open].map(|position| {
            let frame_end = (position.unwrap_or(0) / frame + 1) * frame;
            self.pace.map_or(0.0, |pace| (time - frame_end as f64 / pace).max(0.0))
        });
        self.course.0.push(Moment { time, delivered: lacking.unwrap_or(0) as f64 * bytes, delay, receipt });
    }
}

fn block(len: usize) -> (usize, Draft) {
    (len, Draft::new(zeros(len), Packing::Never))
}

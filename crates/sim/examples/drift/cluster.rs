//! One trial: a controller, the nodes, and clients that are never short of processors.

use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use retune_graph::{Graph, Position, Program, Slice};
use retune_harness::record::Event;
use retune_harness::scenario::{Drift, Scenario, Switches, dice};
use retune_harness::who::Role;
use retune_protocol::controller::{Controller, Effect};
use retune_protocol::node::Node;
use retune_protocol::request::{Reply, Request, Submission, Switch, Target};
use retune_protocol::view::{Profile, Run, RunId, TableEntry, View};
use retune_protocol::{Consumer, Delivery, Operator, Source, StateMachine, Time};

use crate::Options;
use crate::links::Links;
use crate::node::{ModelNode, zeros};
use crate::recorder::Recorder;
use crate::updates::Updater;
use crate::wires::{CONTROLLER, Wires};

const RUN: RunId = RunId(1);
const STEP: Duration = Duration::from_millis(1);
const OPERATOR: usize = 1;
const FIRST_NODE: usize = 2;

type Pauses = Peekable<Box<dyn Iterator<Item = Range<f64>>>>;

pub struct Figures {
    /// Bytes of input a second.
    pub delivered: f64,
    pub p50: f64,
    pub p99: f64,
    pub slowest_receipt: f64,
    pub network: f64,
    pub repeated: f64,
    pub switches: f64,
    pub refused_updates: usize,
}

pub struct Cluster<'a> {
    scenario: &'a Scenario,
    options: &'a Options,
    program: Program,
    graph: Arc<Graph>,
    frames_a_second: f64,
    now: Time,
    /// When the sources started.
    start: Option<Time>,
    wires: Wires,
    controller: Controller,
    operator: Operator,
    nodes: Vec<(ModelNode, Option<Drift>, Pauses)>,
    /// With its bytes in a frame, and its next frame.
    sources: Vec<(Source, usize, u64)>,
    consumers: Vec<Consumer>,
    recorder: Option<Recorder>,
}

fn build(program: &Program) -> Result<Arc<Graph>, String> {
    retune_stages::build(program).map(Arc::new).map_err(|diagnostic| diagnostic.to_string())
}

fn links(scenario: &Scenario, options: &Options, usual: f64, seed: u64) -> Links {
    let (nodes, sources) = (scenario.cluster.nodes, scenario.sources[0].shares.len());
    let hosted = (0..nodes).chain(0..sources).map(|number| Some(number % nodes));
    let machines =
        [None; FIRST_NODE].into_iter().chain(hosted).chain(scenario.consumers.iter().map(|_| None));
    let drawn = |machine| usual * (1.0 + options.spread * dice(seed, machine).random_range(-1.0..1.0));
    let rates = (options.odd_links.len()..nodes).map(drawn).chain(options.odd_links.iter().copied());
    Links::new(machines.collect(), rates.map(|rate| rate * 1e9).collect(), usual * 1e9)
}

impl<'a> Cluster<'a> {
    pub fn new(scenario: &'a Scenario, options: &'a Options, rate: f64, seed: u64) -> Cluster<'a> {
        let program = retune_stages::load(&scenario.program, []).expect("the program loads").program;
        let (graph, allowed) = (build(&program).expect("it was checked"), &scenario.cluster);
        let drifts = scenario.drifts(seed);
        let nodes = Role::Node.first(allowed.nodes).map(|who| {
            let (process, name) = (FIRST_NODE + who.number, who.to_string());
            let profile = Profile {
                address: process.to_string(),
                host: if allowed.sources_beside_nodes { format!("host{}", who.number) } else { "one".into() },
                name,
                pid: 0,
                dir: String::new(),
                cores: 1,
                memory_bytes: allowed.memory.0,
                disk_bytes: allowed.disk.0,
                footprint: Default::default(),
            };
            let node = Node::new(profile, None, Vec::new(), build, seed << 16 | process as u64);
            let pauses = scenario.pauses.clone().into_iter().flat_map(move |pauses| pauses.of(who, seed));
            (
                ModelNode::new(node, process, options),
                drifts.iter().find(|drift| drift.node == who).cloned(),
                (Box::new(pauses) as Box<dyn Iterator<Item = _>>).peekable(),
            )
        });
        let frame_bytes = graph[graph.inputs[0].stream].shape.bytes() * graph.frame as usize;
        let clients = scenario.sources[0].shares.len() + scenario.consumers.len();
        Cluster {
            frames_a_second: rate / frame_bytes as f64,
            now: Time::ZERO,
            start: None,
            wires: Wires::new(
                FIRST_NODE + allowed.nodes + clients,
                options.link.map(|link| links(scenario, options, link, seed)),
            ),
            controller: Controller::new(
                View::default(),
                Default::default(),
                "0".into(),
                0,
                build,
                seed,
                Time::ZERO,
            ),
            operator: Operator::new(build, seed),
            nodes: nodes.collect(),
            sources: Vec::new(),
            consumers: Vec::new(),
            recorder: options.records.as_ref().map(|records| {
                let folder = records.join(format!("{:.0}-{seed}", rate / 1e6));
                Recorder::new(&folder, scenario).expect("the folder is new, and can be written")
            }),
            scenario,
            options,
            program,
            graph,
        }
    }

    pub fn run(mut self) -> Figures {
        self.submit();
        self.open_clients();
        let (mut switches, mut updater) = (0, Updater::default());
        let (measured, bytes_before) = (self.scenario.load.window(), self.wires.bytes);
        let (mut delays, mut slowest_receipt) = (Vec::new(), 0f64);
        loop {
            self.step();
            let (time, frame) = (self.time(), self.graph.frame);
            if let Some(Switches { first, every, plans, .. }) = &self.scenario.switches
                && time >= first + every * switches as f64
            {
                let to = Target::Layout(plans[switches % plans.len()].clone());
                self.operator.request(Request::Switch(Switch { to, ..Switch::default() }));
                switches += 1;
            }
            if let Some(updates) = &self.scenario.updates {
                let position = |time| Position((time * self.frames_a_second * frame as f64) as u64);
                updater.step(&mut self.operator, updates, &self.graph, time, position);
            }
            let lateness = |frames: u64| time - (frames + 1) as f64 / self.frames_a_second;
            let note = |event| self.recorder.iter().zip([event]).for_each(|(it, event)| it.note(time, event));
            for (number, (source, bytes, next)) in self.sources.iter_mut().enumerate() {
                while lateness(*next) >= 0.0 && source.has_room() {
                    source.push(zeros(*bytes));
                    *next += 1;
                    note(Event::Sent { source: number, upto: *next * frame, making: 0.0 });
                }
            }
            for (number, consumer) in self.consumers.iter_mut().enumerate() {
                while let Some(Delivery { first, count, .. }) = consumer.take() {
                    consumer.confirm(first + count);
                    note(Event::Received { consumer: number, tokens: first..first + count });
                    delays.extend(measured.contains(&time).then(|| lateness(first + 1)));
                }
            }
            let receipt = self.sources.iter().map(|(source, ..)| lateness(source.acknowledged() / frame));
            let receipt = receipt.fold(0.0, f64::max);
            slowest_receipt = slowest_receipt.max(receipt * f64::from(measured.contains(&time)));
            let delay = lateness(self.consumers[0].position().unwrap_or(0) + 1);
            if self.options.timeline && self.now.as_millis().is_multiple_of(500) {
                self.print_line(delay, receipt);
            }
            if time > measured.end {
                break;
            }
        }
        delays.sort_by(f64::total_cmp);
        let frame_bytes: usize = self.sources.iter().map(|&(_, bytes, _)| bytes).sum();
        let input: u64 = self
            .sources
            .iter()
            .map(|(source, bytes, _)| *bytes as u64 * source.acknowledged() / self.graph.frame)
            .sum();
        let total =
            |figure: fn(&ModelNode) -> f64| self.nodes.iter().map(|(node, ..)| figure(node)).sum::<f64>();
        let figures = Figures {
            delivered: (delays.len() / self.consumers.len() * frame_bytes) as f64
                / (measured.end - measured.start),
            p50: delays[delays.len() / 2],
            p99: delays[delays.len() * 99 / 100],
            slowest_receipt,
            refused_updates: updater.refused,
            network: (self.wires.bytes - bytes_before) as f64 / input as f64,
            repeated: total(|node| node.wasted) / total(|node| node.meters.workers.processor.as_secs_f64()),
            switches: self
                .operator
                .resolved()
                .view
                .plans
                .log
                .last()
                .map_or(0.0, |entry| entry.epoch.0 as f64 - 1.0),
        };
        if self.options.timeline {
            self.print_decisions();
        }
        figures
    }

    fn time(&self) -> f64 {
        self.start.map_or(-1.0, |start| (self.now - start).as_secs_f64())
    }

    fn until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        while !is_done(self) {
            self.step();
        }
    }

    fn ask(&mut self, request: Request) -> Reply {
        let (id, mut reply) = (self.operator.request(request), None);
        self.until(|cluster| {
            reply = cluster.operator.reply(id);
            reply.is_some()
        });
        reply.expect("it came").expect("the controller agrees")
    }

    fn submit(&mut self) {
        self.until(|cluster| cluster.operator.resolved().view.roster.0.len() == cluster.nodes.len());
        let tables = self.graph.tables.iter().enumerate().map(|(table, contents)| {
            TableEntry::new(table as u64, table, &zeros(contents.shape.bytes()), String::new())
        });
        let (tables, id, allowed): (Vec<_>, _, _) = (tables.collect(), RUN, &self.scenario.cluster);
        let (program, lead) = (self.program.clone(), Some(Duration::from_secs_f64(allowed.lead)));
        self.ask(Request::Submit(Submission {
            run: Run {
                fill_after: Vec::new(),
                id,
                program,
                lead,
                hedging: allowed.hedging,
                keep: Duration::ZERO,
                dealing: allowed.dealing,
            },
            tables: tables.clone(),
            subscriptions: Vec::new(),
            first_plan: Switch::default(),
            tune: allowed.tuner,
        }));
        tables.iter().for_each(|entry| self.operator.upload(id, entry.hash, zeros(entry.bytes)));
        self.until(|cluster| !cluster.operator.resolved().view.plans.log.is_empty());
    }

    fn open_clients(&mut self) {
        let (input, mut first) = (&self.graph.inputs[0], 0);
        let shape = &self.graph[input.stream].shape;
        for (number, &share) in self.scenario.sources[0].shares.iter().enumerate() {
            let bytes = shape.bytes() / shape.axes[0].len * share * self.graph.frame as usize;
            let room = (bytes * 2 * self.frames_a_second as usize).max(256 << 20);
            self.sources.push((
                Source::new(
                    RUN,
                    &input.name,
                    Some((first..first + share).into()),
                    room,
                    build,
                    first as u64,
                    retune_protocol::Secret([0; 16]),
                )
                .with_host(&format!("host{}", number % self.nodes.len()))
                .with_packing(retune_protocol::Packing::Never),
                bytes,
                0,
            ));
            first += share;
        }
        let outputs = self.graph.outputs.iter().cycle().take(self.scenario.consumers.len());
        for (number, output) in outputs.enumerate() {
            let (name, output) = (format!("consumer{number}"), &output.name);
            self.consumers.push(Consumer::new(
                RUN,
                &name,
                output,
                Slice::default(),
                None,
                1 << 30,
                build,
                number as u64,
            ));
        }
        self.until(|cluster| cluster.sources.iter().all(|(source, ..)| source.found().is_some()));
        self.start = Some(self.now);
        self.note(Event::Began { unix_time: self.now.as_secs_f64() });
    }

    fn step(&mut self) {
        self.now += STEP;
        let (now, time, wires) = (self.now, self.time(), &mut self.wires);
        wires.step(STEP);
        self.recorder.iter().for_each(|recorder| recorder.turn_to(now, Role::Controller.number(0)));
        wires.deliver(now, CONTROLLER, &mut self.controller);
        while let Some(effect) = self.controller.poll(now) {
            match effect {
                Effect::Net(effect) => wires.perform(now, CONTROLLER, effect, &self.controller),
                Effect::Commit { .. } => self.controller.committed(now),
                Effect::BackgroundJob(job) => self.controller.finish_job(now, job.run()),
            }
        }
        wires.serve_client(now, OPERATOR, &mut self.operator);

        let writers = self.nodes.iter().filter(|(node, ..)| node.is_writing()).count().max(1);
        let disk_bytes = self.options.disk.unwrap_or(0.0) * 1e9 * STEP.as_secs_f64() / writers as f64;
        for (number, (node, drift, pauses)) in self.nodes.iter_mut().enumerate() {
            let (who, recorder) = (Role::Node.number(number), &self.recorder);
            recorder.iter().for_each(|recorder| recorder.turn_to(now, who));
            while let Some(Range { start, end }) = pauses.next_if(|pause| pause.end <= time) {
                recorder.iter().for_each(|it| it.note(start, Event::Paused { who, seconds: end - start }));
            }
            if let Some((recorder, drift)) = recorder.as_ref().zip(drift.as_ref())
                && now.as_millis().is_multiple_of(50)
            {
                let speed = (drift.speed(time) * 100.0).round() / 100.0;
                recorder.note(time, Event::Slowed { who, speed, sudden: false });
            }
            if pauses.peek().is_none_or(|pause| !pause.contains(&time)) {
                let speed = drift.as_ref().filter(|_| time >= 0.0).map_or(1.0, |drift| drift.speed(time));
                let taken = self.options.noise * dice(now.as_millis() as u64 / 250, number).random::<f64>();
                node.step(now, STEP, STEP.as_secs_f64() * speed * (1.0 - taken), disk_bytes, wires);
            }
        }
        let mut processes = FIRST_NODE + self.nodes.len()..;
        for ((source, ..), process) in self.sources.iter_mut().zip(&mut processes) {
            wires.serve_client(now, process, source);
        }
        for (consumer, process) in self.consumers.iter_mut().zip(processes) {
            wires.serve_client(now, process, consumer);
        }
    }

    /// For each node: its speed in tenths, its share, its tasks since the last line, and how busy it was.
    fn print_line(&mut self, delay: f64, receipt: f64) {
        let (time, view) = (self.time(), &self.operator.resolved().view);
        let shares = &view.placements.0.last().expect("a run has a placement").shares;
        let total: u32 = shares.iter().map(|(_, share)| share).sum();
        print!("{time:5.1} delay {delay:4.2} receipt {receipt:4.2}");
        for (number, (node, drift, pauses)) in self.nodes.iter_mut().enumerate() {
            let id = view.roster.find(&format!("node{number}"));
            let share =
                shares.iter().find(|share| Some(share.0) == id).map_or(0, |share| 100 * share.1 / total);
            let speed = match (pauses.peek().is_some_and(|pause| pause.contains(&time)), drift) {
                (true, _) => "P".into(),
                (_, Some(drift)) if drift.speed(time) < 0.95 => format!("{:.0}", drift.speed(time) * 10.0),
                _ => " ".into(),
            };
            print!(" |{speed} {share:2}% {}", std::mem::take(&mut node.tasks));
        }
        println!();
    }

    fn note(&self, event: Event) {
        self.recorder.iter().for_each(|recorder| recorder.note(self.time(), event.clone()));
    }

    fn print_decisions(&mut self) {
        let time = self.time();
        if let Reply::Why(decisions) = self.ask(Request::Why) {
            for decision in decisions {
                println!("{:5.1} {}", time - decision.seconds_ago, decision.reason);
            }
        }
    }
}

//! One trial: a controller, the nodes, and clients that are never short of processors.

use std::iter::Peekable;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use rand::Rng;
use retune_compiler::Plan;
use retune_graph::Position;
use retune_harness::job::Job;
use retune_harness::record::Event;
use retune_harness::scenario::{Drift, Scenario, Switches, dice};
use retune_harness::who::Role;
use retune_protocol::controller::{Controller, Effect};
use retune_protocol::node::Node;
use retune_protocol::request::{Reply, Request, Submission, Switch, Target};
use retune_protocol::status::DecisionKind;
use retune_protocol::view::{Profile, Run, RunId, TableEntry, View};
use retune_protocol::{Operator, StateMachine, Time};

use crate::clients::{Clients, Course, Moment};
use crate::faults::Harm;
use crate::links::Links;
use crate::node::{ModelNode, zeros};
use crate::recorder::Recorder;
use crate::updates::Updater;
use crate::wires::{CONTROLLER, Wires};
use crate::{Options, build};

const RUN: RunId = RunId(1);
const STEP: Duration = Duration::from_millis(1);
const OPERATOR: usize = 1;
const FIRST_NODE: usize = 2;
/// In GB/s, of the links that a scenario's faults leave alone.
const USUAL_LINK: f64 = 2.5;

type Pauses = Peekable<Box<dyn Iterator<Item = Range<f64>>>>;

pub struct Figures {
    pub course: Course,
    pub network: f64,
    pub repeated: f64,
    /// When each switch was made.
    pub switches: Vec<f64>,
    /// As `retune why` gives them.
    pub decisions: String,
    pub refused_updates: usize,
}

pub struct Cluster<'a> {
    scenario: &'a Scenario,
    options: &'a Options,
    job: &'a Job,
    seed: u64,
    now: Time,
    /// When the sources started.
    start: Option<Time>,
    wires: Wires,
    controller: Controller,
    operator: Operator,
    nodes: Vec<(ModelNode, Option<Drift>, Pauses)>,
    recorder: Option<Recorder>,
}

fn links(scenario: &Scenario, job: &Job, options: &Options, seed: u64) -> Option<Links> {
    let has_faults = scenario.faults.iter().any(|fault| fault.kind.is_on_network());
    let (nodes, usual) = (scenario.cluster.nodes, options.link.or(has_faults.then_some(USUAL_LINK))?);
    let are_hosted = options.link.is_some() || scenario.cluster.sources_beside_nodes;
    let sources = (0..job.sources.len()).map(|number| are_hosted.then_some(number % nodes));
    let machines = [None; FIRST_NODE].into_iter().chain((0..nodes).map(Some)).chain(sources);
    let machines = machines.chain(job.consumers.iter().map(|_| None));
    let drawn = |machine| usual * (1.0 + options.spread * dice(seed, machine).random_range(-1.0..1.0));
    let rates = (options.odd_links.len()..nodes).map(drawn).chain(options.odd_links.iter().copied());
    Some(Links::new(machines.collect(), rates.map(|rate| rate * 1e9).collect(), usual * 1e9))
}

impl<'a> Cluster<'a> {
    pub fn new(scenario: &'a Scenario, job: &'a Job, options: &'a Options, seed: u64) -> Cluster<'a> {
        let allowed = &scenario.cluster;
        let drifts = scenario.drifts(seed);
        let nodes = Role::Node.first(allowed.nodes).map(|who| {
            let (process, name) = (FIRST_NODE + who.number, who.to_string());
            let profile = Profile {
                address: process.to_string(),
                host: if allowed.sources_beside_nodes { format!("host{}", who.number) } else { "one".into() },
                name,
                pid: 0,
                dir: Default::default(),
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
        let processes = FIRST_NODE + allowed.nodes + job.sources.len() + job.consumers.len();
        Cluster {
            now: Time::ZERO,
            start: None,
            wires: Wires::new(processes, links(scenario, job, options, seed)),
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
            recorder: None,
            scenario,
            options,
            job,
            seed,
        }
    }

    /// `rate` is in bytes a second, and is `None` flat out.
    pub fn run(mut self, rate: Option<f64>) -> Figures {
        self.recorder = self.options.records.as_ref().map(|records| {
            let folder = records.join(format!("{:.0}-{}", rate.unwrap_or(0.0) / 1e6, self.seed));
            Recorder::new(&folder, self.scenario).expect("the folder is new, and can be written")
        });
        self.submit();
        let (mut clients, first) =
            (Clients::new(self.job, RUN, self.nodes.len(), rate), FIRST_NODE + self.nodes.len());
        self.until(|cluster| {
            clients.serve(cluster.now, first, &mut cluster.wires);
            clients.are_open()
        });
        self.start = Some(self.now);
        self.note(Event::Began { unix_time: self.now.as_secs_f64() });
        let (mut switches, mut updater, bytes_before) = (0, Updater::default(), self.wires.bytes);
        while self.time() <= self.scenario.load.window().end {
            self.step();
            clients.serve(self.now, first, &mut self.wires);
            let time = self.time();
            if let Some(Switches { first, every, plans, .. }) = &self.scenario.switches
                && time >= first + every * switches as f64
            {
                let to = self.target(plans.iter().cycle().nth(switches));
                self.operator.request(Request::Switch(Switch { to, ..Switch::default() }));
                switches += 1;
            }
            if let Some(updates) = &self.scenario.updates {
                let position = |time| Position((time * clients.pace.unwrap_or(0.0)) as u64);
                updater.step(&mut self.operator, updates, self.job.graph(), time, position);
            }
            clients.step(time, |event| self.note(event));
            if self.options.timeline && self.now.as_millis().is_multiple_of(500) {
                self.print_line(&clients.course);
            }
        }
        let network_bytes = self.wires.bytes - bytes_before;
        self.figures(clients.course, network_bytes, updater.refused)
    }

    fn figures(mut self, course: Course, network_bytes: usize, refused_updates: usize) -> Figures {
        let time = self.time();
        let Reply::Why(why) = self.ask(Request::Why) else { panic!("that is no list of decisions") };
        let switches =
            why.iter().filter(|it| it.kind == DecisionKind::Switch).map(|it| time - it.seconds_ago);
        let lines = why.iter().map(|it| format!("{:5.1} {}", time - it.seconds_ago, it.reason));
        let Reply::Status(status) = self.ask(Request::Status) else { panic!("that is not a status") };
        let lines = lines.chain(status.waiting_for);
        let total =
            |figure: fn(&ModelNode) -> f64| self.nodes.iter().map(|(node, ..)| figure(node)).sum::<f64>();
        Figures {
            network: network_bytes as f64 / (course.rate(0.0..time) * time),
            repeated: total(|node| node.wasted) / total(|node| node.meters.workers.processor.as_secs_f64()),
            switches: switches.filter(|&time| time > 0.0).collect(),
            decisions: Vec::from_iter(lines).join("\n"),
            course,
            refused_updates,
        }
    }

    /// Nodes join in the order of their numbers, so a plan file needs no translation.
    fn target(&self, plan: Option<&String>) -> Target {
        match plan {
            Some(file) if Path::new(file).is_file() => {
                let text = std::fs::read_to_string(file).expect("the plan can be read");
                Target::Plan(Plan::parse(&text, self.job.graph()).expect("the plan suits the program"))
            }
            Some(layout) => Target::Layout(layout.clone()),
            None => Target::Best,
        }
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
        let tables = self.job.graph().tables.iter().enumerate().map(|(table, contents)| {
            TableEntry::new(table as u64, table, &zeros(contents.shape.bytes()), String::new())
        });
        let (tables, id, allowed): (Vec<_>, _, _) = (tables.collect(), RUN, &self.scenario.cluster);
        let (program, lead) = (self.job.loaded.program.clone(), Some(Duration::from_secs_f64(allowed.lead)));
        self.ask(Request::Submit(Submission {
            give_up_after: None,
            run: Run {
                fill_after: Vec::new(),
                id,
                program,
                lead,
                hedging: true,
                keep: Duration::ZERO,
                dealing: allowed.dealing,
            },
            tables: tables.clone(),
            subscriptions: Vec::new(),
            first_plan: Switch { to: self.target(allowed.plan.as_ref()), ..Switch::default() },
            tune: allowed.tuner,
        }));
        tables.iter().for_each(|entry| self.operator.upload(id, entry.hash, zeros(entry.bytes)));
        self.until(|cluster| !cluster.operator.resolved().view.plans.log.is_empty());
    }

    fn step(&mut self) {
        self.now += STEP;
        let (now, time, wires) = (self.now, self.time(), &mut self.wires);
        wires.step(now, STEP);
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
        let disk_rate = self.options.disk.unwrap_or(f64::INFINITY) * 1e9 / writers as f64;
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
            let harm = Harm::of(self.scenario, self.seed, number, time);
            wires.links.iter_mut().for_each(|links| links.limit(number, harm.link_rate));
            if harm.is_killed {
                wires.kill(FIRST_NODE + number);
            } else if !harm.is_paused && pauses.peek().is_none_or(|pause| !pause.contains(&time)) {
                let speed = drift.as_ref().filter(|_| time >= 0.0).map_or(1.0, |drift| drift.speed(time));
                if now.as_millis().is_multiple_of(250) {
                    node.taken =
                        self.options.noise * dice(self.seed, format!("{now:?} {number}")).random::<f64>();
                }
                let core = self.scenario.cluster.core_share * speed * (1.0 - node.taken);
                let [seconds, disk_bytes] =
                    [core, disk_rate.min(harm.disk_rate)].map(|it| it * STEP.as_secs_f64());
                node.step(now, STEP, seconds, disk_bytes, wires);
            }
        }
    }

    /// For each node: its speed in tenths, and its tasks and the tenths of its time that it used since the last line.
    fn print_line(&mut self, course: &Course) {
        let (time, view) = (self.time(), &self.operator.resolved().view);
        let (Moment { delay, receipt, .. }, rate) = (course.at(time), course.rate(time - 0.5..time) / 1e6);
        let epochs = format!("{:?}", Vec::from_iter(view.plans.log.iter().map(|it| it.epoch.0)));
        print!("{time:5.1} {rate:5.0} MB/s delay {delay:4.2} receipt {receipt:4.2} {epochs:8}");
        for (node, drift, pauses) in &mut self.nodes {
            let speed = match (pauses.peek().is_some_and(|pause| pause.contains(&time)), drift) {
                (true, _) => "P".into(),
                (_, Some(drift)) if drift.speed(time) < 0.95 => format!("{:.0}", drift.speed(time) * 10.0),
                _ => " ".into(),
            };
            let busy = 20.0 * std::mem::take(&mut node.used) / self.scenario.cluster.core_share;
            print!(" |{speed} {:3} {busy:2.0}", std::mem::take(&mut node.tasks));
        }
        println!();
    }

    fn note(&self, event: Event) {
        self.recorder.iter().for_each(|recorder| recorder.note(self.time(), event.clone()));
    }
}

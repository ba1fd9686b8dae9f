//! One run of a scenario at one rate. Every process that takes part derives its share from this alone.

use std::fmt::Display;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use rand::RngCore;
use rand::seq::IteratorRandom;
use retune_buffer::Buffer;
use retune_formats::{Gaussian, Noise, Sky};
use retune_graph::{Name, TableId, Writer};
use retune_stages::Loaded;

use crate::job::{Job, Tap};
use crate::scenario::{ByteRate, Fault, Kind, Offer, Scenario, Target, dice};
use crate::timetable::Timetable;
use crate::who::{Role, Who};

#[derive(Clone)]
pub struct Trial {
    pub scenario: Scenario,
    pub job: Arc<Job>,
    pub seed: u64,
    pub rate: ByteRate,
    pub timetable: Timetable,
    gaussian: Option<Arc<Gaussian>>,
}

impl Trial {
    pub fn new(scenario: Scenario, job: Arc<Job>, seed: u64) -> Result<Trial> {
        let Offer::Fixed(rate) = scenario.load.rate else {
            bail!("one trial has one rate; give it, as in --rate 2GB/s")
        };
        let timetable = Timetable::new(&scenario.load, rate.0 / job.bytes_per_position());
        let gaussian = scenario.gaussian_rms.map(|rms| Arc::new(Gaussian::new(rms)));
        Ok(Trial { scenario, job, seed, rate, timetable, gaussian })
    }

    /// The same trial with other bytes at every position.
    pub fn with_other_samples(&self) -> Trial {
        Trial { seed: !self.seed, ..self.clone() }
    }

    /// The program, with the tables that this trial starts from.
    pub fn program(&self) -> Result<Loaded> {
        let mut loaded = self.job.loaded.clone();
        for name in &self.scenario.full_range {
            let (table, bytes) = self.seeded_table(name, 0)?;
            loaded.set_table(table, bytes)?;
        }
        Ok(loaded)
    }

    /// The stream is the whole frames that it takes to fill the measured part.
    pub fn frames(&self) -> u64 {
        (self.timetable.position(self.scenario.load.window().end) as u64).div_ceil(self.job.graph().frame)
    }

    pub fn end(&self) -> u64 {
        self.frames() * self.job.graph().frame
    }

    /// The bytes a second that one source offers.
    pub fn rate_of(&self, tap: &Tap) -> f64 {
        self.rate.0 / self.job.bytes_per_position()
            * self.job.tokens_per_position(tap)
            * tap.shape.bytes() as f64
    }

    /// What the sources send for a name of an input.
    pub fn samples(&self, name: &Name) -> Bytes {
        let (stream, first) = (&self.job.graph()[name.stream], name.tokens.start);
        let Writer::Input(input) = stream.writer else { panic!("`{}` is not an input", stream.name) };
        let mut bytes = Buffer::new(self.job.graph().bytes(name));
        let (noise, shape, region) = (Noise::new(self.seed, input), &stream.shape, &name.region);
        match &self.gaussian {
            Some(gaussian) => gaussian.fill(noise, shape, first, region, &mut bytes),
            None if self.scenario.sky => {
                Sky::new(self.seed, shape.axes[0].len).fill(first, region.0[0].clone(), &mut bytes)
            }
            None => noise.fill(shape, first, region, &mut bytes),
        }
        bytes.freeze()
    }

    /// What one source sends for these tokens.
    pub fn block(&self, tap: &Tap, tokens: Range<u64>) -> Bytes {
        self.samples(&self.job.name(tap, tokens))
    }

    /// The table and the contents of one of the scenario's updates, counting from 1.
    pub fn update(&self, number: usize) -> Result<(TableId, Bytes)> {
        let names = &self.scenario.updates.as_ref().context("the scenario has no updates")?.tables;
        self.seeded_table(&names[(number - 1) % names.len()], number)
    }

    fn seeded_table(&self, name: &String, number: usize) -> Result<(TableId, Bytes)> {
        let graph = self.job.graph();
        let table = graph.table(name).with_context(|| format!("the program has no table `{name}`"))?;
        let shape = &graph[table].shape;
        if self.scenario.full_range.contains(name) {
            let mut bytes = vec![0; shape.bytes()];
            dice(self.seed, format_args!("version {number} of {name}")).fill_bytes(&mut bytes);
            return Ok((table, bytes.into()));
        }
        let noise = Noise::new(self.seed, graph.inputs.len() + number);
        Ok((table, noise.make(shape, 0..1, &shape.whole()).into()))
    }

    /// All of a role that are there from the start.
    pub fn everyone(&self, role: Role) -> impl Iterator<Item = Who> + use<> {
        role.first(match role {
            Role::Etcd if !self.scenario.cluster.etcd => 0,
            Role::Etcd | Role::Controller => self.scenario.controllers(),
            Role::Node => self.scenario.cluster.nodes,
            Role::Source => self.job.sources.len().max(self.scenario.cluster.suppliers),
            Role::Consumer => self.job.consumers.len(),
        })
    }

    /// Whom fault number `index` strikes, with `leader` in the place of the leader.
    pub fn victims(&self, index: usize, leader: &[Who]) -> Vec<Who> {
        let faults = &self.scenario.faults;
        let Kind::Add { nodes } = faults[index].kind else {
            return self.pick(&faults[index].on, leader, format_args!("fault {index}"));
        };
        let first = self.scenario.cluster.nodes + faults[..index].iter().map(Fault::added).sum::<usize>();
        Role::Node.first(first + nodes).skip(first).collect()
    }

    /// Whom it may strike, whoever leads.
    pub fn exposed(&self, index: usize) -> Vec<Who> {
        self.victims(index, &self.everyone(Role::Controller).collect::<Vec<_>>())
    }

    /// Each once. So "any node" twice is two nodes.
    pub fn pick(&self, targets: &[Target], leader: &[Who], purpose: impl Display) -> Vec<Who> {
        let (mut rng, mut picked) = (dice(self.seed, purpose), vec![]);
        for &target in targets {
            let fresh = self.everyone(target.role()).filter(|who| !picked.contains(who));
            let more: Vec<Who> = match target {
                Target::One(who) => [who].into_iter().filter(|who| !picked.contains(who)).collect(),
                Target::Any(_) => fresh.choose(&mut rng).into_iter().collect(),
                Target::Every(_) => fresh.collect(),
                Target::Leader => fresh.filter(|who| leader.contains(who)).collect(),
            };
            picked.extend(more);
        }
        picked
    }
}

//! The standard chain, whole and in two halves. A unit is all that one output needs.

use std::path::Path;
use std::sync::OnceLock;

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_formats::Noise;
use retune_graph::{Name, Part, Slice};
use retune_harness::job::Job;
use retune_harness::scenario::Scenario;

use crate::step::Step;

/// Kernels are built at their first use and then kept, however often Flink restarts its tasks.
pub struct Chain {
    job: Job,
    noise: Noise,
    whole: OnceLock<Step>,
    /// One for each source.
    fronts: Vec<OnceLock<Step>>,
    /// One for each band.
    backs: Vec<OnceLock<Step>>,
    /// An equal share of the channels for each node.
    bands: Vec<Slice>,
}

impl Chain {
    pub fn new(scenario: &Path, seed: u64) -> Chain {
        let scenario = Scenario::read(scenario).unwrap();
        let (job, nodes) = (Job::new(&scenario).unwrap(), scenario.cluster.nodes);
        let output = &job.consumers[0].shape;
        let channels = output.axes[output.axis("channel").unwrap()].len;
        let band = |node| channels * node / nodes..channels * (node + 1) / nodes;
        Chain {
            noise: Noise::new(seed, 0),
            whole: OnceLock::new(),
            fronts: job.sources.iter().map(|_| OnceLock::new()).collect(),
            backs: (0..nodes).map(|_| OnceLock::new()).collect(),
            bands: (0..nodes).map(|node| Slice([("channel".into(), band(node))].into())).collect(),
            job,
        }
    }

    pub fn generate(&self, source: usize, first: u64, into: &mut [u8]) {
        let tap = &self.job.sources[source];
        let shape = &self.job.graph()[tap.stream].shape;
        self.noise.fill(shape, first, &shape.region(&tap.slice), into);
    }

    /// From each source's samples, one after another, to the output.
    pub fn whole(&self, unit: u64, from: &'static [u8], into: &mut [u8]) {
        let step = self.whole.get_or_init(|| Step::new(&self.job.loaded, 0..4, Slice::default()));
        self.run_on_all_sources(step, unit, from, into);
    }

    /// From one source's samples to its voltages, one band after another.
    pub fn front(&self, source: usize, unit: u64, from: &'static [u8], mut into: &mut [u8]) {
        let (graph, slice) = (self.job.graph(), &self.job.sources[source].slice);
        let step = self.fronts[source].get_or_init(|| Step::new(&self.job.loaded, 0..2, slice.clone()));
        let name = step.makes(graph, unit);
        let mut voltages = Buffer::new(graph.bytes(&name));
        let samples = Part { name: step.needs(graph, unit), bytes: Bytes::from_static(from) };
        step.run(graph, unit, &[samples], &mut voltages);
        let voltages = Part { name, bytes: voltages.freeze() };
        for band in &self.bands {
            let name = self.within(&voltages.name, band);
            voltages.copy_into(&name, into.split_off_mut(..graph.bytes(&name)).unwrap());
        }
    }

    /// From each source's voltages in one band, one after another, to that band of the output.
    pub fn back(&self, band: usize, unit: u64, from: &'static [u8], into: &mut [u8]) {
        let step =
            self.backs[band].get_or_init(|| Step::new(&self.job.loaded, 2..4, self.bands[band].clone()));
        self.run_on_all_sources(step, unit, from, into);
    }

    fn run_on_all_sources(&self, step: &Step, unit: u64, from: &'static [u8], into: &mut [u8]) {
        let (graph, mut from) = (self.job.graph(), Bytes::from_static(from));
        let needs = step.needs(graph, unit);
        let names = self.job.sources.iter().map(|source| self.within(&needs, &source.slice));
        let parts = Vec::from_iter(names.map(|name| Part { bytes: from.split_to(graph.bytes(&name)), name }));
        step.run(graph, unit, &parts, into);
    }

    fn within(&self, name: &Name, slice: &Slice) -> Name {
        let region = self.job.graph()[name.stream].shape.region(slice).overlap(&name.region).unwrap();
        Name { region, ..name.clone() }
    }
}

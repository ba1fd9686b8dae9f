//! Graphs whose costs are stated here, so that decisions depend on neither the processor nor the kernels.

use std::sync::Arc;

use retune_compiler::{Compiled, Layout, Machines, Plan, PlanError, Proposal, Style};
use retune_graph::{Builder, Definition, Edge, Elem, Fault, Firing, Graph, Op, Shape};

/// Takes this many seconds a firing, and is never fired.
#[derive(Debug)]
struct Costs(f64);

impl Op for Costs {
    fn fire(&self, _: Firing<'_>) -> Result<(), Fault> {
        unreachable!("the compiler fires nothing")
    }

    fn seconds(&self) -> f64 {
        self.0
    }
}

fn stage(seconds: f64, pop: u64, peek: u64, shape: Shape, independent: &[&str]) -> Definition {
    Definition::new(Costs(seconds)).read(pop, peek).write(1, shape).independent(independent.iter().copied())
}

/// The telescope's shapes and rates under other names. With `tracked`, a stage with state follows.
pub fn sonar(tracked: Option<f64>) -> Arc<Graph> {
    let (sensor, band, look) = (("sensor", 512), ("band", 1024), ("look", 256));
    let steer = stage(1e-3, 1, 1, Shape::new(Elem::Ci32, &[look, band]), &["look", "band"])
        .table("steering", Shape::new(Elem::Ci8, &[band, look, sensor]));
    let mut builder = Builder::default();
    builder.frame(65536).input("sound", Shape::new(Elem::Ci8, &[sensor]));
    let stages = [
        ("filter", stage(6e-4, 1024, 8192, Shape::new(Elem::Cf32, &[sensor, band]), &["sensor"]), "sound"),
        ("scale", stage(1e-4, 1, 1, Shape::new(Elem::Ci8, &[sensor, band]), &["sensor", "band"]), "filter"),
        ("steer", steer, "scale"),
        ("power", stage(3e-3, 64, 64, Shape::new(Elem::F32, &[look, band]), &["look", "band"]), "steer"),
    ];
    for (name, definition, from) in stages {
        builder.stage(name, definition, vec![Edge::new(from)]);
    }
    builder.output("powers", "power");
    if let Some(seconds) = tracked {
        let shape = Shape::new(Elem::F32, &[look, band]);
        builder.stage(
            "track",
            stage(seconds, 1, 1, shape.clone(), &["look", "band"]).state(shape),
            vec![Edge::new("power")],
        );
        builder.stage(
            "pick",
            stage(1e-4, 1, 1, Shape::new(Elem::F32, &[look]), &["look"]),
            vec![Edge::new("track")],
        );
        builder.output("picks", "pick");
    }
    Arc::new(builder.finish().unwrap())
}

/// `mix` and `echo` on a loop with `delay` initial tokens, and `tail` after it. A frame is 64 positions.
pub fn echo(delay: u64) -> Arc<Graph> {
    let shape = || Shape::new(Elem::F32, &[]);
    let mut builder = Builder::default();
    builder.frame(64).input("x", shape());
    builder.stage(
        "mix",
        stage(1e-3, 1, 1, shape(), &[]).read(1, 1),
        vec![Edge::new("x"), Edge::delayed("echo", delay)],
    );
    builder.stage("echo", stage(1e-3, 1, 1, shape(), &[]), vec![Edge::new("mix")]);
    builder.stage("tail", stage(1e-9, 1, 3, shape(), &[]), vec![Edge::new("echo")]);
    builder.stage("last", stage(1e-9, 1, 3, shape(), &[]), vec![Edge::new("tail")]);
    Arc::new(builder.output("y", "last").finish().unwrap())
}

pub fn propose(graph: &Arc<Graph>, layout: Layout, machines: &Machines) -> Proposal {
    Proposal::new(graph, &Style::from(layout).choices(graph, machines), machines).unwrap()
}

pub fn parse(graph: &Arc<Graph>, text: &str) -> Result<Compiled, PlanError> {
    Compiled::new(graph.clone(), Plan::parse(text, graph)?)
}

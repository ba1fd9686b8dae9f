//! A run for the unit tests of nodes and controllers. It has no plan, and a token is a byte.

use std::sync::Arc;
use std::time::Duration;

use retune_graph::{Builder, Definition, Edge, Elem, Fault, Firing, Graph, Op, Position, Program, Shape};

use crate::Secret;
use crate::view::{Adopted, Dealing, Run, RunId, SourceEntry, View};

pub const RUN: RunId = RunId(1);
pub const FRAME: u64 = 8;
pub const SECRET: Secret = Secret([7; 16]);

#[derive(Debug)]
struct Idle;

impl Op for Idle {
    fn fire(&self, _: Firing<'_>) -> Result<(), Fault> {
        unreachable!("there is no plan")
    }

    fn seconds(&self) -> f64 {
        1.0
    }
}

pub fn build(_: &Program) -> Result<Arc<Graph>, String> {
    let mut builder = Builder::default();
    let byte = || Shape::new(Elem::I8, &[]);
    builder.frame(FRAME).input("x", byte());
    builder.stage("idle", Definition::new(Idle).read(1, 1).write(1, byte()), vec![Edge::new("x")]);
    Ok(Arc::new(builder.output("y", "idle").finish().unwrap()))
}

/// Of version 1. Each source is in its first incarnation, and may write so many frames.
pub fn view(sources: usize, frames: u64) -> View {
    let run = Run {
        id: RUN,
        program: Program::default(),
        lead: None,
        hedging: true,
        keep: Duration::ZERO,
        dealing: Dealing::Queue,
        fill_after: Vec::new(),
    };
    let mut source = SourceEntry { incarnation: 1, opener: SECRET.hash(), ..SourceEntry::new(0, 0..1) };
    source.adoptions.push(1, Adopted::default());
    let mut view = View::default();
    *view.run.edit(1) = Some(run.packed());
    *view.sources.edit(1) = vec![source; sources];
    view.marks.edit(1).limit = Position(frames * FRAME);
    view
}

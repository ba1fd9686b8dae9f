//! The smallest run that unit tests can build on.

use std::sync::Arc;
use std::time::Duration;

use retune_compiler::{Crew, NodeId, Piece, Plan, Shard, Team};
use retune_graph::{
    Builder, Definition, Edge, Elem, Fault, Firing, Graph, Op, Position, Program, Shape, StageId,
};

use crate::model::view::{
    Adopted, Dealing, Member, PlanEntry, Profile, Run, RunId, Separation, SourceEntry, View,
};
use crate::{Epoch, Incarnation, Secret, ViewVersion};

pub const RUN: RunId = RunId(1);
pub const FRAME: u64 = 8;
pub const SECRET: Secret = Secret([7; 16]);

#[derive(Debug)]
struct Idle;

impl Op for Idle {
    fn fire(&self, _: Firing<'_>) -> Result<(), Fault> {
        unreachable!("nobody runs it")
    }

    fn seconds(&self) -> f64 {
        1.0
    }
}

/// A frame of its input is eight bytes.
pub fn build(_: &Program) -> Result<Arc<Graph>, String> {
    let (mut builder, byte) = (Builder::default(), || Shape::new(Elem::I8, &[]));
    builder.frame(8).input("x", byte());
    builder.stage("idle", Definition::new(Idle).read(1, 1).write(1, byte()), vec![Edge::new("x")]);
    Ok(Arc::new(builder.output("y", "idle").finish().unwrap()))
}

/// Of three nodes, the first has all the work.
pub fn view() -> View {
    let run = Run {
        id: RunId(1),
        program: Program::default(),
        lead: None,
        hedging: true,
        keep: Duration::ZERO,
        dealing: Dealing::Queue,
        fill_after: Vec::new(),
    };
    let shards = vec![Shard { slice: Default::default(), nodes: vec![NodeId(0)] }];
    let crew = Crew::Teams(vec![Team { share: 1, shards }]);
    let plan = Arc::new(Plan { pieces: vec![Piece { stages: vec![StageId(0)], span: 8, tile: 8, crew }] });
    let mut view = View::default();
    *view.run.edit(ViewVersion(1)) = Some(run.packed());
    let plans = view.plans.edit(ViewVersion(1));
    plans.log.push(PlanEntry {
        epoch: Epoch(1),
        since: ViewVersion(1),
        cut: Position(0),
        plan,
        revision: 0,
        held: false,
        packed: Default::default(),
    });
    plans.basis = Vec::from_iter((0..3).map(NodeId));
    view.roster.edit(ViewVersion(1)).0 = vec![Member::new(Profile::default(), 1, ViewVersion(1)); 3];
    view
}

/// The same run with no nodes and no plan. Each source is in its first incarnation, and may write so many frames.
pub fn view_with_sources(sources: usize, frames: u64) -> View {
    let mut source =
        SourceEntry { incarnation: Incarnation(1), opener: SECRET.hash(), ..SourceEntry::new(0, 0..1) };
    source.adoptions.push(Incarnation(1), Adopted::default());
    let mut view = View { run: view().run, ..View::default() };
    *view.sources.edit(ViewVersion(1)) = vec![source; sources];
    view.marks.edit(ViewVersion(1)).limit = Position(frames * FRAME);
    view
}

/// A view with no run, and with a node on the host that each letter of `hosts` names.
pub(crate) fn view_of_hosts(hosts: &str, separation: Separation) -> View {
    let member =
        |host: char| Member::new(Profile { host: host.into(), ..Profile::default() }, 0, ViewVersion(1));
    let mut view = View::default();
    view.roster.edit(ViewVersion(1)).0 = hosts.chars().map(member).collect();
    (0..hosts.len() as u32).for_each(|node| view.set_separation(NodeId(node), separation, ViewVersion(1)));
    view
}

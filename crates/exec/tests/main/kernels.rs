//! How a workshop keeps kernels, and how a task stops.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use retune_compiler::{Bounds, Compiled, Layout, Machines, TaskId};
use retune_exec::{Scratch, Stopped, Tables, Workshop};
use retune_formats::Noise;
use retune_graph::{Graph, Part, Position, Slice, TableId, TableVersion};

use crate::chain::Telescope;
use crate::cluster::input;

/// Counts how often contents are asked for.
struct Counted<'a>(&'a Vec<Vec<TableVersion>>, AtomicUsize);

impl Tables for Counted<'_> {
    fn versions(&self, table: TableId) -> Vec<(Position, [u8; 32])> {
        self.0.versions(table)
    }

    fn contents(&self, hash: &[u8; 32], bytes: std::ops::Range<usize>) -> Option<Bytes> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.contents(hash, bytes)
    }
}

fn run(
    workshop: &Workshop,
    chain: &Telescope,
    plan: &Compiled,
    unit: u64,
    tables: &dyn Tables,
    abandoned: bool,
) -> Result<Vec<Part>, Stopped> {
    let task = plan.task(TaskId { piece: 0, unit, shard: 0 }, &Bounds::open(&chain.graph)).unwrap();
    let given = [input(&chain.graph, &chain.inputs, task.needs[0].stream)];
    workshop.run(plan, &task, &given, tables, &mut Scratch::default(), &|| abandoned)
}

#[test]
fn prepared_kernels_serve_every_plan_until_their_tables_expire() {
    let mut chain = Telescope::new("kestrel", 10);
    chain.change_tables(5 * chain.graph.frame);
    let [old, new] = [2, 3].map(|nodes| chain.plan(Layout::Dealt, &Machines::alike(nodes)));
    let (workshop, whole) = (Workshop::default(), Slice::default());
    workshop.prepare(&old, 0, &whole, &chain.tables).unwrap();
    let prepared = workshop.kernels();

    let counted = Counted(&chain.tables, AtomicUsize::new(0));
    (1..10).for_each(|unit| drop(run(&workshop, &chain, &new, unit, &counted, false).unwrap()));
    assert_eq!((counted.1.into_inner(), workshop.kernels()), (0, prepared));

    chain.tables.iter_mut().for_each(|versions| drop(versions.remove(0)));
    workshop.keep_only(&[(&new, 0, &whole)], &chain.tables);
    assert!((1..prepared).contains(&workshop.kernels()));
    workshop.keep_only(&[], &chain.tables);
    assert_eq!(workshop.kernels(), 0);
}

#[test]
fn a_task_stops_when_abandoned_or_short_of_a_table() {
    let chain = Telescope::new("kestrel", 3);
    let (plan, workshop) = (chain.plan(Layout::Dealt, &Machines::alike(2)), Workshop::default());
    let mut lost = chain.tables.clone();
    lost[0][0].bytes.clear();
    assert!(
        matches!(run(&workshop, &chain, &plan, 1, &lost, false), Err(Stopped::NoTable(hash)) if hash == lost[0][0].hash)
    );
    assert!(matches!(run(&workshop, &chain, &plan, 1, &chain.tables, true), Err(Stopped::Abandoned)));
    assert!(run(&workshop, &chain, &plan, 1, &chain.tables, false).is_ok());
}

#[test]
fn new_gains_need_no_second_copy_of_the_weights_even_in_the_middle_of_an_output() {
    let mut chain = Telescope::new("kestrel", 10);
    let (plan, workshop) = (chain.plan(Layout::Dealt, &Machines::alike(2)), Workshop::default());
    workshop.prepare(&plan, 0, &Slice::default(), &chain.tables).unwrap();
    chain.change_tables(5 * chain.graph.frame + 1);
    let weights = chain.graph.table("weights").unwrap().0;
    chain.tables[weights].pop();
    let mut without_weights = chain.tables.clone();
    without_weights[weights][0].bytes.clear();
    for unit in 1..10 {
        let [shared, afresh] = [(&workshop, &without_weights), (&Workshop::default(), &chain.tables)]
            .map(|(workshop, tables)| run(workshop, &chain, &plan, unit, tables, false).unwrap());
        assert!(shared[0].bytes == afresh[0].bytes);
    }
}

#[test]
fn weights_that_are_read_in_several_runs_give_the_reference_bits() {
    let sizes = [("antennas", 70), ("channels", 1024), ("beams", 130), ("taps", 1), ("integrate", 1)];
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../programs/kestrel.toml");
    let loaded =
        retune_stages::load(path, sizes.map(|(name, size)| (name.into(), size.to_string()))).unwrap();
    let (tables, graph) = (loaded.table_versions().unwrap(), Graph { frame: 1024, ..loaded.graph });
    let shape = &graph[graph.inputs[0].stream].shape;
    let inputs = vec![Noise::new(1, 0).make(shape, 0..1024, &shape.whole()).into()];
    let chain = Telescope { graph: Arc::new(graph), inputs, tables };
    let (plan, counted) = (chain.plan(Layout::Dealt, &Machines::alike(2)), Counted(&chain.tables, 0.into()));
    let made = run(&Workshop::default(), &chain, &plan, 0, &counted, false).unwrap();
    assert!(made[0].bytes == retune_reference::run(&chain.graph, &chain.tables, &chain.inputs).unwrap()[0]);
    assert_eq!(counted.1.into_inner(), 6, "the gains, and five runs of weights");
}

#[test]
fn no_kernel_is_built_for_a_task_or_a_run_that_is_over() {
    let chain = Telescope::new("kestrel", 10);
    let (plan, workshop) = (chain.plan(Layout::Dealt, &Machines::alike(2)), Workshop::default());
    let counted = Counted(&chain.tables, AtomicUsize::new(0));
    assert!(matches!(run(&workshop, &chain, &plan, 1, &counted, true), Err(Stopped::Abandoned)));
    workshop.close();
    assert!(matches!(workshop.prepare(&plan, 0, &Slice::default(), &counted), Err(Stopped::Abandoned)));
    assert_eq!(counted.1.into_inner(), 0, "a table was read");
}

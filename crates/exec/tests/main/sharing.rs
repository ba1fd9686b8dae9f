//! Which tasks cores can share. The random tests run half of their tasks that way, and check the bits.

use std::sync::Arc;

use retune_compiler::{Bounds, Compiled, Layout, Machines, Proposal, Style, TaskId};
use retune_graph::{Graph, Worker};

/// Shares all work three ways, however little it is.
pub struct ThreeCores;

impl Worker for ThreeCores {
    fn is_abandoned(&self) -> bool {
        false
    }

    fn cores_for(&self, _: f64) -> usize {
        3
    }

    fn share(&self, helpers: usize, work: &(dyn Fn(&dyn Worker) + Sync)) {
        rayon::scope(|scope| (0..=helpers).for_each(|_| scope.spawn(|_| work(&|| false))));
    }
}

fn dealt(program: &str, sizes: &[(&str, &str)], frames: u64) -> Compiled {
    let path = format!("{}/../../programs/{program}.toml", env!("CARGO_MANIFEST_DIR"));
    let loaded = retune_stages::load(path, sizes.iter().map(|&(name, size)| (name.into(), size.into())));
    let graph = loaded.unwrap().graph;
    let (graph, machines) = (Arc::new(Graph { frame: frames * graph.frame, ..graph }), Machines::alike(2));
    Proposal::new(&graph, &Style::from(Layout::Dealt).choices(&graph, &machines), &machines).unwrap().compiled
}

fn widths_on_four_cores(plan: &Compiled) -> Vec<usize> {
    let task = |piece| plan.task(TaskId { piece, unit: 3, shard: 0 }, &Bounds::open(&plan.graph)).unwrap();
    (0..plan.plan.pieces.len()).map(|piece| retune_exec::width(plan, &task(piece), |_| 4)).collect()
}

#[test]
fn the_standard_chain_fills_every_core_and_a_stage_with_state_keeps_to_one() {
    assert_eq!(widths_on_four_cores(&dealt("kestrel", &[], 1)), [4]);
    assert_eq!(widths_on_four_cores(&dealt("search", &[], 1))[..2], [4, 1]);
}

#[test]
fn a_chain_with_too_few_antennas_and_channels_is_shared_along_time() {
    let sizes = [("antennas", "4"), ("channels", "16"), ("beams", "2")];
    assert_eq!(widths_on_four_cores(&dealt("kestrel", &sizes, 8)), [4]);
}

//! Times making plans for a large cluster of unequal nodes, and naming their tasks.
//!
//! `cargo run --release -p retune-compiler --example planning_speed -- programs/search.toml 1000`

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use retune_compiler::{Bounds, Layout, Machines, Proposal, Style, TaskId, best, sensible_choices};

/// The quickest and the slowest of a few runs.
fn time<T>(mut work: impl FnMut() -> T) -> [Duration; 2] {
    let mut times = [(); 5].map(|()| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    });
    times.sort();
    [times[0], times[4]]
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, program, nodes] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a program and a number of nodes".into());
    };
    let graph = Arc::new(retune_stages::load(program, [])?.graph);
    let mut machines = Machines::alike(nodes.parse()?);
    for (index, node) in machines.nodes.iter_mut().enumerate() {
        node.speed = 0.3 + 0.7 * (index as f64 * 0.618).fract();
    }

    for layout in Layout::ALL {
        let make = || Proposal::new(&graph, &Style::from(layout).choices(&graph, &machines), &machines);
        let plan = make()?.compiled;
        let bytes = postcard::to_stdvec(&plan.plan)?.len();
        println!("{:12} {:.1?} to make, {bytes} bytes", layout.name(), time(make));

        let (bounds, piece) = (Bounds::open(&graph), plan.plan.pieces.len() - 1);
        let ids = || (1..=1000).map(|unit| TaskId { piece, unit, shard: 0 });
        let tasks: Vec<_> = ids().filter_map(|id| plan.task(id, &bounds)).collect();
        let [task, _] = time(|| ids().filter_map(|id| black_box(plan.task(id, &bounds))).count());
        let [home, _] = time(|| ids().map(|id| plan.home_frame(id)).sum::<u64>());
        let [makers, _] = time(|| tasks.iter().map(|task| plan.makers(&task.needs[0]).len()).sum::<usize>());
        let [task, home, makers] = [task, home, makers].map(|time| time / 1000);
        println!("{:12} task {task:?}, home_frame {home:?}, makers {makers:?}", "");
    }
    println!("best         {:.1?}: {}", time(|| best(&graph, &machines)), best(&graph, &machines)?.0.layout);
    let all = sensible_choices(&graph, &machines);
    let every =
        time(|| all.iter().filter_map(|(_, choices)| Proposal::new(&graph, choices, &machines).ok()).count());
    println!("all {} sensible choices {every:.0?}", all.len());
    Ok(())
}

//! Sets the time that each piece's tasks really take on one core beside the cost model's guess.
//!
//! `cargo run --release -p retune-exec --example layouts -- programs/search.toml 12 [TILE_DOUBLINGS]`

use std::sync::Arc;
use std::time::Instant;

use retune_buffer::Buffer;
use retune_compiler::{Bounds, Layout, Machines, Proposal, Style, TaskId};
use retune_exec::{Scratch, Workshop};
use retune_formats::Noise;
use retune_graph::{Graph, Name, Part};

const UNITS: std::ops::Range<u64> = 2..7;

fn noise(graph: &Graph, name: &Name) -> Part {
    let mut buffer = Buffer::new(graph.bytes(name));
    Noise::new(1, name.stream.0).fill(
        &graph[name.stream].shape,
        name.tokens.start,
        &name.region,
        &mut buffer,
    );
    Part { name: name.clone(), bytes: buffer.freeze() }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words: Vec<String> = std::env::args().collect();
    let [_, program, nodes, rest @ ..] = &words[..] else {
        return Err("give a program and a number of nodes".into());
    };
    let doublings: i32 = rest.first().map_or(Ok(0), |word| word.parse())?;
    let loaded = retune_stages::load(program, [])?;
    let (tables, graph) = (loaded.table_versions()?, Arc::new(loaded.graph));
    let machines = Machines::alike(nodes.parse()?);

    for layout in Layout::ALL {
        let mut choices = Style::from(layout).choices(&graph, &machines);
        for piece in &mut choices.pieces {
            piece.tile = (piece.tile as f64 * 2f64.powi(doublings)).ceil() as u64;
        }
        let Proposal { compiled: plan, prediction, .. } = Proposal::new(&graph, &choices, &machines)?;
        let (workshop, mut scratch) = (Workshop::default(), Scratch::default());
        for (piece, guess) in prediction.piece_seconds.iter().enumerate() {
            let mut times = Vec::new();
            for unit in UNITS {
                let mut seconds = 0.0;
                for shard in 0..plan.shard_count(piece, unit) {
                    let task =
                        plan.task(TaskId { piece, unit, shard }, &Bounds::open(&graph)).ok_or("no task")?;
                    let given: Vec<_> =
                        task.needs.iter().chain(&task.carry_in).map(|name| noise(&graph, name)).collect();
                    workshop.prepare(&plan, piece, &task.slice, &tables)?;
                    let start = Instant::now();
                    workshop.run(&plan, &task, &given, &tables, &mut scratch, &|| false)?;
                    seconds += start.elapsed().as_secs_f64();
                }
                times.push(seconds);
            }
            times.sort_by(f64::total_cmp);
            let [least, median, guess] =
                [times[0], times[times.len() / 2], guess * plan.plan.pieces[piece].span as f64]
                    .map(|time| time * 1e3);
            let (layout, title) = (layout.name(), plan.title(piece));
            println!(
                "{layout:12} {title:42} a unit: least {least:7.2} ms, median {median:7.2}, model {guess:7.2}"
            );
        }
    }
    Ok(())
}

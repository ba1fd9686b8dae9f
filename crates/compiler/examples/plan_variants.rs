//! Writes the plans that `bench/tuner/against_frozen.py` runs, and prints their files. The cost model chooses none of them.
//!
//! `plan_variants PROGRAM FOLDER SPEEDS` gives every structure, with a span of a frame. With a plan file as a fourth word
//! it gives that plan's neighbours: other spans and tiles, other splits of each piece, and other shares for slow nodes.

use std::error::Error;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::Arc;

use retune_compiler::{
    Choices, Compiled, Machines, PieceChoice, Plan, Proposal, Split, independent_axes, sensible_choices,
};
use retune_graph::Graph;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, program, folder, speeds, near @ ..] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a program, a folder, the nodes' speeds, and perhaps a plan".into());
    };
    let graph = Arc::new(retune_stages::load(program, [])?.graph);
    let speeds: Vec<f64> = speeds.split(',').map(str::parse).collect::<Result<_, _>>()?;
    let machines = weighted(&speeds, |speed| speed);
    let variants = match near.first() {
        None => {
            let all = sensible_choices(&graph, &Machines::alike(speeds.len())).into_iter();
            Vec::from_iter(all.filter(|(style, _)| style.doublings == 0).map(|it| (it.1, machines.clone())))
        }
        Some(file) => {
            let plan = Plan::parse(&std::fs::read_to_string(file)?, &graph)?;
            let choices = Choices::of(&Compiled::new(graph.clone(), plan)?);
            let others =
                neighbours(&graph, &choices, speeds.len()).into_iter().map(|it| (it, machines.clone()));
            let weights: [fn(f64) -> f64; 2] = [|_| 1.0, |speed| if speed < 1.0 { 1e-3 } else { 1.0 }];
            others.chain(weights.map(|weight| (choices.clone(), weighted(&speeds, weight)))).collect()
        }
    };
    std::fs::create_dir_all(folder)?;
    for (choices, machines) in variants {
        let Ok(proposal) = Proposal::new(&graph, &choices, &machines) else { continue };
        let (text, mut hasher) = (proposal.plan().to_toml(&graph), DefaultHasher::new());
        text.hash(&mut hasher);
        let file = Path::new(folder).join(format!("{:08x}.toml", hasher.finish() as u32));
        std::fs::write(&file, format!("# {}\n{text}", proposal.compiled.summary()))?;
        println!("{}", file.display());
    }
    Ok(())
}

fn weighted(speeds: &[f64], weight: fn(f64) -> f64) -> Machines {
    let mut machines = Machines::alike(speeds.len());
    machines.nodes.iter_mut().zip(speeds).for_each(|(node, &speed)| node.speed = weight(speed));
    machines
}

fn neighbours(graph: &Graph, choices: &Choices, nodes: usize) -> Vec<Choices> {
    let resized = [(4.0, 1.0), (0.25, 1.0), (1.0, 4.0), (1.0, 0.25)].map(|(spans, tiles)| {
        let pieces = choices.pieces.iter().map(|piece| {
            let span = ((piece.span as f64 * spans) as u64).max(1);
            PieceChoice { span, tile: ((piece.tile as f64 * tiles) as u64).clamp(1, span), ..piece.clone() }
        });
        Choices { pieces: pieces.collect() }
    });
    let mut found = resized.to_vec();
    for (index, piece) in choices.pieces.iter().enumerate() {
        let is_sequential = piece.stages.iter().any(|&stage| graph[stage].is_sequential());
        let axes = independent_axes(graph, &piece.stages).into_iter().filter(|_| is_sequential);
        let teams = axes.flat_map(|axis| {
            [nodes, 2 * nodes / 3].map(|team| Split::Axis { axis: axis.name.clone(), team })
        });
        for split in teams.chain([Split::Whole]).chain((!is_sequential).then_some(Split::Holders)) {
            found.push(choices.clone());
            found.last_mut().expect("it was just added").pieces[index].split = split;
        }
    }
    found
}

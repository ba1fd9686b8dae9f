//! Writes plans of every kind to a folder, for an offline search that runs them all. They go beyond what the
//! compiler's own search tries: other tiles, smaller teams, and random fusions.
//!
//! `cargo run --release -p retune-compiler --example many_plans -- programs/search.toml 12 54 plans channels=256`

use std::path::Path;
use std::sync::Arc;

use retune_compiler::{
    Choices, Compiled, Layout, Machines, NodeId, Plan, Proposal, Style, random_plan, sensible_choices,
};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, program, nodes, count, folder, defines @ ..] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a program, how many nodes, how many plans, a folder, and any NAME=VALUE".into());
    };
    let defines = defines.iter().filter_map(|it| it.split_once('=')).map(|(a, b)| (a.into(), b.into()));
    let graph = Arc::new(retune_stages::load(program, defines)?.graph);
    let (machines, count) = (Machines::alike(nodes.parse()?), count.parse()?);
    let ids: Vec<NodeId> = machines.nodes.iter().map(|node| node.id).collect();

    let named = |style: Style| (style.layout.name().to_string(), style.choices(&graph, &machines));
    let layouts = Layout::ALL.map(Style::from);
    let tiled = layouts.iter().flat_map(|&style| [-2, 2].map(|doublings| retile(named(style), doublings)));
    let teams = layouts.iter().flat_map(|&style| [2, 4].map(|team| named(Style { team, ..style })));
    let mut sensible = sensible_choices(&graph, &machines);
    sensible.sort_by_key(|(style, _)| style.layout as u8);
    let random = (0..10 * count as u64).filter_map(|seed| {
        let plan = Compiled::new(graph.clone(), random_plan(&graph, &ids, seed)).ok()?;
        Some(("random".to_string(), Choices::of(&plan)))
    });
    let all = layouts.map(named).into_iter().chain(tiled).chain(teams);
    let all = all.chain(sensible.into_iter().map(|(style, _)| named(style))).chain(random);

    std::fs::create_dir_all(folder)?;
    let mut written: Vec<Plan> = Vec::new();
    for (name, choices) in all {
        let Ok(proposal) = Proposal::new(&graph, &choices, &machines) else { continue };
        if written.len() < count && !written.contains(proposal.plan()) {
            let file = Path::new(folder).join(format!("{:02}-{name}.toml", written.len()));
            std::fs::write(file, proposal.plan().to_toml(&graph))?;
            written.push(proposal.plan().clone());
        }
    }
    Ok(())
}

fn retile((name, mut choices): (String, Choices), doublings: i32) -> (String, Choices) {
    for piece in &mut choices.pieces {
        piece.tile = ((piece.tile as f64 * 2f64.powi(doublings)) as u64).clamp(1, piece.span);
    }
    (name + "-retiled", choices)
}

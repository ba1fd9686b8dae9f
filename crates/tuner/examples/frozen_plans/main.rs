//! Writes to a folder the frozen plans that are worth measuring against the tuner, for `bench/tuner`.
//!
//! `frozen_plans PROGRAM FOLDER PHASE...`, where a phase gives each node's speed and link, as in `1:50e6,0.15:1e9`.
//! It prints each plan's file, and the phases to run it in.

mod search;

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::path::Path;
use std::sync::Arc;

use retune_compiler::{Compiled, Machine, Machines, NodeId, Prices};

/// The model only draws up the short list, and it may be wrong about traffic. So it does so at each of these prices.
const PRICE_FACTORS: [f64; 2] = [1.0, 3.0];
/// At each price, twice this many plans are listed for each phase, for the worst phase, and for the mean.
const LEADERS: usize = 2;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, program, folder, phases @ ..] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give a program, a folder, and the phases".into());
    };
    let graph = Arc::new(retune_stages::load(program, [])?.graph);
    let phases: Vec<Machines> = phases.iter().map(|text| parse_phase(text)).collect::<Result<_, _>>()?;
    let plans = search::frozen_plans(&graph, &phases);
    eprintln!("{} frozen plans", plans.len());

    let mut listed: BTreeMap<usize, BTreeSet<usize>> = BTreeMap::new();
    for factor in PRICE_FACTORS {
        let phases =
            Vec::from_iter(phases.iter().map(|it| Machines { prices: dearer(factor), ..it.clone() }));
        let rates = Vec::from_iter(plans.iter().map(|plan| search::rates(plan, &phases)));
        let mut list = |score: &dyn Fn(&[f64]) -> f64, phases: &[usize]| {
            for plan in leaders(&plans, |plan| score(&rates[plan])) {
                listed.entry(plan).or_default().extend(phases);
            }
        };
        let all = Vec::from_iter(0..phases.len());
        all.iter().for_each(|&phase| list(&|rates| rates[phase], &[phase]));
        list(&|rates| rates.iter().copied().fold(f64::INFINITY, f64::min), &all);
        list(&|rates| rates.iter().sum(), &all);
    }

    std::fs::create_dir_all(folder)?;
    for (plan, phases) in listed {
        let file = Path::new(folder).join(format!("{plan}.toml"));
        std::fs::write(&file, plans[plan].plan.to_toml(&graph))?;
        println!("{} {}", file.display(), Vec::from_iter(phases.iter().map(usize::to_string)).join(","));
    }
    Ok(())
}

/// The best plans that differ in structure. Then, in case long units disappoint, the best with units of a frame that
/// differ in how they divide the last piece.
fn leaders(plans: &[Compiled], score: impl Fn(usize) -> f64) -> Vec<usize> {
    let mut order = Vec::from_iter(0..plans.len());
    order.sort_by(|&a, &b| score(b).total_cmp(&score(a)));
    let (mut structures, mut divisions) = (BTreeSet::new(), Vec::new());
    let by_structure = order.iter().filter(|&&plan| structures.insert(plans[plan].summary()));
    let by_division = order.iter().filter(|&&plan| {
        let last = plans[plan].plan.pieces.last().expect("a plan has pieces");
        let is_new = last.span == plans[plan].graph.frame && !divisions.contains(&&last.crew);
        divisions.extend(is_new.then_some(&last.crew));
        is_new
    });
    by_structure.take(LEADERS).chain(by_division.take(LEADERS)).copied().collect()
}

fn dearer(factor: f64) -> Prices {
    let usual = Prices::default();
    let [ingest, receive, send, message] =
        [usual.ingest, usual.receive, usual.send, usual.message].map(|it| it * factor);
    Prices { ingest, receive, send, message, ..usual }
}

fn parse_phase(text: &str) -> Result<Machines, Box<dyn Error>> {
    let nodes = text.split(',').zip(0..).map(|(node, id)| {
        let (speed, link) = node.split_once(':').ok_or("write a node as SPEED:LINK")?;
        Ok(Machine { speed: speed.parse()?, link_rate: link.parse()?, ..Machine::usual(NodeId(id)) })
    });
    Ok(Machines::new(nodes.collect::<Result<_, Box<dyn Error>>>()?))
}

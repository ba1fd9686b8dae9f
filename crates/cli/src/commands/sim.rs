//! `retune sim`

use std::ops::Range;

use indicatif::ProgressBar;
use miette::{Result, bail};
use retune_sim::{Scenario, sweep};

use crate::log::{note, say};

#[derive(clap::Args)]
pub struct Sim {
    /// The seeds to run, as A..B without B, or a single one
    #[arg(long, value_parser = seeds, value_name = "A..B")]
    seeds: Range<u64>,
    /// How many nodes there are at the start [default: each seed's own choice]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
    nodes: Option<u16>,
    /// Also add guests to each program, and remove outputs from it
    // Tests guests and removals too: the simulator found three mistakes in them in its first 250 seeds. Off
    // so that a seed alone gives the scenario without them; no other reason is recorded. Turn it on after a
    // change to amendments or switches. See journal/amending-a-program.md.
    #[arg(long)]
    amend: bool,
    /// Print the first seed's scenario, and all that happens in it, to standard error
    #[arg(long)]
    trace: bool,
}

fn seeds(text: &str) -> Result<Range<u64>, String> {
    let number =
        |text: &str| text.parse::<u64>().map_err(|_| "give a number, or a range like 0..1000".to_owned());
    let seeds = match text.split_once("..") {
        Some((start, end)) => number(start)?..number(end)?,
        None => number(text)?..number(text)?.saturating_add(1),
    };
    if seeds.is_empty() { Err("the range is empty; A..B leaves out B".into()) } else { Ok(seeds) }
}

impl Sim {
    pub fn run(self) -> Result<()> {
        let scenario = |seed| {
            let drawn = Scenario::draw(seed, self.nodes.map(usize::from));
            if self.amend { drawn.with_changes() } else { drawn }
        };
        if self.trace {
            let first = scenario(self.seeds.start);
            note!("{first:#?}");
            let _ = first.run(true);
        }
        let bar = ProgressBar::new(self.seeds.end - self.seeds.start);
        let sweep = sweep(self.seeds, scenario, || bar.inc(1));
        bar.finish_and_clear();
        say!("{sweep}");
        let Some((seed, _)) = sweep.failures.first() else { return Ok(()) };
        let nodes = self.nodes.map_or(String::new(), |nodes| format!(" --nodes {nodes}"));
        let amend = if self.amend { " --amend" } else { "" };
        bail!(
            help = format!("see why with `retune sim --seeds {seed}{nodes}{amend} --trace`"),
            "a promise was broken"
        )
    }
}

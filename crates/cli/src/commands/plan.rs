//! `retune plan`

use std::path::PathBuf;
use std::sync::Arc;

use miette::{IntoDiagnostic, Result, WrapErr};
use retune_compiler::{
    Compiled, Layout, Machine, Machines, NodeId, PROCESS_BYTES, Proposal, best_where, bytes_text, predict,
    rate_text,
};
use retune_stages::chain::Variant;

use super::switch::read_plan;
use crate::overwrite::{claim, is_same_file};
use crate::program::ProgramArgs;
use crate::text::print;
use crate::units::{bytes, rate};

#[derive(clap::Args)]
pub struct Plan {
    #[command(flatten)]
    program: ProgramArgs,
    /// How many nodes to plan for
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    nodes: u32,
    /// Consider only this layout: dealt, held-turn, corner-turn, fetched or unfused
    #[arg(long)]
    layout: Option<Layout>,
    /// Check and predict the plan in this file, instead of making one
    #[arg(long, value_name = "FILE", conflicts_with = "layout")]
    from: Option<PathBuf>,
    /// The speeds of the first nodes; the rest have speed 1
    #[arg(long, value_name = "1,0.3,...", value_delimiter = ',', value_parser = positive)]
    speeds: Vec<f64>,
    /// The cores of each node
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// The memory of each node [default: 4 GiB a core]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    memory: Option<f64>,
    /// The rate of each node's link, each way
    #[arg(long, value_name = "RATE", default_value = "1.25GB/s", value_parser = rate)]
    link: f64,
    /// The rate of each node's disk
    #[arg(long, value_name = "RATE", default_value = "1GB/s", value_parser = rate)]
    disk: f64,
    /// Print a drawing for Graphviz instead
    #[arg(long)]
    dot: bool,
    /// Also write the plan to a file, as JSON if its name ends in .json and else as TOML
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Overwrite that file if it holds anything but the same plan
    // Saves removing a file by hand; nothing was timed. Off because the file may be a plan that was edited by
    // hand. Turn it on when the old file is not wanted. See journal/refusals.md.
    #[arg(long, requires = "save")]
    force: bool,
}

impl Plan {
    pub fn run(self) -> Result<()> {
        let graph = Arc::new(self.program.load()?.graph);
        let machines = self.machines()?;
        let (heading, proposal) = match &self.from {
            Some(path) => {
                let proposal = Compiled::new(graph.clone(), read_plan(path, &graph)?)
                    .and_then(|plan| Proposal::of(plan, &machines))
                    .into_diagnostic()
                    .wrap_err_with(|| format!("cannot use {}", path.display()))?;
                (path.display().to_string(), proposal)
            }
            None => {
                let layouts = self.layout.map_or(Layout::ALL.to_vec(), |layout| vec![layout]);
                let (style, proposal) =
                    best_where(&graph, &machines, &layouts, |_| true).into_diagnostic()?;
                (format!("layout {}", style.layout), proposal)
            }
        };
        if let Some(path) = &self.save {
            let json = path.extension().is_some_and(|extension| extension == "json");
            let text = if json { proposal.plan().to_json(&graph) } else { proposal.plan().to_toml(&graph) };
            let is_program = is_same_file(path, &self.program.program);
            miette::ensure!(!is_program, help = "name another file", "{} is the program", path.display());
            let is_unchanged = path.is_file() && std::fs::read_to_string(path).is_ok_and(|old| old == text);
            let _lock = claim(path, self.force || is_unchanged)?;
            std::fs::write(path, text)
                .into_diagnostic()
                .wrap_err_with(|| format!("cannot write {}", path.display()))?;
        }
        if self.dot {
            return print(&proposal.compiled.dot());
        }
        // After the choice, which must not depend on a timing.
        let corrections = retune_exec::time_written(&graph, &Vec::from_iter(graph.planned_stages()));
        let machines = Machines { corrections, ..machines };
        let proposal = Proposal { prediction: predict(&proposal.compiled, &machines), ..proposal };
        print(&format!("{heading}\n\n{proposal}\n{}", self.assumptions(&machines)))
    }

    /// What the prediction takes for granted, and which option changes it.
    fn assumptions(&self, machines: &Machines) -> String {
        let (cores, kernels) = (self.cores, Variant::in_use().name());
        let memory = bytes_text(machines.nodes[0].memory_bytes + PROCESS_BYTES);
        let (link, disk) = (rate_text(self.link), rate_text(self.disk));
        let speeds = if self.speeds.is_empty() { "1" } else { "as given, or else 1" };
        let [ingest, send] = [machines.prices.ingest, machines.prices.send].map(|seconds| seconds * 1e9);
        let lines = [
            format!(
                "each node has {cores} {} and {memory} to itself (--cores, --memory)",
                if cores == 1 { "core" } else { "cores" }
            ),
            format!(
                "its speed is {speeds}, which is a core that runs the {kernels} kernels at their usual pace (--speeds)"
            ),
            format!("its link carries {link} each way, and its disk syncs {disk} (--link, --disk)"),
            format!(
                "a GB takes {ingest:.1} core-seconds to receive and store, and {send:.1} to send, as without encryption"
            ),
            "input is not packed, each frame comes as one block, and every output is read once".into(),
            "sources, consumers and the network between the nodes are never the limit".into(),
            "no node pauses, slows down or fails, and the bottleneck is never idle".into(),
        ];
        let list: String = lines.iter().map(|line| format!("  - {line}\n")).collect();
        let measured = match machines.corrections.len() {
            0 => "Nothing was measured".into(),
            1 => "Only one written stage was timed, on this machine".into(),
            count => format!("Only {count} written stages were timed, on this machine"),
        };
        format!(
            "{measured}. The prediction assumes that:\n{list}\
             So the rate is an estimate: what a cluster sustains is not known until it runs. \
             `retune bench` measures it.\n"
        )
    }

    fn machines(&self) -> Result<Machines> {
        miette::ensure!(
            self.speeds.len() <= self.nodes as usize,
            help = "give at most one for each node",
            "there are {} speeds for {} nodes",
            self.speeds.len(),
            self.nodes
        );
        let nodes = (0..self.nodes).map(|id| {
            let usual = Machine::usual(NodeId(id));
            Machine {
                speed: self.speeds.get(id as usize).copied().unwrap_or(usual.speed),
                cores: self.cores.into(),
                memory_bytes: self
                    .memory
                    .map_or(usual.memory_bytes * u64::from(self.cores), |bytes| bytes as u64)
                    .saturating_sub(PROCESS_BYTES),
                link_rate: self.link,
                disk_rate: self.disk,
                ..usual
            }
        });
        Ok(Machines::new(nodes.collect()))
    }
}

fn positive(word: &str) -> Result<f64, String> {
    word.trim()
        .parse()
        .ok()
        .filter(|number: &f64| number.is_finite() && *number > 0.0)
        .ok_or("expected a number above 0".into())
}

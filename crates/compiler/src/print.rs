//! Plans in words and as drawings.

use std::collections::BTreeSet;
use std::fmt::{self, Display, Formatter};

use retune_graph::{Slice, StreamId};

use crate::check::{title, writer};
use crate::cost::bytes_per_position;
use crate::{Bottleneck, Compiled, Crew, NodeLoad, Proposal, Resource, Shard};

/// Longer lists end in a count of the rest.
const LISTED: usize = 12;

pub fn bytes_text(bytes: u64) -> String {
    scaled(bytes as f64, 1024.0, ["B", "KiB", "MiB", "GiB", "TiB"])
}

pub fn rate_text(bytes_per_second: f64) -> String {
    scaled(bytes_per_second, 1000.0, ["B/s", "kB/s", "MB/s", "GB/s", "TB/s"])
}

fn scaled(mut amount: f64, step: f64, units: [&str; 5]) -> String {
    let mut unit = 0;
    while amount >= step && unit + 1 < units.len() {
        (amount, unit) = (amount / step, unit + 1);
    }
    let decimals = if unit == 0 || amount >= 100.0 { 0 } else { 1 + usize::from(amount < 10.0) };
    format!("{amount:.decimals$} {}", units[unit])
}

fn counted(count: usize, thing: &str) -> String {
    format!("{count} {thing}{}", if count == 1 { "" } else { "s" })
}

impl Compiled {
    /// What a piece is called: its stages.
    pub fn title(&self, piece: usize) -> String {
        title(&self.graph, &self.plan.pieces[piece].stages)
    }

    /// How a piece is split, in a few words.
    pub fn splitting(&self, piece: usize) -> String {
        let Crew::Teams(teams) = &self.plan.pieces[piece].crew else {
            return "dealt by time to the holders of the input".into();
        };
        let shards = || teams.iter().flat_map(|team| &team.shards);
        let axes: BTreeSet<&str> =
            shards().flat_map(|shard| shard.slice.0.keys()).map(String::as_str).collect();
        let axes = axes.into_iter().collect::<Vec<_>>().join(" and ");
        let nodes = counted(shards().map(|shard| shard.nodes[0]).collect::<BTreeSet<_>>().len(), "node");
        match (axes.is_empty(), teams.len()) {
            (true, 1) => "whole on 1 node".into(),
            (true, _) => format!("dealt by time to {nodes}"),
            (false, 1) => format!("split by {axes} over {nodes}"),
            (false, teams) => format!("split by {axes} within {teams} teams, dealt by time, {nodes} in all"),
        }
    }

    /// The whole plan on one line.
    pub fn summary(&self) -> String {
        let pieces =
            self.order().iter().map(|&piece| format!("{}: {}", self.title(piece), self.splitting(piece)));
        pieces.collect::<Vec<_>>().join("; ")
    }

    /// A drawing for Graphviz, with a box round each piece and the bytes of one frame on each stream.
    pub fn dot(&self) -> String {
        let graph = &*self.graph;
        let mut lines =
            vec!["digraph plan {".to_string(), "  rankdir=LR; node [shape=box, style=rounded];".into()];
        for (index, piece) in self.plan.pieces.iter().enumerate() {
            lines.push(format!("  subgraph cluster_{index} {{\n    label={:?};", self.splitting(index)));
            lines.extend(
                piece
                    .stages
                    .iter()
                    .map(|&stage| format!("    stage{} [label={:?}];", stage.0, graph[stage].name)),
            );
            lines.push("  }".into());
        }
        let edge = |stream: StreamId, to: String, piece: Option<usize>| {
            let from = writer(graph, stream)
                .map_or(format!("input{}", stream.0), |stage| format!("stage{}", stage.0));
            let bytes = bytes_text((bytes_per_position(graph, stream) * graph.frame as f64) as u64);
            let width = if piece.is_some() && piece == self.piece_of(stream) { 1 } else { 3 };
            format!("  {from} -> {to} [label={bytes:?}, penwidth={width}];")
        };
        for input in &graph.inputs {
            lines.push(format!("  input{} [label={:?}, shape=ellipse];", input.stream.0, input.name));
        }
        for (index, piece) in self.plan.pieces.iter().enumerate() {
            for &stage in &piece.stages {
                lines.extend(
                    graph[stage]
                        .reads
                        .iter()
                        .map(|read| edge(read.stream, format!("stage{}", stage.0), Some(index))),
                );
            }
        }
        for (index, output) in graph.planned_outputs().enumerate() {
            lines.push(format!("  output{index} [label={:?}, shape=ellipse];", output.name));
            lines.push(edge(output.stream, format!("output{index}"), None));
        }
        lines.join("\n") + "\n}\n"
    }
}

/// Each piece, with the shards of its first team.
impl Display for Compiled {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        for &index in self.order() {
            let piece = &self.plan.pieces[index];
            let kind = if self.is_sequential(index) { " (sequential)" } else { "" };
            writeln!(f, "{}{kind}\n  {}", self.title(index), self.splitting(index))?;
            writeln!(f, "  units of {} positions, in tiles of {}", piece.span, piece.tile)?;
            let teams = piece.crew.teams();
            let total: f64 = teams.iter().map(|team| f64::from(team.share)).sum();
            let shards =
                teams.iter().flat_map(|team| team.shards.iter().map(move |shard| (team.share, shard)));
            for (share, Shard { slice, nodes }) in shards.clone().take(LISTED) {
                let nodes: Vec<_> = nodes.iter().map(|node| node.0.to_string()).collect();
                let dealt = format!(" of {:.1}% of units", 100.0 * f64::from(share) / total);
                let dealt = if teams.len() > 1 { dealt.as_str() } else { "" };
                writeln!(f, "    {}{dealt} on node {}", slice_text(slice), nodes.join(", then "))?;
            }
            if let more @ 1.. = shards.count().saturating_sub(LISTED) {
                writeln!(f, "    and {more} more")?;
            }
        }
        Ok(())
    }
}

fn slice_text(slice: &Slice) -> String {
    let ranges: Vec<_> = slice.0.iter().map(|(axis, range)| format!("{axis} {range:?}")).collect();
    if ranges.is_empty() { "all".into() } else { ranges.join(", ") }
}

impl Bottleneck {
    /// In words, with the node called `node`.
    pub fn text(&self, plan: &Compiled, node: &str) -> String {
        match self.resource {
            Resource::Processor => format!("the processor of {node}"),
            Resource::Link => format!("the link of {node}"),
            Resource::Disk => format!("the disk of {node}"),
            Resource::Sequence(piece) => {
                format!("one core of {node}, which must run `{}` in order", plan.title(piece))
            }
            Resource::Absent => format!("{node}, which is not there"),
        }
    }
}

/// The plan, what is predicted of it, and each node's load.
impl Display for Proposal {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let prediction = &self.prediction;
        let bottleneck =
            prediction.bottleneck.text(&self.compiled, &format!("node {}", prediction.bottleneck.node.0));
        writeln!(f, "{}", self.compiled)?;
        writeln!(f, "predicted rate     {} of input", rate_text(prediction.rate))?;
        writeln!(f, "bottleneck         {bottleneck}")?;
        writeln!(f, "bytes on the wire  {:.2} for each byte of input", prediction.wire_ratio)?;
        writeln!(
            f,
            "processor time     {:.2} core-seconds for each GB of input",
            prediction.seconds_per_byte * 1e9
        )?;
        writeln!(f, "\nnode   input  processor  link  disk     memory")?;
        for node in prediction.nodes.iter().take(LISTED) {
            let NodeLoad { id, input, processor, link, disk, memory_bytes } = node;
            let [input, processor, link, disk] = [input, processor, link, disk].map(|part| 100.0 * part);
            let memory = bytes_text(*memory_bytes);
            writeln!(
                f,
                "{:>4}  {input:>5.1}%  {processor:>8.0}%  {link:>3.0}%  {disk:>3.0}%  {memory:>9}",
                id.0
            )?;
        }
        if let more @ 1.. = prediction.nodes.len().saturating_sub(LISTED) {
            writeln!(f, "and {more} more")?;
        }
        Ok(())
    }
}

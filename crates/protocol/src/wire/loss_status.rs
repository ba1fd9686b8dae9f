//! What `status` and recordings say of lost input.

use std::fmt::{self, Display};

use retune_graph::{Graph, Name};
use serde::{Deserialize, Serialize};

use super::status::OtherAxes;
use crate::model::block::SourceId;
use crate::model::frames::frame_tokens;
use crate::model::resolved_view::ResolvedView;
use crate::model::view::{Blocks, Loss, Resumption, TableEntry};

/// A sentence names at most so many sources, and counts the rest.
const MAX_NAMED_SOURCES: usize = 4;

/// The lost tokens of one source.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostInput {
    pub input: String,
    /// Along the input's first axis.
    pub range: (usize, usize),
    pub other_axes: OtherAxes,
    /// The first token of each stretch, and the one after its last.
    pub tokens: Vec<(u64, u64)>,
}

/// How far one source is known to have got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceEnd {
    pub input: String,
    /// Along the input's first axis.
    pub range: (usize, usize),
    pub other_axes: OtherAxes,
    pub tokens: u64,
}

/// A source has gone on from an end that could not be proved. Outputs that were made of its later tokens before that
/// are void.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumed {
    pub from: SourceEnd,
    /// If not, two hosts had only restarted with no proof that their disks were current.
    pub follows_a_loss: bool,
}

impl SourceEnd {
    pub(crate) fn of(resolved: &ResolvedView, source: SourceId, tokens: u64) -> SourceEnd {
        let graph = &resolved.run.as_ref().expect("only a run has sources").graph;
        let entry = &resolved.view.sources[source];
        SourceEnd {
            input: graph.inputs[entry.input].name.clone(),
            range: (entry.range.first().start, entry.range.first().end),
            other_axes: OtherAxes::of(graph, entry.input, &entry.range),
            tokens,
        }
    }
}

impl Resumed {
    pub(crate) fn of(resolved: &ResolvedView, resumption: &Resumption) -> Resumed {
        let from = SourceEnd::of(resolved, resumption.source, resumption.from);
        Resumed { from, follows_a_loss: resumption.follows_a_loss }
    }
}

impl Display for SourceEnd {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let SourceEnd { input, range: (start, stop), other_axes, tokens } = self;
        write!(f, "`{input}` {start}..{stop}{other_axes} from token {tokens} on")
    }
}

impl Display for Resumed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a new source sends {} after a loss; any output of that from before is void", self.from)
    }
}

/// A version of a table that is in force, and that no node can read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MissingTable {
    pub table: String,
    /// Where its contents came from.
    pub origin: String,
}

impl MissingTable {
    pub(crate) fn of(resolved: &ResolvedView, entry: &TableEntry) -> MissingTable {
        let table = resolved.run.as_ref().and_then(|run| run.graph.tables.get(entry.table));
        MissingTable { table: table.map_or("?", |it| &it.name).into(), origin: entry.origin.clone() }
    }
}

/// What was acknowledged, and is now on no node in service. It may yet come back with a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Missing {
    /// The nodes that were down, replaced or damaged when it went.
    pub nodes: Vec<String>,
    pub input: Vec<LostInput>,
    /// The position of the snapshot, if that is missing.
    pub snapshot: Option<u64>,
    /// They cannot be given up. To set the same contents again brings them back.
    pub tables: Vec<MissingTable>,
    /// The sources that have gone, and may have had later tokens acknowledged by the lost nodes. Their successors wait.
    pub unproven: Vec<SourceEnd>,
    /// If not, it was kept only for dumps.
    pub holds_up_output: bool,
    /// Whether `give-up` would take anything.
    pub can_be_given_up: bool,
    /// `None` if it is waited for until the operator gives it up.
    pub give_up_in_seconds: Option<f64>,
}

/// What has been given up in one step. Zeros take its place for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossStatus {
    /// Later losses of a run have higher numbers.
    pub number: u64,
    pub nodes: Vec<String>,
    pub input: Vec<LostInput>,
    /// The position at which all state has begun again from zeros, if it has.
    pub state_restarts_at: Option<u64>,
    /// The position before which tokens that come from such state are withheld. It is known a moment after the loss.
    pub withheld_until: Option<u64>,
    /// Whether it stands for several old losses, and also has the tokens between theirs.
    pub is_summary: bool,
}

impl LossStatus {
    pub(crate) fn of(resolved: &ResolvedView, loss: &Loss) -> LossStatus {
        LossStatus {
            number: loss.version.0,
            nodes: loss.nodes.clone(),
            input: LossStatus::input_of(resolved, &loss.blocks),
            state_restarts_at: loss.restart.map(|position| position.0),
            withheld_until: loss.exposed_until.map(|position| position.0),
            is_summary: loss.is_summary,
        }
    }

    pub(crate) fn input_of(resolved: &ResolvedView, blocks: &Blocks) -> Vec<LostInput> {
        let (Some(run), stretches) = (&resolved.run, Vec::from_iter(blocks.stretches())) else {
            return Vec::new();
        };
        let sources = stretches.chunk_by(|a, b| a.0 == b.0).map(|stretches| {
            let (graph, entry) = (&run.graph, &resolved.view.sources[stretches[0].0]);
            let SourceEnd { input, range, other_axes, .. } = SourceEnd::of(resolved, stretches[0].0, 0);
            let start =
                |frame| frame_tokens(graph, entry.input, frame).start.min(entry.end.unwrap_or(u64::MAX));
            LostInput {
                input,
                range,
                other_axes,
                tokens: stretches
                    .iter()
                    .map(|(_, frames)| (start(frames.start), start(frames.end)))
                    .collect(),
            }
        });
        sources.collect()
    }
}

impl ResolvedView {
    /// The input that has been given up, oldest first.
    pub fn losses(&self) -> Vec<LossStatus> {
        self.view.losses.given_up.iter().map(|loss| LossStatus::of(self, loss)).collect()
    }
}

impl LostInput {
    /// Its stretches. `None` if the graph has no such part of an input.
    pub fn names(&self, graph: &Graph) -> Option<Vec<Name>> {
        let stream = graph.inputs[graph.input(&self.input)?].stream;
        let shape = &graph[stream].shape;
        let mut region = shape.whole();
        region.0.iter_mut().take(1).for_each(|first| *first = self.range.0..self.range.1);
        for (axis, &(start, end)) in &self.other_axes.0 {
            region.0[shape.axis(axis)?] = start..end;
        }
        let name = |&(first, end): &(u64, u64)| Name { stream, tokens: first..end, region: region.clone() };
        shape.whole().contains(&region).then(|| self.tokens.iter().map(name).collect())
    }

    pub fn token_count(&self) -> u64 {
        self.tokens.iter().map(|(first, end)| end - first).sum()
    }
}

impl Display for LostInput {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let LostInput { input, range: (start, stop), other_axes, tokens } = self;
        let (first, end) = (tokens.first().map_or(0, |it| it.0), tokens.last().map_or(0, |it| it.1));
        write!(f, "`{input}` {start}..{stop}{other_axes} in ")?;
        if tokens.len() > 1 {
            write!(f, "{} stretches of ", tokens.len())?;
        }
        write!(f, "tokens {first}..{end}")
    }
}

fn list(input: &[LostInput], snapshot: Option<String>) -> String {
    let rest = input.len().saturating_sub(MAX_NAMED_SOURCES);
    let named = input.iter().take(MAX_NAMED_SOURCES).map(ToString::to_string);
    let rest = (rest > 0).then(|| format!("the input of {rest} more sources"));
    Vec::from_iter(named.chain(rest).chain(snapshot)).join(", ")
}

impl Display for Missing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = list(&self.input, self.snapshot.map(|at| format!("the snapshot at position {at}")));
        write!(f, "input that was lost with {}: ", self.nodes.join(", "))?;
        if !what.is_empty() {
            write!(f, "no node in service has {what}; ")?;
        }
        if let Some((first, others)) = self.unproven.split_first() {
            let others = if others.is_empty() { "" } else { ", among others" };
            write!(
                f,
                "a source that has gone may have had {first} acknowledged{others}, so its successor waits; "
            )?;
        }
        for MissingTable { table, origin } in self.tables.iter().take(MAX_NAMED_SOURCES) {
            write!(
                f,
                "no node in service has the table `{table}` from {origin}, so `retune set` the same again; "
            )?;
        }
        match self.give_up_in_seconds {
            _ if !self.holds_up_output => write!(f, "it was kept only for dumps, so the run goes on"),
            _ if !self.can_be_given_up => write!(f, "or bring back a node with its disk"),
            Some(seconds) => write!(f, "it is given up in {seconds:.0} s, unless a node comes back with it"),
            None => write!(f, "bring back a node with its disk, or go on without it with `retune give-up`"),
        }
    }
}

impl Display for LossStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = list(&self.input, self.state_restarts_at.map(|at| format!("the state at position {at}")));
        write!(f, "lost with {}, and given up: {what}", self.nodes.join(", "))
    }
}

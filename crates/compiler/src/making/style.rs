//! Styles: rules that derive choices from a graph's axes and rates.

use std::cell::LazyCell;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use retune_graph::{Axis, Graph, Shape, Slice, Stage, StageId, StreamId};
use serde::{Deserialize, Serialize};

use super::choices::on_one_node;
use super::fuse::{Groups, Merge, is_sequential};
use super::slices::Slicer;
use crate::check::{exports, writer};
use crate::cost::{bytes_per_position, seconds_per_position};
use crate::segment::least_tile;
use crate::waits::{self, MAX_LAPS_FOR_A_PIECE, ratio};
use crate::{
    Choices, Machines, PieceChoice, PlanError, SNAPSHOT_FRAMES, Split, USUAL_TEAM, independent_axes, segments,
};

/// What one tile may touch, to stay within a core's own cache.
const TILE_BYTES: f64 = (384 << 10) as f64;

/// A shard of a sequential piece gets no help when it falls behind, so it should fill only this much of a core.
const SEQUENTIAL_LOAD: f64 = 0.25;

/// The part of a node's memory that one shard's held tokens should fill. They are also in its tasks and snapshots.
const HELD_MEMORY: f64 = 1.0 / 32.0;

/// The part of a team's memory that the input of one firing may fill, if it is to come from another piece. No span
/// makes it smaller, and it lies on the shard's first node and on its second, perhaps beside another plan.
const FIRING_MEMORY: f64 = 1.0 / 16.0;

/// A loop is cut at a span of less than this part of the usual one only if its units are still mostly arithmetic.
const SHORT_LOOP_SPAN: u64 = 16;

/// A long axis can follow unequal nodes more closely, so a shorter one must be quicker by this factor.
const PLAINLY: f64 = 1.25;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Layout {
    /// Fused, and dealt by time to the holders of the input. Sequential stages are split along an axis.
    Dealt,
    /// Like a corner turn, but what reads the input runs on its holders.
    HeldTurn,
    /// Fused as far as some axis stays independent, and split along it, with an exchange where the axis changes.
    CornerTurn,
    /// Fused, and dealt by time to nodes that fetch the input. It pays when few nodes can store any.
    Fetched,
    /// Every stage alone, split along an axis if it has one. Only a stage whose firings read too much to keep in
    /// memory stays with the one that feeds it.
    Unfused,
}

/// A layout, and the settings that are worth varying within it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Style {
    pub layout: Layout,
    /// The most nodes in a team of a stateless piece.
    pub team: usize,
    /// How many times a frame is doubled to give the span, or halved if negative.
    pub doublings: i8,
    pub sequential: Sequential,
}

/// What to do with sequential stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sequential {
    /// Fuse them with what follows, as far as they can still be split.
    Followed,
    /// Fuse them with what comes before as well, which saves an exchange but cannot be dealt by time.
    Surrounded,
    /// Give each a piece of its own, and spread loops over nodes where their slack allows.
    Apart,
}

impl Layout {
    pub const ALL: [Layout; 5] =
        [Layout::Dealt, Layout::HeldTurn, Layout::CornerTurn, Layout::Fetched, Layout::Unfused];

    pub fn name(self) -> &'static str {
        match self {
            Layout::Dealt => "dealt",
            Layout::HeldTurn => "held-turn",
            Layout::CornerTurn => "corner-turn",
            Layout::Fetched => "fetched",
            Layout::Unfused => "unfused",
        }
    }
}

impl fmt::Display for Layout {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for Layout {
    type Err = PlanError;

    fn from_str(name: &str) -> Result<Layout, PlanError> {
        let names = Layout::ALL.map(Layout::name).join(", ");
        let found = Layout::ALL.into_iter().find(|layout| layout.name() == name);
        found.ok_or_else(|| PlanError(format!("there is no layout `{name}`: choose from {names}")))
    }
}

impl From<Layout> for Style {
    fn from(layout: Layout) -> Style {
        let sequential = if layout == Layout::Unfused { Sequential::Apart } else { Sequential::Followed };
        Style { layout, team: USUAL_TEAM, doublings: 0, sequential }
    }
}

impl Style {
    pub fn choices(&self, graph: &Arc<Graph>, machines: &Machines) -> Choices {
        let span = self.span(graph);
        let mut pieces: Vec<_> =
            self.fuse(graph, machines).into_iter().map(|stages| (stages, span)).collect();
        if self.sequential == Sequential::Apart {
            (0..pieces.len()).rev().for_each(|index| spread_loop(graph, &mut pieces, index, machines));
        }
        let all: Vec<_> = graph.planned_stages().collect();
        let all_seconds = LazyCell::new(|| seconds_per_position(graph, &all, machines));
        let pieces = pieces.into_iter().map(|(stages, span)| {
            let split = self.split(graph, &stages, machines, || *all_seconds);
            PieceChoice { tile: tile(graph, &stages, &split, machines).min(span), stages, span, split }
        });
        Choices { pieces: pieces.collect() }
    }

    /// It divides the distance between snapshots, so it suits any piece.
    pub(super) fn span(&self, graph: &Graph) -> u64 {
        let doublings = u32::from(self.doublings.unsigned_abs());
        if self.doublings >= 0 {
            graph.frame << doublings.min(SNAPSHOT_FRAMES.ilog2())
        } else {
            graph.frame >> doublings.min(graph.frame.trailing_zeros())
        }
    }

    fn fuse(&self, graph: &Graph, machines: &Machines) -> Vec<Vec<StageId>> {
        let (mut groups, repeats) = (Groups::new(graph), repeating_edges(graph));
        let repeats_frames =
            |merge: &Merge| repeats.iter().any(|&(a, b)| merge.contains(a) && merge.contains(b));
        let bulky = LazyCell::new(|| bulky_edges(graph, machines));
        let saves_memory = |merge: &Merge| {
            bulky.iter().any(|(a, b)| merge.first.stages.contains(a) && merge.second.stages.contains(b))
        };
        // Last first, or a stage with state would be refused a reader whose own reader is still outside.
        for reader in graph.stages.numbers().rev().map(StageId) {
            if let Some(writer) = tied_writer(graph, reader) {
                groups.join(writer, reader, |_| true);
            }
        }
        groups.merge(|merge| match self.layout {
            _ if merge.is_sequential() || repeats_frames(merge) => false,
            Layout::Dealt | Layout::Fetched => true,
            Layout::HeldTurn | Layout::CornerTurn => merge.still_splits(),
            Layout::Unfused => saves_memory(merge) && merge.still_splits(),
        });
        groups.merge(|merge| match self.sequential {
            _ if repeats_frames(merge) || ties_to_held(graph, merge) => false,
            Sequential::Followed => merge.first.is_sequential && merge.still_splits(),
            Sequential::Surrounded => merge.is_sequential() && merge.still_splits(),
            Sequential::Apart => false,
        });
        groups.list()
    }

    /// `all_seconds` gives the arithmetic of the whole graph for one position.
    fn split(
        &self,
        graph: &Graph,
        stages: &[StageId],
        machines: &Machines,
        all_seconds: impl Fn() -> f64,
    ) -> Split {
        let team = if is_sequential(graph, stages) {
            sequential_team(graph, stages, machines, all_seconds())
        } else {
            let only_input = imports(graph, stages).all(|stream| writer(graph, stream).is_none());
            // Then the holders have nothing that it reads, and would only spend messages on agreeing who runs it.
            let only_state = imports(graph, stages)
                .all(|stream| writer(graph, stream).is_some_and(|stage| graph[stage].is_sequential()));
            match self.layout {
                Layout::Dealt if !only_state => return Split::Holders,
                Layout::Dealt | Layout::Fetched => return Split::Whole,
                Layout::HeldTurn if only_input => return Split::Holders,
                _ => self.team,
            }
        };
        match axis(graph, stages, team.min(machines.nodes.len()), machines) {
            Some(axis) if team > 1 => Split::Axis { team: team.min(axis.len), axis: axis.name },
            _ => Split::Whole,
        }
    }
}

/// The stage before `reader`, if the two belong in one piece whatever the style.
fn tied_writer(graph: &Graph, reader: StageId) -> Option<StageId> {
    let read = graph[reader].reads.iter().find(|read| graph.is_tied(read.stream, &graph[reader]))?;
    writer(graph, read.stream)
}

/// The writers and readers that, if fused, would compute several frames again for thin tokens that are cheap to fetch.
fn repeating_edges(graph: &Graph) -> Vec<(StageId, StageId)> {
    let reads =
        graph.stages.iter().enumerate().flat_map(|(at, it)| it.reads.iter().map(move |read| (at, read)));
    let long = reads.filter(|(_, read)| {
        graph.positions_seen(read) > graph.frame + graph.frame / 2 && graph.is_thin(read.stream)
    });
    let edges = long.filter_map(|(reader, read)| Some((writer(graph, read.stream)?, StageId(reader))));
    edges
        .filter(|&(writer, reader)| {
            !graph[writer].is_sequential() && tied_writer(graph, reader) != Some(writer)
        })
        .collect()
}

/// The writers and readers between which one firing takes so many tokens that memory would be short of room for them.
fn bulky_edges(graph: &Graph, machines: &Machines) -> Vec<(StageId, StageId)> {
    let room = FIRING_MEMORY
        * machines.nodes.iter().take(USUAL_TEAM).map(|node| node.memory_bytes as f64).sum::<f64>();
    let reads =
        graph.stages.iter().enumerate().flat_map(|(at, it)| it.reads.iter().map(move |read| (at, read)));
    let bulky = reads.filter(|(_, read)| read.peek as f64 * graph[read.stream].shape.bytes() as f64 > room);
    bulky.filter_map(|(reader, read)| Some((writer(graph, read.stream)?, StageId(reader)))).collect()
}

/// Whether these stages hold tokens for a long firing, and include others that would then have to wait for it.
fn ties_to_held(graph: &Graph, merge: &Merge) -> bool {
    merge.first.held.iter().chain(&merge.second.held).any(|&held| {
        let gathers = |stage: &Stage| {
            let mut reads = stage.reads.iter().filter(|read| writer(graph, read.stream) == Some(held));
            reads.any(|read| graph.positions_seen(read) > 0)
        };
        let mut readers = graph[held].writes.iter().flat_map(|write| &graph[write.stream].readers);
        let mut stages = merge.first.stages.iter().chain(&merge.second.stages);
        let waits_anyway = |stage| {
            std::iter::successors(Some(stage), |&it| tied_writer(graph, it)).any(|it| gathers(&graph[it]))
        };
        readers.any(|&it| gathers(&graph[it])) && stages.any(|&it| it != held && !waits_anyway(it))
    })
}

/// The streams that `stages` read from elsewhere.
fn imports<'a>(graph: &'a Graph, stages: &'a [StageId]) -> impl Iterator<Item = StreamId> + 'a {
    let read = stages.iter().flat_map(|&stage| &graph[stage].reads).map(|read| read.stream);
    read.filter(|&stream| writer(graph, stream).is_none_or(|writer| stages.binary_search(&writer).is_err()))
}

/// The axis along which least is repeated in every shard: first of the traffic, and then of the tables. Of equals the
/// longest is taken, unless another leaves the slowest of `team` shards plainly less to do.
fn axis(graph: &Graph, stages: &[StageId], team: usize, machines: &Machines) -> Option<Axis> {
    let repeated = |axis: &Axis| {
        let lacks = |shape: &Shape| shape.axis(&axis.name).is_none();
        let repeated = imports(graph, stages).filter(|&stream| lacks(&graph[stream].shape));
        let traffic: f64 =
            repeated.map(|stream| bytes_per_position(graph, stream) * graph.frame as f64).sum();
        let tables = stages.iter().flat_map(|&stage| &graph[stage].tables).map(|&table| &graph[table].shape);
        (traffic as u64, tables.filter(|shape| lacks(shape)).map(Shape::bytes).sum::<usize>())
    };
    let mut axes = Vec::from_iter(independent_axes(graph, stages).into_iter().filter(|axis| axis.len > 1));
    axes.sort_by_cached_key(|axis| (repeated(axis), std::cmp::Reverse(axis.len)));
    let slowest = |axis: &Axis| Slicer::new(graph, stages, axis.clone(), machines).slowest_of(team);
    axes.into_iter().reduce(|best, next| {
        let is_better = repeated(&next) == repeated(&best) && slowest(&next) * PLAINLY < slowest(&best);
        if is_better { next } else { best }
    })
}

/// As few nodes as keep up easily when the whole cluster is busy, since each adds messages to every unit.
fn sequential_team(graph: &Graph, stages: &[StageId], machines: &Machines, all_seconds: f64) -> usize {
    let bytes = |streams: &mut dyn Iterator<Item = StreamId>| {
        streams.map(|s| bytes_per_position(graph, s)).sum::<f64>()
    };
    let moved = bytes(&mut imports(graph, stages).chain(exports(graph, stages)));
    let own = seconds_per_position(graph, stages, machines) + moved * machines.prices.receive;
    let ingest = bytes(&mut graph.inputs.iter().map(|input| input.stream))
        * machines.copies()
        * machines.prices.ingest;
    let total = all_seconds + moved * machines.prices.receive + ingest;
    let cores: usize = machines.nodes.iter().map(|node| node.cores).sum();
    let held: u64 = stages.iter().map(|&stage| graph.bytes_held(stage)).sum();
    let memory = machines.nodes.iter().map(|node| node.memory_bytes).min().unwrap_or(u64::MAX);
    let for_memory = held as f64 / (memory as f64 * HELD_MEMORY);
    ((own / total * cores as f64 / SEQUENTIAL_LOAD).max(for_memory).ceil() as usize).min(machines.nodes.len())
}

/// As many positions as stay in cache, unless a kernel needs more to reach its speed or nothing would fire.
fn tile(graph: &Graph, stages: &[StageId], split: &Split, machines: &Machines) -> u64 {
    let shards = if let Split::Axis { team, .. } = split { machines.nodes.len().min(*team) } else { 1 };
    let segments = segments(graph, stages, &Slice::default(), &[]);
    let written = segments.iter().flat_map(|segment| &graph[segment.last()].writes).map(|write| write.stream);
    let bytes: f64 =
        imports(graph, stages).chain(written).map(|stream| bytes_per_position(graph, stream)).sum();
    let cached = ((TILE_BYTES * shards as f64 / bytes) as u64).max(1);
    least_tile(graph, &segments).max(1 << cached.ilog2())
}

/// Cuts a loop into a pipeline of equally heavy pieces, as many as there are nodes, with a span so short that the loop's
/// slack keeps them all at work. It takes fewer pieces if their units would be mostly overhead.
fn spread_loop(graph: &Arc<Graph>, pieces: &mut Vec<(Vec<StageId>, u64)>, index: usize, machines: &Machines) {
    let (stages, usual) = pieces[index].clone();
    if stages.len() == 1 || stages.iter().any(|&stage| graph[stage].on_loop.is_none()) {
        return;
    }
    let seconds: Vec<f64> =
        stages.iter().map(|&stage| seconds_per_position(graph, &[stage], machines)).collect();
    let reads = stages.iter().flat_map(|&stage| &graph[stage].reads);
    let slack: f64 = reads.map(|read| read.delay as f64 / ratio(graph[read.stream].rate)).sum();
    let unit_overhead = machines.prices.task + 2.0 * machines.prices.message;
    let cut = |count: usize, laps_each: u64| {
        let runs = balanced_runs(&seconds, count);
        let laps = laps_each * runs.len() as u64;
        let piece_seconds = seconds.iter().sum::<f64>() / runs.len() as f64;
        let spans = (0..=usual.trailing_zeros()).map(|halvings| usual >> halvings);
        let is_worthwhile =
            |&span: &u64| span * SHORT_LOOP_SPAN >= usual || span as f64 * piece_seconds >= unit_overhead;
        spans.take_while(is_worthwhile).filter(|&span| (span * laps) as f64 <= slack).find_map(|span| {
            let mut cut = pieces.clone();
            cut.splice(index..=index, runs.iter().map(|run| (stages[run.clone()].to_vec(), span)));
            let plan = on_one_node(graph, cut.iter().cloned()).ok()?;
            (waits::laps(&plan, index).1 >= laps).then_some(cut)
        })
    };
    let most = stages.len().min(machines.nodes.len().max(2));
    let mut counts = std::iter::successors(Some(most), |&count| (count > 2).then(|| count.div_ceil(2)));
    if let Some(cut) =
        counts.find_map(|count| (1..=MAX_LAPS_FOR_A_PIECE).rev().find_map(|laps| cut(count, laps)))
    {
        *pieces = cut;
    }
}

/// Cuts a list into at most `count` runs, so that the heaviest is as light as it can be.
fn balanced_runs(weights: &[f64], count: usize) -> Vec<Range<usize>> {
    let runs_within = |limit: f64| {
        let (mut runs, mut load) = (vec![0..0], 0.0);
        for (index, weight) in weights.iter().enumerate() {
            if index > 0 && load + weight > limit {
                runs.push(index..index);
                load = 0.0;
            }
            load += weight;
            runs.last_mut().expect("there is a first run").end += 1;
        }
        runs
    };
    let (mut low, mut high) = (0.0, 2.0 * weights.iter().sum::<f64>());
    for _ in 0..30 {
        let middle = f64::midpoint(low, high);
        (low, high) = if runs_within(middle).len() > count { (middle, high) } else { (low, middle) };
    }
    runs_within(high)
}

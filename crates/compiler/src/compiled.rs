//! A checked plan, and the way from a name to the tasks that make it and the nodes that run them.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use retune_graph::{Graph, Name, Numbered, Position, RUN_BYTES, Slice, StreamId};

use crate::circuit::scatter;
use crate::segment::resident_bytes;
use crate::{Circuit, Crew, NodeId, Plan, PlanError, Shard, TaskId, check, segments, waits};

/// A program of some hundred stages takes no more than this.
const USUAL_PROGRAM_BYTES: usize = 4 << 20;

static WHOLE: Slice = Slice(std::collections::BTreeMap::new());

/// A plan that has been checked against its graph, with what is needed to name its tasks quickly.
#[derive(Clone, Debug)]
pub struct Compiled {
    pub graph: Arc<Graph>,
    pub plan: Arc<Plan>,
    /// How units are dealt, if its teams have many nodes between them.
    pub circuit: Option<Circuit>,
    /// For each stream, the piece that writes it.
    writers: Numbered<Option<usize>>,
    pieces: Vec<Facts>,
    order: Vec<usize>,
    /// For [`Compiled::look_ahead`], which works it out for each input when it is first needed.
    pub(crate) look_ahead: OnceLock<Vec<u64>>,
}

#[derive(Clone, Debug)]
struct Facts {
    sequential: bool,
    follows_state: bool,
    mirrored: bool,
    joining_order: usize,
    exports: Vec<StreamId>,
    /// All that its stages read or write, in order.
    streams: Vec<StreamId>,
    /// For each team, the sum of the shares up to and including its own.
    shares_through: Vec<u64>,
    /// For [`Compiled::home_frame`], which works it out when it is first needed.
    input_offset: OnceLock<i64>,
}

impl Compiled {
    /// Never panics, whatever the plan.
    pub fn new(graph: Arc<Graph>, plan: impl Into<Arc<Plan>>) -> Result<Compiled, PlanError> {
        let plan = plan.into();
        let piece_of_stage = check::partition(&graph, &plan)?;
        plan.pieces.iter().try_for_each(|piece| check::piece(&graph, piece))?;
        let order = waits::order(&graph, &plan, &piece_of_stage)?;

        let writers = graph.streams.map(|stream, _| {
            check::writer(&graph, StreamId(stream)).and_then(|stage| piece_of_stage[stage.0])
        });
        let pieces = plan.pieces.iter().map(|piece| {
            let shares = piece.crew.teams().iter().scan(0, |sum, team| {
                *sum += u64::from(team.share);
                Some(*sum)
            });
            let stages = piece.stages.iter().map(|&stage| &graph[stage]);
            let read = stages.clone().flat_map(|stage| &stage.reads).map(|read| read.stream);
            let written = stages.flat_map(|stage| &stage.writes).map(|write| write.stream);
            let mut streams: Vec<StreamId> = read.chain(written).collect();
            streams.sort_unstable();
            streams.dedup();
            // Each guest's stages follow all that were there before it.
            let guest = graph.guests.iter().find(|it| Some(it.id) == graph[piece.stages[0]].life.guest);
            Facts {
                streams,
                joining_order: guest.map_or(0, |guest| guest.first.stage),
                follows_state: false,
                sequential: piece.stages.iter().any(|&stage| graph[stage].is_sequential()),
                mirrored: check::is_mirrored(&graph, &piece.stages),
                exports: check::exports(&graph, &piece.stages),
                shares_through: shares.collect(),
                input_offset: OnceLock::new(),
            }
        });
        let dealt = plan.pieces.iter().map(|piece| piece.crew.teams()).filter(|teams| teams.len() > 1);
        let nodes: BTreeSet<_> =
            dealt.flatten().flat_map(|team| &team.shards).flat_map(|shard| &shard.nodes).collect();
        let circuit = Circuit::of(nodes.len());
        let mut pieces = Vec::from_iter(pieces);
        for &index in &order {
            let mut makers = pieces[index].streams.iter().filter_map(|stream| writers[stream.0]);
            pieces[index].follows_state = makers.any(|it| pieces[it].sequential || pieces[it].follows_state);
        }
        Ok(Compiled { writers, pieces, order, circuit, graph, plan, look_ahead: OnceLock::new() })
    }

    /// Splits tokens that a stage writes among the tasks that make them, in order of unit.
    pub fn makers(&self, name: &Name) -> Vec<(TaskId, Name)> {
        let mut makers = Vec::new();
        let Some(piece) = self.piece_of(name.stream) else { return makers };
        let open = self.graph.open_ends();
        let mut next = name.tokens.start;
        while next < name.tokens.end {
            let unit = self.graph.position_of(name.stream, next).0 / self.plan.pieces[piece].span;
            let Some(positions) = self.positions(piece, unit) else { break };
            let end = self.graph.written(&self.graph.front(positions.end, &open), name.stream);
            let tokens = next..end.clamp(next + 1, name.tokens.end);
            next = tokens.end;
            self.split(piece, unit, &Name { tokens, ..name.clone() }, &mut makers);
        }
        makers
    }

    /// Splits a name of the carry at `position` among the tasks that end there.
    /// `None` if this plan's units of that stage do not end there.
    pub fn carriers(&self, name: &Name, position: Position) -> Option<Vec<(TaskId, Name)>> {
        let piece = self.piece_of(name.stream).filter(|&piece| self.is_sequential(piece))?;
        let span = self.plan.pieces[piece].span;
        let unit = (position.0 / span).checked_sub(1).filter(|_| position.0.is_multiple_of(span))?;
        let mut carriers = Vec::new();
        self.graph
            .carry_chunks(name.clone())
            .for_each(|chunk| self.split(piece, unit, &chunk, &mut carriers));
        Some(carriers)
    }

    /// Splits a name among the tasks of one unit.
    pub fn makers_in(&self, piece: usize, unit: u64, name: &Name) -> Vec<(TaskId, Name)> {
        let mut makers = Vec::new();
        self.split(piece, unit, name, &mut makers);
        makers
    }

    /// `None` if the task goes to the holders of its input, or if there is no such shard.
    pub fn shard(&self, id: TaskId) -> Option<&Shard> {
        self.team(id.piece, id.unit)?.get(id.shard)
    }

    /// Whom to ask for a task, in order. `None` if it goes to the holders of its input.
    pub fn nodes(&self, id: TaskId) -> Option<&[NodeId]> {
        let shards = self.team(id.piece, id.unit)?;
        Some(shards.get(id.shard).map_or(&[], |shard| &shard.nodes))
    }

    /// The pieces and slices that `node` may be asked for, as first choice or later.
    pub fn shards_on(&self, node: NodeId) -> Vec<(usize, Slice)> {
        let mut found = Vec::new();
        for (index, piece) in self.plan.pieces.iter().enumerate() {
            if piece.crew == Crew::Holders {
                found.push((index, Slice::default()));
            }
            for shard in piece.crew.teams().iter().flat_map(|team| &team.shards) {
                if shard.nodes.contains(&node)
                    && !found.iter().any(|had| (had.0, &had.1) == (index, &shard.slice))
                {
                    found.push((index, shard.slice.clone()));
                }
            }
        }
        found
    }

    pub fn is_sequential(&self, piece: usize) -> bool {
        self.pieces[piece].sequential
    }

    pub fn sequential_pieces(&self) -> usize {
        self.pieces.iter().filter(|piece| piece.sequential).count()
    }

    /// Whether the piece is sequential, or reads what comes from one that is.
    pub fn follows_state(&self, piece: usize) -> bool {
        self.pieces[piece].follows_state
    }

    /// Whether the first two nodes of each shard both run all its tasks, so that neither can hold up the output.
    pub fn is_mirrored(&self, piece: usize) -> bool {
        self.pieces[piece].mirrored
    }

    /// Zero for a piece with any stage of the host. For a guest's it is higher, the later that guest was added.
    pub fn joining_order(&self, piece: usize) -> usize {
        self.pieces[piece].joining_order
    }

    /// The memory that every node needs for the program itself, beyond what its reserve covers.
    pub fn program_bytes(&self) -> usize {
        self.graph.total_expense().node_bytes().saturating_sub(USUAL_PROGRAM_BYTES)
    }

    /// The memory for one shard's tables and one worker's buffers, apart from what tasks need and make.
    pub fn resident_bytes(&self, piece: usize, slice: &Slice) -> usize {
        let (graph, piece) = (&*self.graph, &self.plan.pieces[piece]);
        resident_bytes(graph, piece, slice, &segments(graph, &piece.stages, slice, &[]))
    }

    /// The most of its tables that lies in memory beside a shard's kernel while that is built.
    pub fn passing_bytes(&self, piece: usize, slice: &Slice) -> usize {
        let graph = &*self.graph;
        let passing =
            segments(graph, &self.plan.pieces[piece].stages, slice, &[]).into_iter().map(|segment| {
                let tables = segment.stages.iter().flat_map(|&stage| &graph[stage].tables);
                let mut sizes: Vec<usize> = tables.map(|&table| graph[table].shape.bytes()).collect();
                if let Some(last) =
                    sizes.last_mut().filter(|_| segment.recipe.is_some_and(|it| it.arranges()))
                {
                    *last = RUN_BYTES.min(*last);
                }
                sizes.into_iter().sum()
            });
        passing.max().unwrap_or(0)
    }

    /// The piece that writes `stream`. `None` for an input, and for a stream that is not part of this plan.
    pub fn piece_of(&self, stream: StreamId) -> Option<usize> {
        *self.writers.get(stream.0)?
    }

    /// The streams of a piece that are outputs, or that other pieces read.
    pub fn exports(&self, piece: usize) -> &[StreamId] {
        &self.pieces[piece].exports
    }

    /// All the streams that a piece reads or writes, in order.
    pub(crate) fn streams(&self, piece: usize) -> &[StreamId] {
        &self.pieces[piece].streams
    }

    pub(crate) fn input_offset(&self, piece: usize) -> &OnceLock<i64> {
        &self.pieces[piece].input_offset
    }

    /// How many tasks make up a unit.
    pub fn shard_count(&self, piece: usize, unit: u64) -> usize {
        self.team(piece, unit).map_or(1, <[Shard]>::len)
    }

    /// The pieces, each after those whose tasks of the same positions it waits for.
    pub fn order(&self) -> &[usize] {
        &self.order
    }

    /// Those of a piece's shards, in all its teams.
    pub fn slices(&self, piece: usize) -> impl Iterator<Item = &Slice> {
        let teams = self.plan.pieces[piece].crew.teams();
        let shards = teams.iter().flat_map(|team| &team.shards);
        shards.map(|shard| &shard.slice).chain(teams.is_empty().then_some(&WHOLE))
    }

    pub(crate) fn slice(&self, id: TaskId) -> Option<&Slice> {
        match self.team(id.piece, id.unit) {
            Some(shards) => Some(&shards.get(id.shard)?.slice),
            None => (id.shard == 0).then_some(&WHOLE),
        }
    }

    /// The shards of the team that a unit is dealt to. Any run of units, or of whole laps, is dealt close to the shares.
    fn team(&self, piece: usize, unit: u64) -> Option<&[Shard]> {
        let shares_through = &self.pieces.get(piece)?.shares_through;
        let span = self.plan.pieces[piece].span;
        let point = self.circuit.map_or(scatter(unit), |circuit| circuit.point(unit, span, self.graph.frame));
        let point = (u128::from(point) * u128::from(*shares_through.last()?)) >> 64;
        let team = shares_through.partition_point(|&sum| u128::from(sum) <= point);
        Some(&self.plan.pieces[piece].crew.teams()[team].shards)
    }

    fn split(&self, piece: usize, unit: u64, name: &Name, into: &mut Vec<(TaskId, Name)>) {
        let Some(shards) = self.team(piece, unit) else {
            return into.push((TaskId { piece, unit, shard: 0 }, name.clone()));
        };
        let shape = &self.graph[name.stream].shape;
        into.extend(shards.iter().enumerate().filter_map(|(shard, Shard { slice, .. })| {
            let region = shape.region(slice).overlap(&name.region)?;
            Some((
                TaskId { piece, unit, shard },
                Name { stream: name.stream, tokens: name.tokens.clone(), region },
            ))
        }));
    }
}

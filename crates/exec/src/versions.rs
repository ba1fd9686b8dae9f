//! Which version of each table a firing uses.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use retune_compiler::Segment;
use retune_graph::{Graph, Position, StageId, TableId, TableVersion};
use retune_lang::Subgraph;

pub(crate) type Hash = [u8; 32];

/// Where a workshop gets tables. It asks for contents only when it builds a kernel that it does not have.
pub trait Tables: Sync {
    /// When each version takes effect, and its hash, in order. No task may have a firing before the first.
    fn versions(&self, table: TableId) -> Vec<(Position, [u8; 32])>;

    /// A stretch of a version. `None` if it cannot be read just now.
    fn contents(&self, hash: &[u8; 32], bytes: Range<usize>) -> Option<Bytes>;
}

/// The versions of each table, all in memory.
impl Tables for Vec<Vec<TableVersion>> {
    fn versions(&self, table: TableId) -> Vec<(Position, Hash)> {
        self[table.0].iter().map(|version| (version.from, version.hash)).collect()
    }

    fn contents(&self, hash: &Hash, bytes: Range<usize>) -> Option<Bytes> {
        let whole = &self.iter().flatten().find(|version| version.hash == *hash)?.bytes;
        (bytes.end <= whole.len()).then(|| whole.slice(bytes))
    }
}

/// The versions of a piece's tables, read once so that they cannot change under a task.
pub(crate) struct Versions<'a> {
    graph: &'a Graph,
    tables: BTreeMap<TableId, Vec<(Position, Hash)>>,
}

impl<'a> Versions<'a> {
    pub fn new(graph: &'a Graph, stages: &[StageId], tables: &dyn Tables) -> Self {
        let used = stages.iter().flat_map(|&stage| &graph[stage].tables);
        Versions { graph, tables: used.map(|&table| (table, tables.versions(table))).collect() }
    }

    /// The hashes of a segment's tables for one firing of its last stage. A table with no version has zeros.
    pub fn hashes(&self, segment: &Segment, firing: u64) -> Vec<Hash> {
        let mut hashes = Vec::new();
        for (index, &stage) in segment.stages.iter().enumerate() {
            let firing = segment.firings_at(self.graph, index, firing..firing + 1).start;
            for table in &self.graph[stage].tables {
                hashes.push(self.hash(*table, self.version(*table, stage, firing)));
            }
        }
        hashes
    }

    /// The number of the version that a firing uses.
    fn version(&self, table: TableId, stage: StageId, firing: u64) -> usize {
        let has_begun = |(from, _): &(Position, Hash)| self.graph.first_firing_from(stage, *from) <= firing;
        self.tables[&table].partition_point(has_begun).saturating_sub(1)
    }

    fn hash(&self, table: TableId, version: usize) -> Hash {
        self.tables[&table].get(version).map_or([0; 32], |version| version.1)
    }

    /// The hashes of a subgraph's tables, if its members have firings and all of those use the same versions.
    pub fn unchanging(
        &self,
        subgraph: &Subgraph,
        firings: impl Fn(StageId) -> Range<u64>,
    ) -> Option<Vec<Hash>> {
        let mut used = BTreeMap::new();
        for stage in subgraph.members.iter().map(|member| member.stage) {
            for &table in &self.graph[stage].tables {
                let mut firings = firings(stage);
                for firing in [firings.clone().next()?, firings.next_back()?] {
                    let version = self.version(table, stage, firing);
                    (*used.entry(table).or_insert(version) == version).then_some(())?;
                }
            }
        }
        Some(subgraph.tables.iter().map(|table| self.hash(*table, used[table])).collect())
    }

    /// Cuts firings of a segment's last stage into stretches, each of which starts with other tables.
    pub fn stretches(&self, segment: &Segment, firings: &Range<u64>) -> Vec<Range<u64>> {
        let mut edges = vec![firings.start, firings.end];
        for (index, change) in self.changes(segment) {
            let first_new = segment.firings_given(self.graph, index, change);
            edges.extend(firings.contains(&first_new).then_some(first_new));
        }
        edges.sort_unstable();
        edges.dedup();
        edges.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    /// Firings of a segment's last stage that between them use every set of tables that lasts for long.
    pub fn samples(&self, segment: &Segment) -> Vec<u64> {
        let after = self.changes(segment).map(|(index, change)| {
            let reach = segment.firings_at(self.graph, index, 0..1).end;
            segment.firings_given(self.graph, index, change.saturating_add(reach)).min(u64::MAX - 1)
        });
        after.chain([0]).collect()
    }

    /// A stage whose tables change in the middle of one of these firings of the segment's last stage.
    pub fn torn(&self, segment: &Segment, firings: &Range<u64>) -> Option<StageId> {
        let mut changes = self.changes(segment);
        let (index, _) = changes.find(|&(index, change)| {
            let first_new = segment.firings_given(self.graph, index, change).max(firings.start);
            first_new < firings.end
                && segment.firings_at(self.graph, index, first_new..first_new + 1).start < change
        })?;
        Some(segment.stages[index])
    }

    /// Each stage of a segment, by its place there, with each firing at which one of its tables changes.
    fn changes(&self, segment: &Segment) -> impl Iterator<Item = (usize, u64)> {
        segment.stages.iter().enumerate().flat_map(move |(index, &stage)| {
            let later = self.graph[stage].tables.iter().flat_map(|table| self.tables[table].iter().skip(1));
            later.map(move |(from, _)| (index, self.graph.first_firing_from(stage, *from)))
        })
    }
}

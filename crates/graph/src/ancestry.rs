//! Which nodes of a directed graph have a path to which: strongly connected components, and a bit set for each.

use fixedbitset::FixedBitSet;
use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};

/// The strongly connected components of a graph, given the nodes that each node reads from. Each component is sorted,
/// and comes after those that it reads from.
pub fn components(writers: &[Vec<usize>]) -> Vec<Vec<usize>> {
    let mut graph = DiGraph::<(), (), usize>::default();
    writers.iter().for_each(|_| _ = graph.add_node(()));
    for (reader, writers) in writers.iter().enumerate() {
        graph.extend_with_edges(writers.iter().map(|&writer| (reader, writer)));
    }
    let sorted = |nodes: Vec<NodeIndex<usize>>| {
        let mut nodes: Vec<usize> = nodes.into_iter().map(NodeIndex::index).collect();
        nodes.sort_unstable();
        nodes
    };
    kosaraju_scc(&graph).into_iter().map(sorted).collect()
}

/// The transitive closure of a graph. A node is its own ancestor only if it is on a cycle.
pub(crate) struct Ancestry {
    /// For each node, the lowest node of its component.
    leaders: Vec<usize>,
    /// For each leader, the ancestors of its component.
    ancestors: Vec<FixedBitSet>,
}

impl Ancestry {
    pub fn new(writers: &[Vec<usize>]) -> Ancestry {
        let (mut leaders, mut ancestors) = (vec![0; writers.len()], vec![FixedBitSet::new(); writers.len()]);
        for component in components(writers) {
            component.iter().for_each(|&node| leaders[node] = component[0]);
            let mut found = FixedBitSet::with_capacity(writers.len());
            for &writer in component.iter().flat_map(|&node| &writers[node]) {
                found.insert(writer);
                found.union_with(&ancestors[leaders[writer]]);
            }
            ancestors[component[0]] = found;
        }
        Ancestry { leaders, ancestors }
    }

    pub fn of(&self, node: usize) -> &FixedBitSet {
        &self.ancestors[self.leaders[node]]
    }

    /// Whether `from` is `to`, or has a path to it.
    pub fn feeds(&self, from: usize, to: usize) -> bool {
        from == to || self.of(to).contains(from)
    }

    /// The lowest node of the cycles through `node`, if there are any.
    pub fn cycle(&self, node: usize) -> Option<usize> {
        self.of(node).contains(node).then_some(self.leaders[node])
    }
}

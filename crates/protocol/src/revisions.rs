//! The graphs of a run: the one that was submitted, and the one after each amendment.

use std::collections::BTreeMap;
use std::sync::Arc;

use retune_graph::{Graph, Guest};

use crate::outlook::Build;
use crate::view::{Amendment, AmendmentEntry, GuestEntry};

/// Keeps the first graph and those that are in use, so that following the view applies each amendment once.
#[derive(Clone)]
pub(crate) struct Revisions(BTreeMap<usize, Arc<Graph>>);

impl Revisions {
    pub fn new(submitted: Arc<Graph>) -> Revisions {
        Revisions(BTreeMap::from([(0, submitted)]))
    }

    /// The graph after all of `log`.
    pub fn after(&mut self, log: &[AmendmentEntry], build: Build) -> Result<Arc<Graph>, String> {
        let (&known, graph) = self.0.range(..=log.len()).next_back().expect("the first graph is kept");
        let amend = |graph: Arc<Graph>, entry: &AmendmentEntry| amended(&graph, &entry.amendment, build);
        let graph = log[known..].iter().try_fold(graph.clone(), amend)?;
        self.0.insert(log.len(), graph.clone());
        Ok(graph)
    }

    pub fn forget_before(&mut self, oldest: usize) {
        self.0.retain(|&revision, _| revision == 0 || revision >= oldest);
    }
}

pub fn amended(graph: &Graph, amendment: &Amendment, build: Build) -> Result<Arc<Graph>, String> {
    Ok(Arc::new(match amendment {
        Amendment::Add(GuestEntry { id, name, program, taps, from }) => {
            let alone = build(&program.unpack().ok_or("the guest's program is damaged")?)?;
            let guest = Guest { id: *id, name, graph: &alone, taps, from: *from };
            graph.with_guest(&guest).map_err(|diagnostic| diagnostic.in_one_line())?
        }
        Amendment::Remove { outputs, at, .. } => graph.with_removal(outputs, *at),
        Amendment::Retire { floor } => graph.with_retirement(*floor),
    }))
}

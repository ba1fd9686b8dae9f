//! The graphs of a run: the one that was submitted, and the one after each amendment.
//!
//! Checking a program can take seconds. So only [`Revisions::for_view`] and [`amended`] do that, away from the event
//! loop, and following the view finds each guest's graph made already.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use retune_graph::{Graph, Guest};

use crate::model::resolved_view::Build;
use crate::model::view::{
    Amendment, AmendmentEntry, Amendments, GuestEntry, PackedProgram, Run, RunId, View,
};
use crate::wire::request::RequestError;

/// Why the graph of a run's program, or of a guest's, cannot be made.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum ProgramError {
    #[error("the program is damaged")]
    Damaged,
    /// The text is the compiler's diagnostic.
    #[error("{0}")]
    Invalid(String),
}

impl From<ProgramError> for RequestError {
    fn from(error: ProgramError) -> RequestError {
        RequestError::Other(error.to_string())
    }
}

/// Keeps the first graph and those that are in use, so that following the view applies each amendment once.
#[derive(Clone)]
pub(crate) struct Revisions {
    pub run: RunId,
    graphs: BTreeMap<usize, Arc<Graph>>,
    proposal: Option<Proposal>,
}

/// What came of adding a guest that is proposed to a revision.
#[derive(Clone)]
struct Proposal {
    revision: usize,
    guest: Arc<GuestEntry>,
    graph: Result<Arc<Graph>, ProgramError>,
}

impl Revisions {
    pub fn new(run: RunId, submitted: Arc<Graph>) -> Revisions {
        Revisions { run, graphs: BTreeMap::from([(0, submitted)]), proposal: None }
    }

    /// Checks each program of the view that `known` lacks. This may take seconds.
    pub fn for_view(
        view: &View,
        run: &Run,
        known: Option<Revisions>,
        build: Build,
    ) -> Result<Revisions, ProgramError> {
        let mut revisions = match known {
            Some(known) => known,
            None => Revisions::new(run.id, graph_of(&run.program, build)?),
        };
        let newest = view.amendments.revision();
        for revision in in_force(view) {
            revisions.graph(&view.amendments, revision, build)?;
        }
        if let Some(amendment @ Amendment::Add(guest)) = &view.amendments.proposed
            && revisions.with_guest(newest, guest).is_none()
        {
            let graph = amended(&revisions.graphs[&newest], amendment, build);
            revisions.propose(newest, guest, graph);
        }
        Ok(revisions)
    }

    /// Whether the graphs of all that `view` has committed can be had without checking a program.
    pub fn covers(&self, view: &View) -> bool {
        let is_quick = |revision: usize| {
            let (known, entries) = self.nearest(&view.amendments, revision);
            let is_checked = |(entry, revision): (&AmendmentEntry, usize)| match &entry.amendment {
                Amendment::Add(guest) => self.with_guest(revision, guest).is_some(),
                _ => true,
            };
            entries.iter().zip(known..).all(is_checked) && !is_compacted(entries)
        };
        view.run_id() == Some(self.run) && in_force(view).all(is_quick)
    }

    /// The graph of a revision that is in force, without the guests that `amendments` has forgotten.
    pub fn graph(
        &mut self,
        amendments: &Amendments,
        revision: usize,
        build: Build,
    ) -> Result<Arc<Graph>, ProgramError> {
        let remembered = BTreeSet::from_iter(amendments.guests().map(|guest| guest.id));
        let pruned =
            |graph: Arc<Graph>| graph.keeping_guests(|id| remembered.contains(&id)).map_or(graph, Arc::new);
        let (known, entries) = self.nearest(amendments, revision);
        let (mut graph, is_rewritten) = (pruned(self.graphs[&known].clone()), is_compacted(entries));
        for (AmendmentEntry { amendment, .. }, revision) in entries.iter().zip(known..) {
            let proposed = match amendment {
                Amendment::Add(guest) if !is_rewritten => self.with_guest(revision, guest),
                _ => None,
            };
            graph = pruned(proposed.unwrap_or_else(|| amended(&graph, amendment, build))?);
        }
        // Like the forgetting, this holds for the revisions that were made before the compaction too.
        if let Some(succession) = amendments.succession.as_ref().filter(|&it| *it != graph.succession) {
            Arc::make_mut(&mut graph).succession = succession.clone();
        }
        self.graphs.insert(revision, graph.clone());
        Ok(graph)
    }

    /// Keeps what came of adding `guest` to a revision, for when that is committed.
    pub fn propose(&mut self, revision: usize, guest: &GuestEntry, graph: Result<Arc<Graph>, ProgramError>) {
        self.proposal = Some(Proposal { revision, guest: Arc::new(guest.clone()), graph });
    }

    /// `None` if that has not been tried.
    pub fn with_guest(
        &self,
        revision: usize,
        guest: &GuestEntry,
    ) -> Option<Result<Arc<Graph>, ProgramError>> {
        let proposal = self.proposal.as_ref().filter(|it| it.revision == revision && *it.guest == *guest)?;
        Some(proposal.graph.clone())
    }

    /// Takes in more graphs of the same run.
    pub fn merge(&mut self, other: Revisions) {
        self.graphs.extend(other.graphs);
        self.proposal = other.proposal;
    }

    /// Call once the graphs that `view` needs have been made.
    pub fn forget_unused(&mut self, view: &View) {
        let oldest = self.nearest(&view.amendments, in_force(view).next().unwrap_or(0)).0;
        self.graphs.retain(|&revision, _| revision == 0 || revision >= oldest);
        self.proposal
            .take_if(|it| view.amendments.proposed.is_none() && it.revision <= view.amendments.revision());
    }

    /// The latest known revision from which the log leads to this one, and the entries between the two.
    fn nearest<'a>(&self, amendments: &'a Amendments, revision: usize) -> (usize, &'a [AmendmentEntry]) {
        let mut known = self.graphs.range(..=revision).rev();
        let nearest = known.find_map(|(&known, _)| Some((known, amendments.between(known, revision)?)));
        nearest.expect("the first graph is kept, and the log leads from it to every revision in force")
    }
}

fn is_compacted(entries: &[AmendmentEntry]) -> bool {
    entries.iter().any(|entry| matches!(entry.amendment, Amendment::Compacted(_)))
}

/// The revisions of the committed plans and the newest, in order.
fn in_force(view: &View) -> impl Iterator<Item = usize> {
    let newest = view.amendments.revision();
    view.plans.log.iter().map(move |entry| entry.revision.min(newest)).chain([newest])
}

fn graph_of(program: &PackedProgram, build: Build) -> Result<Arc<Graph>, ProgramError> {
    build(&program.unpack().ok_or(ProgramError::Damaged)?).map_err(ProgramError::Invalid)
}

/// For a guest this checks its program, which may take seconds.
pub fn amended(graph: &Graph, amendment: &Amendment, build: Build) -> Result<Arc<Graph>, ProgramError> {
    Ok(Arc::new(match amendment {
        Amendment::Add(GuestEntry { id, name, program, taps, from }) => {
            let alone = graph_of(program, build)?;
            let guest = Guest { id: *id, name, graph: &alone, taps, from: *from };
            let joined = graph.with_guest(&guest).map_err(|it| ProgramError::Invalid(it.in_one_line()))?;
            if program.has_run_clock() { joined.on_run_clock(*id) } else { joined }
        }
        Amendment::Remove { outputs, at, fault: None } | Amendment::Evict { outputs, at } => {
            graph.with_removal(outputs, *at)
        }
        Amendment::Remove { outputs, at, fault: Some(fault) } => graph.with_fault(outputs, *at, fault),
        Amendment::Trim(lengths) => graph.with_trim(lengths),
        Amendment::Retire { floor } => graph.with_retirement(*floor),
        Amendment::Gap { next } => graph.with_gap_until(*next),
        Amendment::Compacted(_) | Amendment::Fence(_) | Amendment::PastTakeovers(_) | Amendment::Main(_) => {
            graph.clone()
        }
    }))
}

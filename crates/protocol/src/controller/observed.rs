//! What the controller knows at one moment, lent to the code that makes a decision.
//!
//! [`Observed`] holds only shared references, so a function that takes one cannot change the view or send anything. It
//! returns what it has decided, and a [step](super::steps) applies that. Its questions about nodes are in
//! `membership/nodes.rs`, and those about clients in `progress/readers.rs` and `progress/input.rs`.

use retune_compiler::NodeId;

use super::log::Log;
use super::membership::Membership;
use super::progress::StreamProgress;
use super::progress::flow::Flow;
use crate::Time;
use crate::model::resolved_view::ResolvedRun;
use crate::model::view::{RunId, View};
use crate::wire::request::RequestError;

/// A message names at most so many nodes, and counts the rest.
const MAX_NAMES: usize = 8;

/// The time, the view, and all that nodes and clients have reported. A parameter of this type is called `seen`.
#[derive(Clone, Copy)]
pub struct Observed<'a> {
    pub now: Time,
    pub log: &'a Log,
    pub membership: &'a Membership,
    pub progress: &'a StreamProgress,
}

/// Borrows only the fields of a controller that make up [`Observed`], so that another part can be changed meanwhile.
macro_rules! observed {
    ($controller:expr) => {
        $crate::controller::observed::Observed {
            now: $controller.now,
            log: &$controller.log,
            membership: &$controller.membership,
            progress: &$controller.progress,
        }
    };
}
pub(super) use observed;

impl<'a> Observed<'a> {
    /// The draft, which may be a little ahead of what is committed.
    pub fn view(self) -> &'a View {
        &self.log.draft.view
    }

    pub fn flow(self) -> &'a Flow {
        self.progress.flow()
    }

    /// The run, if there is one and it is the one that the client means.
    pub(super) fn current(self, meant: Option<RunId>) -> Result<&'a ResolvedRun, RequestError> {
        match &self.log.draft.run {
            Some(run) if meant.is_none_or(|meant| meant == run.id) => Ok(run),
            None if meant.is_none() => Err(RequestError::NoRun),
            _ => Err(RequestError::Stopped),
        }
    }

    /// The run, for callers that know that there is one.
    pub(super) fn running(self) -> &'a ResolvedRun {
        self.log.draft.run.as_ref().expect("plans are made only for a run")
    }

    /// The word for the run's state, which every message to people uses.
    pub(super) fn state(self) -> &'static str {
        match &self.log.draft.run {
            None => "idle",
            Some(_) if self.view().marks.fault.is_some() => "halted",
            Some(_) if self.view().plans.log.is_empty() => "loading",
            Some(run) if run.has_ended() => "ended",
            Some(_) => "running",
        }
    }

    pub(super) fn node_named(self, name: &str) -> Result<NodeId, RequestError> {
        self.view()
            .roster
            .find(name)
            .ok_or_else(|| format!("there is no node `{name}`; `retune status` lists them").into())
    }

    pub(super) fn names(self, nodes: impl IntoIterator<Item = NodeId>) -> String {
        let names: Vec<_> = nodes.into_iter().map(|node| self.view().roster.name(node)).collect();
        let rest = names.len().saturating_sub(MAX_NAMES);
        let listed = names[..names.len() - rest].join(", ");
        if rest == 0 { listed } else { format!("{listed} and {rest} more") }
    }
}

/// What [`Observed`] borrows, so that a part can be tested without a controller.
#[cfg(test)]
pub struct Scene {
    pub now: Time,
    pub log: Log,
    pub membership: Membership,
    pub progress: StreamProgress,
}

#[cfg(test)]
impl Scene {
    /// A leader has taken over `view` and made its first commit, but has heard from nobody.
    pub fn new(view: View) -> Scene {
        let now = Time::ZERO;
        let (membership, progress) = (Membership::new(now, &view.roster), StreamProgress::default());
        let mut scene = Scene { now, log: Log::new(view, crate::fixture::build), membership, progress };
        scene.commit();
        scene
    }

    pub fn commit(&mut self) {
        super::log::edit!(self, marks);
        self.log.commit(self.now).expect("the draft has changed");
        self.log.confirm();
    }

    /// A node reports, on the link that has its own number.
    pub fn hear(&mut self, node: u32, mut report: crate::wire::report::NodeReport) {
        report.run = self.log.draft.view.run_id();
        self.membership.connected(self.now, NodeId(node), crate::Link::Caller(node.into()));
        self.membership.hear(self.now, NodeId(node), None, report);
    }

    pub fn seen(&self) -> Observed<'_> {
        observed!(self)
    }
}

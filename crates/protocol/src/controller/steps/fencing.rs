//! Makes sure that no reader has passed an end, before that end is committed.
//!
//! The end first enters the view as a *fence*, and a node that knows of it serves no reader beyond it. Once every live
//! node knows, the nodes are asked what they hold. All that was served without the fence came from that input.

use std::collections::BTreeMap;

use retune_graph::Position;

use crate::controller::Controller;
use crate::controller::ingest::endings::end_of_finished;
use crate::controller::log::edit;
use crate::controller::observed::observed;
use crate::model::view::{ClusterVersion, Fence};
use crate::wire::request::RequestError;
use crate::{Time, ViewVersion};

/// For each position, the outputs that are to end there.
pub(super) type Ends = BTreeMap<Position, Vec<usize>>;

/// The ends that are being checked. Each lapses after a tick in which nobody has asked about it.
#[derive(Default)]
pub struct EndChecks(BTreeMap<Ends, Check>);

struct Check {
    fence: Fence,
    /// The first view that has the fence.
    version: ViewVersion,
    began: Time,
    /// When every live node was seen to have that view.
    known_since: Option<Time>,
    is_wanted: bool,
}

pub(super) enum Verdict {
    Undecided,
    /// No reader has passed the ends. That stays true only if the caller adds them to this very draft.
    Clear,
    /// The input has passed an end, so a reader may have too.
    Overtaken,
}

impl Controller {
    /// Call with every tick until there is a verdict.
    pub(super) fn check_ends(&mut self, ends: &Ends) -> Result<Verdict, RequestError> {
        let mut check = self.end_checks.0.remove(ends).unwrap_or_else(|| self.begin_check(ends));
        let verdict = self.judge(ends, &mut check);
        if matches!(verdict, Ok(Verdict::Undecided)) {
            self.end_checks.0.insert(ends.clone(), Check { is_wanted: true, ..check });
        }
        self.publish_fence();
        verdict
    }

    /// A new leader has no checks, so this also lifts the fence that the last one left.
    pub(in crate::controller) fn lift_unwanted_fences(&mut self) {
        self.end_checks.0.retain(|_, check| std::mem::take(&mut check.is_wanted));
        self.publish_fence();
    }

    fn begin_check(&self, ends: &Ends) -> Check {
        let graph = &self.observed().running().graph;
        let counts = ends.iter().flat_map(|(&at, outputs)| {
            let front = graph.front(at, &graph.open_ends());
            outputs.iter().map(move |&output| (output, graph.written(&front, graph.outputs[output].stream)))
        });
        let (fence, version) = (counts.collect(), self.log.next());
        Check { fence, version, began: self.now, known_since: None, is_wanted: true }
    }

    fn judge(&mut self, ends: &Ends, check: &mut Check) -> Result<Verdict, RequestError> {
        let seen = observed!(self);
        let knows = |node| seen.report(node).is_some_and(|report| report.version >= check.version);
        if !self.can_fence() || seen.view().roster.alive().all(knows) {
            check.known_since.get_or_insert(self.now);
        }
        let Some(stored) = check.known_since.and_then(|since| self.ingest.stored_since(seen, since)) else {
            return self.ingest.await_inventory_poll(seen, check.began).and(Ok(Verdict::Undecided));
        };
        let is_clear = ends.iter().all(|(&at, outputs)| end_of_finished(seen, outputs, &stored) <= at);
        Ok(if is_clear { Verdict::Clear } else { Verdict::Overtaken })
    }

    fn can_fence(&self) -> bool {
        *self.view().cluster_version >= ClusterVersion::V30
    }

    fn publish_fence(&mut self) {
        let checks = self.end_checks.0.values().filter(|_| self.can_fence());
        let fence = Fence::from_iter(checks.flat_map(|check| check.fence.counts()));
        if self.view().amendments.fence != fence {
            edit!(self, amendments).fence = fence;
        }
    }
}

//! What any part of the controller may ask about a node.

use retune_compiler::NodeId;
use retune_graph::Position;

use crate::controller::observed::Observed;
use crate::wire::report::NodeReport;

impl<'a> Observed<'a> {
    /// The last report of a node that is alive, if it speaks of the present run.
    pub fn report(self, node: NodeId) -> Option<&'a NodeReport> {
        let report = self.membership.reports().get(&node)?;
        (self.view().roster.is_alive(node) && report.run == self.view().run_id()).then_some(report)
    }

    /// Whether it has missed a few heartbeats.
    pub fn is_quiet(self, node: NodeId) -> bool {
        self.membership.detector().is_quiet(self.now, node)
    }

    /// Whether a decision that concerns every node should wait for word from this one.
    pub fn is_expected(self, node: NodeId) -> bool {
        self.view().roster.serves(node)
            && (!self.is_quiet(node) || self.membership.detector().is_undecided(self.now, node))
    }

    /// A report from before an amendment or a loss speaks of another snapshot, if that lies before its position.
    pub fn has_snapshot(self, report: &NodeReport, position: Position) -> bool {
        let changed =
            self.view().amendments.version_at(position).max(self.view().losses.version_at(position));
        report.snapshots.contains(&position) && report.version >= changed
    }
}

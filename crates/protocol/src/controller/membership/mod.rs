//! Which nodes belong to the cluster, and which of them are alive.
//!
//! The list of nodes, called the roster, is part of the view. [`Membership`] holds what the leader has heard from those
//! nodes. From the two, the modules here decide who may join, who is down, whose disk is in doubt, and who may leave.
//! `steps/membership.rs` writes those decisions into the roster.
//!
//! Nothing here is urgent: sources and consumers route round a silent node by themselves within a fraction
//! of a second. Marking it down makes the others restore its copies, and gets it out of the plan.

pub mod detector;
pub mod doubts;
pub mod failed_disks;
pub mod hosts;
pub mod joining;
pub mod leaving;
mod nodes;

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;

use self::detector::FailureDetector;
use super::deadlines::Waited;
use crate::model::view::{Profile, Roster};
use crate::wire::report::NodeReport;
use crate::{Link, Time, ViewVersion};

/// What this leader has heard from the nodes, and how far their drains have got.
pub struct Membership {
    detector: FailureDetector,
    /// The last report from each node's present process.
    reports: BTreeMap<NodeId, NodeReport>,
    is_roster_limited: bool,
    /// When the last drain began.
    drain_began: Time,
    /// Since when the drains have waited for room.
    drains_blocked: Option<Time>,
    /// How long those have waited whose commands have gone.
    unattended_drain: Waited,
    /// The version of the roster that was made once the draining nodes had handed over their blocks.
    handed_over: ViewVersion,
    /// The same for nodes that are down, but still run.
    rescued: ViewVersion,
}

impl Membership {
    /// For a new leader, which has heard from no node of `roster` yet.
    pub fn new(now: Time, roster: &Roster) -> Membership {
        Membership {
            detector: FailureDetector::new(now, roster.iter().map(|(node, _)| node)),
            reports: BTreeMap::new(),
            is_roster_limited: true,
            drain_began: now,
            drains_blocked: None,
            unattended_drain: Waited::default(),
            handed_over: ViewVersion(0),
            rescued: ViewVersion(0),
        }
    }

    pub fn detector(&self) -> &FailureDetector {
        &self.detector
    }

    /// Every node's last report, even if the node is down or speaks of another run. See also `Observed::report`.
    pub fn reports(&self) -> &BTreeMap<NodeId, NodeReport> {
        &self.reports
    }

    pub fn unattended_drain(&mut self) -> &mut Waited {
        &mut self.unattended_drain
    }

    pub fn drain_began(&self) -> Time {
        self.drain_began
    }

    pub fn lift_roster_limit(&mut self) {
        self.is_roster_limited = false;
    }

    /// Whether the roster's size must be checked before this node joins. The check reads the whole roster, and after
    /// a change of leader every node joins again, so a node that is listed just as it is skips it.
    pub fn needs_room(&self, roster: &Roster, profile: &Profile) -> bool {
        self.is_roster_limited && roster.0.iter().all(|member| member.profile != *profile)
    }

    /// A new process has taken the node's name, so all that was known of the old one is dropped.
    pub fn restarted(&mut self, now: Time, node: NodeId) {
        self.detector.restarted(now, node);
        self.reports.remove(&node);
    }

    pub fn connected(&mut self, now: Time, node: NodeId, link: Link) {
        self.detector.connected(now, node, link);
    }

    pub fn disconnected(&mut self, now: Time, node: NodeId, link: Link) {
        self.detector.disconnected(now, node, link);
    }

    /// Records a heartbeat. `as_of` is when the node made its report, if it knows.
    pub fn hear(&mut self, now: Time, node: NodeId, as_of: Option<Time>, report: NodeReport) {
        self.detector.date_report(now, node, as_of);
        self.detector.heartbeat(now, node, report.silent.clone());
        self.reports.insert(node, report);
    }

    /// Returns whether a node that is down, and has just been heard, is to be marked up.
    pub fn readmit(&mut self, now: Time, node: NodeId) -> bool {
        !self.has_failed_disk(node) && !self.has_other_graph(node) && self.detector.readmit(now, node)
    }

    /// Whether the node has said that its build cannot take part in the run.
    pub fn has_other_graph(&self, node: NodeId) -> bool {
        self.reports.get(&node).is_some_and(|report| report.has_other_graph)
    }

    /// Returns the live nodes that are to be marked down for their silence. `lull` is how long this process itself
    /// has just been held up, which is no node's fault.
    pub fn detect_failures(&mut self, now: Time, lull: Duration, roster: &Roster) -> Vec<NodeId> {
        self.detector.excuse(lull);
        self.detector.check(now, &Vec::from_iter(roster.alive()), |node| &roster[node].profile.host)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::observed::Scene;
    use crate::fixture;
    use crate::machine::ms;
    use crate::wire::report::DiskCondition;

    #[test]
    fn only_the_silent_node_is_found_to_have_failed() {
        let mut scene = Scene::new(fixture::view());
        scene.hear(2, NodeReport::default());
        let failed = (1..1200).find_map(|tick| {
            scene.now = ms(50 * tick);
            (0..2).for_each(|node| scene.hear(node, NodeReport::default()));
            let failed =
                scene.membership.detect_failures(scene.now, Duration::ZERO, &scene.log.committed.roster);
            (!failed.is_empty()).then_some(failed)
        });
        assert_eq!(failed, Some(vec![NodeId(2)]));
    }

    #[test]
    fn a_report_does_not_outlive_the_process_that_made_it() {
        let mut scene = Scene::new(fixture::view());
        scene.hear(0, NodeReport::default());
        assert!(scene.seen().report(NodeId(0)).is_some());
        scene.membership.restarted(scene.now, NodeId(0));
        assert!(scene.seen().report(NodeId(0)).is_none());
    }

    #[test]
    fn a_node_is_readmitted_only_once_its_disk_is_sound() {
        let mut scene = Scene::new(fixture::view());
        let readmitted = [DiskCondition::OnProbation, DiskCondition::Sound].map(|disk| {
            scene.hear(0, NodeReport { disk, ..NodeReport::default() });
            scene.membership.readmit(scene.now, NodeId(0))
        });
        assert_eq!(readmitted, [false, true]);
    }
}

//! Edits the roster as nodes join, fail, return and leave. The decisions are made in `membership/`.

use std::collections::BTreeSet;
use std::time::Duration;

use retune_compiler::NodeId;

use crate::controller::Controller;
use crate::controller::callers::admission::check_room_for_node;
use crate::controller::log::edit;
use crate::controller::membership::doubts::{
    must_confirm_rescue, narrower_doubt_limit, new_doubt, settled_doubts,
};
use crate::controller::membership::failed_disks::failed_disks;
use crate::controller::membership::hosts::separation_changes;
use crate::controller::membership::joining::{Joining, judge_join, nodes_with_room};
use crate::controller::membership::leaving::{
    DrainStep, blocked_drains, next_drain_step, selected_nodes, standing_once_forgotten,
};
use crate::controller::observed::observed;
use crate::controller::requests::Pending;
use crate::model::view::{Member, Profile, Separation, Standing, State};
use crate::wire::bounds::Checked;
use crate::wire::report::NodeReport;
use crate::wire::request::{Request, RequestError};
use crate::{JoinRefusal, Link, Message, Time};

impl Controller {
    /// Lets any number of nodes join, although their list would not fit in one commit. Only for the simulator.
    pub fn without_roster_limit(mut self) -> Controller {
        self.membership.lift_roster_limit();
        self
    }

    /// `is_fresh` says that the process has had no view yet.
    pub(in crate::controller) fn join(
        &mut self,
        link: Link,
        profile: Profile,
        boot: u64,
        predecessor: Option<u64>,
        is_fresh: bool,
    ) -> Option<NodeId> {
        if self.membership.needs_room(&self.view().roster, &profile)
            && let Err(error) = self.make_room_for_node(&profile)
        {
            tracing::warn!(
                name = profile.name,
                "a node cannot join: {error}; `retune forget` those that are gone"
            );
            self.callers.send(link, Message::NotAdmitted(JoinRefusal::RosterFull));
            return None;
        }
        let Joining { node, new_process } =
            match judge_join(self.observed(), link, profile, boot, predecessor, is_fresh) {
                Ok(joining) => joining,
                Err(why) => {
                    why.into_iter().for_each(|why| self.callers.send(link, Message::NotAdmitted(why)));
                    return None;
                }
            };
        if let Some(member) = new_process {
            // A node that has moved may share blocks with the nodes of its new host.
            let has_moved =
                self.view().roster.get(node).is_some_and(|old| old.profile.host != member.profile.host);
            if has_moved && self.view().spread.of(node) != Separation::Waived {
                self.set_separation(node, Separation::Required);
            }
            let members = &mut edit!(self, roster).0;
            match members.get_mut(node.0 as usize) {
                Some(place) => *place = member,
                None => members.push(member),
            }
            self.unseat(node);
            self.membership.restarted(self.now, node);
            // This saves a commit, and a run that is submitted at once is under the rule from its first block.
            self.review_hosts();
        }
        self.membership.connected(self.now, node, link);
        Some(node)
    }

    /// If the roster is full, frees the numbers of the nodes that have been forgotten.
    fn make_room_for_node(&mut self, profile: &Profile) -> Checked {
        if check_room_for_node(self.view(), profile).is_ok() {
            return Ok(());
        }
        let named = self.view().roster.iter().filter(|(_, member)| !member.profile.name.is_empty());
        let freed = BTreeSet::from_iter(named.filter(|(_, it)| it.is_dispensable()).map(|(node, _)| node));
        for &node in &freed {
            let member = &mut edit!(self, roster)[node];
            (member.profile, member.boot) = Default::default();
        }
        if self.view().plans.without.iter().any(|node| freed.contains(node)) {
            edit!(self, plans).without.retain(|node| !freed.contains(node));
        }
        // One that still runs must join again, or its next heartbeat would bring the free number up.
        self.callers.links_of(&freed).into_iter().for_each(|link| self.hang_up(link));
        check_room_for_node(self.view(), profile)
    }

    pub(in crate::controller) fn heartbeat(&mut self, node: NodeId, as_of: Option<Time>, report: NodeReport) {
        if self.view().roster[node].standing == Standing::Expelled {
            return;
        }
        self.switcher.measure_node(observed!(self), node, &report);
        self.membership.hear(self.now, node, as_of, report);
        let roster = &self.view().roster;
        if self.membership.has_other_graph(node) && roster.is_alive(node) && roster.alive().count() > 2 {
            self.mark_down(node);
        }
        if !self.view().roster.is_alive(node) && self.membership.readmit(self.now, node) {
            let since = self.log.next();
            let member = &mut edit!(self, roster)[node];
            tracing::info!(node = member.profile.name, "marked up");
            member.state = if std::mem::take(&mut member.was_drained) { State::Drained } else { State::Up };
            (member.since, member.standing) = (since, Standing::Member);
            // The same process still lists every block that it had, also those that it can no longer read.
            member.doubt.take_if(|doubt| !doubt.has_restarted);
            self.review_hosts();
        }
    }

    /// Whether nearly every live node has been silent for so long that another controller might do better.
    pub fn is_cut_off(&self) -> bool {
        self.membership.detector().is_cut_off(self.now, self.view().roster.alive())
    }

    /// `lull` is how long this process itself has just been held up.
    pub(in crate::controller) fn check_members(&mut self, lull: Duration) {
        for node in self.membership.detect_failures(self.now, lull, &self.log.draft.view.roster) {
            self.mark_down(node);
        }
        for node in failed_disks(self.observed()) {
            tracing::warn!(node = self.view().roster.name(node), "its disk has failed");
            self.mark_down(node);
        }
        self.name_chairs();
        self.clear_doubts();
        self.undo_drains_without_room();
        nodes_with_room(self.observed()).into_iter().for_each(|node| self.undo_drain(node));
        self.review_hosts();
    }

    /// Call whenever a node comes into service, so that no commit has a waiver beside a second host.
    fn review_hosts(&mut self) {
        for (node, separation) in separation_changes(self.observed()) {
            self.set_separation(node, separation);
        }
    }

    fn set_separation(&mut self, node: NodeId, separation: Separation) {
        let (version, view) = (self.log.next(), &mut self.log.draft.view);
        if view.run.is_some() {
            tracing::info!(node = view.roster.name(node), ?separation, "the rule of two hosts has changed");
        }
        view.set_separation(node, separation, version);
    }

    fn mark_down(&mut self, node: NodeId) {
        let doubt = new_doubt(
            self.observed(),
            self.view().roster[node].doubt.is_some_and(|doubt| doubt.has_restarted),
        );
        let member = &mut edit!(self, roster)[node];
        tracing::warn!(node = member.profile.name, "marked down");
        member.was_drained = member.state == State::Drained;
        member.doubt = if member.was_drained { member.doubt } else { doubt };
        member.state = State::Down;
    }

    fn clear_doubts(&mut self) {
        if let Some(limit) = narrower_doubt_limit(self.observed()) {
            let doubts = edit!(self, roster).0.iter_mut().filter_map(|member| member.doubt.as_mut());
            doubts.for_each(|doubt| doubt.limit = doubt.limit.min(limit));
        }
        if must_confirm_rescue(self.observed()) {
            self.membership.note_rescue(self.log.next());
            edit!(self, roster);
        }
        for node in settled_doubts(self.observed()) {
            edit!(self, roster)[node].doubt = None;
        }
    }

    pub(in crate::controller) fn forget(
        &mut self,
        node: NodeId,
        accept_loss: bool,
    ) -> Result<(), RequestError> {
        let standing = standing_once_forgotten(self.observed(), node, accept_loss)?;
        edit!(self, roster)[node].standing = standing;
        Ok(())
    }

    /// A source is about to write without having heard from the nodes that are written off.
    pub(super) fn expel_written_off(&mut self) {
        let is_passed_over = |it: &&mut Member| it.is_awaited() && it.standing == Standing::WrittenOff;
        for member in edit!(self, roster).0.iter_mut().filter(is_passed_over) {
            tracing::warn!(node = member.profile.name, "expelled for the rest of the run");
            member.standing = Standing::Expelled;
        }
        edit!(self, marks).last_expulsion = self.log.next();
    }

    /// Doubts and write-offs concern the blocks of one run, and end with it.
    pub(in crate::controller) fn reset_roster(&mut self) {
        let roster = &self.view().roster;
        if roster.in_doubt().next().is_some() || roster.has_write_offs() {
            for member in &mut edit!(self, roster).0 {
                (member.doubt, member.standing) = (None, member.standing.min(Standing::Forgotten));
            }
        }
    }

    pub(in crate::controller) fn undo_drain(&mut self, node: NodeId) {
        let member = &mut edit!(self, roster)[node];
        member.was_drained = false;
        if member.state != State::Down {
            member.state = State::Up;
            self.review_hosts();
        }
    }

    /// Undoes the drain of every node that the plan counts on, as no switch can leave them out, and tells whoever asked.
    pub(in crate::controller) fn refuse_drains(&mut self, cause: &RequestError) {
        let is_draining = |node: &NodeId| self.view().roster[*node].state == State::Draining;
        let refused = BTreeSet::from_iter(self.view().plans.basis.iter().copied().filter(is_draining));
        let Some(&first) = refused.first() else { return };
        let (names, first) = (self.observed().names(refused.clone()), self.view().roster.name(first));
        let (stays, it, others) = match refused.len() {
            1 => ("stays", "it", ""),
            _ => ("stay", "them", ", with a `--without` for each"),
        };
        let why = format!(
            "{names} {stays} in service, since without {it} {cause}. To accept a stall, first run \
             `retune switch --without {first} --stop-the-world`{others}"
        );
        let refusal = match cause {
            RequestError::Unprepared(_) => RequestError::Unprepared(why),
            _ => RequestError::Other(why),
        };
        self.undo_drains(&refused, &refusal);
    }

    fn undo_drains_without_room(&mut self) {
        let blocked = blocked_drains(self.observed());
        let refused = self.membership.drains_without_room(self.now, blocked);
        if !refused.is_empty() {
            let names = self.observed().names(refused.clone());
            let why = format!(
                "the drain of {names} was undone, since the other disks are full or have failed; add nodes, or wait until more has been read"
            );
            self.undo_drains(&refused, &why.into());
        }
    }

    /// A request is refused as a whole, so its other nodes stay in service too.
    pub(super) fn undo_drains(&mut self, refused: &BTreeSet<NodeId>, refusal: &RequestError) {
        let is_draining = |node: &NodeId| self.view().roster[*node].state == State::Draining;
        let seen = observed!(self);
        let nodes_if_refused = |pending: &Pending| match &pending.request {
            Request::Drain { selection, undo: false } => {
                selected_nodes(seen, selection).ok().filter(|nodes| !nodes.is_disjoint(refused))
            }
            _ => None,
        };
        let others = self.callers.pending().iter().filter_map(nodes_if_refused).flatten();
        let undone = BTreeSet::from_iter(others.filter(is_draining).chain(refused.clone()));
        self.callers.refuse(refusal, |pending| nodes_if_refused(pending).is_some());
        undone.into_iter().for_each(|node| self.undo_drain(node));
        self.decide(None, refusal.to_string());
    }

    /// Returns whether all the nodes are drained by now.
    pub(in crate::controller) fn drain(&mut self, nodes: &BTreeSet<NodeId>) -> Result<bool, RequestError> {
        let step = next_drain_step(self.observed(), nodes)?;
        for &node in nodes {
            if self.view().roster[node].awaits_room() {
                // The operator may now turn it off, so it must not come into service by itself.
                edit!(self, roster)[node].was_drained = false;
            }
        }
        self.membership.note_drain(self.now, self.log.next(), step);
        let next = match step {
            DrainStep::Wait => return Ok(false),
            DrainStep::AlreadyDone => return Ok(true),
            DrainStep::Begin | DrainStep::AskAgain => State::Draining,
            DrainStep::Finish => State::Drained,
        };
        for &node in nodes {
            if self.view().roster[node].state != State::Drained {
                edit!(self, roster)[node].state = next;
            }
        }
        // From here on their state keeps them out of the plans, and they must get work once they are back in service.
        if next == State::Drained && self.view().plans.without.iter().any(|node| nodes.contains(node)) {
            edit!(self, plans).without.retain(|node| !nodes.contains(node));
        }
        Ok(next == State::Drained)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use retune_graph::Position;

    use super::*;
    use crate::controller::Effect;
    use crate::controller::SideRecords;
    use crate::controller::observed::Scene;
    use crate::model::view::{Head, View};
    use crate::wire::report::DiskCondition;
    use crate::{Message, StateMachine};

    const N0: NodeId = NodeId(0);
    const N1: NodeId = NodeId(1);

    /// A leader, whose nodes are each on the link with their own number.
    struct Cluster(Controller);

    impl Cluster {
        fn new(nodes: u32) -> Cluster {
            let (view, side_records, build) =
                (View::default(), SideRecords::default(), |_: &_| Err(String::new()));
            let mut cluster =
                Cluster(Controller::new(view, side_records, String::new(), 1, build, 1, Time::ZERO));
            (0..nodes).for_each(|node| cluster.start(NodeId(node), 1));
            cluster
        }

        /// Nodes are doubted only during a run.
        fn running(mut self) -> Cluster {
            edit!(self.0, run).clone_from(&crate::fixture::view().run);
            edit!(self.0, marks).limit = Position(100);
            self
        }

        fn commit(&mut self) {
            while let Some(effect) = self.0.poll(Time::ZERO) {
                if let Effect::Commit { .. } = effect {
                    self.0.committed(Time::ZERO);
                }
            }
        }

        fn start(&mut self, node: NodeId, boot: u64) {
            let profile = Profile { name: format!("n{}", node.0), ..Profile::default() };
            self.join(node.0.into(), profile, boot);
        }

        fn join(&mut self, link: u64, profile: Profile, boot: u64) {
            let join = Message::Join {
                profile,
                boot,
                predecessor: None,
                have: Head::default(),
                remembered: Head::default(),
            };
            self.0.receive(Time::ZERO, Link::Caller(link), join, Bytes::new());
            self.commit();
        }

        /// The node says that its older blocks are safe under the present roster.
        fn report(&mut self, node: NodeId) {
            let (run, repaired) = (self.0.view().run_id(), self.0.view().roster.changed);
            self.0.heartbeat(node, None, NodeReport { run, repaired, ..NodeReport::default() });
        }

        fn report_all(&mut self) {
            self.commit();
            Vec::from_iter(self.0.view().roster.alive()).into_iter().for_each(|node| self.report(node));
        }

        /// Returns how often all nodes had to report.
        fn finish_drain(&mut self, node: NodeId) -> Option<usize> {
            (1..10).find(|_| {
                self.report_all();
                self.0.drain(&[node].into()).unwrap()
            })
        }

        fn in_doubt(&self) -> Vec<NodeId> {
            self.0.view().roster.in_doubt().collect()
        }
    }

    #[test]
    fn a_drained_node_that_restarts_is_not_doubted_but_any_other_is() {
        let mut cluster = Cluster::new(4).running();
        cluster.0.drain(&[N0].into()).unwrap();
        cluster.finish_drain(N0).unwrap();
        cluster.0.mark_down(N0);
        cluster.0.drain(&[N1].into()).unwrap();
        [N0, N1].into_iter().for_each(|node| cluster.start(node, 2));
        assert_eq!(cluster.in_doubt(), [N1]);
    }

    #[test]
    fn a_node_that_returns_from_a_pause_is_doubted_only_for_an_earlier_restart() {
        let mut cluster = Cluster::new(4).running();
        cluster.start(N1, 2);
        for node in [N0, N1, N0, N1] {
            cluster.0.mark_down(node);
            assert!(cluster.in_doubt().contains(&node));
            cluster.report(node);
        }
        assert_eq!(cluster.in_doubt(), [N1]);
    }

    #[test]
    fn a_node_is_forgotten_only_once_every_other_has_made_its_blocks_safe() {
        let mut cluster = Cluster::new(3).running();
        cluster.0.mark_down(N0);
        cluster.commit();
        cluster.report(NodeId(2));
        let forget = |cluster: &mut Cluster| {
            cluster.0.clear_doubts();
            cluster.0.forget(N0, false)
        };
        // N1 may have died just now.
        assert!(forget(&mut cluster).is_err());
        let run = cluster.0.view().run_id();
        cluster.0.heartbeat(N1, None, NodeReport { run, unreadable_copies: 1, ..NodeReport::default() });
        assert!(forget(&mut cluster).unwrap_err().to_string().contains("n1 has copies that cannot be read"));
        cluster.report(N1);
        assert_eq!(forget(&mut cluster), Ok(()));
    }

    #[test]
    fn two_hosts_that_are_down_leave_doubt_in_two_rounds_if_one_has_handed_over_all_that_it_had() {
        for (reports, has_restarted, rounds) in
            [(true, false, Some(2)), (false, false, None), (true, true, None)]
        {
            let mut cluster = on_hosts("abcd");
            if has_restarted {
                cluster.join(0, cluster.0.view().roster[N0].profile.clone(), 2);
            }
            [N0, N1].into_iter().for_each(|node| cluster.0.mark_down(node));
            let settled = (1..10).find(|_| {
                cluster.report_all();
                let (run, repaired) = (cluster.0.view().run_id(), cluster.0.view().roster.changed);
                let disk = DiskCondition::Failed { is_readable: true, lasted: Duration::ZERO };
                if reports {
                    cluster.0.heartbeat(
                        N0,
                        None,
                        NodeReport { run, repaired, disk, ..NodeReport::default() },
                    );
                }
                cluster.0.clear_doubts();
                cluster.in_doubt().is_empty()
            });
            assert_eq!(settled, rounds);
        }
    }

    #[test]
    fn a_node_is_not_forgotten_while_no_other_has_the_snapshot() {
        let mut cluster = Cluster::new(3).running();
        edit!(cluster.0, plans).log = crate::fixture::view().plans.log.clone();
        edit!(cluster.0, marks).snapshot = vec![N0];
        edit!(cluster.0, roster)[N0].state = State::Down;
        cluster.report(N1);
        assert!(cluster.0.forget(N0, false).unwrap_err().to_string().contains("a snapshot"));
        let (run, snapshots) = (cluster.0.view().run_id(), vec![Position(0)]);
        cluster.0.heartbeat(N1, None, NodeReport { run, snapshots, ..NodeReport::default() });
        assert_eq!(cluster.0.forget(N0, false), Ok(()));
    }

    #[test]
    fn a_process_that_has_been_displaced_does_not_take_its_name_back_from_a_live_one() {
        let mut cluster = Cluster::new(3).running();
        let profile = cluster.0.view().roster[N0].profile.clone();
        let have = cluster.0.log.committed.head();
        cluster.join(7, profile.clone(), 2);
        let join = Message::Join { profile, boot: 1, predecessor: None, have, remembered: have };
        cluster.0.receive(Time::ZERO, Link::Caller(8), join.clone(), Bytes::new());
        assert_eq!(cluster.0.view().roster[N0].boot, 2);

        cluster.0.lost(Time::ZERO, Link::Caller(7));
        cluster.0.receive(Time::ZERO, Link::Caller(8), join, Bytes::new());
        assert_eq!(cluster.0.view().roster[N0].boot, 1);
    }

    #[test]
    fn a_full_roster_frees_the_numbers_of_forgotten_nodes_that_are_in_no_doubt() {
        let mut cluster = Cluster::new(4);
        let join = |cluster: &mut Cluster, number: u64| {
            let profile = Profile { name: format!("n{number}"), dir: "d".repeat(4000), ..Profile::default() };
            cluster.join(number, profile, 1);
            cluster.0.view().roster.find(&format!("n{number}"))
        };
        let refused = (4..).find(|&number| join(&mut cluster, number).is_none()).unwrap();
        let [forgotten, down, doubted] = [4, 5, 6].map(NodeId);
        [forgotten, down].into_iter().for_each(|node| cluster.0.mark_down(node));
        let mut cluster = cluster.running();
        cluster.0.mark_down(doubted);
        cluster.0.forget(forgotten, false).unwrap();
        edit!(cluster.0, roster)[doubted].standing = Standing::Forgotten;

        assert_eq!([refused, refused + 1].map(|it| join(&mut cluster, it)), [Some(forgotten), None]);
        assert!(cluster.0.view().roster.serves(forgotten) && cluster.in_doubt() == [doubted]);
    }

    #[test]
    fn a_drain_that_begins_with_the_second_round_of_another_has_two_rounds_too() {
        let mut cluster = Cluster::new(4);
        cluster.0.drain(&[N0].into()).unwrap();
        cluster.report_all();
        assert_eq!([N0, N1].map(|node| cluster.0.drain(&[node].into())), [Ok(false), Ok(false)]);
        assert_eq!(cluster.finish_drain(N1), Some(2));
    }

    fn on_hosts(hosts: &str) -> Cluster {
        let mut cluster = Cluster::new(0).running();
        for (node, host) in (0..).zip(hosts.chars()) {
            cluster.join(
                node,
                Profile { name: format!("n{node}"), host: host.into(), ..Profile::default() },
                1,
            );
        }
        cluster
    }

    #[test]
    fn the_rule_of_two_hosts_is_waived_exactly_while_no_other_host_is_in_service() {
        let (mut cluster, other) = (on_hosts("aab"), NodeId(2));
        cluster.report_all();
        cluster.0.lost(Time::ZERO, Link::Caller(2));
        cluster.0.review_hosts();
        assert!(!cluster.0.view().may_pair(N0, N1));

        cluster.0.drain(&[other].into()).unwrap();
        cluster.0.review_hosts();
        assert!(cluster.0.view().may_pair(N0, N1));
        cluster.0.undo_drain(other);
        assert!(!cluster.0.view().may_pair(N0, N1));
    }

    #[test]
    fn a_drain_waits_until_the_snapshot_is_on_two_of_the_hosts_that_stay() {
        for (holders, is_done) in [([0, 1, 2], false), ([0, 1, 3], true)] {
            let mut cluster = on_hosts("abbc");
            edit!(cluster.0, marks).snapshot = vec![N0, N1];
            let mut rounds = (0..5).map(|_| {
                cluster.commit();
                let (run, repaired) = (cluster.0.view().run_id(), cluster.0.view().roster.changed);
                for node in 0..4 {
                    let snapshots = Vec::from_iter(holders.contains(&node).then_some(Position(0)));
                    let report = NodeReport { run, repaired, snapshots, ..NodeReport::default() };
                    cluster.0.heartbeat(NodeId(node), None, report);
                }
                cluster.0.drain(&[N0].into()).unwrap()
            });
            assert_eq!(rounds.any(|is_drained| is_drained), is_done);
        }
    }

    #[test]
    fn a_drain_is_undone_once_the_other_disks_have_long_been_full() {
        use crate::wire::report::DiskCondition::{Failed, Sound, Suspect};
        let failed = Failed { is_readable: true, lasted: Duration::ZERO };
        for (stored_bytes, disk, state) in [
            (0, Sound, State::Draining),
            (0, Suspect, State::Draining),
            (1 << 30, Sound, State::Up),
            (0, failed, State::Up),
        ] {
            let mut cluster = on_hosts("abbc");
            cluster.0.drain(&[N0].into()).unwrap();
            cluster.0.log.draft.run = Scene::new(crate::fixture::view()).log.draft.run;
            edit!(cluster.0, roster).0.iter_mut().for_each(|member| member.profile.disk_bytes = 1 << 30);
            let report =
                NodeReport { run: cluster.0.view().run_id(), stored_bytes, disk, ..NodeReport::default() };
            cluster.0.heartbeat(NodeId(3), None, report);
            for (seconds, expected) in [(0, State::Draining), (7, State::Draining), (8, state)] {
                cluster.0.now = Time::ZERO + Duration::from_secs(seconds);
                cluster.0.undo_drains_without_room();
                assert_eq!(cluster.0.view().roster[N0].state, expected);
            }
        }
    }
}

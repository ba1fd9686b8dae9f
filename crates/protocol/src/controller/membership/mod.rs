//! Keeps the roster: applies the failure detector's verdicts, and tracks whose absence has been made good.
//!
//! Nothing here is urgent: sources and consumers route round a silent node by themselves within a fraction
//! of a second. Marking it down makes the others restore its copies, and gets it out of the plan.

pub(super) mod detector;
pub(super) mod failed_disks;

use std::collections::BTreeSet;
use std::time::Duration;

use retune_compiler::NodeId;

use super::Controller;
use super::background_jobs::Prepared;
use super::callers::admission::check_room_for_node;
use super::log::edit;
use crate::model::frames::frame_tokens;
use crate::model::view::{Doubt, Member, PlanEntry, Profile, Standing, State};
use crate::wire::bounds::Checked;
use crate::wire::report::NodeReport;
use crate::wire::request::Request;
use crate::{Link, Time};

/// How long `forget` waits for a lost node's blocks to be copied again.
const FORGET_TIMEOUT: Duration = Duration::from_secs(8);

impl Controller {
    /// Lets any number of nodes join, although their list would not fit in one commit. Only for the simulator.
    pub fn without_roster_limit(self) -> Controller {
        Controller { is_roster_limited: false, ..self }
    }

    /// `is_fresh` says that the process has had no view yet.
    pub(super) fn join(&mut self, link: Link, profile: Profile, boot: u64, is_fresh: bool) -> Option<NodeId> {
        // The check reads the whole roster, and after a change of leader every node joins again.
        if self.is_roster_limited
            && self.view().roster.0.iter().all(|member| member.profile != profile)
            && let Err(error) = self.make_room_for_node(&profile)
        {
            tracing::warn!(
                name = profile.name,
                "a node cannot join: {error}; `retune forget` those that are gone"
            );
            return None;
        }
        let roster = &self.view().roster;
        let node = roster.number_for(&profile.name);
        let old = roster.get(node).cloned();
        let is_taken = self.detector.link(node).is_some_and(|other| other != link) && !self.is_quiet(node);
        // A process that has just locked the same folder has outlived the old one. But two machines may give the
        // same host and path, so one that has been displaced must not take the name back in that way.
        let is_rival = |old: &Member| {
            (&old.profile.host, &old.profile.dir) != (&profile.host, &profile.dir)
                || (old.boot != boot && !is_fresh)
        };
        if is_taken && old.as_ref().is_some_and(is_rival) {
            tracing::warn!(name = profile.name, "a second node wants a name that is in use");
            return None;
        }
        if old.as_ref().is_none_or(|old| old.boot != boot) {
            if old.as_ref().is_some_and(|old| old.standing == Standing::Expelled) {
                return None;
            }
            tracing::info!(
                node = profile.name,
                address = profile.address,
                restarted = old.is_some(),
                "joined"
            );
            // It may have come back with an old or empty disk, and there is no telling.
            let doubt = old.as_ref().filter(|old| old.is_relied_on()).and_then(|_| self.doubt(true));
            let shrunk = match old {
                Some(old) if profile.memory_bytes < old.profile.memory_bytes => self.log.next(),
                old => old.map_or(0, |old| old.shrunk),
            };
            let member = Member { doubt, shrunk, ..Member::new(profile, boot, self.log.next()) };
            let members = &mut edit!(self, roster).0;
            match members.get_mut(node.0 as usize) {
                Some(place) => *place = member,
                None => members.push(member),
            }
            self.unseat(node);
            self.detector.restarted(self.now, node);
            self.reports.remove(&node);
        }
        self.detector.connected(self.now, node, link);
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
        let callers = self.callers.iter().filter(|(_, it)| it.node.is_some_and(|node| freed.contains(&node)));
        Vec::from_iter(callers.map(|(&link, _)| link)).into_iter().for_each(|link| self.hang_up(link));
        check_room_for_node(self.view(), profile)
    }

    fn doubt(&self, has_restarted: bool) -> Option<Doubt> {
        let (version, limit) = (self.log.next(), self.view().marks.limit);
        self.view().run.is_some().then_some(Doubt { version, limit, has_restarted })
    }

    pub(super) fn heartbeat(&mut self, node: NodeId, as_of: Option<Time>, report: NodeReport) {
        if self.view().roster[node].standing == Standing::Expelled {
            return;
        }
        self.measure_node(node, &report);
        self.detector.date_report(self.now, node, as_of);
        self.detector.heartbeat(self.now, node, report.silent.clone());
        self.reports.insert(node, report);
        if !self.view().roster.is_alive(node)
            && !self.has_failed_disk(node)
            && self.detector.readmit(self.now, node)
        {
            let since = self.log.next();
            let member = &mut edit!(self, roster)[node];
            tracing::info!(node = member.profile.name, "marked up");
            member.state = if std::mem::take(&mut member.was_drained) { State::Drained } else { State::Up };
            (member.since, member.standing) = (since, Standing::Member);
            // The same process still lists every block that it had, also those that it can no longer read.
            member.doubt.take_if(|doubt| !doubt.has_restarted);
        }
    }

    /// Whether it has missed a few heartbeats.
    pub(super) fn is_quiet(&self, node: NodeId) -> bool {
        self.detector.is_quiet(self.now, node)
    }

    /// Whether a decision that concerns every node should wait for word from this one.
    pub(super) fn is_expected(&self, node: NodeId) -> bool {
        self.view().roster.serves(node)
            && (!self.is_quiet(node) || self.detector.is_undecided(self.now, node))
    }

    /// Whether nearly every live node has been silent for so long that another controller might do better.
    pub fn is_cut_off(&self) -> bool {
        self.detector.is_cut_off(self.now, self.view().roster.alive())
    }

    /// The last report of a node that is alive, if it speaks of the present run.
    pub(super) fn report(&self, node: NodeId) -> Option<&NodeReport> {
        let report = self.reports.get(&node)?;
        (self.view().roster.is_alive(node) && report.run == self.view().run_id()).then_some(report)
    }

    /// `lull` is how long this process itself has just been held up.
    pub(super) fn check_members(&mut self, lull: Duration) {
        self.detector.excuse(lull);
        let alive: Vec<NodeId> = self.view().roster.alive().collect();
        for node in self.detector.check(self.now, &alive) {
            self.mark_down(node);
        }
        for node in self.failed_disks() {
            tracing::warn!(node = self.view().roster.name(node), "its disk has failed");
            self.mark_down(node);
        }
        self.name_chairs();
        self.clear_doubts();
    }

    fn mark_down(&mut self, node: NodeId) {
        let doubt = self.doubt(self.view().roster[node].doubt.is_some_and(|doubt| doubt.has_restarted));
        let member = &mut edit!(self, roster)[node];
        tracing::warn!(node = member.profile.name, "marked down");
        member.was_drained = member.state == State::Drained;
        member.doubt = if member.was_drained { member.doubt } else { doubt };
        member.state = State::Down;
    }

    /// Whether every live node has made all its older blocks safe under this roster or a later one.
    pub(super) fn is_repaired(&self, version: u64) -> bool {
        self.view()
            .roster
            .alive()
            .all(|node| self.report(node).is_some_and(|report| report.repaired >= version))
    }

    /// How many of the tables in force, and of the snapshot at the floor, are not on two of `nodes` that
    /// together are enough.
    pub(super) fn scarce(
        &self,
        nodes: impl Iterator<Item = NodeId> + Clone,
        is_enough: impl Fn(NodeId, NodeId) -> bool,
    ) -> u64 {
        self.count_tables_and_snapshot(|has| {
            let mut holders = nodes.clone().filter(|&node| self.report(node).is_some_and(has));
            holders.next().is_none_or(|first| !holders.any(|node| is_enough(first, node)))
        })
    }

    /// Whether a table in force, or the snapshot at the floor, is not known to be on any node that answers.
    fn lacks_table_or_snapshot(&self) -> bool {
        let heard = self.view().roster.alive().filter(|&node| !self.is_quiet(node));
        let reports = heard.filter_map(|node| self.report(node));
        // Before the first plan, the tables are still on their way to the nodes.
        !self.view().plans.log.is_empty()
            && self.count_tables_and_snapshot(|has| !reports.clone().any(has)) > 0
    }

    /// For each table in force, and the snapshot at the floor, `counts` is given a test of whether a node has it.
    fn count_tables_and_snapshot(&self, counts: impl Fn(&dyn Fn(&NodeReport) -> bool) -> bool) -> u64 {
        let view = self.view();
        let in_force = view.tables.iter().filter(|entry| entry.from.is_some() && !entry.expired);
        let tables = in_force.filter(|entry| counts(&|report| report.tables.contains(&entry.hash))).count();
        let snapshot =
            !view.marks.snapshot.is_empty() && counts(&|report| self.has_snapshot(report, view.marks.floor));
        tables as u64 + u64::from(snapshot)
    }

    /// Whether every input has ended and been freed. No block is then needed, whatever doubts are left.
    pub(super) fn is_all_input_freed(&self) -> bool {
        let first_frame = self.view().marks.first_frame;
        self.log.draft.run.as_ref().is_some_and(|run| {
            let mut ends = run.bounds.ends.iter().enumerate();
            ends.all(|(input, &end)| end <= frame_tokens(&run.graph, input, first_frame).start)
        })
    }

    /// After a second loss: the absent nodes that may have blocks which no other node has, and so none can count.
    /// Those that the operator has given up are left out.
    pub(super) fn last_holders(&self) -> BTreeSet<NodeId> {
        let roster = &self.view().roster;
        // The last two nodes are never marked down, however long they are silent.
        let silent = roster.alive().filter(|&node| self.detector.is_overdue(self.now, node));
        let mut lost = BTreeSet::from_iter(roster.in_doubt().chain(silent));
        if lost.len() < 2 || !roster.0.iter().any(Member::is_awaited) || self.is_all_input_freed() {
            return BTreeSet::new();
        }
        let is_absent = |node| !roster.is_alive(node) || self.detector.is_overdue(self.now, node);
        lost.retain(|&node| is_absent(node) && roster[node].standing < Standing::WrittenOff);
        lost
    }

    fn clear_doubts(&mut self) {
        let view = self.view();
        let doubts: Vec<(NodeId, Doubt)> =
            view.roster.iter().filter_map(|(node, member)| Some((node, member.doubt?))).collect();
        let Some(newest) = doubts.iter().map(|(_, doubt)| doubt.version).max() else { return };
        // With two in doubt and one of them away, a block that only those two had could still turn up.
        let is_complete = doubts.len() == 1 || !view.roster.0.iter().any(Member::is_awaited);
        let is_made_good = is_complete && self.is_repaired(newest);
        let frame = self.log.draft.run.as_ref().map_or(1, |run| run.graph.frame);
        let is_outrun = |doubt: Doubt| view.marks.first_frame * frame >= doubt.limit.0;
        let cleared: Vec<NodeId> = doubts
            .iter()
            .filter(|&&(_, doubt)| is_made_good || is_outrun(doubt))
            .map(|&(node, _)| node)
            .collect();
        for node in cleared {
            edit!(self, roster)[node].doubt = None;
        }
    }

    /// Whether a `forget` that came at that time should wait, since this node alone is lost and repair is under way.
    pub(super) fn may_wait_for_repair(&self, node: NodeId, arrived: Time) -> bool {
        let roster = &self.view().roster;
        roster[node].is_awaited() && roster.in_doubt().eq([node]) && self.now < arrived + FORGET_TIMEOUT
    }

    pub(super) fn forget(&mut self, node: NodeId, accept_loss: bool) -> Result<(), String> {
        let roster = &self.view().roster;
        let (name, member) = (roster.name(node), &roster[node]);
        if roster.is_alive(node) {
            return Err(format!("{name} is not down; to take it out of service, drain it"));
        }
        let is_needed = member.is_awaited() && member.standing < Standing::WrittenOff;
        if !accept_loss && member.standing == Standing::Member {
            self.check_dispensable(node)?;
        }
        let asked = if accept_loss && is_needed { Standing::WrittenOff } else { Standing::Forgotten };
        let standing = asked.max(member.standing);
        edit!(self, roster)[node].standing = standing;
        Ok(())
    }

    /// An operator may scrap the disk of a node that is forgotten, so it takes the others' word that they have all
    /// its blocks twice. That no second loss is known is not enough: it may not have been noticed yet.
    fn check_dispensable(&self, node: NodeId) -> Result<(), String> {
        let roster = &self.view().roster;
        let (what, why) = if roster[node].is_awaited() && !self.is_all_input_freed() {
            let is_unreadable = |&it: &NodeId| self.report(it).is_some_and(|it| it.unreadable_copies > 0);
            let why = if let Some(other) = roster.in_doubt().find(|&other| other != node) {
                format!("{} also went down or restarted", roster.name(other))
            } else if let Some(other) = roster.alive().find(|&other| self.is_quiet(other)) {
                format!("{} is silent too", roster.name(other))
            } else if let Some(other) = roster.alive().find(is_unreadable) {
                format!("{} has copies that cannot be read", roster.name(other))
            } else {
                "its blocks are still being copied again".into()
            };
            ("acknowledged input", why)
        } else if self.lacks_table_or_snapshot() {
            ("a table or a snapshot", "no other node reports one".into())
        } else {
            return Ok(());
        };
        Err(format!(
            "{} may have the last copy of {what}, since {why}; bring it back with its disk, or give that up \
             with --accept-loss",
            roster.name(node)
        ))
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
    pub(super) fn reset_roster(&mut self) {
        let roster = &self.view().roster;
        if roster.in_doubt().next().is_some() || roster.has_write_offs() {
            for member in &mut edit!(self, roster).0 {
                (member.doubt, member.standing) = (None, member.standing.min(Standing::Forgotten));
            }
        }
    }

    pub(super) fn undo_drain(&mut self, node: NodeId) {
        let member = &mut edit!(self, roster)[node];
        member.was_drained = false;
        if member.state != State::Down {
            member.state = State::Up;
        }
    }

    /// Undoes the drain of every node that the plan counts on, as no switch can leave them out, and tells whoever asked.
    pub(super) fn refuse_drains(&mut self, why: &str) {
        for node in self.view().plans.basis.clone() {
            if self.view().roster[node].state != State::Draining {
                continue;
            }
            self.undo_drain(node);
            let name = self.view().roster.name(node).to_owned();
            let why = format!(
                "{name} stays in service, since without it {why}. To accept a stall, first run \
                 `retune switch --without {name} --stop-the-world`"
            );
            for pending in &mut self.pending {
                if matches!(&pending.request, Request::Drain { node, undo: false } if *node == name) {
                    pending.prepared = Some(Prepared::Obstructed(why.clone()));
                }
            }
            self.decide(None, why);
        }
    }

    /// Returns whether the node is drained by now.
    pub(super) fn drain(&mut self, node: NodeId) -> Result<bool, String> {
        let view = self.view();
        let (name, state) = (view.roster.name(node), view.roster[node].state);
        let next = match state {
            State::Down => return Err(format!("{name} is down; its copies are being restored without it")),
            State::Drained => return Ok(true),
            State::Up if view.roster.serving().count() <= 2 => {
                return Err(format!(
                    "{name} is one of the last two nodes, and input needs two; add a node first"
                ));
            }
            State::Up => {
                self.drain_began = self.now;
                State::Draining
            }
            State::Draining => {
                // An older plan gives it work for as long as some consumer reads from before the cut. Those that were
                // made without it do not, or switches beside a reader that trails would put the drain off for ever.
                let counts_on_it = |old: &PlanEntry| {
                    let teams = old.plan.pieces.iter().flat_map(|piece| piece.crew.teams());
                    old.since <= view.roster[node].changed
                        || teams.flat_map(|team| &team.shards).any(|shard| shard.nodes.contains(&node))
                };
                let has_work = view.plans.basis.contains(&node)
                    || (view.plans.log.iter().rev().skip(1).any(counts_on_it) && self.flow.is_moving())
                    || self.report(node).is_some_and(|report| report.usage.queue > 0);
                let is_needed = has_work || self.scarce(view.roster.serving(), |_, _| true) > 0;
                if is_needed || !self.is_repaired(view.roster.changed) {
                    return Ok(false);
                }
                // Every block is now on a node in service. But one that got it as a copy may have reported before
                // that, so all are asked once more, under a new roster, whether their blocks are on two such nodes.
                // That roster must change nothing else, or there are new blocks to hand over under it.
                let has_news = view.roster.0.iter().any(|member| member.changed == view.roster.changed);
                if self.handed_over != view.roster.changed || has_news {
                    self.handed_over = self.log.next();
                    State::Draining
                } else {
                    State::Drained
                }
            }
        };
        edit!(self, roster)[node].state = next;
        Ok(next == State::Drained)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use retune_graph::{Position, Program};

    use super::*;
    use crate::controller::Effect;
    use crate::model::deals::DealLog;
    use crate::model::view::{Dealing, Head, Run, RunId, View};
    use crate::{Message, StateMachine};

    const N0: NodeId = NodeId(0);
    const N1: NodeId = NodeId(1);

    /// A leader, whose nodes are each on the link with their own number.
    struct Cluster(Controller);

    impl Cluster {
        fn new(nodes: u32) -> Cluster {
            let (view, deals, build) = (View::default(), DealLog::default(), |_: &_| Err(String::new()));
            let mut cluster = Cluster(Controller::new(view, deals, String::new(), 1, build, 1, Time::ZERO));
            (0..nodes).for_each(|node| cluster.start(NodeId(node), 1));
            cluster
        }

        /// Nodes are doubted only during a run.
        fn running(mut self) -> Cluster {
            let run = Run {
                id: RunId(1),
                program: Program::default(),
                lead: None,
                hedging: true,
                keep: Duration::ZERO,
                dealing: Dealing::Queue,
                fill_after: Vec::new(),
            };
            *edit!(self.0, run) = Some(run.packed());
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
            let join = Message::Join { profile, boot, have: Head::default(), remembered: Head::default() };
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
                self.0.drain(node).unwrap()
            })
        }

        fn in_doubt(&self) -> Vec<NodeId> {
            self.0.view().roster.in_doubt().collect()
        }
    }

    #[test]
    fn a_drained_node_that_restarts_is_not_doubted_but_any_other_is() {
        let mut cluster = Cluster::new(4).running();
        cluster.0.drain(N0).unwrap();
        cluster.finish_drain(N0).unwrap();
        cluster.0.mark_down(N0);
        cluster.0.drain(N1).unwrap();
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
        assert!(forget(&mut cluster).unwrap_err().contains("n1 has copies that cannot be read"));
        cluster.report(N1);
        assert_eq!(forget(&mut cluster), Ok(()));
    }

    #[test]
    fn a_node_is_not_forgotten_while_no_other_has_the_snapshot() {
        let mut cluster = Cluster::new(3).running();
        edit!(cluster.0, plans).log = crate::fixture::view().plans.log.clone();
        edit!(cluster.0, marks).snapshot = vec![N0];
        edit!(cluster.0, roster)[N0].state = State::Down;
        cluster.report(N1);
        assert!(cluster.0.forget(N0, false).unwrap_err().contains("a snapshot"));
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
        let join = Message::Join { profile, boot: 1, have, remembered: have };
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
        cluster.0.drain(N0).unwrap();
        cluster.report_all();
        assert_eq!([N0, N1].map(|node| cluster.0.drain(node)), [Ok(false), Ok(false)]);
        assert_eq!(cluster.finish_drain(N1), Some(2));
    }
}

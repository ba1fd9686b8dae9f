//! Edits the roster as nodes join, fail, return and leave. The decisions are made in `membership/`.

use std::collections::BTreeSet;
use std::time::Duration;

use retune_compiler::NodeId;

use crate::controller::Controller;
use crate::controller::callers::admission::check_room_for_node;
use crate::controller::deadlines::Waited;
use crate::controller::ingest::small_hosts;
use crate::controller::log::edit;
use crate::controller::membership::doubts::{
    must_confirm_rescue, narrower_doubt_limit, new_doubt, settled_doubts,
};
use crate::controller::membership::failed_disks::failed_disks;
use crate::controller::membership::hosts::separation_changes;
use crate::controller::membership::joining::{Joining, judge_join};
use crate::controller::membership::leaving::{
    DrainStep, blocked_drains, check_forget, next_drain_step, selected_nodes, wait_of_drain,
};
use crate::controller::observed::observed;
use crate::controller::requests::Pending;
use crate::model::view::{Profile, Separation, Standing, State};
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

    /// `is_fresh` says that the process has had no view yet, and `is_emptied` that its disk remembers none either.
    pub(in crate::controller) fn join(
        &mut self,
        link: Link,
        profile: Profile,
        boot: u64,
        predecessor: Option<u64>,
        (is_fresh, is_emptied): (bool, bool),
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
            // The loss of its disk has been accepted, and it has had no block since.
            let is_news = self.view().roster.get(node).is_none() || !self.view().is_passed_over(node);
            let members = &mut edit!(self, roster).0;
            match members.get_mut(node.0 as usize) {
                Some(place) => *place = member,
                None => members.push(member),
            }
            if self.view().roster[node].doubt.is_some() && is_news {
                self.note_restart(node, is_emptied);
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
        self.follow_drains();
        self.review_hosts();
        if let Some(nodes) = small_hosts::leaving(&self.view().roster) {
            self.advance_drain(&nodes).expect("only a node that is up or down can make a drain fail");
        }
    }

    /// Call whenever a node comes into service, so that no commit has a waiver beside a second host.
    fn review_hosts(&mut self) {
        for (node, must_await) in small_hosts::room_changes(self.observed()) {
            small_hosts::set_awaiting(&mut edit!(self, roster)[node], must_await);
        }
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
        let is_drained = member.state == State::Drained;
        member.was_drained = is_drained && !member.awaits_room();
        member.doubt = if is_drained { member.doubt } else { doubt };
        member.state = State::Down;
        if self.view().ends.passed_over.contains(&node) {
            edit!(self, ends).passed_over.remove(&node);
        }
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
        let has_all = !self.view().ends.passed_over.is_empty() && self.losses.has_all(self.observed());
        for node in settled_doubts(self.observed(), has_all) {
            edit!(self, roster)[node].doubt = None;
        }
    }

    pub(in crate::controller) fn forget(
        &mut self,
        node: NodeId,
        accept_loss: bool,
    ) -> Result<(), RequestError> {
        check_forget(self.observed(), node, accept_loss)?;
        edit!(self, roster)[node].standing = Standing::Forgotten;
        if accept_loss && self.view().is_waited_for(node) {
            self.pass_over(&[node]);
        }
        Ok(())
    }

    /// Doubts concern the blocks of one run, and end with it.
    pub(in crate::controller) fn reset_roster(&mut self) {
        if self.view().roster.in_doubt().next().is_some() {
            edit!(self, roster).0.iter_mut().for_each(|member| member.doubt = None);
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
        let is_draining = |node: &NodeId| self.view().roster[*node].is_draining_on_request();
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
        let is_draining = |node: &NodeId| self.view().roster[*node].is_draining_on_request();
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
        let is_done = self.advance_drain(nodes)?;
        for &node in nodes {
            if self.view().roster[node].awaits_room() {
                // The operator may turn it off, so it must not come into service by itself.
                edit!(self, roster)[node].was_drained = false;
            }
        }
        Ok(is_done)
    }

    /// Sees every drain through, or undoes it, whether or not its command still waits.
    fn follow_drains(&mut self) {
        let roster = &self.view().roster;
        let mut nodes = BTreeSet::from_iter(roster.alive().filter(|&it| roster[it].is_draining_on_request()));
        if !nodes.is_empty() && roster.serving().count() < 2 {
            let names = self.observed().names(nodes.clone());
            let why =
                format!("the drain of {names} was undone, since input needs two nodes and fewer were left");
            self.undo_drains(&std::mem::take(&mut nodes), &why.into());
        }
        for pending in self.callers.pending() {
            if let Request::Drain { selection, undo: false } = &pending.request {
                let attended = selected_nodes(self.observed(), selection).unwrap_or_default();
                nodes.retain(|node| !attended.contains(node));
            }
        }
        self.advance_unattended_drain(&nodes);
    }

    /// It has the same time as one whose command waits.
    fn advance_unattended_drain(&mut self, nodes: &BTreeSet<NodeId>) {
        if nodes.is_empty()
            || self.advance_drain(nodes).expect("only a node that is up or down can make it fail")
        {
            *self.membership.unattended_drain() = Waited::default();
            return;
        }
        let mut waited = std::mem::take(self.membership.unattended_drain());
        match waited.add(observed!(self), wait_of_drain(self.observed(), nodes)) {
            Ok(()) => *self.membership.unattended_drain() = waited,
            Err(why) => self.undo_drains(nodes, &why),
        }
    }

    fn advance_drain(&mut self, nodes: &BTreeSet<NodeId>) -> Result<bool, RequestError> {
        let step = next_drain_step(self.observed(), nodes)?;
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
mod tests;

//! Faults that destroy data. They stay within the promises: no last copy goes, unless the cluster said it had none.

use std::time::Duration;

use retune_graph::Position;
use retune_protocol::ViewVersion;
use retune_protocol::block::{Key, Label};
use retune_protocol::status::Status;

use super::Return;
use crate::chance::ms;
use crate::observer::{Loss, Promise};
use crate::process::{Errand, Pid};
use crate::world::{Disk, Host, Image, World};

impl World {
    /// What would go with one copy, if every other that is being freed went too.
    fn loss(&self, node: usize, label: Label) -> Loss {
        let going = |other: usize, copy| self.disks[other].is_freeing(copy);
        self.observer.loss(node, label, &self.disks, &self.control.records.view, going)
    }

    /// Whether a fault may destroy a copy. If a third is being freed, to destroy both others would be two losses.
    pub(super) fn may_destroy(&self, node: usize, label: Label) -> bool {
        let going = |other: usize, copy| {
            self.disks[other].is_freeing(copy) || self.observer.is_releasing(self.now(), other, copy)
        };
        self.observer.loss(node, label, &self.disks, &self.control.records.view, going) == Loss::Nothing
    }

    /// Two must be left to hold the copies.
    pub(super) fn has_a_node_to_spare(&self) -> bool {
        let draining = self.mischief.draining.values().filter(|&&until| until > self.now()).count();
        self.disks.len() > 2 + self.mischief.gone.len() + self.mischief.unwritable.len() + draining
    }

    pub(super) fn crash_node(&mut self, node: usize, has_power: bool, disk: Return, duration: Duration) {
        let Some(&pid) = self.network.listeners.get(&Host::Node(node)) else { return };
        self.kill(pid, has_power);
        let instead = if disk == Return::Stale { self.disks[node].backup.clone() } else { Image::default() };
        if disk != Return::Intact
            && self.disks[node].image.missing_from(&instead).all(|label| self.may_destroy(node, label))
        {
            self.note(format_args!("FAULT n{node} loses its disk"));
            self.disks[node].image.missing_from(&instead).for_each(|label| self.observer.destroyed(label));
            (self.disks[node].image, self.disks[node].witness) = (instead, None);
            self.disks[node].apply_defects();
            self.mischief.destroyed.insert(node, self.processes.len());
            self.tally.disks_destroyed += 1;
            if disk == Return::Never && self.has_a_node_to_spare() {
                self.mischief.gone.insert(node);
                return;
            }
        }
        self.restart(pid, has_power, duration);
    }

    pub(super) fn flip_bits(&mut self, node: usize) -> Option<()> {
        let labels: Vec<Label> = self.disks[node].image.blocks.keys().copied().collect();
        for _ in 0..self.chance.within(1..=labels.len().clamp(1, 8)) {
            // Tables and snapshots come last, and are few.
            let start = if self.chance.odds(0.3) { labels.len().saturating_sub(3) } else { 0 };
            let label = self.chance.pick(labels.get(start..).filter(|rest| !rest.is_empty())?);
            if self.may_destroy(node, label) {
                self.note(format_args!("FAULT n{node} has a flipped bit in {label:?}"));
                self.disks[node].image.rotten.insert(label);
                self.observer.destroyed(label);
                self.mischief.flipped.push(label);
            }
        }
        Some(())
    }

    /// Whether `status` can know of all the damage so far. It cannot know of a flipped bit that nobody has read.
    fn is_informed(&self, status: &Status) -> bool {
        let knows = |(node, &first): (&usize, &usize)| {
            let found = status.nodes.iter().find(|other| other.name == format!("n{node}"));
            found.is_some_and(|other| other.pid as usize >= first || other.state == "down")
        };
        self.mischief.flipped.is_empty() && self.mischief.destroyed.iter().all(knows)
    }

    /// People act on `status`, so it may trail the control store but never run ahead of it.
    fn check_committed(&mut self, status: &Status) {
        let view = &self.control.records.view;
        let id =
            view.run_id().filter(|_| self.mischief.rolled_back.is_none()).map(|id| format!("{:016x}", id.0));
        if let Some(run) = status.run.as_ref().filter(|run| Some(&run.id) == id.as_ref())
            && (run.floor > view.marks.floor.0 || run.ingested > view.marks.ingested.0)
        {
            self.observer.violate(Promise::Conduct, "status tells of marks that are not committed".into());
        }
    }

    fn is_a_source_at_the_limit(&self, status: &Status) -> bool {
        let (Some(run), Some(id)) = (&status.run, self.control.records.view.run_id()) else { return false };
        let graph = &self.observer.run(id).graph;
        let mut sources = self.control.records.view.sources.iter().zip(&run.sources);
        sources.any(|(entry, source)| {
            source.acknowledged >= graph.input_before(entry.input, Position(run.limit))
        })
    }

    pub fn heard_status(&mut self, status: Status) {
        self.check_committed(&status);
        self.tally.unconfirmed_statuses += u64::from(!status.confirmed);
        self.tally.sources_at_limit += u64::from(self.is_a_source_at_the_limit(&status));
        self.tally.unreadable_in_status +=
            u64::from(status.unreadable_copies > 0 && status.single_copies > 0);
        let is_settled = |node: &retune_protocol::status::NodeStatus| !node.in_doubt;
        if status.single_copies == 0
            && status.nodes.iter().all(is_settled)
            && self.is_informed(&status)
            && let Some(node) = self.mischief.trusting.take()
        {
            (0..self.disks.len())
                .for_each(|node| self.must_be_dispensable(node, "status counts no single copies"));
            self.crash_node(node, true, Return::Empty, ms(500));
        }
        // With two nodes in doubt, only a person can know that one of them will never be back.
        let is_asked = status.waiting_for.iter().any(|line| line.contains("retune forget"));
        let are_two_in_doubt = status.nodes.iter().filter(|node| node.in_doubt).count() > 1;
        let missing = status.run.as_ref().and_then(|run| run.missing.as_ref());
        // Within the promises, a node that is down may have the last copy of something, and will be back.
        let is_away = |node: usize| {
            !self.is_gone_for_good(node)
                && status.nodes.iter().any(|it| it.name == format!("n{node}") && it.state == "down")
        };
        let is_successor_waiting = missing.is_some_and(|it| !it.unproven.is_empty());
        if self.mischief.has_lost_holders || (is_successor_waiting && !(0..self.disks.len()).any(is_away)) {
            self.give_up_if_asked(&status);
        } else if is_asked && (are_two_in_doubt || self.has_input_with_no_sound_copy()) {
            for node in self.mischief.gone.clone() {
                self.send_operator(Duration::ZERO, Errand::Forget { node, accept_loss: true });
            }
        }
        self.forget_absent(&status);
        self.observer.status = status;
    }

    /// It was never acknowledged. But to the cluster it looks like one that was, with its other copy on an absent node.
    fn has_input_with_no_sound_copy(&self) -> bool {
        let view = &self.control.records.view;
        let is_needed = |label: &&Label| {
            let Key::Input { frame, source } = label.key else { return false };
            let is_restarted = view.sources.get(source).is_some_and(|it| it.incarnation > label.incarnation);
            view.run_id() == Some(label.run) && frame >= view.marks.first_frame && is_restarted
        };
        let is_somewhere = |label: &Label| {
            let is_sound =
                |image: &Image| image.blocks.keys().any(|it| it.key == label.key && image.read(it).is_some());
            self.disks.iter().any(|disk| is_sound(&disk.image))
        };
        !self.mischief.flipped.iter().filter(is_needed).all(is_somewhere)
    }

    pub(super) fn drain(&mut self, nodes: Vec<usize>, duration: Duration) -> Option<()> {
        let until = self.lasts(duration);
        self.has_a_node_to_spare().then_some(())?;
        self.mischief.draining.extend(nodes.iter().map(|&node| (node, until)));
        self.send_operator(Duration::ZERO, Errand::Drain { nodes: nodes.clone(), undo: false })?;
        self.send_operator(duration, Errand::Drain { nodes, undo: true })
    }

    pub fn drained(&mut self, node: usize) {
        let is_only_damage = self.mischief.destroyed.is_empty() && self.mischief.flipped.is_empty();
        if self.mischief.draining.get(&node).is_some_and(|&until| self.now() < until)
            && self.mischief.rolled_back.is_none()
        {
            self.tally.drains += 1;
            if is_only_damage {
                self.must_be_dispensable(node, "it was drained");
                super::lost_host::check_hosts_without(self, node);
            }
            self.crash_node(node, true, Return::Empty, ms(500));
        }
    }

    /// Unless a fault has destroyed one, each table version that the view relies on has two copies.
    pub fn check_tables(&mut self) {
        let view = &self.control.records.view;
        if view.plans.log.is_empty()
            || !self.mischief.destroyed.is_empty()
            || !self.mischief.flipped.is_empty()
            || self.mischief.rolled_back.is_some()
        {
            return;
        }
        for entry in view.tables.iter().filter(|entry| entry.from.is_some() && !entry.expired) {
            let key = Key::Table { hash: entry.hash, chunk: 0 };
            let has = |disk: &&Disk| disk.image.blocks.keys().rev().any(|label| label.key == key);
            if self.disks.iter().filter(has).nth(1).is_none() {
                let what =
                    format!("table {} from {:?} is in force, but not on two nodes", entry.table, entry.from);
                self.observer.violate(Promise::TwoCopies, what);
            }
        }
    }

    /// No node may free the last copy of a table or a snapshot that the view relies on. The observer checks input.
    pub fn check_free(&mut self, node: usize, label: Label) {
        if !matches!(label.key, Key::Input { .. })
            && self.mischief.rolled_back.is_none()
            && self.loss(node, label) == Loss::Certain
        {
            self.observer
                .violate(Promise::TwoCopies, format!("n{node} freed the last copy of {:?}", label.key));
        }
    }

    fn must_be_dispensable(&mut self, node: usize, claim: &str) {
        let mut labels = self.disks[node].image.blocks.keys().copied();
        if let Some(label) = labels.find(|&label| self.loss(node, label) == Loss::Certain) {
            self.observer.violate(
                Promise::TwoCopies,
                format!("n{node} has the last copy of {:?}, though {claim}", label.key),
            );
        }
    }

    pub(super) fn roll_back(&mut self) -> Option<()> {
        let (version, is_quiet) = (self.control.backup.version, self.now() > self.mischief.healed_at);
        let knows_more =
            |&pid: &Pid| self.processes[pid].allegiance().is_some_and(|(known, _)| known > version);
        let witnesses: Vec<Pid> = (0..self.processes.len()).filter(knows_more).collect();
        // With a node that knows no better, there is nothing to tell the forgetful controller from a true one.
        (is_quiet
            && version > ViewVersion(0)
            && witnesses.len() + self.mischief.gone.len() == self.disks.len())
        .then_some(())?;
        (self.mischief.witnesses, self.mischief.rolled_back) = (witnesses, Some(self.now()));
        self.restart_all(|host| matches!(host, Host::Controller(_)), true, ms(100));
        self.control.records = self.control.backup.clone();
        self.observer.runs.iter_mut().for_each(|record| record.is_stopped = true);
        Some(())
    }

    pub fn check_refusals(&mut self) {
        let follows = |&&pid: &&Pid| self.processes[pid].allegiance().is_some_and(|(_, refuses)| !refuses);
        if let Some(&pid) = self.mischief.witnesses.iter().find(follows) {
            let what = format!(
                "{:?} does not refuse a controller whose store was rolled back",
                self.processes[pid].seat
            );
            self.observer.violate(Promise::Conduct, what);
        }
    }
}

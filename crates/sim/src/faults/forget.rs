//! Nodes that go away with their blocks, are forgotten by the operator, and then return after all; and nodes that
//! take both copies of some input with them.

use std::time::Duration;

use retune_protocol::block::{Key, Label};
use retune_protocol::status::Status;

use super::{Fault, Return, Target};
use crate::process::{Errand, Seat};
use crate::world::{Host, Image, Side, World};

/// How nodes are away.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Absence {
    Paused,
    /// They still reach each other, and so go on settling blocks and computing from them.
    CutOff,
    /// The same, and every consumer is on their side of the cut.
    CutOffWithConsumers,
    Crashed(Return),
}

/// The holders of the first block beyond `after` are to go away as soon as there are two.
#[derive(Clone, Copy)]
pub(super) struct PendingForget {
    pub after: Label,
    pub absence: Absence,
    pub duration: Duration,
}

impl World {
    /// The newest block of input that any disk has.
    pub(super) fn newest_block(&self) -> Option<Label> {
        let run = self.control.records.view.run_id()?;
        let labels = self.disks.iter().flat_map(|disk| disk.image.blocks.keys());
        labels.filter(|label| label.run == run && matches!(label.key, Key::Input { .. })).max().copied()
    }

    fn holders_of(&self, label: Label) -> impl Iterator<Item = usize> {
        (0..self.disks.len()).filter(move |&node| self.disks[node].image.blocks.contains_key(&label))
    }

    /// Carries out a waiting [`Fault::ForgetNextHolders`]. It follows each sync, so the last receipt cannot have arrived.
    pub fn forget_holders_if_due(&mut self) {
        if let Some(PendingForget { after, absence, duration }) = self.mischief.pending_forget
            && self.newest_block().is_some_and(|it| it > after && self.holders_of(it).count() >= 2)
        {
            self.mischief.pending_forget = None;
            self.inflict(Fault::ForgetHolders { count: 2, absence, accept_loss: true, duration });
            self.inflict(Fault::RestartSource { feed: 0, contradicts: true, zombie: None });
        }
    }

    /// Takes away up to `count` holders of the newest block of input.
    pub(super) fn forget_holders(
        &mut self,
        count: usize,
        absence: Absence,
        accept_loss: bool,
        duration: Duration,
    ) -> Option<()> {
        let holders: Vec<usize> = self.holders_of(self.newest_block()?).take(count).collect();
        let until = self.lasts(duration);
        self.mischief.forgetting.extend(holders.iter().map(|&node| (node, (accept_loss, until))));
        self.take_away(&holders, absence, duration);
        Some(())
    }

    fn take_away(&mut self, nodes: &[usize], absence: Absence, duration: Duration) {
        for target in nodes.iter().copied().map(Target::Node) {
            match absence {
                Absence::Paused => self.try_inflict(Fault::Pause(target, duration)),
                Absence::Crashed(disk) => {
                    self.try_inflict(Fault::Crash { target, has_power: true, disk, duration })
                }
                Absence::CutOff | Absence::CutOffWithConsumers => None,
            };
        }
        if matches!(absence, Absence::CutOff | Absence::CutOffWithConsumers) {
            let mut hosts = Vec::from_iter(nodes.iter().copied().map(Host::Node));
            if absence == Absence::CutOffWithConsumers {
                let alive = self.processes.iter().filter(|it| it.is_alive);
                hosts.extend(alive.filter(|it| matches!(it.seat, Seat::Consumer { .. })).map(|it| it.host));
            }
            let mask = hosts.iter().fold(0, |mask, host| mask | host.mask());
            self.cut_both_ways(Side::Half(mask, true), Side::Half(mask, false), None, duration);
        }
    }

    /// The operator forgets each of those nodes as soon as `status` shows that it is down.
    pub(super) fn forget_absent(&mut self, status: &Status) {
        for (node, (accept_loss, until)) in self.mischief.forgetting.clone() {
            let is_down = status.nodes.iter().any(|it| it.name == format!("n{node}") && it.state == "down");
            if is_down && self.now() < until {
                self.send_operator(Duration::ZERO, Errand::Forget { node, accept_loss });
            }
        }
    }

    pub fn is_gone_for_good(&self, node: usize) -> bool {
        self.mischief.gone.contains(&node)
    }

    /// Whether the operator has given up input that may have been acknowledged.
    pub fn has_accepted_loss(&self) -> bool {
        self.mischief.has_lost_holders
            || self.mischief.forgetting.values().any(|&(accept_loss, _)| accept_loss)
    }

    /// Whether the node may compute from bytes that are replaced. None of its results may then be delivered.
    pub fn is_given_up(&self, node: usize) -> bool {
        self.mischief
            .forgetting
            .get(&node)
            .is_some_and(|&(accept_loss, until)| accept_loss && self.now() < until)
    }

    /// Takes the holders of the newest or the oldest block that has two, and then those of the next, until `count` have gone.
    pub(super) fn lose_holders(
        &mut self,
        count: usize,
        is_newest: bool,
        absence: Absence,
        duration: Duration,
    ) -> Option<()> {
        let view = &self.control.records.view;
        let is_input =
            |label: &Label| view.run_id() == Some(label.run) && matches!(label.key, Key::Input { .. });
        let labels = self.disks.iter().flat_map(|disk| disk.image.blocks.keys().copied());
        let mut labels = Vec::from_iter(labels.filter(is_input));
        labels.sort_unstable();
        if is_newest {
            labels.reverse();
        }
        let is_running = |&node: &usize| self.network.listeners.contains_key(&Host::Node(node));
        let pairs = labels.iter().map(|&label| Vec::from_iter(self.holders_of(label).filter(is_running)));
        let mut nodes = Vec::new();
        for node in pairs.filter(|holders| holders.len() >= 2).flatten() {
            nodes.extend((nodes.len() < count && !nodes.contains(&node)).then_some(node));
        }
        self.lose(nodes, absence, duration);
        Some(())
    }

    pub(super) fn lose_savers(&mut self, absence: Absence, duration: Duration) {
        let view = &self.control.records.view;
        let is_saver = |node: &usize| {
            view.roster.find(&format!("n{node}")).is_some_and(|id| view.marks.snapshot.contains(&id))
        };
        self.lose((0..self.disks.len()).filter(is_saver).collect(), absence, duration);
    }

    fn lose(&mut self, nodes: Vec<usize>, absence: Absence, duration: Duration) {
        self.mischief.has_lost_holders = true;
        let Absence::Crashed(disk @ (Return::Empty | Return::Stale | Return::Never)) = absence else {
            return self.take_away(&nodes, absence, duration);
        };
        for node in nodes {
            let Some(&pid) = self.network.listeners.get(&Host::Node(node)) else { continue };
            self.note(format_args!("FAULT n{node} loses its disk, whatever is on it"));
            self.kill(pid, true);
            self.disks[node].image.blocks.keys().for_each(|&label| self.observer.destroyed(label));
            let instead =
                if disk == Return::Stale { self.disks[node].backup.clone() } else { Image::default() };
            (self.disks[node].image, self.disks[node].witness) = (instead, None);
            self.mischief.destroyed.insert(node, self.processes.len());
            self.tally.disks_destroyed += 1;
            match disk {
                Return::Never => _ = self.mischief.gone.insert(node),
                _ => self.restart(pid, true, duration),
            }
        }
    }

    /// Unless the run does so by itself, the operator gives up whatever `status` says that it waits for.
    pub(super) fn give_up_if_asked(&mut self, status: &Status) {
        let missing = status.run.as_ref().and_then(|run| run.missing.as_ref());
        self.tally.losses.missing_in_status += u64::from(missing.is_some());
        self.tally.losses.only_kept_in_status += u64::from(missing.is_some_and(|it| !it.holds_up_output));
        self.tally.losses.unproven_in_status += u64::from(missing.is_some_and(|it| !it.unproven.is_empty()));
        let is_asked = status.waiting_for.iter().any(|line| line.contains("retune give-up"));
        if is_asked && self.control.records.view.losses.give_up_after.is_none() {
            self.send_operator(Duration::ZERO, Errand::GiveUp);
        }
    }
}

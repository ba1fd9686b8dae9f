//! Nodes that go away with their blocks, are forgotten by the operator, and then return after all.

use std::time::Duration;

use retune_protocol::block::{Key, Label};
use retune_protocol::status::Status;
use retune_protocol::view::Standing;

use super::{Fault, Return, Target};
use crate::process::{Errand, Seat};
use crate::world::{Host, Side, World};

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
        for &node in &holders {
            let (target, until) = (Target::Node(node), self.lasts(duration));
            self.mischief.forgetting.insert(node, (accept_loss, until));
            match absence {
                Absence::Paused => self.try_inflict(Fault::Pause(target, duration)),
                Absence::Crashed(disk) => {
                    self.try_inflict(Fault::Crash { target, has_power: true, disk, duration })
                }
                Absence::CutOff | Absence::CutOffWithConsumers => None,
            };
        }
        if matches!(absence, Absence::CutOff | Absence::CutOffWithConsumers) {
            let mut hosts = Vec::from_iter(holders.into_iter().map(Host::Node));
            if absence == Absence::CutOffWithConsumers {
                let alive = self.processes.iter().filter(|it| it.is_alive);
                hosts.extend(alive.filter(|it| matches!(it.seat, Seat::Consumer { .. })).map(|it| it.host));
            }
            let mask = hosts.iter().fold(0, |mask, host| mask | host.mask());
            self.cut_both_ways(Side::Half(mask, true), Side::Half(mask, false), None, duration);
        }
        Some(())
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
        self.mischief.forgetting.values().any(|&(accept_loss, _)| accept_loss)
    }

    /// Whether the node may compute from bytes that are replaced. None of its results may then be delivered.
    pub fn is_given_up(&self, node: usize) -> bool {
        let Some(&(true, until)) = self.mischief.forgetting.get(&node) else { return false };
        let roster = &self.control.records.view.roster;
        let standing = roster.find(&format!("n{node}")).map(|id| roster[id].standing);
        self.now() < until || standing == Some(Standing::Expelled)
    }
}

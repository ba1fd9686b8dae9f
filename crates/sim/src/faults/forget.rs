//! Nodes that go away with their blocks, are forgotten by the operator, and then return after all.

use std::time::Duration;

use retune_protocol::block::Key;
use retune_protocol::status::Status;
use retune_protocol::view::Standing;

use super::{Fault, Return, Target};
use crate::process::Errand;
use crate::world::{Side, World};

/// How nodes are away.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Absence {
    Paused,
    /// They still reach each other, and so go on settling blocks and computing from them.
    CutOff,
    Crashed(Return),
}

impl World {
    /// Takes away up to `count` holders of the newest block of input.
    pub(super) fn forget_holders(
        &mut self,
        count: usize,
        absence: Absence,
        accept_loss: bool,
        duration: Duration,
    ) -> Option<()> {
        let run = self.control.records.view.run_id()?;
        let labels = self.disks.iter().flat_map(|disk| disk.image.blocks.keys());
        let newest =
            *labels.filter(|label| label.run == run && matches!(label.key, Key::Input { .. })).max()?;
        let holders =
            (0..self.disks.len()).filter(|&node| self.disks[node].image.blocks.contains_key(&newest));
        let holders: Vec<usize> = holders.take(count).collect();
        for &node in &holders {
            let (target, until) = (Target::Node(node), self.lasts(duration));
            self.mischief.forgetting.insert(node, (accept_loss, until));
            match absence {
                Absence::Paused => self.try_inflict(Fault::Pause(target, duration)),
                Absence::Crashed(disk) => {
                    self.try_inflict(Fault::Crash { target, has_power: true, disk, duration })
                }
                Absence::CutOff => None,
            };
        }
        if absence == Absence::CutOff {
            let mask = holders.iter().fold(0, |mask, node| mask | 1 << (node % 40));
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

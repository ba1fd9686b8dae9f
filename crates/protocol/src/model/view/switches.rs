//! What became of the latest switches, so that a new leader answers and undoes them as the last one would have.

use std::collections::VecDeque;

use retune_compiler::NodeId;
use retune_graph::Position;
use serde::{Deserialize, Serialize};

use super::Plans;
use crate::Epoch;
use crate::wire::request::Target;

/// An order is answered within seconds, unless its client is away meanwhile.
const MAX_ORDERED: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Switches {
    /// The operators' switches that were committed and not undone, oldest first.
    ordered: VecDeque<OrderedSwitch>,
    /// The attempt of the last one that has left that list to make room.
    forgotten: Epoch,
    /// The newest plan's epoch, with what its commit has changed.
    undo: Option<(Epoch, Undo)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OrderedSwitch {
    /// The epoch with which it was first proposed, which the log of requests has too.
    pub attempt: Epoch,
    /// The one with which it was committed. That is a later one if slow nodes were left out.
    pub epoch: Epoch,
    pub cut: Position,
}

/// Why a plan was committed, and the fields of [`Plans`] as they were before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Undo {
    pub motive: Motive,
    pub without: Vec<NodeId>,
    /// `None` if the operator had pinned a plan. That is the one before the newest, and a copy would not fit a commit.
    pub target: Option<Target>,
    pub basis: Vec<NodeId>,
}

/// Who has called for a switch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Motive {
    /// Nodes have come or are leaving, or the program is amended.
    #[default]
    Need,
    /// The operator or the tuner. `is_forced` if the plan is wanted even though the cores cannot carry it.
    Choice { is_forced: bool },
}

impl Undo {
    pub(crate) fn to(before: &Plans, motive: Motive) -> Undo {
        let target = Some(&before.target).filter(|it| !matches!(it, Target::Plan(_))).cloned();
        Undo { motive, without: before.without.clone(), target, basis: before.basis.clone() }
    }
}

impl Switches {
    /// `ordered` if it is an operator's switch.
    pub(crate) fn commit(&mut self, epoch: Epoch, undo: Undo, ordered: Option<OrderedSwitch>) {
        self.undo = Some((epoch, undo));
        self.ordered.extend(ordered);
        if self.ordered.len() > MAX_ORDERED {
            self.forgotten = self.ordered.pop_front().expect("it is too long").attempt;
        }
    }

    /// Returns the order that the plan was for.
    pub(crate) fn take_back(&mut self, epoch: Epoch) -> Option<OrderedSwitch> {
        self.undo = None;
        self.ordered.pop_back_if(|it| it.epoch == epoch)
    }

    pub(crate) fn undo_of(&self, epoch: Epoch) -> Option<&Undo> {
        self.undo.as_ref().filter(|it| it.0 == epoch).map(|it| &it.1)
    }

    /// The operator's switch that was first proposed with this epoch, if it stands and is remembered.
    pub(crate) fn ordered(&self, attempt: Epoch) -> Option<OrderedSwitch> {
        self.ordered.iter().copied().find(|it| it.attempt == attempt)
    }

    /// Whether such a switch may have been committed, although it is not remembered.
    pub(crate) fn may_have_forgotten(&self, attempt: Epoch) -> bool {
        attempt <= self.forgotten
    }
}

//! When a client that cannot reach the leader asks another process to carry its link. See `forwarder.rs`.
//!
//! Detours take turns with plain dials, so the direct way is still found whenever it works.

use std::collections::BTreeMap;
use std::time::Duration;

use retune_compiler::NodeId;

use super::Agent;
use super::keep_alive::any_neighbour;
use crate::machine::ms;
use crate::{Message, ViewVersion};

/// How long the leader must have been silent before a node is asked.
const NODE_AFTER: Duration = ms(1000);
/// The same for a standby controller. It has to search for the leader, which would only prolong an election.
const STANDBY_AFTER: Duration = ms(5000);
/// By then each of five controllers has been dialled.
const STANDBY_AFTER_DIALS: u32 = 5;

/// The nodes that a client may turn to before it has a view of its own, with their addresses.
#[derive(Clone, Debug)]
pub struct Carriers {
    pub(super) addresses: BTreeMap<NodeId, String>,
    /// Whether the direct way is known to be cut, so that the first dial should not wait for it.
    is_cut_off: bool,
}

impl Agent {
    /// For another machine of this process.
    pub fn carriers(&self) -> Carriers {
        let view = self.view();
        let nodes = view.roster.alive();
        Carriers {
            addresses: nodes.map(|node| (node, view.roster[node].profile.address.clone())).collect(),
            is_cut_off: self.controller.is_by_node || self.controller_silence() >= NODE_AFTER,
        }
    }

    /// What to open the next connection with, if it is to be a detour. Only sources, readers and clients that were given
    /// [`Carriers`] turn to nodes, which have room for few.
    pub(super) fn choose_detour(&mut self, is_streaming: bool) -> Option<Message> {
        let has_view = self.view().version() > ViewVersion(0);
        let failed_dials = self.controller.failed_dials();
        if self.carriers.as_mut().is_some_and(|it| std::mem::take(&mut it.is_cut_off)) && !has_view {
            return self.any_carrier(has_view).map(|node| Message::Detour { via: Some(node) });
        }
        if failed_dials == 0 {
            return None;
        }
        let silence = self.controller_silence();
        if (is_streaming || self.carriers.is_some())
            && silence >= NODE_AFTER
            && !self.controller.is_by_node
            && let Some(node) = self.any_carrier(has_view)
        {
            return Some(Message::Detour { via: Some(node) });
        }
        // By chance, since turns could fall in step with the controllers' own. With no view the cluster may be of a
        // release that hangs up on a detour, and its leader must still get plain dials.
        let is_due = failed_dials >= STANDBY_AFTER_DIALS && (!has_view || silence >= STANDBY_AFTER);
        (is_due && self.rng.roll().is_multiple_of(2)).then_some(Message::Detour { via: None })
    }

    fn any_carrier(&mut self, has_view: bool) -> Option<NodeId> {
        if has_view {
            any_neighbour(self)
        } else {
            self.rng.pick(self.carriers.as_ref()?.addresses.keys().copied())
        }
    }
}

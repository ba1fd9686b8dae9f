//! When a client that cannot reach the leader asks another process to carry its link. See `forwarder.rs`.
//!
//! Detours take turns with plain dials, so the direct way is still found whenever it works.

use std::time::Duration;

use super::Agent;
use super::keep_alive::any_neighbour;
use crate::machine::ms;
use crate::model::view::ClusterVersion;
use crate::{Message, ViewVersion};

/// How long the leader must have been silent before a node is asked.
const NODE_AFTER: Duration = ms(1000);
/// The same for a standby controller. It has to search for the leader, which would only prolong an election.
const STANDBY_AFTER: Duration = ms(5000);
/// By then each of five controllers has been dialled.
const STANDBY_AFTER_DIALS: u32 = 5;

impl Agent {
    /// What to open the next connection with, if it is to be a detour. Only sources and readers turn to nodes.
    pub(super) fn choose_detour(&mut self, is_streaming: bool) -> Option<Message> {
        let has_view = self.view().version() > ViewVersion(0);
        let failed_dials = self.controller.failed_dials();
        if failed_dials == 0 || (has_view && *self.view().cluster_version < ClusterVersion::V30) {
            return None;
        }
        let silence = self.controller_silence();
        if is_streaming
            && silence >= NODE_AFTER
            && !self.controller.is_by_node
            && let Some(node) = any_neighbour(self)
        {
            return Some(Message::Detour { via: Some(node) });
        }
        // By chance, since turns could fall in step with the controllers' own. With no view the cluster may be of a
        // release that hangs up on a detour, and its leader must still get plain dials.
        let is_due = failed_dials >= STANDBY_AFTER_DIALS && (!has_view || silence >= STANDBY_AFTER);
        (is_due && self.rng.roll().is_multiple_of(2)).then_some(Message::Detour { via: None })
    }
}

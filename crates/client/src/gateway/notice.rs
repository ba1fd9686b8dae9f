//! What a gateway tells the others of its slice, over a link or through the controller.

use std::time::Duration;

use retune_net::limits::MAX_TEXT_BYTES;
use serde::{Deserialize, Serialize};

use super::backlog::Patch;
use super::holdings::Holdings;
use super::pool::{MAX_PEERS, max_runs};

/// How to reach a gateway.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Contact {
    /// It is drawn at random, and only gateways of the same run, inputs and slice get to know it.
    pub id: u64,
    pub address: String,
    /// Whether its credentials are a member's. Otherwise they are for feeding.
    pub is_member: bool,
}

/// The body of a notice.
#[derive(Serialize, Deserialize)]
pub(super) struct Body {
    pub contact: Contact,
    /// By its author's clock. The two ways may overtake each other.
    pub written_at: Duration,
    pub is_active: bool,
    /// With no controller, only this tells a standby what it may forget.
    pub acknowledged: u64,
    /// The gateways whose notices reach it over a link.
    pub linked: Vec<u64>,
    pub holdings: Holdings,
    /// Whether it can tell of no more before the cluster has acknowledged some of those.
    pub is_full: bool,
    /// These two as in [`Hearing`](retune_formats::spead::Hearing).
    pub reach: Vec<u64>,
    pub vouched: u64,
    /// As in [`Pool`](super::pool::Pool).
    pub pace: u64,
    /// Whether its buffer is crowded, and the cluster has no room for what is in it.
    pub needs_room: bool,
    pub patches: Vec<Patch>,
}

impl Body {
    /// `None` unless it is one, for a slice of so many antennas. It is kept, so it may be no larger than a real one.
    pub fn parse(bytes: &[u8], antennas: usize) -> Option<Body> {
        let fits = |body: &Body| {
            body.reach.len() == antennas
                && body.holdings.is_well_formed(antennas, max_runs(antennas))
                && body.linked.len() <= MAX_PEERS
                && body.contact.address.len() <= MAX_TEXT_BYTES
        };
        postcard::from_bytes(bytes).ok().filter(fits)
    }
}

//! The half of a node that stores blocks and keeps two copies of each.

pub(super) mod block_index;
pub(super) mod disk_health;
pub(super) mod disk_reserve;
pub(super) mod excess_replicas;
pub(super) mod fetches;
pub(super) mod grant_queue;
pub(super) mod ingress;
pub(super) mod inventory_poll;
pub(super) mod juror;
pub(super) mod partners;
pub(super) mod quarantine;
pub(super) mod reads;
pub(super) mod repair;
pub(super) mod scrub;
pub(super) mod writers;

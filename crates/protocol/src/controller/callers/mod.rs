//! The controller's links to nodes and clients, and the requests that wait on them.

pub(super) mod admission;
pub(super) mod broadcast;
pub(super) mod confirmation;
pub(super) mod leases;
pub(super) mod queries;
pub(super) mod throttle;

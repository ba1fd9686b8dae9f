//! How far the stream has got, and the watermarks and table versions that follow from that.

pub(super) mod flow;
pub(super) mod followers;
pub(super) mod frontier;
pub(super) mod reports;
pub(super) mod tables;
pub(super) mod trail;
pub(super) mod watermarks;

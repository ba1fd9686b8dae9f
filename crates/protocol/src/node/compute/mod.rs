//! The half of a node that answers requests for values, and runs the tasks that make them.

pub(super) mod kernels;
pub(super) mod lookahead;
pub(super) mod pins;
pub(super) mod results;
pub(super) mod serve;
pub(super) mod snapshots;
pub(super) mod spill;
pub(super) mod tables;
pub(super) mod unread;
pub(super) mod work;

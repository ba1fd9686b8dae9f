//! The controller's part in taking input: sources, their gaps and ends, and the dealing of frames.

pub(super) mod absence;
pub(super) mod dealer;
pub(super) mod dealing;
pub(super) mod disks;
pub(super) mod endings;
pub(super) mod inventory_poll;
pub(super) mod probes;

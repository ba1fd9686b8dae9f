//! The data that every role shares: the view, the blocks and frames, and what follows from them.

pub(crate) mod awaited;
pub(crate) mod best_effort;
pub mod block;
pub(crate) mod content;
pub(crate) mod coverage;
pub mod deals;
pub(crate) mod footprint;
pub mod frames;
pub mod heads;
pub(crate) mod homes;
mod host_rooms;
pub(crate) mod ids;
pub(crate) mod kept_input;
pub(crate) mod kernels;
pub(crate) mod resolved_view;
pub(crate) mod revisions;
pub(crate) mod route;
pub(crate) mod storage;
pub(crate) mod succession;
pub(crate) mod touches;
pub mod units;
pub mod view;

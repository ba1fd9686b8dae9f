//! The search for dispersed bursts, which is the stage `bursts`. `whiten`, `dedisperse` and `boxcar` give raw scores
//! instead. `docs/bursts.md` defines them in words.

pub(super) mod boxcar;
mod bursts;
pub(super) mod dedisperse;
mod search;
mod sorting;
pub(super) mod whiten;

pub use boxcar::boxcar;
pub use bursts::{Event, EventKind, bursts};
pub use dedisperse::dedisperse;
pub(crate) use search::AssumedChannels;
pub use search::BurstSearch;
pub use whiten::whiten;

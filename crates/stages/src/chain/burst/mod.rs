//! The search for dispersed bursts: `whiten`, `dedisperse` and `boxcar`. `docs/bursts.md` defines them in words.

pub(super) mod boxcar;
pub(super) mod dedisperse;
mod noise;
mod search;
mod unmasked;
pub(super) mod whiten;

pub use boxcar::boxcar;
pub use dedisperse::dedisperse;
pub use noise::ChannelNoise;
pub(crate) use search::AssumedChannels;
pub use search::{BurstSearch, SnrScale};
pub use unmasked::{unmasked_parts, whiteners};
pub use whiten::whiten;

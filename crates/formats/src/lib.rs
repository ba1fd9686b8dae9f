//! Files of tokens, and synthetic input. Nothing here knows of plans or nodes.

mod noise;
pub mod npy;

pub use noise::Noise;

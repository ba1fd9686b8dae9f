//! Files of tokens, and synthetic input. Nothing here knows of plans or nodes.

pub mod array;
mod noise;
pub mod npy;
mod sky;

pub use noise::Noise;
pub use sky::Sky;

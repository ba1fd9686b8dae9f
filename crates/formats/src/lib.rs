//! Files of tokens, telescopes' formats, and synthetic input. Nothing here knows of plans or nodes.

pub mod array;
pub mod dada;
pub mod durable;
mod error;
pub mod filterbank;
mod gaussian;
pub mod history;
mod noise;
pub mod npy;
mod observation;
pub mod overwrite;
mod reader;
mod sky;
pub mod spead;

pub use error::{Error, Problem};
pub use gaussian::Gaussian;
pub use jiff::Timestamp;
pub use noise::Noise;
pub use observation::Observation;
pub use reader::{Reader, has_extension};
pub use sky::Sky;

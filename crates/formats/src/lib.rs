//! Files of tokens, telescopes' formats, and synthetic input. Nothing here knows of plans or nodes.

pub mod array;
mod band;
pub mod beam_files;
mod burst;
pub mod dada;
pub mod durable;
mod error;
mod filterbank;
mod gaussian;
pub mod history;
mod labels;
mod noise;
pub mod npy;
mod observation;
pub mod overwrite;
mod reader;
mod sky;
pub mod spead;
mod strided;
mod time;

pub use band::Band;
pub use burst::{Burst, BurstError, DISPERSION_CONSTANT};
pub use error::{Error, Problem};
pub use gaussian::Gaussian;
pub use jiff::Timestamp;
pub use labels::{Labels, Timing};
pub use noise::Noise;
pub use observation::{Observation, Stated};
pub use reader::{Reader, has_extension};
pub use sky::Sky;
pub use time::{TimeError, parse_time};

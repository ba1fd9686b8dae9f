//! The VLBI Data Interchange Format: frames of one thread's samples, each with a header that says when they were taken.

mod coding;
mod decoder;
mod header;
mod index;
mod invalid;
mod rates;
mod reader;
mod scatter;

pub use decoder::Decoder;
pub(crate) use reader::Reader;

//! PSRDADA's files of voltages: a header of text, and then samples with time as the slowest axis.
//!
//! An observation is a row of *segments*, each with a header. Usually a file has one, but it may have several.

mod header;
mod layout;
mod observed;
mod reader;
mod writer;
mod written;

pub use reader::Reader;
pub use writer::{Writer, frequency_and_bandwidth};
pub(crate) use written::{beam_header, is_only_header, is_same_recording, with_file_size};

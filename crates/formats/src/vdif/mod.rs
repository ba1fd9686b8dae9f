//! The VLBI Data Interchange Format: frames of one thread's samples, each with a header that says when they were taken.

mod coding;
mod header;
mod index;
mod reader;

pub(crate) use reader::Reader;

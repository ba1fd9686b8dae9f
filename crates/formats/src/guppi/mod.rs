//! GUPPI RAW: blocks of channelised voltages, each after a header of FITS cards.

mod header;
mod reader;

pub(crate) use reader::Reader;

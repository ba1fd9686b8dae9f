//! All the work on a block that grows with its size. It needs nothing from the source, so any thread can do it.

use bytes::Bytes;
use retune_packing::Packing;

use crate::block::{Key, Label, checksum};
use crate::view::RunId;

/// Tokens that have been summed and packed, but have no name yet.
#[derive(Clone)]
pub struct Draft {
    pub(super) bytes: Bytes,
    pub(super) body: Bytes,
    crc: u32,
    body_crc: u32,
}

impl Draft {
    pub fn new(bytes: Bytes, packing: Packing) -> Draft {
        let (crc, body) = (checksum(&bytes), packing.pack(&bytes));
        let body_crc = if body.len() == bytes.len() { crc } else { checksum(&body) };
        Draft { bytes, body, crc, body_crc }
    }

    pub(super) fn label(&self, run: RunId, key: Key, incarnation: u32) -> Label {
        Label { run, key, incarnation, len: self.bytes.len(), crc: self.crc, body_crc: self.body_crc }
    }
}

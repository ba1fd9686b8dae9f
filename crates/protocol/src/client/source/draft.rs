//! All the work on a block that grows with its size. It needs nothing from the source, so any thread can do it.

use bytes::Bytes;
use crc_fast::Digest;
use retune_packing::Packing;

use crate::Incarnation;
use crate::model::block::{CHECKSUM, Key, Label};
use crate::model::view::RunId;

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
        let (mut plain_sum, mut body_sum) = (Digest::new(CHECKSUM), Digest::new(CHECKSUM));
        let body = packing.pack_showing(&bytes, |it| plain_sum.update(it), |it| body_sum.update(it));
        let crc = plain_sum.finalize() as u32;
        let (body, body_crc) = body.map_or((bytes.clone(), crc), |body| (body, body_sum.finalize() as u32));
        Draft { bytes, body, crc, body_crc }
    }

    pub(super) fn label(&self, run: RunId, key: Key, incarnation: Incarnation) -> Label {
        let (len, crc, body_crc) = (self.bytes.len(), self.crc, self.body_crc);
        Label { run, key, incarnation, len, crc, body_crc, digest: None }
    }
}

//! All the work on a block that grows with its size. It needs nothing from the source, so any thread can do it.

use bytes::Bytes;
use crc_fast::Digest;
use retune_packing::Packing;

use crate::Incarnation;
use crate::model::block::{CHECKSUM, FlagsForm, Key, Label};
use crate::model::content::{Content, with_list};
use crate::model::heads::HeadRequest;
use crate::model::view::RunId;

/// Tokens that have been summed and packed, but have no name yet.
#[derive(Clone)]
pub struct Draft {
    pub(super) content: Content,
    pub(super) body: Bytes,
    flags: FlagsForm,
    crc: u32,
    body_crc: u32,
}

impl Draft {
    pub fn new(content: impl Into<Content>, packing: Packing) -> Draft {
        let content: Content = content.into();
        let (bytes, (flags, list)) = (&content.bytes, content.flags.encode(content.len()));
        let (mut plain_sum, mut body_sum) = (Digest::new(CHECKSUM), Digest::new(CHECKSUM));
        let packed = packing.pack_showing(bytes, |it| plain_sum.update(it), |it| body_sum.update(it));
        plain_sum.update(&list);
        body_sum.update(&list);
        let crc = plain_sum.finalize() as u32;
        let (samples, body_crc) = packed.map_or((bytes.clone(), crc), |it| (it, body_sum.finalize() as u32));
        let body = with_list(samples, list);
        Draft { content, body, flags, crc, body_crc }
    }

    /// The request for a head that has its first `len` bytes.
    pub(super) fn head(&self, len: usize) -> HeadRequest {
        HeadRequest { len, crc: self.content.slice(0..len).checksum().1 }
    }

    pub(super) fn label(&self, run: RunId, key: Key, incarnation: Incarnation) -> Label {
        let &Draft { flags, crc, body_crc, .. } = self;
        Label { run, key, incarnation, len: self.content.len(), crc, body_crc, digest: None, flags }
    }
}

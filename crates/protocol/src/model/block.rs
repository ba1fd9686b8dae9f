//! Blocks: the only bytes that are precious, and so the only ones that must be on disk.

use std::ops::Range;

use bytes::Bytes;
use retune_compiler::NodeId;
use retune_packing::{cut, is_short_cut, is_whole, unpack};
use serde::{Deserialize, Serialize};

pub use crate::model::content::FlagsForm;
use crate::model::content::{BlockFlags, Content, with_list};
use crate::model::heads::HeadRequest;
use crate::model::view::RunId;
use crate::{Incarnation, ViewVersion};
use retune_graph::Position;

pub type Hash = [u8; 32];

/// Tables travel and rest in blocks of this size.
pub const TABLE_CHUNK: usize = crate::limits::TABLE_CHUNK_BYTES;
/// CRC-32C.
pub(crate) const CHECKSUM: crc_fast::CrcAlgorithm = crc_fast::CrcAlgorithm::Crc32Iscsi;

/// An index into the view's sources.
pub type SourceId = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key {
    Input {
        frame: u64,
        source: SourceId,
    },
    /// See [`crate::model::view::View::snapshot_revision`].
    Snapshot {
        position: Position,
        revision: usize,
        chunk: usize,
    },
    Table {
        hash: Hash,
        chunk: usize,
    },
    /// A result that a node has no memory for. Unlike the others it is not precious, and never leaves its node.
    Spill {
        number: u64,
    },
    /// A source's note for its successors. Of one source's notes, that with the greatest key stands.
    Handover {
        source: SourceId,
        incarnation: Incarnation,
        serial: u64,
    },
}

/// Says exactly what a block is. It is checksummed wherever it goes, which ties `crc` to the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Label {
    pub run: RunId,
    pub key: Key,
    /// Of the source that wrote it. Zero for snapshots and tables, which can only have one content.
    pub incarnation: Incarnation,
    /// In bytes. A source that flushes writes the start of a frame, and later a longer block over it.
    pub len: usize,
    /// Of those bytes, followed by any list of their flags.
    pub crc: u32,
    /// Of the *body*, which is the form in which it travels and rests: the bytes, which may be packed, and then that list.
    pub body_crc: u32,
    /// Of the body, if its source might have made two with the same checksum, as any may that is no member.
    pub digest: Option<Hash>,
    pub flags: FlagsForm,
}

impl Label {
    pub fn new(run: RunId, key: Key, incarnation: Incarnation, bytes: &[u8]) -> Label {
        let crc = checksum(bytes);
        Label {
            run,
            key,
            incarnation,
            len: bytes.len(),
            crc,
            body_crc: crc,
            digest: None,
            flags: FlagsForm::Absent,
        }
    }

    pub fn with_digest(self, body: &[u8]) -> Label {
        Label { digest: Some(blake3::hash(body).into()), ..self }
    }

    /// The length of its body, unless that is packed.
    pub fn plain_body_len(&self) -> usize {
        self.len.saturating_add(self.flags.list_len())
    }

    /// A body that [fits](Label::fits), without its list of flags.
    pub fn without_flags(&self, body: &Bytes) -> Bytes {
        body.slice(..body.len() - self.flags.list_len())
    }

    pub fn unpack(&self, body: &Bytes, wanted: Range<usize>) -> Bytes {
        unpack(&self.without_flags(body), self.len, wanted)
    }

    /// The first `len` bytes of a body that fits, with their flags.
    pub fn content(&self, body: &Bytes, len: usize) -> Content {
        let flags = self.flags_in(body).expect("the body fits");
        Content { bytes: self.unpack(body, 0..len), flags: flags.slice(0..len) }
    }

    fn flags_in(&self, body: &[u8]) -> Option<BlockFlags> {
        BlockFlags::decode(self.flags, &body[body.len().checked_sub(self.flags.list_len())?..], self.len)
    }

    /// Whether the body has a form that this block may have. Only input is ever packed, or has flags.
    pub fn fits(&self, body: &[u8]) -> bool {
        let Key::Input { .. } = self.key else {
            return body.len() == self.len && self.flags == FlagsForm::Absent;
        };
        let is_sound = |samples| is_whole(samples, self.len) || is_short_cut(samples, self.len);
        self.flags.suits(self.len)
            && self.flags_in(body).is_some()
            && is_sound(&body[..body.len() - self.flags.list_len()])
    }

    pub fn describes(&self, content: &Content) -> bool {
        (self.len, (self.flags, self.crc)) == (content.len(), content.checksum())
    }

    /// The body of the [head](crate::model::heads) that has the first `len` bytes of a body that fits, and the form of
    /// its flags. As a rule it is a slice of that body.
    pub(crate) fn head_body(&self, body: &Bytes, len: usize) -> (FlagsForm, Bytes) {
        let (form, list) = self.flags_in(body).expect("the body fits").slice(0..len).encode(len);
        let packed = cut(&self.without_flags(body), self.len, len).filter(|it| is_short_cut(it, len));
        (form, with_list(packed.unwrap_or_else(|| self.unpack(body, 0..len)), list))
    }

    /// The label of that head.
    pub(crate) fn head(&self, body: &Bytes, HeadRequest { len, crc }: HeadRequest) -> Label {
        let (flags, body) = self.head_body(body, len);
        let head = Label { len, crc, body_crc: checksum(&body), flags, ..*self };
        if self.digest.is_some() { head.with_digest(&body) } else { head }
    }

    /// Of two blocks with one key, the later begins with all of the earlier that was ever on two nodes.
    pub fn supersedes(&self, other: &Label) -> bool {
        (self.incarnation, self.len) > (other.incarnation, other.len)
    }

    /// For the disk. The last two fields are left out as far as they are empty, since earlier releases lacked them.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("a label always encodes");
        if self.flags == FlagsForm::Absent {
            bytes.pop();
            bytes.pop_if(|_| self.digest.is_none());
        }
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Option<Label> {
        postcard::from_bytes(&[bytes, &[0, 0]].concat()).ok()
    }
}

/// CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(CHECKSUM, bytes) as u32
}

/// A node that said it has a block, during one stretch of being up. Its word lapses with that stretch,
/// because it may come back with an old or empty disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub node: NodeId,
    pub since: ViewVersion,
}

/// A holder's signature under what it says it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub holder: Holder,
    /// The version of its roster.
    pub roster: ViewVersion,
    /// Whoever counts copies must have a view as new as this. It has that roster, or they might count a node that the
    /// rest of the cluster has written off. It also has each [adoption](crate::model::view::Adoptions) that overrules
    /// part of a block of the holder's, or they might take the whole of that block for replicated.
    pub needs_view: ViewVersion,
    /// Nothing that is made of the block goes to a reader under an older view, which may lack the end of an output.
    pub ending: ViewVersion,
}

/// One line of a node's inventory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub label: Label,
    /// How many of its bytes are known to have been synced on two nodes. Only those are computed from.
    pub replicated: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Short of memory or disk, or not yet part of this run. Try elsewhere, or later.
    NotNow,
    /// A later incarnation of the source has taken over.
    Fenced,
    /// The position already has other bytes.
    Different,
    /// The position has bytes already, and the node could get no copy of them to compare these with.
    NoCopy,
    /// What is left of the disk is kept for earlier input. That changes as the marks move.
    NoRoom,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_is_read_back_with_its_digest_and_flags_or_without() {
        let label = Label::new(RunId(1), Key::Input { frame: 2, source: 3 }, Incarnation(4), &[]);
        assert_eq!(label.encode(), [1, 0, 2, 3, 4, 0, 0, 0]);
        for label in [label, label.with_digest(&[])] {
            for flags in [FlagsForm::Absent, FlagsForm::AllReal, FlagsForm::Listed { len: 300 }] {
                assert_eq!(Label::decode(&Label { flags, ..label }.encode()), Some(Label { flags, ..label }));
            }
        }
    }
}

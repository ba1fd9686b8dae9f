//! How a source, which is no member and may be hostile, proves what it says.
//!
//! The view tells everybody each source's incarnation, so any caller with the right to feed could pose as it.
//! The opener therefore draws a secret, and shows it only to controllers and nodes. The view has its hash.
//!
//! To say that a block is on two nodes, it passes on their receipts. They are signed with a key that only members have.
//! So are the votes by which it shows that its jury has agreed to a block.

use retune_compiler::NodeId;
use serde::{Deserialize, Serialize};

use crate::model::block::{Label, Receipt};

/// It must be drawn apart from the seed of its source, which other callers can work out.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Secret(pub [u8; 16]);

/// The default is the hash of no secret.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretHash([u8; 16]);

/// The same on every node. The default will do where every caller is a member.
#[derive(Clone, Copy, Default)]
pub struct ReceiptKey(pub [u8; 32]);

/// A receipt for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedReceipt {
    pub receipt: Receipt,
    pub signature: [u8; 16],
}

/// A juror's word that it will agree to no other bytes in place of one block's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub node: NodeId,
    pub signature: [u8; 16],
}

impl ReceiptKey {
    pub(crate) fn vote(&self, label: Label, node: NodeId) -> Vote {
        // This is shorter than the text of a receipt for the same label, so neither passes for the other.
        let mut buffer = [0; 256];
        let text = postcard::to_slice(&(label, node), &mut buffer).expect("they are short");
        Vote { node, signature: first_half(blake3::keyed_hash(&self.0, text)) }
    }

    pub(crate) fn has_voted(&self, label: Label, vote: Vote) -> bool {
        u128::from_le_bytes(self.vote(label, vote.node).signature) == u128::from_le_bytes(vote.signature)
    }

    pub(crate) fn sign(&self, label: Label, receipt: Receipt) -> SignedReceipt {
        let mut buffer = [0; 256];
        let text = postcard::to_slice(&(label, receipt), &mut buffer).expect("they are short");
        SignedReceipt { receipt, signature: first_half(blake3::keyed_hash(&self.0, text)) }
    }

    pub(crate) fn has_signed(&self, label: Label, signed: SignedReceipt) -> bool {
        // As numbers, they take the same time to compare wherever they differ.
        let [ours, theirs] =
            [self.sign(label, signed.receipt), signed].map(|it| u128::from_le_bytes(it.signature));
        ours == theirs
    }
}

fn first_half(hash: blake3::Hash) -> [u8; 16] {
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl Secret {
    pub(crate) fn hash(self) -> SecretHash {
        SecretHash(first_half(blake3::hash(&self.0)))
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::block::{Holder, Key};
    use crate::model::view::RunId;
    use crate::{Incarnation, ViewVersion};

    #[test]
    fn a_signature_holds_for_one_key_one_block_and_one_holder() {
        let label = |bytes| Label::new(RunId(1), Key::Input { frame: 0, source: 0 }, Incarnation(1), bytes);
        let receipt = |node| Receipt {
            holder: Holder { node: NodeId(node), since: ViewVersion(1) },
            roster: ViewVersion(1),
            needs_view: ViewVersion(1),
            ending: ViewVersion(1),
        };
        let (key, block) = (ReceiptKey([1; 32]), label(b"samples"));
        let signed = key.sign(block, receipt(0));
        assert!(key.has_signed(block, signed) && !ReceiptKey::default().has_signed(block, signed));
        assert!(!key.has_signed(label(b"nonsense"), signed));
        assert!(!key.has_signed(block, SignedReceipt { receipt: receipt(1), ..signed }));
    }
}

//! Checks each chunk of a table against the hash of the whole.
//!
//! BLAKE3 is a Merkle tree, and a chunk is a subtree of it. So an entry lists the chunks' *chaining values*, which
//! anybody can merge into the hash. Two nodes can then never hold different contents under one hash.

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};

use super::TableEntry;
use crate::model::block::{Hash, TABLE_CHUNK};

const _: () = assert!(TABLE_CHUNK.is_power_of_two() && TABLE_CHUNK >= blake3::CHUNK_LEN);

impl TableEntry {
    /// One that is yet to be staged.
    pub fn new(update: u64, table: usize, contents: &[u8], origin: String) -> TableEntry {
        let (hash, chunk_hashes) = if contents.len() > TABLE_CHUNK {
            let chunks = contents.chunks(TABLE_CHUNK).enumerate();
            let hashes: Vec<Hash> = chunks.map(|(index, chunk)| chaining_value(index, chunk)).collect();
            (root(&hashes), hashes)
        } else {
            (blake3::hash(contents).into(), Vec::new())
        };
        TableEntry {
            update,
            table,
            hash,
            chunk_hashes,
            bytes: contents.len(),
            origin,
            from: None,
            expired: false,
        }
    }

    /// Whether `bytes` are chunk number `index` of the contents that have this entry's hash.
    pub(crate) fn has_chunk(&self, index: usize, bytes: &[u8]) -> bool {
        let fits = index < self.chunks() && bytes.len() == TABLE_CHUNK.min(self.bytes - index * TABLE_CHUNK);
        fits && match self.chunks() {
            1 => blake3::hash(bytes) == self.hash,
            chunks => {
                self.chunk_hashes.len() == chunks
                    && root(&self.chunk_hashes) == self.hash
                    && chaining_value(index, bytes) == self.chunk_hashes[index]
            }
        }
    }
}

fn chaining_value(index: usize, chunk: &[u8]) -> Hash {
    blake3::Hasher::new().set_input_offset((index * TABLE_CHUNK) as u64).update(chunk).finalize_non_root()
}

/// Of two or more chunks.
fn root(chunks: &[Hash]) -> Hash {
    let [left, right] = children(chunks);
    merge_subtrees_root(&left, &right, Mode::Hash).into()
}

/// The left one has the largest power of two that leaves some for the right.
fn children(chunks: &[Hash]) -> [Hash; 2] {
    <[_; 2]>::from(chunks.split_at(chunks.len().next_power_of_two() / 2)).map(|half| match half {
        [chunk] => *chunk,
        _ => {
            let [left, right] = children(half);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_chunks_of_the_hashed_contents_pass_whatever_the_entry_lists() {
        for len in [1, TABLE_CHUNK, TABLE_CHUNK + 1, 3 * TABLE_CHUNK, 5 * TABLE_CHUNK - 7] {
            let contents: Vec<u8> = (0..len).map(|byte| 1 + (byte % 251) as u8).collect();
            let (entry, zeros) = (TableEntry::new(0, 0, &contents, String::new()), vec![0; len]);
            assert_eq!(blake3::hash(&contents), entry.hash);
            let forged = TableEntry { hash: entry.hash, ..TableEntry::new(0, 0, &zeros, String::new()) };
            for (index, chunk) in contents.chunks(TABLE_CHUNK).enumerate() {
                assert!(entry.has_chunk(index, chunk) && !entry.has_chunk(index + 1, chunk));
                let zeros = &zeros[..chunk.len()];
                assert!(!entry.has_chunk(index, zeros) && !forged.has_chunk(index, zeros));
            }
        }
    }
}

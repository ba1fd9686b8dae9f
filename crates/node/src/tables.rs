//! Tables, put together from their blocks when a kernel has to be built.

use std::ops::Range;
use std::sync::Mutex;

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_exec::Tables;
use retune_graph::{Position, TableId};
use retune_protocol::block::{Hash, Label};
use retune_protocol::node::TableIndex;
use retune_store::DrivesReader;

use crate::lock;
use crate::reader::read;

pub struct StoredTables<'a> {
    index: &'a TableIndex,
    store: &'a DrivesReader,
    /// Several shards in a row usually want slices of the same rows.
    last: Mutex<Option<(Hash, Range<usize>, Bytes)>>,
    /// The next rows usually begin in it.
    last_chunk: Mutex<Option<(Label, Bytes)>>,
}

impl<'a> StoredTables<'a> {
    pub fn new(index: &'a TableIndex, store: &'a DrivesReader) -> Self {
        StoredTables { index, store, last: Mutex::default(), last_chunk: Mutex::default() }
    }

    /// A stretch within one chunk is not copied.
    fn assemble(&self, hash: &Hash, wanted: &Range<usize>) -> Option<Bytes> {
        let (mut joined, mut start) = (None, 0);
        for chunk in self.index.chunks.get(hash)? {
            let shared = wanted.start.max(start)..wanted.end.min(start + chunk.len);
            if !shared.is_empty() {
                let piece = self.chunk(chunk)?.slice(shared.start - start..shared.end - start);
                if shared == *wanted {
                    return Some(piece);
                }
                let joined = joined.get_or_insert_with(|| Buffer::new(wanted.len()));
                joined[shared.start - wanted.start..][..piece.len()].copy_from_slice(&piece);
            }
            start += chunk.len;
        }
        (start >= wanted.end).then(|| joined.map_or_else(Bytes::new, Buffer::freeze))
    }

    fn chunk(&self, label: &Label) -> Option<Bytes> {
        let mut last = lock(&self.last_chunk);
        last.take_if(|(held, _)| held != label);
        if last.is_none() {
            *last = Some((*label, read(self.store, label).ok()?));
        }
        last.as_ref().map(|(_, bytes)| bytes.clone())
    }
}

impl Tables for StoredTables<'_> {
    fn versions(&self, table: TableId) -> Vec<(Position, Hash)> {
        self.index.versions(table).to_vec()
    }

    fn contents(&self, hash: &Hash, bytes: Range<usize>) -> Option<Bytes> {
        let mut last = lock(&self.last);
        last.take_if(|(held, stretch, _)| held != hash || *stretch != bytes);
        if last.is_none() {
            *last = Some((*hash, bytes.clone(), self.assemble(hash, &bytes)?));
        }
        last.as_ref().map(|(_, _, bytes)| bytes.clone())
    }
}

//! Tables, put together from their blocks when a kernel has to be built.

use std::ops::Range;
use std::sync::Mutex;

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_exec::Tables;
use retune_graph::{Position, TableId};
use retune_protocol::block::Hash;
use retune_protocol::node::TableIndex;
use retune_store::Reader;

use crate::reader::read;

pub struct StoredTables<'a> {
    index: &'a TableIndex,
    store: &'a Reader,
    /// Several shards in a row usually want slices of the same rows.
    last: Mutex<Option<(Hash, Range<usize>, Bytes)>>,
}

impl<'a> StoredTables<'a> {
    pub fn new(index: &'a TableIndex, store: &'a Reader) -> Self {
        StoredTables { index, store, last: Mutex::default() }
    }

    fn assemble(&self, hash: &Hash, wanted: &Range<usize>) -> Option<Bytes> {
        let (mut bytes, mut start) = (Buffer::new(wanted.len()), 0);
        for chunk in self.index.chunks.get(hash)? {
            let shared = wanted.start.max(start)..wanted.end.min(start + chunk.len);
            if !shared.is_empty() {
                bytes[shared.start - wanted.start..][..shared.len()]
                    .copy_from_slice(&read(self.store, chunk).ok()?[shared.start - start..][..shared.len()]);
            }
            start += chunk.len;
        }
        (start >= wanted.end).then(|| bytes.freeze())
    }
}

impl Tables for StoredTables<'_> {
    fn versions(&self, table: TableId) -> Vec<(Position, Hash)> {
        self.index.versions[table.0].clone()
    }

    fn contents(&self, hash: &Hash, bytes: Range<usize>) -> Option<Bytes> {
        let mut last = self.last.lock().expect("a panic ends the process");
        last.take_if(|(held, stretch, _)| held != hash || *stretch != bytes);
        if last.is_none() {
            *last = Some((*hash, bytes.clone(), self.assemble(hash, &bytes)?));
        }
        last.as_ref().map(|(_, _, bytes)| bytes.clone())
    }
}

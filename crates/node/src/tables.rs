//! Tables, put together from their blocks when a kernel has to be built.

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
    /// Several shards in a row usually want slices of one table.
    last: Mutex<Option<(Hash, Bytes)>>,
}

impl<'a> StoredTables<'a> {
    pub fn new(index: &'a TableIndex, store: &'a Reader) -> Self {
        StoredTables { index, store, last: Mutex::default() }
    }

    fn assemble(&self, hash: &Hash) -> Option<Bytes> {
        let chunks = self.index.chunks.get(hash)?;
        let mut whole = Buffer::new(chunks.iter().map(|chunk| chunk.len).sum());
        let mut rest = &mut whole[..];
        for chunk in chunks {
            rest.split_off_mut(..chunk.len)?.copy_from_slice(&read(self.store, chunk)?);
        }
        Some(whole.freeze())
    }
}

impl Tables for StoredTables<'_> {
    fn versions(&self, table: TableId) -> Vec<(Position, Hash)> {
        self.index.versions[table.0].clone()
    }

    fn contents(&self, hash: &Hash) -> Option<Bytes> {
        let mut last = self.last.lock().expect("a panic ends the process");
        last.take_if(|(held, _)| held != hash);
        if last.is_none() {
            *last = Some((*hash, self.assemble(hash)?));
        }
        last.as_ref().map(|(_, bytes)| bytes.clone())
    }
}

//! A value as it arrives. Input may still be packed, since unpacking is a worker's job.

use bytes::Bytes;
use retune_graph::{Name, Part};
use retune_packing::unpack;

#[derive(Clone, Debug)]
pub struct Parcel {
    pub name: Name,
    /// Of the value, in bytes.
    pub(crate) len: usize,
    pub(crate) body: Bytes,
}

impl Parcel {
    pub fn open(&self) -> Part {
        Part { name: self.name.clone(), bytes: unpack(&self.body, self.len, 0..self.len) }
    }
}

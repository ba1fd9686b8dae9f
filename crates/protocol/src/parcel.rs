//! A value as it arrives. Input may still be packed, since unpacking is a worker's job.

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_graph::{Name, Part, gather};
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

/// The bytes of `name`, from parts that cover it. They are not copied if they lie in one stretch of the first.
pub(crate) fn assemble(parts: &[Part], name: &Name) -> Bytes {
    parts[0].stretch(name).unwrap_or_else(|| {
        let mut buffer = Buffer::new(parts[0].bytes.len() / parts[0].name.elements() * name.elements());
        gather(parts, name, &mut buffer);
        buffer.freeze()
    })
}

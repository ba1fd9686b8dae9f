//! A value as it arrives. Input may still be packed, since unpacking is a worker's job.

use bytes::Bytes;
use retune_graph::{Name, Packed, Part};
use retune_packing::unpack;

#[derive(Clone, Debug)]
pub struct PackedValue {
    pub name: Name,
    /// Of the value, in bytes.
    pub(crate) len: usize,
    pub(crate) body: Bytes,
}

impl PackedValue {
    pub fn open(&self) -> Part {
        Part { name: self.name.clone(), bytes: unpack(&self.body, self.len, 0..self.len) }
    }

    /// The same value, for a task to open as it needs.
    pub fn unopened(&self) -> Packed {
        Packed { name: self.name.clone(), len: self.len, body: self.body.clone() }
    }

    pub fn is_packed(&self) -> bool {
        self.body.len() != self.len
    }

    /// What it takes beyond the room that was made for its value. Packing makes a very small block longer.
    pub(crate) fn excess(&self) -> usize {
        self.body.len().saturating_sub(self.len)
    }

    /// The same value, opened at once if there is no room for its excess.
    pub(crate) fn within(self, has_room_for: impl FnOnce(usize) -> bool) -> PackedValue {
        if self.excess() == 0 || has_room_for(self.excess()) {
            self
        } else {
            PackedValue { body: self.open().bytes, ..self }
        }
    }
}

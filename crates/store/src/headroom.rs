//! The sums for the room that a store keeps for the records which let others be freed.

use crate::space::{Extent, pages};

/// Room that is kept for the favoured records. What they do not fill of it is the lowest free pages of the file, so it
/// is found again after a restart.
pub(crate) struct Headroom {
    pub is_favoured: fn(&[u8]) -> bool,
    pub pages: u64,
    /// So many free pages above those are kept for [urgent](crate::Store::write_urgently) records.
    pub urgent_pages: u64,
    /// The pages of the favoured records, until they can be used again.
    pub used: u64,
}

impl Headroom {
    pub fn share_of(&self, label: &[u8], extents: &[Extent]) -> u64 {
        if (self.is_favoured)(label) { pages(extents) } else { 0 }
    }

    pub fn unused_pages(&self) -> u64 {
        self.pages.saturating_sub(self.used).saturating_add(self.urgent_pages)
    }

    /// What records that can wait must leave of a file system that has not set the headroom aside.
    ///
    /// A favoured record goes to two stores, which may share the file system. So there is room for the other's too,
    /// unless this store would then hold so little that each favoured record freed next to nothing.
    pub fn pages_to_leave(&self, live_pages: u64) -> u64 {
        let little = self.urgent_pages.saturating_mul(2).max(self.pages / 2);
        let for_another = if live_pages.saturating_sub(self.used) < little { 0 } else { self.pages };
        self.unused_pages().saturating_add(for_another)
    }
}

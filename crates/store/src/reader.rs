//! Reading records.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use retune_buffer::{Buffer, PAGE};

use crate::disk::Disk;
use crate::journal::FIRST_EXTENT;
use crate::payload::Place;
use crate::{Error, Label, Record, Result};

/// [`Reader::unreadable`] keeps so many reads under way, of up to so many bytes each.
const CHECK_THREADS: usize = 8;
const CHECK_BYTES: usize = 512 << 10;

/// Reads records from any thread, while the store goes on writing.
#[derive(Clone)]
pub struct Reader {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) places: Arc<Mutex<BTreeMap<Label, Place>>>,
}

impl Reader {
    /// Reads from the disk and checks the payload. A corrupt record stays until it is freed or replaced.
    pub fn read(&self, label: &[u8]) -> Result<Record> {
        loop {
            let place = self.places().get(label).cloned().ok_or(Error::Missing)?;
            match place.read(&*self.disk) {
                Ok(payload) => return Ok(Record { label: label.into(), payload, checksum: place.checksum }),
                // It was freed or replaced while we read, and its pages have been used again.
                Err(_) if self.places().get(label) != Some(&place) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Reads every record once, and returns the labels of those that fail. Call it before the store is written to.
    ///
    /// Nothing less shows that the records are there. A copy of the file that was made while it was in use can have
    /// a sound journal, and any number of payloads from before or after it.
    pub fn unreadable(&self) -> BTreeSet<Label> {
        let places = self.places();
        let mut in_order = Vec::from_iter(places.iter());
        in_order.sort_by_key(|(_, place)| place.extents.first().map(|extent| extent.start));
        let next = AtomicUsize::new(0);
        let check = || {
            let mut scratch = Buffer::new(CHECK_BYTES);
            std::iter::from_fn(|| in_order.get(next.fetch_add(1, Ordering::Relaxed)))
                .filter(|(_, place)| !place.is_readable(&*self.disk, &mut scratch))
                .map(|&(label, _)| label.clone())
                .collect::<Vec<_>>()
        };
        std::thread::scope(|scope| {
            let threads = [(); CHECK_THREADS].map(|()| scope.spawn(check));
            threads.into_iter().flat_map(|thread| thread.join().expect("a check panicked")).collect()
        })
    }

    /// Fails if the disk cannot be read at all. One bad sector is not enough for that.
    pub(crate) fn check(&self) -> io::Result<()> {
        let mut page = Buffer::new(PAGE);
        self.disk
            .read(FIRST_EXTENT.start, &mut page)
            .or_else(|_| self.disk.read(FIRST_EXTENT.end - 1, &mut page))
    }

    pub(crate) fn holds(&self, label: &[u8]) -> bool {
        self.places().contains_key(label)
    }

    pub(crate) fn places(&self) -> MutexGuard<'_, BTreeMap<Label, Place>> {
        self.places.lock().expect("the index is consistent")
    }
}

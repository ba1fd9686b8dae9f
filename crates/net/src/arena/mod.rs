//! An arena: shared memory through which a dialler passes large bodies to a listener on its own machine.
//!
//! The link stays as it is, and carries every message. Only a body's bytes go round it, which saves encrypting them and
//! two passes through TCP. The dialler copies a body into the arena and sends its offset. The listener copies it out and
//! says so with its next message. A body that finds no room goes over the link, so nobody ever waits for the arena.
//!
//! The listener does not trust the dialler. It fixes the memory's size, and it checks and keeps only its own copy.

mod setup;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};

use memmap2::{MmapMut, MmapRaw};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub use self::setup::{offer, request};
use crate::{LinkError, cold};

/// Only the pages that have been used take memory.
const ARENA_BYTES: usize = 16 << 20;
/// A smaller body shares a record and a packet with its message.
const MIN_BODY_BYTES: usize = 16 << 10;
const MAX_BODIES: usize = 256;
const CACHE_LINE_BYTES: usize = 64;

pub enum Arena {
    Writer(Mutex<Writer>),
    Reader { memory: MmapRaw, _permit: OwnedSemaphorePermit },
}

/// The memory that a listener has for arenas. A dialler that finds it used up gets none.
pub struct Budget {
    free: Arc<Semaphore>,
    arenas: usize,
}

impl Budget {
    pub fn new(bytes: usize) -> Budget {
        let arenas = bytes / ARENA_BYTES;
        Budget { free: Arc::new(Semaphore::new(arenas)), arenas }
    }

    pub fn used_bytes(&self) -> usize {
        (self.arenas - self.free.available_permits()) * ARENA_BYTES
    }
}

pub struct Writer {
    memory: MmapMut,
    /// The start and the end of each body that has yet to be read.
    taken: BTreeMap<usize, usize>,
    /// Their starts, in the order in which they are read.
    order: VecDeque<usize>,
}

impl Arena {
    fn writer(memory: MmapMut) -> Arena {
        Arena::Writer(Mutex::new(Writer { memory, taken: BTreeMap::new(), order: VecDeque::new() }))
    }

    /// Copies a body in and gives its offset, unless it should go over the link.
    pub fn put(&self, body: &[u8]) -> Option<u32> {
        let Arena::Writer(writer) = self else { return None };
        let Writer { memory, taken, order } = &mut *writer.lock().unwrap();
        if body.len() < MIN_BODY_BYTES || order.len() == MAX_BODIES {
            return None;
        }
        // The lowest gap that fits is the likeliest to be in a cache.
        let mut start = 0;
        for (&next, &end) in taken.iter() {
            if start + body.len() <= next {
                break;
            }
            start = end.next_multiple_of(CACHE_LINE_BYTES);
        }
        memory.get_mut(start..start + body.len())?.copy_from_slice(body);
        taken.insert(start, start + body.len());
        order.push_back(start);
        Some(start as u32)
    }

    /// The listener has read the oldest body.
    pub fn release(&self) -> Result<(), LinkError> {
        let Arena::Writer(writer) = self else { return Err(MISUSE) };
        let Writer { taken, order, .. } = &mut *writer.lock().unwrap();
        taken.remove(&order.pop_front().ok_or(MISUSE)?);
        Ok(())
    }

    /// Copies bytes out, and shows the copy to `see` piece by piece. If the dialler changes them meanwhile, both get the
    /// same mixture, which is no worse than any other that it could send.
    #[allow(unsafe_code)]
    pub fn read(&self, offset: usize, into: &mut [u8], see: impl FnMut(&[u8])) -> Result<(), LinkError> {
        let Arena::Reader { memory, .. } = self else { return Err(MISUSE) };
        if offset.saturating_add(into.len()) > memory.len() {
            return Err(MISUSE);
        }
        // SAFETY: the bytes lie within the mapping, whose file cannot shrink.
        unsafe { cold::copy_shared(memory.as_ptr().add(offset), into, see) };
        Ok(())
    }
}

pub const MISUSE: LinkError = LinkError::Malformed("a reference to shared memory that is not there");

#[cfg(test)]
mod tests {
    use super::*;

    async fn pair() -> (Arena, Arena) {
        let (mut near, mut far) = tokio::io::duplex(64);
        let budget = Budget::new(ARENA_BYTES);
        let (writer, reader) = tokio::try_join!(request(&mut near), offer(&mut far, &budget)).unwrap();
        (writer.unwrap(), reader.unwrap())
    }

    #[tokio::test]
    async fn a_body_keeps_its_place_until_it_is_released() {
        let (writer, reader) = pair().await;
        let put = |mark: u8, units| {
            writer.put(&vec![mark; units * MIN_BODY_BYTES]).map(|at| at as usize / MIN_BODY_BYTES)
        };
        assert_eq!([put(1, 2), put(2, 1)], [Some(0), Some(2)]);
        writer.release().unwrap();
        assert_eq!([put(3, 3), put(4, 2)], [Some(3), Some(0)]);
        assert_eq!([put(0, 0), put(0, ARENA_BYTES / MIN_BODY_BYTES)], [None; 2]);
        let mut body = [0; MIN_BODY_BYTES];
        reader.read(2 * MIN_BODY_BYTES, &mut body, |_| {}).unwrap();
        assert!(body == [2; MIN_BODY_BYTES]);
    }

    #[tokio::test]
    async fn misuse_is_an_error() {
        let (writer, reader) = pair().await;
        assert!(writer.release().is_err() && reader.release().is_err());
        assert!(
            writer.read(0, &mut [0], |_| {}).is_err()
                && reader.read(ARENA_BYTES - 1, &mut [0; 2], |_| {}).is_err()
        );
    }

    #[tokio::test]
    async fn arenas_keep_within_their_budget() {
        let ((mut near, mut far), budget) = (tokio::io::duplex(64), Budget::new(ARENA_BYTES));
        let mut set_up = async || tokio::try_join!(request(&mut near), offer(&mut far, &budget)).unwrap();
        let first = set_up().await;
        assert!(budget.used_bytes() == ARENA_BYTES && matches!(set_up().await, (None, None)));
        drop(first);
        assert!(budget.used_bytes() == 0 && matches!(set_up().await, (Some(_), Some(_))));
    }
}

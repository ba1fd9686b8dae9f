//! One stretch of address space, lent out page by page and returned to the system chunk by chunk.
//!
//! The lowest gap that fits is always taken. That packs buffers onto pages that are already resident, and
//! leaves the top of the region empty and easy to release.

use std::alloc::{Layout, handle_alloc_error};
use std::collections::BTreeMap;
use std::ops::Range;
use std::ptr::{self, NonNull};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

use crate::PAGE;

/// The size of a huge page, which becomes resident and is released as a whole.
pub const CHUNK: usize = 2 << 20;
const CHUNK_PAGES: usize = CHUNK / PAGE;

#[derive(Clone, Copy, Default)]
struct Chunk {
    lent_pages: u16,
    resident: bool,
}

pub struct Region {
    base: NonNull<u8>,
    /// First page to number of pages. No two gaps touch.
    gaps: BTreeMap<usize, usize>,
    chunks: Vec<Chunk>,
    resident_chunks: usize,
}

// SAFETY: the region never reads or writes through its pointer.
unsafe impl Send for Region {}

impl Region {
    /// Reserves addresses for at least `bytes`. They cost no memory until used, and are never unmapped.
    pub fn reserve(bytes: usize) -> Region {
        let chunks = bytes.div_ceil(CHUNK);
        let (protection, flags) =
            (ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: a new mapping, at an address of the kernel's choice. The extra chunk lets us align it.
        let base = unsafe {
            let Ok(start) = mmap_anonymous(ptr::null_mut(), (chunks + 1) * CHUNK, protection, flags) else {
                handle_alloc_error(Layout::array::<u8>(bytes).expect("a size that fits in memory"))
            };
            let base = start.map_addr(|address| address.next_multiple_of(CHUNK));
            // Without huge pages we are only slower.
            #[cfg(target_os = "linux")]
            let _ = madvise(base, chunks * CHUNK, Advice::LinuxHugepage);
            NonNull::new_unchecked(base.cast())
        };
        let gaps = BTreeMap::from([(0, chunks * CHUNK_PAGES)]);
        Region { base, gaps, chunks: vec![Chunk::default(); chunks], resident_chunks: 0 }
    }

    pub fn resident(&self) -> usize {
        self.resident_chunks * CHUNK
    }

    pub fn contains(&self, start: NonNull<u8>) -> bool {
        start.addr().get().wrapping_sub(self.base.addr().get()) < self.chunks.len() * CHUNK
    }

    pub fn take(&mut self, pages: usize) -> Option<NonNull<u8>> {
        let (&first, _) = self.gaps.iter().find(|&(_, &gap)| gap >= pages)?;
        Some(self.lend(first, pages))
    }

    /// Takes the lowest chunk that is not resident.
    pub fn take_untouched(&mut self) -> Option<NonNull<u8>> {
        let index = self.chunks.iter().position(|chunk| !chunk.resident)?;
        Some(self.lend(index * CHUNK_PAGES, CHUNK_PAGES))
    }

    fn lend(&mut self, first: usize, pages: usize) -> NonNull<u8> {
        let (&start, &gap) = self.gaps.range(..=first).next_back().expect("the pages are idle");
        let after = (start + gap).checked_sub(first + pages).expect("the pages lie in one gap");
        self.gaps.remove(&start);
        let rests = [(start, first - start), (first + pages, after)];
        self.gaps.extend(rests.into_iter().filter(|&(_, pages)| pages > 0));
        for (index, count) in by_chunk(first..first + pages) {
            let chunk = &mut self.chunks[index];
            chunk.lent_pages += count;
            self.resident_chunks += usize::from(!chunk.resident);
            chunk.resident = true;
        }
        // SAFETY: every gap lies inside the mapping.
        unsafe { self.base.add(first * PAGE) }
    }

    pub fn give_back(&mut self, start: NonNull<u8>, pages: usize) {
        let first = (start.addr().get() - self.base.addr().get()) / PAGE;
        for (index, count) in by_chunk(first..first + pages) {
            self.chunks[index].lent_pages -= count;
        }
        let joined = pages + self.gaps.remove(&(first + pages)).unwrap_or(0);
        match self.gaps.range_mut(..first).next_back() {
            Some((&before, gap)) if before + *gap == first => *gap += joined,
            _ => drop(self.gaps.insert(first, joined)),
        }
    }

    /// Returns idle chunks to the system, the highest first, until `bytes` are gone. Says how many went.
    pub fn release(&mut self, bytes: usize) -> usize {
        let idle = self.chunks.iter_mut().enumerate().rev().filter(|(_, c)| c.resident && c.lent_pages == 0);
        let mut released = 0;
        for (index, chunk) in idle.take(bytes.div_ceil(CHUNK)) {
            #[cfg(target_os = "linux")]
            let advice = Advice::LinuxDontNeed;
            #[cfg(not(target_os = "linux"))]
            let advice = Advice::DontNeed;
            // SAFETY: no buffer lies in this chunk, so nobody sees its contents vanish.
            let _ = unsafe { madvise(self.base.add(index * CHUNK).as_ptr().cast(), CHUNK, advice) };
            chunk.resident = false;
            released += 1;
        }
        self.resident_chunks -= released;
        released * CHUNK
    }
}

/// Each chunk that `pages` touches, and how many of them lie in it.
fn by_chunk(pages: Range<usize>) -> impl Iterator<Item = (usize, u16)> {
    (pages.start / CHUNK_PAGES..pages.end.div_ceil(CHUNK_PAGES)).map(move |index| {
        let count = pages.end.min((index + 1) * CHUNK_PAGES) - pages.start.max(index * CHUNK_PAGES);
        (index, count as u16)
    })
}

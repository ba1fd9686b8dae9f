//! One stretch of address space, lent out page by page.
//!
//! The lowest gap that fits is always taken. That packs buffers onto pages that are already resident, and
//! leaves the top of the region empty and easy to release. Memory returns to the system in whole chunks where that is
//! enough, since they are huge pages. Otherwise the gaps between buffers return too.

use std::alloc::{Layout, handle_alloc_error};
use std::collections::BTreeMap;
use std::ops::Range;
use std::ptr::{self, NonNull};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

use crate::PAGE;

/// The size of a huge page.
pub const CHUNK: usize = 2 << 20;
const CHUNK_PAGES: usize = CHUNK / PAGE;

#[derive(Clone, Default)]
struct Chunk {
    lent_pages: usize,
    resident_pages: usize,
    /// Which pages are resident, once a gap has been released. Until then, the first touch brings in all of them.
    split: Option<Box<[bool; CHUNK_PAGES]>>,
}

pub struct Region {
    base: NonNull<u8>,
    /// First page to number of pages. No two gaps touch.
    gaps: BTreeMap<usize, usize>,
    chunks: Vec<Chunk>,
    resident_pages: usize,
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
            NonNull::new_unchecked(base.cast())
        };
        let gaps = BTreeMap::from([(0, chunks * CHUNK_PAGES)]);
        allow_huge_pages(base, 0..chunks, true);
        Region { base, gaps, chunks: vec![Chunk::default(); chunks], resident_pages: 0 }
    }

    pub fn resident(&self) -> usize {
        self.resident_pages * PAGE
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
        let index = self.chunks.iter().position(|chunk| chunk.resident_pages == 0)?;
        Some(self.lend(index * CHUNK_PAGES, CHUNK_PAGES))
    }

    fn lend(&mut self, first: usize, pages: usize) -> NonNull<u8> {
        let (&start, &gap) = self.gaps.range(..=first).next_back().expect("the pages are idle");
        let after = (start + gap).checked_sub(first + pages).expect("the pages lie in one gap");
        self.gaps.remove(&start);
        let rests = [(start, first - start), (first + pages, after)];
        self.gaps.extend(rests.into_iter().filter(|&(_, pages)| pages > 0));
        for (index, within) in by_chunk(first..first + pages) {
            let chunk = &mut self.chunks[index];
            chunk.lent_pages += within.len();
            let fresh = match &mut chunk.split {
                Some(resident) => set_all(&mut resident[within], true),
                None => CHUNK_PAGES - chunk.resident_pages,
            };
            chunk.resident_pages += fresh;
            self.resident_pages += fresh;
        }
        // SAFETY: every gap lies inside the mapping.
        unsafe { self.base.add(first * PAGE) }
    }

    pub fn give_back(&mut self, start: NonNull<u8>, pages: usize) {
        let first = (start.addr().get() - self.base.addr().get()) / PAGE;
        for (index, within) in by_chunk(first..first + pages) {
            self.chunks[index].lent_pages -= within.len();
        }
        let joined = pages + self.gaps.remove(&(first + pages)).unwrap_or(0);
        match self.gaps.range_mut(..first).next_back() {
            Some((&before, gap)) if before + *gap == first => *gap += joined,
            _ => drop(self.gaps.insert(first, joined)),
        }
    }

    /// Returns idle chunks to the system, the highest first, until `bytes` are gone. Says how many went.
    pub fn release(&mut self, bytes: usize) -> usize {
        let before = self.resident();
        for index in (0..self.chunks.len()).rev() {
            if before - self.resident() >= bytes {
                break;
            }
            let chunk = &mut self.chunks[index];
            if chunk.lent_pages == 0 && chunk.resident_pages > 0 {
                // SAFETY: no buffer lies in this chunk.
                unsafe { discard(self.base, index * CHUNK_PAGES..(index + 1) * CHUNK_PAGES) };
                self.resident_pages -= chunk.resident_pages;
                if std::mem::take(chunk).split.is_some() {
                    allow_huge_pages(self.base, index..index + 1, true);
                }
            }
        }
        before - self.resident()
    }

    /// The same for the idle pages of chunks that are partly lent. Those chunks are then no huge pages any more.
    pub fn release_gaps(&mut self, bytes: usize) -> usize {
        // The system would round up to its own larger pages, and wipe the buffer after the gap.
        if rustix::param::page_size() != PAGE {
            return 0;
        }
        let mut released = 0;
        for (index, within) in
            self.gaps.iter().rev().flat_map(|(&first, &gap)| by_chunk(first..first + gap).rev())
        {
            if released * PAGE >= bytes {
                break;
            }
            let chunk = &mut self.chunks[index];
            if chunk.lent_pages == 0 || chunk.lent_pages == chunk.resident_pages {
                continue;
            }
            let resident = chunk.split.get_or_insert_with(|| {
                // Otherwise the system would fill the gaps again, to make a huge page.
                allow_huge_pages(self.base, index..index + 1, false);
                Box::new([true; CHUNK_PAGES])
            });
            let gone = set_all(&mut resident[within.clone()], false);
            if gone > 0 {
                let first = index * CHUNK_PAGES;
                // SAFETY: no buffer lies in a gap.
                unsafe { discard(self.base, first + within.start..first + within.end) };
                chunk.resident_pages -= gone;
                released += gone;
            }
        }
        self.resident_pages -= released;
        released * PAGE
    }
}

/// Returns how many of the flags this has changed.
fn set_all(flags: &mut [bool], to: bool) -> usize {
    flags.iter_mut().map(|flag| usize::from(std::mem::replace(flag, to) != to)).sum()
}

/// Returns these pages of the region at `base` to the system.
///
/// # Safety
/// They must lie in the region and in no buffer, since their contents vanish.
unsafe fn discard(base: NonNull<u8>, pages: Range<usize>) {
    #[cfg(target_os = "linux")]
    let advice = Advice::LinuxDontNeed;
    #[cfg(not(target_os = "linux"))]
    let advice = Advice::DontNeed;
    // SAFETY: the caller's promise.
    let _ = unsafe { madvise(base.add(pages.start * PAGE).as_ptr().cast(), pages.len() * PAGE, advice) };
}

/// A failure is ignored: without huge pages we are only slower.
#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
fn allow_huge_pages(base: NonNull<u8>, chunks: Range<usize>, is_allowed: bool) {
    #[cfg(target_os = "linux")]
    {
        let advice = if is_allowed { Advice::LinuxHugepage } else { Advice::LinuxNoHugepage };
        let start = base.as_ptr().wrapping_add(chunks.start * CHUNK);
        // SAFETY: this advice changes no contents.
        let _ = unsafe { madvise(start.cast(), chunks.len() * CHUNK, advice) };
    }
}

/// Each chunk that `pages` touches, and which of its own pages they are.
fn by_chunk(pages: Range<usize>) -> impl DoubleEndedIterator<Item = (usize, Range<usize>)> {
    (pages.start / CHUNK_PAGES..pages.end.div_ceil(CHUNK_PAGES)).map(move |index| {
        let first = index * CHUNK_PAGES;
        (index, pages.start.saturating_sub(first)..(pages.end - first).min(CHUNK_PAGES))
    })
}

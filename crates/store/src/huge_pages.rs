//! Huge pages for a file in memory. Linux locks, copies and unlocks such a file page by page, so with small pages a
//! write takes over twice as long.

#![allow(unsafe_code)] // The request goes through a mapping of the file.

use std::fs::File;

pub const HUGE_PAGE: usize = 2 << 20;

/// Asks for the huge page at `offset`, which must lie within the file. Its contents stay as they are.
/// Linux before 6.1 cannot do this, an administrator may have forbidden it, and then we are only slower.
#[cfg(target_os = "linux")]
pub fn request(file: &File, offset: u64) {
    use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};

    const MADV_COLLAPSE: libc::c_int = 25;
    // SAFETY: the file is mapped inside addresses that we have just reserved. Nothing reads or writes through them.
    unsafe {
        let reserved =
            mmap_anonymous(std::ptr::null_mut(), 2 * HUGE_PAGE, ProtFlags::empty(), MapFlags::PRIVATE);
        let Ok(reserved) = reserved else { return };
        let aligned = reserved.map_addr(|address| address.next_multiple_of(HUGE_PAGE));
        let flags = MapFlags::SHARED | MapFlags::FIXED;
        if mmap(aligned, HUGE_PAGE, ProtFlags::READ, flags, file, offset).is_ok() {
            libc::madvise(aligned, HUGE_PAGE, MADV_COLLAPSE);
        }
        let _ = munmap(reserved, 2 * HUGE_PAGE);
    }
}

#[cfg(not(target_os = "linux"))]
pub fn request(_: &File, _: u64) {}

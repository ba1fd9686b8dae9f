//! Page-aligned buffers for bulk bytes, recycled through one pool for the whole process.
//!
//! A fresh page costs a fault and a clearing, which together take longer than receiving the bytes that will
//! fill it. So a dropped [`Buffer`] keeps its pages for the next one, whatever that one's size. Pages that
//! the recent past did not need go back to the system, so resident memory follows real use.
//!
//! ```
//! let mut buffer = retune_buffer::Buffer::new(5);
//! buffer.copy_from_slice(b"hello");
//! let bytes = buffer.freeze(); // The pages return to the pool with the last clone.
//! assert!(retune_buffer::is_aligned(&bytes));
//! ```

#![allow(unsafe_code)] // This crate hands out raw memory.

mod code;
mod cold;
mod pool;
mod region;

use std::fmt;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use bytes::Bytes;

pub use code::Code;
pub use pool::{Usage, limit, reserve, reserve_in_parallel, usage};

/// The alignment of every buffer, and the unit of its capacity. It suits direct disk I/O and any SIMD load.
pub const PAGE: usize = 4096;

/// Gives the free pages of the ordinary heap back to the system. By itself, glibc does so only at the heap's end.
pub fn trim_heap() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        unsafe extern "C" {
            safe fn malloc_trim(pad: usize) -> std::ffi::c_int;
        }
        malloc_trim(0);
    }
}

/// Whether `bytes` begins on a page, as direct disk I/O demands.
pub fn is_aligned(bytes: &[u8]) -> bool {
    bytes.as_ptr().addr().is_multiple_of(PAGE)
}

/// Bytes on pages of their own, of a length fixed at birth.
pub struct Buffer {
    start: NonNull<u8>,
    len: usize,
    pages: usize,
}

// SAFETY: a buffer is the only owner of its pages, as a `Box<[u8]>` is.
unsafe impl Send for Buffer {}
// SAFETY: a shared buffer gives only shared access.
unsafe impl Sync for Buffer {}

impl Buffer {
    /// `len` bytes that still hold whatever an earlier buffer left there. Overwrite all that you pass on.
    pub fn new(len: usize) -> Buffer {
        let pages = len.div_ceil(PAGE).max(1);
        Buffer { start: pool::take(pages), len, pages }
    }

    pub fn zeroed(len: usize) -> Buffer {
        let mut buffer = Buffer::new(len);
        buffer.fill(0);
        buffer
    }

    pub fn copy_of(bytes: &[u8]) -> Buffer {
        let mut buffer = Buffer::new(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }

    /// The bytes, and what follows them up to the end of their last page.
    pub fn padded_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref_mut`; the buffer owns whole pages.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.len.next_multiple_of(PAGE)) }
    }

    /// Shortens the buffer. It keeps all its pages.
    pub fn truncate(&mut self, len: usize) {
        self.len = self.len.min(len);
    }

    /// Makes the bytes immutable and cheap to share, without copying them.
    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        pool::give_back(self.start, self.pages);
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the pages stay mapped for ever, and anonymous memory is never uninitialised.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and the pool lends these pages to no one else until the buffer is dropped.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.len) }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl AsMut<[u8]> for Buffer {
    fn as_mut(&mut self) -> &mut [u8] {
        self
    }
}

impl From<Buffer> for Bytes {
    fn from(buffer: Buffer) -> Bytes {
        buffer.freeze()
    }
}

impl fmt::Debug for Buffer {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Buffer({} bytes)", self.len)
    }
}

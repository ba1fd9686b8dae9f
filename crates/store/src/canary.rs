//! Tells a disk that misreads from a file that is harmed.
//!
//! Both give wrong checksums. But a bad cable or controller also spoils a page that has only just been written. That
//! page, the canary, lies past the end of the file, where nothing can be lost, and is cut off again afterwards.

use std::cell::OnceCell;
use std::io;

use rand::RngCore;
use retune_buffer::{Buffer, PAGE};

use crate::disk::Disk;
use crate::journal::FIRST_EXTENT;
use crate::{Error, Result};

pub struct Canary<'a> {
    disk: &'a dyn Disk,
    /// The length of the file without it.
    end: u64,
    /// Drawn at the first check, since most starts need none.
    pattern: OnceCell<Pattern>,
    written: OnceCell<()>,
}

impl<'a> Canary<'a> {
    pub fn new(disk: &'a dyn Disk, end: u64) -> Canary<'a> {
        Canary { disk, end, pattern: OnceCell::new(), written: OnceCell::new() }
    }

    /// Fails unless the disk reads well at this moment.
    pub fn check(&self) -> Result<()> {
        let (page, pattern) = (self.end.max(FIRST_EXTENT.end), self.pattern.get_or_init(|| Pattern::new(1)));
        if self.written.get().is_none() {
            self.disk.write(page, &[pattern.pages(1)])?;
            self.disk.sync()?;
            self.written.get_or_init(|| ());
        }
        pattern.check(self.disk, page, 1)
    }
}

impl Drop for Canary<'_> {
    fn drop(&mut self) {
        if self.pattern.get().is_some() {
            self.disk.truncate(self.end);
        }
    }
}

/// Pages of random bytes, to write and read back.
pub struct Pattern(Buffer);

impl Pattern {
    pub fn new(pages: u64) -> Pattern {
        let mut buffer = Buffer::new(pages as usize * PAGE);
        rand::rng().fill_bytes(&mut buffer);
        Pattern(buffer)
    }

    /// The first so many pages.
    pub fn pages(&self, count: u64) -> &[u8] {
        &self.0[..count as usize * PAGE]
    }

    /// Fails unless the disk has those at `page`.
    pub fn check(&self, disk: &dyn Disk, page: u64, count: u64) -> Result<()> {
        let mut read = Buffer::new(count as usize * PAGE);
        disk.read(page, &mut read)?;
        if read[..] != *self.pages(count) {
            return Err(Error::Io(io::Error::other("the disk does not return what was written to it")));
        }
        Ok(())
    }
}

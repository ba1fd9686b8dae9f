//! A file of pages. Tests put a disk that loses and tears writes in its place.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use retune_buffer::{Buffer, PAGE};
use rustix::fs::{Advice, FallocateFlags, FsWord, OFlags, fadvise, fallocate, fstatfs, fstatvfs};
use rustix::io::{Errno, pwritev};

use crate::huge_pages::{self, HUGE_PAGE};
use crate::space::Extent;

const TMPFS: FsWord = 0x0102_1994;
/// Btrfs, ZFS and bcachefs. They need new room even to write a page again.
const COPY_ON_WRITE: [FsWord; 3] = [0x9123_683e, 0x2fc1_2fc1, 0xca45_1a4e];
/// The pages in a huge page.
const HUGE_PAGES: u64 = (HUGE_PAGE / PAGE) as u64;

/// Every slice is whole pages, and begins on a page in memory.
pub trait Disk: Send + Sync {
    fn pages(&self) -> io::Result<u64>;
    /// What lies past the end reads as zeros.
    fn read(&self, page: u64, into: &mut [u8]) -> io::Result<()>;
    fn write(&self, page: u64, slices: &[&[u8]]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
    /// How many pages the file system has left, for this file and all others.
    fn free_pages(&self) -> io::Result<u64>;
    /// How many of the file's pages can surely be written while the file system is full.
    fn rewritable_pages(&self) -> u64;
    /// Has the file system set room aside for the pages, if it can. What they read as does not change.
    fn allocate(&self, extent: Extent);
    /// Gives the pages back to the file system, if it can take them.
    fn discard(&self, extent: Extent);
    /// Cuts off all from this page on, if it can.
    fn truncate(&self, end: u64);
    fn is_in_memory(&self) -> bool;
    /// Writes zeros to pages past the end, so that later writes to them are quick.
    fn warm(&self, extent: Extent) -> io::Result<()> {
        write_zeros(self, extent)
    }
    /// Gives a fault time to pass.
    fn wait(&self, delay: Duration);
}

/// Blocks are the users' data, and other accounts on the machine have no right to them.
const OWNER_ONLY: u32 = 0o600;

/// Opens for direct I/O where the file system has it: that saves a copy, and keeps a backlog out of memory.
pub fn open(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false).mode(OWNER_ONLY);
    let file = match options.clone().custom_flags(OFlags::DIRECT.bits() as i32).open(path) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => options.open(path)?,
        other => other?,
    };
    // The process before us may have died between a write and its sync. Or its sync failed, and then the
    // kernel shows cached pages that the disk never got.
    file.sync_data()?;
    let _ = fadvise(&file, 0, None, Advice::DontNeed);
    Ok(file)
}

fn write_zeros(disk: &(impl Disk + ?Sized), extent: Extent) -> io::Result<()> {
    let pages_from = |page: u64| HUGE_PAGES.min(extent.end.saturating_sub(page)) as usize;
    let zeros = Buffer::zeroed(pages_from(extent.start) * PAGE);
    let mut starts = extent.clone().step_by(HUGE_PAGES as usize);
    starts.try_for_each(|page| disk.write(page, &[&zeros[..pages_from(page) * PAGE]]))
}

fn offset(page: u64) -> u64 {
    page * PAGE as u64
}

impl Disk for File {
    fn pages(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len() / PAGE as u64)
    }

    fn read(&self, page: u64, into: &mut [u8]) -> io::Result<()> {
        let mut done = 0;
        // A read that stops inside a page has met the end, and direct I/O could not go on from there.
        while done < into.len() && done.is_multiple_of(PAGE) {
            match self.read_at(&mut into[done..], offset(page) + done as u64) {
                Ok(0) => break,
                Ok(count) => done += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        into[done..].fill(0);
        Ok(())
    }

    fn write(&self, page: u64, slices: &[&[u8]]) -> io::Result<()> {
        let mut slices: Vec<_> = slices.iter().map(|slice| IoSlice::new(slice)).collect();
        let (mut rest, mut at) = (&mut slices[..], offset(page));
        while !rest.is_empty() {
            match pwritev(self, rest, at) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(count) => {
                    IoSlice::advance_slices(&mut rest, count);
                    at += count as u64;
                }
                Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn free_pages(&self) -> io::Result<u64> {
        let system = fstatvfs(self)?;
        Ok(system.f_bavail.saturating_mul(system.f_frsize) / PAGE as u64)
    }

    fn rewritable_pages(&self) -> u64 {
        let copies_on_write = fstatfs(self).is_ok_and(|system| COPY_ON_WRITE.contains(&system.f_type));
        let metadata = self.metadata().ok().filter(|_| !copies_on_write);
        metadata.map_or(0, |metadata| metadata.blocks() * 512 / PAGE as u64)
    }

    fn allocate(&self, extent: Extent) {
        let _ =
            fallocate(self, FallocateFlags::empty(), offset(extent.start), offset(extent.end - extent.start));
    }

    fn discard(&self, extent: Extent) {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _ = fallocate(self, punch, offset(extent.start), offset(extent.end - extent.start));
    }

    fn truncate(&self, end: u64) {
        let _ = self.set_len(offset(end));
    }

    fn is_in_memory(&self) -> bool {
        fstatfs(self).is_ok_and(|system| system.f_type == TMPFS)
    }

    fn warm(&self, extent: Extent) -> io::Result<()> {
        for page in (extent.start.next_multiple_of(HUGE_PAGES)..extent.end).step_by(HUGE_PAGES as usize) {
            let end = page + HUGE_PAGES;
            if end <= extent.end {
                write_zeros(self, end - 1..end)?;
                huge_pages::request(self, offset(page));
            }
        }
        write_zeros(self, extent)
    }

    fn wait(&self, delay: Duration) {
        std::thread::sleep(delay);
    }
}

/// Collects slices and their pages, and writes neighbours with one call.
#[derive(Default)]
pub struct Writes<'a>(Vec<(u64, &'a [u8])>);

impl<'a> Writes<'a> {
    /// Lays `slices`, one after the other, over `extents`.
    pub fn lay(&mut self, extents: &[Extent], slices: impl IntoIterator<Item = &'a [u8]>) {
        let (mut extents, mut room) = (extents.iter().cloned(), 0..0);
        for mut slice in slices {
            while !slice.is_empty() {
                if room.is_empty() {
                    room = extents.next().expect("room for every slice");
                }
                let (now, later) = slice.split_at(slice.len().min(offset(room.end - room.start) as usize));
                self.0.push((room.start, now));
                room.start += (now.len() / PAGE) as u64;
                slice = later;
            }
        }
    }

    pub fn write_and_sync(mut self, disk: &dyn Disk) -> io::Result<()> {
        self.0.sort_by_key(|&(page, _)| page);
        for run in self.0.chunk_by(|a, b| a.0 + (a.1.len() / PAGE) as u64 == b.0) {
            disk.write(run[0].0, &run.iter().map(|&(_, slice)| slice).collect::<Vec<_>>())?;
        }
        disk.sync()
    }
}

/// Fills `into` from `extents`, which together have its size.
pub fn gather(disk: &dyn Disk, extents: &[Extent], mut into: &mut [u8]) -> io::Result<()> {
    for extent in extents {
        let (now, later) = into.split_at_mut(offset(extent.end - extent.start) as usize);
        disk.read(extent.start, now)?;
        into = later;
    }
    Ok(())
}

//! A disk in memory that does everything a real one may do between two syncs.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use rand::Rng;
use retune_buffer::{PAGE, is_aligned};

use crate::disk::Disk;
use crate::space::Extent;

#[derive(Default)]
pub struct FrailDisk(Mutex<State>, Mutex<()>);

#[derive(Default)]
pub struct State {
    /// What reads see.
    pub cache: Vec<u8>,
    /// What a power cut leaves.
    platter: Vec<u8>,
    dirty: BTreeSet<usize>,
    /// After this many more writes and syncs, all of them fail.
    pub calls_left: Option<u32>,
    /// Pages from here on find the file system full.
    pub full_from: Option<u64>,
    /// Whether the file system sets nothing aside, as one without `fallocate` does.
    pub cannot_allocate: bool,
    pub bad_reads: Option<BadReads>,
    pub syncs: u64,
    pub bytes_read: usize,
}

/// A spell of reads that fail, although the bytes on the disk are sound.
pub struct BadReads {
    /// It begins after this many more reads.
    pub after: u32,
    /// It ends once the store has waited for this long.
    pub duration: Duration,
    /// Whether reads return wrong bytes, or else an error.
    pub garbles: bool,
    /// Reads that begin at other pages are sound.
    pub pages: Extent,
    pub hits: u32,
}

impl FrailDisk {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    /// No sync begins while it is held.
    pub fn gate(&self) -> MutexGuard<'_, ()> {
        self.1.lock().unwrap()
    }
}

impl State {
    /// Each unsynced page arrives, vanishes, arrives in part or is scrambled. After a failed sync the cache
    /// goes on showing it all the same, as Linux does.
    pub fn lose_unsynced(&mut self, random: &mut impl Rng) {
        self.platter.resize(self.cache.len(), 0);
        let arrives = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        for at in std::mem::take(&mut self.dirty).into_iter().map(|page| page * PAGE) {
            let (new, old) = (&self.cache[at..at + PAGE], &mut self.platter[at..at + PAGE]);
            match random.random_range(0..3) {
                _ if random.random_bool(arrives) => old.copy_from_slice(new),
                0 => random.fill(old),
                1 => old[..512].copy_from_slice(&new[..512]),
                _ => {}
            }
        }
    }

    pub fn cut_power(&mut self, random: &mut impl Rng) {
        self.lose_unsynced(random);
        self.cache = self.platter.clone();
        self.calls_left = None;
    }

    fn call(&mut self) -> io::Result<()> {
        match &mut self.calls_left {
            Some(0) => return Err(io::Error::other("injected")),
            Some(left) => *left -= 1,
            None => {}
        }
        Ok(())
    }
}

impl Disk for FrailDisk {
    fn is_in_memory(&self) -> bool {
        true
    }

    fn pages(&self) -> io::Result<u64> {
        Ok((self.state().cache.len() / PAGE) as u64)
    }

    fn read(&self, page: u64, into: &mut [u8]) -> io::Result<()> {
        let mut state = self.state();
        state.bytes_read += into.len();
        let there = state.cache.get(page as usize * PAGE..).unwrap_or_default();
        let count = there.len().min(into.len());
        into[..count].copy_from_slice(&there[..count]);
        into[count..].fill(0);
        match state
            .bad_reads
            .as_mut()
            .filter(|spell| !spell.duration.is_zero() && spell.pages.contains(&page))
        {
            Some(spell) if spell.after > 0 => spell.after -= 1,
            Some(spell) => {
                spell.hits += 1;
                into[0] ^= 1;
                if !spell.garbles {
                    return Err(io::Error::other("injected"));
                }
            }
            None => {}
        }
        Ok(())
    }

    fn wait(&self, delay: Duration) {
        if let Some(spell) = &mut self.state().bad_reads {
            spell.duration = spell.duration.saturating_sub(delay);
        }
    }

    fn write(&self, page: u64, slices: &[&[u8]]) -> io::Result<()> {
        assert!(slices.iter().all(|slice| is_aligned(slice) && slice.len().is_multiple_of(PAGE)));
        let mut state = self.state();
        state.call()?;
        for (page, bytes) in (page as usize..).zip(slices.iter().flat_map(|slice| slice.chunks(PAGE))) {
            if state.full_from.is_some_and(|full| page as u64 >= full) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            let len = state.cache.len().max((page + 1) * PAGE);
            state.cache.resize(len, 0);
            state.cache[page * PAGE..][..PAGE].copy_from_slice(bytes);
            state.dirty.insert(page);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        drop(self.gate());
        let state = &mut *self.state();
        state.call()?;
        state.syncs += 1;
        state.platter.resize(state.cache.len(), 0);
        for at in std::mem::take(&mut state.dirty).into_iter().map(|page| page * PAGE) {
            state.platter[at..at + PAGE].copy_from_slice(&state.cache[at..at + PAGE]);
        }
        Ok(())
    }

    fn truncate(&self, end: u64) {
        let state = &mut *self.state();
        state.cache.truncate(end as usize * PAGE);
        state.platter.truncate(end as usize * PAGE);
        state.dirty.retain(|&page| page < end as usize);
    }

    fn free_pages(&self) -> io::Result<u64> {
        let len = self.rewritable_pages();
        Ok(self.state().full_from.unwrap_or(u64::MAX).saturating_sub(len))
    }

    fn rewritable_pages(&self) -> u64 {
        let state = self.state();
        let is_allocated = |page: &&[u8]| !state.cannot_allocate || page.iter().any(|&byte| byte != 0);
        state.cache.chunks(PAGE).filter(is_allocated).count() as u64
    }

    fn allocate(&self, extent: Extent) {
        let state = &mut *self.state();
        let end = extent.end.min(state.full_from.unwrap_or(u64::MAX)) as usize * PAGE;
        state.cache.resize(state.cache.len().max(end), 0);
    }

    fn discard(&self, extent: Extent) {
        let state = &mut *self.state();
        for bytes in [&mut state.cache, &mut state.platter] {
            let end = bytes.len().min(extent.end as usize * PAGE);
            bytes[end.min(extent.start as usize * PAGE)..end].fill(0);
        }
    }
}

//! What is on the disk, what is not yet safe there, and how it misbehaves.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Result;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::time::Duration;

use nix::errno::Errno;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

/// A write tears only at multiples of this.
const SECTOR: u64 = 512;

pub struct Medium {
    pub full: bool,
    pub failing_syncs: bool,
    /// Bytes a second.
    pub rate: Option<f64>,
    /// By inode.
    unsynced: BTreeMap<u64, Unsynced>,
    rng: ChaCha8Rng,
}

struct Unsynced {
    file: Arc<File>,
    synced_length: u64,
    /// Where each write went and what it replaced, oldest first.
    writes: Vec<(u64, Vec<u8>)>,
}

impl Medium {
    pub(super) fn new(seed: u64) -> Medium {
        let rng = crate::scenario::dice(seed, "power loss");
        Medium { full: false, failing_syncs: false, rate: None, unsynced: BTreeMap::new(), rng }
    }

    /// Each write since its file's last sync vanishes, tears or survives, with no regard to order.
    /// The writer must be dead by now.
    pub fn lose_power(&mut self) -> Result<()> {
        for unsynced in std::mem::take(&mut self.unsynced).into_values() {
            let share = [1.0, 0.7][self.rng.random_range(0..2)];
            unsynced.lose(share, &mut self.rng)?;
        }
        Ok(())
    }

    pub(super) fn claim_space(&self) -> Result<()> {
        if self.full { Err(Errno::ENOSPC.into()) } else { Ok(()) }
    }

    pub(super) fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(self.rate.map_or(0.0, |rate| bytes as f64 / rate))
    }

    pub(super) fn write(&mut self, file: &Arc<File>, offset: u64, bytes: &[u8], sync: bool) -> Result<()> {
        self.claim_space()?;
        if sync && self.failing_syncs {
            return Err(Errno::EIO.into());
        }
        let metadata = file.metadata()?;
        let fresh = || Unsynced { file: file.clone(), synced_length: metadata.len(), writes: vec![] };
        let unsynced = self.unsynced.entry(metadata.ino()).or_insert_with(fresh);
        if sync {
            unsynced.keep(offset, bytes);
        } else {
            let mut old = vec![0; bytes.len()];
            file.read_at(&mut old, offset)?;
            unsynced.writes.push((offset, old));
        }
        file.write_all_at(bytes, offset)
    }

    /// As in Linux, the writes of a failed sync are gone, and the next sync does not bring them back.
    pub(super) fn sync(&mut self, file: &File) -> Result<()> {
        let unsynced = self.unsynced.remove(&file.metadata()?.ino());
        if !self.failing_syncs {
            return Ok(());
        }
        unsynced.into_iter().try_for_each(|unsynced| unsynced.lose(1.0, &mut self.rng))?;
        Err(Errno::EIO.into())
    }

    /// Lets go of files that have been removed.
    pub(super) fn tidy(&mut self) {
        self.unsynced
            .retain(|_, unsynced| unsynced.file.metadata().is_ok_and(|metadata| metadata.nlink() > 0));
    }
}

impl Unsynced {
    /// Makes these bytes safe, though earlier writes to the same place are not.
    fn keep(&mut self, offset: u64, bytes: &[u8]) {
        let end = offset + bytes.len() as u64;
        self.synced_length = self.synced_length.max(end);
        for (start, old) in &mut self.writes {
            if let Some(shared) = retune_graph::overlap(&(offset..end), &(*start..*start + old.len() as u64))
            {
                let within = |base: u64| (shared.start - base) as usize..(shared.end - base) as usize;
                old[within(*start)].copy_from_slice(&bytes[within(offset)]);
            }
        }
    }

    /// Takes back so great a share of the writes whole, and tears half of the rest.
    fn lose(self, share: f64, rng: &mut impl Rng) -> Result<()> {
        let length = self.file.metadata()?.len();
        for (offset, old) in self.writes.iter().rev() {
            let lost = if rng.random_bool(share) { 1.0 } else { [0.0, 0.5][rng.random_range(0..2)] };
            let (head, rest) = old.split_at(old.len().min((SECTOR - offset % SECTOR) as usize));
            let mut at = *offset;
            for sector in [head].into_iter().chain(rest.chunks(SECTOR as usize)) {
                if rng.random_bool(lost) {
                    self.file.write_all_at(sector, at)?;
                }
                at += sector.len() as u64;
            }
        }
        self.file.set_len(if rng.random_bool(share) { length.min(self.synced_length) } else { length })
    }
}

//! A disk that can fail, as a FUSE layer under a data folder.
//!
//! `kill -9` keeps the page cache, so it cannot show whether a program syncs before it acknowledges. This
//! layer remembers what every write replaced until the file is synced, and a power loss puts that back.
//! Creating, renaming and removing files count as durable at once.

mod layer;
mod medium;

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result};

pub use medium::Medium;

/// Mounted until dropped.
pub struct FaultyDisk {
    medium: Arc<Mutex<Medium>>,
    _session: fuser::BackgroundSession,
}

impl FaultyDisk {
    /// Shows the files of `backing` at `folder`. The seed decides which writes a power loss takes.
    pub fn mount(backing: &Path, folder: &Path, seed: u64) -> Result<FaultyDisk> {
        std::fs::create_dir_all(backing)?;
        std::fs::create_dir_all(folder)?;
        let medium = Arc::new(Mutex::new(Medium::new(seed)));
        let mut config = fuser::Config::default();
        if nix::unistd::geteuid().is_root() {
            // Under network faults each process has another group id, which FUSE takes for a stranger's.
            config.acl = fuser::SessionACL::RootAndOwner;
        }
        let session = fuser::spawn_mount(layer::Layer::new(backing, medium.clone()), folder, &config);
        let session =
            session.context("cannot mount FUSE, which disk faults need; install `fuse3`, or run as root")?;
        Ok(FaultyDisk { medium, _session: session })
    }

    pub fn medium(&self) -> MutexGuard<'_, Medium> {
        self.medium.lock().expect("the layer does not panic")
    }
}

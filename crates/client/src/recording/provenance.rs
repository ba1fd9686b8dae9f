//! A file knows how many tokens it has, but not of which stream or from where. That is kept in a hidden
//! file beside it, its *provenance*, by which a later recording can tell that it should go on.

use std::fs::File;
use std::path::{Path, PathBuf};

use retune_formats::durable::{replace, sync_folder};
use retune_graph::Slice;
use serde::{Deserialize, Serialize};

use super::failed;
use crate::{Error, Result};

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Provenance {
    pub run: String,
    pub output: String,
    /// The number of the file's first token.
    pub first: u64,
    pub slice: Slice,
}

impl Provenance {
    fn beside(path: &Path) -> PathBuf {
        path.with_file_name(format!(".{}.retune", path.file_name().unwrap_or_default().display()))
    }

    pub fn read(path: &Path) -> Option<Provenance> {
        toml::from_str(&std::fs::read_to_string(Provenance::beside(path)).ok()?).ok()
    }

    pub fn remove(path: &Path) -> Result<()> {
        let path = Provenance::beside(path);
        if path.exists() {
            std::fs::remove_file(&path).and_then(|()| sync_folder(&path)).map_err(failed(&path))
        } else {
            Ok(())
        }
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let (path, text) = (Provenance::beside(path), toml::to_string(self).expect("it is plain data"));
        replace(&path, |draft| std::fs::write(draft, text)).map_err(failed(&path))
    }
}

/// Keeps other recordings off the file for as long as the handle lives, and says whether it has any contents.
pub(super) fn lock(path: &Path) -> Result<(File, bool)> {
    let file = File::options().append(true).create(true).open(path).map_err(failed(path))?;
    // Some network file systems have no locks, which is no reason to refuse them.
    if let Err(std::fs::TryLockError::WouldBlock) = file.try_lock() {
        return Err(Error::Invalid(format!("another reader is writing {}", path.display())));
    }
    let has_contents = file.metadata().map_err(failed(path))?.len() > 0;
    Ok((file, has_contents))
}

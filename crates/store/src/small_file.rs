//! A few bytes that are replaced as a whole.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use crate::lock::sync_folder;
use crate::retry::Retry;
use crate::seal::{seal, unseal};
use crate::{Error, Result};

/// A small file in a folder. A power cut leaves its old contents or its new ones.
///
/// It holds them twice, so that one flipped bit loses nothing.
#[derive(Clone, Debug)]
pub struct SmallFile {
    dir: PathBuf,
    name: &'static str,
}

impl SmallFile {
    pub fn named(dir: &Path, name: &'static str) -> SmallFile {
        SmallFile { dir: dir.into(), name }
    }

    /// `None` if nothing was ever saved.
    pub fn load(&self) -> Result<Option<Vec<u8>>> {
        Retry::brief(&std::thread::sleep, None).read(|| self.read())
    }

    fn read(&self) -> Result<Option<Vec<u8>>> {
        let bytes = match fs::read(self.dir.join(self.name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        let body = match unseal(&bytes) {
            Err(Error::Corrupt) => unseal(&bytes[bytes.len() / 2..]),
            other => other,
        };
        Ok(Some(body?.to_vec()))
    }

    /// Returns once `bytes` are synced.
    pub fn save(&self, bytes: &[u8]) -> Result<()> {
        let draft = self.dir.join(self.name).with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&seal(bytes).repeat(2))?;
        file.sync_all()?;
        fs::rename(draft, self.dir.join(self.name))?;
        Ok(sync_folder(&self.dir)?)
    }
}

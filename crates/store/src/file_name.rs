//! An open file outlives its name, but what is written to it then is lost at the next start.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{AtFlags, Stat, statat};
use rustix::io::Errno;

/// A name in a folder, and the file that had it when it was opened. The folder may move, since that loses nothing.
pub struct FileName {
    folder: File,
    name: &'static str,
    file: Stat,
}

impl FileName {
    pub fn of(folder: &Path, name: &'static str) -> io::Result<FileName> {
        let folder = File::open(folder)?;
        Ok(FileName { file: statat(&folder, name, AtFlags::empty())?, folder, name })
    }

    /// Fails unless the same file still has the name.
    pub fn check(&self) -> io::Result<()> {
        match statat(&self.folder, self.name, AtFlags::empty()) {
            Ok(file) if (file.st_dev, file.st_ino) == (self.file.st_dev, self.file.st_ino) => Ok(()),
            Ok(_) | Err(Errno::NOENT) => {
                let why = format!("the file `{}` has been deleted or replaced", self.name);
                Err(io::Error::new(io::ErrorKind::NotFound, why))
            }
            Err(error) => Err(error.into()),
        }
    }
}

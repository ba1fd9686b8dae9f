//! The file that a dump is written to until it is whole.

use std::fs::Permissions;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, RenameFlags, linkat, open, renameat_with};
use tempfile::{Builder, TempPath};

/// As for any new file, the umask then decides who may read it.
const MODE: u32 = 0o666;

/// A file in the dump's folder that no other dump has. It is deleted when dropped.
pub enum Draft {
    Named(TempPath),
    /// The system deletes it even if the process is killed.
    Unnamed {
        _file: OwnedFd,
        link: PathBuf,
    },
}

impl Draft {
    pub fn named(dump: &Path) -> io::Result<Draft> {
        let file = beside(dump, |names, folder| {
            names.permissions(Permissions::from_mode(MODE)).tempfile_in(folder)
        })?;
        Ok(Draft::Named(file.into_temp_path()))
    }

    /// `None` where the file system has no such files, as with NFS.
    pub fn unnamed(dump: &Path) -> Option<Draft> {
        let file =
            open(dump.parent()?, OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC, Mode::from(MODE)).ok()?;
        let link = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
        link.exists().then_some(Draft::Unnamed { _file: file, link })
    }

    pub fn path(&self) -> &Path {
        match self {
            Draft::Named(path) => path,
            Draft::Unnamed { link, .. } => link,
        }
    }

    /// Returns a name under which it stays.
    pub fn keep(self, dump: &Path) -> io::Result<PathBuf> {
        let path = match self {
            Draft::Named(path) => path,
            Draft::Unnamed { _file, link } => {
                let name = |path: &Path| Ok(linkat(CWD, &link, CWD, path, AtFlags::SYMLINK_FOLLOW)?);
                beside(dump, |names, folder| names.make_in(folder, name))?.into_temp_path()
            }
        };
        Ok(path.keep()?)
    }
}

/// Names a draft in one step, unless a file has that name. Returns whether it did.
pub fn rename_if_free(draft: &Path, dump: &Path) -> bool {
    // NFS has no such rename, but it has links.
    let link = || std::fs::hard_link(draft, dump).map(|()| drop(std::fs::remove_file(draft)));
    renameat_with(CWD, draft, CWD, dump, RenameFlags::NOREPLACE).is_ok() || link().is_ok()
}

/// Gives `make` the pattern of a draft's name, and its folder.
fn beside<T>(dump: &Path, make: impl FnOnce(&mut Builder, &Path) -> T) -> T {
    let prefix = format!("{}.", dump.file_name().unwrap_or_default().display());
    make(Builder::new().prefix(&prefix).suffix(".part"), dump.parent().unwrap_or(dump))
}

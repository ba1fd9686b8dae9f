//! Making files survive a power cut.

use std::fs::File;
use std::io;
use std::path::Path;

/// Without this a new file can vanish, however well its contents were synced.
pub fn sync_folder(of: &Path) -> io::Result<()> {
    File::open(std::path::absolute(of)?.parent().unwrap_or(of))?.sync_all()
}

/// Has `write` make a draft, which then takes the place of `path`. No crash leaves half a file there.
pub fn replace<E: From<io::Error>>(path: &Path, write: impl FnOnce(&Path) -> Result<(), E>) -> Result<(), E> {
    let draft = path.with_extension(format!("draft{}", std::process::id()));
    write(&draft)?;
    File::open(&draft)?.sync_all()?;
    std::fs::rename(&draft, path)?;
    Ok(sync_folder(path)?)
}

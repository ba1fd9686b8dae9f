//! Making files survive a power cut.

use std::fs::File;
use std::io;
use std::path::Path;

/// Without this a new file can vanish, however well its contents were synced.
pub fn sync_folder(of: &Path) -> io::Result<()> {
    match File::open(std::path::absolute(of)?.parent().unwrap_or(of))?.sync_all() {
        // Some folders cannot be synced, such as the one through which a file without a name is opened.
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        synced => synced,
    }
}

/// Has `write` make a draft, which then takes the place of `path`. No crash leaves half a file there.
pub fn replace<E: From<io::Error>>(path: &Path, write: impl FnOnce(&Path) -> Result<(), E>) -> Result<(), E> {
    replace_through(&path.with_extension(format!("draft{}", std::process::id())), path, write)
}

/// The same for the only writer of `path`. If it always uses one `draft`, its crashes leave no more than that behind.
pub fn replace_through<E: From<io::Error>>(
    draft: &Path,
    path: &Path,
    write: impl FnOnce(&Path) -> Result<(), E>,
) -> Result<(), E> {
    write(draft)?;
    File::open(draft)?.sync_all()?;
    std::fs::rename(draft, path)?;
    Ok(sync_folder(path)?)
}

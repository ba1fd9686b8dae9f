//! The checks that a command makes before it writes a file.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use miette::{IntoDiagnostic, Result, bail};
use retune_formats::has_extension;
use retune_formats::overwrite::{Lock, holds_data, provenance_path};

/// Refuses a name that promises some other format than these. A device such as `/dev/null` promises none.
pub fn expect_extension(path: &Path, extensions: &[&str]) -> Result<()> {
    let is_device = path.exists() && !path.is_file() && !path.is_dir();
    if is_device || extensions.iter().any(|extension| has_extension(path, extension)) {
        return Ok(());
    }
    bail!(
        help = format!("give a name that ends in .{}", extensions.join(" or .")),
        "this command cannot write the format that the name {} stands for",
        path.display()
    )
}

/// Refuses a file that holds data, unless `force`. A file that another command is writing is always refused.
/// The answer stays true only for as long as the lock is kept.
pub fn claim(path: &Path, force: bool) -> Result<Lock> {
    let lock = Lock::take(path).into_diagnostic()?;
    if !force && holds_data(path) {
        bail!(
            help = "name another file, or add --force to overwrite it",
            "{} already exists",
            path.display()
        );
    }
    Ok(lock)
}

pub fn is_same_file(a: &Path, b: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|file| (file.dev(), file.ino()));
    let place = |path: &Path| {
        let path = std::path::absolute(path).ok()?;
        Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
    };
    match a.exists() {
        true => a.is_file() && identity(a) == identity(b),
        false => place(a).is_some() && place(a) == place(b),
    }
}

/// Records that `run` or `reference` made this file, so that either may replace it without asking.
pub fn mark_recomputable(path: &Path) {
    // If this fails, the only harm is that the next run needs --force.
    if let Some(stamp) = stamp(path) {
        let _ = std::fs::write(provenance_path(path), stamp);
    }
}

/// Whether the file was marked, and has not changed since.
pub fn is_recomputable(path: &Path) -> bool {
    std::fs::read_to_string(provenance_path(path)).is_ok_and(|found| Some(found) == stamp(path))
}

fn stamp(path: &Path) -> Option<String> {
    let file = path.metadata().ok().filter(|file| file.is_file())?;
    Some(format!(
        "recomputable = true\nbytes = {}\nmodified = {}.{:09}\n",
        file.len(),
        file.mtime(),
        file.mtime_nsec()
    ))
}

//! Meddling with a data folder behind its owner's back.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::tool;

const PAGE: u64 = 4096;

/// Leaves the folder itself, since something may be mounted from it.
pub fn empty(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)?;
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path)? } else { fs::remove_file(path)? }
    }
    Ok(())
}

/// Makes `to` hold what `from` does, and nothing else.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    empty(to)?;
    tool(&["cp", "-a", "--sparse=always", &from.join(".").to_string_lossy(), &to.to_string_lossy()], "")
}

/// Flips up to `count` bits. It picks files evenly, so that small ones are hit too, and passes over pages
/// that were never written.
pub fn flip_bits(folder: &Path, count: usize, rng: &mut impl Rng) -> Result<usize> {
    let paths = walkdir::WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    let files: Vec<File> =
        paths.flat_map(|entry| File::options().read(true).write(true).open(entry.path())).collect();
    let mut flipped = 0;
    for _ in 0..count * 1000 {
        let Some(file) = files.choose(rng).filter(|_| flipped < count) else { break };
        let start = rng.random_range(0..=file.metadata()?.len() / PAGE) * PAGE;
        let mut page = [0; PAGE as usize];
        file.read_at(&mut page, start)?;
        if let Some(last) = page.iter().rposition(|&byte| byte != 0) {
            let byte = rng.random_range(0..=last);
            file.write_all_at(&[page[byte] ^ 1 << rng.random_range(0..8)], start + byte as u64)?;
            flipped += 1;
        }
    }
    Ok(flipped)
}

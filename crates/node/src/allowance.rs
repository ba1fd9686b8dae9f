//! The disk allowance of a node that was not given one.
//!
//! It is worked out from the free space, which the backlog itself takes, here and on any other node of the file
//! system. But input was admitted in the trust that the allowance stays, so the folder remembers it.

use std::path::Path;

use retune_store::{Lock, SmallFile};

/// The larger of `bytes` and the most that this function has returned for the folder before.
pub fn lasting_disk_allowance(dir: &Path, bytes: u64) -> u64 {
    // A file that cannot be read now may be read at the next start, so it is not written over. A spare takes its place.
    let [first, spare] = ["allowance", "allowance-spare"].map(|name| SmallFile::named(dir, name));
    let [in_first, in_spare] = [&first, &spare].map(|memo| if dir.is_dir() { memo.load() } else { Ok(None) });
    let memo = if in_first.is_ok() { first } else { spare };
    let sizes = [in_first, in_spare].into_iter().filter_map(|saved| saved.ok()??.try_into().ok());
    let saved = sizes.map(u64::from_le_bytes).max().unwrap_or(0);
    // Whatever is wrong with the folder is reported when the store is opened.
    if bytes > saved
        && let Ok(_lock) = Lock::take(dir)
    {
        let _ = memo.save(&bytes.to_le_bytes());
    }
    bytes.max(saved)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_allowance_may_grow_at_a_restart_but_never_shrinks() {
        let parent = tempfile::tempdir().unwrap();
        let allowances =
            [100, 60, 120, 100].map(|bytes| lasting_disk_allowance(&parent.path().join("n0"), bytes));
        assert_eq!(allowances, [100, 100, 120, 120]);
    }

    #[test]
    fn an_allowance_that_misreads_at_one_start_is_still_there_at_the_next() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, file) = (dir.path(), dir.path().join("allowance"));
        let flip_all = || {
            let bytes = std::fs::read(&file).unwrap();
            std::fs::write(&file, Vec::from_iter(bytes.iter().map(|byte| !byte))).unwrap();
        };
        lasting_disk_allowance(dir, 100);
        flip_all();
        assert_eq!(lasting_disk_allowance(dir, 60), 60);
        flip_all();
        assert_eq!(lasting_disk_allowance(dir, 60), 100);
    }

    #[test]
    fn an_allowance_is_remembered_again_after_its_files_were_spoilt_for_good() {
        let dir = tempfile::tempdir().unwrap();
        for name in ["allowance", "allowance-spare"] {
            std::fs::write(dir.path().join(name), [7; 64]).unwrap();
            assert_eq!([100, 60].map(|bytes| lasting_disk_allowance(dir.path(), bytes)), [100, 100]);
        }
    }
}

//! One copy of the embedded store: a redb file, locked while it is open.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};

use redb::{Database, ReadableTable, TableDefinition};

use super::Records;

pub const FILE_NAME: &str = "control.redb";
const SET_ASIDE_NAME: &str = "control.redb.set-aside";
const SUCCESSOR_NAME: &str = "control.redb.new";
const BLANK_NAME: &str = "control.redb.blank";
const LOCK_NAME: &str = "control.redb.lock";
const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");
const CACHE_BYTES: usize = 8 << 20;

pub type RecordMap = BTreeMap<String, Vec<u8>>;

pub struct StoreFile {
    path: PathBuf,
    /// The device and the inode.
    identity: (u64, u64),
    database: Database,
}

impl StoreFile {
    /// Opens or creates the file in `dir`, verifies its checksums, and reads it.
    pub fn open(dir: &Path) -> Result<(StoreFile, Records), redb::Error> {
        if is_missing(dir) {
            create_blank(dir)?;
        }
        StoreFile::open_named(dir, FILE_NAME)
    }

    fn open_named(dir: &Path, name: &str) -> Result<(StoreFile, Records), redb::Error> {
        let open = || {
            let path = dir.join(name);
            let mut database = Database::builder().set_cache_size(CACHE_BYTES).create(&path)?;
            let identity = identity(&fs::metadata(&path)?);
            // By itself, redb verifies a file only after a crash.
            database.check_integrity()?;
            // A new file's name, and a new folder's, must survive a power cut too.
            for folder in dir.canonicalize()?.ancestors().take(2) {
                File::open(folder)?.sync_all()?;
            }
            let file = StoreFile { path, identity, database };
            file.read().map(|records| (file, records))
        };
        // redb reads some pages before it verifies them, and may panic on what it finds.
        catch_unwind(open).unwrap_or_else(|_| Err(redb::Error::Corrupted("it cannot be parsed".into())))
    }

    /// Sets the file in `dir` aside, but only once a new one with `records` is ready to take its place.
    pub fn replace(dir: &Path, records: &RecordMap) -> Result<StoreFile, redb::Error> {
        let (path, aside) = (dir.join(FILE_NAME), dir.join(SET_ASIDE_NAME));
        let _ = fs::remove_file(dir.join(SUCCESSOR_NAME));
        let successor = StoreFile::open_named(dir, SUCCESSOR_NAME)?.0;
        successor.write(records, true)?;
        let _ = fs::remove_file(&aside);
        // With a link, no crash finds the folder without a store.
        fs::hard_link(&path, &aside).or_else(|_| fs::rename(&path, &aside))?;
        fs::rename(&successor.path, &path)?;
        File::open(dir)?.sync_all()?;
        Ok(StoreFile { path, ..successor })
    }

    /// Reads the file again, past redb's cache, and fails unless it holds exactly `records`.
    pub fn scrub(&mut self, records: &RecordMap) -> Result<(), redb::Error> {
        match self.database.check_integrity().map_err(redb::Error::from).and_then(|_| self.read()) {
            Ok(found) if found.iter().map(|(key, value)| (key, value)).eq(records) => Ok(()),
            Ok(_) => Err(redb::Error::Corrupted("it does not hold what was committed".into())),
            Err(error) if is_lack_of_room(&error) => Err(error),
            Err(error) => Err(redb::Error::Corrupted(error.to_string())),
        }
    }

    /// Fails if the file was deleted or replaced. Writes to it would still succeed, and be lost with the process.
    pub fn check_name(&self) -> Result<(), redb::Error> {
        if identity(&fs::metadata(&self.path)?) != self.identity {
            return Err(std::io::Error::other("another file has taken its place").into());
        }
        Ok(())
    }

    /// After a crash, redb takes damage to the last commit for a torn write, and silently undoes that commit. A copy
    /// that `is_alone` has no mirror to restore it, so it commits in two phases, which makes such damage an error.
    pub fn write<'a>(
        &self,
        records: impl IntoIterator<Item = (&'a String, &'a Vec<u8>)>,
        is_alone: bool,
    ) -> Result<(), redb::Error> {
        let mut transaction = self.database.begin_write()?;
        transaction.set_two_phase_commit(is_alone);
        let mut table = transaction.open_table(RECORDS)?;
        for (key, value) in records {
            table.insert(key.as_str(), value.as_slice())?;
        }
        drop(table);
        transaction.commit()?;
        self.check_name()
    }

    fn read(&self) -> Result<Records, redb::Error> {
        // Only a writer can open a table that does not exist yet.
        let transaction = self.database.begin_write()?;
        let table = transaction.open_table(RECORDS)?;
        let records = table.iter()?.map(|entry| {
            let (key, value) = entry?;
            Ok((key.value().to_owned(), value.value().to_vec()))
        });
        records.collect()
    }
}

fn is_missing(dir: &Path) -> bool {
    fs::symlink_metadata(dir.join(FILE_NAME)).is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// redb cannot open a file whose creation was cut short, so the file gets its name only once it is whole.
fn create_blank(dir: &Path) -> Result<(), redb::Error> {
    let (blank, lock) = (dir.join(BLANK_NAME), File::create(dir.join(LOCK_NAME))?);
    if matches!(lock.try_lock(), Err(TryLockError::WouldBlock)) {
        return Err(redb::Error::DatabaseAlreadyOpen);
    }
    // A rival may have had the lock before us.
    if is_missing(dir) {
        let _ = fs::remove_file(&blank);
        drop(Database::create(&blank)?);
        File::open(&blank)?.sync_all()?;
        fs::rename(blank, dir.join(FILE_NAME))?;
    }
    let _ = fs::remove_file(dir.join(LOCK_NAME));
    Ok(())
}

pub fn is_lack_of_room(error: &redb::Error) -> bool {
    matches!(error, redb::Error::Io(error) if [ErrorKind::StorageFull, ErrorKind::QuotaExceeded].contains(&error.kind()))
}

/// Whether `error` keeps a file from being opened that may well be sound.
pub fn is_out_of_reach(error: &redb::Error) -> bool {
    is_lack_of_room(error)
        || matches!(error, redb::Error::DatabaseAlreadyOpen)
        || matches!(error, redb::Error::Io(error) if error.kind() == ErrorKind::PermissionDenied)
}

fn identity(metadata: &fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

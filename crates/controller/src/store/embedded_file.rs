//! One copy of the embedded store: a redb file, locked while it is open.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};

use redb::{Database, ReadableTable, TableDefinition};

use super::Records;

pub const FILE_NAME: &str = "control.redb";
const SET_ASIDE_NAME: &str = "control.redb.set-aside";
const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");
const CACHE_BYTES: usize = 8 << 20;

pub struct StoreFile {
    path: PathBuf,
    /// The device and the inode.
    identity: (u64, u64),
    database: Database,
}

impl StoreFile {
    /// Opens or creates the file in `dir`, verifies its checksums, and reads it.
    pub fn open(dir: &Path) -> Result<(StoreFile, Records), redb::Error> {
        let open = || {
            let path = dir.join(FILE_NAME);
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

    /// Renames the file in `dir`, so that a new one can take its place.
    pub fn set_aside(dir: &Path) -> std::io::Result<()> {
        fs::rename(dir.join(FILE_NAME), dir.join(SET_ASIDE_NAME))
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

fn identity(metadata: &fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

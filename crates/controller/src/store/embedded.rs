//! Records in a local file. Whoever holds the file's lock leads.

use std::path::{Path, PathBuf};

use redb::{Database, ReadableTable, TableDefinition};

use super::{Backend, Ousted, Records, StoreError};

const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");
const CACHE_BYTES: usize = 8 << 20;

pub struct Embedded {
    path: PathBuf,
    database: Database,
}

impl Embedded {
    pub fn open(dir: &Path) -> Result<Embedded, StoreError> {
        let path = dir.join("control.redb");
        let open = || -> Result<Database, redb::Error> {
            std::fs::create_dir_all(dir)?;
            let database = Database::builder().set_cache_size(CACHE_BYTES).create(&path)?;
            // A new file's name, and a new folder's, must survive a power cut too.
            for folder in dir.canonicalize()?.ancestors().take(2) {
                std::fs::File::open(folder)?.sync_all()?;
            }
            Ok(database)
        };
        match open() {
            Ok(database) => Ok(Embedded { path, database }),
            Err(redb::Error::DatabaseAlreadyOpen) => Err(StoreError::InUse(path)),
            Err(reason) => Err(StoreError::Embedded { path, reason }),
        }
    }

    fn transact<T>(
        &self,
        work: impl FnOnce(&mut redb::Table<&str, &[u8]>) -> Result<T, redb::Error>,
    ) -> Result<T, StoreError> {
        let transact = || {
            let transaction = self.database.begin_write()?;
            let result = work(&mut transaction.open_table(RECORDS)?)?;
            transaction.commit()?;
            Ok(result)
        };
        transact().map_err(|reason| StoreError::Embedded { path: self.path.clone(), reason })
    }
}

impl Backend for Embedded {
    const HAS_RIVALS: bool = false;

    async fn campaign(&mut self) -> Result<Records, StoreError> {
        self.transact(|table| {
            let records = table.iter()?.map(|entry| {
                let (key, value) = entry?;
                Ok((key.value().to_owned(), value.value().to_vec()))
            });
            records.collect()
        })
    }

    /// After a failed sync nobody knows what the file holds, so the controller must start afresh.
    async fn commit(&mut self, changes: Records) -> Result<(), Ousted> {
        let written = self.transact(|table| {
            for (key, value) in changes {
                table.insert(key.as_str(), value.as_slice())?;
            }
            Ok(())
        });
        written.map_err(Ousted::Failed)
    }

    async fn renewal_due(&self) {
        std::future::pending().await
    }

    async fn renew(&mut self) -> Result<(), Ousted> {
        Ok(())
    }
}

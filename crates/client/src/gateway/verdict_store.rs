//! Where a gateway leaves the senders that it refuses for their descriptors or their rate, for the slice's later gateways.
//!
//! The nodes keep them as the handover note of the slice's source. That needs no controller, and reaches a successor on
//! any machine. A file beside the salvage file has the same bytes. It needs no node either, and outlives the run.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use retune_formats::layout::Packets;
use retune_formats::spead::Verdict;
use retune_gateway::REPORT_INTERVAL;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::shared::Shared;
use crate::{Receipts, Result, Source};

pub(super) struct VerdictStore {
    path: PathBuf,
    /// A hidden file with the newest version that the other has had. It tells a file that the operator has deleted,
    /// in order to end its refusals, from a folder that never had one.
    version_path: PathBuf,
    /// The verdicts up to this version have been deleted.
    deleted_version: Option<u64>,
    sample: String,
    /// What this gateway has written to the file. It is locked meanwhile.
    saved: Mutex<Vec<Verdict>>,
}

/// It is stored, as JSON.
#[derive(Serialize, Deserialize)]
struct Contents {
    /// The type of a heap's sample. The verdicts do not hold for another.
    sample: String,
    verdicts: Vec<Verdict>,
}

/// Keeps the handover note up to date for one term of an active gateway.
pub(super) struct Handover<'a> {
    store: &'a VerdictStore,
    source: Receipts,
    /// It is `None` until a predecessor's note has been replaced, so that new nodes get a copy too.
    left: Option<Vec<Verdict>>,
}

impl VerdictStore {
    /// Also returns what the folder's last gateway of the slice left. The file lies beside the `salvage` file.
    pub fn open(salvage: &Path, slice: &str, packets: &Packets) -> (Arc<Self>, Vec<Verdict>) {
        let mut store = VerdictStore {
            path: salvage.with_file_name(format!("refused-{slice}.json")),
            version_path: salvage.with_file_name(format!(".refused-{slice}.version")),
            deleted_version: None,
            sample: match packets {
                Packets::Spead(layout) => layout.to_string(),
                Packets::Vdif(decoder) => decoder.premises(),
            },
            saved: Mutex::default(),
        };
        let verdicts = fs::read(&store.path).and_then(|bytes| Ok(store.decode(&bytes)?)).unwrap_or_else(|error| {
            if error.kind() == ErrorKind::NotFound {
                store.deleted_version = fs::read_to_string(&store.version_path).ok().and_then(|it| it.parse().ok());
            } else {
                // To refuse to start would lose far more than it saves.
                tracing::warn!(%error, "cannot read {}, so earlier refusals are forgotten", store.path.display())
            }
            Vec::new()
        });
        (Arc::new(store), verdicts)
    }

    /// What the slice's last gateway has left with the nodes.
    pub fn handed_over(&self, samples: &Source) -> Vec<Verdict> {
        let mut verdicts = samples.handover().and_then(|it| self.decode(it).ok()).unwrap_or_default();
        verdicts.retain(|it| Some(it.version()) > self.deleted_version);
        verdicts
    }

    pub fn handover(&self, samples: &Source) -> Handover<'_> {
        Handover {
            store: self,
            source: samples.receipts(),
            left: samples.handover().is_none().then(Vec::new),
        }
    }

    fn decode(&self, bytes: &[u8]) -> serde_json::Result<Vec<Verdict>> {
        let Contents { sample, mut verdicts } = serde_json::from_slice(bytes)?;
        verdicts.retain(|it| sample == self.sample && it.is_bounded());
        Ok(verdicts)
    }

    fn encode(&self, verdicts: &[Verdict]) -> Vec<u8> {
        let contents = Contents { sample: self.sample.clone(), verdicts: verdicts.into() };
        serde_json::to_vec(&contents).expect("verdicts are plain data")
    }

    /// A write that fails is tried again until it succeeds.
    pub async fn keep_saving(self: &Arc<Self>, shared: &Arc<Shared>) -> Infallible {
        let (mut saved, mut has_warned) = (Vec::new(), false);
        loop {
            sleep(REPORT_INTERVAL).await;
            let verdicts = shared.verdicts();
            if verdicts != saved {
                match self.save(shared).await {
                    Ok(()) => (saved, has_warned) = (verdicts, false),
                    Err(_) if std::mem::replace(&mut has_warned, true) => {}
                    Err(error) => self.warn(&error),
                }
            }
        }
    }

    pub fn warn(&self, error: &io::Error) {
        tracing::warn!(%error, "cannot write {}, so a restart forgets refusals", self.path.display());
    }

    /// Replaces the file if the verdicts have changed.
    pub async fn save(self: &Arc<Self>, shared: &Arc<Shared>) -> io::Result<()> {
        let (store, shared) = (self.clone(), shared.clone());
        spawn_blocking(move || {
            let mut saved = store.saved.lock().unwrap_or_else(PoisonError::into_inner);
            let verdicts = shared.verdicts();
            if let Some(version) = verdicts.iter().map(Verdict::version).max().filter(|_| verdicts != *saved)
            {
                // In the other order, a kill in between would look like a deletion.
                replace(&store.path, &store.encode(&verdicts))?;
                replace(&store.version_path, version.to_string().as_bytes())?;
                *saved = verdicts;
            }
            Ok(())
        })
        .await?
    }
}

impl Handover<'_> {
    pub async fn keep_updating(&mut self, shared: &Shared) -> Infallible {
        loop {
            self.update(shared);
            sleep(REPORT_INTERVAL).await;
        }
    }

    /// Returns once the nodes have the last verdicts.
    pub async fn finish(&mut self, shared: &Shared) -> Result<()> {
        self.update(shared);
        self.source.handed_over().await
    }

    fn update(&mut self, shared: &Shared) {
        let verdicts = shared.verdicts();
        if self.left.as_ref() != Some(&verdicts) {
            self.source.leave_handover(self.store.encode(&verdicts).into());
            self.left = Some(verdicts);
        }
    }
}

fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    // A standby may share the folder.
    let draft = path.with_extension(format!("{:08x}.part", rand::random::<u32>()));
    File::create(&draft)
        .and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()))
        .and_then(|()| fs::rename(&draft, path))
        .inspect_err(|_| _ = fs::remove_file(&draft))
}

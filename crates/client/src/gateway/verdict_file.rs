//! The file in which a gateway leaves the senders that it refuses for their descriptors, for its next start.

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

pub(super) struct VerdictFile {
    path: PathBuf,
    /// It is locked while the file is written.
    saved: Mutex<Contents>,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    /// The type of a heap's sample. The verdicts do not hold for another.
    sample: String,
    verdicts: Vec<Verdict>,
}

impl VerdictFile {
    /// Also returns what the slice's last gateway left. The file lies beside the `salvage` file.
    pub fn open(salvage: &Path, slice: &str, packets: &Packets) -> (Arc<Self>, Vec<Verdict>) {
        let path = salvage.with_file_name(format!("refused-{slice}.json"));
        let sample = if let Packets::Spead(layout) = packets { layout.to_string() } else { String::new() };
        let mut verdicts = Vec::new();
        match fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice::<Contents>(&bytes)?)) {
            Ok(mut contents) if contents.sample == sample => {
                contents.verdicts.retain(Verdict::is_bounded);
                verdicts = contents.verdicts;
            }
            // To refuse to start would lose far more than it saves.
            Err(error) if error.kind() != ErrorKind::NotFound => {
                tracing::warn!(%error, "cannot read {}, so earlier refusals are forgotten", path.display())
            }
            _ => {}
        }
        let saved = Mutex::new(Contents { sample, verdicts: verdicts.clone() });
        (Arc::new(VerdictFile { path, saved }), verdicts)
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
        let (file, shared) = (self.clone(), shared.clone());
        spawn_blocking(move || {
            let mut saved = file.saved.lock().unwrap_or_else(PoisonError::into_inner);
            let contents = Contents { sample: saved.sample.clone(), verdicts: shared.verdicts() };
            if contents.verdicts != saved.verdicts {
                file.replace(&serde_json::to_vec_pretty(&contents)?)?;
                *saved = contents;
            }
            Ok(())
        })
        .await?
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        // A standby may share the folder.
        let draft = self.path.with_extension(format!("{:08x}.part", rand::random::<u32>()));
        File::create(&draft)
            .and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()))
            .and_then(|()| fs::rename(&draft, &self.path))
            .inspect_err(|_| _ = fs::remove_file(&draft))
    }
}

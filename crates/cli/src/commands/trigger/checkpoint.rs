//! What a restarted trigger needs of the scores that full disks made it confirm.

use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use miette::{IntoDiagnostic, Result, WrapErr};
use retune_client::FinderState;
use retune_client::view::RunId;
use retune_formats::durable::{replace_through, sync_folder};
use serde::{Deserialize, Serialize};

use super::reporter::Backlog;
use crate::log::note;

#[derive(Serialize, Deserialize)]
pub(super) struct Checkpoint {
    pub finder: FinderState,
    pub backlog: Backlog,
}

/// The latest checkpoint of one subscription.
pub(super) struct CheckpointFile {
    /// It goes to the first of these that can be written.
    paths: Vec<PathBuf>,
    /// It stands for the outputs before this.
    end: u64,
    is_failing: bool,
}

impl CheckpointFile {
    pub fn new(folder: Option<PathBuf>, run: RunId, output: &str, subscription: &str) -> CheckpointFile {
        let home = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
        let home = home.or_else(|| Some(env::home_dir()?.join(".local/state"))).map(|it| it.join("retune"));
        let folders = folder.map_or_else(|| home.into_iter().chain([".".into()]).collect(), |it| vec![it]);
        let escape = |name: &str| name.replace('%', "%25").replace('/', "%2F").replace('-', "%2D");
        let name = format!("trigger-{run}-{}-{}.json", escape(output), escape(subscription));
        CheckpointFile { paths: folders.iter().map(|it| it.join(&name)).collect(), end: 0, is_failing: false }
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// The newest one, unless the subscription has `confirmed` more than it stands for, and so had no need of it.
    pub fn load(&mut self, confirmed: u64) -> Result<Option<Checkpoint>> {
        let mut newest = None;
        for path in &self.paths {
            let read: Result<Checkpoint> = match fs::read(path) {
                Err(error) if matches!(error.kind(), NotFound | NotADirectory) => continue,
                Err(error) if error.kind() == PermissionDenied && !path.exists() => continue,
                read => read.into_diagnostic().and_then(|it| serde_json::from_slice(&it).into_diagnostic()),
            };
            let checkpoint = read.wrap_err_with(|| {
                format!(
                    "cannot read {}; to delete it gives up the bursts that were under way",
                    path.display()
                )
            })?;
            if checkpoint.finder.next_output() >= confirmed.max(self.end) {
                self.end = checkpoint.finder.next_output();
                newest = Some(checkpoint);
            }
        }
        Ok(newest)
    }

    /// If it fails, [`Self::end`] stays where it is, so the scores stay unconfirmed.
    pub fn save(&mut self, checkpoint: &Checkpoint) {
        let bytes = serde_json::to_vec(checkpoint).expect("plain data");
        let failures =
            self.paths.iter().map(|path| Some(format!("{}: {}", path.display(), write(path, &bytes).err()?)));
        match failures.collect::<Option<Vec<_>>>() {
            None => (self.end, self.is_failing) = (checkpoint.finder.next_output(), false),
            Some(failures) if !std::mem::replace(&mut self.is_failing, true) => note!(
                "warning: the stream waits, since no checkpoint can be saved ({}); name a folder with --checkpoints",
                failures.join("; ")
            ),
            Some(_) => {}
        }
    }

    /// For when all scores have been judged and confirmed.
    pub fn remove(self) {
        for path in self.paths {
            // One that stays does no more than repeat the last candidates.
            let _ = fs::remove_file(path);
        }
    }
}

fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let missing = path.ancestors().skip(1).take_while(|it| !it.as_os_str().is_empty() && !it.exists());
    for folder in Vec::from_iter(missing) {
        fs::create_dir_all(folder)?;
        sync_folder(folder)?;
    }
    replace_through(&path.with_extension("part"), path, |draft| fs::write(draft, bytes))
}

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

/// The last resort, for when the trigger's own disk is full. It outlasts a process, but not its machine.
const IN_MEMORY: &str = "/dev/shm";

#[derive(Serialize, Deserialize)]
pub(super) struct Checkpoint {
    pub finder: FinderState,
    pub backlog: Backlog,
    #[serde(default)]
    pub is_rationed: bool,
}

/// The latest checkpoint of one subscription.
pub(super) struct CheckpointFile {
    /// It goes to the first of these that can be written.
    paths: Vec<PathBuf>,
    /// It stands for the outputs before this.
    end: u64,
    /// How many of them failed the last time.
    failed: usize,
}

impl CheckpointFile {
    pub fn new(folder: Option<PathBuf>, run: RunId, output: &str, subscription: &str) -> CheckpointFile {
        let home = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
        let home = home.or_else(|| Some(env::home_dir()?.join(".local/state"))).map(|it| it.join("retune"));
        let mut folders =
            folder.map_or_else(|| home.into_iter().chain([".".into()]).collect(), |it| vec![it]);
        folders.push(IN_MEMORY.into());
        let escape = |name: &str| name.replace('%', "%25").replace('/', "%2F").replace('-', "%2D");
        let name = format!("trigger-{run}-{}-{}.json", escape(output), escape(subscription));
        CheckpointFile { paths: folders.iter().map(|it| it.join(&name)).collect(), end: 0, failed: 0 }
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// The newest one.
    pub fn load(&mut self) -> Result<Option<Checkpoint>> {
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
            if checkpoint.finder.next_output() >= self.end {
                self.end = checkpoint.finder.next_output();
                newest = Some(checkpoint);
            }
        }
        Ok(newest)
    }

    /// If it fails, [`Self::end`] stays where it is, so it is tried again.
    pub fn save(&mut self, checkpoint: &Checkpoint) {
        let bytes = serde_json::to_vec(checkpoint).expect("plain data");
        let failure = |path: &PathBuf| Some(format!("{}: {}", path.display(), write(path, &bytes).err()?));
        let failures = Vec::from_iter(self.paths.iter().map_while(failure));
        if failures.len() < self.paths.len() {
            self.end = checkpoint.finder.next_output();
        }
        let is_worse = std::mem::replace(&mut self.failed, failures.len()) < failures.len();
        let risk = match self.paths.len() - failures.len() {
            0 if is_worse => "no checkpoint can be saved, so a restart",
            1 if is_worse => "the checkpoint is only in memory, so a reboot",
            _ => return,
        };
        note!("warning: {risk} can lose the bursts under way ({})", failures.join("; "));
    }

    /// For when all scores have been judged and confirmed.
    pub fn remove(self) {
        for path in self.paths {
            // One that stays does no more than repeat the last candidates.
            let _ = fs::remove_file(path);
        }
    }
}

/// Full disks are too late to learn that the folder will not do.
pub(super) fn expect_writable(folder: &Path) -> Result<()> {
    let probe = create(folder).and_then(|()| tempfile::tempfile_in(folder));
    probe.map(drop).into_diagnostic().wrap_err_with(|| format!("cannot write to {}", folder.display()))
}

fn create(folder: &Path) -> io::Result<()> {
    let missing = folder.ancestors().take_while(|it| !it.as_os_str().is_empty() && !it.exists());
    for folder in Vec::from_iter(missing) {
        fs::create_dir_all(folder)?;
        sync_folder(folder)?;
    }
    Ok(())
}

fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    path.parent().map_or(Ok(()), create)?;
    let draft = path.with_extension("part");
    replace_through(&draft, path, |draft| fs::write(draft, bytes))
        .inspect_err(|_| drop(fs::remove_file(&draft)))
}

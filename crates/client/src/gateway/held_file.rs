//! The file in which the active gateway logs the samples that wait for descriptors, so that a kill does not lose them.
//!
//! It is a row of checksummed entries, of which a successor reads all before the first bad one. It is not synced, and
//! is removed once the cluster has its samples.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use retune_gateway::{Held, REPORT_INTERVAL, Settings};
use retune_protocol::block::checksum;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::shared::Shared;

pub(super) struct HeldFile {
    path: PathBuf,
}

/// It is mixed into each checksum, so that a gateway which places samples otherwise finds no entry.
fn geometry(Settings { tiling, origin, step, .. }: &Settings) -> u32 {
    checksum(format!("{tiling:?} {origin} {step}").as_bytes())
}

impl HeldFile {
    /// It lies beside the `salvage` file. `stream` tells runs apart.
    pub fn new(salvage: &Path, slice: &str, stream: u64) -> HeldFile {
        HeldFile { path: salvage.with_file_name(format!("held-{slice}-{stream:x}")) }
    }

    /// Gives the machine what a predecessor has left, and returns the length of its whole entries, if there is a file.
    pub async fn inherit(&self, settings: &Settings, shared: &Shared) -> Option<usize> {
        let (path, geometry) = (self.path.clone(), geometry(settings));
        let read = move || {
            let age = fs::metadata(&path).ok()?.modified().ok()?.elapsed().unwrap_or(Duration::MAX);
            let bytes = fs::read(path).ok()?;
            let (mut entries, mut rest) = (Vec::<Held>::new(), &bytes[..]);
            while let Ok(((sum, body), after)) = postcard::take_from_bytes::<(u32, &[u8])>(rest)
                && checksum(body) ^ geometry == sum
                && let Ok(entry) = postcard::from_bytes(body)
            {
                entries.push(entry);
                rest = after;
            }
            Some(((entries, age), bytes.len() - rest.len()))
        };
        let (log, length) = spawn_blocking(read).await.ok().flatten().unzip();
        let (entries, age) = log.unwrap_or_default();
        shared.change(|machine, now| machine.handle_inherited(now, entries, age));
        length
    }

    /// Goes on at `length`, which [`inherit`](Self::inherit) has returned.
    pub async fn keep_saving(
        &self,
        settings: &Settings,
        shared: &Shared,
        length: Option<usize>,
    ) -> Infallible {
        let Err(error) = self.save(settings, shared, length).await;
        // To stop the stream would lose far more than it saves. The file goes, since it may lack a taking back.
        tracing::warn!(%error, "cannot write {}, so a kill may lose held samples", self.path.display());
        self.remove().await;
        std::future::pending().await
    }

    async fn save(
        &self,
        settings: &Settings,
        shared: &Shared,
        mut length: Option<usize>,
    ) -> io::Result<Infallible> {
        let geometry = geometry(settings);
        loop {
            // Waits that overlap could make it grow for ever. Each holds at most a quarter of the buffer.
            let is_too_long = length.is_some_and(|it| it > settings.buffer_bytes / 2);
            if length.is_some() && (is_too_long || shared.lock().machine.is_held_log_spent()) {
                self.remove().await;
                shared.lock().machine.handle_held_log_removed();
                length = None;
            }
            let Some(entry) = shared.lock().machine.poll_held() else {
                sleep(REPORT_INTERVAL).await;
                continue;
            };
            let (path, start) = (self.path.clone(), length.unwrap_or(0));
            let append = move || {
                let body = postcard::to_stdvec(&entry).expect("it always encodes");
                let head = (checksum(&body) ^ geometry, body.len());
                let bytes = [postcard::to_stdvec(&head).expect("it always encodes"), body].concat();
                let mut file = File::options().append(true).create(true).open(path)?;
                // A kill may have left a part of an entry.
                file.set_len(start as u64)?;
                file.write_all(&bytes).map(|()| start + bytes.len())
            };
            length = Some(spawn_blocking(append).await??);
        }
    }

    pub async fn remove(&self) {
        let path = self.path.clone();
        _ = spawn_blocking(|| fs::remove_file(path)).await;
    }
}

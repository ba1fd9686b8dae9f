//! The file in which the active gateway lists the stretches that arrived as all zeros, before it sends them.
//!
//! Flags follow their samples, and stored zeros do not show whether they arrived. So this is the only witness after a
//! lone gateway is killed. An entry stays true whatever happens later, so an old or lost file can flag nothing wrongly
//! as real. That is why it is not synced.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use retune_gateway::Closed;
use retune_protocol::block::checksum;
use tokio::task::spawn_blocking;

#[derive(Clone)]
pub(super) struct ZerosFile {
    path: PathBuf,
    /// Rising ranges of stretches, by their flag's index in the slice.
    zeros: BTreeMap<usize, Vec<Range<u64>>>,
    has_warned: bool,
}

impl ZerosFile {
    /// It lies beside the `salvage` file. `stream` tells runs apart.
    pub fn new(salvage: &Path, slice: &str, stream: u64) -> ZerosFile {
        let path = salvage.with_file_name(format!("zeros-{slice}-{stream:x}"));
        ZerosFile { path, zeros: BTreeMap::new(), has_warned: false }
    }

    /// Reads what a predecessor has left.
    pub async fn load(&self) -> ZerosFile {
        let path = self.path.clone();
        let read = move || {
            let bytes = fs::read(path).ok()?;
            let (sum, body): (u32, &[u8]) = postcard::from_bytes(&bytes).ok()?;
            postcard::from_bytes(body).ok().filter(|_| checksum(body) == sum)
        };
        ZerosFile { zeros: spawn_blocking(read).await.ok().flatten().unwrap_or_default(), ..self.clone() }
    }

    /// Adds the zeros that arrived among `closed`, if any did. The cluster has the flags before stretch `flagged`.
    pub async fn add(&mut self, closed: &Closed, flagged: impl FnOnce() -> u64) {
        let found = closed.real_zeros();
        if found.is_empty() {
            return;
        }
        let flagged = flagged();
        self.zeros.values_mut().for_each(|ranges| ranges.retain(|it| it.end > flagged));
        for (flag, stretch) in found {
            let ranges = self.zeros.entry(flag).or_default();
            match ranges.last_mut().filter(|it| it.end == stretch) {
                Some(last) => last.end += 1,
                None => ranges.push(stretch..stretch + 1),
            }
        }
        // To stop the stream would lose far more than it saves.
        if let Err(error) = self.save().await
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!(%error, "cannot write {}, so a kill may flag real zeros as missing", self.path.display());
        }
    }

    async fn save(&self) -> io::Result<()> {
        let (path, body) = (self.path.clone(), postcard::to_stdvec(&self.zeros).expect("it always encodes"));
        let bytes = postcard::to_stdvec(&(checksum(&body), body)).expect("it always encodes");
        // It is overwritten in place, so that no kill finds it empty. What remains beyond the end is not read.
        spawn_blocking(move || {
            File::options().write(true).create(true).truncate(false).open(path)?.write_all(&bytes)
        })
        .await?
    }

    /// Sets those of the `flags` that it lists. They have `width` for each stretch from `first` on.
    pub fn flag(&self, first: u64, width: usize, flags: &mut [u8]) {
        let end = first + (flags.len() / width) as u64;
        for (flag, ranges) in self.zeros.range(..width) {
            for stretch in ranges.iter().flat_map(|it| it.start.max(first)..it.end.min(end)) {
                flags[(stretch - first) as usize * width + flag] = 1;
            }
        }
    }

    /// Call it once the cluster has all the flags.
    pub async fn remove(self) {
        _ = spawn_blocking(|| fs::remove_file(self.path)).await;
    }
}

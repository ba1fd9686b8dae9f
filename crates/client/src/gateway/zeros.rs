//! The stretches that arrived as all zeros, which the active gateway lists before it sends them.
//!
//! Flags follow their samples, and stored zeros do not show whether they arrived. So after a lone gateway is killed,
//! this list is the only witness. It goes to the leader's memory, and to a file in case the leader is lost too. An entry
//! stays true whatever happens later, so an old or lost list can flag nothing wrongly as real.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use retune_gateway::Closed;
use retune_protocol::block::checksum;
use retune_protocol::gateway::RealZeros;
use retune_protocol::request::{Reply, Request};
use retune_protocol::view::ClusterVersion;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until, timeout};

use super::coverage::Coverage;
use super::post::Post;
use crate::client::unexpected;
use crate::{Client, Result};

const MIN_INTERVAL: Duration = Duration::from_millis(20);
/// A standby would take a much longer wait for a stall.
const LEADER_TIMEOUT: Duration = Duration::from_millis(300);
/// How long a leader that has not answered is left alone.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(super) struct ZerosList {
    path: PathBuf,
    /// Rising ranges of stretches, by their flag's index in the slice.
    zeros: BTreeMap<usize, Vec<Range<u64>>>,
    has_warned: bool,
    turn_at: Instant,
    retry_at: Instant,
}

impl ZerosList {
    /// It lies beside the `salvage` file. `stream` tells runs apart.
    pub fn new(salvage: &Path, slice: &str, stream: u64) -> ZerosList {
        let path = salvage.with_file_name(format!("zeros-{slice}-{stream:x}"));
        ZerosList {
            path,
            zeros: BTreeMap::new(),
            has_warned: false,
            turn_at: Instant::now(),
            retry_at: Instant::now(),
        }
    }

    /// Reads what a predecessor has left.
    pub async fn load(&self) -> ZerosList {
        let path = self.path.clone();
        let read = move || {
            let bytes = fs::read(path).ok()?;
            let (sum, body): (u32, &[u8]) = postcard::from_bytes(&bytes).ok()?;
            postcard::from_bytes(body).ok().filter(|_| checksum(body) == sum)
        };
        ZerosList { zeros: spawn_blocking(read).await.ok().flatten().unwrap_or_default(), ..self.clone() }
    }

    /// Adds the zeros that arrived among `closed`. The cluster has the flags before stretch `flagged`.
    pub async fn add(&mut self, post: &Post, closed: &[Closed], flagged: u64) {
        self.zeros.values_mut().for_each(|ranges| ranges.retain(|it| it.end > flagged));
        for (flag, stretch) in closed.iter().flat_map(Closed::real_zeros) {
            let ranges = self.zeros.entry(flag).or_default();
            match ranges.last_mut().filter(|it| it.end == stretch) {
                Some(last) => last.end += 1,
                None => ranges.push(stretch..stretch + 1),
            }
        }
        self.tell_leader(post).await;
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

    fn list(&self) -> Vec<RealZeros> {
        let entries =
            self.zeros.iter().flat_map(|(&flag, ranges)| ranges.iter().map(move |it| (flag, it.clone())));
        entries.map(|(flag, stretches)| RealZeros { flag, stretches }).collect()
    }

    /// Input must go on without a controller, so one that does not answer is not waited for.
    async fn tell_leader(&mut self, post: &Post) {
        if Instant::now() >= self.retry_at {
            let told = exchange(&post.client, &post.coverage, RealZeros::newest(self.list()));
            if !matches!(timeout(LEADER_TIMEOUT, told).await, Ok(Ok(_))) {
                self.retry_at = Instant::now() + RETRY_INTERVAL;
            }
        }
    }

    /// Waits until more may be added. Frames gather meanwhile, so that a dead antenna does not cost a request for each.
    pub async fn await_turn(&mut self) {
        sleep_until(self.turn_at).await;
        self.turn_at = Instant::now() + MIN_INTERVAL;
    }

    /// Call it once the cluster has all the flags.
    pub async fn remove(self) {
        _ = spawn_blocking(|| fs::remove_file(self.path)).await;
    }
}

/// What the slice's earlier gateways have told the leader, or left in the file that gave `loaded`.
pub(super) async fn recall(
    client: &Client,
    coverage: &Coverage,
    loaded: Option<&ZerosList>,
) -> Result<Vec<RealZeros>> {
    let told = exchange(client, coverage, Vec::new()).await?;
    Ok(told.into_iter().chain(loaded.into_iter().flat_map(ZerosList::list)).collect())
}

/// Sets those of the `flags` that are among `zeros`. They have `width` for each stretch from `first` on.
pub(super) fn set_flags(zeros: &[RealZeros], first: u64, width: usize, flags: &mut [u8]) {
    let end = first + (flags.len() / width) as u64;
    for RealZeros { flag, stretches } in zeros.iter().filter(|it| it.flag < width) {
        for stretch in stretches.start.max(first)..stretches.end.min(end) {
            flags[(stretch - first) as usize * width + flag] = 1;
        }
    }
}

async fn exchange(client: &Client, coverage: &Coverage, zeros: Vec<RealZeros>) -> Result<Vec<RealZeros>> {
    if *client.view().cluster_version < ClusterVersion::V30 {
        return Ok(Vec::new());
    }
    let ([_, input], [_, range]) = (coverage.inputs, coverage.rectangles());
    match client.request(Request::RealZeros { input, range, zeros }).await? {
        Reply::RealZeros(zeros) => Ok(zeros),
        other => Err(unexpected(other)),
    }
}

//! Slowing a process with a processor quota, under either version of control groups.

use std::fs;
use std::io::Result;
use std::path::{Path, PathBuf};

const ROOT: &str = "/sys/fs/cgroup";
/// Short, so that a quota feels like a slow processor and not like a string of pauses.
pub const PERIOD_MICROSECONDS: u64 = 20_000;

/// A control group. It goes when dropped, so its processes must have ended by then.
pub struct Quota {
    folder: PathBuf,
}

impl Quota {
    /// Fails where this user may not make one.
    pub fn new() -> Result<Quota> {
        let folder = parent()?.join(format!("retune-bench-{:08x}", rand::random::<u32>()));
        fs::create_dir(&folder)?;
        let quota = Quota { folder };
        quota.limit(None)?;
        Ok(quota)
    }

    pub fn admit(&self, pid: u32) -> Result<()> {
        fs::write(self.folder.join("cgroup.procs"), pid.to_string())
    }

    /// Allows so many cores' worth of time, or any amount.
    pub fn limit(&self, cores: Option<f64>) -> Result<()> {
        let allowed = cores.map(|cores| ((cores * PERIOD_MICROSECONDS as f64) as u64).to_string());
        let quota = self.folder.join("cpu.cfs_quota_us");
        if !quota.exists() {
            let allowed = allowed.as_deref().unwrap_or("max");
            return fs::write(self.folder.join("cpu.max"), format!("{allowed} {PERIOD_MICROSECONDS}"));
        }
        match allowed {
            // Each write grants a fresh period's time, so the period is written only when it cannot matter.
            Some(allowed) => fs::write(quota, allowed),
            None => {
                fs::write(quota, "-1")?;
                fs::write(self.folder.join("cpu.cfs_period_us"), PERIOD_MICROSECONDS.to_string())
            }
        }
    }
}

impl Drop for Quota {
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.folder);
    }
}

/// Our own group in version 1. Version 2 lets no group have both processes and children, so there it is
/// the group above ours.
fn parent() -> Result<PathBuf> {
    let groups = fs::read_to_string("/proc/self/cgroup")?;
    let own = |controller: &str| {
        let mut groups = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"));
        groups
            .find(|(names, _)| names.split(',').any(|name| name == controller))
            .map(|(_, path)| Path::new(path))
    };
    Ok(match own("cpu") {
        Some(path) => Path::new(ROOT).join("cpu").join(path),
        None => Path::new(ROOT).join(own("").and_then(Path::parent).unwrap_or(Path::new(""))),
    })
}

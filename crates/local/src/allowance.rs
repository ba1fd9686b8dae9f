//! What one node may use of the machine.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::StatVfs;
use serde::{Deserialize, Serialize};

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    pub cores: usize,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

impl Allowance {
    /// An equal share of this machine for each of `nodes` whose data lies under `dir`, leaving room for clients.
    /// Memory and disk are only taken as they are needed.
    pub fn share(nodes: usize, dir: &Path) -> Allowance {
        let nodes = nodes.max(1);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let share = |total: u64, least, most| (total / nodes as u64).clamp(least, most) / MIB * MIB;
        Allowance {
            cores: (cores / nodes).max(1),
            memory_bytes: share(memory() / 3 * 2, 64 * MIB, 32 * GIB),
            disk_bytes: share((free_disk(dir) + taken_by_blocks(dir)) / 2, 32 * MIB, 1024 * GIB),
        }
    }
}

/// The machine's memory, or less if a control group above this process says so.
fn memory() -> u64 {
    let machine = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    groups.lines().flat_map(limits).fold(machine.totalram * u64::from(machine.mem_unit), u64::min)
}

/// The limits on memory of the group in one line of `/proc/self/cgroup`, and of those above it.
///
/// A container may see only its own group, as the root. Beyond `memory.high` the kernel slows a process to a crawl.
fn limits(line: &str) -> Vec<u64> {
    let (root, files, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
        ["0", "", group] => ("/sys/fs/cgroup", &["memory.max", "memory.high"][..], group),
        [_, controllers, group] if controllers.split(',').any(|it| it == "memory") => {
            ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"][..], group)
        }
        _ => return Vec::new(),
    };
    let folders = Path::new(group.trim_start_matches('/')).ancestors().map(|it| Path::new(root).join(it));
    let paths = folders.flat_map(|folder| files.iter().map(move |file| folder.join(file)));
    paths.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok()).collect()
}

/// What a node whose folder is `dir` already has is its own to use.
fn taken_by_blocks(dir: &Path) -> u64 {
    fs::metadata(dir.join("blocks")).map_or(0, |file| file.blocks() * 512)
}

fn file_system(dir: &Path) -> Option<StatVfs> {
    let dir = std::path::absolute(dir).unwrap_or_default();
    dir.ancestors().find_map(|existing| rustix::fs::statvfs(existing).ok())
}

fn free_disk(dir: &Path) -> u64 {
    file_system(dir).map_or(0, |disk| disk.f_bavail * disk.f_frsize)
}

/// What the file system of `dir` could hold if it were empty, beside the room that it keeps for root.
/// Some that are not local give no size.
pub fn file_system_bytes(dir: &Path) -> Option<u64> {
    let disk = file_system(dir).filter(|disk| disk.f_blocks > 0)?;
    Some((disk.f_blocks.saturating_sub(disk.f_bfree) + disk.f_bavail) * disk.f_frsize)
}

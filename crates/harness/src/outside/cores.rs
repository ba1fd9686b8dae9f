//! Sharing out the processors, so that clients never compete with what is being measured.

use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Result, ensure};
use nix::errno::Errno;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cores(pub Vec<usize>);

/// Who runs where.
#[derive(Clone, Debug)]
pub struct Seating {
    pub nodes: Vec<Cores>,
    /// All controllers and etcd share one core.
    pub control: Cores,
    pub clients: Cores,
    /// Whether there were too few cores to keep these apart.
    pub crowded: bool,
}

impl Cores {
    /// Those that this thread may run on.
    pub fn inherited() -> Result<Cores> {
        let mask = sched_getaffinity(Pid::from_raw(0))?;
        Ok(Cores((0..CpuSet::count()).filter(|&core| mask.is_set(core) == Ok(true)).collect()))
    }

    /// Holds this thread to these cores, and whatever it starts from now on.
    pub fn enter(&self) -> Result<()> {
        Ok(sched_setaffinity(Pid::from_raw(0), &self.mask()?)?)
    }

    /// Moves every thread of another process to these cores. One that has ended meanwhile is passed over.
    pub fn confine(&self, pid: u32) -> Result<()> {
        let mask = self.mask()?;
        for thread in std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
            match sched_setaffinity(Pid::from_raw(thread.file_name().to_string_lossy().parse()?), &mask) {
                Ok(()) | Err(Errno::ESRCH) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn mask(&self) -> Result<CpuSet> {
        let mut mask = CpuSet::new();
        self.0.iter().try_for_each(|&core| mask.set(core))?;
        Ok(mask)
    }

    pub fn seat(&self, nodes: usize, cores_each: usize) -> Seating {
        let mut round = self.0.iter().copied().cycle();
        let mut take = |count: usize| Cores(round.by_ref().take(count).collect());
        let taken = nodes * cores_each + 1;
        let crowded = taken >= self.0.len();
        Seating {
            nodes: (0..nodes).map(|_| take(cores_each)).collect(),
            control: take(1),
            clients: if crowded { self.clone() } else { take(self.0.len() - taken) },
            crowded,
        }
    }

    /// Everybody runs anywhere.
    pub fn mingle(&self, nodes: usize) -> Seating {
        Seating {
            nodes: vec![self.clone(); nodes],
            control: self.clone(),
            clients: self.clone(),
            crowded: false,
        }
    }
}

impl Seating {
    /// The cores that nodes and controllers have, each once.
    pub fn counted(&self) -> Cores {
        let cores = self.nodes.iter().chain([&self.control]).flat_map(|cores| &cores.0);
        Cores(cores.copied().collect::<BTreeSet<_>>().into_iter().collect())
    }
}

/// As `taskset` writes them: `0-11,16`.
impl FromStr for Cores {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Cores> {
        let mut cores = vec![];
        for range in text.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let range = first.parse::<usize>()?..=last.parse()?;
            ensure!(!range.is_empty() && *range.end() < CpuSet::count(), "write cores as in 0-11,16");
            cores.extend(range);
        }
        Ok(Cores(cores))
    }
}

impl std::fmt::Display for Cores {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0.iter().map(usize::to_string).collect::<Vec<_>>().join(","))
    }
}

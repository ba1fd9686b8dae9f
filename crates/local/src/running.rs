//! Finds a cluster's processes among those of the machine, and ends them.

use std::collections::HashMap;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitOptions, kill_process, pidfd_open, pidfd_send_signal, waitpid,
};

use crate::{Error, Process, Result};

const PATIENCE: Duration = Duration::from_secs(60);

/// One life of a process. A later owner of the same pid has another start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Running {
    pid: Pid,
    start: u64,
}

impl Running {
    pub fn pid(&self) -> u32 {
        self.pid.as_raw_pid() as u32
    }

    /// `None` once it has let go of its files and ports.
    fn of(pid: Pid) -> Option<Running> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // The fields after the program's name, which may itself hold anything.
        let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let (state, threads, start) = (*fields.first()?, *fields.get(17)?, fields.get(19)?);
        let ended = matches!(state, "Z" | "X") && matches!(threads, "0" | "1");
        if ended { None } else { Some(Running { pid, start: start.parse().ok()? }) }
    }

    pub fn is_alive(&self) -> bool {
        Running::of(self.pid) == Some(*self)
    }

    /// Does nothing if it has ended.
    pub fn signal(&self, signal: Signal) {
        // The handle is taken before the check, so the pid cannot change hands in between.
        let _ = match pidfd_open(self.pid, PidfdFlags::empty()) {
            Ok(handle) if self.is_alive() => pidfd_send_signal(handle, signal),
            Err(Errno::NOSYS) if self.is_alive() => kill_process(self.pid, signal),
            _ => Ok(()),
        };
    }
}

/// How much a process has read from files.
pub fn read_bytes(pid: u32) -> Option<u64> {
    let counts = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    counts.lines().find_map(|line| line.strip_prefix("rchar: "))?.parse().ok()
}

/// Those of `processes` that run, each by its index. A wrapper that has not replaced itself is found as well.
pub fn find(processes: &[Process]) -> Vec<(usize, Running)> {
    let dirs = processes.iter().map(|process| process.dir.as_os_str().as_bytes());
    let by_dir: HashMap<_, _> = dirs.zip(0..).collect();
    let identify = |entry: fs::DirEntry| {
        let running = Running::of(Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?)?;
        let line = fs::read(entry.path().join("cmdline")).ok()?;
        let mut words = line.split(|&byte| byte == 0);
        words.find(|word| matches!(*word, b"--dir" | b"--data-dir"))?;
        let index: usize = *by_dir.get(words.next()?)?;
        // Another program, such as a backup, may name the folder too. Only ours listens at this address.
        let address = processes[index].address.to_string();
        let is_ours = words.any(|word| word.strip_prefix(b"http://").unwrap_or(word) == address.as_bytes());
        is_ours.then_some((index, running))
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(identify).collect()
}

/// Says how many there were. Every process of a cluster is safe to kill, so none is asked politely first.
pub fn kill(processes: &[Process]) -> Result<usize> {
    let (found, deadline) = (find(processes), Instant::now() + PATIENCE);
    found.iter().for_each(|(_, running)| running.signal(Signal::KILL));
    for (_, running) in &found {
        while running.is_alive() {
            if Instant::now() > deadline {
                return Err(Error::Undying(running.pid()));
            }
            sleep(Duration::from_millis(2));
        }
        // If it was our own child, it is listed until we ask for its status.
        let _ = waitpid(Some(running.pid), WaitOptions::NOHANG);
    }
    Ok(found.len())
}

#[cfg(test)]
mod tests {
    use crate::{Lineup, Process, Wish};

    use super::*;

    /// Nodes that only wait. The trailing `exit` keeps the shell, and with it the command line, in place.
    fn idlers(dir: &std::path::Path) -> Lineup {
        let lineup = Lineup::create(dir, &Wish { nodes: 11, ..Wish::default() }).unwrap();
        lineup.launched_by(["sh", "-c", "kill -STOP $$; exit", "sh"])
    }

    fn start(process: &Process) -> Running {
        drop(process.start().unwrap());
        std::iter::repeat_with(|| process.running()).flatten().next().unwrap()
    }

    #[test]
    fn only_the_clusters_own_processes_are_killed() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [ours, theirs] = [0, 1].map(|index| idlers(dirs[index].path()));
        let [one, ten] = ["node1", "node10"].map(|name| start(&ours.process(name).unwrap()));
        let stranger = start(&theirs.process("node1").unwrap());

        Running { start: ten.start + 1, ..ten }.signal(Signal::KILL);
        ours.process("node1").unwrap().kill().unwrap();
        assert_eq!([one, ten, stranger].map(|running| running.is_alive()), [false, true, true]);
        assert_eq!(ours.down().unwrap(), 1);
        assert_eq!([ten, stranger].map(|running| running.is_alive()), [false, true]);
        assert_eq!(theirs.down().unwrap(), 1);
    }

    #[test]
    fn a_layout_only_ever_grows() {
        let dir = tempfile::tempdir().unwrap();
        let words = |lineup: &Lineup| lineup.processes().into_iter().map(|it| it.words).collect::<Vec<_>>();
        let first =
            words(&Lineup::create(dir.path(), &Wish { nodes: 3, etcd: true, ..Wish::default() }).unwrap());
        let again = Lineup::create(dir.path(), &Wish { nodes: 2, ..Wish::default() }).unwrap();
        assert_eq!((first.len(), &first), (9, &words(&again)));
        let grown = Lineup::create(dir.path(), &Wish { nodes: 4, ..Wish::default() }).unwrap();
        assert_eq!(grown.processes().last().unwrap().name, "node3");
        assert_eq!(first, words(&Lineup::open(dir.path()).unwrap())[..9]);
    }

    #[test]
    fn a_process_that_cannot_start_is_quoted() {
        let dir = tempfile::tempdir().unwrap();
        let lineup = idlers(dir.path()).launched_by(["sh", "-c", "echo no luck; exit 1", "sh"]);
        assert!(lineup.up().unwrap_err().to_string().ends_with("no luck"));
    }
}

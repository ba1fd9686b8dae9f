//! One process of a trial, with all the handles by which it is slowed, stopped and measured.

use std::ffi::OsString;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::rc::Rc;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::outside::clock_step::FalseClock;
use crate::outside::cores::Cores;
use crate::outside::disk::FaultyDisk;
use crate::outside::network::Host;
use crate::outside::quota::Quota;
use crate::outside::usage::{self, Usage};

#[derive(Default)]
pub struct Member {
    pub words: Vec<OsString>,
    pub log: PathBuf,
    pub cores: Cores,
    /// Where its data really lies, beneath any layer.
    pub data: PathBuf,
    pub host: Option<Host>,
    pub quota: Option<Rc<Quota>>,
    pub disk: Option<FaultyDisk>,
    pub clock: Option<FalseClock>,
    /// Whether a fault has given it reason to stop by itself.
    pub excused: bool,
    pub(super) life: Life,
}

#[derive(Default)]
pub(super) struct Life {
    child: Option<Child>,
    /// It is stopped while there are any. Pauses, faults and throttling each take their own.
    holds: usize,
    cpu: f64,
    cpu_of_earlier_lives: f64,
}

impl Member {
    /// Starts it unless it runs. It is killed if the calling thread ends, so nothing outlives a trial.
    pub fn start(&mut self, more_words: &[&str]) -> Result<()> {
        if self.life.child.is_some() {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new("setpriv");
        if let Some(host) = self.host {
            command.args(["--keep-groups", "--regid", &host.to_string()]);
        }
        command.args(["--pdeathsig", "KILL", "taskset", "-c", &self.cores.to_string()]);
        command.args(&self.words).args(more_words).envs(self.clock.iter().flat_map(FalseClock::environment));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let child = command.spawn().context("cannot run `setpriv`; install util-linux")?;
        let pid = self.life.child.insert(child).id();
        self.life.cpu_of_earlier_lives += std::mem::take(&mut self.life.cpu);
        Ok(self.quota.iter().try_for_each(|quota| quota.admit(pid))?)
    }

    pub fn pid(&self) -> Option<u32> {
        self.life.child.as_ref().map(Child::id)
    }

    pub fn hold(&mut self) {
        self.life.holds += 1;
        self.signal(Signal::SIGSTOP);
    }

    pub fn release(&mut self) {
        self.life.holds -= 1;
        if self.life.holds == 0 {
            self.signal(Signal::SIGCONT);
        }
    }

    /// Sends the signal, and hands over the process for whoever wants to see it end.
    pub fn kill(&mut self) -> Option<Child> {
        self.signal(Signal::SIGKILL);
        self.part_with_child()
    }

    /// How it ended, the first time that it is found to have.
    pub fn ended(&mut self) -> Option<ExitStatus> {
        let status = self.life.child.as_mut()?.try_wait().ok()??;
        self.part_with_child();
        Some(status)
    }

    fn part_with_child(&mut self) -> Option<Child> {
        let child = self.life.child.take()?;
        self.clock.iter().for_each(|clock| clock.clean_up_after(child.id()));
        Some(child)
    }

    pub fn usage(&mut self) -> Option<Usage> {
        let usage = usage::of_process(self.pid()?)?;
        self.life.cpu = usage.cpu;
        Some(Usage { cpu: usage.cpu + self.life.cpu_of_earlier_lives, ..usage })
    }

    /// The last lines of its log.
    pub fn last_words(&self) -> String {
        let log = String::from_utf8_lossy(&std::fs::read(&self.log).unwrap_or_default()).into_owned();
        let mut lines: Vec<_> =
            log.lines().map(str::trim).filter(|line| !line.is_empty()).rev().take(3).collect();
        lines.reverse();
        lines.join(" ")
    }

    fn signal(&self, signal: Signal) {
        // A child's pid stays its own until it is reaped, so this cannot fail or hit a stranger.
        self.pid().into_iter().for_each(|pid| _ = kill(Pid::from_raw(pid as i32), signal));
    }
}

/// Its quota and its disk can go only once it has ended.
impl Drop for Member {
    fn drop(&mut self) {
        self.kill().into_iter().for_each(|mut child| _ = child.wait());
    }
}

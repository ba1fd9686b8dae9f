//! How one process of a cluster is started.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use crate::{Error, Result, Running, at, running};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Etcd,
    Controller,
    Node,
}

impl Role {
    pub(crate) fn word(self) -> &'static str {
        match self {
            Role::Etcd => "etcd",
            Role::Controller => "controller",
            Role::Node => "node",
        }
    }

    pub(crate) fn name(self, index: usize) -> String {
        format!("{}{index}", self.word())
    }
}

#[derive(Clone, Debug)]
pub struct Process {
    /// `node0`, `controller0`, `etcd0` and so on.
    pub name: String,
    pub role: Role,
    pub address: SocketAddr,
    /// Holds its data. It may be a mount point or a link.
    pub dir: PathBuf,
    pub log: PathBuf,
    /// The program and its arguments. A wrapper such as `taskset` goes in front.
    pub words: Vec<OsString>,
}

impl Process {
    pub(crate) fn new(
        cluster: &Path,
        role: Role,
        index: usize,
        address: SocketAddr,
        mut words: Vec<OsString>,
    ) -> Process {
        let name = role.name(index);
        let (dir, log) = (cluster.join(&name), cluster.join("logs").join(format!("{name}.log")));
        let dir_flag = if role == Role::Etcd { "--data-dir" } else { "--dir" };
        words.extend([dir_flag.into(), dir.clone().into()]);
        Process { name: name.clone(), role, address, dir, log, words }.flag("name", name)
    }

    pub(crate) fn flag(mut self, name: &str, value: impl ToString) -> Process {
        self.words.extend([format!("--{name}").into(), value.to_string().into()]);
        self
    }

    /// Writes to the log, and runs in a session of its own, so that it outlives its parent and the terminal.
    ///
    /// A process group would not be enough. When the parent of a group in the same session exits while a member
    /// is stopped, the kernel sends the group SIGHUP.
    #[allow(unsafe_code)] // The standard library has no stable way to start a session.
    pub fn command(&self) -> Command {
        // A process with no log is better than none.
        let log =
            || File::options().append(true).create(true).open(&self.log).map_or(Stdio::null(), Stdio::from);
        let mut command = Command::new(&self.words[0]);
        command.args(&self.words[1..]).stdin(Stdio::null()).stdout(log()).stderr(log());
        // SAFETY: between fork and exec this makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
        command
    }

    pub fn start(&self) -> Result<Child> {
        self.command().spawn().map_err(|error| match (self.role, error.kind()) {
            (Role::Etcd, ErrorKind::NotFound) => Error::NoEtcd,
            _ => at(Path::new(&self.words[0]))(error),
        })
    }

    pub fn running(&self) -> Option<Running> {
        running::find(std::slice::from_ref(self)).pop().map(|(_, running)| running)
    }

    /// As a crash would. Returns once it has ended.
    pub fn kill(&self) -> Result<()> {
        running::kill(std::slice::from_ref(self)).map(drop)
    }

    /// The last few lines of its log.
    pub fn last_words(&self) -> String {
        let log = String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned();
        let mut lines: Vec<_> = log.lines().filter(|line| !line.trim().is_empty()).collect();
        lines.dedup();
        lines[lines.len().saturating_sub(6)..].join("\n")
    }
}

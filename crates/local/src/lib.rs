//! A whole cluster on one machine.
//!
//! A [`Lineup`] says which processes there are and how each is started. It lives in the cluster's folder:
//!
//! ```text
//! cluster.toml     for clients          logs/NAME.log    what a process printed
//! layout.toml      the lineup           NAME/            a process's data, and nothing else
//! ```
//!
//! There are no pid files. A process is known by the data folder on its command line, so it is found whoever
//! started it, and a stranger that inherits its pid is never mistaken for it.

mod allowance;
pub mod etcd;
mod launcher;
mod lineup;
mod process;
mod running;
mod up;

use std::io;
use std::path::{Path, PathBuf};

pub use allowance::{Allowance, file_system_bytes};
pub use launcher::{launcher, set_launcher};
pub use lineup::{Lineup, Wish};
pub use process::{Process, Role};
pub use running::Running;
pub use rustix::process::Signal;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "{name} does not run from this folder, but its address {address} is in use; if this is a copy, run `retune down` on the original first"
    )]
    AddressInUse { name: String, address: std::net::SocketAddr },
    #[error("{}: {reason}", path.display())]
    File { path: PathBuf, reason: String },
    #[error("there is no cluster in {}; name the folder that `retune up` was given", .0.display())]
    NoCluster(PathBuf),
    #[error("the cluster in {} was made without --etcd; leave that out, or choose another folder", .0.display())]
    NotEtcd(PathBuf),
    #[error(
        "cannot run `etcd`; install it (on Debian: apt-get install etcd-server), or use another folder without --etcd"
    )]
    NoEtcd,
    #[error("no port is free on {0}")]
    NoPort(std::net::Ipv4Addr),
    #[error(
        "{name} was rejoining, and may hold a commit that the other members lack; remove {} to start it with its data. \
         If no majority forms then, it had no vote: run `retune down`, move its folder away, and remove every \
         `.rejoining` file", marker.display()
    )]
    LearnerAhead { name: String, marker: PathBuf },
    #[error("{name} keeps stopping. The end of {}:\n{last_words}", log.display())]
    Stopped { name: String, log: PathBuf, last_words: String },
    #[error("still waiting for {names}; their logs are in {}", logs.display())]
    NotReady { names: String, logs: PathBuf },
    #[error("process {0} was killed and does not end; it may be waiting for a disk")]
    Undying(u32),
    #[error("cannot bring a member back into etcd: {0}")]
    Etcd(#[from] retune_controller::store::RejoinError),
    #[error(
        "two members of etcd have lost their data, and would outvote the third; put one's folder back, or start \
         again in another folder"
    )]
    EtcdLost,
    #[error(transparent)]
    Client(#[from] retune_client::Error),
    #[error(transparent)]
    ClusterFile(#[from] retune_net::SetupError),
}

pub type Result<T> = std::result::Result<T, Error>;

fn at(path: &Path) -> impl Fn(io::Error) -> Error {
    move |error| Error::File { path: path.into(), reason: error.to_string() }
}

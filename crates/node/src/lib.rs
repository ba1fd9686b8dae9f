//! A node: [`retune_protocol::node::Node`] on real sockets, disks and threads. It decides nothing itself.
//!
//! ```text
//!                        ┌─► writer     groups of blocks, two syncs each, on all drives at once
//! sockets ◄─► the shell ─┼─► reader     blocks that are no longer in memory
//!                 ▲      ├─► workers    the most urgent task, on all cores, at a lower priority
//!                 │      └─► preparer   the kernels of coming plans, mostly at a lower one still
//!                 └── events ──┘
//! ```
//!
//! On more than four cores the sockets have threads of their own, which also decrypt and sum what arrives.
//! The shell's thread never waits for anything but its next event. The queues between threads have no bound
//! of their own, because all that is in them is charged to the state machine's memory budget.
//!
//! A thread that waits must sleep at once, as it does on the standard library's channels. Others yield a few times
//! first. On a core that is shared each yield costs a whole turn, and no message can wake a thread that is not asleep.

mod affinity;
mod allowance;
mod batcher;
mod cores;
mod drive_watch;
mod meters;
mod overhead;
mod pool;
mod preparer;
mod reader;
mod recovery;
mod settings;
mod shell;
mod stage_times;
mod tables;
mod timesheet;
mod workers;
mod writer;

use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

use retune_protocol::node::Event;

pub use allowance::lasting_disk_allowance;
pub use retune_net::host_name;
pub use retune_protocol::containment::is_contained;
pub use settings::{Drive, Settings, check_allowance};
pub use shell::serve;

/// How the other threads answer. A send fails only while the node is stopping.
type Events = tokio::sync::mpsc::UnboundedSender<Event>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {}: {reason}", dir.display())]
    Store { dir: PathBuf, reason: retune_store::Error },
    #[error("{} holds blocks of another version of retune; finish their run with that version, or empty the folder", dir.display())]
    OtherVersion { dir: PathBuf },
    #[error("the memo in {} is intact, but another version of retune wrote it; start the node with that version", dir.display())]
    OtherMemo { dir: PathBuf },
    #[error("{} and {} were used in different clusters; empty one of them, or leave it out", dirs[0].display(), dirs[1].display())]
    MixedDrives { dirs: [PathBuf; 2] },
    #[error(transparent)]
    ShutOut(#[from] retune_protocol::view::OtherVersion),
    #[error("every controller refuses this node: {0}")]
    Refused(String),
    #[error("{0}")]
    Allowance(&'static str),
    #[error(transparent)]
    Network(#[from] retune_net::SetupError),
}

fn spawn(name: &str, body: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new().name(name.into()).spawn(body).expect("the system allows one more thread");
}

/// A thread that gives way to those that answer peers.
fn spawn_yielding(name: &str, niceness: i32, body: impl FnOnce() + Send + 'static) {
    spawn(name, move || {
        // On Linux this affects the calling thread alone, and those that it starts.
        let _ = rustix::process::nice(niceness);
        body();
    });
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

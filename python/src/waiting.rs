//! Every wait gives up the interpreter's lock, and ends soon after Ctrl-C.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::task::AbortHandle;

const SIGNAL_POLL: Duration = Duration::from_millis(50);

/// Sources and consumers go on working here while Python does other things.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    Builder::new_multi_thread().worker_threads(threads).enable_all().build().expect("threads for the client")
});

/// Refuses a child that was forked after the runtime had been used. It has none of the runtime's threads, may have
/// locks that they held, and would number its requests just as its parent does.
fn expect_first_process() -> PyResult<()> {
    static FIRST: OnceLock<u32> = OnceLock::new();
    if *FIRST.get_or_init(std::process::id) == std::process::id() {
        return Ok(());
    }
    let problem = "this process was forked from one that had connected to a cluster, so it cannot reach any; start it \
                   with multiprocessing.get_context(\"spawn\"), or fork before connecting";
    Err(crate::errors::cluster(retune_client::Error::Rejected(problem.into())))
}

/// Python runs signal handlers on the main thread alone, so no other takes the interpreter's lock to look for them.
/// None may: a daemon thread can outlive the interpreter, and asking for the lock then crashes the process.
fn signals() -> PyResult<()> {
    let is_main_thread = rustix::thread::gettid() == rustix::process::getpid();
    if is_main_thread { Python::attach(|py| py.check_signals()) } else { Ok(()) }
}

pub fn wait<T: Send>(
    py: Python<'_>,
    future: impl Future<Output = retune_client::Result<T>> + Send,
) -> PyResult<T> {
    expect_first_process()?;
    py.detach(|| {
        RUNTIME.block_on(async {
            let mut future = std::pin::pin!(future);
            loop {
                match tokio::time::timeout(SIGNAL_POLL, &mut future).await {
                    Ok(outcome) => return outcome.map_err(crate::errors::cluster),
                    Err(_) => signals()?,
                }
            }
        })
    })
}

/// Runs a task in the background until it is aborted.
pub fn spawn(task: impl Future<Output: Send + 'static> + Send + 'static) -> AbortHandle {
    RUNTIME.spawn(task).abort_handle()
}

/// Computes on another thread, which should return soon after its flag says that the result is unwanted.
pub fn compute<T: Send>(py: Python<'_>, work: impl FnOnce(Arc<AtomicBool>) -> T + Send) -> PyResult<T> {
    py.detach(|| {
        let (unwanted, (working, done)) = (Arc::new(AtomicBool::new(false)), mpsc::channel::<()>());
        std::thread::scope(|scope| {
            let worker = scope.spawn(|| {
                let _working = working;
                work(unwanted.clone())
            });
            while done.recv_timeout(SIGNAL_POLL) == Err(RecvTimeoutError::Timeout) {
                signals().inspect_err(|_| unwanted.store(true, Ordering::Relaxed))?;
            }
            Ok(worker.join().unwrap_or_else(|cause| std::panic::resume_unwind(cause)))
        })
    })
}

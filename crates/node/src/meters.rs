//! What the system says of this process.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

pub fn process_time() -> Duration {
    read(ClockId::ProcessCPUTime)
}

pub fn thread_time() -> Duration {
    read(ClockId::ThreadCPUTime)
}

fn read(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// The memory of the whole process.
#[derive(Clone, Copy)]
pub struct Resident {
    pub bytes: u64,
    /// The part that is code, or is shared with sources.
    pub file_bytes: u64,
}

pub fn resident() -> Resident {
    // It is read at every tick, and opening it costs several times as much.
    static SIZES: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let mut text = [0; 128];
    let len = SIZES.as_ref().and_then(|file| file.read_at(&mut text, 0).ok()).unwrap_or(0);
    let sizes = str::from_utf8(&text[..len]).unwrap_or_default();
    let [bytes, file_bytes] = [1, 2].map(|field| {
        let pages = sizes.split(' ').nth(field).and_then(|pages| pages.parse().ok()).unwrap_or(0);
        pages * rustix::param::page_size() as u64
    });
    Resident { bytes, file_bytes }
}

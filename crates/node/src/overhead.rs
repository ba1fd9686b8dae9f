//! Measures what the process takes beside its buffers, and gives back what of that is not in use.

use std::time::{Duration, Instant};

use retune_buffer::Code;
use retune_compiler::PROCESS_BYTES;

use crate::meters::Resident;

/// The heap is trimmed when clients have given back one of so many parts of the memory.
const TRIMMED_MEMORY_PARTS: u64 = 16;
/// Beyond its share, the process may take one of so many parts of the memory before it gives pages back.
const TOLERATED_MEMORY_PARTS: u64 = 32;
/// Pages that are in use must be brought back after each release.
const RELEASE_INTERVAL: Duration = Duration::from_secs(2);

/// Code, stacks and the heap.
pub struct Overhead {
    memory_bytes: u64,
    code: Code,
    next_release: Instant,
    /// Since the heap was last trimmed.
    peak_client_bytes: u64,
}

impl Overhead {
    pub fn new(memory_bytes: u64) -> Overhead {
        Overhead { memory_bytes, code: Code::loaded(), next_release: Instant::now(), peak_client_bytes: 0 }
    }

    /// Returns its size, of which connections take `client_bytes`. What this call frees shows in the next.
    pub fn review(&mut self, resident: Resident, client_bytes: u64) -> u64 {
        // The pool also counts pages that it has lent and nobody has touched, which must not hide the code.
        let bytes =
            resident.bytes.saturating_sub(retune_buffer::usage().resident as u64).max(resident.file_bytes);
        // The caches grow back when a crowd has gone, so the heap must not keep what its connections took.
        self.peak_client_bytes = self.peak_client_bytes.max(client_bytes);
        let has_crowd_gone = self.peak_client_bytes - client_bytes > self.memory_bytes / TRIMMED_MEMORY_PARTS;
        let must_release = bytes > PROCESS_BYTES + self.memory_bytes / TOLERATED_MEMORY_PARTS
            && resident.bytes > self.memory_bytes / 4 * 3
            && Instant::now() >= self.next_release;
        if has_crowd_gone || must_release {
            self.peak_client_bytes = client_bytes;
            retune_buffer::trim_heap();
        }
        if must_release {
            self.next_release = Instant::now() + RELEASE_INTERVAL;
            self.code.release();
        }
        bytes
    }
}

//! Samples that are lent to the gateway, so that other threads can do all the work that grows with their length.
//!
//! A loan changes no decision. The machine notes at once that the bytes have arrived, and only their copy into the
//! frame is put off. Whoever first reads the frame makes any copies that are still due, so nothing waits for a thread.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use retune_buffer::Buffer;

/// The bytes of a packet that are likely to be its samples.
#[derive(Default)]
pub struct Loan {
    bytes: Bytes,
    digest: Option<u64>,
}

/// The copies from loans into one frame that have been put off. Those loans are returned once it has been run.
pub struct Copies(Arc<Unfinished>);

/// The bytes of one frame. Those that have not been written are arbitrary.
pub(crate) struct FrameBytes {
    /// From a read until the next write, this has the buffer. It is shared while a closed part is transposed.
    finished: OnceLock<Arc<Buffer>>,
    unfinished: Arc<Unfinished>,
}

struct Unfinished {
    /// Its lock is held during the copies, and is taken before the other.
    buffer: Mutex<Option<Buffer>>,
    due: Mutex<Vec<(usize, Bytes)>>,
}

impl Loan {
    /// This reads all the bytes, so call it on the thread that has them in its cache.
    pub fn new(bytes: Bytes) -> Loan {
        Loan { digest: Some(digest(&bytes)), bytes }
    }

    /// These bytes without a copy, if they are a part of the loan.
    pub(crate) fn share(&self, bytes: &[u8]) -> Option<Bytes> {
        let (ours, theirs) = (self.bytes.as_ptr_range(), bytes.as_ptr_range());
        (ours.start <= theirs.start && theirs.end <= ours.end).then(|| self.bytes.slice_ref(bytes))
    }

    /// The [`digest`] of any bytes. It need not read them if they are the loan.
    pub(crate) fn digest_of(&self, bytes: &[u8]) -> u64 {
        self.digest.filter(|_| std::ptr::eq(bytes, &*self.bytes)).unwrap_or_else(|| digest(bytes))
    }
}

pub(crate) fn digest(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, bytes)
}

impl Copies {
    pub fn run(self) {
        drop(self.0.catch_up());
    }
}

impl FrameBytes {
    /// What it allocates besides its buffer, with the counts of both `Arc`s.
    pub const HEAP_BYTES: usize = size_of::<(Unfinished, Buffer, [usize; 4])>();

    pub fn new(len: usize) -> FrameBytes {
        let unfinished = Unfinished { buffer: Mutex::new(Some(Buffer::new(len))), due: Mutex::default() };
        FrameBytes { finished: OnceLock::new(), unfinished: Arc::new(unfinished) }
    }

    /// With all that has been written.
    pub fn read(&self) -> &Arc<Buffer> {
        self.finished.get_or_init(|| Arc::new(self.unfinished.catch_up().take().expect(ONE_PLACE)))
    }

    pub fn write(&mut self, index: usize, bytes: &[u8]) {
        self.reopen();
        self.unfinished.catch_up().as_mut().expect(ONE_PLACE)[index..][..bytes.len()].copy_from_slice(bytes);
    }

    /// Returns the frame's copies, unless they have been returned before and have yet to begin.
    pub fn write_later(&mut self, index: usize, bytes: Bytes) -> Option<Copies> {
        self.reopen();
        let mut due = lock(&self.unfinished.due);
        due.push((index, bytes));
        (due.len() == 1).then(|| Copies(self.unfinished.clone()))
    }

    /// A buffer that is being transposed must not change, so that one is copied.
    fn reopen(&mut self) {
        if let Some(buffer) = self.finished.take() {
            let buffer = Arc::try_unwrap(buffer).unwrap_or_else(|shared| Buffer::copy_of(&shared));
            *lock(&self.unfinished.buffer) = Some(buffer);
        }
    }
}

const ONE_PLACE: &str = "a frame that is not finished has its buffer";

impl Unfinished {
    /// Makes the copies that are due.
    fn catch_up(&self) -> MutexGuard<'_, Option<Buffer>> {
        let mut buffer = lock(&self.buffer);
        let due = std::mem::take(&mut *lock(&self.due));
        if !due.is_empty() {
            buffer.as_mut().expect(ONE_PLACE).fill_past_caches(due.iter().map(|(at, it)| (*at, &it[..])));
        }
        buffer
    }
}

/// It works after a panic too, so that the samples can still be salvaged.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

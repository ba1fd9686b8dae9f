//! Counts the bodies that have been given to the shell, and that it has yet to write to a socket.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;

use crate::Time;

#[derive(Default)]
pub(super) struct Unsent {
    bytes: Arc<AtomicUsize>,
    /// When it was last seen to have shrunk or to be empty, and what it would be had nothing left since.
    progress: (Time, usize),
}

/// A body that counts until the shell drops it.
struct Counted {
    body: Bytes,
    bytes: Arc<AtomicUsize>,
}

impl Unsent {
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// The same bytes, counted for as long as they live.
    pub fn charge(&mut self, now: Time, body: Bytes) -> Bytes {
        self.stuck_since(now);
        self.progress.1 += body.len();
        self.bytes.fetch_add(body.len(), Relaxed);
        Bytes::from_owner(Counted { body, bytes: self.bytes.clone() })
    }

    /// Since when nothing has been seen to leave.
    pub fn stuck_since(&mut self, now: Time) -> Time {
        let bytes = self.bytes();
        if bytes == 0 || bytes < self.progress.1 {
            self.progress = (now, bytes);
        }
        self.progress.0
    }
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.bytes.fetch_sub(self.body.len(), Relaxed);
    }
}

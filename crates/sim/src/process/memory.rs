//! Counts a node's bulk bytes from outside: all that it has been given and has not let go of.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;

#[derive(Default)]
pub struct Memory(Arc<AtomicUsize>);

struct Loan {
    bytes: Vec<u8>,
    total: Arc<AtomicUsize>,
}

impl Memory {
    pub fn lend(&self, bytes: &[u8]) -> Bytes {
        if bytes.is_empty() {
            return Bytes::new();
        }
        self.0.fetch_add(bytes.len(), Relaxed);
        Bytes::from_owner(Loan { bytes: bytes.to_vec(), total: self.0.clone() })
    }

    pub fn lent(&self) -> u64 {
        self.0.load(Relaxed) as u64
    }
}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes.len(), Relaxed);
    }
}

mod drives;
mod faults;
mod files;
mod frail_disk;
mod witness;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use retune_buffer::Buffer;

use crate::{Record, checksum};

/// Bytes that depend on the seed. An odd seed gives a payload that is not aligned.
fn record(label: u64, len: usize, seed: u64) -> Record {
    let skipped = seed as usize % 2;
    let mut buffer = Buffer::new(skipped + len);
    StdRng::seed_from_u64(seed).fill_bytes(&mut buffer);
    let payload = buffer.freeze().slice(skipped..);
    Record {
        label: label.to_be_bytes().repeat(1 + label as usize % 16),
        checksum: checksum(&payload),
        payload,
    }
}

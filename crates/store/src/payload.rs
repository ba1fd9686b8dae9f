//! Payloads on their way to and from whole pages.

use bytes::Bytes;
use retune_buffer::{Buffer, PAGE, is_aligned};
use serde::{Deserialize, Serialize};

use crate::disk::{Disk, gather};
use crate::space::Extent;
use crate::{ALGORITHM, Error, Result, checksum};

/// Where a payload lies, and how to know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub extents: Vec<Extent>,
    pub len: u64,
    pub checksum: u32,
}

impl Place {
    pub fn read(&self, disk: &dyn Disk) -> Result<Bytes> {
        let mut buffer = Buffer::new(self.len as usize);
        gather(disk, &self.extents, buffer.padded_mut())?;
        if checksum(&buffer) == self.checksum { Ok(buffer.freeze()) } else { Err(Error::Corrupt) }
    }

    /// Whether the payload reads well. It passes through `scratch`, which is whole pages, and may be far smaller.
    pub fn is_readable(&self, disk: &dyn Disk, scratch: &mut [u8]) -> bool {
        let (mut digest, mut left) = (crc_fast::Digest::new(ALGORITHM), self.len as usize);
        for extent in &self.extents {
            for page in extent.clone().step_by(scratch.len() / PAGE) {
                let len = scratch.len().min((extent.end - page) as usize * PAGE);
                if disk.read(page, &mut scratch[..len]).is_err() {
                    return false;
                }
                digest.update(&scratch[..len.min(left)]);
                left = left.saturating_sub(len);
            }
        }
        digest.finalize() as u32 == self.checksum
    }
}

pub fn pages_for(payload: &[u8]) -> u64 {
    payload.len().div_ceil(PAGE) as u64
}

/// A payload as direct I/O wants it: its aligned whole pages where they lie, and a padded copy of the rest.
pub struct Paged<'a> {
    whole: &'a [u8],
    rest: Option<Buffer>,
}

impl<'a> Paged<'a> {
    pub fn of(payload: &'a [u8]) -> Paged<'a> {
        let (whole, rest) =
            payload.split_at(if is_aligned(payload) { payload.len() / PAGE * PAGE } else { 0 });
        let rest = (!rest.is_empty()).then(|| {
            let mut copy = Buffer::new(rest.len().next_multiple_of(PAGE));
            copy[..rest.len()].copy_from_slice(rest);
            copy[rest.len()..].fill(0);
            copy
        });
        Paged { whole, rest }
    }

    pub fn slices(&self) -> [&[u8]; 2] {
        [self.whole, self.rest.as_deref().unwrap_or_default()]
    }
}

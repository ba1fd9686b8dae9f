//! The envelope of everything but payloads: a checksum, a length, a format version, and the body.

use crate::{Error, Result, checksum};

/// Format 1 differs only in that its journal has no memo.
const VERSION: u16 = 2;
pub const OVERHEAD: usize = 10;

pub fn seal(body: &[u8]) -> Vec<u8> {
    let len = u32::try_from(body.len()).expect("a small body");
    let covered = [&len.to_le_bytes()[..], &VERSION.to_le_bytes(), body].concat();
    [&checksum(&covered).to_le_bytes()[..], &covered].concat()
}

/// The body of the envelope with which `bytes` begins.
pub fn unseal(bytes: &[u8]) -> Result<&[u8]> {
    let &[s0, s1, s2, s3, l0, l1, l2, l3, v0, v1] = bytes.first_chunk().ok_or(Error::Corrupt)?;
    let len = u32::from_le_bytes([l0, l1, l2, l3]) as usize;
    let covered = bytes.get(4..OVERHEAD + len).ok_or(Error::Corrupt)?;
    if checksum(covered) != u32::from_le_bytes([s0, s1, s2, s3]) {
        return Err(Error::Corrupt);
    }
    match u16::from_le_bytes([v0, v1]) {
        1..=VERSION => Ok(&bytes[OVERHEAD..][..len]),
        found => Err(Error::Version { found, known: VERSION }),
    }
}

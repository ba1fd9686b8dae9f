//! Repeats the reads that fail while a store is opened. What recovery cannot read is written over later, so a
//! fault that passes must not be taken for a torn write.

use std::time::Duration;

use crate::{Error, Result};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// After ten seconds of I/O errors the store stays shut, and so unchanged.
const MAX_IO_DELAYS: u32 = 100;
/// A wrong checksum is believed after one second. Every start after a torn write pays this, once.
const MAX_CHECKSUM_DELAYS: u32 = 10;
/// How often a read is tried even when the time for waiting is used up.
const MIN_TRIES: u32 = 3;

pub struct Retry<'a> {
    sleep: &'a dyn Fn(Duration),
    /// Shared by all reads, so that many torn records take no longer than one.
    checksum_delays: u32,
}

impl<'a> Retry<'a> {
    pub fn new(sleep: &'a dyn Fn(Duration)) -> Retry<'a> {
        Retry { sleep, checksum_delays: 0 }
    }

    /// Returns the first success of `read`, or its last error.
    pub fn read<T>(&mut self, mut read: impl FnMut() -> Result<T>) -> Result<T> {
        let (mut tries, mut io_delays) = (0, 0);
        loop {
            tries += 1;
            match read() {
                Err(Error::Io(_)) if io_delays < MAX_IO_DELAYS => io_delays += 1,
                Err(Error::Corrupt) if self.checksum_delays < MAX_CHECKSUM_DELAYS => {
                    self.checksum_delays += 1
                }
                Err(Error::Corrupt) if tries < MIN_TRIES => continue,
                Ok(value) if tries > 1 => {
                    // This disk does fail and recover, so later reads get the full time again.
                    self.checksum_delays = 0;
                    return Ok(value);
                }
                result => return result,
            }
            (self.sleep)(RETRY_DELAY);
        }
    }

    /// Like [`Retry::read`], but a checksum that stays wrong gives `None`.
    pub fn read_if_intact<T>(&mut self, read: impl FnMut() -> Result<T>) -> Result<Option<T>> {
        match self.read(read) {
            Err(Error::Corrupt) => Ok(None),
            result => result.map(Some),
        }
    }
}

//! Repeats the reads that fail while a store is opened. What recovery cannot read is written over later, so a
//! fault that passes must not be taken for a torn write.

use std::time::Duration;

use crate::canary::Canary;
use crate::{Error, Result};

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// After ten seconds of I/O errors the store stays shut, and so unchanged.
const MAX_DELAYS: u32 = 100;
/// Where a torn write is to be expected, a wrong checksum is believed after one second. Every start after one pays this.
const MAX_DELAYS_IF_TORN: u32 = 10;
/// How often a read is tried even when the time for waiting is used up.
const MIN_TRIES: u32 = 3;

pub struct Retry<'a> {
    sleep: &'a dyn Fn(Duration),
    /// If there is one, a wrong checksum is believed only while it reads well. Otherwise it counts as an I/O error.
    canary: Option<&'a Canary<'a>>,
    /// Shared by all reads, so that many torn records take no longer than one.
    checksum_delays: u32,
    max_checksum_delays: u32,
}

impl<'a> Retry<'a> {
    /// For bytes that a power cut may well have torn.
    pub fn brief(sleep: &'a dyn Fn(Duration), canary: Option<&'a Canary<'a>>) -> Retry<'a> {
        Retry { sleep, canary, checksum_delays: 0, max_checksum_delays: MAX_DELAYS_IF_TORN }
    }

    /// For bytes that are seldom torn, and whose loss would cost many records.
    pub fn patient(sleep: &'a dyn Fn(Duration), canary: Option<&'a Canary<'a>>) -> Retry<'a> {
        Retry { max_checksum_delays: MAX_DELAYS, ..Retry::brief(sleep, canary) }
    }

    /// Returns the first success of `read`, or its last error.
    pub fn read<T>(&mut self, mut read: impl FnMut() -> Result<T>) -> Result<T> {
        let (mut tries, mut io_delays) = (0, 0);
        loop {
            tries += 1;
            let is_last = !self.has_time() && tries >= MIN_TRIES;
            match if is_last { self.read_between_checks(&mut read) } else { read() } {
                Err(Error::Io(_)) if io_delays < MAX_DELAYS => io_delays += 1,
                Err(Error::Corrupt) if self.has_time() => self.checksum_delays += 1,
                Err(Error::Corrupt) if !is_last => continue,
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

    fn has_time(&self) -> bool {
        self.checksum_delays < self.max_checksum_delays
    }

    /// The disk must read well both before and after, or a fault might have ended or begun in between.
    fn read_between_checks<T>(&mut self, read: impl FnOnce() -> Result<T>) -> Result<T> {
        self.check_disk()?;
        read().or_else(|error| self.check_disk().and(Err(error)))
    }

    fn check_disk(&mut self) -> Result<()> {
        match self.canary.map_or(Ok(()), Canary::check) {
            // A full file system has no room for the canary, so only time can tell.
            Err(Error::Full) => {
                self.max_checksum_delays = MAX_DELAYS;
                Ok(())
            }
            result => result,
        }
    }
}

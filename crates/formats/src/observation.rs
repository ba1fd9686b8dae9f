//! What positions mean on the sky. All files of a run take their times from this one count of samples.

use jiff::{SignedDuration, Timestamp};

const NANOSECONDS_A_DAY: i128 = 86_400_000_000_000;
/// The modified Julian date of 1970-01-01.
const UNIX_MJD: i128 = 40_587;

/// Complex samples of an upper sideband, so the band is as wide as the sample rate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Observation {
    /// Positions a second.
    pub sample_rate: f64,
    /// In the middle of the band, in hertz.
    pub frequency: f64,
    /// When position zero was.
    pub start: Timestamp,
}

impl Observation {
    pub fn time(&self, position: f64) -> Timestamp {
        let since = SignedDuration::try_from_secs_f64(position / self.sample_rate);
        since.and_then(|since| self.start.checked_add(since)).unwrap_or(Timestamp::MAX)
    }

    /// The position nearest to a time, unless that is before the start.
    pub fn position(&self, time: Timestamp) -> Option<u64> {
        (time >= self.start)
            .then(|| (time.duration_since(self.start).as_secs_f64() * self.sample_rate).round() as u64)
    }
}

/// The modified Julian date, as whole days and a fraction: one `f64` would be good to only a microsecond.
pub(crate) fn mjd(time: Timestamp) -> (i64, f64) {
    let nanoseconds = time.as_nanosecond();
    let fraction = nanoseconds.rem_euclid(NANOSECONDS_A_DAY) as f64 / NANOSECONDS_A_DAY as f64;
    ((nanoseconds.div_euclid(NANOSECONDS_A_DAY) + UNIX_MJD) as i64, fraction)
}

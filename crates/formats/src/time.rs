//! Times as people and headers write them: calendar dates in UTC, and modified Julian dates (MJD).

use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};

/// The spelling of `UTC_START` in a DADA header, without a fraction.
pub(crate) const DADA_FORMAT: &str = "%Y-%m-%d-%H:%M:%S";
pub(crate) const SECONDS_A_DAY: f64 = 86_400.0;
const NANOSECONDS_A_DAY: i128 = 86_400_000_000_000;
/// The MJD of 1970-01-01.
const UNIX_MJD: i64 = 40_587;
/// The MJD of each day that has ended with a leap second. The last is 2016-12-31.
const LEAP_DAYS: [i64; 27] = [
    41_498, 41_682, 42_047, 42_412, 42_777, 43_143, 43_508, 43_873, 44_238, 44_785, 45_150, 45_515, 46_246,
    47_160, 47_891, 48_256, 48_803, 49_168, 49_533, 50_082, 50_629, 51_178, 53_735, 54_831, 56_108, 57_203,
    57_753,
];

/// Parses a date and time in ISO 8601, as astropy prints one, or as DADA does. With no offset it is in UTC.
pub fn parse_time(text: &str) -> Result<Timestamp, TimeError> {
    let bare = text.trim().trim_end_matches("UTC").trim_end();
    // The long form of FITS has a sign and five digits for the year, where ISO 8601 has six.
    let bare = bare.strip_prefix("+0").filter(|rest| rest.find('-') == Some(4)).unwrap_or(bare);
    // jiff would silently take second 60 for second 59.
    if bare.contains(":59:60") || bare.contains("T235960") {
        return Err(TimeError::LeapSecond(text.into()));
    }
    let in_utc = || {
        let dada = format!("{DADA_FORMAT}%.f");
        let mut formats = vec![dada.as_str(), "%Y:%j:%H:%M:%S%.f"];
        // Only the widths tell a year and a day from a time of day, such as 10:30.
        if bare.trim_end_matches('Z').split(':').map(str::len).take(2).eq([4, 3]) {
            formats.extend(["%Y:%j:%H:%M", "%Y:%j"]);
        }
        let other = |format| DateTime::strptime(format, bare.trim_end_matches('Z')).ok();
        // A zone in brackets would be ignored, and eight digits are more likely a number than a date.
        let iso = bare.parse().ok().filter(|_| bare.contains('-') && !bare.contains('['));
        TimeZone::UTC.to_timestamp(iso.or_else(|| formats.into_iter().find_map(other))?).ok()
    };
    let time = bare.parse().ok().or_else(in_utc).filter(|_| !bare.contains(":60"));
    time.ok_or_else(|| TimeError::Spelling(text.into()))
}

#[derive(Debug, thiserror::Error)]
pub enum TimeError {
    #[error("`{0}` is no time like 2027-01-04T10:00:00Z")]
    Spelling(String),
    #[error("`{0}` is in a leap second, which the headers of files cannot express")]
    LeapSecond(String),
}

/// A modified Julian date in two parts, since one `f64` would be good to only a microsecond.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mjd {
    pub day: i64,
    /// Since midnight.
    pub seconds: f64,
}

impl Mjd {
    pub fn of(time: Timestamp) -> Mjd {
        let nanoseconds = time.as_nanosecond();
        Mjd {
            day: nanoseconds.div_euclid(NANOSECONDS_A_DAY) as i64 + UNIX_MJD,
            seconds: nanoseconds.rem_euclid(NANOSECONDS_A_DAY) as f64 / 1e9,
        }
    }

    pub fn time(self) -> Option<Timestamp> {
        let midnight = Timestamp::from_second(self.day.checked_sub(UNIX_MJD)?.checked_mul(86_400)?).ok()?;
        midnight.checked_add(SignedDuration::try_from_secs_f64(self.seconds).ok()?).ok()
    }
}

/// The length of a day in UTC. astropy counts the fraction of an MJD in this, and pulsar software in 86,400 s.
pub(crate) fn seconds_in_day(mjd: i64) -> f64 {
    SECONDS_A_DAY + f64::from(LEAP_DAYS.contains(&mjd))
}

/// The seconds of Unix time at which each leap second had just ended.
fn leaps() -> impl Iterator<Item = i64> {
    LEAP_DAYS.into_iter().map(|day| (day + 1 - UNIX_MJD) * 86_400)
}

/// The whole seconds since 1970, with the leap seconds that Unix time leaves out.
pub(crate) fn elapsed_seconds(time: Timestamp) -> i64 {
    time.as_second() + leaps().filter(|&it| it <= time.as_second()).count() as i64
}

/// How long after `start` a time is, with the leap seconds between them.
pub(crate) fn elapsed_between(start: Timestamp, time: Timestamp) -> SignedDuration {
    let leaps = |it: Timestamp| elapsed_seconds(it) - it.as_second();
    time.duration_since(start) + SignedDuration::from_secs(leaps(time) - leaps(start))
}

/// The inverse of [`elapsed_between`]. As in Unix time, a leap second repeats the second before it.
pub(crate) fn time_after(start: Timestamp, elapsed: SignedDuration) -> Option<Timestamp> {
    let earlier = SignedDuration::from_secs(elapsed_seconds(start) - start.as_second());
    let time = start.checked_add(elapsed.checked_add(earlier)?).ok()?;
    let begun = leaps().zip(0..).filter(|(unix, before)| unix + before <= time.as_second()).count();
    time.checked_sub(SignedDuration::from_secs(begun as i64)).ok()
}

/// The inverse of [`elapsed_seconds`]. A leap second has no time.
pub(crate) fn time_of_elapsed(seconds: u64) -> Option<Timestamp> {
    let seconds = seconds.cast_signed();
    let passed = leaps().zip(1..).filter(|(unix, count)| unix + count <= seconds).count();
    Timestamp::from_second(seconds - passed as i64).ok().filter(|&it| elapsed_seconds(it) == seconds)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_count_leap_seconds_in_both_directions() {
        let [before, after] =
            ["2016-12-31T23:59:59.5Z", "2017-01-01T00:00:00.5Z"].map(|it| parse_time(it).unwrap());
        let later = |start, seconds| time_after(start, SignedDuration::from_secs(seconds)).unwrap();
        assert_eq!([0, 1, 2].map(|it| later(before, it)), [before, before, after]);
        assert_eq!(later(after, -2), before);
        assert_eq!(elapsed_between(before, after).as_secs(), 2);
    }
}

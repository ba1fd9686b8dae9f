//! What a header says of when its samples were taken, and of which band.

use jiff::{SignedDuration, Timestamp};

use super::header::{Header, is_among};
use crate::time::{Mjd, SECONDS_A_DAY, TimeError, seconds_in_day};
use crate::{Problem, Stated, parse_time};

/// Two keys agree on a time if they are this close, in seconds. Recorders work out an MJD in one `f64`.
const TOLERANCE: f64 = 2e-6;

/// All segments of one observation agree on this.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Observed {
    pub stated: Stated,
    /// What the header has that says that the band is not an upper sideband around `FREQ`.
    pub unusual_band: Option<&'static str>,
    pub bandwidth: Option<f64>,
    pub source: Option<String>,
    pub beam: Option<String>,
}

impl Observed {
    pub fn of(header: &Header) -> Result<Observed, Problem> {
        let number = |key| match header.get::<f64>(key)? {
            Some(number) if !number.is_finite() => Err(header.refuse(key, "it must be finite")),
            number => Ok(number),
        };
        let (interval, bandwidth) = (number("TSAMP")?, number("BW")?);
        if interval.is_some_and(|interval| interval < 0.0) {
            return Err(header.refuse("TSAMP", "it must be positive"));
        }
        let stated = Stated {
            sample_rate: interval.map(|interval| 1e6 / interval).filter(|rate| rate.is_finite()),
            frequency: number("FREQ")?.map(|megahertz| 1e6 * megahertz),
            start: start(header)?,
        };
        let unusual_band = if bandwidth.is_some_and(|width| width < 0.0) {
            Some("a negative BW")
        } else if (header.get("DSB")?, header.get("NDIM")?) == (Some(0), Some(2)) {
            Some("complex samples with DSB 0")
        } else {
            None
        };
        let [source, beam] = ["SOURCE", "BEAM"].map(|key| header.text(key).map(String::from));
        Ok(Observed { stated, unusual_band, bandwidth, source, beam })
    }
}

/// dspsr goes by `UTC_START` and `PICOSECONDS`, and baseband by `MJD_START`, so they must not contradict each other.
fn start(header: &Header) -> Result<Option<Timestamp>, Problem> {
    let mjd = MjdStart::of(header)?;
    let Some(written) = utc_start(header)?.or(mjd.map(|mjd| mjd.readings[0])) else { return Ok(None) };
    let start = with_picoseconds(header, written)?;
    let Some(mjd) = mjd.filter(|mjd| !mjd.agrees_with(written) && !mjd.agrees_with(start)) else {
        return Ok(Some(start));
    };
    // Some recorders keep the fraction of the second only in the MJD.
    if start.subsec_nanosecond() == 0 && mjd.readings[0].as_second() == start.as_second() {
        return Ok(Some(mjd.readings[0]));
    }
    let why = format!("that is {}, but UTC_START says {start}, so remove the wrong one", mjd.readings[0]);
    Err(header.refuse("MJD_START", &why))
}

/// The longest row of words that is a time. A remark may follow it.
fn utc_start(header: &Header) -> Result<Option<Timestamp>, Problem> {
    let Some(text) = header.whole_value("UTC_START") else { return Ok(None) };
    let words = Vec::from_iter(text.split_whitespace());
    let before_remark = || {
        let parse = |len: usize| Some((len, date_or_unix_time(&words[..len].join(" ")).ok()?));
        // At most a date, a time and a zone.
        let (len, time) = (1..=words.len().min(3)).rev().find_map(parse)?;
        // After a date alone, the rest may be its time of day.
        let is_date = len == 1 && words[0].len() <= "+02027-01-04".len() && words[0].contains(['-', ':']);
        (!is_date && !may_change_time(&words[len..])).then_some(time)
    };
    let time = date_or_unix_time(&words.join(" ")).or_else(|error| before_remark().ok_or(error));
    time.map(Some).map_err(|error| Problem::Unfit(format!("its UTC_START cannot be used: {error}")))
}

/// Whether the words after a time begin like an offset, a zone, a time scale or a half of the day.
fn may_change_time(words: &[&str]) -> bool {
    let mut bare = words.iter().map(|word| word.trim_matches(|it: char| !it.is_alphanumeric()));
    bare.find(|word| !is_among(word, &["", "UTC", "UT", "GMT"])).is_some_and(|word| {
        let is_abbreviation = (2..=4).contains(&word.len()) && word.chars().all(char::is_uppercase);
        is_abbreviation
            || word.contains(|it: char| it.is_numeric() || it == '/')
            || is_among(word, &["am", "pm", "a.m", "p.m", "local"])
    })
}

/// A date and time, or seconds of Unix time.
fn date_or_unix_time(text: &str) -> Result<Timestamp, TimeError> {
    // The range leaves out Julian dates, and dates that are written without hyphens.
    let unix = split_decimal(text).filter(|(seconds, _)| (100_000_000..10_000_000_000).contains(seconds));
    let unix = unix.map(|(seconds, fraction)| {
        Timestamp::UNIX_EPOCH + SignedDuration::from_secs(seconds) + SignedDuration::from_secs_f64(fraction)
    });
    unix.map_or_else(|| parse_time(text), Ok)
}

/// `PICOSECONDS` counts from the whole second. So if `written` has a fraction too, that must be the same one.
fn with_picoseconds(header: &Header, written: Timestamp) -> Result<Timestamp, Problem> {
    let Some(picoseconds) = header.get::<f64>("PICOSECONDS")?.filter(|&it| it != 0.0) else {
        return Ok(written);
    };
    if !(i64::MIN as f64..i64::MAX as f64).contains(&picoseconds) {
        return Err(header.refuse("PICOSECONDS", "that is no fraction of a second"));
    }
    let fraction = i64::from(written.subsec_nanosecond());
    let rest = SignedDuration::from_nanos((picoseconds / 1e3).round() as i64 - fraction);
    let start =
        written.checked_add(rest).ok().filter(|_| fraction == 0 || rest.as_secs_f64().abs() < TOLERANCE);
    start.ok_or_else(|| {
        header.refuse("PICOSECONDS", "the start has another fraction of a second, so remove one")
    })
}

#[derive(Clone, Copy)]
struct MjdStart {
    /// As astropy reads it, and as pulsar software does. They differ only on a day with a leap second.
    readings: [Timestamp; 2],
    /// The seconds that its last digit stands for.
    resolution: f64,
}

impl MjdStart {
    fn of(header: &Header) -> Result<Option<MjdStart>, Problem> {
        // Templates have a zero here.
        let Some(text) = header.text("MJD_START").filter(|text| text.parse() != Ok(0.0)) else {
            return Ok(None);
        };
        let text = without_exponent(text).unwrap_or_else(|| text.into());
        let readings = split_decimal(&text).and_then(|(day, fraction)| {
            let time = |length: f64| Mjd { day, seconds: fraction * length }.time();
            Some([time(seconds_in_day(day))?, time(SECONDS_A_DAY)?])
        });
        let readings = readings.ok_or_else(|| header.refuse("MJD_START", "that is no date like 61409.25"))?;
        let digits = text.split_once('.').map_or(0, |(_, digits)| digits.len());
        Ok(Some(MjdStart { readings, resolution: SECONDS_A_DAY / 10f64.powi(digits as i32) }))
    }

    fn agrees_with(&self, time: Timestamp) -> bool {
        let mut errors = self.readings.iter().map(|it| it.duration_since(time).as_secs_f64().abs());
        errors.any(|error| error < self.resolution + TOLERANCE)
    }
}

/// Rewrites `6.140925e4` as `61409.25`. It moves the point in the text, since an `f64` would lose digits.
fn without_exponent(text: &str) -> Option<String> {
    let (mantissa, exponent) = text.split_once(['e', 'E', 'd', 'D'])?;
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let point = u8::try_from(whole.len()).ok()?.checked_add_signed(exponent.parse().ok()?)?.into();
    let digits = format!("{:0<point$}", [whole, fraction].concat());
    let (whole, fraction) = digits.split_at_checked(point).filter(|_| !mantissa.is_empty())?;
    Some(format!("{whole}.{fraction}"))
}

/// The whole part and the fraction of a decimal number that has more digits than one `f64` holds.
fn split_decimal(text: &str) -> Option<(i64, f64)> {
    let (whole, digits) = text.split_once('.').unwrap_or((text, ""));
    let is_plain = whole.chars().chain(digits.chars()).all(|it| it.is_ascii_digit());
    is_plain.then_some((whole.parse().ok()?, format!("0.{digits}").parse().ok()?))
}

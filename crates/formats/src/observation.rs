//! What positions mean on the sky. All files of a run take their times from this one count of samples.

use jiff::{SignedDuration, Timestamp};
use retune_graph::{Diagnostic, Program};

const NANOSECONDS_A_DAY: i128 = 86_400_000_000_000;
/// The modified Julian date of 1970-01-01.
const UNIX_MJD: i128 = 40_587;

/// Samples of an upper sideband. The band is as wide as the sample rate if they are complex, and half that if real.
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

/// As much of an observation as a program's parameters give.
#[derive(Clone, Copy, Debug)]
pub struct Stated {
    pub sample_rate: Option<f64>,
    pub frequency: Option<f64>,
    pub start: Option<Timestamp>,
}

impl Stated {
    pub fn of(program: &Program) -> Result<Stated, Diagnostic> {
        let parameters = program.parameters()?;
        let start = parameters.text("start").filter(|&start| start != "unknown").map(|start| {
            let problem =
                format!("the program's `start` is `{start}`, and no time like 2027-01-04T10:00:00Z");
            start.parse().map_err(|_| Diagnostic::new(problem))
        });
        let sample_rate = parameters.real("sample_rate").filter(|&rate| rate > 0.0);
        Ok(Stated { sample_rate, frequency: parameters.real("frequency"), start: start.transpose()? })
    }

    pub fn observation(&self, start: Timestamp) -> Result<Observation, Diagnostic> {
        let needed = |name, value: Option<f64>| {
            let problem = format!("the program has no parameter `{name}`, in hertz");
            value.ok_or_else(|| Diagnostic::new(problem).help("programs/kestrel.toml shows how"))
        };
        let sample_rate = needed("sample_rate", self.sample_rate)?;
        Ok(Observation { sample_rate, frequency: needed("frequency", self.frequency)?, start })
    }

    /// The `-D` settings that the program lacks to agree with files whose first sample is at `position`.
    pub fn corrections(&self, files: Observation, position: u64) -> Vec<String> {
        // Headers are written with few digits.
        let differs =
            |stated: Option<f64>, found: f64| stated.is_some_and(|it| (it - found).abs() > 1e-6 * it.abs());
        let start = files.time(-(position as f64));
        let apart = self.start.map_or(f64::INFINITY, |it| it.duration_since(start).as_secs_f64().abs());
        let corrections = [
            differs(self.sample_rate, files.sample_rate)
                .then(|| format!("sample_rate={}", files.sample_rate)),
            differs(self.frequency, files.frequency).then(|| format!("frequency={}", files.frequency)),
            (self.sample_rate.is_some() && apart * files.sample_rate > 0.5).then(|| format!("start={start}")),
        ];
        corrections.into_iter().flatten().collect()
    }
}

/// The modified Julian date, as whole days and a fraction: one `f64` would be good to only a microsecond.
pub(crate) fn mjd(time: Timestamp) -> (i64, f64) {
    let nanoseconds = time.as_nanosecond();
    let fraction = nanoseconds.rem_euclid(NANOSECONDS_A_DAY) as f64 / NANOSECONDS_A_DAY as f64;
    ((nanoseconds.div_euclid(NANOSECONDS_A_DAY) + UNIX_MJD) as i64, fraction)
}

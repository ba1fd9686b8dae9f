//! What positions mean on the sky. All files of a run take their times from this one count of samples.

use jiff::{SignedDuration, Timestamp};
use retune_graph::{Diagnostic, Program};

use crate::time::{elapsed_between, time_after};
use crate::{Source, parse_time};

/// The value of `start` in a program that does not know it.
const UNKNOWN: &str = "unknown";

/// The most that a number changes, as a fraction of itself, if a recorder writes it with the six digits of `%g`.
const HEADER_ROUNDING: f64 = 5e-6;

/// Unless an input declares its band, that is an upper sideband,
/// as wide as the sample rate if they are complex, and half that if real.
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
        since.ok().and_then(|since| time_after(self.start, since)).unwrap_or(Timestamp::MAX)
    }

    /// The position nearest to a time, unless that is before the start.
    pub fn position(&self, time: Timestamp) -> Option<u64> {
        (time >= self.start)
            .then(|| (elapsed_between(self.start, time).as_secs_f64() * self.sample_rate).round() as u64)
    }
}

/// As much of an observation as a program's parameters or a file's header give.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Stated {
    pub sample_rate: Option<f64>,
    pub frequency: Option<f64>,
    pub start: Option<Timestamp>,
}

impl Stated {
    /// A value that cannot be used counts as not given. [`Stated::check`] keeps those out of new runs, but a run
    /// that an earlier release stored may have one, or a start in a leap second, which keeps the meaning that it had.
    pub fn of(program: &Program) -> Result<Stated, Diagnostic> {
        let parameters = program.parameters()?;
        let start = parameters.text("start").and_then(|it| it.parse().ok().or_else(|| parse_time(it).ok()));
        let sample_rate = parameters.real("sample_rate").filter(|&rate| rate > 0.0);
        let frequency = program.band()?.map(|band| band.middle).or(parameters.real("frequency"));
        Ok(Stated { sample_rate, frequency, start })
    }

    /// Refuses a `start`, `sample_rate`, `frequency` or [`Source`] that could not label the program's outputs.
    pub fn check(program: &Program) -> Result<(), Diagnostic> {
        Source::of(program)?;
        let parameters = program.parameters()?;
        let refuse = |name: &str, help: String| {
            let error = Diagnostic::new(format!("cannot use the parameter `{name}`")).help(help);
            Err(program.locate(parameters.point_at(error, name)))
        };
        let begins_with_digit =
            |name| parameters.text(name).is_some_and(|it| it.starts_with(char::is_numeric));
        for name in ["sample_rate", "frequency"] {
            if parameters.real(name).is_none() && begins_with_digit(name) {
                return refuse(name, "write it in hertz and without a unit, as in 300e6".into());
            }
        }
        if parameters.real("sample_rate").is_some_and(|rate| rate <= 0.0) {
            return refuse("sample_rate", "it must be more than zero".into());
        }
        if let Some((band, frequency)) = program.band()?.zip(parameters.real("frequency"))
            && differs(band.middle, frequency)
        {
            return refuse("frequency", format!("the first input's band has its middle at {}", band.middle));
        }
        let start = parameters.text("start").filter(|start| !start.eq_ignore_ascii_case(UNKNOWN));
        let Some(Err(error)) = start.map(parse_time) else { return Ok(()) };
        // A program may use this name for something else, such as the first channel of a `select`.
        let defaults =
            Program { defines: Default::default(), ..program.clone() }.parameters().unwrap_or_default();
        let is_time = defaults.text("start").is_some_and(|it| it == UNKNOWN || parse_time(it).is_ok())
            || (parameters.real("start").is_none() && parameters.real("sample_rate").is_some());
        if is_time { refuse("start", error.to_string()) } else { Ok(()) }
    }

    /// What a guest of the program `host` states, without the defaults that yield to what is stated of its first input.
    ///
    /// A guest's file cannot know what a run will observe, so its defaults often describe another observation.
    pub fn of_guest(
        guest: &Program,
        host: &Program,
        input: &Stated,
        tap_rate: f64,
    ) -> Result<Stated, Diagnostic> {
        let is_set = |name| guest.defines.contains_key(name);
        let own = Stated::of(guest)?;
        // A default frequency may be an expression of the rate.
        let mut hosts_file = Program { defines: guest.defines.clone(), ..host.clone() };
        hosts_file.defines.retain(|name, _| name == "sample_rate");
        let has_hosts_default = Stated::of(&hosts_file).is_ok_and(|it| it.frequency == own.frequency);
        let has_other_rate = Stated { start: None, ..own }.check_guest_of(input, tap_rate).is_err();
        let is_own_frequency = is_set("frequency") || !(has_hosts_default || has_other_rate);
        Ok(Stated {
            sample_rate: own.sample_rate.filter(|_| is_set("sample_rate") || input.sample_rate.is_none()),
            frequency: own.frequency.filter(|_| is_own_frequency || input.frequency.is_none()),
            start: own.start.filter(|_| is_set("start") || input.start.is_none()),
        })
    }

    /// What labels the outputs of a guest that states this, if its first input reads a stream of which `host` holds,
    /// and which has `tap_rate` tokens for each position.
    ///
    /// The frequency is the guest's own. A run has one clock, so the guest only fills in what the host leaves open.
    pub fn as_guest_of(&self, host: &Stated, tap_rate: f64) -> Stated {
        // Only an earlier release can have let such a guest join, and it used the host's values.
        if self.check_guest_of(host, tap_rate).is_err() {
            return *host;
        }
        Stated {
            sample_rate: host.sample_rate.or(self.sample_rate.map(|rate| rate / tap_rate)),
            frequency: self.frequency.or(host.frequency),
            start: host.start.or(self.start),
        }
    }

    /// Refuses a guest that contradicts its host's clock. Its `sample_rate` may be that of the run or of its own input.
    pub fn check_guest_of(&self, host: &Stated, tap_rate: f64) -> Result<(), Diagnostic> {
        let (name, own, hosts) = match (self.sample_rate.zip(host.sample_rate), self.start.zip(host.start)) {
            (Some((own, hosts)), _) if differs(own, hosts) && differs(own, hosts * tap_rate) => {
                ("sample_rate", own.to_string(), (hosts * tap_rate).to_string())
            }
            (_, Some((own, hosts))) if own != hosts => ("start", own.to_string(), hosts.to_string()),
            _ => return Ok(()),
        };
        Err(Diagnostic::new(format!("the guest's `{name}` is {own}, but that of what it reads is {hosts}"))
            .help(format!("a run has one clock, so add the guest with -D {name}={hosts}")))
    }

    pub fn observation(&self, start: Timestamp) -> Result<Observation, Diagnostic> {
        let needed = |name, value: Option<f64>| {
            let problem = format!("the program has no parameter `{name}`, in hertz");
            value.ok_or_else(|| Diagnostic::new(problem).help("programs/kestrel.toml shows how"))
        };
        let sample_rate = needed("sample_rate", self.sample_rate)?;
        Ok(Observation { sample_rate, frequency: needed("frequency", self.frequency)?, start })
    }

    /// The `-D` settings that the program lacks to agree with files whose observation begins at `position`.
    pub fn corrections(&self, files: Stated, position: i128) -> Vec<String> {
        let number = |name, stated: Option<f64>, found: Option<f64>| {
            let (stated, found) = stated.zip(found)?;
            ((stated - found).abs() > HEADER_ROUNDING * stated.abs()).then(|| format!("{name}={found}"))
        };
        let start = || {
            let sample_rate = files.sample_rate.unwrap_or(self.sample_rate?);
            let start =
                Observation { sample_rate, frequency: 0.0, start: files.start? }.time(-position as f64);
            let apart = self.start.map_or(f64::INFINITY, |it| it.duration_since(start).as_secs_f64().abs());
            (apart * sample_rate > 0.5).then(|| format!("start={start}"))
        };
        let rate = number("sample_rate", self.sample_rate, files.sample_rate);
        [rate, number("frequency", self.frequency, files.frequency), start()].into_iter().flatten().collect()
    }
}

/// Whether two rates or frequencies differ by more than writing them with few digits explains.
fn differs(stated: f64, found: f64) -> bool {
    (stated - found).abs() > 1e-6 * stated.abs()
}

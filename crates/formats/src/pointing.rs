//! What was observed, and where each beam pointed. It goes into the headers of filterbanks and of DADA beams.

use retune_graph::{Diagnostic, Program};

use crate::Feeds;

/// The value of a parameter that is not known.
const UNKNOWN: &str = "unknown";
/// As a source's name, this asks for the names that files have when no source is given.
const DEFAULT_NAME: &str = "beam{beam}";
/// SIGPROC's readers take no longer string.
const MAX_NAME_BYTES: usize = 79;

/// Equatorial coordinates of J2000, in degrees.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Pointing {
    pub right_ascension: f64,
    pub declination: f64,
}

/// The source on the sky.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Source {
    pub name: Option<String>,
    /// None if it is not known, one for all beams, or one for each.
    pub pointings: Vec<Pointing>,
    /// What it was observed with.
    pub feeds: Feeds,
}

#[derive(Debug, thiserror::Error)]
pub enum SourceError {
    #[error("a source's name must be 1 to {MAX_NAME_BYTES} characters of printable ASCII")]
    Name,
    #[error(
        "`{0}` is no right ascension; write it as 03:32:59.4 or 03h32m59.4s, or in degrees from 0 to 360"
    )]
    RightAscension(String),
    #[error("`{0}` is no declination; write it as -54:34:43 or -54d34m43s, or in degrees from -90 to 90")]
    Declination(String),
    #[error("`{0}` is not a right ascension followed by a declination")]
    Line(String),
}

impl Source {
    /// From the parameters `source_name`, `source_ra` and `source_dec`.
    pub fn of(program: &Program) -> Result<Source, Diagnostic> {
        let parameters = program.parameters()?;
        let given = |name: &str| {
            let text =
                parameters.text(name).map(String::from).or(parameters.real(name).map(|it| it.to_string()));
            text.filter(|text| text != UNKNOWN)
        };
        let refusal = |name: &str, help: String| {
            let error = Diagnostic::new(format!("cannot use the parameter `{name}`")).help(help);
            program.locate(parameters.point_at(error, name))
        };
        let angle = |name, parse: fn(&str) -> Result<f64, SourceError>| {
            given(name).map(|text| parse(&text).map_err(|error| refusal(name, error.to_string()))).transpose()
        };
        let name = given("source_name").map(|name| Source::parse_name(&name)).transpose();
        let pointings = match (
            angle("source_ra", Pointing::parse_right_ascension)?,
            angle("source_dec", Pointing::parse_declination)?,
        ) {
            (Some(right_ascension), Some(declination)) => vec![Pointing { right_ascension, declination }],
            (None, None) => Vec::new(),
            (Some(_), None) => return Err(refusal("source_ra", "give `source_dec` too".into())),
            (None, Some(_)) => return Err(refusal("source_dec", "give `source_ra` too".into())),
        };
        let name = name.map_err(|error| refusal("source_name", error.to_string()))?;
        Ok(Source { name, pointings, feeds: Feeds::default() })
    }

    pub fn parse_name(name: &str) -> Result<String, SourceError> {
        let fits =
            (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(|it| (b' '..=b'~').contains(&it));
        fits.then(|| name.into()).ok_or(SourceError::Name)
    }

    pub(crate) fn name_of(&self, beam: usize) -> String {
        self.name.clone().filter(|name| name != DEFAULT_NAME).unwrap_or_else(|| format!("beam{beam}"))
    }

    pub(crate) fn pointing(&self, beam: usize) -> Pointing {
        self.pointings.get(beam).or(self.pointings.first()).copied().unwrap_or_default()
    }
}

impl Pointing {
    pub fn parse_right_ascension(text: &str) -> Result<f64, SourceError> {
        let unit = if text.contains([':', 'h']) { 15.0 } else { 1.0 };
        let degrees = sexagesimal(text).map(|value| unit * value).filter(|it| (0.0..360.0).contains(it));
        degrees.ok_or_else(|| SourceError::RightAscension(text.into()))
    }

    pub fn parse_declination(text: &str) -> Result<f64, SourceError> {
        let degrees = sexagesimal(text).filter(|it| it.abs() <= 90.0 && !text.contains('h'));
        degrees.ok_or_else(|| SourceError::Declination(text.into()))
    }

    /// One from each line, with spaces or a comma between its two angles. `#` begins a comment.
    pub fn parse_lines(text: &str) -> Result<Vec<Pointing>, SourceError> {
        let lines = text.trim_start_matches('\u{feff}').lines().filter_map(|line| line.split('#').next());
        let pointings = lines.filter(|line| !line.trim().is_empty()).map(|line| {
            match Vec::from_iter(line.split([' ', '\t', ',']).filter(|word| !word.is_empty()))[..] {
                [first, second] => Ok(Pointing {
                    right_ascension: Pointing::parse_right_ascension(first)?,
                    declination: Pointing::parse_declination(second)?,
                }),
                _ => Err(SourceError::Line(line.into())),
            }
        });
        pointings.collect()
    }

    /// As DADA has them: hh:mm:ss.ssssss and ±dd:mm:ss.ssssss.
    pub(crate) fn spelled(self) -> [String; 2] {
        let [right_ascension, declination] = self.packed().map(|packed| {
            let digits = format!("{packed:+014.6}");
            format!("{}:{}:{}", &digits[..3], &digits[3..5], &digits[5..])
        });
        [right_ascension[1..].into(), declination]
    }

    /// As SIGPROC has them: the numbers hhmmss.s and ddmmss.s.
    pub(crate) fn packed(self) -> [f64; 2] {
        [self.right_ascension / 15.0, self.declination].map(|value| {
            // Rounding first keeps a whole minute from becoming 59.99999 seconds, which readers show as 60.
            let seconds = (value.abs() * 3600e6).round() / 1e6;
            let minutes = (seconds / 60.0).floor();
            ((minutes / 60.0).floor() * 1e4 + minutes % 60.0 * 100.0 + seconds % 60.0).copysign(value)
        })
    }
}

/// A number, perhaps followed by its sixtieths and by theirs.
fn sexagesimal(text: &str) -> Option<f64> {
    let (sign, text) = text.strip_prefix('-').map_or((1.0, text), |rest| (-1.0, rest));
    let (mut parts, mut next) = ([0.0; 3], 0);
    for part in text.split_inclusive([':', 'h', 'd', 'm', 's']) {
        let (number, place) = match part.split_at_checked(part.len() - 1)? {
            (number, "h" | "d") => (number, 0),
            (number, "m") => (number, 1),
            (number, "s") => (number, 2),
            (number, ":") => (number, next),
            _ => (part, next),
        };
        // With no first part, minutes could be of time or of arc.
        if place < next || place > 2 || (next == 0 && place > 0) {
            return None;
        }
        parts[place] = number.parse::<f64>().ok().filter(|&it| it >= 0.0 && (place == 0 || it < 60.0))?;
        next = place + 1;
    }
    (next > 0 && !text.ends_with(':'))
        .then(|| sign * parts.iter().rev().fold(0.0, |rest, part| part + rest / 60.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_pointing_gives_the_same_header() {
        let text =
            "\u{feff}# beams\r\n03:33:00 -00:30:36\r\n\r\n03h33m00s\t-00d30m36s\n5.325e1, -0.51  # degrees";
        let packed = Vec::from_iter(Pointing::parse_lines(text).unwrap().into_iter().map(Pointing::packed));
        assert_eq!(packed, [[33300.0, -3036.0]; 3]);
        assert_eq!(
            Pointing::parse_lines(text).unwrap()[0].spelled(),
            ["03:33:00.000000", "-00:30:36.000000"]
        );
    }

    #[test]
    fn the_letters_of_an_angle_are_heeded() {
        assert_eq!(Pointing::parse_lines("3h30s +54d43s").unwrap()[0].packed(), [30030.0, 540043.0]);
        for line in ["30m 0", "0 30m", "0 1d2s3m", "0 1d2d", "3d4h 0", "0 1:2:3:4"] {
            assert!(Pointing::parse_lines(line).is_err(), "{line}");
        }
    }

    #[test]
    fn an_angle_out_of_range_is_refused() {
        for line in ["24:00:00 0", "3:60:00 0", "-1 0", "0 91", "0 3h", "nan 0", "0 1:-2", "3 33 0 -0 30 36"]
        {
            assert!(Pointing::parse_lines(line).is_err(), "{line}");
        }
    }
}

//! A single dispersed burst for the synthetic sky.

use std::str::FromStr;

/// A wave of f hertz is delayed by this many seconds, times its dispersion measure in pc/cm³, over f².
pub const DISPERSION_CONSTANT: f64 = 4.148_808e15;

/// An impulse after the interstellar medium: a tone that falls through the band.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Burst {
    /// The sample at which it leaves the bottom of the band.
    pub at: u64,
    /// In pc/cm³.
    pub dm: f64,
    /// The sine of its angle from the zenith.
    pub direction: f64,
    /// At each antenna, beside receiver noise of about 26.
    pub amplitude: f64,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum BurstError {
    #[error("expected a burst such as at=90000000,dm=300,direction=0.25,amplitude=0.05")]
    Malformed,
    #[error("a burst's `{name}` must be {wanted}")]
    OutOfRange { name: &'static str, wanted: &'static str },
    #[error("a burst needs a `sample_rate`, and a `frequency` of more than half of that")]
    NoBand,
}

impl FromStr for Burst {
    type Err = BurstError;

    fn from_str(text: &str) -> Result<Burst, BurstError> {
        let fields = Vec::from_iter(text.split(',').map(str::trim));
        let field = |name| fields.iter().find_map(|field| field.strip_prefix(name)?.strip_prefix('='));
        let parse = || {
            let [dm, direction, amplitude] =
                ["dm", "direction", "amplitude"].map(|name| field(name)?.parse().ok());
            Some(Burst {
                at: field("at")?.parse().ok()?,
                dm: dm?,
                direction: direction?,
                amplitude: amplitude?,
            })
        };
        parse().filter(|_| fields.len() == 4).ok_or(BurstError::Malformed)
    }
}

/// A burst as one receiver sees it. Times are in samples, and frequencies in cycles a sample.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Chirp {
    pub burst: Burst,
    /// The delay at a frequency of 1.
    dispersion: f64,
    /// Of the band.
    middle: f64,
}

impl Chirp {
    pub fn new(burst: Burst, sample_rate: f64, frequency: f64) -> Result<Chirp, BurstError> {
        let ranges = [
            ("dm", burst.dm > 0.0 && burst.dm.is_finite(), "more than 0"),
            ("direction", (-1.0..=1.0).contains(&burst.direction), "from -1 to 1"),
            ("amplitude", (0.0..=127.0).contains(&burst.amplitude), "from 0 to 127"),
        ];
        if let Some((name, _, wanted)) = ranges.into_iter().find(|(_, is_sound, _)| !is_sound) {
            return Err(BurstError::OutOfRange { name, wanted });
        }
        let (dispersion, middle) = (DISPERSION_CONSTANT * burst.dm / sample_rate, frequency / sample_rate);
        (sample_rate > 0.0 && middle > 0.5)
            .then_some(Chirp { burst, dispersion, middle })
            .ok_or(BurstError::NoBand)
    }

    /// Its phase in cycles, while it is in the band.
    pub fn phase(&self, sample: u64) -> Option<f64> {
        let delay_at = |frequency: f64| self.dispersion / (frequency * frequency);
        let delay = delay_at(self.middle - 0.5) - self.burst.at.checked_sub(sample)? as f64;
        (delay > delay_at(self.middle + 0.5))
            .then(|| 2.0 * (self.dispersion * delay).sqrt() - self.middle * delay)
    }
}

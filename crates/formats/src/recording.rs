//! What the readers of telescopes' files have in common.

use std::fmt::Debug;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use jiff::Timestamp;
use retune_graph::{ChannelOrder, DeclaredBand, Shape};

use crate::error::on_file;
use crate::stretch::Stretch;
use crate::{Error, Observation, Packed, Problem, Stated};

/// The files of one observation. Any number of threads may read them at once.
pub trait Recording: Debug + Send + Sync {
    /// Fills `into` with whole tokens, from number `first` on.
    fn read_into(&self, first: u64, into: &mut [u8]) -> Result<(), Error>;
}

/// What is learnt of a [`Recording`] when it is opened.
#[derive(Debug, Default)]
pub struct Contents {
    pub tokens: u64,
    pub token_bytes: usize,
    /// Its rate is that of tokens. Its start is that of the token `tokens_since_start` before the first.
    pub stated: Stated,
    /// It is negative if the recorder began early.
    pub tokens_since_start: i128,
    /// The name of what was observed.
    pub source_name: Option<String>,
    /// A name on which all files of the observation agree, and which of that observation's tokens is our first.
    pub place: Option<(String, u64)>,
    /// The same in the headers' own terms, which also places a file that is too short to show its rate.
    pub counter: Option<Counter>,
    /// Which other files these may be joined to without being asked.
    pub stretch: Option<Stretch>,
    /// What the headers have that says that the band is not an upper sideband, such as "a negative BW".
    pub unusual_band: Option<&'static str>,
    /// Whether the channels fall, or the band is a lower sideband, if the headers say.
    pub is_inverted: Option<bool>,
    /// In hertz, of either sign.
    pub bandwidth: Option<f64>,
    /// In hertz, from headers that do not say in which order the channels are.
    pub unsigned_bandwidth: Option<f64>,
    /// Whether they are complex voltages whose headers make each channel a lower sideband.
    pub has_inverted_channels: bool,
    /// Whether the headers list frequencies that are not evenly spaced.
    pub has_uneven_channels: bool,
    /// VDIF's id of each of the token's antennas and polarisations.
    pub threads: Vec<u16>,
    /// How the samples are packed, if they stay so.
    pub packing: Option<Packed>,
    /// Whether a part of a sample comes before the first token, and is left out.
    pub begins_inside_sample: bool,
    /// What is left out or assumed, for the user to read.
    pub notes: Vec<String>,
    /// If the format can tell: for each of some equal runs of a token's elements, the tokens that are not real, in order.
    pub holes: Vec<Vec<Range<u64>>>,
    /// What the holes are, if there are any, for the user to read.
    pub damage: Option<String>,
}

/// A number in the headers that rises steadily through an observation, such as VDIF's second or GUPPI's `PKTIDX`.
#[derive(Clone, Debug, Default)]
pub struct Counter {
    /// A name on which all files of the observation agree.
    pub observation: String,
    /// Our first token lies `tokens_after` the one at which the number became `count`.
    pub count: u64,
    pub tokens_after: u64,
    /// By how much rounding may have changed `count`.
    pub slack: u64,
    pub tokens_per_count: Option<f64>,
    /// If that is unknown: the values that recorders are known to use.
    pub usual_steps: Vec<f64>,
}

impl Contents {
    /// When the first token was taken, if the headers say.
    pub fn first_time(&self) -> Option<Timestamp> {
        self.first_time_at(None)
    }

    /// The same, if the user may have given a rate of tokens that overrules the headers'.
    pub fn first_time_at(&self, rate: Option<f64>) -> Option<Timestamp> {
        let sample_rate =
            rate.or(self.stated.sample_rate).or((self.tokens_since_start == 0).then_some(1.0))?;
        let observation = Observation { sample_rate, frequency: 0.0, start: self.stated.start? };
        Some(observation.time(self.tokens_since_start as f64))
    }

    /// What the headers have that contradicts a band of so many `channels`, of which the files hold those `taken`.
    pub fn contradiction(&self, band: &DeclaredBand, taken: Range<usize>, channels: usize) -> Option<String> {
        let frequencies = Vec::from_iter(taken.map(|it| band.frequency(it, channels)));
        let is_inverted = match band.channel_order() {
            ChannelOrder::Rising => false,
            ChannelOrder::Falling => true,
            ChannelOrder::Fft | ChannelOrder::Shifted => band.sideband.sign() < 0.0,
        };
        let (count, step) = (frequencies.len() as f64, band.width / channels as f64);
        let middle = frequencies.iter().sum::<f64>() / count;
        // Recorders disagree on whether the middle is that of a channel or lies between two.
        let slack = 1e-6 * middle.abs() + if channels > 1 { step / 2.0 } else { 0.0 };
        if self.is_inverted == Some(!is_inverted) {
            Some(
                if is_inverted {
                    "rising channels or an upper sideband"
                } else {
                    "falling channels or a lower sideband"
                }
                .into(),
            )
        } else if self.bandwidth.is_some()
            && !frequencies.is_sorted_by(|one, next| (next < one) == is_inverted)
        {
            Some("channels in the order of their frequencies".into())
        } else if self.has_uneven_channels {
            Some("channels that are not evenly spaced".into())
        } else if let Some(width) = self
            .bandwidth
            .or(self.unsigned_bandwidth)
            .filter(|it| (it.abs() / (count * step) - 1.0).abs() > 1e-4)
        {
            Some(format!("a width of {} MHz", width.abs() / 1e6))
        } else if let Some(found) = self.stated.frequency.filter(|it| (it - middle).abs() > slack) {
            Some(format!("their middle at {} MHz", found / 1e6))
        } else if self.has_inverted_channels && band.sideband.sign() > 0.0 {
            Some("voltages with a negative bandwidth, which need `sideband = \"lower\"`".into())
        } else {
            self.unusual_band.filter(|_| self.is_inverted != Some(true)).map(String::from)
        }
    }
}

impl Stated {
    /// Names an observation by as much as is stated of it.
    pub(crate) fn observation_name(&self) -> String {
        let numbers = [self.sample_rate, self.frequency].into_iter().flatten().map(|it| it.to_string());
        Vec::from_iter(self.start.iter().map(ToString::to_string).chain(numbers)).join(" ")
    }
}

/// Refuses a file whose samples are not the tokens that are `wanted`, but for axes of length 1.
pub(crate) fn expect_token(found: &Shape, wanted: &Shape) -> Result<(), Problem> {
    let axes = |shape: &Shape| Vec::from_iter(shape.axes.iter().filter(|it| it.len != 1).cloned());
    if found.elem == wanted.elem && axes(found) == axes(wanted) {
        return Ok(());
    }
    Err(Problem::Unfit(format!("its samples are {found}, but must be {wanted}; change the input's token")))
}

/// The file is opened for each read, as an observation can have more files than a process may keep open.
pub(crate) fn read_at(path: &Path, offset: u64, into: &mut [u8]) -> Result<(), Error> {
    on_file(path, || Ok(File::open(path)?.read_exact_at(into, offset)?))
}

pub(crate) fn unfit<T>(why: impl Into<String>) -> Result<T, Problem> {
    Err(Problem::Unfit(why.into()))
}

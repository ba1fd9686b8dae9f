//! Where an input lies in the radio spectrum.

/// The axis along which a token has its channels.
pub const CHANNEL: &str = "channel";

/// The axis along which a token has the bytes of its packed samples.
pub const BYTE: &str = "byte";

/// What a program says of an input's frequencies.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DeclaredBand {
    /// In hertz, as is the width.
    pub middle: f64,
    pub width: f64,
    pub sideband: Sideband,
    /// `None` if the input has no channels.
    pub order: Option<ChannelOrder>,
}

/// In a lower sideband, a higher frequency on the sky is a lower one in the samples, and phases turn the other way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sideband {
    #[default]
    Upper,
    Lower,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChannelOrder {
    /// From the lowest frequency on the sky up. The middle of the band is the mean of the channels.
    Rising,
    Falling,
    /// As an FFT leaves them, so that channel 0 is at the middle.
    Fft,
    /// The same with the halves swapped, so that channel N/2 is at the middle.
    Shifted,
}

impl Sideband {
    pub const NAMES: [(&str, Sideband); 2] = [("upper", Sideband::Upper), ("lower", Sideband::Lower)];

    pub fn name(self) -> &'static str {
        Self::NAMES[self as usize].0
    }

    pub fn sign(self) -> f64 {
        if self == Sideband::Upper { 1.0 } else { -1.0 }
    }
}

impl ChannelOrder {
    pub const NAMES: [(&str, ChannelOrder); 4] = {
        use ChannelOrder::*;
        [("rising", Rising), ("falling", Falling), ("fft", Fft), ("shifted", Shifted)]
    };

    pub fn name(self) -> &'static str {
        Self::NAMES[self as usize].0
    }

    /// By how many channels' widths one lies above the middle of the band, on the sky.
    pub fn offset(self, sideband: Sideband, channel: usize, channels: usize) -> f64 {
        let from_mean = channel as f64 - (channels - 1) as f64 / 2.0;
        let shifted = |place: usize| sideband.sign() * (place as f64 - (channels / 2) as f64);
        match self {
            ChannelOrder::Rising => from_mean,
            ChannelOrder::Falling => -from_mean,
            ChannelOrder::Fft => shifted((channel + channels / 2) % channels),
            ChannelOrder::Shifted => shifted(channel),
        }
    }
}

impl DeclaredBand {
    /// That of the input's channels, or else of those that a channelizer makes from it.
    pub fn channel_order(&self) -> ChannelOrder {
        self.order.unwrap_or(ChannelOrder::Fft)
    }

    /// By how many hertz the mean of so many channels' frequencies lies above the middle.
    pub fn mean_above_middle(&self, channels: usize) -> f64 {
        let offsets = (0..channels).map(|it| self.channel_order().offset(self.sideband, it, channels));
        offsets.sum::<f64>() / channels as f64 * (self.width / channels as f64)
    }

    /// In the middle of a channel, in hertz, if the whole band has so many.
    pub fn frequency(&self, channel: usize, channels: usize) -> f64 {
        self.middle
            + self.channel_order().offset(self.sideband, channel, channels) * (self.width / channels as f64)
    }
}

impl std::fmt::Display for DeclaredBand {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "{} MHz around {} MHz, {} sideband",
            self.width / 1e6,
            self.middle / 1e6,
            self.sideband.name()
        )?;
        self.order.iter().try_for_each(|order| write!(f, ", channels in {} order", order.name()))
    }
}

//! A frame's header.

use std::fmt;

use jiff::Timestamp;
use jiff::civil::date;
use jiff::tz::TimeZone;

use crate::time::elapsed_seconds;

pub(super) const HEADER_BYTES: usize = 32;
pub(super) const LEGACY_HEADER_BYTES: usize = 16;
/// Recorders write the word 0x11223344 over and over in the place of data that they have lost.
pub(super) const FILL_PATTERN: [u8; 8] = 0x1122_3344_1122_3344_u64.to_le_bytes();
/// The extended data version of frames that wrap Mark 5B, whose codes are in another order.
const MARK_5B: u32 = 0xab;

#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    /// Whether its sender has not marked it, or any of its channels, as invalid.
    pub is_valid: bool,
    /// The half years from 2000 to its reference epoch, and the seconds since that.
    pub epoch: u32,
    pub second: u32,
    /// Within that second.
    pub number: u32,
    pub station: u16,
    pub thread: u16,
    pub is_lower_sideband: Option<bool>,
    pub format: Format,
}

/// What all frames of a stream have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Format {
    pub header_bytes: usize,
    /// With the header.
    pub frame_bytes: usize,
    pub channels: usize,
    /// Of a real sample, or of one part of a complex one.
    pub bits: usize,
    pub is_complex: bool,
    version: u32,
    extension: u32,
    /// The sampling rate of the extended header, in hertz.
    rate: Option<u64>,
}

impl Header {
    /// It is `None` if there are too few bytes.
    pub fn parse(bytes: &[u8]) -> Option<Header> {
        let is_legacy = bytes.get(3)? & 0x40 != 0;
        let header_bytes = if is_legacy { LEGACY_HEADER_BYTES } else { HEADER_BYTES };
        let words = bytes.get(..header_bytes)?.as_chunks().0;
        let word = |index: usize| words.get(index).map_or(0, |&it| u32::from_le_bytes(it));
        let field = |index, shift: u32, bits: u32| (word(index) >> shift) % (1 << bits);
        let extension = field(4, 24, 8);
        let rate = u64::from(field(4, 0, 23)) * if field(4, 23, 1) == 1 { 1_000_000 } else { 1000 };
        let valid_channels = (u64::from(word(7)) << 32 | u64::from(word(6))).trailing_ones();
        Some(Header {
            is_valid: field(0, 31, 1) == 0
                && !bytes.starts_with(&FILL_PATTERN)
                && (extension != 4 || valid_channels >= field(4, 16, 8)),
            epoch: field(1, 24, 6),
            second: field(0, 0, 30),
            number: field(1, 0, 24),
            station: field(3, 0, 16) as u16,
            thread: field(3, 16, 10) as u16,
            // A writer that leaves out the tuning has left out the sideband too.
            is_lower_sideband: (extension == 3 && word(6) != 0).then_some(field(7, 16, 1) == 0),
            format: Format {
                header_bytes,
                frame_bytes: 8 * field(2, 0, 24) as usize,
                channels: 1 << field(2, 24, 5),
                bits: field(3, 26, 5) as usize + 1,
                is_complex: field(3, 31, 1) == 1,
                version: field(2, 29, 3),
                extension,
                rate: (matches!(extension, 1 | 3) && rate > 0).then_some(rate),
            },
        })
    }

    /// Its second, as [`elapsed_seconds`] counts them.
    pub fn elapsed(&self) -> u64 {
        static EPOCHS: std::sync::LazyLock<[u64; 64]> = std::sync::LazyLock::new(|| {
            std::array::from_fn(|epoch| elapsed_seconds(epoch_start(epoch)).cast_unsigned())
        });
        EPOCHS[self.epoch as usize] + u64::from(self.second)
    }
}

/// Whether a recorder has filled part of a frame. It fills whole blocks, which may begin and end inside frames.
/// A frame's end may cut a fill down to one pattern. Elsewhere it takes two in a row, since noise has so many more
/// places in which to match one.
pub(super) fn has_fill(frame: &[u8]) -> bool {
    frame.ends_with(&FILL_PATTERN) || frame.as_chunks::<8>().0.windows(2).any(|it| it == [FILL_PATTERN; 2])
}

pub(super) fn epoch_start(epoch: usize) -> Timestamp {
    let day = date(2000 + epoch as i16 / 2, 1 + 6 * (epoch % 2) as i8, 1);
    TimeZone::UTC.to_timestamp(day.into()).expect("it is in this century")
}

impl Format {
    /// Says why frames of this format cannot be read, if they cannot.
    pub fn check(&self) -> Result<(), String> {
        let &Format { version, frame_bytes, bits, .. } = self;
        Err(if version > 1 {
            format!("its header has version {version}, so it is not VDIF")
        } else if frame_bytes <= self.header_bytes {
            format!("its header gives a frame {frame_bytes} bytes, so it is not VDIF")
        } else if self.extension == MARK_5B {
            "its frames wrap Mark 5B (EDV 0xab), whose values are coded in another way".into()
        } else if ![1, 2, 4, 8].contains(&bits) {
            format!("its samples have {bits} bits, and only 1, 2, 4 and 8 can be read")
        } else if !(8 * self.payload_bytes()).is_multiple_of(self.sample_bits()) {
            format!("its frames ({self}) do not hold whole samples")
        } else {
            return Ok(());
        })
    }

    pub fn payload_bytes(&self) -> usize {
        self.frame_bytes - self.header_bytes
    }

    /// Of all channels together.
    pub fn sample_bits(&self) -> usize {
        self.channels * self.bits * (1 + usize::from(self.is_complex))
    }

    pub fn samples(&self) -> u64 {
        (8 * self.payload_bytes() / self.sample_bits()) as u64
    }

    /// The samples a second that the header may mean, the likelier first. Its field is the band's width, and so half
    /// the rate of real samples. But some writers of EDV 1 put the rate itself there.
    pub fn sample_rates(&self) -> impl Iterator<Item = u64> {
        let usual = self.rate.map(|it| if self.is_complex { it } else { 2 * it });
        usual.into_iter().chain(self.rate.filter(|_| self.extension == 1 && !self.is_complex))
    }
}

impl fmt::Display for Format {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Format { frame_bytes, channels, bits, version, extension, .. } = self;
        let kind = if self.is_complex { "complex" } else { "real" };
        write!(out, "{frame_bytes} bytes, {channels} {kind} channels of {bits} bits, version {version}, ")?;
        match self.header_bytes {
            HEADER_BYTES => write!(out, "EDV {extension}")?,
            _ => out.write_str("a legacy header")?,
        }
        self.rate.map_or(Ok(()), |rate| write!(out, ", {rate} Hz"))
    }
}

//! A block's header, and what it says of the block's bytes and time.

use std::fs::File;
use std::io::{BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use jiff::SignedDuration;
use retune_graph::{Elem, Shape};

use crate::recording::unfit;
use crate::time::Mjd;
use crate::{Problem, Stated};

const CARD_BYTES: usize = 80;
const MAX_CARDS: usize = 4096;
/// Files that are written with direct I/O are padded to this.
pub(super) const SECTOR_BYTES: u64 = 512;
/// The first keys of a header that the Python package baseband has made up.
const BASEBAND_KEYS: [&str; 4] = ["BACKEND", "BLOCSIZE", "STT_OFFS", "PKTIDX"];

/// Each card's key and value.
pub(super) struct Header(Vec<(String, String)>);

/// All blocks of one observation agree on this.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Format {
    pub antennas: usize,
    pub pols: usize,
    /// Of each antenna.
    pub channels: usize,
    /// In a block. The last `overlap` come again in the next.
    pub samples: u64,
    pub overlap: u64,
    pub is_time_major: bool,
    pub stated: Stated,
    pub bandwidth: Option<f64>,
    /// `PIPERBLK` and `PKTSIZE`.
    pub indices_per_block: Option<u64>,
    pub packet_bytes: Option<u64>,
}

/// Whether the file has only zeros from `offset` on, as one has whose room was reserved before it was written.
pub(super) fn is_blank_from(file: &File, mut offset: u64) -> std::io::Result<bool> {
    let mut bytes = [0; 8192];
    while let len @ 1.. = file.read_at(&mut bytes, offset)? {
        if bytes[..len].iter().any(|&it| it != 0) {
            return Ok(false);
        }
        offset += len as u64;
    }
    Ok(true)
}

impl Header {
    /// It is `None` if the file ends first, or has only zeros from there on.
    pub fn read(file: &File, offset: u64) -> Result<Option<Header>, Problem> {
        let (mut file, mut cards) = (BufReader::new(file), Vec::new());
        file.seek(SeekFrom::Start(offset))?;
        while cards.len() < MAX_CARDS {
            let mut card = [0; CARD_BYTES];
            match file.read_exact(&mut card) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
                outcome => outcome?,
            }
            if card.ends_with(&[0])
                && is_blank_from(file.get_ref(), offset + ((cards.len() + 1) * CARD_BYTES) as u64)?
            {
                return Ok(None);
            }
            let is_text = card.iter().all(|it| (b' '..=b'~').contains(it));
            let Some(card) = str::from_utf8(&card).ok().filter(|_| is_text) else { break };
            let (key, value) = (card[..8].trim_end(), card[8..].strip_prefix('=').unwrap_or("").trim());
            if key == "END" {
                return Ok(Some(Header(cards)));
            }
            let (value, end) = value.strip_prefix('\'').map_or((value, '/'), |it| (it, '\''));
            cards.push((key.into(), value.split(end).next().unwrap_or("").trim().into()));
        }
        unfit(format!("it has no GUPPI RAW header at byte {offset}; check BLOCSIZE and DIRECTIO"))
    }

    fn text(&self, key: &str) -> Result<Option<&str>, Problem> {
        let mut values = self.0.iter().filter(|it| it.0 == key).map(|it| &it.1[..]);
        let first = values.next();
        if values.any(|it| Some(it) != first) {
            return unfit(format!("its header has two values for {key}"));
        }
        Ok(first)
    }

    pub fn source_name(&self) -> Option<String> {
        self.text("SRC_NAME").ok().flatten().map(String::from)
    }

    /// What tells two recordings apart whose blocks have one format.
    pub fn identity(&self) -> Result<String, Problem> {
        Ok(format!("{:?}", (self.source_name(), self.text("BEAM")?, self.count("PKTSTART")?.unwrap_or(0))))
    }

    pub fn number(&self, key: &str) -> Result<Option<f64>, Problem> {
        let parse = |text: &str| match text.replace('D', "E").parse::<f64>() {
            Ok(number) if number.is_finite() => Ok(number),
            _ => unfit(format!("its {key} is `{text}`, which is no number")),
        };
        self.text(key)?.map(parse).transpose()
    }

    pub fn count(&self, key: &str) -> Result<Option<u64>, Problem> {
        let parse = |text: &str| match text.trim_end_matches(".0").parse::<i64>() {
            Ok(count @ 0..) => Ok(count as u64),
            _ => unfit(format!("its {key} is `{text}`, which is no count")),
        };
        self.text(key)?.map(parse).transpose()
    }

    fn positive(&self, key: &str, default: Option<u64>) -> Result<u64, Problem> {
        match self.count(key)?.or(default) {
            Some(count @ 1..) => Ok(count),
            _ => unfit(format!("its header has no positive {key}")),
        }
    }

    pub fn is_padded(&self) -> Result<bool, Problem> {
        Ok(self.count("DIRECTIO")? > Some(0))
    }

    /// With its padding.
    pub fn bytes(&self) -> Result<u64, Problem> {
        let bytes = ((self.0.len() + 1) * CARD_BYTES) as u64;
        Ok(bytes.next_multiple_of(if self.is_padded()? { SECTOR_BYTES } else { 1 }))
    }

    pub fn block_bytes(&self) -> Result<u64, Problem> {
        self.positive("BLOCSIZE", None)
    }

    pub fn format(&self) -> Result<Format, Problem> {
        let (antennas, signals) = (self.positive("NANTS", Some(1))?, self.positive("OBSNCHAN", None)?);
        let (interval, bandwidth) = (self.number("TBIN")?, self.number("OBSBW")?.map(|it| 1e6 * it));
        let is_basebands = self.0.iter().map(|it| &it.0).take(BASEBAND_KEYS.len()).eq(BASEBAND_KEYS);
        let is_nyquist =
            interval.zip(bandwidth).is_some_and(|(time, width)| (2.0 * time * width.abs()).round() == 1.0);
        let bits = self.positive("NBITS", Some(8))?;
        if bits != 8 {
            return unfit(format!("its NBITS is {bits}, and only 8 can be read"));
        } else if self.text("PKTFMT")? == Some("VDIF") {
            return unfit("its PKTFMT is VDIF, whose values are coded in another way");
        } else if signals == 1 && (is_basebands || is_nyquist) {
            return unfit("with OBSNCHAN 1 its samples are real, and only complex ones can be read");
        } else if !signals.is_multiple_of(antennas) {
            return unfit(format!("its NANTS, {antennas}, does not divide its OBSNCHAN, {signals}"));
        }
        // Recorders write 2 or 4 for two polarisations. baseband always counts real and imaginary parts.
        let pols = match self.positive("NPOL", None)? {
            1 => 1,
            2 if is_basebands => 1,
            2 | 4 => 2,
            other => return unfit(format!("its NPOL is {other}, and must be 1, 2 or 4")),
        };
        let (bytes, sample_bytes) = (self.block_bytes()?, signals.saturating_mul(2 * pols));
        let (samples, overlap) = (bytes / sample_bytes, self.count("OVERLAP")?.unwrap_or(0));
        if !bytes.is_multiple_of(sample_bytes) {
            return unfit(format!(
                "its BLOCSIZE, {bytes}, is no multiple of a sample's {sample_bytes} bytes"
            ));
        } else if overlap >= samples {
            return unfit(format!("its OVERLAP, {overlap}, leaves nothing of a block's {samples} samples"));
        }
        Ok(Format {
            antennas: antennas as usize,
            pols: pols as usize,
            channels: (signals / antennas) as usize,
            samples,
            overlap,
            is_time_major: self.text("PKTFMT")? == Some("SIMPLE"),
            stated: Stated {
                sample_rate: interval.filter(|&it| it > 0.0).map(f64::recip),
                frequency: self.number("OBSFREQ")?.map(|megahertz| 1e6 * megahertz),
                start: self.start()?,
            },
            bandwidth: bandwidth.filter(|it| it.is_normal()),
            indices_per_block: self.count("PIPERBLK")?.filter(|&it| it > 0),
            packet_bytes: self.count("PKTSIZE")?.filter(|&it| it > 0),
        })
    }

    fn start(&self) -> Result<Option<jiff::Timestamp>, Problem> {
        let whole = self.count("STT_IMJD")?.zip(self.number("STT_SMJD")?);
        let whole = whole.and_then(|(day, seconds)| Mjd { day: day as i64, seconds }.time());
        let rest = SignedDuration::try_from_secs_f64(self.number("STT_OFFS")?.unwrap_or(0.0)).ok();
        let is_valid = self.count("STTVALID")? != Some(0);
        Ok(whole.zip(rest).and_then(|(whole, rest)| whole.checked_add(rest).ok()).filter(|_| is_valid))
    }
}

impl Format {
    pub fn token(&self) -> Shape {
        Shape::new(Elem::Ci8, &[("antenna", self.antennas), ("pol", self.pols), ("channel", self.channels)])
    }

    /// How many samples after a block's start the next begins.
    pub fn advance(&self) -> u64 {
        self.samples - self.overlap
    }

    /// By how much `PKTIDX` rises with each block, given the `least` by which it rises anywhere.
    ///
    /// It counts packets in GUPPI's own files, and samples or groups of packets in those of later recorders.
    pub fn index_step(&self, least: Option<u64>) -> Option<u64> {
        let bytes = self.advance() * self.token().bytes() as u64;
        let packets = self.packet_bytes.map(|it| bytes / it).filter(|&it| it > 0);
        let counts_packets =
            |packets: &u64| least.is_none_or(|it| it != self.advance() && it.is_multiple_of(*packets));
        self.indices_per_block.or(packets.filter(counts_packets)).or(least)
    }

    /// The keys in which another block differs.
    pub fn difference(&self, other: &Format) -> Option<&'static str> {
        let differences = [
            (self.token() != other.token(), "NANTS, NPOL or OBSNCHAN"),
            ((self.samples, self.overlap) != (other.samples, other.overlap), "BLOCSIZE or OVERLAP"),
            (self.stated.start != other.stated.start, "STT_IMJD, STT_SMJD or STT_OFFS"),
            ((self.stated, self.bandwidth) != (other.stated, other.bandwidth), "TBIN, OBSFREQ or OBSBW"),
            (self != other, "PKTFMT, PKTSIZE or PIPERBLK"),
        ];
        differences.into_iter().find_map(|(differs, keys)| differs.then_some(keys))
    }
}

//! What a [`Feed`](crate::Feed) sends: a file, or the seeded sky.

use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use rayon::prelude::*;
use retune_buffer::Buffer;
use retune_formats::{Burst, BurstError, Contents, Expected, FlagGrid, Noise, Packed, Reader, Sky, Stated};
use retune_graph::{CHANNEL, DeclaredBand, Elem, Name, Part, Region, Shape, Slice, StreamId};

use crate::endpoint::check_slice;
use crate::record::{Scan, Tuning};
use crate::{Error, Result};

/// One core makes the sky more slowly than one link carries it, so it is made in stretches of this length.
const SKY_TOKENS: usize = 4096;
/// So much is still in a cache when it is packed.
const READ_BYTES: usize = 2 << 20;
/// One core reads less than 5 GB/s, even from memory, so these share any longer read.
const READERS: usize = 4;

/// Tokens of one slice of an input.
pub struct Samples {
    origin: Origin,
    whole: Shape,
    region: Region,
}

enum Origin {
    File { reader: Reader, holds_more: bool },
    Sky { sky: Sky, until: Option<u64> },
    Noise { noise: Noise, until: Option<u64> },
}

impl Samples {
    /// See [`Reader::open`]. The files may hold just the slice, or `whole` tokens.
    pub fn files(
        paths: &[impl AsRef<Path>],
        whole: &Shape,
        slice: &Slice,
        expected: &Expected,
    ) -> Result<Samples> {
        check_slice(whole, slice)?;
        let origin = match Reader::open(paths, &whole.sliced(slice), expected) {
            Ok(reader) => Origin::File { reader, holds_more: false },
            Err(error) => Origin::File {
                reader: Reader::open(paths, whole, expected).map_err(|_| error)?,
                holds_more: true,
            },
        };
        Ok(Samples { origin, whole: whole.clone(), region: whole.region(slice) })
    }

    /// The numbers from zero to just below `count`. `None` unless the tokens are single `u64`s.
    pub fn count(count: u64, whole: &Shape) -> Option<Samples> {
        let origin = Origin::File { reader: Reader::count(count, whole)?, holds_more: false };
        Some(Samples { origin, whole: whole.clone(), region: whole.whole() })
    }

    /// A function of the position, so sources with one seed agree however they are sliced or restarted.
    /// An input that is not a line of antennas gets noise.
    pub fn sky(seed: u64, input: usize, whole: &Shape, slice: &Slice, until: Option<u64>) -> Result<Samples> {
        check_slice(whole, slice)?;
        let origin = match (whole.elem, whole.axes.as_slice()) {
            (Elem::Ci8, [antennas]) => Origin::Sky { sky: Sky::new(seed, antennas.len), until },
            _ => Origin::Noise { noise: Noise::new(seed, input), until },
        };
        Ok(Samples { origin, whole: whole.clone(), region: whole.region(slice) })
    }

    /// Puts bursts in the place of the sky's pulse. They are dispersed over the band that the program states.
    pub fn with_bursts(self, bursts: &[Burst], stated: &Stated) -> Result<Samples> {
        let Origin::Sky { sky, until } = self.origin else {
            return Err(Error::Invalid(format!("bursts need an input of ci8[antenna], not {}", self.whole)));
        };
        let band = stated.sample_rate.zip(stated.frequency).ok_or(BurstError::NoBand);
        let sky = band.and_then(|(sample_rate, frequency)| sky.with_bursts(bursts, sample_rate, frequency));
        let sky = sky.map_err(|error| Error::Invalid(error.to_string()))?;
        Ok(Samples { origin: Origin::Sky { sky, until }, ..self })
    }

    /// The `-D` settings that a program lacks to agree with the files' headers, if their first token is put at `first`.
    pub fn corrections(&self, program: &Stated, first: u64) -> Vec<String> {
        let Some(contents) = self.contents() else { return Vec::new() };
        program.corrections(contents.stated, i128::from(first) - contents.tokens_since_start)
    }

    /// What the headers of a telescope's files say.
    pub fn contents(&self) -> Option<&Contents> {
        let Origin::File { reader, .. } = &self.origin else { return None };
        reader.contents()
    }

    pub(crate) fn packing(&self) -> Option<Packed> {
        self.contents()?.packing
    }

    /// Whether the files have all of the input's channels, however few the slice takes.
    pub fn has_all_channels(&self) -> bool {
        matches!(self.origin, Origin::File { holds_more: true, .. })
            || self.whole.axis(CHANNEL).is_none_or(|it| self.region.0[it].len() == self.whole.axes[it].len)
    }

    /// What the files' headers have that contradicts the band of the whole input.
    pub fn contradiction(&self, band: &DeclaredBand) -> Option<String> {
        let holds_more = matches!(self.origin, Origin::File { holds_more: true, .. });
        let (axis, held) =
            (self.whole.axis(CHANNEL), if holds_more { &self.whole.whole() } else { &self.region });
        let (taken, channels) = axis.map_or((0..1, 1), |it| (held.0[it].clone(), self.whole.axes[it].len));
        self.contents()?.contradiction(band, taken, channels)
    }

    /// The flags of these samples, if their files say which are real. `slice` is the one that they were opened with.
    pub fn flags(&self, grid: &FlagGrid, slice: &Slice) -> Result<Option<Samples>> {
        let Origin::File { ref reader, holds_more } = self.origin else { return Ok(None) };
        let sliced = grid.sliced(slice);
        if sliced.is_none() && reader.contents().is_some_and(|it| !it.holes.is_empty()) {
            let flags = grid.flags();
            return Err(Error::Invalid(format!(
                "this slice would share its flags, which are {flags}, with another"
            )));
        }
        Ok(reader.flags(sliced.as_ref().filter(|_| !holds_more).unwrap_or(grid)).map(|reader| Samples {
            origin: Origin::File { reader, holds_more },
            whole: grid.flags().clone(),
            region: grid.flags().region(&grid.covering(slice)),
        }))
    }

    /// When and in what band the files were taken, if their headers say, for when they are put at `tokens`.
    pub(crate) fn scan(&self, tokens: Range<u64>) -> Option<Scan> {
        let contents = self.contents().filter(|it| it.tokens > 0)?;
        let (taken, all) =
            self.whole.axis(CHANNEL).map_or((1, 1), |it| (self.region.0[it].len(), self.whole.axes[it].len));
        let has_more_channels = matches!(self.origin, Origin::File { holds_more: true, .. }) && taken < all;
        // Recorders disagree on whether the middle is that of a channel or lies between two.
        let slack = contents.bandwidth.filter(|_| taken > 1).map_or(0.0, |it| it.abs() / taken as f64 / 2.0);
        let middle =
            contents.stated.frequency.filter(|_| !has_more_channels).map(|it| (it as f32, slack as f32));
        let band = Tuning { middle, is_inverted: contents.is_inverted };
        Some(Scan {
            tokens,
            time: contents.first_time()?.as_nanosecond(),
            rate: contents.stated.sample_rate,
            band,
        })
    }

    /// The ids of the VDIF threads that go into the slice.
    pub(crate) fn threads(&self) -> Vec<u16> {
        let all = self.contents().map_or(&[][..], |it| &it.threads);
        if !matches!(self.origin, Origin::File { holds_more: true, .. }) {
            return all.into();
        }
        let pols = self.whole.axis("pol").map_or(1, |it| self.whole.axes[it].len);
        let takes = |axis, index| self.whole.axis(axis).is_none_or(|it| self.region.0[it].contains(&index));
        (0..all.len())
            .filter(|at| takes("antenna", at / pols) && takes("pol", at % pols))
            .map(|at| all[at])
            .collect()
    }

    /// Whether a part of a sample comes before the first token, and is left out.
    pub fn begins_inside_sample(&self) -> bool {
        self.contents().is_some_and(|it| it.begins_inside_sample)
    }

    /// How many there are, if they end.
    pub fn tokens(&self) -> Option<u64> {
        match &self.origin {
            Origin::File { reader, .. } => Some(reader.tokens()),
            Origin::Sky { until, .. } | Origin::Noise { until, .. } => *until,
        }
    }

    pub(crate) fn is_file(&self) -> bool {
        matches!(self.origin, Origin::File { .. })
    }

    /// How many tokens are worth a call of [`Samples::read`] on another thread.
    pub(crate) fn tokens_a_read(&self) -> u64 {
        let holds_more = matches!(self.origin, Origin::File { holds_more: true, .. });
        (READ_BYTES / if holds_more { self.whole.bytes() } else { self.token_bytes() }) as u64
    }

    /// Of the slice.
    pub(crate) fn token_bytes(&self) -> usize {
        self.region.elements() * self.whole.elem.bytes()
    }

    pub(crate) fn read(&self, tokens: Range<u64>) -> Result<Bytes> {
        let count = (tokens.end - tokens.start) as usize;
        let token_bytes = self.token_bytes();
        let mut buffer = Buffer::new(count * token_bytes);
        match &self.origin {
            Origin::File { reader, holds_more: false } if buffer.len() <= READ_BYTES => {
                reader.read_into(tokens.start, &mut buffer)?
            }
            Origin::File { reader, holds_more: false } => {
                let each = count.div_ceil(READERS);
                buffer.par_chunks_mut(each * token_bytes).enumerate().try_for_each(|(index, chunk)| {
                    reader.read_into(tokens.start + (index * each) as u64, chunk)
                })?
            }
            Origin::File { reader, holds_more: true } => {
                let mut all = Buffer::new(count * self.whole.bytes());
                reader.read_into(tokens.start, &mut all)?;
                let name = |region| Name { stream: StreamId(0), tokens: tokens.clone(), region };
                let all = Part { name: name(self.whole.whole()), bytes: all.freeze() };
                all.copy_into(&name(self.region.clone()), &mut buffer);
            }
            Origin::Sky { sky, .. } => {
                buffer.par_chunks_mut(SKY_TOKENS * token_bytes).enumerate().for_each(|(index, chunk)| {
                    sky.fill(tokens.start + (index * SKY_TOKENS) as u64, self.region.0[0].clone(), chunk);
                });
            }
            Origin::Noise { noise, .. } => noise.fill(&self.whole, tokens.start, &self.region, &mut buffer),
        }
        Ok(buffer.freeze())
    }
}

//! The segments of one observation, joined into one stream by their offsets.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use retune_graph::{Shape, overlap};

use super::header::Header;
use crate::error::on_file;
use crate::{Error, Observation, Problem};

/// Any number of threads may read it at once.
#[derive(Debug)]
pub struct Reader {
    /// In order, with no gaps and no overlaps.
    segments: Vec<Segment>,
    pub(crate) token_bytes: u64,
}

#[derive(Debug)]
struct Segment {
    /// Opened for each read, as an observation can have more files than a process may keep open.
    path: PathBuf,
    /// Where its samples begin in the file.
    offset: u64,
    /// Counted from the start of the observation.
    bytes: Range<u64>,
    observation: Option<Observation>,
    is_lower_sideband: bool,
}

impl Reader {
    /// The files may be in any order, and may overlap. A first or last sample that is not whole is left out.
    pub fn open(paths: &[impl AsRef<Path>], shape: &Shape) -> Result<Reader, Error> {
        let mut segments = Vec::new();
        for path in paths.iter().map(AsRef::as_ref) {
            on_file(path, || find_segments(path, shape, &mut segments))?;
        }
        segments.sort_by_key(|segment| segment.bytes.start);
        // Each is about to be cut off where the next begins, which would lose all that lies beyond a shorter one.
        segments.dedup_by(|after, before| {
            let is_within = before.bytes.start < after.bytes.start && after.bytes.end < before.bytes.end;
            is_within && after.observation == before.observation
        });
        for next in 1..segments.len() {
            let [before, after] = &mut segments[next - 1..=next] else { unreachable!("these are two") };
            let other = before.path.display();
            let problem = if after.observation != before.observation {
                format!("it is of another observation than {other}")
            } else if after.bytes.start == before.bytes.start {
                format!("it begins at the same OBS_OFFSET as {other}")
            } else if after.bytes.start > before.bytes.end {
                format!("{} bytes are missing between {other} and it", after.bytes.start - before.bytes.end)
            } else {
                before.bytes.end = after.bytes.start;
                continue;
            };
            return Err(Error { path: after.path.clone(), problem: Problem::Unfit(problem) });
        }
        Ok(Reader { segments, token_bytes: shape.bytes() as u64 })
    }

    /// From the first whole sample on. A recorder may cut its files anywhere, and `OBS_OFFSET` counts from a sample's start.
    fn bytes(&self) -> Range<u64> {
        let ends = self.segments.first().zip(self.segments.last());
        ends.map_or(0..0, |(first, last)| {
            let start = first.bytes.start.next_multiple_of(self.token_bytes);
            start..last.bytes.end.max(start)
        })
    }

    /// Whether the first file begins with the rest of a sample that began in an earlier one.
    pub fn begins_inside_sample(&self) -> bool {
        self.segments.first().is_some_and(|first| !first.bytes.start.is_multiple_of(self.token_bytes))
    }

    /// Whether a header has a negative `BW`, which says that the spectrum is mirrored.
    pub fn is_lower_sideband(&self) -> bool {
        self.segments.iter().any(|segment| segment.is_lower_sideband)
    }

    pub fn tokens(&self) -> u64 {
        (self.bytes().end - self.bytes().start) / self.token_bytes
    }

    /// What the headers say, if they say it all. It starts with our first token, which need not be the recorder's.
    pub fn observation(&self) -> Option<Observation> {
        let whole = self.whole_observation()?;
        Some(Observation { start: whole.time(self.first_sample() as f64), ..whole })
    }

    /// The same from the recorder's first sample, so that all files of one observation agree on it.
    pub fn whole_observation(&self) -> Option<Observation> {
        self.segments.first()?.observation
    }

    /// Which sample of the whole observation our first token is.
    pub fn first_sample(&self) -> u64 {
        self.bytes().start / self.token_bytes
    }

    /// Fills `into` with whole tokens, from number `first` on.
    pub fn read_into(&self, first: u64, into: &mut [u8]) -> Result<(), Error> {
        let start = self.bytes().start + first * self.token_bytes;
        let wanted = start..start + into.len() as u64;
        assert!(wanted.end <= self.bytes().end, "read past the end");
        for segment in &self.segments[self.segments.partition_point(|segment| segment.bytes.end <= start)..] {
            let Some(shared) = overlap(&segment.bytes, &wanted) else { break };
            let into = &mut into[(shared.start - start) as usize..(shared.end - start) as usize];
            let offset = segment.offset + shared.start - segment.bytes.start;
            on_file(&segment.path, || Ok(File::open(&segment.path)?.read_exact_at(into, offset)?))?;
        }
        Ok(())
    }
}

fn find_segments(path: &Path, shape: &Shape, segments: &mut Vec<Segment>) -> Result<(), Problem> {
    let file = File::open(path)?;
    let (file_bytes, mut offset) = (file.metadata()?.len(), 0);
    loop {
        let (header, header_bytes) = Header::read(&file, offset)?;
        header.check(shape)?;
        offset += header_bytes;
        // FILE_SIZE is only what the recorder meant to write: the last file is shorter, and some never set it.
        let len = header.get::<u64>("FILE_SIZE")?.filter(|&len| len > 0).unwrap_or(u64::MAX);
        let len = len.min(file_bytes - offset);
        let start = header.get::<i64>("OBS_OFFSET")?.unwrap_or(0).max(0) as u64;
        if len > 0 {
            let observation = observation(&header);
            let is_lower_sideband = header.text("BW").is_some_and(|width| width.starts_with('-'));
            let bytes = start..start + len;
            segments.push(Segment { path: path.into(), offset, bytes, observation, is_lower_sideband });
        }
        offset += len;
        if offset == file_bytes {
            return Ok(());
        }
    }
}

fn observation(header: &Header) -> Option<Observation> {
    let number = |key| header.get::<f64>(key).ok().flatten().filter(|number| number.is_finite());
    let start = DateTime::strptime("%Y-%m-%d-%H:%M:%S%.f", header.text("UTC_START")?).ok()?;
    Some(Observation {
        sample_rate: 1e6 / number("TSAMP").filter(|&interval| interval > 0.0)?,
        frequency: 1e6 * number("FREQ")?,
        start: TimeZone::UTC.to_timestamp(start).ok()?,
    })
}

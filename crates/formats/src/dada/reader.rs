//! The segments of one observation, joined into one stream by their offsets.

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};

use retune_buffer::Buffer;
use retune_graph::{Shape, overlap};

use super::header::Header;
use super::layout::Layout;
use super::observed::Observed;
use crate::error::on_file;
use crate::recording::{Contents, Recording, read_at};
use crate::stretch::Stretch;
use crate::{Error, Problem};

/// An overlap is compared in pieces of this size.
const COMPARED_BYTES: usize = 1 << 20;

/// Any number of threads may read it at once.
#[derive(Debug)]
pub struct Reader {
    /// In order, with no gaps and no overlaps.
    segments: Vec<Segment>,
    token_bytes: u64,
}

#[derive(Debug)]
struct Segment {
    /// Opened for each read, as an observation can have more files than a process may keep open.
    path: PathBuf,
    /// Where its samples begin in the file.
    offset: u64,
    /// Counted from the start of the observation.
    bytes: Range<u64>,
    /// How many bytes follow that an interrupted recording had not committed.
    uncommitted_bytes: u64,
    /// Whether it has `FILE_NUMBER 0`.
    is_first_file: bool,
    observed: Observed,
    layout: Layout,
}

impl Segment {
    /// Refuses `self` unless it is of the same stream as `last`, and begins within that or at its end.
    fn check_continues(&self, last: &Segment) -> Result<(), Error> {
        let other = last.path.display();
        let problem = if self.observed != last.observed || self.layout != last.layout {
            format!("it is of another observation or beam than {other}")
        } else if self.bytes.start == last.bytes.start {
            format!("it begins at the same OBS_OFFSET as {other}")
        } else if self.bytes.start > last.bytes.end {
            format!("{} bytes are missing between {other} and it", self.bytes.start - last.bytes.end)
        } else if self.has_same_overlap(last)? {
            return Ok(());
        } else {
            format!("it overlaps {other}, but has other samples there, so it is of another recording")
        };
        Err(Error { path: self.path.clone(), problem: Problem::Unfit(problem) })
    }

    fn has_same_overlap(&self, other: &Segment) -> Result<bool, Error> {
        let shared = overlap(&self.bytes, &other.bytes).unwrap_or_default();
        for start in shared.clone().step_by(COMPARED_BYTES) {
            let read = |segment: &Segment| {
                let mut bytes = vec![0; COMPARED_BYTES.min((shared.end - start) as usize)];
                segment.read(start, &mut bytes).map(|()| bytes)
            };
            if read(self)? != read(other)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// `start` is counted from the start of the observation.
    fn read(&self, start: u64, into: &mut [u8]) -> Result<(), Error> {
        read_at(&self.path, self.offset + start - self.bytes.start, into)
    }
}

impl Reader {
    /// The files may be in any order, and may overlap with the same bytes. A first or last sample that is not whole is left out.
    pub fn open(paths: &[impl AsRef<Path>], shape: &Shape) -> Result<Reader, Error> {
        let (mut found, mut segments) = (Vec::new(), Vec::<Segment>::new());
        for path in paths.iter().map(AsRef::as_ref) {
            on_file(path, || find_segments(path, shape, &mut found))?;
        }
        found.sort_by_key(|segment| segment.bytes.start);
        for segment in found {
            if let Some(last) = segments.last_mut() {
                segment.check_continues(last)?;
                if segment.bytes.end < last.bytes.end {
                    continue;
                }
                last.bytes.end = segment.bytes.start;
            }
            segments.push(segment);
        }
        Ok(Reader { segments, token_bytes: shape.bytes() as u64 })
    }

    fn stretch(&self) -> Option<Stretch> {
        let (first, last) = self.segments.first().zip(self.segments.last())?;
        let Observed { stated, bandwidth, source, beam, .. } = &first.observed;
        stated.start.map(|_| Stretch {
            stream: format!("DADA {} {:?}", stated.observation_name(), (bandwidth, source, beam)),
            span: first.bytes.start..last.bytes.end,
            is_first_file: first.is_first_file,
        })
    }

    /// From the first whole block on. A recorder may cut its files anywhere, and `OBS_OFFSET` counts from a sample's start.
    fn bytes(&self) -> Range<u64> {
        let ends = self.segments.first().zip(self.segments.last());
        ends.map_or(0..0, |(first, last)| {
            let block_bytes = first.layout.block_bytes as u64;
            let start = first.bytes.start.next_multiple_of(block_bytes);
            start..(last.bytes.end - last.bytes.end % block_bytes).max(start)
        })
    }

    /// The stated start is that of the recorder's first sample, so all files of one observation agree on it.
    pub fn with_contents(self) -> (Reader, Contents) {
        let (bytes, first) = (self.bytes(), self.segments.first());
        let begins_inside_sample = first.is_some_and(|it| it.bytes.start < bytes.start);
        let mut notes = Vec::new();
        if begins_inside_sample {
            notes.push("a file begins inside a sample, and that sample is left out".into());
        }
        if let bytes @ 1.. = self.segments.last().map_or(0, |last| last.uncommitted_bytes) {
            notes.push(format!(
                "the last {bytes} bytes are left out, since `retune read` has not committed them"
            ));
        }
        let stated = first.map(|it| it.observed.stated).unwrap_or_default();
        let bandwidth =
            first.and_then(|it| it.observed.bandwidth).map(|it| 1e6 * it).filter(|it| it.is_normal());
        let contents = Contents {
            tokens: (bytes.end - bytes.start) / self.token_bytes,
            token_bytes: self.token_bytes as usize,
            stated,
            tokens_since_start: (bytes.start / self.token_bytes).into(),
            source_name: first.and_then(|it| it.observed.source.clone()),
            place: Some((stated.observation_name(), bytes.start / self.token_bytes)),
            stretch: self.stretch(),
            unusual_band: first.and_then(|it| it.observed.unusual_band),
            is_inverted: bandwidth.map(|it| it < 0.0),
            bandwidth,
            has_inverted_channels: bandwidth.is_some_and(|it| it < 0.0)
                && first.is_some_and(|it| it.layout.elem.is_complex()),
            begins_inside_sample,
            notes,
            ..Contents::default()
        };
        (self, contents)
    }

    /// `start` is counted from the start of the observation.
    fn read_bytes(&self, start: u64, into: &mut [u8]) -> Result<(), Error> {
        let wanted = start..start + into.len() as u64;
        assert!(wanted.end <= self.bytes().end, "read past the end");
        for segment in &self.segments[self.segments.partition_point(|segment| segment.bytes.end <= start)..] {
            let Some(shared) = overlap(&segment.bytes, &wanted) else { break };
            let into = &mut into[(shared.start - start) as usize..(shared.end - start) as usize];
            segment.read(shared.start, into)?;
        }
        Ok(())
    }
}

impl Recording for Reader {
    fn read_into(&self, first: u64, into: &mut [u8]) -> Result<(), Error> {
        let start = self.bytes().start + first * self.token_bytes;
        let Some(layout) = self.segments.first().map(|it| &it.layout).filter(|it| !it.is_plain()) else {
            return self.read_bytes(start, into);
        };
        let skipped = start as usize % layout.block_bytes;
        let mut blocks = Buffer::new((skipped + into.len()).next_multiple_of(layout.block_bytes));
        self.read_bytes(start - skipped as u64, &mut blocks)?;
        let mut tokens = Buffer::new(blocks.len());
        layout.decode(&blocks, &mut tokens);
        into.copy_from_slice(&tokens[skipped..][..into.len()]);
        Ok(())
    }
}

fn find_segments(path: &Path, shape: &Shape, segments: &mut Vec<Segment>) -> Result<(), Problem> {
    let file = File::open(path)?;
    let (file_bytes, mut offset) = (file.metadata()?.len(), 0);
    loop {
        let (header, header_bytes) = Header::read(&file, offset)?;
        let (layout, observed) = (Layout::of(&header, shape)?, Observed::of(&header)?);
        let is_first = offset == 0;
        offset += header_bytes;
        let rest = file_bytes - offset;
        if header.is_ours() && header.get("FILE_SIZE")? == Some(0u64) && rest > 0 {
            return Err(header
                .refuse("FILE_SIZE", "`retune read` has committed none of its samples; start that again"));
        }
        // FILE_SIZE is only what the recorder meant to write: a file may be shorter or longer, and some never set it.
        let mut len = header.get::<u64>("FILE_SIZE")?.filter(|&len| len > 0).unwrap_or(rest).min(rest);
        let mut uncommitted_bytes = 0;
        if is_first && !Header::is_at(&file, offset + len)? {
            if header.is_ours() {
                // After a power cut, these may be rubbish.
                uncommitted_bytes = rest - len;
            } else if !has_lost_second_header(&file, offset + len)? {
                len = rest;
            }
        }
        if header.get::<u64>("NDAT")?.is_some_and(|count| (1..len / shape.bytes() as u64).contains(&count)) {
            return Err(
                header.refuse("NDAT", "it holds more samples than that, so correct the key or cut the file")
            );
        }
        if len > 0 {
            let start = offset_in_observation(&header)?;
            let (path, bytes) = (path.into(), start..start + len);
            let is_first_file = header.text("FILE_NUMBER").is_some_and(|it| it.parse() == Ok(0u64));
            segments.push(Segment {
                path,
                offset,
                bytes,
                uncommitted_bytes,
                is_first_file,
                observed,
                layout,
            });
        }
        offset += len + uncommitted_bytes;
        if offset == file_bytes {
            return Ok(());
        }
    }
}

/// Whether a second segment seems to end where it would, although no header begins it. Its wiped header is no samples.
fn has_lost_second_header(file: &File, segment_bytes: u64) -> Result<bool, Problem> {
    Ok(file.metadata()?.len() == 2 * segment_bytes || Header::is_at(file, 2 * segment_bytes)?)
}

fn offset_in_observation(header: &Header) -> Result<u64, Problem> {
    // dspsr also knows the key by its older name.
    let key = if header.text("OBS_OFFSET").is_some() { "OBS_OFFSET" } else { "OFFSET" };
    let offset = header.get::<i64>(key)?.unwrap_or(0);
    offset.try_into().map_err(|_| header.refuse(key, "no sample can lie before UTC_START"))
}

//! Where each valid frame of some files lies. Every frame is read, so they may be in any order.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::header::{FILL_PATTERN, Format, HEADER_BYTES, Header, LEGACY_HEADER_BYTES, has_fill};
use super::scatter::Scatter;
use crate::Problem;
use crate::recording::unfit;

/// So much is worth a system call, and is still in a cache when it is searched for fills.
const READ_BYTES: usize = 256 << 10;

/// These take a few megabytes. Later frames are kept in runs that take less room, but are slower to read.
const MAX_EXACT_RUNS: usize = 1 << 16;

/// A longer silence of all threads is taken for a wrong time.
pub(super) const MAX_GAP_SECONDS: u64 = 600;

/// Consecutive frames of one thread in one file. They lie evenly spaced, unless they have a `scatter`.
#[derive(Clone, Debug)]
pub(super) struct Run {
    /// Their numbers: at first within `second`, and once they are placed, within the stream.
    pub frames: Range<u64>,
    pub second: u64,
    pub file: usize,
    /// Where the first begins, and how far the next is from it.
    pub offset: u64,
    stride: u64,
    /// With how many of its frames come before the first.
    scatter: Option<Box<(Scatter, u64)>>,
}

#[derive(Default)]
pub(super) struct Thread {
    pub valid: Vec<Run>,
    /// Invalid frames of the stream's format. Anything in their headers may be wrong.
    pub invalid: Vec<Run>,
    station: Option<u16>,
    pub is_lower_sideband: Option<bool>,
}

pub(super) struct Index {
    pub format: Format,
    /// By id.
    pub threads: BTreeMap<u16, Thread>,
    pub notes: Vec<String>,
    /// Of each file, without a last frame that is cut short.
    pub file_bytes: Vec<u64>,
    /// How many frames would fit into the bytes that have no header of the stream's format.
    pub unreadable_frames: u64,
    /// That of the last valid frame.
    second: Option<u64>,
    /// How many runs have ended only because their next frame lay out of step.
    broken_runs: usize,
}

/// Whether the frame was cut short, and another short one has made up its length.
fn holds_other_frame(header: &Header, frame: &[u8]) -> bool {
    // The word with the length is the same in all headers, and is the third.
    let (words, payload) = (frame.as_chunks::<4>().0, header.format.header_bytes / 4);
    let is_like = |it: Header| {
        (it.format, it.station) == (header.format, header.station)
            && it.elapsed().abs_diff(header.elapsed()) <= 1
    };
    words[payload..].contains(&words[2])
        && (payload + 2..words.len())
            .any(|at| words[at] == words[2] && Header::parse(&frame[4 * (at - 2)..]).is_some_and(is_like))
}

/// A file that is read in large pieces.
struct Window {
    file: File,
    file_bytes: u64,
    start: u64,
    bytes: Vec<u8>,
}

impl Window {
    /// So many bytes, unless the file ends first.
    fn read(&mut self, offset: u64, len: usize) -> std::io::Result<&[u8]> {
        let end = self.file_bytes.min(offset + len as u64);
        if offset < self.start || end > self.start + self.bytes.len() as u64 {
            self.bytes.resize((self.file_bytes - offset).min(len.max(READ_BYTES) as u64) as usize, 0);
            self.file.read_exact_at(&mut self.bytes, offset)?;
            self.start = offset;
        }
        Ok(&self.bytes[(offset - self.start) as usize..(end - self.start) as usize])
    }
}

impl Run {
    /// Where a frame is in the run's `file`.
    pub fn find(&self, file: &File, frame: u64) -> Result<u64, Problem> {
        let Some((scatter, before)) = self.scatter.as_deref() else { return Ok(self.offset_of(frame)) };
        let found = scatter.find(file, before + frame - self.frames.start).next().transpose()?;
        found.map_or_else(|| unfit("it has changed while it was read"), Ok)
    }

    /// The same, with any repeats that [`Run::find`] could take for it.
    pub fn find_all(&self, file: &File, frame: u64) -> std::io::Result<Vec<u64>> {
        let Some((scatter, before)) = self.scatter.as_deref() else { return Ok(vec![self.offset_of(frame)]) };
        scatter.find(file, before + frame - self.frames.start).collect()
    }

    fn offset_of(&self, frame: u64) -> u64 {
        self.offset + (frame - self.frames.start) * self.stride
    }

    pub fn last_offset(&self) -> u64 {
        self.scatter.as_ref().map_or_else(|| self.offset_of(self.frames.end - 1), |it| it.0.last_offset())
    }

    /// Leaves out the frames outside `bounds`.
    pub fn clip(&mut self, bounds: Range<u64>) {
        let start = bounds.start.clamp(self.frames.start, self.frames.end);
        self.scatter.iter_mut().for_each(|it| it.1 += start - self.frames.start);
        (self.offset, self.frames) = (self.offset_of(start), start..bounds.end.clamp(start, self.frames.end));
    }

    fn is_followed_by(&self, next: &Run) -> bool {
        (self.second, self.file, self.frames.end) == (next.second, next.file, next.frames.start)
    }

    /// Adds a run of the one frame that follows, if that lies in step.
    fn extend(&mut self, next: &Run) -> bool {
        if let Some(scatter) = &mut self.scatter {
            let fits = scatter.0.extend(next.offset);
            self.frames.end += u64::from(fits);
            return fits;
        }
        if self.frames.end == self.frames.start + 1 {
            self.stride = next.offset - self.offset;
        }
        let is_next = self.offset_of(next.frames.start) == next.offset;
        self.frames.end += u64::from(is_next);
        is_next
    }
}

impl Index {
    /// An empty index for the format of the file's first valid frame, if it has one before any zeros.
    pub fn like(path: &Path) -> Result<Option<Index>, Problem> {
        let (file, mut offset, mut bytes) = (File::open(path)?, 0, [0; HEADER_BYTES]);
        while let len = file.read_at(&mut bytes, offset)?
            && let Some(Header { is_valid, format, .. }) = Header::parse(&bytes[..len])
        {
            offset +=
                match bytes[..len].chunks(FILL_PATTERN.len()).take_while(|it| *it == FILL_PATTERN).count() {
                    0 if bytes[..len].iter().all(|&it| it == 0) => return Ok(None),
                    0 if is_valid || format.frame_bytes == 0 => {
                        return Ok(Some(Index {
                            format,
                            threads: BTreeMap::new(),
                            notes: Vec::new(),
                            file_bytes: Vec::new(),
                            unreadable_frames: 0,
                            second: None,
                            broken_runs: 0,
                        }));
                    }
                    0 => format.frame_bytes as u64,
                    filled => (filled * FILL_PATTERN.len()) as u64,
                };
        }
        Ok(None)
    }

    /// A frame is added only once what follows it is known, since only that shows whether it was cut short.
    pub fn add_file(&mut self, number: usize, path: &Path) -> Result<(), Problem> {
        let (file, frame_bytes, name) = (File::open(path)?, self.format.frame_bytes as u64, path.display());
        let file_bytes = file.metadata()?.len();
        let mut window = Window { file, file_bytes, start: 0, bytes: Vec::new() };
        let (mut offset, mut stray_bytes, mut last) = (0, 0, None::<(Header, u64)>);
        while offset < file_bytes {
            let bytes = window.read(offset, self.format.frame_bytes)?;
            let header =
                Header::parse(bytes).map(|it| Header { is_valid: it.is_valid && !has_fill(bytes), ..it });
            let is_whole = bytes.len() == self.format.frame_bytes;
            if let Some(header) = header.filter(|it| it.format == self.format) {
                if !is_whole {
                    break;
                }
                let header =
                    Header { is_valid: header.is_valid && !holds_other_frame(&header, bytes), ..header };
                self.second = header.is_valid.then(|| header.elapsed()).or(self.second);
                last.replace((header, offset)).map_or(Ok(()), |it| self.add_frame(number, it))?;
                offset += frame_bytes;
                continue;
            }
            let is_blank = bytes.iter().take(LEGACY_HEADER_BYTES).all(|&it| it == 0);
            let next = self.next_header(&mut window, last.map_or(offset, |it| it.1))?;
            if let Some(odd) = header.filter(|it| it.is_valid && !is_blank)
                && (self.is_near(&odd) || (next.is_none() && is_whole))
            {
                let (format, first) = (odd.format, self.format);
                return unfit(format!("its frame at byte {offset} has {format}, but the first has {first}"));
            }
            let is_shifted = next.is_some_and(|it| it.abs_diff(offset) % frame_bytes != 0);
            if let Some((header, start)) = &mut last {
                // Zeros that a crash has left may begin inside a frame.
                header.is_valid &= !(is_shifted || (is_blank && window.read(offset - 8, 8)? == [0; 8]));
                stray_bytes += next.filter(|_| is_shifted).map_or(0, |it| it - *start);
            }
            let skipped = next.unwrap_or(file_bytes).saturating_sub(offset) / frame_bytes;
            self.unreadable_frames += skipped;
            offset = next.unwrap_or(offset + skipped * frame_bytes);
            if next.is_none() {
                break;
            }
        }
        if stray_bytes > 0 {
            self.notes.push(format!(
                "{stray_bytes} bytes inside {name} are left out, since they are not whole frames"
            ));
        }
        if let rest @ 1.. = file_bytes - offset {
            self.notes.push(format!(
                "the last {rest} bytes of {name} are left out, since they are not a whole frame"
            ));
        }
        self.file_bytes.push(offset);
        last.map_or(Ok(()), |it| self.add_frame(number, it))
    }

    /// Where the first header of the stream's format lies after the frame that begins at `start`.
    fn next_header(&self, window: &mut Window, start: u64) -> Result<Option<u64>, Problem> {
        let length = &(self.format.frame_bytes as u32 / 8).to_le_bytes()[..3];
        for offset in start + 1..window.file_bytes {
            let bytes = window.read(offset, HEADER_BYTES)?;
            if bytes.get(8..11) == Some(length)
                && let Some(header) = Header::parse(bytes).filter(|it| it.format == self.format)
                && ((offset - start).is_multiple_of(self.format.frame_bytes as u64) || self.is_near(&header))
            {
                return Ok(Some(offset));
            }
        }
        Ok(None)
    }

    /// Whether its time shows it to be a header, and not samples that are read as one.
    fn is_near(&self, header: &Header) -> bool {
        self.second.is_some_and(|it| it.abs_diff(header.elapsed()) <= MAX_GAP_SECONDS)
    }

    fn add_frame(&mut self, file: usize, (header, offset): (Header, u64)) -> Result<(), Problem> {
        let Header { thread: id, station, is_valid, .. } = header;
        let slack = 2 * self.threads.len() as u64;
        let thread = self.threads.entry(id).or_default();
        if is_valid {
            thread.is_lower_sideband = thread.is_lower_sideband.max(header.is_lower_sideband);
            if let Some(other) = thread.station.replace(station).filter(|&it| it != station) {
                return unfit(format!(
                    "stations {other} and {station} both have a thread {id}; feed each station's file to its own --slice"
                ));
            }
        }
        let frames = header.number.into()..u64::from(header.number) + 1;
        let mut run = Run { frames, second: header.elapsed(), file, offset, stride: 0, scatter: None };
        let runs = if is_valid { &mut thread.valid } else { &mut thread.invalid };
        if let Some(last) = runs.last_mut().filter(|it| it.is_followed_by(&run)) {
            if last.extend(&run) {
                return Ok(());
            }
            self.broken_runs += 1;
            if is_valid && self.broken_runs > MAX_EXACT_RUNS {
                run.scatter = Some(Box::new((Scatter::new(header, offset, slack), 0)));
            }
        }
        runs.push(run);
        Ok(())
    }
}

//! Where each valid frame of some files lies. Every frame is read, so they may be in any order.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::header::{FILL_PATTERN, Format, HEADER_BYTES, Header, has_fill};
use crate::Problem;
use crate::recording::unfit;

/// So much is worth a system call, and is still in a cache when it is searched for fills.
const READ_BYTES: usize = 256 << 10;

/// Consecutive frames of one thread that lie evenly spaced in one file.
#[derive(Clone, Debug)]
pub(super) struct Run {
    /// Their numbers: at first within `second`, and once they are placed, within the stream.
    pub frames: Range<u64>,
    pub second: u64,
    pub file: usize,
    /// Where the first begins, and how far the next is from it.
    pub offset: u64,
    pub stride: u64,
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
}

impl Run {
    pub fn offset_of(&self, frame: u64) -> u64 {
        self.offset + (frame - self.frames.start) * self.stride
    }

    /// Leaves out the frames outside `bounds`.
    pub fn clip(&mut self, bounds: Range<u64>) {
        let start = bounds.start.clamp(self.frames.start, self.frames.end);
        (self.offset, self.frames) = (self.offset_of(start), start..bounds.end.clamp(start, self.frames.end));
    }

    /// Adds a run of one frame, if that continues it.
    fn extend(&mut self, next: &Run) -> bool {
        if (self.second, self.file, self.frames.end) != (next.second, next.file, next.frames.start) {
            return false;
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
    /// An empty index for the format of the file's first valid frame.
    pub fn like(path: &Path) -> Result<Index, Problem> {
        let (file, mut offset, mut bytes) = (File::open(path)?, 0, [0; HEADER_BYTES]);
        while let len = file.read_at(&mut bytes, offset)?
            && let Some(Header { is_valid, format, .. }) = Header::parse(&bytes[..len])
        {
            offset +=
                match bytes[..len].chunks(FILL_PATTERN.len()).take_while(|it| *it == FILL_PATTERN).count() {
                    0 if is_valid || format.frame_bytes == 0 => {
                        return Ok(Index { format, threads: BTreeMap::new(), notes: Vec::new() });
                    }
                    0 => format.frame_bytes as u64,
                    filled => (filled * FILL_PATTERN.len()) as u64,
                };
        }
        unfit("it has no valid frame of VDIF")
    }

    pub fn add_file(&mut self, number: usize, path: &Path) -> Result<(), Problem> {
        let (file, Format { frame_bytes, .. }) = (File::open(path)?, self.format);
        let file_bytes = file.metadata()?.len();
        let end = file_bytes - file_bytes % frame_bytes as u64;
        let mut buffer = vec![0; READ_BYTES.next_multiple_of(frame_bytes)];
        for start in (0..end).step_by(buffer.len()) {
            let len = buffer.len().min((end - start) as usize);
            file.read_exact_at(&mut buffer[..len], start)?;
            for (bytes, offset) in buffer[..len].chunks(frame_bytes).zip((start..).step_by(frame_bytes)) {
                self.add_frame(bytes, number, offset)?;
            }
        }
        if end == 0 {
            return unfit(format!("it is cut short, and has no whole frame of {frame_bytes} bytes"));
        } else if let rest @ 1.. = file_bytes - end {
            let name = path.display();
            self.notes.push(format!(
                "the last {rest} bytes of {name} are left out, since they are not a whole frame"
            ));
        }
        Ok(())
    }

    fn add_frame(&mut self, bytes: &[u8], file: usize, offset: u64) -> Result<(), Problem> {
        let Some(header @ Header { thread: id, station, format, .. }) = Header::parse(bytes) else {
            return unfit(format!("its frame at byte {offset} has no legacy header, unlike the first"));
        };
        let is_valid = header.is_valid && !has_fill(bytes);
        if format != self.format {
            let first = self.format;
            let why = || unfit(format!("its frame at byte {offset} has {format}, but the first has {first}"));
            return if is_valid { why() } else { Ok(()) };
        }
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
        let run = Run { frames, second: header.elapsed(), file, offset, stride: 0 };
        let runs = if is_valid { &mut thread.valid } else { &mut thread.invalid };
        if !runs.last_mut().is_some_and(|last| last.extend(&run)) {
            runs.push(run);
        }
        Ok(())
    }
}

//! Frames of one thread that lie only roughly evenly in a file, as when the threads of each time come in any order.
//!
//! Their offsets are kept as a line with a bounded error (the "swing filter"), and each is found by its header.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::header::{HEADER_BYTES, Header, has_fill};

#[derive(Clone, Debug)]
pub(super) struct Scatter {
    /// Of the first frame.
    header: Header,
    offset: u64,
    count: u64,
    /// How far the last lies after the first, and any may lie from the line between those, in frames of the file.
    span: u64,
    slack: u64,
    /// The least and greatest slope that keeps all within the slack.
    slopes: (f64, f64),
}

impl Scatter {
    pub fn new(header: Header, offset: u64, slack: u64) -> Scatter {
        Scatter { header, offset, count: 1, span: 0, slack, slopes: (0.0, f64::INFINITY) }
    }

    /// Adds the thread's next frame, unless that would bend the line too far.
    pub fn extend(&mut self, offset: u64) -> bool {
        let span = (offset - self.offset) / self.frame_bytes();
        let (slope, room) = (span as f64 / self.count as f64, self.slack as f64 / self.count as f64);
        if self.offset + span * self.frame_bytes() != offset
            || !(self.slopes.0..=self.slopes.1).contains(&slope)
        {
            return false;
        }
        self.slopes = (self.slopes.0.max(slope - room), self.slopes.1.min(slope + room));
        (self.span, self.count) = (span, self.count + 1);
        true
    }

    pub fn last_offset(&self) -> u64 {
        self.offset + self.span * self.frame_bytes()
    }

    /// The offsets of the frame with this `index` and of its repeats nearby, the likeliest first.
    pub fn find(&self, file: &File, index: u64) -> impl Iterator<Item = io::Result<u64>> {
        let guess = index * self.span / (self.count - 1).max(1);
        let places = (0..=self.slack + 1).flat_map(move |it| [guess.checked_sub(it), Some(guess + it + 1)]);
        let offsets =
            places.flatten().filter(|&it| it <= self.span).map(|it| self.offset + it * self.frame_bytes());
        offsets.filter_map(move |at| self.is_at(file, index, at).map(|is| is.then_some(at)).transpose())
    }

    fn is_at(&self, file: &File, index: u64, offset: u64) -> io::Result<bool> {
        let wanted = Header { number: self.header.number + index as u32, ..self.header };
        let identity = |it: Header| (it.is_valid, it.format, it.thread, it.elapsed(), it.number);
        let mut bytes = vec![0; HEADER_BYTES.min(wanted.format.frame_bytes)];
        file.read_exact_at(&mut bytes, offset)?;
        if Header::parse(&bytes).map(identity) != Some(identity(wanted)) {
            return Ok(false);
        }
        bytes.resize(wanted.format.frame_bytes, 0);
        file.read_exact_at(&mut bytes, offset).map(|()| !has_fill(&bytes))
    }

    fn frame_bytes(&self) -> u64 {
        self.header.format.frame_bytes as u64
    }
}

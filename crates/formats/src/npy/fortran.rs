//! Reads tokens from an array in Fortran order, which is how NumPy saves a transposed one.
//!
//! Time is the fastest axis there, so the file is a row of *columns*: each holds one number of every token.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;

use bytes::Bytes;
use retune_buffer::Buffer;

use retune_strided::{self as strided, Axis, strides};

/// Copying this much costs about as much as one more system call.
const MIN_READ_BYTES: usize = 4096;
/// Short columns are read together, up to this much at a time.
const BATCH_BYTES: usize = 256 << 10;
/// Bounds the memory of a read, unless a single token is larger.
const MAX_WINDOW_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub(super) struct Columns {
    /// Where the first column begins in the file.
    start: u64,
    tokens: usize,
    /// The axes of one token.
    lens: Vec<usize>,
    cell_bytes: usize,
    /// Kept so that a series of short reads does not cost a system call for each column of each.
    last_window: Mutex<Window>,
}

/// The same stretch of every column, one after the other.
#[derive(Clone, Debug, Default)]
struct Window {
    tokens: Range<usize>,
    bytes: Bytes,
}

impl Columns {
    pub fn new(start: u64, tokens: usize, lens: Vec<usize>, token_bytes: usize) -> Columns {
        let cell_bytes = token_bytes / lens.iter().product::<usize>();
        Columns { start, tokens, lens, cell_bytes, last_window: Mutex::default() }
    }

    fn token_bytes(&self) -> usize {
        self.lens.iter().product::<usize>() * self.cell_bytes
    }

    /// Fills `into` with whole tokens in C order, from number `first` on.
    pub fn read_into(&self, file: &File, first: usize, into: &mut [u8]) -> io::Result<()> {
        let (mut next, end) = (first, first + into.len() / self.token_bytes());
        while next < end {
            let window = self.window(file, next..end)?;
            let count = window.tokens.end.min(end) - next;
            let stored = [&[window.tokens.len()], &self.lens[..]].concat();
            let axis = |(at, to)| Axis { len: stored[at], from: stored[..at].iter().product(), to };
            let mut axes = Vec::from_iter(strides(&stored).into_iter().enumerate().map(axis));
            axes[0].len = count;
            let from = &window.bytes[(next - window.tokens.start) * self.cell_bytes..];
            strided::copy(from, &mut into[(next - first) * self.token_bytes()..], self.cell_bytes, &axes);
            next += count;
        }
        Ok(())
    }

    /// Returns a window that has at least the first of the `wanted` tokens.
    fn window(&self, file: &File, wanted: Range<usize>) -> io::Result<Window> {
        let mut last = self.last_window.lock().expect("another read panicked");
        if !last.tokens.contains(&wanted.start) {
            let count = wanted.len().max(MIN_READ_BYTES / self.cell_bytes);
            let count = count.min(MAX_WINDOW_BYTES / self.token_bytes()).max(1);
            let tokens = wanted.start..self.tokens.min(wanted.start + count);
            // The old window is freed first, so that the new one can use its memory.
            *last = Window::default();
            *last = Window { bytes: self.read_columns(file, &tokens)?, tokens };
        }
        Ok(last.clone())
    }

    fn read_columns(&self, file: &File, tokens: &Range<usize>) -> io::Result<Bytes> {
        let (column_bytes, part_bytes) = (self.tokens * self.cell_bytes, tokens.len() * self.cell_bytes);
        let gap = column_bytes - part_bytes;
        let together = if gap < MIN_READ_BYTES { BATCH_BYTES.div_ceil(column_bytes) } else { 1 };
        let (mut window, mut batch) = (Buffer::new(tokens.len() * self.token_bytes()), Vec::new());
        for (index, parts) in window.chunks_mut(together * part_bytes).enumerate() {
            let offset =
                self.start + (index * together * column_bytes + tokens.start * self.cell_bytes) as u64;
            if together == 1 || gap == 0 {
                file.read_exact_at(parts, offset)?;
                continue;
            }
            batch.resize(parts.len() / part_bytes * column_bytes - gap, 0);
            file.read_exact_at(&mut batch, offset)?;
            for (part, column) in parts.chunks_mut(part_bytes).zip(batch.chunks(column_bytes)) {
                part.copy_from_slice(&column[..part_bytes]);
            }
        }
        Ok(window.freeze())
    }
}

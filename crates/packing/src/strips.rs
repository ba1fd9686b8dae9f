//! Tokens in strips, so that a reader can unpack a few antennas without touching the others.
//!
//! A body in strips opens with a zero, which no page does, and its [`Layout`]. Then come runs of [`PAGE_ROWS`] rows,
//! with a page for each strip. It may be cut after any run, and then stands for the rows up to any point in that run.
//! Any other body is one strip that is one byte wide.

use std::ops::Range;

use multiversion::multiversion;

use crate::groups::{GROUP, with_constant};
use crate::hint::CACHE_LINE;
use crate::page::{PAGE, Page, most_bytes};

/// The most bytes of a row in one strip: 16 antennas, which fill the widest vectors.
const STRIP_BYTES: usize = 32;
const PAGE_ROWS: usize = PAGE / STRIP_BYTES;
const MARK: u8 = 0;

/// So many whole strips are put back into their rows together. One alone writes half a cache line of each, and the lines
/// of wide rows evict each other before the next strip comes.
pub(crate) const BAND: usize = 8;
/// How far apart a band's unpacked pages lie, which spreads them over cache sets.
pub(crate) const BAND_PITCH: usize = PAGE + 3 * CACHE_LINE;

/// Where the rows of some plain bytes are cut. A row is one token of a source's slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Strips {
    row_bytes: u32,
    /// How far into a strip the row starts.
    phase: u8,
}

/// How a body is divided into pages.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    strips: Strips,
    /// Those that were packed, before any cut.
    rows: usize,
}

/// The bytes that one page stands for.
#[derive(Clone, Debug)]
pub(crate) struct Cell {
    pub rows: Range<usize>,
    pub columns: Range<usize>,
}

impl Strips {
    const NONE: Strips = Strips { row_bytes: 1, phase: 0 };

    /// For rows that are these bytes of a whole token. Strips have the same edges whichever source sends them.
    pub fn of(bytes: Range<usize>) -> Strips {
        let phase = (bytes.start % STRIP_BYTES) as u8;
        let strips = u32::try_from(bytes.len()).ok().map(|row_bytes| Strips { row_bytes, phase });
        strips.filter(|strips| strips.is_valid()).unwrap_or(Strips::NONE)
    }

    /// No strip may part the two bytes of a complex sample.
    fn is_valid(self) -> bool {
        let Strips { row_bytes, phase } = self;
        row_bytes > 0
            && row_bytes.is_multiple_of(2)
            && phase.is_multiple_of(2)
            && usize::from(phase) < STRIP_BYTES
    }
}

impl Layout {
    /// Without strips if `len` bytes are too few to fill their pages, or are not whole rows.
    pub fn new(strips: Option<Strips>, len: usize) -> Layout {
        let layout = strips.map(|strips| Layout { strips, rows: len / strips.row_bytes as usize });
        layout.filter(|layout| layout.suits(len)).unwrap_or(Layout { strips: Strips::NONE, rows: len })
    }

    fn suits(self, len: usize) -> bool {
        self.strips.is_valid()
            && (PAGE_ROWS..=u32::MAX as usize).contains(&self.rows)
            && len.is_multiple_of(self.row_bytes())
            && len / self.row_bytes() <= self.rows
    }

    pub fn has_strips(self) -> bool {
        self.strips != Strips::NONE
    }

    pub fn header(self) -> Vec<u8> {
        let Layout { strips: Strips { row_bytes, phase }, rows } = self;
        let header = [&[MARK, phase][..], &row_bytes.to_le_bytes(), &(rows as u32).to_le_bytes()];
        if self.has_strips() { header.concat() } else { Vec::new() }
    }

    /// Takes the header, if there is one, off a packed body for `len` bytes.
    pub fn take(body: &mut &[u8], len: usize) -> Option<Layout> {
        if body.first() != Some(&MARK) {
            return Some(Layout::new(None, len));
        }
        let phase = body.split_off(..2)?[1];
        let mut number = || Some(u32::from_le_bytes(body.split_off(..4)?.try_into().ok()?));
        let layout = Layout { strips: Strips { row_bytes: number()?, phase }, rows: number()? as usize };
        layout.suits(len).then_some(layout)
    }

    /// Like `take`, but only for a body that is packed in strips.
    pub fn take_strips(body: &mut &[u8], len: usize) -> Option<Layout> {
        (body.len() != len).then(|| Layout::take(body, len))?.filter(|layout| layout.has_strips())
    }

    pub fn row_bytes(self) -> usize {
        self.strips.row_bytes as usize
    }

    /// Of all the rows that were packed.
    pub fn bytes(self) -> usize {
        self.rows * self.row_bytes()
    }

    /// The longest body that packing them can give.
    pub fn most_packed_bytes(self) -> usize {
        self.header().len() + self.pages(self.bytes()).map(|cell| most_bytes(cell.len())).sum::<usize>()
    }

    /// Those that hold the first `len` bytes, in the order of the body.
    pub fn pages(self, len: usize) -> impl Iterator<Item = Cell> {
        let step = if self.has_strips() { PAGE_ROWS } else { PAGE };
        (0..len / self.row_bytes()).step_by(step).flat_map(move |first| {
            let rows = first..self.rows.min(first.saturating_add(step));
            self.columns().map(move |columns| Cell { rows: rows.clone(), columns })
        })
    }

    /// The columns that lie in whole [`BAND`]s.
    pub fn banded(self) -> Range<usize> {
        let first = (STRIP_BYTES - usize::from(self.strips.phase)) % STRIP_BYTES;
        first..first + self.row_bytes().saturating_sub(first) / (BAND * STRIP_BYTES) * BAND * STRIP_BYTES
    }

    fn columns(self) -> impl Iterator<Item = Range<usize>> {
        let (phase, end) = (usize::from(self.strips.phase), self.row_bytes());
        let edges = (0..phase + end).step_by(STRIP_BYTES);
        edges.map(move |edge| edge.saturating_sub(phase)..end.min(edge + STRIP_BYTES - phase))
    }
}

impl Cell {
    pub fn len(&self) -> usize {
        self.rows.len() * self.columns.len()
    }

    /// Its bytes, from `plain`. They are copied to `room` unless they lie together.
    pub fn gather<'a>(&self, plain: &'a [u8], row_bytes: usize, room: &'a mut [u8]) -> &'a [u8] {
        let (from, width) = (&plain[self.rows.start * row_bytes + self.columns.start..], self.columns.len());
        if width == row_bytes {
            return &from[..self.len()];
        }
        let rows = &plain[self.rows.start * row_bytes..self.rows.end * row_bytes];
        if !part_short_rows(rows, row_bytes, &self.columns, room) {
            copy_rows(self.rows.len(), width, (from, row_bytes), (room, width));
        }
        &room[..self.len()]
    }
}

/// Copies `columns` of `rows` end to end with vector shuffles, if the rows have at most four antennas.
#[multiversion(targets("x86_64+avx512bw", "x86_64+avx2"))]
fn part_short_rows(rows: &[u8], row_bytes: usize, columns: &Range<usize>, to: &mut [u8]) -> bool {
    /// The compiler makes shuffles of this only if it knows all three numbers. They count pairs of bytes.
    #[inline(always)]
    fn part<const ROW: usize, const FIRST: usize, const WIDTH: usize>(rows: &[u8], to: &mut [u8]) {
        let (rows, to) = (rows.as_chunks::<2>().0.as_chunks::<ROW>().0, to.as_chunks_mut::<2>().0);
        for (to, row) in to.as_chunks_mut::<WIDTH>().0.iter_mut().zip(rows) {
            for pair in 0..WIDTH {
                to[pair] = u16::from_ne_bytes(row[FIRST + pair]).to_ne_bytes();
            }
        }
    }
    match [row_bytes / 2, columns.start / 2, columns.len() / 2] {
        [2, 0, 1] => part::<2, 0, 1>(rows, to),
        [2, 1, 1] => part::<2, 1, 1>(rows, to),
        [3, 0, 1] => part::<3, 0, 1>(rows, to),
        [3, 1, 2] => part::<3, 1, 2>(rows, to),
        [3, 0, 2] => part::<3, 0, 2>(rows, to),
        [3, 2, 1] => part::<3, 2, 1>(rows, to),
        [4, 0, 1] => part::<4, 0, 1>(rows, to),
        [4, 1, 3] => part::<4, 1, 3>(rows, to),
        [4, 0, 2] => part::<4, 0, 2>(rows, to),
        [4, 2, 2] => part::<4, 2, 2>(rows, to),
        [4, 0, 3] => part::<4, 0, 3>(rows, to),
        [4, 3, 1] => part::<4, 3, 1>(rows, to),
        _ => return false,
    }
    true
}

/// Copies a strip's `width` bytes of each row. Each side comes with its stride.
pub(crate) fn copy_rows(rows: usize, width: usize, from: (&[u8], usize), to: (&mut [u8], usize)) {
    #[inline(always)]
    fn copy(rows: usize, width: usize, from: (&[u8], usize), to: (&mut [u8], usize)) {
        let Some(last) = rows.checked_sub(1) else { return };
        // The last row may be shorter than the stride.
        let (from_rows, from_last) = from.0.split_at(last * from.1);
        let (to_rows, to_last) = to.0.split_at_mut(last * to.1);
        for (to, from) in to_rows.chunks_exact_mut(to.1).zip(from_rows.chunks_exact(from.1)) {
            to[..width].copy_from_slice(&from[..width]);
        }
        to_last[..width].copy_from_slice(&from_last[..width]);
    }
    // A copy whose length the compiler knows is a move or two, not a call.
    with_constant!(WIDTH = width, [2 4 6 8 10 12 14 16 18 20 22 24 26 28 30 32], copy(rows, WIDTH, from, to))
}

/// The same from the pages of a band.
pub(crate) fn copy_band(rows: usize, pages: &[u8], (to, stride): (&mut [u8], usize)) {
    let pages: [&[[u8; STRIP_BYTES]]; BAND] =
        std::array::from_fn(|strip| &pages[strip * BAND_PITCH..].as_chunks().0[..rows]);
    for (row, to) in (0..rows).zip(to.chunks_mut(stride)) {
        for (to, page) in to.as_chunks_mut().0[..BAND].iter_mut().zip(pages) {
            *to = page[row];
        }
    }
}

/// One strip of a body.
pub struct Strip<'a> {
    /// The bytes of each row that it has.
    pub columns: Range<usize>,
    pages: Vec<Page<'a>>,
}

impl<'a> Strip<'a> {
    /// What [`Strip::unpack`] needs.
    pub const ROOM: usize = PAGE;

    /// The strips of a sound `body` for `len` bytes that have some of these columns, as far as the first `rows`.
    /// `None` if it is not in strips.
    pub fn all(body: &'a [u8], len: usize, rows: usize, columns: Range<usize>) -> Option<Vec<Strip<'a>>> {
        let mut rest = body;
        let layout = Layout::take_strips(&mut rest, len)?;
        let wanted = layout.columns().filter(|all| all.start < columns.end && columns.start < all.end);
        let mut strips = Vec::from_iter(wanted.map(|columns| Strip { columns, pages: Vec::new() }));
        for cell in layout.pages(len.min(rows * layout.row_bytes())) {
            let page = Page::take(&mut rest, cell.len()).expect("a sound body");
            if let Some(strip) = strips.iter_mut().find(|strip| strip.columns == cell.columns) {
                strip.pages.push(page);
            }
        }
        Some(strips)
    }

    /// Unpacks `rows` up to the end of the first one's page, and says where in `room` they are.
    pub fn unpack(&self, rows: Range<usize>, room: &mut [u8]) -> Range<usize> {
        let (page, first) = (rows.start / PAGE_ROWS, rows.start % PAGE_ROWS);
        let wanted = first * self.columns.len()..PAGE_ROWS.min(first + rows.len()) * self.columns.len();
        let whole = wanted.start / GROUP * GROUP..wanted.end.next_multiple_of(GROUP);
        self.pages[page].read(whole.start, &mut room[..whole.len()]);
        wanted.start - whole.start..wanted.end - whole.start
    }

    /// The packed bytes that unpacking `rows` will read, for prefetching.
    pub fn packed(&self, rows: Range<usize>) -> impl Iterator<Item = &'a [u8]> {
        let pages = &self.pages[rows.start / PAGE_ROWS..rows.end.div_ceil(PAGE_ROWS)];
        pages.iter().map(Page::bytes)
    }
}

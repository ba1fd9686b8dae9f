//! Small signed bytes in fewer bits, with nothing lost.
//!
//! A digitiser leaves headroom for interference, so nearly all its samples fit in six or seven bits. Links and disks
//! cost more than arithmetic, so those bits are all that we send and store, with a list of the few that do not fit.
//!
//! A *body* stands for some plain bytes, whose length its holder knows. If it has that length it is those bytes.
//!
//! ```
//! use retune_packing::{Packing, unpack};
//!
//! let plain = bytes::Bytes::from_iter((0..1 << 16).map(|i| (i % 31 - 15) as u8));
//! let body = Packing::IfShorter.pack(&plain);
//! assert!(body.len() < plain.len() * 2 / 3);
//! assert_eq!(unpack(&body, plain.len(), 100..200), plain[100..200]);
//! ```

mod bits;
mod groups;
mod hint;
mod page;
mod rice;
mod strips;

use std::ops::Range;

use bytes::Bytes;
use groups::GROUP;
use page::{PAGE, Page};
use retune_buffer::Buffer;
use strips::{BAND, BAND_PITCH, Cell, Layout, copy_band, copy_rows};
pub use strips::{Strip, Strips};

/// Unpacking takes time, which a smaller part saved than one in this many would not repay.
const LEAST_SAVING: usize = 12;

/// How many pages ahead the samples by which pages are judged are fetched from memory.
const SAMPLES_AHEAD: usize = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Packing {
    Never,
    #[default]
    IfShorter,
    /// As `IfShorter`, but so that a kernel can unpack a few antennas at a time.
    InStrips(Strips),
    /// For tests, whose blocks are too small to gain.
    Always,
}

impl Packing {
    pub fn pack(self, plain: &Bytes) -> Bytes {
        self.pack_showing(plain, |_| {}, |_| {}).unwrap_or_else(|| plain.clone())
    }

    /// The same, but gives `None` where the body would be `plain` itself.
    ///
    /// It shows all the plain bytes, and all those of any body, in order and while they are in the cache.
    /// So a caller's checksums need no pass over memory of their own.
    pub fn pack_showing(
        self,
        plain: &[u8],
        mut see_plain: impl FnMut(&[u8]),
        see_body: impl FnMut(&[u8]),
    ) -> Option<Bytes> {
        let mut seen = 0;
        let mut see_until = |end: usize| {
            see_plain(&plain[seen..end]);
            seen = end;
        };
        let body = self.write(plain, &mut see_until, see_body);
        see_until(plain.len());
        body
    }

    /// Calls `approach` with how far it is about to read.
    fn write(
        self,
        plain: &[u8],
        mut approach: impl FnMut(usize),
        mut see: impl FnMut(&[u8]),
    ) -> Option<Bytes> {
        let is_worth = |len: usize| match self {
            Packing::Always => len != plain.len(),
            _ => len < plain.len() - plain.len() / LEAST_SAVING,
        };
        let layout = match self {
            Packing::Never => return None,
            Packing::InStrips(strips) => Layout::new(Some(strips), plain.len()),
            Packing::IfShorter | Packing::Always => Layout::new(None, plain.len()),
        };
        let (cells, row_bytes, header) = (|| layout.pages(plain.len()), layout.row_bytes(), layout.header());
        let mut room = Buffer::new(PAGE);
        let judge = |cell: Cell| {
            // Each sample is the first touch of its page. Those of a narrow source are evenly spaced.
            let later = (cell.rows.start + SAMPLES_AHEAD * cell.rows.len()) * row_bytes;
            hint::draw_near(plain, later..later + GROUP);
            let rows =
                cell.rows.start..cell.rows.end.min(cell.rows.start + GROUP.div_ceil(cell.columns.len()));
            page::judge(Cell { rows, ..cell.clone() }.gather(plain, row_bytes, &mut room), cell.len())
        };
        let (codes, likely): (Vec<_>, Vec<_>) = cells().map(judge).unzip();
        if !is_worth(likely.into_iter().sum()) {
            return None;
        }
        let mut len = header.len();
        let mut body = Buffer::new(layout.most_packed_bytes());
        body[..len].copy_from_slice(&header);
        see(&header);
        for (cell, code) in cells().zip(codes) {
            approach(cell.rows.end * row_bytes);
            // Each page fetches its share of the next run of rows.
            let ahead = plain
                .get(cell.rows.end * row_bytes + cell.columns.start * cell.rows.len()..)
                .unwrap_or(&plain[plain.len()..]);
            let written =
                page::write(cell.gather(plain, row_bytes, &mut room), ahead, code, &mut body[len..]);
            see(&body[len..][..written]);
            len += written;
        }
        body.truncate(len);
        is_worth(len).then(|| body.freeze())
    }
}

/// Whether `body` stands for `len` bytes. It looks at a few bytes of each page.
pub fn is_sound(body: &[u8], len: usize) -> bool {
    let mut rest = body;
    body.len() == len
        || Layout::take(&mut rest, len).is_some_and(|layout| {
            layout.pages(len).all(|cell| Page::take(&mut rest, cell.len()).is_some()) && rest.is_empty()
        })
}

/// Whether `body` is sound, was packed from `len` bytes and no more, and is no longer than packing can make it.
///
/// A body that is only sound may claim to be cut from a far longer one, and then takes as much memory to unpack.
pub fn is_whole(body: &[u8], len: usize) -> bool {
    let is_modest = |layout: Layout| layout.bytes() == len && body.len() <= layout.most_packed_bytes();
    body.len() == len || (is_sound(body, len) && Layout::take(&mut &*body, len).is_some_and(is_modest))
}

/// Whether `body` is a [`cut`] that is shorter than its `len` bytes, and has enough rows to take little more to unpack.
pub fn is_short_cut(body: &[u8], len: usize) -> bool {
    body.len() < len && strip_rows(body, len).is_some_and(|row| len / row >= GROUP) && is_sound(body, len)
}

/// The bytes in each row of a sound `body` for `len` bytes, if it is packed in strips.
pub fn strip_rows(body: &[u8], len: usize) -> Option<usize> {
    Layout::take_strips(&mut &*body, len).map(Layout::row_bytes)
}

/// A body for the first `wanted` of the `len` bytes that a sound `body` stands for, made without unpacking or copying.
/// `None` if it has no strips, or if the cut would be much longer than those bytes.
pub fn cut(body: &Bytes, len: usize, wanted: usize) -> Option<Bytes> {
    let mut rest = &body[..];
    let layout = Layout::take_strips(&mut rest, len).filter(|it| wanted.is_multiple_of(it.row_bytes()))?;
    layout.pages(wanted).try_for_each(|cell| Page::take(&mut rest, cell.len()).map(drop))?;
    let end = body.len() - rest.len();
    (end != wanted && end <= wanted + wanted / 8).then(|| body.slice(..end))
}

/// How many bytes [`unpack`] has to produce in order to give `wanted`.
pub fn unpacked_bytes(body: &[u8], len: usize, wanted: Range<usize>) -> usize {
    let step = GROUP * strip_rows(body, len).unwrap_or(1);
    if body.len() == len { 0 } else { wanted.end.next_multiple_of(step) - wanted.start / step * step }
}

/// Part of the `len` bytes that a sound `body` stands for.
pub fn unpack(body: &Bytes, len: usize, wanted: Range<usize>) -> Bytes {
    if body.len() == len {
        return body.slice(wanted);
    }
    let mut rest = &body[..];
    let layout = Layout::take(&mut rest, len).expect("a sound body");
    // So many rows are whole groups in a strip of any width.
    let (row_bytes, step) = (layout.row_bytes(), GROUP * layout.row_bytes());
    let rows = wanted.start / step * GROUP..wanted.end.div_ceil(step) * GROUP;
    let mut plain = Buffer::new(rows.len() * row_bytes);
    let mut room = Buffer::new(if layout.banded().is_empty() { PAGE } else { BAND * BAND_PITCH });
    for cell in layout.pages(len).take_while(|cell| cell.rows.start < rows.end) {
        let page = Page::take(&mut rest, cell.len()).expect("a sound body");
        let shared = rows.start.max(cell.rows.start)..rows.end.min(cell.rows.end.next_multiple_of(GROUP));
        if shared.is_empty() {
            continue;
        }
        let (width, to) = (cell.columns.len(), &mut plain[(shared.start - rows.start) * row_bytes..]);
        let (first, count) = ((shared.start - cell.rows.start) * width, shared.len() * width);
        if width == row_bytes {
            page.read(first, &mut to[..count]);
        } else if layout.banded().contains(&cell.columns.start) {
            let place = (cell.columns.start - layout.banded().start) / width % BAND;
            page.read(first, &mut room[place * BAND_PITCH..][..count]);
            if place + 1 == BAND {
                copy_band(shared.len(), &room, (&mut to[cell.columns.end - BAND * width..], row_bytes));
            }
        } else {
            page.read(first, &mut room[..count]);
            copy_rows(shared.len(), width, (&room, width), (&mut to[cell.columns.start..], row_bytes));
        }
    }
    let skipped = rows.start * row_bytes;
    plain.freeze().slice(wanted.start - skipped..wanted.end - skipped)
}

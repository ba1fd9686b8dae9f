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

mod groups;
mod page;

use std::ops::Range;

use bytes::Bytes;
use page::{PAGE, Page};
use retune_buffer::Buffer;

/// Unpacking takes time, which a smaller part saved than one in this many would not repay.
const LEAST_SAVING: usize = 12;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Packing {
    Never,
    #[default]
    IfShorter,
    /// For tests, whose blocks are too small to gain.
    Always,
}

impl Packing {
    pub fn pack(self, plain: &Bytes) -> Bytes {
        let is_worth = |len: usize| match self {
            Packing::Never => false,
            Packing::IfShorter => len < plain.len() - plain.len() / LEAST_SAVING,
            Packing::Always => len != plain.len(),
        };
        if self == Packing::Never {
            return plain.clone();
        }
        let (widths, likely): (Vec<_>, Vec<_>) = plain.chunks(PAGE).map(page::judge).unzip();
        if !is_worth(likely.into_iter().sum()) {
            return plain.clone();
        }
        let (mut body, mut len) = (Buffer::new(plain.chunks(PAGE).map(page::most_bytes).sum()), 0);
        for (plain, width) in plain.chunks(PAGE).zip(widths) {
            len += page::write(plain, width, &mut body[len..]);
        }
        body.truncate(len);
        if is_worth(len) { body.freeze() } else { plain.clone() }
    }
}

/// Whether `body` stands for `len` bytes. It looks at a few bytes of each page.
pub fn is_sound(body: &[u8], len: usize) -> bool {
    let mut rest = body;
    body.len() == len
        || (spans(len).all(|span| Page::take(&mut rest, span.len()).is_some()) && rest.is_empty())
}

/// Part of the `len` bytes that a sound `body` stands for.
pub fn unpack(body: &Bytes, len: usize, wanted: Range<usize>) -> Bytes {
    if body.len() == len {
        return body.slice(wanted);
    }
    let whole = wanted.start / groups::GROUP * groups::GROUP..wanted.end.next_multiple_of(groups::GROUP);
    let (mut plain, mut rest) = (Buffer::new(whole.len()), &body[..]);
    for span in spans(len).take_while(|span| span.start < whole.end) {
        let page = Page::take(&mut rest, span.len()).expect("a sound body");
        let shared = whole.start.max(span.start)..whole.end.min(span.start + PAGE);
        if !shared.is_empty() {
            page.read(shared.start - span.start, &mut plain[shared.start - whole.start..][..shared.len()]);
        }
    }
    plain.freeze().slice(wanted.start - whole.start..wanted.end - whole.start)
}

fn spans(len: usize) -> impl Iterator<Item = Range<usize>> {
    (0..len).step_by(PAGE).map(move |start| start..len.min(start.saturating_add(PAGE)))
}

//! Tapes: where the tokens of a stream lie between the segment that writes them and those that read them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use retune_buffer::Buffer;
use retune_graph::{Name, Part, gather};

/// A carry is counted at its length, so its buffer may be longer by only one of so many parts of that.
const SPARE_PARTS: usize = 16;

/// Consecutive tokens of one stream in one buffer. The oldest are dropped when room runs out.
pub(crate) struct Tape {
    /// What it holds now.
    name: Name,
    token_bytes: usize,
    /// Shared only while a kernel reads it, and with the task's results.
    buffer: Arc<Buffer>,
    /// The first token that the task's results need.
    results_from: u64,
}

/// Lends a tape's buffer out as [`Bytes`] without giving it up.
struct Loan(Arc<Buffer>);

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Tape {
    /// A tape that starts with the tokens of `name`, which are among `given`.
    pub fn new(name: Name, token_bytes: usize, buffer: Buffer, results_from: u64, given: &[Part]) -> Tape {
        let Range { start, end } = name.tokens;
        let empty = Name { tokens: start..start, ..name.clone() };
        let mut tape = Tape { name: empty, token_bytes, buffer: Arc::new(buffer), results_from };
        tape.make_room(end - start, || start);
        gather(given, &name, tape.extend(end - start));
        tape
    }

    /// The number of the next token to be written.
    pub fn end(&self) -> u64 {
        self.name.tokens.end
    }

    /// Makes room for `tokens` more. `first_read` is the first token that any segment has yet to read.
    pub fn make_room(&mut self, tokens: u64, first_read: impl FnOnce() -> u64) {
        let end = self.end();
        if self.offset(end + tokens) <= self.buffer.len() {
            return;
        }
        let first = first_read().min(self.results_from).clamp(self.name.tokens.start, end);
        let kept = self.offset(first)..self.offset(end);
        // With room for the history twice over, a token is moved at most once for each one written.
        let wanted = 2 * kept.len() + tokens as usize * self.token_bytes;
        if wanted <= self.buffer.len() {
            self.bytes_mut().copy_within(kept, 0);
        } else {
            let mut larger = Buffer::new(wanted.next_multiple_of(retune_buffer::PAGE));
            larger[..kept.len()].copy_from_slice(&self.buffer[kept]);
            self.buffer = Arc::new(larger);
        }
        self.name.tokens.start = first;
    }

    /// Takes in `tokens` more, and returns their place, which holds rubbish.
    pub fn extend(&mut self, tokens: u64) -> &mut [u8] {
        self.extend_after(0, tokens)
    }

    /// The same, but the place starts with the last `history` tokens that were there before.
    pub fn extend_after(&mut self, history: u64, tokens: u64) -> &mut [u8] {
        let place = self.offset(self.end() - history)..self.offset(self.end() + tokens);
        self.name.tokens.end += tokens;
        &mut self.bytes_mut()[place]
    }

    /// Moves on by `tokens` that were never stored. Its last `history` tokens have been overwritten with the last of them.
    pub fn skip(&mut self, tokens: u64, history: u64) {
        let (end, kept) = (self.end() + tokens, self.offset(self.end() - history)..self.offset(self.end()));
        if kept.start > 0 && !kept.is_empty() {
            self.bytes_mut().copy_within(kept, 0);
        }
        self.name.tokens = end - history..end;
    }

    /// Forgets the tokens from number `end` on, which are about to be written again.
    pub fn rewind(&mut self, end: u64) {
        self.name.tokens = self.name.tokens.start.min(end)..end;
    }

    pub fn results_from(&self) -> u64 {
        self.results_from
    }

    pub fn tokens(&self, tokens: &Range<u64>) -> &[u8] {
        &self.buffer[self.offset(tokens.start)..self.offset(tokens.end)]
    }

    /// Some of the tokens, uncopied. The tape cannot be written until the part is dropped.
    pub fn share(&self, tokens: Range<u64>) -> Part {
        let place = self.offset(tokens.start)..self.offset(tokens.end);
        let bytes = Bytes::from_owner(Loan(self.buffer.clone())).slice(place);
        Part { name: Name { tokens, ..self.name.clone() }, bytes }
    }

    /// Like [`Tape::share`], but it copies a few tokens that would otherwise keep a long history alive.
    pub fn result(&self, tokens: Range<u64>) -> Part {
        let part = self.share(tokens);
        let is_most = 2 * part.name.token_count() >= self.name.token_count();
        if is_most { part } else { Part { bytes: Buffer::copy_of(&part.bytes).freeze(), ..part } }
    }

    /// Tokens that leave as carry. If they are nearly all of the buffer they stay in it, since a copy of a long history
    /// would be in memory beside both the tape and the carry that came in.
    pub fn carry(&self, tokens: Range<u64>) -> Bytes {
        let bytes = self.share(tokens).bytes;
        let fills_it = self.buffer.len() - bytes.len() <= bytes.len() / SPARE_PARTS;
        if fills_it { bytes } else { Buffer::copy_of(&bytes).freeze() }
    }

    /// The buffer, unless results share it.
    pub fn into_buffer(self) -> Option<Buffer> {
        Arc::into_inner(self.buffer)
    }

    fn offset(&self, token: u64) -> usize {
        (token - self.name.tokens.start) as usize * self.token_bytes
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        Arc::get_mut(&mut self.buffer).expect("kernels keep none of the parts that they read")
    }
}

#[cfg(test)]
mod tests {
    use retune_graph::{Region, StreamId};

    use super::*;

    #[test]
    fn a_carry_keeps_its_tape_alive_only_if_it_nearly_fills_it() {
        for (first, is_shared) in [(50, true), (100, false)] {
            let name = Name { stream: StreamId(0), tokens: 0..0, region: Region::default() };
            let mut tape = Tape::new(name, 1, Buffer::zeroed(1000), first, &[]);
            tape.extend(1000);
            let carry = tape.carry(first..1000);
            assert_eq!((carry.len() as u64, tape.into_buffer().is_none()), (1000 - first, is_shared));
        }
    }
}

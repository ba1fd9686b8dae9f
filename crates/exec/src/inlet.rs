//! What a batch sees on one port: initial tokens, and then either a tape or the parts that the task was given.

use std::ops::Range;

use retune_buffer::Buffer;
use retune_compiler::Task;
use retune_graph::{Elem, Graph, Name, Numbered, Packed, Part, Read, gather};

use crate::given::{Given, open};
use crate::plain::Ports;
use crate::step::ALIGNMENT;
use crate::tape::Tape;

/// What feeds one read. Token numbers here count the port's delay in.
pub(crate) struct Inlet {
    /// Its tokens are those of the current batch.
    pub window: Name,
    elem: Elem,
    token_bytes: usize,
    /// Empty if the stream is written within the piece.
    given: Vec<Part>,
    /// What the segment's kernel unpacks for itself.
    pub packed: Vec<Packed>,
    /// Whether the segment writes this stream too, so that it must read a copy.
    own: bool,
}

impl Inlet {
    pub fn new(
        graph: &Graph,
        read: &Read,
        own: bool,
        task: &Task,
        given: Given,
        reads_strips: bool,
    ) -> Inlet {
        let shape = &graph[read.stream].shape;
        let need = task.needs.iter().find(|need| need.stream == read.stream);
        let is_needed = |name: &Name| need.is_some_and(|need| need.overlap(name).is_some());
        let mut parts = Vec::from_iter(given.parts.iter().filter(|part| is_needed(&part.name)).cloned());
        let mut packed = Vec::from_iter(given.packed.iter().filter(|value| is_needed(&value.name)).cloned());
        if !reads_strips || read.delay > 0 {
            parts.extend(packed.drain(..).map(|value| open(&value)));
        }
        let window = Name { stream: read.stream, tokens: 0..0, region: shape.region(&task.slice) };
        Inlet {
            token_bytes: window.region.elements() * shape.elem.bytes(),
            elem: shape.elem,
            window,
            given: parts.into_iter().map(|part| delayed(part, read)).collect(),
            packed,
            own,
        }
    }

    pub fn bytes(&self) -> usize {
        self.window.token_count() as usize * self.token_bytes
    }

    /// The window's initial tokens, as a count, and then its tokens of the stream.
    fn split(&self, read: &Read) -> (u64, Range<u64>) {
        let Range { start, end } = self.window.tokens;
        (
            read.delay.clamp(start, end) - start,
            start.saturating_sub(read.delay)..end.saturating_sub(read.delay),
        )
    }

    /// The window, if it already lies dense and aligned somewhere.
    pub fn in_place<'a>(&'a self, read: &Read, tapes: &'a Numbered<Option<Tape>>) -> Option<&'a [u8]> {
        let (0, tokens) = self.split(read) else { return None };
        if let Some(tape) = &tapes[read.stream.0] {
            return (!self.own).then(|| tape.tokens(&tokens));
        }
        let part = self
            .given
            .iter()
            .find(|part| part.name.region == self.window.region && part.name.contains(&self.window))?;
        let bytes =
            &part.bytes[(self.window.tokens.start - part.name.tokens.start) as usize * self.token_bytes..];
        bytes.as_ptr().addr().is_multiple_of(self.elem.bytes()).then(|| &bytes[..self.bytes()])
    }

    /// The scratch that [`Inlet::copy`] needs, which is none if the window can be read in place.
    pub fn bytes_to_copy(&self, read: &Read, tapes: &Numbered<Option<Tape>>) -> usize {
        if self.in_place(read, tapes).is_some() { 0 } else { self.bytes().next_multiple_of(ALIGNMENT) }
    }

    /// Puts the window together at the start of `place`.
    pub fn copy<'a>(&self, read: &Read, tape: Option<&Tape>, place: &'a mut [u8]) -> &'a [u8] {
        let (initial, tokens) = self.split(read);
        let (head, rest) = place[..self.bytes()].split_at_mut(initial as usize * self.token_bytes);
        self.fill(head, read);
        match tape {
            _ if tokens.is_empty() => {}
            Some(tape) => rest.copy_from_slice(tape.tokens(&tokens)),
            None => {
                let tokens = self.window.tokens.start + initial..self.window.tokens.end;
                gather(&self.given, &Name { tokens, ..self.window.clone() }, rest);
            }
        }
        &place[..self.bytes()]
    }

    fn fill(&self, initial_tokens: &mut [u8], read: &Read) {
        read.fill_initial(self.elem, self.window.tokens.start, initial_tokens.chunks_mut(self.token_bytes));
    }

    /// Lists parts that cover the window.
    pub fn parts(&self, read: &Read, tape: Option<&Tape>) -> Ports<Part> {
        let mut parts = Ports::new();
        let (initial, tokens) = self.split(read);
        if initial > 0 {
            let mut buffer = Buffer::new(initial as usize * self.token_bytes);
            self.fill(&mut buffer, read);
            let tokens = self.window.tokens.start..self.window.tokens.start + initial;
            parts.push(Part { name: Name { tokens, ..self.window.clone() }, bytes: buffer.freeze() });
        }
        if let Some(tape) = tape.filter(|_| !tokens.is_empty()) {
            let Part { name, bytes } = delayed(tape.share(tokens), read);
            parts.push(Part { name, bytes: if self.own { Buffer::copy_of(&bytes).freeze() } else { bytes } });
        }
        parts.extend(self.given.iter().filter(|part| part.name.overlap(&self.window).is_some()).cloned());
        parts
    }
}

fn delayed(mut part: Part, read: &Read) -> Part {
    part.name.tokens = part.name.tokens.start + read.delay..part.name.tokens.end + read.delay;
    part
}

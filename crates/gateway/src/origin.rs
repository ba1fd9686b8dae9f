//! What a gateway does while nobody has stated its origin, and nothing has shown that to be zero.
//!
//! The heaps of senders that began to count before sample zero are exactly those that a late gateway hears from senders
//! that count from it. So only the start of the count shows the origin, and no heap is placed until that is heard.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::{Misfit, Piece, Settings};

pub(crate) struct UnknownOrigin {
    /// The pieces that may have overtaken the start of the count, each with its bytes.
    held: Vec<(Piece<'static>, Box<[u8]>)>,
    memory_bytes: usize,
    /// When the last piece that was refused arrived.
    refused_at: Option<Duration>,
    /// Whether the last timestamp other than zero was so high that it may be about to wrap.
    may_wrap: bool,
    /// Where other sources have left the stream.
    first: u64,
}

impl UnknownOrigin {
    pub fn new(first: u64) -> UnknownOrigin {
        UnknownOrigin { held: Vec::new(), memory_bytes: 0, refused_at: None, may_wrap: false, first }
    }

    pub fn has_refused(&self) -> bool {
        self.refused_at.is_some()
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Whether the senders begin with this piece, at zero or just where the stream stands. `timestamp` is unwrapped.
    pub fn is_shown_by(&self, settings: &Settings, piece: &Piece, timestamp: u64) -> bool {
        let (start, len) = (timestamp / settings.step, piece.heap_bytes as u64 / settings.cell_bytes());
        // Even all of a slice's digitisers may be a few that restart among the array's.
        if self.may_wrap || (self.has_refused() && settings.has_neighbours) {
            return false;
        }
        if self.refused_at.is_some_and(|it| piece.arrival <= it + Self::hold(settings)) {
            // A few digitisers that restart among others that go on show nothing.
            let corners = self.held.iter().map(|it| it.0.corner).chain([piece.corner]);
            return start == 0 && 2 * BTreeSet::from_iter(corners).len() > settings.lanes();
        }
        start == 0 || (self.held.is_empty() && (start..start + len).contains(&self.first))
    }

    pub fn hold_or_refuse(&mut self, settings: &Settings, piece: Piece) -> Result<(), Misfit> {
        let memory_bytes = self.memory_bytes + piece.bytes.len() + 2 * size_of::<Piece>();
        if let value @ 1.. = piece.timestamp.value {
            self.may_wrap =
                value.leading_zeros() <= 32 && (value << value.leading_zeros()).leading_ones() >= 4;
        }
        // The other half is for the frames that they will fill.
        if (self.has_refused() && piece.timestamp.value != 0) || memory_bytes > settings.buffer_bytes / 2 {
            self.refused_at = Some(piece.arrival);
            return Err(Misfit::NoOrigin { timestamp: piece.timestamp.value });
        }
        let Piece { sender, arrival, timestamp, corner, heap_bytes, offset, is_layout_known, bytes } = piece;
        self.held.push((
            Piece { sender, arrival, timestamp, corner, heap_bytes, offset, is_layout_known, bytes: &[] },
            bytes.into(),
        ));
        self.memory_bytes = memory_bytes;
        Ok(())
    }

    /// Gives up all the held pieces once the first has waited long enough.
    pub fn remove_expired(&mut self, settings: &Settings, now: Duration) -> Vec<(Piece<'static>, Box<[u8]>)> {
        if self.held.first().is_none_or(|it| now < it.0.arrival + Self::hold(settings)) {
            return Vec::new();
        }
        (self.refused_at, self.memory_bytes) =
            (self.refused_at.max(self.held.last().map(|it| it.0.arrival)), 0);
        std::mem::take(&mut self.held)
    }

    pub fn into_held(self) -> Vec<(Piece<'static>, Box<[u8]>)> {
        self.held
    }

    /// The first heap may trail by a wait, and word of it from another gateway takes about as long again.
    fn hold(settings: &Settings) -> Duration {
        2 * settings.tolerance()
    }
}

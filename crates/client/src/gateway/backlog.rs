//! What a gateway has settled and the cluster has not yet acknowledged, whichever gateway is sending it.

use std::collections::VecDeque;
use std::time::Duration;

use retune_formats::spead::{Settings, Settled};
use tokio::sync::mpsc;
use tokio::time::timeout;

pub(super) struct Backlog {
    incoming: mpsc::Receiver<Settled>,
    has_ended: bool,
    /// Consecutive pieces, of which the first starts at `start` and the last ends at `end`.
    pieces: VecDeque<Settled>,
    start: u64,
    end: u64,
    /// Nothing before this position is wanted any more.
    floor: u64,
    stretch: u64,
    antennas: usize,
    token_bytes: usize,
    max_bytes: usize,
}

impl Backlog {
    /// `incoming` gives the samples from position `first` on.
    pub fn new(
        incoming: mpsc::Receiver<Settled>,
        first: u64,
        settings: &Settings,
        max_bytes: usize,
    ) -> Backlog {
        let antennas = settings.antennas.len();
        Backlog {
            incoming,
            has_ended: false,
            pieces: VecDeque::new(),
            start: first,
            end: first,
            floor: first,
            stretch: settings.stretch,
            antennas,
            token_bytes: antennas * settings.sample_bytes,
            max_bytes,
        }
    }

    /// The first position that it has, or will have.
    pub fn floor(&self) -> u64 {
        self.floor
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    /// Whether the listener has stopped, and all that it settled has been received.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub fn has_room(&self) -> bool {
        self.pieces.is_empty() || (self.end - self.start) as usize * self.token_bytes < self.max_bytes
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    /// Whether any of it was heard, as opposed to zeros in place of what was not.
    pub fn has_real_samples(&self) -> bool {
        self.pieces.iter().any(|piece| piece.flags.contains(&1))
    }

    /// Waits for the next piece, or for the end. Loses nothing if cancelled.
    pub async fn receive(&mut self) {
        match self.incoming.recv().await {
            Some(piece) => {
                self.end += self.length(&piece);
                self.pieces.push_back(piece);
                self.discard_before(self.floor);
            }
            None => self.has_ended = true,
        }
    }

    /// Receives until it has `position`, unless nothing is settled for as long as `patience`.
    pub async fn reach(&mut self, position: u64, patience: Duration) {
        while self.end <= position && !self.has_ended && timeout(patience, self.receive()).await.is_ok() {}
    }

    pub fn discard_before(&mut self, position: u64) {
        self.floor = self.floor.max(position);
        while let Some(length) = self.pieces.front().map(|piece| self.length(piece))
            && self.start + length <= self.floor
        {
            self.pieces.pop_front();
            self.start += length;
        }
    }

    /// The rest of the piece that has `position`. Its flags begin with the stretch that has it.
    pub fn get(&self, position: u64) -> Option<Settled> {
        let mut start = self.end;
        let piece = self.pieces.iter().rev().find(|piece| {
            start -= self.length(piece);
            start <= position
        });
        let piece = piece.filter(|_| (self.floor..self.end).contains(&position))?;
        let skipped = position - start;
        Some(Settled {
            samples: piece.samples.slice(skipped as usize * self.token_bytes..),
            flags: piece.flags.slice((skipped / self.stretch) as usize * self.antennas..),
        })
    }

    fn length(&self, piece: &Settled) -> u64 {
        (piece.samples.len() / self.token_bytes) as u64
    }
}

//! What a gateway has settled and the cluster has not yet acknowledged, whichever gateway is sending it.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use retune_formats::spead::{Settings, Settled};
use serde::{Deserialize, Serialize};

use super::holdings::Holdings;

pub(super) struct Backlog {
    /// They are consecutive, and the last ends at `end`.
    pieces: VecDeque<Piece>,
    end: u64,
    /// Nothing before this position is wanted any more.
    floor: u64,
    stretch: u64,
    antennas: usize,
    sample_bytes: usize,
    max_bytes: usize,
}

struct Piece {
    start: u64,
    end: u64,
    received_at: Duration,
    settled: Settled,
}

/// One stretch of one antenna, which a standby has heard and the active gateway has not.
#[derive(Serialize, Deserialize)]
pub(super) struct Patch {
    stretch: u64,
    antenna: usize,
    samples: Bytes,
}

impl Backlog {
    /// It will be given the samples from position `first` on.
    pub fn new(first: u64, settings: &Settings, max_bytes: usize) -> Backlog {
        let &Settings { stretch, sample_bytes, .. } = settings;
        let antennas = settings.antennas.len();
        Backlog {
            pieces: VecDeque::new(),
            end: first,
            floor: first,
            stretch,
            antennas,
            sample_bytes,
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

    pub fn has_room(&self) -> bool {
        let bytes = |first: &Piece| (self.end - first.start) as usize * self.token_bytes();
        self.pieces.front().is_none_or(|first| bytes(first) < self.max_bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    /// Whether any of it was heard, as opposed to zeros in place of what was not.
    pub fn has_real_samples(&self) -> bool {
        self.rows().any(|row| row.contains(&1))
    }

    /// How many samples of single antennas were heard.
    pub fn real_samples(&self) -> u64 {
        self.rows().flatten().filter(|&&flag| flag == 1).count() as u64 * self.stretch
    }

    pub fn push(&mut self, now: Duration, settled: Settled) {
        let start = self.end;
        self.end += (settled.samples.len() / self.token_bytes()) as u64;
        self.pieces.push_back(Piece { start, end: self.end, received_at: now, settled });
        self.discard_before(self.floor);
    }

    pub fn discard_before(&mut self, position: u64) {
        self.floor = self.floor.max(position);
        while self.pieces.pop_front_if(|piece| piece.end <= self.floor).is_some() {}
    }

    /// The rest of the piece that has `position`, and when that was pushed. Its flags begin with the stretch that has it.
    pub fn get(&self, position: u64) -> Option<(Settled, Duration)> {
        let Piece { start, settled, received_at, .. } = &self.pieces[self.find(position)?];
        let skipped = position - start;
        let samples = settled.samples.slice(skipped as usize * self.token_bytes()..);
        let flags = settled.flags.slice((skipped / self.stretch) as usize * self.antennas..);
        Some((Settled { samples, flags }, *received_at))
    }

    pub fn holdings(&self, max_runs: usize) -> Holdings {
        Holdings::new(self.floor / self.stretch, self.rows(), max_runs)
    }

    /// The samples of one stretch and antenna.
    pub fn copy(&self, stretch: u64, antenna: usize) -> Option<Patch> {
        let (piece, _) = self.get(stretch * self.stretch)?;
        let samples = piece.samples.chunks(self.sample_bytes).skip(antenna).step_by(self.antennas);
        Some(Patch {
            stretch,
            antenna,
            samples: samples.take(self.stretch as usize).flatten().copied().collect(),
        })
    }

    /// Puts patches in place of zeros, and returns how many samples that was. What was heard here stands.
    pub fn apply(&mut self, patches: &[Patch]) -> u64 {
        let (stretch, antennas, sample_bytes) = (self.stretch as usize, self.antennas, self.sample_bytes);
        let placed = patches.iter().filter_map(|patch| {
            let position = patch.stretch.checked_mul(self.stretch)?;
            let index = self.find(position)?;
            let row = (position - self.pieces[index].start) as usize / stretch;
            let fits = patch.antenna < antennas && patch.samples.len() == stretch * sample_bytes;
            (fits && self.pieces[index].settled.flags[row * antennas + patch.antenna] == 0)
                .then_some((index, row, patch))
        });
        let placed: Vec<_> = placed.collect();
        for group in placed.chunk_by(|one, next| one.0 == next.0) {
            // A source may be sending the piece, so it is replaced and not changed.
            let settled = &mut self.pieces[group[0].0].settled;
            let (mut samples, mut flags) = (settled.samples.to_vec(), settled.flags.to_vec());
            for &(_, row, patch) in group {
                flags[row * antennas + patch.antenna] = 1;
                let places = samples.chunks_mut(sample_bytes).skip(row * stretch * antennas + patch.antenna);
                for (place, sample) in places.step_by(antennas).zip(patch.samples.chunks(sample_bytes)) {
                    place.copy_from_slice(sample);
                }
            }
            *settled = Settled { samples: samples.into(), flags: flags.into() };
        }
        placed.len() as u64 * self.stretch
    }

    /// The flags of each stretch from the floor on.
    fn rows(&self) -> impl Iterator<Item = &[u8]> {
        let passed = self.pieces.front().map_or(0, |first| (self.floor - first.start) / self.stretch);
        self.pieces.iter().flat_map(|piece| piece.settled.flags.chunks(self.antennas)).skip(passed as usize)
    }

    fn find(&self, position: u64) -> Option<usize> {
        let index = self.pieces.partition_point(|piece| piece.end <= position);
        (self.floor..self.end).contains(&position).then_some(index)
    }

    fn token_bytes(&self) -> usize {
        self.antennas * self.sample_bytes
    }
}

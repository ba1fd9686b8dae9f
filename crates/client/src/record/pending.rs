//! A write-ahead log of a feed's flags.
//!
//! Flags are sent after their samples, and only the files have them. So the record has them before the samples are
//! sent, and whoever follows a killed feed can send them in its place.

use std::ops::Range;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct PendingFlags {
    rows: Range<u64>,
    /// How many samples a row stands for.
    stretch: u64,
    /// The lengths of alternate runs of flags that equal those of the row before, and that differ. The last run is
    /// left out, and the first row follows one of ones.
    runs: Vec<u64>,
    /// Whether the slice's later samples are still of these files. A feed that has no controller sends some unlogged.
    pub is_open: bool,
}

/// Takes rows for as long as there is room, and at least one.
pub(crate) struct PendingFlagsWriter {
    pending: PendingFlags,
    last_row: Vec<u8>,
    run: u64,
    room: usize,
}

impl PendingFlagsWriter {
    /// `room` is in bytes.
    pub fn new(first_row: u64, stretch: u64, width: usize, room: usize) -> PendingFlagsWriter {
        let pending = PendingFlags { rows: first_row..first_row, stretch, runs: Vec::new(), is_open: true };
        PendingFlagsWriter { pending, last_row: vec![1; width], run: 0, room }
    }

    /// Returns whether there is room for another.
    pub fn push(&mut self, row: &[u8]) -> bool {
        for (last, &flag) in self.last_row.iter_mut().zip(row) {
            let differs = std::mem::replace(last, flag) != flag;
            if differs == self.pending.runs.len().is_multiple_of(2) {
                self.room = self.room.saturating_sub(1 + self.run.max(1).ilog2() as usize / 7);
                self.pending.runs.push(std::mem::take(&mut self.run));
            }
            self.run += 1;
        }
        self.pending.rows.end += 1;
        self.room > 0
    }

    pub fn finish(self) -> PendingFlags {
        self.pending
    }
}

impl PendingFlags {
    pub fn rows(&self) -> Range<u64> {
        self.rows.clone()
    }

    /// Drops the flags from sample `end` on, since other samples are to go there.
    pub fn cut(&mut self, end: u64) {
        self.is_open = false;
        self.rows.end = self.rows.end.min(end / self.stretch).max(self.rows.start);
    }

    /// Gives `width` flags for each of some of its rows.
    pub fn read(&self, rows: Range<u64>, width: usize) -> Vec<u8> {
        let runs = self.runs.iter().chain([&u64::MAX]).zip([0, 1].into_iter().cycle());
        let mut differences = runs.flat_map(|(&len, differs)| (0..len).map(move |_| differs));
        let (mut row, mut flags) = (vec![1_u8; width], Vec::new());
        for number in self.rows.start..rows.end {
            row.iter_mut().zip(&mut differences).for_each(|(flag, differs)| *flag ^= differs);
            if number >= rows.start {
                flags.extend_from_slice(&row);
            }
        }
        flags
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_rows_are_read_as_they_were_written() {
        for pattern in 0..1 << 12 {
            let flags = Vec::from_iter((0..12).map(|bit| (pattern >> bit & 1) as u8));
            let mut writer = PendingFlagsWriter::new(7, 64, 3, 100);
            assert!(flags.chunks(3).all(|row| writer.push(row)));
            let pending = writer.finish();
            for (first, end) in (0..4).flat_map(|first| (first..=4).map(move |end| (first, end))) {
                assert_eq!(pending.read(7 + first as u64..7 + end as u64, 3), flags[3 * first..3 * end]);
            }
        }
    }

    #[test]
    fn dead_antennas_and_lost_blocks_take_little_room() {
        let mut writer = PendingFlagsWriter::new(0, 64, 10_000, 16);
        let half = [[0; 5000], [1; 5000]].concat();
        assert!((0..1000).all(|_| writer.push(&half)) && writer.push(&[0; 10_000]));
    }
}

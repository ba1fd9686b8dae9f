//! The flags that an interrupted feed has left in its slice's record, if it was of a release whose blocks had none.
//!
//! They are only read now. They stand for such blocks until the input of flags has them.

use std::collections::BTreeMap;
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
    /// Nothing reads it, but it is part of the stored form.
    is_open: bool,
}

impl PendingFlags {
    /// Drops the flags from sample `end` on, since other samples are to go there.
    pub fn cut(&mut self, end: u64) {
        self.rows.end = self.rows.end.min(end / self.stretch).max(self.rows.start);
    }

    /// Gives those of some `rows` that it has, each of `width` flags.
    pub fn read(&self, rows: Range<u64>, width: usize) -> BTreeMap<u64, Vec<u8>> {
        let runs = self.runs.iter().chain([&u64::MAX]).zip([0, 1].into_iter().cycle());
        let mut differences = runs.flat_map(|(&len, differs)| (0..len).map(move |_| differs));
        let (mut row, mut flags) = (vec![1_u8; width], BTreeMap::new());
        let end = if rows.start < self.rows.end { rows.end.min(self.rows.end) } else { 0 };
        for number in self.rows.start..end {
            row.iter_mut().zip(&mut differences).for_each(|(flag, differs)| *flag ^= differs);
            flags.extend((number >= rows.start).then(|| (number, row.clone())));
        }
        flags
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rows_that_an_earlier_release_stored_are_read() {
        let mut pending: PendingFlags = postcard::from_bytes(&[7, 11, 64, 3, 4, 1, 4, 1]).unwrap();
        let rows = [(7, vec![1, 1, 1]), (8, vec![1, 0, 1]), (9, vec![1, 0, 1]), (10, vec![0, 1, 0])];
        assert_eq!(pending.read(0..20, 3), rows.clone().into());
        pending.cut(10 * 64 + 5);
        assert_eq!(pending.read(8..20, 3), rows[1..3].iter().cloned().collect());
    }

    #[test]
    fn any_rows_are_read_from_their_runs() {
        for pattern in 0..1 << 12 {
            let flags = Vec::from_iter((0..12).map(|bit| (pattern >> bit & 1) as u8));
            let rows_before = [1; 3].iter().chain(&flags);
            let differs = Vec::from_iter(flags.iter().zip(rows_before).map(|(flag, before)| flag != before));
            let lengths = differs.chunk_by(PartialEq::eq).map(|run| run.len() as u64);
            let mut runs = Vec::from_iter(differs[0].then_some(0).into_iter().chain(lengths));
            runs.pop();
            let pending = PendingFlags { rows: 7..11, stretch: 64, runs, is_open: true };
            for (first, end) in (0..4).flat_map(|first| (first..=4).map(move |end| (first, end))) {
                let rows = (7 + first as u64..).zip(flags[3 * first..3 * end].chunks(3).map(Vec::from));
                assert_eq!(pending.read(7 + first as u64..7 + end as u64, 3), BTreeMap::from_iter(rows));
            }
        }
    }
}

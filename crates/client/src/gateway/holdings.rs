//! Which samples a gateway has really heard, in a form short enough to tell the other gateways.

use std::iter::from_fn;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Flags of consecutive stretches, run-length encoded. Stretches are numbered from the start of the stream.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Holdings {
    start: u64,
    /// Where each run ends, and the flag of each antenna throughout it.
    runs: Vec<(u64, Vec<u8>)>,
}

impl Holdings {
    /// `rows` are the flags of the stretches from `start` on. It takes as many as fit `max_runs`.
    pub fn new<'a>(start: u64, rows: impl Iterator<Item = &'a [u8]>, max_runs: usize) -> Holdings {
        let mut runs: Vec<(u64, Vec<u8>)> = Vec::new();
        for (end, row) in (start + 1..).zip(rows) {
            if let Some(run) = runs.last_mut().filter(|run| run.1 == row) {
                run.0 = end;
            } else if runs.len() < max_runs {
                runs.push((end, row.to_vec()));
            } else {
                break;
            }
        }
        Holdings { start, runs }
    }

    /// Nothing of any antenna, from `start` on for ever.
    pub fn nothing_from(start: u64, antennas: usize) -> Holdings {
        Holdings { start, runs: vec![(u64::MAX, vec![0; antennas])] }
    }

    /// For those that come from another process.
    pub fn is_well_formed(&self, antennas: usize, max_runs: usize) -> bool {
        let ends = self.runs.iter().map(|run| run.0);
        self.runs.len() <= max_runs
            && [self.start].into_iter().chain(ends).is_sorted()
            && self.runs.iter().all(|run| run.1.len() == antennas)
    }

    pub fn end(&self) -> u64 {
        self.runs.last().map_or(self.start, |run| run.0)
    }

    fn runs(&self) -> impl Iterator<Item = (Range<u64>, &[u8])> {
        let starts = [self.start].into_iter().chain(self.runs.iter().map(|run| run.0));
        starts.zip(&self.runs).map(|(start, (end, row))| (start..*end, row.as_slice()))
    }

    /// The runs that both speak of, with our flags and then theirs.
    fn beside<'a>(&'a self, other: &'a Holdings) -> impl Iterator<Item = (Range<u64>, &'a [u8], &'a [u8])> {
        let (mut ours, mut theirs) = (self.runs().peekable(), other.runs().peekable());
        let pairs = from_fn(move || {
            let ((our_run, our_row), (their_run, their_row)) = (ours.peek()?.clone(), theirs.peek()?.clone());
            _ = if our_run.end <= their_run.end { ours.next() } else { theirs.next() };
            Some((our_run.start.max(their_run.start)..our_run.end.min(their_run.end), our_row, their_row))
        });
        pairs.filter(|(run, ..)| !run.is_empty())
    }

    /// Each stretch and antenna that we hold and `other` lacks, earliest first.
    pub fn surplus<'a>(&'a self, other: &'a Holdings) -> impl Iterator<Item = (u64, usize)> {
        let runs = self.beside(other).filter(|(_, ours, theirs)| only_in(ours, theirs).next().is_some());
        runs.flat_map(|(run, ours, theirs)| {
            run.flat_map(move |stretch| only_in(ours, theirs).map(move |antenna| (stretch, antenna)))
        })
    }

    /// By how many flags we get ahead of `other`, counting from the first stretch up to where `other` has been the
    /// better. So of two gateways only one can lead.
    pub fn lead(&self, other: &Holdings) -> u64 {
        let (mut balance, mut lead) = (0i128, 0);
        for (run, ours, theirs) in self.beside(other) {
            let gain = only_in(ours, theirs).count() as i128 - only_in(theirs, ours).count() as i128;
            balance += gain * i128::from(run.end - run.start);
            if balance < 0 || (balance == 0 && lead > 0) {
                break;
            }
            lead = lead.max(balance);
        }
        u64::try_from(lead).unwrap_or(u64::MAX)
    }

    /// Whether we lack any antenna among the stretches that `wanted` gives for it.
    pub fn lacks(&self, wanted: impl Fn(usize) -> Range<u64>) -> bool {
        self.runs().any(|(run, row)| {
            let is_wanted = |antenna| retune_graph::overlap(&run, &wanted(antenna)).is_some();
            (0..row.len()).any(|antenna| row[antenna] == 0 && is_wanted(antenna))
        })
    }
}

fn only_in<'a>(row: &'a [u8], other: &'a [u8]) -> impl Iterator<Item = usize> {
    (0..row.len()).filter(move |&antenna| row[antenna] != 0 && other[antenna] == 0)
}

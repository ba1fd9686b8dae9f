//! The partial sums that trials share. A *row* is the sum over one range of channels along one sweep.
//!
//! A row serves a run of neighbouring trials, which need it at nearly the same times. So it is only a little longer
//! than the chunk, however long the sweeps are, and nothing has to be kept from one chunk to the next.

use std::collections::BTreeMap;
use std::ops::Range;

use super::corner_turn::Columns;
use super::{SERIES, Series};
use crate::chain::burst::dedisperse::{halves, split_sweep};
use crate::chain::kernels::simd::SEGMENT;

/// Rows are summed in steps of this many values, which fill a cache line.
const STEP: usize = 32;

/// The spectra, counted from the chunk's first, at which trials need a row for the chunk's first time.
#[derive(Clone, Copy)]
pub struct Starts {
    pub first: usize,
    pub last: usize,
}

impl Starts {
    const NONE: Starts = Starts { first: usize::MAX, last: 0 };

    fn include(&mut self, other: Starts, offset: usize) {
        self.first = self.first.min(other.first + offset);
        self.last = self.last.max(other.last + offset);
    }
}

struct Row {
    place: usize,
    /// How much longer than the chunk it is.
    extra: usize,
    source: Source,
}

enum Source {
    Channel {
        channel: usize,
        first: usize,
    },
    /// The places of its terms, which lie after its own.
    Sum([usize; 2]),
}

#[derive(Default)]
pub struct Tree {
    /// Depth first, so that ranges reuse each other's memory. The trials come last, and all have place 0.
    rows: Vec<Row>,
    trials: usize,
    /// For each [`SEGMENT`] channels.
    pub starts: Vec<Starts>,
    /// The values in its working memory.
    pub len: usize,
}

impl Tree {
    pub fn new(lag: &[i32], trials: usize) -> Tree {
        let starts = vec![Starts::NONE; lag.len().div_ceil(SEGMENT)];
        let mut tree = Tree { rows: vec![], trials, starts, len: 0 };
        let sweeps = (0..trials).rev().map(|first| Starts { first, last: first }).enumerate();
        tree.add_rows(lag, 0..lag.len(), &sweeps.collect(), &mut 0);
        tree
    }

    /// The most that `len` is if the halves of each range share its sweep about evenly, as they do in a narrow band.
    pub fn usual_len(channels: usize, trials: usize) -> usize {
        (5 * trials / 2 + 8 * (channels.ilog2() as usize + 1)) * (SERIES + STEP)
    }

    /// Roughly its own size.
    pub fn usual_bytes(channels: usize, trials: usize) -> usize {
        (trials * (channels.ilog2() as usize + 1) + 2 * channels) * size_of::<Row>()
    }

    /// Adds the rows of one range from the place `free` on, and moves that past them. Returns each sweep's place.
    fn add_rows(
        &mut self,
        lag: &[i32],
        channels: Range<usize>,
        sweeps: &BTreeMap<usize, Starts>,
        free: &mut usize,
    ) -> BTreeMap<usize, usize> {
        let mut places = BTreeMap::new();
        for (&sweep, starts) in sweeps {
            let place = if channels.len() == lag.len() { 0 } else { *free };
            *free = place + (SERIES + starts.last - starts.first).next_multiple_of(STEP);
            places.insert(sweep, place);
        }
        // The last step of a sum may read past its terms.
        self.len = self.len.max(*free + STEP);
        let sources = if channels.len() == 1 {
            let channel = channels.start;
            sweeps.values().for_each(|&starts| self.starts[channel / SEGMENT].include(starts, 0));
            sweeps.values().map(|starts| Source::Channel { channel, first: starts.first }).collect()
        } else {
            self.add_terms(lag, channels, sweeps, *free)
        };
        for ((starts, &place), source) in sweeps.values().zip(places.values()).zip(sources) {
            self.rows.push(Row { place, extra: starts.last - starts.first, source });
        }
        places
    }

    /// Adds the rows of both halves of a range, and returns how each sweep is made of them.
    fn add_terms(
        &mut self,
        lag: &[i32],
        channels: Range<usize>,
        sweeps: &BTreeMap<usize, Starts>,
        mut free: usize,
    ) -> Vec<Source> {
        let mut terms = vec![[0; 2]; sweeps.len()];
        for (side, half) in halves(&channels).into_iter().enumerate() {
            let part_of = |sweep| {
                let (offset, part) = split_sweep(lag, &channels, sweep)[side];
                (offset, if half.len() == 1 { 0 } else { part })
            };
            let mut parts = BTreeMap::new();
            for (&sweep, &starts) in sweeps {
                let (offset, part) = part_of(sweep);
                parts.entry(part).or_insert(Starts::NONE).include(starts, offset);
            }
            let places = self.add_rows(lag, half.clone(), &parts, &mut free);
            for ((&sweep, starts), terms) in sweeps.iter().zip(&mut terms) {
                let (offset, part) = part_of(sweep);
                terms[side] = places[&part] + starts.first + offset - parts[&part].first;
            }
        }
        terms.into_iter().map(Source::Sum).collect()
    }

    /// Makes all the rows but the trials, for so many times.
    #[inline(always)]
    pub fn prepare(&self, columns: Columns, times: usize, work: &mut [i16]) {
        for row in &self.rows[..self.rows.len() - self.trials] {
            row.make(columns, times, work);
        }
    }

    /// One trial's sums, from what [`Tree::prepare`] has left in `work`.
    #[inline(always)]
    pub fn trial<'a>(
        &self,
        trial: usize,
        columns: Columns,
        times: usize,
        work: &'a mut [i16],
    ) -> &'a mut Series {
        self.rows[self.rows.len() - self.trials + trial].make(columns, times, work);
        work.first_chunk_mut().expect("room for a trial")
    }
}

impl Row {
    #[inline(always)]
    fn make(&self, columns: Columns, times: usize, work: &mut [i16]) {
        let len = (times + self.extra).next_multiple_of(STEP);
        let (row, rest) = work[self.place..].split_at_mut(len);
        let row = row.as_chunks_mut::<STEP>().0;
        match self.source {
            Source::Channel { channel, first } => {
                let values = columns.channel(channel)[first..][..len].as_chunks::<STEP>().0;
                for (step, &values) in row.iter_mut().zip(values) {
                    (0..STEP).for_each(|at| step[at] = values[at].into());
                    keep_steps_apart();
                }
            }
            Source::Sum([upper, lower]) => {
                let term = |place: usize| rest[place - self.place - len..][..len].as_chunks::<STEP>().0;
                for ((step, &upper), &lower) in row.iter_mut().zip(term(upper)).zip(term(lower)) {
                    // Only rubbish can wrap.
                    (0..STEP).for_each(|at| step[at] = upper[at].wrapping_add(lower[at]));
                    keep_steps_apart();
                }
            }
        }
    }
}

/// A step is one vector already. This stops the compiler from vectorising across steps, with gathers.
#[inline(always)]
fn keep_steps_apart() {
    std::hint::black_box(());
}

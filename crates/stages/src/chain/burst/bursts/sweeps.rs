//! The dispersed boxcar that explains most.
//!
//! The tree of `dedisperse` and widths that are powers of two find it roughly, and exact delays then fit it.
//! A sweep may begin before the window or end after it, so a burst is explained as soon as any of it is seen.

use std::ops::Range;

use multiversion::multiversion;

use super::boxes::Totals;
use super::levels::Residuals;
use super::{FLOOR, WIDEST};
use crate::chain::burst::dedisperse::{halves, split_sweep};

#[derive(Clone, Copy, Default)]
pub(super) struct Sweep {
    pub significance: f32,
    pub trial: usize,
    /// The spectrum after its last in the lowest channel.
    pub end: i64,
    pub width: usize,
}

/// For each trial, the sums along the sweeps that leave some channels at each time, and then their variances.
enum Plane<'r> {
    /// A lone channel has one row, which stands for every trial.
    Channel([&'r [f32]; 2]),
    Joined {
        length: usize,
        rows: Vec<f32>,
    },
}

impl Plane<'_> {
    fn row(&self, trial: usize) -> [&[f32]; 2] {
        match self {
            Plane::Channel(row) => *row,
            Plane::Joined { length, rows } => [0, 1].map(|it| &rows[(2 * trial + it) * length..][..*length]),
        }
    }

    fn into_memory(self) -> Option<Vec<f32>> {
        match self {
            Plane::Channel(_) => None,
            Plane::Joined { rows, .. } => Some(rows),
        }
    }
}

pub(super) struct Sweeps<'a> {
    lag: &'a [i32],
    trials: usize,
    /// The part of a sweep that is still to come in each channel.
    remaining: Vec<f64>,
    /// The memory of planes that are done with, by their depth in the tree.
    spare: Vec<Vec<Vec<f32>>>,
}

impl<'a> Sweeps<'a> {
    pub fn new(lag: &'a [i32], trials: usize) -> Sweeps<'a> {
        let (first, last) = (f64::from(lag[0]), f64::from(lag[lag.len() - 1]));
        let part =
            |&it| if last > first { ((last - f64::from(it)) / (last - first)).clamp(0.0, 1.0) } else { 0.0 };
        let spare = vec![vec![]; lag.len().ilog2() as usize + 2];
        Sweeps { lag, trials, remaining: lag.iter().map(part).collect(), spare }
    }

    /// The spectra of a sweep in one channel. Some may lie outside the window.
    pub fn times(&self, sweep: &Sweep, channel: usize) -> Range<i64> {
        let end = sweep.end - (sweep.trial as f64 * self.remaining[channel] + 0.5) as i64;
        end - sweep.width as i64..end
    }

    pub fn best(&mut self, residuals: &Residuals) -> Sweep {
        let (band, mut best) = (0..self.lag.len(), Sweep::default());
        if band.len() == 1 {
            return best;
        }
        let length = residuals.length() + self.trials - 1;
        let (mut row, mut spare) = (vec![0.0; 2 * length], vec![0.0; 2 * length]);
        let planes = self.halves(residuals, &band, self.trials, 0);
        for trial in 0..self.trials {
            let row = &mut row[..2 * (residuals.length() + trial)];
            self.join(&planes, &band, trial, row);
            try_boxcars(row, &mut spare[..row.len()], trial, &mut best);
        }
        self.spare[0].extend(planes.into_iter().filter_map(Plane::into_memory));
        // The rough fit has at least this much of a sweep that reaches the floor.
        if best.significance < 0.9 * FLOOR {
            return best;
        }
        self.refit(residuals, self.refit(residuals, best))
    }

    /// The best of the sweeps that are short enough to pass for a change of level in these spectra.
    pub fn best_through(&self, residuals: &Residuals, times: &Range<usize>) -> Sweep {
        let (width, reach) = (times.len(), 2 * times.len() + 4);
        let rough = Sweep { significance: 0.0, trial: reach, end: (times.end + width) as i64, width };
        self.refit(residuals, self.best_near(residuals, rough, reach))
    }

    /// The planes of the two halves of some channels, from which so many trials can be joined.
    fn halves<'r>(
        &mut self,
        residuals: &'r Residuals,
        channels: &Range<usize>,
        trials: usize,
        depth: usize,
    ) -> [Plane<'r>; 2] {
        [0, 1].map(|half| {
            let within = (0..trials).map(|trial| split_sweep(self.lag, channels, trial)[half].1);
            let channels = &halves(channels)[half];
            if channels.len() == 1 {
                return Plane::Channel(residuals.channel(channels.start).into());
            }
            let trials = within.max().unwrap_or(0) + 1;
            let (mut rows, length) =
                (self.spare[depth].pop().unwrap_or_default(), residuals.length() + trials - 1);
            let planes = self.halves(residuals, channels, trials, depth + 1);
            rows.resize(rows.len().max(2 * trials * length), 0.0);
            for (trial, row) in rows.chunks_exact_mut(2 * length).take(trials).enumerate() {
                self.join(&planes, channels, trial, row);
            }
            self.spare[depth + 1].extend(planes.into_iter().filter_map(Plane::into_memory));
            Plane::Joined { length, rows }
        })
    }

    fn join(&self, [upper, lower]: &[Plane; 2], channels: &Range<usize>, trial: usize, row: &mut [f32]) {
        let [(_, in_upper), (_, in_lower)] = split_sweep(self.lag, channels, trial);
        let (upper, lower) = (upper.row(in_upper), lower.row(in_lower));
        for (index, sums) in row.chunks_mut(row.len() / 2).enumerate() {
            add_delayed(sums, lower[index], upper[index], trial - in_upper);
        }
    }

    fn refit(&self, residuals: &Residuals, rough: Sweep) -> Sweep {
        self.best_near(residuals, rough, rough.width / 2 + 2)
    }

    /// The best sweep whose trial and ends are within `reach` of these, by exact delays.
    fn best_near(&self, residuals: &Residuals, rough: Sweep, reach: usize) -> Sweep {
        let mut best = Sweep { significance: 0.0, ..rough };
        let near = (-8..=8).map(|step| rough.trial.saturating_add_signed(step * reach as isize / 8));
        let mut near = Vec::from_iter(near.map(|trial| trial.min(self.trials - 1)));
        near.dedup();
        for trial in near {
            let around =
                Sweep { trial, end: rough.end + reach as i64, width: rough.width + 2 * reach, ..rough };
            let mut terms = vec![[0.0; 2]; around.width];
            for channel in 0..residuals.channels() {
                let (times, (values, variances)) = (self.times(&around, channel), residuals.channel(channel));
                for time in within(&times, residuals.length()) {
                    let term = &mut terms[(time as i64 - times.start) as usize];
                    *term = [term[0] + values[time], term[1] + variances[time]];
                }
            }
            let found =
                Totals::of(terms.into_iter()).best_near(&(reach..reach + rough.width), reach, WIDEST, 1.0);
            if found.significance > best.significance {
                let end = around.end - (around.width - found.times.end) as i64;
                best = Sweep { significance: found.significance, trial, end, width: found.times.len() };
            }
        }
        best
    }
}

/// Those of the times that a window of this length has.
pub(super) fn within(times: &Range<i64>, length: usize) -> Range<usize> {
    let [start, end] = [times.start, times.end].map(|it| it.clamp(0, length as i64) as usize);
    start..end
}

/// Sets `sums[t]` to `prompt[t] + delayed[t − delay]`. Both are zero beyond their ends.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn add_delayed(sums: &mut [f32], prompt: &[f32], delayed: &[f32], delay: usize) {
    let (length, delay) = (prompt.len().min(sums.len()), delay.min(sums.len()));
    // Nearly all have both terms, and are written only once.
    let both = delay.min(length)..length.min(delay + delayed.len());
    sums[..both.start].copy_from_slice(&prompt[..both.start]);
    for (sum, (prompt, delayed)) in
        sums[both.clone()].iter_mut().zip(prompt[both.clone()].iter().zip(delayed))
    {
        *sum = prompt + delayed;
    }
    sums[both.end..length].copy_from_slice(&prompt[both.end..length]);
    sums[length..].fill(0.0);
    let rest = &delayed[both.len()..];
    sums[both.end.max(delay)..].iter_mut().zip(rest).for_each(|(sum, it)| *sum += it);
}

/// Replaces `best` if one of a trial's boxcars beats it. `row` is its sums and then their variances, and is used up.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn try_boxcars<'a>(mut row: &'a mut [f32], mut spare: &'a mut [f32], trial: usize, best: &mut Sweep) {
    let (length, mut width) = (row.len() / 2, 1);
    loop {
        let (sums, variances) = row.split_at(length);
        let bar = best.significance * best.significance;
        let beats = |(sum, variance): (&f32, &f32)| sum * sum.abs() > bar * variance.max(1.0);
        if sums.iter().zip(variances).fold(false, |any, it| any | beats(it)) {
            for (end, (sum, variance)) in (1..).zip(sums.iter().zip(variances)) {
                let significance = sum / variance.max(1.0).sqrt();
                if significance > best.significance {
                    *best = Sweep { significance, trial, end, width };
                }
            }
        }
        // To a wide boxcar, trials that differ by under a quarter of its width are much the same.
        if width == WIDEST || !trial.is_multiple_of((width / 2).max(1)) {
            return;
        }
        for (wider, narrower) in spare.chunks_mut(length).zip(row.chunks(length)) {
            add_delayed(wider, narrower, narrower, width);
        }
        (row, spare, width) = (spare, row, 2 * width);
    }
}

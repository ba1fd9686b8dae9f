//! The undispersed change of level, up or down, of any length and in any part of the band, that explains most.

use std::ops::Range;

use super::FLOOR;
use super::boxes::{Interval, Totals};
use super::levels::Residuals;

/// The band is cut into so many parts, which are fewer only if the channels are.
pub(super) const PARTS: usize = 16;

/// The channels of one part.
pub(super) fn part(index: usize, channels: usize) -> Range<usize> {
    (index * channels).div_ceil(PARTS)..((index + 1) * channels).div_ceil(PARTS)
}

/// The residuals of the part of the band that has the best change.
pub(super) struct Band {
    totals: Totals,
    /// −1 if that change is a dip.
    sign: f32,
}

impl Band {
    /// The changes that are like `best` and at least half as significant, in order of time. None of them overlap.
    pub fn repeats(&self, best: &Interval, length: usize) -> Vec<Interval> {
        let (width, least) = (best.times.len(), FLOOR.max(best.significance / 2.0));
        let (mut repeats, mut start) = (Vec::<Interval>::new(), 0);
        while start + width <= length {
            if self.sign * self.totals.significance(&(start..start + width)) >= least {
                let found = self.totals.best_near(&(start..start + width), width + 2, length, self.sign);
                let is_apart =
                    |it: &Interval| it.times.end <= found.times.start || found.times.end <= it.times.start;
                start = start.max(found.times.end);
                if is_apart(best) && repeats.iter().all(is_apart) {
                    repeats.push(found);
                }
            }
            start += 1;
        }
        repeats
    }
}

pub(super) fn best_change(residuals: &Residuals) -> (Interval, Band) {
    let length = residuals.length();
    let parts = Vec::from_iter((0..PARTS).map(|index| {
        let mut terms = vec![[0.0; 2]; length];
        for (values, variances) in part(index, residuals.channels()).map(|it| residuals.channel(it)) {
            for (term, (value, variance)) in terms.iter_mut().zip(values.iter().zip(variances)) {
                *term = [term[0] + value, term[1] + variance];
            }
        }
        terms
    }));
    let totals_of = |band: &Range<usize>| {
        let mut terms = vec![[0.0; 2]; length];
        for part in &parts[band.clone()] {
            terms.as_flattened_mut().iter_mut().zip(part.as_flattened()).for_each(|(sum, it)| *sum += it);
        }
        Totals::of(terms.into_iter())
    };
    let (mut best, mut best_band) = (Interval::default(), 0..PARTS);
    for band in bands() {
        let totals = totals_of(&band);
        let widths = std::iter::successors(Some(1), |width: &usize| Some((width * 3 / 2).max(width + 1)));
        for width in widths.take_while(|&width| width <= length) {
            for end in (width..=length).rev().step_by((width / 8).max(1)) {
                let significance = totals.significance(&(end - width..end));
                if significance.abs() > best.significance.abs() {
                    (best, best_band) = (Interval { significance, times: end - width..end }, band.clone());
                }
            }
        }
    }
    let (reach, sign) = (best.times.len() / 2 + 2, best.significance.signum());
    let totals = totals_of(&best_band);
    (totals.best_near(&best.times, reach, length, sign), Band { totals, sign })
}

/// Runs of parts, from the whole band down to an eighth of it.
fn bands() -> impl Iterator<Item = Range<usize>> {
    let of_size = |size: usize| (0..=PARTS - size).step_by((size / 4).max(1)).map(move |it| it..it + size);
    [16, 12, 8, 4, 2].into_iter().flat_map(of_size)
}

//! The best boxcar in a series of residuals.

use std::ops::Range;

/// The running totals of a series and of its variance, from which any interval's significance follows.
pub(super) struct Totals(Vec<[f64; 2]>);

/// An interval of a series, and its sum in standard deviations.
#[derive(Clone, Default)]
pub(super) struct Interval {
    pub significance: f32,
    pub times: Range<usize>,
}

impl Totals {
    /// Each term is a sum and its variance.
    pub fn of(terms: impl Iterator<Item = [f32; 2]>) -> Totals {
        let running = terms.scan([0.0; 2], |total: &mut [f64; 2], [sum, variance]| {
            *total = [total[0] + f64::from(sum), total[1] + f64::from(variance)];
            Some(*total)
        });
        Totals([[0.0; 2]].into_iter().chain(running).collect())
    }

    pub fn significance(&self, times: &Range<usize>) -> f32 {
        let ([sum, variance], [sum_before, variance_before]) = (self.0[times.end], self.0[times.start]);
        (sum - sum_before) as f32 / ((variance - variance_before) as f32).max(1.0).sqrt()
    }

    /// The best interval of at most `longest` terms whose ends are within `reach` of those of `near`.
    /// With a `sign` of −1 that is the deepest dip.
    pub fn best_near(&self, near: &Range<usize>, reach: usize, longest: usize, sign: f32) -> Interval {
        let around = |at: usize| at.saturating_sub(reach)..(at + reach + 1).min(self.0.len());
        let mut best = Interval::default();
        for start in around(near.start) {
            for end in around(near.end).filter(|&end| start < end && end - start <= longest) {
                let significance = sign * self.significance(&(start..end));
                if significance > best.significance {
                    best = Interval { significance, times: start..end };
                }
            }
        }
        best
    }
}

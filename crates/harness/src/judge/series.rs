//! Small statistics.

use std::ops::Range;

/// Readings of a counter, in order of time. It is zero before the first.
#[derive(Clone, Debug, Default)]
pub struct Series(pub Vec<(f64, f64)>);

impl Series {
    /// Keeps the highest reading so far.
    pub fn raise(&mut self, time: f64, value: f64) {
        self.0.push((time, value.max(self.last())));
    }

    pub fn last(&self) -> f64 {
        self.0.last().map_or(0.0, |&(_, value)| value)
    }

    pub fn at(&self, time: f64) -> f64 {
        self.0[..self.0.partition_point(|&(at, _)| at <= time)].last().map_or(0.0, |&(_, value)| value)
    }

    pub fn rise(&self, during: &Range<f64>) -> f64 {
        self.at(during.end) - self.at(during.start)
    }

    /// When it first exceeded `value`.
    pub fn passed(&self, value: f64) -> Option<f64> {
        self.0.get(self.0.partition_point(|&(_, reading)| reading <= value)).map(|&(at, _)| at)
    }
}

/// The least value that is not exceeded by so great a share of them. Zero if there are none.
pub fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let mut values: Vec<f64> = values.into_iter().collect();
    if values.is_empty() {
        return 0.0;
    }
    let rank = ((share * values.len() as f64).ceil() as usize).clamp(1, values.len());
    *values.select_nth_unstable_by(rank - 1, f64::total_cmp).1
}

pub fn highest(values: impl IntoIterator<Item = f64>) -> f64 {
    values.into_iter().fold(0.0, f64::max)
}

/// The median slope between all pairs of points, which a passing hump does not move.
pub fn slope(points: &[(f64, f64)]) -> f64 {
    let later = |(index, &(x, y)): (usize, &(f64, f64))| {
        points[index + 1..].iter().map(move |p| (p.1 - y) / (p.0 - x))
    };
    quantile(points.iter().enumerate().flat_map(later), 0.5)
}

/// `None` where there is nothing to divide by.
pub fn ratio(numerator: f64, denominator: f64) -> Option<f64> {
    (numerator > 0.0 && denominator > 0.0).then(|| numerator / denominator)
}

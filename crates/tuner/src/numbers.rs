//! The few sums that all the measuring needs.

use std::time::Duration;

/// The upper of the two middle values, if their number is even.
pub(crate) fn median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    quantile(values, 0.5)
}

/// `part` is below 1.
pub(crate) fn quantile(values: impl IntoIterator<Item = f64>, part: f64) -> Option<f64> {
    let mut values: Vec<f64> = values.into_iter().collect();
    let place = (values.len() as f64 * part) as usize;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(place, f64::total_cmp).1)
}

/// How many times the larger is the smaller.
pub(crate) fn apart(a: f64, b: f64) -> f64 {
    (a / b).max(b / a)
}

/// In seconds.
pub(crate) fn since(later: Duration, earlier: Duration) -> f64 {
    later.saturating_sub(earlier).as_secs_f64()
}

/// A ratio of new to old, as in `+25%`.
pub(crate) fn percent(ratio: f64) -> String {
    format!("{:+}%", (100.0 * (ratio - 1.0)).round() as i64)
}

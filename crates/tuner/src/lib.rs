//! From measurements to decisions. It does no I/O, knows no message, and never runs a plan in order to time it.
//!
//! Each node's counters ([`Usage`]) become levels of its processor, link and disk, and all of them together
//! correct the compiler's costs. Against that model the [`Tuner`] has two moves. New *shares* of the input
//! cost next to nothing, so they follow what a node can do now. A *switch* of plan costs kernels and an
//! overlap, so it goes by what a node can be depended on for, must repay its cost, and is checked afterwards.

mod costs;
mod gain;
mod level;
mod model;
mod pace;
mod share_check;
mod sharing;
mod situation;
mod switching;
mod traffic;
mod trial;
mod tuner;
mod usage;
mod watch;
mod window;
mod words;

pub use situation::*;
pub use tuner::Tuner;
pub use usage::*;

/// The upper of the two middle values, if their number is even.
fn median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    quantile(values, 0.5)
}

/// `part` is below 1.
fn quantile(values: impl IntoIterator<Item = f64>, part: f64) -> Option<f64> {
    let mut values: Vec<f64> = values.into_iter().collect();
    let place = (values.len() as f64 * part) as usize;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(place, f64::total_cmp).1)
}

/// How many times the larger is the smaller.
fn apart(a: f64, b: f64) -> f64 {
    (a / b).max(b / a)
}

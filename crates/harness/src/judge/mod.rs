//! From a record to figures and verdicts. Nothing here talks to a cluster or knows how one works.

mod events;
mod expectations;
mod history;
mod measures;
mod promises;
mod series;
mod smoothness;

pub use events::{FaultMeasure, SwitchMeasure, UpdateMeasure};
pub use expectations::{Expectation, expectations};
pub use history::History;
pub use measures::{Measures, Second, Spread, timeline};
pub use promises::{Audit, Checked, Outcome, Verdict};
pub use smoothness::Smoothness;

/// Seconds. A sample is refused if it is not acknowledged this soon, and it is the limit on p99 delay.
pub const DEADLINE: f64 = 2.0;
/// Seconds for which a switch without failures may stall output.
pub const SWITCH_STALL: f64 = 0.5;
/// Seconds by which delay may grow over the measured part before that counts as an upward trend.
pub const GROWTH: f64 = 0.25;

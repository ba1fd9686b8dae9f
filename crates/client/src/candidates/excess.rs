//! Tells bursts from an excess of power that is not dispersed, such as follows an outage or new gains.
//!
//! `whiten` divides by the mean of the block before. While that is too low, every trial of every beam scores. Trial 0
//! scores as much as any, whereas a burst gives it little. So a hit counts only by what it has over trial 0.

use std::collections::VecDeque;
use std::ops::Range;

use retune_stages::chain::BurstSearch;

use super::clusters::Hit;

/// A beam has an excess if trial 0 reaches so many standard deviations with the widest boxcar.
const MIN_EXCESS: f64 = 4.0;
const SLACK: i64 = BurstSearch::MAX_WIDTH as i64;

/// The recent outputs in which most beams had an excess: their spectra, and each beam's score for trial 0.
#[derive(Default)]
pub(super) struct Excesses(VecDeque<(Range<i64>, Vec<i32>)>);

impl Excesses {
    /// Takes each beam's score for trial 0 in one output.
    pub fn record(&mut self, spectra: Range<i64>, scores: Vec<i32>, sigma: f64) {
        let is_excess = |&&score: &&i32| {
            f64::from(score) >= MIN_EXCESS * sigma && BurstSearch::width(score) == BurstSearch::MAX_WIDTH
        };
        if 2 * scores.iter().filter(is_excess).count() > scores.len() {
            self.0.push_back((spectra, scores));
        }
    }

    /// The part of its score that no excess near its sweep can explain.
    pub fn net_score(&self, hit: &Hit) -> i32 {
        let near = self
            .0
            .iter()
            .filter(|(spectra, _)| spectra.start <= hit.end + SLACK && hit.start() - SLACK < spectra.end);
        hit.score - near.map(|(_, scores)| scores[hit.beam]).max().unwrap_or(0)
    }

    /// No sweep that begins before `start` will be asked about again.
    pub fn forget_before(&mut self, start: i64) {
        while self.0.pop_front_if(|(spectra, _)| spectra.end + SLACK <= start).is_some() {}
    }
}

//! A high score, and whether another accounts for it.
//!
//! A wrong trial still scores where its sweep crosses a burst's. So two hits are near in time and trial if their
//! sweeps cross or nearly touch, which needs no radius that would have to grow with a burst's strength.

use retune_stages::chain::BurstSearch;
use serde::{Deserialize, Serialize};

/// Sweeps this many spectra apart still count as touching. One boxcar can span both.
pub(super) const SLACK: i64 = BurstSearch::MAX_WIDTH as i64;
/// A hit in a far beam may be a sidelobe of one that is at least this many times stronger.
const SIDELOBE_RATIO: f64 = 2.0;

/// The best boxcar of one trial in one beam of one output.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Hit {
    pub score: i32,
    pub snr: f64,
    /// What nearly all beams reach with the widest boxcar in the same trial and output. Only local maxima are given it.
    pub common_snr: f64,
    pub beam: usize,
    pub trial: usize,
    /// The spectrum in which its sweep ends.
    pub end: i64,
}

impl Hit {
    pub fn start(&self) -> i64 {
        self.end - self.trial as i64
    }

    pub fn width(&self) -> i64 {
        BurstSearch::width(self.score) as i64
    }

    /// The most that its boxcar takes of the `snr` of a pulse whose best boxcar is the widest.
    pub fn part_of_lasting_pulse(&self) -> f64 {
        // Such a pulse lasts at least that width over √2.
        ((2 * self.width()) as f64 / SLACK as f64).sqrt().min(1.0)
    }

    /// A total order, so that one of two equal hits wins.
    pub fn beats(&self, other: &Hit) -> bool {
        (self.snr, other.end, other.beam, other.trial) > (other.snr, self.end, self.beam, self.trial)
    }

    /// The least and the most spectra by which its sweep comes after the other's, over the band.
    fn offsets(&self, other: &Hit) -> (i64, i64) {
        let (top, bottom) = (self.start() - other.start(), self.end - other.end);
        (top.min(bottom), top.max(bottom))
    }

    /// Whether the sweeps are at most so many spectra apart in every channel.
    pub fn follows(&self, other: &Hit, spectra: i64) -> bool {
        let (least, most) = self.offsets(other);
        -spectra <= least && most <= spectra
    }

    pub fn touches(&self, other: &Hit) -> bool {
        let (least, most) = self.offsets(other);
        least <= SLACK && most >= -SLACK
    }

    /// The part of the band in which two touching sweeps do. Neither can leak more of its `snr` into the other.
    pub fn overlap(&self, other: &Hit) -> f64 {
        let (least, most) = self.offsets(other);
        (most.min(SLACK) - least.max(-SLACK) + 1) as f64 / (most - least + 1) as f64
    }

    /// Whether `weaker` may be a wrong trial or a sidelobe of it.
    pub fn may_cause(&self, weaker: &Hit, beams: usize) -> bool {
        // The last beam lies beside the first, since the default fan of beams wraps round.
        let is_beside = || [0, 1, beams - 1].contains(&self.beam.abs_diff(weaker.beam));
        // Clipping makes the sidelobes of a bright burst as strong as its own beam.
        let is_same_sweep = || self.follows(weaker, (2 * self.width().max(weaker.width())).min(SLACK));
        self.beats(weaker)
            && self.touches(weaker)
            && (is_beside() || weaker.snr <= self.snr / SIDELOBE_RATIO || is_same_sweep())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BURST: Hit = Hit { score: 0, snr: 100.0, common_snr: 0.0, beam: 0, trial: 700, end: 2000 };

    #[test]
    fn wrong_trials_next_beams_and_sidelobes_join_a_burst() {
        let wrong_trial = Hit { snr: 60.0, trial: 10, end: 1500, ..BURST };
        let in_beam = |beam, snr| Hit { snr, beam, ..wrong_trial };
        let clipped_sidelobe = Hit { beam: 40, ..BURST };
        for echo in [wrong_trial, in_beam(1, 99.0), in_beam(63, 99.0), in_beam(40, 30.0), clipped_sidelobe] {
            assert!(BURST.may_cause(&echo, 64) && !echo.may_cause(&BURST, 64), "{echo:?}");
        }
    }

    #[test]
    fn a_later_burst_and_an_equal_one_of_another_sweep_elsewhere_stay_apart() {
        for other in [Hit { end: 2100, ..BURST }, Hit { beam: 40, trial: 690, ..BURST }] {
            assert!(!BURST.may_cause(&other, 64) && !other.may_cause(&BURST, 64), "{other:?}");
        }
    }
}

//! Groups the many high scores that one burst causes, by friends of friends.
//!
//! A wrong trial still scores where its sweep crosses the burst's. So two hits are near in time and trial if their
//! sweeps cross or nearly touch, which needs no radius that would have to grow with a burst's strength.

use retune_stages::chain::BurstSearch;

/// Sweeps this many spectra apart still count as touching. One boxcar can span both.
const SLACK: i64 = BurstSearch::MAX_WIDTH as i64;
/// A hit in a far beam may be a sidelobe of one that is at least this many times stronger.
const SIDELOBE_RATIO: i32 = 2;

/// A score that reaches the threshold.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Hit {
    pub score: i32,
    pub beam: usize,
    pub trial: usize,
    /// The spectrum in which its sweep ends.
    pub end: i64,
}

impl Hit {
    pub fn start(&self) -> i64 {
        self.end - self.trial as i64
    }

    /// The last beam lies beside the first, since the default fan of beams wraps round.
    fn is_near(&self, other: &Hit, beams: usize) -> bool {
        let (top, bottom) = (self.start() - other.start(), self.end - other.end);
        let is_beside = [0, 1, beams - 1].contains(&self.beam.abs_diff(other.beam));
        let is_sidelobe = self.score.min(other.score) <= self.score.max(other.score) / SIDELOBE_RATIO;
        top.min(bottom) <= SLACK && top.max(bottom) >= -SLACK && (is_beside || is_sidelobe)
    }
}

struct Cluster {
    best: Hit,
    hits: Vec<Hit>,
    first_output: u64,
}

pub(super) struct Clusters {
    beams: usize,
    open: Vec<Cluster>,
}

impl Clusters {
    pub fn new(beams: usize) -> Clusters {
        Clusters { beams, open: vec![] }
    }

    /// Takes the hits of one beam of one output.
    pub fn add(&mut self, output: u64, mut hits: Vec<Hit>) {
        // Only local peaks are kept, which bounds the work that interference can cause.
        while let Some(&peak) = hits.iter().max_by_key(|hit| hit.score) {
            hits.retain(|hit| !hit.is_near(&peak, self.beams));
            let mut merged = Cluster { best: peak, hits: vec![peak], first_output: output };
            for mut cluster in
                self.open.extract_if(.., |it| it.hits.iter().rev().any(|hit| hit.is_near(&peak, self.beams)))
            {
                cluster.hits.append(&mut merged.hits);
                cluster.first_output = cluster.first_output.min(merged.first_output);
                cluster.best = std::cmp::max_by_key(merged.best, cluster.best, |hit| hit.score);
                merged = cluster;
            }
            self.open.push(merged);
        }
    }

    /// Ends the clusters whose best is out of reach of sweeps that begin at `start` or later. Returns those, in order.
    pub fn close_before(&mut self, start: i64) -> Vec<Hit> {
        let is_past = |hit: &Hit| hit.end + SLACK < start;
        let mut closed = Vec::from_iter(self.open.extract_if(.., |it| is_past(&it.best)).map(|it| it.best));
        self.open.iter_mut().for_each(|cluster| cluster.hits.retain(|hit| !is_past(hit)));
        closed.sort_by_key(|hit| (hit.end, hit.beam));
        closed
    }

    /// The earliest output that has a hit in an open cluster.
    pub fn first_output(&self) -> Option<u64> {
        self.open.iter().map(|cluster| cluster.first_output).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BURST: Hit = Hit { score: 100, beam: 0, trial: 700, end: 2000 };

    fn with_burst(other: Hit) -> Vec<Hit> {
        let mut clusters = Clusters::new(64);
        clusters.add(6, vec![other]);
        clusters.add(7, vec![BURST]);
        assert_eq!((clusters.close_before(1000), clusters.first_output()), (vec![], Some(6)));
        clusters.close_before(i64::MAX)
    }

    #[test]
    fn wrong_trials_next_beams_and_sidelobes_join_a_burst() {
        let wrong_trial = Hit { score: 60, trial: 10, end: 1500, ..BURST };
        let in_beam = |beam, score| Hit { score, beam, ..BURST };
        for echo in [wrong_trial, in_beam(1, 99), in_beam(63, 99), in_beam(40, 30)] {
            assert_eq!(with_burst(echo), [BURST]);
        }
    }

    #[test]
    fn a_later_burst_and_an_equal_one_elsewhere_stay_apart() {
        for other in [Hit { end: 2100, ..BURST }, Hit { beam: 40, ..BURST }] {
            assert_eq!(with_burst(other), [BURST, other]);
        }
    }
}

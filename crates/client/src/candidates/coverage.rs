//! How much of a sweep lies in channels that are not masked.

use std::collections::VecDeque;
use std::ops::Range;

use super::hit::Hit;

pub(super) struct Coverage {
    /// The part of a sweep that has passed when it reaches each channel.
    lags: Vec<f64>,
    /// Oldest first. The first also stands for all before it.
    versions: VecDeque<Version>,
}

struct Version {
    from: i64,
    /// What is left of the channels before each, and of all, as a part of the band.
    sums: Vec<f64>,
}

impl Version {
    fn total(&self) -> f64 {
        self.sums[self.sums.len() - 1]
    }
}

impl Coverage {
    pub fn new(lags: Vec<f64>) -> Coverage {
        let (whole, mut coverage) = (vec![1.0; lags.len()], Coverage { lags, versions: VecDeque::new() });
        coverage.change(0, &whole);
        coverage
    }

    /// From this spectrum on, so much of each channel is left.
    pub fn change(&mut self, from: i64, parts: &[f64]) {
        let sums = [0.0].iter().chain(parts).scan(0.0, |sum, part| {
            *sum += part;
            Some(*sum / parts.len() as f64)
        });
        self.versions.pop_back_if(|last| last.from == from);
        self.versions.push_back(Version { from, sums: sums.collect() });
    }

    /// No sweep that lies within these spectra has less, unless it has nothing.
    pub fn least_in(&self, spectra: Range<i64>) -> f64 {
        let masked: f64 = self.versions_in(spectra).map(|(version, _)| 1.0 - version.total()).sum();
        (1.0 - masked).max(f64::EPSILON)
    }

    /// The part of a hit's terms that are not masked.
    pub fn of(&self, hit: &Hit) -> f64 {
        self.within(hit, 0, hit.start() + 1 - hit.width()..hit.end + 1)
    }

    /// Likewise for its terms in these spectra. Those up to `spill` spectra outside its boxcar count too, so it can exceed 1.
    pub fn within(&self, hit: &Hit, spill: i64, spectra: Range<i64>) -> f64 {
        let whole = hit.start() + 1 - hit.width() - spill..hit.end + 1 + spill;
        let parts = self.versions_in(spectra).map(|(version, during)| {
            if during == whole {
                return version.total() * ((hit.width() + 2 * spill) as f64 / hit.width() as f64);
            }
            let before = |spectrum: i64| {
                let passed = (spectrum - hit.start()) as f64 - 0.5;
                version.sums[self.lags.partition_point(|lag| lag * (hit.trial as f64) < passed)]
            };
            let rows = (-spill..hit.width() + spill)
                .map(|back| before(during.end + back) - before(during.start + back));
            rows.sum::<f64>() / hit.width() as f64
        });
        parts.sum()
    }

    /// No sweep that begins before `start` will be asked about again.
    pub fn forget_before(&mut self, start: i64) {
        while self.versions.get(1).is_some_and(|next| next.from <= start) {
            self.versions.pop_front();
        }
    }

    /// The versions that hold in some of these spectra, each with those in which it does.
    fn versions_in(&self, spectra: Range<i64>) -> impl Iterator<Item = (&Version, Range<i64>)> {
        self.versions.iter().enumerate().filter_map(move |(index, version)| {
            let start = if index == 0 { spectra.start } else { version.from.max(spectra.start) };
            let end = self.versions.get(index + 1).map_or(spectra.end, |next| next.from.min(spectra.end));
            (start < end).then_some((version, start..end))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_through_changes_of_mask_has_the_terms_that_a_plain_count_gives() {
        let lags = Vec::from_iter((0..16).map(|channel| (f64::from(channel) / 15.0).powi(2)));
        let is_left = |spectrum: i64, channel: usize| match spectrum {
            ..100 => channel.is_multiple_of(2),
            100..120 => channel > 11,
            120.. => channel != 3,
        };
        let mut coverage = Coverage::new(lags.clone());
        for from in [0, 100, 120] {
            coverage.change(from, &Vec::from_iter((0..16).map(|it| f64::from(is_left(from, it)))));
        }
        for (score, trial) in [(0, 0), (3, 0), (0, 47), (5, 47), (2, 7)] {
            for end in 90..210 {
                let hit = Hit { score, snr: 0.0, common_snr: 0.0, beam: 0, trial, end };
                let last = |channel: usize| hit.start() + (lags[channel] * trial as f64).round() as i64;
                let left =
                    (0..16).flat_map(|it| (0..hit.width()).filter(move |back| is_left(last(it) - back, it)));
                let expected = left.count() as f64 / (16 * hit.width()) as f64;
                assert!((coverage.of(&hit) - expected).abs() < 1e-9, "{hit:?}");
                let is_within = |at: i64, channel| (95..127).contains(&at) && is_left(at, channel);
                let left = (0..16)
                    .flat_map(|it| (-2..hit.width() + 2).filter(move |back| is_within(last(it) - back, it)));
                let within = left.count() as f64 / (16 * hit.width()) as f64;
                assert!((coverage.within(&hit, 2, 95..127) - within).abs() < 1e-9, "{hit:?}");
                assert!(coverage.least_in(hit.start() - 31..end + 1) <= expected + 1e-9, "{hit:?}");
            }
        }
    }

    #[test]
    fn the_spill_counts_whether_the_spectra_just_hold_it_or_have_more() {
        let coverage = Coverage::new(vec![0.0, 0.5, 1.0]);
        let hit = Hit { score: 3, snr: 0.0, common_snr: 0.0, beam: 0, trial: 20, end: 100 };
        assert_eq!(hit.width(), 8);
        for spectra in [71..103, 70..104] {
            assert_eq!(coverage.within(&hit, 2, spectra), 1.5);
        }
    }
}

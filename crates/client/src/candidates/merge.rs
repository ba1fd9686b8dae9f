//! Merges the events of all beams in one window, so that each burst is left once.

use retune_stages::chain::{BurstSearch, Event, EventKind};

/// An event may be a sidelobe of one that is at least this many times stronger.
const SIDELOBE_RATIO: f32 = 2.0;

/// An event, and the beam that saw it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Sighting {
    pub beam: usize,
    pub event: Event,
}

impl Sighting {
    /// A total order, so that one of two equal sightings wins.
    fn beats(&self, other: &Sighting) -> bool {
        (self.event.snr, other.event.time, other.beam) > (other.event.snr, self.event.time, self.beam)
    }

    fn reach(&self, other: &Sighting) -> f64 {
        0.75 * (self.event.width + other.event.width) as f64 + 4.0
    }

    /// Whether the two are too near in every channel to be different bursts.
    pub fn is_same_as(&self, other: &Sighting) -> bool {
        self.event.follows(&other.event, self.reach(other))
    }

    /// Whether `weaker` is the same burst, or a sidelobe. That may see only a part of the band, and fit another sweep to it.
    fn accounts_for(&self, weaker: &Sighting) -> bool {
        let ([top, bottom], reach) = (self.event.offsets(&weaker.event), self.reach(weaker));
        let crosses = top.min(bottom) <= reach && top.max(bottom) >= -reach;
        let is_sidelobe =
            crosses && self.beam != weaker.beam && self.event.snr >= SIDELOBE_RATIO * weaker.event.snr;
        self.beats(weaker) && (is_sidelobe || self.is_same_as(weaker))
    }

    /// Whether at most a third of the beams saw anything then. Interference and outages reach most.
    fn is_local(&self, all: &[Sighting], beams: usize) -> bool {
        let (Event { width, trial, .. }, mut has_seen) = (self.event, vec![false; beams]);
        // A change that lasts far longer is another matter.
        let longest = BurstSearch::MAX_WIDTH.max(8 * width);
        for other in
            all.iter().filter(|it| it.event.kind != EventKind::Unfinished && it.event.width <= longest)
        {
            has_seen[other.beam] |=
                self.event.follows(&other.event, (width + other.event.width + trial) as f64);
        }
        has_seen.into_iter().filter(|&it| it).count() <= beams / 3
    }
}

/// The best sighting of each burst that reaches the threshold, in order of time.
pub(super) fn merge(all: &[Sighting], beams: usize, threshold: f64) -> Vec<Sighting> {
    let is_of_the_sky = |it: &Sighting| match it.event.kind {
        EventKind::Sweep => true,
        EventKind::Unproven => it.is_local(all, beams),
        EventKind::Change | EventKind::Unfinished => false,
    };
    let passed =
        Vec::from_iter(all.iter().filter(|it| f64::from(it.event.snr) >= threshold && is_of_the_sky(it)));
    let mut bursts = Vec::from_iter(
        passed.iter().filter(|it| !passed.iter().any(|other| other.accounts_for(it))).map(|it| **it),
    );
    bursts.sort_by_key(|it| (it.event.time, it.beam));
    bursts
}

#[cfg(test)]
mod tests {
    use super::*;

    const EVENT: Event = Event { kind: EventKind::Sweep, snr: 100.0, time: 2000, trial: 700, width: 4 };
    const BURST: Sighting = Sighting { beam: 0, event: EVENT };

    fn in_beam(beam: usize, event: Event) -> Sighting {
        Sighting { beam, event }
    }

    #[test]
    fn next_beams_and_sidelobes_join_a_burst() {
        let crossing = Event { snr: 30.0, trial: 10, time: 1500, ..EVENT };
        for echo in
            [in_beam(1, Event { snr: 99.0, time: 2002, ..EVENT }), in_beam(40, EVENT), in_beam(40, crossing)]
        {
            assert_eq!(merge(&[echo, BURST], 64, 8.0), [BURST], "{echo:?}");
        }
    }

    #[test]
    fn a_later_burst_and_an_equal_one_of_another_sweep_elsewhere_stay_apart() {
        for other in [in_beam(0, Event { time: 2100, ..EVENT }), in_beam(40, Event { trial: 680, ..EVENT })] {
            assert_eq!(merge(&[BURST, other], 64, 8.0), [BURST, other]);
        }
    }

    #[test]
    fn an_unproven_sweep_counts_only_if_at_most_a_third_of_the_beams_see_it() {
        let pulse = |beam| in_beam(beam, Event { kind: EventKind::Unproven, trial: 0, ..EVENT });
        assert_eq!(merge(&[pulse(0), pulse(1)], 6, 8.0), [pulse(0)]);
        assert_eq!(merge(&[pulse(0), pulse(1)], 5, 8.0), []);
        assert_eq!(merge(&[pulse(0)], 2, 8.0), []);
    }
}

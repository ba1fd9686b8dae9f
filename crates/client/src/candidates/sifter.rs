//! Picks one hit for each burst from the many that it causes, by non-maximum suppression.
//!
//! A hit is a *peak* if it passes the threshold by what it has over any excess, and over the leak of any stronger hit.
//! A peak is a burst unless a stronger peak may have caused it. So a weak hit never joins two bursts, and a verdict
//! depends only on the outputs near its sweep. A new sifter that is given those comes to the same one.

use retune_stages::chain::{BurstSearch, SnrScale};
use serde::{Deserialize, Serialize};

use super::coverage::Coverage;
use super::excess::Excesses;
use super::hit::{Hit, SLACK};

pub(super) struct Sifter {
    search: BurstSearch,
    scale: SnrScale,
    coverage: Coverage,
    threshold: f64,
    /// Each beam's local maxima, for as long as a verdict may depend on them.
    hits: Vec<Vec<Hit>>,
    /// The hits that await a verdict.
    open: Vec<Hit>,
    excesses: Excesses,
    unseen: Option<Unseen>,
    next_output: u64,
}

/// What came before a sifter that began in mid-stream. Sweeps that reach back there may cross a burst or an excess.
#[derive(Clone, Serialize, Deserialize)]
struct Unseen {
    end: i64,
    /// Each beam's best among the sweeps that end just after it. No later sweep takes more from it than they do.
    snrs: Vec<f64>,
}

/// All that a finder has kept of the scores so far. Another can go on from it as if it had seen them.
#[derive(Serialize, Deserialize)]
pub struct FinderState {
    hits: Vec<Vec<Hit>>,
    open: Vec<Hit>,
    excesses: Excesses,
    unseen: Option<Unseen>,
    next_output: u64,
}

impl FinderState {
    pub fn next_output(&self) -> u64 {
        self.next_output
    }
}

impl Sifter {
    pub fn new(search: BurstSearch, scale: SnrScale, threshold: f64) -> Sifter {
        let (hits, excesses) = (vec![vec![]; search.beams], Excesses::default());
        let coverage = Coverage::new(search.parts_of_sweep());
        Sifter {
            search,
            scale,
            coverage,
            threshold,
            hits,
            open: vec![],
            excesses,
            unseen: None,
            next_output: 0,
        }
    }

    /// From this spectrum on, masks leave so much of each channel.
    pub fn mask(&mut self, from: i64, parts: &[f64]) {
        self.coverage.change(from, parts);
    }

    pub fn next_output(&self) -> u64 {
        self.next_output
    }

    pub fn state(&self) -> FinderState {
        FinderState {
            hits: self.hits.clone(),
            open: self.open.clone(),
            excesses: self.excesses.clone(),
            unseen: self.unseen.clone(),
            next_output: self.next_output,
        }
    }

    pub fn restore(&mut self, state: FinderState) {
        FinderState {
            hits: self.hits,
            open: self.open,
            excesses: self.excesses,
            unseen: self.unseen,
            next_output: self.next_output,
        } = state;
    }

    /// Takes one token of scores, and returns the bursts that no later sweep can touch.
    pub fn push(&mut self, output: u64, token: &[u8]) -> Vec<Hit> {
        let Sifter { search, scale, threshold, .. } = *self;
        let fields: &[[[u8; 4]; 2]] = token.as_chunks().0.as_chunks().0;
        let spectra = search.spectrum(output, 0)..search.spectrum(output + 1, 0);
        let field = |beam: usize, trial: usize| fields[beam * search.trials + trial].map(i32::from_le_bytes);
        let hit = |beam: usize, trial: usize| {
            let [score, time] = field(beam, trial);
            let hit =
                Hit { score, snr: 0.0, common_snr: 0.0, beam, trial, end: search.spectrum(output, time) };
            // Before the stream there are zeros, which are above the mean of the noise.
            let snr = if hit.start() < hit.width() { SnrScale::snr_among_zeros } else { SnrScale::snr };
            Hit { snr: snr(&scale, score, self.coverage.of(&hit)), ..hit }
        };
        let hits_in = |beam| (0..search.trials).map(move |trial| hit(beam, trial));
        // What a hit reaches if masks are ignored. It spares nearly all scores the count of their terms.
        let least = threshold
            * self.coverage.least_in(spectra.start - search.trials as i64 - SLACK..spectra.end).sqrt();
        if output != self.next_output {
            let first = |beam| hits_in(beam).filter(|it| it.end < spectra.start + SLACK);
            let snrs = (0..search.beams).map(|beam| first(beam).map(|it| it.snr).fold(0.0, f64::max));
            self.unseen = Some(Unseen { end: spectra.start, snrs: snrs.collect() });
        }
        self.excesses.record(spectra, &Vec::from_iter((0..search.beams).map(|beam| hit(beam, 0))));
        let mut common_snrs = vec![None; search.trials];
        for beam in 0..search.beams {
            let high = (0..search.trials).filter(|&trial| scale.snr(field(beam, trial)[0], 1.0) >= least);
            let mut maxima =
                local_maxima(high.map(|trial| hit(beam, trial)).filter(|it| it.snr >= threshold).collect());
            for it in &mut maxima {
                let in_all_beams = (0..search.beams).map(|beam| hit(beam, it.trial));
                it.common_snr = *common_snrs[it.trial].get_or_insert_with(|| common_snr(in_all_beams));
            }
            self.open.extend(&maxima);
            self.hits[beam].extend(maxima);
        }
        self.next_output = output + 1;
        // Where an excess begins and ends is known only from the next output.
        self.close_before((self.next_start() - SLACK).min(search.spectrum(output, 0)))
    }

    /// The bursts that it has yet to return, should the stream end here.
    pub fn pending(&self) -> Vec<Hit> {
        self.bursts_among(self.open.clone())
    }

    /// The first spectrum of any sweep that is open or yet to come.
    fn first_open(&self) -> i64 {
        self.open.iter().map(Hit::start).fold(self.next_start(), i64::min) - SLACK
    }

    /// The first spectrum of those sweeps and of the hits that may touch them.
    pub fn first_needed(&self) -> i64 {
        let first_open = self.first_open();
        let near = self.hits.iter().flatten().filter(|hit| hit.end >= first_open);
        near.map(|hit| hit.start() - SLACK).fold(first_open, i64::min)
    }

    /// No sweep of a later output begins before this spectrum.
    fn next_start(&self) -> i64 {
        self.search.spectrum(self.next_output, 0) - self.search.trials as i64
    }

    fn close_before(&mut self, end: i64) -> Vec<Hit> {
        let closed = self.open.extract_if(.., |hit| hit.end < end).collect();
        let bursts = self.bursts_among(closed);
        let needed = self.first_needed();
        self.hits.iter_mut().for_each(|hits| hits.retain(|hit| hit.end >= needed));
        self.excesses.forget_before(needed - self.search.trials as i64);
        self.coverage.forget_before(needed);
        bursts
    }

    fn bursts_among(&self, mut hits: Vec<Hit>) -> Vec<Hit> {
        hits.retain(|hit| {
            let unseen = self.unseen.as_ref().filter(|it| hit.start() - SLACK < it.end && it.end <= hit.end);
            hit.snr - unseen.map_or(0.0, |it| it.snrs[hit.beam]) >= self.threshold
                && self.is_peak(hit)
                && !self.excesses.is_undispersed(hit)
                && !self.causes(hit).any(|cause| self.is_peak(cause))
        });
        hits.sort_by_key(|hit| (hit.end, hit.beam));
        hits
    }

    fn is_peak(&self, hit: &Hit) -> bool {
        let lone_snr = self.excesses.lone_snr(hit, &self.coverage).unwrap_or(0.0);
        let margin = self.excesses.net_snr(hit).max(lone_snr) - self.threshold;
        let leak = |cause: &Hit| {
            let part = if cause.width() == SLACK { hit.part_of_lasting_pulse() } else { 1.0 };
            self.excesses.net_snr(cause) * cause.overlap(hit) * part
        };
        margin >= 0.0
            && self
                .causes(hit)
                .all(|cause| leak(cause) <= margin || self.is_wrong_trial_apart_from(cause, hit))
    }

    /// Whether `cause` has its power from a burst that a narrow `hit` does not touch, and so has none to leak into it.
    fn is_wrong_trial_apart_from(&self, cause: &Hit, hit: &Hit) -> bool {
        let to_explain = self.excesses.net_snr(cause) - self.threshold;
        let mut stronger = self.hits[cause.beam].iter().filter(|it| it.may_cause(cause, self.search.beams));
        // A burst that fills the widest boxcar may be wider still.
        let is_apart = |it: &Hit| !it.touches(hit) && (it.width() < SLACK || !self.may_be_leading_edge(hit));
        hit.width() < SLACK
            && stronger.any(|it| self.excesses.net_snr(it) * it.overlap(cause) >= to_explain && is_apart(it))
    }

    /// Whether a hit may be narrow only because its output ended, and the next has more of the same pulse.
    fn may_be_leading_edge(&self, hit: &Hit) -> bool {
        let block = self.search.block as i64;
        let left = (self.search.spectrum(self.next_output, 0) - 1 - hit.end).rem_euclid(block);
        // A local maximum stands for the hits within half of the slack.
        let goes_on = |it: &Hit| it.end > hit.end && it.beats(hit) && it.follows(hit, SLACK + SLACK / 2);
        left <= hit.width() && self.hits[hit.beam].iter().any(goes_on)
    }

    /// The stronger hits that may have caused it, from its own beam on, where one is likeliest.
    fn causes<'a>(&'a self, hit: &'a Hit) -> impl Iterator<Item = &'a Hit> {
        let (before, from) = self.hits.split_at(hit.beam);
        from.iter().chain(before).flatten().filter(|other| other.may_cause(hit, self.search.beams))
    }
}

/// The lower quartile of one trial's `snr` over the beams, in which a narrow boxcar counts as nothing.
fn common_snr(hits: impl Iterator<Item = Hit>) -> f64 {
    let mut snrs = Vec::from_iter(hits.map(|it| if it.width() == SLACK { it.snr } else { 0.0 }));
    let quartile = (snrs.len() - 1) / 4;
    *snrs.select_nth_unstable_by(quartile, f64::total_cmp).1
}

/// Drops each hit that has a stronger one on nearly its sweep, which bounds the work that interference can cause.
fn local_maxima(mut hits: Vec<Hit>) -> Vec<Hit> {
    hits.sort_by(|a, b| b.snr.total_cmp(&a.snr));
    let mut maxima: Vec<Hit> = vec![];
    for hit in hits {
        if !maxima.iter().any(|it| it.follows(&hit, SLACK / 2)) {
            maxima.push(hit);
        }
    }
    maxima
}

//! Tells bursts from an excess of power that is not dispersed, such as follows an outage or new gains.
//!
//! `whiten` divides by the mean of the block before. While that is too low, every trial of every beam scores. Trial 0
//! scores as much as any, whereas a burst gives it little. So a hit counts only by what it has over trial 0.
//! A wide burst of short sweep raises trial 0 by itself, and is charged less for that.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::coverage::Coverage;
use super::hit::{Hit, SLACK};

/// A beam has an excess if trial 0 reaches so many standard deviations.
const MIN_EXCESS: f64 = 4.0;
/// With fewer beams, a brief pulse that most of them see may be a burst's own, so it counts only against a hit with no sweep.
const MIN_BEAMS: usize = 3;
/// A beam that sees a brief pulse over so many times better than most has a burst, and the others its sidelobes.
const MAX_CONTRAST: f64 = 3.0;
/// A pulse as wide as the widest boxcar shows in the outputs of at most so many spectra.
const LASTING: i64 = 3 * SLACK;

#[derive(Clone, Serialize, Deserialize)]
struct Excess {
    /// It lies somewhere in these spectra.
    spectra: Range<i64>,
    /// Of trial 0, in each beam.
    snrs: Vec<f64>,
    /// How many spectra it lasts, if that is less than the widest boxcar.
    length: Option<i64>,
    /// Where it ends, if trial 0 may have seen it only by reaching back into the block before.
    carried_until: Option<i64>,
}

impl Excess {
    /// The greatest part of it that a hit can have taken in.
    fn part_in(&self, hit: &Hit) -> f64 {
        if self.length.is_some() && self.snrs.len() < MIN_BEAMS {
            return 0.0;
        }
        let inside = self.spectra.end.min(hit.end + 1) - (self.spectra.start - SLACK).max(hit.start());
        let crossed = self.length.map_or(inside, |length| inside.min(length + hit.width()));
        // A sweep is quickest at the top of the band. The root allows for that in one as wide as an octave.
        (crossed.max(0) as f64 / (hit.trial + 1) as f64).sqrt()
    }

    /// The most that it gives a boxcar as wide as the hit's.
    fn snr_for(&self, hit: &Hit) -> f64 {
        let part = if self.length.is_none() { hit.part_of_lasting_pulse() } else { 1.0 };
        self.snrs[hit.beam].max(0.0) * part
    }

    /// Whether it would be no excess in the hit's beam without what a burst on that sweep gives trial 0.
    fn is_explained_by(&self, hit: &Hit, coverage: &Coverage) -> bool {
        let width = self.length.unwrap_or(SLACK);
        let whole = hit.snr * (hit.width() as f64 / width as f64).sqrt() / coverage.of(hit);
        // A burst can last about half as long again as its best boxcar.
        let spill = (hit.width() + 2) / 4;
        let explains =
            |spectra| self.snrs[hit.beam] - whole * coverage.within(hit, spill, spectra) < MIN_EXCESS;
        // The first test covers all of trial 0's boxcars at once, and spares most hits the second.
        explains(self.spectra.start + 1 - width..self.spectra.end)
            && self.spectra.clone().any(|end| explains(end + 1 - width..end + 1))
    }
}

/// The recent outputs in which most beams had an excess.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Excesses(VecDeque<Excess>);

impl Excesses {
    /// Takes trial 0 of each beam, in the output of these spectra.
    pub fn record(&mut self, spectra: Range<i64>, undispersed: &[Hit]) {
        let high = Vec::from_iter(undispersed.iter().filter(|hit| hit.snr >= MIN_EXCESS));
        let most =
            |test: &dyn Fn(&Hit) -> bool| 2 * high.iter().filter(|hit| test(hit)).count() > undispersed.len();
        let is_wide = most(&|hit| hit.width() == SLACK);
        let is_brief = !is_wide && high.iter().any(|one| most(&|hit| hit.follows(one, SLACK)));
        // A mean that is too low stays so to the end of its block, and this output has seen the end of the last.
        let goes_on = is_wide || (is_brief && undispersed.len() >= MIN_BEAMS);
        if let Some(last) = self.0.back_mut().filter(|_| !goes_on) {
            last.spectra.end = last.carried_until.unwrap_or(last.spectra.end);
        }
        if is_wide || is_brief {
            let mut widths = Vec::from_iter(high.iter().map(|hit| hit.width()));
            widths.sort_unstable();
            let mut snrs = Vec::from_iter(high.iter().map(|hit| hit.snr));
            snrs.sort_by(f64::total_cmp);
            let greatest = if is_brief { MAX_CONTRAST * snrs[(snrs.len() - 1) / 2] } else { f64::MAX };
            let is_carried = most(&|hit| hit.end + 1 - hit.width() < spectra.start);
            self.0.push_back(Excess {
                snrs: undispersed.iter().map(|hit| hit.snr.min(greatest)).collect(),
                length: is_brief.then(|| widths[widths.len() / 2]),
                carried_until: is_carried.then_some(spectra.end.min(spectra.start + SLACK)),
                spectra,
            });
        }
    }

    /// The part of its `snr` that no excess near its sweep can explain.
    pub fn net_snr(&self, hit: &Hit) -> f64 {
        let (mut sum, mut greatest, mut lasting) = (0.0, 0.0f64, 0.0f64);
        for (index, excess) in self.0.iter().enumerate() {
            let (snr, part) = (excess.snr_for(hit), excess.part_in(hit));
            if part > 0.0 {
                (sum, greatest) = (sum + snr * part, greatest.max(snr));
                if self.is_lasting(index) {
                    lasting = lasting.max(snr);
                }
            }
        }
        // A sweep takes all of an excess in a few channels, however briefly it crosses that. Other beams show how much.
        if self.0.front().is_some_and(|it| it.snrs.len() >= MIN_BEAMS) {
            sum = f64::max(sum, lasting.min(hit.common_snr * hit.part_of_lasting_pulse()));
        }
        hit.snr - greatest.min(sum)
    }

    /// If a burst on its sweep explains every excess near it, the part of its `snr` that is orthogonal to trial 0.
    ///
    /// An undispersed pulse adds nothing to that part. Its square is what is left after the energy of trial 0.
    pub fn lone_snr(&self, hit: &Hit, coverage: &Coverage) -> Option<f64> {
        let is_near =
            |it: &&Excess| it.spectra.start - SLACK <= hit.end && hit.start() - SLACK < it.spectra.end;
        let mut near = self.0.iter().filter(is_near);
        let snr = |it: &Excess| it.snrs[hit.beam].max(0.0);
        let greatest = near.clone().map(snr).reduce(f64::max)?;
        // An output's boxcars reach back into those before it, so each counts only by the part that is its own.
        let own_part = |it: &Excess| 1.0 - SLACK as f64 / (it.spectra.end - it.spectra.start + SLACK) as f64;
        let energy: f64 = near.clone().map(|it| snr(it).powi(2) * own_part(it)).sum();
        let left = hit.snr.powi(2) - energy.max(greatest.powi(2));
        // A pulse in part of the band gives a sweep as much as trial 0, and noise may add a little.
        let is_dispersed = left > 0.0 && hit.snr - greatest >= MIN_EXCESS;
        (is_dispersed && near.all(|it| it.is_explained_by(hit, coverage))).then(|| left.sqrt())
    }

    /// Whether an excess is one of so many in a row that no pulse which fits a boxcar gives them.
    fn is_lasting(&self, index: usize) -> bool {
        let is_wide = |index: usize| self.0[index].length.is_none();
        let joins = |later: &usize| {
            (self.0[*later].spectra.start - self.0[index].spectra.start).abs() <= LASTING
                && is_wide(later - 1)
                && is_wide(*later)
                && self.0[later - 1].spectra.end == self.0[*later].spectra.start
        };
        let first = (1..=index).rev().take_while(joins).last().map_or(index, |it| it - 1);
        let last = (index + 1..self.0.len()).take_while(joins).last().unwrap_or(index);
        is_wide(index) && self.0[last].spectra.end - self.0[first].spectra.start > LASTING
    }

    /// Whether its sweep is no longer than its pulse, and does no better than noise can over an excess at that time.
    pub fn is_undispersed(&self, hit: &Hit) -> bool {
        let mut near = self.0.iter().filter(|it| it.spectra.start <= hit.end && hit.start() < it.spectra.end);
        hit.trial as i64 <= hit.width() && near.any(|it| hit.snr - it.snrs[hit.beam] < MIN_EXCESS)
    }

    /// No sweep that begins before `start` will be asked about again.
    pub fn forget_before(&mut self, start: i64) {
        while self.0.pop_front_if(|it| it.spectra.end + SLACK <= start).is_some() {}
    }
}

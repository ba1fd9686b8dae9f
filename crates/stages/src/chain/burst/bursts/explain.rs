//! The one rule: each excess of power in a window is explained once, by the model that explains most of it.
//!
//! The models are a dispersed boxcar, an undispersed change of level, and a slow drift. A round fits all three to what
//! is left. A sweep that wins is left out of the window, and a change that wins gets levels of its own. So neither can
//! hide a fainter burst, or pass for one.

use std::collections::BTreeSet;
use std::ops::Range;

use super::boxes::{Interval, Totals};
use super::changes::{Band, best_change};
use super::drift::{best_drift, best_step};
use super::event::{Event, EventKind};
use super::levels::{Labels, Levels, Residuals, residual, steadiness};
use super::sweeps::{Sweep, Sweeps, within};
use super::track::Track;
use super::{FLOOR, WIDEST};

/// A sweep is proven if its squared significance is so much greater than that of any change of level. That is what a
/// burst of 8 standard deviations has over a change that is too faint to be fitted.
const MARGIN: f32 = 8.0 * 8.0 - FLOOR * FLOOR;
/// A proven sweep also has this significance over an undispersed change of any shape. A bright change that is no boxcar
/// can leave a sweep the margin without that.
const DISPERSED: f32 = 4.0;
/// A channel that has this much of a significance has all of it, but for rounding.
const ALONE: f32 = 0.99;

/// The memory that the windows of one firing share.
pub(super) struct Explainer<'a> {
    sweeps: Sweeps<'a>,
    residuals: Residuals,
    /// The powers that nothing has explained away, with zeros for the others.
    left: Vec<f32>,
}

/// A change of level, and the sweep that competes with it.
struct Fits {
    change: Interval,
    sweep: Sweep,
    track: Track,
}

/// A sweep that won, and the powers that were left of it then, channel by channel.
struct Burst {
    fits: Fits,
    powers: Vec<Vec<f32>>,
}

/// The best of each model, and what they were fitted to.
struct Round {
    fits: Fits,
    band: Band,
    levels: Levels,
    /// The spectrum from which each channel has a new gain of its own, if that explains more than all else.
    step: Option<usize>,
}

impl Fits {
    fn greatest(&self) -> f32 {
        self.change.significance.max(self.sweep.significance)
    }

    fn is_swept(&self) -> bool {
        let (change, sweep) = (self.change.significance, self.sweep.significance);
        change < FLOOR || (sweep * sweep >= change * change + MARGIN && self.track.dispersed >= DISPERSED)
    }

    /// A drift explains a part of every burst and step in the window, so it must beat several of the best.
    fn for_a_drift_to_beat(&self) -> f32 {
        // The level has followed a long change, which thus explains up to twice its squared significance.
        // A wide sweep may be one crest of a ripple, and few such bursts fit in a window.
        let how_many =
            if self.is_swept() { (2.0 * WIDEST as f32 / self.sweep.width as f32).min(8.0) } else { 3.0 };
        how_many * self.greatest() * self.greatest()
    }

    /// What is told of a change that won, so that a reader can count the beams that saw it.
    fn pulse(&self) -> Event {
        let Interval { significance, times } = &self.change;
        let (time, width) = (times.end as i64 - 1, times.len());
        let change = Event { kind: EventKind::Change, snr: 0.0, time, trial: 0, width };
        let swept = event(EventKind::Unproven, &self.sweep, self.sweep.significance);
        let is_alike = swept.snr > significance - 1.0 && swept.follows(&change, (width + swept.width) as f64);
        if is_alike && width <= WIDEST && self.track.is_rare(swept.snr) { swept } else { change }
    }
}

impl<'a> Explainer<'a> {
    pub fn new(lag: &'a [i32], trials: usize, length: usize) -> Explainer<'a> {
        let residuals = Residuals::new(length, lag.len());
        Explainer { sweeps: Sweeps::new(lag, trials), residuals, left: vec![] }
    }

    /// The events of one beam's window, with times from its start. There is at most one more than `rounds`.
    pub fn explain(&mut self, powers: &[f32], rounds: usize, abandoned: &dyn Fn() -> bool) -> Vec<Event> {
        let (length, channels) = (self.residuals.length(), self.residuals.channels());
        let (steadiness, mut labels) = (steadiness(powers, channels), Labels::new(length));
        let (mut events, mut bursts, mut suspects) = (vec![], vec![], BTreeSet::new());
        powers.clone_into(&mut self.left);
        let (mut round, mut rounds_left) = (self.fit(&labels, &steadiness), rounds);
        while rounds_left > 0 && round.fits.greatest() >= FLOOR && !abandoned() {
            rounds_left -= 1;
            if let Some(step) = round.step {
                labels.set_apart(step..length);
            } else if (0..channels).any(|channel| self.lone_times(&round.fits, channel).is_some()) {
                for channel in 0..channels {
                    let Some(times) = self.lone_excesses(&round.fits, channel) else { continue };
                    // A transmitter that comes and goes would use up the rounds, so the second time its channel goes whole.
                    self.leave_out(channel, if suspects.insert(channel) { times } else { 0..length });
                }
            } else if round.fits.is_swept() {
                let burst = self.burst(round.fits);
                self.leave_out_sweep(&burst.fits.sweep, burst.fits.sweep.significance);
                // A very bright burst had raised the levels, which hid most of its strength.
                let snr = self.snr(&burst, &Levels::fit(&self.left, &labels, None), &steadiness);
                self.leave_out_sweep(&burst.fits.sweep, snr);
                bursts.push(burst);
            } else {
                let repeats = Vec::from_iter(self.repeats(&round, &steadiness).take(rounds_left));
                rounds_left -= repeats.len();
                for fits in [&round.fits].into_iter().chain(&repeats) {
                    labels.set_apart(fits.change.times.clone());
                    events.push(fits.pulse());
                }
            }
            round = self.fit(&labels, &steadiness);
        }
        let Round { fits, levels, .. } = round;
        for burst in &bursts {
            let snr = self.snr(burst, &levels, &steadiness);
            let Fits { sweep, track, .. } = &burst.fits;
            // It may have won only because the change that it follows was too faint to be fitted.
            let kind = if track.dispersed >= DISPERSED { EventKind::Sweep } else { EventKind::Unproven };
            events.extend(track.is_rare(snr).then(|| event(kind, sweep, snr)));
        }
        if fits.greatest() >= FLOOR {
            let (snr, time) = (fits.greatest(), length as i64 - 1);
            events.push(Event { kind: EventKind::Unfinished, snr, time, trial: 0, width: length });
        }
        events
    }

    /// Whether the levels drift is decided anew in each round, so bright bursts cannot leave a drift behind them.
    fn fit(&mut self, labels: &Labels, steadiness: &[f32]) -> Round {
        let flat = self.fit_against(Levels::fit(&self.left, labels, None), steadiness);
        if flat.fits.greatest() < FLOOR {
            return flat;
        }
        let drift = best_drift(&self.residuals);
        if drift.explained <= flat.fits.for_a_drift_to_beat() {
            return flat;
        }
        match best_step(&self.residuals) {
            step if step.explained >= drift.explained => Round { step: Some(step.time), ..flat },
            _ => self.fit_against(Levels::fit(&self.left, labels, Some(drift.stretch)), steadiness),
        }
    }

    fn fit_against(&mut self, levels: Levels, steadiness: &[f32]) -> Round {
        self.residuals.measure(&self.left, &levels, steadiness);
        let (change, band) = best_change(&self.residuals);
        let sweep = self.sweeps.best(&self.residuals);
        Round { fits: self.fits(change, sweep, steadiness), band, levels, step: None }
    }

    fn fits(&self, change: Interval, sweep: Sweep, steadiness: &[f32]) -> Fits {
        Fits { change, sweep, track: Track::of(&self.residuals, &self.times(&sweep), steadiness) }
    }

    /// The spectra of a sweep that the window has, in each channel.
    fn times(&self, sweep: &Sweep) -> Vec<Range<usize>> {
        let of = |channel| within(&self.sweeps.times(sweep, channel), self.residuals.length());
        (0..self.residuals.channels()).map(of).collect()
    }

    fn burst(&self, fits: Fits) -> Burst {
        let channels = self.residuals.channels();
        let of = |(channel, times): (usize, Range<usize>)| {
            times.map(|time| self.left[time * channels + channel]).collect()
        };
        Burst { powers: self.times(&fits.sweep).into_iter().enumerate().map(of).collect(), fits }
    }

    /// The other pulses of a train whose best has won, which so need no search of all trials each.
    /// No sweep was stronger than that pulse, so only a short one can have half of its significance in its spectra.
    fn repeats(&self, round: &Round, steadiness: &[f32]) -> impl Iterator<Item = Fits> {
        let is_brief = round.fits.change.times.len() <= WIDEST / 4;
        let changes = is_brief.then(|| round.band.repeats(&round.fits.change, self.residuals.length()));
        let fit = |change: Interval| {
            let sweep = self.sweeps.best_through(&self.residuals, &change.times);
            self.fits(change, sweep, steadiness)
        };
        changes.into_iter().flatten().map(fit).filter(|it| !it.is_swept())
    }

    /// The spectra of the winning model in one channel, if that alone explains as much, as a transmitter's does.
    fn lone_times(&self, fits: &Fits, channel: usize) -> Option<Range<usize>> {
        let (significance, times) = match fits.is_swept() {
            true => (
                fits.sweep.significance,
                within(&self.sweeps.times(&fits.sweep, channel), self.residuals.length()),
            ),
            false => (fits.change.significance, fits.change.times.clone()),
        };
        let (values, variances) = self.residuals.channel(channel);
        let [sum, variance] = [values, variances].map(|it| it[times.clone()].iter().sum::<f32>());
        (sum.abs() >= ALONE * significance * variance.max(1.0).sqrt()).then_some(times)
    }

    /// The spectra from the first to the last excess of one channel that is greater than any sweep or change.
    fn lone_excesses(&self, fits: &Fits, channel: usize) -> Option<Range<usize>> {
        let (values, variances) = self.residuals.channel(channel);
        let totals = Totals::of(values.iter().zip(variances).map(|(&value, &variance)| [value, variance]));
        let of_width = |width: usize| (0..values.len()).step_by(width).map(move |start| start..start + width);
        let boxes =
            [1, 4, 16].into_iter().flat_map(of_width).filter(|it| totals.significance(it) > fits.greatest());
        boxes.chain(self.lone_times(fits, channel)).reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
    }

    fn leave_out(&mut self, channel: usize, times: Range<usize>) {
        let channels = self.residuals.channels();
        times.for_each(|time| self.left[time * channels + channel] = 0.0);
    }

    /// With a margin, since no burst is quite a boxcar. The wings of a brighter one stand out further.
    fn leave_out_sweep(&mut self, sweep: &Sweep, snr: f32) {
        let quarters = 1 + [50.0, 500.0, 5000.0].into_iter().filter(|&it| snr >= it).count();
        let margin = sweep.width * quarters / 4 + 2;
        let wider = Sweep { end: sweep.end + margin as i64, width: sweep.width + 2 * margin, ..*sweep };
        for (channel, times) in self.times(&wider).into_iter().enumerate() {
            self.leave_out(channel, times);
        }
    }

    /// Against levels that no burst has raised, and with their uncertainty counted as noise.
    /// What had been explained before it won, such as a spike that it crosses, is no part of it.
    fn snr(&self, burst: &Burst, levels: &Levels, steadiness: &[f32]) -> f32 {
        let (mut sum, mut variance, times) = (0.0, 0.0, self.times(&burst.fits.sweep));
        for (channel, &steady) in steadiness.iter().enumerate().filter(|(_, it)| **it > 0.0) {
            let (mut count, mut uncertainties) = (0.0, 0.0);
            for (time, &power) in times[channel].clone().zip(&burst.powers[channel]) {
                if let Some((level, uncertainty)) = levels.at(time, channel).filter(|_| power > 0.0) {
                    sum += f64::from(residual(power, level, steady));
                    (count, uncertainties) = (count + 1.0, uncertainties + f64::from(uncertainty));
                }
            }
            // The powers of a channel share the error of its level.
            variance += count + count * uncertainties;
        }
        (sum / f64::max(variance, 1.0).sqrt()) as f32
    }
}

fn event(kind: EventKind, sweep: &Sweep, snr: f32) -> Event {
    Event { kind, snr, time: sweep.end - 1, trial: sweep.trial, width: sweep.width }
}

//! What the powers along a sweep tell, beside their sum.

use std::ops::Range;

use super::levels::Residuals;

/// No sum need be rarer in noise than so many standard deviations of a Gaussian are.
const RARE: f32 = 7.0;

pub(super) struct Track {
    /// Its significance once the mean of each spectrum has been taken away.
    pub dispersed: f32,
    /// Of the noise in its sum. The fewer powers were summed in all, the greater it is.
    skewness: f32,
}

impl Track {
    /// `times` are its spectra in each channel.
    pub fn of(residuals: &Residuals, times: &[Range<usize>], steadiness: &[f32]) -> Track {
        let all = times.iter().cloned().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or(0..0);
        // For each spectrum, the sum and the variance of the whole band, and then those of the track.
        let (mut spectra, mut third_moment) = (vec![[0.0f64; 4]; all.len()], 0.0);
        for (channel, &steady) in steadiness.iter().enumerate().filter(|(_, it)| **it > 0.0) {
            let (values, variances) = residuals.channel(channel);
            for (time, sums) in all.clone().zip(&mut spectra) {
                let [value, variance] = [values[time], variances[time]].map(f64::from);
                (sums[0], sums[1]) = (sums[0] + value, sums[1] + variance);
                if times[channel].contains(&time) {
                    (sums[2], sums[3]) = (sums[2] + value, sums[3] + variance);
                    third_moment += 2.0 * variance / f64::from(steady);
                }
            }
        }
        let (mut sum, mut variance, mut whole) = (0.0, 0.0, 0.0);
        for [band, band_variance, own, own_variance] in spectra.into_iter().filter(|it| it[3] > 0.0) {
            let share = own_variance / band_variance;
            (sum, variance) = (sum + own - share * band, variance + own_variance * (1.0 - share));
            whole += own_variance;
        }
        let [variance, whole] = [variance, whole].map(|it: f64| it.max(1.0));
        Track {
            dispersed: (sum / variance.sqrt()) as f32,
            skewness: (third_moment / whole / whole.sqrt()) as f32,
        }
    }

    /// Whether noise reaches this `snr` at most as often as a Gaussian reaches one less, or [`RARE`].
    /// A sum of few powers has a far longer tail. By Wilson and Hilferty, its cube root is nearly Gaussian.
    pub fn is_rare(&self, snr: f32) -> bool {
        let gaussian = (snr - 1.0).min(RARE);
        let rise = gaussian * self.skewness / 6.0;
        snr >= gaussian * (1.0 + rise + rise * rise / 3.0)
    }
}

//! Each channel's level and noise in a window, and what the powers have over those.
//!
//! Powers lie as `[time, channel]`, and a power of zero is absent.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use multiversion::multiversion;

/// Other powers are absent, so no sum of them overflows.
pub(super) const LIVE: RangeInclusive<f32> = 1e-30..=1e30;
/// A channel with fewer pairs of powers is absent, since its noise is not known.
const LEAST_PAIRS: f32 = 32.0;
/// No residual is greater, so that the square of a sum of them stays finite.
const MAX_RESIDUAL: f32 = 1e9;
/// So many spectra are turned into residuals at a time, which fills a few lines of the cache in each channel.
const TILE: usize = super::drift::SHORTEST;
/// The floats in such a line.
const LINE: usize = 16;

/// For each channel, its level over the rms of its noise, or 0 if it is absent.
///
/// It comes from |a − b| / (a + b) of powers two spectra apart. That is bounded, and no step or burst changes it much.
/// For sums of k powers its mean is very nearly 1 / √(π (k + ¼)), and the answer is √k.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn steadiness(powers: &[f32], channels: usize) -> Vec<f32> {
    let (mut limits, mut means) = (vec![1.0; channels], vec![0.0; channels]);
    for _ in 0..2 {
        let (mut sums, mut pairs) = (vec![0.0f32; channels], vec![0.0f32; channels]);
        for (early, late) in powers.chunks(channels).zip(powers.chunks(channels).skip(2)) {
            let (early, late, limits) = (&early[..channels], &late[..channels], &limits[..channels]);
            for c in 0..channels {
                let (ratio, is_pair) =
                    ((early[c] - late[c]).abs() / (early[c] + late[c]), (early[c] > 0.0) & (late[c] > 0.0));
                sums[c] += if is_pair { ratio.min(limits[c]) } else { 0.0 };
                pairs[c] += f32::from(is_pair);
            }
        }
        for c in 0..channels {
            means[c] = if pairs[c] >= LEAST_PAIRS { sums[c] / pairs[c] } else { 0.0 };
            limits[c] = 4.0 * means[c];
        }
    }
    let root = |mean: f32| (1.0 / (std::f32::consts::PI * mean * mean) - 0.25).sqrt();
    means.into_iter().map(|mean| if mean > 1e-7 { root(mean) } else { 0.0 }).collect()
}

/// Which spectra share their levels.
pub(super) struct Labels(Vec<usize>);

impl Labels {
    pub fn new(length: usize) -> Labels {
        Labels(vec![0; length])
    }

    /// These spectra no longer share levels with any others.
    pub fn set_apart(&mut self, times: Range<usize>) {
        let (unused, mut renamed) = (self.0.iter().max().map_or(0, |it| it + 1), BTreeMap::new());
        for label in &mut self.0[times] {
            let next = unused + renamed.len();
            *label = *renamed.entry(*label).or_insert(next);
        }
    }
}

/// The least-squares lines of all channels through the spectra that share their levels. Without a drift they are flat.
struct Lines {
    /// 1 over the number of powers, or 0 if there is none.
    share: Vec<f32>,
    mean: Vec<f32>,
    /// Times count from the first of the spectra.
    origin: usize,
    middle: Vec<f32>,
    slope: Vec<f32>,
    /// 1 over the sum of the squared distances from `middle`, or 0 if the line is flat.
    sway: Vec<f32>,
}

#[multiversion(targets("x86_64+avx2"))]
fn fit_lines(powers: &[f32], channels: usize, times: &[usize], is_sloped: bool) -> Lines {
    let [mut share, mut mean, mut middle, mut slope, mut sway] = [(); 5].map(|()| vec![0.0f32; channels]);
    let spectra =
        || times.iter().map(|time| ((time - times[0]) as f32, &powers[time * channels..][..channels]));
    for (time, spectrum) in spectra() {
        for c in 0..channels {
            let live = f32::from(spectrum[c] > 0.0);
            (share[c], mean[c], middle[c]) =
                (share[c] + live, mean[c] + spectrum[c], middle[c] + live * time);
        }
    }
    for c in 0..channels {
        share[c] = if share[c] > 0.0 { 1.0 / share[c] } else { 0.0 };
        (mean[c], middle[c]) = (mean[c] * share[c], middle[c] * share[c]);
    }
    for (time, spectrum) in spectra().filter(|_| is_sloped) {
        for c in 0..channels {
            let distance = if spectrum[c] > 0.0 { time - middle[c] } else { 0.0 };
            (slope[c], sway[c]) =
                (slope[c] + distance * (spectrum[c] - mean[c]), sway[c] + distance * distance);
        }
    }
    for c in 0..channels {
        // Sixteen spectra in a row just reach this. A line through fewer would mostly follow their noise.
        sway[c] = if sway[c] >= 340.0 { 1.0 / sway[c] } else { 0.0 };
        slope[c] *= sway[c];
    }
    Lines { share, mean, origin: times[0], middle, slope, sway }
}

impl Lines {
    /// The level, and its variance in units of that of one power.
    #[inline(always)]
    fn at(&self, time: usize, c: usize) -> (f32, f32) {
        let distance = (time - self.origin) as f32 - self.middle[c];
        along_line(distance, [self.share[c], self.mean[c], self.slope[c], self.sway[c]])
    }
}

/// [`Lines::at`], at a `distance` from the line's middle.
#[inline(always)]
fn along_line(distance: f32, [share, mean, slope, sway]: [f32; 4]) -> (f32, f32) {
    ((mean + slope * distance).max(0.25 * mean), share + distance * distance * sway)
}

pub(super) struct Levels {
    lines: Vec<Lines>,
    /// Which of the lines each spectrum has.
    of_time: Vec<usize>,
}

impl Levels {
    /// With a `stretch`, the levels drift: they follow a line of their own in each stretch of so many spectra.
    pub fn fit(powers: &[f32], labels: &Labels, stretch: Option<usize>) -> Levels {
        let (length, mut groups) = (labels.0.len(), BTreeMap::<_, Vec<usize>>::new());
        for (time, &label) in labels.0.iter().enumerate() {
            groups.entry((label, stretch.map(|it| (length - 1 - time) / it))).or_default().push(time);
        }
        let mut levels = Levels { lines: vec![], of_time: vec![0; length] };
        for times in groups.values() {
            times.iter().for_each(|&time| levels.of_time[time] = levels.lines.len());
            levels.lines.push(fit_lines(powers, powers.len() / length, times, stretch.is_some()));
        }
        levels
    }

    /// A level and its variance, in units of that of one power. There is none if no power was left to measure it by.
    pub fn at(&self, time: usize, channel: usize) -> Option<(f32, f32)> {
        Some(self.lines[self.of_time[time]].at(time, channel)).filter(|(level, _)| *level > 0.0)
    }
}

/// What a power has over its level, in standard deviations.
#[inline(always)]
pub(super) fn residual(power: f32, level: f32, steadiness: f32) -> f32 {
    ((power / level - 1.0) * steadiness).min(MAX_RESIDUAL)
}

/// The residuals of a window, as `[channel, time]`, and their variances. Both are 0 for an absent power.
/// A variance is a little under 1, since the level has followed the power's own noise a little.
pub(super) struct Residuals {
    length: usize,
    values: Vec<f32>,
    variances: Vec<f32>,
}

impl Residuals {
    pub fn new(length: usize, channels: usize) -> Residuals {
        Residuals { length, values: vec![0.0; length * channels], variances: vec![0.0; length * channels] }
    }

    pub fn length(&self) -> usize {
        self.length
    }

    pub fn channels(&self) -> usize {
        self.values.len() / self.length
    }

    /// The values and the variances.
    pub fn channel(&self, channel: usize) -> (&[f32], &[f32]) {
        let times = channel * self.length..(channel + 1) * self.length;
        (&self.values[times.clone()], &self.variances[times])
    }

    pub fn measure(&mut self, powers: &[f32], levels: &Levels, steadiness: &[f32]) {
        let channels = steadiness.len();
        // A tile's rows are a line further apart than they are long, so that a column spreads over cache sets.
        let pitch = channels + LINE;
        let [mut values, mut variances] = [(); 2].map(|()| vec![0.0; TILE * pitch]);
        for start in (0..self.length).step_by(TILE) {
            let rows = values.chunks_mut(pitch).zip(variances.chunks_mut(pitch));
            for (time, (values, variances)) in (start..).zip(rows) {
                let (spectrum, lines) = (&powers[time * channels..], &levels.lines[levels.of_time[time]]);
                measure_spectrum(spectrum, lines, time, steadiness, values, variances);
            }
            for (tile, all) in [(&values, &mut self.values), (&variances, &mut self.variances)] {
                for (channel, series) in all.chunks_mut(self.length).enumerate() {
                    let series = &mut series[start..start + TILE];
                    series.iter_mut().zip(tile.chunks_exact(pitch)).for_each(|(it, row)| *it = row[channel]);
                }
            }
        }
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn measure_spectrum(
    powers: &[f32],
    lines: &Lines,
    time: usize,
    steadiness: &[f32],
    values: &mut [f32],
    variances: &mut [f32],
) {
    // With slices of one length the loop has no bounds to check, and goes in vectors.
    let (channels, time) = (steadiness.len(), (time - lines.origin) as f32);
    let (powers, values, variances) =
        (&powers[..channels], &mut values[..channels], &mut variances[..channels]);
    let (share, mean, middle) =
        (&lines.share[..channels], &lines.mean[..channels], &lines.middle[..channels]);
    let (slope, sway) = (&lines.slope[..channels], &lines.sway[..channels]);
    for c in 0..channels {
        let (level, uncertainty) = along_line(time - middle[c], [share[c], mean[c], slope[c], sway[c]]);
        let steadiness = steadiness[c];
        let (value, is_live) = (
            residual(powers[c], level, steadiness),
            (powers[c] > 0.0) & (steadiness > 0.0) & (uncertainty < 1.0),
        );
        values[c] = if is_live { value } else { 0.0 };
        variances[c] = if is_live { 1.0 - uncertainty } else { 0.0 };
    }
}
